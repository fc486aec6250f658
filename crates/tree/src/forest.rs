//! Wires the layers together for one node.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_bundle::Bundles;
use tidemark_env::{CpuAccount, Env, Pool};
use tidemark_protocol::{Name, PartitionId};
use tidemark_storage::Storage;

use crate::config::Config;
use crate::constants::{STARVED_FOR, WRITERS_FIRST_FOR};
use crate::error::Error;
use crate::format::{PartitionMeta, Paths};
use crate::gc::DeletionQueue;
use crate::inspect;
use crate::inspect::{FileSummary, ListPosition, ManifestSummary, PartitionList, StoredPartition};
use crate::manifest::{VersionSet, VersionSets};
use crate::migration::Migration;
use crate::resources::{
    BlockCachePurge, FileCache, JobTotals, ObsoleteFiles, Purpose, Rank, ReadMemory, Resources,
    purge_loop,
};
use crate::row_cache::{RowCaches, row_eviction_loop};
use crate::sst::{OpenSsts, PartitionIo, index_eviction_loop};
use crate::tree::Tree;
use crate::tree_inner::TreeInner;
use crate::warm::{FillBudget, Lane, Lanes, Warmers, prefill_loop, refill_loop, turn_loop};

/// What all trees of a node share: storage, caches and budgets. Cheap to clone.
#[derive(Clone)]
pub struct Forest {
    resources: Arc<Resources>,
    open_ssts: Arc<OpenSsts>,
    row_caches: Arc<RowCaches>,
    replicas: Arc<VersionSets>,
    warmers: Arc<Warmers>,
    lanes: Lanes,
    fill_budget: Arc<FillBudget>,
    deletions: Arc<DeletionQueue>,
}

impl Forest {
    /// For tests and benchmarks, on a bucket [without a cluster](Bundles::standalone). Makes no request.
    pub fn new(
        env: Env,
        storage: Storage,
        disk: Option<Arc<dyn FileCache>>,
        config: Config,
    ) -> Self {
        let bundles = Bundles::standalone(env.clone(), &storage);
        Self::with_bundles(env, storage, disk, config, bundles)
    }

    /// For a node or a tool. Makes no request.
    pub fn with_bundles(
        env: Env,
        storage: Storage,
        disk: Option<Arc<dyn FileCache>>,
        config: Config,
        bundles: Bundles,
    ) -> Self {
        let migration = Migration { env: env.clone(), storage: storage.with_limiter() };
        bundles.connect_old(Box::new(migration));
        let (purge, dropped) = BlockCachePurge::new();
        let (obsolete_files, queued) = ObsoleteFiles::new(env.clone(), config.delete_grace);
        let resources =
            Arc::new(Resources::new(env, storage, bundles, disk, config, purge, obsolete_files));
        resources
            .bundles
            .connect_memory(resources.memory.budget_bytes, resources.manifests.for_bundles());
        let Resources { env, memory, config, disk, .. } = &*resources;
        let row_caches =
            Arc::new(RowCaches::new(memory.clone(), config.memory_bytes, disk.is_some()));
        let (open_ssts, replicas) = (Arc::<OpenSsts>::default(), Arc::<VersionSets>::default());
        let warmers = Arc::<Warmers>::default();
        let deletions = DeletionQueue::new(env.clone());
        let evict_indexes = index_eviction_loop(env.clone(), memory.clone(), open_ssts.clone());
        let refill = refill_loop(env.clone(), Arc::downgrade(&resources), warmers.clone());
        let prefill =
            prefill_loop(env.clone(), row_caches.clone(), replicas.clone(), config.gets_per_s);
        let turns =
            turn_loop(env.clone(), row_caches.clone(), replicas.clone(), resources.gets.interval());
        let mut tasks = vec![
            env.spawn_on(Pool::Flush, turns),
            env.spawn_on(Pool::Flush, row_eviction_loop(row_caches.clone())),
            env.spawn_on(Pool::Flush, evict_indexes),
            env.spawn_on(Pool::Flush, refill),
            env.spawn_on(Pool::Flush, prefill),
            env.spawn_on(Pool::Flush, purge_loop(memory.clone(), dropped)),
        ];
        tasks.extend(deletions.start(&resources, queued));
        resources.own(tasks);
        let fill_budget = FillBudget::new(env.clone());
        let lanes = Lane::all(&resources, &fill_budget);
        Self { resources, open_ssts, row_caches, replicas, warmers, lanes, fill_budget, deletions }
    }

    /// A new replica of a partition, with nothing loaded. Makes no request.
    pub fn tree(&self, partition: PartitionId) -> Tree {
        let io =
            PartitionIo::new(self.resources.clone(), self.open_ssts.clone(), Paths::new(partition));
        let versions = VersionSet::new(io, &self.row_caches, &self.replicas);
        Tree(TreeInner::new(versions, &self.warmers, self.lanes.clone()))
    }

    /// The partitions that have a manifest, and at least those of these `slots`. Dropped ones keep theirs.
    /// Any writer can make them without end, so it gives only the first at or after `from`.
    pub async fn partitions(
        &self,
        slots: Option<&BTreeSet<u32>>,
        from: Option<ListPosition>,
    ) -> Result<PartitionList, Error> {
        inspect::list_partitions(&self.resources, (None, slots), from).await
    }

    /// As [`Forest::partitions`], of one job or of all.
    pub async fn all_partitions(&self, job: Option<&Name>) -> Result<PartitionList, Error> {
        inspect::list_partitions(&self.resources, (job, None), None).await
    }

    /// The manifest that is in storage, unless the partition never had one.
    pub async fn inspect(&self, partition: PartitionId) -> Result<Option<ManifestSummary>, Error> {
        inspect::summarize_manifest(&self.resources, &Paths::new(partition)).await
    }

    /// Its state by the manifest that was the last in storage at this call, or by a later one that may never count.
    /// It waits for no takeover, and gives `None` if it cannot tell at once.
    pub async fn peek(&self, partition: PartitionId) -> Option<PartitionMeta> {
        inspect::peek(&self.resources, &Paths::new(partition)).await
    }

    /// What a listing says of it. It takes little more memory than the manifest's bytes, but `with_snapshots`.
    pub async fn describe(
        &self,
        partition: PartitionId,
        with_snapshots: bool,
    ) -> Result<StoredPartition, Error> {
        inspect::describe(&self.resources, &Paths::new(partition), with_snapshots).await
    }

    /// The files that the present rows do not need, and that a snapshot or an earlier state does.
    pub async fn kept_files(&self, partition: PartitionId) -> Result<Vec<FileSummary>, Error> {
        inspect::kept_files(&self.resources, &Paths::new(partition)).await
    }

    /// The path of a file that has some of the rows of `stored`, and that is `reported`, marked as corrupt, or
    /// missing from a listing.
    pub async fn find_damaged_file(
        &self,
        partition: PartitionId,
        stored: StoredPartition,
        reported: Vec<String>,
    ) -> Result<Option<String>, Error> {
        inspect::find_damaged_file(&self.resources, Paths::new(partition), stored, reported).await
    }

    /// Lists the partition's files, and reads its manifest.
    pub async fn find_garbage(&self, partition: PartitionId) -> Result<inspect::Garbage, Error> {
        inspect::find_garbage(&self.resources, &Paths::new(partition)).await
    }

    /// The partitions that have had a PUT since the last call which may yet land, and leave an orphan.
    pub fn take_late_puts(&self) -> BTreeSet<PartitionId> {
        self.resources.obsolete_files.take_late_puts()
    }

    /// Reads a whole file and checks it against its manifest. `None` if that does not name it.
    pub async fn check_file(&self, path: &str) -> Result<Option<FileSummary>, Error> {
        inspect::check_file(&self.resources, path).await
    }

    /// For the lookups of one request.
    pub fn read_memory(&self) -> ReadMemory<'_> {
        ReadMemory::new(&self.resources.reads)
    }

    /// Where the CPU time of `job` is counted, if it has had a tree here.
    pub fn cpu_account(&self, job: &str) -> Option<CpuAccount> {
        self.resources.counters.cpu_account(job)
    }

    /// What `job` has used of this node so far.
    pub fn job_totals(&self, job: &Name) -> JobTotals {
        self.resources.counters.job_totals(job)
    }

    /// Whether it has a disk cache.
    pub fn has_disk(&self) -> bool {
        self.resources.disk.is_some()
    }

    /// Whether reads are queueing for the disk cache.
    pub fn disk_is_busy(&self) -> bool {
        self.resources.disk.as_ref().is_some_and(|disk| disk.is_busy())
    }

    /// See [`FileCache::try_read`].
    pub async fn try_disk(&self) -> Option<bool> {
        self.resources.disk.as_ref()?.try_read().await
    }

    /// The node has more reads than it can serve, until the result is dropped. Flushes then give way to other threads.
    pub fn note_overload(&self) -> impl Send + use<> {
        self.resources.overload.add(1)
    }

    /// Memory held by all live [`UnflushedBatch`](crate::UnflushedBatch)es, as a share of what the budget allows
    /// them. May pass 1.
    pub fn unflushed_share(&self) -> f64 {
        self.resources.memory.unflushed_share()
    }

    /// How much all live [`UnflushedBatch`](crate::UnflushedBatch)es may hold, for now.
    pub fn unflushed_room_bytes(&self) -> u64 {
        self.resources.memory.unflushed_room_bytes()
    }

    /// Whether the disk cache is being filled with files that reads miss.
    pub fn is_filling_for_reads(&self) -> bool {
        self.fill_budget.is_wanted_by_reads()
    }

    /// How full the disk cache would be with the files of all trees. 0 if there is none.
    pub fn disk_percent(&self) -> u32 {
        self.resources.disk_percent()
    }

    /// Fits the budget to what the ledger leaves. Call it after each measurement.
    pub fn fit_memory(&self) {
        let Resources { env, memory, gets, refused_at, .. } = &*self.resources;
        let has_refused = refused_at.lock().is_some_and(|at| env.now() - at < WRITERS_FIRST_FOR);
        memory.writers_go_first.store(has_refused && !gets.has_starved_reads(STARVED_FOR), Relaxed);
        memory.fit();
    }

    /// Notes that a segment found no room, and its owner cannot wait. Rows that were used twice stay until their room is wanted,
    /// so they are more than the working set. While reads have GETs to spare, the oldest make way.
    pub fn note_refused_segment(&self) {
        *self.resources.refused_at.lock() = Some(self.resources.env.now());
    }

    /// Counts a flush of `size_bytes` that is to come, unless the node has no disk cache and too few GETs to merge
    /// so small a one.
    pub fn try_count_flush(&self, size_bytes: u64) -> bool {
        let share = size_bytes as f64 / self.unflushed_room_bytes() as f64;
        self.has_disk() || self.resources.gets.try_count_flush(share)
    }

    /// Notes that a read was refused, since too many wait for object storage. They may all be waiting for
    /// the memory to load in, and then the budget of GETs alone does not show it.
    pub fn note_refused_read(&self) {
        self.resources.gets.note_refused_read();
    }

    /// Whether the trees and the ledger could give up `bytes`, with all of its reserve if it `takes_reserve`.
    pub fn can_cede_memory(&self, bytes: u64, takes_reserve: bool) -> bool {
        self.resources.memory.can_cede(bytes, takes_reserve)
    }

    /// What the files of all trees may count for before writes stop.
    pub fn file_list_room_bytes(&self) -> u64 {
        self.resources.file_lists.growth_limit_bytes()
    }

    /// Whether the job's files are so few that they take no room from other jobs.
    pub fn has_few_files(&self, job: &Name) -> bool {
        self.resources.file_lists.is_small(job)
    }

    /// Holds compactions, but not flushes, to this rate. `None` lifts the limit.
    pub fn limit_compactions(&self, bytes_per_s: Option<u64>) {
        self.resources.pacer.limit(bytes_per_s);
    }

    /// For how long there have been dead files that object storage has failed to delete.
    pub fn deletes_failing_for(&self) -> Duration {
        self.deletions.failing_for()
    }

    fn standbys_that_do_not_fit(&self) -> u64 {
        match self.resources.disk.as_ref().is_none_or(|it| it.index().room(Rank::Standby).fits_all)
        {
            true => 0,
            false => {
                self.warmers.all().iter().filter(|it| it.is_incomplete_standby()).count() as u64
            }
        }
    }

    /// Counters and gauges, each name ending in its unit. Runs, rows and stored bytes are those of
    /// every replica, standbys included.
    pub fn metrics(&self) -> Vec<(&'static str, u64)> {
        let resources = &self.resources;
        let versions: Vec<_> =
            self.replicas.all().iter().filter_map(|tree| tree.current()).collect();
        let runs = || versions.iter().flat_map(|version| &version.runs);
        let max_runs = versions.iter().map(|version| version.runs.len()).max().unwrap_or(0);
        let served = versions.iter().filter(|version| version.io.stats.demand.is_served());
        let served_bytes = served.clone().flat_map(|it| &it.runs).map(|run| run.shape.bytes).sum();
        let files = served.flat_map(|version| version.files());
        let (fill_done_bytes, fill_bytes_per_s) = self.fill_budget.progress();
        let gauges = [
            ("max_runs", max_runs as u64),
            ("runs", runs().count() as u64),
            ("rows", runs().map(|run| run.shape.rows).sum()),
            ("stored_bytes", runs().map(|run| run.shape.bytes).sum()),
            ("compaction_debt_bytes", resources.compactions.debt_bytes.value()),
            ("compaction_pace_bytes_per_s", resources.pacer.bytes_per_s()),
            ("running_compactions", resources.compactions.running.value()),
            ("index_filter_bytes", resources.memory.used_bytes(Purpose::IndexFilter)),
            ("evicted_filter_bytes", files.map(|file| file.evicted_filter_bytes()).sum()),
            ("file_list_bytes", resources.file_lists.used_bytes()),
            ("undeleted_files", self.deletions.undeleted_files()),
            ("disk_wanted_bytes", resources.open_file_bytes.value()),
            ("served_bytes", served_bytes),
            ("fill_left_bytes", resources.unfilled_bytes.value()),
            ("fill_done_bytes", fill_done_bytes),
            ("fill_bytes_per_s", fill_bytes_per_s),
            ("standbys_without_disk_cache", self.standbys_that_do_not_fit()),
            ("young_run_bytes", resources.memory.used_bytes(Purpose::YoungRuns)),
            ("unflushed_bytes", resources.memory.used_bytes(Purpose::Unflushed)),
            ("buffer_bytes", resources.memory.used_bytes(Purpose::Buffers)),
            ("read_buffer_bytes", resources.reads.lent_bytes()),
            ("tree_budget_bytes", resources.memory.fitted_bytes()),
            ("cache_bytes", resources.memory.blocks.weight() + self.row_caches.size_bytes()),
            ("row_cache_bytes", self.row_caches.size_bytes()),
        ];
        gauges.into_iter().chain(resources.counters.totals()).collect()
    }
}
