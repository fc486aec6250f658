//! An owner's read, from its queries to their answers.
//!
//! The partition answers what it knows. `round_trip` asks for the rest in one request, `hedge` picks the
//! node, and `prefetch` keeps the answers that were asked for ahead of their reads.
//!
//! Nothing here changes what the task would read next, so a read may be dropped at any point. Once
//! one has been, the next goes by way of prefetches, which outlive it: a caller that keeps dropping
//! and repeating a slow read still gets its answers. So does a large read, which is the likeliest to
//! be slow, and to name a key twice.

mod hedge;
mod prefetch;
mod round_trip;

use std::borrow::Cow;
use std::sync::Arc;

pub(crate) use self::prefetch::{Prefetched, announce};
pub(crate) use self::round_trip::checked_page;
use self::round_trip::{Fetched, Found, fetch};
use crate::cache::{Cause, Miss};
use crate::constants::{LARGE_READ_QUERIES, PAGE_GROWTH};
use crate::owner::{Owner, State};
use crate::partition::Partition;
use crate::{Answer, Error, KeyRange, Query, Range, Rows, Store};

/// A query that needs a node, or needs more from one.
struct Want<'a> {
    /// Which answer it goes to.
    index: usize,
    /// What to ask next.
    query: Cow<'a, Query>,
    /// What is left of a range, unless that is `query`. Both start at the same key.
    rest: Option<Range>,
}

/// A range that is asked for only for the sake of the cache.
struct ReadAhead {
    query: Query,
    cause: Cause,
}

impl<'a> Want<'a> {
    /// For the first gap in the range of `query`.
    fn of_miss(index: usize, query: &'a Query, Miss { rest, gap, .. }: Miss) -> Self {
        match query {
            Query::Range(_, range) if *range == gap && rest == gap => {
                Self { index, query: Cow::Borrowed(query), rest: None }
            }
            _ => Self {
                index,
                query: Cow::Owned(Query::Range(query.store(), gap)),
                rest: Some(rest),
            },
        }
    }

    /// Takes in a node's answer, and says whether `answer` is now whole. It is offered to the cache
    /// if there is a `cause`.
    fn take(
        &mut self,
        partition: &mut Partition,
        found: Found,
        cause: Option<Cause>,
        answer: &mut Answer,
    ) -> bool {
        match (&*self.query, found, answer) {
            (Query::Get(_, key), Found::Lookup(lookup), Answer::Get(value)) => {
                if cause.is_some() {
                    partition.learn_row(key, &lookup);
                }
                *value = partition.value(lookup);
                true
            }
            (Query::Range(store, asked), Found::Page(page), Answer::Range(rows)) => {
                let read = (self.rest.as_ref().unwrap_or(asked), &mut *rows);
                let rest = partition.take_page(asked, &page, cause, Some(read));
                let Some(Miss { rest, gap, .. }) = rest.and_then(|it| partition.read(&it, rows))
                else {
                    return true;
                };
                // All of the rest, or many small spans would cost a round trip each.
                let limit = gap.limit.max(page.rows.len().saturating_mul(PAGE_GROWTH));
                self.query = Cow::Owned(Query::Range(*store, rest.clone().limit(limit)));
                self.rest = Some(rest);
                false
            }
            _ => unreachable!("a query, its reply and its answer are of one kind"),
        }
    }
}

impl ReadAhead {
    fn query(&self) -> &Query {
        &self.query
    }

    fn learn_all(
        state: &mut State,
        all: Vec<Self>,
        fetched: impl Iterator<Item = Option<Fetched>>,
    ) {
        for (ahead, fetched) in all.iter().zip(fetched) {
            fetched.inspect(|fetched| learn(state, &ahead.query, fetched, ahead.cause));
        }
    }

    fn beyond(store: Store, miss: &mut Miss) -> Option<Self> {
        Some(Self { query: Query::Range(store, miss.beyond.take()?), cause: Cause::Beyond })
    }

    /// For each store whose `misses` go on from its earlier ones.
    fn of_sequences<'a>(
        state: &mut State,
        misses: impl DoubleEndedIterator<Item = &'a Query> + Clone,
    ) -> impl Iterator<Item = Self> {
        state.partitions.iter_mut().enumerate().filter_map(move |(store, partition)| {
            let last = misses.clone().rfind(|query| query.store().0 == store)?;
            let range = partition.sequence.note(last.key())?;
            Some(Self { query: Query::Range(Store(store), range), cause: Cause::Sequence })
        })
    }
}

/// Rule 7: the partition that an answer is for, unless the floor has passed the answer. The records
/// between the two have left the overlay, so nothing would make up for them.
fn if_fresh<'a>(
    state: &'a mut State,
    query: &Query,
    fetched: &Fetched,
) -> Option<&'a mut Partition> {
    let partition = &mut state.partitions[query.store().0];
    (fetched.offset >= partition.tail.offsets().floor).then_some(partition)
}

/// Offers the cache an answer that no read is waiting for.
fn learn(state: &mut State, query: &Query, fetched: &Fetched, cause: Cause) {
    match (if_fresh(state, query, fetched), query, &fetched.found) {
        // The task may have written the key since it asked.
        (Some(partition), Query::Get(_, key), Found::Lookup(lookup))
            if partition.overlay.get(key).is_none() =>
        {
            partition.learn_row(key, lookup);
        }
        (Some(partition), Query::Range(_, asked), Found::Page(page)) => {
            partition.take_page(asked, page, Some(cause), None);
        }
        _ => {}
    }
}

/// One read under way.
pub(crate) struct Read<'a> {
    owner: &'a Arc<Owner>,
    queries: &'a [Query],
    /// Whether it goes by way of prefetches.
    prefetches: bool,
    answers: Vec<Answer>,
    wants: Vec<Want<'a>>,
    /// These go along with the first request.
    ahead: Vec<ReadAhead>,
}

impl<'a> Read<'a> {
    /// Answers all that the partitions know.
    pub(crate) fn start(
        owner: &'a Arc<Owner>,
        queries: &'a [Query],
        last_was_dropped: bool,
    ) -> Result<Self, Error> {
        let State { partitions, prefetched, .. } = &mut *owner.lock()?;
        let (mut answers, mut wants, mut ahead) =
            (Vec::with_capacity(queries.len()), Vec::new(), Vec::new());
        for (index, query) in queries.iter().enumerate() {
            let whole = || Want { index, query: Cow::Borrowed(query), rest: None };
            let (answer, want) = match query {
                Query::Get(store, key) => match partitions[store.0].get(key) {
                    Some(value) => (Answer::Get(value), None),
                    None => (Answer::Get(None), Some(whole())),
                },
                Query::Range(store, range) => {
                    let mut rows = Rows::default();
                    match partitions[store.0].read(range, &mut rows) {
                        None => (Answer::Range(rows), None),
                        Some(_) if prefetched.has(query) => {
                            (Answer::Range(Rows::default()), Some(whole()))
                        }
                        Some(mut miss) => {
                            ahead.extend(ReadAhead::beyond(*store, &mut miss));
                            (Answer::Range(rows), Some(Want::of_miss(index, query, miss)))
                        }
                    }
                }
            };
            answers.push(answer);
            if let Some(want) = want {
                wants.reserve(queries.len() - index);
                wants.push(want);
            }
        }
        let prefetches =
            last_was_dropped || wants.len() >= LARGE_READ_QUERIES || !prefetched.is_empty();
        Ok(Self { owner, queries, prefetches, answers, wants, ahead })
    }

    /// How many of the queries need a node.
    pub(crate) fn node_reads(&self) -> usize {
        self.wants.len()
    }

    pub(crate) async fn finish(mut self) -> Result<Vec<Answer>, Error> {
        let later_pages = if self.prefetches { self.take_prefetched().await? } else { Vec::new() };
        self.note_misses()?;
        while !self.wants.is_empty() {
            self.round_trip().await?;
        }
        if self.prefetches {
            let prefetched = &mut self.owner.lock()?.prefetched;
            self.queries.iter().chain(&later_pages).for_each(|query| prefetched.release(query));
        }
        Ok(self.answers)
    }

    /// For a read of one range: whether not even its first row is known.
    pub(crate) fn page_needs_node(&self) -> bool {
        !self.wants.is_empty()
            && matches!(&self.answers[..], [Answer::Range(rows)] if rows.is_empty())
    }

    /// For a read of one range: its known rows, or if there are none, those of one round trip. Also
    /// gives the keys that it has not come to.
    pub(crate) async fn finish_page(mut self) -> Result<(Rows, Option<KeyRange>), Error> {
        if self.page_needs_node() {
            self.note_misses()?;
            self.round_trip().await?;
        }
        let unread = self.wants.pop().map(|want| match (want.rest, want.query.into_owned()) {
            (Some(rest), _) | (None, Query::Range(_, rest)) => rest.keys,
            (None, Query::Get(..)) => unreachable!("it reads a range"),
        });
        let Some(Answer::Range(rows)) = self.answers.pop() else {
            unreachable!("it reads a range")
        };
        Ok((rows, unread))
    }

    fn note_misses(&mut self) -> Result<(), Error> {
        if !self.wants.is_empty() {
            let misses = self.wants.iter().map(query_of);
            self.ahead.extend(ReadAhead::of_sequences(&mut *self.owner.lock()?, misses));
        }
        Ok(())
    }

    async fn round_trip(&mut self) -> Result<(), Error> {
        let ahead = std::mem::take(&mut self.ahead);
        let asked = self.wants.iter().map(query_of).chain(ahead.iter().map(ReadAhead::query));
        let mut fetched = fetch(self.owner, asked).await?.into_iter();
        let state = &mut *self.owner.lock()?;
        self.take(state, Some(Cause::Read), |_, _| fetched.next().flatten());
        ReadAhead::learn_all(state, ahead, fetched);
        Ok(())
    }

    /// Reads by way of the prefetched answers, until it is done or one fails to come. Gives the
    /// queries that it used beside the caller's.
    async fn take_prefetched(&mut self) -> Result<Vec<Query>, Error> {
        let (mut later_pages, mut all_came) = (Vec::new(), true);
        while all_came && !self.wants.is_empty() {
            let later = self.wants.iter().filter(|want| want.rest.is_some());
            later_pages.extend(later.map(query_of).cloned());
            let (wanted, ahead) =
                (|| self.wants.iter().map(query_of), std::mem::take(&mut self.ahead));
            prefetch::start(self.owner, &mut *self.owner.lock()?, wanted(), ahead, 0);
            self.owner
                .until(|state| !wanted().any(|query| state.prefetched.is_on_its_way(query)))
                .await?;
            // The cache was offered them as they came.
            self.take(&mut *self.owner.lock()?, None, |state, query| {
                let fetched = state.prefetched.get(query);
                all_came &= fetched.is_some();
                fetched
            });
        }
        Ok(later_pages)
    }

    fn take(
        &mut self,
        state: &mut State,
        cause: Option<Cause>,
        mut source: impl FnMut(&State, &Query) -> Option<Fetched>,
    ) {
        self.wants.retain_mut(|want| {
            let Some(fetched) = source(state, &want.query) else { return true };
            let Some(partition) = if_fresh(state, &want.query, &fetched) else {
                self.owner.client.metrics.discarded_answers.add(1);
                return true;
            };
            !want.take(partition, fetched.found, cause, &mut self.answers[want.index])
        });
    }
}

fn query_of<'a>(want: &'a Want<'_>) -> &'a Query {
    &want.query
}
