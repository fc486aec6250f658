//! A read's way through a node: find each store's `source`, look up `round` after round, fill a reply.
//!
//! `waiting` bounds the rounds that wait for object storage, `views` keeps the source of a long scan,
//! and `stand_in` decides when a standby answers for its primary.

mod round;
mod source;
mod stand_in;
mod views;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidemark_protocol::{
    Invalid, MAX_READS_PER_REQUEST, Page, PartitionId, Reason, Refusal, TARGET_MESSAGE_BYTES,
    check_key, wire,
};
use tidemark_tree::Error;

pub(crate) use self::round::MAX_SPREAD_QUERIES;
use self::round::{Found, Limits, Query, run_round};
use self::source::{Source, source};
pub(crate) use self::stand_in::{ColdReads, StandIn, watch_primaries};
pub(crate) use self::views::{Pinned, Views};
pub(crate) use self::waiting::WaitingRoom;
use crate::context::Context;
use crate::primary::LONGEST_WAIT;

/// A read gets this long beyond what it asked to wait.
const READ_LIMIT: Duration = Duration::from_secs(30);
/// A read that has taken this long starts no more lookups, and answers with what it has.
const PARTIAL_AFTER: Duration = Duration::from_secs(1);
const MAX_STORES: usize = 256;
const SMALLEST_PAGE_BYTES: usize = 32 << 10;
/// How many lookups run side by side before anything is known of their sizes.
const FIRST_ROUND_LEN: usize = 64;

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
    read.stores.iter().flat_map(|store| &store.keys).try_for_each(|key| check_key(key))?;
    Ok(count)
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
    let memory = Arc::new(context.forest.read_memory());
    loop {
        let round = &queries[done..queries.len().min(done + round_len)];
        let results = run_round(
            context,
            sources,
            round,
            Limits { page_bytes, memory: &memory, has_first: done == 0 },
        );
        let disk_is_busy = || context.forest.disk_is_busy();
        let results = context.waiting.run(&context.env, round.len(), disk_is_busy, results);
        let Some(results) = results.await else {
            context.counters.busy_reads.add(1);
            let crowded =
                Error::Unavailable("too many reads are waiting for object storage".into());
            return if done == 0 { Err(crowded) } else { Ok(answers) };
        };
        for (&(index, _), result) in round.iter().zip(results) {
            let found = match result {
                Err(Error::NoRoom) => return Ok(answers),
                other => other?,
            };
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
