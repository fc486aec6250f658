//! What a task links to keep its state in Tidemark.
#![allow(unused_variables)]

mod changelog;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use tidemark_env::Env;
use tidemark_protocol::wire;
pub use tidemark_protocol::{Direction, Epoch, KeyRange, Offset, PartitionId, TaskId, Timestamp};
use tidemark_rpc::Network;

pub use crate::changelog::{Changelog, Extent, LogError, Ownership, Producer};

/// What went wrong, by what the caller should do next.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A newer owner has the task. Drop it; open it again only if it is still assigned here.
    #[error("fenced: {0}")]
    Fenced(String),
    /// A commit's outcome is unknown, or the log is away. Drop the task and open it again: the log decides.
    #[error("open the task again: {0}")]
    Reopen(String),
    /// Nothing changed. Try the same call again.
    #[error("try again: {0}")]
    Retry(String),
    /// Nothing changed. Fix the input.
    #[error("{0}")]
    Invalid(String),
    /// The store or the log is damaged, or they do not belong together. Call an operator.
    #[error("corrupt: {0}")]
    Corrupt(String),
}

/// How a worker uses the store.
#[derive(Clone, Debug)]
pub struct Config {
    /// The addresses of any nodes.
    pub seeds: Vec<String>,
    /// The cache that all tasks of this client share.
    pub cache_bytes: u64,
    /// A task blocks while its tails hold this much.
    pub tail_bytes: u64,
    /// Writes go to the log, uncommitted, whenever a store has this much unsent.
    pub send_bytes: usize,
    /// An owner's read goes to the standby too once the holder has been silent for this long.
    pub hedge_after: Duration,
    /// A read, an open or an outside call gives up with [`Error::Retry`] after this long.
    pub patience: Duration,
}

impl Config {
    /// The defaults.
    pub fn new(seeds: impl IntoIterator<Item = impl Into<String>>) -> Self {
        todo!()
    }
}

/// A worker's connections, routes and cache. Clones share them.
#[derive(Clone)]
pub struct Client;

impl Client {
    /// Over gRPC, on the current Tokio runtime. Connects on first use.
    pub fn new(config: Config) -> Self {
        todo!()
    }
    /// On any platform and network.
    pub fn on(env: Env, network: Arc<dyn Network>, config: Config) -> Self {
        todo!()
    }
    /// Makes the caller the task's owner: fences the log, opens the stores and replays what they lack.
    pub async fn open(
        &self,
        task: TaskId,
        log: Arc<dyn Changelog>,
        stores: &[StoreSpec],
    ) -> Result<Task, Error> {
        todo!()
    }
    /// Reads a partition from outside, at offset `at_least` or later, waiting up to `wait` for it.
    pub fn reader(&self, partition: PartitionId, at_least: Offset, wait: Duration) -> Reader {
        todo!()
    }
    /// The partition's offsets and epoch, from its holder.
    pub async fn describe(&self, partition: &PartitionId) -> Result<wire::Description, Error> {
        todo!()
    }
    /// Deletes the partition's rows and fences its owner.
    pub async fn drop_store(&self, partition: &PartitionId) -> Result<(), Error> {
        todo!()
    }
    /// Where the task lives.
    pub async fn locate(&self, task: &TaskId) -> Result<wire::Route, Error> {
        todo!()
    }
    /// The state of the node at `address`.
    pub async fn status(&self, address: &str) -> Result<wire::NodeStatus, Error> {
        todo!()
    }
    /// Counters and gauges over all tasks, each name ending in its unit.
    pub fn metrics(&self) -> Vec<(&'static str, u64)> {
        todo!()
    }
}

/// A store to open.
#[derive(Clone, Debug)]
pub struct StoreSpec;

impl StoreSpec {
    /// A store whose rows never expire.
    pub fn new(name: &str) -> Self {
        todo!()
    }
    /// Rows expire once stream time is this far past the time at which they were written.
    #[must_use]
    pub fn retention(self, retention: Duration) -> Self {
        todo!()
    }
    /// Ranges mostly stay among keys that share this many leading bytes.
    #[must_use]
    pub fn prefix_bytes(self, len: u32) -> Self {
        todo!()
    }
}

/// One of a task's stores: its index among those given to [`Client::open`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Store(pub usize);

/// A key and its value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The key.
    pub key: Bytes,
    /// The value.
    pub value: Bytes,
}

/// Which rows to read, in which order, and how many at most.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Range {
    /// The keys.
    pub keys: KeyRange,
    /// The order.
    pub direction: Direction,
    /// The most rows.
    pub limit: usize,
}

impl Range {
    /// Every row.
    pub fn all() -> Self {
        todo!()
    }
    /// From `start` up to but not including `end`.
    pub fn between(start: &[u8], end: &[u8]) -> Self {
        todo!()
    }
    /// Every key that starts with `prefix`.
    pub fn prefix(prefix: &[u8]) -> Self {
        todo!()
    }
    /// Highest key first.
    #[must_use]
    pub fn reverse(self) -> Self {
        todo!()
    }
    /// At most `rows`.
    #[must_use]
    pub fn limit(self, rows: usize) -> Self {
        todo!()
    }
}

/// One read of several that share a round trip.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query {
    /// One key.
    Get(Store, Bytes),
    /// A range.
    Range(Store, Range),
}

/// The answer to the [`Query`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The value, if there is such a row.
    Get(Option<Bytes>),
    /// The rows.
    Range(Vec<Row>),
}

/// How far one of a task's stores has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offsets {
    /// The end of what the log has confirmed.
    pub committed: Offset,
    /// What the holder last reported as applied.
    pub applied: Offset,
    /// The tail starts here.
    pub floor: Offset,
}

/// A commit that the log has not confirmed yet. It goes on whether or not it is awaited.
pub type PendingCommit = BoxFuture<'static, Result<(), Error>>;

/// The owner of one task's stores. It sees its own writes, committed or not. Dropping it is like a
/// crash: nothing committed is lost, and the next owner replays it.
pub struct Task;

impl Task {
    /// The input position of the last confirmed commit, by this owner or an earlier one.
    pub fn position(&self) -> Option<u64> {
        todo!()
    }
    /// The epoch that the store issued to this owner.
    pub fn epoch(&self, store: Store) -> Epoch {
        todo!()
    }
    /// How far the store has come.
    pub fn offsets(&self, store: Store) -> Offsets {
        todo!()
    }
    /// One value.
    pub async fn get(&mut self, store: Store, key: &[u8]) -> Result<Option<Bytes>, Error> {
        todo!()
    }
    /// The rows of a range, all at once.
    pub async fn range(&mut self, store: Store, range: Range) -> Result<Vec<Row>, Error> {
        todo!()
    }
    /// The rows of a range of any length, a page in memory at a time.
    pub fn scan(&mut self, store: Store, range: Range) -> BoxStream<'_, Result<Row, Error>> {
        todo!()
    }
    /// Several reads in one round trip.
    pub async fn read(&mut self, queries: &[Query]) -> Result<Vec<Answer>, Error> {
        todo!()
    }
    /// Starts to fetch what these reads will need, for input that is polled but not yet processed,
    /// and returns at once. Later reads wait for it rather than ask again, and see any writes made
    /// in between. It changes how fast answers come, never the answers.
    pub fn prefetch(&mut self, queries: &[Query]) {
        todo!()
    }
    /// Writes a row in the open transaction.
    pub fn put(
        &mut self,
        store: Store,
        key: &[u8],
        value: &[u8],
        timestamp: Timestamp,
    ) -> Result<(), Error> {
        todo!()
    }
    /// Deletes a row in the open transaction.
    pub fn delete(&mut self, store: Store, key: &[u8], timestamp: Timestamp) -> Result<(), Error> {
        todo!()
    }
    /// Commits the open transaction with the input position. Once this returns, it is saved.
    /// Blocks first while the tail is full.
    pub async fn commit(&mut self, position: u64) -> Result<(), Error> {
        todo!()
    }
    /// As [`Task::commit`], but the task can go on to its next transaction while the log syncs.
    /// Waits for the commit before this one. If a commit fails, so does every later call.
    pub async fn start_commit(&mut self, position: u64) -> Result<PendingCommit, Error> {
        todo!()
    }
    /// Discards the open transaction.
    pub async fn abort(&mut self) -> Result<(), Error> {
        todo!()
    }
    /// Waits until everything committed is durable in the store, so that the next owner replays nothing.
    pub async fn flush(&mut self) -> Result<(), Error> {
        todo!()
    }
}

/// A result, and the one offset at which all of it was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct At<T> {
    /// The offset.
    pub offset: Offset,
    /// The result.
    pub value: T,
}

/// Reads one partition from outside its task.
pub struct Reader;

impl Reader {
    /// One value.
    pub async fn get(&self, key: &[u8]) -> Result<At<Option<Bytes>>, Error> {
        todo!()
    }
    /// Several values.
    pub async fn multi_get(&self, keys: &[Bytes]) -> Result<At<Vec<Option<Bytes>>>, Error> {
        todo!()
    }
    /// The rows of a range of any length, a page in memory at a time. If the holder is lost on
    /// the way, the stream ends in [`Error::Retry`].
    pub async fn scan(
        &self,
        range: Range,
    ) -> Result<At<BoxStream<'static, Result<Row, Error>>>, Error> {
        todo!()
    }
}
