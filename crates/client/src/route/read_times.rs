//! Whether a task reads from its standby, since the primary is much slower or has a queue. No I/O.
//!
//! Each of the two has a moving average of its reads' times, which fades once reads have left it. So
//! it is tried again sooner or later. The first read after a change counts in full, as in
//! Finagle's Peak EWMA, so a trial that fails costs one slow read.
//!
//! The average of the node that is left is capped by the other's. Otherwise one stall of the worker, or
//! of both nodes, would keep reads away from it for a minute.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Instant;

use super::overflow::Overflow;
use crate::constants::{
    DROPPED_READ_FACTOR, LONGEST_READ_DECAY, MAX_EXCUSED_FAILURES, MAX_LEFT_PRIMARY_FACTOR,
    OVERDUE_FACTOR, READ_TIME_HALF_LIFE, READ_TIME_SAMPLES, SLOWER_PRIMARY_FACTOR,
    STUCK_SLOW_READS,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Primary,
    Standby,
}

/// How a read has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum End {
    Answered,
    Failed,
    /// Another node has answered it first, or its caller has given up.
    Dropped,
}

#[derive(Default)]
pub(crate) struct ReadTimes(Mutex<State>);

struct State {
    averages: [Average; 2],
    chosen: Side,
    /// Of the standby, since its last answer.
    excused_failures: u32,
    /// The seconds of the longest recent read that either node has answered.
    longest: f32,
    overflow: Overflow,
}

impl Default for State {
    fn default() -> Self {
        let left = Average { fades_from: Some(Instant::default()), ..Average::default() };
        let (averages, overflow) = ([Average::default(), left], Overflow::default());
        Self { averages, chosen: Side::Primary, excused_failures: 0, longest: 0.0, overflow }
    }
}

#[derive(Clone, Copy, Default)]
struct Average {
    seconds: f32,
    /// Set while reads go to the other node.
    fades_from: Option<Instant>,
    /// Reads have turned to it, and it has answered none since.
    is_on_trial: bool,
}

impl Average {
    fn at(self, now: Instant) -> f32 {
        let half_lives = |from| (now - from).div_duration_f32(READ_TIME_HALF_LIFE);
        self.fades_from.map_or(self.seconds, |from| self.seconds / half_lives(from).exp2())
    }

    fn set(&mut self, now: Instant, seconds: f32) {
        (self.seconds, self.fades_from) = (seconds, self.fades_from.and(Some(now)));
    }

    fn cap(&mut self, now: Instant, most: f32) {
        if self.seconds > most {
            self.set(now, self.at(now).min(most));
        }
    }

    /// As it would be after a read that `took` so many seconds.
    fn after(self, now: Instant, took: f32) -> f32 {
        let before = self.at(now);
        if self.is_on_trial {
            before.max(took)
        } else {
            before + (took - before) / READ_TIME_SAMPLES
        }
    }
}

impl ReadTimes {
    /// Where a read should go now. A primary that takes less than `slow` gets all.
    pub(crate) fn choose(&self, now: Instant, slow: Duration) -> Side {
        let mut state = self.0.lock();
        let primary = state.averages[Side::Primary as usize].at(now);
        let is_slow = primary > slow.as_secs_f32();
        let is_slower = is_slow
            && primary > SLOWER_PRIMARY_FACTOR * state.averages[Side::Standby as usize].at(now);
        let side = if is_slower { Side::Standby } else { Side::Primary };
        if side != state.chosen {
            let left = std::mem::replace(&mut state.chosen, side);
            state.averages[left as usize].fades_from = Some(now);
            let average = &mut state.averages[side as usize];
            *average = Average { seconds: average.at(now), fades_from: None, is_on_trial: true };
        }
        if is_slow && state.overflow.is_due(now) { Side::Standby } else { side }
    }

    /// Whether a read that has `waited` for `side` is more likely stuck than in a queue: it has taken far
    /// longer than any lately. A primary that has been answering gets time for object storage too. A standby
    /// gets none: its files are the first to leave a full disk, and the primary most likely has them.
    pub(crate) fn is_overdue(&self, slow: Duration, side: Side, waited: Duration) -> bool {
        let State { averages, longest, .. } = *self.0.lock();
        let Average { fades_from, is_on_trial, .. } = averages[side as usize];
        let may_fetch = side == Side::Primary && !is_on_trial && fades_from.is_none();
        let least = if may_fetch { slow * STUCK_SLOW_READS } else { slow };
        waited > least && waited.as_secs_f32() > OVERDUE_FACTOR * longest
    }

    /// A read is sent to `side`. [`ReadTimes::note`] must follow.
    pub(crate) fn begin(&self, now: Instant, side: Side) {
        self.0.lock().overflow.begin(now, side);
    }

    pub(crate) fn note(&self, now: Instant, slow: Duration, side: Side, took: Duration, end: End) {
        let State { averages, excused_failures, longest, overflow, .. } = &mut *self.0.lock();
        let primary = Duration::from_secs_f32(averages[Side::Primary as usize].at(now));
        overflow.end(now, side, (took, end), primary);
        let mut took = took.as_secs_f32();
        match (side, end) {
            (Side::Standby, End::Answered) => *excused_failures = 0,
            (Side::Standby, End::Failed) if *excused_failures < MAX_EXCUSED_FAILURES => {
                *excused_failures += 1;
                return;
            }
            // The read then goes to the primary after all.
            (Side::Standby, End::Failed) => took += averages[Side::Primary as usize].at(now),
            (Side::Primary, End::Dropped) => took *= DROPPED_READ_FACTOR,
            _ => {}
        }
        let average = &mut averages[side as usize];
        // A hedge is a trial too, or the next read would repeat it.
        average.is_on_trial |= side == Side::Standby && average.fades_from.is_some();
        let (before, after) = (average.at(now), average.after(now, took));
        // Without an answer, the read would have taken at least this long.
        average.set(now, if end == End::Answered { after } else { after.max(before) });
        average.is_on_trial &= end == End::Dropped;
        if end == End::Answered {
            // It at most doubles, since the worker itself may have been paused.
            let most = 2.0 * longest.max((slow * STUCK_SLOW_READS).as_secs_f32());
            *longest = took.min(most).max(*longest * LONGEST_READ_DECAY);
            let (other, most) = match side {
                Side::Primary => (Side::Standby, after),
                Side::Standby => {
                    (Side::Primary, MAX_LEFT_PRIMARY_FACTOR * after.max(slow.as_secs_f32()))
                }
            };
            averages[other as usize].cap(now, most);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW: Duration = Duration::from_millis(5);

    /// Of 100 reads a second for a minute, how many go to the standby. `took_ms` is given the node and
    /// the read's number, and says `None` for a refusal.
    fn standby_reads(took_ms: impl Fn(Side, u64) -> Option<u64>) -> usize {
        let times = ReadTimes::default();
        let read = |&number: &u64| {
            let now = Instant::at(Duration::from_millis(10 * number));
            let side = times.choose(now, SLOW);
            let (ms, end) =
                took_ms(side, number).map_or((1, End::Failed), |it| (it, End::Answered));
            times.begin(now, side);
            times.note(now, SLOW, side, Duration::from_millis(ms), end);
            side == Side::Standby
        };
        (0..6000).filter(read).count()
    }

    #[test]
    fn a_primary_that_is_much_slower_gets_under_one_read_in_a_hundred() {
        let reads = standby_reads(|side, _| Some(if side == Side::Primary { 20 } else { 1 }));
        assert!(reads > 5970, "{reads}");
    }

    #[test]
    fn reads_return_to_a_primary_that_has_recovered() {
        let reads =
            standby_reads(|side, n| Some(if side == Side::Primary && n < 1000 { 20 } else { 1 }));
        assert!((1000..2000).contains(&reads), "{reads}");
    }

    #[test]
    fn a_primary_that_now_and_then_waits_for_object_storage_keeps_its_reads() {
        assert_eq!(standby_reads(|_, number| Some(if number % 200 == 0 { 200 } else { 1 })), 0);
    }

    /// Both nodes stall in the first second. From the tenth on, one of them is slow.
    #[test]
    fn a_stall_of_both_nodes_does_not_keep_reads_from_either_for_long() {
        let reads_with_a_slow = |slow| {
            standby_reads(|side, number| match number {
                ..100 => Some(if side == slow { 100 } else { 1000 }),
                _ => Some(if side == slow && number >= 1000 { 20 } else { 1 }),
            })
        };
        let reads = [Side::Primary, Side::Standby].map(reads_with_a_slow);
        assert!(reads[0] > 4900 && reads[1] < 1100, "{reads:?}");
    }

    /// As when it is behind for a moment after each flush.
    #[test]
    fn a_standby_that_refuses_a_few_reads_keeps_the_others() {
        let asked = std::cell::Cell::new(0);
        let reads = standby_reads(|side, _| match side {
            Side::Primary => Some(200),
            Side::Standby => (asked.replace(asked.get() + 1) % 200 >= 5).then_some(1),
        });
        assert!(reads > 5970, "{reads}");
    }

    /// As when it is starved of CPU. The failure detector has each such read hedged after 12 ms.
    #[test]
    fn a_primary_that_leaves_every_sixth_read_to_a_hedge_is_left() {
        let (times, now) = (ReadTimes::default(), Instant::default());
        for number in 0..120 {
            let (ms, end) = if number % 6 == 0 { (12, End::Dropped) } else { (1, End::Answered) };
            times.begin(now, Side::Primary);
            times.note(now, SLOW, Side::Primary, Duration::from_millis(ms), end);
        }
        assert_eq!(times.choose(now, SLOW), Side::Standby);
    }

    #[test]
    fn a_standby_that_is_about_as_slow_or_refuses_gets_few_reads() {
        for standby_ms in [Some(15), Some(20), Some(100), None] {
            let reads =
                standby_reads(|side, _| if side == Side::Primary { Some(20) } else { standby_ms });
            assert!(reads < 30, "{reads} at {standby_ms:?}");
        }
    }
}
