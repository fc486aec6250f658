//! One tree's cache entries, in a segmented LRU. No I/O.

use foldhash::fast::FixedState;
use hashlink::LinkedHashMap;
use tidemark_protocol::{Direction, Settings, Timestamp};

use super::entry::{CacheEntry, CacheKey};
use crate::constants::{EXTRA_PROBATION_ROUNDS, USES_TO_PROTECT};
use crate::format::{Entry, FlushId, abbreviated_key};

/// What the table and the allocator add to an entry.
const NODE_BYTES: u64 = size_of::<LruNode>() as u64 + 80;

/// What is used only once stays on probation, where it displaces nothing that is protected.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LruTier {
    Probation,
    Protected,
}

/// How an entry came to be known. The number is how many uses that counts for.
#[derive(Clone, Copy)]
pub enum Origin {
    Write = 0,
    Read = 1,
    HotSet = 2,
}

struct LruNode {
    entry: CacheEntry,
    /// It has been valid since this flush.
    since: FlushId,
    used_at: u32,
    uses: u8,
    extra_rounds: u8,
}

impl LruNode {
    fn size_bytes(&self) -> u64 {
        NODE_BYTES + self.entry.size_bytes()
    }
}

#[derive(Default)]
pub struct LruTable {
    /// In the order of [`LruTier`], each with the longest unused first.
    tiers: [LinkedHashMap<CacheKey, LruNode, FixedState>; 2],
    pub tier_bytes: [u64; 2],
    /// Every change up to this flush id has been applied.
    pub through: FlushId,
    /// The flush id that it is at, or is being taken to. Only entries as of this one may enter.
    pub target: FlushId,
    /// The LRU clock, which all tables share.
    pub now: u32,
    /// How much has been protected since this was last reset.
    pub newly_protected_bytes: u64,
    /// How much was protected when the hot set was last saved or loaded.
    pub saved_bytes: u64,
    /// The kinds of entry that it has ever had. No other needs to be looked for.
    has_rows: bool,
    has_pages: [bool; 2],
}

impl LruTable {
    pub fn at(flush_id: FlushId) -> Self {
        Self { through: flush_id, target: flush_id, ..Self::default() }
    }

    pub fn size_bytes(&self) -> u64 {
        self.tier_bytes.iter().sum()
    }

    /// An entry that is valid for `flush_id`. This counts as a use.
    pub fn find(&mut self, cache_key: CacheKey, flush_id: FlushId) -> Option<&CacheEntry> {
        let through = self.through;
        let node = self.touch(cache_key)?;
        (node.since..=through).contains(&flush_id).then_some(&node.entry)
    }

    /// Keeps an entry as of [`LruTable::target`].
    pub fn insert(&mut self, cache_key: CacheKey, entry: CacheEntry, origin: Origin) {
        match entry.direction() {
            Some(direction) => self.has_pages[direction as usize] = true,
            None => self.has_rows = true,
        }
        let uses = self.remove(cache_key).map_or(0, |old| old.uses).max(origin as u8);
        self.put(
            cache_key,
            LruNode {
                entry,
                since: self.target,
                used_at: self.now,
                uses,
                extra_rounds: EXTRA_PROBATION_ROUNDS,
            },
        );
    }

    /// Takes in rows and tombstones in key order. Keys that it lacks are added if `adds_rows`.
    pub fn apply(&mut self, changes: &[Entry<'_>], settings: Settings, adds_rows: bool) {
        for &change in if self.has_rows || adds_rows { changes } else { &[] } {
            let cache_key = CacheKey::row(abbreviated_key::hash(change.key));
            match self.touch(cache_key).map(|node| node.entry.is_of(change.key)) {
                Some(true) => self.replace(cache_key, CacheEntry::of_row(change)),
                None if adds_rows && let Some(entry) = CacheEntry::of_row(change) => {
                    self.has_rows = true;
                    let (since, used_at, uses) = (self.target, self.now, Origin::Write as u8);
                    self.put(cache_key, LruNode { entry, since, used_at, uses, extra_rounds: 0 });
                }
                Some(false) | None => {}
            }
        }
        let prefix = settings.prefix;
        for direction in [Direction::Forward, Direction::Reverse] {
            let changes = if self.has_pages[direction as usize] { changes } else { &[] };
            for changes in changes.chunk_by(|a, b| prefix.of(a.key) == prefix.of(b.key)) {
                let Some(prefix) = prefix.of(changes[0].key) else { continue };
                let cache_key = CacheKey::page(abbreviated_key::hash(prefix), direction);
                if let Some(node) = self.touch(cache_key) {
                    let updated = node.entry.updated(changes);
                    self.replace(cache_key, updated);
                }
            }
        }
    }

    /// See [`CacheEntry::doubted`].
    pub fn doubt_rows_from(&mut self, newest_older: Option<Timestamp>) {
        for (tier, size_bytes) in self.tiers.iter_mut().zip(&mut self.tier_bytes) {
            tier.retain_with_order(|_, node| {
                let entry = node.entry.doubted(newest_older);
                entry.map(|entry| (node.entry, node.since) = (entry, self.target)).is_some()
            });
            *size_bytes = tier.values().map(LruNode::size_bytes).sum();
        }
    }

    /// All that are valid for `flush_id`. This counts as no use.
    pub fn entries(&self, flush_id: FlushId) -> impl Iterator<Item = &CacheEntry> {
        let nodes = self.tiers.iter().flat_map(LinkedHashMap::values);
        nodes
            .filter(move |node| (node.since..=self.through).contains(&flush_id))
            .map(|it| &it.entry)
    }

    /// The last used first.
    pub fn protected(&self) -> impl Iterator<Item = &CacheEntry> {
        self.tiers[LruTier::Protected as usize].values().rev().map(|node| &node.entry)
    }

    /// How long the oldest entry on the tier has been unused.
    pub fn oldest_age(&self, tier: LruTier) -> Option<u32> {
        let (_, oldest) = self.tiers[tier as usize].front()?;
        Some(self.now.wrapping_sub(oldest.used_at))
    }

    /// Evicts the tier's least recently used entry, or uses up one of its extra rounds.
    pub fn evict_oldest(&mut self, tier: LruTier) {
        let nodes = &mut self.tiers[tier as usize];
        let Some((cache_key, node)) = nodes.pop_front() else { return };
        if tier == LruTier::Probation && node.extra_rounds > 0 {
            nodes.insert(
                cache_key,
                LruNode { used_at: self.now, extra_rounds: node.extra_rounds - 1, ..node },
            );
        } else {
            self.tier_bytes[tier as usize] -= node.size_bytes();
        }
        if nodes.len() * 4 < nodes.capacity() {
            nodes.shrink_to_fit();
        }
    }

    fn touch(&mut self, cache_key: CacheKey) -> Option<&mut LruNode> {
        let [probation, protected] = &mut self.tiers;
        if let Some(node) = probation.to_back(&cache_key) {
            (node.uses, node.used_at) = (node.uses + 1, self.now);
            if node.uses < USES_TO_PROTECT {
                return probation.get_mut(&cache_key);
            }
            let node = probation.remove(&cache_key)?;
            self.tier_bytes[LruTier::Probation as usize] -= node.size_bytes();
            self.tier_bytes[LruTier::Protected as usize] += node.size_bytes();
            self.newly_protected_bytes += node.size_bytes();
            protected.insert(cache_key, node);
        }
        let node = protected.to_back(&cache_key)?;
        node.used_at = self.now;
        Some(node)
    }

    fn replace(&mut self, cache_key: CacheKey, entry: Option<CacheEntry>) {
        if let Some((node, entry)) = self.remove(cache_key).zip(entry) {
            self.put(cache_key, LruNode { entry, since: self.target, ..node });
        }
    }

    fn put(&mut self, cache_key: CacheKey, node: LruNode) {
        let tier =
            if node.uses < USES_TO_PROTECT { LruTier::Probation } else { LruTier::Protected };
        self.tier_bytes[tier as usize] += node.size_bytes();
        self.tiers[tier as usize].insert(cache_key, node);
    }

    fn remove(&mut self, cache_key: CacheKey) -> Option<LruNode> {
        self.tiers.iter_mut().zip(&mut self.tier_bytes).find_map(|(tier, size_bytes)| {
            tier.remove(&cache_key).inspect(|node| *size_bytes -= node.size_bytes())
        })
    }
}
