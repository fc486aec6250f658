//! Removes the blocks of dropped SSTs from the block cache, in the background.
//!
//! The last handle to a compaction's inputs is often dropped by a read. For a large run the removal
//! takes tens of milliseconds, which must not block a serving thread.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tidemark_env::yield_now;
use tokio::sync::mpsc;

use super::memory_budget::MemoryBudget;

/// With more dropped SSTs queued, their blocks are left for the block cache to evict.
const PURGE_QUEUE_FILES: usize = 1 << 16;

/// A file's serial number, and a bit for each of its blocks that may be in the cache.
type Dropped = (u64, Box<[AtomicU64]>);

/// The sending end of the queue that [`purge_loop`] empties.
pub struct BlockCachePurge {
    queue: mpsc::Sender<Dropped>,
}

impl BlockCachePurge {
    pub fn new() -> (Self, mpsc::Receiver<Dropped>) {
        let (queue, dropped) = mpsc::channel(PURGE_QUEUE_FILES);
        (Self { queue }, dropped)
    }

    pub fn forget(&self, serial: u64, mut blocks: Box<[AtomicU64]>) {
        if blocks.iter_mut().any(|bits| *bits.get_mut() != 0) {
            let _ = self.queue.try_send((serial, blocks));
        }
    }
}

pub async fn purge_loop(memory: Arc<MemoryBudget>, mut dropped: mpsc::Receiver<Dropped>) {
    while let Some((serial, blocks)) = dropped.recv().await {
        for (word, bits) in (0..).zip(blocks) {
            let bits = bits.into_inner();
            for bit in (0..u64::BITS).filter(|bit| (bits >> bit) & 1 == 1) {
                memory.blocks.remove(&(serial, word * u64::BITS + bit));
            }
        }
        yield_now().await;
    }
}
