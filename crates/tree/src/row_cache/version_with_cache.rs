use std::ops::Deref;
use std::sync::Arc;

use tidemark_protocol::{Direction, KeyRange, Page, QueryRef, RangeRef, Record};

use super::cache::RowCache;
use super::span::{Key, just_after};
use super::span_table::record;
use super::usage::{Origin, UNKNOWN_LIMIT};
use crate::constants::MAX_CACHED_PAGE_ROWS;
use crate::format::{Entry, PageBuilder};
use crate::sst::TableSlot;
use crate::version::Version;

/// A version that a replica has switched to, with the row cache that goes with it.
///
/// Flush ids mean nothing outside one history of manifests, so each history has its own cache. A
/// version gets one only when it is installed, under the lock that decides which history it is of.
pub struct SuperVersion {
    pub version: Version,
    pub rows: Arc<RowCache>,
    pub table: Arc<TableSlot>,
}

impl SuperVersion {
    pub fn new(version: Version, rows: Arc<RowCache>) -> Self {
        Self { version, rows, table: Arc::default() }
    }
}

/// None of these waits.
impl SuperVersion {
    /// Applies `found` to the key's row, or to `None` if it is known to have none. The row may have
    /// expired. Returns `None` if the cache does not know.
    pub fn cached_row<T>(
        &self,
        key: &[u8],
        _hash: u64,
        found: impl FnOnce(Option<Entry<'_>>) -> T,
    ) -> Option<T> {
        self.rows.find(self.flush_id, |table| table.get(key, found))
    }

    /// The page that the runs would give at this version's stream time, if all of it is known.
    pub fn cached_page(
        &self,
        range: &KeyRange,
        direction: Direction,
        max_rows: usize,
        max_bytes: usize,
    ) -> Option<Page> {
        self.rows.find(self.flush_id, |table| {
            let page = (max_rows > 0 && !range.is_empty())
                .then(|| PageBuilder::new(max_rows, max_bytes))?;
            let page = table.page((range, direction), page, |row| self.is_live(row)).ok()?;
            if page.rows.len() <= MAX_CACHED_PAGE_ROWS {
                let last = page.rows.iter().filter(|_| page.more).last();
                let (start, end) = covered(range, direction, last);
                table.note_read((start, end.as_deref()), newest_rows(direction, max_rows));
            }
            Some(page)
        })
    }

    /// The first rows of such a page, if some are known. It counts as no use of them: the read goes on
    /// beyond, and so says nothing of how many rows are worth keeping.
    pub fn cached_page_start(&self, range: RangeRef<'_>, max_bytes: usize) -> Option<Page> {
        self.rows.find(self.flush_id, |table| {
            let (keys, page) = (range.keys.into(), PageBuilder::new(range.limit, max_bytes));
            let (Ok(page) | Err(page)) =
                table.page((&keys, range.direction), page, |row| self.is_live(row));
            (!page.rows.is_empty()).then_some(page)
        })
    }

    /// Offers the youngest row or tombstone that a get has found in this version's runs. One that
    /// has expired at a later stream time than the version's must not be offered.
    pub fn offer_row(&self, _hash: u64, entry: Entry<'_>) {
        // An expired row may not be the youngest: files that have expired are passed over.
        let row = record(&entry);
        if self.has_expired(&row) {
            return;
        }
        self.rows.admit(self.flush_id, row.size_bytes(), |table| {
            let bounds = (row.key, Some(&just_after(row.key)[..]));
            table.learn(bounds, row.value.map(|_| row).as_slice(), Origin::Read, 0);
        });
    }

    /// Offers a page that was read from this version's runs alone, at its own stream time.
    pub fn offer_page(&self, range: &KeyRange, direction: Direction, max_rows: usize, page: &Page) {
        // Of a scan only the way to its first row is kept, which may have been over many dead rows.
        let is_cut_by_size = page.more && page.rows.len() < max_rows;
        let is_scan = is_cut_by_size || page.rows.len() > MAX_CACHED_PAGE_ROWS;
        let is_long = is_scan || page.rows.bytes().len() > self.rows.max_entry_bytes();
        let mut rows: Vec<_> =
            page.rows.iter().take(if is_long { 1 } else { usize::MAX }).collect();
        let last = rows.last().copied().filter(|_| page.more || is_long);
        let (start, end) = covered(range, direction, last);
        // A page that has stopped among dead rows ends in a delete, and tells of the keys up to that.
        rows.pop_if(|row| row.value.is_none());
        if direction == Direction::Reverse {
            rows.reverse();
        }
        self.rows.admit(self.flush_id, rows.iter().map(Record::size_bytes).sum(), |table| {
            table.learn(
                (start, end.as_deref()),
                &rows,
                Origin::Read,
                newest_rows(direction, max_rows),
            );
        });
    }

    /// Offers a forward page that no reader has asked for, so it counts as unused.
    pub fn learn_page(&self, range: &KeyRange, page: &Page) {
        let rows = Vec::from_iter(page.rows.iter());
        let last = rows.last().copied().filter(|_| page.more);
        let (start, end) = covered(range, Direction::Forward, last);
        self.rows.admit(self.flush_id, page.rows.bytes().len(), |table| {
            table.learn((start, end.as_deref()), &rows, Origin::Write, 0);
        });
    }

    /// Counts a load from object storage that `query` waits for.
    pub fn note_miss(&self, query: QueryRef<'_>, is_first_load: bool) {
        let QueryRef::Range(_, RangeRef { keys, direction, limit }) = query else {
            return self.rows.note_miss(0, is_first_load);
        };
        let has_prefix = self.settings().range_prefix().of_range(keys).is_some();
        self.rows
            .note_miss(if has_prefix { newest_rows(direction, limit) } else { 0 }, is_first_load);
    }

    /// Whether the row cache has rows, and of a later flush.
    pub fn is_overtaken(&self) -> bool {
        !self.rows.is_empty() && self.rows.with_table(|table| table.target > self.flush_id)
    }

    pub(super) fn is_live(&self, row: &Record<'_>) -> bool {
        row.value.is_some() && !self.has_expired(row)
    }

    fn has_expired(&self, row: &Record<'_>) -> bool {
        self.meta
            .as_ref()
            .is_some_and(|it| self.settings().expired(row.key, row.timestamp, it.stream_time))
    }
}

/// The bounds of what a page tells of `range`, if a limit has ended it at `last`.
fn covered<'a>(
    range: &'a KeyRange,
    direction: Direction,
    last: Option<Record<'a>>,
) -> (&'a [u8], Option<Key>) {
    let end = range.end.as_deref().map(Key::from_slice);
    match (last, direction) {
        (Some(last), Direction::Forward) => (&range.start, Some(just_after(last.key))),
        (Some(last), Direction::Reverse) => (last.key, end),
        (None, _) => (&range.start, end),
    }
}

/// [`Usage::newest_rows`](super::usage::Usage::newest_rows) for a read.
fn newest_rows(direction: Direction, max_rows: usize) -> u8 {
    let limit = u8::try_from(max_rows).ok().filter(|&limit| limit != UNKNOWN_LIMIT);
    limit.filter(|_| direction == Direction::Reverse).unwrap_or(0)
}

impl Deref for SuperVersion {
    type Target = Version;

    fn deref(&self) -> &Version {
        &self.version
    }
}
