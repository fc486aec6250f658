//! A manifest that has one snapshot and nothing else. It goes with the snapshot's files when those are copied.

use bytes::Bytes;
use tidemark_protocol::{PartitionId, SnapshotId};

use super::live_files::Kept;
use super::manifest::{MALFORMED, Manifest, RunInfo};
use super::paths::Paths;
use super::snapshots::{Snapshot, Snapshots};
use super::sst_meta::SstMeta;
use super::verify_file;
use crate::error::Problem;

/// One snapshot of one partition, with the list of its files.
pub struct SnapshotImage {
    bytes: Bytes,
    only: Snapshots,
}

/// A file of a [`SnapshotImage`].
#[derive(Clone)]
pub struct ImageFile {
    /// Its place in the image.
    pub index: u32,
    meta: SstMeta,
}

impl SnapshotImage {
    pub(crate) fn encode(partition: &PartitionId, all: &Snapshots, id: SnapshotId) -> Bytes {
        let kept = Kept { snapshots: all.filtered(|it| it.id == id).into(), ..Kept::default() };
        Manifest { kept, ..Manifest::default() }.encode(partition, 0)
    }

    /// Fails unless `bytes` are a sound image of `partition`.
    pub fn parse(partition: &PartitionId, bytes: Bytes) -> Result<Self, Problem> {
        let only = Snapshots::clone(&Manifest::parse(&bytes, partition)?.kept.snapshots);
        let is_image = only.list().len() == 1 && only.ssts().iter().all(SstMeta::has_blocks);
        is_image.then_some(Self { bytes, only }).ok_or(MALFORMED)
    }

    /// As it is sent and stored.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// What it is an image of.
    pub fn snapshot(&self) -> &Snapshot {
        &self.only.list()[0]
    }

    /// Run by run, oldest first.
    pub fn files(&self) -> Vec<ImageFile> {
        let files = self.only.ssts_of(self.snapshot()).cloned().zip(0..);
        files.map(|(meta, index)| ImageFile { index, meta }).collect()
    }

    pub(crate) fn runs(&self) -> Vec<RunInfo> {
        self.only.runs_of(self.snapshot())
    }
}

impl ImageFile {
    /// No other file of its partition has it.
    pub fn name(&self) -> String {
        self.meta.id().to_string()
    }

    /// Where it is in a cluster's bucket.
    pub fn path(&self, partition: &PartitionId) -> String {
        Paths::new(partition.clone()).file(self.meta.id())
    }

    /// Its whole size.
    pub fn size_bytes(&self) -> u64 {
        self.meta.size_bytes()
    }

    /// Checks every block of `bytes` against its checksum.
    pub fn verify(&self, bytes: &Bytes) -> Result<(), Problem> {
        verify_file(&self.meta, bytes)
    }
}
