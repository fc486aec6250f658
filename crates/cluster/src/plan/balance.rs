//! Choosing moves for slots that are in use: off draining members, off crowded ones, and from heavy
//! ones to light.
//!
//! A move for the sake of load or of size must gain more in the one than it costs in the other, so
//! the two cannot undo each other's moves.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Step;
use super::room::Room;
use crate::meter::TASK_LOAD;
use crate::placement::{Move, Phase, Slot};

/// The cost of a move falls on its target, which has to warm up.
const MAX_MOVES_TO_A_SEAT: usize = 16;
/// Two seats are even while their loads differ by less than this share of the mean.
const TOLERANCE_PERCENT: u64 = 15;
/// They are also even while both are within these shares of the mean. Among many seats, noise alone
/// would always set some two further apart than the tolerance.
const AT_REST_PERCENT: Range<u64> = 80..112;
/// How many of the lightest seats are tried, when the very lightest has no room.
const TAKERS_TRIED: usize = 4;

/// How one slot is used.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub load: u64,
    pub size: u64,
    /// Its tasks do next to nothing. To move it would relieve nobody, so it moves only to a seat
    /// that has far fewer idle slots.
    pub idle: bool,
    /// Only a steady slot is moved for the sake of balance.
    pub steady: bool,
    /// Its standby was named in this very step, so another would do as well.
    pub new_standby: bool,
}

/// Primaries and standbys are evened out alike, but apart.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Primary,
    Standby,
}

impl Side {
    /// A move takes at most this share of the difference between two loads, so it never calls for
    /// a move back. Standbys take less: one too many costs little, and a move warms another copy.
    fn max_step_percent(self) -> u64 {
        match self {
            Self::Primary => 60,
            Self::Standby => 40,
        }
    }

    /// Who will be on this side of `slot` once its move is over.
    pub fn seat(self, slot: &Slot) -> Option<u32> {
        let Some(moving) = slot.moving else {
            return if self == Self::Primary { Some(slot.primary) } else { slot.standby };
        };
        match (self, moving.phase()) {
            (Self::Primary, Phase::WarmingStandby) => Some(slot.primary),
            (Self::Primary, _) | (Self::Standby, Phase::WarmingStandby) => Some(moving.to),
            (Self::Standby, _) if slot.standby == Some(moving.to) => Some(slot.primary),
            (Self::Standby, _) => slot.standby,
        }
    }
}

pub(super) fn balance(side: Side, step: &Step, slots: &mut [Slot], usage: &[Usage]) {
    let mut accounts = vec![Account::default(); step.seats.len()];
    for (number, slot) in slots.iter().enumerate().filter(|&(number, _)| usage[number].load > 0) {
        if let Some(target) = slot.target() {
            accounts[target as usize].incoming += 1;
        }
        if let Some(seat) = side.seat(slot) {
            let account = &mut accounts[seat as usize];
            account.load += usage[number].load;
            account.idle += usize::from(usage[number].idle);
            account.movable.extend(slot.moving.is_none().then_some(number));
        }
    }
    let open = &step.stripe.open;
    let room = Room::new(step.seats.len(), open, slots, usage);
    let takers = BTreeSet::new();
    let mut scales = Scales { side, step, slots, usage, accounts, room, takers };
    open.iter().for_each(|&seat| scales.offer(seat));
    if side == Side::Standby {
        scales.choose_new_standbys();
    }
    scales.empty_draining();
    if step.calm {
        scales.takers.retain(|&(_, seat)| !step.strained[seat as usize]);
        let mean =
            open.iter().map(|&seat| scales.load(seat)).sum::<u64>() / open.len().max(1) as u64;
        scales.make_room(mean);
        scales.even_out(mean);
    }
}

/// What one seat has, on one side.
#[derive(Clone, Default)]
struct Account {
    /// As it will be once all moves are over.
    load: u64,
    idle: usize,
    /// Moves to it that are under way.
    incoming: usize,
    /// The numbers of its slots that are in use and not being moved.
    movable: Vec<usize>,
}

struct Scales<'a> {
    side: Side,
    step: &'a Step<'a>,
    slots: &'a mut [Slot],
    usage: &'a [Usage],
    accounts: Vec<Account>,
    room: Room,
    /// The seats that can take another move, lightest first.
    takers: BTreeSet<(u64, u32)>,
}

impl Scales<'_> {
    /// Gives a standby that has just been dealt to a lighter seat, before it has begun to warm up.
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
                self.transfer(number, from, to);
                self.slots[number].standby = Some(to);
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

    /// Moves slots off the seats whose copies crowd their memory or disk, fullest first.
    fn make_room(&mut self, mean_load: u64) {
        // A primary is never overloaded for the sake of room. To even that out again would take a
        // move to a crowded seat, where nothing gets warm.
        let slack_percent = if self.side == Side::Primary { 0 } else { TOLERANCE_PERCENT };
        let most_load = mean_load + mean_load * slack_percent / 100;
        let open = self.step.stripe.open.iter();
        let mut by_size: BTreeSet<_> = open.map(|&seat| (self.room.size(seat), seat)).collect();
        while let Some((_, from)) = by_size.pop_last().filter(|it| self.room.is_crowded(it.1)) {
            let takes = |&to: &u32| self.takers.contains(&(self.load(to), to));
            let roomiest = by_size.iter().map(|&(_, seat)| seat).filter(takes).take(TAKERS_TRIED);
            let movable = &self.accounts[from as usize].movable;
            let moves = roomiest.flat_map(|to| movable.iter().map(move |&number| (number, to)));
            let helps = |&(number, to): &(usize, u32)| {
                let gap = self.room.size(from) - self.room.size(to);
                let Usage { load, idle, .. } = self.usage[number];
                let overloads = !idle && self.load(to) + load > most_load;
                (self.room.least_step..=gap / 2).contains(&self.size_moved(number, to))
                    && !overloads
            };
            let gains = moves.filter(helps).filter_map(|(number, to)| {
                Some((self.gain(number, from, to, mean_load)?, number, to))
            });
            if let Some((_, number, to)) = gains.max_by(|one, other| one.0.total_cmp(&other.0)) {
                by_size.remove(&(self.room.size(to), to));
                self.start(number, from, to);
                by_size.extend([from, to].map(|seat| (self.room.size(seat), seat)));
            }
        }
    }

    /// Moves slots from the heaviest seats to the lightest.
    fn even_out(&mut self, mean: u64) {
        let open = self.step.stripe.open.iter();
        let mut givers: BTreeSet<_> = open.map(|&seat| (self.load(seat), seat)).collect();
        let tolerance = (mean * TOLERANCE_PERCENT / 100).max(TASK_LOAD);
        let is_off = |load: u64| !AT_REST_PERCENT.contains(&(load * 100 / mean.max(1)));
        while let Some((heavy, from)) = givers.pop_last() {
            let is_light = |&&(light, _): &&(u64, u32)| {
                light < mean && light + tolerance < heavy && (is_off(heavy) || is_off(light))
            };
            let mut lightest = self.takers.iter().take(TAKERS_TRIED).take_while(is_light);
            let found = lightest.find_map(|&(_, to)| Some((self.lighten(from, to, mean)?, to)));
            if let Some((number, to)) = found {
                givers.remove(&(self.load(to), to));
                self.start(number, from, to);
                givers.insert((self.load(from), from));
            }
        }
    }

    /// The slot whose move would best even out the loads of the two.
    fn lighten(&self, from: u32, to: u32, mean_load: u64) -> Option<usize> {
        let most = (self.load(from) - self.load(to)) * self.side.max_step_percent() / 100;
        let [crowd, few] = [from, to].map(|seat| self.accounts[seat as usize].idle);
        let spreads_idle = crowd > few + few / 2 + 1;
        let fits = |&number: &usize| {
            let Usage { load, idle, .. } = self.usage[number];
            load <= most
                && (!idle || spreads_idle)
                && self.gain(number, from, to, mean_load).is_some()
        };
        // A standby is warm already, so a move to it is worth a somewhat smaller gain.
        let worth = |&number: &usize| {
            self.usage[number].load * if self.slots[number].standby == Some(to) { 2 } else { 1 }
        };
        self.accounts[from as usize].movable.iter().copied().filter(fits).max_by_key(worth)
    }

    /// How much a move lowers the squares of the loads and the sizes, if it does and may be made.
    fn gain(&self, number: usize, from: u32, to: u32, mean_load: u64) -> Option<f64> {
        let Usage { load, steady, .. } = self.usage[number];
        let [load, heavy, light] =
            [load, self.load(from), self.load(to)].map(|it| it as f64 / mean_load.max(1) as f64);
        let gain = 2.0 * load * (heavy - light - load)
            + self.room.gain(self.size_moved(number, to), from, to);
        (steady && gain > 0.0 && self.may_go(number, to)).then_some(gain)
    }

    /// A primary and its standby that change places keep their copies.
    fn size_moved(&self, number: usize, to: u32) -> u64 {
        if self.slots[number].standby == Some(to) { 0 } else { self.usage[number].size }
    }

    fn lightest_for(&self, number: usize) -> Option<u32> {
        self.takers.iter().map(|&(_, seat)| seat).find(|&seat| self.may_go(number, seat))
    }

    fn may_go(&self, number: usize, to: u32) -> bool {
        self.step.stripe.are_apart(self.slots[number].primary, to)
    }

    fn start(&mut self, number: usize, from: u32, to: u32) {
        let phase = match self.side {
            Side::Primary => Phase::WarmingPrimary,
            Side::Standby => Phase::WarmingStandby,
        };
        self.slots[number].moving = Some(Move::new(to, phase, self.step.version));
        self.accounts[to as usize].incoming += 1;
        self.transfer(number, from, to);
    }

    fn transfer(&mut self, number: usize, from: u32, to: u32) {
        self.room.transfer(self.size_moved(number, to), from, to);
        let giver_takes = self.takers.remove(&(self.load(from), from));
        self.takers.remove(&(self.load(to), to));
        let giver = &mut self.accounts[from as usize];
        let Usage { load, idle, .. } = self.usage[number];
        (giver.load, giver.idle) = (giver.load - load, giver.idle - usize::from(idle));
        giver.movable.retain(|&other| other != number);
        let taker = &mut self.accounts[to as usize];
        (taker.load, taker.idle) = (taker.load + load, taker.idle + usize::from(idle));
        self.offer(to);
        if giver_takes {
            self.offer(from);
        }
    }

    /// Lists the seat among the takers, unless it has all the moves that it may.
    fn offer(&mut self, seat: u32) {
        if self.accounts[seat as usize].incoming < MAX_MOVES_TO_A_SEAT {
            self.takers.insert((self.load(seat), seat));
        }
    }

    fn load(&self, seat: u32) -> u64 {
        self.accounts[seat as usize].load
    }
}
