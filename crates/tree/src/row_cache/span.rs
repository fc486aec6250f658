//! A known range: two bounds and all the live rows between them. No I/O.

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_protocol::{KeyRange, Record, Records, RecordsBuilder, Timestamp};

use crate::constants::SMALL_READ_BYTES;
use crate::error::Problem;
use crate::format::{Entry, Row, StoredEntry, compress, decompress};

/// The sizes of such spans' rows. Fewer bytes gain little, and more would need a loan to unpack.
const PACKED_SPAN_BYTES: RangeInclusive<usize> = 256..=SMALL_READ_BYTES as usize;

const MALFORMED: Problem = "a known range is malformed";
/// In place of the length of an end, where there is none.
const OPEN: u32 = u32::MAX;
const HEADER_BYTES: usize = 4 + 2;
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
///
/// ```text
/// the end's length u32, the rows' length u16 if they are compressed (or 0), the end, the rows
/// ```
#[derive(Clone)]
pub struct Span(Arc<[u8]>);

/// A span's rows, not compressed.
pub struct SpanRows<'a>(Cow<'a, [u8]>);

impl Span {
    pub fn new(end: Option<&[u8]>, rows: &[Record<'_>]) -> Self {
        let mut bytes = Self::header(end, 0, rows.iter().map(Self::row_bytes).sum());
        for row in rows {
            let value = row.value.expect("a span has no tombstones");
            let key_bytes = u16::try_from(row.key.len()).expect("a row's lengths were checked");
            bytes.extend(key_bytes.to_le_bytes());
            bytes.extend((value.len() as u32).to_le_bytes());
            bytes.extend(row.timestamp.0.to_le_bytes());
            bytes.extend_from_slice(row.key);
            bytes.extend_from_slice(value);
        }
        Self(bytes.into())
    }

    /// The same with its rows compressed, if that is worth it.
    pub fn packed(self) -> Self {
        let (end, unpacked_bytes, rows) = self.parts();
        let is_due = unpacked_bytes == 0 && PACKED_SPAN_BYTES.contains(&rows.len());
        let Some(packed) = is_due.then(|| compress(rows)).flatten() else { return self };
        let mut bytes = Self::header(end, rows.len() as u16, packed.len());
        bytes.extend(packed);
        Self(bytes.into())
    }

    /// The same rows, up to another `end`.
    pub fn with_end(&self, end: Option<&[u8]>) -> Self {
        let (_, unpacked_bytes, rows) = self.parts();
        let mut bytes = Self::header(end, unpacked_bytes, rows.len());
        bytes.extend_from_slice(rows);
        Self(bytes.into())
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
        !self.parts().2.is_empty()
    }

    pub fn rows(&self) -> SpanRows<'_> {
        SpanRows(match self.parts() {
            (_, 0, rows) => rows.into(),
            (_, unpacked_bytes, packed) => {
                decompress(packed, unpacked_bytes.into()).expect("a span was packed here").into()
            }
        })
    }

    /// With room for `rows_bytes`.
    fn header(end: Option<&[u8]>, unpacked_bytes: u16, rows_bytes: usize) -> Vec<u8> {
        let end_bytes = end.unwrap_or_default();
        let mut bytes = Vec::with_capacity(HEADER_BYTES + end_bytes.len() + rows_bytes);
        bytes.extend(end.map_or(OPEN, |end| end.len() as u32).to_le_bytes());
        bytes.extend(unpacked_bytes.to_le_bytes());
        bytes.extend_from_slice(end_bytes);
        bytes
    }

    fn parts(&self) -> (Option<&[u8]>, u16, &[u8]) {
        let (&[end_bytes @ .., low, high], rest) =
            self.0.split_first_chunk::<HEADER_BYTES>().expect("a span has a header");
        let (end_bytes, unpacked_bytes) =
            (u32::from_le_bytes(end_bytes), u16::from_le_bytes([low, high]));
        let (end, rows) = rest.split_at(if end_bytes == OPEN { 0 } else { end_bytes as usize });
        ((end_bytes != OPEN).then_some(end), unpacked_bytes, rows)
    }
}

impl SpanRows<'_> {
    /// Timestamps are times of writing.
    pub fn iter(&self) -> impl Iterator<Item = Record<'_>> {
        let mut rest = &self.0[..];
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
        let row = self.iter().find(|row| row.key >= key).filter(|row| row.key == key)?;
        Some(Entry { key: row.key, value: row.value, written: row.timestamp })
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

    pub fn rows(&self) -> Vec<Row> {
        let copy = |row: Record<'_>| Row {
            key: Bytes::copy_from_slice(row.key),
            value: Bytes::copy_from_slice(row.value.unwrap_or_default()),
            written: row.timestamp,
        };
        self.span.rows().iter().map(copy).collect()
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
            .chain(self.span.rows().iter())
            .try_for_each(|it| records.push(it).map(drop))
            .ok()?;
        let reverse = !is_one_row && self.newest_rows > 0;
        let limit = if reverse { self.newest_rows.into() } else { u32::from(!is_one_row) };
        Some(StoredEntry::new(records.finish_loosely().into(), limit, reverse))
    }

    pub fn parse(stored: &StoredEntry) -> Result<Self, Problem> {
        let records = Records::parse(stored.unpacked_records()?).or(Err(MALFORMED))?;
        let first = records.iter().next().ok_or(MALFORMED)?;
        let (start, mut end) = (Key::from_slice(first.key), first.value.map(Key::from_slice));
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
        let newest_rows = if stored.reverse { stored.limit.min(u8::MAX.into()) as u8 } else { 0 };
        Ok(Self { start, span: Span::new(end.as_deref(), &rows), newest_rows })
    }
}
