//! A stand-in for a transactional log with Kafka's meaning.
#![allow(unused_variables)]

mod history;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use async_trait::async_trait;
use tidemark_client::{Changelog, Extent, LogError, Ownership};
use tidemark_protocol::{Name, Offset, PartitionId, Segment, TaskId};

pub use crate::history::{History, Span};

/// How one log process runs.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where the files are.
    pub dir: PathBuf,
    /// A transaction that stays open for this long is aborted, and its owner fenced.
    pub transaction_timeout: Duration,
    /// A new file is started once the last one is this large.
    pub file_bytes: u64,
}

impl Config {
    /// The defaults.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        todo!()
    }
}

/// One log process. Dropping it stops it.
pub struct Server;

impl Server {
    /// Recovers the log, and serves it on the current Tokio runtime.
    pub async fn start(config: Config, listen: SocketAddr) -> std::io::Result<Self> {
        todo!()
    }
    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        todo!()
    }
}

/// Talks to the log's processes. Clones share the connections.
#[derive(Clone)]
pub struct LogClient;

impl LogClient {
    /// Every client of a log must list the same processes in the same order. Connects on first use.
    pub fn new(addresses: impl IntoIterator<Item = impl Into<String>>) -> Self {
        todo!()
    }
    /// Keeps the log's epochs from owners, as Kafka does.
    #[must_use]
    pub fn without_epochs(self) -> Self {
        todo!()
    }
    /// Calls give up after this long.
    #[must_use]
    pub fn with_patience(self, patience: Duration) -> Self {
        todo!()
    }
    /// Forgets what is below an offset.
    pub async fn trim(&self, partition: &PartitionId, below: Offset) -> Result<(), LogError> {
        todo!()
    }
    /// The job's partitions, in order.
    pub async fn partitions(&self, job: &Name) -> Result<Vec<(PartitionId, Extent)>, LogError> {
        todo!()
    }
    /// The input position of the task's last committed transaction. Fences nobody.
    pub async fn position(&self, task: &TaskId) -> Result<Option<u64>, LogError> {
        todo!()
    }
    /// As [`Changelog::read`], with what became of each offset.
    pub async fn history(
        &self,
        partition: &PartitionId,
        from: Offset,
        until: Offset,
        max_bytes: usize,
    ) -> Result<History, LogError> {
        todo!()
    }
    /// Deletes the job's log and fences its owners. It starts anew, with another id.
    pub async fn delete(&self, job: &Name) -> Result<(), LogError> {
        todo!()
    }
}

#[async_trait]
impl Changelog for LogClient {
    async fn fence(&self, task: &TaskId, stores: &[Name]) -> Result<Ownership, LogError> {
        todo!()
    }
    async fn extent(&self, partition: &PartitionId) -> Result<Extent, LogError> {
        todo!()
    }
    async fn read(
        &self,
        partition: &PartitionId,
        from: Offset,
        until: Offset,
        max_bytes: usize,
    ) -> Result<Segment, LogError> {
        todo!()
    }
}
