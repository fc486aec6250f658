//! Byte semaphores that bound the buffers of flushes, compactions and warming.

use std::sync::Arc;

use tidemark_limits::{BytePermit, ByteSemaphore};
use tokio::sync::{Mutex, Semaphore};

use super::memory_budget::MemoryBudget;
use crate::constants::{
    AWAITED_DOWNLOAD_BUFFERS_PART, BACKGROUND_DOWNLOAD_BUFFERS_PART, BUFFER_UNIT_BYTES,
    FLUSH_BUFFERS_PART, HOT_SET_UPLOAD_BUFFERS_PART, INDEX_FILTER_BUFFERS_PART,
    NEW_STANDBYS_AT_ONCE, OVERFLOW_BUFFERS_PART, REFILL_BUFFERS_PART, ROW_CACHE_LOAD_BUFFERS_PART,
    SHORT_MEMORY_FACTOR,
};

/// A [`ByteSemaphore`] over a part of the memory budget. A job that is larger than that runs alone.
pub struct BufferLimit {
    bytes: ByteSemaphore,
    /// `None` if jobs count the same while memory is short.
    memory: Option<Arc<MemoryBudget>>,
    /// Held by the first in the queue, so that it checks for a shortage only when it gets there.
    front: Mutex<()>,
}

impl BufferLimit {
    /// With 1/`part` of the budget, and less while memory is short: together the limits come to more
    /// than the budget can spare.
    pub fn new(memory: &Arc<MemoryBudget>, part: u64) -> Self {
        let bytes = ByteSemaphore::new(memory.budget_bytes / part, BUFFER_UNIT_BYTES);
        Self { bytes, memory: Some(memory.clone()), front: Mutex::default() }
    }

    /// A limit that does not shrink while memory is short. Flushes free more than they take, and
    /// delaying compactions adds runs, whose filters take what was saved.
    pub fn steady(memory: &Arc<MemoryBudget>, part: u64) -> Self {
        Self { memory: None, ..Self::new(memory, part) }
    }

    pub async fn acquire(&self, bytes: u64) -> BytePermit {
        let _front = self.front.lock().await;
        let is_short = self.memory.as_ref().is_some_and(|memory| memory.is_short());
        let bytes = if is_short { bytes * SHORT_MEMORY_FACTOR } else { bytes };
        self.bytes.acquire(bytes.min(self.bytes.capacity_bytes())).await
    }
}

/// A limit for each kind of work, so that no kind waits for another.
pub struct BufferLimits {
    pub flushes: BufferLimit,
    /// Compactions that a flush has to do itself, as when its tree is at the cap of runs.
    pub overflows: BufferLimit,
    pub index_filters: BufferLimit,
    /// Downloads that a standby or reads are waiting for.
    pub awaited_downloads: BufferLimit,
    /// Downloads of all the SSTs of a tree that serves reads.
    pub refills: BufferLimit,
    /// Downloads that only fill the disk cache.
    pub background_downloads: BufferLimit,
    /// Hot sets, and the SSTs that bring them up to date.
    pub row_cache_loads: BufferLimit,
    pub hot_set_uploads: BufferLimit,
    /// Counts trees, not bytes.
    pub new_standbys: Semaphore,
    /// Held by the one download for a new standby that may queue among the background downloads.
    pub new_standby_download: Mutex<()>,
}

impl BufferLimits {
    pub fn new(memory: &Arc<MemoryBudget>) -> Self {
        let limit = |part| BufferLimit::new(memory, part);
        Self {
            flushes: BufferLimit::steady(memory, FLUSH_BUFFERS_PART),
            overflows: limit(OVERFLOW_BUFFERS_PART),
            index_filters: limit(INDEX_FILTER_BUFFERS_PART),
            awaited_downloads: limit(AWAITED_DOWNLOAD_BUFFERS_PART),
            refills: limit(REFILL_BUFFERS_PART),
            background_downloads: limit(BACKGROUND_DOWNLOAD_BUFFERS_PART),
            row_cache_loads: limit(ROW_CACHE_LOAD_BUFFERS_PART),
            hot_set_uploads: limit(HOT_SET_UPLOAD_BUFFERS_PART),
            new_standbys: Semaphore::new(NEW_STANDBYS_AT_ONCE),
            new_standby_download: Mutex::new(()),
        }
    }
}
