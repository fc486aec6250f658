//! The next placement, as a pure function of the present one and the leases. No I/O.
//!
//! Each slot is first taken one step on by itself: past the members that have left, and through the
//! phases of its move. Unused slots go to their place in the `stripe`. Then `balance` starts new
//! moves for those in use, by their load and by the `room` that they need.

mod balance;
mod room;
mod stripe;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use self::balance::{Side, Usage, balance};
use self::stripe::Stripe;
use crate::lease::{Lease, MemberId};
use crate::placement::{Move, Phase, Placement, Seat, Slot};

/// Far above any real load or size, and low enough that sums cannot overflow.
const MAX_LOAD: u64 = 1 << 32;

/// What a planner knows of one member. It may be out of date.
#[derive(Clone, Copy)]
pub(crate) struct Report<'a> {
    pub lease: &'a Lease,
    /// It may be dying, so it is given nothing new.
    pub late: bool,
    /// It is known to run on this bucket, so its lease is not a copy. Only then is it admitted.
    pub verified: bool,
}

pub(crate) type Reports<'a> = BTreeMap<MemberId, Report<'a>>;

/// `None` if nothing is to change. `slots` matters only to the first placement.
pub(crate) fn plan(present: &Placement, reports: &Reports, slots: u32) -> Option<Placement> {
    // A member may be acting on a placement that we have not seen, or one that was deleted.
    if reports.values().any(|report| report.lease.acted_on > present.version) {
        return None;
    }
    let seats = next_seats(present, reports);
    if seats.is_empty() {
        return None;
    }
    let is_fit = |at: usize| reports.get(&seats[at].id).is_some_and(|report| !report.late);
    let is_strained = |seat: &Seat| reports.get(&seat.id).is_some_and(|it| it.lease.strained);
    let seat_of: BTreeMap<_, _> = seats.iter().map(|seat| seat.id).zip(0..).collect();
    let step = Step {
        version: present.version.checked_add(1)?,
        seats: &seats,
        stripe: Stripe::new(&seats, is_fit),
        calm: (0..seats.len()).all(is_fit),
        strained: seats.iter().map(is_strained).collect(),
        renumbered: present.seats.iter().map(|seat| seat_of.get(&seat.id).copied()).collect(),
    };
    let leases: Vec<_> =
        present.seats.iter().map(|seat| reports.get(&seat.id).map(|report| report.lease)).collect();
    let (mut next_slots, usage): (Vec<_>, Vec<_>) = match present.slots.is_empty() {
        true => (0..slots as usize).map(|number| (step.deal(number, 0), Usage::default())).unzip(),
        false => (present.slots.iter().enumerate())
            .map(|(number, slot)| step.advance(number, slot, leases[slot.primary as usize]))
            .unzip(),
    };
    for side in [Side::Primary, Side::Standby] {
        balance(side, &step, &mut next_slots, &usage);
    }
    let departure = reports.iter().any(|(&id, report)| report.lease.revoked && !present.bars(id));
    let version = step.version;
    let admits_from = if departure { version } else { present.admits_from };
    let changed = departure || seats != present.seats || next_slots != present.slots;
    let (slots, cluster) = (next_slots, present.cluster);
    changed.then_some(Placement { version, nonce: 0, admits_from, seats, slots, cluster })
}

fn next_seats(present: &Placement, reports: &Reports) -> Vec<Seat> {
    let seated: BTreeSet<_> = present.seats.iter().map(|seat| seat.id).collect();
    let staying = present.seats.iter().filter_map(|seat| match reports.get(&seat.id) {
        Some(Report { lease, .. }) if lease.revoked => None,
        Some(Report { lease, .. }) if lease.draining => {
            Some(Seat { draining: true, ..seat.clone() })
        }
        _ => Some(seat.clone()),
    });
    let joining = reports.iter().filter_map(|(&id, &Report { lease, late, verified })| {
        let is_new = id.born >= present.admits_from && !seated.contains(&id);
        let admitted = is_new && verified && !lease.revoked && !late;
        let (lease_ms, draining) = (lease.duration_ms, lease.draining);
        admitted.then(|| Seat { id, address: lease.address.clone(), lease_ms, draining })
    });
    staying.chain(joining).collect()
}

/// What holds for all slots in one step from a placement to the next.
struct Step<'a> {
    version: u64,
    seats: &'a [Seat],
    stripe: Stripe<'a>,
    /// No member is late. Otherwise the members may be about to change, and evening out can wait.
    calm: bool,
    /// For each seat, whether it is to be spared moves that can wait.
    strained: Vec<bool>,
    /// The next position of each present seat, unless it has left.
    renumbered: Vec<Option<u32>>,
}

impl Step<'_> {
    fn is_draining(&self, seat: u32) -> bool {
        self.seats[seat as usize].draining
    }

    /// The slot's next state, and how it is used. `lease` is its primary's.
    fn advance(&self, number: usize, slot: &Slot, lease: Option<&Lease>) -> (Slot, Usage) {
        // A lease says nothing of a tenure or a move that its member had not heard of.
        let since = |version| lease.filter(|lease| lease.acted_on >= version);
        let among = |all: &BTreeMap<u32, u64>| all.get(&(number as u32)).copied().unwrap_or(0);
        let measured = |lease: &Lease| (among(&lease.loads), among(&lease.sizes));
        let (load, size) = since(slot.since).map_or((slot.load, slot.size), measured);
        let (load, size) = (load.min(MAX_LOAD), size.min(MAX_LOAD));
        let answer = slot.moving.and_then(|moving| since(moving.since));
        let is_among = |numbers: &[u32]| numbers.binary_search(&(number as u32)).is_ok();
        let warm = answer.is_some_and(|lease| is_among(&lease.warm));
        let steady = since(slot.since).is_some_and(|lease| !is_among(&lease.unsteady));
        let idle = since(slot.since).is_some_and(|lease| is_among(&lease.idle));

        let mut next = self.survive(number, slot, load);
        self.carry_on(&mut next, load, warm);
        if load == 0 && (self.calm || self.is_draining(next.primary)) {
            self.restripe(number, &mut next);
        }
        // Nothing is warm for an unused slot, so its standby can change at once.
        let dealt = self.stripe.standby(number, next.primary);
        let is_kept = |&standby: &u32| {
            let draining = self.is_draining(standby);
            let replaced =
                if load == 0 { self.calm || draining } else { draining && dealt.is_none() };
            self.stripe.are_apart(standby, next.primary) && !replaced
        };
        let kept = next.standby.filter(is_kept);
        next.standby = kept.or(dealt);
        if next.since == self.version {
            next.size = size;
        }
        let steady = steady && next.since == slot.since;
        (next, Usage { load, size, idle, steady, new_standby: kept.is_none() })
    }

    /// The slot without the members that have left. Only here does a slot change hands without
    /// its primary's release.
    fn survive(&self, number: usize, slot: &Slot, load: u64) -> Slot {
        let renumber = |seat: u32| self.renumbered[seat as usize];
        let standby = slot.standby.and_then(renumber);
        let moving =
            slot.moving.and_then(|moving| Some(Move { to: renumber(moving.to)?, ..moving }));
        let target = moving.map(|moving| moving.to);
        let releasing = slot.release().is_some();
        let (move_target, second) = match renumber(slot.primary) {
            // The target is gone. The primary may have released, so its tenure starts over.
            Some(primary) if releasing && moving.is_none() => (Some(primary), standby),
            Some(primary) => {
                // A target is at least partly warm, so it is the best stand-in for a lost standby.
                let standby = standby.or(target.filter(|&target| target != primary));
                return Slot { primary, standby, moving, ..*slot };
            }
            None if releasing => (target.or(standby), standby),
            None => (standby.or(target), target),
        };
        match move_target {
            Some(move_target) => self.tenure(move_target, second, load),
            None => self.deal(number, load),
        }
    }

    /// Takes the slot's move one phase on, if the primary's lease shows that it has seen the present
    /// phase and that the target is `warm` as of that phase.
    fn carry_on(&self, slot: &mut Slot, load: u64, warm: bool) {
        let Some(moving @ Move { to, .. }) = slot.moving else { return };
        match moving.phase() {
            Phase::Releasing if warm => {
                let standby =
                    if slot.standby == Some(to) { Some(slot.primary) } else { slot.standby };
                *slot = self.tenure(to, standby, load);
            }
            Phase::Releasing => {}
            _ if self.is_draining(to) => slot.moving = None,
            _ if !warm => {}
            Phase::WarmingPrimary => {
                slot.moving = Some(Move::new(to, Phase::Releasing, self.version))
            }
            Phase::WarmingStandby => (slot.standby, slot.moving) = (Some(to), None),
        }
    }

    /// Sends an unused slot to its place in the stripe. A task may open in it at any moment, so
    /// this needs a release like any other move.
    fn restripe(&self, number: usize, slot: &mut Slot) {
        let Some(home) = self.stripe.primary(number) else { return };
        slot.moving = match slot.release() {
            Some(release) => Some(Move { to: home, ..release }),
            None => (home != slot.primary).then(|| Move::new(home, Phase::Releasing, self.version)),
        };
    }

    /// A slot that nobody holds or is warm for.
    fn deal(&self, number: usize, load: u64) -> Slot {
        let primary = self.stripe.primary(number).unwrap_or((number % self.seats.len()) as u32);
        self.tenure(primary, self.stripe.standby(number, primary), load)
    }

    fn tenure(&self, primary: u32, standby: Option<u32>, load: u64) -> Slot {
        let standby = standby.filter(|&standby| standby != primary);
        Slot { primary, since: self.version, standby, load, size: 0, moving: None }
    }
}
