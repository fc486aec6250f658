//! Starts a [`Prefill`] for each replica whose misses have asked for as many GETs as that takes. So
//! prefills at most double a node's GETs, however little they help.

use std::sync::{Arc, Weak};

use tidemark_env::{Env, Pool};
use tidemark_limits::ByteSemaphore;

use crate::constants::{BUFFERS_PART, PREFILL_CHECK_INTERVAL, PREFILLS_AT_ONCE};
use crate::manifest::{VersionSet, VersionSets};
use crate::resources::{FillGuard, Purpose};
use crate::row_cache::{Prefill, RowCaches, Share};

pub async fn prefill_loop(env: Env, caches: Arc<RowCaches>, replicas: Arc<VersionSets>) {
    let buffer_bytes = (caches.budget_bytes() / BUFFERS_PART).max(PREFILLS_AT_ONCE);
    let turns = Arc::new(ByteSemaphore::new(buffer_bytes, buffer_bytes / PREFILLS_AT_ONCE));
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
                let turn = (turns.clone(), plan.buffer_bytes());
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
    (turns, size_bytes): (Arc<ByteSemaphore>, u64),
    _filling: FillGuard,
) {
    let _turn = turns.acquire(size_bytes.min(turns.capacity_bytes())).await;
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
