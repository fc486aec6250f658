//! States that one stream has pinned, so that a long scan stays at one offset.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::{Instant, Spawned};
use tidemark_protocol::{Name, PartitionId, Reason, Refusal};

use super::source::Source;
use crate::context::Context;

const MAX_VIEWS: usize = 256;
/// Of all streams together.
const MAX_NODE_VIEWS: usize = 1024;
/// A job may have this many times as many views as are left, so it always leaves some for others.
const GREED: usize = 3;
const IDLE_LIMIT: Duration = Duration::from_secs(60);
/// A view older than this gives up the segments that it pins if writers are refused for lack of memory.
const YIELD_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Views(Mutex<BTreeMap<u64, PinnedView>>);

struct PinnedView {
    partition: PartitionId,
    source: Source,
    last_used: Instant,
    _expiry: Spawned<()>,
    _place: Arc<()>,
}

/// Counts each job's views on the node. Each view holds a clone of its job's `Arc`.
#[derive(Default)]
pub(crate) struct Pinned(Mutex<BTreeMap<Name, Arc<()>>>);

impl Pinned {
    pub fn count(&self) -> usize {
        self.0.lock().values().map(|places| Arc::strong_count(places) - 1).sum()
    }

    fn take_place(&self, job: &Name) -> Result<Arc<()>, Refusal> {
        let (left, mut jobs) = (MAX_NODE_VIEWS.saturating_sub(self.count()), self.0.lock());
        jobs.retain(|_, places| Arc::strong_count(places) > 1);
        let places = jobs.entry(job.clone()).or_default();
        if Arc::strong_count(places) > left * GREED {
            let message = format!("job {job} has its share of this node's open scans already");
            return Err(Refusal::new(Reason::Busy, message));
        }
        Ok(places.clone())
    }
}

impl Views {
    pub fn pin(
        self: &Arc<Self>,
        context: &Arc<Context>,
        partition: PartitionId,
        source: Source,
    ) -> Result<u64, Refusal> {
        let mut views = self.0.lock();
        if views.len() >= MAX_VIEWS {
            return Err(Refusal::new(
                Reason::Busy,
                format!("this stream has {MAX_VIEWS} scans open already"),
            ));
        }
        let _place = context.pinned.take_place(&partition.task.job)?;
        // Random, so that a view of a stream that broke cannot be taken for one of its successor.
        let id = context.env.random().max(1);
        let expiry = context.env.spawn(expire(
            context.clone(),
            Arc::downgrade(self),
            id,
            source.holds_batches,
        ));
        let last_used = context.env.now();
        views.insert(id, PinnedView { partition, source, last_used, _expiry: expiry, _place });
        Ok(id)
    }

    pub fn get(&self, id: u64, partition: &PartitionId, now: Instant) -> Result<Source, Refusal> {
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

async fn expire(context: Arc<Context>, views: Weak<Views>, id: u64, holds_batches: bool) {
    let (env, _scan) = (&context.env, context.scans.subscribe());
    let idle = async {
        let deadline = || Some(views.upgrade()?.0.lock().get(&id)?.last_used + IDLE_LIMIT);
        while let Some(deadline) = deadline().filter(|&deadline| deadline > env.now()) {
            env.sleep_until(deadline).await;
        }
    };
    let in_the_way = async {
        env.sleep(YIELD_AFTER).await;
        context.memory_exhausted.notified().await;
    };
    tokio::select! {
        biased;
        () = idle => {}
        () = in_the_way, if holds_batches => {}
    }
    views.upgrade().inspect(|views| views.unpin(id));
}
