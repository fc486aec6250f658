//! An operator starts a new cluster: on a copy of the bucket, or in place of the old one.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::{join, join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_checker::Promise;
use tidemark_client::{Client, Config};
use tidemark_env::Env;
use tidemark_harness::{BUCKET, Port, Process};
use tidemark_protocol::{PartitionId, Settings};
use tidemark_storage::{Cloud, Error, Storage};
use tokio::time::sleep;

use super::Injection;
use crate::clock::eventually;
use crate::constants::{COPIES_AT_ONCE, FAULT_WAIT, LEASE, NODES, REQUESTS_LAND};
use crate::local_cluster::LocalCluster;
use crate::row_encoding::STORES;
use crate::run_context::RunContext;
use crate::target_locks::Target;

/// Starts a node on a copy of the live bucket, and at once drops and fills a store through it.
pub(super) async fn copy_bucket(mut injection: Injection<'_>) -> Result<()> {
    let (context, (task, _task)) = (injection.context, injection.task()?);
    ensure!(!context.options.is_trimmed(task), "the log no longer covers task {task}");
    let (cluster, _lock) =
        (context.cluster()?, context.locks.take([Target::Storage, Target::Tokens])?);
    let store = injection.rng.usize(..STORES.len());
    let (partition, before) =
        (context.partition(task, store), context.describe(task, store).await?);
    let name = format!("copy-{}", injection.rng.u32(..));
    cluster.control().create_bucket(&name).await?;
    let (original, copy) = (bucket(cluster, BUCKET)?, bucket(cluster, &name)?);
    let changed = async {
        for folder in ["stripes", "bundles", "twins", "files", "cluster"] {
            sync(&original, &copy, folder).await?;
        }
        injection.note(format_args!("{partition} is dropped and filled in {name}")).await;
        change_copy(context, &name, &partition, before.settings.map(Into::into)).await
    };
    let changed = changed.await;
    delete(&copy, "").await?;
    if eventually(FAULT_WAIT, || context.describe(task, store)).await?.incarnation
        != before.incarnation
    {
        let what = format!("a drop in a copy of the bucket took the original's {partition}");
        context.broken(Promise::Saved, what).await;
    }
    changed
}

/// The node's port is open long before it says that it has joined, so the client does not wait.
async fn change_copy(
    context: &RunContext,
    name: &str,
    partition: &PartitionId,
    settings: Option<Settings>,
) -> Result<()> {
    let (cluster, port) = (context.cluster()?, Port::reserve()?);
    let mut spec = cluster.spec.clone();
    spec.node_args = vec![format!("--lease={LEASE:?}"), format!("--listen={}", port.address)];
    let mut node = spec.node(NODES, &url(cluster, name));
    node.server = false;
    let node = Process::start(node).await?;
    let mut config = Config::new([port.address.to_string()]);
    (config.timeout, config.credentials) = (FAULT_WAIT, spec.credentials());
    let client = Client::new(config);
    let change = async {
        client.drop_store(partition).await?;
        client.rebuild(partition, &context.log, settings, None).await?;
        anyhow::Ok(())
    };
    let (changed, route) = join(change, client.locate(&partition.task)).await;
    context.kill(&node).await;
    if let Some(member) = route?.members.iter().find(|it| **it != port.address.to_string()) {
        let what = format!("the node on a copy of the bucket routes to {member}");
        context.broken(Promise::Saved, what).await;
    }
    changed
}

/// Kills every node, deletes `cluster/`, and starts them again. The workers keep running.
pub(super) async fn recreate_cluster(injection: Injection<'_>) -> Result<()> {
    let (context, cluster) = (injection.context, injection.context.cluster()?);
    let nodes = (0..NODES).flat_map(|node| [Target::Node(node), Target::NodeLinks(node)]);
    let targets = nodes.chain([Target::Storage]);
    let _lock = eventually(FAULT_WAIT, || async { context.locks.take(targets.clone()) }).await?;
    let storage = bucket(cluster, BUCKET)?;
    injection.note("now").await;
    join_all(cluster.nodes.iter().map(|node| context.kill(&node.server.process))).await;
    sleep(REQUESTS_LAND).await;
    let deleted = eventually(context.options.timeout, || delete(&storage, "cluster")).await;
    join_all(cluster.nodes.iter().map(|node| context.restart(&node.server.process))).await;
    deleted
}

fn url(cluster: &LocalCluster, name: &str) -> String {
    format!("http://{}/{name}", cluster.storage.process.address())
}

pub(crate) fn bucket(cluster: &LocalCluster, name: &str) -> Result<Storage> {
    Ok(Storage::new(Env::system(), Arc::new(Cloud::open(&url(cluster, name), Env::system())?)))
}

/// As any tool would: object by object, while the nodes write and delete.
async fn sync(from: &Storage, to: &Storage, folder: &str) -> Result<()> {
    let copy = async |path: String| match from.get(&path).await {
        Ok(object) => to.put(&path, object.bytes).await.map(drop),
        Err(Error::NotFound) => Ok(()),
        Err(error) => Err(error),
    };
    let paths = from.list(folder).await?.into_iter().map(|object| object.path);
    Ok(stream::iter(paths).map(copy).buffered(COPIES_AT_ONCE).try_collect().await?)
}

async fn delete(storage: &Storage, folder: &str) -> Result<()> {
    let paths: Vec<_> = storage.list(folder).await?.into_iter().map(|object| object.path).collect();
    Ok(storage.delete(&paths).await?)
}
