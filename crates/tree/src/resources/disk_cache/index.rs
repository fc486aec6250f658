//! What the disk cache holds, and what it evicts next. No I/O.
//!
//! Files that no tree has open go first, then the chunks of standbys, and last those of the replicas
//! that serve reads. There is one exception: where those would not fit whole anyway, some of their cold
//! chunks make way for the standbys' hot ones.
//!
//! Within a rank, a file waits in one of two queues. It enters the first whole, and at its end loses
//! its cold chunks. The second has the files that are left with hot chunks. It is a CLOCK, which turns
//! only while the first has nothing to give. So a stream of new files evicts no hot chunk.
//!
//! A file that is larger than the room of all new ones never turns the CLOCK for its cold chunks. If it
//! does not fit otherwise, only its hot ones are written.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::{CachedFile, ChunkMap, ChunkSet, FileWrite};

/// A new file stays whole until this part of its rank's bytes has been written after it, so that reads
/// can show which of its chunks are hot.
const NEW_FILES_PART: u64 = 8;
/// The standbys' hot chunks take at most this part of the cache from the cold chunks of served files.
const STANDBY_HOT_PART: u64 = 2;
/// All chunks age each time that the open files have been rewritten this many times over. Otherwise
/// compactions would spread heat to every chunk of a cache that never evicts.
const REWRITES_PER_AGEING: u64 = 4;

/// The hash of a path in object storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileKey(pub u128);

impl FileKey {
    /// Cached files are named by this, so it must not change.
    pub fn of(path: &str) -> Self {
        Self(xxh3_128(path.as_bytes()))
    }
}

/// Whom a file is cached for. The lowest gives way first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// No tree has it open.
    Unused,
    /// Only a failover would need it.
    Standby,
    /// Reads go to its replica, or are about to.
    Served,
    /// Object storage has no copy of it, so it is never evicted.
    Spill,
}

/// Bytes that have left the index, and that the [`FileCache`](super::FileCache) has yet to free.
pub enum Discard {
    /// All of a file.
    File(Arc<CachedFile>),
    /// These parts of one.
    Ranges(Arc<CachedFile>, Vec<Range<u64>>),
}

/// The room that the files of one rank have.
#[derive(Clone, Copy, Default)]
pub struct DiskRoom {
    /// How much more fits without evicting any of that rank.
    pub free_bytes: u64,
    /// What higher ranks leave, once all their files are whole.
    pub share_bytes: u64,
    /// Whether all of that rank fit whole in that share.
    pub fits_all: bool,
}

/// Makes the entry of the file at a path.
pub type MakeEntry = fn(&str, FileKey, ChunkMap) -> Arc<CachedFile>;

/// The index of a disk cache. Only one write may be between [`CacheIndex::make_room`] and
/// [`CacheIndex::commit`] at a time.
pub struct CacheIndex {
    chunk_bytes: u64,
    make_entry: MakeEntry,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    capacity_bytes: u64,
    entries: BTreeMap<FileKey, Entry>,
    /// In the order of [`Rank`].
    ranks: [Files; 4],
    /// Since all chunks last aged.
    written_bytes: u64,
    discards: Vec<Discard>,
}

struct Entry {
    file: Arc<CachedFile>,
    rank: Rank,
    /// How often it is open. A file's new handle may come before its old one is dropped.
    handles: u32,
    whole_bytes: u64,
    cached_bytes: u64,
    /// Its key in one of its rank's queues, while it has a chunk.
    position: u64,
}

/// The files of one rank.
#[derive(Default)]
struct Files {
    whole_bytes: u64,
    cached_bytes: u64,
    /// Counts the bytes that were added, and one more for each position that was given out.
    clock: u64,
    /// Those that may have cold chunks.
    mixed: BTreeMap<u64, FileKey>,
    /// Those that had only hot chunks when they were last looked at.
    hot: BTreeMap<u64, FileKey>,
}

impl CacheIndex {
    /// An empty one. `chunk_bytes` is a power of two.
    pub fn new(capacity_bytes: u64, chunk_bytes: u64, make_entry: MakeEntry) -> Self {
        Self { chunk_bytes, make_entry, state: State { capacity_bytes, ..State::default() }.into() }
    }

    /// Adds the `chunks` of a file that an earlier process has left. If those are not all, they were
    /// most likely kept for being hot.
    pub fn add_found(&self, file: Arc<CachedFile>, chunks: &ChunkSet) {
        let mut state = self.state.lock();
        if !file.chunks.all().without(chunks).is_empty() {
            file.chunks.expect_only(chunks);
        }
        state.remove(file.key);
        state.insert(file.clone());
        state.set_cached(file.key, chunks);
    }

    /// The entry of the file at `path`, which has no chunks unless they were cached earlier.
    pub fn open(&self, path: &str, size_bytes: u64, rank: Rank) -> Arc<CachedFile> {
        let (key, mut state) = (FileKey::of(path), self.state.lock());
        let new = || (self.make_entry)(path, key, ChunkMap::new(size_bytes, self.chunk_bytes));
        if state.entries.get(&key).is_none_or(|it| it.file.chunks.size_bytes() != size_bytes) {
            state.remove(key);
            state.insert(new());
        }
        state.change(key, |entry| (entry.rank, entry.handles) = (rank, entry.handles + 1));
        state.entries[&key].file.clone()
    }

    /// Ends one [`CacheIndex::open`]. The chunks stay until their room is needed.
    pub fn close(&self, key: FileKey) {
        self.state.lock().change(key, |entry| {
            entry.handles -= 1;
            entry.rank = if entry.handles == 0 { Rank::Unused } else { entry.rank };
        });
    }

    pub(crate) fn set_rank(&self, key: FileKey, rank: Rank) {
        self.state.lock().change(key, |entry| entry.rank = rank);
    }

    /// Whom the file is cached for.
    pub fn rank(&self, key: FileKey) -> Rank {
        self.state.lock().entries.get(&key).map_or(Rank::Unused, |entry| entry.rank)
    }

    /// Drops all chunks of a file that is no longer needed, or corrupt.
    pub fn remove(&self, key: FileKey) {
        self.state.lock().remove(key);
    }

    /// How much fits in all.
    pub fn capacity_bytes(&self) -> u64 {
        self.state.lock().capacity_bytes
    }

    /// Evicts what no longer fits.
    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = capacity_bytes;
        while self.state.lock().evict_for(Rank::Served, 0, false) == Some(false) {}
    }

    /// What all cached chunks take.
    pub fn cached_bytes(&self) -> u64 {
        self.state.lock().cached_bytes(Rank::Unused)
    }

    pub(crate) fn chunk_bytes(&self) -> u64 {
        self.chunk_bytes
    }

    /// Whether every open file is cached whole.
    pub(crate) fn has_all(&self) -> bool {
        let state = self.state.lock();
        state.cached_bytes(Rank::Standby) == state.whole_bytes(Rank::Standby)
    }

    pub(crate) fn room(&self, rank: Rank) -> DiskRoom {
        let state = self.state.lock();
        let (capacity_bytes, whole_bytes) = (state.capacity_bytes, state.whole_bytes(rank));
        let standby_bytes = state.ranks[Rank::Standby as usize].cached_bytes;
        let kept_bytes =
            if rank > Rank::Standby { standby_bytes.min(state.standby_hot_bytes()) } else { 0 };
        let higher_bytes = whole_bytes - state.ranks[rank as usize].whole_bytes;
        DiskRoom {
            free_bytes: capacity_bytes.saturating_sub(state.cached_bytes(rank) + kept_bytes),
            share_bytes: capacity_bytes.saturating_sub(higher_bytes),
            fits_all: whole_bytes <= capacity_bytes,
        }
    }

    /// A file that has a chunk. It is mostly the same one.
    pub fn any(&self) -> Option<Arc<CachedFile>> {
        let state = self.state.lock();
        let key = state.ranks.iter().rev().find_map(Files::oldest)?;
        Some(state.entries[&key].file.clone())
    }

    /// Narrows `write` to the chunks that are missing, or to the hot ones among those, and evicts others until they fit. `None` if
    /// nothing is to be written. The caller then frees the [discards](CacheIndex::take_discards), writes,
    /// and passes the result to [`CacheIndex::commit`].
    pub fn make_room(&self, write: &mut FileWrite) -> Option<u32> {
        let (file, state) = (&write.file, self.state.lock());
        let rank = state.entry_of(file)?.rank;
        write.chunks = write.chunks.without(&file.chunks.cached());
        let size_bytes = file.chunks.footprint_bytes(&write.chunks);
        let is_large = rank < Rank::Spill && size_bytes > state.capacity_bytes / NEW_FILES_PART;
        drop(state);
        if !self.evict(rank, size_bytes, is_large) {
            write.chunks = write.chunks.and(&file.chunks.hot());
            let size_bytes = file.chunks.footprint_bytes(&write.chunks);
            (is_large && self.evict(rank, size_bytes, false)).then_some(())?;
        }
        Some(file.chunks.removals())
    }

    /// Whether it has made room for `size_bytes`, which are not 0.
    fn evict(&self, rank: Rank, size_bytes: u64, spares_hot: bool) -> bool {
        if size_bytes == 0 || size_bytes > self.state.lock().most_bytes(rank) {
            return false;
        }
        // The lock is let go after each file.
        loop {
            match self.state.lock().evict_for(rank, size_bytes, spares_hot) {
                Some(false) => {}
                outcome => return outcome.is_some(),
            }
        }
    }

    /// Adds chunks that have been written, unless their file was removed meanwhile.
    pub fn commit(&self, FileWrite { file, chunks, .. }: &FileWrite, removals: u32) {
        let mut state = self.state.lock();
        if state.entry_of(file).is_none() || file.chunks.removals() != removals {
            return state.discards.push(Discard::File(file.clone()));
        }
        state.written_bytes += file.chunks.footprint_bytes(chunks);
        if state.written_bytes / REWRITES_PER_AGEING > state.whole_bytes(Rank::Standby) {
            state.age_all();
        }
        state.set_cached(file.key, &file.chunks.cached().or(chunks));
    }

    /// What has been evicted or removed since the last call. It must be freed before the next write.
    pub fn take_discards(&self) -> Vec<Discard> {
        std::mem::take(&mut self.state.lock().discards)
    }
}

impl State {
    fn entry_of(&self, file: &Arc<CachedFile>) -> Option<&Entry> {
        self.entries.get(&file.key).filter(|entry| Arc::ptr_eq(&entry.file, file))
    }

    /// Of the files of `rank` and above.
    fn cached_bytes(&self, rank: Rank) -> u64 {
        self.ranks[rank as usize..].iter().map(|files| files.cached_bytes).sum()
    }

    /// What the files of `rank` and above would take if all were whole.
    fn whole_bytes(&self, rank: Rank) -> u64 {
        self.ranks[rank as usize..].iter().map(|files| files.whole_bytes).sum()
    }

    /// What the standbys' hot chunks may take from cold served ones. It grows from nothing with the
    /// served bytes that do not fit.
    fn standby_hot_bytes(&self) -> u64 {
        let excess_bytes = self.whole_bytes(Rank::Served).saturating_sub(self.capacity_bytes);
        excess_bytes.min(self.capacity_bytes / STANDBY_HOT_PART)
    }

    /// The most that evictions could free for `rank`.
    fn most_bytes(&self, rank: Rank) -> u64 {
        let left_by = |rank| self.capacity_bytes.saturating_sub(self.cached_bytes(rank));
        match rank {
            Rank::Unused => 0,
            Rank::Standby => left_by(Rank::Served).max(self.standby_hot_bytes()),
            Rank::Served | Rank::Spill => left_by(Rank::Spill),
        }
    }

    /// True if `size_bytes` more fit. Otherwise it takes one step of eviction, and gives `None` if
    /// `rank` may evict nothing more. If it `spares_hot` chunks, it takes only those that a standby has beyond its share.
    fn evict_for(&mut self, rank: Rank, size_bytes: u64, spares_hot: bool) -> Option<bool> {
        if self.cached_bytes(Rank::Unused) + size_bytes <= self.capacity_bytes {
            return Some(true);
        }
        let [unused, standby, served, _] = &self.ranks;
        let standby_bytes =
            standby.cached_bytes + if rank > Rank::Standby { 0 } else { size_bytes };
        let spares_standbys = standby_bytes <= self.standby_hot_bytes();
        let any_served = served.oldest().filter(|_| rank > Rank::Standby);
        let due = |files: &Files| files.due(&self.entries, spares_hot);
        if let Some(key) = unused.oldest() {
            self.remove(key);
        } else if let Some(key) = due(standby).or(due(served).filter(|_| spares_standbys)) {
            self.drop_cold_chunks(key);
        } else if spares_hot && (spares_standbys || rank == Rank::Standby) {
            return None;
        } else {
            let key = standby.oldest().or(any_served)?;
            self.entries[&key].file.chunks.age();
            self.drop_cold_chunks(key);
        }
        Some(false)
    }

    /// The file then goes to the end of the queue of hot ones.
    fn drop_cold_chunks(&mut self, key: FileKey) {
        let Entry { file, rank, position, .. } = &self.entries[&key];
        self.ranks[*rank as usize].dequeue(*position);
        self.set_cached(key, &file.chunks.cached().and(&file.chunks.hot()));
    }

    fn age_all(&mut self) {
        self.written_bytes = 0;
        // A standby's heat is what its primary reports.
        let served = self.entries.values().filter(|entry| entry.rank == Rank::Served);
        served.for_each(|entry| entry.file.chunks.age());
        let Files { mixed, hot, .. } = &mut self.ranks[Rank::Served as usize];
        mixed.append(hot);
    }

    /// In place of any entry with its key, which must have no chunks.
    fn insert(&mut self, file: Arc<CachedFile>) {
        let (key, whole_bytes) = (file.key, file.chunks.footprint_bytes(&file.chunks.all()));
        let (rank, position) = (Rank::Unused, u64::MAX);
        let empty = Entry {
            file: file.clone(),
            rank,
            handles: 0,
            whole_bytes: 0,
            cached_bytes: 0,
            position,
        };
        let entry = self.entries.entry(key).or_insert(empty);
        let files = &mut self.ranks[entry.rank as usize];
        files.whole_bytes = files.whole_bytes - entry.whole_bytes + whole_bytes;
        (entry.file, entry.whole_bytes) = (file, whole_bytes);
    }

    fn remove(&mut self, key: FileKey) {
        self.set_cached(key, &ChunkSet::default());
    }

    fn set_cached(&mut self, key: FileKey, chunks: &ChunkSet) {
        let Some(file) = self.entries.get(&key).map(|entry| entry.file.clone()) else { return };
        let dropped = file.chunks.cached().without(chunks);
        file.chunks.set_cached(chunks);
        self.change(key, |entry| entry.cached_bytes = file.chunks.footprint_bytes(chunks));
        match (dropped.is_empty(), chunks.is_empty()) {
            (true, _) => {}
            (false, true) => self.discards.push(Discard::File(file)),
            (false, false) => {
                let ranges = file.chunks.ranges(&dropped, 0);
                self.discards.push(Discard::Ranges(file, ranges));
            }
        }
    }

    /// Changes an entry, and keeps the sums and the queues true. One that is closed and empty goes.
    fn change(&mut self, key: FileKey, change: impl FnOnce(&mut Entry)) {
        let entry = self.entries.get_mut(&key).expect("the file is open or cached");
        let (old_rank, old_bytes) = (entry.rank, entry.cached_bytes);
        change(entry);
        let has_cold = !entry.file.chunks.cached().without(&entry.file.chunks.hot()).is_empty();
        let (has_grown, has_moved) = (entry.cached_bytes > old_bytes, entry.rank != old_rank);
        let old = &mut self.ranks[old_rank as usize];
        old.whole_bytes -= entry.whole_bytes;
        old.cached_bytes -= old_bytes;
        if has_moved || entry.cached_bytes == 0 || has_grown && has_cold {
            old.dequeue(entry.position);
        }
        if !old.is_queued(entry.position) {
            entry.position = u64::MAX;
        }
        let new = &mut self.ranks[entry.rank as usize];
        new.whole_bytes += entry.whole_bytes;
        new.cached_bytes += entry.cached_bytes;
        new.clock += entry.cached_bytes.saturating_sub(if has_moved { 0 } else { old_bytes }) + 1;
        if entry.cached_bytes > 0 && entry.position == u64::MAX {
            entry.position = new.clock;
            (if has_cold { &mut new.mixed } else { &mut new.hot }).insert(entry.position, key);
        }
        if entry.cached_bytes == 0 && entry.handles == 0 {
            self.entries.remove(&key);
        }
    }
}

impl Files {
    /// The next file to lose its cold chunks. One that is new and small keeps them, unless the write `spares_hot` chunks.
    fn due(&self, entries: &BTreeMap<FileKey, Entry>, spares_hot: bool) -> Option<FileKey> {
        let (position, key) = self.mixed.first_key_value()?;
        let room_bytes = self.cached_bytes / NEW_FILES_PART;
        let is_new = self.clock - position < room_bytes && entries[key].cached_bytes <= room_bytes;
        (!is_new || spares_hot || self.hot.is_empty()).then_some(*key)
    }

    /// The next of the hot files, or else of the others.
    fn oldest(&self) -> Option<FileKey> {
        self.hot.values().chain(self.mixed.values()).next().copied()
    }

    fn is_queued(&self, position: u64) -> bool {
        self.mixed.contains_key(&position) || self.hot.contains_key(&position)
    }

    fn dequeue(&mut self, position: u64) {
        self.mixed.remove(&position).or_else(|| self.hot.remove(&position));
    }
}

#[cfg(test)]
mod tests;
