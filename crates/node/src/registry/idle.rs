//! Finds the idle tasks, which are not prewarmed when their slot moves.
//!
//! Tasks that share a slot move together, and a slot moves for the sake of its busy ones. To warm
//! and claim the others too would cost requests for state that nobody is reading. So a task that
//! has long been unused, in a slot that is in use, is idle: its new primary loads it on first use.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_env::Env;

use super::{Registry, Replica};
use crate::constants::IDLE_AFTER_FLUSH_AGES;
use crate::lifecycle_phase::Lifecycle;
use crate::membership::Membership;

pub(crate) struct IdleDetector {
    pub env: Env,
    pub member: Arc<Membership>,
    pub lifecycle: Lifecycle,
    pub flush_age: Duration,
}

impl IdleDetector {
    /// Marks each replica as idle or not.
    pub fn review(&self, registry: &Registry) {
        let (now, idle_after) =
            (self.env.now(), self.flush_age.saturating_mul(IDLE_AFTER_FLUSH_AGES));
        // A draining node's caches are about to vanish, so it prewarms everything elsewhere.
        let is_serving = self.lifecycle.is_serving();
        let is_unused = |replica: &Arc<Replica>| now - *replica.last_used.lock() >= idle_after;
        let replicas = registry.all();
        let tasks: Vec<_> = replicas
            .chunk_by(|one, other| one.id.task == other.id.task)
            .map(|task| (task, self.member.slot(&task[0].id.task), task.iter().all(is_unused)))
            .collect();
        let slots_in_use: BTreeSet<_> = tasks.iter().filter(|it| !it.2).map(|it| it.1).collect();
        for (task, slot, is_unused) in tasks {
            let is_idle = is_serving && is_unused && slots_in_use.contains(&slot);
            task.iter().for_each(|replica| replica.idle.store(is_idle, Relaxed));
        }
    }
}
