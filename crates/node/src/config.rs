//! The settings that an operator chooses for a node.

use std::time::Duration;

/// How a node behaves.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its lease and address.
    pub cluster: tidemark_cluster::Config,
    /// Its trees and their memory.
    pub tree: tidemark_tree::Config,
    /// The bound on its resident size, which the trees' ledger keeps. The node only reports it.
    pub memory_bytes: u64,
    /// The most replicas that it keeps. Each job's first few do not count, up to an eighth as many.
    pub max_replicas: usize,
    /// The size of its disk cache, for the planner.
    pub disk_bytes: Option<u64>,
    /// A partition is flushed once this much is unflushed.
    pub flush_bytes: u64,
    /// A partition is flushed, at the latest, once a segment has been unflushed for this long.
    pub flush_age: Duration,
    /// How long the floor waits for the standby before it follows the durable offset.
    pub standby_timeout: Duration,
    /// The URL of its status page, if it has one. The node only includes it in its reports.
    pub page: String,
}

impl Config {
    /// The defaults, for a node at `address`.
    pub fn new(address: String) -> Self {
        Self {
            cluster: tidemark_cluster::Config::new(address),
            tree: tidemark_tree::Config::default(),
            memory_bytes: 1 << 30,
            max_replicas: usize::MAX,
            disk_bytes: None,
            flush_bytes: 16 << 20,
            flush_age: Duration::from_secs(60),
            standby_timeout: Duration::from_secs(2),
            page: String::new(),
        }
    }
}
