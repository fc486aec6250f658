//! What to ask a node for: the part of a read that is not known, and a little more, so that the next
//! read is.

use tidemark_protocol::{Direction, RangeRef, Record};

use super::span::Span;
use super::store_index::StoreIndex;
use super::{InlineRange, Key};
use crate::constants::{
    FIRST_READ_AHEAD_ROWS, MAX_QUICK_ROWS, MAX_READ_AHEAD_BYTES, MAX_READ_AHEAD_ROWS,
    SEQUENTIAL_MISSES,
};

/// A range that has come to a gap in what is known. The default is a query to ask as it is.
#[derive(Default)]
pub(crate) struct Miss {
    /// `None` if the whole range is to be asked for, as it is.
    pub(crate) part: Option<Box<MissedPart>>,
    /// Above the read's end. Where time follows the key, that end rises with each read, and what
    /// lies beyond is nothing but the owner's own next writes.
    pub(crate) beyond: Option<Box<InlineRange>>,
}

pub(crate) struct MissedPart {
    rest: InlineRange,
    gap: InlineRange,
}

impl Miss {
    /// All that is left of the `range` that has missed. It starts in the gap.
    pub(crate) fn rest<'a>(&'a self, range: RangeRef<'a>) -> RangeRef<'a> {
        self.part.as_ref().map_or(range, |part| part.rest.as_ref())
    }

    /// What to ask for: from the same start up to the next span, with a limit that is no lower.
    pub(crate) fn gap<'a>(&'a self, range: RangeRef<'a>) -> RangeRef<'a> {
        self.part.as_ref().map_or(range, |part| part.gap.as_ref())
    }

    /// For a `range` with no span near it.
    pub(super) fn whole(range: RangeRef<'_>, index: &StoreIndex) -> Self {
        let beyond = index.hasher.prefix.of(range.keys.start).and_then(|prefix| {
            let start = range.keys.end.filter(|end| end.starts_with(prefix))?;
            Some(InlineRange::forward(start, InlineRange::end_of_prefix(prefix), 1).into())
        });
        Self { part: None, beyond }
    }

    pub(super) fn plan(range: RangeRef<'_>, rest: InlineRange, index: &StoreIndex) -> Self {
        let (keys, direction) = (rest.as_ref().keys, rest.direction);
        let (mut gap, mut ahead, mut lower) = (rest.clone(), 0, None::<&Span>);
        // The span behind the gap, the one ahead of it, and perhaps the prefix's own.
        for span in index.spans_near(keys, index.hasher.of_range(keys), direction).take(3) {
            let (start, end) = (&gap.start[..], gap.end.as_deref());
            let is_behind = match direction {
                Direction::Forward => span.end() == Some(start),
                Direction::Reverse => Some(span.start()) == end,
            };
            match (direction, span.end()) {
                _ if is_behind => ahead = span.ahead[direction as usize],
                (Direction::Forward, _)
                    if span.start() > start && end.is_none_or(|end| span.start() < end) =>
                {
                    gap.end = Some(Key::from_slice(span.start()));
                }
                (Direction::Reverse, Some(top))
                    if top > start && end.is_none_or(|end| top < end) =>
                {
                    gap.start = Key::from_slice(top);
                }
                _ => {}
            }
            if span.end() == Some(&gap.start[..]) {
                lower = Some(span);
            }
        }
        gap.limit = gap.limit.saturating_add(ahead.into());
        // With no declared prefix, only an end that has been seen to move is worth a second range.
        // In reverse, the span below may be any that was ever read, and far beyond a small limit.
        let prefix = index.hasher.prefix.of_range(keys);
        let may_be_far = prefix.is_none() && direction == Direction::Reverse;
        let has_moved = lower.is_some() && !(may_be_far && keys.start.is_empty());
        let lower = lower.filter(|_| !may_be_far || rest.limit > MAX_QUICK_ROWS);
        let is_inside = |end: &&[u8]| prefix.map_or(has_moved, |it| end.starts_with(it));
        let beyond = keys.end.filter(|&end| gap.end.as_deref() == Some(end)).filter(is_inside).map(
            |start| {
                let rows = lower.map_or(0, |span| span.ahead[Direction::Forward as usize]);
                let end = prefix.and_then(InlineRange::end_of_prefix);
                InlineRange::forward(start, end, usize::from(rows) + 1).into()
            },
        );
        let is_whole = gap.as_ref() == range && rest == gap;
        Self { part: (!is_whole).then(|| MissedPart { rest, gap }.into()), beyond }
    }
}

/// How many more rows to ask for when a read runs off a page of `page_rows`, like those in `sample`.
pub(super) fn rows_ahead(page_rows: usize, sample: &[Record<'_>]) -> u16 {
    let sample_bytes: usize = sample.iter().map(Record::size_bytes).sum();
    let by_bytes = (MAX_READ_AHEAD_BYTES * sample.len()).checked_div(sample_bytes);
    (2 * page_rows).min(by_bytes.unwrap_or(usize::MAX)).min(MAX_READ_AHEAD_ROWS) as u16
}

/// Notices that a store's misses come in ascending order: keys that rise with time, or a scan. Then
/// it reads ahead. Beyond the store's last key there is nothing, so rising keys need no read again.
#[derive(Default)]
pub(crate) struct SequenceDetector {
    last: Key,
    /// How many round trips in a row have ended above the one before.
    streak: u32,
}

impl SequenceDetector {
    /// Takes the last key of a round trip, and gives what else to ask for in it.
    pub(crate) fn note(&mut self, key: &[u8]) -> Option<InlineRange> {
        self.streak = if *key > *self.last { self.streak.saturating_add(1) } else { 0 };
        self.last.clear();
        self.last.extend_from_slice(key);
        let doublings = self.streak.checked_sub(SEQUENTIAL_MISSES)?.min(u16::BITS);
        let rows = (FIRST_READ_AHEAD_ROWS << doublings).min(MAX_READ_AHEAD_ROWS);
        Some(InlineRange::forward(key, None, rows))
    }
}
