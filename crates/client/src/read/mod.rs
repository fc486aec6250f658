//! An owner's read, from its queries to their answers.
//!
//! The partition answers what it can. `fetch` asks for the rest in one request, `hedge` picks the
//! node, and `prefetch` keeps the answers that were asked for ahead of their reads.
//!
//! Nothing here changes what the task would read next, so a read may be dropped at any point. Once
//! one has been, the next goes by way of prefetches, which outlive it: a caller that keeps dropping
//! and repeating a slow read still gets its answers. So does a large read, which is the likeliest to
//! be slow, and to name a key twice.

mod fetch;
mod hedge;
mod prefetch;

use std::borrow::Cow;
use std::sync::Arc;

pub(crate) use self::fetch::checked_page;
use self::fetch::{Fetched, Found, fetch};
pub(crate) use self::hedge::MAX_SLOW_HEDGES;
pub(crate) use self::prefetch::{Prefetched, announce};
use crate::owner::{Owner, State};
use crate::{Answer, Error, Query, Range, Row, Rows, Store};

/// Each further page of a range is this much longer than the last, so that a long stretch of
/// deleted or expired rows takes few round trips.
const PAGE_GROWTH: usize = 4;
/// A read that needs a node for this many queries is large.
const LARGE_READ_QUERIES: usize = 512;

/// A query that needs a node, or needs more from one.
struct Want<'a> {
    /// Which answer it goes to.
    index: usize,
    /// What to ask next.
    query: Cow<'a, Query>,
    /// What is left of a range once a page of it has been read. `query` asks for more rows than this.
    rest: Option<Range>,
}

impl Want<'_> {
    /// Takes in a node's answer, and says whether `answer` is now whole.
    fn take(
        &mut self,
        owner: &Owner,
        state: &mut State,
        fetched: Fetched,
        answer: &mut Answer,
    ) -> bool {
        let partition = &mut state.partitions[self.query.store().0];
        // The records between the two have left the overlay, so nothing would make up for them.
        if fetched.offset < partition.tail.offsets().floor {
            owner.client.metrics.discarded_answers.add(1);
            return false;
        }
        match (&*self.query, fetched.found, answer) {
            (Query::Get(_, key), Found::Lookup(lookup), Answer::Get(value)) => {
                partition.cache.admit_row(key, &lookup);
                *value = partition.value(lookup);
                true
            }
            (Query::Range(store, asked), Found::Page(page), Answer::Range(rows)) => {
                if self.rest.is_none() {
                    partition.cache.admit_page(asked, &page);
                }
                self.rest = partition.read_page(self.rest.as_ref().unwrap_or(asked), &page, rows);
                let Some(rest) = self.rest.clone() else { return true };
                let longer = rest.limit.max(page.rows.len().saturating_mul(PAGE_GROWTH));
                self.query = Cow::Owned(Query::Range(*store, rest.limit(longer)));
                false
            }
            _ => unreachable!("a query, its reply and its answer are of one kind"),
        }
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
}

impl<'a> Read<'a> {
    /// Answers all that the overlay and the cache can.
    pub(crate) fn start(
        owner: &'a Arc<Owner>,
        queries: &'a [Query],
        last_was_dropped: bool,
    ) -> Result<Self, Error> {
        let mut state = owner.lock()?;
        let (mut answers, mut wants) = (Vec::with_capacity(queries.len()), Vec::new());
        for (index, query) in queries.iter().enumerate() {
            if let Some(answer) = state.partitions[query.store().0].answer(query) {
                answers.push(answer);
                continue;
            }
            wants.reserve(queries.len() - index);
            wants.push(Want { index, query: Cow::Borrowed(query), rest: None });
            answers.push(match query {
                Query::Get(..) => Answer::Get(None),
                Query::Range(..) => Answer::Range(Rows::default()),
            });
        }
        let prefetches =
            last_was_dropped || wants.len() >= LARGE_READ_QUERIES || !state.prefetched.is_empty();
        Ok(Self { owner, queries, prefetches, answers, wants })
    }

    /// How many of the queries need a node.
    pub(crate) fn node_reads(&self) -> usize {
        self.wants.len()
    }

    pub(crate) async fn finish(mut self) -> Result<Vec<Answer>, Error> {
        let later_pages = if self.prefetches { self.take_prefetched().await? } else { Vec::new() };
        while !self.wants.is_empty() {
            let mut fetched = fetch(self.owner, self.wants.iter().map(query_of)).await?.into_iter();
            self.take(|_, _| fetched.next().flatten())?;
        }
        if self.prefetches {
            let prefetched = &mut self.owner.lock()?.prefetched;
            self.queries.iter().chain(&later_pages).for_each(|query| prefetched.release(query));
        }
        Ok(self.answers)
    }

    /// Reads by way of the prefetched answers, until it is done or one fails to come. Gives the
    /// queries that it used beside the caller's.
    async fn take_prefetched(&mut self) -> Result<Vec<Query>, Error> {
        let (mut later_pages, mut all_came) = (Vec::new(), true);
        while all_came && !self.wants.is_empty() {
            let later = self.wants.iter().filter(|want| want.rest.is_some());
            later_pages.extend(later.map(query_of).cloned());
            let wanted = || self.wants.iter().map(query_of);
            prefetch::start(self.owner, &mut *self.owner.lock()?, wanted(), 0);
            self.owner
                .until(|state| !wanted().any(|query| state.prefetched.is_on_its_way(query)))
                .await?;
            self.take(|state, query| {
                let fetched = state.prefetched.get(query);
                all_came &= fetched.is_some();
                fetched
            })?;
        }
        Ok(later_pages)
    }

    fn take(
        &mut self,
        mut source: impl FnMut(&State, &Query) -> Option<Fetched>,
    ) -> Result<(), Error> {
        let mut state = self.owner.lock()?;
        self.wants.retain_mut(|want| {
            let Some(fetched) = source(&state, &want.query) else { return true };
            !want.take(self.owner, &mut state, fetched, &mut self.answers[want.index])
        });
        Ok(())
    }
}

fn query_of<'a>(want: &'a Want<'_>) -> &'a Query {
    &want.query
}

/// The first rows of `range`, which is not empty, and what is left of it. It leaves the cache alone.
///
/// Each page may come from another offset: with the overlay laid over them, all show one state.
pub(crate) async fn scan_page(
    owner: &Owner,
    store: Store,
    range: &Range,
    page_rows: usize,
) -> Result<(Vec<Row>, Option<Range>), Error> {
    let query = [Query::Range(store, range.clone().limit(page_rows))];
    loop {
        let fetched = fetch(owner, query.iter()).await?.pop().flatten();
        let partition = &mut owner.lock()?.partitions[store.0];
        if let Some(Fetched { offset, found: Found::Page(page) }) = fetched
            && offset >= partition.tail.offsets().floor
        {
            let mut rows = Rows::default();
            let rest = partition.read_page(range, &page, &mut rows);
            return Ok((rows.into(), rest));
        }
        owner.client.metrics.discarded_answers.add(1);
    }
}
