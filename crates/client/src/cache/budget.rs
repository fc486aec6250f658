//! The memory that all of a client's stores share, with CLOCK eviction weighted by size.
//!
//! A hit earns an entry credit, and each pass of the hand costs it its size. So an entry stays by
//! the round trips that it saves for each of its bytes, as in GreedyDual-Size. One hand goes through
//! all stores in turn, so a busy task takes memory from an idle one. Caches are under their tasks' locks, so the hand
//! moves when a task is unlocked.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::admission::Doorkeeper;
use crate::constants::{
    EVICTION_STEP_PART, FILTER_CACHE_PART, FILTER_STEP_BYTES, FULL_CACHE_PART, HIT_CREDIT_BYTES,
    LARGEST_ENTRY_PART, MAX_CREDIT_PASSES, SCARCE_CACHE_PART, USUAL_ENTRY_BYTES,
};

pub(crate) struct Budget {
    capacity_bytes: usize,
    used_bytes: AtomicUsize,
    /// All [`Reservation`]s together.
    reserved_bytes: AtomicUsize,
    /// Each store's task, and its number there. The hand is in the first.
    stores: Mutex<VecDeque<(Weak<dyn Swept>, usize)>>,
    pub(super) doorkeeper: Doorkeeper,
}

/// A task, whose caches are under its own lock.
pub(crate) trait Swept: Send + Sync {
    /// Moves the CLOCK's hand through one store until it has evicted `wanted_bytes`, and says whether it
    /// came round first. `None` if that cache is empty, or the task is locked: it never waits.
    fn sweep(&self, store: usize, wanted_bytes: usize) -> Option<bool>;
}

/// A filter's part of the budget. The hand does not take it.
pub(crate) struct Reservation {
    budget: Arc<Budget>,
    size_bytes: usize,
    /// How much of it the cache has made room for.
    used_bytes: usize,
}

/// What an entry has left to pay for passes of the hand with, in bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct Credit(u32);

impl Budget {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        let capacity_bytes = capacity_bytes.try_into().unwrap_or(usize::MAX);
        let (used_bytes, reserved_bytes, stores) = Default::default();
        let doorkeeper = Doorkeeper::new(capacity_bytes / USUAL_ENTRY_BYTES);
        Self { capacity_bytes, used_bytes, reserved_bytes, stores, doorkeeper }
    }

    pub(crate) fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub(crate) fn reserved_bytes(&self) -> usize {
        self.reserved_bytes.load(Relaxed)
    }

    pub(crate) fn reservable_bytes(&self) -> usize {
        self.capacity_bytes / FILTER_CACHE_PART - self.reserved_bytes()
    }

    /// Lets the hand evict from the `count` stores of `task`.
    pub(crate) fn register(&self, task: &Weak<dyn Swept>, count: usize) {
        let mut stores = self.stores.lock();
        if stores.len() + count > stores.capacity() {
            stores.retain(|(task, _)| task.strong_count() > 0);
        }
        stores.extend((0..count).map(|store| (task.clone(), store)));
    }

    pub(super) fn is_full(&self) -> bool {
        self.used_bytes() >= self.capacity_bytes - self.capacity_bytes / FULL_CACHE_PART
    }

    pub(super) fn is_scarce(&self) -> bool {
        self.used_bytes() >= self.capacity_bytes - self.capacity_bytes / SCARCE_CACHE_PART
    }

    /// Whether an entry of this size may be kept at all.
    pub(super) fn fits(&self, size_bytes: usize) -> bool {
        size_bytes < self.capacity_bytes / LARGEST_ENTRY_PART
    }

    /// Whether to keep a new entry. A full cache does so only when it is offered again.
    pub(super) fn admits(&self, hash: u32) -> bool {
        !self.is_full() || self.doorkeeper.has_returned(hash)
    }

    /// Notes that a store has changed its size.
    #[inline]
    pub(super) fn resize(&self, before_bytes: usize, after_bytes: usize) {
        if after_bytes != before_bytes {
            self.used_bytes.fetch_add(after_bytes.wrapping_sub(before_bytes), Relaxed);
        }
    }

    /// Brings it within its capacity, unless only tasks that are locked have anything left. Each of those
    /// calls this as it is unlocked.
    #[inline]
    pub(crate) fn evict(&self) {
        if self.used_bytes() > self.capacity_bytes {
            self.move_hand();
        }
    }

    fn move_hand(&self) {
        let (mut stores, mut in_vain) = (self.stores.lock(), 0);
        let aim_bytes = self.capacity_bytes - self.capacity_bytes / EVICTION_STEP_PART;
        while let Some(wanted_bytes @ 1..) = self.used_bytes().checked_sub(aim_bytes)
            && in_vain < stores.len()
        {
            let (task, store) = &stores[0];
            let Some(swept) = task.upgrade().map(|task| task.sweep(*store, wanted_bytes)) else {
                stores.pop_front();
                continue;
            };
            in_vain = if swept.is_some() { 0 } else { in_vain + 1 };
            if swept != Some(false) {
                stores.rotate_left(1);
            }
        }
    }
}

impl Reservation {
    pub(crate) fn new(budget: Arc<Budget>) -> Self {
        Self { budget, size_bytes: 0, used_bytes: 0 }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Says whether the filters' part of the budget has room for that.
    pub(crate) fn resize(&mut self, size_bytes: usize) -> bool {
        let Budget { capacity_bytes, reserved_bytes, .. } = &*self.budget;
        let resized = |all_bytes: usize| {
            let all_bytes = (all_bytes - self.size_bytes).checked_add(size_bytes)?;
            (all_bytes <= capacity_bytes / FILTER_CACHE_PART).then_some(all_bytes)
        };
        if reserved_bytes.fetch_update(Relaxed, Relaxed, resized).is_err() {
            return false;
        }
        self.size_bytes = size_bytes;
        self.set_used(self.used_bytes.min(size_bytes));
        true
    }

    /// Charges a little more of it, which [`Budget::evict`] then makes room for, and says whether there is more to
    /// do. To evict megabytes at once would hold up every task.
    pub(crate) fn charge_step(&mut self) -> bool {
        self.set_used(self.size_bytes.min(self.used_bytes + FILTER_STEP_BYTES));
        self.used_bytes < self.size_bytes
    }

    fn set_used(&mut self, used_bytes: usize) {
        self.budget.resize(std::mem::replace(&mut self.used_bytes, used_bytes), used_bytes);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

impl Credit {
    /// Enough for one pass, since the hand may be just about to come by.
    pub(super) fn new(size_bytes: usize) -> Self {
        Self(size_bytes as u32)
    }

    /// For a hit that gave `returned_bytes`, in an entry of `size_bytes`.
    pub(super) fn earn(&mut self, returned_bytes: usize, size_bytes: usize) {
        let earned = self.0 as usize + HIT_CREDIT_BYTES + returned_bytes;
        self.0 = earned.min(MAX_CREDIT_PASSES * size_bytes.max(HIT_CREDIT_BYTES / 2)) as u32;
    }

    /// For a pass of the hand. Says whether the entry stays.
    pub(super) fn pay(&mut self, size_bytes: usize) -> bool {
        self.0.checked_sub(size_bytes as u32).map(|left| self.0 = left).is_some()
    }

    /// What goes to a part of the entry. It may not be the part that earned the credit, so it gets
    /// enough for one pass at most.
    pub(super) fn part(self, part_bytes: usize, whole_bytes: usize) -> Self {
        let share = (u64::from(self.0) * part_bytes as u64).div_ceil(whole_bytes as u64);
        Self(share.min(part_bytes as u64) as u32)
    }
}

impl std::ops::Add for Credit {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}
