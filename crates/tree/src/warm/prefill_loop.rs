//! Starts a [`Prefill`] for each replica whose misses have asked for as many GETs as that takes. So
//! prefills at most double a node's GETs, however little they help.
//!
//! By the same rule a run that reads keep missing is read into the block cache, if that has room to
//! spare. Its rows lie by time, which suits ranges that ask for what was written lately.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use futures::{FutureExt, StreamExt, stream};
use tidemark_env::{Env, Pool, Spawned};
use tidemark_limits::{BytePermit, ByteSemaphore};

use crate::constants::{
    BUFFERS_PART, CATCH_UP_FILES_AT_ONCE, PREFILL_CHECK_INTERVAL, UNPACKED_TO_STORED,
};
use crate::manifest::{VersionSet, VersionSets};
use crate::resources::{FillGuard, Purpose};
use crate::row_cache::{Prefill, RowCache, RowCaches, Share, SuperVersion};
use crate::sst::Sst;
use crate::version::Run;

/// Prefills have at most this part of a second's GETs under way. More would take longer
/// each, and so be overtaken by more flushes.
const PREFILL_GETS_PART: u32 = 3;
/// They may have this many on any node.
const MIN_PREFILL_GETS: u32 = 32;
/// A young run that is read whole may displace this part of the cached blocks.
const DISPLACED_BLOCKS_PART: u64 = 4;

/// No run is read whole for fewer misses than this.
const MIN_MISSES_TO_LOAD_RUN: u64 = 4;

/// Bounds the memory of prefills, and their GETs. Each takes the larger of its two shares.
struct Turns {
    semaphore: ByteSemaphore,
    bytes_per_get: u64,
}

impl Turns {
    fn new(budget_bytes: u64, gets_per_s: u32) -> Self {
        let gets = u64::from((gets_per_s / PREFILL_GETS_PART).max(MIN_PREFILL_GETS));
        let bytes_per_get = (budget_bytes / BUFFERS_PART / gets).max(1);
        Self { semaphore: ByteSemaphore::new(gets * bytes_per_get, bytes_per_get), bytes_per_get }
    }

    async fn acquire(&self, (size_bytes, gets): (u64, u64)) -> BytePermit {
        let get_bytes = gets.min(CATCH_UP_FILES_AT_ONCE as u64) * self.bytes_per_get;
        self.semaphore.acquire(size_bytes.max(get_bytes).min(self.semaphore.capacity_bytes())).await
    }
}

pub async fn prefill_loop(
    env: Env,
    caches: Arc<RowCaches>,
    replicas: Arc<VersionSets>,
    gets_per_s: u32,
) {
    let turns = Arc::new(Turns::new(caches.budget_bytes(), gets_per_s));
    let mut run_load = None::<Spawned<()>>;
    loop {
        caches.missed.notified().await;
        run_load.take_if(|load| load.now_or_never().is_some());
        let shares = caches.shares();
        for replica in replicas.all() {
            let Some(version) = replica.current() else { continue };
            let (rows, gets) = (&version.rows, &version.io.resources.gets);
            if let Some(share) = shares.of(rows).filter(|_| rows.may_prefill(env.now()))
                && let Some(plan) = Prefill::plan(&version, share, gets.is_scarce())
                && plan.is_earned(&version)
                && let Some(filling) = rows.warm_up.start_prefilling()
            {
                let turn = (turns.clone(), (plan.buffer_bytes(), plan.gets()));
                let prefill = prefill(Arc::downgrade(&replica), share, turn, filling);
                env.detach(env.spawn_on(Pool::Flush, prefill));
            } else if run_load.is_none()
                && let Some(run) = missed_run(&version)
            {
                run_load = Some(env.spawn_on(Pool::Flush, load_blocks(rows.clone(), run.clone())));
            }
        }
        env.sleep(PREFILL_CHECK_INTERVAL).await;
    }
}

/// The youngest run that has had a miss for each of its files, and fits the free block cache.
fn missed_run(version: &SuperVersion) -> Option<&Arc<Run>> {
    let (resources, rows) = (&version.io.resources, &version.rows);
    if !rows.has_missed_lately() || resources.gets.is_scarce() {
        return None;
    }
    // The youngest run may also displace some old blocks, and the rows that were only written. Those
    // are there for reads of the last flush, which miss all the same.
    let stale_bytes =
        rows.unused_bytes() + resources.memory.blocks.weight() / DISPLACED_BLOCKS_PART;
    let mut stale_bytes = if rows.has_only_gets() { 0 } else { stale_bytes };
    version.runs.iter().rev().find(|run| {
        let misses: u64 = run.files.iter().map(|file| file.misses.load(Relaxed)).sum();
        let room_bytes = resources.memory.spare_block_bytes() + std::mem::take(&mut stale_bytes);
        misses >= (run.files.len() as u64).max(MIN_MISSES_TO_LOAD_RUN)
            && run.shape.bytes * UNPACKED_TO_STORED <= room_bytes
    })
}

async fn load_blocks(rows: Arc<RowCache>, run: Arc<Run>) {
    let spare_bytes = run.files[0].io.resources.memory.spare_block_bytes();
    rows.evict_unused((run.shape.bytes * UNPACKED_TO_STORED).saturating_sub(spare_bytes)).await;
    let load = async |file: Arc<Sst>| {
        let _grant = file.io.resources.buffers.reloads.acquire(file.meta.size_bytes()).await;
        // A file that is corrupt or missing is for the reads that need it to report.
        let _ = file.load_all_blocks().await;
        file.misses.store(0, Relaxed);
    };
    stream::iter(run.files.clone()).for_each_concurrent(CATCH_UP_FILES_AT_ONCE, load).await;
}

/// It plans again once it has its turn, since the tree has probably moved on.
async fn prefill(
    replica: Weak<VersionSet>,
    share: Share,
    (turns, cost): (Arc<Turns>, (u64, u64)),
    _filling: FillGuard,
) {
    let _turn = turns.acquire(cost).await;
    let Some(version) = replica.upgrade().and_then(|replica| replica.current()) else { return };
    let Some(plan) = Prefill::plan(&version, share, true) else { return };
    let resources = &version.io.resources;
    let _buffer = resources.memory.charge(Purpose::Buffers, plan.buffer_bytes());
    // It grows slowly, so measurements find it in time.
    let _filled = resources.memory.filled(plan.buffer_bytes());
    // A file that is corrupt or missing is for the reads that need it to report.
    let is_overtaken = plan.run(&version).await == Ok(false);
    version.rows.note_prefill((!is_overtaken).then(|| resources.env.now()));
}
