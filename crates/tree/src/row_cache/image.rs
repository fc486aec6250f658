//! An image: one tree's spans in key order, packed into pages. No I/O.
//!
//! A page is the same bytes in memory and in object storage, so a successor checks an image and serves
//! from it. All full pages take the same allocation, so what is evicted leaves no gaps in the heap.
//!
//! ```text
//! page:  slots, back to back
//! slot:  its length u32, last use u32, uses u8, newest rows u8, the start's length u32, the start, a span
//! ```

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use bytes::Bytes;
use tidemark_protocol::{Direction, KeyRange};

use super::span::{Key, MALFORMED, Span, is_below};
use super::usage::Usage;
use crate::error::Problem;

/// A larger page has one slot. A change moves half of this, which takes about as long as a cache miss or two.
const PAGE_BYTES: usize = 16 << 10;
const USAGE_AT: usize = 4;
const HEADER_BYTES: usize = USAGE_AT + 6 + 4;
/// The free end of a page comes to about this part of its slots.
const SLACK_PART: u64 = 16;

impl Usage {
    fn to_bytes(self) -> [u8; 6] {
        let [a, b, c, d] = self.used_at.to_le_bytes();
        [a, b, c, d, self.uses, self.newest_rows]
    }
}

/// A span in its page.
#[derive(Clone, Copy)]
pub struct Slot<'a> {
    pub start: &'a [u8],
    pub span: Span<&'a [u8]>,
    pub usage: Usage,
}

impl<'a> Slot<'a> {
    /// The slot with which `bytes` begin, and the rest. Its span is not checked.
    fn split(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (slot, rest) =
            bytes.split_at_checked(u32::from_le_bytes(*bytes.first_chunk()?) as usize)?;
        let (&[_, _, _, _, a, b, c, d, uses, newest_rows, start_bytes @ ..], fields) =
            slot.split_first_chunk::<HEADER_BYTES>()?;
        let (start, span) = fields.split_at_checked(u32::from_le_bytes(start_bytes) as usize)?;
        let usage = Usage { used_at: u32::from_le_bytes([a, b, c, d]), uses, newest_rows };
        Some((Self { start, span: Span::of_bytes(span), usage }, rest))
    }

    fn packed_bytes(&self) -> usize {
        HEADER_BYTES + self.start.len() + self.span.bytes().len()
    }

    /// What it takes of memory.
    pub fn size_bytes(&self) -> u64 {
        let size_bytes = (self.packed_bytes() + size_of::<u16>()) as u64;
        size_bytes + size_bytes.min(PAGE_BYTES as u64) / SLACK_PART
    }
}

/// It has at least one slot.
#[derive(Default)]
struct Page {
    bytes: Vec<u8>,
    /// Where each slot begins.
    offsets: Vec<u16>,
}

impl Page {
    fn slot(&self, index: usize) -> Slot<'_> {
        self.slot_at(self.offsets[index])
    }

    fn slot_at(&self, offset: u16) -> Slot<'_> {
        Slot::split(&self.bytes[offset.into()..]).expect("a page was checked").0
    }

    fn offset(&self, index: usize) -> usize {
        self.offsets.get(index).map_or(self.bytes.len(), |&offset| offset.into())
    }

    /// How many slots start below `bound`.
    fn count(&self, bound: Bound<&[u8]>) -> usize {
        self.offsets.partition_point(|&offset| match bound {
            Included(key) => self.slot_at(offset).start <= key,
            Excluded(key) => self.slot_at(offset).start < key,
            Unbounded => true,
        })
    }

    fn fits(&self, size_bytes: usize) -> bool {
        self.offsets.is_empty() || self.bytes.len() + size_bytes <= PAGE_BYTES
    }

    fn insert(&mut self, index: usize, slot: Slot<'_>) {
        self.offsets.insert(index, self.offset(index) as u16);
        self.overwrite(index, 0, slot);
    }

    /// Puts `slot` in place of the `old_bytes` at `index`.
    fn overwrite(&mut self, index: usize, old_bytes: usize, slot: Slot<'_>) {
        let (at, size_bytes, end) = (self.offset(index), slot.packed_bytes(), self.bytes.len());
        if size_bytes != old_bytes {
            let new_end = end + size_bytes - old_bytes;
            let capacity = if new_end > PAGE_BYTES { new_end } else { new_end.next_power_of_two() };
            self.bytes.reserve_exact(capacity.saturating_sub(end));
            self.bytes.resize(new_end.max(end), 0);
            self.bytes.copy_within(at + old_bytes..end, at + size_bytes);
            self.bytes.truncate(new_end);
            let shift = |it: &mut u16| *it = (usize::from(*it) + size_bytes - old_bytes) as u16;
            self.offsets[index + 1..].iter_mut().for_each(shift);
        }
        let lengths = [size_bytes, slot.start.len()].map(|it| (it as u32).to_le_bytes());
        let mut rest = &mut self.bytes[at..];
        for field in
            [&lengths[0][..], &slot.usage.to_bytes(), &lengths[1], slot.start, slot.span.bytes()]
        {
            rest.split_off_mut(..field.len()).expect("it has room").copy_from_slice(field);
        }
    }

    fn remove(&mut self, index: usize) {
        let size_bytes = self.bytes.drain(self.offset(index)..self.offset(index + 1)).len();
        self.offsets.remove(index);
        self.offsets[index..].iter_mut().for_each(|offset| *offset -= size_bytes as u16);
    }

    /// Moves the first slots of `upper` to its own end, as far as they fit.
    fn fill_from(&mut self, upper: &mut Self) {
        let ends = (1..=upper.offsets.len()).map(|count| upper.offset(count));
        let count = ends.take_while(|end| self.bytes.len() + end <= PAGE_BYTES).count();
        (0..count).for_each(|index| self.insert(self.offsets.len(), upper.slot(index)));
        let size_bytes = upper.bytes.drain(..upper.offset(count)).len();
        upper.offsets.drain(..count);
        upper.offsets.iter_mut().for_each(|offset| *offset -= size_bytes as u16);
    }

    fn split_off(&mut self, index: usize) -> Self {
        let mut upper = Self::default();
        (index..self.offsets.len()).for_each(|it| upper.insert(it - index, self.slot(it)));
        self.bytes.truncate(self.offset(index));
        self.offsets.truncate(index);
        upper
    }
}

/// Spans that do not overlap.
#[derive(Default)]
pub struct Image {
    /// Each is under a key that is above all earlier slots' starts, and not above its own first.
    pages: BTreeMap<Key, Page>,
}

impl Image {
    /// The slots that start below `bound`, the highest first.
    pub fn below<'a, 'k>(
        &'a self,
        bound: Bound<&'k [u8]>,
    ) -> impl Iterator<Item = Slot<'a>> + use<'a, 'k> {
        let pages = self.pages.range::<[u8], _>((Unbounded, bound)).rev().enumerate();
        pages.flat_map(move |(number, (_, page))| {
            let count = page.count(if number == 0 { bound } else { Unbounded });
            (0..count).rev().map(|index| page.slot(index))
        })
    }

    /// The slots that start at `key` or above.
    pub fn from<'a, 'k>(&'a self, key: &'k [u8]) -> impl Iterator<Item = Slot<'a>> + use<'a, 'k> {
        let first = self.page_of(key).map_or(key, |(first, _)| first);
        let pages = self.pages.range::<[u8], _>((Included(first), Unbounded)).enumerate();
        pages.flat_map(move |(number, (_, page))| {
            let passed = if number == 0 { page.count(Excluded(key)) } else { 0 };
            (passed..page.offsets.len()).map(|index| page.slot(index))
        })
    }

    /// The slot that has `key` within its bounds.
    pub fn slot_of(&self, key: &[u8]) -> Option<Slot<'_>> {
        self.below(Included(key)).next().filter(|slot| is_below(key, slot.span.end()))
    }

    /// Shows `fills` the spans of `range` until it has enough, and says whether it had. `None` at a gap.
    pub fn walk(
        &self,
        range: &KeyRange,
        direction: Direction,
        mut fills: impl FnMut(Span<&[u8]>) -> bool,
    ) -> Option<bool> {
        let (start, end) = (&range.start[..], range.end.as_deref());
        Some(match direction {
            Direction::Forward => {
                let mut reached = self.slot_of(start)?.start;
                let mut rest = self.from(reached);
                loop {
                    let Slot { span, .. } = rest.next().filter(|slot| slot.start == reached)?;
                    match (fills(span), span.end().filter(|to| is_below(to, end))) {
                        (false, Some(to)) => reached = to,
                        (is_full, _) => break is_full,
                    }
                }
            }
            Direction::Reverse => {
                let (mut rest, mut reached) = (self.below(below(end)), end);
                loop {
                    let Slot { start: from, span, .. } = rest.next()?;
                    if span.end().is_some_and(|to| is_below(to, reached)) {
                        return None;
                    }
                    match fills(span) {
                        false if from > start => reached = Some(from),
                        is_full => break is_full,
                    }
                }
            }
        })
    }

    /// Gives `change` the slots that start below `bound`, the highest first, for as long as it returns a usage for them.
    pub fn change_usage(
        &mut self,
        bound: Bound<&[u8]>,
        mut change: impl FnMut(Slot<'_>) -> Option<Usage>,
    ) {
        for (_, page) in self.pages.range_mut::<[u8], _>((Unbounded, bound)).rev() {
            for index in (0..page.count(bound)).rev() {
                let Some(usage) = change(page.slot(index)) else { return };
                let at = page.offset(index) + USAGE_AT;
                page.bytes[at..][..6].copy_from_slice(&usage.to_bytes());
            }
        }
    }

    /// Fills a gap.
    pub fn insert(&mut self, slot: Slot<'_>) {
        let at_or_below = (Unbounded, Included(slot.start));
        let Some((_, page)) = self.pages.range_mut::<[u8], _>(at_or_below).next_back() else {
            let mut first = self.pages.pop_first().map(|(_, page)| page).unwrap_or_default();
            if !first.offsets.is_empty() {
                self.pages.insert(Key::new(), first);
                return self.insert(slot);
            }
            first.insert(0, slot);
            self.pages.insert(Key::new(), first);
            return;
        };
        let (index, size_bytes) = (page.count(Excluded(slot.start)), slot.packed_bytes());
        assert!(index == page.count(Included(slot.start)), "spans overlap");
        if page.fits(size_bytes) {
            return page.insert(index, slot);
        }
        // The page is cut at the slot, which goes to a side that has room. A huge slot is not copied.
        let mut upper = if index == 0 { std::mem::take(page) } else { page.split_off(index) };
        let mut own = Page::default();
        match () {
            () if page.fits(size_bytes) => page.insert(index, slot),
            () if upper.fits(size_bytes) => upper.insert(0, slot),
            () => own.insert(0, slot),
        }
        [own, upper].into_iter().for_each(|page| self.add(page));
    }

    /// Puts `slot` in place of the one at `start`, within whose bounds it lies.
    pub fn replace(&mut self, start: &[u8], slot: Slot<'_>) {
        let pages = self.pages.range_mut::<[u8], _>((Unbounded, Included(start)));
        let (_, page) = pages.into_iter().next_back().expect("a span starts there");
        let index = page.count(Excluded(start));
        let old_bytes = page.offset(index + 1) - page.offset(index);
        // The next page's key may lie within the last slot.
        let stays_in_page = slot.start == start || index + 1 < page.offsets.len();
        let new_bytes = page.bytes.len() + slot.packed_bytes() - old_bytes;
        if stays_in_page && page.bytes.len().max(new_bytes) <= PAGE_BYTES {
            return page.overwrite(index, old_bytes, slot);
        }
        self.remove(start);
        self.insert(slot);
    }

    pub fn remove(&mut self, start: &[u8]) {
        let pages = self.pages.range_mut::<[u8], _>((Unbounded, Included(start)));
        let (key, page) = pages.into_iter().next_back().expect("a span starts there");
        let index = page.count(Excluded(start));
        assert!(page.slot(index).start == start, "no span starts there");
        page.remove(index);
        if page.offsets.is_empty() {
            let key = key.clone();
            self.pages.remove(&key);
        }
    }

    /// Fills up to `count` pages, from that of `from` on, with their neighbours' slots. Returns where to go on.
    pub fn repack(&mut self, from: &[u8], count: usize) -> Option<Key> {
        let mut key = Key::from_slice(self.page_of(from).or(self.pages.first_key_value())?.0);
        for _ in 0..count {
            let upper_key =
                self.pages.range::<Key, _>((Excluded(&key), Unbounded)).next()?.0.clone();
            let mut upper = self.pages.remove(&upper_key).expect("it was just found");
            let page = self.pages.get_mut(&key).expect("it was just found");
            page.fill_from(&mut upper);
            if !upper.offsets.is_empty() {
                if page.bytes.capacity() - page.bytes.len() > 2 * PAGE_BYTES / SLACK_PART as usize {
                    page.bytes.shrink_to_fit();
                }
                key = Key::from_slice(upper.slot(0).start);
                self.add(upper);
            }
        }
        Some(key)
    }

    /// Whether its pages take more than slots of `size_bytes` are counted for.
    pub fn is_loose(&self, size_bytes: u64) -> bool {
        let capacity: usize = self.pages.values().map(|page| page.bytes.capacity()).sum();
        capacity as u64 > size_bytes + PAGE_BYTES as u64
    }

    /// Its pages, as they are stored.
    pub fn into_pages(self) -> Vec<Bytes> {
        self.pages.into_values().map(|page| page.bytes.into()).collect()
    }

    /// Adds a stored page above all others, as last used `now`. It gives `count` each slot.
    pub fn push_page(
        &mut self,
        stored: &[u8],
        now: u32,
        mut count: impl FnMut(Slot<'_>),
    ) -> Result<(), Problem> {
        let mut offsets = Vec::new();
        let (mut rest, mut last) = (stored, self.below(Unbounded).next());
        while !rest.is_empty() {
            offsets.push(u16::try_from(stored.len() - rest.len()).or(Err(MALFORMED))?);
            let (slot, after) = Slot::split(rest).ok_or(MALFORMED)?;
            slot.span.check(slot.start)?;
            if last.is_some_and(|last| is_below(slot.start, last.span.end())) {
                return Err(MALFORMED);
            }
            (rest, last) = (after, Some(slot));
        }
        if offsets.len() > 1 && stored.len() > PAGE_BYTES {
            return Err(MALFORMED);
        }
        let capacity = stored.len().next_power_of_two().min(PAGE_BYTES);
        let mut page = Page { bytes: Vec::with_capacity(capacity.max(stored.len())), offsets };
        page.bytes.extend_from_slice(stored);
        for index in 0..page.offsets.len() {
            let at = page.offset(index) + USAGE_AT;
            page.bytes[at..][..4].copy_from_slice(&now.to_le_bytes());
            count(page.slot(index));
        }
        self.add(page);
        Ok(())
    }

    fn add(&mut self, page: Page) {
        if !page.offsets.is_empty() {
            self.pages.insert(Key::from_slice(page.slot(0).start), page);
        }
    }

    fn page_of(&self, key: &[u8]) -> Option<(&Key, &Page)> {
        self.pages.range::<[u8], _>((Unbounded, Included(key))).next_back()
    }
}

pub fn below(end: Option<&[u8]>) -> Bound<&[u8]> {
    end.map_or(Unbounded, Excluded)
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::{Record, Timestamp};

    use super::super::span::just_after;
    use super::*;

    fn contents(image: &Image) -> Vec<(Vec<u8>, Vec<u8>)> {
        image.from(b"").map(|slot| (slot.start.to_vec(), slot.span.bytes().to_vec())).collect()
    }

    /// Up to 300 rows, a few of which are larger than a page.
    fn random_image(
        rng: &mut fastrand::Rng,
        mut check: impl FnMut(&Image, &BTreeMap<Vec<u8>, Vec<u8>>, &[u8]),
    ) -> Image {
        let (mut image, mut model) = (Image::default(), BTreeMap::new());
        for _ in 0..1000 {
            let key = rng.u16(..300).to_be_bytes();
            let was_there = model.remove(&key[..]).is_some();
            if was_there && rng.bool() {
                image.remove(&key);
            } else {
                let most_bytes = if rng.u8(..20) == 0 { 5 * PAGE_BYTES } else { 2000 };
                let value = vec![7; rng.usize(..most_bytes)];
                let row = Record { key: &key, value: Some(&value), timestamp: Timestamp(1) };
                let span = Span::new(Some(&just_after(&key)), &[row]);
                let usage = Usage { used_at: 0, uses: 2, newest_rows: 0 };
                let slot = Slot { start: &key, span: span.borrowed(), usage };
                if was_there {
                    image.replace(&key, slot)
                } else {
                    image.insert(slot)
                }
                model.insert(key.to_vec(), span.borrowed().bytes().to_vec());
            }
            if rng.u8(..20) == 0 {
                image.repack(&key, rng.usize(..30));
            }
            check(&image, &model, &rng.u16(..300).to_be_bytes());
        }
        image
    }

    #[test]
    fn an_image_agrees_with_a_map_through_inserts_changes_removals_and_repacking() {
        for seed in 0..10 {
            let image = random_image(&mut fastrand::Rng::with_seed(seed), |image, model, key| {
                let start = |slot: Slot<'_>| slot.start.to_vec();
                assert!(
                    image
                        .from(key)
                        .map(start)
                        .eq(model.range(key.to_vec()..).map(|it| it.0.clone()))
                );
                let below = model.range(..key.to_vec()).rev().map(|it| it.0.clone());
                assert!(image.below(Excluded(key)).map(start).eq(below));
                let found = image.slot_of(key);
                assert_eq!(
                    found.as_ref().map(|it| it.span.bytes()),
                    model.get(key).map(|it| &it[..])
                );
            });
            let (expected, mut loaded) = (contents(&image), Image::default());
            for page in image.into_pages() {
                loaded.push_page(&page, 0, |_| ()).unwrap();
            }
            assert!(contents(&loaded) == expected);
        }
    }

    #[test]
    fn a_page_with_any_bytes_changed_is_refused_or_can_be_read() {
        let rng = &mut fastrand::Rng::with_seed(1);
        let (pages, mut refused) = (random_image(rng, |_, _, _| ()).into_pages(), 0);
        for page in pages.iter().cycle().take(20_000) {
            let (mut bytes, mut image) = (page.to_vec(), Image::default());
            let at = rng.usize(..bytes.len().min(60));
            bytes[at] = rng.u8(..);
            refused += usize::from(image.push_page(&bytes, 0, |_| ()).is_err());
            image.from(b"").for_each(|slot| _ = slot.span.rows().iter().count());
        }
        assert!(refused > 2000, "{refused}");
    }
}
