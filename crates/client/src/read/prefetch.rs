//! Answers fetched ahead of their reads. The cache is offered them, but may be too small. So they
//! also wait here, and are checked against the floor and laid under the overlay only when they are read.

use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidemark_env::Instant;
use tidemark_protocol::Offset;

use super::round_trip::{Fetched, fetch};
use super::{ReadAhead, learn};
use crate::cache::Cause;
use crate::constants::{MAX_PREFETCHED_BYTES, MAX_PREFETCHED_QUERIES, PREFETCH_EXPIRY};
use crate::owner::{Owner, State};
use crate::{Query, Rows};

pub(crate) struct Prefetched {
    entries: HashMap<Query, Entry, FixedState>,
    size_bytes: usize,
    next_expiry: Instant,
}

struct Entry {
    /// `None` while it is on its way.
    fetched: Option<Fetched>,
    /// How many reads have been announced and have yet to complete.
    reads: usize,
    last_wanted: Instant,
}

impl Entry {
    fn size_bytes(&self) -> usize {
        self.fetched.as_ref().map_or(0, Fetched::size_bytes)
    }
}

impl Prefetched {
    pub(crate) fn new(seed: u64) -> Self {
        let entries = HashMap::with_hasher(FixedState::with_seed(seed));
        Self { entries, size_bytes: 0, next_expiry: Instant::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Notes that `query` is wanted, by `reads` more reads than were known. Says whether the caller
    /// should fetch it.
    fn want(&mut self, query: &Query, reads: usize, floor: Offset, now: Instant) -> bool {
        if let Some(entry) = self.entries.get_mut(query) {
            (entry.reads, entry.last_wanted) = (entry.reads + reads, now);
            let stale = entry.fetched.take_if(|fetched| fetched.offset < floor);
            self.size_bytes -= stale.as_ref().map_or(0, Fetched::size_bytes);
            return stale.is_some();
        }
        let has_room =
            self.entries.len() < MAX_PREFETCHED_QUERIES && self.size_bytes < MAX_PREFETCHED_BYTES;
        if has_room {
            self.entries.insert(query.clone(), Entry { fetched: None, reads, last_wanted: now });
        }
        has_room
    }

    fn expire(&mut self, now: Instant) {
        if now < self.next_expiry {
            return;
        }
        self.next_expiry = now + PREFETCH_EXPIRY;
        let unclaimed = self.entries.extract_if(|_, entry| {
            entry.fetched.is_some() && now - entry.last_wanted >= PREFETCH_EXPIRY
        });
        self.size_bytes -= unclaimed.map(|(_, entry)| entry.size_bytes()).sum::<usize>();
    }

    /// Ends the wait for `query`. Without an answer, its reads will ask for themselves.
    fn deliver(&mut self, query: &Query, fetched: Option<Fetched>) {
        let awaited = self.entries.get_mut(query).filter(|entry| entry.fetched.is_none());
        match (awaited, fetched.filter(|_| self.size_bytes < MAX_PREFETCHED_BYTES)) {
            (Some(entry), Some(fetched)) => {
                self.size_bytes += entry.fetched.insert(fetched).size_bytes()
            }
            (Some(_), None) => _ = self.entries.remove(query),
            (None, _) => {}
        }
    }

    /// Whether its answer is here, or on its way.
    pub(crate) fn has(&self, query: &Query) -> bool {
        !self.is_empty() && self.entries.contains_key(query)
    }

    pub(crate) fn is_on_its_way(&self, query: &Query) -> bool {
        self.entries.get(query).is_some_and(|entry| entry.fetched.is_none())
    }

    pub(crate) fn get(&self, query: &Query) -> Option<Fetched> {
        self.entries.get(query)?.fetched.clone()
    }

    /// A read of `query` has completed. After the last one that was announced, its answer goes.
    pub(crate) fn release(&mut self, query: &Query) {
        let Some(entry) = self.entries.get_mut(query) else { return };
        entry.reads = entry.reads.saturating_sub(1);
        if entry.reads == 0 {
            self.size_bytes -= entry.size_bytes();
            self.entries.remove(query);
        }
    }
}

/// Announces a read of each of `queries`, and starts to fetch those that would need a node now.
pub(crate) fn announce<'a>(owner: &Arc<Owner>, queries: impl Iterator<Item = &'a Query>) {
    let (Ok(mut state), mut ahead) = (owner.lock(), Vec::new()) else { return };
    let needed = queries.filter(|query| match query {
        Query::Get(store, key) => state.partitions[store.0].get(key).is_none(),
        Query::Range(store, range) => {
            let miss = state.partitions[store.0].read(range, &mut Rows::default());
            miss.map(|mut miss| ahead.extend(ReadAhead::beyond(*store, &mut miss))).is_some()
        }
    });
    let needed: Vec<_> = needed.collect();
    start(owner, &mut state, needed.into_iter(), ahead, 1);
}

/// Starts to fetch those of `queries` that are neither here nor on their way, as far as there is
/// room, and `ahead` with them. Each counts as `reads` more announced reads.
pub(super) fn start<'a>(
    owner: &Arc<Owner>,
    state: &mut State,
    queries: impl Iterator<Item = &'a Query>,
    mut ahead: Vec<ReadAhead>,
    reads: usize,
) {
    let now = owner.client.env.now();
    state.prefetched.expire(now);
    let missing = queries.filter(|query| {
        let floor = state.partitions[query.store().0].tail.offsets().floor;
        state.prefetched.want(query, reads, floor, now)
    });
    let missing: Vec<_> = missing.cloned().collect();
    if !missing.is_empty() {
        ahead.extend(ReadAhead::of_sequences(state, missing.iter()));
        owner.client.env.detach(deliver(owner.clone(), missing, ahead));
    }
}

async fn deliver(owner: Arc<Owner>, mut queries: Vec<Query>, mut ahead: Vec<ReadAhead>) {
    while !queries.is_empty() {
        let outcome = fetch(&owner, queries.iter().chain(ahead.iter().map(ReadAhead::query))).await;
        let failed = outcome.is_err();
        let mut fetched = outcome.unwrap_or_default().into_iter();
        owner.update(|state| {
            queries.retain(|query| {
                let fetched = fetched.next().flatten();
                fetched.iter().for_each(|it| learn(state, query, it, Cause::Read));
                let again = fetched.is_none()
                    && !failed
                    && state.prefetched.size_bytes < MAX_PREFETCHED_BYTES;
                if !again {
                    state.prefetched.deliver(query, fetched);
                }
                again && state.prefetched.is_on_its_way(query)
            });
            ReadAhead::learn_all(state, std::mem::take(&mut ahead), fetched);
        });
    }
}
