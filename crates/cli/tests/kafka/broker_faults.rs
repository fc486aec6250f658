//! A Rust job on three brokers, which are restarted and killed in turn. Its state is judged by its
//! input, and not by its changelogs, which would agree with an input that was counted twice.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use tempfile::TempDir;
use tidemark_client::{
    Client, Config, Error, PartitionId, Range, Store, StoreSpec, Task, TaskId, Timestamp,
};
use tidemark_harness::{Cluster, ClusterSpec, Port, Process, ProcessSpec};
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::sleep;

use crate::fixture::{BINARY, TIMEOUT, eventually, example_script};

pub const TASKS: u32 = 6;
/// In the order in which a task opens them.
const STORES: [&str; 2] = ["sums", "recent"];
const SUMS: Store = Store(0);
const RECENT: Store = Store(1);
const ACCOUNTS: u64 = 7;
const RECENT_PAYMENTS: u64 = 5;
/// A task is opened again after this many commits, so that the faults meet opens too.
const COMMITS_PER_OPEN: u64 = 8;
/// Ten times `KafkaConfig::timeout`. A call that hangs would outlast any limit.
const PATIENCE: Duration = Duration::from_secs(300);

/// The input is the payments 0, 1, 2 and so on, and a position is the number of those processed.
struct Worker {
    client: Client,
    log: Arc<KafkaLog>,
    index: u32,
    /// The position of the last commit that was confirmed, or that an open has found.
    saved: AtomicU64,
    /// The position of the last commit that was begun.
    tried: AtomicU64,
}

impl Worker {
    /// Only the errors that ask for another open are allowed.
    async fn run(self: Arc<Self>) -> Infallible {
        loop {
            match self.own().await {
                Ok(()) => {}
                Err(error @ (Error::Reopen(_) | Error::Retry(_) | Error::Fenced(_))) => {
                    println!("task {}: {error}", self.index);
                    sleep(Duration::from_millis(100)).await;
                }
                Err(error) => panic!("task {}: {error}", self.index),
            }
        }
    }

    async fn own(&self) -> Result<(), Error> {
        let mut task = self.open().await?;
        let first = self.saved.load(SeqCst);
        for payment in first..first + COMMITS_PER_OPEN {
            self.process(&mut task, payment).await?;
            self.tried.store(payment + 1, SeqCst);
            task.commit(payment + 1).await?;
            self.saved.store(payment + 1, SeqCst);
        }
        // The next open has a transaction to abort. A write of this size is sent at once.
        task.put(SUMS, b"aborted", &[0; 600 << 10], Timestamp(1))
    }

    /// Checks the position, and that the stores hold exactly the payments before it.
    async fn open(&self) -> Result<Task, Error> {
        let (id, specs) = (TaskId::new("job", self.index)?, STORES.map(StoreSpec::new));
        let mut task = self.client.open(id, self.log.clone(), &specs).await?;
        let (index, position) = (self.index, task.position().unwrap_or(0));
        let possible = self.saved.swap(position, SeqCst)..=self.tried.swap(position, SeqCst);
        assert!(possible.contains(&position), "task {index} is at {position}, not {possible:?}");
        let mut sums = BTreeMap::new();
        (0..position).for_each(|it| *sums.entry(it % ACCOUNTS).or_default() += self.amount(it));
        let recent = position.saturating_sub(RECENT_PAYMENTS)..position;
        let recent = recent.map(|payment| (payment, self.amount(payment))).collect();
        for (store, expected) in [(SUMS, sums), (RECENT, recent)] {
            let rows = task.range(store, Range::all()).await?;
            let rows = rows.iter().map(|row| (number(&row.key), number(&row.value)));
            assert_eq!(BTreeMap::from_iter(rows), expected, "task {index} at {position}");
        }
        Ok(task)
    }

    async fn process(&self, task: &mut Task, payment: u64) -> Result<(), Error> {
        let (account, amount) = ((payment % ACCOUNTS).to_be_bytes(), self.amount(payment));
        let sum = task.get(SUMS, &account).await?.map_or(0, |sum| number(&sum)) + amount;
        task.put(SUMS, &account, &sum.to_be_bytes(), Timestamp(1))?;
        task.put(RECENT, &payment.to_be_bytes(), &amount.to_be_bytes(), Timestamp(1))?;
        let old = payment.checked_sub(RECENT_PAYMENTS);
        old.map_or(Ok(()), |old| task.delete(RECENT, &old.to_be_bytes(), Timestamp(1)))
    }

    fn amount(&self, payment: u64) -> u64 {
        (payment + 1) * 100 + u64::from(self.index)
    }
}

fn number(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(bytes.try_into().expect("no aborted row shows"))
}

/// Waits until every task has been opened, and so checked, and has committed since.
async fn all_go_on(workers: &[Arc<Worker>], running: &mut JoinSet<Infallible>) {
    let since = Instant::now();
    let goals = Vec::from_iter(workers.iter().map(|it| it.tried.load(SeqCst) + COMMITS_PER_OPEN));
    for (worker, goal) in workers.iter().zip(goals) {
        while worker.saved.load(SeqCst) <= goal {
            assert!(running.try_join_next().is_none(), "a task has failed its check");
            assert!(since.elapsed() < PATIENCE, "task {} commits no more", worker.index);
            sleep(Duration::from_millis(100)).await;
        }
    }
}

pub async fn start_brokers(spec: &ClusterSpec, controllers: &[Port]) -> Vec<Process> {
    let (script, ids) = (example_script().await, 1..=controllers.len());
    let controllers = Vec::from_iter(controllers.iter().map(|it| it.address.to_string())).join(",");
    let start = |id| {
        let args = format!("broker --dir {{dir}} --id {id} --controllers {controllers}");
        let broker = spec.process(&format!("broker-{id}"), args.split(' '));
        Process::start(ProcessSpec { binary: script.clone(), server: true, ..broker })
    };
    try_join_all(ids.map(start)).await.unwrap()
}

/// One is compacted, so that its store keeps checkpoints.
pub async fn create_changelogs(brokers: &[Process]) {
    let mut config = ClientConfig::new();
    let admin: AdminClient<_> = config.set("bootstrap.servers", servers(brokers)).create().unwrap();
    let options = AdminOptions::new().request_timeout(Some(TIMEOUT));
    for (store, policy) in STORES.into_iter().zip(["compact", "delete"]) {
        let name = format!("job-{store}-tidemark");
        let topic = NewTopic::new(&name, TASKS.cast_signed(), TopicReplication::Fixed(3));
        let topic = topic.set("cleanup.policy", policy);
        admin.create_topics([&topic], &options).await.unwrap().remove(0).unwrap();
        // A broker that has yet to hear of a topic says that there is none. Each leads a partition.
        let ask = |index| {
            admin.inner().fetch_metadata(Some(&name), TIMEOUT)?;
            admin.inner().fetch_watermarks(&name, index, TIMEOUT)
        };
        let is_known = || (0..TASKS.cast_signed()).all(|index| ask(index).is_ok());
        eventually(|| async { block_in_place(is_known) }).await;
    }
}

pub fn servers(brokers: &[Process]) -> String {
    Vec::from_iter(brokers.iter().map(|broker| broker.address().to_string())).join(",")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn a_job_counts_its_input_once_while_brokers_are_restarted() {
    let (dir, controllers) = (TempDir::new().unwrap(), [(); 3].map(|()| Port::reserve().unwrap()));
    let spec = ClusterSpec::new(BINARY, dir.path());
    let brokers = start_brokers(&spec, &controllers).await;
    let cluster = Cluster::start(spec).await.unwrap();
    create_changelogs(&brokers).await;
    let client = Client::new(Config::new([cluster.nodes[0].address().to_string()]));
    let log = Arc::new(KafkaLog::new(KafkaConfig::new(&servers(&brokers))).unwrap());
    let worker = |index| {
        let (saved, tried) = Default::default();
        Arc::new(Worker { client: client.clone(), log: log.clone(), index, saved, tried })
    };
    let workers = Vec::from_iter((0..TASKS).map(worker));
    let mut running = JoinSet::from_iter(workers.iter().map(|worker| worker.clone().run()));
    all_go_on(&workers, &mut running).await;

    for (round, broker) in brokers.iter().enumerate() {
        if round % 2 == 0 {
            broker.terminate(TIMEOUT).await;
        } else {
            tokio::join!(broker.kill(), cluster.nodes[0].kill());
            cluster.nodes[0].restart().await.unwrap();
        }
        // Two brokers are enough.
        all_go_on(&workers, &mut running).await;
        broker.restart().await.unwrap();
        all_go_on(&workers, &mut running).await;
    }

    running.shutdown().await;
    for (index, store) in (0..TASKS).flat_map(|index| STORES.map(|store| (index, store))) {
        let partition = PartitionId::new("job", store, index).unwrap();
        assert!(client.verify(&partition, &*log, 1 << 20).await.unwrap().compared);
    }
}
