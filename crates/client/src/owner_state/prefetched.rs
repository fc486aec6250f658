//! Answers fetched ahead of their reads. The cache is offered them, but may be too small. So they
//! also wait here, and are checked against the floor and laid under the overlay only when they are read.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use smallvec::SmallVec;
use tidemark_env::{Instant, Spawned};
use tidemark_protocol::{MAX_READS_PER_REQUEST, Offset, ResultRef};

use super::announced::Announced;
use crate::constants::{MAX_PREFETCHED_BYTES, MAX_PREFETCHED_QUERIES, PREFETCH_EXPIRY};

/// Most need no allocation.
type PackedQuery = SmallVec<[u8; 56]>;

pub(crate) struct Prefetched {
    entries: HashMap<PackedQuery, Entry, FixedState>,
    size_bytes: usize,
    /// Whether an answer has been read and kept, since the last ones were dropped for room.
    has_read_answers: bool,
    next_expiry: Instant,
    pub(crate) announced: Announced,
    /// The most ranges in one request. A node would read for more, and then have no room for their pages.
    pub(crate) request_ranges: usize,
    /// The mean size of the last reply's results.
    pub(crate) answer_bytes: usize,
    /// The tasks that fetch. Dropping one cancels its request.
    fetches: Vec<Spawned<()>>,
    /// How many requests no node has answered within the timeout.
    pub(crate) timeouts: u64,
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
pub(crate) enum Purpose {
    /// It extends a known range.
    Cache,
    /// One more read of it is going to come.
    Announced,
    /// A read waits for it, or is about to. It has room even if those that are far ahead have none.
    Awaited,
}

/// A node's result for one query, without the overlay.
#[derive(Clone, Copy)]
pub(crate) struct Fetched<'a> {
    /// Of no use once the floor is above this.
    pub(crate) offset: Offset,
    pub(crate) result: ResultRef<'a>,
}

/// A copy of a [`Fetched`]. A slice would keep all of its reply in memory, uncounted.
pub(crate) struct Kept {
    pub(crate) offset: Offset,
    pub(crate) rows: Box<[u8]>,
    pub(crate) more: bool,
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
            answer_bytes: 1,
            fetches: Vec::new(),
            timeouts: 0,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn has_announced(&self) -> bool {
        !self.announced.is_empty()
    }

    pub(crate) fn add_fetch(&mut self, fetch: Spawned<()>) {
        // Only when the list is full, so that many fetches do not take quadratic time.
        if self.fetches.len() == self.fetches.capacity() {
            self.fetches.retain_mut(Spawned::is_running);
            self.fetches.reserve(self.fetches.len());
        }
        self.fetches.push(fetch);
    }

    /// For a task that will read no more.
    pub(crate) fn cancel_fetches(&mut self) {
        self.fetches.clear();
    }

    /// Notes that `query` is wanted, and says whether the caller should fetch it.
    pub(crate) fn want(
        &mut self,
        query: &[u8],
        purpose: Purpose,
        floor: Offset,
        now: Instant,
    ) -> bool {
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
    pub(crate) fn ask_again(&mut self, query: &[u8], has_replied: bool, again: &mut Vec<u8>) {
        match has_replied && self.still_wants(query) {
            true => again.extend_from_slice(query),
            false => self.deliver(query, None),
        }
    }

    pub(crate) fn expire(&mut self, now: Instant) {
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
    pub(crate) fn deliver(&mut self, query: &[u8], mut kept: Option<Kept>) {
        if self.size_bytes >= MAX_PREFETCHED_BYTES[0] && !self.still_wants(query) {
            kept = None;
        }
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
