//! A known range: two bounds, and all the live rows between them.

use std::ops::Range;

use tidemark_env::prefetch;
use tidemark_protocol::{Direction, KeyRangeRef, RangeRef, Record, compare_keys};

use super::Expiry;
use super::budget::Credit;
use super::inline_range::successor;
use super::slotted_page::{Slot, SlottedPage, row_bytes};
use crate::constants::{MAX_RING_SLACK_ROWS, MAX_SPAN_BYTES, SEARCHED_PARTS};
use crate::rows::{Place, RowSink};

/// What a span takes beside its page: itself, its share of its table or B-tree, and its allocation's header.
const OVERHEAD_BYTES: usize = 2 * size_of::<Span>() + 32;
const NO_READ: u16 = u16::MAX;

pub(super) struct Span {
    pub(super) page: SlottedPage,
    /// Of its prefix, while it is in the hash table.
    pub(super) hash: u32,
    pub(super) credit: Credit,
    /// For each [`Direction`], how many more rows to ask for when a read runs off that side.
    pub(super) ahead: [u16; 2],
    /// How many of its lowest rows no read has reached since it was last packed.
    unread: u16,
}

impl From<SlottedPage> for Span {
    fn from(page: SlottedPage) -> Self {
        let credit = Credit::new(OVERHEAD_BYTES + page.capacity_bytes());
        Self { page, hash: 0, credit, ahead: [0; 2], unread: NO_READ }
    }
}

impl Span {
    /// `rows` are ascending.
    pub(super) fn new<'a>(
        keys: KeyRangeRef<'_>,
        rows: impl Iterator<Item = Record<'a>> + Clone,
    ) -> Self {
        SlottedPage::new(keys, rows, 0).into()
    }

    pub(super) fn size_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.page.capacity_bytes()
    }

    #[inline]
    pub(super) fn start(&self) -> &[u8] {
        self.page.start()
    }

    /// Exclusive. `None`: to the last key.
    #[inline]
    pub(super) fn end(&self) -> Option<&[u8]> {
        self.page.end()
    }

    pub(super) fn keys(&self) -> KeyRangeRef<'_> {
        KeyRangeRef { start: self.start(), end: self.end() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.page.len() == 0
    }

    pub(super) fn contains(&self, key: &[u8]) -> bool {
        compare_keys(self.start(), key).is_le() && self.ends_above(key)
    }

    pub(super) fn ends_above(&self, key: &[u8]) -> bool {
        self.end().is_none_or(|end| compare_keys(key, end).is_lt())
    }

    /// Whether it goes on at least up to `end`.
    pub(super) fn reaches(&self, end: Option<&[u8]>) -> bool {
        self.end().is_none_or(|own| end.is_some_and(|end| compare_keys(end, own).is_le()))
    }

    /// Whether it has the keys just below `end`.
    pub(super) fn is_just_below(&self, end: Option<&[u8]>) -> bool {
        end.is_none_or(|end| compare_keys(self.start(), end).is_lt()) && self.reaches(end)
    }

    /// Whether it overlaps `keys`, or borders on them.
    pub(super) fn touches(&self, KeyRangeRef { start, end }: KeyRangeRef<'_>) -> bool {
        end.is_none_or(|end| self.start() <= end) && self.reaches(Some(start))
    }

    /// Keys mostly arrive in order, so the last row is tried first. Each step of a binary search would
    /// wait for memory, so it narrows down among rows that are prefetched together.
    fn search(&self, key: &[u8]) -> Result<usize, usize> {
        let is_below = |index| compare_keys(self.page.key(index), key).is_lt();
        let Some(mut last) = self.page.len().checked_sub(1).filter(|&last| !is_below(last)) else {
            return Err(self.page.len());
        };
        let mut first = 0;
        while first < last {
            let step = (last - first).div_ceil(SEARCHED_PARTS);
            let (mut low, mut high) = (0, (last - first) / step);
            let end_of = move |part| first + part * step + step - 1;
            (0..high).filter_map(|part| self.page.key(end_of(part)).first()).for_each(prefetch);
            while low < high {
                let middle = low.midpoint(high);
                match is_below(end_of(middle)) {
                    true => low = middle + 1,
                    false => high = middle,
                }
            }
            (first, last) = (first + low * step, last.min(end_of(low)));
        }
        if self.page.key(last) == key { Ok(last) } else { Err(last) }
    }

    fn rows_below(&self, key: &[u8]) -> usize {
        if compare_keys(key, self.start()).is_le() {
            0
        } else {
            self.search(key).unwrap_or_else(|index| index)
        }
    }

    fn note_read(&mut self, lowest: usize, returned_bytes: usize) {
        self.unread = self.unread.min(lowest.min(NO_READ as usize - 1) as u16);
        self.credit.earn(returned_bytes, self.size_bytes());
    }

    /// Adds to `rows` the live value of a key that it contains, if there is one.
    pub(super) fn get(&mut self, key: &[u8], expiry: Expiry<'_>, rows: &mut impl RowSink) {
        let found = self.search(key);
        let slot = found.ok().map(|index| self.page.slot(index));
        self.note_read(found.unwrap_or_else(|index| index), slot.map_or(0, Slot::size_bytes));
        if let Some(Slot { place, .. }) = slot.filter(|slot| !expiry.hides(key, slot.written)) {
            let value = Place { at: place.at + place.key_bytes, key_bytes: 0, ..place };
            self.page.answer(std::iter::once(value), 1, rows);
        }
    }

    /// Adds its live rows of `range` to `rows`, and says whether that is the end of the read.
    pub(super) fn read(
        &mut self,
        RangeRef { keys: KeyRangeRef { start, end }, direction, limit }: RangeRef<'_>,
        expiry: Expiry<'_>,
        rows: &mut impl RowSink,
    ) -> bool {
        let inner_end = end.filter(|end| self.ends_above(end));
        let high = inner_end.map_or(self.page.len(), |end| self.rows_below(end));
        let low = self.rows_below(start).min(high);
        let (before, mut passed, mut size_bytes) = (rows.count(), 0, 0);
        let slots = direction.arrange(self.page.slots(low..high)).inspect(|_| passed += 1);
        let is_live = |slot: &Slot| !expiry.hides(self.page.key_at(*slot), slot.written);
        let live = slots.filter(is_live).take(limit).map(|it| it.place);
        let live = live.inspect(|place| size_bytes += place.key_bytes + place.value_bytes);
        self.page.answer(live, limit.min(high - low), rows);
        let found = rows.count() - before;
        let lowest = if direction == Direction::Forward { low } else { high - passed };
        self.note_read(lowest, size_bytes);
        if passed > found {
            self.remove_dead_rows(lowest..lowest + passed, expiry);
        }
        found == limit
            || match direction {
                Direction::Forward => self.reaches(end),
                Direction::Reverse => compare_keys(self.start(), start).is_le(),
            }
    }

    fn remove_dead_rows(&mut self, indexes: Range<usize>, expiry: Expiry<'_>) {
        let len_before = self.page.len();
        self.page.remove(indexes, |key, slot| expiry.hides_for_good(key, slot.written));
        if self.page.len() < len_before {
            self.unread = 0;
            self.shrink_if_sparse();
        }
    }

    /// Applies a put or a delete of a key that it contains, and says whether it had no row of that.
    pub(super) fn write(&mut self, row: &Record<'_>, expiry: Expiry<'_>, is_scarce: bool) -> bool {
        // It is about to be packed again, which need not keep what has expired.
        if !self.page.has_room_for(row) && expiry.settings.expires() {
            self.remove_dead_rows(0..self.page.len(), expiry);
        }
        let found = self.search(row.key);
        if let Ok(index) = found {
            if row.value.is_some() && self.page.overwrite(index, row) {
                return false;
            }
            self.page.remove(index..index + 1, |_, _| true);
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
        if !self.page.has_room_for(row) {
            let may_drop = is_scarce && index == self.page.len() && self.unread != NO_READ;
            let dropped = if may_drop { index.min(self.unread.into()) } else { 0 };
            if (1..=MAX_RING_SLACK_ROWS).contains(&dropped) && self.page.replace_lowest(row) {
                self.unread = NO_READ;
                return;
            }
            self.repack(dropped, row_bytes(row));
            index -= dropped;
        }
        self.page.insert(index, row);
    }

    fn shrink_if_sparse(&mut self) {
        if self.page.unused_bytes() > OVERHEAD_BYTES + 3 * self.page.live_bytes() {
            self.repack(0, 0);
        }
    }

    /// Without its `dropped` lowest rows.
    fn repack(&mut self, dropped: usize, more_bytes: usize) {
        let raised = dropped.checked_sub(1).map(|last| successor(self.page.key(last)));
        let keys = KeyRangeRef { start: raised.as_deref().unwrap_or(self.start()), ..self.keys() };
        self.page.prefetch_for_search();
        self.page = SlottedPage::new(keys, self.page.rows(dropped..self.page.len()), more_bytes);
        self.unread = NO_READ;
    }

    /// A copy of the rows at `indexes`, which lie between these bounds, with their part of its credit.
    fn part(&self, start: &[u8], end: Option<&[u8]>, indexes: Range<usize>) -> Self {
        let part = Self::new(KeyRangeRef { start, end }, self.page.rows(indexes));
        let keeps_side = [end == self.end(), start == self.start()];
        let ahead = [0, 1].map(|side| if keeps_side[side] { self.ahead[side] } else { 0 });
        Self { ahead, credit: self.credit.part(part.size_bytes(), self.size_bytes()), ..part }
    }

    /// What it has below `hole`, and what it has above.
    pub(super) fn without(&self, hole: KeyRangeRef<'_>) -> [Option<Self>; 2] {
        let below = (self.start() < hole.start).then(|| {
            let end = if self.ends_above(hole.start) { Some(hole.start) } else { self.end() };
            self.part(self.start(), end, 0..self.rows_below(hole.start))
        });
        let above = hole.end.filter(|end| self.ends_above(end)).map(|end| {
            self.part(end.max(self.start()), self.end(), self.rows_below(end)..self.page.len())
        });
        [below, above]
    }

    /// What it has below the ascending `keys`, of which it contains the first, and what it has above
    /// the last that it contains.
    pub(super) fn around(&self, keys: &[&[u8]]) -> impl Iterator<Item = Self> + use<> {
        let end = successor(keys[keys.partition_point(|key| self.ends_above(key)) - 1]);
        self.without(KeyRangeRef { start: keys[0], end: Some(&end) }).into_iter().flatten()
    }

    /// Whether `upper` starts where it ends.
    pub(super) fn borders_on(&self, upper: &Self) -> bool {
        self.end() == Some(upper.start())
    }

    /// Whether it [borders on](Span::borders_on) `upper`, and the two together would be small.
    pub(super) fn should_join(&self, upper: &Self) -> bool {
        let is_small = self.page.live_bytes() + upper.page.live_bytes() <= MAX_SPAN_BYTES / 2;
        self.borders_on(upper) && (is_small || self.is_empty() || upper.is_empty())
    }

    /// Takes in the span that it [borders on](Span::borders_on).
    pub(super) fn join(self, upper: Self) -> Self {
        assert!(self.borders_on(&upper), "a gap between two spans would become known");
        let keys = KeyRangeRef { start: self.start(), end: upper.end() };
        let ahead =
            [upper.ahead[Direction::Forward as usize], self.ahead[Direction::Reverse as usize]];
        let rows = self.page.rows(0..self.page.len()).chain(upper.page.rows(0..upper.page.len()));
        Self { ahead, credit: self.credit + upper.credit, ..Self::new(keys, rows) }
    }

    pub(super) fn is_too_large(&self) -> bool {
        self.page.live_bytes() > MAX_SPAN_BYTES && self.page.len() > 1
    }

    /// Cuts one that [is too large](Span::is_too_large) into halves of the largest size, ascending.
    pub(super) fn split(&self) -> Vec<Self> {
        let (mut parts, mut start, mut first, mut size_bytes) = (Vec::new(), self.start(), 0, 0);
        for index in 0..self.page.len() {
            let (key, row_bytes) = (self.page.key(index), self.page.slot(index).size_bytes());
            if index > first
                && (size_bytes >= MAX_SPAN_BYTES / 2 || size_bytes + row_bytes > MAX_SPAN_BYTES)
            {
                parts.push(self.part(start, Some(key), first..index));
                (start, first, size_bytes) = (key, index, 0);
            }
            size_bytes += row_bytes;
        }
        parts.push(self.part(start, self.end(), first..self.page.len()));
        parts
    }
}
