//! Where requests enter a node.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::{FutureExt, TryFutureExt};
use tidemark_cluster::ClusterId;
use tidemark_env::{Pool, Spawned};
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{Incarnation, Name, Reason, Refusal, TaskId};

use crate::context::{Context, Life, refusal};
use crate::orphans::sweep;
use crate::partition::IfCorrupt;
use crate::primary::{Delivery, FOLLOW_LIMIT, Opening, PrimaryPartition};
use crate::read::{Views, read};
use crate::report::{Counter, list, peek};

const VERIFY_LIMIT: Duration = Duration::from_secs(3600);
/// One of this many reads on a stream is timed. The rest never look at the clock for it.
const TIMED_EVERY: u64 = 16;
const DONE: reply::Body = reply::Body::Done(wire::Done {});

type Answer = BoxFuture<'static, Result<reply::Body, Refusal>>;

pub(crate) struct Session {
    /// A stream that outlives the node must not keep its lease running.
    context: Weak<Context>,
    cluster: ClusterId,
    views: Arc<Views>,
    reads: Counter,
}

impl Session {
    pub fn new(context: &Arc<Context>) -> Self {
        let (cluster, (views, reads)) = (context.member.cluster().clone(), Default::default());
        Self { context: Arc::downgrade(context), cluster, views, reads }
    }

    async fn read(
        self: Arc<Self>,
        context: Arc<Context>,
        request: wire::Read,
    ) -> Result<wire::Answers, Refusal> {
        let began = self.times(&request).then(|| context.env.now());
        let answers = read(&context, &self.views, &request).await;
        began.inspect(|&began| context.history.note_read(context.env.now() - began));
        answers
    }

    /// A read that may wait for an offset says nothing of the node's speed.
    fn times(&self, read: &wire::Read) -> bool {
        let is_owners = |store: &wire::StoreRead| store.incarnation != 0;
        self.reads.add(1).is_multiple_of(TIMED_EVERY)
            && read.stores.iter().all(|store| is_owners(store) || store.at_least == 0)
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

    fn answer(self: Arc<Self>, request: request::Body) -> Answer {
        use reply::Body as Reply;
        use request::Body as Request;
        let Some(context) = self.context.upgrade() else {
            return ready(Err(Refusal::new(Reason::Unavailable, "the node has stopped"))).boxed();
        };
        match request {
            Request::Read(it) => answer(self.read(context, it), Reply::Answers),
            Request::Append(it) => answer(append(context, it), Reply::Progress),
            Request::Watch(it) => answer(watch(context, it), Reply::Progress),
            Request::Open(it) => answer(open(context, it), Reply::Description),
            Request::Describe(it) => answer(describe(context, it), Reply::Description),
            Request::DropStore(it) => answer(drop_store(context, it), |()| DONE),
            Request::Verify(it) => answer(verify(context, it), Reply::Verified),
            Request::Follow(it) => answer(follow(context, it), Reply::Followed),
            Request::Sweep(it) => answer(sweep(context, it), |()| DONE),
            Request::List(it) => answer(list(context, it), Reply::Listing),
            Request::Peek(it) => answer(peek(context, it), Reply::Description),
            Request::Report(it) => answer(report(context, it), |it| Reply::Report(it.into())),
            Request::Status(_) => answer(status(context), Reply::Status),
            Request::Locate(it) => answer(ready(locate(&context, &it)), Reply::Route),
            Request::Unpin(it) => {
                self.views.unpin(it.view);
                ready(Ok(DONE)).boxed()
            }
            Request::Drain(_) => {
                context.enter(Life::Draining);
                ready(Ok(DONE)).boxed()
            }
            Request::LimitCompactions(it) => {
                context.forest.limit_compactions(it.bytes_per_s);
                ready(Ok(DONE)).boxed()
            }
        }
    }
}

fn answer<T>(
    work: impl Future<Output = Result<T, Refusal>> + Send + 'static,
    reply: impl FnOnce(T) -> reply::Body + Send + 'static,
) -> Answer {
    work.map_ok(reply).boxed()
}

async fn holding(
    context: &Arc<Context>,
    partition: Option<&wire::Partition>,
) -> Result<Arc<PrimaryPartition>, Refusal> {
    context.partitions.named(&context.forest, partition)?.hold(context, IfCorrupt::Refuse).await
}

async fn append(context: Arc<Context>, append: wire::Append) -> Result<wire::Progress, Refusal> {
    let delivery = Delivery::from_wire(&append)?;
    let partition = context.partitions.named(&context.forest, append.partition.as_ref())?;
    let (end, backlog) = (append.end, append.backlog);
    drop(append);
    let record_count = delivery.records.len();
    let progress = partition.hold(&context, IfCorrupt::Refuse).await?.append(delivery).await;
    partition.vitals.note_owner(&context.env, end, backlog, &progress);
    match progress.as_ref().map_err(Refusal::reason) {
        Ok(_) => {
            partition.vitals.records.add(record_count);
            partition.work.add(record_count)
        }
        Err(Reason::Fenced) => context.counters.fenced_segments.add(1),
        Err(Reason::Busy) => context.counters.busy_segments.add(1),
        Err(_) => 0,
    };
    progress
}

async fn watch(context: Arc<Context>, watch: wire::Watch) -> Result<wire::Progress, Refusal> {
    let partition = context.partitions.named(&context.forest, watch.partition.as_ref())?;
    let (holding, vitals) =
        (partition.hold(&context, IfCorrupt::Refuse).await?, partition.vitals.clone());
    // A copy that a request is using cannot be forgotten.
    drop(partition);
    let progress = holding.watch(&watch).await;
    vitals.note_owner(&context.env, watch.applied, watch.backlog, &progress);
    progress
}

async fn open(context: Arc<Context>, open: wire::Open) -> Result<wire::Description, Refusal> {
    let opening = Opening::from_wire(&open)?;
    holding(&context, open.partition.as_ref()).await?.open(&opening).await
}

async fn describe(
    context: Arc<Context>,
    describe: wire::Describe,
) -> Result<wire::Description, Refusal> {
    holding(&context, describe.partition.as_ref()).await?.describe()
}

async fn drop_store(context: Arc<Context>, drop: wire::DropStore) -> Result<(), Refusal> {
    let partition = context.partitions.named(&context.forest, drop.partition.as_ref())?;
    // A corrupt manifest cannot tell that it has no owner.
    let if_corrupt = if drop.unless_owned { IfCorrupt::Refuse } else { IfCorrupt::Drop };
    let holding = partition.hold(&context, if_corrupt).await?;
    let ceiling = drop.ceiling.map(Into::into);
    holding.drop_store(Incarnation(drop.incarnation), drop.unless_owned, ceiling).await?;
    context.damage.forget(&partition.id);
    Ok(())
}

async fn verify(context: Arc<Context>, verify: wire::Verify) -> Result<wire::Verified, Refusal> {
    let partition = context.partitions.named(&context.forest, verify.partition.as_ref())?;
    let check = async || {
        if verify.cache_only {
            let Some(view) = partition.tree.view() else { return Ok(Default::default()) };
            return view.verify_cache().await.map(|()| Default::default()).map_err(refusal);
        }
        partition.hold(&context, IfCorrupt::Refuse).await?;
        let view = partition.tree.refresh().await.map_err(refusal)?;
        let view = view
            .ok_or_else(|| Refusal::new(Reason::UnknownStore, "the partition was never opened"))?;
        let sound = view.verify().await.map_err(|error| context.refuse(error))?;
        // The cache has moved on with the flushes that came meanwhile.
        let latest = partition.tree.view().unwrap_or_else(|| view.clone());
        latest.verify_cache().await.map_err(refusal)?;
        Ok(wire::Verified { files: sound.files, bytes: sound.bytes })
    };
    // A check is larger than a waiting request counts for, so it is made only when its turn has come.
    let in_turn = async {
        let _turn = context.verifying.acquire().await;
        Box::pin(check()).await
    };
    context.within(VERIFY_LIMIT, in_turn).await
}

async fn follow(context: Arc<Context>, follow: wire::Follow) -> Result<wire::Followed, Refusal> {
    let partition = context.partitions.named(&context.forest, follow.partition.as_ref())?;
    let (tree, manifest_update) = (&partition.tree, follow.manifest_update);
    let load = async {
        match (follow.is_move_target, follow.last) {
            (false, _) => tree.follow(manifest_update).await,
            (true, false) => tree.follow_as_move_target(manifest_update).await,
            (true, true) => tree.follow_handover(manifest_update).await,
        }
    };
    context.within(FOLLOW_LIMIT, load.map_err(refusal)).await?;
    Ok(wire::Followed { warm: tree.is_warm(), disk_percent: context.forest.disk_percent() })
}

async fn report(context: Arc<Context>, report: wire::Report) -> Result<wire::NodeReport, Refusal> {
    (!report.job.is_empty()).then(|| Name::new(&report.job)).transpose()?;
    let (_one_at_a_time, reporter) = (context.reporting.lock().await, context.clone());
    Ok(context.env.spawn_on(Pool::Flush, async move { reporter.report(&report) }).await)
}

/// Off the connection's thread: it visits every partition, and reads would wait.
fn status(context: Arc<Context>) -> Spawned<Result<wire::NodeStatus, Refusal>> {
    // The port's gauges are read here, before this request waits and counts in them.
    let (env, added) = (context.env.clone(), context.added_metrics());
    env.spawn_on(Pool::Flush, async move { Ok(context.status(added)) })
}

fn locate(context: &Context, locate: &wire::Locate) -> Result<wire::Route, Refusal> {
    let route = context.member.route(&TaskId::new(&locate.job, locate.task)?);
    if route.version == 0 { Err(not_joined()) } else { Ok(route) }
}

fn not_joined() -> Refusal {
    Refusal::new(Reason::Unavailable, "this node has not joined a cluster yet")
}
