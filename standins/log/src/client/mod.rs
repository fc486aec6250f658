//! The log's client, for owners, readers and checkers.

mod connection;
mod producer;
mod shards;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_client::{Changelog, Extent, LogError, Ownership};
use tidemark_protocol::{Name, Offset, PartitionId, Segment, TARGET_MESSAGE_BYTES, TaskId, wire};

use self::producer::LogProducer;
use self::shards::Shards;
use crate::History;
use crate::message::{Change, Query, Reply, Request};

/// Talks to the log's processes, on the current Tokio runtime. Clones share the connections.
#[derive(Clone)]
pub struct LogClient {
    shards: Arc<Shards>,
    shows_epochs: bool,
    timeout: Duration,
    buffer_bytes: usize,
}

impl LogClient {
    /// Task `i` lives on process `i % n`, so every client of a log must list the same processes in
    /// the same order: any other list is refused. Connects on first use.
    pub fn new(addresses: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            shards: Arc::new(Shards::new(addresses.into_iter().map(Into::into))),
            shows_epochs: true,
            timeout: Duration::from_secs(10),
            buffer_bytes: TARGET_MESSAGE_BYTES,
        }
    }

    /// Keeps the log's epochs from owners, as Kafka does.
    #[must_use]
    pub fn without_epochs(self) -> Self {
        Self { shows_epochs: false, ..self }
    }

    /// Each round trip gives up after this long, its retries included. The default is 10 s.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// An open transaction goes to the log whenever this much of it is unsent. The default, 1 MiB,
    /// is also the most.
    #[must_use]
    pub fn with_buffer_bytes(self, bytes: usize) -> Self {
        Self { buffer_bytes: bytes.min(TARGET_MESSAGE_BYTES), ..self }
    }

    /// Forgets what is below an offset, which must be decided.
    pub async fn trim(&self, partition: &PartitionId, below: Offset) -> Result<(), LogError> {
        let change = Change::Trim { partition: partition.clone(), below };
        self.call(&partition.task, Request::Change(change), &[]).await.map(drop)
    }

    /// The partitions that the job's owners have named, by task and then by store.
    pub async fn partitions(&self, job: &Name) -> Result<Vec<(PartitionId, Extent)>, LogError> {
        let mut all = Vec::new();
        for (reply, _) in self.call_all(Request::Query(Query::Partitions(job.clone()))).await? {
            let Reply::Partitions(some) = reply else { return Err(unexpected()) };
            all.extend(some.into_iter().map(|(partition, bounds)| (partition, bounds.into())));
        }
        all.sort_by(|(left, _), (right, _)| left.cmp(right));
        Ok(all)
    }

    /// The input position of the task's last committed transaction. Fences nobody.
    pub async fn position(&self, task: &TaskId) -> Result<Option<u64>, LogError> {
        match self.call(task, Request::Query(Query::Position(task.clone())), &[]).await?.0 {
            Reply::Position(position) => Ok(position),
            _ => Err(unexpected()),
        }
    }

    /// As [`Changelog::read`], with what became of each offset.
    pub async fn history(
        &self,
        partition: &PartitionId,
        from: Offset,
        until: Offset,
        max_bytes: usize,
    ) -> Result<History, LogError> {
        let query = Query::Read { partition: partition.clone(), from, until, max_bytes };
        match self.call(&partition.task, Request::Query(query), &[]).await? {
            (Reply::Pieces(pieces), payload) => {
                History::cut(&pieces, payload, from..until, max_bytes).ok_or_else(unexpected)
            }
            _ => Err(unexpected()),
        }
    }

    /// Deletes the job's log and fences its owners. It starts anew, with another id. After an
    /// error, some shards may have done so and others not.
    pub async fn delete(&self, job: &Name) -> Result<(), LogError> {
        self.call_all(Request::Change(Change::Delete(job.clone()))).await.map(drop)
    }

    async fn call(
        &self,
        task: &TaskId,
        request: Request,
        payload: &[Bytes],
    ) -> Result<(Reply, Bytes), LogError> {
        self.shards.call(self.shards.of(task), &request, payload, self.timeout).await
    }

    async fn call_all(&self, request: Request) -> Result<Vec<(Reply, Bytes)>, LogError> {
        let call = |index| self.shards.call(index, &request, &[], self.timeout);
        try_join_all(self.shards.all().map(call)).await
    }
}

#[async_trait]
impl Changelog for LogClient {
    async fn fence(&self, task: &TaskId, stores: &[Name]) -> Result<Ownership, LogError> {
        let change = Change::Fence { task: task.clone(), stores: stores.to_vec() };
        match self.call(task, Request::Change(change), &[]).await?.0 {
            Reply::Owned { epoch, position, bounds } if bounds.len() == stores.len() => {
                let producer = LogProducer::new(self.clone(), task.clone(), epoch, stores.len());
                Ok(Ownership {
                    producer: Box::new(producer),
                    epoch: self.shows_epochs.then_some(epoch),
                    position,
                    extents: bounds.into_iter().map(Extent::from).collect(),
                })
            }
            _ => Err(unexpected()),
        }
    }

    async fn extent(&self, partition: &PartitionId) -> Result<Extent, LogError> {
        let request = Request::Query(Query::Extent(partition.clone()));
        match self.call(&partition.task, request, &[]).await?.0 {
            Reply::Extent(bounds) => Ok(bounds.into()),
            _ => Err(unexpected()),
        }
    }

    async fn input_position(&self, partition: &PartitionId) -> Result<Option<wire::Cut>, LogError> {
        Ok(Some(wire::Cut {
            position: self.position(&partition.task).await?,
            ..Default::default()
        }))
    }

    async fn read(
        &self,
        partition: &PartitionId,
        from: Offset,
        until: Offset,
        max_bytes: usize,
    ) -> Result<Segment, LogError> {
        Ok(self.history(partition, from, until, max_bytes).await?.segment())
    }
}

fn unexpected() -> LogError {
    LogError::Unavailable("the answer does not fit the request".into())
}
