//! Records that are applied but in no manifest yet. They play the memtable's part.
//!
//! Unlike a memtable they stay in log order until their flush, since the owner reads its own tail
//! and never these.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tidemark_protocol::{Generation, Records, TARGET_MESSAGE_BYTES, Timestamp};

use super::run::Run;
use crate::format::{Entry, abbreviated_key};
use crate::resources::{Charge, FileListCharge, GaugeGuard};

/// A segment's records, applied but not yet in a manifest. Cheap to make and to clone.
#[derive(Clone)]
pub struct UnflushedBatch(pub(crate) Arc<Contents>);

pub(crate) enum Contents {
    InMemory(MemoryBatch),
    Spilled {
        /// Oldest first.
        runs: Vec<Arc<Run>>,
        /// To a later primary these files are orphans.
        generation: Generation,
        size_bytes: u64,
        /// What they were written from, if that is still in memory.
        kept: Option<Vec<UnflushedBatch>>,
        /// Its files count already, since a manifest is going to name as many.
        files: Arc<FileListCharge>,
    },
}

impl UnflushedBatch {
    /// The size of its records.
    pub fn size_bytes(&self) -> u64 {
        match &*self.0 {
            Contents::InMemory(batch) => batch.bytes().len() as u64,
            Contents::Spilled { size_bytes, .. } => *size_bytes,
        }
    }

    /// What those of its records that are in memory count for there.
    pub fn memory_bytes(&self) -> u64 {
        let charged = |batch: &Self| match &*batch.0 {
            Contents::InMemory(batch) => MemoryBatch::most_bytes(&batch.records),
            Contents::Spilled { .. } => 0,
        };
        self.nearest().iter().map(charged).sum()
    }

    /// If it has been written to runs, the same without the records that it was written from.
    #[must_use]
    pub fn without_records(&self) -> Self {
        let Contents::Spilled { runs, generation, size_bytes, files, .. } = &*self.0 else {
            return self.clone();
        };
        let (runs, generation, size_bytes) = (runs.clone(), *generation, *size_bytes);
        let files = files.clone();
        Self(Arc::new(Contents::Spilled { runs, generation, size_bytes, kept: None, files }))
    }

    /// Whether some of it is only in the disk cache.
    pub(crate) fn is_local(&self) -> bool {
        matches!(&*self.0, Contents::Spilled { runs, .. } if runs.iter().any(|run| run.is_local()))
    }

    /// The batches that it was spilled from, if those are still in memory, or else itself.
    pub(crate) fn nearest(&self) -> &[Self] {
        match &*self.0 {
            Contents::Spilled { kept: Some(kept), .. } => kept,
            _ => std::slice::from_ref(self),
        }
    }
}

/// A batch equals only its clones.
impl PartialEq for UnflushedBatch {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// Records in memory, in log order. Only an external reader makes it sort them.
pub(crate) struct MemoryBatch {
    records: Records,
    before: Timestamp,
    /// For [`MemoryBatch::most_bytes`].
    /// To the node, and to its job.
    _charges: (Charge, GaugeGuard),
    sorted: OnceLock<Box<[RecordRef]>>,
}

/// A key's last record.
#[derive(Clone, Copy)]
pub(crate) struct RecordRef {
    position: usize,
    written: Timestamp,
}

impl MemoryBatch {
    pub fn new(records: Records, before: Timestamp, charges: (Charge, GaugeGuard)) -> Self {
        Self { records, before, _charges: charges, sorted: OnceLock::new() }
    }

    /// The memory of a batch of `records` once it has been sorted. Nothing can refuse that by then.
    pub fn most_bytes(records: &Records) -> u64 {
        let sorted_bytes = records.len() * size_of::<RecordRef>();
        (size_of::<Contents>() + records.bytes().len() + sorted_bytes) as u64
    }

    /// What its keys and values are slices of.
    pub fn bytes(&self) -> &Bytes {
        self.records.bytes()
    }

    pub fn records(&self) -> usize {
        self.records.len()
    }

    /// The size of its largest row, if that may be over a message's usual size. Otherwise 0.
    pub fn huge_row_bytes(&self) -> u64 {
        let sizes = self.records.iter().map(|record| record.size_bytes() as u64);
        if self.bytes().len() > TARGET_MESSAGE_BYTES { sizes.max().unwrap_or(0) } else { 0 }
    }

    /// In log order, each with its position.
    pub fn entries(&self) -> impl Iterator<Item = (usize, Entry<'_>)> {
        let mut written = self.before;
        self.records.positioned().map(move |(position, record)| {
            written = written.max(record.timestamp);
            (position, Entry { key: record.key, value: record.value, written })
        })
    }

    pub fn entry(&self, record_ref: RecordRef) -> Entry<'_> {
        let record = self.records.at(record_ref.position);
        Entry { key: record.key, value: record.value, written: record_ref.written }
    }

    /// In key order.
    pub fn sorted_refs(&self) -> &[RecordRef] {
        let sort = || {
            let (positions, entries): (Vec<_>, Vec<_>) = self.entries().unzip();
            let record_ref = |index: usize| RecordRef {
                position: positions[index],
                written: entries[index].written,
            };
            latest_by_key(&entries).map(record_ref).collect()
        };
        self.sorted.get_or_init(sort)
    }

    /// How many of its keys are lower.
    pub fn keys_below(&self, key: &[u8]) -> usize {
        self.sorted_refs().partition_point(|&record_ref| self.entry(record_ref).key < key)
    }

    pub fn find(&self, key: &[u8]) -> Option<Entry<'_>> {
        let record_ref = self.sorted_refs().get(self.keys_below(key))?;
        Some(self.entry(*record_ref)).filter(|entry| entry.key == key)
    }
}

/// The index of each key's last entry, in key order.
pub(crate) fn latest_by_key(entries: &[Entry<'_>]) -> impl Iterator<Item = usize> + use<> {
    /// Stands for every length over the 16 bytes of `abbreviated_key::lead`.
    const LONG: u32 = 17;
    assert!(u32::try_from(entries.len()).is_ok(), "too many records in one flush");
    // The common prefix is skipped, or all abbreviations would tie.
    let first = entries.first().map_or(&[][..], |entry| entry.key);
    let common = entries
        .iter()
        .fold(first, |common, entry| &common[..abbreviated_key::shared_bytes(common, entry.key)]);
    let item = |(index, entry): (u32, &Entry<'_>)| {
        let rest = &entry.key[common.len()..];
        let lead = abbreviated_key::lead(rest);
        (((lead >> 64) as u64, lead as u64, (rest.len() as u32).min(LONG)), index)
    };
    let mut items: Vec<_> = (0..).zip(entries).map(item).collect();
    items.sort_unstable_by_key(|&(short, _)| short);
    let key_of = |index: u32| entries[index as usize].key;
    for tied in items.chunk_by_mut(|a, b| a.0 == b.0).filter(|tied| tied[0].0.2 == LONG) {
        tied.sort_unstable_by_key(|&(_, index)| key_of(index));
    }
    items.dedup_by(|next, kept| {
        let same = next.0 == kept.0 && (kept.0.2 < LONG || key_of(next.1) == key_of(kept.1));
        if same {
            kept.1 = kept.1.max(next.1);
        }
        same
    });
    items.into_iter().map(|(_, index)| index as usize)
}
