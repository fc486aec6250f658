//! What a read asks a node for: the queries that the task could not answer, and ranges to read ahead.

use smallvec::SmallVec;
use tidemark_protocol::QueryRef;

use super::round_trip::{Fetched, Reply};
use super::{Prefetched, if_fresh, learn, unpack};
use crate::cache::{Cause, InlineRange, Miss};
use crate::constants::PAGE_GROWTH;
use crate::owner::Owner;
use crate::partition::Partition;
use crate::read_batch::Pending;

/// A query that needs a node, or needs more from one.
pub(super) struct Want<'a> {
    /// Which answer it goes to.
    index: usize,
    /// The caller's query, packed.
    query: &'a [u8],
    /// Unless that is what to ask next.
    part: Option<Box<Part>>,
}

/// A range that is read in parts.
struct Part {
    /// What is left of it.
    rest: InlineRange,
    /// The packed queries for its parts so far. The last starts where `rest` does, and is asked next.
    asked: Vec<u8>,
    last_start: usize,
}

/// A range that is asked for only for the sake of the cache.
pub(super) struct ReadAhead {
    store: usize,
    range: InlineRange,
    cause: Cause,
}

impl<'a> Want<'a> {
    pub(super) fn whole(index: usize, query: &'a [u8]) -> Self {
        Self { index, query, part: None }
    }

    /// For the first gap in the range of `query`.
    pub(super) fn of_miss(index: usize, query: &'a [u8], Miss { rest, gap, .. }: Miss) -> Self {
        let mut want = Self::whole(index, query);
        if rest != gap || !matches!(unpack(query), QueryRef::Range(_, all) if all == gap.as_ref()) {
            want.ask_for(&gap, rest);
        }
        want
    }

    /// What to ask next, packed.
    pub(super) fn packed(&self) -> &[u8] {
        self.part.as_ref().map_or(self.query, |part| &part.asked[part.last_start..])
    }

    pub(super) fn query(&self) -> QueryRef<'_> {
        unpack(self.packed())
    }

    /// What is left of a range.
    pub(super) fn into_rest(self) -> InlineRange {
        match (self.part, unpack(self.query)) {
            (Some(part), _) => part.rest,
            (None, QueryRef::Range(_, range)) => range.into(),
            (None, QueryRef::Get(..)) => unreachable!("it reads a range"),
        }
    }

    /// Takes in a node's answer, and says whether its own is now whole. It is offered to the cache if
    /// there is a `cause`.
    pub(super) fn take(
        &mut self,
        owner: &Owner,
        partitions: &mut [Partition],
        fetched: Fetched<'_>,
        cause: Option<Cause>,
        answers: &mut [Pending],
    ) -> bool {
        let (query, Pending { rows, is_whole }) = (self.query(), &mut answers[self.index]);
        let Some(partition) = if_fresh(partitions, query, fetched) else {
            owner.client.metrics.discarded_answers.add(1);
            return false;
        };
        let miss = match query {
            QueryRef::Get(_, key) => {
                partition.take_row(key, fetched.result, cause.is_some(), Some(rows));
                None
            }
            QueryRef::Range(_, asked) => {
                let read = self.part.as_ref().map_or(asked, |part| part.rest.as_ref());
                let rest = partition.take_page(asked, fetched.result, cause, Some((read, rows)));
                rest.and_then(|rest| partition.read(rest.as_ref(), rows))
            }
        };
        *is_whole = miss.is_none();
        if let Some(Miss { rest, gap, .. }) = miss {
            // All of the rest, or many small spans would cost a round trip each.
            let limit = gap.limit.max(fetched.result.records().count().saturating_mul(PAGE_GROWTH));
            self.ask_for(&InlineRange { limit, ..rest.clone() }, rest);
        }
        *is_whole
    }

    /// Its read has completed, and needs none of the prefetched answers any more.
    pub(super) fn release(&self, prefetched: &mut Prefetched) {
        prefetched.release(self.query);
        let parts = self.part.iter().flat_map(|part| super::packed_queries(&part.asked));
        parts.for_each(|(packed, _)| prefetched.release(packed));
    }

    fn ask_for(&mut self, next: &InlineRange, rest: InlineRange) {
        let mut asked = self.part.take().map(|part| part.asked).unwrap_or_default();
        let last_start = asked.len();
        QueryRef::Range(unpack(self.query).store(), next.as_ref()).pack(&mut asked);
        self.part = Some(Box::new(Part { rest, asked, last_start }));
    }
}

impl ReadAhead {
    pub(super) fn query(&self) -> QueryRef<'_> {
        QueryRef::Range(self.store, self.range.as_ref())
    }

    /// `all` were in the request of `reply`, from its query `first` on.
    pub(super) fn learn_all(
        partitions: &mut [Partition],
        all: &[Self],
        reply: &Reply,
        first: usize,
    ) {
        for (number, ahead) in (first..).zip(all) {
            reply.get(number).inspect(|&it| learn(partitions, ahead.query(), it, ahead.cause));
        }
    }

    pub(super) fn beyond(store: usize, miss: &mut Miss) -> Option<Self> {
        Some(Self { store, range: miss.beyond.take()?, cause: Cause::Beyond })
    }

    /// Adds one to `all` for each store whose `misses` go on from its earlier ones.
    pub(super) fn add_sequences<'a>(
        all: &mut Vec<Self>,
        partitions: &mut [Partition],
        misses: impl Iterator<Item = QueryRef<'a>>,
    ) {
        let mut lasts = SmallVec::<[Option<&[u8]>; 8]>::from_elem(None, partitions.len());
        misses.for_each(|query| lasts[query.store()] = Some(query.key()));
        for (store, (partition, last)) in partitions.iter_mut().zip(lasts).enumerate() {
            let range = last.and_then(|last| partition.sequence.note(last));
            all.extend(range.map(|range| Self { store, range, cause: Cause::Sequence }));
        }
    }
}
