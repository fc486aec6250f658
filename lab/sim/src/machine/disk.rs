//! A node's cache disk, which outlives its processes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::MappedMutexGuard;
use tidemark_tree::FileCache;

use crate::constants::DISK_LATENCY;
use crate::machine::{Host, Outage};
use crate::rng::SeededRng;
use crate::world::World;

#[derive(Clone, Default)]
pub(crate) struct Disk {
    files: BTreeMap<String, Bytes>,
    /// The files that count as free space, and are evicted first.
    spare: BTreeSet<String>,
    /// While set, it declines every file.
    pub(crate) full: bool,
}

impl Disk {
    /// Flips a bit in some files, cuts some short, and gives some the bytes of another.
    pub(crate) fn corrupt(&mut self, rng: &SeededRng) {
        let mut previous = Bytes::new();
        for file in self.files.values_mut() {
            let corrupt = match rng.below(6) {
                0 => previous,
                1..4 => rng.corrupt(file),
                _ => file.clone(),
            };
            previous = std::mem::replace(file, corrupt);
        }
    }

    fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.len() as u64).sum()
    }
}

/// The disk of one node, as its trees use it.
pub(crate) struct DiskCache {
    pub(crate) world: Arc<World>,
    pub(crate) node: usize,
    pub(crate) capacity_bytes: u64,
}

impl DiskCache {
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
    async fn read(&self, path: &str, range: Range<u64>) -> Option<Bytes> {
        self.wait_for_a_read().await;
        let file = self.disk().files.get(path).cloned()?;
        self.world.trace.count("read from disk");
        let end = file.len().min(range.end as usize);
        Some(file.slice(end.min(range.start as usize)..end))
    }

    async fn insert(&self, path: &str, bytes: Bytes) {
        self.world.sleep(self.world.rng.latency(DISK_LATENCY)).await;
        let mut disk = self.disk();
        let Some(room_bytes) = self.capacity_bytes.checked_sub(bytes.len() as u64) else { return };
        if disk.full {
            return;
        }
        while disk.used_bytes() > room_bytes {
            let any = self.world.rng.any(disk.files.keys()).expect("some are used").clone();
            let victim = disk.spare.pop_first().unwrap_or(any);
            disk.files.remove(&victim);
        }
        disk.spare.remove(path);
        disk.files.insert(path.to_owned(), bytes);
    }

    fn contains(&self, path: &str) -> bool {
        self.disk().files.contains_key(path)
    }

    async fn try_read(&self) -> Option<bool> {
        self.disk().files.first_key_value()?;
        self.wait_for_a_read().await;
        Some(true)
    }

    fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    fn free_bytes(&self) -> u64 {
        let disk = self.disk();
        let wanted = disk.files.iter().filter(|(path, _)| !disk.spare.contains(*path));
        let wanted_bytes = wanted.map(|(_, file)| file.len() as u64).sum();
        if disk.full { 0 } else { self.capacity_bytes.saturating_sub(wanted_bytes) }
    }

    fn set_wanted(&self, path: &str, wanted: bool) {
        let mut disk = self.disk();
        if wanted {
            disk.spare.remove(path);
        } else if disk.files.contains_key(path) {
            disk.spare.insert(path.to_owned());
        }
    }

    fn remove(&self, path: &str) {
        self.disk().files.remove(path);
    }
}
