//! Rows, absent keys and spans that nodes have answered.
//!
//! An entry is right for every key that the overlay does not hold. So writes, commits and aborts
//! never touch the cache: it changes only when durable records leave the overlay.

use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::{Mutex, MutexGuard};
use quick_cache::unsync::DefaultLifecycle;
use quick_cache::{Equivalent, OptionsBuilder, Weighter};
use smallvec::SmallVec;
use tidemark_protocol::{Direction, Page, Record, Settings, Timestamp, wire};

use super::admission::{Credit, Visitors};
use super::overlay::{Batches, Slot};
use super::span::Span;
use crate::Range;

/// What an entry takes beside its contents: its place in the lists and the table, and its share of
/// the evicted keys and the visitors that are remembered.
const ENTRY_BYTES: usize = size_of::<(Key, Entry)>() + 48;
const USUAL_ENTRY_BYTES: u64 = 1 << 10;
const SHARD_BYTES: u64 = 16 << 20;
const MAX_SHARDS: u64 = 64;
/// The share of the budget that entries may take once they have been used a second time.
const PROVEN_SHARE: f64 = 0.95;
/// A shard that holds this share of its budget admits a key only on its second visit.
const FULL_SHARE: f64 = 0.95;

/// One budget for all of a client's tasks. New entries are on probation, so those that are used
/// only once displace each other and nothing else.
pub(crate) struct Cache {
    shards: Vec<Mutex<Shard>>,
    hasher: FixedState,
    next_owner: AtomicU64,
}

struct Shard {
    entries: quick_cache::unsync::Cache<Key, Entry, Weight, FixedState>,
    visitors: Visitors,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Row,
    Span(Direction),
}

#[derive(PartialEq, Eq)]
struct Key {
    owner: u64,
    kind: Kind,
    bytes: SmallVec<[u8; 16]>,
}

#[derive(Clone, Copy)]
struct KeyRef<'a> {
    owner: u64,
    kind: Kind,
    bytes: &'a [u8],
}

impl Hash for KeyRef<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.owner, self.bytes).hash(state);
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        KeyRef { owner: self.owner, kind: self.kind, bytes: &self.bytes }.hash(state);
    }
}

impl Equivalent<Key> for KeyRef<'_> {
    fn equivalent(&self, key: &Key) -> bool {
        self.owner == key.owner && self.kind == key.kind && *self.bytes == *key.bytes
    }
}

impl From<KeyRef<'_>> for Key {
    fn from(KeyRef { owner, kind, bytes }: KeyRef<'_>) -> Self {
        Self { owner, kind, bytes: SmallVec::from_slice(bytes) }
    }
}

enum Entry {
    Absent,
    Row(Box<[u8]>, Timestamp),
    Span(Span),
}

impl Entry {
    /// Copies the value, so that it keeps no reply and no batch alive.
    fn row(value: Option<&[u8]>, written: Timestamp) -> Self {
        value.map_or(Self::Absent, |value| Self::Row(value.into(), written))
    }
}

#[derive(Clone)]
struct Weight;

impl Weighter<Key, Entry> for Weight {
    fn weight(&self, key: &Key, entry: &Entry) -> u64 {
        let key_bytes = if key.bytes.spilled() { key.bytes.len() } else { 0 };
        let contents_bytes = match entry {
            Entry::Absent => 0,
            Entry::Row(value, _) => value.len(),
            Entry::Span(span) => span.size_bytes(),
        };
        (ENTRY_BYTES + key_bytes + contents_bytes) as u64
    }
}

impl Shard {
    fn new(capacity_bytes: u64, hasher: FixedState) -> Self {
        let options = OptionsBuilder::new()
            .weight_capacity(capacity_bytes)
            .estimated_items_capacity((capacity_bytes / USUAL_ENTRY_BYTES).max(1) as usize)
            .hot_allocation(PROVEN_SHARE)
            .build()
            .expect("every option is set");
        let lifecycle = DefaultLifecycle::default();
        let entries = quick_cache::unsync::Cache::with_options(options, Weight, hasher, lifecycle);
        Self { entries, visitors: Visitors::new() }
    }

    fn admits(&mut self, key: KeyRef<'_>, hash: u64) -> bool {
        let Self { entries, visitors } = self;
        (entries.weight() as f64) < entries.capacity() as f64 * FULL_SHARE
            || visitors.has_returned(hash, entries.len())
            || entries.contains_key(&key)
    }

    /// Changes an entry without counting that as a use. One that no longer fits must not stay as it was.
    fn replace(&mut self, key: KeyRef<'_>, entry: Option<Entry>) {
        if entry.is_none_or(|entry| self.entries.replace(key.into(), entry, true).is_err()) {
            self.entries.remove(&key);
        }
    }
}

impl Cache {
    pub(crate) fn new(capacity_bytes: u64, seed: u64) -> Self {
        let count = (capacity_bytes / SHARD_BYTES).clamp(1, MAX_SHARDS);
        let shard = |_| Mutex::new(Shard::new(capacity_bytes / count, FixedState::with_seed(seed)));
        Self {
            shards: (0..count).map(shard).collect(),
            // Another seed, or all the keys of a shard would look alike to its table.
            hasher: FixedState::with_seed(!seed),
            next_owner: AtomicU64::new(0),
        }
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.lock().entries.weight()).sum()
    }

    fn shard(&self, key: KeyRef<'_>) -> MutexGuard<'_, Shard> {
        let index = ((self.hasher.hash_one(key) >> 48) as usize * self.shards.len()) >> 16;
        self.shards[index].lock()
    }
}

/// One owner's entries for one store. It starts empty; what earlier owners left is never found
/// again, and ages out.
pub(crate) struct StoreCache {
    cache: Arc<Cache>,
    owner: u64,
    settings: Settings,
    absent_credit: Credit,
    /// The kinds of entry that the store has ever had. No other needs to be kept up to date.
    kinds: SmallVec<[Kind; 3]>,
}

impl StoreCache {
    pub(crate) fn new(cache: Arc<Cache>, settings: Settings) -> Self {
        let owner = cache.next_owner.fetch_add(1, Ordering::Relaxed);
        Self { cache, owner, settings, absent_credit: Credit::new(), kinds: SmallVec::new() }
    }

    fn key<'a>(&self, kind: Kind, bytes: &'a [u8]) -> KeyRef<'a> {
        KeyRef { owner: self.owner, kind, bytes }
    }

    fn span_key<'a>(&self, range: &'a Range) -> Option<KeyRef<'a>> {
        let prefix = self.settings.prefix.of_range(&range.keys)?;
        Some(self.key(Kind::Span(range.direction), prefix))
    }

    fn note(&mut self, kind: Kind) {
        if !self.kinds.contains(&kind) {
            self.kinds.push(kind);
        }
    }

    fn admit(&mut self, key: KeyRef<'_>, entry: impl FnOnce() -> Option<Entry>) {
        self.note(key.kind);
        let mut shard = self.cache.shard(key);
        if shard.admits(key, self.cache.hasher.hash_one(key))
            && let Some(entry) = entry()
        {
            shard.entries.insert(key.into(), entry);
        }
    }

    pub(crate) fn row(&mut self, key: &[u8]) -> Option<wire::Lookup> {
        let key = self.key(Kind::Row, key);
        if let Entry::Row(value, written) = self.cache.shard(key).entries.get(&key)? {
            let value = Some(Bytes::copy_from_slice(value));
            return Some(wire::Lookup { value, written_ms: written.0 });
        }
        self.absent_credit.earn();
        Some(wire::Lookup::default())
    }

    /// What `read` makes of the span in which `range` would lie, if there is one.
    pub(crate) fn span<T>(
        &self,
        range: &Range,
        read: impl FnOnce(&Span) -> Option<T>,
    ) -> Option<T> {
        let key = self.span_key(range)?;
        match self.cache.shard(key).entries.get(&key)? {
            Entry::Span(span) => read(span),
            Entry::Absent | Entry::Row(..) => None,
        }
    }

    /// Offers an answer that was read at the floor or above.
    pub(crate) fn admit_row(&mut self, key: &[u8], lookup: &wire::Lookup) {
        if lookup.value.is_some() || self.absent_credit.spend() {
            let entry = || Some(Entry::row(lookup.value.as_deref(), Timestamp(lookup.written_ms)));
            self.admit(self.key(Kind::Row, key), entry);
        }
    }

    /// Offers the first page of `range`, read at the floor or above.
    pub(crate) fn admit_page(&mut self, range: &Range, page: &Page) {
        if let Some(key) = self.span_key(range) {
            self.admit(key, || Span::new(range, page.rows.iter(), page.more).map(Entry::Span));
        }
    }

    /// Takes in the records that leave the overlay. Stream time will never be below `time` again.
    pub(crate) fn absorb(&mut self, slots: &[Slot], batches: &Batches, time: Timestamp) {
        if !self.kinds.is_empty() {
            batches.warm(slots.iter().copied(), 1);
        }
        for &slot in slots {
            if slot.is_hot() || self.kinds.contains(&Kind::Row) {
                self.absorb_row(batches.row(slot), slot.is_hot());
            }
        }
        let prefix = |slot: &Slot| self.settings.prefix.of(batches.key(*slot));
        let live =
            |row: &Record<'_>| row.value.is_some() && !self.settings.expired(row.timestamp, time);
        for &kind in &self.kinds {
            let Kind::Span(direction) = kind else { continue };
            for slots in slots.chunk_by(|left, right| prefix(left) == prefix(right)) {
                let Some(key) = prefix(&slots[0]).map(|prefix| self.key(kind, prefix)) else {
                    continue;
                };
                let mut shard = self.cache.shard(key);
                if let Some(Entry::Span(span)) = shard.entries.peek(&key) {
                    let changes = direction.arrange(slots.iter());
                    let changes = changes.map(|&slot| batches.row(slot));
                    let entry = span.updated(direction, changes, live).map(Entry::Span);
                    shard.replace(key, entry);
                }
            }
        }
    }

    fn absorb_row(&mut self, row: Record<'_>, hot: bool) {
        self.note(Kind::Row);
        let key = self.key(Kind::Row, row.key);
        let entry = || Entry::row(row.value, row.timestamp);
        let mut shard = self.cache.shard(key);
        if shard.entries.contains_key(&key) {
            shard.replace(key, Some(entry()));
        } else if hot {
            shard.entries.insert(key.into(), entry());
        }
        if hot {
            // Counts the use that the overlay hid.
            shard.entries.get(&key);
        }
    }
}
