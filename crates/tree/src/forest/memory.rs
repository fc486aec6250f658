//! The one memory budget. Cached rows may have a share of what the other purposes leave, and the block
//! cache has the rest.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tokio::sync::Notify;

use crate::format::Block;

/// The least and the most eighths of the budget that unflushed batches get of what other purposes
/// leave. With less, flushes are so small that they and their compactions take more memory than was saved.
const UNFLUSHED_EIGHTHS: (u64, u64) = (2, 2);
const UNFLUSHED_EIGHTHS_WITH_DISK: (u64, u64) = (2, 3);
/// However much the process holds beside the budget, only this part is given up for it.
const OVERHEAD_PART: u64 = 3;
/// Past the first share of the budget the metadata of standbys goes, and past the second any may. They
/// are lower without a disk cache, where a displaced row costs a GET just as a missing filter does.
const METADATA_SHARES: [f64; 2] = [0.4, 0.5];
const METADATA_SHARES_WITH_DISK: [f64; 2] = [0.5, 0.75];
/// The cache is resized in steps of this part of the budget, and never shrinks below one.
const STEPS: u64 = 32;
/// How many eighths of the caches' room rows may take. Beside a disk cache they save far less.
const ROW_EIGHTHS: u64 = 7;
const ROW_EIGHTHS_WITH_DISK: u64 = 2;
const SHARD_BYTES: u64 = 16 << 20;
/// What the cache and the allocator add to a block.
const BLOCK_OVERHEAD_BYTES: u64 = 128;

/// What memory is held for, beside the block cache.
#[derive(Clone, Copy)]
pub enum Purpose {
    Unflushed,
    Metadata,
    /// Files on their way to or from object storage.
    Buffers,
    /// What the process holds and nobody counts.
    Overhead,
    /// Cached, and on probation.
    NewRows,
    ProvenRows,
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

pub struct Memory {
    pub blocks: Cache<BlockKey, Block, BySize, FixedState>,
    /// Cached rows may have less room than they take.
    pub rows_crowded: Notify,
    /// Some metadata may have to go.
    pub metadata_crowded: Notify,
    metadata_shares: [f64; 2],
    unflushed_eighths: (u64, u64),
    has_disk: bool,
    row_eighths: u64,
    pub budget_bytes: u64,
    held_bytes: [AtomicU64; 6],
    cache_bytes: AtomicU64,
    /// Beside a disk cache, the uncounted memory that exceeds the overhead. Only blocks make way for it.
    ceded_bytes: AtomicU64,
    resizing: Mutex<()>,
    serials: AtomicU64,
}

impl Memory {
    pub fn new(budget_bytes: u64, has_disk: bool) -> Self {
        let budget_bytes = budget_bytes.max(STEPS);
        let options = OptionsBuilder::new()
            .shards((budget_bytes / SHARD_BYTES).clamp(1, 256) as usize)
            .estimated_items_capacity((budget_bytes >> 13).max(64) as usize)
            .weight_capacity(budget_bytes)
            .build()
            .expect("the cache's options are complete");
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        Self {
            blocks: Cache::with_options(options, BySize, hasher, lifecycle),
            rows_crowded: Notify::new(),
            metadata_crowded: Notify::new(),
            metadata_shares: if has_disk { METADATA_SHARES_WITH_DISK } else { METADATA_SHARES },
            unflushed_eighths: if has_disk {
                UNFLUSHED_EIGHTHS_WITH_DISK
            } else {
                UNFLUSHED_EIGHTHS
            },
            has_disk,
            row_eighths: if has_disk { ROW_EIGHTHS_WITH_DISK } else { ROW_EIGHTHS },
            budget_bytes,
            held_bytes: Default::default(),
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
        self.held_bytes[purpose as usize].fetch_add(bytes, Relaxed);
        self.make_room();
        if matches!(purpose, Purpose::Metadata)
            && self.held_bytes(purpose) > self.metadata_room_bytes(false)
        {
            self.metadata_crowded.notify_one();
        }
        Charge { memory: self.clone(), purpose, bytes }
    }

    /// For something that changes its size too often to have a [`Charge`].
    pub fn recharge(&self, purpose: Purpose, before_bytes: u64, after_bytes: u64) {
        if before_bytes != after_bytes {
            let change_bytes = after_bytes.wrapping_sub(before_bytes);
            self.held_bytes[purpose as usize].fetch_add(change_bytes, Relaxed);
            self.resize_cache();
        }
    }

    /// Sets the overhead so that what is counted may grow, or has to shrink, by the difference
    /// between `resident_bytes` and `aim_bytes`. Beside a disk cache few reads find their block in
    /// memory, so blocks, and nothing else, make way for all that is not counted.
    pub fn fit(&self, resident_bytes: u64, aim_bytes: u64) {
        let overhead = &self.held_bytes[Purpose::Overhead as usize];
        let counted_bytes = self.all_held_bytes() + self.blocks.weight() - overhead.load(Relaxed);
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

    /// The same, once the buffers have gone. They come and go within a second, and without a disk
    /// cache each row that they displaced would cost a GET. So they displace blocks first.
    pub fn calm_row_room_bytes(&self) -> u64 {
        let buffer_bytes = if self.has_disk { 0 } else { self.held_bytes(Purpose::Buffers) };
        (self.cache_room_bytes() + buffer_bytes) / 8 * self.row_eighths
    }

    /// Whether the caches have nothing left to give up, or little but rows that only GETs bring back.
    pub fn is_short(&self) -> bool {
        let dear_bytes = if self.has_disk { 0 } else { self.held_bytes(Purpose::ProvenRows) };
        let margin_bytes = self.budget_bytes / STEPS + dear_bytes / 2;
        self.cache_room_bytes() < dear_bytes + margin_bytes
    }

    fn cache_room_bytes(&self) -> u64 {
        self.left_bytes().saturating_sub(self.held_bytes(Purpose::Unflushed))
    }

    /// What unflushed batches and the caches have between them.
    fn left_bytes(&self) -> u64 {
        let others = [Purpose::Overhead, Purpose::Metadata, Purpose::Buffers];
        self.budget_bytes.saturating_sub(others.map(|it| self.held_bytes(it)).iter().sum())
    }

    fn all_held_bytes(&self) -> u64 {
        self.held_bytes.iter().map(|bytes| bytes.load(Relaxed)).sum()
    }

    pub fn held_bytes(&self, purpose: Purpose) -> u64 {
        self.held_bytes[purpose as usize].load(Relaxed)
    }

    pub fn unflushed_share(&self) -> f64 {
        self.held_bytes(Purpose::Unflushed) as f64 / self.unflushed_room_bytes() as f64
    }

    pub fn unflushed_room_bytes(&self) -> u64 {
        let (eighth_bytes, (least, most)) = (self.budget_bytes / 8, self.unflushed_eighths);
        let left_bytes = self.left_bytes().saturating_sub(self.budget_bytes / STEPS);
        // Reads come first, so only metadata can take from the least.
        let beside_metadata = (7 * eighth_bytes).saturating_sub(self.held_bytes(Purpose::Metadata));
        let room_bytes = left_bytes.clamp(least * eighth_bytes, most * eighth_bytes);
        room_bytes.min(beside_metadata.max(eighth_bytes))
    }

    /// The most that all metadata may take, before that of standbys goes, or that which `is_needed`.
    pub fn metadata_room_bytes(&self, is_needed: bool) -> u64 {
        (self.budget_bytes as f64 * self.metadata_shares[usize::from(is_needed)]) as u64
    }

    fn make_room(&self) {
        self.resize_cache();
        let row_bytes = self.held_bytes(Purpose::NewRows) + self.held_bytes(Purpose::ProvenRows);
        if row_bytes > self.row_room_bytes() {
            self.rows_crowded.notify_one();
        }
    }

    fn resize_cache(&self) {
        let held_bytes = self.all_held_bytes() + self.ceded_bytes.load(Relaxed);
        let step_bytes = self.budget_bytes / STEPS;
        let left_bytes = self.budget_bytes.saturating_sub(held_bytes).max(2 * step_bytes);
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
    memory: Arc<Memory>,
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
        self.memory.held_bytes[self.purpose as usize].fetch_sub(self.bytes, Relaxed);
        self.memory.resize_cache();
    }
}
