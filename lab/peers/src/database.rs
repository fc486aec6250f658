//! What an engine must do.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use tidemark_payments::{CARD_KEY_BYTES, Table};

use crate::Tables;

/// What all tasks of one process share: memory, threads and counters.
#[async_trait]
pub trait Host: Send + Sync {
    /// Opens a task's database, or makes it. Its write buffers are sized for `memory_bytes`, which
    /// is the task's part of the process's memory.
    async fn open(&self, task: u32, memory_bytes: u64) -> Result<Arc<dyn Database>>;

    /// `cache_bytes`, `unflushed_bytes`, `flushed_bytes` and `compacted_bytes`, as a node counts them.
    fn metrics(&self) -> Vec<(&'static str, u64)>;
}

/// One task's committed rows, in all three tables. It has no log of its own.
#[async_trait]
pub trait Database: Send + Sync {
    /// One answer in each table for each lookup, with no row from before `oldest_ms`.
    async fn read(self: Arc<Self>, lookups: Vec<Lookup>, oldest_ms: u64) -> Result<Tables>;

    /// Writes rows at once. From now on, ids and events from before `oldest_ms` may be dropped.
    async fn write(&self, updates: &[Update<'_>], oldest_ms: u64) -> Result<()>;

    /// Waits until all rows are in files, and for compaction if the engine can tell when it is done.
    async fn flush(&self) -> Result<()>;

    /// Visits a table's rows, less those from before `oldest_ms`. They come in key order, but for
    /// each card's events, which come newest first. It needs a runtime with several threads.
    async fn scan(&self, table: Table, oldest_ms: u64, visit: Visitor<'_>) -> Result<()>;

    /// Saves all rows and stops all work, so that another process can open the database.
    async fn close(&self) -> Result<()>;
}

/// The lowest timestamp that has not expired at `stream_time_ms`.
pub fn oldest_kept_ms(stream_time_ms: u64, retention: Duration) -> u64 {
    (stream_time_ms + 1).saturating_sub(retention.as_millis() as u64)
}

/// Takes a row's key and value.
pub type Visitor<'a> = &'a mut (dyn FnMut(&[u8], &[u8]) + Send);

/// What one payment needs from the database. What is not asked for gets an empty answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lookup {
    /// The key in `seen`.
    pub id: [u8; 16],
    /// The key in `profile`, and the prefix in `history`.
    pub card: [u8; CARD_KEY_BYTES],
    /// Whether to get the card's profile.
    pub profile: bool,
    /// How many of its newest events to get.
    pub events: usize,
}

/// A row, as the job wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Update<'a> {
    /// Where it goes.
    pub table: Table,
    /// Its key.
    pub key: &'a [u8],
    /// Its value.
    pub value: &'a [u8],
    /// Its timestamp.
    pub time_ms: u64,
}
