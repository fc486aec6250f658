//! Takes the blocks of dropped files out of memory.
//!
//! The last to let go of the files that a compaction has replaced is often a read. For a large run that is
//! tens of milliseconds of work, which must not fall to a thread that serves.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tidemark_env::{Env, Pool, Spawned, yield_now};
use tokio::sync::mpsc;

use super::Memory;

/// Beyond this many files, blocks are left for the cache to evict.
const QUEUE_FILES: usize = 1 << 16;

/// A file's serial number, and a bit for each of its blocks that may be in the cache.
type Dropped = (u64, Box<[AtomicU64]>);

pub struct Janitor {
    queue: mpsc::Sender<Dropped>,
    _task: Spawned<()>,
}

impl Janitor {
    pub fn new(env: &Env, memory: Arc<Memory>) -> Self {
        let (queue, dropped) = mpsc::channel(QUEUE_FILES);
        Self { queue, _task: env.spawn_on(Pool::Flush, clear_away(memory, dropped)) }
    }

    pub fn forget(&self, serial: u64, mut blocks: Box<[AtomicU64]>) {
        if blocks.iter_mut().any(|bits| *bits.get_mut() != 0) {
            let _ = self.queue.try_send((serial, blocks));
        }
    }
}

async fn clear_away(memory: Arc<Memory>, mut dropped: mpsc::Receiver<Dropped>) {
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
