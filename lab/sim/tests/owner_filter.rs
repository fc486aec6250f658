//! An owner's filter with real nodes: what it saves, what it takes, and when it is given up.

#[expect(dead_code, reason = "the fixture has more than these tests need")]
mod fixture;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidemark_client::{Client, Config, Store, StoreSpec, Task};
use tidemark_env::Env;
use tidemark_protocol::{LogEpoch, Offset, Timestamp, key_hash};
use tidemark_storage::{Cloud, Storage};

use self::fixture::{PerfectNetwork, open_at};

const STORE: Store = Store(0);
const NODES: [&str; 2] = ["first", "second"];

struct World {
    env: Env,
    network: Arc<PerfectNetwork>,
    storage: Storage,
    client: Client,
    task: Task,
    cache_bytes: u64,
}

fn id(number: u64) -> [u8; 8] {
    key_hash(&number.to_be_bytes()).to_be_bytes()
}

impl World {
    /// A new owner of a store that has the ids below `rows`. Each is written at its number as the time.
    async fn start(spec: StoreSpec, rows: u64, file_bytes: usize, cache_bytes: u64) -> Self {
        let env = Env::seeded(1);
        let mut network = PerfectNetwork::new(&env, 1);
        let tree = &mut Arc::get_mut(&mut network).unwrap().config.tree;
        (tree.file_bytes, tree.memory_bytes) = (file_bytes, 256 << 20);
        let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
        for node in NODES {
            network.start(node, &storage).await;
        }
        let config = Config { cache_bytes, ..Config::new(NODES) };
        let client = Client::on(env.clone(), network.clone(), config);
        let mut task = open_at(&client, "job", 0, &spec, Offset(0), LogEpoch(1)).await;
        for number in 0..rows {
            task.put(STORE, &id(number), b"", Timestamp(number)).unwrap();
        }
        task.commit(0).await.unwrap();
        task.flush().await.unwrap();
        task = open_at(&client, "job", 0, &spec, Offset(rows), LogEpoch(2)).await;
        Self { env, network, storage, client, task, cache_bytes }
    }

    fn metric(&self, name: &str) -> u64 {
        self.client.metrics().into_iter().find(|metric| metric.0 == name).unwrap().1
    }

    /// Reads each id, a thousand a second, and puts those that are new. Gives the percent that needed a node.
    async fn deduplicate(&mut self, numbers: Range<u64>, are_new: bool) -> u64 {
        let before = self.task.node_reads();
        for number in numbers.clone() {
            let found = self.task.get(STORE, &id(number)).await.unwrap();
            assert_eq!(found.is_none(), are_new, "id {number}");
            if are_new {
                self.task.put(STORE, &id(number), b"", Timestamp(number)).unwrap();
            }
            if number % 100 == 99 {
                self.task.commit(0).await.unwrap();
                self.env.sleep(Duration::from_millis(100)).await;
                assert!(self.metric("cache_bytes") <= self.cache_bytes);
            }
            if number % 2000 == 1999 {
                self.task.flush().await.unwrap();
            }
        }
        100 * (self.task.node_reads() - before) / (numbers.end - numbers.start)
    }
}

#[tokio::test(start_paused = true)]
async fn new_ids_need_no_node_while_the_store_grows_and_its_nodes_restart() {
    let mut world = World::start(StoreSpec::new("seen"), 5000, 16 << 10, 1 << 20).await;
    assert_eq!(world.metric("filter_loads"), 0, "the open has loaded it");
    assert!(world.deduplicate(5000..30_000, true).await < 5);
    for node in NODES {
        world.network.start(node, &world.storage).await;
    }
    assert!(world.deduplicate(30_000..60_000, true).await < 10);
    assert!(world.metric("filter_loads") > 2);
    world.deduplicate(0..60_000, false).await;
    assert_eq!(world.metric("filter_bytes"), 0, "gets find their rows, and it is still kept");
}

#[tokio::test(start_paused = true)]
async fn a_filter_of_several_pages_excludes_no_row() {
    let mut world = World::start(StoreSpec::new("seen"), 600_000, 32 << 20, 4 << 20).await;
    assert!(world.deduplicate(600_000..606_000, true).await < 10);
    world.deduplicate(0..3000, false).await;
    assert!(world.metric("filter_bytes") > 600_000);
}

#[tokio::test(start_paused = true)]
async fn a_filter_keeps_the_size_of_the_retention_and_an_idle_task_gives_it_back() {
    let spec = StoreSpec::new("seen").retention(Duration::from_secs(10));
    let mut world = World::start(spec, 10_000, 16 << 10, 1 << 20).await;
    assert!(world.deduplicate(10_000..150_000, true).await < 5);
    assert!((10_000..60_000).contains(&world.metric("filter_bytes")));
    world.deduplicate(141_000..150_000, false).await;
    world.env.sleep(Duration::from_secs(30)).await;
    let requests = world.metric("requests");
    world.env.sleep(Duration::from_secs(3600)).await;
    assert_eq!((world.metric("filter_bytes"), world.metric("requests")), (0, requests));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_too_large_for_the_cache_has_a_filter_for_its_lowest_keys() {
    let mut world = World::start(StoreSpec::new("seen"), 200_000, 64 << 10, 400 << 10).await;
    assert!((50..80).contains(&world.deduplicate(200_000..210_000, true).await));
    assert!(world.metric("filter_bytes") <= world.cache_bytes / 2);
    world.deduplicate(195_000..210_000, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_whose_files_have_no_filter_of_keys_is_tried_ever_more_rarely() {
    let spec = StoreSpec::new("seen").prefix_bytes(8);
    let mut world = World::start(spec, 100_000, 1 << 20, 4 << 20).await;
    for number in 100_000..112_000 {
        assert_eq!(world.task.get(STORE, &id(number)).await.unwrap(), None);
        world.env.sleep(Duration::from_millis(50)).await;
    }
    assert!((2..12).contains(&world.metric("filter_loads")));
    world.deduplicate(0..1000, false).await;
}
