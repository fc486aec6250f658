//! Checks that durable offsets never fall, except by a restore from a backup, and when a partition
//! may be reported corrupt.

use crate::running_max::RunningMax;
use crate::{Micros, Observation};

/// A restore takes effect at some moment between the put and the end of the repair. So each report
/// is dated by the restores that had ended when it was asked for, or begun when it was answered.
#[derive(Default)]
pub(crate) struct Durability {
    /// The incarnation, the restores that certainly came before the report, and its durable offset.
    reported: RunningMax<(u64, usize, u64)>,
    /// The durable offset of each backup that was restored.
    backups: Vec<u64>,
    /// How many repairs have been needed, have restored a backup, and have ended.
    needed: RunningMax<usize>,
    begun: RunningMax<usize>,
    ended: RunningMax<usize>,
}

impl Durability {
    pub fn note_corruption(&mut self, at: Micros) {
        self.needed.raise(at, self.backups.len() + 1);
    }

    pub fn begin_restore(&mut self, at: Micros, durable: u64) {
        self.note_corruption(at);
        self.backups.push(durable);
        self.begun.raise(at, self.backups.len());
    }

    pub fn end_restore(&mut self, at: Micros) {
        self.ended.raise(at, self.backups.len());
    }

    pub fn was_under_repair(&self, sent: Micros, at: Micros) -> bool {
        self.needed.before(at) > self.ended.before(sent)
    }

    /// Notes a report, and returns the lowest incarnation and durable offset that it may have had.
    pub fn report(&mut self, sent: Micros, at: Micros, state: Observation) -> (u64, u64) {
        let (incarnation, restores, durable) = self.reported.before(sent);
        let since = self.backups.iter().take(self.begun.before(at)).skip(restores);
        let lowest = (incarnation, since.clone().copied().fold(durable, u64::min));
        // Each restore excuses one fall.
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
