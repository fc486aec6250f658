//! Catches tasks at the worst moment for a pause: the log has confirmed a commit, and its segments
//! have not left.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use tidemark_client::{Changelog, Extent, LogError, Ownership, Producer};
use tidemark_log::LogClient;
use tidemark_protocol::{Name, Offset, PartitionId, Records, Segment, TaskId};
use tokio::sync::watch;

use crate::constants::PAUSE_BARRIER_TIMEOUT;

/// By task, where each store's unsent segment ends.
type Caught = BTreeMap<u32, Vec<Offset>>;

/// While it is closed, it holds back the log's confirmations.
#[derive(Default)]
pub(super) struct CommitBarrier(watch::Sender<Option<Caught>>);

impl CommitBarrier {
    /// Returns once this many tasks are caught.
    pub async fn close(&self, tasks: usize) {
        self.0.send_replace(Some(Caught::new()));
        let mut caught = self.0.subscribe();
        let all_caught = caught.wait_for(|caught| caught.as_ref().map(Caught::len) >= Some(tasks));
        drop(tokio::time::timeout(PAUSE_BARRIER_TIMEOUT, all_caught).await);
    }

    pub fn open(&self) -> Caught {
        self.0.send_replace(None).unwrap_or_default()
    }

    async fn pass(&self, task: u32, ends: &[Offset]) {
        let catch = |caught: &mut Caught| caught.insert(task, ends.to_vec());
        if self.0.send_if_modified(|caught| caught.as_mut().map(catch).is_some()) {
            drop(self.0.subscribe().wait_for(Option::is_none).await);
        }
    }
}

/// The log, with every confirmation passing a [`CommitBarrier`].
pub(super) struct PausableLog {
    pub log: LogClient,
    pub barrier: Arc<CommitBarrier>,
}

struct PausableProducer {
    task: u32,
    producer: Box<dyn Producer>,
    barrier: Arc<CommitBarrier>,
    /// Where each store's partition ended after the last transaction.
    ends: Vec<Offset>,
}

#[async_trait]
impl Changelog for PausableLog {
    async fn fence(&self, task: &TaskId, stores: &[Name]) -> Result<Ownership, LogError> {
        let ownership = self.log.fence(task, stores).await?;
        let producer = PausableProducer {
            task: task.index,
            producer: ownership.producer,
            barrier: self.barrier.clone(),
            ends: ownership.extents.iter().map(|extent| extent.end).collect(),
        };
        Ok(Ownership { producer: Box::new(producer), ..ownership })
    }

    async fn extent(&self, partition: &PartitionId) -> Result<Extent, LogError> {
        self.log.extent(partition).await
    }

    async fn read(
        &self,
        partition: &PartitionId,
        from: Offset,
        until: Offset,
        max_bytes: usize,
    ) -> Result<Segment, LogError> {
        self.log.read(partition, from, until, max_bytes).await
    }
}

#[async_trait]
impl Producer for PausableProducer {
    async fn send(&mut self, store: usize, records: Records) -> Result<(), LogError> {
        self.producer.send(store, records).await
    }

    async fn commit(&mut self, position: u64) -> Result<Vec<Offset>, LogError> {
        let ends = self.producer.commit(position).await?;
        // A commit of nothing but repeats has no segment, so there is nothing to catch it with.
        if std::mem::replace(&mut self.ends, ends.clone()) != ends {
            self.barrier.pass(self.task, &ends).await;
        }
        Ok(ends)
    }

    async fn abort(&mut self) -> Result<Vec<Offset>, LogError> {
        self.ends = self.producer.abort().await?;
        Ok(self.ends.clone())
    }

    async fn confirm(&mut self) -> Result<(), LogError> {
        self.producer.confirm().await
    }
}
