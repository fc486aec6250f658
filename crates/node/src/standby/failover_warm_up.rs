//! Warms a standby as soon as its primary goes silent, which is seconds before any takeover.
//!
//! An owner's read alone proves little, since owners also hedge to the standby when the primary is
//! merely slow. So such a read only triggers a probe, and the probe decides.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_cluster::Role;
use tidemark_env::Env;
use tidemark_protocol::TaskId;
use tokio::sync::Notify;

use super::PrimaryProbe;
use crate::constants::{PROBE_INTERVAL, PROBE_TIMEOUT};
use crate::membership::Membership;
use crate::registry::Registry;

pub(crate) struct StandbyWaker {
    env: Env,
    member: Arc<Membership>,
    probe: Arc<PrimaryProbe>,
    /// A task of each slot that has had such a read since the last probes.
    read: Mutex<BTreeMap<Option<u32>, TaskId>>,
    cold_read: Notify,
}

impl StandbyWaker {
    pub fn new(env: Env, member: Arc<Membership>, probe: Arc<PrimaryProbe>) -> Self {
        Self { env, member, probe, read: Mutex::default(), cold_read: Notify::new() }
    }

    /// An owner has read from a replica that is not awake.
    pub fn note_cold_read(&self, task: &TaskId) {
        let slot = self.member.slot(task);
        self.read.lock().entry(slot).or_insert_with(|| task.clone());
        self.cold_read.notify_one();
    }

    /// Probes the primaries of the replicas that have had such reads.
    pub async fn wake_loop(&self, registry: &Registry) {
        loop {
            self.cold_read.notified().await;
            let read = std::mem::take(&mut *self.read.lock()).into_values();
            let by_primary =
                BTreeMap::from_iter(read.map(|task| (self.member.route(&task).primary, task)));
            join_all(by_primary.iter().map(|(at, task)| self.wake_if_silent(at, task, registry)))
                .await;
            self.env.sleep(PROBE_INTERVAL).await;
        }
    }

    /// Wakes all the replicas that follow `primary`, if it does not answer for `task`.
    async fn wake_if_silent(&self, primary: &str, task: &TaskId, registry: &Registry) {
        if primary.is_empty() || self.probe.is_alive(primary, task, PROBE_TIMEOUT).await {
            return;
        }
        let (member, mut slots, mut replicas) = (&self.member, BTreeMap::new(), registry.all());
        replicas.retain(|replica| {
            let task = &replica.id.task;
            let follows =
                || member.role(task) != Role::None && member.route(task).primary == primary;
            *slots.entry(member.slot(task)).or_insert_with(follows) && !replica.tree.is_awake()
        });
        if !replicas.is_empty() {
            tracing::info!(
                primary,
                partitions = replicas.len(),
                "warming the standbys of a silent primary"
            );
        }
        replicas.iter().for_each(|replica| replica.tree.wake());
    }
}
