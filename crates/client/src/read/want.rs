//! What a read asks a node for: the queries that the task could not answer, and ranges to read ahead.

use smallvec::SmallVec;
use tidemark_protocol::{QueryRef, RangeRef};

use super::round_trip::Reply;
use super::{if_fresh, learn, unpack};
use crate::Rows;
use crate::cache::{Cause, InlineRange, Miss};
use crate::constants::PAGE_GROWTH;
use crate::owner_state::{Fetched, Owner, Prefetched};
use crate::partition::Partition;
use crate::read_batch::Answers;

/// A query that needs a node, or needs more from one.
#[derive(Default)]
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
    /// Its rows so far. They join the batch's once they are whole.
    rows: Rows,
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

    /// Has it ask for the first gap in its range, which comes after `rows`.
    pub(super) fn go_on(&mut self, rows: Rows, miss: &Miss) {
        if let QueryRef::Range(_, range) = self.whole_query() {
            self.ask_for(rows, miss.gap(range), miss.rest(range).into());
        }
    }

    pub(super) fn has_rows(&self) -> bool {
        self.part.as_ref().is_some_and(|part| !part.rows.is_empty())
    }

    /// What to ask next, packed.
    pub(super) fn packed(&self) -> &[u8] {
        self.part.as_ref().map_or(self.query, |part| &part.asked[part.last_start..])
    }

    pub(super) fn query(&self) -> QueryRef<'_> {
        unpack(self.packed())
    }

    /// The caller's.
    pub(super) fn whole_query(&self) -> QueryRef<'a> {
        unpack(self.query)
    }

    /// A range's rows so far, and what is left of it.
    pub(super) fn into_parts(self) -> (Rows, InlineRange) {
        match (self.part, unpack(self.query)) {
            (Some(part), _) => (part.rows, part.rest),
            (None, QueryRef::Range(_, range)) => (Rows::default(), range.into()),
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
        answers: &mut Answers,
    ) -> bool {
        let Some(partition) = if_fresh(partitions, self.query(), fetched) else {
            owner.client.metrics.discarded_answers.add(1);
            return false;
        };
        let start = answers.rows.end();
        let mut earlier = self.part.as_mut().map(|part| std::mem::take(&mut part.rows));
        let rows = earlier.as_mut().filter(|rows| !rows.is_empty()).unwrap_or(&mut answers.rows);
        let miss = match self.query() {
            QueryRef::Get(_, key) => {
                partition.take_row(key, fetched.result, cause.is_some(), Some(rows));
                None
            }
            QueryRef::Range(_, asked) => {
                let read = self.part.as_ref().map_or(asked, |part| part.rest.as_ref());
                let rest = partition.take_page(asked, fetched.result, cause, Some((read, rows)));
                rest.and_then(|left| {
                    let lookup = partition.lookup(QueryRef::Range(0, left.as_ref()));
                    partition.read(&lookup, rows).map(|miss| (miss, left))
                })
            }
        };
        let earlier = earlier.filter(|rows| !rows.is_empty());
        let Some((miss, left)) = miss else {
            earlier.into_iter().for_each(|rows| answers.rows.append(rows));
            answers.finish(self.index, start);
            return true;
        };
        let (rest, gap) = (miss.rest(left.as_ref()), miss.gap(left.as_ref()));
        let count = fetched.result.records().count();
        let longer = match self.query() {
            // The node has cut it short, as where its cached rows end. That says nothing of dead rows.
            QueryRef::Range(_, asked) if count < asked.limit => asked.limit - count,
            _ => count.saturating_mul(PAGE_GROWTH),
        };
        let next = match fetched.result.more {
            // Many rows were dead. The next span may know of many more.
            true => RangeRef { limit: gap.limit.max(longer), ..gap },
            // A second gap: all of the rest, or many small spans would cost a round trip each.
            false => RangeRef { limit: gap.limit, ..rest },
        };
        let rows = earlier.unwrap_or_else(|| answers.rows.split_off(start));
        self.ask_for(rows, next, rest.into());
        false
    }

    /// Its read has completed, and needs none of the prefetched answers any more.
    pub(super) fn release(&self, prefetched: &mut Prefetched) {
        self.release_used(prefetched);
        self.part.as_ref().inspect(|_| prefetched.release(self.packed()));
    }

    /// The same, but for the part that it would ask next. The next page of its scan will.
    pub(super) fn release_used(&self, prefetched: &mut Prefetched) {
        prefetched.release(self.query);
        let used = self.part.as_ref().map_or(&[][..], |part| &part.asked[..part.last_start]);
        super::packed_queries(used).for_each(|(packed, _)| prefetched.release(packed));
    }

    fn ask_for(&mut self, rows: Rows, next: RangeRef<'_>, rest: InlineRange) {
        let mut asked = self.part.take().map(|part| part.asked).unwrap_or_default();
        let last_start = asked.len();
        QueryRef::Range(unpack(self.query).store(), next).pack(&mut asked);
        self.part = Some(Box::new(Part { rows, rest, asked, last_start }));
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

    pub(super) fn add_beyond(all: &mut Vec<Self>, store: usize, miss: &mut Miss) {
        if let Some(range) = miss.beyond.take() {
            all.push(Self { store, range: *range, cause: Cause::Beyond });
        }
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
            // A queue's read-ahead beyond its head would be the same rows.
            let is_ahead =
                |it: &Self| it.store == store && it.range.end.is_none() && it.range.limit > 1;
            let range = range.filter(|_| !all.iter().any(is_ahead));
            all.extend(range.map(|range| Self { store, range, cause: Cause::Sequence }));
        }
    }
}
