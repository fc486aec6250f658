//! Each member's load and size at one moment, had the slots been where they will be once all moves
//! are over. It says whether one more move would have been worth making then.
//!
//! A move for the sake of load or of size must gain more in the one than it costs in the other, so
//! the two cannot undo each other's moves.

use super::balance::{Side, Usage};
use super::capacity::Capacity;
use crate::NODE_CAPACITY;
use crate::constants::{
    AT_REST_PERCENT, LOAD_TOLERANCE_PERCENT, MAX_FIRST_PRIMARY_STEP_PERCENT,
    MAX_PRIMARY_STEP_PERCENT, MAX_STANDBY_STEP_PERCENT, TASK_LOAD, THROTTLED_TARGET_PART,
};
use crate::placement::Slot;

/// A move that is being considered.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub number: usize,
    pub from: u32,
    pub to: u32,
    /// The target is the slot's standby. The two swap roles, and keep their replicas.
    pub is_swap: bool,
}

pub(super) struct Totals<'a> {
    side: Side,
    usage: &'a [Usage],
    /// On this side only.
    loads: Vec<u64>,
    /// How many slots are not idle, on this side too.
    busy: Vec<usize>,
    mean_load: u64,
    pub capacity: Capacity,
}

impl<'a> Totals<'a> {
    /// Of the slots `in_use`, which come with their numbers. So many `nodes` share them, the absent included.
    pub fn new(
        side: Side,
        members: usize,
        nodes: usize,
        in_use: &[(usize, Slot)],
        usage: &'a [Usage],
    ) -> Self {
        let (mut loads, mut busy) = (vec![0; members], vec![0; members]);
        for (number, slot) in in_use {
            if let Some(member) = side.member(slot) {
                loads[member as usize] += usage[*number].load;
                busy[member as usize] += usize::from(usage[*number].is_busy());
            }
        }
        let total: u64 = in_use.iter().map(|(number, _)| usage[*number].load).sum();
        let mean_load = total / nodes.max(1) as u64;
        Self {
            side,
            usage,
            loads,
            busy,
            mean_load,
            capacity: Capacity::new(members, nodes, in_use, usage),
        }
    }

    pub fn load(&self, member: u32) -> u64 {
        self.loads[member as usize]
    }

    pub fn busy(&self, member: u32) -> usize {
        self.busy[member as usize]
    }

    /// Whether `to` would have no more busy slots than `from` after taking one. If it `is_throttled`
    /// too, it must have far fewer: the very warm-ups and backlogs that relieve others may be why.
    pub fn evens_out_busy(&self, from: u32, to: u32, is_throttled: bool) -> bool {
        let margin = if is_throttled { self.busy(to) / THROTTLED_TARGET_PART + 1 } else { 0 };
        self.busy(to) + margin + 1 < self.busy(from)
    }

    /// Whether it has more load than a member at rest may.
    pub fn is_heavy(&self, member: u32) -> bool {
        self.load(member) * 100 >= self.mean_load * AT_REST_PERCENT.end
    }

    /// Whether `from` has so much more load than `to` that they should be evened out.
    pub fn are_uneven(&self, from: u32, to: u32) -> bool {
        let (heavy, light, mean) = (self.load(from), self.load(to), self.mean_load);
        let tolerance = (mean * LOAD_TOLERANCE_PERCENT / 100).max(TASK_LOAD);
        let is_off = |load: u64| !AT_REST_PERCENT.contains(&(load * 100 / mean.max(1)));
        light < mean && light + tolerance < heavy && (is_off(heavy) || is_off(light))
    }

    /// Whether the move evens out two members' loads, without overshooting.
    pub fn evens_out_load(
        &self,
        candidate @ Candidate { number, from, to, .. }: Candidate,
        is_settled: bool,
    ) -> bool {
        let max_step_percent = match self.side {
            Side::Primary if is_settled => MAX_PRIMARY_STEP_PERCENT,
            Side::Primary => MAX_FIRST_PRIMARY_STEP_PERCENT,
            Side::Standby => MAX_STANDBY_STEP_PERCENT,
        };
        self.are_uneven(from, to)
            && self.usage[number].load <= (self.load(from) - self.load(to)) * max_step_percent / 100
            && self.gain(candidate) > 0.0
    }

    /// Whether the move relieves a member that is too full, without overshooting.
    pub fn evens_out_size(
        &self,
        candidate @ Candidate { number, from, to, .. }: Candidate,
    ) -> bool {
        // A primary is never overloaded to free capacity. Undoing that would take a move to a full
        // member, where nothing gets warm.
        let slack_percent = if self.side == Side::Primary { 0 } else { LOAD_TOLERANCE_PERCENT };
        let most_load = self.mean_load + self.mean_load * slack_percent / 100;
        let Usage { load, idle, .. } = self.usage[number];
        let gap = self.capacity.size(from).saturating_sub(self.capacity.size(to));
        self.capacity.is_too_full(from)
            && (self.capacity.least_step..=gap / 2).contains(&self.size_moved(candidate))
            && (idle || self.load(to) + load <= most_load)
            && self.gain(candidate) > 0.0
    }

    /// Whether the move leaves its target's replicas within its memory and disk, or no fuller than the source.
    pub fn has_room_for(&self, candidate @ Candidate { from, to, .. }: Candidate) -> bool {
        let size = self.capacity.size(to) + self.size_moved(candidate);
        candidate.is_swap || size <= NODE_CAPACITY.max(self.capacity.size(from))
    }

    /// How much the move lowers the sum of squared loads and sizes.
    pub fn gain(&self, candidate @ Candidate { number, from, to, .. }: Candidate) -> f64 {
        let [load, heavy, light] = [self.usage[number].load, self.load(from), self.load(to)]
            .map(|load| load as f64 / self.mean_load.max(1) as f64);
        2.0 * load * (heavy - light - load)
            + self.capacity.gain(self.size_moved(candidate), from, to)
    }

    pub fn transfer(&mut self, candidate @ Candidate { number, from, to, .. }: Candidate) {
        self.capacity.transfer(self.size_moved(candidate), from, to);
        self.loads[from as usize] -= self.usage[number].load;
        self.loads[to as usize] += self.usage[number].load;
        let busy = usize::from(self.usage[number].is_busy());
        self.busy[from as usize] -= busy;
        self.busy[to as usize] += busy;
    }

    fn size_moved(&self, candidate: Candidate) -> u64 {
        if candidate.is_swap { 0 } else { self.usage[candidate.number].size }
    }
}
