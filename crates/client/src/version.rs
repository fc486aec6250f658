//! Rows as they lie in the overlay, the cache or a reply, and how one source is laid over another.

use std::cmp::Ordering;

use bytes::Bytes;
use tidemark_protocol::{Direction, Record, Timestamp, wire};

use crate::Row;

/// One version of a row, borrowed from wherever it lies.
#[derive(Clone, Copy)]
pub(crate) struct Version<'a> {
    pub(crate) key: &'a [u8],
    /// `None` for a delete.
    pub(crate) value: Option<&'a [u8]>,
    /// Stream time when it was written.
    pub(crate) written: Timestamp,
    pub(crate) home: Home<'a>,
}

/// What holds a version's bytes, so that they can be handed out without a copy.
#[derive(Clone, Copy)]
pub(crate) enum Home<'a> {
    Packed(&'a Bytes),
    Reply(&'a wire::Row),
    /// A buffer that is still growing, and cannot be shared.
    Growing,
}

impl<'a> Version<'a> {
    pub(crate) fn new(record: Record<'a>, written: Timestamp, home: Home<'a>) -> Self {
        Self { key: record.key, value: record.value, written, home }
    }

    pub(crate) fn to_value(self) -> Option<Bytes> {
        self.value.map(|value| match self.home {
            Home::Packed(bytes) => bytes.slice_ref(value),
            Home::Reply(row) => row.value.clone(),
            Home::Growing => Bytes::copy_from_slice(value),
        })
    }

    pub(crate) fn to_row(self) -> Option<Row> {
        let value = self.to_value()?;
        let key = match self.home {
            Home::Packed(bytes) => bytes.slice_ref(self.key),
            Home::Reply(row) => row.key.clone(),
            Home::Growing => Bytes::copy_from_slice(self.key),
        };
        Some(Row { key, value })
    }
}

impl<'a> From<&'a wire::Row> for Version<'a> {
    fn from(row: &'a wire::Row) -> Self {
        let written = Timestamp(row.written_ms);
        Self { key: &row.key, value: Some(&row.value), written, home: Home::Reply(row) }
    }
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
    mut ascending: impl DoubleEndedIterator<Item = T>,
    direction: Direction,
) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || match direction {
        Direction::Forward => ascending.next(),
        Direction::Reverse => ascending.next_back(),
    })
}
