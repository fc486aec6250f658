//! How much of each member's memory and disk its replicas need, as primary and as standby together.
//!
//! While every member is below [`SIZE_THRESHOLD`], size is ignored, and load alone decides.

use super::balance::{Side, Usage};
use crate::constants::{
    FULL_SIZE_TOLERANCE_PERCENT, SIZE_THRESHOLD, SIZE_TOLERANCE_PERCENT, SIZE_WEIGHT,
};
use crate::host::NODE_CAPACITY;
use crate::placement::Slot;

pub(super) struct Capacity {
    /// As they will be once all moves are over.
    sizes: Vec<u64>,
    pub mean: u64,
    /// It would take too many moves to free capacity with slots that are smaller than this.
    pub least_step: u64,
}

impl Capacity {
    pub fn new(members: usize, nodes: usize, in_use: &[(usize, Slot)], usage: &[Usage]) -> Self {
        let mut sizes = vec![0; members];
        let (mut total, mut count) = (0, 0);
        for (number, slot) in in_use {
            let size = usage[*number].size;
            let replicas = [Side::Primary, Side::Standby].map(|side| side.member(slot));
            replicas.into_iter().flatten().for_each(|member| sizes[member as usize] += size);
            (total, count) = (total + size, count + u64::from(size > 0));
        }
        let mean = 2 * total / nodes.max(2) as u64;
        let least_step = (total / count.max(1) / 2).max(1);
        Self { sizes, mean, least_step }
    }

    pub fn size(&self, member: u32) -> u64 {
        self.sizes[member as usize]
    }

    pub fn is_too_full(&self, member: u32) -> bool {
        let size = self.size(member);
        let percent =
            if size > NODE_CAPACITY { FULL_SIZE_TOLERANCE_PERCENT } else { SIZE_TOLERANCE_PERCENT };
        size > SIZE_THRESHOLD.max(self.mean + self.mean * percent / 100)
    }

    /// How much a move lowers the sum of the squares of the members' excess sizes.
    pub fn gain(&self, size: u64, from: u32, to: u32) -> f64 {
        let unit = self.mean.max(SIZE_THRESHOLD) as f64;
        let cost =
            |size: u64| SIZE_WEIGHT * (size.saturating_sub(SIZE_THRESHOLD) as f64 / unit).powi(2);
        let (from, to) = (self.size(from), self.size(to));
        cost(from) - cost(from.saturating_sub(size)) + cost(to) - cost(to + size)
    }

    pub fn transfer(&mut self, size: u64, from: u32, to: u32) {
        self.sizes[from as usize] = self.size(from).saturating_sub(size);
        self.sizes[to as usize] += size;
    }
}
