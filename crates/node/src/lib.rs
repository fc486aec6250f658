//! The Tidemark service: ingest, reads and standbys. It joins the tree and the cluster.
//!
//! A request enters at `session`. A segment goes on to its partition's `holding`, is judged by the
//! `ledger`, and leaves for the tree through `flush`; `followers` then tells the standby. A read
//! goes through `read`. For operators, a `report` joins each partition's `vitals` to the `history`.

mod blanks;
mod catalog;
mod context;
mod dormancy;
mod floor;
mod flush;
mod followers;
mod history;
mod holding;
mod ingest;
mod ledger;
mod opening;
mod partition;
mod partitions;
mod read;
mod report;
mod session;
mod stand_in;
mod upkeep;
mod views;
mod vitals;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use tidemark_cluster::Member;
use tidemark_env::{Env, Spawned};
use tidemark_protocol::wire;
use tidemark_rpc::{Network, Peers, Service, Session};
use tidemark_storage::{ProbeError, Storage};
use tidemark_tree::{FileCache, Forest};

use crate::context::{Context, Life};
use crate::history::History;
use crate::partitions::Partitions;
use crate::waiting::WaitingRoom;

/// How a node behaves.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its lease and address.
    pub cluster: tidemark_cluster::Config,
    /// Its trees and their memory.
    pub tree: tidemark_tree::Config,
    /// The size of its disk cache, for the planner.
    pub disk_bytes: Option<u64>,
    /// A partition is flushed once this much is unflushed.
    pub flush_bytes: u64,
    /// A partition is flushed, at the latest, once a segment has been unflushed for this long.
    pub flush_age: Duration,
    /// How long the floor waits for the standby before it follows the durable offset.
    pub standby_patience: Duration,
    /// The URL of its status page, if it has one. It only passes this on.
    pub page: String,
}

impl Config {
    /// The defaults, for a node at `address`.
    pub fn new(address: String) -> Self {
        Self {
            cluster: tidemark_cluster::Config::new(address),
            tree: tidemark_tree::Config::default(),
            disk_bytes: None,
            flush_bytes: 16 << 20,
            flush_age: Duration::from_secs(60),
            standby_patience: Duration::from_secs(2),
            page: String::new(),
        }
    }
}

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
            spreading: tokio::sync::Semaphore::new(read::MAX_SPREAD_QUERIES),
            pinned: Default::default(),
            listing: Default::default(),
            reporting: Default::default(),
            counters: Default::default(),
            more_metrics: Default::default(),
            meter,
            history: History::new(&env),
            damage: Default::default(),
            memory_wanted: Default::default(),
            memory_exhausted: Default::default(),
            cold_read: Default::default(),
            silent_holders: Default::default(),
            slow_holders: Default::default(),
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
        *self.context.life.borrow() == Life::Serving && self.context.member.is_seated()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.context.enter(Life::Stopped);
    }
}
