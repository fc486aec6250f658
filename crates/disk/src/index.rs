//! The index of cached files, and the eviction policy. No I/O.

use std::fs::File;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use indexmap::{IndexMap, IndexSet};
use parking_lot::Mutex;
use tidemark_env::Prefetches;

use crate::aligned_buffer::PAGE_BYTES;
use crate::constants::{EVICTION_SAMPLE, NEW_FRACTION};
use crate::file_name::{Key, Name};

pub(crate) struct Entry {
    pub name: Name,
    /// The index's `written_bytes` once the file was added.
    added_at: u64,
    pub reads: AtomicU64,
    pub removed: AtomicBool,
    /// A short cut to the file, for as long as the folder keeps it open.
    pub opened: Mutex<Weak<File>>,
}

impl Entry {
    /// Prefetches the descriptor, and the counts of references that lie before it.
    pub fn prefetch_file(&self, hints: &mut Prefetches) {
        let (file, counts_bytes) = (self.opened.lock().as_ptr(), 2 * size_of::<usize>());
        hints.add_bytes(
            file.cast::<u8>().wrapping_sub(counts_bytes),
            counts_bytes + size_of::<File>(),
        );
    }
}

#[derive(Default)]
pub(crate) struct Index {
    entries: IndexMap<Key, Arc<Entry>, foldhash::fast::RandomState>,
    pub used_bytes: u64,
    /// The files that no tree has open, which are evicted first, and their total size.
    unwanted: IndexSet<Key, foldhash::fast::RandomState>,
    pub unwanted_bytes: u64,
    /// All that was ever added. It is the clock by which files age.
    written_bytes: u64,
    /// Files that have left the index but not yet the disk. They go before any more is written.
    pub to_delete: Vec<Name>,
}

/// What a file takes on disk.
pub(crate) fn footprint_bytes(size_bytes: u64) -> u64 {
    size_bytes.max(1).next_multiple_of(PAGE_BYTES as u64)
}

impl Index {
    pub fn get(&self, key: Key) -> Option<&Arc<Entry>> {
        self.entries.get(&key)
    }

    /// Mostly the same one, so that it stays open.
    pub fn any(&self) -> Option<&Arc<Entry>> {
        self.entries.first().map(|(_, entry)| entry)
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
        if wanted && self.unwanted.swap_remove(&key) {
            self.unwanted_bytes -= size_bytes;
        } else if !wanted && self.unwanted.insert(key) {
            self.unwanted_bytes += size_bytes;
        }
    }

    pub fn remove(&mut self, key: Key) {
        self.set_wanted(key, true);
        if let Some(entry) = self.entries.swap_remove(&key) {
            entry.removed.store(true, SeqCst);
            self.used_bytes -= footprint_bytes(entry.name.size_bytes);
            self.to_delete.push(entry.name);
        }
    }

    /// Evicts one file if more than `limit_bytes` are used. False once they are not.
    pub fn evict_above(&mut self, limit_bytes: u64) -> bool {
        if self.used_bytes <= limit_bytes {
            return false;
        }
        if let Some(&key) = self.unwanted.first() {
            self.remove(key);
            return true;
        }
        let count = self.entries.len();
        let pick = |draw| if count <= EVICTION_SAMPLE { draw } else { fastrand::usize(..count) };
        let sample = (0..count.min(EVICTION_SAMPLE)).map(|draw| &self.entries[pick(draw)]);
        let coldest =
            sample.min_by_key(|entry| self.eviction_rank(entry)).expect("something uses the bytes");
        self.remove(coldest.name.key);
        true
    }

    /// The lowest is evicted first. New files rank above old ones, then files that have been read
    /// above those that have not (such as a standby's), then by reads per byte and unit of age.
    fn eviction_rank(&self, entry: &Entry) -> (bool, bool, u64) {
        let age_bytes = self.written_bytes - entry.added_at;
        let cost = footprint_bytes(entry.name.size_bytes) as f64 * (age_bytes + 1) as f64;
        let reads = entry.reads.load(Relaxed);
        let rate = (reads + 1) as f64 / cost;
        // The bits of positive floats order as the floats do.
        (age_bytes < self.used_bytes / NEW_FRACTION, reads > 0, rate.to_bits())
    }
}
