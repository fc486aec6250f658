//! Rows, absent keys and spans that nodes have answered.
//!
//! An entry is right for every key that the overlay does not hold. So writes, commits and aborts
//! never touch the cache: it changes only when durable records leave the overlay.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{Equivalent, OptionsBuilder, Weighter};
use smallvec::SmallVec;
use tidemark_protocol::{Direction, Settings, Timestamp, wire};

use crate::Range;
use crate::overlay::{Batches, Slot};
use crate::span::Span;
use crate::version::{Version, directed};

/// What an entry takes beside its key and contents: its place in the lists and the table, its
/// share of the evicted keys that are remembered, and a reference count.
const ENTRY_BYTES: usize = size_of::<(Key, Entry)>() + 96;
const USUAL_ENTRY_BYTES: u64 = 1 << 10;
const SHARD_BYTES: u64 = 16 << 20;
const MAX_SHARDS: u64 = 64;
/// The share of the budget kept for entries that have been used again.
const PROVEN_SHARE: f64 = 0.9;

/// One budget for all of a client's tasks. New entries are on probation, so those that are used
/// only once displace each other and nothing else.
pub(crate) struct Cache {
    entries: quick_cache::sync::Cache<Key, Entry, Weight, FixedState>,
    next_owner: AtomicU64,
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

#[derive(Clone)]
enum Entry {
    Absent,
    Row(Bytes, Timestamp),
    Span(Arc<Span>),
}

impl Entry {
    /// Copies the value, so that it keeps no reply and no batch alive.
    fn row(value: Option<&[u8]>, written: Timestamp) -> Self {
        value.map_or(Self::Absent, |value| Self::Row(Bytes::copy_from_slice(value), written))
    }
}

#[derive(Clone)]
struct Weight;

impl Weighter<Key, Entry> for Weight {
    fn weight(&self, key: &Key, entry: &Entry) -> u64 {
        let contents_bytes = match entry {
            Entry::Absent => 0,
            Entry::Row(value, _) => value.len(),
            Entry::Span(span) => size_of::<Span>() + span.size_bytes(),
        };
        (ENTRY_BYTES + key.bytes.len() + contents_bytes) as u64
    }
}

impl Cache {
    pub(crate) fn new(capacity_bytes: u64, seed: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards((capacity_bytes / SHARD_BYTES).clamp(1, MAX_SHARDS) as usize)
            .weight_capacity(capacity_bytes)
            .estimated_items_capacity((capacity_bytes / USUAL_ENTRY_BYTES).max(1) as usize)
            .hot_allocation(PROVEN_SHARE)
            .build()
            .expect("every option is set");
        let (hasher, lifecycle) = (FixedState::with_seed(seed), DefaultLifecycle::default());
        let entries = quick_cache::sync::Cache::with_options(options, Weight, hasher, lifecycle);
        Self { entries, next_owner: AtomicU64::new(0) }
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.entries.weight()
    }
}

/// Decides whether absent keys are worth caching. Random ids are read once, and would cost an
/// insert and an eviction each; so admissions spend credit, and hits earn it.
struct Credit {
    left: u32,
    refused: u32,
}

impl Credit {
    const MOST: u32 = 1024;
    const FOR_A_HIT: u32 = 8;
    /// Without credit, one key in this many is still tried.
    const SAMPLE: u32 = 32;

    fn earn(&mut self) {
        self.left = (self.left + Self::FOR_A_HIT).min(Self::MOST);
    }

    fn spend(&mut self) -> bool {
        if self.left > 0 {
            self.left -= 1;
            return true;
        }
        self.refused = (self.refused + 1) % Self::SAMPLE;
        self.refused == 0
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
        let absent_credit = Credit { left: Credit::MOST, refused: 0 };
        Self { cache, owner, settings, absent_credit, kinds: SmallVec::new() }
    }

    fn key<'a>(&self, kind: Kind, bytes: &'a [u8]) -> KeyRef<'a> {
        KeyRef { owner: self.owner, kind, bytes }
    }

    fn span_key<'a>(&self, range: &'a Range) -> Option<KeyRef<'a>> {
        let prefix = range.keys.shared_prefix(self.settings.prefix_bytes as usize)?;
        Some(self.key(Kind::Span(range.direction), prefix))
    }

    fn insert(&mut self, key: KeyRef<'_>, entry: Entry) {
        if !self.kinds.contains(&key.kind) {
            self.kinds.push(key.kind);
        }
        self.cache.entries.insert(key.into(), entry);
    }

    /// Changes an entry without counting that as a use. One that no longer fits must not stay as it was.
    fn replace(&self, key: KeyRef<'_>, entry: Option<Entry>) {
        if entry.is_none_or(|entry| self.cache.entries.replace(key.into(), entry, true).is_err()) {
            self.cache.entries.remove(&key);
        }
    }

    pub(crate) fn row(&mut self, key: &[u8]) -> Option<wire::Lookup> {
        if let Entry::Row(value, written) = self.cache.entries.get(&self.key(Kind::Row, key))? {
            return Some(wire::Lookup { value: Some(value), written_ms: written.0 });
        }
        self.absent_credit.earn();
        Some(wire::Lookup::default())
    }

    pub(crate) fn span(&self, range: &Range) -> Option<Arc<Span>> {
        match self.cache.entries.get(&self.span_key(range)?)? {
            Entry::Span(span) => Some(span),
            Entry::Absent | Entry::Row(..) => None,
        }
    }

    /// Keeps an answer that was read at the floor or above.
    pub(crate) fn admit_row(&mut self, key: &[u8], lookup: &wire::Lookup) {
        if lookup.value.is_some() || self.absent_credit.spend() {
            let entry = Entry::row(lookup.value.as_deref(), Timestamp(lookup.written_ms));
            self.insert(self.key(Kind::Row, key), entry);
        }
    }

    /// Keeps the first page of `range`, read at the floor or above.
    pub(crate) fn admit_page(&mut self, range: &Range, page: &wire::Page) {
        if let Some(key) = self.span_key(range)
            && let Some(span) = Span::new(range, page.rows.iter().map(Version::from), page.more)
        {
            self.insert(key, Entry::Span(Arc::new(span)));
        }
    }

    /// Takes in the records that leave the overlay. Stream time will never be below `time` again.
    pub(crate) fn absorb(&mut self, slots: &[Slot], batches: &Batches, time: Timestamp) {
        for &slot in slots {
            if slot.is_hot() || self.kinds.contains(&Kind::Row) {
                self.absorb_row(batches.version(slot), slot.is_hot());
            }
        }
        for &kind in &self.kinds {
            let Kind::Span(direction) = kind else { continue };
            let prefix =
                |slot: &Slot| batches.key(*slot).get(..self.settings.prefix_bytes as usize);
            for slots in slots.chunk_by(|left, right| prefix(left) == prefix(right)) {
                let Some(key) = prefix(&slots[0]).map(|prefix| self.key(kind, prefix)) else {
                    continue;
                };
                if let Some(Entry::Span(span)) = self.cache.entries.peek(&key) {
                    let changes = directed(slots.iter(), direction);
                    let span = span.updated(changes.map(|&slot| batches.version(slot)), |row| {
                        row.value.is_some() && !self.settings.expired(row.written, time)
                    });
                    self.replace(key, span.map(|span| Entry::Span(Arc::new(span))));
                }
            }
        }
    }

    fn absorb_row(&mut self, version: Version<'_>, hot: bool) {
        let key = self.key(Kind::Row, version.key);
        let entry = || Entry::row(version.value, version.written);
        if self.cache.entries.contains_key(&key) {
            self.replace(key, Some(entry()));
        } else if hot {
            self.insert(key, entry());
        }
        if hot {
            // Counts the use that the overlay hid.
            self.cache.entries.get(&key);
        }
    }
}
