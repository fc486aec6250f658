//! The bytes of files and manifests.
//!
//! A file is its blocks, then its metadata (index and filters) in one piece. It has no footer: the
//! manifest says where the metadata starts. Numbers are little-endian.

mod block;
mod builder;
mod fence;
mod filter;
mod hot_set;
mod index;
mod info;
pub(crate) mod key;
mod lineage;
mod manifest;
mod metadata;
mod seal;
#[cfg(test)]
mod tests;

use bytes::Bytes;

pub(crate) use self::block::{Block, Entry, Packed};
pub(crate) use self::builder::{Built, FileBuilder};
pub(crate) use self::fence::Fence;
pub(crate) use self::hot_set::{HotPart, StoredAnswer};
pub(crate) use self::index::Place;
pub(crate) use self::info::{FileId, FileInfo};
pub(crate) use self::lineage::Lineage;
pub(crate) use self::manifest::{
    Edition, HotSetInfo, MAX_RUNS, Manifest, RunInfo, StoredManifestUpdate,
};
pub(crate) use self::metadata::Metadata;
use crate::error::Problem;

/// Checks all the bytes of a run's file, or of a hot set's part.
pub(crate) fn verify_file(info: &FileInfo, bytes: &Bytes) -> Result<(), Problem> {
    if info.has_blocks() {
        Metadata::verify(info, bytes)
    } else {
        HotPart::parse(info, bytes).map(drop)
    }
}
