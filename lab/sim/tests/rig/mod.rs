//! The directed tests' fixture: nodes, a network and a log that never fail, in virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tidemark_client::{
    Changelog, Client, Extent, LogError, Ownership, Producer, Store, StoreSpec, Task,
};
use tidemark_env::Env;
use tidemark_node::Node;
use tidemark_protocol::wire::{Replies, Requests};
use tidemark_protocol::{
    ChangelogId, LogEpoch, Name, Offset, PartitionId, Records, Segment, TaskId, Timestamp,
};
use tidemark_rpc::{Broken, Network, Service, exchange};
use tidemark_storage::Storage;

/// Delivers at once, and counts the messages of clients and nodes alike.
pub struct Wires {
    env: Env,
    pub config: tidemark_node::Config,
    nodes: Mutex<BTreeMap<String, Node>>,
    pub messages: Arc<AtomicU64>,
}

impl Wires {
    pub fn new(env: &Env, slots: u32) -> Arc<Self> {
        let mut config = tidemark_node::Config::new(String::new());
        (config.tree.memory_bytes, config.cluster.slots) = (5 << 20, slots);
        let (nodes, messages) = Default::default();
        Arc::new(Self { env: env.clone(), config, nodes, messages })
    }

    pub async fn start(self: &Arc<Self>, address: &str, storage: &Storage) {
        let mut config = self.config.clone();
        config.cluster.address = address.into();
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
struct Log(Offset, LogEpoch);

#[async_trait]
impl Changelog for Log {
    async fn fence(&self, _: &TaskId, _: &[Name]) -> Result<Ownership, LogError> {
        let (id, start) = (ChangelogId::default(), self.0);
        let extents = vec![Extent { id, intact_from: start, replay_from: Some(start), end: start }];
        let (producer, epoch) = (Box::new(Self(start, self.1)), Some(self.1));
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

/// Opens the task on an empty log.
pub async fn open(client: &Client, job: &str, index: u32, epoch: LogEpoch) -> Task {
    open_at(client, job, index, &StoreSpec::new("store"), Offset(0), epoch).await
}

/// Opens the task on a log that ends at `end`, all of which is durable.
pub async fn open_at(
    client: &Client,
    job: &str,
    index: u32,
    store: &StoreSpec,
    end: Offset,
    epoch: LogEpoch,
) -> Task {
    let (id, log) = (TaskId::new(job, index).unwrap(), Arc::new(Log(end, epoch)));
    client.open(id, log, std::slice::from_ref(store)).await.unwrap()
}

/// Has a busy spell, with several flushes and some reads, and leaves its last records unflushed.
pub async fn busy_once(client: &Client, job: &str, index: u32) -> Task {
    let mut task = open(client, job, index, LogEpoch(1)).await;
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
