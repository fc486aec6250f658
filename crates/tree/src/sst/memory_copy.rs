//! A young run's file, kept in memory from its flush until the next, on a node without a disk cache.
//!
//! Each run is read once when it is merged, however small it is. So the next flush merges into this
//! copy, and several flushes leave one run to be fetched. See journal/young-runs.md.

use std::ops::Range;
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use tidemark_env::Spawned;

use super::Sst;
use crate::constants::SMALL_READ_BYTES;
use crate::format::{Block, BlockHandle, PackedBlock};
use crate::resources::{Charge, Purpose};

/// A copy is dropped after this part of `Config::hot_set_age`, which is twice the age of a flush.
const COPY_AGE_PART: u32 = 3;

pub(super) type MemoryCopySlot = ArcSwapOption<MemoryCopy>;

pub(super) struct MemoryCopy {
    bytes: Bytes,
    _charge: Charge,
    /// Drops it if its tree stops flushing, or the working set needs the room.
    _expiry: Spawned<()>,
}

impl Sst {
    /// Keeps the whole file in memory, if GETs are worth saving and the budget has room for it.
    pub fn offer_memory_copy(self: &Arc<Self>, bytes: &[u8]) {
        let (resources, size_bytes) = (&self.io.resources, bytes.len() as u64);
        if !resources.gets.count_young_run() || size_bytes > resources.memory.max_young_run_bytes()
        {
            return;
        }
        let (file, age) = (Arc::downgrade(self), resources.config.hot_set_age / COPY_AGE_PART);
        let (env, memory) = (resources.env.clone(), resources.memory.clone());
        self.memory_copy.store(Some(Arc::new(MemoryCopy {
            // The builder's buffer is larger than the file.
            bytes: Bytes::copy_from_slice(bytes),
            _charge: resources.memory.charge(Purpose::YoungRuns, size_bytes),
            _expiry: resources.env.spawn(async move {
                let _ = env.timeout(age, memory.young_runs_crowded.notified()).await;
                file.upgrade().inspect(|file| file.memory_copy.store(None));
                memory.check_young_runs();
            }),
        })));
    }

    pub fn is_in_memory(&self) -> bool {
        self.memory_copy.load().is_some()
    }

    pub(super) fn read_memory_copy(&self, range: Range<u64>) -> Option<Bytes> {
        Some(
            self.memory_copy.load().as_ref()?.bytes.slice(range.start as usize..range.end as usize),
        )
    }

    /// `None` for a large block too, since to unpack that takes a read's loan.
    pub(super) fn block_of_memory_copy(&self, handle: BlockHandle) -> Option<Block> {
        let bytes = self.read_memory_copy(handle.range())?;
        let packed = PackedBlock::cut(&self.meta, handle, &bytes, handle.start).ok()?;
        (packed.unpacked_bytes() <= SMALL_READ_BYTES).then(|| packed.copied().unpack().ok())?
    }
}
