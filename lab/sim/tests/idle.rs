//! What a partition costs while nothing happens to it: a client and two nodes, in virtual time.
//!
//! The allocator counts for the whole process, so this file has one test.

use std::alloc::System;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use tidemark_client::{
    Changelog, Client, Config, Extent, LogError, Ownership, Producer, Store, StoreSpec, Task,
};
use tidemark_env::Env;
use tidemark_node::Node;
use tidemark_protocol::wire::{Replies, Requests};
use tidemark_protocol::{
    ChangelogId, LogEpoch, Name, Offset, PartitionId, Records, Segment, TaskId, Timestamp,
};
use tidemark_rpc::{Broken, Network, Service, exchange};
use tidemark_storage::{Cloud, Storage};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const TASKS: u32 = 60;
const NODES: [&str; 2] = ["first", "second"];
const QUIET_AFTER: Duration = Duration::from_secs(600);

/// Delivers at once, and counts the messages of clients and nodes alike.
struct Wires {
    env: Env,
    nodes: Mutex<BTreeMap<String, Node>>,
    messages: Arc<AtomicU64>,
}

impl Wires {
    async fn start(self: &Arc<Self>, address: &str, storage: &Storage) {
        let mut config = tidemark_node::Config::new(address.into());
        config.tree.memory_bytes = 5 << 20;
        let node = Node::start(self.env.clone(), storage.clone(), None, self.clone(), config);
        let node = node.await.unwrap();
        self.nodes.lock().insert(address.into(), node);
        self.env.sleep(Duration::from_secs(10)).await;
    }
}

impl Network for Wires {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let (session, messages) = (self.nodes.lock()[address].session(), self.messages.clone());
        let requests = requests.inspect(move |_| _ = messages.fetch_add(1, Relaxed));
        exchange(self.env.clone(), session, requests.boxed()).map(Ok).boxed()
    }
}

/// Confirms everything and keeps nothing. As a producer, it is the end of its one partition.
struct Log(Offset);

#[async_trait]
impl Changelog for Log {
    async fn fence(&self, _: &TaskId, _: &[Name]) -> Result<Ownership, LogError> {
        let (id, start) = (ChangelogId::default(), self.0);
        let extents = vec![Extent { id, intact_from: start, replay_from: Some(start), end: start }];
        let (producer, epoch) = (Box::new(Self(start)), Some(LogEpoch(1)));
        Ok(Ownership { producer, epoch, position: None, extents })
    }

    async fn extent(&self, _: &PartitionId) -> Result<Extent, LogError> {
        unreachable!("nothing is replayed")
    }

    async fn read(
        &self,
        _: &PartitionId,
        _: Offset,
        _: Offset,
        _: usize,
    ) -> Result<Segment, LogError> {
        unreachable!("nothing is replayed")
    }
}

#[async_trait]
impl Producer for Log {
    async fn send(&mut self, _: usize, records: Records) -> Result<(), LogError> {
        self.0.0 += records.len() as u64;
        Ok(())
    }

    async fn commit(&mut self, _: u64) -> Result<Vec<Offset>, LogError> {
        Ok(vec![self.0])
    }

    async fn abort(&mut self) -> Result<Vec<Offset>, LogError> {
        unreachable!("nothing aborts")
    }

    async fn confirm(&mut self) -> Result<(), LogError> {
        Ok(())
    }
}

/// Has a busy spell, with several flushes and some reads, and leaves its last records unflushed.
async fn busy_once(client: &Client, index: u32) -> Task {
    let (id, stores) = (TaskId::new("job", index).unwrap(), [StoreSpec::new("store")]);
    let mut task = client.open(id, Arc::new(Log(Offset(0))), &stores).await.unwrap();
    for round in 0..6u8 {
        task.flush().await.unwrap();
        task.get(Store(0), &[0, round]).await.unwrap();
        for row in 0..500u16 {
            let key = [&[round][..], &row.to_be_bytes()].concat();
            task.put(Store(0), &key, &[round; 100], Timestamp(1)).unwrap();
        }
        task.commit(round.into()).await.unwrap();
    }
    task
}

/// The heap, but for the files in the bucket and the nodes' metadata and caches.
async fn other_bytes(client: &Client, storage: &Storage) -> i64 {
    let mut excused_bytes = 0;
    for file in storage.list("files/").await.unwrap() {
        // The bucket keeps the buffer that it was given, with all its spare room.
        let bytes = storage.get(&file.path).await.unwrap().bytes;
        storage.put(&file.path, bytes.to_vec().into()).await.unwrap();
        excused_bytes += file.size_bytes;
    }
    for address in NODES {
        let metrics = client.status(address).await.unwrap().metrics;
        excused_bytes += metrics["metadata_bytes"] + metrics["cache_bytes"];
    }
    let stats = ALLOCATOR.stats();
    (stats.bytes_allocated - stats.bytes_deallocated) as i64 - excused_bytes as i64
}

#[tokio::test(start_paused = true)]
async fn an_idle_partition_makes_no_request_and_takes_under_64_kb() {
    let env = Env::seeded(1);
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    let (storage, meter) = storage.metered(|path| path.split('/').next());
    let (nodes, messages) = Default::default();
    let wires = Arc::new(Wires { env: env.clone(), nodes, messages });
    for address in NODES {
        wires.start(address, &storage).await;
    }
    let config = Config { cache_bytes: 0, ..Config::new(NODES) };
    let client = Client::on(env.clone(), wires.clone(), config);
    // The first half fills the caches, so that the second shows what a partition adds.
    let (mut tasks, mut sizes_bytes) = (Vec::new(), Vec::new());
    for first in [0, TASKS] {
        tasks.extend(join_all((first..first + TASKS).map(|index| busy_once(&client, index))).await);
        env.sleep(QUIET_AFTER).await;
        assert!(meter.take_requests().contains_key("files") && wires.messages.swap(0, Relaxed) > 0);
        env.sleep(QUIET_AFTER).await;
        assert_eq!(meter.take_requests().into_keys().collect::<Vec<_>>(), ["cluster"]);
        assert_eq!(wires.messages.load(Relaxed), 0);
        sizes_bytes.push(other_bytes(&client, &storage).await);
    }
    let loaded = client.status(NODES[1]).await.unwrap().metrics["loaded_partitions"];
    let each_bytes = (sizes_bytes[1] - sizes_bytes[0]) / i64::from(TASKS);
    println!("owner, holder and standby together: {each_bytes} bytes");
    assert!(loaded == tasks.len() as u64 && (0..64_000).contains(&each_bytes));

    // A move is the one thing that costs an idle partition requests. It leaves its standby level.
    wires.start("third", &storage).await;
    env.sleep(QUIET_AFTER).await;
    for address in [NODES[0], NODES[1], "third"] {
        let metrics = client.status(address).await.unwrap().metrics;
        assert!(metrics["held_partitions"] > 0 && metrics["cold_standby_partitions"] == 0);
    }
}
