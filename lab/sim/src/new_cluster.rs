//! An operator starts a new cluster: on a copy of the bucket, or in place of the old one.

use std::sync::Arc;

use tidemark_client::{Client, Config};
use tidemark_node::Node;
use tidemark_storage::Storage;

use crate::actors::ensure_running;
use crate::constants::{COPY_TIMEOUT, LATE_REQUESTS_LAND, MAX_NODES, REQUESTS_LAND};
use crate::faults::Fault;
use crate::machine::{Host, LogClient, Objects, Socket, serve};
use crate::plan::Partition;
use crate::world::World;

pub(crate) const FOLDER: &str = "cluster/";

/// Starts a node on a copy of the bucket, and at once drops and fills a store through it. The
/// network reports any call between that node or its client and the original's processes.
pub(crate) async fn copy_bucket(world: &Arc<World>, partition: Partition) {
    let (copy, process) = (Arc::new(Objects::default()), world.start(Host::Copy));
    sync(world, &copy, "");
    let address = format!("copy{}:7070", process.id);
    let network = Arc::new(Socket { world: world.clone(), caller: process.clone() });
    let mut config = world.plan.node.clone();
    config.cluster.address.clone_from(&address);
    let storage = Storage::new(process.env(), copy.clone());
    let node = Node::start(process.env(), storage, None, network.clone(), config).await;
    let node = Arc::new(node.expect("the copy never fails"));
    process.detach(serve(world.clone(), process.clone(), address.clone(), node));

    let client = Client::on(process.env(), network, Config::new([address]));
    let log = LogClient::new(world.clone(), process.clone());
    // Either may fail: the copy has the original's corruption, and the log may be down or trimmed.
    let change = async {
        if client.drop_store(&partition.id()).await.is_ok() {
            world.trace.count("store dropped in a bucket copy");
        }
        let settings = world.plan.stores[partition.store].clone();
        if client.rebuild(&partition.id(), &log, Some(settings), None).await.is_ok() {
            world.trace.count("store filled in a bucket copy");
        }
    };
    let sync_again = async {
        for _ in 0..world.rng.below(3) {
            world.sleep(world.rng.up_to(world.plan.node.cluster.lease * 2)).await;
            world.note(format_args!("{FOLDER} is copied again for {process:?}"));
            world.trace.count("bucket copy synced under its node");
            sync(world, &copy, FOLDER);
        }
    };
    let both = futures::future::join(change, sync_again);
    let _ = world.simulator.env().timeout(COPY_TIMEOUT, both).await;
    process.kill();
}

fn sync(world: &World, copy: &Objects, prefix: &str) {
    for path in world.objects.stored_paths().iter().filter(|path| path.starts_with(prefix)) {
        copy.tamper(path, world.objects.object(path));
    }
}

/// Kills every node, deletes `cluster/`, and starts some nodes again. The workers keep running.
pub(crate) async fn recreate_cluster(world: &Arc<World>) -> Option<()> {
    world.nodes.stop_all()?;
    world.note(format_args!("all nodes are stopped"));
    let is_late = world.plan.faults.contains(&Fault::BadBucket);
    world.sleep(if is_late { LATE_REQUESTS_LAND } else { REQUESTS_LAND }).await;
    for path in world.objects.paths().iter().filter(|path| path.starts_with(FOLDER)) {
        world.objects.tamper(path, None);
    }
    world.note(format_args!("{FOLDER} is deleted"));
    world.nodes.allow_starts();
    for _ in 0..MAX_NODES {
        ensure_running(world, Host::Node(world.rng.below(MAX_NODES)));
    }
    Some(())
}
