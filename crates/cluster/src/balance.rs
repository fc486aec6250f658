//! Choosing moves for slots that are in use: off draining members, and from heavy ones to light.

use std::collections::BTreeSet;

use crate::meter::TASK_LOAD;
use crate::placement::{Move, Phase, Slot};
use crate::plan::Step;

/// The cost of a move falls on its target, which has to warm up.
const MAX_MOVES_TO_A_SEAT: usize = 16;
/// Two seats are even while their loads differ by less than this share of the mean.
const TOLERANCE_PERCENT: u64 = 15;
/// A move takes at most this share of the difference, so it never calls for a move back.
const MAX_STEP_PERCENT: u64 = 60;

/// Holders and standbys are evened out alike, but apart.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Side {
    Holder,
    Standby,
}

impl Side {
    /// Who will be on this side of `slot` once its move is over.
    fn seat(self, slot: &Slot) -> Option<u32> {
        let Some(moving) = slot.moving else {
            return if self == Self::Holder { Some(slot.holder) } else { slot.standby };
        };
        match (self, moving.phase()) {
            (Self::Holder, Phase::WarmingStandby) => Some(slot.holder),
            (Self::Holder, _) | (Self::Standby, Phase::WarmingStandby) => Some(moving.to),
            (Self::Standby, _) if slot.standby == Some(moving.to) => Some(slot.holder),
            (Self::Standby, _) => slot.standby,
        }
    }
}

pub(crate) fn balance(side: Side, step: &Step, slots: &mut [Slot], loads: &[u64]) {
    let mut accounts = vec![Account::default(); step.seats.len()];
    for (number, slot) in slots.iter().enumerate().filter(|&(number, _)| loads[number] > 0) {
        if let Some(target) = slot.target() {
            accounts[target as usize].incoming += 1;
        }
        if let Some(seat) = side.seat(slot) {
            let account = &mut accounts[seat as usize];
            account.load += loads[number];
            account.movable.extend(slot.moving.is_none().then_some(number));
        }
    }
    let mut scales = Scales { side, step, slots, loads, accounts, takers: BTreeSet::new() };
    step.stripe.open.iter().for_each(|&seat| scales.offer(seat));
    scales.empty_draining();
    if step.calm {
        scales.even_out();
    }
}

#[derive(Clone, Default)]
struct Account {
    /// As it will be once all moves are over.
    load: u64,
    incoming: usize,
    movable: Vec<usize>,
}

struct Scales<'a> {
    side: Side,
    step: &'a Step<'a>,
    slots: &'a mut [Slot],
    loads: &'a [u64],
    accounts: Vec<Account>,
    /// The seats that can take another move, lightest first.
    takers: BTreeSet<(u64, u32)>,
}

impl Scales<'_> {
    fn empty_draining(&mut self) {
        let step = self.step;
        for from in (0..self.accounts.len() as u32).filter(|&seat| step.is_draining(seat)) {
            for number in self.accounts[from as usize].movable.clone() {
                if let Some(&(_, to)) = self.takers.iter().find(|&&(_, to)| self.may_go(number, to))
                {
                    self.start(number, from, to);
                }
            }
        }
    }

    fn even_out(&mut self) {
        let open = self.step.stripe.open.iter();
        let mut givers: BTreeSet<_> = open.map(|&seat| (self.load(seat), seat)).collect();
        let mean = givers.iter().map(|(load, _)| load).sum::<u64>() / givers.len().max(1) as u64;
        let tolerance = (mean * TOLERANCE_PERCENT / 100).max(TASK_LOAD);
        while let (Some((heavy, from)), Some(&(light, to))) =
            (givers.pop_last(), self.takers.first())
        {
            let gap = heavy.saturating_sub(light);
            if gap <= tolerance || light >= mean {
                return;
            }
            let fits = |&number: &usize| {
                self.loads[number] <= gap * MAX_STEP_PERCENT / 100 && self.may_go(number, to)
            };
            // A standby is warm already, so a move to it is worth a somewhat smaller gain.
            let worth = |&number: &usize| {
                self.loads[number] * if self.slots[number].standby == Some(to) { 2 } else { 1 }
            };
            let movable = self.accounts[from as usize].movable.iter().copied();
            if let Some(number) = movable.filter(fits).max_by_key(worth) {
                givers.remove(&(light, to));
                self.start(number, from, to);
                givers.insert((self.load(from), from));
            }
        }
    }

    fn may_go(&self, number: usize, to: u32) -> bool {
        self.step.stripe.are_apart(self.slots[number].holder, to)
    }

    fn start(&mut self, number: usize, from: u32, to: u32) {
        let phase = match self.side {
            Side::Holder => Phase::WarmingHolder,
            Side::Standby => Phase::WarmingStandby,
        };
        self.slots[number].moving = Some(Move::new(to, phase, self.step.version));
        let giver_takes = self.takers.remove(&(self.load(from), from));
        self.takers.remove(&(self.load(to), to));
        let giver = &mut self.accounts[from as usize];
        giver.load -= self.loads[number];
        giver.movable.retain(|&other| other != number);
        let taker = &mut self.accounts[to as usize];
        taker.load += self.loads[number];
        taker.incoming += 1;
        self.offer(to);
        if giver_takes {
            self.offer(from);
        }
    }

    fn offer(&mut self, seat: u32) {
        if self.accounts[seat as usize].incoming < MAX_MOVES_TO_A_SEAT {
            self.takers.insert((self.load(seat), seat));
        }
    }

    fn load(&self, seat: u32) -> u64 {
        self.accounts[seat as usize].load
    }
}
