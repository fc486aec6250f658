//! Choosing moves for slots that are in use: off draining members, and from heavy ones to light.

use std::collections::BTreeSet;

use crate::meter::TASK_LOAD;
use crate::placement::{Move, Phase, Slot};
use crate::plan::Step;

/// The cost of a move falls on its target, which has to warm up.
const MAX_MOVES_TO_A_SEAT: usize = 16;
/// Two seats are even while their loads differ by less than this share of the mean.
const TOLERANCE_PERCENT: u64 = 15;

#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub load: u64,
    /// Only a steady slot is moved for the sake of balance.
    pub steady: bool,
    /// Its standby was named in this very step, so another would do as well.
    pub new_standby: bool,
}

/// Holders and standbys are evened out alike, but apart.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Side {
    Holder,
    Standby,
}

impl Side {
    /// A move takes at most this share of the difference, so it never calls for a move back. One
    /// standby too many costs little, and is not worth warming another copy.
    fn max_step_percent(self) -> u64 {
        match self {
            Self::Holder => 60,
            Self::Standby => 40,
        }
    }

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

pub(crate) fn balance(side: Side, step: &Step, slots: &mut [Slot], usage: &[Usage]) {
    let mut accounts = vec![Account::default(); step.seats.len()];
    for (number, slot) in slots.iter().enumerate().filter(|&(number, _)| usage[number].load > 0) {
        if let Some(target) = slot.target() {
            accounts[target as usize].incoming += 1;
        }
        if let Some(seat) = side.seat(slot) {
            let account = &mut accounts[seat as usize];
            account.load += usage[number].load;
            account.movable.extend(slot.moving.is_none().then_some(number));
        }
    }
    let mut scales = Scales { side, step, slots, usage, accounts, takers: BTreeSet::new() };
    step.stripe.open.iter().for_each(|&seat| scales.offer(seat));
    if side == Side::Standby {
        scales.choose_new_standbys();
    }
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
    usage: &'a [Usage],
    accounts: Vec<Account>,
    /// The seats that can take another move, lightest first.
    takers: BTreeSet<(u64, u32)>,
}

impl Scales<'_> {
    /// The stripe knows no loads, and to even its choices out later would warm each slot twice.
    fn choose_new_standbys(&mut self) {
        for (number, usage) in self.usage.iter().enumerate() {
            let Slot { standby: Some(from), moving: None, .. } = self.slots[number] else {
                continue;
            };
            if usage.new_standby
                && usage.load > 0
                && let Some(to) = self.lightest_for(number)
                && self.load(to) + usage.load < self.load(from)
            {
                self.slots[number].standby = Some(to);
                self.transfer(number, from, to);
            }
        }
    }

    fn empty_draining(&mut self) {
        let step = self.step;
        for from in (0..self.accounts.len() as u32).filter(|&seat| step.is_draining(seat)) {
            for number in self.accounts[from as usize].movable.clone() {
                if let Some(to) = self.lightest_for(number) {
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
                let Usage { load, steady, .. } = self.usage[number];
                steady
                    && load <= gap * self.side.max_step_percent() / 100
                    && self.may_go(number, to)
            };
            // A standby is warm already, so a move to it is worth a somewhat smaller gain.
            let worth = |&number: &usize| {
                self.usage[number].load * if self.slots[number].standby == Some(to) { 2 } else { 1 }
            };
            let movable = self.accounts[from as usize].movable.iter().copied();
            if let Some(number) = movable.filter(fits).max_by_key(worth) {
                givers.remove(&(light, to));
                self.start(number, from, to);
                givers.insert((self.load(from), from));
            }
        }
    }

    fn lightest_for(&self, number: usize) -> Option<u32> {
        self.takers.iter().map(|&(_, seat)| seat).find(|&seat| self.may_go(number, seat))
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
        self.accounts[to as usize].incoming += 1;
        self.transfer(number, from, to);
    }

    fn transfer(&mut self, number: usize, from: u32, to: u32) {
        let giver_takes = self.takers.remove(&(self.load(from), from));
        self.takers.remove(&(self.load(to), to));
        let giver = &mut self.accounts[from as usize];
        giver.load -= self.usage[number].load;
        giver.movable.retain(|&other| other != number);
        self.accounts[to as usize].load += self.usage[number].load;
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
