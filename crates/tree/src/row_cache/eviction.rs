//! LRU eviction across the row caches of all trees, to keep them within their share of memory.
//!
//! Spans are in no list. One pass counts their bytes by age, and a second evicts the oldest. Jobs
//! share each tier by max-min fairness, and so do the stores of a job. So one that writes much
//! evicts only its own rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_env::yield_now;
use tidemark_protocol::PartitionId;

use super::cache::RowCache;
use super::span::Key;
use super::span_table::{LruTier, Usage};
use crate::constants::{
    AGE_CLASS_BITS, LRU_TICKS, MAX_PROBATION_PART, MIN_PROBATION_PART, READ_ROW_LIFETIMES,
    ROW_EVICTION_SLACK_PART,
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
    /// Two passes at once would each evict the whole excess.
    evicting: tokio::sync::Mutex<()>,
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
            evicting: tokio::sync::Mutex::default(),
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
    fn limits(&self, [probation, protected]: [u64; 2], slacks: u64) -> [u64; 2] {
        let memory = &self.memory;
        let most_bytes = memory.budget_bytes / MAX_PROBATION_PART;
        let [most_bytes, calm_bytes, room_bytes] =
            [most_bytes, memory.calm_row_room_bytes(), memory.row_room_bytes()]
                .map(|bytes| bytes - slacks * bytes / ROW_EVICTION_SLACK_PART);
        let left_bytes = calm_bytes.saturating_sub(protected).max(calm_bytes / MIN_PROBATION_PART);
        let probation = probation.min(left_bytes).min(most_bytes);
        let protected = protected.min(calm_bytes - probation).min(room_bytes);
        [probation.min(room_bytes - protected), protected]
    }

    pub(super) async fn make_room(&self) {
        if !self.is_crowded() {
            return;
        }
        let _evicting = self.evicting.lock().await;
        if !self.is_crowded() {
            return;
        }
        let mut jobs = BTreeMap::<_, BTreeMap<_, StoreCaches>>::new();
        for cache in self.caches.all().into_iter().filter(|cache| !cache.is_empty()) {
            let PartitionId { task, store } = cache.partition.clone();
            let store = jobs.entry(task.job).or_default().entry(store).or_default();
            store.tier_bytes = sum([store.tier_bytes, cache.with_table(|it| it.sizes.tier_bytes)]);
            store.caches.push(cache);
        }
        let job_bytes =
            Vec::from_iter(jobs.values().map(|job| sum(job.values().map(|it| it.tier_bytes))));
        let job_share = fair_shares(&job_bytes, self.limits(self.used_bytes(), 2));
        for stores in jobs.values() {
            let store_bytes = Vec::from_iter(stores.values().map(|store| store.tier_bytes));
            let share = fair_shares(&store_bytes, job_share);
            for StoreCaches { caches, tier_bytes } in stores.values() {
                let excess_bytes = [0, 1].map(|tier| tier_bytes[tier].saturating_sub(share[tier]));
                if excess_bytes != [0; 2] {
                    evict_oldest(caches, excess_bytes, self.now()).await;
                }
            }
        }
    }
}

/// Those of one store's partitions.
#[derive(Default)]
struct StoreCaches {
    caches: Vec<Arc<RowCache>>,
    tier_bytes: [u64; 2],
}

fn sum(tier_bytes: impl IntoIterator<Item = [u64; 2]>) -> [u64; 2] {
    tier_bytes.into_iter().fold([0; 2], |sum, bytes| [sum[0] + bytes[0], sum[1] + bytes[1]])
}

fn fair_shares(tier_bytes: &[[u64; 2]], limits: [u64; 2]) -> [u64; 2] {
    [0, 1].map(|tier| fair_share(tier_bytes.iter().map(|bytes| bytes[tier]), limits[tier]))
}

/// The most that each may keep, so that all of `sizes` fit in `room`.
fn fair_share(sizes: impl Iterator<Item = u64>, mut room: u64) -> u64 {
    let mut sizes: Vec<_> = sizes.collect();
    sizes.sort_unstable();
    for (index, &size) in sizes.iter().enumerate() {
        let share = room / (sizes.len() - index) as u64;
        if size > share {
            return share;
        }
        room -= size;
    }
    u64::MAX
}

/// Evicts `excess_bytes` from each tier.
async fn evict_oldest(caches: &[Arc<RowCache>], excess_bytes: [u64; 2], now: u32) {
    let mut class_bytes = [(); 2].map(|()| vec![0; age_class(u32::MAX) + 1]);
    let class = |usage: Usage| {
        // One that has been used since the pass began is ahead of `now`.
        let age = now.wrapping_sub(usage.used_at).cast_signed().max(0).cast_unsigned();
        age_class(if usage.uses == 0 { age.saturating_mul(READ_ROW_LIFETIMES) } else { age })
    };
    sweep(caches, |usage, size_bytes| {
        class_bytes[usage.tier() as usize][class(usage)] += size_bytes;
        false
    })
    .await;
    // From here on they say how much of each class is to go.
    for (class_bytes, mut excess_bytes) in class_bytes.iter_mut().zip(excess_bytes) {
        for bytes in class_bytes.iter_mut().rev() {
            *bytes = excess_bytes.min(*bytes);
            excess_bytes -= *bytes;
        }
    }
    sweep(caches, |usage, size_bytes| {
        let bytes = &mut class_bytes[usage.tier() as usize][class(usage)];
        std::mem::replace(bytes, bytes.saturating_sub(size_bytes)) > 0
    })
    .await;
}

/// Rises with `age`, by its logarithm.
fn age_class(age: u32) -> usize {
    let shift = age.checked_ilog2().unwrap_or(0).saturating_sub(AGE_CLASS_BITS);
    ((shift << AGE_CLASS_BITS) + (age >> shift)) as usize
}

async fn sweep(caches: &[Arc<RowCache>], mut evicts: impl FnMut(Usage, u64) -> bool) {
    for cache in caches {
        let mut next = Some(Key::new());
        while let Some(from) = next {
            next = cache.with_table(|table| table.sweep(from, &mut evicts));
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
