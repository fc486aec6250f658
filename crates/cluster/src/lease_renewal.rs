//! Creates and renews a node's lease, until it is revoked, the node is failing, or it has drained.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use tidemark_bundle::Report;
use tidemark_protocol::Format;
use tidemark_protocol::wire::Trouble;
use tidemark_storage::{Swap, Tag};

use crate::cluster_state::{ClusterState, Shared};
use crate::constants::{BLOCKED_RELEASE_RENEWALS, LEASE_VALID_SHARE, MAX_PROBATION_DOUBLINGS};
use crate::format::encode;
use crate::lease::{Lease, MemberId, whole_ms};
use crate::lease_time::LeaseTime;
use crate::load::LoadTracker;
use crate::overlapping_retry::retry_until_available;
use crate::review::{Limits, RequestTimer, is_failure};
use crate::{Host, Role, stripe_heartbeat};

/// Joins, and joins again as a new member after each revocation, until a drain has finished.
pub(crate) async fn until_drained(shared: &Shared, host: &dyn Host) {
    let Shared { env, config, review, .. } = shared;
    let (probation, mut pause) = (Limits::of(config.lease).probation, Duration::ZERO);
    while !shared.state.read().is_draining {
        // A member whose storage fails would only be revoked again.
        if review.lock().verdict != Trouble::StorageFails && shared.refresh().await {
            let born = shared.state.read().placement.version;
            let id = MemberId { born, random: shared.env.random() };
            shared.register(id).await;
            let (began, tracker) = (env.now(), LoadTracker::default());
            Renewer { shared, host, id, tag: None, tracker, last_bundle: 0, blocked_renewals: 0 }
                .run()
                .await;
            // Only another lease can show how its writes fare now.
            review.lock().renewals = RequestTimer::default();
            // It may be given slots again at once: as the last member, or by a planner that knows no troubles.
            let is_soon = env.now() - began < probation && is_failure(review.lock().trouble());
            let longest = probation * (1 << MAX_PROBATION_DOUBLINGS);
            pause = if is_soon { (2 * pause).clamp(probation, longest) } else { Duration::ZERO };
            if is_soon {
                let _ = env.timeout(pause, shared.wait_for(|state| state.is_draining)).await;
            }
        } else {
            env.sleep(config.lease / 4).await;
        }
    }
}

/// Renews one member's lease.
struct Renewer<'a> {
    shared: &'a Shared,
    host: &'a dyn Host,
    id: MemberId,
    /// Of the last write that won.
    tag: Option<Tag>,
    tracker: LoadTracker,
    /// The last that was confirmed.
    last_bundle: u64,
    /// How many in a row have had a release wait for the bundle after that.
    blocked_renewals: u32,
}

impl Renewer<'_> {
    async fn run(mut self) {
        let Shared { env, storage, state, renew_now, config, .. } = self.shared;
        let (mut extending, mut next_write) = (None, env.now());
        while !self.is_over(&state.read()) {
            if stripe_heartbeat::is_late(self.shared) {
                let _ = env.timeout(self.period(), renew_now.notified()).await;
                continue;
            }
            // Storage would hold an earlier write back, and the lease would run from before that wait.
            if env.now() < next_write {
                env.sleep_until(next_write).await;
            }
            let lease = self.next_lease();
            let (sent, ends) =
                (env.now(), LeaseTime::after(env, config.lease.mul_f64(LEASE_VALID_SHARE)));
            next_write = sent + storage.write_interval();
            if !join(self.write(&lease), OptionFuture::from(extending.take())).await.0 {
                tracing::warn!(member = %self.id, "the lease was revoked; joining again");
                return self.step_down();
            }
            // After a lapse this takes a request. If that delayed the next renewal, then on slow
            // storage the lease would have lapsed again each time.
            let mut extend = Box::pin(Self::extend(self.shared, self.id, ends));
            if env.timeout(sent + self.period() - env.now(), &mut extend).await.is_err() {
                extending = Some(extend);
                continue;
            }
            let _ = env.timeout(sent + self.period() - env.now(), renew_now.notified()).await;
        }
        self.step_down();
        // This saves the planner from waiting the lease out. If the swap loses, it is revoked already.
        let revoked = Lease { revoked: true, ..self.next_lease() };
        self.write(&revoked).await;
        tracing::info!(member = %self.id, "gave up the lease");
    }

    /// The member has been removed for good, or it may have slots that it cannot serve, or it is draining and
    /// no slot needs it any more.
    fn is_over(&self, state: &ClusterState) -> bool {
        let placement = &state.placement;
        let is_needed = |member| placement.needs(member, state.drain_timed_out);
        let has_slots = |member| placement.slots.iter().any(|slot| slot.role(member) != Role::None);
        let is_failing = is_failure(self.shared.review.lock().verdict);
        let may_have_slots = || state.index.is_some_and(has_slots) || self.is_blind();
        // Only a seal can take the slots from a member whose bundles fail.
        let cannot_commit =
            self.blocked_renewals > BLOCKED_RELEASE_RENEWALS || self.shared.bundles.is_stopped();
        placement.is_barred(self.id)
            || cannot_commit
            || (is_failing && may_have_slots())
            || (state.is_draining && !state.index.is_some_and(is_needed))
    }

    /// Whether it is waiting for the placement, and has been for as long as a lease.
    fn is_blind(&self) -> bool {
        let Shared { env, config, review, .. } = self.shared;
        review.lock().placement_reads.waited(env.now()) >= config.lease
    }

    fn next_lease(&mut self) -> Lease {
        let Shared { env, config, state, .. } = self.shared;
        let (placement, [draining, is_restarting, drain_timed_out], is_unproven, bundles) = {
            let state = state.read();
            let is_unproven = self.shared.proven_since(&state).is_none();
            (
                state.placement.clone(),
                [state.is_draining, state.is_restarting, state.drain_timed_out],
                is_unproven,
                self.shared.bundles.report(),
            )
        };
        self.note_bundles(&bundles);
        if let Some(member) = placement.index_of(self.id) {
            let (now, tracker) = (env.now(), &mut self.tracker);
            let due = tracker.due_slots(now, &placement, member);
            let is_due = |task: &_| placement.slot_number(task).is_some_and(|it| due.contains(&it));
            let tasks = if due.is_empty() { Vec::new() } else { self.host.report(&is_due) };
            let is_in_trouble = self.shared.review.lock().trouble() != Trouble::None;
            tracker.measure(now, &placement, member, tasks, is_in_trouble);
        }
        let mut warm = if drain_timed_out { self.tracker.moving() } else { self.tracker.warm() };
        warm.retain(|slot| bundles.unreleased.binary_search(slot).is_err());
        let room = self.host.room();
        let refused = room.refused.iter().filter_map(|task| placement.slot_number(task));
        let (loads, throttled) = (self.tracker.loads(), self.tracker.is_throttled());
        let (trouble, reaches_a_peer) = {
            let mut review = self.shared.review.lock();
            review.load = loads.values().copied().fold(0, u64::saturating_add);
            review.is_throttled = throttled;
            (review.trouble().into(), review.reaches_a_peer(Limits::of(config.lease)))
        };
        Lease {
            restart_timeout_ms: whole_ms(config.restart_timeout),
            is_restarting: draining && is_restarting,
            overdue: self.tracker.overdue(),
            trouble,
            is_unproven,
            reaches_a_peer,
            is_blind: self.is_blind(),
            has_headroom: self.host.has_headroom(),
            full: room.is_full,
            has_standbys_to_evict: room.has_standbys_to_evict,
            refused: BTreeSet::from_iter(refused).into_iter().collect(),
            nonce: env.random(),
            address: config.address.clone(),
            zone: config.zone.clone(),
            duration_ms: whole_ms(config.lease),
            acted_on: placement.version,
            cluster: placement.cluster,
            founder: state.read().founder,
            draining,
            revoked: false,
            newest_format_number: Format::NEWEST.number(),
            loads,
            sizes: self.tracker.sizes(),
            unfilled: self.tracker.unfilled(),
            idle: self.tracker.idle(),
            // Only a drain reads it, and counting visits every replica.
            pending_loads: if placement.members.iter().any(|it| it.draining) {
                self.host.pending_loads()
            } else {
                0
            },
            throttled,
            holds_tasks_back: self.tracker.stalls_writes(env.now(), self.host.refused_segments())
                || self.host.is_filling_for_reads(),
            warm,
            last_bundle: bundles.confirmed,
            at_home: bundles.at_home,
            empty: bundles.empty,
        }
    }

    fn note_bundles(&mut self, report: &Report) {
        let is_blocked = !report.unreleased.is_empty() && report.confirmed == self.last_bundle;
        self.blocked_renewals = if is_blocked { self.blocked_renewals + 1 } else { 0 };
        self.last_bundle = report.confirmed;
    }

    async fn write(&mut self, lease: &Lease) -> bool {
        let Shared { env, storage, config, .. } = self.shared;
        let (path, bytes) = (self.id.path(), encode(lease));
        let swap = || storage.swap(&path, self.tag.as_ref(), bytes.clone());
        let write = retry_until_available(env, config.lease, swap);
        let Swap::Won(tag) = self.shared.timed(|review| &mut review.renewals, write).await else {
            return false;
        };
        self.tag = Some(tag);
        true
    }

    /// Lets the lease run until it `ends`, which counts from when the renewal that has just won was first sent.
    async fn extend(shared: &Shared, id: MemberId, ends: LeaseTime) {
        let Shared { env, state, .. } = shared;
        {
            let mut state = state.write();
            if state.lease_ends.is_ahead(env) {
                state.lease_ends = ends;
                return;
            }
        }
        // During a lapse the lease may have been revoked and deleted, and then written again by
        // delayed duplicates of our own requests. It is deleted only after the placement has dropped us.
        // Another cluster may also have come and gone, and left an old copy of this one's objects. Only the seal tells.
        let has_lapsed = state.read().id == Some(id);
        let is_sealed = async { has_lapsed && shared.is_sealed(id).await };
        let (is_fresh, is_sealed) = join(shared.refresh(), is_sealed).await;
        if is_sealed {
            shared.bundles.stop();
        } else if is_fresh {
            shared.update(|state| (state.id, state.lease_ends) = (Some(id), ends));
        }
    }

    fn step_down(&self) {
        self.shared.bundles.stop();
        self.shared.update(|state| (state.id, state.lease_ends) = (None, LeaseTime::default()));
    }

    /// Halved during a move, which waits for the primary to report that the target is warm.
    fn period(&self) -> Duration {
        self.shared.config.lease / if self.shared.state.read().moving { 8 } else { 4 }
    }
}
