//! Limits a node's compactions: their buffers by a semaphore, and their rate by a token bucket.

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::Env;
use tidemark_limits::{BytePermit, TokenBucket};
use tokio::sync::{Mutex, watch};

use super::background_buffer_limits::BufferLimit;
use super::memory_budget::MemoryBudget;
use super::metrics::Gauge;
use crate::config::Config;
use crate::constants::{
    BUFFERED_FILES, COMPACTION_BUFFERS_PARTS, COMPACTION_BURST, COMPACTION_SIZE_CLASS_RATIO,
    MIN_SST_BYTES,
};

/// The SST size at which any compaction's buffers fit in the limit of its size class.
pub fn fitting_file_bytes(config: &Config) -> usize {
    let lane_bytes =
        config.memory_bytes / COMPACTION_BUFFERS_PARTS[COMPACTION_BUFFERS_PARTS.len() - 1];
    config.file_bytes.min((lane_bytes / BUFFERED_FILES).max(MIN_SST_BYTES) as usize)
}

/// Each size class has a limit of its own, so a small compaction never waits for a large one.
pub struct CompactionLimiter {
    env: Env,
    size_classes: [BufferLimit; 4],
    file_bytes: u64,
    bytes_per_s: watch::Sender<Option<u64>>,
    /// Held while a compaction waits for it, so that they are paced in order.
    bucket: Mutex<TokenBucket>,
    /// The input of the compactions that are waiting or running.
    pub debt_bytes: Gauge,
    pub running: Gauge,
}

impl CompactionLimiter {
    pub fn new(env: Env, config: &Config, memory: &Arc<MemoryBudget>) -> Self {
        Self {
            env,
            size_classes: COMPACTION_BUFFERS_PARTS.map(|part| BufferLimit::steady(memory, part)),
            file_bytes: config.file_bytes as u64,
            bytes_per_s: watch::Sender::new(None),
            bucket: Mutex::default(),
            debt_bytes: Gauge::default(),
            running: Gauge::default(),
        }
    }

    pub async fn acquire(&self, input_bytes: u64, buffer_bytes: u64) -> BytePermit {
        let files = input_bytes / self.file_bytes.max(1);
        let class =
            files.checked_ilog(COMPACTION_SIZE_CLASS_RATIO).map_or(0, |size| size as usize + 1);
        self.size_classes[class.min(self.size_classes.len() - 1)].acquire(buffer_bytes).await
    }

    pub fn limit(&self, bytes_per_s: Option<u64>) {
        self.bytes_per_s.send_replace(bytes_per_s);
    }

    /// Waits until the limit, if there is one, allows for `bytes` more.
    pub async fn pace(&self, bytes: u64) {
        if bytes == 0 || self.bytes_per_s.borrow().is_none() {
            return;
        }
        let mut bucket = self.bucket.lock().await;
        let mut limit = self.bytes_per_s.subscribe();
        loop {
            let Some(bytes_per_s) = *limit.borrow_and_update() else { return };
            let cost = Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1) as f64);
            let now = self.env.now();
            let wait = bucket.wait_for(now, cost, COMPACTION_BURST);
            if wait.is_zero() || self.env.timeout(wait, limit.changed()).await.is_err() {
                bucket.take(now, cost);
                return;
            }
        }
    }
}
