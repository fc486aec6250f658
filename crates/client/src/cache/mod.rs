//! Known ranges: what the owner has read or written lately, and can answer without a node. No I/O.
//!
//! A partition has one writer, so all the live rows between two bounds stay known once they are, as
//! long as each write is applied to them. They answer any read inside those bounds, whatever its
//! own bounds, direction and limit, and a delete leaves nothing for a read to step over.
//!
//! A `span` is one such range, in a `slotted_page`, and a `single_row` is one key. Answers share their bytes.
//! The `store_index` finds both by their `hashes`. All stores
//! of a client share one `budget`, with CLOCK eviction and an `admission` filter. `read_ahead` says
//! what to ask a node for. See journal/known-ranges.md.

mod admission;
mod budget;
mod hashes;
mod inline_range;
mod read_ahead;
mod single_row;
mod slotted_page;
mod span;
mod store_index;

use std::sync::Arc;

use smallvec::SmallVec;
use tidemark_env::prefetch;
use tidemark_protocol::{
    Direction, KeyRangeRef, Prefix, RangeRef, Record, ResultRef, Settings, Timestamp,
};

use self::admission::NegativeCacheBudget;
pub(crate) use self::budget::{Budget, Reservation, Swept};
pub(crate) use self::hashes::{Hashes, KeyHasher};
pub(crate) use self::inline_range::InlineRange;
use self::inline_range::successor;
use self::read_ahead::rows_ahead;
pub(crate) use self::read_ahead::{Miss, SequenceDetector};
use self::span::Span;
use self::store_index::{Known, StoreIndex, likely_entry};
use crate::constants::{COSTLY_DEAD_ROWS, MAX_ADMITTED_PAGE_BYTES};
use crate::rows::RowSink;

/// A key or a bound. Most need no allocation.
pub(crate) type Key = SmallVec<[u8; 24]>;

/// Which rows have expired.
#[derive(Clone, Copy)]
pub(crate) struct Expiry<'a> {
    pub(crate) settings: &'a Settings,
    /// Stream time, the open transaction included.
    pub(crate) now: Timestamp,
    /// Stream time that no abort can take back.
    pub(crate) settled: Timestamp,
}

impl Expiry<'_> {
    /// Whether the row of `key` that was `written` then has expired.
    #[inline]
    pub(crate) fn hides(&self, key: &[u8], written: Timestamp) -> bool {
        self.settings.expired(key, written, self.now)
    }

    /// Whether it has even if the open transaction aborts.
    #[inline]
    pub(crate) fn hides_for_good(&self, key: &[u8], written: Timestamp) -> bool {
        self.settings.expired(key, written, self.settled)
    }

    /// The same, for a row of whatever key.
    #[inline]
    pub(crate) fn hides_all_for_good(&self, written: Timestamp) -> bool {
        self.settings.all_expired(written, self.settled)
    }

    #[inline]
    pub(crate) fn is_live(&self, row: &Record<'_>) -> bool {
        row.value.is_some() && !self.hides(row.key, row.timestamp)
    }

    /// As the answer to a get, which has no key.
    pub(crate) fn add_value_if_live(&self, row: Record<'_>, rows: &mut impl RowSink) {
        if let Some(value) = row.value.filter(|_| self.is_live(&row)) {
            rows.push(&[], value);
        }
    }

    pub(crate) fn add_if_live(&self, row: Record<'_>, rows: &mut impl RowSink) {
        if let Some(value) = row.value.filter(|_| self.is_live(&row)) {
            rows.push(row.key, value);
        }
    }

    /// Whether only a new write can bring its key back.
    pub(crate) fn is_dead(&self, row: &Record<'_>) -> bool {
        row.value.is_none() || self.hides_for_good(row.key, row.timestamp)
    }
}

/// Why a range was asked for. It decides whether a full cache takes the answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cause {
    /// The task read it. Taken if it extends a span, was costly to find, or was offered lately.
    Read,
    /// The same, but the overlay alone has answered it, so extending a span is no reason.
    Overlay,
    /// See [`Miss::beyond`]. Taken if it extends a span.
    Beyond,
    /// See [`SequenceDetector`]. Always taken.
    Sequence,
}

/// A node's page with the overlay laid over it.
pub(crate) struct Learned<'a> {
    pub(crate) asked: RangeRef<'a>,
    /// The hash of its prefix.
    pub(crate) prefix: Option<u32>,
    pub(crate) cause: Cause,
    /// In the order asked for. None [is dead](Expiry::is_dead).
    pub(crate) rows: &'a [Record<'a>],
    /// The last key that is known, unless all of `asked` is.
    pub(crate) edge: Option<&'a [u8]>,
    /// What the node sent.
    pub(crate) page: ResultRef<'a>,
    /// How many deletes were stepped over.
    pub(crate) dead_rows: usize,
}

/// What a read or a write is going to touch of its span.
#[derive(Clone, Copy)]
pub(crate) enum Access {
    /// A read from the start of a prefix.
    Slots,
    Search,
    /// Of this many bytes.
    Write(u32),
}

/// One owner's known ranges of one store. Timestamps in it are stream times of writing.
///
/// It may take the budget over its capacity. Whoever changes it calls [`Budget::evict`] afterwards.
pub(crate) struct StoreCache {
    index: StoreIndex,
    budget: Arc<Budget>,
    absent_keys: NegativeCacheBudget,
}

impl StoreCache {
    /// A store that `is_empty` is wholly known, until something is evicted.
    pub(crate) fn new(budget: Arc<Budget>, hasher: KeyHasher, is_empty: bool) -> Self {
        let index = StoreIndex::new(hasher);
        let mut cache = Self { index, budget, absent_keys: NegativeCacheBudget::new() };
        if is_empty && cache.budget.fits(0) {
            let all = Span::new(KeyRangeRef { start: &[], end: None }, std::iter::empty());
            cache.change(|index, _| index.insert_span(all));
        }
        cache
    }

    /// All changes go through here, so that the budget learns of each change of size.
    #[inline]
    fn change<T>(&mut self, change: impl FnOnce(&mut StoreIndex, &Budget) -> T) -> T {
        let before_bytes = self.index.size_bytes();
        let outcome = change(&mut self.index, &self.budget);
        self.budget.resize(before_bytes, self.index.size_bytes());
        outcome
    }

    pub(crate) fn hasher(&self) -> KeyHasher {
        self.index.hasher
    }

    /// For a store that has had none. All its spans were ordered, with a filter that lets every key pass, and stay so.
    pub(crate) fn set_prefix(&mut self, prefix: Prefix) {
        assert_eq!(
            self.hasher().prefix,
            Prefix::NONE.into(),
            "spans would be lost in the hash table"
        );
        self.index.hasher.prefix = prefix.into();
    }

    /// See [`Swept::sweep`].
    pub(crate) fn sweep(&mut self, wanted_bytes: usize) -> Option<bool> {
        self.change(|index, _| (index.size_bytes() > 0).then(|| index.sweep(wanted_bytes)))
    }

    /// The first of two steps that prefetch for a single `key` if there is one, and for the span of its `prefix`.
    #[inline]
    pub(crate) fn prefetch_buckets(&self, key: Option<u32>, prefix: Option<u32>) {
        key.and_then(|key| likely_entry(&self.index.rows, key)).into_iter().for_each(prefetch);
        prefix
            .and_then(|prefix| likely_entry(&self.index.by_prefix, prefix))
            .into_iter()
            .for_each(prefetch);
    }

    /// The second. Says whether a read is likely to be answered, or a write to be applied.
    pub(crate) fn prefetch_entries(
        &self,
        key: Option<u32>,
        prefix: Option<u32>,
        access: Access,
    ) -> bool {
        let single = key.and_then(|key| likely_entry(&self.index.rows, key));
        let span = prefix.and_then(|prefix| likely_entry(&self.index.by_prefix, prefix));
        let is_write = matches!(access, Access::Write(_));
        single.inspect(|single| single.prefetch(is_write));
        span.inspect(|span| match access {
            Access::Slots => span.page.prefetch_slots(),
            Access::Search => span.page.prefetch_for_search(),
            Access::Write(size_bytes) => span.page.prefetch_for_write(size_bytes as usize),
        });
        single.is_some() || span.is_some() || is_write && self.index.may_be_ordered(prefix)
    }

    /// Prefetches what decides whether an answer with this hash is taken.
    pub(crate) fn prefetch_admission(&self, hash: u32) {
        self.budget.doorkeeper.prefetch(hash);
    }

    /// False if a write of a key with these hashes would change nothing.
    pub(crate) fn may_know(&self, hashes: Hashes) -> bool {
        likely_entry(&self.index.rows, hashes.key).is_some()
            || self.index.may_have_span(hashes.prefix)
    }

    /// Says whether the key's value or its absence is known, and adds the value to `rows`.
    pub(crate) fn get(
        &mut self,
        key: &[u8],
        hashes: Hashes,
        expiry: Expiry<'_>,
        rows: &mut impl RowSink,
    ) -> bool {
        if let Some(single) = self.index.row_of(key, hashes.key) {
            if single.row().value.is_none() {
                self.absent_keys.earn();
            }
            single.read(expiry, rows);
            return true;
        }
        self.index.span_of(key, hashes.prefix).map(|span| span.get(key, expiry, rows)).is_some()
    }

    /// Adds to `rows` the first rows of `range`, as far as they are known. Gives what is left.
    pub(crate) fn read(
        &mut self,
        range: RangeRef<'_>,
        prefix: Option<u32>,
        expiry: Expiry<'_>,
        rows: &mut impl RowSink,
    ) -> Option<Miss> {
        if !self.index.may_have_span(prefix) {
            return Some(Miss::whole(range, &self.index));
        }
        let rest = match self.change(|index, _| index.read(range, prefix, expiry, rows)) {
            Known::All => return None,
            Known::Until(rest) => rest,
            Known::Nothing => range.into(),
        };
        Some(Miss::plan(range, rest, &self.index))
    }

    /// Applies a put or a delete, and says whether its key was known to be absent.
    pub(crate) fn write(&mut self, row: Record<'_>, hashes: Hashes, expiry: Expiry<'_>) -> bool {
        if !self.budget.fits(row.size_bytes()) {
            self.forget(&mut [row.key]);
            return false;
        }
        self.change(|index, budget| index.write(row, hashes, expiry, budget.is_scarce()))
    }

    /// Makes `keys` unknown, and whatever lies between two of them in one span.
    pub(crate) fn forget(&mut self, keys: &mut [&[u8]]) {
        keys.sort_unstable();
        self.change(|index, _| (0..keys.len()).for_each(|first| index.forget(&keys[first..])));
    }

    /// Offers the present row of a key that is not known, or its absence. `hash` is the key's.
    pub(crate) fn learn_row(&mut self, row: Record<'_>, hash: u32) {
        if self.budget.fits(row.size_bytes())
            && (row.value.is_some() || self.absent_keys.spend())
            && self.budget.admits(hash)
        {
            self.change(|index, _| index.insert_row(hash, row));
        }
    }

    /// Offers the present rows of a range.
    pub(crate) fn learn_range(&mut self, mut learned: Learned<'_>) {
        let (RangeRef { keys, direction, .. }, Self { index, budget, .. }) =
            (learned.asked, &*self);
        let is_wanted = !budget.is_full()
            || learned.cause == Cause::Sequence
            || learned.dead_rows >= COSTLY_DEAD_ROWS
            || learned.cause != Cause::Overlay && index.touches(keys, learned.prefix)
            || learned.cause != Cause::Beyond
                && budget.admits(learned.prefix.unwrap_or_else(|| index.hasher.hash(stem(keys))));
        if !is_wanted || !learned.shorten_for(budget) {
            return;
        }
        let above;
        let known = match (learned.edge, direction) {
            (None, _) => keys,
            (Some(edge), Direction::Forward) => {
                above = successor(edge);
                KeyRangeRef { end: Some(&above), ..keys }
            }
            (Some(start), Direction::Reverse) => KeyRangeRef { start, ..keys },
        };
        let mut span = Span::new(known, direction.arrange(learned.rows.iter().copied()));
        if learned.edge.is_some() {
            span.ahead[direction as usize] =
                rows_ahead(learned.page.records().count(), learned.rows);
        }
        self.change(|index, _| index.insert_span(span));
    }
}

impl Learned<'_> {
    /// Leaves out the rows that `budget` has no room for, and says whether anything is left. A
    /// long page costs a small part of a round trip for each row, so it is not worth much room.
    fn shorten_for(&mut self, budget: &Budget) -> bool {
        let mut size_bytes = 0;
        let is_too_much = |row: &Record<'_>| {
            let is_long = size_bytes >= MAX_ADMITTED_PAGE_BYTES && budget.is_full();
            size_bytes += row.size_bytes();
            is_long || !budget.fits(size_bytes)
        };
        let Some(count) = self.rows.iter().position(is_too_much) else { return budget.fits(0) };
        self.rows = &self.rows[..count];
        self.edge = self.rows.last().map(|row| row.key);
        count > 0
    }
}

/// What reads of the same rows have in common, even if their bounds move with time, where that is no prefix.
fn stem(keys: KeyRangeRef<'_>) -> &[u8] {
    let Some(end) = keys.end else { return keys.start };
    let shared_bytes = keys.start.iter().zip(end).take_while(|(a, b)| a == b).count();
    // All of a prefix whose end differs only in its last byte.
    if shared_bytes + 1 >= keys.start.len() { keys.start } else { &keys.start[..shared_bytes] }
}

impl Drop for StoreCache {
    fn drop(&mut self) {
        self.budget.resize(self.index.size_bytes(), 0);
    }
}
