//! What the owner knows of one store. No I/O.
//!
//! A write is packed once, into the `overlay`, where the `index` finds it, and is applied to the
//! known ranges of the [`cache`](crate::cache). Once the log confirms it, the `tail` has the same bytes
//! for the primary. When they are below the floor they leave both.
//!
//! A write is only appended at first. It reaches the index, the cache and the filter at the next read, or once
//! there are several, so that their cache misses overlap.
//!
//! A read of known ranges needs nothing else. Any other lays the overlay over a node's answer, or over
//! nothing if the `file_bounds` show that a node would have no rows. The `key_filter` shows that for most absent keys.

mod file_bounds;
mod index;
mod key_filter;
mod overlay;
mod pending_snapshots;
mod tail;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use smallvec::SmallVec;
use tidemark_env::Prefetches;
use tidemark_protocol::{
    Direction, Invalid, Offset, Prefix, QueryRef, RangeRef, Record, Records, ResultRef, Settings,
    TARGET_MESSAGE_BYTES, Timestamp, lay_over, wire,
};

use self::file_bounds::FileBounds;
use self::key_filter::KeyFilter;
pub(crate) use self::key_filter::LoadStep;
use self::overlay::Overlay;
pub(crate) use self::pending_snapshots::PendingSnapshots;
pub use self::tail::Offsets;
use self::tail::Tail;
pub(crate) use self::tail::{Action, Outgoing};
use crate::cache::{
    Budget, Cause, Expiry, InlineRange, Key, Learned, Miss, SequenceDetector, Step, StoreCache,
};
use crate::constants::{MAX_KEPT_BUFFER_BYTES, MAX_QUICK_ROWS, STAGED_KEYS, STAGED_STORES};
use crate::rows::{RowCount, RowSink, USUAL_ROWS};
use crate::{Error, Rows};

pub(crate) struct Partition {
    pub(crate) overlay: Overlay,
    pub(crate) tail: Tail,
    pub(crate) sequence: SequenceDetector,
    pub(crate) filter: KeyFilter,
    cache: StoreCache,
    /// At the floor or above.
    file_bounds: Option<FileBounds>,
    settings: Settings,
    /// The store has declared no prefix, and has yet to write enough for a guess.
    needs_prefix: bool,
    /// For each indexed record of the open transaction, whether the cache knew its key to be absent.
    were_absent: Vec<bool>,
}

impl Partition {
    /// For a store that was opened at offset `durable` and stream time `time`.
    pub(crate) fn new(
        settings: Settings,
        durable: Offset,
        time: Timestamp,
        budget: Arc<Budget>,
        seed: u64,
    ) -> Self {
        Self {
            overlay: Overlay::new(settings, time, seed),
            tail: Tail::new(durable),
            sequence: SequenceDetector::default(),
            filter: KeyFilter::new(budget.clone()),
            cache: StoreCache::new(budget, settings.prefix, durable == Offset::ZERO, seed),
            file_bounds: None,
            settings,
            needs_prefix: settings.prefix == Prefix::NONE,
            were_absent: Vec::new(),
        }
    }

    /// Adds a record to the open transaction, and gives the size of the batch that it joined.
    pub(crate) fn write(&mut self, record: Record<'_>) -> Result<usize, Invalid> {
        let batch_bytes = self.overlay.write(record)?;
        if self.overlay.unindexed_len() == STAGED_KEYS {
            self.index_writes();
        }
        Ok(batch_bytes)
    }

    /// Closes the batch that is growing, if there is one, so that it can go to the log.
    pub(crate) fn seal(&mut self) -> Option<Records> {
        self.index_writes();
        self.overlay.seal()
    }

    /// Puts the open transaction, all sealed, beyond the reach of an abort.
    pub(crate) fn settle(&mut self) {
        self.overlay.settle();
        self.were_absent.clear();
        self.were_absent.shrink_to(MAX_KEPT_BUFFER_BYTES);
        if self.needs_prefix
            && let Some(prefix) = self.overlay.guess_prefix()
        {
            self.needs_prefix = false;
            self.cache.set_prefix(prefix);
        }
    }

    /// Discards the open transaction. Rows that it added are deleted, which leaves their ranges whole.
    /// What other keys were before is not kept, so they are read again.
    pub(crate) fn abort(&mut self) {
        self.seal();
        let expiry = self.expiry();
        self.overlay.abort(|mut keys| {
            assert_eq!(keys.len(), self.were_absent.len(), "each write was applied to the cache");
            let mut were_absent = self.were_absent.drain(..);
            for key in keys.extract_if(.., |_| were_absent.next() == Some(true)) {
                self.cache.write(Record { key, value: None, timestamp: Timestamp::ZERO }, expiry);
            }
            self.cache.forget(&mut keys);
        });
    }

    /// Applies the latest writes to the overlay's index and to the cache. Every read begins with this.
    #[inline]
    fn index_writes(&mut self) {
        if self.overlay.unindexed_len() > 0 {
            self.index_some_writes();
        }
    }

    fn index_some_writes(&mut self) {
        if self.overlay.unindexed_len() > 1 {
            Self::prepare(std::slice::from_mut(self), std::iter::empty());
        }
        self.apply_writes();
    }

    fn apply_writes(&mut self) {
        let expiry = self.expiry();
        self.overlay.index_writes(|row| {
            self.filter.note_write(row);
            self.were_absent.push(self.cache.write(row, expiry));
        });
    }

    /// Prefetches what the latest writes and `queries` will touch, in all `partitions` together.
    pub(crate) fn prepare<'a>(
        partitions: &mut [Self],
        queries: impl Iterator<Item = QueryRef<'a>>,
    ) {
        let hints = &mut Prefetches::default();
        hints.add(&partitions[..partitions.len().min(STAGED_STORES)]);
        hints.issue();
        for partition in partitions.iter().take(STAGED_STORES) {
            partition.cache.prefetch_index(hints);
            partition.overlay.prefetch_unindexed(hints);
        }
        hints.issue();
        let caches: SmallVec<[_; 8]> = partitions.iter().map(|it| it.cache.index()).collect();
        let mut probes = SmallVec::<[_; 2 * STAGED_KEYS]>::new();
        let mut add = |store: usize, key: &[u8], is_row, is_read, hints: &mut _| {
            partitions[store].overlay.prefetch(key, hints);
            probes.push((store, caches[store].hashes(key, is_row), is_read));
        };
        for (store, partition) in partitions.iter().enumerate() {
            for row in partition.overlay.unindexed() {
                add(store, row.key, true, false, hints);
                partition.filter.prefetch_written(row.key, hints);
            }
        }
        let mut gets = SmallVec::<[_; STAGED_KEYS]>::new();
        for query in queries {
            let is_get = matches!(query, QueryRef::Get(..));
            add(query.store(), query.key(), is_get, true, hints);
            gets.extend(is_get.then(|| (&partitions[query.store()], query.key())));
        }
        gets.retain(|(partition, _)| partition.filter.prefetch_files(hints));
        for step in Step::ALL {
            for &(store, hashes, is_read) in &probes {
                caches[store].prefetch(hashes, step, is_read, hints);
            }
            hints.issue();
        }
        gets.into_iter().for_each(|(it, key)| it.filter.prefetch(key, it.expiry(), hints));
        hints.issue();
        drop(caches);
        partitions.iter_mut().for_each(Self::apply_writes);
    }

    /// Prefetches where the writes will go that are likely to follow a node's answers.
    pub(crate) fn prepare_for_writes(partitions: &[Self]) {
        let hints = &mut Prefetches::default();
        let partitions = &partitions[..partitions.len().min(STAGED_STORES)];
        hints.add(partitions);
        hints.issue();
        for partition in partitions {
            partition.cache.prefetch_index(hints);
            partition.overlay.prefetch_end(hints);
        }
        hints.issue();
    }

    /// Takes in the committed records up to `end`, read back from the log.
    pub(crate) fn replay(&mut self, end: Offset, records: Records) -> Result<(), Error> {
        let batches = in_messages(records);
        self.tail.replay(end, batches.clone())?;
        for batch in &batches {
            let expiry = self.expiry();
            self.overlay.replay(batch, |row| {
                self.filter.note_write(row);
                self.cache.write(row, expiry);
            });
        }
        Ok(())
    }

    /// As [`Partition::replay`], for a tail that streams. No read can be answered after this.
    pub(crate) fn stream(&mut self, end: Offset, records: Records) -> Result<(), Error> {
        self.tail.replay(end, in_messages(records))
    }

    /// Takes in the primary's report, and says whether that leaves more to [`Overlay::trim`].
    /// Records below the floor do no harm meanwhile: the overlay has each key's newest.
    pub(crate) fn progress(&mut self, progress: &wire::Progress) -> Result<bool, Error> {
        let count = self.tail.progress(progress)?;
        self.overlay.release(count);
        let (Offsets { floor, applied, .. }, known) = (self.tail.offsets(), &mut self.file_bounds);
        let is_new = |it: &&wire::FileBounds| {
            it.offset <= applied.0 && known.as_ref().is_none_or(|known| known.offset.0 < it.offset)
        };
        if let Some(bounds) = progress.file_bounds.as_ref().filter(is_new) {
            *known = Some(FileBounds::new(bounds));
        }
        known.take_if(|known| known.offset < floor);
        Ok(count > 0)
    }

    /// See [`KeyFilter::max_file_bytes`].
    pub(crate) fn max_file_filter_bytes(&self) -> Option<u64> {
        self.filter.max_file_bytes(&self.overlay)
    }

    /// Starts a filter with the files of `list`, and says whether there was room. As with any answer, the
    /// overlay must have all that was written from the list's offset on.
    pub(crate) fn begin_filter(&mut self, list: &wire::FilterList) -> Result<bool, Error> {
        let Offsets { floor, committed, .. } = self.tail.offsets();
        if !(floor..=committed).contains(&Offset(list.offset)) {
            return Err(Error::Retry("the list of files is not of an offset in the tail".into()));
        }
        self.filter.begin(list, &self.overlay)
    }

    /// Stream time, the open transaction included.
    pub(crate) fn time(&self) -> Timestamp {
        self.overlay.time()
    }

    fn expiry(&self) -> Expiry {
        let (now, settled) = (self.overlay.time(), self.overlay.settled_time());
        Expiry { settings: self.settings, now, settled }
    }

    /// Says whether the key's value or its absence is known, and adds the value to `rows`.
    pub(crate) fn get(&mut self, key: &[u8], rows: &mut impl RowSink) -> bool {
        self.index_writes();
        let expiry = self.expiry();
        let mut found = |row: Record<'_>| expiry.add_if_live(Record { key: &[], ..row }, rows);
        self.cache.get(key, &mut found)
            || self.overlay.get(key).inspect(|&row| self.cache.learn_row(row)).map(found).is_some()
            || self.file_bounds.as_ref().is_some_and(|bounds| bounds.exclude(key, expiry))
            || self.filter.excludes(key, expiry)
    }

    /// Whether the overlay has a record of `key`.
    pub(crate) fn has_written(&mut self, key: &[u8]) -> bool {
        self.index_writes();
        self.overlay.get(key).is_some()
    }

    /// Adds to `rows` the first rows of `range`, as far as that needs no node. Gives what is left.
    pub(crate) fn read(&mut self, range: RangeRef<'_>, rows: &mut Rows) -> Option<Miss> {
        let miss = self.read_known(range, rows)?;
        let rest = miss.rest.as_ref();
        let Some(part) = self.part_in_overlay(rest) else { return Some(miss) };
        let nothing = ResultRef { query: 0, rows: &[], more: false };
        self.take_page(part.as_ref(), nothing, Some(Cause::Overlay), Some((rest, rows)));
        if let Some(beyond) = miss.beyond.filter(|it| self.is_in_no_file(it.as_ref())) {
            self.take_page(beyond.as_ref(), nothing, Some(Cause::Beyond), None);
        }
        None
    }

    /// What [`Partition::read`] would leave now.
    pub(crate) fn miss(&mut self, range: RangeRef<'_>) -> Option<Miss> {
        let miss = self.read_known(range, &mut RowCount::default())?;
        self.part_in_overlay(miss.rest.as_ref()).is_none().then_some(miss)
    }

    fn read_known(&mut self, range: RangeRef<'_>, rows: &mut impl RowSink) -> Option<Miss> {
        self.index_writes();
        if range.is_empty() { None } else { self.cache.read(range, self.expiry(), rows) }
    }

    fn first_in_no_file(&self, range: RangeRef<'_>) -> Option<Key> {
        self.file_bounds.as_ref()?.first_excluded(range.keys, self.expiry())
    }

    fn is_in_no_file(&self, range: RangeRef<'_>) -> bool {
        self.first_in_no_file(range).is_some_and(|first| *first == *range.keys.start)
    }

    /// The part of `range` that no file has, if its whole answer lies there.
    fn part_in_overlay(&mut self, range: RangeRef<'_>) -> Option<InlineRange> {
        let part = InlineRange { start: self.first_in_no_file(range)?, ..range.into() };
        let expiry = self.expiry();
        let mut fills_limit = || {
            let rows = self.overlay.range(part.as_ref(), self.settings);
            rows.filter(|row| expiry.is_live(row)).nth(range.limit - 1).is_some()
        };
        let may_stop_early = range.direction == Direction::Reverse && range.limit <= MAX_QUICK_ROWS;
        (*part.start == *range.keys.start || may_stop_early && fills_limit()).then_some(part)
    }

    /// Takes the `result`, at the floor or above, of a key that the overlay does not hold. The cache
    /// may be offered it, and `rows` be given its value as of now.
    pub(crate) fn take_row(
        &mut self,
        key: &[u8],
        result: ResultRef<'_>,
        is_offered: bool,
        rows: Option<&mut Rows>,
    ) {
        self.index_writes();
        let absent = Record { key: &[], value: None, timestamp: Timestamp::ZERO };
        let row = result.records().next().unwrap_or(absent);
        if is_offered {
            self.filter.note_answer(row.value.is_none());
            self.cache.learn_row(Record { key, ..row });
        }
        if let Some(rows) = rows {
            self.expiry().add_if_live(Record { key: &[], ..row }, rows);
        }
    }

    /// Lays the overlay over the first `page` of `asked`, read at the floor or above, and offers the
    /// result to the cache if there is a `cause`. `read` is a read that starts where `asked` does,
    /// with its rows so far. Gives what is left of that.
    pub(crate) fn take_page(
        &mut self,
        asked: RangeRef<'_>,
        page: ResultRef<'_>,
        cause: Option<Cause>,
        read: Option<(RangeRef<'_>, &mut Rows)>,
    ) -> Option<InlineRange> {
        self.index_writes();
        let expiry = self.expiry();
        let (mut rows, mut live_rows, mut dead_rows) = (SmallVec::<[_; USUAL_ROWS]>::new(), 0, 0);
        let mut last = None;
        for row in lay_over(
            self.overlay.range(asked, self.settings),
            page.records(),
            page.more,
            asked.direction,
        ) {
            last = Some(row.key);
            if expiry.is_dead(&row) {
                dead_rows += 1;
                continue;
            }
            rows.push(row);
            live_rows += usize::from(expiry.is_live(&row));
            if live_rows == asked.limit {
                break;
            }
        }
        let edge = last.filter(|_| page.more || live_rows == asked.limit);
        if let Some(cause) = cause {
            self.cache.learn_range(Learned { asked, cause, rows: &rows, edge, page, dead_rows });
        }
        let (range, answer) = read?;
        let live = rows.iter().filter(|row| expiry.is_live(row));
        live.take(range.limit).for_each(|&row| expiry.add_if_live(row, answer));
        InlineRange::beyond(range, asked.keys, edge, live_rows)
    }
}

fn in_messages(mut records: Records) -> Vec<Records> {
    let next = || (!records.is_empty()).then(|| records.split_front(TARGET_MESSAGE_BYTES));
    std::iter::from_fn(next).collect()
}
