//! Keeping a lease, from its creation to its loss or its surrender.

use std::time::Duration;

use tidemark_env::Instant;
use tidemark_storage::{Swap, Tag};

use crate::format::seal;
use crate::lease::{Lease, MemberId, PRIMARY_SHARE, whole_ms};
use crate::meter::Meter;
use crate::placement::{Seat, Slot};
use crate::retry::persist;
use crate::view::{Shared, View};
use crate::{Role, Tenant};

/// Lives as one member after another, until a drain has finished.
pub(crate) async fn until_drained(shared: &Shared, tenant: &dyn Tenant) {
    while !shared.view.read().is_draining() {
        if shared.refresh().await {
            let born = shared.view.read().placement.version;
            let id = MemberId { born, random: shared.env.random() };
            Life { shared, tenant, id, tag: None, meter: Meter::default() }.run().await;
        } else {
            shared.env.sleep(shared.config.lease / 4).await;
        }
    }
}

/// One member, from its first lease to its last.
struct Life<'a> {
    shared: &'a Shared,
    tenant: &'a dyn Tenant,
    id: MemberId,
    /// Of the last write that won.
    tag: Option<Tag>,
    meter: Meter,
}

impl Life<'_> {
    async fn run(mut self) {
        let Shared { env, view, renew_now, .. } = self.shared;
        while !self.is_over(&view.read()) {
            let lease = self.next_lease();
            let sent = env.now();
            if !self.write(&lease).await {
                tracing::warn!(member = %self.id, "the lease was revoked; joining again");
                return self.step_down();
            }
            self.extend(sent).await;
            let _ = env.timeout(sent + self.period() - env.now(), renew_now.notified()).await;
        }
        self.step_down();
        // This spares the planner the wait. If it loses, the lease has ended already.
        let revoked = Lease { revoked: true, ..self.next_lease() };
        self.write(&revoked).await;
        tracing::info!(member = %self.id, "gave up the lease");
    }

    /// It can never have a seat again, or it is draining and nobody needs it any more.
    fn is_over(&self, view: &View) -> bool {
        let placement = &view.placement;
        let is_needed = |seat: u32| {
            let stays = |(other, move_target): (u32, &Seat)| other != seat && !move_target.draining;
            // Other primaries decide when its standbys are replaced, so it can only stop waiting.
            let needs = |slot: &Slot| match self.has_timed_out(view) {
                true => slot.primary == seat,
                false => slot.role(seat) != Role::None,
            };
            placement.slots.iter().any(needs) && (0..).zip(&placement.seats).any(stays)
        };
        placement.bars(self.id) || (view.is_draining() && !view.seat.is_some_and(is_needed))
    }

    /// A node that is busy with reads may never catch up, and a cache is not worth waiting for.
    fn has_timed_out(&self, view: &View) -> bool {
        let Shared { env, config, .. } = self.shared;
        view.draining_since.is_some_and(|since| env.now() - since >= config.drain_timeout)
    }

    fn next_lease(&mut self) -> Lease {
        let Shared { env, config, view, .. } = self.shared;
        let (placement, draining, hurries) = {
            let view = view.read();
            (view.placement.clone(), view.is_draining(), self.has_timed_out(&view))
        };
        if let Some(seat) = placement.seat_of(self.id) {
            self.meter.measure(env.now(), &placement, seat, self.tenant.report());
        }
        Lease {
            nonce: env.random(),
            address: config.address.clone(),
            duration_ms: whole_ms(config.lease),
            acted_on: placement.version,
            cluster: placement.cluster,
            founder: view.read().founder,
            draining,
            revoked: false,
            loads: self.meter.loads(),
            sizes: self.meter.sizes(),
            idle: self.meter.idle(),
            strained: self.meter.is_strained(),
            warm: if hurries { self.meter.moving() } else { self.meter.warm() },
            unsteady: self.meter.unsteady(),
        }
    }

    async fn write(&mut self, lease: &Lease) -> bool {
        let Shared { env, storage, config, .. } = self.shared;
        let (path, bytes) = (self.id.path(), seal(lease));
        let swap = || storage.swap(&path, self.tag.as_ref(), bytes.clone());
        let Swap::Won(tag) = persist(env, config.lease, swap).await else { return false };
        self.tag = Some(tag);
        true
    }

    /// Lets the lease run from `sent`, when the renewal that has just won was first sent.
    async fn extend(&self, sent: Instant) {
        let Shared { env, config, view, .. } = self.shared;
        let ends = sent + config.lease.mul_f64(PRIMARY_SHARE);
        {
            let mut view = view.write();
            if env.now() < view.lease_ends {
                view.lease_ends = ends;
                return;
            }
        }
        // During a lapse the lease may have been revoked and deleted, and then written again by
        // late copies of our own requests. It is deleted only after the placement has dropped us.
        if self.shared.refresh().await {
            self.shared.update(|view| (view.id, view.lease_ends) = (Some(self.id), ends));
        }
    }

    fn step_down(&self) {
        self.shared.update(|view| (view.id, view.lease_ends) = (None, Instant::default()));
    }

    /// A move waits for the primary's word that the target is warm, so it then speaks more often.
    fn period(&self) -> Duration {
        self.shared.config.lease / if self.shared.view.read().moving { 8 } else { 4 }
    }
}
