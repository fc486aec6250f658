//! Intercepts one owner's calls to the log, to record them and to trigger failpoints.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tidemark_client::{Changelog, Extent, LogError, Ownership, Producer};
use tidemark_log::LogClient;
use tidemark_protocol::{Name, Offset, PartitionId, Records, Segment, TaskId};

use super::Worker;
use crate::clock::until;
use crate::worker_protocol::{Failpoint, WorkerEvent};

/// One task in this many is not told the log's epochs, as under Kafka.
const WITHOUT_EPOCHS: u32 = 3;

#[derive(Clone)]
pub(super) struct LogInterceptor {
    pub worker: Arc<Worker>,
    pub task: u32,
    pub log: LogClient,
    pub replies: Arc<Mutex<LogReplies>>,
}

/// What the log has told the owner.
#[derive(Default)]
pub(super) struct LogReplies {
    pub log_epoch: u64,
    pub ends_at_fence: Vec<u64>,
    /// The ends after each commit, by its position.
    pub commits: BTreeMap<u64, Vec<u64>>,
}

#[async_trait]
impl Changelog for LogInterceptor {
    async fn fence(&self, task: &TaskId, stores: &[Name]) -> Result<Ownership, LogError> {
        let ownership = self.log.fence(task, stores).await?;
        let mut replies = self.replies.lock();
        replies.log_epoch = ownership.epoch.expect("the stand-in issues epochs").0;
        replies.ends_at_fence = ownership.extents.iter().map(|extent| extent.end.0).collect();
        Ok(Ownership {
            producer: Box::new(ProducerInterceptor {
                interceptor: self.clone(),
                producer: ownership.producer,
            }),
            epoch: ownership.epoch.filter(|_| !self.task.is_multiple_of(WITHOUT_EPOCHS)),
            ..ownership
        })
    }

    async fn extent(&self, partition: &PartitionId) -> Result<Extent, LogError> {
        self.log.extent(partition).await
    }

    async fn read(
        &self,
        partition: &PartitionId,
        from: Offset,
        until_offset: Offset,
        max_bytes: usize,
    ) -> Result<Segment, LogError> {
        let armed = || self.worker.control(self.task).armed.contains(&Failpoint::Replay);
        if armed() {
            self.worker.tell(WorkerEvent::Triggered(self.task, Failpoint::Replay));
            until(Duration::MAX, || !armed()).await;
        }
        // Short reads end inside transactions.
        let max_bytes = if fastrand::u8(..4) == 0 { max_bytes.min(2000) } else { max_bytes };
        self.log.read(partition, from, until_offset, max_bytes).await
    }
}

struct ProducerInterceptor {
    interceptor: LogInterceptor,
    producer: Box<dyn Producer>,
}

impl LogInterceptor {
    fn lose(&self, failpoint: Failpoint) -> Result<(), LogError> {
        if !self.worker.control(self.task).armed.remove(&failpoint) {
            return Ok(());
        }
        self.worker.tell(WorkerEvent::Triggered(self.task, failpoint));
        Err(LogError::Unavailable("a failpoint lost the message".into()))
    }
}

#[async_trait]
impl Producer for ProducerInterceptor {
    async fn send(&mut self, store: usize, records: Records) -> Result<(), LogError> {
        self.producer.send(store, records).await
    }

    async fn commit(&mut self, position: u64) -> Result<Vec<Offset>, LogError> {
        self.interceptor.lose(Failpoint::Commit)?;
        let ends = self.producer.commit(position).await?;
        self.interceptor.lose(Failpoint::CommitAnswer)?;
        self.interceptor
            .replies
            .lock()
            .commits
            .insert(position, ends.iter().map(|end| end.0).collect());
        Ok(ends)
    }

    async fn abort(&mut self) -> Result<Vec<Offset>, LogError> {
        self.producer.abort().await
    }

    async fn confirm(&mut self) -> Result<(), LogError> {
        self.producer.confirm().await
    }
}
