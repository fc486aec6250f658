//! Two bounds and some rows in one allocation, which answers may share. A write copies it only while one does.
//!
//! ```text
//! | end | start | slots, in key order -> | free | <- keys and values, in any order |
//! ```
//!
//! A slot has its row's place and time of writing, so a read of a whole prefix touches no row.

use std::ops::Range;
use std::sync::Arc;

use tidemark_env::prefetch;
use tidemark_protocol::{KeyRangeRef, Record, Timestamp};

use crate::constants::{MAX_SPAN_BYTES, WARMED_ROW_BYTES, WARMED_SPAN_BYTES};
use crate::rows::{Place, RowSink};

const SLOT_BYTES: usize = 18;
/// In place of the end's length.
const NO_END: u16 = u16::MAX;

pub(super) struct SlottedPage {
    bytes: Arc<[u8]>,
    end_bytes: u16,
    start_bytes: u16,
    slots: Range<u32>,
    /// Where the free room ends.
    rows_at: u32,
    /// Where the row that was written last lies.
    newest_at: u32,
    /// What its rows take, with their slots.
    live_bytes: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Slot {
    pub(super) place: Place,
    pub(super) written: Timestamp,
}

impl Slot {
    #[inline]
    fn unpack(slot: &[u8; SLOT_BYTES]) -> Self {
        let [written @ .., a0, a1, a2, a3, v0, v1, v2, v3, k0, k1] = *slot;
        let place = Place {
            at: u32::from_le_bytes([a0, a1, a2, a3]) as usize,
            key_bytes: u16::from_le_bytes([k0, k1]).into(),
            value_bytes: u32::from_le_bytes([v0, v1, v2, v3]) as usize,
        };
        Self { place, written: Timestamp(u64::from_le_bytes(written)) }
    }

    #[inline]
    fn key_in(self, page: &[u8]) -> &[u8] {
        &page[self.place.at..][..self.place.key_bytes]
    }

    /// What its row takes of a page.
    pub(super) fn size_bytes(self) -> usize {
        SLOT_BYTES + self.place.key_bytes + self.place.value_bytes
    }
}

/// What `row` takes of a page.
pub(super) fn row_bytes(row: &Record<'_>) -> usize {
    SLOT_BYTES + row.key.len() + row.value.map_or(0, <[u8]>::len)
}

/// Writes `row` at `at`, and its slot at `slot_at`.
fn put(bytes: &mut [u8], slot_at: usize, at: usize, row: &Record<'_>) {
    let (slot, value) = (&mut bytes[slot_at..][..SLOT_BYTES], row.value.unwrap_or_default());
    slot[..8].copy_from_slice(&row.timestamp.0.to_le_bytes());
    slot[8..12].copy_from_slice(&(at as u32).to_le_bytes());
    slot[12..16].copy_from_slice(&(value.len() as u32).to_le_bytes());
    slot[16..].copy_from_slice(&(row.key.len() as u16).to_le_bytes());
    let (key_room, rest) = bytes[at..].split_at_mut(row.key.len());
    key_room.copy_from_slice(row.key);
    rest[..value.len()].copy_from_slice(value);
}

impl SlottedPage {
    /// `rows` are ascending, and none is a delete. Leaves room for `more_bytes`, and for an eighth more than all that.
    pub(super) fn new<'a>(
        KeyRangeRef { start, end }: KeyRangeRef<'_>,
        rows: impl Iterator<Item = Record<'a>> + Clone,
        more_bytes: usize,
    ) -> Self {
        let live_bytes: usize = rows.clone().map(|row| row_bytes(&row)).sum();
        // The start can rise past a key as long as the first.
        let start_room = rows.clone().next().map_or(0, |row| row.key.len() + 1).max(start.len());
        let (start_at, room_bytes) = (end.map_or(0, <[u8]>::len), live_bytes + more_bytes);
        let slots_at = start_at + start_room;
        let mut at = slots_at + room_bytes + room_bytes.min(MAX_SPAN_BYTES) / 8;
        let (mut page, mut slot_at) = (std::iter::repeat_n(0, at).collect(), slots_at);
        let bytes = Arc::<[u8]>::make_mut(&mut page);
        bytes[..start_at].copy_from_slice(end.unwrap_or_default());
        bytes[start_at..][..start.len()].copy_from_slice(start);
        for row in rows {
            at -= row_bytes(&row) - SLOT_BYTES;
            put(bytes, slot_at, at, &row);
            slot_at += SLOT_BYTES;
        }
        Self {
            bytes: page,
            end_bytes: end.map_or(NO_END, |end| end.len() as u16),
            start_bytes: start.len() as u16,
            slots: slots_at as u32..slot_at as u32,
            rows_at: at as u32,
            newest_at: at as u32,
            live_bytes: live_bytes as u32,
        }
    }

    pub(super) fn capacity_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(super) fn live_bytes(&self) -> usize {
        self.live_bytes as usize
    }

    /// Its free room, and that of rows which were removed.
    pub(super) fn unused_bytes(&self) -> usize {
        self.bytes.len() - (self.slots.start + self.live_bytes) as usize
    }

    pub(super) fn has_room_for(&self, row: &Record<'_>) -> bool {
        row_bytes(row) <= (self.rows_at - self.slots.end) as usize
    }

    #[inline]
    fn start_at(&self) -> usize {
        if self.end_bytes == NO_END { 0 } else { self.end_bytes.into() }
    }

    #[inline]
    pub(super) fn start(&self) -> &[u8] {
        &self.bytes[self.start_at()..][..self.start_bytes.into()]
    }

    /// Exclusive. `None`: to the last key.
    #[inline]
    pub(super) fn end(&self) -> Option<&[u8]> {
        (self.end_bytes != NO_END).then(|| &self.bytes[..self.end_bytes.into()])
    }

    /// How many rows it has.
    #[inline]
    pub(super) fn len(&self) -> usize {
        (self.slots.end - self.slots.start) as usize / SLOT_BYTES
    }

    #[inline]
    fn slot_at(&self, index: usize) -> usize {
        self.slots.start as usize + index * SLOT_BYTES
    }

    #[inline]
    fn packed_slots(&self) -> &[[u8; SLOT_BYTES]] {
        self.bytes[self.slots.start as usize..self.slots.end as usize].as_chunks().0
    }

    #[inline]
    pub(super) fn slot(&self, index: usize) -> Slot {
        Slot::unpack(&self.packed_slots()[index])
    }

    #[inline]
    pub(super) fn slots(
        &self,
        indexes: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = Slot> + Clone {
        self.packed_slots()[indexes].iter().map(Slot::unpack)
    }

    #[inline]
    pub(super) fn key(&self, index: usize) -> &[u8] {
        self.key_at(self.slot(index))
    }

    #[inline]
    pub(super) fn key_at(&self, slot: Slot) -> &[u8] {
        slot.key_in(&self.bytes)
    }

    pub(super) fn rows(&self, indexes: Range<usize>) -> impl Iterator<Item = Record<'_>> + Clone {
        self.slots(indexes).map(|Slot { place, written }| {
            let (key, value) = place.within(&self.bytes);
            Record { key, value: Some(value), timestamp: written }
        })
    }

    /// Adds what is at `places` to `rows`: up to `count` rows. They share the page only if those are
    /// half of its own, or a write meanwhile would copy far more than sharing has saved.
    #[inline]
    pub(super) fn answer(
        &self,
        places: impl Iterator<Item = Place>,
        count: usize,
        rows: &mut impl RowSink,
    ) {
        rows.extend(&self.bytes, 2 * count >= self.len(), places);
    }

    /// Adds a put that it [has room for](SlottedPage::has_room_for).
    pub(super) fn insert(&mut self, index: usize, row: &Record<'_>) {
        assert!(self.has_room_for(row), "a row would overwrite slots");
        let (slot_at, bytes) = (self.slot_at(index), Arc::make_mut(&mut self.bytes));
        bytes.copy_within(slot_at..self.slots.end as usize, slot_at + SLOT_BYTES);
        self.slots.end += SLOT_BYTES as u32;
        self.rows_at -= (row_bytes(row) - SLOT_BYTES) as u32;
        self.newest_at = self.rows_at;
        self.live_bytes += row_bytes(row) as u32;
        put(bytes, slot_at, self.rows_at as usize, row);
    }

    /// Replaces the row at `index` with a put of the same key, if they are of one size.
    pub(super) fn overwrite(&mut self, index: usize, row: &Record<'_>) -> bool {
        let (old, slot_at) = (self.slot(index), self.slot_at(index));
        let fits = old.size_bytes() == row_bytes(row);
        if fits {
            put(Arc::make_mut(&mut self.bytes), slot_at, old.place.at, row);
        }
        fits
    }

    /// Appends a put in the place of its lowest row, as in a ring buffer, and raises its start past that.
    /// Says whether they were of one size, and the start had room.
    pub(super) fn replace_lowest(&mut self, row: &Record<'_>) -> bool {
        let (lowest, start_at) = (self.slot(0), self.start_at());
        let (Place { at, key_bytes, .. }, first_slot_at) = (lowest.place, self.slot_at(0));
        if lowest.size_bytes() != row_bytes(row) || start_at + key_bytes >= first_slot_at {
            return false;
        }
        let (bytes, slots_end) = (Arc::make_mut(&mut self.bytes), self.slots.end as usize);
        bytes.copy_within(at..at + key_bytes, start_at);
        bytes[start_at + key_bytes] = 0;
        bytes.copy_within(first_slot_at + SLOT_BYTES..slots_end, first_slot_at);
        put(bytes, slots_end - SLOT_BYTES, at, row);
        (self.start_bytes, self.newest_at) = (key_bytes as u16 + 1, at as u32);
        true
    }

    /// Removes the rows at `indexes` that `leave`.
    pub(super) fn remove(&mut self, indexes: Range<usize>, leaves: impl Fn(&[u8], Slot) -> bool) {
        let first = self.slots(indexes.clone()).position(|slot| leaves(self.key_at(slot), slot));
        let Some(first) = first else { return };
        let (mut kept_at, end_at) =
            (self.slot_at(indexes.start + first), self.slot_at(indexes.end));
        let bytes = Arc::make_mut(&mut self.bytes);
        for at in (kept_at..end_at).step_by(SLOT_BYTES) {
            let slot = Slot::unpack(bytes[at..].first_chunk().expect("a slot starts here"));
            if leaves(slot.key_in(bytes), slot) {
                self.live_bytes -= slot.size_bytes() as u32;
            } else {
                bytes.copy_within(at..at + SLOT_BYTES, kept_at);
                kept_at += SLOT_BYTES;
            }
        }
        bytes.copy_within(end_at..self.slots.end as usize, kept_at);
        self.slots.end -= (end_at - kept_at) as u32;
    }

    /// Prefetches its bounds and its slots, or the first of those.
    pub(super) fn prefetch_slots(&self) {
        prefetch(&self.bytes[..WARMED_ROW_BYTES.min(self.slots.end as usize)]);
    }

    /// Prefetches all of a small page, and otherwise its slots.
    pub(super) fn prefetch_for_search(&self) {
        let is_small = self.bytes.len() <= WARMED_SPAN_BYTES;
        let end = if is_small { self.bytes.len() } else { self.slots.end as usize };
        prefetch(&self.bytes[..end.min(WARMED_SPAN_BYTES)]);
    }

    /// A write of `size_bytes` mostly compares the newest row's key, and then goes just below that row.
    pub(super) fn prefetch_for_write(&self, size_bytes: usize) {
        self.prefetch_slots();
        let at = self.newest_at as usize;
        let room = at.saturating_sub(size_bytes.min(WARMED_ROW_BYTES));
        prefetch(&self.bytes[room..self.bytes.len().min(at + 16)]);
    }
}
