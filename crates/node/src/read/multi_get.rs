//! Looks up many keys and ranges concurrently, on several threads if there are enough of them.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, TryFutureExt};
use tidemark_env::Env;
use tidemark_protocol::{Direction, KeyRange, Page, wire};
use tidemark_tree::{Error, Forest, ReadMemory, Row, View};
use tokio::sync::Semaphore;

use super::source::Source;
use crate::constants::{
    FAN_OUT_CHUNK_LOOKUPS, MAX_FAN_OUT_LOOKUPS, MAX_PAGE_ROWS, MIN_FAN_OUT_LOOKUPS,
};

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

/// How much memory a multi-get's results may take.
#[derive(Clone, Copy)]
pub(super) struct Limits<'a> {
    pub page_bytes: usize,
    pub memory: &'a Arc<ReadMemory>,
    /// It includes the request's first lookup, which gets its result even if memory is short.
    pub has_first: bool,
}

pub(super) enum Found {
    Lookup(wire::Lookup),
    Page(Page),
}

pub(crate) struct MultiGet {
    env: Env,
    forest: Forest,
    /// A permit for each lookup that may be fanned out to other threads.
    fan_out: Semaphore,
}

impl MultiGet {
    pub fn new(env: Env, forest: Forest) -> Self {
        Self { env, forest, fan_out: Semaphore::new(MAX_FAN_OUT_LOOKUPS) }
    }

    /// Returns a result for each query, up to the first that memory has no room for. Each query comes
    /// with the index of its store in `sources`.
    pub(super) async fn run(
        &self,
        sources: &[Source],
        queries: &[(usize, Query<'_>)],
        limits: Limits<'_>,
    ) -> Vec<Result<Found, Error>> {
        let is_worth_it = queries.len() >= MIN_FAN_OUT_LOOKUPS && !self.forest.disk_is_busy();
        let count = queries.len().min(MAX_FAN_OUT_LOOKUPS) as u32;
        match is_worth_it.then(|| self.fan_out.try_acquire_many(count)) {
            Some(Ok(_permits)) => Box::pin(fan_out(&self.env, sources, queries, limits)).await,
            _ => find_all(|index| &sources[index].view, queries, limits).await,
        }
    }
}

/// Runs `queries` concurrently on this thread. A key that the filters rule out needs no future.
async fn find_all<'a>(
    view: impl Fn(usize) -> &'a View,
    queries: &[(usize, Query<'a>)],
    limits: Limits<'_>,
) -> Vec<Result<Found, Error>> {
    let ranges: Vec<_> =
        queries.iter().filter_map(|(_, query)| query.range()).map(keys_of).collect();
    let Limits { page_bytes, memory, has_first } = limits;
    let allowance = |results: &Results| memory.allowance(has_first && results.ready.is_empty());
    let (mut ranges, mut results) = (ranges.iter(), Results::with_capacity(queries.len()));
    for queries in queries.chunk_by(|left, right| left.0 == right.0) {
        let view = view(queries[0].0);
        for get in view.gets(queries.iter().filter_map(|(_, query)| query.key())) {
            if get.is_absent() {
                results.ready.push(Ok(Found::ABSENT));
            } else if !results.start(get.row(allowance(&results)).map_ok(Found::of_row)) {
                return results.finish().await;
            }
        }
        let asked = queries.iter().filter_map(|(_, query)| query.range());
        for (read, range) in view.ranges(ranges.by_ref().take(asked.clone().count())).zip(asked) {
            let direction = if range.reverse { Direction::Reverse } else { Direction::Forward };
            let max_rows = match range.limit {
                0 => MAX_PAGE_ROWS,
                limit => MAX_PAGE_ROWS.min(limit as usize),
            };
            let page = read.page(direction, max_rows, page_bytes, allowance(&results));
            if !results.start(page.map_ok(Found::Page)) {
                return results.finish().await;
            }
        }
    }
    results.finish().await
}

fn keys_of(range: &wire::Range) -> KeyRange {
    KeyRange { start: range.start.clone(), end: range.end.clone() }
}

/// The results of a multi-get, in order.
struct Results<'a> {
    /// With a placeholder for each that is waiting.
    ready: Vec<Result<Found, Error>>,
    /// Those that have yet to come, each with its index in `ready`.
    waiting: Vec<(usize, BoxFuture<'a, Result<Found, Error>>)>,
}

impl<'a> Results<'a> {
    fn with_capacity(count: usize) -> Self {
        Self { ready: Vec::with_capacity(count), waiting: Vec::new() }
    }

    /// Polls `find` once. These futures are large and mostly ready at once, so each is freed before
    /// the next is allocated. Returns whether the reply has room for more.
    fn start(&mut self, find: impl Future<Output = Result<Found, Error>> + Send + 'a) -> bool {
        let mut find = find.boxed();
        let found = find.as_mut().now_or_never();
        if found.is_none() {
            self.waiting.push((self.ready.len(), find));
        }
        !matches!(self.ready.push_mut(found.unwrap_or(Ok(Found::ABSENT))), Err(Error::NoRoom))
    }

    async fn finish(mut self) -> Vec<Result<Found, Error>> {
        let (indexes, waiting): (Vec<_>, Vec<_>) = self.waiting.into_iter().unzip();
        for (index, result) in indexes.into_iter().zip(join_all(waiting).await) {
            self.ready[index] = result;
        }
        self.ready
    }
}

/// Splits a multi-get among the node's threads, so that one thread's speed does not bound a busy task.
async fn fan_out(
    env: &Env,
    sources: &[Source],
    queries: &[(usize, Query<'_>)],
    limits: Limits<'_>,
) -> Vec<Result<Found, Error>> {
    let start = |(index, chunk): (usize, &[(usize, Query<'_>)])| {
        let (page_bytes, memory) = (limits.page_bytes, limits.memory.clone());
        let has_first = limits.has_first && index == 0;
        let (view, mut store) = (sources[chunk[0].0].view.clone(), wire::StoreRead::default());
        for (_, query) in chunk {
            match *query {
                Query::Key(key) => store.keys.push(key.clone()),
                Query::Range(range) => store.ranges.push(range.clone()),
            }
        }
        env.spawn(async move {
            let queries =
                store.keys.iter().map(Query::Key).chain(store.ranges.iter().map(Query::Range));
            let queries: Vec<_> = queries.map(|query| (0, query)).collect();
            find_all(|_| &view, &queries, Limits { page_bytes, memory: &memory, has_first }).await
        })
    };
    let chunks =
        queries.chunk_by(|a, b| a.0 == b.0).flat_map(|store| store.chunks(FAN_OUT_CHUNK_LOOKUPS));
    let started: Vec<_> = chunks.enumerate().map(start).collect();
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
