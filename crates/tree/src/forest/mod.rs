//! What all trees of a node share.

mod file_cache;
mod gets;
mod hedges;
mod janitor;
mod lanes;
mod memory;
mod metrics;
mod places;
mod read_memory;
mod reaper;
mod registry;

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::{Env, Pool, Spawned};
use tidemark_protocol::PartitionId;
use tidemark_storage::Storage;

pub use self::file_cache::FileCache;
use self::gets::GetBudget;
pub(crate) use self::gets::Urgency;
use self::hedges::Hedges;
pub(crate) use self::hedges::{MAX_HEDGED_BYTES, MAX_HEDGES};
use self::janitor::Janitor;
pub(crate) use self::lanes::{BUFFERED_FILES, CompactionQueue, Lane};
pub(crate) use self::memory::{Charge, Memory, Purpose};
pub use self::metrics::Hits;
pub(crate) use self::metrics::{Counter, Counters, Part};
use self::metrics::{Gauge, JobCounters};
use self::places::DiskRoom;
pub(crate) use self::places::{Bargain, Standing, await_places, bargain, review_places};
use self::read_memory::ReadPool;
pub use self::read_memory::{Allowance, ReadMemory};
pub(crate) use self::read_memory::{Loan, SMALL_BYTES};
pub use self::reaper::LATE_PUT_WINDOW;
use self::reaper::Reaper;
pub(crate) use self::registry::Registry;
use crate::file::{File, keep_metadata_room};
use crate::format::FileId;
use crate::home::Home;
use crate::rows::{RowCaches, keep_room};
use crate::tree::Local;
use crate::warmer::WarmingLanes;
use crate::{Config, Tree};

/// What all trees of a node share: storage, caches, budgets and the compaction queue.
#[derive(Clone)]
pub struct Forest(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub env: Env,
    pub storage: Storage,
    pub disk: Option<Arc<dyn FileCache>>,
    pub config: Config,
    pub memory: Arc<Memory>,
    pub rows: Arc<RowCaches>,
    pub disk_room: DiskRoom,
    _eviction: [Spawned<()>; 3],
    pub gets: GetBudget,
    pub hedges: Hedges,
    /// What the GETs for missing blocks that are under way will bring.
    pub span_bytes: Gauge,
    pub reads: Arc<ReadPool>,
    pub compactions: CompactionQueue,
    pub flushes: Lane,
    /// For what a flush has to compact, so that a tree at its cap holds up no other tree's flush.
    pub overflows: Lane,
    pub warming: WarmingLanes,
    pub janitor: Janitor,
    pub reaper: Reaper,
    pub counters: JobCounters,
    /// One [`File`] stands for each object, however many manifests and trees name it. The number is
    /// the hash of the partition.
    pub files: Registry<(u64, FileId), File>,
    pub trees: Registry<u64, Local>,
}

impl Forest {
    /// Makes no request.
    pub fn new(
        env: Env,
        storage: Storage,
        disk: Option<Arc<dyn FileCache>>,
        config: Config,
    ) -> Self {
        let config = Config { file_bytes: lanes::fitting_file_bytes(&config), ..config };
        let storage = storage.with_circuit_breaker();
        let memory = Arc::new(Memory::new(config.memory_bytes, disk.is_some()));
        let rows = Arc::new(RowCaches::new(memory.clone(), config.memory_bytes, disk.is_some()));
        let disk_room = DiskRoom::default();
        Self(Arc::new_cyclic(|forest| Shared {
            _eviction: [
                env.spawn_on(Pool::Flush, keep_room(rows.clone())),
                env.spawn_on(Pool::Flush, keep_metadata_room(forest.clone(), memory.clone())),
                env.spawn_on(Pool::Flush, disk_room.keep(forest.clone())),
            ],
            disk_room,
            rows,
            gets: GetBudget::new(env.clone(), config.gets_per_s),
            hedges: Hedges::new(config.gets_per_s),
            span_bytes: Gauge::default(),
            reads: ReadPool::new(&memory),
            compactions: CompactionQueue::new(env.clone(), &config, &memory),
            flushes: Lane::steady(&memory, 8),
            overflows: Lane::new(&memory, 8),
            warming: WarmingLanes::new(&memory),
            janitor: Janitor::new(&env, memory.clone()),
            reaper: Reaper::new(env.clone(), forest.clone(), config.delete_grace),
            counters: JobCounters::default(),
            files: Registry::default(),
            trees: Registry::default(),
            env,
            storage,
            disk,
            config,
            memory,
        }))
    }

    /// A new copy of a partition, with nothing loaded. Makes no request.
    pub fn tree(&self, partition: PartitionId) -> Tree {
        Tree::new(Arc::new(Home::new(self.0.clone(), partition)))
    }

    /// For the lookups of one request.
    pub fn read_memory(&self) -> ReadMemory {
        ReadMemory::new(&self.0.reads)
    }

    /// Whether reads are queueing for the disk cache.
    pub fn disk_is_busy(&self) -> bool {
        self.0.disk.as_ref().is_some_and(|disk| disk.is_busy())
    }

    /// Memory held by all live [`UnflushedBatch`](crate::UnflushedBatch)es, as a share of what the budget allows
    /// them. May pass 1.
    pub fn unflushed_share(&self) -> f64 {
        self.0.memory.unflushed_share()
    }

    /// How much all live [`UnflushedBatch`](crate::UnflushedBatch)es may hold, for now.
    pub fn unflushed_room_bytes(&self) -> u64 {
        self.0.memory.unflushed_room_bytes()
    }

    /// How full the disk cache would be with the files of all trees. 0 if there is none.
    pub fn disk_percent(&self) -> u32 {
        places::disk_percent(&self.0)
    }

    /// Takes out of the budget what the process holds beside it, as far as `aim_bytes` calls for.
    pub fn fit_memory(&self, resident_bytes: u64, aim_bytes: u64) {
        self.0.memory.fit(resident_bytes, aim_bytes);
    }

    /// Holds compactions, but not flushes, to this rate. `None` lifts the limit.
    pub fn limit_compactions(&self, bytes_per_s: Option<u64>) {
        self.0.compactions.limit(bytes_per_s);
    }

    /// For how long there have been dead files that object storage has failed to delete.
    pub fn deletes_failing_for(&self) -> Duration {
        self.0.reaper.failing_for()
    }

    /// Counters and gauges, each name ending in its unit.
    pub fn metrics(&self) -> Vec<(&'static str, u64)> {
        metrics::gather(&self.0)
    }
}
