//! What all parts of one node share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_cluster::Member;
use tidemark_env::{Env, Instant};
use tidemark_protocol::{Reason, Refusal, TaskId, wire};
use tidemark_rpc::Peers;
use tidemark_storage::Meter;
use tidemark_tree::Forest;
use tokio::sync::{Notify, Semaphore, watch};

use crate::Config;
use crate::history::History;
use crate::partitions::Partitions;
use crate::report::Damage;
use crate::views::Pinned;
use crate::waiting::WaitingRoom;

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
    /// For listings of the bucket, which no budget of GETs holds back.
    pub listing: tokio::sync::Mutex<()>,
    /// For reports, which are made on the threads that flush and must not crowd them.
    pub reporting: tokio::sync::Mutex<()>,
    pub counters: Counters,
    pub more_metrics: OnceLock<Box<Metrics>>,
    pub meter: Arc<Meter>,
    pub history: History,
    pub damage: Damage,
    /// Unflushed segments are filling their share of memory.
    pub memory_wanted: Notify,
    /// They have filled it, and a segment was refused.
    pub memory_exhausted: Notify,
    /// An owner has read from a copy that is not kept warm for it.
    pub cold_read: Notify,
    /// When each holder was last found silent on behalf of such a read.
    pub silent_holders: Mutex<BTreeMap<String, Instant>>,
    /// Until when each holder is taken to be slow, and not gone, if it is late with an answer.
    pub slow_holders: Mutex<BTreeMap<String, Instant>>,
    /// Each pinned view holds a receiver.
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

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    /// Returns the count before.
    pub fn add(&self, amount: usize) -> u64 {
        self.0.fetch_add(amount as u64, Relaxed)
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Returns the count, and starts it over.
    pub fn take(&self) -> u64 {
        self.0.swap(0, Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub applied_segments: Counter,
    pub applied_records: Counter,
    pub fenced_segments: Counter,
    pub busy_segments: Counter,
    pub reads: Counter,
    pub busy_reads: Counter,
    pub opens: Counter,
    pub claims: Counter,
    pub salvages: Counter,
    pub flushes: Counter,
    pub left_behind: Counter,
    pub late_probes: Counter,
    pub overlapped_flushes: Counter,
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

    pub fn not_holder(&self, task: &TaskId) -> Refusal {
        let message = format!("this node does not hold task {task}, or its lease has lapsed");
        Refusal { route: Some(self.member.route(task)), ..Refusal::new(Reason::NotHolder, message) }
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

    /// Those that the program around the node has added.
    pub fn added_metrics(&self) -> Vec<(&'static str, u64)> {
        self.more_metrics.get().map(|more| more()).unwrap_or_default()
    }

    pub fn status(&self, added_metrics: Vec<(&'static str, u64)>) -> wire::NodeStatus {
        let (counters, partitions) = (&self.counters, self.partitions.all());
        let holdings: Vec<_> =
            partitions.iter().filter_map(|partition| partition.holding()).collect();
        let cold = holdings.iter().filter(|holding| !holding.state().floor.standby_keeps_up());
        let own = [
            ("loaded_partitions", partitions.len() as u64),
            ("held_partitions", holdings.len() as u64),
            ("cold_standby_partitions", cold.count() as u64),
            ("pinned_views", self.pinned.count() as u64),
            ("applied_segments", counters.applied_segments.get()),
            ("applied_records", counters.applied_records.get()),
            ("fenced_segments", counters.fenced_segments.get()),
            ("busy_segments", counters.busy_segments.get()),
            ("reads", counters.reads.get()),
            ("busy_reads", counters.busy_reads.get()),
            ("opens", counters.opens.get()),
            ("claims", counters.claims.get()),
            ("salvages", counters.salvages.get()),
            ("flushes", counters.flushes.get()),
            ("copies_left_behind", counters.left_behind.get()),
            ("late_probes", counters.late_probes.get()),
            ("overlapped_flushes", counters.overlapped_flushes.get()),
        ];
        let metrics = own.into_iter().chain(self.forest.metrics()).chain(self.env.metrics());
        let metrics =
            metrics.chain(added_metrics).map(|(name, value)| (name.to_owned(), value)).collect();
        wire::NodeStatus { metrics, ..self.member.status() }
    }
}

/// Says a tree's error in the protocol's words.
pub(crate) fn refusal(error: tidemark_tree::Error) -> Refusal {
    use tidemark_tree::Error;
    let reason = match error {
        Error::Unavailable(_) | Error::Outdated => Reason::Unavailable,
        Error::Damaged { .. } => Reason::Damaged,
        Error::Superseded => Reason::NotHolder,
    };
    Refusal::new(reason, error.to_string())
}
