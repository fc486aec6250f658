//! The public handle of a running node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::join;
use tidemark_cluster::{Role, end_old_cluster};
use tidemark_env::{Env, Spawned};
use tidemark_protocol::wire;
use tidemark_rpc::{Network, Service};
use tidemark_storage::{ProbeError, Storage};
use tidemark_tree::FileCache;

use crate::Config;
use crate::lifecycle_phase::Phase;
use crate::registry::Replica;
use crate::service::{Handlers, Session};
use crate::wiring::Wiring;

/// A store node. Dropping it stops it, as a crash would.
pub struct Node {
    handlers: Arc<Handlers>,
    has_warmed_up: AtomicBool,
    _background: Spawned<()>,
}

impl Node {
    /// Proves that `storage` honours conditional writes, then starts to join the cluster there.
    pub async fn start(
        env: Env,
        storage: Storage,
        disk: Option<Arc<dyn FileCache>>,
        network: Arc<dyn Network>,
        config: Config,
    ) -> Result<Self, ProbeError> {
        env.start_pools();
        let probed = config.cluster.lease_storage(&storage);
        let (writes, reads) = join(probed.probe(), probed.probe_reads()).await;
        writes.and(reads)?;
        end_old_cluster(&env, &probed, &config.cluster).await?;
        let wiring = Wiring::new(env.clone(), storage, disk, network, config);
        let handlers = Arc::new(wiring.handlers());
        Ok(Self {
            handlers,
            has_warmed_up: false.into(),
            _background: env.spawn(wiring.run_background()),
        })
    }

    /// Completes once the node has a lease and is in the placement.
    pub async fn joined(&self) {
        self.handlers.member.joined().await;
    }

    /// Whether it has taken its share of the slots and warmed its standbys, so that a rollout may stop
    /// the next node. Once true it stays so: later moves and failures do not make a node unready.
    pub fn has_warmed_up(&self) -> bool {
        let Handlers { member, registry, .. } = &*self.handlers;
        let is_cold = |replica: &Arc<Replica>| {
            *replica.has_warmed_up.lock() == Some(false)
                && member.role(&replica.id.task) == Role::Standby
        };
        let is_warm = self.has_warmed_up.load(Relaxed)
            || member.has_its_share() && !registry.all().iter().any(is_cold);
        self.has_warmed_up.fetch_or(is_warm, Relaxed) || is_warm
    }

    /// What it would answer to that request.
    pub fn report(&self, request: &wire::Report) -> wire::NodeReport {
        self.handlers.reporter.report(request)
    }

    /// Adds the metrics of the server around the node to its own. Only the first call counts.
    pub fn add_metrics(&self, more: impl Fn() -> Vec<(&'static str, u64)> + Send + Sync + 'static) {
        let _ = self.handlers.metrics.added.set(Box::new(more));
    }

    /// Fits the caches, background work and writers to what the ledger leaves. Call it after each
    /// measurement.
    pub fn fit_memory(&self) {
        self.handlers.forest.fit_memory();
    }

    /// Starts to hand all its partitions over to other nodes.
    pub fn drain(&self) {
        self.handlers.lifecycle.enter(Phase::Draining);
    }

    /// As [`Node::drain`]. But a node that keeps its disk cache only swaps roles with its standbys, and its
    /// slots are reserved for it.
    pub fn drain_to_restart(&self) {
        if self.handlers.lifecycle.is_serving() && self.handlers.forest.has_disk() {
            self.handlers.member.expect_restart();
        }
        self.drain();
    }

    /// Completes once a drain has finished, whoever asked for it.
    pub async fn drained(&self) {
        self.handlers.lifecycle.reached(Phase::Drained).await;
    }
}

impl Service for Node {
    fn session(&self) -> Arc<dyn tidemark_rpc::Session> {
        Arc::new(Session::new(&self.handlers))
    }

    /// It stays ready through an outage of storage, since owners can still read from it.
    fn is_ready(&self) -> bool {
        let Handlers { lifecycle, member, .. } = &*self.handlers;
        lifecycle.is_serving()
            && member.is_admitted()
            && member.trouble() != wire::Trouble::Unreachable
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.handlers.lifecycle.enter(Phase::Stopped);
    }
}
