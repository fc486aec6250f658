//! Finds orphaned files and expired snapshots, also in partitions that no node has loaded.
//!
//! A node's deletion queue is in memory, and ends with its process. A primary scans each partition
//! that it claims, but nobody claims one that was dropped or is no longer used. So when a member
//! leaves, each node scans the partitions of the slots that it has gained since the last one left.
//! Once that member's last uploads have landed it scans all its slots, which the member may have had long before.
//!
//! Nothing tells when a PUT that had no answer can no longer land. So its partition is scanned again at
//! doubling intervals, and so are all once a member has left, or a node has started on a bucket that
//! is in use. Otherwise none is.
//!
//! A partition is also scanned when one of its snapshots expires. The node that took the snapshot knows that time.
//! If it leaves, the scans that follow find it.
//!
//! The scan only reads. Where it finds orphans it asks the primary to delete them, so every delete
//! still follows from a claim of a valid manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join3;
use futures::stream::FuturesUnordered;
use tidemark_cluster::{Role, Term};
use tidemark_env::{Backoff, Env};
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{PartitionId, Reason, Refusal};
use tidemark_rpc::{CallError, Lane};
use tidemark_tree::{Forest, LATE_PUT_WINDOW};
use tokio::sync::Mutex;

use crate::constants::{
    LATE_PUT_SCAN_PERIOD, MAX_CONCURRENT_ORPHAN_SCANS, ORPHAN_SCAN_BACKOFF, ORPHAN_SCAN_DELAY,
    ORPHAN_SCAN_TIMEOUT,
};
use crate::expiry_times::ExpiryTimes;
use crate::membership::Membership;
use crate::refusals::{refusal, with_storage_timeout};
use crate::registry::{Claimer, IfCorrupt, Registry};

pub(crate) struct OrphanScanner {
    pub env: Env,
    pub member: Arc<Membership>,
    pub forest: Forest,
    pub registry: Arc<Registry>,
    pub claimer: Arc<Claimer>,
    pub expiries: Arc<ExpiryTimes>,
}

impl OrphanScanner {
    pub async fn scan_loop(&self) {
        join3(self.departure_loop(), self.late_put_loop(), self.expiry_loop()).await;
    }

    async fn expiry_loop(&self) {
        loop {
            let due = self.expiries.take_due(&self.env).await;
            self.scan_each(Box::new(due.into_iter())).await;
        }
    }

    async fn departure_loop(&self) {
        let (member, one_at_a_time) = (&self.member, Mutex::new(()));
        let (mut placement, mut scans) = (member.placement_version(), FuturesUnordered::new());
        let (mut last_departure, mut scanned) = (None, BTreeMap::<u32, Term>::new());
        loop {
            // Joining counts as a departure too: the placement may be new, and the files older.
            if let Some(departure) = member.last_departure()
                && last_departure.replace(departure) != Some(departure)
            {
                let slots = member.primary_slots();
                let gained = slots.iter().filter(|(slot, term)| scanned.get(slot) != Some(term));
                let gained = gained.map(|(&slot, _)| slot).collect();
                scans.push(self.scan_slots(
                    gained,
                    slots.keys().copied().collect(),
                    &one_at_a_time,
                ));
                scanned = slots;
            }
            tokio::select! {
                biased;
                changed = placement.changed() => changed.expect("the scanner keeps its member alive"),
                Some(()) = scans.next() => {}
            }
        }
    }

    /// Goes on with slots that move away meanwhile, since their next primary has seen nobody leave.
    async fn scan_slots(
        &self,
        gained: BTreeSet<u32>,
        all: BTreeSet<u32>,
        one_at_a_time: &Mutex<()>,
    ) {
        let (env, began) = (&self.env, self.env.now());
        if !gained.is_empty() {
            env.sleep(ORPHAN_SCAN_DELAY).await;
            let _one_at_a_time = one_at_a_time.lock().await;
            // A partition that this node has claimed is scanned by that claim.
            self.scan_listed(&gained, |id| !self.registry.is_primary(id)).await;
        }
        if !all.is_empty() {
            env.sleep_until(began + LATE_PUT_WINDOW).await;
            let _one_at_a_time = one_at_a_time.lock().await;
            self.scan_listed(&all, |_| true).await;
        }
    }

    async fn late_put_loop(&self) {
        // How many periods ago each partition last had such a PUT, and a member last left.
        let mut ages = BTreeMap::<PartitionId, u64>::new();
        let mut departure_age = self.may_have_partitions().await.then_some(0_u64);
        let mut last_departure = 0;
        loop {
            self.env.sleep(LATE_PUT_SCAN_PERIOD).await;
            ages.extend(self.forest.take_late_puts().into_iter().map(|id| (id, 0)));
            if let Some(departure) = self.member.last_departure().filter(|&it| it != last_departure)
            {
                (last_departure, departure_age) = (departure, Some(0));
            }
            ages.values_mut().chain(&mut departure_age).for_each(|age| *age += 1);
            let due = ages.iter().filter(|(_, age)| age.is_power_of_two());
            self.scan_each(Box::new(due.map(|(id, _)| id.clone()))).await;
            if departure_age.is_some_and(u64::is_power_of_two) {
                let slots = self.member.primary_slots().into_keys().collect();
                self.scan_listed(&slots, |_| true).await;
            }
        }
    }

    /// Whether nodes may have run before this one. A placement that was made anew does not show that they left.
    async fn may_have_partitions(&self) -> bool {
        let list = self.forest.partitions(None, None).await;
        list.map_or(true, |list| list.partitions().next().is_some())
    }

    fn is_in(&self, slots: &BTreeSet<u32>, id: &PartitionId) -> bool {
        self.member.slot(&id.task).is_some_and(|slot| slots.contains(&slot))
    }

    async fn scan_listed(
        &self,
        slots: &BTreeSet<u32>,
        is_due: impl Fn(&PartitionId) -> bool + Sync,
    ) {
        let is_due = |id: &PartitionId| self.is_in(slots, id) && is_due(id);
        let mut from = None;
        loop {
            let list = || async {
                self.forest.partitions(Some(slots), from.clone()).await.map_err(refusal)
            };
            let list = retry(&self.env, list).await.unwrap_or_default();
            self.scan_each(Box::new(list.partitions().filter(&is_due))).await;
            let Some(next) = list.next else { break };
            from = Some(next);
        }
    }

    async fn scan_each(&self, partitions: Box<dyn Iterator<Item = PartitionId> + Send + '_>) {
        let scan = |id| async move {
            if let Err(error) = retry(&self.env, || self.scan_partition(&id)).await {
                tracing::warn!(partition = %id, %error, "cannot scan for orphaned files");
            }
        };
        futures::stream::iter(partitions)
            .for_each_concurrent(MAX_CONCURRENT_ORPHAN_SCANS, scan)
            .await;
    }

    async fn scan_partition(&self, id: &PartitionId) -> Result<(), Refusal> {
        let garbage = self.forest.find_garbage(id.clone()).await.map_err(refusal)?;
        let has_expired = garbage.first_expiry_ms.is_some_and(|it| it <= self.env.wall_clock_ms());
        garbage
            .first_expiry_ms
            .filter(|_| !has_expired)
            .inspect(|&at_ms| self.expiries.note(id, at_ms));
        if !garbage.has_orphans && !has_expired {
            return Ok(());
        }
        let request = wire::ScanForOrphans { partition: Some(id.to_wire()) };
        if matches!(self.member.role(&id.task), Role::Primary(_)) {
            return self.delete_orphans(request).await;
        }
        let (primary, body) =
            (self.member.route(&id.task).primary, request::Body::ScanForOrphans(request));
        match self.member.call(&primary, Lane::Bulk, body, 2 * ORPHAN_SCAN_TIMEOUT).await {
            Ok(_) => Ok(()),
            Err(CallError::Refused(refusal)) => Err(*refusal),
            Err(error) => Err(Refusal::new(Reason::Unavailable, error.to_string())),
        }
    }

    /// Claims the partition, releases its expired snapshots, and queues its orphans for deletion.
    pub async fn delete_orphans(&self, request: wire::ScanForOrphans) -> Result<(), Refusal> {
        let replica = self.registry.named(request.partition.as_ref())?;
        let primary = self.claimer.primary(&replica, IfCorrupt::Refuse).await?;
        // This clock decides. A time that has passed is noted too, so that the next scan checks the release.
        primary.release_expired()?.inspect(|&at_ms| self.expiries.note(&primary.id, at_ms));
        let queue = async { primary.writer.scan_for_orphans().await.map_err(refusal) };
        with_storage_timeout(&self.env, ORPHAN_SCAN_TIMEOUT, queue).await
    }
}

/// Repeats `attempt` with backoff until it succeeds, or fails with an error that is not transient.
async fn retry<T, F>(env: &Env, attempt: impl Fn() -> F) -> Result<T, Refusal>
where
    F: Future<Output = Result<T, Refusal>>,
{
    const TRANSIENT: [Reason; 3] = [Reason::Unavailable, Reason::NotPrimary, Reason::Busy];
    let mut backoff = Backoff::new(ORPHAN_SCAN_BACKOFF[0], ORPHAN_SCAN_BACKOFF[1]);
    loop {
        match attempt().await {
            Err(refusal) if TRANSIENT.contains(&refusal.reason()) => {}
            other => return other,
        }
        backoff.wait(env).await;
    }
}
