//! Warms a standby as soon as it has to stand in, which is seconds before any takeover.
//!
//! An owner's read alone proves little, since owners also turn to the standby when the primary is
//! merely slow. So the standby asks the primary itself. Until the primary proves silent, a standby
//! that is not warm turns reads away: they would take longer here, and spend the GET budget.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_cluster::Role;
use tidemark_env::Instant;
use tidemark_protocol::wire::{Locate, request};
use tidemark_protocol::{Reason, Refusal, TaskId};
use tidemark_rpc::Lane;
use tidemark_tree::Warmth;
use tokio::sync::Notify;

use crate::context::Context;
use crate::partition::Partition;

/// A primary that takes this long over an answer from memory is taken to be gone.
const PROBE_LIMIT: Duration = Duration::from_millis(500);
/// The same, while a read waits to hear it.
const READ_PROBE_LIMIT: Duration = Duration::from_millis(100);
/// A primary that such a read found silent is not probed again for this long. By then the copies are awake.
const SILENCE_LASTS: Duration = Duration::from_millis(700);
/// A primary that has answered a probe late is overloaded, and to take its reads cold would only add
/// to that. So for a while it gets this many times as long.
const SLOW_FACTOR: u32 = 8;
const SLOWNESS_LASTS: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);
/// An owner that keeps asking for this long cannot reach its primary, though the standby can.
const INSISTENCE: Duration = Duration::from_secs(3);
/// An owner that needs an answer never pauses for longer.
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// What a node has learned of the primaries that it stands by for, by their addresses.
#[derive(Default)]
pub(crate) struct StandIn {
    /// An owner has read from a copy that is not kept warm for it.
    cold_read: Notify,
    /// When each primary was last found silent on behalf of such a read.
    silent: Mutex<BTreeMap<String, Instant>>,
    /// Until when each primary is taken to be slow, and not gone, if it is late with an answer.
    slow: Mutex<BTreeMap<String, Instant>>,
}

/// The owner's reads of a copy that is not awake.
#[derive(Default)]
pub(crate) struct ColdReads {
    /// One has come since the primary was last asked.
    is_new: bool,
    /// When the first and the last came, of those that followed each other closely.
    streak: Option<(Instant, Instant)>,
}

impl ColdReads {
    /// Says whether the owner insists.
    fn note(&mut self, now: Instant) -> bool {
        let streak = self.streak.filter(|&(_, last)| now - last <= LONGEST_GAP);
        let first = streak.map_or(now, |(first, _)| first);
        *self = Self { is_new: true, streak: Some((first, now)) };
        now - first >= INSISTENCE
    }
}

impl Partition {
    pub async fn admit_owner_read(&self, context: &Arc<Context>) -> Result<(), Refusal> {
        if self.tree.is_awake() {
            return Ok(());
        }
        // While GETs are scarce, owners insist because their primaries are waiting for theirs too.
        let insists =
            self.cold_reads.lock().note(context.env.now()) && !self.tree.gets_are_queued();
        context.stand_in.cold_read.notify_one();
        let role = context.member.role(&self.id.task);
        if insists || matches!(role, Role::Primary(_)) {
            return Ok(());
        }
        // The owner has seen a newer placement, so the primary that this node would ask is an old one.
        if role == Role::None && self.tree.view().is_none() {
            return Err(Refusal::new(Reason::Unavailable, "this node has no copy yet"));
        }
        if context.config.tree.warmth == Warmth::None {
            let why = "this standby is cold, and the primary may be alive";
            return Err(Refusal::new(Reason::Unavailable, why));
        }
        if self.tree.has_files() { Ok(()) } else { Box::pin(self.defer_if_heard(context)).await }
    }

    /// For a copy that lacks files. Of a silent primary's reads, only the first wait.
    async fn defer_if_heard(&self, context: &Arc<Context>) -> Result<(), Refusal> {
        let primary = context.member.route(&self.id.task).primary;
        let is_recent = |found: &Instant| context.env.now() - *found < SILENCE_LASTS;
        if !context.stand_in.silent.lock().get(&primary).is_some_and(is_recent) {
            self.defer_to_primary(context).await?;
            let mut silent = context.stand_in.silent.lock();
            silent.retain(|_, found| is_recent(found));
            silent.insert(primary, context.env.now());
        }
        Ok(())
    }

    /// For a read that this copy is too far behind for. Catching up at once would mean a cold read
    /// and a rush of GETs, so it is refused while the primary is there to answer it.
    pub async fn defer_to_primary(&self, context: &Arc<Context>) -> Result<(), Refusal> {
        let (task, primary) = (&self.id.task, context.member.route(&self.id.task).primary);
        let is_other = !primary.is_empty() && primary != context.config.cluster.address;
        if is_other && answers(context, &primary, task, READ_PROBE_LIMIT).await {
            let why = "this copy is behind or cold, and its primary is alive";
            return Err(Refusal::new(Reason::Unavailable, why));
        }
        Ok(())
    }
}

/// Checks on the primaries whenever an owner reads a copy that is not awake.
pub(crate) async fn watch_primaries(context: &Arc<Context>) {
    loop {
        context.stand_in.cold_read.notified().await;
        let mut by_primary: BTreeMap<String, Vec<Arc<Partition>>> = BTreeMap::new();
        for partition in context.partitions.all() {
            if !partition.tree.is_awake() {
                let primary = context.member.route(&partition.id.task).primary;
                by_primary.entry(primary).or_default().push(partition);
            }
        }
        join_all(by_primary.iter().map(|(primary, copies)| check(context, primary, copies))).await;
        drop(by_primary);
        context.env.sleep(PAUSE).await;
    }
}

/// Wakes this node's `copies` of what `primary` holds, if one was read and the primary is silent.
async fn check(context: &Arc<Context>, primary: &str, copies: &[Arc<Partition>]) {
    let read = copies.iter().filter(|copy| std::mem::take(&mut copy.cold_reads.lock().is_new));
    let Some(task) = read.fold(None, |_, copy| Some(&copy.id.task)) else { return };
    if primary.is_empty() || answers(context, primary, task, PROBE_LIMIT).await {
        return;
    }
    tracing::info!(primary, partitions = copies.len(), "standing in for a silent primary");
    let is_wanted = |copy: &&Arc<Partition>| context.member.role(&copy.id.task) != Role::None;
    copies.iter().filter(is_wanted).for_each(|copy| copy.tree.wake());
}

/// The probe goes on past `limit`, to learn whether the primary is merely slow.
async fn answers(context: &Arc<Context>, primary: &str, task: &TaskId, limit: Duration) -> bool {
    let (sent, longest) = (context.env.now(), limit * SLOW_FACTOR);
    let is_slow = context.stand_in.slow.lock().get(primary).is_some_and(|until| sent < *until);
    let probe = request::Body::Locate(Locate { job: task.job.as_str().into(), task: task.index });
    let (prober, primary, (tell, answered)) =
        (context.clone(), primary.to_owned(), oneshot::channel());
    context.env.detach(async move {
        if prober.call_member(&primary, Lane::Quick, probe, longest).await.is_err() {
            return;
        }
        let (now, mut slow) = (prober.env.now(), prober.stand_in.slow.lock());
        if now - sent > READ_PROBE_LIMIT / 2 {
            prober.counters.late_probes.add(1);
            slow.retain(|_, until| now < *until);
            slow.insert(primary, now + SLOWNESS_LASTS);
        }
        let _ = tell.send(());
    });
    context.env.timeout(if is_slow { longest } else { limit }, answered).await == Ok(Ok(()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_owner_that_keeps_asking_insists() {
        let insists = |gap_ms: u64| {
            let (mut reads, at) =
                (ColdReads::default(), |ms| Instant::at(Duration::from_millis(ms)));
            (0..20).position(|read| reads.note(at(read * gap_ms)))
        };
        assert_eq!([insists(500), insists(1500)], [Some(6), None]);
    }
}
