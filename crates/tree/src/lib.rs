//! One LSM tree on object storage: files, manifest, compacting and caches.
//!
//! A node has one [`Forest`], and a [`Tree`] for each partition of which it keeps a copy. Reads go
//! through a [`View`], and the primary changes the tree through a [`Writer`].
//!
//! - `format`: the bytes of files and manifests. No I/O.
//! - `forest`: what trees share: memory, the GET budget, the compaction queue, the deletion of files.
//! - `file`, `version`, `tree`, `warmer`: what a copy has loaded, and how it moves on.
//! - `read`: gets and ranges.
//! - `rows`: the cache of rows and pages, and the hot set.
//! - `write`: claims, flushes, compactions and sweeps.
//! - `outline`: what manifests and files say of themselves, for operators.

mod batch;
mod config;
mod error;
mod file;
mod forest;
mod format;
mod head;
mod home;
mod outline;
mod read;
mod rows;
mod tree;
mod version;
mod warmer;
mod write;

pub use crate::batch::UnflushedBatch;
pub use crate::config::{Config, Warmth};
pub use crate::error::Error;
pub use crate::forest::{Allowance, FileCache, Forest, Hits, LATE_PUT_WINDOW, ReadMemory};
pub use crate::head::PartitionMeta;
pub use crate::home::{job_of, partition_of};
pub use crate::outline::{FileSummary, ManifestSummary};
pub use crate::read::{Get, RangeRead, Row, SoundFiles, View};
pub use crate::tree::Tree;
pub use crate::write::{ManifestUpdate, Writer};
