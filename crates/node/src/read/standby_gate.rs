//! Decides whether a standby serves an owner's read, or sends it back to the primary.
//!
//! A standby that is cold or behind refuses reads while the primary is alive: they would take longer
//! here, and use up the node's rate of GETs. It serves an owner that says it is cut off, and one that keeps repeating
//! a read, since a primary may answer probes and no reads.
//!
//! It serves an external reader only while the primary is silent, or while it claims the partition itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tidemark_cluster::Role;
use tidemark_env::{Env, Instant};
use tidemark_protocol::{Reason, Refusal, TaskId, key_hash};
use tidemark_tree::Warmth;

use crate::Config;
use crate::constants::{LATE_PROBE, READ_PROBE_TIMEOUT, SILENT_PRIMARY_TTL};
use crate::membership::Membership;
use crate::registry::Replica;
use crate::standby::{PrimaryProbe, StandbyWaker};

pub(crate) struct StandbyGate {
    env: Env,
    member: Arc<Membership>,
    probe: Arc<PrimaryProbe>,
    waker: Arc<StandbyWaker>,
    own_address: String,
    warmth: Warmth,
    /// When a read last found each primary silent, by its address.
    silent: Mutex<BTreeMap<String, Instant>>,
}

impl StandbyGate {
    pub fn new(
        env: Env,
        config: &Config,
        member: Arc<Membership>,
        probe: Arc<PrimaryProbe>,
        waker: Arc<StandbyWaker>,
    ) -> Self {
        let (own_address, warmth) = (config.cluster.address.clone(), config.tree.warmth);
        Self { env, member, probe, waker, own_address, warmth, silent: Mutex::default() }
    }

    pub(super) async fn admit(
        &self,
        replica: &Replica,
        queries: &[u8],
        is_cut_off: bool,
    ) -> Result<(), Refusal> {
        let (tree, task) = (&replica.tree, &replica.id.task);
        if tree.is_awake() {
            return Ok(());
        }
        // While GETs queue, retries prove nothing: the primary is probably waiting for GETs too.
        let gets_no_answer = replica.cold_reads.lock().note(self.env.now(), key_hash(queries))
            && !tree.storage_gets_are_queued();
        self.waker.note_cold_read(task);
        let role = self.member.role(task);
        if is_cut_off || gets_no_answer || matches!(role, Role::Primary(_)) {
            return Ok(());
        }
        // The owner has seen a newer placement, so this node would probe the wrong primary.
        if role == Role::None && tree.view().is_none() {
            return Err(Refusal::new(Reason::Unavailable, "this node has no replica yet"));
        }
        if self.warmth == Warmth::None {
            let why = "this standby is cold, and the primary may be alive";
            return Err(Refusal::new(Reason::Unavailable, why));
        }
        if tree.has_files() { Ok(()) } else { Box::pin(self.refuse_unless_silent(task)).await }
    }

    /// Gives the outcome of the reader's `check` in storage, if the primary is silent. That takes a GET, so none is
    /// admitted while the owners' misses and the claims queue for theirs. It runs beside a probe that is late.
    pub(super) async fn admit_reader<T>(
        &self,
        replica: &Replica,
        check: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        let task = &replica.id.task;
        if self.member.role(task) == Role::None {
            return None;
        }
        let silence = self.refuse_unless_silent(task).map_err(drop).shared();
        let check = async {
            self.env.timeout(LATE_PROBE, silence.clone()).await.unwrap_or(Ok(()))?;
            if replica.tree.storage_gets_are_queued() { Err(()) } else { check.await.ok_or(()) }
        };
        Some(try_join(silence.clone(), check).await.ok()?.1)
    }

    /// As [`Self::refuse_if_primary_alive`], but caches a silence, so that only the first reads wait.
    async fn refuse_unless_silent(&self, task: &TaskId) -> Result<(), Refusal> {
        let primary = self.member.route(task).primary;
        let is_recent = |found: &Instant| self.env.now() - *found < SILENT_PRIMARY_TTL;
        if !self.silent.lock().get(&primary).is_some_and(is_recent) {
            self.refuse_if_primary_alive(task).await?;
            let mut silent = self.silent.lock();
            silent.retain(|_, found| is_recent(found));
            silent.insert(primary, self.env.now());
        }
        Ok(())
    }

    /// For a replica that is too far behind for a read. Catching up at once would mean a cold read and
    /// a burst of GETs, so the read is refused while the primary is there to answer it.
    pub(super) async fn refuse_if_primary_alive(&self, task: &TaskId) -> Result<(), Refusal> {
        let primary = self.member.route(task).primary;
        let is_other = !primary.is_empty() && primary != self.own_address;
        if is_other && self.probe.is_alive(&primary, task, READ_PROBE_TIMEOUT).await {
            let why = "this replica is behind or cold, and its primary is alive";
            return Err(Refusal::new(Reason::Unavailable, why));
        }
        Ok(())
    }
}
