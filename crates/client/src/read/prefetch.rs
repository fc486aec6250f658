//! Answers fetched ahead of their reads. The cache is offered them, but may be too small. So they
//! also wait here, and are checked against the floor and laid under the overlay only when they are read.
//!
//! A range that runs off a known one is fetched as its read would fetch it: only the rest, and a little
//! more. The cache always takes that, so it need not wait here.

use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use smallvec::SmallVec;
use tidemark_env::Instant;
use tidemark_protocol::{
    MAX_READS_PER_REQUEST, Offset, QueryRef, RangeRef, ResultRef, TARGET_MESSAGE_BYTES,
};

use super::announced::Announced;
use super::round_trip::{Fetched, Reply, Request};
use super::{ReadAhead, learn, packed_queries, unpack};
use crate::Error;
use crate::cache::{Cause, Miss};
use crate::constants::{
    MAX_PREFETCHED_BYTES, MAX_PREFETCHED_QUERIES, MIN_REQUEST_RANGES, PREFETCH_EXPIRY,
    RENEWED_QUERIES, STAGED_KEYS,
};
use crate::owner::{Owner, State};
use crate::partition::Partition;
use crate::rows::RowCount;

/// Most need no allocation.
type PackedQuery = SmallVec<[u8; 56]>;

pub(crate) struct Prefetched {
    entries: HashMap<PackedQuery, Entry, FixedState>,
    size_bytes: usize,
    /// Whether an answer has been read and kept, since the last ones were dropped for room.
    has_read_answers: bool,
    next_expiry: Instant,
    announced: Announced,
    /// The most ranges in one request. A node would read for more, and then have no room for their pages.
    request_ranges: usize,
    /// How many requests no node has answered within the timeout.
    pub(super) timeouts: u64,
}

struct Entry {
    /// `None` while it is on its way.
    kept: Option<Kept>,
    /// How many reads have been announced and have yet to complete.
    reads: usize,
    /// One has. The others may be the same read, announced again.
    was_read: bool,
    /// The most pressing that it has been wanted for.
    purpose: Purpose,
    last_wanted: Instant,
}

/// Why a query is fetched, the least pressing first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    /// It extends a known range.
    Cache,
    /// One more read of it is going to come.
    Announced,
    /// A read waits for it, or is about to. It has room even if those that are far ahead have none.
    Awaited,
}

/// A copy of a [`Fetched`]. A slice would keep all of its reply in memory, uncounted.
struct Kept {
    offset: Offset,
    rows: Box<[u8]>,
    more: bool,
}

impl Entry {
    fn size_bytes(&self) -> usize {
        self.kept.as_ref().map_or(0, |kept| kept.rows.len())
    }
}

/// Each `query` here is packed.
impl Prefetched {
    pub(crate) fn new(seed: u64) -> Self {
        let entries = HashMap::with_hasher(FixedState::with_seed(seed));
        Self {
            entries,
            size_bytes: 0,
            has_read_answers: false,
            next_expiry: Instant::default(),
            announced: Announced::default(),
            request_ranges: MAX_READS_PER_REQUEST,
            timeouts: 0,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(super) fn has_announced(&self) -> bool {
        !self.announced.is_empty()
    }

    /// Notes that `query` is wanted, and says whether the caller should fetch it.
    fn want(&mut self, query: &[u8], purpose: Purpose, floor: Offset, now: Instant) -> bool {
        let reads = usize::from(purpose == Purpose::Announced);
        if let Some(entry) = self.entries.get_mut(query) {
            (entry.reads, entry.last_wanted) = (entry.reads + reads, now);
            entry.purpose = entry.purpose.max(purpose);
            let stale = entry.kept.take_if(|kept| kept.offset < floor);
            self.size_bytes -= stale.as_ref().map_or(0, |kept| kept.rows.len());
            return stale.is_some();
        }
        let has_room = self.make_room(purpose) && self.entries.len() < MAX_PREFETCHED_QUERIES;
        if has_room {
            let entry = Entry { kept: None, reads, was_read: false, purpose, last_wanted: now };
            self.entries.insert(PackedQuery::from_slice(query), entry);
        }
        has_room
    }

    /// Says whether another answer may be kept for `purpose`.
    fn make_room(&mut self, purpose: Purpose) -> bool {
        let most_bytes = MAX_PREFETCHED_BYTES[usize::from(purpose == Purpose::Awaited)];
        if self.size_bytes >= most_bytes && std::mem::take(&mut self.has_read_answers) {
            let read = self.entries.extract_if(|_, entry| entry.was_read && entry.kept.is_some());
            self.size_bytes -= read.map(|(_, entry)| entry.size_bytes()).sum::<usize>();
        }
        self.size_bytes < most_bytes
    }

    /// Whether `query` is on its way, and there is room for its answer.
    fn still_wants(&mut self, query: &[u8]) -> bool {
        let awaited = self.entries.get(query).filter(|entry| entry.kept.is_none());
        awaited.map(|entry| entry.purpose).is_some_and(|purpose| self.make_room(purpose))
    }

    /// For a `query` that has had no answer: adds it to `again` if a node `has_replied` and it is still
    /// wanted, or else gives it up.
    fn ask_again(&mut self, query: &[u8], has_replied: bool, again: &mut Vec<u8>) {
        match has_replied && self.still_wants(query) {
            true => again.extend_from_slice(query),
            false => self.deliver(query, None),
        }
    }

    /// Sizes the next request by the pages that `reply` has for `queries`.
    fn note_pages(&mut self, queries: &[u8], reply: &Reply) {
        let ranges = QueryRef::all(queries).enumerate();
        let pages = ranges.filter(|&(number, query)| {
            matches!(query, QueryRef::Range(..)) && reply.get(number).is_some()
        });
        if let pages @ 1.. = pages.count() {
            let ranges = TARGET_MESSAGE_BYTES * pages / reply.results.len();
            self.request_ranges = ranges.max(MIN_REQUEST_RANGES);
        }
    }

    fn expire(&mut self, now: Instant) {
        if now < self.next_expiry {
            return;
        }
        self.next_expiry = now + PREFETCH_EXPIRY;
        let unclaimed = self.entries.extract_if(|_, entry| {
            entry.kept.is_some() && now - entry.last_wanted >= PREFETCH_EXPIRY
        });
        self.size_bytes -= unclaimed.map(|(_, entry)| entry.size_bytes()).sum::<usize>();
    }

    /// Ends the wait for `query`. Without an answer, its reads will ask for themselves.
    fn deliver(&mut self, query: &[u8], kept: Option<Kept>) {
        let kept = kept.filter(|_| self.still_wants(query));
        match (self.entries.get_mut(query).filter(|entry| entry.kept.is_none()), kept) {
            (Some(entry), Some(kept)) if entry.purpose != Purpose::Cache => {
                self.size_bytes += entry.kept.insert(kept).rows.len();
            }
            (Some(_), _) => _ = self.entries.remove(query),
            (None, _) => {}
        }
    }

    /// Whether its answer is here, or on its way.
    pub(crate) fn has(&self, query: &[u8]) -> bool {
        !self.is_empty() && self.entries.contains_key(query)
    }

    pub(crate) fn is_on_its_way(&self, query: &[u8]) -> bool {
        self.entries.get(query).is_some_and(|entry| entry.kept.is_none())
    }

    pub(crate) fn get(&self, query: &[u8]) -> Option<Fetched<'_>> {
        let Kept { offset, rows, more } = self.entries.get(query)?.kept.as_ref()?;
        Some(Fetched { offset: *offset, result: ResultRef { query: 0, rows, more: *more } })
    }

    /// A read of `query` has completed. After the last one that was announced, its answer goes.
    pub(crate) fn release(&mut self, query: &[u8]) {
        let Some(entry) = self.entries.get_mut(query) else { return };
        (entry.reads, entry.was_read) = (entry.reads.saturating_sub(1), true);
        self.has_read_answers |= entry.reads > 0;
        if entry.reads == 0 {
            self.size_bytes -= entry.size_bytes();
            self.entries.remove(query);
        }
    }
}

/// Announces a read of each of the packed `queries` that `is_valid`, and starts to fetch those that
/// would need a node now.
pub(crate) fn announce(
    owner: &Arc<Owner>,
    queries: &[u8],
    is_valid: impl Fn(QueryRef<'_>) -> bool,
) {
    let (Ok(mut state), mut ahead, mut rows) = (owner.lock(), Vec::new(), RowCount::default())
    else {
        return;
    };
    let (State { partitions, prefetched, .. }, mut needed, mut rests) =
        (&mut *state, Vec::new(), Vec::new());
    prefetched.announced.begin();
    let mut valid = packed_queries(queries).filter(|&(_, query)| is_valid(query)).peekable();
    while valid.peek().is_some() {
        let staged: SmallVec<[_; STAGED_KEYS]> = valid.by_ref().take(STAGED_KEYS).collect();
        Partition::prepare(partitions, staged.iter().map(|&(_, query)| query));
        for (packed, query) in staged {
            prefetched.announced.push(packed);
            match query {
                QueryRef::Get(store, key) if partitions[store].get(key, &mut rows) => {}
                QueryRef::Get(..) => needed.push(packed),
                QueryRef::Range(store, range) => {
                    let Some(mut miss) = partitions[store].miss(range) else { continue };
                    ahead.extend(ReadAhead::beyond(store, &mut miss));
                    // With a second gap, the read would make a round trip of its own for that.
                    let gap = miss.gap.as_ref();
                    match gap != range && gap.keys == miss.rest.as_ref().keys {
                        true => QueryRef::Range(store, gap).pack(&mut rests),
                        false => needed.push(packed),
                    }
                }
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
    let is_missing = |&(packed, query): &(&[u8], QueryRef<'_>)| match query {
        _ if prefetched.has(packed) => false,
        QueryRef::Get(store, key) => !partitions[store].get(key, &mut RowCount::default()),
        QueryRef::Range(store, range) => partitions[store].miss(range).is_some(),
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
        let miss = partitions[store].miss(RangeRef { limit: 1, ..range });
        miss.is_some_and(|Miss { gap, .. }| {
            has(RangeRef { limit: range.limit.saturating_add(gap.limit - 1), ..gap.as_ref() })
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
    let (now, mut missing) = (owner.client.env.now(), Vec::new());
    state.prefetched.expire(now);
    for (query, purpose) in queries {
        let floor = state.partitions[unpack(query).store()].tail.offsets().floor;
        if state.prefetched.want(query, purpose, floor, now) {
            missing.extend_from_slice(query);
        }
    }
    if !missing.is_empty() {
        ReadAhead::add_sequences(&mut ahead, &mut state.partitions, QueryRef::all(&missing));
        owner.client.env.detach(fetch_all(owner.clone(), missing, ahead));
    }
}

/// What a node has at hand comes first, so a cold query delays only the reads that need it.
async fn fetch_all(owner: Arc<Owner>, mut queries: Vec<u8>, mut ahead: Vec<ReadAhead>) {
    while !queries.is_empty() {
        let ranges = owner.state.lock().prefetched.request_ranges;
        let later = queries.split_off(size_of_first(&queries, ranges));
        let ahead = Vec::from_iter(ahead.drain(..ahead.len().min(ranges)));
        let request =
            Request::new(QueryRef::all(&queries).chain(ahead.iter().map(ReadAhead::query)));
        let reply = request.send(&owner, true, owner.client.config.timeout).await;
        queries = owner.update(|state| {
            state.prefetched.timeouts += u64::from(matches!(reply, Err(Error::Retry(_))));
            let reply = reply.ok();
            let mut again = deliver(state, &queries, &ahead, reply.as_ref());
            for (packed, _) in packed_queries(&later) {
                state.prefetched.ask_again(packed, reply.is_some(), &mut again);
            }
            again
        });
    }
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
        prefetched.note_pages(queries, reply);
        ReadAhead::learn_all(partitions, ahead, reply, count);
    }
    again
}
