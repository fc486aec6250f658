//! Views that a stream has pinned, so that a long scan stays at one offset.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_env::{Env, Instant, Spawned};
use tidemark_protocol::{Name, PartitionId, Reason, Refusal};
use tokio::sync::{Notify, watch};

use super::source::Source;
use crate::constants::{
    MAX_VIEWS, MAX_VIEWS_PER_STREAM, OLD_FILES_INTERVAL, VIEW_EVICTABLE_AFTER, VIEW_FAIR_SHARE,
    VIEW_IDLE_TIMEOUT,
};
use crate::primary::MemoryPressure;

/// One stream's pinned views, by their ids.
#[derive(Default)]
pub(crate) struct StreamViews(Mutex<BTreeMap<u64, PinnedView>>);

struct PinnedView {
    partition: PartitionId,
    source: Source,
    last_used: Instant,
    _expiry: Spawned<()>,
    _permit: Arc<()>,
}

/// The node's limits on pinned views: how many each job may have, and for how long.
pub(crate) struct ViewQuota {
    env: Env,
    pressure: Arc<MemoryPressure>,
    no_room_to_commit: Arc<Notify>,
    /// Each view holds a clone of its job's `Arc`, so the reference count is the number of views.
    by_job: Mutex<BTreeMap<Name, Arc<()>>>,
    /// Each view's expiry task holds a receiver.
    open: watch::Sender<()>,
}

impl ViewQuota {
    pub fn new(env: Env, pressure: Arc<MemoryPressure>, no_room_to_commit: Arc<Notify>) -> Self {
        let (by_job, open) = Default::default();
        Self { env, pressure, no_room_to_commit, by_job, open }
    }

    pub fn count(&self) -> usize {
        self.by_job.lock().values().map(|permit| Arc::strong_count(permit) - 1).sum()
    }

    /// Completes once no view is pinned.
    pub async fn all_unpinned(&self) {
        self.open.closed().await;
    }

    fn acquire(&self, job: &Name) -> Result<Arc<()>, Refusal> {
        let (free, mut jobs) = (MAX_VIEWS.saturating_sub(self.count()), self.by_job.lock());
        jobs.retain(|_, permit| Arc::strong_count(permit) > 1);
        let permit = jobs.entry(job.clone()).or_default();
        if Arc::strong_count(permit) as u64 > VIEW_FAIR_SHARE.limit(free as u64) {
            let message = format!("job {job} has its share of this node's open scans already");
            return Err(Refusal::new(Reason::Busy, message));
        }
        Ok(permit.clone())
    }

    /// Unpins the view once it is idle, or old and in the way of writers.
    async fn expire(self: Arc<Self>, views: Weak<StreamViews>, id: u64, holds_batches: bool) {
        let (env, _open) = (&self.env, self.open.subscribe());
        let idle = async {
            let deadline =
                || Some(views.upgrade()?.0.lock().get(&id)?.last_used + VIEW_IDLE_TIMEOUT);
            while let Some(deadline) = deadline().filter(|&deadline| deadline > env.now()) {
                env.sleep_until(deadline).await;
            }
        };
        let blocks_writers = async {
            env.sleep(VIEW_EVICTABLE_AFTER).await;
            self.pressure.exhausted.notified().await;
        };
        let blocks_commits = async {
            let keeps_old_files =
                || Some(views.upgrade()?.0.lock().get(&id)?.source.view.keeps_old_files());
            env.sleep(VIEW_EVICTABLE_AFTER).await;
            self.no_room_to_commit.notified().await;
            while keeps_old_files() == Some(false) {
                env.sleep(OLD_FILES_INTERVAL).await;
                self.no_room_to_commit.notified().await;
            }
        };
        tokio::select! {
            biased;
            () = idle => {}
            () = blocks_writers, if holds_batches => {}
            () = blocks_commits => {}
        }
        views.upgrade().inspect(|views| views.unpin(id));
    }
}

impl StreamViews {
    pub(super) fn pin(
        self: &Arc<Self>,
        quota: &Arc<ViewQuota>,
        partition: PartitionId,
        source: Source,
    ) -> Result<u64, Refusal> {
        let (env, mut views) = (&quota.env, self.0.lock());
        if views.len() >= MAX_VIEWS_PER_STREAM {
            let message = format!("this stream has {MAX_VIEWS_PER_STREAM} scans open already");
            return Err(Refusal::new(Reason::Busy, message));
        }
        let _permit = quota.acquire(&partition.task.job)?;
        // Random, so that an id from a broken stream does not match a view of the next stream.
        let id = env.random().max(1);
        let _expiry =
            env.spawn(quota.clone().expire(Arc::downgrade(self), id, source.holds_batches));
        views.insert(id, PinnedView { partition, source, last_used: env.now(), _expiry, _permit });
        Ok(id)
    }

    pub(super) fn get(
        &self,
        id: u64,
        partition: &PartitionId,
        now: Instant,
    ) -> Result<Source, Refusal> {
        let mut views = self.0.lock();
        let view = views.get_mut(&id).filter(|view| view.partition == *partition);
        let view = view.ok_or_else(|| {
            Refusal::new(Reason::ViewLost, "the view has expired, or is another stream's")
        })?;
        view.last_used = now;
        Ok(view.source.clone())
    }

    pub fn unpin(&self, id: u64) {
        let view = self.0.lock().remove(&id);
        drop(view);
    }
}
