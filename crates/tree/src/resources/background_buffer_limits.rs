//! The queues in which work waits for the memory of its buffers.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tidemark_env::AccountId;
use tidemark_limits::FairQueue;

use super::memory_budget::{Class, Grant, MemoryBudget};
use super::metrics::Gauge;
use crate::constants::BUFFER_UNIT_BYTES;

/// A queue for one kind of work, in which jobs take turns. [`MemoryBudget::grant`] decides when the
/// first may start.
pub struct BufferLimit {
    memory: Arc<MemoryBudget>,
    class: Class,
    held_bytes: Arc<AtomicU64>,
    /// Held by the first in the queue.
    front: FairQueue<AccountId>,
    urgent: Option<Gauge>,
}

impl BufferLimit {
    pub fn new(memory: &Arc<MemoryBudget>, class: Class) -> Self {
        let (memory, front) = (memory.clone(), FairQueue::default());
        Self { memory, class, held_bytes: Arc::default(), front, urgent: None }
    }

    /// Its jobs get memory as flushes do, for as long as `gauge` is above zero.
    pub fn urgent_while(self, gauge: &Gauge) -> Self {
        Self { urgent: Some(gauge.clone()), ..self }
    }

    pub async fn acquire(&self, bytes: u64) -> Grant {
        if let Some(grant) = self.try_acquire(bytes) {
            return grant;
        }
        let _front = self.front.enter_many(AccountId::current(), 1).await;
        loop {
            let changed = self.memory.room_changed.notified();
            match self.grant(bytes) {
                Some(grant) => return grant,
                None => changed.await,
            }
        }
    }

    /// `None` if [`BufferLimit::acquire`] would wait.
    pub fn try_acquire(&self, bytes: u64) -> Option<Grant> {
        if self.front.available() == 0 { None } else { self.grant(bytes) }
    }

    fn grant(&self, bytes: u64) -> Option<Grant> {
        let is_for_reads = matches!(self.class, Class::Loan | Class::Read);
        let bytes = if is_for_reads { bytes } else { bytes.max(BUFFER_UNIT_BYTES) };
        let is_urgent = self.urgent.as_ref().is_some_and(|gauge| gauge.value() > 0);
        self.memory.grant(self.class, is_urgent, &self.held_bytes, bytes)
    }
}

/// A queue for each kind of work, so that no kind waits behind another.
pub struct BufferLimits {
    pub flushes: BufferLimit,
    /// Flushes that merge runs.
    pub merges: BufferLimit,
    /// Spills to the disk cache, which are quick, and which segments wait for.
    pub spills: BufferLimit,
    /// New SSTs on their way to storage. Flushes and compactions take turns, or a fast writer's
    /// flushes would starve the compactions that they are going to wait for.
    pub uploads: BufferLimit,
    /// Filters that were evicted, and that reads have since missed.
    pub reloads: BufferLimit,
    pub verifications: BufferLimit,
    /// Hot sets, the SSTs that bring them up to date, and prefills.
    pub row_cache_loads: BufferLimit,
    /// Flushed records, while they are sorted and applied to the row cache.
    pub row_cache_updates: BufferLimit,
    /// The copies of a long list of files, while a commit encodes it.
    pub commits: BufferLimit,
    /// They rank with flushes, since a successor needs them most when memory is short.
    pub hot_set_uploads: BufferLimit,
}

impl BufferLimits {
    pub fn new(memory: &Arc<MemoryBudget>) -> Self {
        let limit = |class| BufferLimit::new(memory, class);
        Self {
            flushes: limit(Class::Flush),
            merges: limit(Class::Flush),
            spills: limit(Class::Flush),
            uploads: limit(Class::Flush),
            reloads: limit(Class::Background),
            verifications: limit(Class::Background),
            row_cache_loads: limit(Class::Read),
            row_cache_updates: limit(Class::CacheUpdate),
            commits: limit(Class::CacheUpdate),
            hot_set_uploads: limit(Class::Flush),
        }
    }
}
