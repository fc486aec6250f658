//! Keeps a departed node's place in its slots for a while, so that the files on its disk stay of use.
//!
//! A node that stops to restart, or dies, leaves an [`Absence`], and a [`Reservation`] in each of its slots.
//! When it is back it takes the same roles again. After a planned stop its slots wait without a standby, so
//! nothing is copied. A dead node may never return, so its slots get other standbys meanwhile.
//!
//! If both of a slot's nodes restart, they take turns: the second leaves once the first is back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_env::Instant;

use super::balance::Side;
use super::round_robin::RoundRobin;
use super::standing::Standing;
use super::{Reports, Step};
use crate::constants::{ABSENCE_COUNTDOWN_STEP, PROMPT_RESTART, REBUILD_LIMIT};
use crate::placement::{Absence, MemberEntry, Move, Phase, Placement, Reservation, Slot};

/// This planner's timers of the absences.
#[derive(Default)]
pub(super) struct Countdown {
    /// When each one's time was last counted down.
    counted: BTreeMap<u64, Instant>,
    /// For each planned one, whether its node has left, and since when that has been so.
    restarts: BTreeMap<u64, (bool, Instant)>,
}

impl Countdown {
    /// The restarts whose drain, or else whose time away, has not yet lasted [`PROMPT_RESTART`].
    pub fn prompt_restarts(&self, now: Instant) -> BTreeSet<u64> {
        let prompt = self.restarts.iter().filter(|(_, (_, since))| now - *since < PROMPT_RESTART);
        prompt.map(|(&id, _)| id).collect()
    }

    fn time_restarts(&mut self, now: Instant, all: &[Absence], is_member: impl Fn(u64) -> bool) {
        let time = |&Absence { id, .. }: &Absence| {
            let has_left = !is_member(id);
            let known = self.restarts.get(&id).copied().filter(|known| known.0 == has_left);
            (id, known.unwrap_or((has_left, now)))
        };
        self.restarts = all.iter().filter(|it| it.is_restart()).map(time).collect();
    }

    /// What is left is written to the placement in steps, so that the next planner goes on from there.
    fn count(&mut self, now: Instant, absences: &mut [Absence]) {
        self.counted.retain(|&id, _| absences.iter().any(|absence| absence.id == id));
        for absence in absences {
            let counted = self.counted.entry(absence.id).or_insert(now);
            let (elapsed, left) = (now - *counted, Duration::from_millis(absence.left_ms));
            if elapsed >= left.min(ABSENCE_COUNTDOWN_STEP) {
                (absence.left_ms, *counted) =
                    (left.saturating_sub(elapsed).as_millis() as u64, now);
            }
        }
    }
}

/// The absences for which slots may be reserved in the next placement, which has these `members`.
/// `sizes` are those of the present slots.
pub(super) fn next_absences(
    present: &Placement,
    reports: &Reports,
    round_robin: &RoundRobin,
    sizes: &[u64],
    countdown: &mut Countdown,
    now: Instant,
) -> Vec<Absence> {
    let (members, mut absences) = (round_robin.members, present.absences.clone());
    let is_member = |id: u64| members.iter().any(|member| member.id.random == id);
    for member in &present.members {
        let Some(lease) = reports.get(&member.id).map(|report| report.lease) else { continue };
        let has_left_unplanned = lease.revoked && !lease.draining;
        if has_left_unplanned || lease.is_restarting {
            // Its time starts only once it has left.
            let known = absences.extract_if(.., |absence| absence.id == member.id.random).last();
            absences.push(Absence {
                id: member.id.random,
                address: known.map_or_else(|| member.address.clone(), |known| known.address),
                zone: member.zone.clone(),
                left_ms: lease.restart_timeout_ms,
                is_planned: lease.is_restarting,
                ..Absence::default()
            });
        }
    }
    absences.sort_by_key(|absence| absence.id);
    countdown.counted.retain(|&id, _| !is_member(id));
    countdown.count(now, &mut absences);
    countdown.time_restarts(now, &absences, is_member);
    for absence in &mut absences {
        absence.lost_with_its_zone |= round_robin.is_zone_lost(&absence.zone);
    }
    if !absences.is_empty() {
        let joining = members.iter().filter(|member| present.index_of(member.id).is_none());
        joining.for_each(|member| inherit(&mut absences, member, present, round_robin));
    }
    replace_replicas(&mut absences, present, round_robin, sizes);
    absences.retain(|absence| absence.left_ms > 0 || !absence.is_replaced);
    absences
}

/// A node with a new address takes the place of an absent one of its zone. It may be the same machine,
/// and if not, it is the right one to load those slots. A place is also free while the member at its address
/// cannot take it up: that is still stopping, or nobody reaches it.
/// Slots that wait without a standby come first, and then the latest absence.
fn inherit(
    absences: &mut [Absence],
    new: &MemberEntry,
    present: &Placement,
    round_robin: &RoundRobin,
) {
    let is_among = |all: &[MemberEntry], address: &str| all.iter().any(|it| it.address == address);
    let is_known = is_among(&present.members, &new.address)
        || absences.iter().any(|absence| absence.address == new.address);
    let holder =
        |it: &Absence| round_robin.members.iter().rfind(|member| member.address == it.address);
    let is_vacant = |it: &&mut Absence| {
        let has_just_joined =
            holder(it).is_some_and(|member| present.index_of(member.id).is_none());
        it.zone == new.zone && round_robin.at_address(&it.address).is_none() && !has_just_joined
    };
    let rank = |it: &&mut Absence| (it.is_replaced, holder(it).is_some(), Reverse(it.left_ms));
    if !is_known && let Some(absence) = absences.iter_mut().filter(is_vacant).min_by_key(rank) {
        absence.address = new.address.clone();
    }
}

/// Decides whose replicas other members load: those of nodes that have died or are overdue. For a lost
/// zone's they must have room.
fn replace_replicas(
    absences: &mut [Absence],
    present: &Placement,
    round_robin: &RoundRobin,
    sizes: &[u64],
) {
    let away = absences
        .iter()
        .filter(|it| !it.is_replaced && round_robin.at_address(&it.address).is_none());
    let mut missing = BTreeMap::from_iter(away.map(|absence| (absence.id, 0)));
    for (slot, size) in present.slots.iter().zip(sizes) {
        let replicas = slot.replicas().map(|member| present.members[member as usize].id.random);
        let mut ids = slot.reserved.map(|it| it.absence).into_iter().chain(replicas);
        if let Some(id) = ids.find(|id| missing.contains_key(id)) {
            *missing.entry(id).or_default() += size;
        }
    }
    let held = 2 * sizes.iter().sum::<u64>() - missing.values().sum::<u64>();
    let mut room = (REBUILD_LIMIT * round_robin.open.len() as u64).saturating_sub(held);
    for absence in absences.iter_mut().filter(|it| !it.is_planned || it.left_ms == 0) {
        if let Some(&size) = missing.get(&absence.id)
            && (size <= room || !absence.lost_with_its_zone)
        {
            (absence.is_replaced, room) = (true, room.saturating_sub(size));
        }
    }
}

impl Step<'_> {
    /// A reservation for `member`, if it is absent or about to be.
    fn reservation(&self, member: &MemberEntry, as_primary: bool) -> Option<Reservation> {
        Some(Reservation {
            absence: self.absence(member.id.random)?.id,
            as_primary,
            is_replaced: false,
        })
    }

    fn absence(&self, id: u64) -> Option<&Absence> {
        self.absences.iter().find(|absence| absence.id == id)
    }

    /// The member that takes up the reservation, once its node is back and fit.
    pub(super) fn returned(&self, reservation: Reservation) -> Option<u32> {
        self.round_robin.at_address(&self.absence(reservation.absence)?.address)
    }

    /// The present slot's reservation, and one for each replica that it loses in this step.
    pub(super) fn reservations(&self, slot: &Slot) -> impl Iterator<Item = Reservation> {
        let lost = slot.replicas().filter(|&member| self.renumbered[member as usize].is_none());
        let new = lost.filter_map(|member| {
            let as_primary = Side::Primary.member(slot) == Some(member);
            self.reservation(&self.present_members[member as usize], as_primary)
        });
        let all = slot.awaited().into_iter().chain(new).chain(slot.reserved);
        all.filter_map(|it| {
            Some(Reservation { is_replaced: self.absence(it.absence)?.is_replaced, ..it })
        })
    }

    /// Makes, takes up or ends the reservation of a slot in use, which was `present` before this step.
    pub(super) fn update_reservation(&self, present: &Slot, slot: &mut Slot) {
        let primary = slot.primary;
        let is_for_another = |it: &Reservation| {
            self.returned(*it) != Some(primary) && it.absence != self.id(primary)
        };
        let lost = self.reservations(present).find(is_for_another);
        slot.reserved = match slot.standby {
            None => (lost.and_then(|lost| self.await_node(lost, slot)))
                .or_else(|| self.reserve_for_restart(present, slot)),
            Some(_) => {
                self.reserve_for_restart(present, slot).or_else(|| self.move_back(lost?, slot))
            }
        };
    }

    fn id(&self, member: u32) -> u64 {
        self.members[member as usize].id.random
    }

    pub(super) fn is_restarting(&self, member: u32) -> bool {
        self.absence(self.id(member)).is_some()
    }

    /// Whether the slot is reserved for its primary, which is to swap roles with the standby and leave.
    pub(super) fn is_primarys_turn(&self, slot: &Slot) -> bool {
        slot.awaited().is_some_and(|it| it.absence == self.id(slot.primary))
    }

    /// Whether `member` restarts, and may leave a slot to its `other` member meanwhile.
    fn may_leave_to(&self, member: u32, other: u32) -> bool {
        // One order for all slots, so that no two nodes wait for each other. A whole zone has one turn.
        let turn = |member: u32| (&self.members[member as usize].zone, member);
        self.is_restarting(member)
            && match self.standings[other as usize] {
                Standing::Failing => false,
                _ if self.is_draining(other) => {
                    self.is_restarting(other) && turn(member) < turn(other)
                }
                Standing::Slow => self.prompt_restarts.contains(&self.id(member)),
                Standing::Fit | Standing::Unproven => true,
            }
    }

    /// If one of the slot's two members is about to restart, and the other can do without it. That calls
    /// off any move that is still warming up, since the restart would wait for the copy.
    fn reserve_for_restart(&self, present: &Slot, slot: &mut Slot) -> Option<Reservation> {
        let (primary, standby) = (slot.primary, slot.standby?);
        let pairs = [(primary, standby), (standby, primary)];
        let (leaving, staying) = pairs.into_iter().find(|it| self.may_leave_to(it.0, it.1))?;
        if slot.release().is_some_and(|release| release.to != staying) {
            return present.awaited().filter(|it| self.absence(it.absence).is_some());
        }
        slot.moving = slot.moving.filter(|moving| moving.to == staying);
        let as_primary = match present.awaited() {
            Some(earlier) => earlier.as_primary == (earlier.absence == self.id(leaving)),
            None => {
                let was_swapping = present.moving.is_some() && present.target() == present.standby;
                (self.renumbered[present.primary as usize] == Some(leaving)) != was_swapping
            }
        };
        self.reservation(&self.members[leaving as usize], as_primary)
    }

    /// For a slot without a standby. Gives what is left of the reservation.
    fn await_node(&self, reservation: Reservation, slot: &mut Slot) -> Option<Reservation> {
        let Some(member) = self.returned(reservation) else {
            // A primary that is to give its tasks up needs a standby. One that restarts is mostly back
            // before another could have copied them.
            let is_worth_waiting = self.prompt_restarts.contains(&reservation.absence)
                && self.standings[slot.primary as usize] != Standing::Failing
                && (self.is_restarting(slot.primary) || !self.is_draining(slot.primary));
            let is_urgent = self.is_giving_up(slot.primary)
                && !self.round_robin.open.is_empty()
                && !is_worth_waiting;
            return Some(Reservation {
                is_replaced: reservation.is_replaced || is_urgent,
                ..reservation
            });
        };
        slot.standby = Some(member);
        let back = Move::new(member, Phase::WarmingPrimary, self.version);
        slot.moving = slot.moving.or(reservation.as_primary.then_some(back));
        None
    }

    /// The same for a slot with another standby, which it keeps until the node that is back is warm.
    fn move_back(&self, reservation: Reservation, slot: &mut Slot) -> Option<Reservation> {
        if let Some(member) = self.returned(reservation).filter(|_| slot.moving.is_none()) {
            let phase =
                if reservation.as_primary { Phase::WarmingPrimary } else { Phase::WarmingStandby };
            let fits =
                self.round_robin.are_apart(slot.primary, member) && self.has_room(member, phase);
            if slot.standby == Some(member) || !fits {
                return None;
            }
            slot.moving = Some(Move::new(member, phase, self.version));
        }
        Some(Reservation { is_replaced: true, ..reservation })
    }
}
