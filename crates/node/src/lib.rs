//! The Tidemark service: ingest, reads and standbys.
#![allow(unused_variables)]

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::Env;
use tidemark_rpc::{Network, Service, Session};
use tidemark_storage::{ProbeError, Storage};
use tidemark_tree::FileCache;

/// How a node behaves.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its lease and address.
    pub cluster: tidemark_cluster::Config,
    /// Its trees and their memory.
    pub tree: tidemark_tree::Config,
    /// A partition is flushed once this much is unflushed.
    pub flush_bytes: u64,
    /// A partition is flushed, at the latest, once a segment has been unflushed for this long.
    pub flush_age: Duration,
    /// How long the floor waits for the standby before it follows the durable offset.
    pub standby_patience: Duration,
}

impl Config {
    /// The defaults, for a node at `address`.
    pub fn new(address: String) -> Self {
        Self {
            cluster: tidemark_cluster::Config::new(address),
            tree: tidemark_tree::Config::default(),
            flush_bytes: 16 << 20,
            flush_age: Duration::from_secs(60),
            standby_patience: Duration::from_secs(2),
        }
    }
}

/// A store node. Dropping it stops it, as a crash would.
pub struct Node;

impl Node {
    /// Proves that `storage` honours conditional writes, then starts to join the cluster there.
    pub async fn start(
        env: Env,
        storage: Storage,
        disk: Option<Arc<dyn FileCache>>,
        network: Arc<dyn Network>,
        config: Config,
    ) -> Result<Self, ProbeError> {
        todo!()
    }
    /// Completes once the node has a lease and is in the placement.
    pub async fn joined(&self) {
        todo!()
    }
    /// Starts to hand over all that the node holds.
    pub fn drain(&self) {
        todo!()
    }
    /// Completes once a drain has finished, whoever asked for it.
    pub async fn drained(&self) {
        todo!()
    }
}

impl Service for Node {
    fn session(&self) -> Arc<dyn Session> {
        todo!()
    }
}
