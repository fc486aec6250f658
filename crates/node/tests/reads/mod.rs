//! Reads that are large, many, or slow.

pub(crate) mod allocations;
mod backlog;
mod cold;
mod dead_rows;
mod floods;
mod huge_partitions;
mod manifests;
mod many_files;
mod memory;
mod packed;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tidemark_env::Env;
use tidemark_node::{Config, Node};
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{
    Direction, KeyRangeRef, QueryRef, RangeRef, Reason, Record, RecordsBuilder, Refusal, Timestamp,
};
use tidemark_rpc::Service;
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, Storage, Tag};
use tidemark_tree::{CacheIndex, CachedFile, FileCache, FileRead, FileWrite, MemoryCache};

use crate::{NoNetwork, Rig, partition, reason};

/// The least that a node accepts.
const MEMORY_BYTES: u64 = 128 << 20;

/// Takes a while for each read. A wave of lookups has one batch of them under way at a time.
struct SlowDisk {
    env: Env,
    files: MemoryCache,
    latency_ms: AtomicU64,
    batches: AtomicUsize,
    /// For each batch, how many were under way halfway through it, itself included.
    side_by_side: parking_lot::Mutex<Vec<usize>>,
}

impl SlowDisk {
    async fn wait(&self) {
        self.env.sleep(Duration::from_millis(self.latency_ms.load(Relaxed))).await;
    }
}

#[async_trait::async_trait]
impl FileCache for SlowDisk {
    fn index(&self) -> &CacheIndex {
        self.files.index()
    }

    async fn read(&self, file: &Arc<CachedFile>, range: Range<u64>) -> Option<Bytes> {
        self.wait().await;
        self.files.read(file, range).await
    }

    fn read_batch<'a>(&'a self, reads: Vec<FileRead<'a>>) -> BoxFuture<'a, Vec<FileRead<'a>>> {
        Box::pin(async move {
            self.batches.fetch_add(1, Relaxed);
            self.wait().await;
            self.side_by_side.lock().push(self.batches.load(Relaxed));
            self.wait().await;
            self.batches.fetch_sub(1, Relaxed);
            self.files.read_batch(reads).await
        })
    }

    async fn write(&self, write: FileWrite) {
        self.files.write(write).await;
    }
}

/// Takes a while for a part of a file.
struct SlowGets {
    env: Env,
    cloud: Cloud,
    latency_ms: AtomicU64,
    /// On top of that.
    ms_per_mib: AtomicU64,
    /// The largest such part so far.
    largest_bytes: AtomicU64,
}

#[async_trait::async_trait]
impl Bucket for SlowGets {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.cloud.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.largest_bytes.fetch_max(range.end - range.start, Relaxed);
        let transfer_ms = ((range.end - range.start) * self.ms_per_mib.load(Relaxed)) >> 20;
        self.env.sleep(Duration::from_millis(self.latency_ms.load(Relaxed) + transfer_ms)).await;
        self.cloud.get_range(path, range).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.cloud.put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.cloud.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.cloud.delete(paths).await
    }
}

/// The smallest node, with an open partition that it never compacts.
struct Store {
    rig: Rig,
    disk: Arc<SlowDisk>,
    bucket: Arc<SlowGets>,
    opened: wire::Description,
}

impl Store {
    async fn new() -> Self {
        let (env, (latency_ms, ms_per_mib, largest_bytes)) = (Env::seeded(1), Default::default());
        let bucket = SlowGets {
            cloud: Cloud::in_memory(env.clone()),
            env,
            latency_ms,
            ms_per_mib,
            largest_bytes,
        };
        Self::start(Arc::new(bucket), true, 1).await
    }

    /// A node that has no disk, and nothing in its memory, takes the partition over.
    async fn cold(self) -> Self {
        drop(self.rig);
        Self::start(self.bucket, false, self.opened.epoch + 1).await
    }

    async fn start(bucket: Arc<SlowGets>, has_disk: bool, log_epoch: u64) -> Self {
        let env = bucket.env.clone();
        let storage = Storage::new(env.clone(), bucket.clone());
        let (latency_ms, batches, side_by_side) = Default::default();
        let files = MemoryCache::new(1 << 30);
        let disk = SlowDisk { env: env.clone(), files, latency_ms, batches, side_by_side };
        let (disk, mut config) = (Arc::new(disk), Config::new("node".into()));
        (config.tree.memory_bytes, config.tree.piece_bytes) = (MEMORY_BYTES, 0);
        let (ledger, network) = (config.tree.ledger.clone(), Arc::new(NoNetwork));
        let cache = has_disk.then(|| disk.clone() as Arc<dyn FileCache>);
        let node = Node::start(env.clone(), storage.clone(), cache, network, config).await.unwrap();
        let rig = Rig { env, storage, session: node.session(), node, ledger };
        let limit = wire::LimitCompactions { bytes_per_s: Some(0) };
        rig.call(request::Body::LimitCompactions(limit)).await.unwrap();
        while reason(rig.describe().await) == Some(Reason::NotPrimary) {
            rig.env.sleep(Duration::from_millis(100)).await;
        }
        let opened = rig.open(log_epoch, 0).await;
        Self { rig, disk, bucket, opened }
    }

    /// Applies one segment. Values of `value_bytes` do not compress, and `None` deletes.
    async fn write(&self, keys: impl Iterator<Item = u32>, value_bytes: Option<usize>) {
        let mut records = RecordsBuilder::default();
        for key in keys.map(u32::to_be_bytes) {
            let random = std::iter::repeat_with(|| self.rig.env.random().to_le_bytes()).flatten();
            let value = value_bytes.map(|len| Vec::from_iter(random.take(len)));
            let timestamp = Timestamp::ZERO;
            records.push(Record { key: &key, value: value.as_deref(), timestamp }).unwrap();
        }
        let (records, start) = (records.finish(), self.rig.describe().await.unwrap().applied);
        let append = wire::Append {
            partition: partition(),
            epoch: self.opened.epoch,
            start,
            end: start + records.len() as u64,
            checksum: records.checksum(),
            records: records.bytes().clone(),
            ..Default::default()
        };
        assert_eq!(self.rig.append(append).await, None);
    }

    /// Makes a run of what is applied.
    async fn flush(&self) {
        let applied = self.rig.describe().await.unwrap().applied;
        let (partition, epoch) = (partition(), self.opened.epoch);
        let watch = wire::Watch { partition, epoch, applied, flush: true, ..Default::default() };
        while self.rig.describe().await.unwrap().durable < applied {
            self.rig.call(request::Body::Watch(watch.clone())).await.unwrap();
            self.rig.env.sleep(Duration::from_millis(100)).await;
        }
    }

    /// The owner's read of `limit` rows from each of `starts`.
    fn ranges(&self, starts: impl Iterator<Item = u32>, limit: usize) -> wire::Read {
        let mut queries = Vec::new();
        for start in starts.map(u32::to_be_bytes) {
            let (keys, direction) = (KeyRangeRef { start: &start, end: None }, Direction::Forward);
            QueryRef::Range(0, RangeRef { keys, direction, limit }).pack(&mut queries);
        }
        let (store, incarnation) = ("store".into(), self.opened.incarnation);
        let stores = vec![wire::StoreRead { store, incarnation, ..Default::default() }];
        wire::Read { job: "job".into(), stores, queries: queries.into(), ..Default::default() }
    }

    async fn read(&self, read: wire::Read) -> Result<wire::Answers, Refusal> {
        let reply::Body::Answers(answers) = self.rig.call(request::Body::Read(read)).await? else {
            panic!("no answers")
        };
        Ok(answers)
    }
}
