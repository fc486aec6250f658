//! The bytes of SSTs and manifests, and their paths. No I/O.
//!
//! An SST is its blocks, and then its index and filters in one piece. It has no footer: the manifest
//! says where that piece starts. Numbers are little-endian.

pub(crate) mod abbreviated_key;
mod block;
mod checksum;
mod compression;
mod file_members;
mod filter_plan;
mod fuse_filter;
mod image_part;
mod index;
mod index_filter;
mod live_files;
mod lz4_prefix;
mod manifest;
mod manifest_head;
mod manifest_lineage;
mod manifest_outline;
mod partition_meta;
mod paths;
mod prefix_rows;
mod result_page;
mod snapshot_image;
mod snapshots;
mod sst_builder;
mod sst_meta;
mod stored_meta;
#[cfg(test)]
mod tests;
mod tree_settings;

use bytes::Bytes;

pub(crate) use self::block::{Block, Entry, MAX_SHARED_BLOCK_BYTES, PackedBlock, Payload};
pub(crate) use self::checksum::{encode_with_checksum, verify_checksum};
pub(crate) use self::compression::{compress, decompress};
pub(crate) use self::file_members::FileMembers;
pub(crate) use self::filter_plan::FilterPlan;
pub(crate) use self::fuse_filter::Filter;
pub(crate) use self::image_part::{BundledIndex, ImagePart};
pub(crate) use self::index::{BlockHandle, Index, IndexGroup};
pub(crate) use self::index_filter::IndexFilter;
pub(crate) use self::live_files::{Kept, NamesFiles, live_files};
pub(crate) use self::manifest::{
    FlushId, HOT_SET_REVISION, HotSetInfo, MANIFEST_SEED, MAX_RUNS, Manifest, Predecessor, RunInfo,
    StoredManifestUpdate,
};
pub(crate) use self::manifest_lineage::{Claim, Lineage};
pub use self::partition_meta::{PartitionMeta, Replay};
pub(crate) use self::paths::Paths;
pub use self::paths::{file_path, job_of, manifest_path, partition_of};
pub(crate) use self::result_page::PageBuilder;
pub use self::result_page::Row;
pub use self::snapshot_image::{ImageFile, SnapshotImage};
pub use self::snapshots::{Snapshot, SnapshotChanges};
pub(crate) use self::sst_builder::{BuiltSst, SstBuilder};
pub(crate) use self::sst_meta::{SstId, SstMeta};
pub(crate) use self::tree_settings::TreeSettings;
use crate::error::Problem;

/// Checks all the bytes of an SST, or of a hot set's part.
pub(crate) fn verify_file(meta: &SstMeta, bytes: &Bytes) -> Result<(), Problem> {
    if meta.has_blocks() {
        IndexFilter::verify(meta, bytes)
    } else {
        ImagePart::parse(meta, bytes).map(drop)
    }
}
