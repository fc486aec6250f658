//! Rows as they lie in the overlay, the cache or a reply, and how one source is laid over another.

use std::cmp::Ordering;

use tidemark_protocol::{Direction, Record, Timestamp};

const CACHE_LINE_BYTES: usize = 64;

/// One version of a row, borrowed from wherever it lies.
#[derive(Clone, Copy)]
pub(crate) struct Version<'a> {
    pub(crate) key: &'a [u8],
    /// `None` for a delete.
    pub(crate) value: Option<&'a [u8]>,
    /// Stream time when it was written.
    pub(crate) written: Timestamp,
}

impl<'a> Version<'a> {
    pub(crate) fn new(record: Record<'a>, written: Timestamp) -> Self {
        Self { key: record.key, value: record.value, written }
    }
}

impl<'a> From<Record<'a>> for Version<'a> {
    /// For a row of a page, whose timestamp is when it was written.
    fn from(row: Record<'a>) -> Self {
        Self::new(row, row.timestamp)
    }
}

/// Brings `bytes` into the processor's cache. These loads wait for memory all at once, where those
/// of a walk from one record to the next would wait in turn.
#[inline]
pub(crate) fn warm(bytes: &[u8]) {
    std::hint::black_box(bytes.chunks(CACHE_LINE_BYTES).fold(0, |bits, line| bits | line[0]));
}

/// Compares two keys by which is read first.
pub(crate) fn order(direction: Direction, left: &[u8], right: &[u8]) -> Ordering {
    match direction {
        Direction::Forward => left.cmp(right),
        Direction::Reverse => right.cmp(left),
    }
}

/// Lays `newer` over `older`, both sorted in `direction`. If `older` has `more` that is not known,
/// the result ends where `older` does.
pub(crate) fn lay_over<'a>(
    newer: impl Iterator<Item = Version<'a>>,
    older: impl Iterator<Item = Version<'a>>,
    more: bool,
    direction: Direction,
) -> impl Iterator<Item = Version<'a>> {
    let (mut newer, mut older) = (newer.peekable(), older.peekable());
    std::iter::from_fn(move || {
        let Some(old) = older.peek() else {
            return if more { None } else { newer.next() };
        };
        match newer.peek().map_or(Ordering::Greater, |new| order(direction, new.key, old.key)) {
            Ordering::Less => newer.next(),
            Ordering::Equal => older.next().and(newer.next()),
            Ordering::Greater => older.next(),
        }
    })
}

/// The items of an ascending sequence, in `direction`.
pub(crate) fn directed<T>(
    mut ascending: impl DoubleEndedIterator<Item = T> + Clone,
    direction: Direction,
) -> impl Iterator<Item = T> + Clone {
    std::iter::from_fn(move || match direction {
        Direction::Forward => ascending.next(),
        Direction::Reverse => ascending.next_back(),
    })
}
