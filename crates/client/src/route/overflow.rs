//! When a task that is behind gives some of its reads to its standby. No I/O.
//!
//! The standby has the same files on a disk of its own. It gets a read while the primary has a queue,
//! and two more of the task's reads under way than the standby has. So each gets reads at the rate at which
//! it answers them.
//!
//! That may cross zones, and takes the standby's memory. So it is only for a task that has lately had reads
//! under way for most of the time: any other would gain little.

use std::time::Duration;

use tidemark_env::Instant;

use super::{End, Side};
use crate::constants::{
    BEHIND_AFTER, OVERFLOW_LEAD_READS, OVERFLOW_PAUSE_FACTOR, REFUSED_OVERFLOW_PAUSE,
    SLOWER_PRIMARY_FACTOR,
};

#[derive(Default)]
pub(super) struct Overflow {
    /// The task's reads, by side.
    under_way: [u32; 2],
    /// When those last changed.
    changed_at: Instant,
    /// The time with reads under way less the time without, up to twice [`BEHIND_AFTER`].
    busy: Duration,
    paused_until: Instant,
}

impl Overflow {
    /// Whether the next read should go to the standby, if the primary has a queue.
    pub(super) fn is_due(&self, now: Instant) -> bool {
        let [primary, standby] = self.under_way;
        primary >= standby + OVERFLOW_LEAD_READS
            && self.busy >= BEHIND_AFTER
            && now >= self.paused_until
    }

    pub(super) fn begin(&mut self, now: Instant, side: Side) {
        self.pass_time(now);
        self.under_way[side as usize] += 1;
    }

    /// A task needs all its answers, so a standby that is much slower than the `primary` holds it up.
    pub(super) fn end(
        &mut self,
        now: Instant,
        side: Side,
        read: (Duration, End),
        primary: Duration,
    ) {
        self.pass_time(now);
        self.under_way[side as usize] -= 1;
        let pause = match (side, read) {
            (Side::Primary, _) => return,
            (Side::Standby, (_, End::Failed)) => REFUSED_OVERFLOW_PAUSE,
            (Side::Standby, (took, _)) => {
                took.saturating_sub(primary.mul_f32(SLOWER_PRIMARY_FACTOR)) * OVERFLOW_PAUSE_FACTOR
            }
        };
        self.paused_until = self.paused_until.max(now + pause);
    }

    fn pass_time(&mut self, now: Instant) {
        let time = now - std::mem::replace(&mut self.changed_at, now);
        self.busy = match self.under_way {
            [0, 0] => self.busy.saturating_sub(time),
            _ => (self.busy + time).min(2 * BEHIND_AFTER),
        };
    }
}
