//! A node's cache disk, which outlives its processes.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex};
use tidemark_tree::{CacheIndex, CachedFile, FileCache, FileWrite, MemoryCache, MemoryFiles, Rank};

use crate::constants::DISK_LATENCY;
use crate::machine::{Host, Outage};
use crate::rng::SeededRng;
use crate::world::World;

/// The simulation's files are tiny, and should still have several chunks.
const CHUNK_BYTES: u64 = 256;

#[derive(Default)]
pub(crate) struct Disk {
    files: Arc<Mutex<MemoryFiles>>,
    /// While set, it declines every file.
    pub(crate) full: bool,
}

impl Disk {
    /// Flips a bit in some files, cuts some short, and gives some the bytes of another.
    pub(crate) fn corrupt(&mut self, rng: &SeededRng) {
        let mut previous = Bytes::new();
        for file in self.files.lock().values_mut() {
            let corrupt = match rng.below(6) {
                0 => previous,
                1..4 => rng.corrupt(file),
                _ => file.clone(),
            };
            previous = std::mem::replace(file, corrupt);
        }
    }

    /// Its files as they are now.
    pub(crate) fn copy(&self) -> Self {
        Self { files: Arc::new(self.files.lock().clone().into()), full: self.full }
    }

    /// Takes the files of `other`, also under a process that is running.
    pub(crate) fn replace(&mut self, other: &Self) {
        self.files.lock().clone_from(&other.files.lock());
        self.full = other.full;
    }
}

/// The disk of one node, as one of its processes uses it.
pub(crate) struct DiskCache {
    world: Arc<World>,
    node: usize,
    cache: MemoryCache,
}

impl DiskCache {
    pub(crate) fn open(world: &Arc<World>, node: usize, capacity_bytes: u64) -> Self {
        let files = world.nodes.disk(node).files.clone();
        Self {
            world: world.clone(),
            node,
            cache: MemoryCache::with_files(capacity_bytes, CHUNK_BYTES, files),
        }
    }

    fn disk(&self) -> MappedMutexGuard<'_, Disk> {
        self.world.nodes.disk(self.node)
    }

    async fn wait_for_a_read(&self) {
        let delay = self.world.outages.delay(|outage| match outage {
            Outage::SlowDisk(host, delay) if host == Host::Node(self.node) => Some(delay),
            _ => None,
        });
        self.world.sleep(self.world.rng.latency(DISK_LATENCY) + delay.unwrap_or_default()).await;
    }
}

#[async_trait]
impl FileCache for DiskCache {
    fn index(&self) -> &CacheIndex {
        self.cache.index()
    }

    async fn read(&self, file: &Arc<CachedFile>, range: Range<u64>) -> Option<Bytes> {
        self.wait_for_a_read().await;
        let bytes = self.cache.read(file, range).await?;
        self.world.trace.count("read from disk");
        if !file.chunks.is_whole() {
            self.world.trace.count("read from a partly cached file");
        }
        Some(bytes)
    }

    async fn write(&self, write: FileWrite) {
        self.world.sleep(self.world.rng.latency(DISK_LATENCY)).await;
        if !self.disk().full {
            self.cache.write(write).await;
        }
    }

    fn declines_writes(&self, _: Rank) -> bool {
        self.disk().full
    }

    async fn try_read(&self) -> Option<bool> {
        self.cache.files().first_key_value()?;
        self.wait_for_a_read().await;
        Some(true)
    }
}
