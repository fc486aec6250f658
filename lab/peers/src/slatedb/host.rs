//! What a worker's databases share, and how each is opened.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result};
use async_trait::async_trait;
use parking_lot::Mutex;
use serde::Deserialize;
use slatedb::compactor::stats::BYTES_COMPACTED;
use slatedb::config::{
    CompactionWorkerOptions, CompactorOptions, CompressionCodec, GarbageCollectorDirectoryOptions,
    GarbageCollectorOptions, SizeTieredCompactionSchedulerOptions,
};
use slatedb::db_cache::foyer::FoyerCache;
use slatedb::db_cache::{CachedEntry, CachedKey};
use slatedb::db_stats::{L0_FLUSH_BYTES, TOTAL_MEM_SIZE_BYTES};
use slatedb::object_store::ObjectStore;
use slatedb::object_store::aws::AmazonS3Builder;
use slatedb::{
    BloomFilterPolicy, CompactorBuilder, Db, FilterPolicy, SlateDbMirrorPolicy, SstBlockSize,
};
use slatedb_common::metrics::{DefaultMetricsRecorder, MetricValue};
use slatedb_mirror::ObjectStoreMirror;
use tokio::runtime::Handle;

use super::Slate;
use super::direct_io::DirectIo;
use super::keys::{FilterPrefix, TablePrefix};
use super::retention::Retention;
use crate::constants::SLATEDB_GC_GRACE;
use crate::read_pool::{ReadPool, Reads};
use crate::{Database, Host, Setup};

/// The form of `settings/slatedb.toml`, which explains each field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    memtable: f64,
    cache: f64,
    direct_reads: bool,
    tree_for_each_table: bool,
    block_size: SstBlockSize,
    compression: Option<CompressionCodec>,
    filter_bits: u32,
    most_l0_files: usize,
    least_compacted: usize,
    most_runs: usize,
    poll_ms: u64,
    reads: Reads,
}

pub(crate) struct SlateHost {
    setup: Setup,
    settings: Settings,
    buckets: Vec<Arc<dyn ObjectStore>>,
    cache: foyer::Cache<CachedKey, CachedEntry>,
    /// One for each database, or their gauges would overwrite each other.
    recorders: Mutex<Vec<Arc<DefaultMetricsRecorder>>>,
    /// They also flush and compact.
    threads: Arc<ReadPool>,
}

impl SlateHost {
    pub fn new(setup: &Setup) -> Result<Self> {
        let settings: Settings = toml::from_str(&setup.settings).context("in the settings")?;
        let cache = foyer::CacheBuilder::new((setup.memory_bytes as f64 * settings.cache) as usize)
            .with_weighter(|_, entry: &CachedEntry| entry.size())
            .with_shards(1)
            .with_eviction_config(foyer::LruConfig::default())
            .build();
        Ok(Self {
            threads: Arc::new(ReadPool::start(settings.reads)?),
            buckets: setup.buckets.iter().map(|url| bucket(url)).collect::<Result<_>>()?,
            setup: setup.clone(),
            settings,
            cache,
            recorders: Mutex::default(),
        })
    }

    /// Keeps a copy of every file on the disk, compaction's output too, from when it is written.
    async fn mirror(&self, task: u32) -> Result<Arc<dyn ObjectStore>> {
        let bucket = self.buckets[task as usize % self.buckets.len()].clone();
        let (dir, policy) = (self.setup.dir.join(task.to_string()), SlateDbMirrorPolicy::builder());
        let mirror = ObjectStoreMirror::builder(dir, bucket, policy.build())
            .with_vfs(Arc::new(DirectIo::new(self.settings.direct_reads)));
        Ok(self.threads.handle().spawn(mirror.build()).await??)
    }
}

fn bucket(url: &str) -> Result<Arc<dyn ObjectStore>> {
    let (endpoint, name) = url.rsplit_once('/').context("a bucket's URL ends in its name")?;
    let builder = AmazonS3Builder::new().with_endpoint(endpoint).with_bucket_name(name);
    Ok(Arc::new(builder.with_allow_http(true).with_skip_signature(true).build()?))
}

impl Settings {
    fn database(&self, memory_bytes: u64) -> slatedb::Settings {
        let memtable_bytes = (memory_bytes as f64 * self.memtable) as usize;
        let garbage = Some(GarbageCollectorDirectoryOptions {
            interval: Some(SLATEDB_GC_GRACE),
            min_age: SLATEDB_GC_GRACE,
            dry_run: false,
        });
        slatedb::Settings {
            wal_enabled: false,
            flush_interval: None,
            manifest_poll_interval: Duration::from_millis(self.poll_ms),
            min_filter_keys: 0,
            l0_sst_size_bytes: memtable_bytes,
            max_unflushed_bytes: memtable_bytes * 4,
            l0_max_ssts: self.most_l0_files,
            l0_max_ssts_per_key: self.most_l0_files,
            compression_codec: self.compression,
            garbage_collector_options: Some(GarbageCollectorOptions {
                manifest_options: garbage,
                compacted_options: garbage,
                compactions_options: garbage,
                ..GarbageCollectorOptions::default()
            }),
            ..slatedb::Settings::default()
        }
    }

    fn compactor(&self) -> CompactorOptions {
        let poll = Duration::from_millis(self.poll_ms);
        let scheduler = SizeTieredCompactionSchedulerOptions {
            min_compaction_sources: self.least_compacted,
            sorted_run_consolidation_threshold: self.most_runs,
            ..SizeTieredCompactionSchedulerOptions::default()
        };
        CompactorOptions {
            poll_interval: poll,
            commit_compacted_interval: poll,
            checkpoint_lifetime: SLATEDB_GC_GRACE,
            scheduler_options: scheduler.into(),
            worker: Some(CompactionWorkerOptions {
                compactions_poll_interval: poll,
                // A file's index is one entry in the cache, and must not push all else out.
                max_sst_size: 16 << 20,
                max_subcompactions: 1,
                min_filter_keys: 0,
                compression_codec: self.compression,
                ..CompactionWorkerOptions::default()
            }),
            ..CompactorOptions::default()
        }
    }

    fn filters(&self) -> Vec<Arc<dyn FilterPolicy>> {
        let bloom = BloomFilterPolicy::new(self.filter_bits).with_whole_key_filtering(false);
        vec![Arc::new(bloom.with_prefix_extractor(Arc::new(FilterPrefix)))]
    }
}

#[async_trait]
impl Host for SlateHost {
    async fn open(&self, task: u32, memory_bytes: u64) -> Result<Arc<dyn Database>> {
        let (settings, background) = (&self.settings, self.threads.handle());
        let (path, store) = (format!("slatedb/{task}"), self.mirror(task).await?);
        let oldest_ms = Arc::<AtomicU64>::default();
        let recorder = Arc::new(DefaultMetricsRecorder::new());
        self.recorders.lock().push(recorder.clone());
        let compactor = CompactorBuilder::new(path.clone(), store.clone())
            .with_options(settings.compactor())
            .with_runtime(background.clone())
            .with_filter_policies(settings.filters())
            .with_sst_block_size(settings.block_size)
            .with_compaction_filter_supplier(Arc::new(Retention { oldest_ms: oldest_ms.clone() }));
        let mut builder = Db::builder(path, store)
            .with_settings(settings.database(memory_bytes))
            .with_compactor_builder(compactor)
            .with_filter_policies(settings.filters())
            .with_sst_block_size(settings.block_size)
            .with_db_cache(Arc::new(FoyerCache::new_with_cache(self.cache.clone())), task.into())
            .with_metrics_recorder(recorder)
            .with_write_runtime(Handle::current());
        if settings.tree_for_each_table {
            builder = builder.with_segment_extractor(Arc::new(TablePrefix));
        }
        let db = background.spawn(builder.build()).await??;
        Ok(Arc::new(Slate { db, threads: self.threads.clone(), oldest_ms }))
    }

    fn metrics(&self) -> Vec<(&'static str, u64)> {
        let snapshots: Vec<_> = self.recorders.lock().iter().map(|one| one.snapshot()).collect();
        let sum = |name| {
            let metrics = snapshots.iter().flat_map(|snapshot| snapshot.by_name(name));
            let counts = metrics.map(|metric| match metric.value {
                MetricValue::Counter(count) => count,
                MetricValue::Gauge(level) => level as u64,
                _ => 0,
            });
            counts.sum()
        };
        vec![
            ("cache_bytes", self.cache.usage() as u64),
            ("unflushed_bytes", sum(TOTAL_MEM_SIZE_BYTES)),
            ("flushed_bytes", sum(L0_FLUSH_BYTES)),
            ("compacted_bytes", sum(BYTES_COMPACTED)),
        ]
    }
}
