//! A known range: two bounds and all the live rows between them. No I/O.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_protocol::{KeyRange, MAX_KEY_BYTES, MAX_VALUE_BYTES, Record, Timestamp};

use crate::constants::SMALL_READ_BYTES;
use crate::error::Problem;
use crate::format::{Entry, Row, compress, decompress};

/// The sizes of such spans' rows. Fewer bytes gain little, and more would need a loan to unpack.
const PACKED_SPAN_BYTES: RangeInclusive<usize> = 256..=SMALL_READ_BYTES as usize;

pub const MALFORMED: Problem = "a known range is malformed";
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

/// The end of a known range and then its rows in key order, in a buffer of type `B`. Its
/// start is kept beside it. Some rows may have expired, and none is a tombstone.
///
/// ```text
/// the end's length u32, the rows' length u16 if they are compressed (or 0), the end, the rows
/// ```
#[derive(Clone, Copy)]
pub struct Span<B = Vec<u8>>(B);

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
        Self(bytes)
    }

    /// The same with its rows compressed, if that is worth it.
    pub fn packed(self) -> Self {
        let (end, unpacked_bytes, rows) = self.borrowed().parts();
        let is_due = unpacked_bytes == 0 && PACKED_SPAN_BYTES.contains(&rows.len());
        let Some(packed) = is_due.then(|| compress(rows)).flatten() else { return self };
        let mut bytes = Self::header(end, rows.len() as u16, packed.len());
        bytes.extend(packed);
        Self(bytes)
    }

    /// What `row` adds to a span.
    pub fn row_bytes(row: &Record<'_>) -> usize {
        ROW_HEADER_BYTES + row.key.len() + row.value.map_or(0, <[u8]>::len)
    }

    pub fn borrowed(&self) -> Span<&[u8]> {
        Span(&self.0)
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
}

/// A span's end, the length of its rows if they are compressed, and its rows.
type Parts<'a> = (Option<&'a [u8]>, u16, &'a [u8]);

impl<'a> Span<&'a [u8]> {
    /// Unless they were made here, [`Span::check`] must come before any other use.
    pub fn of_bytes(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn bytes(&self) -> &'a [u8] {
        self.0
    }

    pub fn copied(self) -> Span {
        Span(self.0.to_vec())
    }

    /// The same rows, up to another `end`.
    pub fn with_end(self, end: Option<&[u8]>) -> Span {
        let (_, unpacked_bytes, rows) = self.parts();
        let mut bytes = <Span>::header(end, unpacked_bytes, rows.len());
        bytes.extend_from_slice(rows);
        Span(bytes)
    }

    /// The first key beyond it, unless it is open.
    pub fn end(self) -> Option<&'a [u8]> {
        self.parts().0
    }

    pub fn has_rows(self) -> bool {
        !self.parts().2.is_empty()
    }

    pub fn rows(self) -> SpanRows<'a> {
        self.try_rows().expect("a span was checked")
    }

    /// Whether it is whole, and its rows are in order from `start` to its end.
    pub fn check(self, start: &[u8]) -> Result<(), Problem> {
        let (rows, mut last) = (self.try_rows().ok_or(MALFORMED)?, None);
        let mut is_sound = |row: &Record<'_>| {
            let value_bytes = row.value.map_or(0, <[u8]>::len);
            let is_next = last.replace(Key::from_slice(row.key)).is_none_or(|it| *it < *row.key);
            let is_within = start <= row.key && is_below(row.key, self.end());
            is_next && is_within && row.key.len() <= MAX_KEY_BYTES && value_bytes <= MAX_VALUE_BYTES
        };
        let sound = rows.iter().take_while(|row| is_sound(row));
        let sound_bytes: usize = sound.map(|row| <Span>::row_bytes(&row)).sum();
        (sound_bytes == rows.0.len() && is_below(start, self.end())).then_some(()).ok_or(MALFORMED)
    }

    fn try_rows(self) -> Option<SpanRows<'a>> {
        Some(SpanRows(match self.try_parts()? {
            (_, 0, rows) => rows.into(),
            (_, unpacked_bytes, packed) => decompress(packed, unpacked_bytes.into())?.into(),
        }))
    }

    fn parts(self) -> Parts<'a> {
        self.try_parts().expect("a span was checked")
    }

    fn try_parts(self) -> Option<Parts<'a>> {
        let (&[end_bytes @ .., low, high], rest) = self.0.split_first_chunk::<HEADER_BYTES>()?;
        let (end_bytes, unpacked_bytes) =
            (u32::from_le_bytes(end_bytes), u16::from_le_bytes([low, high]));
        let (end, rows) =
            rest.split_at_checked(if end_bytes == OPEN { 0 } else { end_bytes as usize })?;
        Some(((end_bytes != OPEN).then_some(end), unpacked_bytes, rows))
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
            let (key, fields) = fields.split_at_checked(u16::from_le_bytes(*key_bytes).into())?;
            let (value, after) =
                fields.split_at_checked(u32::from_le_bytes(*value_bytes) as usize)?;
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
}

impl KnownRange {
    pub fn keys(&self) -> KeyRange {
        let end = self.span.borrowed().end().map(Bytes::copy_from_slice);
        KeyRange { start: Bytes::copy_from_slice(&self.start), end }
    }

    pub fn rows(&self) -> Vec<Row> {
        let copy = |row: Record<'_>| Row {
            key: Bytes::copy_from_slice(row.key),
            value: Bytes::copy_from_slice(row.value.unwrap_or_default()),
            written: row.timestamp,
        };
        self.span.borrowed().rows().iter().map(copy).collect()
    }
}
