//! What the cluster and the node that joins it say to each other.

use tidemark_protocol::TaskId;

/// All that one node has room for, in the units of [`TaskReport::size`].
pub const NODE_ROOM: u64 = 1_000_000;

/// One unbroken spell of holding a task. If the task leaves and comes back, the tenure is another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenure(pub(crate) u64);

/// What the placement asks of this node for one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It ingests the task's segments, while its lease runs.
    Primary(Tenure),
    /// It keeps a copy warm: as the standby, as the target of a move, or as a primary that is releasing.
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
    /// How much of [`NODE_ROOM`] a copy of it needs: of memory or of disk, whichever is more.
    pub size: u64,
    /// Whether its node's GETs are waiting in line at this moment.
    pub gets_wait: bool,
    /// Those of [`Member::followers`](crate::Member::followers) that have caught up with all its
    /// partitions. After a release, that takes their last manifests.
    pub warm_on: Vec<String>,
}

/// The node, as the cluster sees it.
pub trait Tenant: Send + Sync + 'static {
    /// Every task that it has loaded, and holds or is handing over. Asked at each renewal, with no lock held.
    fn report(&self) -> Vec<TaskReport>;
}
