//! What is cached, and what goes next. No I/O.

use std::fs::File;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use indexmap::{IndexMap, IndexSet};
use parking_lot::Mutex;

use crate::aligned_buffer::PAGE_BYTES;
use crate::file_name::{Key, Name};

/// The coldest of this many files is evicted.
const SAMPLE: usize = 32;
/// A file is new, and spared, until this fraction of the cache has been written after it.
const NEW_FRACTION: u64 = 8;

pub(crate) struct Entry {
    pub name: Name,
    /// The index's `written_bytes` once the file was added.
    added_at: u64,
    pub reads: AtomicU64,
    pub removed: AtomicBool,
    /// A short cut to the file, for as long as the folder keeps it open.
    pub opened: Mutex<Weak<File>>,
}

#[derive(Default)]
pub(crate) struct Index {
    entries: IndexMap<Key, Arc<Entry>, foldhash::fast::RandomState>,
    pub used_bytes: u64,
    /// The files that no tree has open, which go first, and what they take.
    spare: IndexSet<Key, foldhash::fast::RandomState>,
    pub spare_bytes: u64,
    /// All that was ever added. It is the clock by which files age.
    written_bytes: u64,
    /// Files that have left the index but not yet the disk. They go before any more is written.
    pub doomed: Vec<Name>,
}

/// What a file takes on disk.
pub(crate) fn footprint_bytes(size_bytes: u64) -> u64 {
    size_bytes.max(1).next_multiple_of(PAGE_BYTES as u64)
}

impl Index {
    pub fn get(&self, key: Key) -> Option<&Arc<Entry>> {
        self.entries.get(&key)
    }

    pub fn add(&mut self, name: Name) {
        self.remove(name.key);
        self.used_bytes += footprint_bytes(name.size_bytes);
        self.written_bytes += footprint_bytes(name.size_bytes);
        let (reads, removed, opened) = Default::default();
        let entry = Entry { name, added_at: self.written_bytes, reads, removed, opened };
        self.entries.insert(name.key, Arc::new(entry));
    }

    pub fn set_wanted(&mut self, key: Key, wanted: bool) {
        let Some(entry) = self.entries.get(&key) else { return };
        let size_bytes = footprint_bytes(entry.name.size_bytes);
        if wanted && self.spare.swap_remove(&key) {
            self.spare_bytes -= size_bytes;
        } else if !wanted && self.spare.insert(key) {
            self.spare_bytes += size_bytes;
        }
    }

    pub fn remove(&mut self, key: Key) {
        self.set_wanted(key, true);
        if let Some(entry) = self.entries.swap_remove(&key) {
            entry.removed.store(true, SeqCst);
            self.used_bytes -= footprint_bytes(entry.name.size_bytes);
            self.doomed.push(entry.name);
        }
    }

    /// Evicts one file if more than `limit_bytes` are used. False once they are not.
    pub fn evict_above(&mut self, limit_bytes: u64) -> bool {
        if self.used_bytes <= limit_bytes {
            return false;
        }
        if let Some(&key) = self.spare.first() {
            self.remove(key);
            return true;
        }
        let count = self.entries.len();
        let pick = |draw| if count <= SAMPLE { draw } else { fastrand::usize(..count) };
        let sample = (0..count.min(SAMPLE)).map(|draw| &self.entries[pick(draw)]);
        let coldest =
            sample.min_by_key(|entry| self.worth(entry)).expect("something uses the bytes");
        self.remove(coldest.name.key);
        true
    }

    /// The lowest goes first. A new file ranks above an old one, and one that was read above one that
    /// never was, as a standby's is not. Among equals, the rate of reads for each byte decides.
    fn worth(&self, entry: &Entry) -> (bool, bool, u64) {
        let age_bytes = self.written_bytes - entry.added_at;
        let cost = footprint_bytes(entry.name.size_bytes) as f64 * (age_bytes + 1) as f64;
        let reads = entry.reads.load(Relaxed);
        let rate = (reads + 1) as f64 / cost;
        // The bits of positive floats order as the floats do.
        (age_bytes < self.used_bytes / NEW_FRACTION, reads > 0, rate.to_bits())
    }
}
