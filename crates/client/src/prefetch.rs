//! Answers fetched ahead of their reads. They wait apart from the cache, which may be too small for
//! them, and are checked against the floor and laid under the overlay only when they are read.

use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidemark_env::Instant;
use tidemark_protocol::MAX_READS_PER_REQUEST;

use crate::Query;
use crate::fetch::{Fetched, fetch};
use crate::owner::Owner;

const MAX_QUERIES: usize = 4 * MAX_READS_PER_REQUEST;
const MAX_BYTES: usize = 16 << 20;
/// An answer that nobody has read for this long gives way to a new one.
const UNCLAIMED_AFTER: Duration = Duration::from_secs(5);

pub(crate) struct Prefetched {
    entries: HashMap<Query, Entry, FixedState>,
    size_bytes: usize,
    next_sweep: Instant,
}

struct Entry {
    /// `None` while it is on its way.
    fetched: Option<Fetched>,
    /// How many reads have been announced and have yet to come.
    reads: usize,
    announced: Instant,
}

impl Prefetched {
    pub(crate) fn new(seed: u64) -> Self {
        let entries = HashMap::with_hasher(FixedState::with_seed(seed));
        Self { entries, size_bytes: 0, next_sweep: Instant::default() }
    }

    /// Announces a read, and says whether the caller should fetch it.
    fn announce(&mut self, query: &Query, now: Instant) -> bool {
        if let Some(entry) = self.entries.get_mut(query) {
            entry.reads += 1;
            return false;
        }
        let has_room = self.entries.len() < MAX_QUERIES && self.size_bytes < MAX_BYTES;
        if has_room {
            self.entries.insert(query.clone(), Entry { fetched: None, reads: 1, announced: now });
        }
        has_room
    }

    fn sweep(&mut self, now: Instant) {
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + UNCLAIMED_AFTER;
        let unclaimed =
            |entry: &Entry| entry.fetched.is_some() && now - entry.announced >= UNCLAIMED_AFTER;
        for (_, entry) in self.entries.extract_if(|_, entry| unclaimed(entry)) {
            self.size_bytes -= entry.fetched.map_or(0, |fetched| fetched.size_bytes());
        }
    }

    /// Ends the wait for `query`. Without an answer, its reads will ask for themselves.
    fn deliver(&mut self, query: &Query, fetched: Option<Fetched>) {
        let Some(entry) = self.entries.get_mut(query).filter(|entry| entry.fetched.is_none())
        else {
            return;
        };
        match fetched.filter(|_| self.size_bytes < MAX_BYTES) {
            Some(fetched) => self.size_bytes += entry.fetched.insert(fetched).size_bytes(),
            None => _ = self.entries.remove(query),
        }
    }

    pub(crate) fn is_on_its_way(&self, query: &Query) -> bool {
        self.entries.get(query).is_some_and(|entry| entry.fetched.is_none())
    }

    /// One of the announced reads has come. Gives its answer, if that is here.
    pub(crate) fn claim(&mut self, query: &Query) -> Option<Fetched> {
        let entry = self.entries.get_mut(query)?;
        entry.reads -= 1;
        if entry.reads > 0 {
            return entry.fetched.clone();
        }
        let fetched = self.entries.remove(query)?.fetched?;
        self.size_bytes -= fetched.size_bytes();
        Some(fetched)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

/// Starts to fetch those of `queries` that would need a node now.
pub(crate) fn prefetch<'a>(owner: &Arc<Owner>, queries: impl Iterator<Item = &'a Query>) {
    let Ok(mut state) = owner.lock() else { return };
    let now = owner.client.env.now();
    state.prefetched.sweep(now);
    let needed = queries.filter(|query| {
        state.partitions[query.store().0].answer(query).is_none()
            && state.prefetched.announce(query, now)
    });
    let needed: Vec<_> = needed.cloned().collect();
    drop(state);
    if !needed.is_empty() {
        owner.client.env.detach(deliver(owner.clone(), needed));
    }
}

async fn deliver(owner: Arc<Owner>, mut queries: Vec<Query>) {
    while !queries.is_empty() {
        let outcome = fetch(&owner, queries.iter()).await;
        let failed = outcome.is_err();
        let mut fetched = outcome.unwrap_or_default().into_iter();
        owner.update(|state| {
            queries.retain(|query| {
                let fetched = fetched.next().flatten();
                let again = fetched.is_none() && !failed && state.prefetched.size_bytes < MAX_BYTES;
                if !again {
                    state.prefetched.deliver(query, fetched);
                }
                again
            });
        });
    }
}
