//! What can be asked, and what comes back.

use bytes::Bytes;
use tidemark_protocol::{
    Direction, Invalid, KeyRange, Page, QueryRef, RangeRef, check_bound, wire,
};

use crate::Rows;

/// One of a task's stores: its index among those given to [`Client::open`](crate::Client::open), where a
/// [family](crate::StoreSpec::members) counts as its members.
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
        self.as_ref().is_empty()
    }

    pub(crate) fn check(&self) -> Result<(), Invalid> {
        check_bound(&self.keys.start)?;
        self.keys.end.as_deref().map_or(Ok(()), check_bound)
    }

    /// What is left to read after `page`, of which `rows` rows counted toward the limit.
    pub(crate) fn after(&self, page: &Page, rows: usize) -> Option<Self> {
        let last = (page.more && rows < self.limit).then(|| page.rows.iter().last())??;
        let keys = self.keys.after(last.key, self.direction);
        Some(Self { keys, direction: self.direction, limit: self.limit - rows })
            .filter(|rest| !rest.is_empty())
    }

    pub(crate) fn as_ref(&self) -> RangeRef<'_> {
        RangeRef { keys: (&self.keys).into(), direction: self.direction, limit: self.limit }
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
    pub(crate) fn as_ref(&self) -> QueryRef<'_> {
        match self {
            Self::Get(store, key) => QueryRef::Get(store.0, key),
            Self::Range(store, range) => QueryRef::Range(store.0, range.as_ref()),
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

/// Each query in `queries`, as it is packed and as it reads.
pub(crate) fn packed_queries(
    mut queries: &[u8],
) -> impl Iterator<Item = (&[u8], QueryRef<'_>)> + Clone {
    std::iter::from_fn(move || {
        let before = queries;
        let query = QueryRef::take(&mut queries)?;
        Some((&before[..before.len() - queries.len()], query))
    })
}
