//! What all parts of one node share.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidemark_cluster::Member;
use tidemark_env::Env;
use tidemark_protocol::wire::{reply, request};
use tidemark_protocol::{Reason, Refusal, TaskId};
use tidemark_rpc::{CallError, Lane, Peers};
use tidemark_storage::MeteredBucket;
use tidemark_tree::Forest;
use tokio::sync::{Notify, Semaphore, watch};

use crate::Config;
use crate::partition::Partitions;
use crate::read::{Pinned, StandIn, WaitingRoom};
use crate::report::{Counters, Damage, History};

type Metrics = dyn Fn() -> Vec<(&'static str, u64)> + Send + Sync;

pub(crate) struct Context {
    pub env: Env,
    pub config: Config,
    pub forest: Forest,
    pub member: Member,
    pub peers: Peers,
    pub partitions: Arc<Partitions>,
    pub waiting: WaitingRoom,
    /// A permit for each lookup that may be shared out among threads.
    pub spreading: Semaphore,
    pub pinned: Pinned,
    /// A permit for each partition whose files may be under a check.
    pub verifying: Semaphore,
    /// For listings of the bucket, which no budget of GETs holds back.
    pub listing: tokio::sync::Mutex<()>,
    /// For reports, which are made on the threads that flush and must not crowd them.
    pub reporting: tokio::sync::Mutex<()>,
    pub counters: Counters,
    pub more_metrics: OnceLock<Box<Metrics>>,
    pub meter: Arc<MeteredBucket>,
    pub history: History,
    pub damage: Damage,
    /// Unflushed segments are filling their share of memory.
    pub memory_wanted: Notify,
    /// They have filled it, and a segment was refused.
    pub memory_exhausted: Notify,
    pub stand_in: StandIn,
    /// Each pinned view holds a receiver, so a drain can wait for the last to go.
    pub scans: watch::Sender<()>,
    pub life: watch::Sender<Life>,
}

/// A node goes through these in order, though it may skip some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Life {
    #[default]
    Serving,
    Draining,
    Drained,
    Stopped,
}

impl Context {
    pub fn enter(&self, life: Life) {
        self.life.send_modify(|present| *present = life.max(*present));
    }

    pub async fn reached(&self, life: Life) {
        let _ = self.life.subscribe().wait_for(|present| *present >= life).await;
    }

    pub fn placement_version(&self) -> u64 {
        *self.member.placement_version().borrow()
    }

    /// Calls another member. Whatever else listens at its address refuses the request.
    pub async fn call_member(
        &self,
        address: &str,
        lane: Lane,
        body: request::Body,
        limit: Duration,
    ) -> Result<reply::Body, CallError> {
        self.peers.call_member(self.member.cluster().get(), address, lane, body, limit).await
    }

    pub fn not_primary(&self, task: &TaskId) -> Refusal {
        let message = format!("this node does not hold task {task}, or its lease has lapsed");
        Refusal {
            route: Some(self.member.route(task).into()),
            ..Refusal::new(Reason::NotPrimary, message)
        }
    }

    /// Gives `work` until `limit`. Only object storage can keep a request waiting for that long.
    pub async fn within<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let late = |_| {
            Err(Refusal::new(
                Reason::Unavailable,
                format!("object storage has not answered in {limit:.0?}"),
            ))
        };
        self.env.timeout(limit, work).await.unwrap_or_else(late)
    }
}

/// Says a tree's error in the protocol's words. [`Context::refuse`] also tells operators of damage.
pub(crate) fn refusal(error: tidemark_tree::Error) -> Refusal {
    use tidemark_tree::Error;
    let reason = match error {
        Error::Unavailable(_) | Error::Outdated => Reason::Unavailable,
        Error::NoRoom => Reason::Busy,
        Error::Corrupt { .. } => Reason::Corrupt,
        Error::Superseded => Reason::NotPrimary,
    };
    Refusal::new(reason, error.to_string())
}
