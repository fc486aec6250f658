//! Creates and renews a node's lease, until it is revoked or the node has drained.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use tidemark_env::Instant;
use tidemark_protocol::Format;
use tidemark_storage::{Swap, Tag};

use crate::cluster_state::{ClusterState, Shared};
use crate::constants::LEASE_VALID_SHARE;
use crate::format::encode;
use crate::lease::{Lease, MemberId, whole_ms};
use crate::load::LoadTracker;
use crate::overlapping_retry::retry_until_available;
use crate::placement::{MemberEntry, Slot};
use crate::{Host, Role, stripe_heartbeat};

/// Joins, and joins again as a new member after each revocation, until a drain has finished.
pub(crate) async fn until_drained(shared: &Shared, host: &dyn Host) {
    while !shared.state.read().is_draining {
        if shared.refresh().await {
            let born = shared.state.read().placement.version;
            let id = MemberId { born, random: shared.env.random() };
            Renewer { shared, host, id, tag: None, tracker: LoadTracker::default() }.run().await;
        } else {
            shared.env.sleep(shared.config.lease / 4).await;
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
}

impl Renewer<'_> {
    async fn run(mut self) {
        let Shared { env, state, renew_now, .. } = self.shared;
        let mut extending = None;
        while !self.is_over(&state.read()) {
            if stripe_heartbeat::is_late(self.shared) {
                let _ = env.timeout(self.period(), renew_now.notified()).await;
                continue;
            }
            let lease = self.next_lease();
            let sent = env.now();
            if !join(self.write(&lease), OptionFuture::from(extending.take())).await.0 {
                tracing::warn!(member = %self.id, "the lease was revoked; joining again");
                return self.step_down();
            }
            // After a lapse this takes a request. If that delayed the next renewal, then on slow
            // storage the lease would have lapsed again each time.
            let mut extend = Box::pin(Self::extend(self.shared, self.id, sent));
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

    /// The member has been removed for good, or it is draining and no slot needs it any more.
    fn is_over(&self, state: &ClusterState) -> bool {
        let placement = &state.placement;
        let is_needed = |member: u32| {
            let stays = |(other, entry): (u32, &MemberEntry)| other != member && !entry.draining;
            // Other primaries decide when its standbys are replaced, so it can only stop waiting.
            let needs = |slot: &Slot| match state.drain_timed_out {
                true => slot.primary == member,
                false => slot.role(member) != Role::None,
            };
            placement.slots.iter().any(needs) && (0..).zip(&placement.members).any(stays)
        };
        placement.is_barred(self.id) || (state.is_draining && !state.index.is_some_and(is_needed))
    }

    fn next_lease(&mut self) -> Lease {
        let Shared { env, config, state, .. } = self.shared;
        let (placement, draining, drain_timed_out) = {
            let state = state.read();
            (state.placement.clone(), state.is_draining, state.drain_timed_out)
        };
        if let Some(member) = placement.index_of(self.id) {
            self.tracker.measure(env.now(), &placement, member, self.host.report());
        }
        let room = self.host.room();
        let refused = room.refused.iter().filter_map(|task| placement.slot_number(task));
        Lease {
            full: room.is_full,
            refused: BTreeSet::from_iter(refused).into_iter().collect(),
            nonce: env.random(),
            address: config.address.clone(),
            duration_ms: whole_ms(config.lease),
            acted_on: placement.version,
            cluster: placement.cluster,
            founder: state.read().founder,
            draining,
            revoked: false,
            newest_format_number: Format::NEWEST.number(),
            loads: self.tracker.loads(),
            sizes: self.tracker.sizes(),
            idle: self.tracker.idle(),
            pending_loads: self.host.pending_loads(),
            throttled: self.tracker.is_throttled(),
            warm: if drain_timed_out { self.tracker.moving() } else { self.tracker.warm() },
        }
    }

    async fn write(&mut self, lease: &Lease) -> bool {
        let Shared { env, storage, config, .. } = self.shared;
        let (path, bytes) = (self.id.path(), encode(lease));
        let swap = || storage.swap(&path, self.tag.as_ref(), bytes.clone());
        let Swap::Won(tag) = retry_until_available(env, config.lease, swap).await else {
            return false;
        };
        self.tag = Some(tag);
        true
    }

    /// Lets the lease run from `sent`, when the renewal that has just won was first sent.
    async fn extend(shared: &Shared, id: MemberId, sent: Instant) {
        let Shared { env, config, state, .. } = shared;
        let ends = sent + config.lease.mul_f64(LEASE_VALID_SHARE);
        {
            let mut state = state.write();
            if env.now() < state.lease_ends {
                state.lease_ends = ends;
                return;
            }
        }
        // During a lapse the lease may have been revoked and deleted, and then written again by
        // delayed duplicates of our own requests. It is deleted only after the placement has dropped us.
        if shared.refresh().await {
            shared.update(|state| (state.id, state.lease_ends) = (Some(id), ends));
        }
    }

    fn step_down(&self) {
        self.shared.update(|state| (state.id, state.lease_ends) = (None, Instant::default()));
    }

    /// Halved during a move, which waits for the primary to report that the target is warm.
    fn period(&self) -> Duration {
        self.shared.config.lease / if self.shared.state.read().moving { 8 } else { 4 }
    }
}
