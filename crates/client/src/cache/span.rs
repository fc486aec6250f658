//! A known range: two bounds, and all the live rows between them, as a slotted page.

use std::cmp::Ordering;

use tidemark_env::{Prefetches, prefetch};
use tidemark_protocol::{Direction, KeyRangeRef, RangeRef, Record, compare_keys};

use super::budget::Credit;
use super::inline_range::successor;
use super::{Expiry, Key, packed_row};
use crate::constants::{MAX_RING_SLACK_ROWS, MAX_SPAN_BYTES, SEARCHED_PARTS, WARMED_SPAN_BYTES};
use crate::rows::RowSink;

/// What a span takes beside its rows: itself, its share of its table, and its allocations' headers.
const OVERHEAD_BYTES: usize = size_of::<Span>() * 3 / 2 + 32;
const NO_READ: u16 = u16::MAX;

pub(super) struct Span {
    pub(super) start: Key,
    /// Exclusive. `None`: to the last key.
    pub(super) end: Option<Key>,
    /// Packed rows in any order, with dead ones among them.
    heap: Vec<u8>,
    /// Where each row starts in the heap, in key order.
    slots: Vec<u32>,
    live_bytes: u32,
    /// For each [`Direction`], how many more rows to ask for when a read runs off that side.
    pub(super) ahead: [u16; 2],
    /// How many of its lowest rows no read has reached since it was last packed.
    unread: u16,
    pub(super) credit: Credit,
}

impl Span {
    /// `rows` are ascending.
    pub(super) fn new<'a>(
        start: Key,
        end: Option<Key>,
        rows: impl Iterator<Item = &'a Record<'a>> + Clone,
    ) -> Self {
        let mut span = Self::pack(start, end, rows.copied(), 0);
        span.credit = Credit::new(span.size_bytes());
        span
    }

    /// Leaves room for `more_bytes`, and for an eighth more than all that.
    fn pack<'a>(
        start: Key,
        end: Option<Key>,
        rows: impl Iterator<Item = Record<'a>> + Clone,
        more_bytes: usize,
    ) -> Self {
        let add = |(count, bytes), row| (count + 1, bytes + packed_row::size_bytes(&row));
        let (count, live_bytes) = rows.clone().fold((0, 0), add);
        let room_bytes = live_bytes + more_bytes;
        let mut heap = Vec::with_capacity(room_bytes + room_bytes.min(MAX_SPAN_BYTES) / 8);
        let mut slots = Vec::with_capacity(count + count / 8 + 2);
        for row in rows {
            slots.push(heap.len() as u32);
            packed_row::append(&mut heap, &row);
        }
        let (live_bytes, credit) = (live_bytes as u32, Credit::default());
        Self { start, end, heap, slots, live_bytes, ahead: [0; 2], unread: NO_READ, credit }
    }

    pub(super) fn size_bytes(&self) -> usize {
        let spilled = |key: &Key| if key.spilled() { 2 * key.len() } else { 0 };
        let bounds_bytes = spilled(&self.start) + self.end.as_ref().map_or(0, spilled);
        OVERHEAD_BYTES + bounds_bytes + self.heap.capacity() + 4 * self.slots.capacity()
    }

    pub(super) fn keys(&self) -> KeyRangeRef<'_> {
        KeyRangeRef { start: &self.start, end: self.end.as_deref() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub(super) fn contains(&self, key: &[u8]) -> bool {
        compare_keys(&self.start, key).is_le() && self.ends_above(key)
    }

    pub(super) fn ends_above(&self, key: &[u8]) -> bool {
        self.end.as_ref().is_none_or(|end| compare_keys(key, end).is_lt())
    }

    /// Whether it goes on at least up to `end`.
    pub(super) fn reaches(&self, end: Option<&[u8]>) -> bool {
        self.end.as_ref().is_none_or(|own| end.is_some_and(|end| compare_keys(end, own).is_le()))
    }

    /// Whether it has the keys just below `end`.
    pub(super) fn is_just_below(&self, end: Option<&[u8]>) -> bool {
        end.is_none_or(|end| compare_keys(&self.start, end).is_lt()) && self.reaches(end)
    }

    /// Whether it overlaps these bounds, or borders on them.
    pub(super) fn touches(&self, start: &[u8], end: Option<&[u8]>) -> bool {
        end.is_none_or(|end| *self.start <= *end) && self.reaches(Some(start))
    }

    fn row(&self, slot: u32) -> Record<'_> {
        packed_row::first(&self.heap[slot as usize..])
    }

    fn rows(&self, indexes: std::ops::Range<usize>) -> impl Iterator<Item = Record<'_>> + Clone {
        self.slots[indexes].iter().map(|&slot| self.row(slot))
    }

    /// Keys mostly arrive in order, so the last row is tried first. Each step of a binary search in a
    /// large span would wait for memory, so it first narrows down among rows that are prefetched together.
    fn search(&self, key: &[u8]) -> Result<usize, usize> {
        let order = |&slot: &u32| -> Ordering { compare_keys(self.row(slot).key, key) };
        if self.slots.last().is_none_or(|last| order(last).is_lt()) {
            return Err(self.slots.len());
        }
        let (mut first, mut slots) = (0, &self.slots[..]);
        while self.heap.len() > WARMED_SPAN_BYTES && slots.len() > 2 {
            let step = slots.len().div_ceil(SEARCHED_PARTS);
            let lasts = || slots.chunks(step).map(|part| &part[part.len() - 1]);
            lasts().for_each(|&slot| {
                prefetch(&self.heap[slot as usize + packed_row::HEADER_BYTES - 1])
            });
            if step == 1 {
                break;
            }
            let (mut low, mut high) = (0, slots.len().div_ceil(step) - 1);
            while low < high {
                let middle = low.midpoint(high);
                match order(&slots[middle * step + step - 1]).is_lt() {
                    true => low = middle + 1,
                    false => high = middle,
                }
            }
            (first, slots) =
                (first + low * step, &slots[low * step..slots.len().min((low + 1) * step)]);
        }
        slots.binary_search_by(order).map(|index| first + index).map_err(|index| first + index)
    }

    fn rows_below(&self, key: &[u8]) -> usize {
        if compare_keys(key, &self.start).is_le() {
            0
        } else {
            self.search(key).unwrap_or_else(|index| index)
        }
    }

    fn note_read(&mut self, lowest: usize, returned_bytes: usize) {
        self.unread = self.unread.min(lowest.min(NO_READ as usize - 1) as u16);
        self.credit.earn(returned_bytes, self.size_bytes());
    }

    /// Prefetches its slots, and the rows too if it `is_read`. A write mostly appends.
    pub(super) fn prefetch(&self, is_read: bool, hints: &mut Prefetches) {
        self.slots.last().inspect(|last| hints.add(*last));
        if is_read && self.heap.len() <= WARMED_SPAN_BYTES {
            hints.add(&self.heap[..]);
        }
    }

    /// Prefetches the key that a write compares first. Its slots have been prefetched.
    pub(super) fn prefetch_last_row(&self, hints: &mut Prefetches) {
        self.slots.last().inspect(|&&last| hints.add(&self.heap[last as usize]));
    }

    /// The row of a key that it contains.
    pub(super) fn get(&mut self, key: &[u8]) -> Option<Record<'_>> {
        let found = self.search(key);
        let row_bytes = found.map_or(0, |index| self.row(self.slots[index]).size_bytes());
        self.note_read(found.unwrap_or_else(|index| index), row_bytes);
        found.ok().map(|index| self.row(self.slots[index]))
    }

    /// Adds its live rows of `range` to `rows`, and says whether that is the end of the read.
    pub(super) fn read(
        &mut self,
        range: RangeRef<'_>,
        expiry: Expiry,
        rows: &mut impl RowSink,
    ) -> bool {
        if self.heap.len() <= WARMED_SPAN_BYTES {
            prefetch(&self.heap[..]);
        }
        let (start, end) = (range.keys.start, range.keys.end);
        let is_own_end = |end: &&[u8]| self.end.as_ref().is_some_and(|own| **own <= **end);
        let high =
            end.filter(|end| !is_own_end(end)).map_or(self.slots.len(), |it| self.rows_below(it));
        let low = self.rows_below(start).min(high);
        let (before, mut passed, mut size_bytes, mut has_dead_rows) = (rows.count(), 0, 0, false);
        let found =
            range.direction.arrange(self.slots[low..high].iter()).map(|&slot| self.row(slot));
        let live = found.filter(|row| {
            let is_live = expiry.is_live(row);
            passed += 1;
            has_dead_rows |= !is_live && expiry.is_dead(row);
            is_live
        });
        for (key, value) in live.filter_map(|row| Some((row.key, row.value?))).take(range.limit) {
            size_bytes += key.len() + value.len();
            rows.push(key, value);
        }
        let lowest = if range.direction == Direction::Forward { low } else { high - passed };
        self.note_read(lowest, size_bytes);
        if has_dead_rows {
            self.remove_dead_rows(lowest..lowest + passed, expiry);
        }
        rows.count() - before == range.limit
            || match range.direction {
                Direction::Forward => self.reaches(end),
                Direction::Reverse => *self.start <= *start,
            }
    }

    fn remove_dead_rows(&mut self, indexes: std::ops::Range<usize>, expiry: Expiry) {
        let Self { slots, heap, live_bytes, .. } = self;
        let dead = slots.extract_if(indexes, |&mut slot| {
            let row = packed_row::first(&heap[slot as usize..]);
            let is_dead = expiry.is_dead(&row);
            *live_bytes -= if is_dead { packed_row::size_bytes(&row) as u32 } else { 0 };
            is_dead
        });
        if dead.count() > 0 {
            self.unread = 0;
            self.shrink_if_sparse();
        }
    }

    /// Applies a put or a delete of a key that it contains, and says whether it had no row of that.
    pub(super) fn write(&mut self, row: &Record<'_>, expiry: Expiry, is_scarce: bool) -> bool {
        // A large span is about to be packed again, which need not keep what has expired.
        let is_full = self.heap.len() + packed_row::size_bytes(row) > self.heap.capacity();
        if is_full && self.heap.len() > WARMED_SPAN_BYTES && expiry.settings.retention_ms > 0 {
            self.remove_dead_rows(0..self.slots.len(), expiry);
        }
        let found = self.search(row.key);
        if let Ok(index) = found {
            let old = &mut self.heap[self.slots[index] as usize..];
            if row.value.is_some() && packed_row::overwrite(old, row) {
                return false;
            }
            self.live_bytes -= packed_row::size_bytes(&packed_row::first(old)) as u32;
            self.slots.remove(index);
        }
        match row.value {
            Some(_) => self.insert(found.unwrap_or_else(|index| index), row, is_scarce),
            None => self.shrink_if_sparse(),
        }
        found.is_err()
    }

    /// A time series gains rows at its top while reads move away from its bottom. So if memory
    /// `is_scarce`, an append makes its room by raising the start past the rows that no read reaches.
    fn insert(&mut self, mut index: usize, row: &Record<'_>, is_scarce: bool) {
        let size_bytes = packed_row::size_bytes(row);
        if self.heap.len() + size_bytes > self.heap.capacity() {
            let may_drop = is_scarce && index == self.slots.len() && self.unread != NO_READ;
            let dropped = if may_drop { index.min(self.unread.into()) } else { 0 };
            if (1..=MAX_RING_SLACK_ROWS).contains(&dropped) && self.replace_lowest(row) {
                return;
            }
            self.repack(dropped, size_bytes);
            index -= dropped;
        }
        self.slots.insert(index, self.heap.len() as u32);
        packed_row::append(&mut self.heap, row);
        self.live_bytes += size_bytes as u32;
    }

    /// Appends `row` in the place of its lowest, as in a ring buffer, if they are of one size.
    fn replace_lowest(&mut self, row: &Record<'_>) -> bool {
        let (slot, lowest) = (self.slots[0], self.row(self.slots[0]));
        if packed_row::size_bytes(&lowest) != packed_row::size_bytes(row) {
            return false;
        }
        (self.start, self.unread) = (successor(lowest.key), NO_READ);
        packed_row::replace(&mut self.heap[slot as usize..], row);
        self.slots.rotate_left(1);
        true
    }

    fn shrink_if_sparse(&mut self) {
        if self.heap.capacity() > OVERHEAD_BYTES + 4 * self.live_bytes as usize {
            self.repack(0, 0);
        }
    }

    /// Without its `dropped` lowest rows.
    fn repack(&mut self, dropped: usize, more_bytes: usize) {
        let start = match dropped.checked_sub(1) {
            Some(last) => successor(self.row(self.slots[last]).key),
            None => self.start.clone(),
        };
        let packed =
            Self::pack(start, self.end.clone(), self.rows(dropped..self.slots.len()), more_bytes);
        *self = Self { ahead: self.ahead, credit: self.credit, ..packed };
    }

    /// A copy of the rows at `indexes`, which lie between these bounds, with their part of its credit.
    fn part(&self, start: &[u8], end: Option<&[u8]>, indexes: std::ops::Range<usize>) -> Self {
        let part = Self::pack(start.into(), end.map(Key::from_slice), self.rows(indexes), 0);
        let keeps_side = [end == self.end.as_deref(), *start == *self.start];
        let ahead = [0, 1].map(|side| if keeps_side[side] { self.ahead[side] } else { 0 });
        Self { ahead, credit: self.credit.part(part.size_bytes(), self.size_bytes()), ..part }
    }

    /// What it has below `other`, and what it has above.
    pub(super) fn without(&self, other: &Self) -> [Option<Self>; 2] {
        let below = (self.start < other.start).then(|| {
            let end = if self.ends_above(&other.start) {
                Some(&other.start[..])
            } else {
                self.end.as_deref()
            };
            self.part(&self.start, end, 0..self.rows_below(&other.start))
        });
        let above = other.end.as_deref().filter(|end| self.ends_above(end)).map(|end| {
            let indexes = self.rows_below(end)..self.slots.len();
            self.part(end.max(&self.start), self.end.as_deref(), indexes)
        });
        [below, above]
    }

    /// What it has below the ascending `keys`, of which it contains the first, and what it has above
    /// the last that it contains.
    pub(super) fn around(&self, keys: &[&[u8]]) -> impl Iterator<Item = Self> + use<> {
        let last = keys[keys.partition_point(|key| self.ends_above(key)) - 1];
        let hole = Self::new(Key::from_slice(keys[0]), Some(successor(last)), [].iter());
        self.without(&hole).into_iter().flatten()
    }

    /// Whether `upper` starts where it ends.
    pub(super) fn borders_on(&self, upper: &Self) -> bool {
        self.end.as_ref() == Some(&upper.start)
    }

    /// Whether it [borders on](Span::borders_on) `upper`, and the two together would be small.
    pub(super) fn should_join(&self, upper: &Self) -> bool {
        let is_small = (self.live_bytes + upper.live_bytes) as usize <= MAX_SPAN_BYTES / 2;
        self.borders_on(upper) && (is_small || self.is_empty() || upper.is_empty())
    }

    /// Takes in the span that it [borders on](Span::borders_on).
    pub(super) fn join(mut self, mut upper: Self) -> Self {
        assert!(self.borders_on(&upper), "a gap between two spans would become known");
        let (start, end) = (std::mem::take(&mut self.start), upper.end.take());
        let ahead =
            [upper.ahead[Direction::Forward as usize], self.ahead[Direction::Reverse as usize]];
        let credit = self.credit + upper.credit;
        let joined = match (self.is_empty(), upper.is_empty()) {
            (true, _) => Self { start, end, ..upper },
            (_, true) => Self { start, end, ..self },
            _ => {
                let rows = self.rows(0..self.slots.len()).chain(upper.rows(0..upper.slots.len()));
                Self::pack(start, end, rows, 0)
            }
        };
        Self { ahead, credit, ..joined }
    }

    pub(super) fn is_too_large(&self) -> bool {
        self.live_bytes as usize > MAX_SPAN_BYTES && self.slots.len() > 1
    }

    /// Cuts one that [is too large](Span::is_too_large) into halves of the largest size, ascending.
    pub(super) fn split(&self) -> Vec<Self> {
        let (mut parts, mut first, mut size_bytes) = (Vec::new(), 0, 0);
        let mut start = &self.start[..];
        for (index, row) in self.rows(0..self.slots.len()).enumerate() {
            let row_bytes = packed_row::size_bytes(&row);
            if index > first
                && (size_bytes >= MAX_SPAN_BYTES / 2 || size_bytes + row_bytes > MAX_SPAN_BYTES)
            {
                parts.push(self.part(start, Some(row.key), first..index));
                (start, first, size_bytes) = (row.key, index, 0);
            }
            size_bytes += row_bytes;
        }
        parts.push(self.part(start, self.end.as_deref(), first..self.slots.len()));
        parts
    }
}
