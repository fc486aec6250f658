//! The manifest: a checksummed protocol buffer that lists a partition's runs, offsets and epochs.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidemark_bundle::StoredPiece;
use tidemark_protocol::{Format, Generation, PartitionId, sum_fields};

use super::checksum::{CHECKSUM_BYTES, append_checksum, encode_with_checksum, verify_checksum};
use super::live_files::{Kept, NamesFiles};
use super::manifest_head::StoredHead;
use super::manifest_lineage::Lineage;
use super::partition_meta::PartitionMeta;
use super::snapshots::StoredSnapshots;
use super::sst_meta::SstMeta;
use super::stored_meta::StoredMeta;
use crate::error::Problem;

/// No manifest has more runs, whatever the compaction debt.
pub const MAX_RUNS: usize = 12;
/// A hot set of any other revision is ignored. Raise it with each fix of a wrong cached row: hot sets
/// pass such a row from node to node, for as long as it is read.
pub const HOT_SET_REVISION: u32 = 2;
pub const MANIFEST_SEED: u32 = u32::from_le_bytes(*b"mani");
const UPDATE_SEED: u32 = u32::from_le_bytes(*b"news");
pub(super) const MALFORMED: Problem = "it is malformed";
pub(super) const UNKNOWN_FORMAT: Problem = "its format is unknown to this version of Tidemark";

/// Identifies a state of the rows and the [`PartitionMeta`]: it is the version of the manifest that
/// published them. Claims and compactions leave it unchanged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlushId(pub u64);

/// A partition's files and its [`PartitionMeta`].
#[derive(Default)]
pub struct Manifest {
    pub generation: Generation,
    /// Rises with every commit.
    pub version: u64,
    pub lineage: Lineage,
    /// `None` if nothing has been published yet. Such a manifest only shows that uploads are no
    /// corruption.
    pub meta: Option<PartitionMeta>,
    /// Oldest first.
    pub runs: Vec<RunInfo>,
    pub flush_id: FlushId,
    /// The last flush whose tombstones a compaction may have dropped, along with the rows they hid.
    pub purged: FlushId,
    /// The last flush that replaced its runs by a snapshot's. Rows that were cached before it are of no use.
    pub rewound: FlushId,
    pub hot_set: Option<HotSetInfo>,
    pub kept: Kept,
    /// The nonces of the SSTs that were corrupt when they were last checked.
    pub corrupt_files: BTreeSet<u64>,
}

/// A partition as it was before a drop. Its files are kept until the [`Replay`](super::Replay) is durable, since the
/// log may be trimmed first.
pub struct Predecessor {
    pub meta: PartitionMeta,
    pub runs: Vec<RunInfo>,
}

#[derive(Message)]
#[prost(skip_debug)]
struct StoredPredecessor {
    #[prost(message, optional, tag = 1)]
    meta: Option<StoredMeta>,
    #[prost(message, repeated, tag = 2)]
    runs: Vec<RunInfo>,
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct RunInfo {
    /// In key order.
    #[prost(message, repeated, tag = 1)]
    pub files: Vec<SstMeta>,
    /// How many rows the compaction that made it dropped for newer ones.
    #[prost(uint64, tag = 2)]
    pub replaced_rows: u64,
    /// The last flush whose changes it contains.
    #[prost(uint64, tag = 3)]
    pub flush_id: u64,
    // Tag 4 is retired.
    /// If a compaction has left it half done, the stream time from which it has only some rows. Or else
    /// `u64::MAX`. Earlier builds could lose track of that. They drop this field, which then reads as 0.
    #[prost(uint64, tag = 5)]
    pub whole_before: u64,
}

#[derive(Message)]
#[prost(skip_debug)]
pub struct HotSetInfo {
    /// The flush as of which its entries are valid.
    #[prost(uint64, tag = 1)]
    pub flush_id: u64,
    /// These have no index, no filters and no key bounds.
    #[prost(message, repeated, tag = 2)]
    pub parts: Vec<SstMeta>,
    /// [`HOT_SET_REVISION`] of the build that wrote the manifest.
    #[prost(uint32, tag = 3)]
    pub revision: u32,
}

/// The fields of a stored manifest that are not in its [`StoredHead`].
#[derive(Message)]
#[prost(skip_debug)]
struct StoredLists {
    #[prost(message, repeated, tag = 7)]
    runs: Vec<RunInfo>,
    #[prost(message, optional, tag = 9)]
    hot_set: Option<HotSetInfo>,
    // Formats 1 to 3 use tags 12, 14 and 15.
    #[prost(message, optional, tag = 13)]
    predecessor: Option<StoredPredecessor>,
    #[prost(message, optional, tag = 16)]
    snapshots: Option<StoredSnapshots>,
}

/// For walks over a manifest that do not decode it. prost's attributes take only literals.
pub(super) mod tags {
    pub const RUNS: u32 = 7;
    pub const HOT_SET: u32 = 9;
    pub const SNAPSHOTS: u32 = 16;
    pub const RUN_FILES: u32 = 1;
    pub const HOT_SET_PARTS: u32 = 2;
}

impl NamesFiles for Manifest {
    fn current_files(&self) -> impl Iterator<Item = &SstMeta> {
        self.ssts().chain(self.hot_set.iter().flat_map(|hot_set| &hot_set.parts))
    }

    fn kept(&self) -> &Kept {
        &self.kept
    }
}

impl Manifest {
    /// The files of its runs.
    pub fn ssts(&self) -> impl Iterator<Item = &SstMeta> {
        self.runs.iter().flat_map(|run| &run.files)
    }

    pub fn check(&self) -> Result<(), Problem> {
        check(&self.runs)
    }

    pub fn encode(self, partition: &PartitionId, nonce: u64) -> Bytes {
        self.encode_in(Format::NEWEST, partition, nonce)
    }

    /// One that stands for a lost manifest, and has only what is still known of that. It is corrupt to all but
    /// [`Manifest::parse_lost`].
    pub fn encode_lost(self, partition: &PartitionId) -> Bytes {
        let head = StoredHead {
            format: Format::NEWEST.number(),
            partition: partition.to_string(),
            generation: self.generation.0,
            meta: self.meta.map(StoredMeta::new),
            is_lost: true,
            ..StoredHead::default()
        };
        encode_with_checksum(&head, MANIFEST_SEED)
    }

    pub fn parse_lost(bytes: &[u8]) -> Option<Self> {
        let head = StoredHead::decode(verify_checksum(bytes, MANIFEST_SEED).ok()?).ok()?;
        Some(head).filter(|it| it.is_lost)?.into_manifest().ok()
    }

    /// That of an encoded one, unless it is corrupt.
    pub fn format_of(checksummed: &[u8]) -> Option<Format> {
        StoredHead::format_of(verify_checksum(checksummed, MANIFEST_SEED).ok()?).ok()
    }

    /// Nodes that know only earlier formats refuse it.
    pub fn encode_in(self, format: Format, partition: &PartitionId, nonce: u64) -> Bytes {
        assert_eq!(self.check(), Ok(()));
        let head = StoredHead {
            format: format.number(),
            partition: partition.to_string(),
            generation: self.generation.0,
            version: self.version,
            nonce,
            meta: self.meta.map(StoredMeta::new),
            flush_id: self.flush_id.0,
            purged: self.purged.0,
            rewound: self.rewound.0,
            claims: self.lineage.into_claims(),
            corrupt_files: Vec::from_iter(self.corrupt_files),
            is_lost: false,
        };
        let lists = StoredLists {
            snapshots: self.kept.snapshots.to_stored(&self.runs),
            runs: self.runs,
            hot_set: self.hot_set,
            predecessor: self.kept.predecessor.map(StoredPredecessor::new),
        };
        let mut bytes = head.encode_to_vec();
        bytes.reserve_exact(lists.encoded_len() + CHECKSUM_BYTES);
        lists.encode_raw(&mut bytes);
        append_checksum(&mut bytes, 0, MANIFEST_SEED);
        bytes.into()
    }

    /// Whether an encoded one has any.
    pub fn has_snapshots(checksummed: &[u8]) -> bool {
        without_checksum(checksummed).and_then(|it| count_list(it, tags::SNAPSHOTS)) > Some(0)
    }

    /// How many files, runs and claims an encoded one names, or `None` if it is malformed. It allocates
    /// nothing: an empty one takes two bytes here, and a hundred times that once it is decoded.
    pub fn count_entries(checksummed: &[u8]) -> Option<usize> {
        let files = |run: &[u8]| Some(1 + count_list(run, tags::RUN_FILES)?);
        let runs = |bytes: &[u8], tag| sum_fields(bytes, &[tag], files);
        let kept =
            |bytes: &[u8], tag| sum_fields(bytes, &[tag], |predecessor| runs(predecessor, 2));
        let bytes = without_checksum(checksummed)?;
        let hot_parts =
            sum_fields(bytes, &[tags::HOT_SET], |it| count_list(it, tags::HOT_SET_PARTS))?;
        let snapshots = sum_fields(bytes, &[tags::SNAPSHOTS], StoredSnapshots::count_entries)?;
        let not_live = kept(bytes, 13)? + snapshots;
        Some(runs(bytes, tags::RUNS)? + hot_parts + count_list(bytes, 11)? + not_live)
    }

    pub fn parse(bytes: &[u8], partition: &PartitionId) -> Result<Self, Problem> {
        let (head, bytes) = StoredHead::parse(bytes, partition)?;
        let lists = StoredLists::decode(bytes).map_err(|_| MALFORMED)?;
        check(&lists.runs)?;
        let snapshots = lists.snapshots.map(|it| it.parse(&lists.runs)).transpose()?;
        Ok(Self {
            runs: lists.runs,
            hot_set: lists.hot_set,
            kept: Kept {
                predecessor: lists.predecessor.map(StoredPredecessor::parse).transpose()?,
                snapshots: snapshots.unwrap_or_default().into(),
            },
            ..head.into_manifest()?
        })
    }
}

fn without_checksum(bytes: &[u8]) -> Option<&[u8]> {
    Some(&bytes[..bytes.len().checked_sub(CHECKSUM_BYTES)?])
}

pub(super) fn count_list(bytes: &[u8], tag: u32) -> Option<usize> {
    sum_fields(bytes, &[tag], |_| Some(1))
}

fn check(runs: &[RunInfo]) -> Result<(), Problem> {
    check_bounds(runs.iter().map(|run| run.files.iter()))
}

/// Takes the files of each run.
pub(super) fn check_bounds<'a, R: Iterator<Item = &'a SstMeta>>(
    mut runs: impl ExactSizeIterator<Item = R>,
) -> Result<(), Problem> {
    let is_sorted = |files: R| {
        let mut bounds = files.flat_map(|file| [&file.first, &file.last]).peekable();
        bounds.peek().is_some() && bounds.is_sorted()
    };
    (runs.len() <= MAX_RUNS && runs.all(is_sorted)).then_some(()).ok_or(MALFORMED)
}

impl Predecessor {
    pub fn ssts(&self) -> impl Iterator<Item = &SstMeta> {
        self.runs.iter().flat_map(|run| &run.files)
    }
}

impl StoredPredecessor {
    fn new(kept: Arc<Predecessor>) -> Self {
        Self { meta: Some(StoredMeta::new(kept.meta.clone())), runs: kept.runs.clone() }
    }

    fn parse(self) -> Result<Arc<Predecessor>, Problem> {
        check(&self.runs)?;
        Ok(Arc::new(Predecessor { meta: self.meta.ok_or(MALFORMED)?.parse()?, runs: self.runs }))
    }
}

/// What a primary tells its standbys.
#[derive(Message)]
#[prost(skip_debug)]
pub struct StoredManifestUpdate {
    /// The bytes that it last committed.
    #[prost(bytes = "bytes", tag = 1)]
    pub manifest: Bytes,
    /// What its running compactions have uploaded so far.
    #[prost(message, repeated, tag = 2)]
    pub upcoming: Vec<SstMeta>,
    // Tag 3 is taken: release 0.1.0 sends a count of reads in it.
    /// Set in place of the manifest, for a follower that has that: its generation.
    #[prost(uint64, tag = 4)]
    pub generation: u64,
    /// Where the manifest's small files were at its commit, if they are in bundles.
    #[prost(message, repeated, tag = 5)]
    pub pieces: Vec<StoredPiece>,
}

impl StoredManifestUpdate {
    pub fn to_bytes(&self) -> Bytes {
        encode_with_checksum(self, UPDATE_SEED)
    }

    /// As [`Manifest::count_entries`], for its manifest and its upcoming files.
    pub fn count_entries(checksummed: &[u8]) -> Result<usize, Problem> {
        let update = without_checksum(checksummed).ok_or(MALFORMED)?;
        let counts = sum_fields(update, &[1], Manifest::count_entries).zip(sum_fields(
            update,
            &[2, 5],
            |_| Some(1),
        ));
        counts.map(|(named, upcoming)| named + upcoming).ok_or(MALFORMED)
    }

    pub fn parse(bytes: &[u8]) -> Result<Self, Problem> {
        Self::decode(verify_checksum(bytes, UPDATE_SEED)?).map_err(|_| MALFORMED)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::Offset;

    use super::*;

    fn field(tag: u32, bytes: Vec<u8>) -> Vec<u8> {
        let mut field = Vec::new();
        prost::encoding::bytes::encode(tag, &bytes, &mut field);
        field
    }

    #[test]
    fn an_outline_agrees_with_its_manifest() {
        let partition = PartitionId::new("job", "store", 0).unwrap();
        let file = |nonce| SstMeta { nonce, blocks_bytes: 10, ..SstMeta::default() };
        let run = |nonces: &[u64]| RunInfo {
            files: nonces.iter().copied().map(file).collect(),
            ..RunInfo::default()
        };
        let at = |offset| Some(PartitionMeta { offset: Offset(offset), ..Default::default() });
        let mut manifest = Manifest {
            meta: at(9),
            runs: vec![run(&[1, 2]), run(&[3])],
            hot_set: Some(HotSetInfo { parts: vec![file(4)], ..Default::default() }),
            ..Manifest::default()
        };
        let id = tidemark_protocol::SnapshotId::new(7).unwrap();
        manifest.kept.snapshots =
            manifest.kept.snapshots.with(id, 0, PartitionMeta::default(), &[run(&[5])]).into();
        let it = super::super::manifest_outline::Outline::parse(
            &manifest.encode(&partition, 0),
            &partition,
        )
        .unwrap();
        assert_eq!(Vec::from_iter(it.ssts.iter().map(|id| id.nonce)), [1, 2, 3]);
        assert_eq!((it.runs, it.stored_bytes, it.snapshot_ids), (2, 40, vec![7]));
        assert_eq!(it.head.meta, at(9));
    }

    /// It finds the lists by trying every tag, so it knows of one that is added later.
    #[test]
    fn every_list_of_a_manifest_is_counted() {
        const LEN: usize = 100;
        let (mut paths, mut lists) = (vec![Vec::new()], 0);
        while let Some(path) = paths.pop() {
            let nest = |bytes| path.iter().rfold(bytes, |bytes, &tag| field(tag, bytes));
            let kept_bytes = |bytes: &[u8]| {
                let (head, lists) = (StoredHead::decode(bytes), StoredLists::decode(bytes));
                Some(head.ok()?.encoded_len() + lists.ok()?.encoded_len())
            };
            // Any field takes bytes, but only a message rejects these.
            let is_message = |tag| {
                kept_bytes(&nest(field(tag, Vec::new()))).is_some()
                    && kept_bytes(&nest(field(tag, vec![7; 8]))).is_none()
            };
            for tag in (1..64).filter(|&tag| is_message(tag)) {
                paths.push([&path[..], &[tag]].concat());
                let dense = nest(field(tag, Vec::new()).repeat(LEN));
                if kept_bytes(&dense) > Some(LEN) {
                    let manifest = [dense, vec![0; CHECKSUM_BYTES]].concat().into();
                    let update = StoredManifestUpdate { manifest, ..Default::default() }.to_bytes();
                    let count = StoredManifestUpdate::count_entries(&update).unwrap();
                    assert!(count >= LEN, "tag {tag} in {path:?}");
                    lists += 1;
                }
            }
        }
        assert!(lists >= 8, "{lists}");
    }
}
