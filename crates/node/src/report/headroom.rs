//! Whether the node could do much more work, so that the planner need not relieve it. No I/O.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_protocol::wire::Activity;

use crate::constants::{HEADROOM_CPU_SHARE, HEADROOM_SLOW_READS, HEADROOM_WINDOW_S};

/// The process's CPU time for each core, at the seconds of the window, oldest first.
#[derive(Default)]
pub(crate) struct Headroom(VecDeque<(u64, Duration)>);

impl Headroom {
    /// `window` has what the node has done in the last [`HEADROOM_WINDOW_S`]. In doubt there is none.
    pub(super) fn judge(
        &mut self,
        second: u64,
        cpu_time: Option<Duration>,
        window: &Activity,
    ) -> bool {
        while self.0.pop_front_if(|(old, _)| *old + HEADROOM_WINDOW_S < second).is_some() {}
        self.0.extend(cpu_time.map(|time| (second, time)));
        let Some((&(began, before), now)) = self.0.front().zip(cpu_time) else { return false };
        let allowed = Duration::from_secs(second - began).mul_f64(HEADROOM_CPU_SHARE);
        let (one_in, limit) = HEADROOM_SLOW_READS;
        let slow: u64 = window.timed_reads.iter().skip(Activity::bucket(limit) + 1).sum();
        now.saturating_sub(before) < allowed && slow * one_in <= window.timed_reads.iter().sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which the verdict changes, given the percentage of its cores that the node takes in each.
    fn changes(percent: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut headroom, mut cpu_time, mut verdict) =
            (Headroom::default(), Duration::ZERO, false);
        let changes_at = |&second: &u64| {
            cpu_time += Duration::from_millis(10 * percent(second));
            let now = headroom.judge(second, Some(cpu_time), &Activity::default());
            std::mem::replace(&mut verdict, now) != now
        };
        (1..300).filter(changes_at).collect()
    }

    #[test]
    fn a_burst_leaves_headroom_and_a_lasting_load_does_not() {
        assert_eq!(changes(|second| if (100..105).contains(&second) { 100 } else { 15 }), [2]);
        assert_eq!(
            changes(|second| if (100..200).contains(&second) { 75 } else { 15 }),
            [2, 109, 220]
        );
    }

    #[test]
    fn an_idle_node_has_none_if_its_reads_queue_or_its_cpu_is_unknown() {
        let judge = |cpu_time, slow| {
            let mut window =
                Activity { timed_reads: vec![0; Activity::BUCKETS], ..Activity::default() };
            for (ms, reads) in [(3, 90), (6, slow)] {
                window.timed_reads[Activity::bucket(Duration::from_millis(ms))] = reads;
            }
            let mut headroom = Headroom::default();
            [1, 2].map(|second| headroom.judge(second, cpu_time, &window))[1]
        };
        let idle = Some(Duration::ZERO);
        assert_eq!([judge(idle, 10), judge(idle, 11), judge(None, 0)], [true, false, false]);
    }
}
