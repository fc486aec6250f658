//! Spreads large reads over all serving threads, so that one task that is behind can have them all.
//!
//! On each thread, all large reads of a job are one group, which queues for its turns. So the job's
//! connections wait for one turn at most, however many of those reads there are, and go on answering
//! small reads and probes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_env::{AccountId, Env, Spawned};

/// The large reads of one thread.
#[derive(Default)]
pub(crate) struct LargeReads {
    running: Arc<AtomicUsize>,
    by_job: Mutex<BTreeMap<AccountId, Weak<JobGroup>>>,
}

/// It ends with its last read.
pub(crate) struct JobGroup {
    /// Tasks spawned through this join the group.
    pub env: Env,
    /// Keeps the group from ending just as another thread gives it a read.
    pub _idle_task: Spawned<()>,
}

/// One read's place on a thread.
pub(crate) struct LargeRead {
    group: Arc<JobGroup>,
    running: Arc<AtomicUsize>,
}

impl LargeReads {
    pub fn running(&self) -> usize {
        self.running.load(Relaxed)
    }

    /// `start` is called unless `job` has a group here.
    pub fn admit(&self, job: AccountId, start: impl FnOnce() -> JobGroup) -> LargeRead {
        let mut by_job = self.by_job.lock();
        let group = by_job.get(&job).and_then(Weak::upgrade).unwrap_or_else(|| {
            let group = Arc::new(start());
            by_job.retain(|_, group| group.strong_count() > 0);
            by_job.insert(job, Arc::downgrade(&group));
            group
        });
        self.running.fetch_add(1, Relaxed);
        LargeRead { group, running: self.running.clone() }
    }
}

impl LargeRead {
    pub fn run(self, read: impl Future<Output = ()> + Send + 'static) {
        self.group.env.clone().detach(async move {
            read.await;
            drop(self);
        });
    }
}

impl Drop for LargeRead {
    fn drop(&mut self) {
        self.running.fetch_sub(1, Relaxed);
    }
}
