//! One round of a read: keys and ranges that are looked up side by side.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, TryFutureExt};
use tidemark_protocol::{Direction, KeyRange, Page, wire};
use tidemark_tree::{Error, ReadMemory, Row, View};

use super::source::Source;
use crate::context::Context;

const MAX_PAGE_ROWS: usize = 16_384;
/// A round of this many lookups is worth waking other threads for, each with a share of them.
const SPREAD_QUERIES: usize = 128;
const SHARE_QUERIES: usize = 24;
/// No more are shared out at once. Those threads also renew the lease, so reads must not queue there.
pub(crate) const MAX_SPREAD_QUERIES: usize = 1024;
/// What a row or a lookup takes on the wire beside its key and value, at most.
const FRAMING_BYTES: usize = 24;

#[derive(Clone, Copy)]
pub(super) enum Query<'a> {
    Key(&'a Bytes),
    Range(&'a wire::Range),
}

impl<'a> Query<'a> {
    fn key(self) -> Option<&'a Bytes> {
        if let Self::Key(key) = self { Some(key) } else { None }
    }

    fn range(self) -> Option<&'a wire::Range> {
        if let Self::Range(range) = self { Some(range) } else { None }
    }
}

/// How much a round's lookups may take.
#[derive(Clone, Copy)]
pub(super) struct Limits<'a> {
    pub page_bytes: usize,
    pub memory: &'a Arc<ReadMemory>,
    /// The round begins with the request's first lookup, which must get its result.
    pub has_first: bool,
}

pub(super) enum Found {
    Lookup(wire::Lookup),
    Page(Page),
}

/// Gives a result for each query, up to the first that has no room. Each comes with the index of its store among the `sources`.
pub(super) async fn run_round(
    context: &Context,
    sources: &[Source],
    round: &[(usize, Query<'_>)],
    limits: Limits<'_>,
) -> Vec<Result<Found, Error>> {
    let is_worth_it = round.len() >= SPREAD_QUERIES && !context.forest.disk_is_busy();
    let count = round.len().min(MAX_SPREAD_QUERIES) as u32;
    match is_worth_it.then(|| context.spreading.try_acquire_many(count)) {
        Some(Ok(_room)) => Box::pin(spread(context, sources, round, limits)).await,
        _ => find_all(|index| &sources[index].view, round, limits).await,
    }
}

/// Runs `queries` side by side. A key that the filters rule out needs no future.
async fn find_all<'a>(
    view: impl Fn(usize) -> &'a View,
    queries: &[(usize, Query<'a>)],
    limits: Limits<'_>,
) -> Vec<Result<Found, Error>> {
    let ranges: Vec<_> =
        queries.iter().filter_map(|(_, query)| query.range()).map(keys_of).collect();
    let Limits { page_bytes, memory, has_first } = limits;
    let allowance =
        |findings: &Findings| memory.allowance(has_first && findings.results.is_empty());
    let (mut ranges, mut findings) = (ranges.iter(), Findings::with_capacity(queries.len()));
    for queries in queries.chunk_by(|left, right| left.0 == right.0) {
        let view = view(queries[0].0);
        for get in view.gets(queries.iter().filter_map(|(_, query)| query.key())) {
            if get.is_absent() {
                findings.results.push(Ok(Found::ABSENT));
            } else if !findings.start(get.row(allowance(&findings)).map_ok(Found::of_row)) {
                return findings.finish().await;
            }
        }
        let asked = queries.iter().filter_map(|(_, query)| query.range());
        for (walk, range) in view.ranges(ranges.by_ref().take(asked.clone().count())).zip(asked) {
            let direction = if range.reverse { Direction::Reverse } else { Direction::Forward };
            let max_rows = match range.limit {
                0 => MAX_PAGE_ROWS,
                limit => MAX_PAGE_ROWS.min(limit as usize),
            };
            let page = walk.page(direction, max_rows, page_bytes, allowance(&findings));
            if !findings.start(page.map_ok(Found::Page)) {
                return findings.finish().await;
            }
        }
    }
    findings.finish().await
}

fn keys_of(range: &wire::Range) -> KeyRange {
    KeyRange { start: range.start.clone(), end: range.end.clone() }
}

/// The results of a round, in order.
struct Findings<'a> {
    results: Vec<Result<Found, Error>>,
    /// Those that have yet to come, each with its place among the results.
    waiting: Vec<(usize, BoxFuture<'a, Result<Found, Error>>)>,
}

impl<'a> Findings<'a> {
    fn with_capacity(count: usize) -> Self {
        Self { results: Vec::with_capacity(count), waiting: Vec::new() }
    }

    /// These futures are large and mostly ready at once. So each is done, and its memory free for
    /// the next, before that is made. Says whether the reply has room for more.
    fn start(&mut self, find: impl Future<Output = Result<Found, Error>> + Send + 'a) -> bool {
        let mut find = find.boxed();
        let found = find.as_mut().now_or_never();
        if found.is_none() {
            self.waiting.push((self.results.len(), find));
        }
        !matches!(self.results.push_mut(found.unwrap_or(Ok(Found::ABSENT))), Err(Error::NoRoom))
    }

    async fn finish(mut self) -> Vec<Result<Found, Error>> {
        let (places, waiting): (Vec<_>, Vec<_>) = self.waiting.into_iter().unzip();
        for (place, result) in places.into_iter().zip(join_all(waiting).await) {
            self.results[place] = result;
        }
        self.results
    }
}

/// Shares a round out among the node's threads, or one thread's speed would bound a busy task's.
async fn spread(
    context: &Context,
    sources: &[Source],
    round: &[(usize, Query<'_>)],
    limits: Limits<'_>,
) -> Vec<Result<Found, Error>> {
    let start = |(index, share): (usize, &[(usize, Query<'_>)])| {
        let (page_bytes, memory) = (limits.page_bytes, limits.memory.clone());
        let has_first = limits.has_first && index == 0;
        let (view, mut store) = (sources[share[0].0].view.clone(), wire::StoreRead::default());
        for (_, query) in share {
            match *query {
                Query::Key(key) => store.keys.push(key.clone()),
                Query::Range(range) => store.ranges.push(range.clone()),
            }
        }
        context.env.spawn(async move {
            let queries =
                store.keys.iter().map(Query::Key).chain(store.ranges.iter().map(Query::Range));
            let queries: Vec<_> = queries.map(|query| (0, query)).collect();
            find_all(|_| &view, &queries, Limits { page_bytes, memory: &memory, has_first }).await
        })
    };
    let shares = round.chunk_by(|a, b| a.0 == b.0).flat_map(|store| store.chunks(SHARE_QUERIES));
    let started: Vec<_> = shares.enumerate().map(start).collect();
    join_all(started).await.into_iter().flatten().collect()
}

impl Found {
    const ABSENT: Self = Self::Lookup(wire::Lookup { value: None, written_ms: 0 });

    fn of_row(row: Option<Row>) -> Self {
        let lookup = |row: Row| wire::Lookup { value: Some(row.value), written_ms: row.written.0 };
        row.map(lookup).map_or(Self::ABSENT, Self::Lookup)
    }

    pub fn size_bytes(&self) -> usize {
        FRAMING_BYTES
            + match self {
                Self::Lookup(lookup) => lookup.value.as_ref().map_or(0, Bytes::len),
                Self::Page(page) => page.rows.bytes().len() + page.rows.len() * FRAMING_BYTES,
            }
    }
}
