//! Where requests enter a node: each stream's session hands them to the part that answers them.

use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use futures::future::{BoxFuture, ready};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tidemark_cluster::ClusterId;
use tidemark_env::{CpuAccount, Env, Instant, Pool, Spawned};
use tidemark_protocol::wire::{self, Activity, reply, request};
use tidemark_protocol::{PartitionId, Reason, Refusal, TaskId};
use tidemark_rpc::{Binding, PendingAnswer, TaskRead};
use tidemark_tree::Forest;

use crate::constants::PROBE_READ_TIMEOUT;
use crate::counters::Counter;
use crate::job_locks::JobLocks;
use crate::lifecycle_phase::{Lifecycle, Phase};
use crate::membership::Membership;
use crate::orphan_scan::OrphanScanner;
use crate::owner_requests::OwnerRequests;
use crate::read::{
    FilterReader, Found, Read, ReadRequest, Reader, Slot, StreamGate, StreamViews, in_backlog,
    prefetch_replicas,
};
use crate::registry::Registry;
use crate::report::{History, Metrics, Reporter, StoreLister};
use crate::snapshot_requests::SnapshotRequests;
use crate::standby::{follow, pass_on};
use crate::verify::Verifier;

const DONE: reply::Body = reply::Body::Done(wire::Done {});

type PendingReply = BoxFuture<'static, Result<reply::Body, Refusal>>;

/// The parts that answer requests. None of them knows this type.
pub(crate) struct Handlers {
    pub env: Env,
    pub lifecycle: Lifecycle,
    pub member: Arc<Membership>,
    pub forest: Forest,
    pub registry: Arc<Registry>,
    pub reader: Reader,
    pub filters: FilterReader,
    pub owner: OwnerRequests,
    pub job_locks: JobLocks,
    pub snapshots: SnapshotRequests,
    pub verifier: Verifier,
    pub orphans: OrphanScanner,
    pub lister: StoreLister,
    pub metrics: Arc<Metrics>,
    pub history: Arc<History>,
    pub reporter: Arc<Reporter>,
}

pub(crate) struct Session {
    /// Weak, since a stream that outlives the node must not keep its lease running.
    handlers: Weak<Handlers>,
    cluster: ClusterId,
    views: Arc<StreamViews>,
    gate: Arc<StreamGate>,
    reads: Counter,
    /// When the requests that start now had arrived, if the transport tells.
    arrival: Mutex<Option<Instant>>,
}

impl Session {
    pub fn new(handlers: &Arc<Handlers>) -> Self {
        let (cluster, (views, gate, reads, arrival)) =
            (handlers.member.cluster().clone(), Default::default());
        Self { handlers: Arc::downgrade(handlers), cluster, views, gate, reads, arrival }
    }

    /// Answers a light read on this thread, and any other as part of the backlog.
    async fn schedule<R: Read>(self: Arc<Self>, read: R) -> Result<R::Answer, Refusal> {
        let node = self.handlers.upgrade().ok_or_else(stopped)?;
        let began = node.env.now();
        let times = [self.arrival.lock().unwrap_or(began), began];
        let request = read.request()?;
        if node.reader.scheduler.is_light(&request) {
            let found = &mut Found::default();
            return self.run(&node, (&read, &request), (Slot::default(), found), times).await;
        }
        let slot = node.reader.scheduler.queue(&self.gate, &request);
        let thread = (node.env.clone(), node.forest.cpu_account(request.job));
        let _overload = slot.gives_way().then(|| node.forest.note_overload());
        drop(request);
        let run = move |slot| async move {
            let mut found = Found::default();
            let answer =
                self.run(&node, (&read, &read.request()?), (slot, &mut found), times).await;
            // Nothing else counts the answer until this connection next runs, which may be after many more.
            answer.map(|answer| (answer, found))
        };
        Ok(in_backlog(thread, slot, run).await?.0)
    }

    /// Times reads from their `arrival`. One that may wait for an offset would distort the figures.
    async fn run<R: Read>(
        &self,
        node: &Handlers,
        (read, request): (&R, &ReadRequest<'_>),
        (slot, found): (Slot, &mut Found),
        [arrival, began]: [Instant; 2],
    ) -> Result<R::Answer, Refusal> {
        let outcome = node.reader.read((&self.views, slot, began), request, found).await;
        found.count_bytes();
        let is_sample = self.reads.add(1).is_multiple_of(Activity::READS_PER_TIMED);
        let took = began + found.took - arrival;
        if (is_sample || took > Activity::SLOW_READ) && !request.may_wait_for_offset() {
            node.history.read_times.note(request.job, took, is_sample);
        }
        outcome?;
        read.answer(found, &self.views, &node.reader.view_quota)
    }

    fn answer_relayed(self: Arc<Self>, node: &Handlers, relay: wire::Relay) -> PendingReply {
        let Some(request) = relay.into_request() else {
            return ready(Err(Refusal::new(Reason::Invalid, "a relay needs a request"))).boxed();
        };
        // An owner relays a Locate on a mere doubt.
        if !matches!(request, request::Body::Locate(_)) {
            let counters = &node.metrics.counters;
            counters.relayed_requests.add(1);
            *counters.last_relayed.lock() = Some(node.env.now());
        }
        tidemark_rpc::Session::answer(self, request)
    }
}

impl tidemark_rpc::Session for Session {
    fn check_cluster(&self, cluster: u64) -> Result<(), Refusal> {
        match self.cluster.get() {
            own if cluster == own || cluster == 0 => Ok(()),
            0 => Err(not_joined()),
            own => {
                let message = format!("this node is of cluster {own:016x}, not {cluster:016x}");
                Err(Refusal::new(Reason::WrongCluster, message))
            }
        }
    }

    fn account(&self, job: &str) -> Option<CpuAccount> {
        self.handlers.upgrade()?.forest.cpu_account(job)
    }

    fn poll_ready(&self, cx: &mut Context<'_>) -> Poll<()> {
        self.gate.poll_open(cx)
    }

    fn note_arrival(&self, at: Instant) {
        *self.arrival.lock() = Some(at);
    }

    fn prefetch(&self, stores: &[&Arc<Binding>]) {
        prefetch_replicas(stores);
    }

    fn read(self: Arc<Self>, read: TaskRead, answer: &mut PendingAnswer) {
        answer.set(self.schedule(read));
    }

    fn answer(self: Arc<Self>, request: request::Body) -> PendingReply {
        use reply::Body as Reply;
        use request::Body as Request;
        let Some(node) = self.handlers.upgrade() else {
            return ready(Err(stopped())).boxed();
        };
        match request {
            Request::Read(it) => reply(Reply::Answers, self.schedule(it)),
            Request::Append(it) => {
                reply(Reply::Progress, async move { node.owner.append(it).await })
            }
            Request::Watch(it) => reply(Reply::Progress, async move { node.owner.watch(it).await }),
            Request::WatchReaders(it) => {
                reply(Reply::Readers, async move { node.owner.watch_readers(it).await })
            }
            Request::ListFilters(it) => reply(Reply::FilterList, list_filters(node, it)),
            Request::ReadFilter(it) => reply(Reply::FilterPage, read_filter(node, it)),
            Request::Open(it) => reply(described, async move { node.owner.open(it).await }),
            Request::LockJob(it) => reply(Reply::JobLock, ready(lock_job(&node, it))),
            Request::Describe(it) => reply(described, async move { node.owner.describe(it).await }),
            Request::DropStore(it) => {
                reply(|()| DONE, async move { node.owner.drop_store(it).await })
            }
            Request::UpdateSnapshots(_)
            | Request::TakeSnapshot(_)
            | Request::ReadSnapshot(_)
            | Request::AddSnapshot(_)
            | Request::Restore(_) => answer_about_snapshot(node, request),
            Request::Verify(it) => {
                reply(Reply::Verified, async move { node.verifier.verify(it).await })
            }
            Request::Follow(it) => reply(Reply::Followed, async move {
                follow(&node.env, &node.forest, &node.registry, it).await
            }),
            Request::ScanForOrphans(it) => {
                reply(|()| DONE, async move { node.orphans.delete_orphans(it).await })
            }
            Request::List(it) => reply(Reply::Listing, async move { node.lister.list(it).await }),
            Request::Peek(it) => reply(described, peek(node, it)),
            Request::CheckObject(it) => {
                reply(|()| DONE, async move { node.verifier.check_object(it).await })
            }
            Request::Report(it) => reply(
                |it: wire::NodeReport| Reply::Report(it.into()),
                node.reporter.clone().answer(it),
            ),
            Request::ReportReads(it) => done(node.history.read_times.note_report(it)),
            Request::Status(_) => reply(Reply::Status, status(&node.env, node.metrics.clone())),
            Request::Relay(it) if it.is_passed_on => self.answer_relayed(&node, *it),
            Request::Relay(it) => async move { pass_on(&node.member, *it).await }.boxed(),
            Request::Probe(it) => reply(Reply::Probe, answer_probe(node, *it)),
            Request::Locate(it) => reply(Reply::Route, ready(locate(&node.member, &it))),
            Request::Unpin(it) => {
                self.views.unpin(it.view);
                done(Ok(()))
            }
            Request::Drain(_) => {
                node.lifecycle.enter(Phase::Draining);
                done(Ok(()))
            }
            Request::LimitCompactions(it) => {
                node.forest.limit_compactions(it.bytes_per_s);
                done(Ok(()))
            }
        }
    }
}

async fn peek(node: Arc<Handlers>, peek: wire::Peek) -> Result<wire::Description, Refusal> {
    let partition = PartitionId::from_wire(peek.partition.as_ref())?;
    node.lister.peek(partition, peek.snapshots).await
}

fn lock_job(node: &Handlers, request: wire::LockJob) -> Result<wire::JobLock, Refusal> {
    node.job_locks.answer(node.env.now(), request)
}

fn answer_about_snapshot(node: Arc<Handlers>, request: request::Body) -> PendingReply {
    use reply::Body as Reply;
    use request::Body as Request;
    let state = |it: wire::SnapshotState| Reply::SnapshotState(it.into());
    match request {
        Request::UpdateSnapshots(it) => {
            reply(|()| DONE, async move { node.owner.update_snapshots(it).await })
        }
        Request::TakeSnapshot(it) => reply(state, async move { node.snapshots.take(*it).await }),
        Request::AddSnapshot(it) => reply(state, async move { node.snapshots.add(*it).await }),
        Request::ReadSnapshot(it) => {
            reply(Reply::SnapshotBytes, async move { node.snapshots.read(it).await })
        }
        Request::Restore(it) => reply(described, async move { node.snapshots.restore(it).await }),
        _ => unreachable!("it is not about a snapshot"),
    }
}

fn described(description: wire::Description) -> wire::reply::Body {
    wire::reply::Body::Description(description.into())
}

fn reply<T>(
    wrap: impl FnOnce(T) -> reply::Body + Send + 'static,
    work: impl Future<Output = Result<T, Refusal>> + Send + 'static,
) -> PendingReply {
    work.map_ok(wrap).boxed()
}

fn done(outcome: Result<(), Refusal>) -> PendingReply {
    reply(|()| DONE, ready(outcome))
}

/// Runs on the flush pool: it visits every replica, and reads on this thread would wait.
fn status(env: &Env, metrics: Arc<Metrics>) -> Spawned<Result<wire::NodeStatus, Refusal>> {
    // The RPC server's gauges are read first, or they would count this request as waiting.
    let added = metrics.read_added();
    env.spawn_on(Pool::Flush, async move { Ok(metrics.status(added)) })
}

/// It reads the disk cache on this thread, as a client's read would, so a disk that blocks the thread
/// leaves the probe unanswered.
async fn answer_probe(
    node: Arc<Handlers>,
    probe: wire::Probe,
) -> Result<Box<wire::Probe>, Refusal> {
    let began = node.env.now();
    let read = node.env.timeout(PROBE_READ_TIMEOUT, node.forest.try_disk()).await;
    let took = |is_read| if is_read { node.env.now() - began } else { PROBE_READ_TIMEOUT };
    Ok(node.member.answer_probe(probe, read.unwrap_or(Some(false)).map(took)).into())
}

async fn list_filters(
    node: Arc<Handlers>,
    list: wire::ListFilters,
) -> Result<wire::FilterList, Refusal> {
    node.filters.list(&node.reader.sources, list).await
}

async fn read_filter(
    node: Arc<Handlers>,
    read: wire::ReadFilter,
) -> Result<wire::FilterPage, Refusal> {
    node.filters.read(&node.reader.sources, read).await
}

fn locate(member: &Membership, locate: &wire::Locate) -> Result<wire::Route, Refusal> {
    let route = member.route(&TaskId::new(&locate.job, locate.task)?);
    if route.version == 0 { Err(not_joined()) } else { Ok(route) }
}

fn stopped() -> Refusal {
    Refusal::new(Reason::Unavailable, "the node has stopped")
}

fn not_joined() -> Refusal {
    Refusal::new(Reason::Unavailable, "this node has not joined a cluster yet")
}
