//! Bounds the memory of manifests that are on their way in. One grows with its partition, and nobody
//! knows its size before its GET is answered.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidemark_env::Env;
use tidemark_limits::FairQueue;
use tidemark_protocol::Name;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{Charge, MemoryBudget};
use crate::constants::{
    CHECKED_MANIFEST_GETS, FIRST_MANIFEST_GETS, MANIFEST_GETS_PART, MANIFEST_ROOM_WAIT,
    MANIFEST_SIZE_DECAY_PART, MANIFEST_TURN_WAIT, MODEST_MANIFEST_BYTES, SUMMARY_MANIFEST_GETS,
};
use crate::error::Error;

pub struct ManifestLimiter {
    env: Env,
    memory: Arc<MemoryBudget>,
    /// For trees that have no manifest yet, or a much smaller one.
    pub first_loads: ManifestGets,
    /// For callers that load no tree. They share no GET, and may all ask for the largest.
    pub summaries: ManifestGets,
    /// For the node's own checks of what a manifest names.
    pub checks: ManifestGets,
}

/// A limit on concurrent GETs, at which jobs take turns. Each counts as several while large manifests come.
pub struct ManifestGets {
    env: Env,
    permits: Semaphore,
    permit_count: u64,
    /// The size that one permit stands for.
    permit_bytes: u64,
    /// About the largest of the last few.
    expected_bytes: AtomicU64,
    jobs: FairQueue<Name>,
}

impl ManifestLimiter {
    pub fn new(env: &Env, memory: &Arc<MemoryBudget>) -> Self {
        let gets = |(bytes_for_each, least): (u64, u64)| {
            let permit_count = (memory.budget_bytes / bytes_for_each).max(least);
            ManifestGets {
                env: env.clone(),
                permits: Semaphore::new(permit_count as usize),
                permit_count,
                permit_bytes: bytes_for_each / MANIFEST_GETS_PART,
                expected_bytes: AtomicU64::default(),
                jobs: FairQueue::default(),
            }
        };
        let (first_loads, summaries) = (gets(FIRST_MANIFEST_GETS), gets(SUMMARY_MANIFEST_GETS));
        let checks = gets(CHECKED_MANIFEST_GETS);
        Self { env: env.clone(), memory: memory.clone(), first_loads, summaries, checks }
    }

    /// Memory to decode a manifest or to open its files, which the caches may have to give up first.
    /// The ledger learns by measuring what stays once this is dropped.
    pub async fn charge(&self, bytes: u64, takes_reserve: bool) -> Result<Charge, Error> {
        let charge =
            self.memory.charge_buffers_from_caches(self.charged_bytes(bytes), takes_reserve);
        self.env.timeout(MANIFEST_ROOM_WAIT, charge).await.ok().flatten().ok_or(Error::NoRoom)
    }

    fn charged_bytes(&self, bytes: u64) -> u64 {
        let most_bytes = self.memory.budget_bytes / 2;
        if bytes <= MODEST_MANIFEST_BYTES { bytes.min(most_bytes) } else { bytes }
    }
}

impl ManifestGets {
    /// Waits for a turn at a manifest of the expected size, or of `known_bytes` if that is more. Gives the
    /// size that the turn covers, which is less if the whole limit is.
    pub async fn turn(
        &self,
        job: &Name,
        known_bytes: u64,
    ) -> Result<(SemaphorePermit<'_>, u64), Error> {
        let turn = async {
            let _front = self.jobs.enter(job).await;
            let size_bytes = self.expected_bytes.load(Relaxed).max(known_bytes);
            let count = size_bytes.div_ceil(self.permit_bytes).clamp(1, self.permit_count);
            let permit = self.permits.acquire_many(count as u32).await.expect("it is never closed");
            (permit, count * self.permit_bytes)
        };
        let busy = |_| Error::Unavailable("too many manifests are being read".into());
        Box::pin(self.env.timeout(MANIFEST_TURN_WAIT, turn)).await.map_err(busy)
    }

    /// Call it at the end of each turn.
    pub fn note_size(&self, size_bytes: u64) {
        let next = |last: u64| Some(size_bytes.max(last - last / MANIFEST_SIZE_DECAY_PART));
        let _ = self.expected_bytes.fetch_update(Relaxed, Relaxed, next);
    }
}
