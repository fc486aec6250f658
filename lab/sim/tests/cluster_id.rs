//! Running tasks beside a copy of their bucket, and in a cluster that is created again.

#[expect(dead_code, reason = "these tests stop nodes, so they have a network of their own")]
mod fixture;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, future};
use parking_lot::Mutex;
use tidemark_client::{Client, Config, Error, Offset, PartitionId, Store, Task, Timestamp};
use tidemark_env::Env;
use tidemark_node::Node;
use tidemark_protocol::wire::{self, Replies, Requests, reply};
use tidemark_rpc::{Broken, Network, Service, exchange};
use tidemark_storage::{Cloud, Storage};
use tokio::sync::watch;

use self::fixture::busy_once;

/// In virtual time. It only turns a hang into a failure.
const TIMEOUT: Duration = Duration::from_secs(600);

/// Nodes on any number of buckets, on one network.
struct World {
    env: Env,
    /// Dropping a node's sender breaks its streams.
    nodes: Mutex<BTreeMap<String, (Node, watch::Sender<()>)>>,
    /// Who has opened a stream to which address, and who has had a request carried out there.
    called: Mutex<BTreeSet<(String, String)>>,
    served: Mutex<BTreeSet<(String, String)>>,
}

/// The network as one process reaches it.
struct Socket(Arc<World>, String);

impl Network for Socket {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let (world, link) = (self.0.clone(), (self.1.clone(), address.to_owned()));
        world.called.lock().insert(link.clone());
        let nodes = self.0.nodes.lock();
        let Some((node, alive)) = nodes.get(address) else {
            return stream::once(future::err(Broken::Lost("connection refused".into()))).boxed();
        };
        let mut alive = alive.subscribe();
        let replies = exchange(world.env.clone(), node.session(), requests).inspect(move |batch| {
            if !batch.packed.is_empty()
                || batch.replies.iter().any(|it| !matches!(it.body, Some(reply::Body::Refusal(_))))
            {
                world.served.lock().insert(link.clone());
            }
        });
        replies.map(Ok).take_until(async move { alive.changed().await }).boxed()
    }
}

impl World {
    fn new() -> Arc<Self> {
        let (nodes, called, served) = Default::default();
        Arc::new(Self { env: Env::seeded(1), nodes, called, served })
    }

    fn bucket(&self) -> Storage {
        Storage::new(self.env.clone(), Arc::new(Cloud::in_memory(self.env.clone())))
    }

    async fn copy(&self, original: &Storage) -> Storage {
        let copy = self.bucket();
        for listed in original.list("").await.unwrap() {
            copy.put(&listed.path, original.get(&listed.path).await.unwrap().bytes).await.unwrap();
        }
        copy
    }

    async fn start(self: &Arc<Self>, address: &str, storage: &Storage) {
        let mut config = tidemark_node::Config::new(address.into());
        (config.tree.memory_bytes, config.cluster.slots) = (5 << 20, 1);
        let network = Arc::new(Socket(self.clone(), address.into()));
        let node = Node::start(self.env.clone(), storage.clone(), None, network, config).await;
        self.nodes.lock().insert(address.into(), (node.unwrap(), watch::Sender::new(())));
    }

    /// Each joins in a placement of its own, so the version rises with their number.
    async fn start_in_turn(self: &Arc<Self>, addresses: &[&str], storage: &Storage) {
        for address in addresses {
            self.start(address, storage).await;
            self.env.sleep(Duration::from_secs(10)).await;
        }
    }

    /// Gives a node another address, and kills the node that had it.
    fn move_node(&self, from: &str, to: &str) {
        let mut nodes = self.nodes.lock();
        let node = nodes.remove(from).unwrap();
        nodes.insert(to.into(), node);
    }

    async fn delete_cluster(&self, storage: &Storage, still_running: &[&str]) {
        self.nodes.lock().retain(|address, _| still_running.contains(&address.as_str()));
        let listed = storage.list("cluster").await.unwrap();
        storage.delete(&Vec::from_iter(listed.into_iter().map(|it| it.path))).await.unwrap();
    }

    fn client(self: &Arc<Self>, name: &str, seeds: &[&str]) -> Client {
        let config =
            Config { cache_bytes: 0, tail_bytes: 1 << 20, ..Config::new(seeds.iter().copied()) };
        Client::on(self.env.clone(), Arc::new(Socket(self.clone(), name.into())), config)
    }

    fn status(&self, address: &str) -> wire::NodeStatus {
        self.nodes.lock()[address].0.report(&wire::Report::default()).status.unwrap()
    }

    /// Commits more than the tail holds, and reads nothing, so only its sender looks for a primary.
    async fn overfill(&self, task: &mut Task) -> Result<(), Error> {
        let work = async {
            for row in 0..40 {
                task.put(Store(0), &[9, row], &[row; 100_000], Timestamp(1))?;
                task.commit(9).await?;
            }
            task.flush().await
        };
        self.env.timeout(TIMEOUT, work.boxed()).await.expect("the task is blocked, with no error")
    }
}

fn partition() -> PartitionId {
    PartitionId::new("job", "store", 0).unwrap()
}

async fn durable(client: &Client) -> Offset {
    Offset(client.describe(&partition()).await.unwrap().durable)
}

#[tokio::test(start_paused = true)]
async fn a_node_on_a_copy_and_its_client_call_no_member_of_the_original() {
    let world = World::new();
    let original = world.bucket();
    world.start_in_turn(&["a", "b"], &original).await;
    let mut task = busy_once(&world.client("worker", &["a"]), "job", 0).await;
    world.start("copy", &world.copy(&original).await).await;
    world.env.sleep(Duration::from_secs(1)).await;

    let operator = world.client("operator", &["copy"]);
    operator.drop_store(&partition()).await.unwrap();
    assert!(!operator.describe(&partition()).await.unwrap().exists);
    world.overfill(&mut busy_once(&operator, "other", 0).await).await.unwrap();
    world.overfill(&mut task).await.unwrap();
    let in_original = tidemark_bundle::Bundles::for_tool(world.env.clone(), &original);
    assert!(in_original.read(&"other/store/0".parse().unwrap()).await.unwrap().entry.is_none());
    let is_copys = |name: &String| ["copy", "operator"].contains(&name.as_str());
    assert!(world.called.lock().iter().all(|(from, to)| is_copys(from) == is_copys(to)));
}

/// The copy's node is the primary there, at the very offset and epoch that the task is at.
#[tokio::test(start_paused = true)]
async fn a_node_on_a_copy_serves_nobody_who_looks_for_a_member_at_its_address() {
    // The worker looks for its primary there, or the primary for its standby.
    for (lost, kept, caller) in [("a", "b", "worker"), ("b", "a", "a")] {
        let world = World::new();
        let original = world.bucket();
        world.start_in_turn(&["a", "b"], &original).await;
        let worker = world.client("worker", &["a", "b"]);
        let mut task = busy_once(&worker, "job", 0).await;
        task.flush().await.unwrap();
        let copy = world.copy(&original).await;
        world.start_in_turn(&["copy"], &copy).await;
        let before = durable(&world.client("operator", &["copy"])).await;

        world.move_node("copy", lost);
        world.called.lock().clear();
        world.served.lock().clear();
        world.overfill(&mut task).await.unwrap();
        assert!(task.get(Store(0), &[9, 0]).await.unwrap().is_some());
        assert!(world.called.lock().contains(&(caller.into(), lost.into())));
        assert_eq!(world.served.lock().iter().find(|(_, to)| to == lost), None);
        world.move_node(lost, "copy");
        assert_eq!(durable(&world.client("operator", &["copy"])).await, before);
        assert!(durable(&world.client("reader", &[kept])).await > before);
    }
}

/// The first cluster's primary is at the address of a node that has no slot in the second.
#[tokio::test(start_paused = true)]
async fn a_task_goes_on_in_a_recreated_cluster_whose_versions_are_higher() {
    for second in [&["c"][..], &["c", "a"], &["c", "a", "b"], &["c", "a", "b", "d"]] {
        let world = World::new();
        let storage = world.bucket();
        world.start_in_turn(&["a", "b", "c"], &storage).await;
        let worker = world.client("worker", &["c"]);
        let mut task = busy_once(&worker, "job", 0).await;
        task.flush().await.unwrap();
        let version = worker.locate(&partition().task).await.unwrap().version;
        world.delete_cluster(&storage, &[]).await;
        world.start_in_turn(second, &storage).await;
        assert!(world.status("c").placement_version > version);
        world.overfill(&mut task).await.unwrap();
        assert!(task.get(Store(0), &[0, 0, 1]).await.unwrap().is_some());
    }
}

/// Only on another bucket can the versions start over.
#[tokio::test(start_paused = true)]
async fn a_client_goes_on_in_a_new_cluster_whether_its_version_is_lower_equal_or_higher() {
    let mut orders = BTreeSet::new();
    for second in [&["c"][..], &["c", "a"], &["c", "a", "b"], &["c", "a", "b", "d"]] {
        let world = World::new();
        let storage = world.bucket();
        world.start_in_turn(&["a", "b", "c"], &storage).await;
        let worker = world.client("worker", &["c"]);
        busy_once(&worker, "job", 0).await.flush().await.unwrap();
        let version = worker.locate(&partition().task).await.unwrap().version;
        world.delete_cluster(&storage, &[]).await;
        world.start_in_turn(second, &world.bucket()).await;
        orders.insert(world.status("c").placement_version.cmp(&version));
        let mut task = busy_once(&worker, "job", 0).await;
        world.overfill(&mut task).await.unwrap();
        assert!(task.get(Store(0), &[0, 0, 1]).await.unwrap().is_some());
    }
    assert_eq!(orders.len(), 3);
}

/// The forgotten node is in no placement, and still names itself as the primary.
#[tokio::test(start_paused = true)]
async fn a_node_that_outlives_its_cluster_does_not_keep_a_task_from_the_next() {
    let world = World::new();
    let storage = world.bucket();
    world.start_in_turn(&["a", "b", "c"], &storage).await;
    let mut task = busy_once(&world.client("worker", &["a", "b"]), "job", 0).await;
    task.flush().await.unwrap();
    world.delete_cluster(&storage, &["a"]).await;
    world.env.sleep(Duration::from_secs(10)).await;
    world.start_in_turn(&["b"], &storage).await;
    world.overfill(&mut task).await.unwrap();
}

/// The node at "b" may as well be on a copy. Only a seed says which cluster is meant.
#[tokio::test(start_paused = true)]
async fn a_task_gets_an_error_if_only_another_cluster_answers_and_at_no_seed() {
    let world = World::new();
    let storage = world.bucket();
    world.start_in_turn(&["a", "b"], &storage).await;
    let worker = world.client("worker", &["a"]);
    let mut task = busy_once(&worker, "job", 0).await;
    world.delete_cluster(&storage, &[]).await;
    world.start_in_turn(&["b"], &storage).await;
    let Err(Error::Reopen(why)) = world.overfill(&mut task).await else { panic!("no error") };
    assert!(why.contains("the node at b belongs to another cluster"), "{why}");
    let reader = worker.reader(partition(), Offset::ZERO, Duration::ZERO);
    assert!(matches!(reader.get(b"key").await, Err(Error::Retry(_))));

    world.start_in_turn(&["a"], &storage).await;
    assert!(worker.describe(&partition()).await.unwrap().exists);
}

#[tokio::test(start_paused = true)]
async fn the_last_commit_of_such_a_task_reaches_the_store_once_a_seed_is_back() {
    let world = World::new();
    let storage = world.bucket();
    world.start_in_turn(&["a", "b"], &storage).await;
    let worker = world.client("worker", &["a"]);
    let mut task = busy_once(&worker, "job", 0).await;
    world.delete_cluster(&storage, &[]).await;
    world.start_in_turn(&["b"], &storage).await;
    world.env.sleep(TIMEOUT).await;
    let (operator, committed) =
        (world.client("operator", &["b"]), task.offsets(Store(0)).committed);
    assert!(durable(&operator).await < committed);

    world.start_in_turn(&["a"], &storage).await;
    world.env.sleep(6 * TIMEOUT).await;
    assert_eq!(durable(&operator).await, committed, "the store stays behind");
    assert!(matches!(task.commit(9).await, Err(Error::Reopen(_))));
}
