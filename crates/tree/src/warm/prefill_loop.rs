//! Starts a [`Prefill`] for each replica whose misses have asked for as many GETs as that takes. So
//! prefills at most double a node's GETs, however little they help.

use std::sync::{Arc, Weak};

use tidemark_env::{Env, Pool};
use tidemark_limits::{BytePermit, ByteSemaphore};

use crate::constants::{BUFFERS_PART, CATCH_UP_FILES_AT_ONCE, PREFILL_CHECK_INTERVAL};
use crate::manifest::{VersionSet, VersionSets};
use crate::resources::{FillGuard, Purpose};
use crate::row_cache::{Prefill, RowCaches, Share};

/// Prefills have at most this part of a second's GETs under way. More would take longer
/// each, and so be overtaken by more flushes.
const PREFILL_GETS_PART: u32 = 3;
/// They may have this many on any node.
const MIN_PREFILL_GETS: u32 = 32;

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
    loop {
        caches.missed.notified().await;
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
            }
        }
        env.sleep(PREFILL_CHECK_INTERVAL).await;
    }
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
