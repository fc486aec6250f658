//! One LSM tree on object storage: files, manifest, merging and caches.
#![allow(unused_variables)]

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidemark_env::Env;
use tidemark_protocol::*;
use tidemark_storage::Storage;
use tokio::sync::watch;

/// How a node's trees behave.
#[derive(Clone, Debug)]
pub struct Config {
    /// One budget for all trees: unflushed batches, metadata, merge buffers and the cache.
    pub memory_bytes: u64,
    /// A file is closed once it is this large.
    pub file_bytes: usize,
    /// A block is closed once it is this large, before compression.
    pub block_bytes: usize,
    /// How long a dead file stays, for the sake of copies that still read it.
    pub delete_grace: Duration,
    /// The most GETs a second for files.
    pub gets_per_s: u32,
    /// What a standby loads before it switches to a manifest.
    pub warmth: Warmth,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            memory_bytes: 1 << 30,
            file_bytes: 32 << 20,
            block_bytes: 4 << 10,
            delete_grace: Duration::from_secs(10),
            gets_per_s: 1000,
            warmth: Warmth::Everything,
        }
    }
}

/// What a standby keeps loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Warmth {
    /// Nothing but the manifest.
    None,
    /// Indexes, filters and the hot set.
    HotSet,
    /// Also every file, as far as the disk cache has room.
    Everything,
}

/// Why a tree could not do what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Object storage did not answer. Try again.
    #[error("{0}")]
    Unavailable(String),
    /// An object that the newest manifest needs is damaged or missing.
    #[error("object {object} is damaged: {problem}")]
    Damaged {
        /// Its path.
        object: String,
        /// What is wrong with it.
        problem: String,
    },
    /// The snapshot is old, and its files have been deleted. The tree has loaded a newer one.
    #[error("the snapshot is too old")]
    Outdated,
    /// Another holder has claimed the tree, or the permit has ended. Drop the writer.
    #[error("another holder has claimed the partition")]
    Superseded,
}

/// Whole files on a local disk. It may forget or damage anything, and never makes a caller wait
/// for room.
#[async_trait]
pub trait FileCache: Send + Sync + 'static {
    /// Part of a file, if it is cached. The caller checks the bytes.
    async fn read(&self, path: &str, range: Range<u64>) -> Option<Bytes>;
    /// Offers a file, evicting colder ones if need be. Returns once it is readable or declined.
    async fn insert(&self, path: &str, bytes: Bytes);
    /// Whether the file is cached.
    fn contains(&self, path: &str) -> bool;
    /// How much more fits without evicting anything.
    fn free_bytes(&self) -> u64;
    /// Forgets a file that is dead or damaged.
    fn remove(&self, path: &str);
}

/// What a manifest says beside its files. The holder decides it; the tree stores it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Head {
    /// Rises whenever the partition is made anew.
    pub incarnation: Incarnation,
    /// The partition was dropped: this is its tombstone.
    pub dropped: bool,
    /// The owner's epoch.
    pub epoch: Epoch,
    /// The highest log epoch that has opened, if the log issues them.
    pub log_epoch: Option<LogEpoch>,
    /// Whether any owner has opened this incarnation, which ends imports.
    pub owned: bool,
    /// The log that the rows came from.
    pub changelog: ChangelogId,
    /// Retention and prefix length.
    pub settings: Settings,
    /// The durable offset.
    pub offset: Offset,
    /// Stream time at `offset`.
    pub stream_time: Timestamp,
    /// Below this offset the partition is still being filled, and serves no outside reader.
    pub ready_at: Offset,
}

/// A live row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// Its key.
    pub key: Bytes,
    /// Its value.
    pub value: Bytes,
    /// Stream time when it was written.
    pub written: Timestamp,
}

/// The first rows of a range.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// In the order asked for.
    pub rows: Vec<Row>,
    /// A limit ended the page, so the range may have more. Never set on an empty page.
    pub more: bool,
}

/// What all trees of a node share: storage, caches, budgets and the merge queue.
#[derive(Clone)]
pub struct Forest;

impl Forest {
    /// Makes no request.
    pub fn new(
        env: Env,
        storage: Storage,
        disk: Option<Arc<dyn FileCache>>,
        config: Config,
    ) -> Self {
        todo!()
    }
    /// A new copy of a partition, with nothing loaded. Makes no request.
    pub fn tree(&self, partition: PartitionId) -> Tree {
        todo!()
    }
    /// Memory held by all live [`Batch`]es, as a share of what the budget allows them. May pass 1.
    pub fn unflushed_share(&self) -> f64 {
        todo!()
    }
    /// Holds merges, but not flushes, to this rate. `None` lifts the limit.
    pub fn limit_merges(&self, bytes_per_s: Option<u64>) {
        todo!()
    }
    /// Counters and gauges, each name ending in its unit.
    pub fn metrics(&self) -> Vec<(&'static str, u64)> {
        todo!()
    }
}

/// One node's copy of one partition. It only ever moves to newer manifests.
#[derive(Clone)]
pub struct Tree;

impl Tree {
    /// The newest manifest that this copy has switched to, if any. Cheap: it is on every read's path.
    pub fn snapshot(&self) -> Option<Snapshot> {
        todo!()
    }
    /// Switches to the manifest in storage at once, without warming first: a reader is waiting.
    /// `None` if the partition never existed. Concurrent callers share GETs, but never one that
    /// started before their call.
    pub async fn refresh(&self) -> Result<Option<Snapshot>, Error> {
        todo!()
    }
    /// As a standby: warms the caches for the holder's [`News`], then switches to its manifest.
    /// The bytes came off the network.
    pub async fn follow(&self, news: Bytes) -> Result<(), Error> {
        todo!()
    }
    /// Becomes the holder: raises the manifest's generation, which fences earlier holders.
    /// `permit` is asked after each read of the manifest and before the swap. Where there is no
    /// manifest nothing is written until the first publish; but files without one are `Damaged`.
    /// Waits for no file, so that a damaged tree can still be dropped.
    pub async fn claim(&self, permit: &(dyn Fn() -> bool + Sync)) -> Result<Writer, Error> {
        todo!()
    }
    /// As [`Tree::claim`], for a tree whose manifest is damaged or missing: replaces it with a
    /// tombstone. The old counters are unknown, so all of them restart from `leap`, which the
    /// caller promises to be above them.
    pub async fn salvage(
        &self,
        leap: u64,
        permit: &(dyn Fn() -> bool + Sync),
    ) -> Result<Writer, Error> {
        todo!()
    }
}

/// A segment's records, applied but not yet in a manifest. Cheap to make and to clone.
#[derive(Clone)]
pub struct Batch;

impl Batch {
    /// The size of its records.
    pub fn size_bytes(&self) -> u64 {
        todo!()
    }
}

/// What a standby needs to keep up.
#[derive(Clone, Debug, Default)]
pub struct News {
    /// The durable offset of the manifest in it.
    pub offset: Offset,
    /// For [`Tree::follow`]. Empty while there is no manifest.
    pub bytes: Bytes,
}

/// The holder's right to change a tree. Merges and the deletion of dead files run while it lives.
pub struct Writer;

impl Writer {
    /// This holder's generation.
    pub fn generation(&self) -> Generation {
        todo!()
    }
    /// The last manifest that this writer claimed or swapped in. `None` before the very first.
    pub fn snapshot(&self) -> Option<Snapshot> {
        todo!()
    }
    /// Wraps records that follow stream time `before`, and charges them to the memory budget.
    pub fn batch(&self, records: Records, before: Timestamp) -> Batch {
        todo!()
    }
    /// Moves consecutive batches, oldest first, out of memory into files that no manifest names
    /// yet, so that a segment may be larger than memory. If the result is dropped unpublished, its
    /// files are deleted.
    pub async fn spill(&self, batches: Vec<Batch>) -> Result<Batch, Error> {
        todo!()
    }
    /// Writes `batches`, oldest first, and swaps in a manifest with them and `head`. A head that is
    /// dropped, or of a new incarnation, starts from no files. Outlasts any storage outage, so it
    /// never returns `Unavailable`. One at a time; if it fails or is dropped, drop the writer.
    pub async fn publish(&self, batches: Vec<Batch>, head: Head) -> Result<(), Error> {
        todo!()
    }
    /// Changes with each swap, and each file of a long merge.
    pub fn news(&self) -> watch::Receiver<News> {
        todo!()
    }
    /// How long to hold back this partition's next segment of `size_bytes`, because of its debt.
    pub fn delay(&self, size_bytes: u64) -> Duration {
        todo!()
    }
    /// Completes if a merge finds that another holder has claimed the tree.
    pub async fn superseded(&self) {
        todo!()
    }
}

/// A partition's state at one offset. While it lives, this node deletes none of its files.
#[derive(Clone)]
pub struct Snapshot;

impl Snapshot {
    /// What its manifest says.
    pub fn head(&self) -> &Head {
        todo!()
    }
    /// The generation that wrote its manifest.
    pub fn generation(&self) -> Generation {
        todo!()
    }
    /// How many sorted runs it has.
    pub fn runs(&self) -> usize {
        todo!()
    }
    /// The size of its files.
    pub fn stored_bytes(&self) -> u64 {
        todo!()
    }
    /// The state with `batches` on top, oldest first, and rows expiring as of `stream_time`.
    #[must_use]
    pub fn with_unflushed(&self, batches: Vec<Batch>, stream_time: Timestamp) -> Self {
        todo!()
    }
    /// One row, unless it is absent, deleted or expired.
    pub async fn get(&self, key: &Bytes) -> Result<Option<Row>, Error> {
        todo!()
    }
    /// The first live rows of `range`. It stops at `max_rows`, or once it has `max_bytes`.
    pub async fn page(
        &self,
        range: &KeyRange,
        direction: Direction,
        max_rows: usize,
        max_bytes: usize,
    ) -> Result<Page, Error> {
        todo!()
    }
    /// Reads every file from object storage, past the caches, and checks all of it. Returns how many.
    pub async fn verify(&self) -> Result<u64, Error> {
        todo!()
    }
}
