//! What reads need of a version's SSTs, side by side in one array.
//!
//! Reaching a filter by way of its run, its SST and its index slot takes seven dependent cache misses
//! and an atomic operation. Here it takes one miss, which can be prefetched.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_env::Prefetches;
use tidemark_protocol::{KeyRangeRef, Prefix, Tag, Timestamp};

use super::{LoadedIndex, PartitionIo, Sst};
use crate::constants::{MAX_PREFETCHED_TABLE_ENDS, MAX_PREFETCHED_TABLE_FILES};
use crate::error::Error;
use crate::format::{FileMembers, Filter, Index, MAX_RUNS, abbreviated_key};
use crate::resources::Priority;

/// Keeps a version's table from its first read until an index or a filter is evicted or reloaded.
#[derive(Default)]
pub struct TableSlot(Mutex<Option<Arc<SstTable>>>);

/// The SSTs of some runs, youngest run first.
pub struct SstTable {
    /// Where each run's files are, its rows, and its size.
    runs: SmallVec<[(Range<u32>, u64, u64); MAX_RUNS]>,
    pub files: Box<[TableFile]>,
    /// The first 8 bytes of each file's last key. A search of a large run would take a cache miss for each
    /// step among the files themselves.
    ends: Box<[u64]>,
}

/// One run of an [`SstTable`].
#[derive(Clone, Copy)]
pub struct TableRun<'a> {
    pub files: &'a [TableFile],
    ends: &'a [u64],
    /// Tombstones included.
    pub rows: u64,
    pub size_bytes: u64,
}

/// An SST, with copies of those parts of its [`SstMeta`](crate::format::SstMeta) that rule it out.
#[repr(C, align(64))]
pub struct TableFile {
    /// The [`abbreviated_key::lead`] of its first key and of its last.
    leads: [u128; 2],
    suffixes: [u64; 2],
    members: Box<[u64]>,
    pub newest: Timestamp,
    pub prefix: Prefix,
    loaded: OnceLock<Loaded>,
    pub sst: Arc<Sst>,
}

/// An SST's index, and its filters at hand.
pub struct Loaded {
    pub keys: Filter,
    pub prefixes: Filter,
    pub index_filter: Arc<LoadedIndex>,
}

/// A key with its [`abbreviated_key::lead`], which settles most comparisons with a file's bounds.
#[derive(Clone, Copy)]
pub struct LedKey<'a> {
    pub bytes: &'a [u8],
    lead: u128,
}

impl<'a> LedKey<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, lead: abbreviated_key::lead(bytes) }
    }
}

/// The bounds of a range, as [`LedKey`]s.
#[derive(Clone, Copy)]
pub struct LedRange<'a>(LedKey<'a>, Option<LedKey<'a>>);

impl<'a> LedRange<'a> {
    #[inline]
    pub fn new(keys: KeyRangeRef<'a>) -> Self {
        Self(LedKey::new(keys.start), keys.end.map(LedKey::new))
    }
}

impl TableSlot {
    /// The table of `runs`, which are the same at each call.
    pub fn table<'a>(
        self: &Arc<Self>,
        io: &PartitionIo,
        runs: impl Iterator<Item = &'a [Arc<Sst>]>,
    ) -> Arc<SstTable> {
        let mut slot = self.0.lock();
        let make = || {
            let mut slots = io.table_slots.lock();
            slots.retain(|slot| slot.strong_count() > 0);
            slots.push(Arc::downgrade(self));
            Arc::new(SstTable::new(runs))
        };
        slot.get_or_insert_with(make).clone()
    }

    #[inline]
    pub fn prefetch_runs(&self, hints: &mut Prefetches) {
        self.0.lock().as_ref().inspect(|table| hints.add_shared(table));
    }

    #[inline]
    pub fn prefetch_files(&self, hints: &mut Prefetches) {
        if let Some(SstTable { files, ends, .. }) = self.0.lock().as_deref() {
            hints.add(&files[..files.len().min(MAX_PREFETCHED_TABLE_FILES)]);
            hints.add(&ends[..ends.len().min(MAX_PREFETCHED_TABLE_ENDS)]);
        }
    }
}

impl PartitionIo {
    /// Drops this replica's tables, so that they keep no evicted filter in memory, and so that each
    /// SST notices its next use. Reads under way keep theirs.
    pub(super) fn drop_tables(&self) {
        let slots = std::mem::take(&mut *self.table_slots.lock());
        for slot in slots.iter().filter_map(|slot| slot.upgrade()) {
            let table = slot.0.lock().take();
            drop(table);
        }
    }
}

impl SstTable {
    /// `runs` are youngest first.
    pub fn new<'a>(runs: impl Iterator<Item = &'a [Arc<Sst>]>) -> Self {
        let mut files = Vec::new();
        let add = |run: &[Arc<Sst>]| {
            let start = files.len() as u32;
            files.extend(run.iter().map(TableFile::new));
            let rows = run.iter().map(|sst| u64::from(sst.meta.rows)).sum();
            (start..files.len() as u32, rows, run.iter().map(|sst| sst.meta.size_bytes()).sum())
        };
        let runs = runs.map(add).collect();
        let ends = files.iter().map(|file| first_word(file.leads[1])).collect();
        Self { runs, files: files.into(), ends }
    }

    #[inline]
    pub fn run(&self, number: usize) -> TableRun<'_> {
        let (Range { start, end }, rows, size_bytes) = self.runs[number];
        let own = start as usize..end as usize;
        TableRun { files: &self.files[own.clone()], ends: &self.ends[own], rows, size_bytes }
    }

    #[inline]
    pub fn runs(&self) -> impl Iterator<Item = TableRun<'_>> {
        (0..self.runs.len()).map(|number| self.run(number))
    }

    /// Of all runs, tombstones included.
    pub fn rows(&self) -> u64 {
        self.runs().map(|run| run.rows).sum()
    }
}

fn first_word(lead: u128) -> u64 {
    (lead >> u64::BITS) as u64
}

/// How many of the first `files` of a run `start_in_time` for `key`. If the first ends beyond that key, as it
/// mostly does, no other is loaded.
#[inline]
fn count_up_to(
    files: &[TableFile],
    key: LedKey<'_>,
    start_in_time: impl Fn(&TableFile) -> bool,
) -> usize {
    match files {
        [first, ..] if first.leads[1] > key.lead => start_in_time(first).into(),
        _ => files.partition_point(start_in_time),
    }
}

impl<'a> TableRun<'a> {
    /// Its SSTs from the first that may not be below `key`, as far as 8 bytes tell. It loads none of them.
    #[inline]
    fn files_near(self, key: LedKey<'_>) -> &'a [TableFile] {
        &self.files[self.ends.partition_point(|&end| end < first_word(key.lead))..]
    }

    /// Its SSTs that are not below `key`.
    #[inline]
    fn files_from(self, key: LedKey<'_>) -> &'a [TableFile] {
        match self.files_near(key) {
            near @ [first, ..] if !first.is_below(key) => near,
            near => &near[near.partition_point(|file| file.is_below(key))..],
        }
    }

    /// Prefetches what a search for `key` will read of its SSTs. That of a lone one is there already.
    #[inline]
    pub fn prefetch_for(self, key: LedKey<'_>, hints: &mut Prefetches) {
        match self.files {
            [only] => hints.add(&*only.members),
            _ => self.files_near(key).iter().take(1).for_each(|file| hints.add(file)),
        }
    }

    /// The SSTs whose bounds include `key`: one at most, unless keys differ only after their first
    /// 64 bytes.
    #[inline]
    pub fn files_for(self, key: LedKey<'_>) -> &'a [TableFile] {
        if let [file] = self.files {
            return if file.is_below(key) || file.is_above(key) { &[] } else { self.files };
        }
        let files = self.files_from(key);
        &files[..count_up_to(files, key, |file| !file.is_above(key))]
    }

    /// The SSTs that may contain keys of the range.
    #[inline]
    pub fn files_in(self, LedRange(start, end): LedRange<'_>) -> &'a [TableFile] {
        let files = self.files_from(start);
        let Some(end) = end else { return files };
        let starts_below = |file: &TableFile| {
            file.leads[0]
                .cmp(&end.lead)
                .then_with(|| file.sst.meta.first[..].cmp(end.bytes))
                .is_lt()
        };
        &files[..count_up_to(files, end, starts_below)]
    }
}

impl TableFile {
    fn new(sst: &Arc<Sst>) -> Self {
        let meta = &sst.meta;
        Self {
            leads: [&meta.first, &meta.last].map(|key| abbreviated_key::lead(key)),
            suffixes: [meta.lowest_suffix, meta.highest_suffix],
            members: meta.members[..].into(),
            newest: Timestamp(meta.newest),
            prefix: meta.prefix(),
            loaded: OnceLock::new(),
            sst: sst.clone(),
        }
    }

    /// The lowest and the highest [`abbreviated_key::suffix`] after its prefixes, or after a family's `tag`.
    #[inline]
    pub fn suffixes(&self, tag: Option<Tag>) -> [u64; 2] {
        tag.map_or(self.suffixes, |tag| FileMembers::new(&self.members).suffixes(tag))
    }

    /// Whether all its keys are certainly below `key`.
    #[inline]
    pub fn is_below(&self, key: LedKey<'_>) -> bool {
        let whole = || self.sst.meta.last[..].cmp(abbreviated_key::clip(key.bytes));
        self.leads[1].cmp(&key.lead).then_with(whole).is_lt()
    }

    /// Whether all its keys are certainly above `key`.
    #[inline]
    pub fn is_above(&self, key: LedKey<'_>) -> bool {
        let whole = || self.sst.meta.first[..].cmp(abbreviated_key::clip(key.bytes));
        self.leads[0].cmp(&key.lead).then_with(whole).is_gt()
    }

    /// Whether all its keys are certainly below those of `other`.
    #[inline]
    pub fn ends_before(&self, other: &Self) -> bool {
        let whole = || self.sst.meta.last.cmp(&other.sst.meta.first);
        self.leads[1].cmp(&other.leads[0]).then_with(whole).is_lt()
    }

    /// `None` if not even its index is in memory.
    #[inline]
    pub fn loaded(&self) -> Option<&Loaded> {
        self.loaded.get().or_else(|| self.look_in_slot())
    }

    /// # Panics
    /// Unless it is [loaded](TableFile::loaded).
    #[inline]
    pub fn index(&self) -> &Index {
        &self.loaded.get().expect("the file has been searched").index_filter.index
    }

    #[cold]
    fn look_in_slot(&self) -> Option<&Loaded> {
        Some(self.keep(self.sst.index_filter().clone()?))
    }

    /// Afterwards it is [loaded](TableFile::loaded) for as long as the table lives.
    pub async fn load(&self, priority: Priority) -> Result<(), Error> {
        self.keep(self.sst.load_index_filter(priority).await?);
        Ok(())
    }

    fn keep(&self, index_filter: Arc<LoadedIndex>) -> &Loaded {
        self.loaded.get_or_init(|| {
            let (keys, prefixes) = (index_filter.keys.clone(), index_filter.prefixes.clone());
            Loaded { keys, prefixes, index_filter }
        })
    }
}
