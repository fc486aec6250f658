//! A read's way through a node: find each store's state, read from it, fill a reply.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all, try_join_all};
use futures::{FutureExt, TryFutureExt};
use tidemark_protocol::{
    Direction, Epoch, Incarnation, Invalid, KeyRange, MAX_KEY_BYTES, MAX_READS_PER_REQUEST, Offset,
    Page, PartitionId, Reason, Refusal, TARGET_MESSAGE_BYTES, wire,
};
use tidemark_tree::{Error, Row, Snapshot};

use crate::context::Context;
use crate::holding::LONGEST_WAIT;
use crate::partition::IfDamaged;
use crate::views::Views;

/// A read gets this long beyond what it asked to wait.
const READ_LIMIT: Duration = Duration::from_secs(30);
/// A read that has taken this long starts no more lookups, and answers with what it has.
const PARTIAL_AFTER: Duration = Duration::from_secs(1);
const MAX_STORES: usize = 256;
const MAX_PAGE_ROWS: usize = 16_384;
const SMALLEST_PAGE_BYTES: usize = 32 << 10;
/// How many lookups run side by side before anything is known of their sizes.
const FIRST_ROUND_LEN: usize = 64;
/// A round of this many lookups is worth waking other threads for, each with a share of them.
const SPREAD_QUERIES: usize = 128;
const SHARE_QUERIES: usize = 24;
/// No more are shared out at once. Those threads also renew the lease, so reads must not queue there.
pub(crate) const MAX_SPREAD_QUERIES: usize = 1024;
/// What a row or a lookup takes on the wire beside its key and value, at most.
const FRAMING_BYTES: usize = 24;

/// A partition's state at one offset.
#[derive(Clone)]
pub(crate) struct Source {
    pub snapshot: Snapshot,
    pub offset: Offset,
    pub epoch: Epoch,
    /// Whether keeping it keeps segments in memory.
    pub holds_batches: bool,
}

pub(crate) fn behind(offset: Offset, needed: Offset) -> Refusal {
    let message = format!("the partition is at offset {offset}, and the read needs {needed}");
    Refusal { applied: offset.0, ..Refusal::new(Reason::Behind, message) }
}

pub(crate) async fn read(
    context: &Arc<Context>,
    views: &Arc<Views>,
    read: &wire::Read,
) -> Result<wire::Answers, Refusal> {
    let count = check(read)?;
    context.counters.reads.add(count);
    let wait = Duration::from_millis(read.wait_ms.into()).min(LONGEST_WAIT);
    let attempts = async {
        loop {
            let sources = read.stores.iter().map(|store| source(context, views, read, store, wait));
            let sources = try_join_all(sources).await?;
            match answer(context, read, &sources).await {
                Ok(answers) => return pin(context, views, read, sources, answers),
                Err(Error::Outdated) if read.stores.iter().any(|store| store.view != 0) => {
                    return Err(Refusal::new(
                        Reason::ViewLost,
                        "the view's files have been deleted",
                    ));
                }
                // The tree has moved on to the manifest that replaced those files.
                Err(Error::Outdated) => context.env.sleep(Duration::from_millis(1)).await,
                Err(other) => return Err(context.refuse(other)),
            }
        }
    };
    context.within(wait + READ_LIMIT, attempts).await
}

/// Returns how many keys and ranges the read has.
fn check(read: &wire::Read) -> Result<usize, Invalid> {
    let count = read.stores.iter().map(|store| store.keys.len() + store.ranges.len()).sum();
    if count > MAX_READS_PER_REQUEST || read.stores.len() > MAX_STORES {
        let limits = format!("{MAX_READS_PER_REQUEST} keys and ranges, of {MAX_STORES} stores");
        return Err(Invalid::new(format!("a read holds at most {limits}")));
    }
    if read.stores.iter().flat_map(|store| &store.keys).any(|key| key.len() > MAX_KEY_BYTES) {
        return Err(Invalid::new(format!("a key is over the limit of {MAX_KEY_BYTES} bytes")));
    }
    Ok(count)
}

async fn source(
    context: &Arc<Context>,
    views: &Views,
    read: &wire::Read,
    store: &wire::StoreRead,
    wait: Duration,
) -> Result<Source, Refusal> {
    let partition = context.partitions.find(&context.forest, &read.job, &store.store, read.task)?;
    partition.work.add(store.keys.len() + store.ranges.len());
    let at_least = Offset(store.at_least);
    if store.view != 0 {
        let source = views.get(store.view, &partition.id, context.env.now())?;
        if source.offset < at_least { Err(behind(source.offset, at_least)) } else { Ok(source) }
    } else if store.incarnation != 0 {
        partition.admit_owner_read(context).await?;
        partition.durable_state(context, Incarnation(store.incarnation), at_least).await
    } else {
        Box::pin(async {
            partition.hold(context, IfDamaged::Refuse).await?.applied_state(at_least, wait).await
        })
        .await
    }
}

#[derive(Clone, Copy)]
enum Query<'a> {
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

enum Found {
    Lookup(wire::Lookup),
    Page(Page),
}

/// Reads in rounds, side by side within each, until all is read or the reply is full.
async fn answer(
    context: &Context,
    wire::Read { stores, packed, .. }: &wire::Read,
    sources: &[Source],
) -> Result<Vec<wire::Answer>, Error> {
    let empty = |source: &Source| wire::Answer {
        offset: source.offset.0,
        epoch: source.epoch.0,
        ..Default::default()
    };
    let mut answers: Vec<_> = sources.iter().map(empty).collect();
    let count = stores.iter().map(|store| store.keys.len() + store.ranges.len()).sum();
    let mut queries = Vec::with_capacity(count);
    for (index, store) in stores.iter().enumerate() {
        queries.extend(store.keys.iter().map(|key| (index, Query::Key(key))));
        queries.extend(store.ranges.iter().map(|range| (index, Query::Range(range))));
    }
    let ranges = stores.iter().map(|store| store.ranges.len()).sum::<usize>();
    let page_bytes = (TARGET_MESSAGE_BYTES / ranges.max(1)).max(SMALLEST_PAGE_BYTES);
    let (started, mut done, mut reply_bytes, mut round_len) =
        (context.env.now(), 0, 0, FIRST_ROUND_LEN);
    loop {
        let round = &queries[done..queries.len().min(done + round_len)];
        let results = async {
            let is_worth_it = round.len() >= SPREAD_QUERIES && !context.forest.disk_is_busy();
            let count = round.len().min(MAX_SPREAD_QUERIES) as u32;
            match is_worth_it.then(|| context.spreading.try_acquire_many(count)) {
                Some(Ok(_room)) => Box::pin(spread(context, sources, round, page_bytes)).await,
                _ => find_all(|index| &sources[index].snapshot, round, page_bytes).await,
            }
        };
        let disk_is_busy = || context.forest.disk_is_busy();
        let results = context.waiting.run(&context.env, round.len(), disk_is_busy, results);
        let Some(results) = results.await else {
            context.counters.busy_reads.add(1);
            let crowded =
                Error::Unavailable("too many reads are waiting for object storage".into());
            return if done == 0 { Err(crowded) } else { Ok(answers) };
        };
        for (&(index, _), result) in round.iter().zip(results) {
            let found = result?;
            reply_bytes += found.size_bytes();
            match found {
                Found::Lookup(lookup) => answers[index].lookups.push(lookup),
                Found::Page(page) => answers[index].pages.push(page.into_wire(*packed)),
            }
            if reply_bytes >= TARGET_MESSAGE_BYTES {
                return Ok(answers);
            }
        }
        done += round.len();
        if done == queries.len() || context.env.now() - started >= PARTIAL_AFTER {
            return Ok(answers);
        }
        round_len =
            ((TARGET_MESSAGE_BYTES - reply_bytes) * done / reply_bytes).clamp(1, round_len * 4);
    }
}

/// Runs `queries` side by side. A key that the filters rule out needs no future.
async fn find_all<'a>(
    snapshot: impl Fn(usize) -> &'a Snapshot,
    queries: &[(usize, Query<'a>)],
    page_bytes: usize,
) -> Vec<Result<Found, Error>> {
    let ranges: Vec<_> =
        queries.iter().filter_map(|(_, query)| query.range()).map(keys_of).collect();
    let (mut ranges, mut findings) = (ranges.iter(), Findings::with_capacity(queries.len()));
    for queries in queries.chunk_by(|left, right| left.0 == right.0) {
        let snapshot = snapshot(queries[0].0);
        for get in snapshot.gets(queries.iter().filter_map(|(_, query)| query.key())) {
            if get.is_absent() {
                findings.results.push(Ok(Found::ABSENT));
            } else {
                findings.start(get.row().map_ok(Found::of_row));
            }
        }
        let asked = queries.iter().filter_map(|(_, query)| query.range());
        for (walk, range) in snapshot.walks(ranges.by_ref().take(asked.clone().count())).zip(asked)
        {
            let direction = if range.reverse { Direction::Reverse } else { Direction::Forward };
            let max_rows = match range.limit {
                0 => MAX_PAGE_ROWS,
                limit => MAX_PAGE_ROWS.min(limit as usize),
            };
            findings.start(walk.page(direction, max_rows, page_bytes).map_ok(Found::Page));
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
    /// the next, before that is made.
    fn start(&mut self, find: impl Future<Output = Result<Found, Error>> + Send + 'a) {
        let mut find = find.boxed();
        let found = find.as_mut().now_or_never();
        if found.is_none() {
            self.waiting.push((self.results.len(), find));
        }
        self.results.push(found.unwrap_or(Ok(Found::ABSENT)));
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
    page_bytes: usize,
) -> Vec<Result<Found, Error>> {
    let start = |share: &[(usize, Query<'_>)]| {
        let (snapshot, mut store) =
            (sources[share[0].0].snapshot.clone(), wire::StoreRead::default());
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
            find_all(|_| &snapshot, &queries, page_bytes).await
        })
    };
    let shares = round.chunk_by(|a, b| a.0 == b.0).flat_map(|store| store.chunks(SHARE_QUERIES));
    let started: Vec<_> = shares.map(start).collect();
    join_all(started).await.into_iter().flatten().collect()
}

impl Found {
    const ABSENT: Self = Self::Lookup(wire::Lookup { value: None, written_ms: 0 });

    fn of_row(row: Option<Row>) -> Self {
        let lookup = |row: Row| wire::Lookup { value: Some(row.value), written_ms: row.written.0 };
        row.map(lookup).map_or(Self::ABSENT, Self::Lookup)
    }

    fn size_bytes(&self) -> usize {
        FRAMING_BYTES
            + match self {
                Self::Lookup(lookup) => lookup.value.as_ref().map_or(0, Bytes::len),
                Self::Page(page) => page.rows.bytes().len() + page.rows.len() * FRAMING_BYTES,
            }
    }
}

/// Keeps the state behind each unfinished answer, for callers that want the rest at the same offset.
fn pin(
    context: &Arc<Context>,
    views: &Arc<Views>,
    read: &wire::Read,
    sources: Vec<Source>,
    mut answers: Vec<wire::Answer>,
) -> Result<wire::Answers, Refusal> {
    for ((store, source), answer) in read.stores.iter().zip(sources).zip(&mut answers) {
        answer.view = store.view;
        if store.pin && store.view == 0 && !is_complete(store, answer) {
            let partition = PartitionId::new(&read.job, &store.store, read.task)?;
            answer.view = views.pin(context, partition, source)?;
        }
    }
    Ok(wire::Answers { stores: answers })
}

fn is_complete(store: &wire::StoreRead, answer: &wire::Answer) -> bool {
    let whole = |(range, page): (&wire::Range, &wire::Page)| {
        let rows = || Page::from_wire(page.clone()).map_or(0, |page| page.rows.len());
        !page.more || rows() == range.limit as usize
    };
    answer.lookups.len() == store.keys.len()
        && answer.pages.len() == store.ranges.len()
        && store.ranges.iter().zip(&answer.pages).all(whole)
}
