//! What one task has waited for. No I/O.
//!
//! Its calls may overlap, and yet each moment counts once: for a full tail, or else for a commit, or else for reads. The
//! time of reads is shared out when one is answered, in the proportions of that round trip.

use std::mem::{replace, take};
use std::time::Duration;

use tidemark_env::Instant;
use tidemark_protocol::{Wait, Waits};

use crate::constants::UNANSWERED_AFTER;

/// A call that makes a task wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Call {
    Read,
    Commit,
    FullTail,
}

#[derive(Default)]
pub(crate) struct WaitClock {
    /// How many calls of each kind are under way.
    under_way: [u32; 3],
    counted_until: Instant,
    /// The time with reads under way since one last ended.
    reading: Duration,
    total: Waits,
    reported: Waits,
    /// The job's next report will look at it.
    is_listed: bool,
}

impl WaitClock {
    /// Says whether it must now be listed for the next report.
    pub(super) fn begin(&mut self, call: Call, now: Instant) -> bool {
        self.count_until(now);
        self.under_way[call as usize] += 1;
        !replace(&mut self.is_listed, true)
    }

    /// A read that was answered has its `round_trip`.
    pub(super) fn end(&mut self, call: Call, now: Instant, round_trip: Option<Waits>) {
        self.count_until(now);
        self.under_way[call as usize] -= 1;
        match round_trip {
            Some(parts) => self.total += parts.at_most(take(&mut self.reading)),
            None if call == Call::Read => self.total.add(Wait::Unanswered, take(&mut self.reading)),
            None => {}
        }
    }

    pub(super) fn total(&self) -> Waits {
        self.total
    }

    /// The waits since the last report, and whether it stays listed, since a call is still under way.
    pub(super) fn report(&mut self, now: Instant) -> (Waits, bool) {
        self.count_until(now);
        if self.reading >= UNANSWERED_AFTER {
            self.total.add(Wait::Unanswered, take(&mut self.reading));
        }
        self.is_listed = self.under_way != [0; 3];
        (self.total.since(&replace(&mut self.reported, self.total)), self.is_listed)
    }

    fn count_until(&mut self, now: Instant) {
        // Threads read the time before they take the lock, so it may be a little behind.
        let now = now.max(self.counted_until);
        let passed = now - replace(&mut self.counted_until, now);
        match self.under_way.map(|calls| calls > 0) {
            [_, _, true] => self.total.add(Wait::FullTail, passed),
            [_, true, _] => self.total.add(Wait::Commit, passed),
            [true, _, _] => self.reading += passed,
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::at(Duration::from_millis(ms))
    }

    fn millis(waits: Waits) -> [u64; 7] {
        waits.micros().map(|micros| micros / 1000)
    }

    #[test]
    fn calls_that_overlap_count_once() {
        let mut clock = WaitClock::default();
        let on_disk = Some(Waits::from_micros(&[10_000, 0, 30_000]));
        assert!(clock.begin(Call::Read, at(100)) && !clock.begin(Call::Read, at(108)));
        clock.end(Call::Read, at(140), on_disk);
        clock.end(Call::Read, at(148), on_disk);
        assert_eq!(millis(clock.total()), [12, 0, 36, 0, 0, 0, 0]);
        clock.begin(Call::Read, at(200));
        clock.begin(Call::FullTail, at(204));
        clock.end(Call::Read, at(240), on_disk);
        clock.end(Call::FullTail, at(300), None);
        assert_eq!(millis(clock.total()), [13, 0, 39, 0, 0, 0, 96]);
    }

    #[test]
    fn a_read_that_hangs_is_reported_before_it_ends() {
        let mut clock = WaitClock::default();
        clock.begin(Call::Read, at(998));
        assert_eq!(clock.report(at(1000)), (Waits::default(), true));
        assert_eq!(millis(clock.report(at(2000)).0), [0, 0, 0, 0, 1002, 0, 0]);
        clock.end(Call::Read, at(2010), None);
        let (waits, is_listed) = clock.report(at(3000));
        assert_eq!((millis(waits), is_listed), ([0, 0, 0, 0, 10, 0, 0], false));
    }
}
