//! Known ranges: what the owner has read or written lately, and can answer without a node. No I/O.
//!
//! A partition has one writer, so all the live rows between two bounds stay known once they are, as
//! long as each write is applied to them. They answer any read inside those bounds, whatever its
//! own bounds, direction and limit, and a delete leaves nothing for a read to step over.
//!
//! A `span` is one such range. The `store_index` finds a store's spans and single rows. All stores
//! of a client share one `budget`, with CLOCK eviction and an `admission` filter. `read_ahead` says
//! what to ask a node for. See journal/known-ranges.md.

mod admission;
mod budget;
mod inline_range;
mod packed_row;
mod read_ahead;
mod span;
mod staged_lookup;
mod store_index;

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tidemark_env::Prefetches;
use tidemark_protocol::{
    Direction, KeyRangeRef, Prefix, RangeRef, Record, ResultRef, Settings, Timestamp,
};

use self::admission::NegativeCacheBudget;
pub(crate) use self::budget::{Budget, Reservation};
pub(crate) use self::inline_range::InlineRange;
use self::inline_range::successor;
use self::read_ahead::rows_ahead;
pub(crate) use self::read_ahead::{Miss, SequenceDetector};
use self::span::Span;
pub(crate) use self::staged_lookup::Step;
use self::staged_lookup::{prefetch_bucket, widen};
use self::store_index::StoreIndex;
use crate::constants::{COSTLY_DEAD_ROWS, MAX_ADMITTED_PAGE_BYTES};
use crate::rows::RowSink;

/// A key or a bound. Most need no allocation.
pub(crate) type Key = SmallVec<[u8; 24]>;

/// Which rows have expired.
#[derive(Clone, Copy)]
pub(crate) struct Expiry {
    pub(crate) settings: Settings,
    /// Stream time, the open transaction included.
    pub(crate) now: Timestamp,
    /// Stream time that no abort can take back.
    pub(crate) settled: Timestamp,
}

impl Expiry {
    pub(crate) fn is_live(self, row: &Record<'_>) -> bool {
        row.value.is_some() && !self.settings.expired(row.timestamp, self.now)
    }

    pub(crate) fn add_if_live(self, row: Record<'_>, rows: &mut impl RowSink) {
        if let Some(value) = row.value.filter(|_| self.is_live(&row)) {
            rows.push(row.key, value);
        }
    }

    /// Whether only a new write can bring its key back.
    pub(crate) fn is_dead(self, row: &Record<'_>) -> bool {
        row.value.is_none() || self.settings.expired(row.timestamp, self.settled)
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

/// One owner's known ranges of one store. Timestamps in it are stream times of writing.
pub(crate) struct StoreCache {
    index: Arc<Mutex<StoreIndex>>,
    budget: Arc<Budget>,
    prefix: Prefix,
    absent_keys: NegativeCacheBudget,
}

impl StoreCache {
    /// A store that `is_empty` is wholly known, until something is evicted.
    pub(crate) fn new(budget: Arc<Budget>, prefix: Prefix, is_empty: bool, seed: u64) -> Self {
        let index = Arc::new(Mutex::new(StoreIndex::new(prefix, seed)));
        budget.register(&index);
        let cache = Self { index, budget, prefix, absent_keys: NegativeCacheBudget::new() };
        if is_empty {
            cache.change(|index| index.insert_span(Span::new(Key::new(), None, [].iter())));
        }
        cache
    }

    /// All access goes through here, so that the budget learns of each change of size.
    fn change<T>(&self, change: impl FnOnce(&mut StoreIndex) -> T) -> T {
        let mut index = self.index.lock();
        let before_bytes = index.size_bytes();
        let outcome = change(&mut index);
        let is_over = self.budget.resize(before_bytes, index.size_bytes());
        drop(index);
        if is_over {
            self.budget.evict();
        }
        outcome
    }

    /// For a store that has had none.
    pub(crate) fn set_prefix(&mut self, prefix: Prefix) {
        self.prefix = prefix;
        self.index.lock().set_prefix(prefix);
    }

    pub(crate) fn prefetch_index(&self, hints: &mut Prefetches) {
        hints.add(&*self.index);
    }

    /// For prefetching.
    pub(crate) fn index(&self) -> MutexGuard<'_, StoreIndex> {
        self.index.lock()
    }

    /// Says whether the key's row or its absence is known. `found` sees the row.
    pub(crate) fn get(&mut self, key: &[u8], found: impl FnOnce(Record<'_>)) -> bool {
        let mut index = self.index.lock();
        if let Some(row) = index.get_row(key) {
            if row.value.is_none() {
                self.absent_keys.earn();
            }
            found(row);
            return true;
        }
        index.span_of(key).map(|span| span.get(key).map(found)).is_some()
    }

    /// Adds to `rows` the first rows of `range`, as far as they are known. Gives what is left.
    pub(crate) fn read(
        &mut self,
        range: RangeRef<'_>,
        expiry: Expiry,
        rows: &mut impl RowSink,
    ) -> Option<Miss> {
        self.change(|index| {
            let rest = index.read(range, expiry, rows)?;
            Some(Miss::plan(rest, index, self.prefix))
        })
    }

    /// Applies a put or a delete, and says whether its key was known to be absent.
    pub(crate) fn write(&mut self, row: Record<'_>, expiry: Expiry) -> bool {
        if !self.budget.fits(row.size_bytes()) {
            self.forget(&mut [row.key]);
            return false;
        }
        self.change(|index| index.write(row, expiry, self.budget.is_scarce()))
    }

    /// Makes `keys` unknown, and whatever lies between two of them in one span.
    pub(crate) fn forget(&mut self, keys: &mut [&[u8]]) {
        keys.sort_unstable();
        self.change(|index| (0..keys.len()).for_each(|first| index.forget(&keys[first..])));
    }

    /// Offers the present row of a key that is not known, or its absence.
    pub(crate) fn learn_row(&mut self, row: Record<'_>) {
        if self.budget.fits(row.size_bytes()) && (row.value.is_some() || self.absent_keys.spend()) {
            self.change(|index| {
                let hash = index.hash(row.key);
                if self.budget.admits(hash) {
                    index.insert_row(hash, row);
                }
            });
        }
    }

    /// Offers the present rows of a range.
    pub(crate) fn learn_range(&mut self, mut learned: Learned<'_>) {
        let (RangeRef { keys, direction, .. }, budget) = (learned.asked, &self.budget);
        self.change(|index| {
            let is_wanted = !budget.is_full()
                || learned.cause == Cause::Sequence
                || learned.dead_rows >= COSTLY_DEAD_ROWS
                || learned.cause != Cause::Overlay && index.touches(keys)
                || learned.cause != Cause::Beyond
                    && budget.admits(index.hash(stem(keys, self.prefix)));
            if !is_wanted || !learned.shorten_for(budget) {
                return;
            }
            let (start, end) = (Key::from_slice(keys.start), keys.end.map(Key::from_slice));
            let (start, end) = match (learned.edge, direction) {
                (None, _) => (start, end),
                (Some(edge), Direction::Forward) => (start, Some(successor(edge))),
                (Some(edge), Direction::Reverse) => (Key::from_slice(edge), end),
            };
            let mut span = Span::new(start, end, direction.arrange(learned.rows.iter()));
            if learned.edge.is_some() {
                span.ahead[direction as usize] =
                    rows_ahead(learned.page.records().count(), learned.rows);
            }
            index.insert_span(span);
        });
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

/// What reads of the same rows have in common, even if their bounds move with time.
fn stem(keys: KeyRangeRef<'_>, prefix: Prefix) -> &[u8] {
    prefix.of_range(keys).unwrap_or_else(|| {
        let Some(end) = keys.end else { return keys.start };
        let shared_bytes = keys.start.iter().zip(end).take_while(|(a, b)| a == b).count();
        // All of a prefix whose end differs only in its last byte.
        if shared_bytes + 1 >= keys.start.len() { keys.start } else { &keys.start[..shared_bytes] }
    })
}

impl Drop for StoreCache {
    fn drop(&mut self) {
        self.change(|index| *index = StoreIndex::new(self.prefix, 0));
    }
}
