//! A known range: two bounds and all the live rows between them. No I/O.

use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_protocol::{KeyRange, Record, Records, RecordsBuilder, Timestamp};

use crate::error::Problem;
use crate::format::{Entry, StoredEntry};

const MALFORMED: Problem = "a known range is malformed";
/// In place of the length of an end, where there is none.
const OPEN: u32 = u32::MAX;
/// The lengths of a row's key and value, and its time.
const ROW_HEADER_BYTES: usize = 2 + 4 + 8;

/// A key or a bound. Most need no allocation.
pub type Key = SmallVec<[u8; 24]>;

/// The lowest key above `key`.
pub fn just_after(key: &[u8]) -> Key {
    let mut after = Key::from_slice(key);
    after.push(0);
    after
}

/// Whether `key` is below `end`, which may be open.
pub fn is_below(key: &[u8], end: Option<&[u8]>) -> bool {
    end.is_none_or(|end| key < end)
}

/// The end of a known range and then its rows in key order, in one buffer that clones share. Its
/// start is its key in the table. Some rows may have expired, and none is a tombstone.
#[derive(Clone)]
pub struct Span(Arc<[u8]>);

impl Span {
    pub fn new(end: Option<&[u8]>, rows: &[Record<'_>]) -> Self {
        let rows_bytes: usize = rows.iter().map(Self::row_bytes).sum();
        let end_bytes = end.unwrap_or_default();
        let mut packed = Vec::with_capacity(size_of::<u32>() + end_bytes.len() + rows_bytes);
        packed.extend(end.map_or(OPEN, |end| end.len() as u32).to_le_bytes());
        packed.extend_from_slice(end_bytes);
        for row in rows {
            let value = row.value.expect("a span has no tombstones");
            let key_bytes = u16::try_from(row.key.len()).expect("a row's lengths were checked");
            packed.extend(key_bytes.to_le_bytes());
            packed.extend((value.len() as u32).to_le_bytes());
            packed.extend(row.timestamp.0.to_le_bytes());
            packed.extend_from_slice(row.key);
            packed.extend_from_slice(value);
        }
        Self(packed.into())
    }

    /// What `row` adds to a span.
    pub fn row_bytes(row: &Record<'_>) -> usize {
        ROW_HEADER_BYTES + row.key.len() + row.value.map_or(0, <[u8]>::len)
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.len() as u64
    }

    /// The first key beyond it, unless it is open.
    pub fn end(&self) -> Option<&[u8]> {
        self.parts().0
    }

    pub fn has_rows(&self) -> bool {
        !self.parts().1.is_empty()
    }

    /// Timestamps are times of writing.
    pub fn rows(&self) -> impl Iterator<Item = Record<'_>> {
        let mut rest = self.parts().1;
        std::iter::from_fn(move || {
            let (key_bytes, header) = rest.split_first_chunk()?;
            let (value_bytes, header) = header.split_first_chunk()?;
            let (written, fields) = header.split_first_chunk()?;
            let (key, fields) = fields.split_at(u16::from_le_bytes(*key_bytes).into());
            let (value, after) = fields.split_at(u32::from_le_bytes(*value_bytes) as usize);
            rest = after;
            let timestamp = Timestamp(u64::from_le_bytes(*written));
            Some(Record { key, value: Some(value), timestamp })
        })
    }

    pub fn find(&self, key: &[u8]) -> Option<Entry<'_>> {
        let row = self.rows().find(|row| row.key >= key).filter(|row| row.key == key)?;
        Some(Entry { key: row.key, value: row.value, written: row.timestamp })
    }

    fn parts(&self) -> (Option<&[u8]>, &[u8]) {
        let (end_bytes, rest) = self.0.split_first_chunk().expect("a span begins with a length");
        match u32::from_le_bytes(*end_bytes) {
            OPEN => (None, rest),
            end_bytes => (Some(&rest[..end_bytes as usize]), &rest[end_bytes as usize..]),
        }
    }
}

/// A span outside its table.
#[derive(Clone)]
pub struct KnownRange {
    pub start: Key,
    pub span: Span,
    /// See [`Usage::newest_rows`](super::span_table::Usage::newest_rows).
    pub newest_rows: u8,
}

impl KnownRange {
    pub fn keys(&self) -> KeyRange {
        let end = self.span.end().map(Bytes::copy_from_slice);
        KeyRange { start: Bytes::copy_from_slice(&self.start), end }
    }

    pub fn rows(&self) -> impl Iterator<Item = Record<'_>> {
        self.span.rows()
    }

    /// `None` if a bound is longer than a key may be.
    pub fn to_stored(&self) -> Option<StoredEntry> {
        let (key, end) = (&self.start[..], self.span.end());
        let mut records = RecordsBuilder::with_capacity(self.span.size_bytes() as usize);
        let is_one_row = self.span.has_rows() && end == Some(&just_after(key));
        let bounds =
            (!is_one_row).then_some(Record { key, value: end, timestamp: Timestamp::ZERO });
        bounds
            .into_iter()
            .chain(self.span.rows())
            .try_for_each(|it| records.push(it).map(drop))
            .ok()?;
        let reverse = !is_one_row && self.newest_rows > 0;
        let limit = if reverse { self.newest_rows.into() } else { u32::from(!is_one_row) };
        Some(StoredEntry { records: records.finish_loosely().into(), limit, reverse, more: false })
    }

    pub fn parse(stored: &StoredEntry) -> Result<Self, Problem> {
        let records = Records::parse(stored.records.clone()).or(Err(MALFORMED))?;
        let first = records.iter().next().ok_or(MALFORMED)?;
        let (mut start, mut end) = (Key::from_slice(first.key), first.value.map(Key::from_slice));
        let mut rows: Vec<_> = records.iter().skip(1).collect();
        if stored.limit == 0 {
            end = Some(just_after(first.key));
            rows.extend(first.value.map(|_| first));
        }
        rows.sort_by_key(|row| row.key);
        let is_within =
            |row: &Record<'_>| row.key >= first.key && is_below(row.key, end.as_deref());
        if !rows.iter().all(|row| row.value.is_some() && is_within(row))
            || !rows.is_sorted_by(|lower, upper| lower.key < upper.key)
        {
            return Err(MALFORMED);
        }
        match (stored.more, stored.reverse) {
            (true, false) => end = Some(just_after(rows.last().ok_or(MALFORMED)?.key)),
            (true, true) => start = Key::from_slice(rows.first().ok_or(MALFORMED)?.key),
            (false, _) => {}
        }
        let newest_rows = if stored.reverse { stored.limit.min(u8::MAX.into()) as u8 } else { 0 };
        Ok(Self { start, span: Span::new(end.as_deref(), &rows), newest_rows })
    }
}
