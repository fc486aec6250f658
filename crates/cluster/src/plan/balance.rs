//! Choosing moves for slots that are in use: off draining members, off full ones, and from heavily
//! loaded ones to lightly loaded ones.
//!
//! A move for the sake of load or of size must gain more in the one than it costs in the other, so
//! the two cannot undo each other's moves.

use std::collections::BTreeSet;

use super::Step;
use super::capacity::Capacity;
use crate::constants::{
    AT_REST_PERCENT, LOAD_TOLERANCE_PERCENT, MAX_MOVES_TO_A_MEMBER, MAX_PRIMARY_STEP_PERCENT,
    MAX_STANDBY_STEP_PERCENT, TARGETS_TRIED, TASK_LOAD,
};
use crate::placement::{Move, Phase, Slot};

/// How one slot is used.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub load: u64,
    pub size: u64,
    /// Its tasks are nearly idle. Moving it would relieve nobody, so it moves only to a member
    /// that has far fewer idle slots.
    pub idle: bool,
    /// Only a steady slot is moved for the sake of balance.
    pub steady: bool,
    /// Its standby was named in this very step, so another would do as well.
    pub new_standby: bool,
}

/// Primaries and standbys are balanced by the same rules, separately.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Primary,
    Standby,
}

impl Side {
    fn max_step_percent(self) -> u64 {
        match self {
            Self::Primary => MAX_PRIMARY_STEP_PERCENT,
            Self::Standby => MAX_STANDBY_STEP_PERCENT,
        }
    }

    /// Who will be on this side of `slot` once its move is over.
    pub fn member(self, slot: &Slot) -> Option<u32> {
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
    let mut accounts = vec![MemberLoad::default(); step.members.len()];
    for (number, slot) in slots.iter().enumerate().filter(|&(number, _)| usage[number].load > 0) {
        if let Some(target) = slot.target() {
            accounts[target as usize].incoming += 1;
        }
        if let Some(member) = side.member(slot) {
            let account = &mut accounts[member as usize];
            account.load += usage[number].load;
            account.idle += usize::from(usage[number].idle);
            account.movable.extend(slot.moving.is_none().then_some(number));
        }
    }
    let open = &step.round_robin.open;
    let capacity = Capacity::new(step.members.len(), open, slots, usage);
    let targets = BTreeSet::new();
    let mut balancer = Balancer { side, step, slots, usage, accounts, capacity, targets };
    open.iter().for_each(|&member| balancer.offer(member));
    if side == Side::Standby {
        balancer.choose_new_standbys();
    }
    balancer.empty_draining();
    if step.none_late {
        balancer.targets.retain(|&(_, member)| !step.throttled[member as usize]);
        let mean = open.iter().map(|&member| balancer.load(member)).sum::<u64>()
            / open.len().max(1) as u64;
        balancer.even_out_sizes(mean);
        balancer.even_out_loads(mean);
    }
}

/// What one member has, on one side.
#[derive(Clone, Default)]
struct MemberLoad {
    /// As it will be once all moves are over.
    load: u64,
    idle: usize,
    /// Moves to it that are under way.
    incoming: usize,
    /// The numbers of its slots that are in use and not being moved.
    movable: Vec<usize>,
}

struct Balancer<'a> {
    side: Side,
    step: &'a Step<'a>,
    slots: &'a mut [Slot],
    usage: &'a [Usage],
    accounts: Vec<MemberLoad>,
    capacity: Capacity,
    /// The members that can take another move, lightest first.
    targets: BTreeSet<(u64, u32)>,
}

impl Balancer<'_> {
    /// Gives a standby that was just assigned to a lighter member, before it has begun to warm up.
    /// Round robin ignores load, and correcting it later would warm each slot twice.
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
        for from in (0..self.accounts.len() as u32).filter(|&member| step.is_draining(member)) {
            for number in self.accounts[from as usize].movable.clone() {
                if let Some(to) = self.lightest_for(number) {
                    self.start(number, from, to);
                }
            }
        }
    }

    /// Moves slots off the members whose replicas nearly fill their memory or disk, fullest first.
    fn even_out_sizes(&mut self, mean_load: u64) {
        // A primary is never overloaded to free capacity. Undoing that would take a
        // move to a full member, where nothing gets warm.
        let slack_percent = if self.side == Side::Primary { 0 } else { LOAD_TOLERANCE_PERCENT };
        let most_load = mean_load + mean_load * slack_percent / 100;
        let open = self.step.round_robin.open.iter();
        let mut by_size: BTreeSet<_> =
            open.map(|&member| (self.capacity.size(member), member)).collect();
        while let Some((_, from)) = by_size.pop_last().filter(|it| self.capacity.is_too_full(it.1))
        {
            let takes = |&to: &u32| self.targets.contains(&(self.load(to), to));
            let emptiest =
                by_size.iter().map(|&(_, member)| member).filter(takes).take(TARGETS_TRIED);
            let movable = &self.accounts[from as usize].movable;
            let moves = emptiest.flat_map(|to| movable.iter().map(move |&number| (number, to)));
            let helps = |&(number, to): &(usize, u32)| {
                let gap = self.capacity.size(from) - self.capacity.size(to);
                let Usage { load, idle, .. } = self.usage[number];
                let overloads = !idle && self.load(to) + load > most_load;
                (self.capacity.least_step..=gap / 2).contains(&self.size_moved(number, to))
                    && !overloads
            };
            let gains = moves.filter(helps).filter_map(|(number, to)| {
                Some((self.gain(number, from, to, mean_load)?, number, to))
            });
            if let Some((_, number, to)) = gains.max_by(|one, other| one.0.total_cmp(&other.0)) {
                by_size.remove(&(self.capacity.size(to), to));
                self.start(number, from, to);
                by_size.extend([from, to].map(|member| (self.capacity.size(member), member)));
            }
        }
    }

    /// Moves slots from the heaviest members to the lightest.
    fn even_out_loads(&mut self, mean: u64) {
        let open = self.step.round_robin.open.iter();
        let mut sources: BTreeSet<_> = open.map(|&member| (self.load(member), member)).collect();
        let tolerance = (mean * LOAD_TOLERANCE_PERCENT / 100).max(TASK_LOAD);
        let is_off = |load: u64| !AT_REST_PERCENT.contains(&(load * 100 / mean.max(1)));
        while let Some((heavy, from)) = sources.pop_last() {
            let is_light = |&&(light, _): &&(u64, u32)| {
                light < mean && light + tolerance < heavy && (is_off(heavy) || is_off(light))
            };
            let mut lightest = self.targets.iter().take(TARGETS_TRIED).take_while(is_light);
            let found = lightest.find_map(|&(_, to)| Some((self.lighten(from, to, mean)?, to)));
            if let Some((number, to)) = found {
                sources.remove(&(self.load(to), to));
                self.start(number, from, to);
                sources.insert((self.load(from), from));
            }
        }
    }

    /// The slot whose move would best even out the loads of the two.
    fn lighten(&self, from: u32, to: u32, mean_load: u64) -> Option<usize> {
        let most = (self.load(from) - self.load(to)) * self.side.max_step_percent() / 100;
        let [many, few] = [from, to].map(|member| self.accounts[member as usize].idle);
        let spreads_idle = many > few + few / 2 + 1;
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

    /// How much a move lowers the sum of squared loads and sizes, if it does and is allowed.
    fn gain(&self, number: usize, from: u32, to: u32, mean_load: u64) -> Option<f64> {
        let Usage { load, steady, .. } = self.usage[number];
        let [load, heavy, light] =
            [load, self.load(from), self.load(to)].map(|it| it as f64 / mean_load.max(1) as f64);
        let gain = 2.0 * load * (heavy - light - load)
            + self.capacity.gain(self.size_moved(number, to), from, to);
        (steady && gain > 0.0 && self.may_go(number, to)).then_some(gain)
    }

    /// A primary and its standby that swap roles keep their replicas.
    fn size_moved(&self, number: usize, to: u32) -> u64 {
        if self.slots[number].standby == Some(to) { 0 } else { self.usage[number].size }
    }

    fn lightest_for(&self, number: usize) -> Option<u32> {
        self.targets.iter().map(|&(_, member)| member).find(|&member| self.may_go(number, member))
    }

    fn may_go(&self, number: usize, to: u32) -> bool {
        self.step.round_robin.are_different_nodes(self.slots[number].primary, to)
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
        self.capacity.transfer(self.size_moved(number, to), from, to);
        let source_is_target = self.targets.remove(&(self.load(from), from));
        self.targets.remove(&(self.load(to), to));
        let source = &mut self.accounts[from as usize];
        let Usage { load, idle, .. } = self.usage[number];
        (source.load, source.idle) = (source.load - load, source.idle - usize::from(idle));
        source.movable.retain(|&other| other != number);
        let target = &mut self.accounts[to as usize];
        (target.load, target.idle) = (target.load + load, target.idle + usize::from(idle));
        self.offer(to);
        if source_is_target {
            self.offer(from);
        }
    }

    /// Lists the member as a target, unless it has the most incoming moves allowed.
    fn offer(&mut self, member: u32) {
        if self.accounts[member as usize].incoming < MAX_MOVES_TO_A_MEMBER {
            self.targets.insert((self.load(member), member));
        }
    }

    fn load(&self, member: u32) -> u64 {
        self.accounts[member as usize].load
    }
}
