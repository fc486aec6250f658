//! The one memory budget. Cached rows may have a share of what the other purposes leave, and the
//! block cache has the rest.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tokio::sync::Notify;

use crate::constants::{
    BLOCK_CACHE_SHARD_BYTES, BLOCK_CACHE_STEPS, INDEX_FILTER_SHARES, INDEX_FILTER_SHARES_WITH_DISK,
    OVERHEAD_PART, ROW_CACHE_EIGHTHS, ROW_CACHE_EIGHTHS_WITH_DISK, UNFLUSHED_EIGHTHS,
    UNFLUSHED_EIGHTHS_WITH_DISK,
};
use crate::format::Block;

/// What the cache and the allocator add to a block.
const BLOCK_OVERHEAD_BYTES: u64 = 128;

/// What memory is used for, beside the block cache.
#[derive(Clone, Copy)]
pub enum Purpose {
    Unflushed,
    IndexFilter,
    /// Files on their way to or from object storage.
    Buffers,
    /// What the process uses and nothing counts.
    Overhead,
    /// Cached, and on probation.
    ProbationRows,
    ProtectedRows,
}

/// A file's serial number, and a block's number in it.
type BlockKey = (u64, u32);

#[derive(Clone)]
pub struct BySize;

impl Weighter<BlockKey, Block> for BySize {
    fn weight(&self, _: &BlockKey, block: &Block) -> u64 {
        block.bytes().len() as u64 + BLOCK_OVERHEAD_BYTES
    }
}

pub struct MemoryBudget {
    pub blocks: Cache<BlockKey, Block, BySize, FixedState>,
    /// Wakes the row cache's eviction.
    pub rows_crowded: Notify,
    /// Wakes the eviction of indexes and filters.
    pub index_filter_crowded: Notify,
    index_filter_shares: [f64; 2],
    unflushed_eighths: (u64, u64),
    has_disk: bool,
    row_eighths: u64,
    pub budget_bytes: u64,
    used_bytes: [AtomicU64; 6],
    cache_bytes: AtomicU64,
    /// Beside a disk cache, the uncounted memory that exceeds the overhead. Only blocks make way
    /// for it.
    ceded_bytes: AtomicU64,
    resizing: Mutex<()>,
    serials: AtomicU64,
}

impl MemoryBudget {
    pub fn new(budget_bytes: u64, has_disk: bool) -> Self {
        let budget_bytes = budget_bytes.max(BLOCK_CACHE_STEPS);
        let options = OptionsBuilder::new()
            .shards((budget_bytes / BLOCK_CACHE_SHARD_BYTES).clamp(1, 256) as usize)
            .estimated_items_capacity((budget_bytes >> 13).max(64) as usize)
            .weight_capacity(budget_bytes)
            .build()
            .expect("the cache's options are complete");
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        Self {
            blocks: Cache::with_options(options, BySize, hasher, lifecycle),
            rows_crowded: Notify::new(),
            index_filter_crowded: Notify::new(),
            index_filter_shares: if has_disk {
                INDEX_FILTER_SHARES_WITH_DISK
            } else {
                INDEX_FILTER_SHARES
            },
            unflushed_eighths: if has_disk {
                UNFLUSHED_EIGHTHS_WITH_DISK
            } else {
                UNFLUSHED_EIGHTHS
            },
            has_disk,
            row_eighths: if has_disk { ROW_CACHE_EIGHTHS_WITH_DISK } else { ROW_CACHE_EIGHTHS },
            budget_bytes,
            used_bytes: Default::default(),
            cache_bytes: budget_bytes.into(),
            ceded_bytes: AtomicU64::default(),
            resizing: Mutex::default(),
            serials: AtomicU64::default(),
        }
    }

    /// A number that nothing else on this node has.
    pub fn serial(&self) -> u64 {
        self.serials.fetch_add(1, Relaxed)
    }

    /// Counts `bytes` against the budget until the result is dropped.
    pub fn charge(self: &Arc<Self>, purpose: Purpose, bytes: u64) -> Charge {
        self.used_bytes[purpose as usize].fetch_add(bytes, Relaxed);
        self.make_room();
        if matches!(purpose, Purpose::IndexFilter)
            && self.used_bytes(purpose) > self.index_filter_room_bytes(false)
        {
            self.index_filter_crowded.notify_one();
        }
        Charge { memory: self.clone(), purpose, bytes }
    }

    /// For something that changes its size too often to have a [`Charge`].
    pub fn recharge(&self, purpose: Purpose, before_bytes: u64, after_bytes: u64) {
        if before_bytes != after_bytes {
            let change_bytes = after_bytes.wrapping_sub(before_bytes);
            self.used_bytes[purpose as usize].fetch_add(change_bytes, Relaxed);
            self.resize_cache();
        }
    }

    /// Sets the overhead so that what is counted may grow, or has to shrink, by the difference
    /// between `resident_bytes` and `aim_bytes`. Beside a disk cache few reads find their block in
    /// memory, so blocks, and nothing else, make way for all that is not counted.
    pub fn fit(&self, resident_bytes: u64, aim_bytes: u64) {
        let overhead = &self.used_bytes[Purpose::Overhead as usize];
        let counted_bytes = self.all_used_bytes() + self.blocks.weight() - overhead.load(Relaxed);
        let allowed_bytes = (counted_bytes + aim_bytes).saturating_sub(resident_bytes);
        let overhead_bytes = self.budget_bytes.saturating_sub(allowed_bytes);
        let overhead_bytes = overhead_bytes.min(self.budget_bytes / OVERHEAD_PART);
        overhead.store(overhead_bytes, Relaxed);
        if self.has_disk {
            let ceded_bytes = resident_bytes.saturating_sub(counted_bytes + overhead_bytes);
            self.ceded_bytes.store(ceded_bytes, Relaxed);
        }
        self.make_room();
    }

    /// How much the block cache can take without evicting.
    pub fn spare_block_bytes(&self) -> u64 {
        self.cache_bytes.load(Relaxed).saturating_sub(self.blocks.weight())
    }

    /// The most that cached rows may take.
    pub fn row_room_bytes(&self) -> u64 {
        self.calm_row_room_bytes().min(self.cache_room_bytes())
    }

    /// The same, ignoring buffers if there is no disk cache. They come and go within a second, and
    /// each row that they evicted would cost a GET. So they evict blocks first.
    pub fn calm_row_room_bytes(&self) -> u64 {
        let buffer_bytes = if self.has_disk { 0 } else { self.used_bytes(Purpose::Buffers) };
        (self.cache_room_bytes() + buffer_bytes) / 8 * self.row_eighths
    }

    /// Whether the caches have nothing left to give up, or little but rows that only GETs bring
    /// back.
    pub fn is_short(&self) -> bool {
        let dear_bytes = if self.has_disk { 0 } else { self.used_bytes(Purpose::ProtectedRows) };
        let margin_bytes = self.budget_bytes / BLOCK_CACHE_STEPS + dear_bytes / 2;
        self.cache_room_bytes() < dear_bytes + margin_bytes
    }

    fn cache_room_bytes(&self) -> u64 {
        self.left_bytes().saturating_sub(self.used_bytes(Purpose::Unflushed))
    }

    /// What unflushed batches and the caches have between them.
    fn left_bytes(&self) -> u64 {
        let others = [Purpose::Overhead, Purpose::IndexFilter, Purpose::Buffers];
        self.budget_bytes.saturating_sub(others.map(|it| self.used_bytes(it)).iter().sum())
    }

    fn all_used_bytes(&self) -> u64 {
        self.used_bytes.iter().map(|bytes| bytes.load(Relaxed)).sum()
    }

    pub fn used_bytes(&self, purpose: Purpose) -> u64 {
        self.used_bytes[purpose as usize].load(Relaxed)
    }

    pub fn unflushed_share(&self) -> f64 {
        self.used_bytes(Purpose::Unflushed) as f64 / self.unflushed_room_bytes() as f64
    }

    pub fn unflushed_room_bytes(&self) -> u64 {
        let (eighth_bytes, (least, most)) = (self.budget_bytes / 8, self.unflushed_eighths);
        let left_bytes = self.left_bytes().saturating_sub(self.budget_bytes / BLOCK_CACHE_STEPS);
        // Reads come first, so only indexes and filters can push it below the minimum.
        let beside_index_filter =
            (7 * eighth_bytes).saturating_sub(self.used_bytes(Purpose::IndexFilter));
        let room_bytes = left_bytes.clamp(least * eighth_bytes, most * eighth_bytes);
        room_bytes.min(beside_index_filter.max(eighth_bytes))
    }

    /// The most that all indexes and filters may take before eviction starts: that of standbys, or
    /// also of those that reads need if `is_needed`.
    pub fn index_filter_room_bytes(&self, is_needed: bool) -> u64 {
        (self.budget_bytes as f64 * self.index_filter_shares[usize::from(is_needed)]) as u64
    }

    fn make_room(&self) {
        self.resize_cache();
        let row_bytes =
            self.used_bytes(Purpose::ProbationRows) + self.used_bytes(Purpose::ProtectedRows);
        if row_bytes > self.row_room_bytes() {
            self.rows_crowded.notify_one();
        }
    }

    fn resize_cache(&self) {
        let used_bytes = self.all_used_bytes() + self.ceded_bytes.load(Relaxed);
        let step_bytes = self.budget_bytes / BLOCK_CACHE_STEPS;
        let left_bytes = self.budget_bytes.saturating_sub(used_bytes).max(2 * step_bytes);
        let fitting = left_bytes - 2 * step_bytes..=left_bytes;
        if !fitting.contains(&self.cache_bytes.load(Relaxed))
            && let Some(_resizing) = self.resizing.try_lock()
        {
            self.cache_bytes.store(left_bytes - step_bytes, Relaxed);
            self.blocks.set_capacity(left_bytes - step_bytes);
        }
    }
}

/// Memory that counts against the budget.
pub struct Charge {
    memory: Arc<MemoryBudget>,
    purpose: Purpose,
    bytes: u64,
}

impl Charge {
    /// Another charge for the same purpose.
    pub fn more(&self, bytes: u64) -> Self {
        self.memory.charge(self.purpose, bytes)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.memory.used_bytes[self.purpose as usize].fetch_sub(self.bytes, Relaxed);
        self.memory.resize_cache();
    }
}
