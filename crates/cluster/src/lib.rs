//! Leases and placement, with object storage as the only coordinator.
#![allow(unused_variables)]

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::Env;
use tidemark_protocol::{TaskId, wire};
use tidemark_storage::Storage;
use tokio::sync::watch;

/// How a node takes part in its cluster.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where clients and other nodes reach it.
    pub address: String,
    /// How long each renewal lets it accept segments, and so how long its death goes unanswered.
    pub lease: Duration,
    /// How many slots tasks are hashed into. Only the node that creates the cluster decides.
    pub slots: u32,
}

impl Config {
    /// The defaults, for a node at `address`.
    pub fn new(address: String) -> Self {
        Self { address, lease: Duration::from_secs(4), slots: 4096 }
    }
}

/// One unbroken spell of holding a task. If the task leaves and comes back, the tenure is another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenure(u64);

/// What the placement asks of this node for one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It ingests the task's segments, while its lease runs.
    Holder(Tenure),
    /// It keeps a copy warm: as the standby, as the target of a move, or as a holder that is releasing.
    Standby,
    /// Nothing.
    None,
}

/// What the node knows about a task that it holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TaskReport {
    /// The task.
    pub task: TaskId,
    /// Work done for it since the node started holding it, in units of about one row read or written.
    pub work: u64,
    /// Those of [`Member::followers`] that have caught up with all its partitions.
    pub warm_on: Vec<String>,
}

/// The node, as the cluster sees it.
pub trait Tenant: Send + Sync + 'static {
    /// Every task that it holds and has loaded. Asked at each renewal.
    fn report(&self) -> Vec<TaskReport>;
}

/// This node's membership. It renews the lease, follows the placement, plans when elected, and
/// joins again as a new member if it is revoked. Dropping it stops all that, as a crash would.
pub struct Member;

impl Member {
    /// Starts joining, in the background.
    pub fn join(env: Env, storage: Storage, config: Config, tenant: Arc<dyn Tenant>) -> Self {
        todo!()
    }
    /// Completes once the node has a lease and is in the placement.
    pub async fn joined(&self) {
        todo!()
    }
    /// By the newest placement seen, whether or not the lease runs.
    pub fn role(&self, task: &TaskId) -> Role {
        todo!()
    }
    /// Rule 5: the tenure goes on and the lease runs, by the clock at this moment. On every segment's path.
    pub fn may_write(&self, task: &TaskId, tenure: Tenure) -> bool {
        todo!()
    }
    /// Where the task lives, and a few members.
    pub fn route(&self, task: &TaskId) -> wire::Route {
        todo!()
    }
    /// The addresses that the holder keeps warm: the standby first, then the target of a move.
    pub fn followers(&self, task: &TaskId) -> Vec<String> {
        todo!()
    }
    /// The version of the newest placement seen. Wakes whenever a role or a route may have changed.
    pub fn placement_version(&self) -> watch::Receiver<u64> {
        todo!()
    }
    /// Asks for everything to be moved away, and completes once the node has left. The last node
    /// has nobody to hand over to, and just releases.
    pub async fn drain(&self) {
        todo!()
    }
    /// Everything but `metrics`.
    pub fn status(&self) -> wire::NodeStatus {
        todo!()
    }
}
