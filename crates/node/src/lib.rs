//! The Tidemark service: ingest, reads and standbys. It joins the tree and the cluster.
//!
//! A request enters at `session`, which finds the node's copy of its `partition`.
//!
//! - `holding`: a segment's way, from its arrival to object storage and the standby.
//! - `read`: a read's way, on a primary or any other copy.
//! - `report`: what operators are told.
//! - `upkeep`: what a node does without being asked.
//! - `orphans`: the search for files that a node left behind when it stopped.

mod config;
mod context;
mod orphans;
mod partition;
mod primary;
mod read;
mod report;
mod session;
mod upkeep;

use std::sync::Arc;

use tidemark_cluster::Member;
use tidemark_env::{Env, Spawned};
use tidemark_protocol::wire;
use tidemark_rpc::{Network, Peers, Service, Session};
use tidemark_storage::{ProbeError, Storage};
use tidemark_tree::{FileCache, Forest};
use tokio::sync::Semaphore;

pub use crate::config::Config;
use crate::context::{Context, Life};
use crate::partition::Partitions;
use crate::read::{MAX_SPREAD_QUERIES, WaitingRoom};
use crate::report::History;

const MAX_VERIFIES: usize = 64;

/// A store node. Dropping it stops it, as a crash would.
pub struct Node {
    context: Arc<Context>,
    _upkeep: Spawned<()>,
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
        storage.probe().await?;
        let (storage, meter) = storage.metered(tidemark_tree::job_of);
        let partitions = Arc::new(Partitions::new(&config));
        let context = Arc::new(Context {
            forest: Forest::new(env.clone(), storage.clone(), disk, config.tree.clone()),
            member: Member::join(env.clone(), storage, config.cluster.clone(), partitions.clone()),
            peers: Peers::new(env.clone(), network),
            partitions,
            waiting: WaitingRoom::new(config.tree.memory_bytes),
            spreading: Semaphore::new(MAX_SPREAD_QUERIES),
            pinned: Default::default(),
            verifying: Semaphore::new(MAX_VERIFIES),
            listing: Default::default(),
            reporting: Default::default(),
            counters: Default::default(),
            more_metrics: Default::default(),
            meter,
            history: History::new(&env),
            damage: Default::default(),
            memory_wanted: Default::default(),
            memory_exhausted: Default::default(),
            stand_in: Default::default(),
            scans: Default::default(),
            life: Default::default(),
            env,
            config,
        });
        Ok(Self { _upkeep: context.env.spawn(upkeep::run(context.clone())), context })
    }

    /// Completes once the node has a lease and is in the placement.
    pub async fn joined(&self) {
        self.context.member.joined().await;
    }

    /// How it stands, as it would answer that request.
    pub fn report(&self, request: &wire::Report) -> wire::NodeReport {
        self.context.report(request)
    }

    /// Adds the metrics of what serves the node to its own. Only the first call counts.
    pub fn add_metrics(&self, more: impl Fn() -> Vec<(&'static str, u64)> + Send + Sync + 'static) {
        let _ = self.context.more_metrics.set(Box::new(more));
    }

    /// Has the caches, and then the writers, make room so that the process takes `aim_bytes`.
    pub fn fit_memory(&self, resident_bytes: u64, aim_bytes: u64) {
        self.context.forest.fit_memory(resident_bytes, aim_bytes);
    }

    /// Starts to hand over all that the node holds.
    pub fn drain(&self) {
        self.context.enter(Life::Draining);
    }

    /// Completes once a drain has finished, whoever asked for it.
    pub async fn drained(&self) {
        self.context.reached(Life::Drained).await;
    }
}

impl Service for Node {
    fn session(&self) -> Arc<dyn Session> {
        Arc::new(session::Session::new(&self.context))
    }

    /// It stays ready through an outage of storage, since owners can still read from it.
    fn is_ready(&self) -> bool {
        *self.context.life.borrow() == Life::Serving && self.context.member.is_admitted()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.context.enter(Life::Stopped);
    }
}
