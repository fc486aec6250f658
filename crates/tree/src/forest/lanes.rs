//! Bounds on bulk work, by the memory that it takes.

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::{Env, Instant};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch};

use super::Memory;
use super::metrics::Gauge;
use crate::Config;

/// The buffers of a compaction or a flush come to at most this many files.
pub const BUFFERED_FILES: u64 = 6;
/// The part of the memory budget that each lane of compactions has, the smallest compactions first.
const LANE_PARTS: [u64; 4] = [8, 16, 16, 16];
/// Below this, more requests would cost more than the memory is worth.
const SMALLEST_FILE_BYTES: u64 = 1 << 20;
/// Even the smallest job counts as this large, which bounds their number.
const UNIT_BYTES: u64 = 64 << 10;
/// Each lane takes compactions this many times as large as the one before.
const LANE_RATIO: u64 = 8;
/// While memory is short, a job counts as this many times its size.
const SCARCITY: u64 = 3;
/// Makes up for timers that fire late.
const PACE_SLACK: Duration = Duration::from_millis(20);

/// The size of file at which any compaction fits in its lane.
pub fn fitting_file_bytes(config: &Config) -> usize {
    let lane_bytes = config.memory_bytes / LANE_PARTS[LANE_PARTS.len() - 1];
    config.file_bytes.min((lane_bytes / BUFFERED_FILES).max(SMALLEST_FILE_BYTES) as usize)
}

/// Admits jobs in turn while their memory fits. One that is too large runs alone.
pub struct Lane {
    room: Arc<Semaphore>,
    units: u32,
    /// `None` for a lane that keeps its width while memory is short.
    memory: Option<Arc<Memory>>,
    /// Held by the first in line, so that it is weighed when its turn comes.
    front: Mutex<()>,
}

impl Lane {
    /// A lane with this `part` of the budget.
    pub fn new(memory: &Arc<Memory>, part: u64) -> Self {
        let units = (memory.budget_bytes / part / UNIT_BYTES).clamp(1, 1 << 24) as u32;
        let room = Arc::new(Semaphore::new(units as usize));
        Self { room, units, memory: Some(memory.clone()), front: Mutex::default() }
    }

    /// A lane that does not narrow while memory is short. That is for flushes, which free more than they
    /// take, and for compactions: to hold them back adds runs, whose filters take what was saved.
    pub fn steady(memory: &Arc<Memory>, part: u64) -> Self {
        Self { memory: None, ..Self::new(memory, part) }
    }

    pub async fn enter(&self, bytes: u64) -> OwnedSemaphorePermit {
        let _front = self.front.lock().await;
        // Together the lanes have more than the budget can spare when all are full.
        let is_short = self.memory.as_ref().is_some_and(|memory| memory.is_short());
        let bytes = if is_short { bytes * SCARCITY } else { bytes };
        let entered = self.room.clone().acquire_many_owned(self.units_for(bytes));
        entered.await.expect("a lane is never closed")
    }

    fn units_for(&self, bytes: u64) -> u32 {
        bytes.div_ceil(UNIT_BYTES).clamp(1, self.units.into()) as u32
    }
}

/// A node's compactions. Each size has a lane of its own, so a small compaction never waits for a large one.
pub struct CompactionQueue {
    env: Env,
    lanes: [Lane; 4],
    file_bytes: u64,
    bytes_per_s: watch::Sender<Option<u64>>,
    /// When the bytes written so far are paid for, plus [`PACE_SLACK`].
    paid: Mutex<Instant>,
    /// The input of the compactions that are waiting or running.
    pub debt_bytes: Gauge,
    pub running: Gauge,
}

impl CompactionQueue {
    pub fn new(env: Env, config: &Config, memory: &Arc<Memory>) -> Self {
        Self {
            env,
            lanes: LANE_PARTS.map(|part| Lane::steady(memory, part)),
            file_bytes: config.file_bytes as u64,
            bytes_per_s: watch::Sender::new(None),
            paid: Mutex::default(),
            debt_bytes: Gauge::default(),
            running: Gauge::default(),
        }
    }

    pub async fn enter(&self, input_bytes: u64, buffer_bytes: u64) -> OwnedSemaphorePermit {
        let files = input_bytes / self.file_bytes.max(1);
        let lane = files.checked_ilog(LANE_RATIO).map_or(0, |size| size as usize + 1);
        self.lanes[lane.min(self.lanes.len() - 1)].enter(buffer_bytes).await
    }

    pub fn limit(&self, bytes_per_s: Option<u64>) {
        self.bytes_per_s.send_replace(bytes_per_s);
    }

    /// Waits until the limit, if there is one, allows for `bytes` more.
    pub async fn pace(&self, bytes: u64) {
        if bytes == 0 || self.bytes_per_s.borrow().is_none() {
            return;
        }
        let mut paid = self.paid.lock().await;
        let mut limit = self.bytes_per_s.subscribe();
        loop {
            let Some(bytes_per_s) = *limit.borrow_and_update() else { return };
            let cost = Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1) as f64);
            let now = self.env.now();
            let due = now.max(*paid) + cost;
            let wait = due - (now + PACE_SLACK);
            if wait.is_zero() || self.env.timeout(wait, limit.changed()).await.is_err() {
                *paid = due;
                return;
            }
        }
    }
}
