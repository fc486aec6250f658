//! A range that owns its bounds, mostly without an allocation.

use tidemark_protocol::{Direction, KeyRangeRef, RangeRef};

use super::Key;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct InlineRange {
    pub(crate) start: Key,
    /// Exclusive. `None`: to the last key.
    pub(crate) end: Option<Key>,
    pub(crate) direction: Direction,
    pub(crate) limit: usize,
}

impl InlineRange {
    /// The first `limit` rows from `start` up.
    pub(crate) fn forward(start: &[u8], end: Option<Key>, limit: usize) -> Self {
        Self { start: Key::from_slice(start), end, direction: Direction::Forward, limit }
    }

    /// The first key beyond those that start with `prefix`, if there is one.
    pub(crate) fn end_of_prefix(prefix: &[u8]) -> Option<Key> {
        let last = prefix.iter().rposition(|&byte| byte != u8::MAX)?;
        let mut end = Key::from_slice(&prefix[..=last]);
        end[last] += 1;
        Some(end)
    }

    #[inline]
    pub(crate) fn as_ref(&self) -> RangeRef<'_> {
        let keys = KeyRangeRef { start: &self.start, end: self.end.as_deref() };
        RangeRef { keys, direction: self.direction, limit: self.limit }
    }

    /// What is left of `range` after `rows` rows of `part`, which starts where that does and was read
    /// to its end, or as far as the key `edge`.
    pub(crate) fn beyond(
        range: RangeRef<'_>,
        part: KeyRangeRef<'_>,
        edge: Option<&[u8]>,
        rows: usize,
    ) -> Option<Self> {
        let limit = range.limit.checked_sub(rows).filter(|&limit| limit > 0)?;
        let mut rest = Self { limit, ..range.into() };
        match (edge, range.direction) {
            (Some(edge), Direction::Forward) => rest.start = successor(edge),
            (None, Direction::Forward) => rest.start = Key::from_slice(part.end?),
            (_, Direction::Reverse) => rest.end = Some(Key::from_slice(edge.unwrap_or(part.start))),
        }
        (!rest.as_ref().is_empty()).then_some(rest)
    }
}

impl From<RangeRef<'_>> for InlineRange {
    #[inline]
    fn from(RangeRef { keys, direction, limit }: RangeRef<'_>) -> Self {
        Self {
            start: Key::from_slice(keys.start),
            end: keys.end.map(Key::from_slice),
            direction,
            limit,
        }
    }
}

/// The lowest key above `key`.
pub(super) fn successor(key: &[u8]) -> Key {
    let mut next = Key::from_slice(key);
    next.push(0);
    next
}
