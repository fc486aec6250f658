//! What can be asked, and what comes back.

use std::hash::{Hash, Hasher};

use bytes::Bytes;
use tidemark_protocol::{Direction, Invalid, KeyRange, Page, check_key, wire};

use crate::Rows;

/// One of a task's stores: its index among those given to [`Client::open`](crate::Client::open).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Store(pub usize);

/// Which rows to read, in which order, and how many at most.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Range {
    /// The keys.
    pub keys: KeyRange,
    /// The order.
    pub direction: Direction,
    /// The most rows.
    pub limit: usize,
}

impl Range {
    /// Every row.
    pub fn all() -> Self {
        KeyRange::all().into()
    }

    /// From `start` up to but not including `end`.
    pub fn between(start: &[u8], end: &[u8]) -> Self {
        KeyRange::between(start, end).into()
    }

    /// Every key that starts with `prefix`.
    pub fn prefix(prefix: &[u8]) -> Self {
        KeyRange::prefix(prefix).into()
    }

    /// Highest key first.
    #[must_use]
    pub fn reverse(self) -> Self {
        Self { direction: Direction::Reverse, ..self }
    }

    /// At most `rows`.
    #[must_use]
    pub fn limit(self, rows: usize) -> Self {
        Self { limit: rows, ..self }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.limit == 0 || self.keys.is_empty()
    }

    pub(crate) fn check(&self) -> Result<(), Invalid> {
        check_key(&self.keys.start)?;
        self.keys.end.as_deref().map_or(Ok(()), check_key)
    }

    /// What is left to read after `page`, of which `rows` rows counted toward the limit.
    pub(crate) fn after(&self, page: &Page, rows: usize) -> Option<Self> {
        let last = (page.more && rows < self.limit).then(|| page.rows.iter().last())??;
        let keys = self.keys.after(last.key, self.direction);
        Some(Self { keys, direction: self.direction, limit: self.limit - rows })
            .filter(|rest| !rest.is_empty())
    }

    /// What is left to read after `rows` rows of `part`, which starts where this range does and
    /// was read to its end, or as far as the key `edge`.
    pub(crate) fn beyond(&self, part: &Self, edge: Option<&[u8]>, rows: usize) -> Option<Self> {
        let limit = self.limit.checked_sub(rows).filter(|&limit| limit > 0)?;
        let keys = match (edge, self.direction) {
            (Some(edge), _) => self.keys.after(edge, self.direction),
            (None, Direction::Forward) => {
                KeyRange { start: part.keys.end.clone()?, ..self.keys.clone() }
            }
            (None, Direction::Reverse) => {
                KeyRange { end: Some(part.keys.start.clone()), ..self.keys.clone() }
            }
        };
        Some(Self { keys, direction: self.direction, limit }).filter(|rest| !rest.is_empty())
    }

    pub(crate) fn to_wire(&self) -> wire::Range {
        wire::Range {
            start: self.keys.start.clone(),
            end: self.keys.end.clone(),
            reverse: self.direction == Direction::Reverse,
            limit: self.limit.try_into().unwrap_or(0),
        }
    }
}

impl From<KeyRange> for Range {
    /// All of `keys`, lowest first.
    fn from(keys: KeyRange) -> Self {
        Self { keys, direction: Direction::Forward, limit: usize::MAX }
    }
}

/// One read of several that share a round trip.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query {
    /// One key.
    Get(Store, Bytes),
    /// A range.
    Range(Store, Range),
}

impl Query {
    pub(crate) fn store(&self) -> Store {
        let (Self::Get(store, _) | Self::Range(store, _)) = self;
        *store
    }

    /// Its key, or the start of its range.
    pub(crate) fn key(&self) -> &[u8] {
        match self {
            Self::Get(_, key) => key,
            Self::Range(_, range) => &range.keys.start,
        }
    }

    /// About how much of a request it takes.
    pub(crate) fn size_bytes(&self) -> usize {
        match self {
            Self::Get(_, key) => key.len(),
            Self::Range(_, Range { keys, .. }) => {
                keys.start.len() + keys.end.as_ref().map_or(0, Bytes::len)
            }
        }
    }
}

impl Hash for Query {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Self::Get(store, key) => (store.0, key).hash(state),
            Self::Range(store, Range { keys, .. }) => (store.0, &keys.start, &keys.end).hash(state),
        }
    }
}

/// The answer to the [`Query`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The value, if there is such a row.
    Get(Option<Bytes>),
    /// The rows.
    Range(Rows),
}
