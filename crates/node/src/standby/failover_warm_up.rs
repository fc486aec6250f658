//! Warms a standby as soon as its primary goes silent, which is seconds before any takeover.
//!
//! An owner's read alone proves little, since owners also hedge to the standby when the primary is
//! merely slow. So such a read only triggers a probe, and the probe decides.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use tidemark_cluster::Role;
use tidemark_env::Env;
use tokio::sync::Notify;

use super::PrimaryProbe;
use crate::constants::{PROBE_INTERVAL, PROBE_TIMEOUT};
use crate::membership::Membership;
use crate::registry::{Registry, Replica};

pub(crate) struct StandbyWaker {
    env: Env,
    member: Arc<Membership>,
    probe: Arc<PrimaryProbe>,
    cold_read: Notify,
}

impl StandbyWaker {
    pub fn new(env: Env, member: Arc<Membership>, probe: Arc<PrimaryProbe>) -> Self {
        Self { env, member, probe, cold_read: Notify::new() }
    }

    /// An owner has read from a replica that is not awake.
    pub fn note_cold_read(&self) {
        self.cold_read.notify_one();
    }

    /// Probes the primaries of the replicas that have had such reads.
    pub async fn wake_loop(&self, registry: &Registry) {
        loop {
            self.cold_read.notified().await;
            let mut by_primary: BTreeMap<String, Vec<Arc<Replica>>> = BTreeMap::new();
            for replica in registry.all() {
                if !replica.tree.is_awake() {
                    let primary = self.member.route(&replica.id.task).primary;
                    by_primary.entry(primary).or_default().push(replica);
                }
            }
            join_all(by_primary.iter().map(|(at, replicas)| self.wake_if_silent(at, replicas)))
                .await;
            drop(by_primary);
            self.env.sleep(PROBE_INTERVAL).await;
        }
    }

    /// Wakes all the `replicas` that follow `primary`, if one of them was read and it does not answer.
    async fn wake_if_silent(&self, primary: &str, replicas: &[Arc<Replica>]) {
        let read = replicas.iter().filter(|replica| replica.cold_reads.lock().take_new());
        let Some(task) = read.fold(None, |_, replica| Some(&replica.id.task)) else { return };
        if primary.is_empty() || self.probe.is_alive(primary, task, PROBE_TIMEOUT).await {
            return;
        }
        tracing::info!(
            primary,
            partitions = replicas.len(),
            "warming the standbys of a silent primary"
        );
        let is_placed_here =
            |replica: &&Arc<Replica>| self.member.role(&replica.id.task) != Role::None;
        replicas.iter().filter(is_placed_here).for_each(|replica| replica.tree.wake());
    }
}
