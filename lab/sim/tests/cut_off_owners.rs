//! An owner that cannot reach its primary, though the standby can.

mod fixture;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tidemark_client::{Client, Config, SnapshotUpdate, Store, StoreSpec, Task};
use tidemark_env::Env;
use tidemark_protocol::wire::{Replies, Requests};
use tidemark_protocol::{PartitionId, SnapshotId, Timestamp};
use tidemark_rpc::{Broken, Network};
use tidemark_storage::{Cloud, Storage};
use tidemark_tree::Warmth;

use self::fixture::{PerfectNetwork, busy_once};

const NODES: [&str; 2] = ["first", "second"];

/// Loses all messages to the node that is `cut`.
struct WorkersNetwork {
    nodes: Arc<PerfectNetwork>,
    cut: Arc<Mutex<String>>,
}

impl Network for WorkersNetwork {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let (cut, own) = (self.cut.clone(), address.to_owned());
        self.nodes.connect(
            address,
            requests.filter(move |_| std::future::ready(*cut.lock() != own)).boxed(),
        )
    }
}

struct World {
    env: Env,
    storage: Storage,
    network: Arc<WorkersNetwork>,
    client: Client,
    partition: PartitionId,
    task: Task,
}

fn snapshot() -> SnapshotId {
    SnapshotId::new(1).unwrap()
}

impl World {
    /// Its task has one row, which is durable, in a snapshot, and not cached.
    async fn new(warmth: Warmth) -> Self {
        let env = Env::seeded(1);
        let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
        let mut nodes = PerfectNetwork::new(&env, 1);
        Arc::get_mut(&mut nodes).unwrap().config.tree.warmth = warmth;
        for address in NODES {
            nodes.start(address, &storage).await;
        }
        let network = Arc::new(WorkersNetwork { nodes, cut: Arc::default() });
        let client = Client::on(
            env.clone(),
            network.clone(),
            Config { cache_bytes: 0, ..Config::new(NODES) },
        );
        let (partition, stores) =
            (PartitionId::new("job", "store", 0).unwrap(), [(StoreSpec::new("store"), None)]);
        let mut task = client.open_without_log(partition.task.clone(), &stores).await.unwrap();
        task.put(Store(0), b"key", b"value", Timestamp(1)).unwrap();
        task.snapshot(0, snapshot()).await.unwrap();
        env.sleep(Duration::from_secs(10)).await;
        Self { env, storage, network, client, partition, task }
    }

    async fn cut_off(&self) {
        let primary = self.client.locate(&self.partition.task).await.unwrap().primary;
        *self.network.cut.lock() = primary;
    }

    /// Gives the time that it took.
    async fn read(&mut self) -> Duration {
        let began = self.env.now();
        assert_eq!(self.task.get(Store(0), b"key").await, Ok(Some("value".into())));
        self.env.now() - began
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_has_restarted_serves_the_owner_of_an_idle_task() {
    let mut world = World::new(tidemark_node::Config::new(String::new()).tree.warmth).await;
    // A task counts as idle only beside a busy one.
    let other = Client::on(world.env.clone(), world.network.nodes.clone(), Config::new(NODES));
    let mut busy = busy_once(&other, "busy", 0).await;
    for _ in 0..500 {
        busy.put(Store(0), b"key", b"value", Timestamp(1)).unwrap();
        busy.commit(9).await.unwrap();
        world.env.sleep(Duration::from_secs(2)).await;
    }
    let route = world.client.locate(&world.partition.task).await.unwrap();
    world.network.nodes.start(&route.standby, &world.storage).await;
    world.cut_off().await;
    assert!(world.read().await < Duration::from_secs(10));
}

#[tokio::test(start_paused = true)]
async fn a_cold_standby_holds_up_only_the_first_read() {
    let mut world = World::new(Warmth::None).await;
    world.cut_off().await;
    world.read().await;
    for _ in 0..5 {
        world.env.sleep(Duration::from_secs(2)).await;
        let took = world.read().await;
        assert!(took < Duration::from_millis(100), "{took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hedge_that_a_cold_standby_refuses_is_sent_again_before_the_first_request_times_out() {
    let mut world = World::new(Warmth::None).await;
    world.read().await;
    world.cut_off().await;
    let took = world.read().await;
    assert!(took < Duration::from_millis(4500), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn snapshots_are_marked_listed_and_released_through_the_standby() {
    let world = World::new(Warmth::None).await;
    world.cut_off().await;
    let World { client, partition, .. } = &world;
    let mark = SnapshotUpdate { complete: vec![snapshot()], ..Default::default() };
    client.update_snapshots(partition, &mark).await.unwrap();
    assert!(client.snapshots(partition).await.unwrap()[0].is_complete);
    let release = SnapshotUpdate { release: vec![snapshot()], ..Default::default() };
    client.update_snapshots(partition, &release).await.unwrap();
    assert_eq!(client.snapshots(partition).await, Ok(Vec::new()));
}
