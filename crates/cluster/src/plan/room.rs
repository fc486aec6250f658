//! How much of each seat's memory and disk its copies need, as primary and as standby together.
//!
//! While every seat has room to spare, size counts for nothing, and load alone decides.

use super::balance::{Side, Usage};
use crate::placement::Slot;
use crate::tenant::NODE_ROOM;

/// Up to this much, a seat still has room for its part of a dead node's slots.
const SPARE_BELOW: u64 = NODE_ROOM / 10 * 7;
/// No seat gives slots away for their size while it is within this share of the mean.
const TOLERANCE_PERCENT: u64 = 10;
/// The same, for a seat that has no room for all its copies.
const FULL_TOLERANCE_PERCENT: u64 = 4;
/// A seat without room reads from object storage, which is worse than being busy.
const WEIGHT: f64 = 4.0;

pub(super) struct Room {
    /// As they will be once all moves are over.
    sizes: Vec<u64>,
    mean: u64,
    /// It would take too many moves to make room with slots that are smaller than this.
    pub least_step: u64,
}

impl Room {
    pub fn new(seats: usize, open: &[u32], slots: &[Slot], usage: &[Usage]) -> Self {
        let mut sizes = vec![0; seats];
        for (slot, usage) in slots.iter().zip(usage) {
            let copies = [Side::Primary, Side::Standby].map(|side| side.seat(slot));
            copies.into_iter().flatten().for_each(|seat| sizes[seat as usize] += usage.size);
        }
        let mean = sizes.iter().sum::<u64>() / open.len().max(1) as u64;
        let in_use = usage.iter().filter(|usage| usage.size > 0).count().max(1) as u64;
        let least_step = (usage.iter().map(|usage| usage.size).sum::<u64>() / in_use / 2).max(1);
        Self { sizes, mean, least_step }
    }

    pub fn size(&self, seat: u32) -> u64 {
        self.sizes[seat as usize]
    }

    pub fn is_crowded(&self, seat: u32) -> bool {
        let size = self.size(seat);
        let percent = if size > NODE_ROOM { FULL_TOLERANCE_PERCENT } else { TOLERANCE_PERCENT };
        size > SPARE_BELOW.max(self.mean + self.mean * percent / 100)
    }

    /// How much a move lowers the sum of the squares of the seats' excess sizes.
    pub fn gain(&self, size: u64, from: u32, to: u32) -> f64 {
        let unit = self.mean.max(SPARE_BELOW) as f64;
        let cost = |size: u64| WEIGHT * (size.saturating_sub(SPARE_BELOW) as f64 / unit).powi(2);
        let (from, to) = (self.size(from), self.size(to));
        cost(from) - cost(from.saturating_sub(size)) + cost(to) - cost(to + size)
    }

    pub fn transfer(&mut self, size: u64, from: u32, to: u32) {
        self.sizes[from as usize] = self.size(from).saturating_sub(size);
        self.sizes[to as usize] += size;
    }
}
