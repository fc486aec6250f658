//! Finds orphaned files in partitions that no node has loaded.
//!
//! A node's queue of files to delete is in memory, and ends with its process. A primary sweeps each
//! partition that it claims, but nobody claims one that was dropped or is no longer used. So when a
//! member leaves, each node checks the partitions of the slots that it has gained since the last
//! one left. It only reads. Where it finds orphans it asks the primary to sweep, so every delete
//! still follows from a claim of a sound manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_cluster::{Role, Term};
use tidemark_env::Backoff;
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{PartitionId, Reason, Refusal};
use tidemark_rpc::{CallError, Lane};
use tidemark_tree::LATE_PUT_WINDOW;
use tokio::sync::Mutex;

use crate::context::{Context, refusal};
use crate::partition::IfCorrupt;

/// When the slots are checked, after a member has left. By the first time, owners have claimed the
/// partitions that are in use. By the second, that member's last uploads have landed.
const CHECK_AFTER: [Duration; 2] = [Duration::from_secs(10), LATE_PUT_WINDOW];
const CHECKS_AT_ONCE: usize = 8;
const SWEEP_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) async fn find_orphans(context: &Arc<Context>) {
    let (member, one_at_a_time) = (&context.member, Mutex::new(()));
    let (mut placement, mut checks) = (member.placement_version(), FuturesUnordered::new());
    let (mut last_departure, mut checked) = (None, BTreeMap::<u32, Term>::new());
    loop {
        // The first seat counts too: the placement may be new, and the files older.
        if let Some(departure) = member.last_departure()
            && last_departure.replace(departure) != Some(departure)
        {
            let held = member.primary_slots();
            let gained = held.iter().filter(|(slot, tenure)| checked.get(slot) != Some(tenure));
            let gained: BTreeSet<_> = gained.map(|(&slot, _)| slot).collect();
            checked = held;
            if !gained.is_empty() {
                checks.push(check_slots(context, gained, &one_at_a_time));
            }
        }
        tokio::select! {
            biased;
            changed = placement.changed() => changed.expect("the context keeps its member"),
            Some(()) = checks.next() => {}
        }
    }
}

/// Goes on with slots that move away meanwhile, since their next primary has seen nobody leave.
async fn check_slots(context: &Arc<Context>, slots: BTreeSet<u32>, one_at_a_time: &Mutex<()>) {
    let (env, began) = (&context.env, context.env.now());
    for delay in CHECK_AFTER {
        env.sleep_until(began + delay).await;
        let _alone = one_at_a_time.lock().await;
        let list = || async { context.forest.partitions(None).await.map_err(refusal) };
        let mut partitions = retry(context, list).await.unwrap_or_default();
        partitions.retain(|id| context.member.slot(&id.task).is_some_and(|it| slots.contains(&it)));
        let check = |id| async move {
            if let Err(error) = retry(context, || check_partition(context, &id)).await {
                tracing::warn!(partition = %id, %error, "cannot sweep for orphaned files");
            }
        };
        futures::stream::iter(partitions).for_each_concurrent(CHECKS_AT_ONCE, check).await;
    }
}

async fn check_partition(context: &Arc<Context>, id: &PartitionId) -> Result<(), Refusal> {
    let is_swept_by_its_claim = context.partitions.is_held(id);
    if is_swept_by_its_claim || !context.forest.has_orphans(id.clone()).await.map_err(refusal)? {
        return Ok(());
    }
    let request = wire::Sweep { partition: Some(id.to_wire()) };
    if matches!(context.member.role(&id.task), Role::Primary(_)) {
        return sweep(context.clone(), request).await;
    }
    let (primary, body) = (context.member.route(&id.task).primary, request::Body::Sweep(request));
    match context.call_member(&primary, Lane::Bulk, body, 2 * SWEEP_TIMEOUT).await {
        Ok(_) => Ok(()),
        Err(CallError::Refused(refusal)) => Err(*refusal),
        Err(error) => Err(Refusal::new(Reason::Unavailable, error.to_string())),
    }
}

/// Claims the partition, and queues its orphans for deletion.
pub(crate) async fn sweep(context: Arc<Context>, sweep: wire::Sweep) -> Result<(), Refusal> {
    let partition = context.partitions.named(&context.forest, sweep.partition.as_ref())?;
    let holding = partition.hold(&context, IfCorrupt::Refuse).await?;
    context
        .within(SWEEP_TIMEOUT, async { holding.writer.scan_for_orphans().await.map_err(refusal) })
        .await
}

/// Repeats `attempt` until it succeeds, or fails in a way that waiting does not mend.
async fn retry<T, F>(context: &Context, attempt: impl Fn() -> F) -> Result<T, Refusal>
where
    F: Future<Output = Result<T, Refusal>>,
{
    let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
    loop {
        match attempt().await {
            Err(refusal)
                if [Reason::Unavailable, Reason::NotPrimary, Reason::Busy]
                    .contains(&refusal.reason()) => {}
            other => return other,
        }
        backoff.wait(&context.env).await;
    }
}
