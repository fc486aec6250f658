//! Fetches answers ahead of their reads.
//!
//! Many queries are split into parts, each with a request of its own. So a node's threads, its disk
//! and the task itself work at the same time.
//!
//! A range that runs off a known one is fetched as its read would fetch it: only the rest, and a little
//! more. The cache always takes that, so it need not wait here.

use std::sync::Arc;

use futures::future::BoxFuture;
use tidemark_env::Instant;
use tidemark_protocol::{QueryRef, RangeRef, ResultRef, TARGET_MESSAGE_BYTES};

use super::round_trip::{Reply, Request};
use super::{ReadAhead, Want, learn, packed_queries, unpack};
use crate::Error;
use crate::cache::Cause;
use crate::constants::{MAX_PARTS, MIN_PART_QUERIES, MIN_REQUEST_RANGES, RENEWED_QUERIES};
use crate::owner_state::{Fetched, Kept, Owner, Prefetched, Purpose, State};
use crate::partition::{Staged, stage};

type PendingReply = BoxFuture<'static, Result<Reply, Error>>;

/// A request that a read has sent by itself.
struct OwnRequest<'a> {
    owner: &'a Arc<Owner>,
    wants: &'a [Want<'a>],
    ahead: Vec<ReadAhead>,
    /// `None` once it has come.
    reply: Option<PendingReply>,
}

/// Announces a read of each of the packed `queries` that `is_valid`, and starts to fetch those that
/// would need a node now.
pub(crate) fn announce(
    owner: &Arc<Owner>,
    queries: &[u8],
    is_valid: impl Fn(QueryRef<'_>) -> bool,
) {
    let (Ok(mut state), mut ahead, mut staged) = (owner.lock(), Vec::new(), Staged::new()) else {
        return;
    };
    let (State { partitions, prefetched, .. }, mut needed, mut rests) =
        (&mut *state, Vec::new(), Vec::new());
    prefetched.announced.begin();
    let mut valid = packed_queries(queries).filter(|&(_, query)| is_valid(query)).peekable();
    while valid.peek().is_some() {
        stage(partitions, &mut valid, &mut staged);
        for &(packed, ref lookup) in &staged {
            prefetched.announced.push(packed);
            let store = lookup.query.store();
            let Some(mut miss) = partitions[store].miss(lookup) else { continue };
            ReadAhead::add_beyond(&mut ahead, store, &mut miss);
            match lookup.query {
                // With a second gap, the read would make a round trip of its own for that.
                QueryRef::Range(_, all)
                    if miss.gap(all) != all && miss.gap(all).keys == miss.rest(all).keys =>
                {
                    QueryRef::Range(store, miss.gap(all)).pack(&mut rests);
                }
                _ => needed.push(packed),
            }
        }
    }
    let rests = packed_queries(&rests).map(|(packed, _)| (packed, Purpose::Cache));
    let needed = needed.into_iter().map(|packed| (packed, Purpose::Announced));
    start(owner, &mut state, needed.chain(rests), ahead);
}

/// For a read of `query` that has to ask a node by itself. If it was announced, fetches those of the
/// next announced reads that would have to as well, and whole, so that they do not depend on the cache.
pub(crate) fn renew_after(owner: &Arc<Owner>, query: QueryRef<'_>) {
    let Ok(mut state) = owner.lock() else { return };
    let State { partitions, prefetched, .. } = &mut *state;
    let next = packed_queries(prefetched.announced.after(query)).take(RENEWED_QUERIES);
    let next: Vec<u8> = next.flat_map(|(packed, _)| packed).copied().collect();
    let is_missing = |&(packed, query): &(&[u8], QueryRef<'_>)| {
        let partition = &mut partitions[query.store()];
        !prefetched.has(packed) && partition.miss(&partition.lookup(query)).is_some()
    };
    let missing: Vec<_> = packed_queries(&next).filter(is_missing).collect();
    let missing = missing.into_iter().map(|(packed, _)| (packed, Purpose::Awaited));
    start(owner, &mut state, missing, Vec::new());
}

/// Whether a prefetch has asked for the first rows of `range`, with no lower limit than its own.
pub(crate) fn has_first_page(state: &mut State, store: usize, range: RangeRef<'_>) -> bool {
    let State { partitions, prefetched, .. } = state;
    let has = |range: RangeRef<'_>| {
        let mut packed = Vec::new();
        QueryRef::Range(store, range).pack(&mut packed);
        prefetched.has(&packed)
    };
    let mut has_gap = || {
        let (partition, first) = (&mut partitions[store], RangeRef { limit: 1, ..range });
        partition.miss(&partition.lookup(QueryRef::Range(store, first))).is_some_and(|miss| {
            let gap = miss.gap(first);
            has(RangeRef { limit: range.limit.saturating_add(gap.limit - 1), ..gap })
        })
    };
    !prefetched.is_empty() && (has(range) || has_gap())
}

/// Starts to fetch those of the packed `queries` that are neither here nor on their way, as far as
/// there is room, and `ahead` with them.
pub(super) fn start<'a>(
    owner: &Arc<Owner>,
    state: &mut State,
    queries: impl Iterator<Item = (&'a [u8], Purpose)>,
    mut ahead: Vec<ReadAhead>,
) {
    let (env, mut missing, mut count) = (&owner.client.env, Vec::new(), 0);
    let now = env.now();
    state.prefetched.expire(now);
    for (query, purpose) in queries {
        if want(state, query, purpose, now) {
            missing.extend_from_slice(query);
            count += 1;
        }
    }
    if count == 0 {
        return;
    }
    ReadAhead::add_sequences(&mut ahead, &mut state.partitions, QueryRef::all(&missing));
    for part in split(&missing, count, state.prefetched.answer_bytes) {
        let fetch = fetch_all(owner.clone(), part.into(), std::mem::take(&mut ahead));
        state.prefetched.add_fetch(env.spawn(fetch));
    }
}

/// Notes that the packed `query` is wanted, and says whether it has yet to be asked for.
fn want(state: &mut State, query: &[u8], purpose: Purpose, now: Instant) -> bool {
    let floor = state.partitions[unpack(query).store()].tail.offsets().floor;
    state.prefetched.want(query, purpose, floor, now)
}

/// Splits `count` packed queries into parts, in order. All but the last fit one reply if each answer
/// has `answer_bytes`. So large rows come about in the order of their reads, and the room for
/// prefetched answers goes to those that are read first.
fn split(mut queries: &[u8], count: usize, answer_bytes: usize) -> impl Iterator<Item = &[u8]> {
    let parts = (count / MIN_PART_QUERIES).clamp(1, MAX_PARTS);
    let part_len = count.div_ceil(parts).min(TARGET_MESSAGE_BYTES.div_ceil(answer_bytes));
    (1..=parts).map(move |part| {
        let len = if part < parts { part_len } else { count };
        let bytes = packed_queries(queries).take(len).map(|(packed, _)| packed.len()).sum();
        queries.split_off(..bytes).expect("they are its first queries")
    })
}

/// Waits for the `reply` to a read's own request, which has asked for the `wants` and then for `ahead`.
/// If the read is dropped first, the request goes on as a prefetch.
pub(super) async fn unless_dropped(
    owner: &Arc<Owner>,
    wants: &[Want<'_>],
    ahead: Vec<ReadAhead>,
    reply: PendingReply,
) -> Result<(Reply, Vec<ReadAhead>), Error> {
    let mut request = OwnRequest { owner, wants, ahead, reply: Some(reply) };
    let reply = request.reply.as_mut().expect("it was just set").await;
    request.reply = None;
    Ok((reply?, std::mem::take(&mut request.ahead)))
}

impl Drop for OwnRequest<'_> {
    fn drop(&mut self) {
        let Some(reply) = self.reply.take() else { return };
        let (owner, ahead) = (self.owner.clone(), std::mem::take(&mut self.ahead));
        let (env, mut queries) = (&self.owner.client.env, Vec::new());
        let (state, now) = (&mut *self.owner.state(), env.now());
        for query in self.wants.iter().map(Want::packed) {
            want(state, query, Purpose::Awaited, now);
            queries.extend_from_slice(query);
        }
        state.prefetched.add_fetch(env.spawn(async move {
            let again = take_reply(&owner, reply.await, (&queries, &ahead), &[]);
            fetch_all(owner, again, Vec::new()).await;
        }));
    }
}

/// What a node has at hand comes first, so a cold query delays only the reads that need it.
async fn fetch_all(owner: Arc<Owner>, mut queries: Vec<u8>, mut ahead: Vec<ReadAhead>) {
    while !queries.is_empty() {
        let ranges = owner.state().prefetched.request_ranges;
        let later = queries.split_off(size_of_first(&queries, ranges));
        let ahead = Vec::from_iter(ahead.drain(..ahead.len().min(ranges)));
        let request =
            Request::new(QueryRef::all(&queries).chain(ahead.iter().map(ReadAhead::query)));
        let reply = request.send(&owner, true, owner.client.config.timeout).await;
        queries = take_reply(&owner, reply, (&queries, &ahead), &later);
    }
}

/// Takes in the `reply` to `queries` and `ahead`. Gives those to ask for next, the `later` ones last.
fn take_reply(
    owner: &Owner,
    reply: Result<Reply, Error>,
    (queries, ahead): (&[u8], &[ReadAhead]),
    later: &[u8],
) -> Vec<u8> {
    owner.update(|state| {
        state.prefetched.timeouts += u64::from(matches!(reply, Err(Error::Retry(_))));
        let reply = reply.ok();
        let mut again = deliver(state, queries, ahead, reply.as_ref());
        for (packed, _) in packed_queries(later) {
            state.prefetched.ask_again(packed, reply.is_some(), &mut again);
        }
        again
    })
}

/// The bytes of the packed `queries` up to the one that would exceed `ranges`.
fn size_of_first(queries: &[u8], mut ranges: usize) -> usize {
    let fits = |(_, query): &(&[u8], QueryRef<'_>)| {
        let left = ranges.checked_sub(usize::from(matches!(query, QueryRef::Range(..))));
        left.map(|left| ranges = left).is_some()
    };
    packed_queries(queries).take_while(fits).map(|(packed, _)| packed.len()).sum()
}

/// Gives the queries to ask for again.
fn deliver(
    state: &mut State,
    queries: &[u8],
    ahead: &[ReadAhead],
    reply: Option<&Reply>,
) -> Vec<u8> {
    let (State { partitions, prefetched, .. }, mut again, mut count) = (state, Vec::new(), 0);
    for (packed, query) in packed_queries(queries) {
        let fetched = reply.and_then(|reply| reply.get(count));
        count += 1;
        let Some(fetched) = fetched else {
            prefetched.ask_again(packed, reply.is_some(), &mut again);
            continue;
        };
        learn(partitions, query, fetched, Cause::Read);
        let Fetched { offset, result: ResultRef { rows, more, .. } } = fetched;
        let kept = Kept { offset, rows: rows.into(), more };
        prefetched.deliver(packed, Some(kept));
    }
    if let Some(reply) = reply {
        note_sizes(prefetched, queries, reply);
        ReadAhead::learn_all(partitions, ahead, reply, count);
    }
    again
}

/// Sizes the next requests by the results that `reply` has for `queries`.
fn note_sizes(prefetched: &mut Prefetched, queries: &[u8], reply: &Reply) {
    prefetched.answer_bytes = reply.mean_result_bytes();
    let ranges = QueryRef::all(queries).enumerate();
    let pages = ranges.filter(|&(number, query)| {
        matches!(query, QueryRef::Range(..)) && reply.get(number).is_some()
    });
    if let pages @ 1.. = pages.count() {
        let ranges = TARGET_MESSAGE_BYTES * pages / reply.results.len();
        prefetched.request_ranges = ranges.max(MIN_REQUEST_RANGES);
    }
}
