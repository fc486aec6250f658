//! What is known of one key, or of the first rows of one range within a prefix. No I/O.

use std::cmp::Ordering;

use bytes::Bytes;
use tidemark_protocol::{
    Direction, KeyRange, Page, Record, Records, RecordsBuilder, Settings, Timestamp, lay_over,
};

use crate::constants::{MAX_CACHE_ENTRY_BYTES, MAX_CACHED_PAGE_ROWS};
use crate::error::Problem;
use crate::format::{Entry, PageBuilder, Row, StoredEntry, abbreviated_key};

const MALFORMED: Problem = "a cached answer is malformed";

/// The hash of a key, or of a prefix and a direction. Hashes may collide, so an entry is used only
/// if it [`CacheEntry::is_of`] the key or covers the range.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CacheKey(u64);

impl CacheKey {
    pub fn row(key_hash: u64) -> Self {
        Self(key_hash)
    }

    pub fn page(prefix_hash: u64, direction: Direction) -> Self {
        Self(prefix_hash.wrapping_add(1 + direction as u64))
    }
}

/// Cloning shares the bytes.
#[derive(Clone)]
pub struct CacheEntry {
    /// For a key, its row or a tombstone. For a page, the range's start and end as the key and the
    /// value of one record, and then the rows in the order read. Timestamps are times of writing.
    records: Records,
    shape: Option<PageShape>,
}

#[derive(Clone, Copy)]
struct PageShape {
    direction: Direction,
    /// The most rows that it keeps.
    limit: u8,
    /// Nothing is known beyond its last row.
    more: bool,
}

impl CacheEntry {
    /// `None` if it is too large to keep.
    pub fn of_row(entry: Entry<'_>) -> Option<Self> {
        let record = record(entry);
        let records = (record.size_bytes() <= MAX_CACHE_ENTRY_BYTES).then(|| pack(&[record]))??;
        Some(Self { records, shape: None })
    }

    /// `None` if it is too large to keep.
    pub fn of_page(
        range: &KeyRange,
        direction: Direction,
        max_rows: usize,
        page: &Page,
    ) -> Option<Self> {
        if page.rows.len() > MAX_CACHED_PAGE_ROWS {
            return None;
        }
        let (key, value) = (&range.start[..], range.end.as_deref());
        let shape = PageShape {
            direction,
            limit: max_rows.min(MAX_CACHED_PAGE_ROWS) as u8,
            more: page.more,
        };
        Self::page_of(Record { key, value, timestamp: Timestamp::ZERO }, shape, page.rows.iter())
    }

    /// `None` if nothing would be known.
    fn page_of<'a>(
        bounds: Record<'a>,
        mut shape: PageShape,
        rows: impl Iterator<Item = Record<'a>>,
    ) -> Option<Self> {
        let (mut kept, mut kept_bytes) = (Vec::with_capacity(usize::from(shape.limit) + 1), 0);
        kept.push(bounds);
        for row in rows {
            kept_bytes += row.size_bytes();
            if kept.len() > shape.limit.into() || kept_bytes > MAX_CACHE_ENTRY_BYTES {
                shape.more = true;
                break;
            }
            kept.push(row);
        }
        let records = pack(&kept).filter(|_| kept.len() > 1 || !shape.more)?;
        Some(Self { records, shape: Some(shape) })
    }

    pub fn size_bytes(&self) -> u64 {
        self.records.bytes().len() as u64
    }

    /// `None` unless it is a page.
    pub fn direction(&self) -> Option<Direction> {
        self.shape.map(|shape| shape.direction)
    }

    pub fn is_of(&self, key: &[u8]) -> bool {
        self.shape.is_none() && self.records.at(0).key == key
    }

    /// For one that [`CacheEntry::is_of`] a key: its row or tombstone.
    pub fn row(&self) -> Entry<'_> {
        let Record { key, value, timestamp } = self.records.at(0);
        Entry { key, value, written: timestamp }
    }

    /// The page that the tree would give at stream time `now`, if all of it is known.
    pub fn page(
        &self,
        (range, direction): (&KeyRange, Direction),
        (max_rows, max_bytes): (usize, usize),
        (settings, now): (Settings, Timestamp),
    ) -> Option<Page> {
        let shape = self.shape.filter(|shape| shape.direction == direction)?;
        let mut records = self.records.iter();
        let bounds = records.next()?;
        let ends_within = |far: &[u8]| range.end.as_ref().is_some_and(|end| **end <= *far);
        if *range.start < *bounds.key || !bounds.value.is_none_or(ends_within) {
            return None;
        }
        let mut page = PageBuilder::new(max_rows, max_bytes);
        for Record { key, value, timestamp: written } in records {
            let is_beyond = match direction {
                Direction::Forward => range.end.as_ref().is_some_and(|end| *key >= **end),
                Direction::Reverse => *key < *range.start,
            };
            if is_beyond {
                return Some(page.finish(false));
            }
            let is_live = range.contains(key) && !settings.expired(written, now);
            if is_live && page.push(key, value?, written) {
                return Some(page.finish(true));
            }
        }
        (!shape.more).then(|| page.finish(false))
    }

    /// The keys of which it knows all rows, and those rows in key order, expired ones too.
    pub fn known(&self) -> (KeyRange, Vec<Row>) {
        let (first, slice) = (self.records.at(0), |part| self.records.bytes().slice_ref(part));
        let records = self.records.iter().skip(self.shape.is_some().into());
        let row = |Record { key, value, timestamp }| {
            Some(Row { key: slice(key), value: slice(value?), written: timestamp })
        };
        let mut rows: Vec<_> = records.filter_map(row).collect();
        let just_after = |key: &[u8]| Some([key, &[0]].concat().into());
        let Some(shape) = self.shape else {
            return (KeyRange { start: slice(first.key), end: just_after(first.key) }, rows);
        };
        let mut keys = KeyRange { start: slice(first.key), end: first.value.map(slice) };
        match (rows.last().filter(|_| shape.more), shape.direction) {
            (Some(last), Direction::Forward) => keys.end = just_after(&last.key),
            (Some(last), Direction::Reverse) => keys.start = last.key.clone(),
            (None, _) => {}
        }
        rows.sort_by(|left, right| left.key.cmp(&right.key));
        (keys, rows)
    }

    /// A page after `changes`, which are in key order. `None` if nothing is known any more.
    pub fn updated(&self, changes: &[Entry<'_>]) -> Option<Self> {
        let (shape, mut old) = (self.shape?, self.records.iter());
        let bounds = old.next()?;
        let is_within = |new: &&Entry<'_>| {
            new.key >= bounds.key && bounds.value.is_none_or(|end| new.key < end)
        };
        let changes = shape.direction.arrange(changes.iter().filter(is_within));
        let rows = lay_over(changes.copied().map(record), old, shape.more, shape.direction);
        Self::page_of(bounds, shape, rows.filter(|row| row.value.is_some()))
    }

    /// The part of it that is still certain, before the runs of later flushes are applied.
    ///
    /// A compaction of those runs may have dropped a cached row together with its tombstone, and
    /// then nothing would delete it here. A row of the older runs is safe, since its tombstone has
    /// to stay. `newest_older` is when the last of those was written, if there are any. A row that
    /// is newer is forgotten, and the later runs bring it back if it lives. `None` if nothing is
    /// certain.
    pub fn doubted(&self, newest_older: Option<Timestamp>) -> Option<Self> {
        let Some(newest_older) = newest_older else { return Some(self.emptied()) };
        let rows = self.records.iter().skip(self.shape.is_some().into());
        let newest = rows.filter(|row| row.value.is_some()).map(|row| row.timestamp).max();
        match newest.cmp(&Some(newest_older)) {
            Ordering::Less => Some(self.clone()),
            Ordering::Greater if self.shape.is_none() => Some(self.emptied()),
            Ordering::Greater | Ordering::Equal => None,
        }
    }

    /// What an empty tree would answer.
    fn emptied(&self) -> Self {
        let first = self.records.at(0);
        let first = if self.shape.is_some() { first } else { Record { value: None, ..first } };
        let records = pack(&[first]).expect("it was packed before");
        Self { records, shape: self.shape.map(|shape| PageShape { more: false, ..shape }) }
    }

    pub fn to_stored(&self) -> StoredEntry {
        StoredEntry {
            records: self.records.bytes().clone(),
            limit: self.shape.map_or(0, |shape| shape.limit.into()),
            reverse: self.direction() == Some(Direction::Reverse),
            more: self.shape.is_some_and(|shape| shape.more),
        }
    }

    /// Copies the bytes, so that an entry never keeps a larger buffer alive.
    pub fn parse(stored: &StoredEntry, settings: Settings) -> Result<(CacheKey, Self), Problem> {
        let records = Records::parse(Bytes::copy_from_slice(&stored.records)).ok();
        let records = records.filter(|records| !records.is_empty()).ok_or(MALFORMED)?;
        let (key, limit) = (records.at(0).key, u8::try_from(stored.limit).or(Err(MALFORMED))?);
        if limit == 0 {
            return Ok((CacheKey::row(abbreviated_key::hash(key)), Self { records, shape: None }));
        }
        let direction = if stored.reverse { Direction::Reverse } else { Direction::Forward };
        let prefix = settings.prefix.of(key).ok_or(MALFORMED)?;
        let shape = Some(PageShape { direction, limit, more: stored.more });
        Ok((CacheKey::page(abbreviated_key::hash(prefix), direction), Self { records, shape }))
    }
}

fn record(entry: Entry<'_>) -> Record<'_> {
    Record { key: entry.key, value: entry.value, timestamp: entry.written }
}

/// `None` if the bound of a range is longer than a key may be.
fn pack(records: &[Record<'_>]) -> Option<Records> {
    let mut packed = RecordsBuilder::with_capacity(records.iter().map(Record::size_bytes).sum());
    records.iter().try_for_each(|&record| packed.push(record).map(drop)).ok()?;
    Some(packed.finish())
}
