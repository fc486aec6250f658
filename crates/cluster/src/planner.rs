//! Watching the leases and, when elected, revoking them and writing the placement.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use tidemark_env::Instant;
use tidemark_protocol::Format;
use tidemark_storage::Tag;

use crate::cluster_state::Shared;
use crate::constants::{MAX_LEASE_READS_IN_FLIGHT, MIN_STEP_TIMEOUT, WATCHERS};
use crate::failure_detector::{Duty, FailureDetector, Observation};
use crate::format::encode;
use crate::lease::{Lease, MemberId};
use crate::lease_survey::{Survey, Surveyor};
use crate::placement::{self, MemberEntry, Placement};
use crate::placement_reset::reset_placement;
use crate::plan::{History, Report, plan};
use crate::review::Limits;
use crate::stripe_heartbeat;
use crate::succession::succeed;

pub(crate) struct Planner<'a> {
    shared: &'a Shared,
    surveyor: Surveyor<'a>,
    detector: FailureDetector,
    history: History,
    senior: Senior,
    /// When it first tried to found the cluster that is to come.
    founding_since: Option<Instant>,
}

/// What a member that does not watch has seen of the most senior member's lease.
#[derive(Default)]
struct Senior {
    tag: Option<Tag>,
    /// How many reads in a row have found that tag again.
    unchanged: u32,
}

impl<'a> Planner<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        Self {
            shared,
            surveyor: Surveyor::new(shared),
            detector: FailureDetector::new(shared.config.lease),
            history: History::default(),
            senior: Senior::default(),
            founding_since: None,
        }
    }

    pub async fn run(mut self) {
        let Shared { env, state, .. } = self.shared;
        loop {
            self.shared.wait_for(|state| state.id.is_some()).await;
            let began = env.now();
            let (id, member, senior) = {
                let state = state.read();
                (state.id, state.index, state.placement.members.first().cloned())
            };
            let period = match (id, member.zip(senior)) {
                (Some(id), Some((member, senior))) if member as usize >= WATCHERS => {
                    self.check_senior(id, member, &senior).await
                }
                (Some(id), _) => self.round(id).await,
                (None, _) => continue,
            };
            env.sleep_until(began + period).await;
        }
    }

    /// The round of a member that is too junior to watch: it only checks that the most senior
    /// still renews, in case all the watchers have died together. The higher its index, the
    /// longer it waits before it starts to watch, so that only a few ever do.
    async fn check_senior(&mut self, me: MemberId, member: u32, senior: &MemberEntry) -> Duration {
        let tag = self.shared.read_lease(senior.id).await.map(|object| object.tag);
        let unchanged =
            if tag == self.senior.tag { self.senior.unchanged.saturating_add(1) } else { 0 };
        self.senior = Senior { tag, unchanged };
        if unchanged >= 2 * member.ilog2() {
            return self.round(me).await;
        }
        let mut state = self.shared.state.write();
        (state.planning, state.is_watching) = (false, false);
        senior.lease() / 2
    }

    /// Returns how long after its start the next round is due.
    async fn round(&mut self, me: MemberId) -> Duration {
        let Shared { env, config, state, .. } = self.shared;
        let began = env.now();
        state.write().is_watching = true;
        let Survey { listing, round_trip, is_listed } = self.surveyor.survey().await;
        let latency = env.now() - began;
        let (placement, tag, is_own) = {
            let state = state.read();
            (state.placement.clone(), state.tag.clone(), state.own_placement().is_some())
        };
        self.detector.observe(env.now(), round_trip, listing, &placement, me);
        // Our own renewals go on for a while after a stripe has failed, unlike those that go to it.
        // That is no excuse for a member that does not answer probes either.
        if stripe_heartbeat::is_late(self.shared) {
            let (review, limits) = (self.shared.review.lock(), Limits::of(config.lease));
            self.detector.restart_silences(|id| id != me && !review.misses(id.random, limits));
        }
        let duty = self.detector.duty(me, &placement);
        let founder = if is_own { None } else { self.detector.founder(&placement) };
        self.founding_since.take_if(|_| is_own);
        let has_waited = {
            let mut state = state.write();
            // The founder waits for a lease that names it.
            if founder.is_some() && founder != state.founder {
                self.shared.renew_now.notify_one();
            }
            (state.planning, state.founder) = (duty == Duty::Planner, founder);
            state.longest_lease = state.longest_lease.max(self.detector.longest_lease());
            state.joining_since.is_some_and(|since| began - since > 3 * config.lease)
        };
        // A node that is kept waiting needs the leases' lengths, to know whether it is stuck.
        if duty != Duty::None || has_waited {
            self.read_leases(&placement, duty, latency).await;
        }
        state.write().blind = if has_waited { self.detector.blind() } else { Vec::new() };
        if duty == Duty::None {
            return config.lease / 4;
        }
        // Not only the planner, which may never have seen the later one.
        if is_own && state.read().is_lost {
            self.shared.reset_if_older(placement.version).await;
        }
        if duty == Duty::Watcher {
            if is_own {
                self.admit_overlooked(me, (&placement, tag), latency).await;
            }
            return config.lease / 16;
        }
        state.write().troubles = self.detector.troubles(&placement);
        self.revoke_overdue(me, &placement).await;
        if let Some(reset) = is_listed.then(|| self.recover(me, &placement)).flatten() {
            if self.shared.mark_format().await.is_some() {
                self.store(reset.encode(), tag).await;
            }
        } else if let Some(next) = self.next_placement(me, &placement, is_own).await {
            self.publish((&placement, tag), next).await;
        } else {
            // A lease that is ahead stops all planning, so no entry of the log would show an old copy.
            let leases = self.detector.entries.values().flat_map(|entry| &entry.lease);
            match leases.map(|lease| lease.acted_on).max() {
                Some(seen) if is_own && seen > placement.version => {
                    self.shared.reset_if_older(seen).await
                }
                _ => self.collect_garbage(&placement).await,
            }
        }
        // Segments stall while a slot is being released.
        let releasing = state.read().placement.slots.iter().any(|slot| slot.release().is_some());
        config.lease / if releasing { 64 } else { 16 }
    }

    /// Only a listing shows a new lease, and the planner's may fail. So a watcher plans once in its place, if
    /// that admits a node.
    async fn admit_overlooked(
        &mut self,
        me: MemberId,
        (present, tag): (&Placement, Option<Tag>),
        latency: Duration,
    ) {
        let overlooked = self.detector.take_overlooked();
        if overlooked.is_empty() {
            return;
        }
        self.read_leases(present, Duty::Planner, latency).await;
        let next = self.next_placement(me, present, true).await;
        self.history = History::default();
        if let Some(next) =
            next.filter(|next| overlooked.iter().any(|&id| next.index_of(id).is_some()))
        {
            self.publish((present, tag), next).await;
        }
    }

    /// A lease that is ahead of the stored placement shows that the placement was restored or deleted,
    /// and stops all planning. Once no member of a later one can be left, this resets it.
    fn recover(&self, me: MemberId, present: &Placement) -> Option<Placement> {
        let entries = self.detector.entries.iter().filter(|&(&id, _)| !present.is_barred(id));
        let leases = entries.map(|(&id, entry)| Some((id, entry.lease.as_ref()?)));
        let leases: Vec<_> = leases.collect::<Option<_>>()?;
        let is_ahead = |lease: &Lease| lease.acted_on > present.version;
        // One that names this planner as the founder was written since, by a node that has no slot.
        // A node of an earlier release gets none, whomever it names.
        let waits = |id, lease: &Lease| {
            let is_old = lease.newest_format() < Format::NEWEST;
            present.index_of(id).is_none() && (id == me || lease.founder == Some(me) || is_old)
        };
        let has_no_slot =
            |&(id, lease): &(_, &Lease)| lease.revoked || (waits(id, lease) && !is_ahead(lease));
        if !leases.iter().any(|(_, lease)| is_ahead(lease)) || !leases.iter().all(has_no_slot) {
            return None;
        }
        tracing::warn!("the placement is missing or older than its leases; resetting it");
        Some(reset_placement(&self.shared.env, &self.shared.config, leases.into_iter()))
    }

    /// A planner that is not of the placement's cluster may be on a copy of its bucket. It must never
    /// share a placement with those members, so it waits until all are revoked.
    async fn next_placement(
        &mut self,
        me: MemberId,
        present: &Placement,
        is_own: bool,
    ) -> Option<Placement> {
        let Shared { env, config, state, .. } = self.shared;
        let entries = &self.detector.entries;
        let has_left =
            |member: &MemberEntry| entries.get(&member.id).is_some_and(Observation::is_revoked);
        if !is_own && !present.members.iter().all(has_left) {
            return None;
        }
        if !is_own {
            self.shared.mark_format().await?;
        }
        let reports = entries.iter().filter_map(|(&id, entry)| {
            let lease = entry.lease.as_ref()?;
            // Challenge and response: it repeats a random number that only this bucket holds.
            let verified = match is_own {
                true => lease.cluster == present.cluster,
                false => lease.founder == Some(me),
            };
            let verified = verified || id == me;
            Some((id, Report { lease, late: entry.is_late(), verified }))
        });
        let reports = reports.collect();
        let next = plan(present, &reports, config.slots, &mut self.history, env.now());
        let next = match is_own {
            true => succeed(present, next, &reports)?,
            false => {
                let (next, since) = (next?, *self.founding_since.get_or_insert(env.now()));
                let is_patient = env.now() - since < config.lease / 2;
                self.shared.found(present, next, &reports, is_patient).await?
            }
        };
        // A node's bucket never changes, so the id that it has had is still this bucket's alone.
        let cluster = state.read().cluster.filter(|&id| id != 0);
        let cluster = cluster.unwrap_or_else(|| env.random().max(1));
        if cluster != present.cluster {
            tracing::info!("founding cluster {cluster:016x}");
        }
        Some(Placement { cluster, ..next })
    }

    /// A watcher reads only the leases that tell it when to take over, and that it would then revoke.
    /// It allows twice the listing's `latency` at least, or on slow storage it would never read one.
    async fn read_leases(&mut self, placement: &Placement, duty: Duty, latency: Duration) {
        let is_senior = |id| placement.members.iter().take(WATCHERS).any(|member| member.id == id);
        let wanted = self.detector.entries.iter().filter(|&(&id, entry)| {
            let is_new_or_late = entry.lease.is_none() || entry.is_late();
            let matters = duty == Duty::Planner || is_new_or_late || is_senior(id);
            entry.is_stale() && matters && !placement.is_barred(id)
        });
        let wanted: Vec<_> = wanted.map(|(&id, _)| id).collect();
        let this = &*self;
        let lease = self.shared.config.lease;
        let limit = (2 * latency).clamp(lease / 4, lease).max(MIN_STEP_TIMEOUT);
        let readings: Vec<_> = stream::iter(wanted)
            .map(|id| async move { (id, this.shared.read_lease(id).await) })
            .buffer_unordered(MAX_LEASE_READS_IN_FLIGHT)
            .take_until(self.shared.env.sleep(limit))
            .collect()
            .await;
        for (id, object) in readings {
            self.detector.record(id, object);
        }
    }

    async fn revoke_overdue(&mut self, me: MemberId, placement: &Placement) {
        let this = &*self;
        let entries = self.detector.entries.iter();
        let overdue = entries
            .filter(|&(&id, entry)| entry.is_overdue() && id != me && !placement.is_barred(id));
        let revocations = overdue.map(|(&id, entry)| async move {
            tracing::warn!(member = %id, "revoking a lease that was not renewed");
            // The last loads stay in it, for the next primaries.
            let last = entry.lease.clone().unwrap_or_default();
            let revoked = Lease { nonce: this.shared.env.random(), revoked: true, ..last };
            (id, this.shared.swap(&id.path(), entry.tag.as_ref(), encode(&revoked)).await)
        });
        for (id, object) in join_all(revocations).await {
            self.detector.record(id, object);
        }
    }

    /// Stores `next`, or the placement that another planner has logged in its place.
    async fn publish(&self, (present, tag): (&Placement, Option<Tag>), mut next: Placement) {
        let shared = self.shared;
        (next.nonce, next.follows) = (shared.env.random(), present.nonce);
        tracing::debug!(
            version = next.version,
            members = next.members.len(),
            "writing a placement"
        );
        let bytes = next.encode();
        if let Err(problem) = Placement::read(&bytes) {
            return tracing::error!(%problem, "the next placement is too large; run fewer nodes");
        }
        // Side by side, so that the log costs a takeover no time.
        let log = shared.log(present, next.serial, bytes);
        let Some((logged, bytes)) = join(log, shared.seal_leavers(present, &next)).await.0 else {
            // A founder tries again at the log's end.
            if next.cluster == present.cluster {
                shared.reset_if_older(next.version).await;
            }
            return;
        };
        if logged.nonce != next.nonce {
            shared.seal_leavers(present, &logged).await;
        }
        self.store(bytes, tag).await;
        shared.empty_entry(present);
    }

    async fn store(&self, bytes: Bytes, expected: Option<Tag>) {
        if let Some(object) = self.shared.swap(placement::PATH, expected.as_ref(), bytes).await {
            self.shared.apply_placement(object, 0);
        }
    }

    /// Deletes the leases of those who have left. What is missed is listed again in the next round.
    async fn collect_garbage(&self, placement: &Placement) {
        let barred = self.detector.entries.keys().filter(|&&id| placement.is_barred(id));
        let paths: Vec<_> = barred.map(|id| id.path()).collect();
        if !paths.is_empty() {
            let Shared { env, storage, .. } = self.shared;
            let _ = env.timeout(MIN_STEP_TIMEOUT, storage.delete(&paths)).await;
        }
    }
}
