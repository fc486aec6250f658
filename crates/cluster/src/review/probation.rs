//! Turns the verdicts of each moment into a trouble that does not flap. No I/O.
//!
//! A failure counts at once, since its delays have lasted already. Slowness must last longer. A trouble
//! ends after a time without any, which doubles with each relapse.

use std::time::Duration;

use tidemark_env::Instant;
use tidemark_protocol::wire::Trouble;

use super::Limits;
use super::verdict::is_slowness;
use crate::constants::{MAX_PROBATION_DOUBLINGS, RELAPSE_PROBATIONS, SLOWNESS_DECAY};

#[derive(Default)]
pub(super) struct Probation {
    pub trouble: Trouble,
    judged: Instant,
    /// A leaky bucket of the time for which it has been slow.
    slow_for: Duration,
    /// The start of the time without trouble.
    well_since: Instant,
    /// When `trouble` itself was last the verdict.
    confirmed: Instant,
    /// When the last trouble ended.
    ended: Option<Instant>,
    relapses: u32,
}

impl Probation {
    /// Peers judge only a member, so the time in which the node is none proves nothing.
    pub fn note(&mut self, now: Instant, verdict: Trouble, is_member: bool, limits: Limits) {
        // One long pause of the node itself must not fill the bucket.
        let elapsed = (now - std::mem::replace(&mut self.judged, now)).min(limits.heard_for);
        self.slow_for = match is_slowness(verdict) {
            true => (self.slow_for + elapsed).min(limits.slow_for),
            false => self.slow_for.saturating_sub(elapsed * SLOWNESS_DECAY),
        };
        if verdict != Trouble::None || !is_member {
            self.well_since = now;
        }
        if verdict != Trouble::None && (!is_slowness(verdict) || self.slow_for == limits.slow_for) {
            if self.trouble == Trouble::None {
                let recent = self.length(limits) * RELAPSE_PROBATIONS;
                let is_relapse = self.ended.is_some_and(|ended| now - ended < recent);
                self.relapses = if is_relapse { self.relapses + 1 } else { 0 };
            }
            // A node with two troubles keeps to the name of the worse, which has the lower number.
            let is_past = now - self.confirmed >= limits.probation;
            if self.trouble == Trouble::None || verdict <= self.trouble || is_past {
                (self.trouble, self.confirmed) = (verdict, now);
            }
        } else if self.trouble != Trouble::None && now - self.well_since >= self.length(limits) {
            (self.trouble, self.ended) = (Trouble::None, Some(now));
        }
    }

    /// Ends the trouble after the shortest probation. For when no other node could serve.
    pub fn cut_short(&mut self, now: Instant, limits: Limits) {
        if self.trouble != Trouble::None && now - self.well_since >= limits.probation {
            (self.trouble, self.ended) = (Trouble::None, Some(now));
        }
    }

    fn length(&self, limits: Limits) -> Duration {
        limits.probation * (1 << self.relapses.min(MAX_PROBATION_DOUBLINGS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which the trouble begins and ends, given the verdict in each.
    fn changes(seconds: u64, verdict: impl Fn(u64) -> Trouble) -> Vec<u64> {
        let (mut probation, limits) = (Probation::default(), Limits::of(Duration::from_secs(4)));
        let changes_at = |&tick: &u64| {
            let (before, now) = (probation.trouble, Instant::at(Duration::from_millis(tick * 500)));
            probation.note(now, verdict(tick / 2), true, limits);
            probation.trouble != before
        };
        (0..2 * seconds).filter(changes_at).map(|tick| tick / 2).collect()
    }

    fn when(applies: bool, trouble: Trouble) -> Trouble {
        if applies { trouble } else { Trouble::None }
    }

    #[test]
    fn slowness_counts_only_once_it_has_lasted() {
        assert_eq!(changes(600, |s| when(s % 10 < 6, Trouble::SlowDisk)), [0; 0]);
        assert_eq!(changes(600, |s| when((100..200).contains(&s), Trouble::SlowDisk)), [111, 207]);
    }

    #[test]
    fn a_fault_that_keeps_coming_back_soon_keeps_the_node_out() {
        let every_half_minute = |s| when(s % 30 == 0 && s < 900, Trouble::Unreachable);
        assert_eq!(changes(1000, every_half_minute), [0, 8, 30, 46, 60, 902]);
    }

    #[test]
    fn a_rare_fault_costs_the_shortest_probation_each_time() {
        let hourly = |s| when(s % 3600 == 0, Trouble::Unreachable);
        assert_eq!(changes(7000, hourly), [0, 8, 3600, 3608]);
    }
}
