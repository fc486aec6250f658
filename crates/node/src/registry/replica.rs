//! A node's replica of one partition.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_cluster::{Member, Role};
use tidemark_env::{Env, Instant};
use tidemark_protocol::{PartitionId, wire};
use tidemark_tree::Tree;

use super::health::HealthTracker;
use super::unreachable_primary::ColdReads;
use crate::counters::Counter;
use crate::primary::PrimaryPartition;

pub(crate) struct Replica {
    pub id: PartitionId,
    pub tree: Tree,
    /// Rows read and written, for the planner.
    pub work: Counter,
    /// It is in the registry's list of those that have worked since the last sample.
    pub(super) has_worked: AtomicBool,
    pub health: Arc<HealthTracker>,
    pub cold_reads: Mutex<ColdReads>,
    /// As a follower, whether it has ever been warm. `None` until a primary calls it.
    pub has_warmed_up: Mutex<Option<bool>>,
    /// When a segment last found no room.
    pub last_refused: Mutex<Option<Instant>>,
    /// Set by each request, and cleared by [`Replica::take_used`].
    used: AtomicBool,
    /// When `used` was last found set.
    pub(super) last_used: Mutex<Instant>,
    /// As of the idle detector's last review.
    pub(super) idle: AtomicBool,
    /// Weak, since a primary is kept alive by its own task.
    pub(super) primary: Mutex<Weak<PrimaryPartition>>,
    pub(super) claiming: tokio::sync::Mutex<()>,
    /// Whether its last claim has ended in an error.
    pub(super) has_failed_claim: AtomicBool,
}

impl Replica {
    pub(super) fn new(id: PartitionId, tree: Tree) -> Self {
        let (work, has_worked, health, cold_reads, has_warmed_up) = Default::default();
        let (used, last_used, idle, primary, claiming) = Default::default();
        Self {
            id,
            tree,
            work,
            has_worked,
            health,
            cold_reads,
            has_warmed_up,
            last_refused: Mutex::default(),
            used,
            last_used,
            idle,
            primary,
            claiming,
            has_failed_claim: AtomicBool::default(),
        }
    }

    pub fn note_use(&self) {
        self.used.store(true, Relaxed);
    }

    /// Whether a request has named it since the last call.
    pub fn take_used(&self, now: Instant) -> bool {
        let used = self.used.swap(false, Relaxed);
        if used {
            *self.last_used.lock() = now;
        }
        used
    }

    /// How long no request has named it.
    pub fn unused_for(&self, now: Instant) -> Duration {
        if self.used.load(Relaxed) { Duration::ZERO } else { now - *self.last_used.lock() }
    }

    pub fn is_idle(&self) -> bool {
        self.idle.load(Relaxed) && !self.used.load(Relaxed)
    }

    pub fn primary(&self) -> Option<Arc<PrimaryPartition>> {
        self.last_primary().filter(|primary| !primary.state().ended)
    }

    /// Whether the placement has made it a primary, and it is to be claimed without waiting for its owner.
    pub fn is_due_for_claim(&self, member: &Member) -> bool {
        matches!(member.role(&self.id.task), Role::Primary(_))
            && self.primary().is_none()
            && !self.is_idle()
            && self.tree.view().is_some()
    }

    /// The partition's health, if this is its primary.
    pub fn report(&self, env: &Env, member: &Member) -> Option<wire::PartitionReport> {
        self.health.report(env, member, &*self.primary()?)
    }

    /// Even one whose term has ended, and that may still be handing over.
    pub(super) fn last_primary(&self) -> Option<Arc<PrimaryPartition>> {
        self.primary.lock().upgrade()
    }
}
