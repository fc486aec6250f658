//! Admits a node's compactions, as far as there is memory for their buffers.

use std::sync::Arc;

use super::background_buffer_limits::BufferLimit;
use super::memory_budget::{Class, Grant, MemoryBudget};
use super::metrics::Gauge;
use crate::config::Config;
use crate::constants::{
    BUFFERED_FILES, COMPACTION_SIZE_CLASS_RATIO, COMPACTION_SIZE_CLASSES, HEADROOM_PART,
    MAX_STAGE_GROWTH, MIN_SST_BYTES,
};

/// `config` with SSTs so small that any compaction's buffers fit in the budget's headroom.
pub fn with_fitting_files(config: Config) -> Config {
    let job_bytes = config.memory_bytes / HEADROOM_PART;
    let file_bytes =
        config.file_bytes.min((job_bytes / BUFFERED_FILES).max(MIN_SST_BYTES) as usize);
    let growth = ((config.file_bytes / file_bytes.max(1)) as u64).clamp(1, MAX_STAGE_GROWTH);
    Config { file_bytes, stage_files: config.stage_files * growth, ..config }
}

/// Each size class has a queue of its own, so a small compaction never waits behind a large one.
pub struct CompactionLimiter {
    size_classes: [BufferLimit; COMPACTION_SIZE_CLASSES],
    file_bytes: u64,
    /// The input of the compactions that are waiting or running.
    pub debt_bytes: Gauge,
    pub running: Gauge,
    /// Those whose trees are running out of run slots. While there are any, all rank with flushes for the CPU,
    /// since they share threads and memory. Otherwise they offer their core after each slice.
    pub due: Gauge,
}

impl CompactionLimiter {
    /// While any compaction is `overdue`, all are urgent, since it waits behind the others.
    pub fn new(config: &Config, memory: &Arc<MemoryBudget>, overdue: &Gauge) -> Self {
        Self {
            size_classes: std::array::from_fn(|_| {
                BufferLimit::new(memory, Class::Background).urgent_while(overdue)
            }),
            file_bytes: config.file_bytes as u64,
            debt_bytes: Gauge::default(),
            running: Gauge::default(),
            due: Gauge::default(),
        }
    }

    pub async fn acquire(&self, input_bytes: u64, buffer_bytes: u64) -> Grant {
        let files = input_bytes / self.file_bytes.max(1);
        let class =
            files.checked_ilog(COMPACTION_SIZE_CLASS_RATIO).map_or(0, |size| size as usize + 1);
        self.size_classes[class.min(self.size_classes.len() - 1)].acquire(buffer_bytes).await
    }
}
