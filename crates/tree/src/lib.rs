//! One LSM tree on object storage: SSTs, manifests, compaction and caches.
//!
//! A node has one [`Forest`], and a [`Tree`] for each partition of which it keeps a replica. Reads go
//! through a [`View`], and the primary changes the tree through a [`Writer`].
//!
//! The modules are layers, each of which imports only those before it:
//!
//! - `constants`, `config`, `error`.
//! - `format`: the bytes of SSTs and manifests. No I/O.
//! - `migration`: freezes the manifests of formats 1 to 3.
//! - `resources`: memory, the GET scheduler, metrics.
//! - `sst`: a file's handle, its index and filters, block reads.
//! - `version`: sorted runs, and unflushed batches.
//! - `row_cache`: known ranges, and the hot set.
//! - `read`: gets and ranges.
//! - `manifest`: the current version, claims and commits.
//! - `gc`, `compaction`, `flush`, `warm`: the background work.
//! - `snapshot_copy`: a snapshot's files on their way out of a partition, or into one.
//! - `inspect`, `open_snapshots`, `tree_inner`, `writer`, `tree`, `forest`: the public API, and the wiring.

mod compaction;
mod config;
mod constants;
mod error;
mod flush;
mod forest;
mod format;
mod gc;
mod inspect;
mod manifest;
mod migration;
mod open_snapshots;
mod read;
mod resources;
mod row_cache;
mod snapshot_copy;
mod sst;
mod tree;
mod tree_inner;
mod version;
mod warm;
mod writer;

pub use crate::config::{Config, Warmth};
pub use crate::constants::{FIRST_AFTER_MIGRATION, LATE_PUT_WINDOW};
pub use crate::error::Error;
pub use crate::forest::Forest;
pub use crate::format::{
    ImageFile, PartitionMeta, Replay, Row, Snapshot, SnapshotChanges, SnapshotImage, file_path,
    job_of, manifest_path, partition_of,
};
pub use crate::inspect::{
    FileSummary, Garbage, ListPosition, ManifestSummary, PartitionList, StoredPartition,
    lost_manifest, partitions_with_objects,
};
pub use crate::manifest::ManifestUpdate;
pub use crate::read::{
    DeadRows, LookupBlocks, ReadLimits, ReadOutput, SoundFiles, View, multi_read,
};
pub use crate::resources::{
    CHUNK_BYTES, CacheIndex, CachedFile, ChunkMap, ChunkSet, Discard, FileCache, FileKey, FileRead,
    FileWrite, JobTotals, MemoryCache, MemoryFiles, Rank, ReadMemory,
};
pub use crate::snapshot_copy::{Offered, SnapshotCopier, SnapshotOffer, WholeCopy};
pub use crate::sst::CheckedFiles;
pub use crate::tree::Tree;
pub use crate::version::{FrozenList, SharedList, UnflushedBatch};
pub use crate::warm::HeatReporter;
pub use crate::writer::Writer;
