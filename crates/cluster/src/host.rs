//! The interface to the node that hosts a member: its roles, and its reports on its tasks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::BoxFuture;
use tidemark_protocol::TaskId;
use tidemark_protocol::wire::Probe;
use tidemark_storage::Uploads;

/// One node's whole memory or disk cache, in the units of [`TaskReport::size`].
pub const NODE_CAPACITY: u64 = 1_000_000;

/// One unbroken period as a task's primary. If the task leaves and comes back, a new term begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term(pub(crate) u64);

/// What the placement asks of this node for one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It ingests the task's segments, while its lease runs.
    Primary(Term),
    /// It keeps a replica warm: as the standby, as a move target, or as a primary that is releasing.
    Standby,
    /// Nothing.
    None,
}

/// What the node knows about a task whose primary it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TaskReport {
    /// The task.
    pub task: TaskId,
    /// Work done for it in this term, in units of about one row read or written.
    pub work: u64,
    /// How much of [`NODE_CAPACITY`] a replica of it needs: of memory or of disk, whichever is more.
    pub size: u64,
    /// What a node must download to be warm for it.
    pub stored_bytes: u64,
    /// How much of that this node has yet to download into its disk cache.
    pub unfilled_bytes: u64,
    /// Whether its node's storage GETs are queued at this moment, and have been for more than a burst.
    /// Or that node has no disk, and refuses reads since too many wait for GETs.
    pub storage_gets_queued: bool,
    /// Those of [`Member::followers`](crate::Member::followers) that have caught up with all its
    /// partitions. After a release, that takes their last manifests.
    pub warm_on: Vec<String>,
}

/// Whether the node has memory for more replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Room {
    /// It has refused one, and has had no room since.
    pub is_full: bool,
    /// It is full, but its standbys can give way to more primaries.
    pub has_standbys_to_evict: bool,
    /// Tasks that wait because it cannot load them as their primary.
    pub refused: Vec<TaskId>,
}

/// What came of a probe.
#[derive(Clone, Debug, PartialEq)]
pub enum ProbeOutcome {
    /// The reply of [`Member::answer_probe`](crate::Member::answer_probe).
    Answered(Box<Probe>),
    /// A node of this cluster has refused it, which shows only that it can be reached.
    Refused,
    /// Some node does not accept this one's token.
    Denied,
    /// None has answered in time.
    Unanswered,
}

/// The node, as the cluster sees it.
pub trait Host: Send + Sync + 'static {
    /// The loaded tasks that it is the primary of, or is handing over. It may leave out those for which
    /// `is_wanted` is false. Called at a renewal, with no lock held.
    fn report(&self, is_wanted: &dyn Fn(&TaskId) -> bool) -> Vec<TaskReport>;

    /// Called at each renewal.
    fn room(&self) -> Room {
        Room::default()
    }

    /// Whether it is still downloading the files of tasks that it serves.
    fn is_filling_for_reads(&self) -> bool {
        false
    }

    /// Whether it could do much more work, so that no task would gain by moving off it.
    fn has_headroom(&self) -> bool {
        false
    }

    /// How many segments it has refused so far, because its flushes or compactions were behind.
    fn refused_segments(&self) -> u64 {
        0
    }

    /// Its backlog: how many files it has yet to load, to warm its replicas. A node that drains waits
    /// for as long as that shrinks on its targets.
    fn pending_loads(&self) -> u64;

    /// Called a few times a second.
    fn uploads(&self) -> Uploads {
        Uploads::default()
    }

    /// The paths and ranges of some reads of files or manifests that have failed since the last call.
    fn take_failed_reads(&self) -> BTreeMap<String, Range<u64>> {
        BTreeMap::new()
    }

    /// Sends `probe` to the member of `cluster` at `address`, the way that a client's read would go.
    fn probe<'a>(
        &'a self,
        cluster: u64,
        address: &'a str,
        probe: Probe,
        timeout: Duration,
    ) -> BoxFuture<'a, ProbeOutcome>;
}
