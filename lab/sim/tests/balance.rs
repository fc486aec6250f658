//! When the planner moves tasks for their load, with real nodes at the default flush age of 60 s.

#[expect(dead_code, reason = "the count of messages is for other tests")]
mod fixture;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidemark_client::{Client, Config, Query, Store, Task};
use tidemark_env::Env;
use tidemark_protocol::{LogEpoch, PartitionId, TaskId, Timestamp};
use tidemark_storage::{Cloud, Storage};

use self::fixture::{PerfectNetwork, open};

const NODES: [&str; 4] = ["first", "second", "third", "fourth"];
const TASKS: u32 = 24;
const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
/// Of each task.
const KEYS: u64 = 1000;
const UPDATES_PER_S: u64 = 50;

struct Cluster {
    env: Env,
    network: Arc<PerfectNetwork>,
    storage: Storage,
    client: Client,
}

impl Cluster {
    async fn start(seed: u64, nodes: &[&str]) -> Self {
        let env = Env::seeded(seed);
        let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
        let mut network = PerfectNetwork::new(&env, 120);
        Arc::get_mut(&mut network).unwrap().config.tree.memory_bytes = 256 << 20;
        for address in nodes {
            network.start(address, &storage).await;
        }
        // With no cache, a read goes to the node unless its key is in the tail. So a task's reads
        // dwindle as its tail fills, and all come back at each flush.
        let config = Config { cache_bytes: 0, ..Config::new(nodes.iter().copied()) };
        Self { client: Client::on(env.clone(), network.clone(), config), env, network, storage }
    }

    /// Reads and writes random keys, `pace(index)` times as fast as usual. It never ends.
    async fn steady_job(&self, pace: impl Fn(u32) -> u64) {
        let run = async |index| {
            // Tasks that start together would flush together, and all nodes' loads would swing alike.
            self.env.sleep(Duration::from_millis(self.env.random() % 60_000)).await;
            let mut task = open(&self.client, "steady", index, LogEpoch(1)).await;
            loop {
                let key = |_| (self.env.random() % KEYS).to_be_bytes();
                let keys: Vec<_> = (0..UPDATES_PER_S * pace(index)).map(key).collect();
                let get = |key: &[u8; 8]| Query::Get(Store(0), key.to_vec().into());
                task.read(&Vec::from_iter(keys.iter().map(get))).await.unwrap();
                commit(&mut task, keys).await;
                self.env.sleep(SECOND).await;
            }
        };
        join_all((0..TASKS).map(run)).await;
    }

    /// Its tasks take turns to commit, each once a `period`. It never ends.
    async fn bursty_job(&self, tasks: u32, period: Duration, rows: u64) {
        let run = async |index| {
            let mut task = open(&self.client, "bursty", index, LogEpoch(1)).await;
            self.env.sleep(period * index / tasks).await;
            loop {
                commit(&mut task, (0..rows).map(u64::to_be_bytes)).await;
                self.env.sleep(period).await;
            }
        };
        join_all((0..tasks).map(run)).await;
    }

    /// The primary and the standby of each task of the steady job.
    async fn replicas(&self) -> Vec<(String, String)> {
        let locate = async |index| {
            let route = self.client.locate(&TaskId::new("steady", index).unwrap()).await.unwrap();
            (route.primary, route.standby)
        };
        join_all((0..TASKS).map(locate)).await
    }

    /// How often a task of the steady job gets another primary or standby within `time`.
    async fn count_moves(&self, time: Duration) -> usize {
        let (mut known, mut moves) = (self.replicas().await, 0);
        for _ in 0..time.as_secs() {
            self.env.sleep(SECOND).await;
            let old = std::mem::replace(&mut known, self.replicas().await);
            moves += old.iter().zip(&known).filter(|(old, new)| old != new).count();
        }
        moves
    }

    /// The sum of `weight` over each node's tasks of the steady job.
    async fn shares(&self, weight: impl Fn(u32) -> u64) -> [u64; 4] {
        let replicas = self.replicas().await;
        let primaries = || (0..).zip(replicas.iter().map(|(primary, _)| primary));
        NODES.map(|node| primaries().filter(|it| it.1 == node).map(|it| weight(it.0)).sum())
    }
}

async fn commit(task: &mut Task, keys: impl IntoIterator<Item = [u8; 8]>) {
    for key in keys {
        task.put(Store(0), &key, b"value", Timestamp(1)).unwrap();
    }
    task.commit(0).await.unwrap();
}

async fn during<T>(job: impl Future<Output = ()>, check: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        () = job => unreachable!("jobs never end"),
        output = check => output,
    }
}

#[tokio::test(start_paused = true)]
async fn equal_tasks_never_move_though_their_reads_swing_with_each_flush() {
    let mut moves = Vec::new();
    for seed in 0..3 {
        let cluster = Cluster::start(seed, &NODES).await;
        moves.push(during(cluster.steady_job(|_| 1), cluster.count_moves(10 * MINUTE)).await);
    }
    assert_eq!(moves, [0; 3]);
}

/// Starts a bursty job beside the steady one, and counts moves in the next 10 minutes.
/// A node has about 400 reads and writes a second from the steady job.
async fn moves_beside_bursts(tasks: u32, period_s: u32, rows: u64) -> usize {
    let cluster = Cluster::start(period_s.into(), &NODES).await;
    let beside = async {
        cluster.env.sleep(3 * MINUTE).await;
        during(cluster.bursty_job(tasks, period_s * SECOND, rows), cluster.count_moves(10 * MINUTE))
            .await
    };
    during(cluster.steady_job(|_| 1), beside).await
}

#[tokio::test(start_paused = true)]
async fn a_job_with_rare_large_commits_moves_no_neighbour() {
    let mut moves = Vec::new();
    for (tasks, period_s, rows) in [(6, 30, 1500), (4, 100, 30_000), (1, 200, 100_000)] {
        moves.push(moves_beside_bursts(tasks, period_s, rows).await);
    }
    assert_eq!(moves, [0; 3]);
}

/// Each bursty task outweighs a node's share of the steady job, so its neighbours should leave. A
/// minute has one of its commits or two, so its load keeps swinging.
#[tokio::test(start_paused = true)]
async fn bursts_that_add_up_to_a_lasting_imbalance_move_a_few_neighbours_and_no_more() {
    let mut moves = Vec::new();
    for tasks in [1, 3] {
        moves.push(moves_beside_bursts(tasks, 45, 20_000).await);
    }
    println!("{moves:?} moves");
    assert!(moves.iter().all(|moves| (1..=TASKS as usize / 2).contains(moves)), "{moves:?}");
}

#[tokio::test(start_paused = true)]
async fn an_imbalance_that_lasts_is_evened_out_within_four_minutes_and_then_nothing_moves() {
    let cluster = Cluster::start(1, &NODES).await;
    let shift = cluster.env.now() + 3 * MINUTE;
    // Every fourth task has the same primary.
    let pace = |index| if index % 4 == 0 && cluster.env.now() >= shift { 3 } else { 1 };
    let check = async {
        cluster.env.sleep_until(shift).await;
        assert_eq!(cluster.shares(pace).await.iter().max(), Some(&18));
        cluster.env.sleep(4 * MINUTE).await;
        let shares = cluster.shares(pace).await;
        assert!(shares.iter().all(|&share| share <= 12), "{shares:?}");
        assert_eq!(cluster.count_moves(5 * MINUTE).await, 0);
    };
    during(cluster.steady_job(pace), check).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_that_join_get_their_share_at_once_and_then_nothing_moves() {
    let cluster = Cluster::start(1, &NODES[..2]).await;
    let check = async {
        cluster.env.sleep(3 * MINUTE).await;
        join_all(NODES[2..].iter().map(|node| cluster.network.start(node, &cluster.storage))).await;
        cluster.env.sleep(20 * SECOND).await;
        let shares = cluster.shares(|_| 1).await;
        assert!(shares.iter().all(|share| (5..=7).contains(share)), "{shares:?}");
        assert_eq!(cluster.count_moves(5 * MINUTE).await, 0);
    };
    during(cluster.steady_job(|_| 1), check).await;
}

/// A new primary keeps a tombstone for 45 s, while it scans for orphans.
#[tokio::test(start_paused = true)]
async fn dropped_tasks_count_for_nothing_although_their_primary_still_has_them() {
    let cluster = Cluster::start(1, &NODES[..1]).await;
    for index in 0..TASKS {
        open(&cluster.client, "steady", index, LogEpoch(1)).await;
    }
    cluster.env.sleep(10 * SECOND).await;
    cluster.network.start(NODES[1], &cluster.storage).await;
    let replicas = cluster.replicas().await;
    let moved = Vec::from_iter((0..TASKS).filter(|&it| replicas[it as usize].0 == NODES[1]));
    assert!(moved.len() >= 6, "{moved:?}");
    for index in moved {
        let partition = PartitionId::new("steady", "store", index).unwrap();
        cluster.client.drop_store(&partition).await.unwrap();
    }
    cluster.env.sleep(55 * SECOND).await;
    assert_eq!(cluster.count_moves(3 * MINUTE).await, 0);
}
