//! The first rows of a range, known without a gap: a page that the cache keeps up to date.

use smallvec::SmallVec;
use tidemark_protocol::{Direction, Record, Records, RecordsBuilder, Timestamp, lay_over};

use super::overlay::warm;
use crate::Range;
use crate::rows::USUAL_ROWS;

const MAX_ROWS: u8 = 128;
const MAX_BYTES: usize = 64 << 10;

pub(crate) struct Span {
    /// First the keys that were asked, as a record whose key is their start and whose value is their
    /// end. Then the rows in the range's order, each with the stream time at which it was written.
    packed: Records,
    /// The range's limit. The span keeps no more rows than this, however many are written.
    limit: u8,
    /// The position of the last row, if the range may have more beyond it.
    edge: Option<u32>,
}

/// The keys that a span was asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Asked<'a> {
    start: &'a [u8],
    end: Option<&'a [u8]>,
}

impl<'a> Asked<'a> {
    fn of(range: &'a Range) -> Self {
        Self { start: &range.keys.start, end: range.keys.end.as_deref() }
    }

    fn contains(self, key: &[u8]) -> bool {
        key >= self.start && self.end.is_none_or(|end| key < end)
    }

    fn covers(self, other: Self) -> bool {
        let ends_within = self.end.is_none_or(|far| other.end.is_some_and(|end| end <= far));
        self.start <= other.start && ends_within
    }
}

impl Span {
    /// Copies the first `rows` of `range`, so that nothing larger is kept alive.
    pub(crate) fn new<'a>(
        range: &Range,
        rows: impl Iterator<Item = Record<'a>>,
        more: bool,
    ) -> Option<Self> {
        Self::pack(Asked::of(range), range.limit.min(MAX_ROWS.into()) as u8, rows, more)
    }

    /// `None` if nothing would be known.
    fn pack<'a>(
        Asked { start, end }: Asked<'_>,
        limit: u8,
        rows: impl Iterator<Item = Record<'a>>,
        mut more: bool,
    ) -> Option<Self> {
        let asked = Record { key: start, value: end, timestamp: Timestamp::ZERO };
        let (mut kept, mut size_bytes) = (SmallVec::<[_; USUAL_ROWS]>::new(), asked.size_bytes());
        for row in rows {
            if kept.len() == limit.into() || size_bytes + row.size_bytes() > MAX_BYTES {
                more = true;
                break;
            }
            size_bytes += row.size_bytes();
            kept.push(row);
        }
        let (mut packed, mut last) = (RecordsBuilder::with_capacity(size_bytes), None);
        packed.push(asked).ok()?;
        for &row in &kept {
            last = Some(packed.push(row).ok()? as u32);
        }
        let edge = if more { Some(last?) } else { None };
        Some(Self { packed: packed.finish(), limit, edge })
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.packed.bytes().len()
    }

    fn unpack(&self) -> (Asked<'_>, impl Iterator<Item = Record<'_>>) {
        let mut records = self.packed.iter();
        let asked = records.next().expect("a span starts with what was asked");
        let rows = records.enumerate().map(|(index, record)| {
            // The first row may be all that is looked at, if the overlay has enough before it.
            if index == 1 {
                warm(self.packed.bytes());
            }
            record
        });
        (Asked { start: asked.key, end: asked.value }, rows)
    }

    /// The first rows of `range` and whether there may be more, if the span was asked for all its
    /// keys. The span is in the same direction.
    pub(crate) fn page<'a>(
        &'a self,
        range: &'a Range,
    ) -> Option<(impl Iterator<Item = Record<'a>>, bool)> {
        let ((asked, rows), keys) = (self.unpack(), Asked::of(range));
        let whole = keys == asked;
        if !whole && !asked.covers(keys) {
            return None;
        }
        let goes_beyond = |edge: &[u8]| match range.direction {
            Direction::Forward => keys.end.is_none_or(|end| edge < end),
            Direction::Reverse => edge > keys.start,
        };
        let more =
            self.edge.is_some_and(|edge| whole || goes_beyond(self.packed.at(edge as usize).key));
        Some((rows.filter(move |row| whole || keys.contains(row.key)), more))
    }

    /// The span after `changes`, with only the rows that are `live`. Both are in `direction`.
    pub(crate) fn updated<'a>(
        &'a self,
        direction: Direction,
        changes: impl Iterator<Item = Record<'a>>,
        live: impl Fn(&Record<'_>) -> bool,
    ) -> Option<Self> {
        let ((asked, rows), more) = (self.unpack(), self.edge.is_some());
        let changes = changes.filter(|change| asked.contains(change.key));
        Self::pack(asked, self.limit, lay_over(changes, rows, more, direction).filter(live), more)
    }
}
