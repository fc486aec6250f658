//! LRU eviction across the row caches of all trees, to keep them within their share of memory.

use std::collections::BinaryHeap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_env::yield_now;

use super::cache::RowCache;
use super::lru_table::{LruTable, LruTier};
use crate::constants::{
    EVICTIONS_PER_LOCK, LRU_TICKS, MAX_PROBATION_PART, MIN_PROBATION_PART, ROW_EVICTION_SLACK_PART,
};
use crate::resources::{MemoryBudget, Purpose, WeakRegistry};

const TIERS: [(LruTier, Purpose); 2] =
    [(LruTier::Probation, Purpose::ProbationRows), (LruTier::Protected, Purpose::ProtectedRows)];

/// What the tables of a node share.
pub struct RowCaches {
    pub(super) memory: Arc<MemoryBudget>,
    pub(super) caches: WeakRegistry<u64, RowCache>,
    pub(super) has_disk: bool,
    entered_bytes: AtomicU64,
    tick_shift: u32,
}

impl RowCaches {
    pub fn new(memory: Arc<MemoryBudget>, budget_bytes: u64, has_disk: bool) -> Self {
        let tick_shift = (budget_bytes / LRU_TICKS).max(1).ilog2();
        Self {
            memory,
            caches: WeakRegistry::default(),
            has_disk,
            entered_bytes: 0.into(),
            tick_shift,
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.used_bytes().iter().sum()
    }

    pub(super) fn now(&self) -> u32 {
        (self.entered_bytes.load(Relaxed) >> self.tick_shift) as u32
    }

    pub(super) fn has_room(&self) -> bool {
        self.size_bytes() < self.memory.row_room_bytes()
    }

    /// How much more can be protected before something else that is protected has to go.
    pub(super) fn protected_room_bytes(&self) -> u64 {
        let calm_bytes = self.memory.calm_row_room_bytes();
        let room_bytes = calm_bytes - calm_bytes / MIN_PROBATION_PART;
        (room_bytes.min(self.memory.row_room_bytes()))
            .saturating_sub(self.memory.used_bytes(Purpose::ProtectedRows))
    }

    pub(super) fn resized(&self, before: [u64; 2], after: [u64; 2]) {
        for (tier, purpose) in TIERS {
            self.memory.recharge(purpose, before[tier as usize], after[tier as usize]);
        }
        let grown_bytes = after.iter().sum::<u64>().saturating_sub(before.iter().sum());
        self.entered_bytes.fetch_add(grown_bytes, Relaxed);
        if self.is_crowded() {
            self.memory.rows_crowded.notify_one();
        }
    }

    fn used_bytes(&self) -> [u64; 2] {
        TIERS.map(|(_, purpose)| self.memory.used_bytes(purpose))
    }

    fn is_crowded(&self) -> bool {
        let held = self.used_bytes();
        self.limits(held, 1) != held
    }

    /// How much of each tier may stay, with this many times the slack. What buffers take comes out
    /// of probation first.
    fn limits(&self, held: [u64; 2], slacks: u64) -> [u64; 2] {
        let rooms = [self.memory.calm_row_room_bytes(), self.memory.row_room_bytes()];
        let [calm_bytes, room_bytes] =
            rooms.map(|bytes| bytes - slacks * bytes / ROW_EVICTION_SLACK_PART);
        let [probation, protected] = limits(held, calm_bytes);
        let protected = protected.min(room_bytes);
        [probation.min(room_bytes - protected), protected]
    }

    pub(super) async fn make_room(&self) {
        if !self.is_crowded() {
            return;
        }
        let limits = self.limits(self.used_bytes(), 2);
        for (tier, purpose) in TIERS {
            let excess_bytes =
                self.memory.used_bytes(purpose).saturating_sub(limits[tier as usize]);
            if excess_bytes > 0 {
                self.evict(tier, excess_bytes).await;
            }
        }
    }

    async fn evict(&self, tier: LruTier, mut excess_bytes: u64) {
        let caches = self.caches.all();
        let age = |(index, cache): (usize, &Arc<RowCache>)| {
            Some((cache.with_table(|table| table.oldest_age(tier))?, index))
        };
        let mut oldest: BinaryHeap<_> = caches.iter().enumerate().filter_map(age).collect();
        while let Some((_, index)) = oldest.pop().filter(|_| excess_bytes > 0) {
            let evict = |table: &mut LruTable| {
                let (age, before) = (table.oldest_age(tier)?, table.size_bytes());
                for _ in 0..EVICTIONS_PER_LOCK {
                    table.evict_oldest(tier);
                    let is_enough = before - table.size_bytes() >= excess_bytes;
                    if is_enough || table.oldest_age(tier) != Some(age) {
                        break;
                    }
                }
                excess_bytes = excess_bytes.saturating_sub(before - table.size_bytes());
                table.oldest_age(tier)
            };
            oldest.extend(caches[index].with_table(evict).map(|age| (age, index)));
            yield_now().await;
        }
    }
}

/// Evicts whenever the tables grow, or something else takes their room.
pub async fn row_eviction_loop(caches: Arc<RowCaches>) {
    loop {
        caches.memory.rows_crowded.notified().await;
        caches.make_room().await;
    }
}

fn limits([probation, protected]: [u64; 2], room_bytes: u64) -> [u64; 2] {
    let (least, most) = (room_bytes / MIN_PROBATION_PART, room_bytes / MAX_PROBATION_PART);
    let probation = probation.min(room_bytes.saturating_sub(protected).clamp(least, most));
    [probation, protected.min(room_bytes - probation)]
}
