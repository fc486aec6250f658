//! Shares a node's memory among its trees, and grants their buffers.
//!
//! The budget is what the process's [`MemoryLedger`] leaves for the trees. As it runs short, the
//! caches shrink first, then background work waits, and last unflushed batches lose their room,
//! which pushes writers back.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tidemark_limits::{FairShare, MemoryLedger};
use tokio::sync::Notify;

use crate::constants::{BUFFERS_PART, HEADROOM_PART};
use crate::format::Block;

/// The least and the most eighths of the budget that unflushed batches get. They give way only
/// to the working set: small flushes and their compactions take back much of what was saved.
const UNFLUSHED_EIGHTHS: (u64, u64) = (1, 2);
/// The same beside a disk cache, where the memory caches matter less.
const UNFLUSHED_EIGHTHS_WITH_DISK: (u64, u64) = (2, 4);
/// Whatever else the process holds, the budget keeps this part of its size, so that work goes on.
const MIN_BUDGET_PART: u64 = 8;
/// Past the first share of the budget, standbys lose their filters and indexes; past the second,
/// any tree may. The first is lower than with a disk cache, since an evicted row costs a GET. The second
/// is not: without its filter, a file costs a GET for every absent key.
const INDEX_FILTER_SHARES: [f64; 2] = [0.4, 0.75];
/// The same beside a disk cache.
const INDEX_FILTER_SHARES_WITH_DISK: [f64; 2] = [0.5, 0.75];
/// The block cache is resized in steps of 1/32 of the budget, and never shrinks below one.
const BLOCK_CACHE_STEPS: u64 = 32;
/// The block cache has a shard, and so a lock, for each this much of the budget.
const BLOCK_CACHE_SHARD_BYTES: u64 = 16 << 20;
/// The share of the block cache that is kept for blocks that are read again. The rest is first in,
/// first out, so that a block that has just been written lasts until a range wants it.
const HOT_BLOCKS_SHARE: f64 = 0.25;
/// The same beside a disk cache, which has those blocks.
const HOT_BLOCKS_SHARE_WITH_DISK: f64 = 0.97;
/// The eighths of the caches' memory that rows may take. Blocks get the rest.
const ROW_CACHE_EIGHTHS: u64 = 7;
/// The same beside a disk cache, where a cached row saves far less.
const ROW_CACHE_EIGHTHS_WITH_DISK: u64 = 2;
/// Without a disk cache, buffers wait rather than take this part of the budget from rows on probation.
const DEAR_PROBATION_PART: u64 = 8;
/// A kind of background work also holds no more than this many times what is still spare, so that it
/// leaves some for the other kinds.
const BUFFERS_FAIR_SHARE: FairShare = FairShare::new(2);
/// Without a disk cache, the loads that end reads' misses may have this part of the ledger's reserve,
/// out of the half that other buffers leave. So may flushes, and the updates of row caches, which reads wait for.
const OWN_RESERVE_PART: u64 = 4;

/// The part of the budget that young runs may take.
const YOUNG_RUNS_PART: u64 = 8;
/// One of them may take this part of what is left of that.
const YOUNG_RUN_FREE_PART: u64 = 16;

/// What the cache and the allocator add to a block.
const BLOCK_OVERHEAD_BYTES: u64 = 128;

/// What memory is used for, beside the block cache.
#[derive(Clone, Copy)]
pub enum Purpose {
    Unflushed,
    IndexFilter,
    /// The files that the next flushes are going to merge into.
    YoungRuns,
    /// The most that running reads, flushes, compactions and downloads may come to hold.
    Buffers,
    /// Cached rows, by their tiers.
    UnusedRows,
    ProbationRows,
    ProtectedRows,
}

/// Who asks for buffers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// The large blocks and pages of reads.
    Loan,
    /// The downloads that end reads' misses.
    Read,
    /// Frees more than it takes.
    Flush,
    /// Sorts a flush's records for the row cache, or encodes a manifest. It waits for no request, so it must not wait for those that do.
    CacheUpdate,
    /// Compactions and warming.
    Background,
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
    /// Wakes one young run, which then leaves memory.
    pub young_runs_crowded: Notify,
    /// Unflushed batches do not give way to the working set.
    pub writers_go_first: AtomicBool,
    /// Wakes work that waits for a grant.
    pub(super) room_changed: Notify,
    pub(super) ledger: MemoryLedger,
    index_filter_shares: [f64; 2],
    /// How many bits every filter that reads use must go without, for all to fit in their share.
    pub filter_cut_bits: AtomicU8,
    unflushed_eighths: (u64, u64),
    has_disk: bool,
    row_eighths: u64,
    /// The most that the budget can be.
    pub budget_bytes: u64,
    /// What the ledger left for the trees at the last [`MemoryBudget::fit`].
    offered_bytes: AtomicU64,
    /// What the caches held at the last fit.
    evictable_bytes: AtomicU64,
    /// The rows' part of that.
    fitted_row_bytes: AtomicU64,
    used_bytes: [AtomicU64; 7],
    /// For each [`Class`].
    granted_bytes: Mutex<[u64; 5]>,
    cache_bytes: AtomicU64,
    resizing: Mutex<()>,
    serials: AtomicU64,
}

impl MemoryBudget {
    pub fn new(budget_bytes: u64, ledger: MemoryLedger, has_disk: bool) -> Self {
        let budget_bytes = budget_bytes.max(BLOCK_CACHE_STEPS);
        let options = OptionsBuilder::new()
            .shards((budget_bytes / BLOCK_CACHE_SHARD_BYTES).clamp(1, 256) as usize)
            .estimated_items_capacity((budget_bytes >> 13).max(64) as usize)
            .weight_capacity(budget_bytes)
            .hot_allocation(if has_disk { HOT_BLOCKS_SHARE_WITH_DISK } else { HOT_BLOCKS_SHARE })
            .build()
            .expect("the cache's options are complete");
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        Self {
            blocks: Cache::with_options(options, BySize, hasher, lifecycle),
            rows_crowded: Notify::new(),
            index_filter_crowded: Notify::new(),
            young_runs_crowded: Notify::new(),
            writers_go_first: AtomicBool::default(),
            room_changed: Notify::new(),
            ledger,
            filter_cut_bits: AtomicU8::default(),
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
            offered_bytes: u64::MAX.into(),
            evictable_bytes: AtomicU64::default(),
            fitted_row_bytes: AtomicU64::default(),
            used_bytes: Default::default(),
            granted_bytes: Mutex::default(),
            cache_bytes: budget_bytes.into(),
            resizing: Mutex::default(),
            serials: AtomicU64::default(),
        }
    }

    /// A number that nothing else on this node has.
    pub fn serial(&self) -> u64 {
        self.serials.fetch_add(1, Relaxed)
    }

    /// Counts `bytes` until the result is dropped. The caller has checked for room.
    pub fn charge(self: &Arc<Self>, purpose: Purpose, bytes: u64) -> Charge {
        self.ledger.take(bytes);
        self.count(purpose, bytes)
    }

    /// For buffers that can be refused but cannot wait. They leave half of the ledger's reserve.
    pub fn try_charge_buffers(self: &Arc<Self>, bytes: u64) -> Option<Charge> {
        let is_taken = self.ledger.try_take(bytes, self.ledger.reserve_bytes() / 2);
        is_taken.then(|| self.count(Purpose::Buffers, bytes))
    }

    /// The same, but if the caches have the room, it waits for them to give that up. It leaves only a
    /// quarter of the reserve if it `takes_reserve`.
    pub async fn charge_buffers_from_caches(
        self: &Arc<Self>,
        bytes: u64,
        takes_reserve: bool,
    ) -> Option<Charge> {
        if let Some(charge) = self.try_charge_buffers(bytes) {
            return Some(charge);
        }
        // Other buffers give up nothing, and may be waiting here too.
        let buffer_bytes = self.used_bytes(Purpose::Buffers);
        let spared_bytes = if takes_reserve { self.ledger.reserve_bytes() / 4 } else { 0 };
        let has_room = self.can_cede(bytes + buffer_bytes + spared_bytes, takes_reserve);
        let charge = has_room.then(|| self.charge(Purpose::Buffers, bytes))?;
        loop {
            let changed = self.room_changed.notified();
            if self.ledger.free_bytes() >= 0 {
                return Some(charge);
            }
            changed.await;
        }
    }

    /// Memory for a job of a kind that has `held_bytes`, or `None` if it has to wait.
    ///
    /// A class in which nothing runs always gets a job, so that nothing deadlocks. The ledger's
    /// reserve is there for it. Loans have one request's overdraft instead.
    pub(super) fn grant(
        self: &Arc<Self>,
        class: Class,
        is_urgent: bool,
        held_bytes: &Arc<AtomicU64>,
        bytes: u64,
    ) -> Option<Grant> {
        let mut granted_bytes = self.granted_bytes.lock();
        let (held, reserve_bytes) = (held_bytes.load(Relaxed), self.ledger.reserve_bytes());
        let is_within_own_part =
            granted_bytes[class as usize] + bytes <= reserve_bytes / OWN_RESERVE_PART;
        let (share_bytes, leave_bytes) = match class {
            // Or rows and the longer jobs of other classes would leave them one request at a time,
            // just when most trees wait for them.
            Class::Read | Class::Flush | Class::CacheUpdate
                if !self.has_disk && is_within_own_part =>
            {
                (u64::MAX, 0)
            }
            Class::Loan | Class::Read | Class::Flush | Class::CacheUpdate => {
                (u64::MAX, reserve_bytes / 2)
            }
            // Or fast writers would keep all but one compaction waiting, and stall behind that.
            Class::Background if held == 0 => (u64::MAX, reserve_bytes / 2),
            // Without a disk cache rows take all that is spare, and would keep it for good.
            Class::Background if is_urgent => (u64::MAX, reserve_bytes / 2),
            Class::Background => (BUFFERS_FAIR_SHARE.limit(self.spare_bytes()), reserve_bytes),
        };
        let is_fair =
            held == 0 || held + bytes <= share_bytes.min(self.budget_bytes / BUFFERS_PART);
        if granted_bytes[class as usize] == 0 && class != Class::Loan {
            self.ledger.take(bytes);
        } else if !(is_fair && self.ledger.try_take(bytes, leave_bytes)) {
            return None;
        }
        granted_bytes[class as usize] += bytes;
        held_bytes.fetch_add(bytes, Relaxed);
        drop(granted_bytes);
        let charge = self.count(Purpose::Buffers, bytes);
        Some(Grant { charge, class, held_bytes: held_bytes.clone() })
    }

    /// For bytes that are in the ledger already.
    fn count(self: &Arc<Self>, purpose: Purpose, bytes: u64) -> Charge {
        self.used_bytes[purpose as usize].fetch_add(bytes, Relaxed);
        self.make_room();
        match purpose {
            Purpose::IndexFilter => self.check_index_filters(),
            Purpose::Buffers => self.ledger.promise(bytes as i64),
            _ => {}
        }
        Charge { memory: self.clone(), purpose, bytes }
    }

    /// Notes that `bytes` of a grant are allocated, so that they do not count twice.
    pub fn filled(&self, bytes: u64) -> Filled {
        self.ledger.promise(-(bytes as i64));
        Filled { ledger: self.ledger.clone(), bytes }
    }

    /// For a cache, which changes its size too often to have a [`Charge`]. Caches leave headroom, so
    /// the ledger learns of them soon enough by measuring.
    pub fn recharge(&self, purpose: Purpose, before_bytes: u64, after_bytes: u64) {
        if before_bytes != after_bytes {
            let change_bytes = after_bytes.wrapping_sub(before_bytes);
            self.used_bytes[purpose as usize].fetch_add(change_bytes, Relaxed);
            self.resize_cache();
        }
    }

    /// Sets the budget to what the ledger leaves for the trees.
    pub fn fit(&self) {
        let spare_bytes = self.ledger.free_bytes() - self.ledger.reserve_bytes() as i64;
        let block_bytes = self.blocks.weight();
        self.evictable_bytes.store(block_bytes + self.row_bytes(), Relaxed);
        self.fitted_row_bytes.store(self.row_bytes(), Relaxed);
        let used_bytes = self.all_used_bytes() + block_bytes;
        self.offered_bytes.store(used_bytes.saturating_add_signed(spare_bytes), Relaxed);
        self.make_room();
        self.check_index_filters();
        self.check_young_runs();
        self.room_changed.notify_waiters();
    }

    /// The budget for now.
    pub fn fitted_bytes(&self) -> u64 {
        self.offered_bytes
            .load(Relaxed)
            .clamp(self.budget_bytes / MIN_BUDGET_PART, self.budget_bytes)
    }

    /// Whether the rest of the process could take `bytes` more: from the trees down to their least
    /// budget, and from the ledger down to half of its reserve, or to nothing if it `takes_reserve`.
    pub fn can_cede(&self, bytes: u64, takes_reserve: bool) -> bool {
        self.cedable_bytes(takes_reserve) >= bytes as i64
    }

    /// The most that [`MemoryBudget::can_cede`] allows.
    pub(super) fn cedable_bytes(&self, takes_reserve: bool) -> i64 {
        let used_bytes = self.all_used_bytes() + self.blocks.weight();
        let own_bytes = used_bytes.saturating_sub(self.budget_bytes / MIN_BUDGET_PART);
        let free_bytes =
            if takes_reserve { self.ledger.free_bytes() } else { self.ledger.urgent_bytes() };
        own_bytes as i64 + free_bytes
    }

    /// Waits until `has_room`. It looks after each measurement.
    pub(super) async fn until(&self, has_room: impl Fn() -> bool) {
        loop {
            let changed = self.room_changed.notified();
            if has_room() {
                break;
            }
            changed.await;
        }
    }

    pub fn is_using_reserve(&self) -> bool {
        self.ledger.free_bytes() < self.ledger.reserve_bytes() as i64
    }

    /// What the ledger has above the last quarter of its reserve. Grants stop at a half, so it comes
    /// down to that only through what nobody has counted.
    pub fn bytes_before_shortage(&self) -> u64 {
        (self.ledger.free_bytes().max(0) as u64).saturating_sub(self.ledger.reserve_bytes() / 4)
    }

    /// How far the caches may fill the budget: they leave headroom in the ledger.
    fn fill_bytes(&self) -> u64 {
        let headroom_bytes = self.budget_bytes / HEADROOM_PART;
        self.offered_bytes.load(Relaxed).saturating_sub(headroom_bytes).min(self.budget_bytes)
    }

    /// How much the block cache can take without evicting.
    pub fn spare_block_bytes(&self) -> u64 {
        self.cache_bytes.load(Relaxed).saturating_sub(self.blocks.weight())
    }

    /// The largest file that may be kept for the next flush to merge into. Each saves one GET, so as
    /// their room fills, only smaller ones are worth it.
    pub fn max_young_run_bytes(&self) -> u64 {
        let used_bytes = self.used_bytes(Purpose::YoungRuns);
        self.young_run_room_bytes().saturating_sub(used_bytes) / YOUNG_RUN_FREE_PART
    }

    /// Has one young run leave memory, if they take too much.
    pub fn check_young_runs(&self) {
        if self.used_bytes(Purpose::YoungRuns) > self.young_run_room_bytes() + self.headroom_bytes()
        {
            self.young_runs_crowded.notify_one();
        }
    }

    /// They take nothing from protected rows, each of which would cost a GET too.
    fn young_run_room_bytes(&self) -> u64 {
        let protected_bytes = self.used_bytes(Purpose::ProtectedRows);
        let left_bytes = self.calm_room_bytes().saturating_sub(protected_bytes);
        if self.has_disk { 0 } else { left_bytes.min(self.fitted_bytes() / YOUNG_RUNS_PART) }
    }

    /// The most that cached rows may take.
    pub fn row_room_bytes(&self) -> u64 {
        self.calm_row_room_bytes().min(self.cache_room_bytes().max(self.dear_row_bytes()))
    }

    /// The rows for which buffers wait, since only GETs would bring them back: the protected ones, and
    /// enough of the others for small stores and for what has just been read.
    fn dear_row_bytes(&self) -> u64 {
        let probation_bytes = self.budget_bytes / DEAR_PROBATION_PART;
        let dear_bytes = self.used_bytes(Purpose::ProtectedRows) + probation_bytes;
        // Work that cannot wait may have overdrawn the ledger. Only what it has allocated counts: jobs that
        // wait for GETs hold their grants for long, and never all fill them at once.
        let unallocated_bytes = self.ledger.free_bytes() + self.ledger.promised_bytes();
        // The ledger knows of no eviction since it was measured.
        let most_bytes =
            self.fitted_row_bytes.load(Relaxed).saturating_add_signed(unallocated_bytes);
        if self.has_disk { 0 } else { dear_bytes.min(most_bytes) }
    }

    /// As [`MemoryBudget::row_room_bytes`], but ignoring buffers if there is no disk cache. They come
    /// and go within a second, and each row that they evicted would cost a GET.
    pub fn calm_row_room_bytes(&self) -> u64 {
        if self.has_disk {
            return self.cache_room_bytes() / 8 * self.row_eighths;
        }
        // The working set takes the blocks' share and the headroom. Flushes need the reserve.
        let room_bytes = self.calm_room_bytes();
        let most_bytes = room_bytes + self.headroom_bytes();
        self.working_set_bytes().clamp(room_bytes / 8 * self.row_eighths, most_bytes)
    }

    /// The protected rows, with room for those that are about to be read again.
    fn working_set_bytes(&self) -> u64 {
        self.used_bytes(Purpose::ProtectedRows) + self.fitted_bytes() / DEAR_PROBATION_PART
    }

    /// What the caches leave free of what the ledger offers.
    fn headroom_bytes(&self) -> u64 {
        let offered_bytes = self.offered_bytes.load(Relaxed).min(self.budget_bytes);
        offered_bytes.saturating_sub(self.fill_bytes())
    }

    /// What the caches and buffers have between them.
    fn calm_room_bytes(&self) -> u64 {
        let others = [Purpose::Unflushed, Purpose::IndexFilter].map(|it| self.used_bytes(it));
        self.fill_bytes().saturating_sub(others.iter().sum())
    }

    /// What more buffers may take from the caches. It excludes the least room of unflushed batches,
    /// and rows that only GETs would bring back.
    fn spare_bytes(&self) -> u64 {
        let dear_bytes = self.dear_row_bytes().min(self.row_bytes());
        let least_bytes = self.fitted_bytes() / 8 * self.unflushed_eighths.0;
        let unflushed_bytes = self.used_bytes(Purpose::Unflushed).max(least_bytes);
        self.left_bytes().saturating_sub(unflushed_bytes + dear_bytes)
    }

    fn cache_room_bytes(&self) -> u64 {
        let others =
            [Purpose::Unflushed, Purpose::IndexFilter, Purpose::YoungRuns, Purpose::Buffers];
        self.fill_bytes().saturating_sub(others.map(|it| self.used_bytes(it)).iter().sum())
    }

    /// What unflushed batches and the caches have between them.
    fn left_bytes(&self) -> u64 {
        let others = [Purpose::IndexFilter, Purpose::Buffers];
        self.fitted_bytes().saturating_sub(others.map(|it| self.used_bytes(it)).iter().sum())
    }

    fn row_bytes(&self) -> u64 {
        let tiers = [Purpose::UnusedRows, Purpose::ProbationRows, Purpose::ProtectedRows];
        tiers.map(|it| self.used_bytes(it)).iter().sum()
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
        let (eighth_bytes, (least, most)) = (self.fitted_bytes() / 8, self.unflushed_eighths);
        let left_bytes = self.left_bytes().saturating_sub(self.fitted_bytes() / BLOCK_CACHE_STEPS);
        // Reads come first, so only indexes and filters can push it below the minimum.
        let beside_index_filter =
            (7 * eighth_bytes).saturating_sub(self.used_bytes(Purpose::IndexFilter));
        // Smaller flushes cost a few GETs, and a working set that does not fit costs very many.
        let left_bytes = match self.has_disk || self.writers_go_first.load(Relaxed) {
            true => left_bytes,
            false => (self.fitted_bytes())
                .saturating_sub(self.used_bytes(Purpose::IndexFilter) + self.working_set_bytes()),
        };
        let room_bytes = left_bytes.clamp(least * eighth_bytes, most * eighth_bytes);
        // Buffers that were granted earlier may hold what the budget would give it.
        let in_ledger = (self.used_bytes(Purpose::Unflushed) + self.evictable_bytes.load(Relaxed))
            .saturating_add_signed(self.ledger.urgent_bytes());
        room_bytes.min(beside_index_filter).min(in_ledger).max(eighth_bytes).max(1)
    }

    /// The most that all indexes and filters may take before eviction starts: that of standbys, or
    /// also of those that reads need if `is_needed`.
    pub fn index_filter_room_bytes(&self, is_needed: bool) -> u64 {
        (self.fitted_bytes() as f64 * self.index_filter_shares[usize::from(is_needed)]) as u64
    }

    fn check_index_filters(&self) {
        if self.used_bytes(Purpose::IndexFilter) > self.index_filter_room_bytes(false) {
            self.index_filter_crowded.notify_one();
        }
    }

    fn make_room(&self) {
        self.resize_cache();
        if self.row_bytes() > self.row_room_bytes() {
            self.rows_crowded.notify_one();
        }
    }

    fn resize_cache(&self) {
        let step_bytes = self.fitted_bytes() / BLOCK_CACHE_STEPS;
        let left_bytes =
            self.fill_bytes().saturating_sub(self.all_used_bytes()).max(2 * step_bytes);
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
    fn release(&mut self) {
        let bytes = std::mem::take(&mut self.bytes);
        self.memory.ledger.give_back(bytes);
        if matches!(self.purpose, Purpose::Buffers) {
            self.memory.ledger.promise(-(bytes as i64));
        }
        self.memory.used_bytes[self.purpose as usize].fetch_sub(bytes, Relaxed);
        self.memory.resize_cache();
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release();
    }
}

/// A part of a grant that is allocated, until this is dropped.
pub struct Filled {
    ledger: MemoryLedger,
    bytes: u64,
}

impl Drop for Filled {
    fn drop(&mut self) {
        self.ledger.promise(self.bytes as i64);
    }
}

/// Memory for one job's buffers, until this is dropped.
#[must_use]
pub struct Grant {
    charge: Charge,
    class: Class,
    /// What all jobs of its kind have.
    held_bytes: Arc<AtomicU64>,
}

impl Drop for Grant {
    fn drop(&mut self) {
        let mut granted_bytes = self.charge.memory.granted_bytes.lock();
        granted_bytes[self.class as usize] -= self.charge.bytes;
        self.held_bytes.fetch_sub(self.charge.bytes, Relaxed);
        drop(granted_bytes);
        self.charge.release();
        self.charge.memory.room_changed.notify_waiters();
    }
}

#[cfg(test)]
mod tests;
