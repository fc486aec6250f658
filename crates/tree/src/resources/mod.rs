//! What the trees of a node share: memory, GETs, the disk cache, and counters. It knows no SST and
//! no tree.
//!
//! Lower layers also report to higher ones through here: obsolete files go to the
//! `deletion_queue_sender`, and `skipped_tombstones` to the compaction scheduler.

mod background_buffer_limits;
mod block_admission;
mod block_cache_purge;
mod compaction_limiter;
mod compaction_pacer;
mod deletion_queue_sender;
mod disk_cache;
mod disk_demand;
mod file_list_budget;
mod get_scheduler;
mod hedge_policy;
mod key_filter_demand;
mod manifest_limiter;
mod memory_budget;
mod metrics;
mod partition_stats;
mod read_memory;
mod skipped_tombstones;
mod spill_space;
mod watched;
mod weak_registry;

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidemark_bundle::Bundles;
use tidemark_env::{Env, Instant, Spawned};
use tidemark_limits::ByteSemaphore;
use tidemark_protocol::Name;
use tidemark_storage::Storage;
use tokio::sync::Semaphore;

pub(crate) use self::background_buffer_limits::BufferLimit;
use self::background_buffer_limits::BufferLimits;
pub(crate) use self::block_cache_purge::{BlockCachePurge, purge_loop};
use self::compaction_limiter::{CompactionLimiter, with_fitting_files};
use self::compaction_pacer::CompactionPacer;
pub(crate) use self::deletion_queue_sender::{Deletion, ObsoleteFiles};
pub(crate) use self::disk_cache::DiskRoom;
pub use self::disk_cache::{
    CHUNK_BYTES, CacheIndex, CachedFile, ChunkMap, ChunkSet, Discard, FileCache, FileKey, FileRead,
    FileWrite, MemoryCache, MemoryFiles, Rank,
};
pub(crate) use self::disk_demand::NEARLY_FULL_PERCENT;
use self::file_list_budget::FileListBudget;
pub(crate) use self::file_list_budget::{FileListCharge, Need};
use self::get_scheduler::GetScheduler;
pub(crate) use self::get_scheduler::Priority;
use self::hedge_policy::HedgePolicy;
use self::manifest_limiter::ManifestLimiter;
pub(crate) use self::memory_budget::{Charge, Class, Filled, Grant, MemoryBudget, Purpose};
pub use self::metrics::JobTotals;
pub(crate) use self::metrics::{Counter, GaugeGuard};
use self::metrics::{Gauge, JobCounters};
pub(crate) use self::partition_stats::{FillGuard, PartitionStats, WarmUp};
pub use self::read_memory::ReadMemory;
use self::read_memory::ReadPool;
pub(crate) use self::read_memory::{Allowance, Loan};
use self::spill_space::SpillSpace;
pub(crate) use self::watched::Watched;
pub(crate) use self::weak_registry::WeakRegistry;
use crate::config::Config;
use crate::constants::{
    DOWNLOAD_WRITES_AT_ONCE, MEMORY_BYTES_PER_GET, MIN_CONCURRENT_GETS, READ_AHEAD_MEMORY_PART,
    SMALL_READ_BYTES,
};

/// One for each node. Every tree, SST and view keeps it alive.
pub struct Resources {
    pub env: Env,
    pub storage: Storage,
    /// They have its manifests, and its small files.
    pub bundles: Bundles,
    pub disk: Option<Arc<dyn FileCache>>,
    pub config: Config,
    pub memory: Arc<MemoryBudget>,
    pub file_lists: Arc<FileListBudget>,
    /// When a segment last found no room among the unflushed batches.
    pub refused_at: Mutex<Option<Instant>>,
    /// What all open files would take in the disk cache.
    pub open_file_bytes: Gauge,
    /// What is queued to fill the disk cache.
    pub unfilled_bytes: Gauge,
    /// What misses have fetched, and is on its way into the disk cache.
    pub missed_write_bytes: Gauge,
    /// A permit for each downloaded file that is on its way into the disk cache.
    pub disk_writes: Semaphore,
    pub spills: SpillSpace,
    background_tasks: OnceLock<Vec<Spawned<()>>>,
    pub gets: GetScheduler,
    pub manifests: ManifestLimiter,
    pub hedges: HedgePolicy,
    /// A permit for each GET under way. Its rate does not bound those, since storage may be slow.
    pub connections: Semaphore,
    /// The size of the GETs for missed blocks that are in flight.
    pub span_bytes: Gauge,
    pub reads: Arc<ReadPool>,
    /// The reads under way that came while the node had more than it could serve.
    pub overload: Gauge,
    /// The tasks and small blocks of read-aheads, which no request's limits cover.
    pub read_aheads: ByteSemaphore,
    pub compactions: CompactionLimiter,
    pub pacer: CompactionPacer,
    pub buffers: BufferLimits,
    pub block_cache_purge: BlockCachePurge,
    pub obsolete_files: ObsoleteFiles,
    pub counters: JobCounters,
}

impl Resources {
    pub fn new(
        env: Env,
        storage: Storage,
        bundles: Bundles,
        disk: Option<Arc<dyn FileCache>>,
        config: Config,
        block_cache_purge: BlockCachePurge,
        obsolete_files: ObsoleteFiles,
    ) -> Self {
        let config = with_fitting_files(config);
        let memory =
            Arc::new(MemoryBudget::new(config.memory_bytes, config.ledger.clone(), disk.is_some()));
        let gets = GetScheduler::new(env.clone(), config.gets_per_s);
        Self {
            storage: storage.with_limiter(),
            bundles,
            file_lists: FileListBudget::new(config.file_list_bytes, config.file_bytes as u64),
            refused_at: Mutex::default(),
            open_file_bytes: Gauge::default(),
            unfilled_bytes: Gauge::default(),
            missed_write_bytes: Gauge::default(),
            disk_writes: Semaphore::new(DOWNLOAD_WRITES_AT_ONCE),
            spills: SpillSpace::default(),
            background_tasks: OnceLock::new(),
            connections: Semaphore::new(
                (config.memory_bytes / MEMORY_BYTES_PER_GET).max(MIN_CONCURRENT_GETS) as usize,
            ),
            manifests: ManifestLimiter::new(&env, &memory),
            hedges: HedgePolicy::default(),
            span_bytes: Gauge::default(),
            reads: ReadPool::new(&env, &memory),
            overload: Gauge::default(),
            read_aheads: ByteSemaphore::new(
                config.memory_bytes / READ_AHEAD_MEMORY_PART,
                SMALL_READ_BYTES,
            ),
            compactions: CompactionLimiter::new(&config, &memory, &gets.overdue_compactions),
            pacer: CompactionPacer::new(env.clone()),
            buffers: BufferLimits::new(&memory),

            counters: JobCounters::default(),
            block_cache_purge,
            obsolete_files,
            gets,
            env,
            disk,
            config,
            memory,
        }
    }

    /// Lets `tasks` run until the resources are dropped, so they must hold those only weakly.
    pub fn own(&self, tasks: Vec<Spawned<()>>) {
        assert!(self.background_tasks.set(tasks).is_ok(), "background tasks were started twice");
    }

    /// Whether the job may have the files of another `size_bytes` of rows, beside those of all unflushed ones.
    pub fn has_room_for_files(&self, job: &Name, size_bytes: u64) -> bool {
        self.file_lists.may_grow(job, size_bytes + self.memory.used_bytes(Purpose::Unflushed))
    }

    /// Whether the job may have the files of a segment that frees others.
    pub fn has_room_to_shrink(&self, job: &Name) -> bool {
        self.file_lists.may_shrink(job, self.memory.used_bytes(Purpose::Unflushed))
    }

    /// The room that files of `rank` have in the disk cache. None while that takes no writes.
    pub fn disk_room(&self, rank: Rank) -> DiskRoom {
        let disk = self.disk.as_ref().filter(|disk| !disk.declines_writes(rank));
        disk.map(|disk| disk.index().room(rank)).unwrap_or_default()
    }

    /// How full the disk cache would be with all open files. 0 if there is none.
    pub fn disk_percent(&self) -> u32 {
        let capacity_bytes = self.disk.as_ref().map_or(0, |disk| disk.index().capacity_bytes());
        let percent = (self.open_file_bytes.value() * 100).checked_div(capacity_bytes);
        percent.map_or(0, |percent| percent.try_into().unwrap_or(u32::MAX))
    }
}
