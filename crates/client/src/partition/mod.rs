//! What the owner knows of one store. No I/O.
//!
//! A write is packed once, into the `overlay`, where the `index` finds it, and is applied to the
//! known ranges of the [`cache`](crate::cache). Once the log confirms it, the `tail` has the same bytes
//! for the primary. When they are below the floor they leave both.
//!
//! A write is only appended at first. It reaches the index, the cache and the filter at the next read, or once
//! there are many, so that `staging` can overlap their cache misses.
//!
//! A read of known ranges needs nothing else. Any other lays the overlay over a node's answer, or over
//! nothing if the `file_bounds` show that a node would have no rows. The `key_filter` shows that for most absent keys.

mod file_bounds;
mod index;
mod key_filter;
mod overlay;
mod pending_snapshots;
mod staging;
mod tail;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use smallvec::SmallVec;
use tidemark_protocol::{
    Direction, Invalid, Offset, Prefix, QueryRef, RangeRef, Record, Records, ResultRef, Settings,
    SnapshotId, TARGET_MESSAGE_BYTES, Timestamp, lay_over, wire,
};

use self::file_bounds::FileBounds;
use self::key_filter::KeyFilter;
pub(crate) use self::key_filter::LoadStep;
use self::overlay::Overlay;
use self::pending_snapshots::PendingSnapshots;
pub(crate) use self::staging::{Staged, stage, stage_answers};
pub use self::tail::Offsets;
use self::tail::Tail;
pub(crate) use self::tail::{Action, Outgoing};
use crate::cache::{
    Budget, Cause, Hashes, InlineRange, KeyHasher, Learned, Miss, SequenceDetector, StoreCache,
};
use crate::constants::MAX_QUICK_ROWS;
use crate::rows::{RowCount, RowSink, USUAL_ROWS};
use crate::{Error, Rows};

pub(crate) struct Partition {
    pub(crate) overlay: Overlay,
    pub(crate) tail: Tail,
    pub(crate) sequence: SequenceDetector,
    pub(crate) filter: KeyFilter,
    pub(crate) cache: StoreCache,
    /// At the floor or above.
    file_bounds: Option<FileBounds>,
    settings: Settings,
    /// The store has declared no prefix, and has yet to write enough for a guess.
    needs_prefix: bool,
}

/// A query with its hashes. It is good only until the next write or commit.
#[derive(Clone, Copy)]
pub(crate) struct Lookup<'a> {
    pub(crate) query: QueryRef<'a>,
    /// A range has only that of its prefix.
    hashes: Hashes,
}

impl Lookup<'_> {
    fn key_hash(&self) -> Option<u32> {
        matches!(self.query, QueryRef::Get(..)).then_some(self.hashes.key)
    }
}

impl Partition {
    /// For a store that was opened at offset `durable` and stream time `time`, after its `last_snapshot`.
    pub(crate) fn new(
        settings: Settings,
        (durable, time, last_snapshot): (Offset, Timestamp, Option<SnapshotId>),
        budget: Arc<Budget>,
        seed: u64,
    ) -> Self {
        let mut tail = Tail::new(durable);
        tail.snapshots = PendingSnapshots::after(last_snapshot);
        Self {
            overlay: Overlay::new(time),
            tail,
            sequence: SequenceDetector::default(),
            filter: KeyFilter::new(budget.clone()),
            cache: StoreCache::new(
                budget,
                KeyHasher::new(settings.range_prefix(), seed),
                durable == Offset::ZERO,
            ),
            file_bounds: None,
            needs_prefix: settings.prefix == Prefix::NONE,
            settings,
        }
    }

    /// Adds a record to the open transaction, and gives the size of the batch that it joined.
    pub(crate) fn write(&mut self, record: Record<'_>) -> Result<usize, Invalid> {
        let hashes = self.cache.hasher().of_key(record.key);
        let batch_bytes = self.overlay.write(record, hashes, self.filter.hash_to_add(record))?;
        if self.overlay.has_many_unindexed() {
            self.index_writes();
        }
        Ok(batch_bytes)
    }

    /// Puts the open transaction, all sealed, beyond the reach of an abort.
    pub(crate) fn settle(&mut self) {
        self.overlay.settle();
        if !self.needs_prefix {
            return;
        }
        self.index_writes();
        if let Some(prefix) = self.overlay.index.guess_prefix(&self.overlay.batches) {
            self.needs_prefix = false;
            self.cache.set_prefix(prefix);
            self.overlay.index.rehash(self.cache.hasher(), &self.overlay.batches);
        }
    }

    /// Discards the open transaction. Rows that it added are deleted, which leaves their ranges whole.
    /// What other keys were before is not kept, so they are read again.
    pub(crate) fn abort(&mut self) {
        self.overlay.seal();
        self.index_writes();
        let (expiry, mut changed) = (self.overlay.expiry(&self.settings), Vec::new());
        for (key, was_absent) in self.overlay.open_keys() {
            if was_absent {
                let delete = Record { key, value: None, timestamp: Timestamp::ZERO };
                self.cache.write(delete, self.cache.hasher().of_key(key), expiry);
            } else {
                changed.push(key);
            }
        }
        self.cache.forget(&mut changed);
        self.overlay.abort();
    }

    /// Applies the latest writes to the overlay's index, the cache and the filter. Every read begins with this.
    #[inline]
    fn index_writes(&mut self) {
        if !self.overlay.unindexed.is_empty() {
            self.index_some_writes();
        }
    }

    fn index_some_writes(&mut self) {
        if self.overlay.unindexed.len() > 1 {
            staging::prefetch_written_buckets(self);
            staging::prefetch_written_entries(self);
        }
        self.apply_writes();
    }

    fn apply_writes(&mut self) {
        let expiry = self.overlay.expiry(&self.settings);
        self.overlay.index_writes(|it, batches| {
            self.filter.add(it.filter_hash);
            self.cache.may_know(it.hashes)
                && self.cache.write(batches.row(it.handle), it.hashes, expiry)
        });
    }

    /// Forgets `records` or more of those below the floor, and says whether any are left.
    pub(crate) fn trim(&mut self, records: usize) -> bool {
        self.index_writes();
        self.overlay.trim(records)
    }

    /// Takes in the committed records up to `end`, read back from the log.
    pub(crate) fn replay(&mut self, end: Offset, records: Records) -> Result<(), Error> {
        let batches = in_messages(records);
        self.tail.replay(end, batches.clone())?;
        self.index_writes();
        for batch in &batches {
            let expiry = self.overlay.expiry(&self.settings);
            self.overlay.replay(batch, |row| {
                let hashes = self.cache.hasher().of_key(row.key);
                self.filter.add(self.filter.hash_to_add(row));
                self.cache.write(row, hashes, expiry);
                hashes
            });
        }
        Ok(())
    }

    /// As [`Partition::replay`], for a tail that streams. No read can be answered after this.
    pub(crate) fn stream(&mut self, end: Offset, records: Records) -> Result<(), Error> {
        self.tail.replay(end, in_messages(records))
    }

    /// Takes in the primary's report, and says whether that leaves more to [`Partition::trim`].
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

    #[inline]
    pub(crate) fn lookup<'a>(&self, query: QueryRef<'a>) -> Lookup<'a> {
        let hashes = match query {
            QueryRef::Get(_, key) => self.cache.hasher().of_key(key),
            QueryRef::Range(_, it) => {
                Hashes { key: 0, prefix: self.cache.hasher().of_range(it.keys) }
            }
        };
        Lookup { query, hashes }
    }

    /// Adds to `rows` a get's value or a range's first rows, as far as that needs no node. Gives what is left.
    #[inline]
    pub(crate) fn read(&mut self, lookup: &Lookup<'_>, rows: &mut Rows) -> Option<Miss> {
        let miss = self.read_known(lookup, rows)?;
        let QueryRef::Range(_, range) = lookup.query else { return Some(miss) };
        let rest = miss.rest(range);
        let Some(part) = self.part_in_overlay(rest, lookup.hashes.prefix) else {
            return Some(miss);
        };
        let nothing = ResultRef { query: 0, rows: &[], more: false };
        self.take_page(part.as_ref(), nothing, Some(Cause::Overlay), Some((rest, rows)));
        if let Some(beyond) =
            miss.beyond.as_deref().filter(|it| self.is_in_no_file(InlineRange::as_ref(it)))
        {
            self.take_page(beyond.as_ref(), nothing, Some(Cause::Beyond), None);
        }
        None
    }

    /// What [`Partition::read`] would leave now.
    pub(crate) fn miss(&mut self, lookup: &Lookup<'_>) -> Option<Miss> {
        let miss = self.read_known(lookup, &mut RowCount::default())?;
        let QueryRef::Range(_, range) = lookup.query else { return Some(miss) };
        self.part_in_overlay(miss.rest(range), lookup.hashes.prefix).is_none().then_some(miss)
    }

    #[inline]
    fn read_known(&mut self, lookup: &Lookup<'_>, rows: &mut impl RowSink) -> Option<Miss> {
        self.index_writes();
        match lookup.query {
            QueryRef::Get(_, key) => (!self.get(key, lookup.hashes, rows)).then(Miss::default),
            QueryRef::Range(_, range) if range.is_empty() => None,
            QueryRef::Range(_, range) => self.cache.read(
                range,
                lookup.hashes.prefix,
                self.overlay.expiry(&self.settings),
                rows,
            ),
        }
    }

    /// Says whether the key's value or its absence is known.
    fn get(&mut self, key: &[u8], hashes: Hashes, rows: &mut impl RowSink) -> bool {
        let expiry = self.overlay.expiry(&self.settings);
        if self.cache.get(key, hashes, expiry, rows) {
            return true;
        }
        if let Some(row) = self.overlay.get(key, hashes) {
            self.cache.learn_row(row, hashes.key);
            expiry.add_value_if_live(row, rows);
            return true;
        }
        self.file_bounds.as_ref().is_some_and(|bounds| bounds.exclude(key, None, expiry))
            || self.filter.excludes(key, expiry)
    }

    /// Whether the overlay has a record of `key`.
    pub(crate) fn has_written(&mut self, key: &[u8]) -> bool {
        self.index_writes();
        self.overlay.get(key, self.cache.hasher().of_key(key)).is_some()
    }

    fn is_in_no_file(&self, RangeRef { keys, .. }: RangeRef<'_>) -> bool {
        self.file_bounds.as_ref().is_some_and(|it| {
            it.exclude(keys.start, Some(keys), self.overlay.expiry(&self.settings))
        })
    }

    /// The part of `range` that no file has, if its whole answer lies there.
    fn part_in_overlay(&mut self, range: RangeRef<'_>, prefix: Option<u32>) -> Option<InlineRange> {
        if self.is_in_no_file(range) {
            return Some(range.into());
        }
        let may_stop_early = range.direction == Direction::Reverse && range.limit <= MAX_QUICK_ROWS;
        if !may_stop_early || prefix.is_some_and(|it| self.overlay.index.has_fewer(it, range.limit))
        {
            return None;
        }
        let expiry = self.overlay.expiry(&self.settings);
        let start = self.file_bounds.as_ref()?.first_excluded(range.keys, expiry)?;
        let part = InlineRange { start, ..range.into() };
        let prefix = self.cache.hasher().of_range(part.as_ref().keys);
        let rows = self.overlay.range(part.as_ref(), prefix, &self.settings);
        rows.filter(|row| expiry.is_live(row)).nth(range.limit - 1).is_some().then_some(part)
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
            self.cache.learn_row(Record { key, ..row }, self.cache.hasher().of_key(key).key);
        }
        if let Some(rows) = rows {
            self.overlay.expiry(&self.settings).add_value_if_live(Record { key, ..row }, rows);
        }
    }

    /// Lays the overlay over the first `page` of `asked`, read at the floor or above, and offers the
    /// result to the cache if there is a `cause`. `read` is a read that starts where `asked` does,
    /// with its rows so far. Gives what is left of that.
    pub(crate) fn take_page<'a>(
        &'a mut self,
        asked: RangeRef<'_>,
        page: ResultRef<'a>,
        cause: Option<Cause>,
        read: Option<(RangeRef<'_>, &mut Rows)>,
    ) -> Option<InlineRange> {
        self.index_writes();
        let expiry = self.overlay.expiry(&self.settings);
        let (mut rows, mut live_rows, mut dead_rows) = (SmallVec::<[_; USUAL_ROWS]>::new(), 0, 0);
        let (mut last, prefix) = (None, self.cache.hasher().of_range(asked.keys));
        let wants_more = |row: Record<'a>| {
            last = Some(row.key);
            if expiry.is_dead(&row) {
                dead_rows += 1;
            } else {
                rows.push(row);
                live_rows += usize::from(expiry.is_live(&row));
            }
            live_rows < asked.limit
        };
        if self.overlay.may_have(prefix) {
            let newer = self.overlay.range(asked, prefix, &self.settings);
            lay_over(newer, page.records(), page.more, asked.direction).all(wants_more);
        } else {
            page.records().all(wants_more);
        }
        let edge = last.filter(|_| page.more || live_rows == asked.limit);
        if let Some(cause) = cause {
            self.cache.learn_range(Learned {
                asked,
                prefix,
                cause,
                rows: &rows,
                edge,
                page,
                dead_rows,
            });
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
