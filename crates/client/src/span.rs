//! The first rows of a range, known without a gap: a page that the cache keeps up to date.

use bytes::Bytes;
use tidemark_protocol::{Direction, KeyRange, Record, Records, RecordsBuilder};

use crate::Range;
use crate::version::{Home, Version, lay_over};

const MAX_ROWS: usize = 128;
const MAX_BYTES: usize = 64 << 10;
/// A packed record's lengths and timestamp, or a little more.
const HEADER_BYTES: usize = 12;

pub(crate) struct Span {
    /// What was asked. Its limit bounds the rows, however many are added.
    range: Range,
    /// In the range's order. Each timestamp is the stream time at which the row was written.
    rows: Records,
    /// The position of the last row, if the range may have more beyond it.
    edge: Option<usize>,
}

impl Span {
    /// Copies the first `rows` of `range`, so that nothing larger is kept alive.
    pub(crate) fn new<'a>(
        range: &Range,
        rows: impl Iterator<Item = Version<'a>>,
        more: bool,
    ) -> Option<Self> {
        let keys = KeyRange {
            start: Bytes::copy_from_slice(&range.keys.start),
            end: range.keys.end.as_deref().map(Bytes::copy_from_slice),
        };
        Self::pack(Range { keys, limit: range.limit.min(MAX_ROWS), ..*range }, rows, more)
    }

    /// `None` if nothing would be known.
    fn pack<'a>(
        range: Range,
        rows: impl Iterator<Item = Version<'a>>,
        mut more: bool,
    ) -> Option<Self> {
        let (mut kept, mut size_bytes) = (Vec::with_capacity(range.limit), 0);
        for Version { key, value, written, .. } in rows {
            let row_bytes = HEADER_BYTES + key.len() + value.map_or(0, <[u8]>::len);
            if kept.len() == range.limit || size_bytes + row_bytes > MAX_BYTES {
                more = true;
                break;
            }
            size_bytes += row_bytes;
            kept.push(Record { key, value, timestamp: written });
        }
        let (mut packed, mut last) = (RecordsBuilder::with_capacity(size_bytes), None);
        for record in kept {
            last = Some(packed.push(record).ok()?);
        }
        let edge = if more { Some(last?) } else { None };
        Some(Self { range, rows: packed.finish(), edge })
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.rows.bytes().len() + 2 * self.range.keys.start.len()
    }

    fn versions(&self) -> impl Iterator<Item = Version<'_>> {
        let home = Home::Packed(self.rows.bytes());
        self.rows.iter().map(move |record| Version::new(record, record.timestamp, home))
    }

    /// The first rows of `keys` and whether there may be more, if the span was asked for all of them.
    pub(crate) fn page<'a>(
        &'a self,
        keys: &'a KeyRange,
    ) -> Option<(impl Iterator<Item = Version<'a>>, bool)> {
        let asked = &self.range.keys;
        let ends_within =
            asked.end.as_ref().is_none_or(|far| keys.end.as_ref().is_some_and(|end| end <= far));
        if keys.start < asked.start || !ends_within {
            return None;
        }
        let more = self.edge.map(|edge| self.rows.at(edge).key).is_some_and(|edge| {
            match self.range.direction {
                Direction::Forward => keys.end.as_deref().is_none_or(|end| edge < end),
                Direction::Reverse => *edge > *keys.start,
            }
        });
        let whole = keys == asked;
        Some((self.versions().filter(move |row| whole || keys.contains(row.key)), more))
    }

    /// The span after `changes`, which come in its order, with only the rows that are `live`.
    pub(crate) fn updated<'a>(
        &'a self,
        changes: impl Iterator<Item = Version<'a>>,
        live: impl Fn(&Version<'_>) -> bool,
    ) -> Option<Self> {
        let changes = changes.filter(|change| self.range.keys.contains(change.key));
        let more = self.edge.is_some();
        let rows = lay_over(changes, self.versions(), more, self.range.direction);
        Self::pack(self.range.clone(), rows.filter(live), more)
    }
}
