//! What a node does without being asked.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use tidemark_cluster::Role;
use tidemark_env::Pool;

use crate::context::{Context, Life};
use crate::orphans::find_orphans;
use crate::partition::{Blanks, IfCorrupt, Partition, review_dormancy};
use crate::primary::CROWDED_SHARE;
use crate::read::watch_primaries;
use crate::report::keep_history;

const CLAIM_EVERY: Duration = Duration::from_secs(10);
/// A copy that has moved away takes room from those that move in, for up to twice this long.
const SWEEP_EVERY: Duration = Duration::from_secs(3);
const RELIEVE_EVERY: Duration = Duration::from_millis(20);
const CLAIMS_AT_ONCE: usize = 64;
/// A drain waits this long at most for its flushes. Owners still have what is left over.
const LAST_FLUSH_LIMIT: Duration = Duration::from_secs(3);
/// A node that has left stays this long at most for the scans that are reading from it.
const LAST_SCAN_LIMIT: Duration = Duration::from_secs(20);

pub(crate) async fn run(context: Arc<Context>) {
    tokio::join!(
        biased;
        promote(&context),
        watch_primaries(&context),
        forget_unused(&context),
        find_orphans(&context),
        relieve_memory(&context),
        drain(&context),
        // Off the threads that answer reads: a sample of many partitions takes milliseconds.
        context.env.spawn_on(Pool::Flush, keep_history(context.clone())),
    );
}

/// Claims the copies that the placement has given to this node, without waiting for their owners.
async fn promote(context: &Arc<Context>) {
    let mut placement = context.member.placement_version();
    loop {
        let mut due = context.partitions.all();
        due.retain(|partition| {
            let given = matches!(context.member.role(&partition.id.task), Role::Primary(_));
            let is_due = given && partition.holding().is_none() && !partition.is_dormant();
            is_due && partition.tree.view().is_some()
        });
        // A claim that fails is tried again by the next request, or the next round.
        let claim = |partition: Arc<Partition>| async move {
            drop(partition.hold(context, IfCorrupt::Refuse).await)
        };
        futures::stream::iter(due).for_each_concurrent(CLAIMS_AT_ONCE, claim).await;
        let _ = context.env.timeout(CLAIM_EVERY, placement.changed()).await;
    }
}

/// Lets go of copies that belong elsewhere now, and of names that were only ever asked about.
async fn forget_unused(context: &Context) {
    loop {
        context.env.sleep(SWEEP_EVERY).await;
        let mut blanks = Blanks::default();
        for partition in context.partitions.all() {
            let wanted = match partition.holding() {
                Some(holding) => {
                    holding.writer.view().is_some() || holding.state().ledger.applied().exists()
                }
                None => {
                    context.member.role(&partition.id.task) != Role::None
                        && partition.tree.view().is_some()
                }
            };
            let used = partition.used.swap(false, Relaxed);
            if used {
                *partition.last_used.lock() = context.env.now();
            }
            if !wanted && (used || !context.partitions.forget(&partition)) {
                blanks.add(&partition.id.task.job);
            }
        }
        *context.partitions.blanks.lock() = blanks;
        review_dormancy(context, &context.partitions.all());
    }
}

/// Flushes the largest holdings early, since they free the most memory for each PUT.
async fn relieve_memory(context: &Context) {
    loop {
        context.memory_wanted.notified().await;
        let (mut holdings, mut waiting_bytes) = (Vec::new(), 0);
        for holding in context.partitions.all().iter().filter_map(|partition| partition.holding()) {
            let state = holding.state();
            waiting_bytes += state.schedule.waiting_bytes;
            holdings.push((state.schedule.waiting_bytes, holding.clone()));
        }
        let room_bytes = context.forest.unflushed_room_bytes() as f64;
        holdings.sort_by_key(|(size_bytes, _)| Reverse(*size_bytes));
        for (size_bytes, holding) in holdings {
            if size_bytes == 0 || (waiting_bytes as f64) < room_bytes * CROWDED_SHARE {
                break;
            }
            holding.flush_now(&mut holding.state());
            waiting_bytes -= size_bytes;
        }
        context.env.sleep(RELIEVE_EVERY).await;
    }
}

async fn drain(context: &Context) {
    context.reached(Life::Draining).await;
    tracing::info!("draining");
    review_dormancy(context, &context.partitions.all());
    let holdings = context.partitions.all().into_iter().filter_map(|partition| partition.holding());
    let flushes = futures::future::join_all(
        holdings.map(|holding| async move { holding.flush_applied().await }),
    );
    let _ = context.env.timeout(LAST_FLUSH_LIMIT, flushes).await;
    context.member.drain().await;
    let _ = context.env.timeout(LAST_SCAN_LIMIT, context.scans.closed()).await;
    context.enter(Life::Drained);
}
