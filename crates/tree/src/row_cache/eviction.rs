//! LRU eviction across the row caches of all trees, to keep them within their share of memory.
//!
//! Spans are in no list. One pass counts their bytes by age, and a second evicts the oldest. Jobs
//! share each tier by max-min fairness, and so do the stores of a job. So one that writes much
//! evicts only its own rows. Standbys get what the others leave.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_env::yield_now;
use tidemark_protocol::{Name, PartitionId};
use tokio::sync::Notify;

use super::cache::RowCache;
use super::span::Key;
use super::turns::{Turns, evict_images};
use super::usage::{LruTier, TierBytes, Usage, age_class};
use crate::resources::{MemoryBudget, Purpose, WeakRegistry};

/// Spans that have been read are compressed once all take this part of the budget.
const UNPACKED_ROWS_PART: u64 = 8;
/// The part of what is not protected that rows which were read once cannot take from unused ones.
const MIN_UNUSED_PART: u64 = 4;
/// Where that is little, unused rows may take the rest of it, up to this part of the budget. Those of
/// the last flush are what the owner has just let go. Young runs in memory have them too, and count.
const FRESH_ROWS_PART: u64 = 10;
/// The part of the row cache that protected entries cannot take from probation.
const MIN_PROBATION_PART: u64 = 16;
/// The most of the whole budget that probation gets, so that blocks have room. It does not shrink
/// with what is free, since blocks give way for that already.
const MAX_PROBATION_PART: u64 = 3;
/// Eviction begins when less than this part is free, and frees as much again.
const ROW_EVICTION_SLACK_PART: u64 = 32;
/// The LRU clock counts inserted bytes. It ticks this often while they add up to the memory budget.
const LRU_TICKS: u64 = 256;

const TIERS: [(LruTier, Purpose); 3] = [
    (LruTier::Unused, Purpose::UnusedRows),
    (LruTier::Probation, Purpose::ProbationRows),
    (LruTier::Protected, Purpose::ProtectedRows),
];

/// What the tables of a node share.
pub struct RowCaches {
    pub(super) memory: Arc<MemoryBudget>,
    pub(super) caches: WeakRegistry<u64, RowCache>,
    pub(super) has_disk: bool,
    /// A read has gone to object storage.
    pub missed: Notify,
    pub turns: Turns,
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
            missed: Notify::new(),
            turns: Turns::default(),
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

    /// Whether eviction has fallen so far behind that not even what has cost GETs may enter.
    pub(super) fn is_overfull(&self) -> bool {
        let slack_bytes = self.memory.budget_bytes / ROW_EVICTION_SLACK_PART;
        self.size_bytes() >= self.memory.row_room_bytes() + slack_bytes
    }

    /// Whether rows that have been read are worth compressing.
    pub(super) fn is_tight(&self) -> bool {
        let unpacked_bytes = self.memory.fitted_bytes() / UNPACKED_ROWS_PART;
        !self.has_disk && self.size_bytes() > unpacked_bytes
    }

    pub fn budget_bytes(&self) -> u64 {
        self.memory.budget_bytes
    }

    pub fn shares(&self) -> Shares {
        let mut partitions = BTreeMap::new();
        for cache in self.caches.all().iter().filter(|cache| Shares::has(cache)) {
            *partitions.entry(store_of(cache)).or_default() += 1;
        }
        Shares { partitions, room_bytes: self.memory.calm_row_room_bytes() }
    }

    /// How much more can be protected before something else that is protected has to go.
    pub fn protected_room_bytes(&self) -> u64 {
        let calm_bytes = self.memory.calm_row_room_bytes();
        let room_bytes = calm_bytes - calm_bytes / MIN_PROBATION_PART;
        (room_bytes.min(self.memory.row_room_bytes()))
            .saturating_sub(self.memory.used_bytes(Purpose::ProtectedRows))
    }

    /// Whether this much more can be protected, and evict nothing that is.
    pub fn has_room_to_protect(&self, size_bytes: u64) -> bool {
        let [unused, probation, protected] = self.used_bytes();
        let protected = protected + size_bytes;
        self.limits([unused, probation, protected], 2)[LruTier::Protected as usize] == protected
    }

    pub(super) fn resized(&self, before: TierBytes, after: TierBytes) {
        for (tier, purpose) in TIERS {
            self.memory.recharge(purpose, before[tier as usize], after[tier as usize]);
        }
        let grown_bytes = after.iter().sum::<u64>().saturating_sub(before.iter().sum());
        self.entered_bytes.fetch_add(grown_bytes, Relaxed);
        if self.is_crowded() {
            self.memory.rows_crowded.notify_one();
        }
    }

    fn used_bytes(&self) -> TierBytes {
        TIERS.map(|(_, purpose)| self.memory.used_bytes(purpose))
    }

    fn is_crowded(&self) -> bool {
        let held = self.used_bytes();
        self.limits(held, 1) != held
    }

    /// How much of each tier may stay, with this many times the slack. What buffers take comes out
    /// of the lower two first.
    fn limits(&self, [unused, probation, protected]: TierBytes, slacks: u64) -> TierBytes {
        let memory = &self.memory;
        let most_bytes = memory.budget_bytes / MAX_PROBATION_PART;
        let [most_bytes, calm_bytes, room_bytes] =
            [most_bytes, memory.calm_row_room_bytes(), memory.row_room_bytes()]
                .map(|bytes| bytes - slacks * bytes / ROW_EVICTION_SLACK_PART);
        let young_bytes = memory.used_bytes(Purpose::YoungRuns);
        let left_bytes =
            calm_bytes.saturating_sub(protected + young_bytes).max(calm_bytes / MIN_PROBATION_PART);
        let lower = (unused + probation).min(left_bytes).min(most_bytes);
        let protected = protected.min(calm_bytes - lower).min(room_bytes);
        let lower = lower.min(room_bytes - protected);
        let part = lower / MIN_UNUSED_PART;
        let fresh_bytes = (memory.fitted_bytes() / FRESH_ROWS_PART).saturating_sub(young_bytes);
        let least_unused = fresh_bytes.clamp(part, lower - part);
        let unused = unused.min(lower.saturating_sub(probation).max(least_unused));
        [unused, lower - unused, protected]
    }

    pub(super) async fn make_room(&self) {
        if !self.is_crowded() {
            return;
        }
        let _evicting = self.evicting.lock().await;
        if !self.is_crowded() {
            return;
        }
        const PROTECTED: usize = LruTier::Protected as usize;
        let caches = self.caches.all().into_iter().filter(|cache| !cache.is_empty());
        let (served, standbys): (Vec<_>, _) = caches.partition(|it| it.io.stats.demand.is_served());
        let protected_bytes =
            || served.iter().map(|it| it.with_table(|it| it.sizes.protected_bytes())).sum::<u64>();
        let [most, mut limits] = [1, 2].map(|slacks| self.limits(self.used_bytes(), slacks));
        let excess = |limits: TierBytes| protected_bytes().saturating_sub(limits[PROTECTED]);
        let row_bytes = excess(limits);
        let keeps_rows = row_bytes == 0
            || !self.turns.may_evict_rows(row_bytes) && evict_images(&served, excess(most));
        limits = self.limits(self.used_bytes(), 2);
        let standby_bytes = limits[PROTECTED].saturating_sub(protected_bytes());
        if keeps_rows {
            limits[PROTECTED] = u64::MAX;
        }
        let mut left_bytes = self.fit(served, limits).await;
        left_bytes[PROTECTED] = standby_bytes;
        self.fit(standbys, left_bytes).await;
    }

    /// Evicts from `caches` until they are within `limits`, and returns what they leave of those.
    async fn fit(&self, caches: Vec<Arc<RowCache>>, limits: TierBytes) -> TierBytes {
        let mut jobs = BTreeMap::<_, BTreeMap<_, StoreCaches>>::new();
        for cache in caches {
            let (job, store) = store_of(&cache);
            let store = jobs.entry(job).or_default().entry(store).or_default();
            store.tier_bytes = sum([store.tier_bytes, cache.with_table(|it| it.sizes.tier_bytes)]);
            store.caches.push(cache);
        }
        let job_bytes =
            Vec::from_iter(jobs.values().map(|job| sum(job.values().map(|it| it.tier_bytes))));
        let job_share = fair_shares(&job_bytes, limits);
        for stores in jobs.values() {
            let store_bytes = Vec::from_iter(stores.values().map(|store| store.tier_bytes));
            let share = fair_shares(&store_bytes, job_share);
            for StoreCaches { caches, tier_bytes } in stores.values() {
                let excess_bytes =
                    [0, 1, 2].map(|tier| tier_bytes[tier].saturating_sub(share[tier]));
                if excess_bytes != [0; 3] {
                    evict_oldest(caches, excess_bytes, self.now()).await;
                }
            }
        }
        let held_bytes = sum(job_bytes);
        [0, 1, 2].map(|tier| limits[tier].saturating_sub(held_bytes[tier]))
    }
}

/// How the room for rows divides among the replicas that are read.
pub struct Shares {
    /// How many each store has.
    partitions: BTreeMap<(Name, Name), u64>,
    room_bytes: u64,
}

/// One replica's.
#[derive(Clone, Copy)]
pub struct Share {
    /// If all stores want theirs.
    pub least_bytes: u64,
    /// If no other store does.
    pub most_bytes: u64,
}

impl Shares {
    fn has(cache: &RowCache) -> bool {
        cache.was_read() && cache.io.stats.demand.is_served()
    }

    pub fn of(&self, cache: &RowCache) -> Option<Share> {
        let partitions = Self::has(cache).then(|| self.partitions.get(&store_of(cache)))??;
        let most_bytes = self.room_bytes / partitions;
        Some(Share { least_bytes: most_bytes / self.partitions.len() as u64, most_bytes })
    }
}

/// With its job.
fn store_of(cache: &RowCache) -> (Name, Name) {
    let PartitionId { task, store } = &cache.io.paths.partition;
    (task.job.clone(), store.clone())
}

/// Those of one store's partitions.
#[derive(Default)]
struct StoreCaches {
    caches: Vec<Arc<RowCache>>,
    tier_bytes: TierBytes,
}

fn sum(tier_bytes: impl IntoIterator<Item = TierBytes>) -> TierBytes {
    tier_bytes.into_iter().fold([0; 3], |sum, bytes| [0, 1, 2].map(|tier| sum[tier] + bytes[tier]))
}

fn fair_shares(tier_bytes: &[TierBytes], limits: TierBytes) -> TierBytes {
    [0, 1, 2].map(|tier| fair_share(tier_bytes.iter().map(|bytes| bytes[tier]), limits[tier]))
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
async fn evict_oldest(caches: &[Arc<RowCache>], excess_bytes: TierBytes, now: u32) {
    let mut class_bytes = [(); 3].map(|()| vec![0; age_class(u32::MAX) + 1]);
    let class = |usage: Usage| {
        // One that has been used since the pass began is ahead of `now`.
        age_class(now.wrapping_sub(usage.used_at).cast_signed().max(0).cast_unsigned())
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
    for cache in caches {
        cache.repack().await;
    }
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
