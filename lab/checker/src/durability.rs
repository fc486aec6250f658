//! The lowest durable offset that a partition may report, and when it may be called corrupt.

use crate::staircase::Staircase;
use crate::{Micros, Observation};

/// A restore takes effect at some moment between the put and the end of the repair. So each report
/// is dated by the restores that had ended when it was asked for, or begun when it was answered.
#[derive(Default)]
pub(crate) struct Durability {
    /// The incarnation, the restores that certainly came before the report, and its durable offset.
    reported: Staircase<(u64, usize, u64)>,
    /// The durable offset of each copy that was put back.
    copies: Vec<u64>,
    /// How many repairs have been needed, have put a copy back, and have ended.
    needed: Staircase<usize>,
    begun: Staircase<usize>,
    ended: Staircase<usize>,
}

impl Durability {
    pub fn damage(&mut self, at: Micros) {
        self.needed.raise(at, self.copies.len() + 1);
    }

    pub fn begin_restore(&mut self, at: Micros, durable: u64) {
        self.damage(at);
        self.copies.push(durable);
        self.begun.raise(at, self.copies.len());
    }

    pub fn end_restore(&mut self, at: Micros) {
        self.ended.raise(at, self.copies.len());
    }

    pub fn was_under_repair(&self, sent: Micros, at: Micros) -> bool {
        self.needed.before(at) > self.ended.before(sent)
    }

    /// Notes a report, and returns the lowest incarnation and durable offset that it may have had.
    pub fn report(&mut self, sent: Micros, at: Micros, state: Observation) -> (u64, u64) {
        let (incarnation, restores, durable) = self.reported.before(sent);
        let since = self.copies.iter().take(self.begun.before(at)).skip(restores);
        let lowest = (incarnation, since.clone().copied().fold(durable, u64::min));
        // A fall uses up one restore.
        let has_fallen = (state.incarnation, state.durable) < (incarnation, durable);
        let restores = restores + usize::from(has_fallen && since.len() > 0);
        let restores = restores.max(self.ended.before(sent));
        self.reported.raise(at, (state.incarnation, restores, state.durable));
        lowest
    }

    pub fn forget_before(&mut self, moment: Micros) {
        self.reported.forget_before(moment);
    }
}
