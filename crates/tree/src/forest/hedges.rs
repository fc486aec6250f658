//! When a GET that a read waits for is sent once more. No I/O.
//!
//! Where latency varies widely, the first of four answers comes far sooner than one alone. So while
//! misses are rare, each is sent four times at once. As they use up the allowance, only the slower
//! ones are hedged, and in a storm hardly any.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Instant;

/// For one GET.
pub const MAX_HEDGES: usize = 3;
/// The time of a larger GET goes into its bytes, which a hedge would only double.
pub const MAX_HEDGED_BYTES: u64 = 64 << 10;
/// Hedges get at most one in this many of the GET budget's turns.
const BUDGET_PART: u32 = 4;
/// The allowance is saved up for this long.
const BURST: Duration = Duration::from_secs(2);
/// The wait for a hedge when there is no allowance left, or before any GET has been timed.
const LONGEST_DELAY: Duration = Duration::from_millis(500);
/// Means are over about this many GETs.
const RECENT: f64 = 32.0;
/// Latency varies widely if its mean deviation is over this share of its mean.
const WIDE_SHARE: f64 = 0.25;

pub struct Hedges {
    interval: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When the hedges so far will have been paid for.
    paid: Instant,
    /// The mean latency and its mean deviation, in seconds.
    latency_s: Option<(f64, f64)>,
}

impl Hedges {
    pub fn new(gets_per_s: u32) -> Self {
        let interval = Duration::from_secs(1) * BUDGET_PART / gets_per_s.max(1);
        Self { interval, state: Mutex::default() }
    }

    /// How long to wait for an answer before the next hedge.
    pub fn delay(&self, now: Instant) -> Duration {
        let state = self.state.lock();
        let least = match state.latency_s {
            None => LONGEST_DELAY,
            Some((mean_s, deviation_s)) if deviation_s > mean_s * WIDE_SHARE => Duration::ZERO,
            Some((mean_s, _)) => Duration::from_secs_f64(2.0 * mean_s),
        };
        let used = (state.paid - now).div_duration_f64(BURST).min(1.0);
        least.max(LONGEST_DELAY.mul_f64(used.powi(3)))
    }

    /// Takes one from the allowance, if it has one.
    pub fn take(&self, now: Instant) -> bool {
        let mut state = self.state.lock();
        let paid = state.paid.max(now) + self.interval;
        let is_allowed = paid <= now + BURST;
        if is_allowed {
            state.paid = paid;
        }
        is_allowed
    }

    /// Of every GET that could be hedged and every hedge, the losers too.
    pub fn note(&self, latency: Duration) {
        let (latency_s, mut state) = (latency.min(BURST).as_secs_f64(), self.state.lock());
        let (mean_s, deviation_s) = state.latency_s.get_or_insert((latency_s, 0.0));
        *deviation_s += ((latency_s - *mean_s).abs() - *deviation_s) / RECENT;
        *mean_s += (latency_s - *mean_s) / RECENT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant::at(Duration::ZERO);

    fn after(latencies_ms: [u64; 2]) -> Hedges {
        let hedges = Hedges::new(100);
        (0..200).for_each(|get| hedges.note(Duration::from_millis(latencies_ms[get % 2])));
        hedges
    }

    #[test]
    fn where_latency_is_even_only_a_straggler_is_hedged() {
        assert_eq!(after([20, 200]).delay(NOW), Duration::ZERO);
        assert_eq!(after([20, 20]).delay(NOW).as_millis(), 40);
    }

    #[test]
    fn hedges_come_later_as_their_allowance_runs_out_and_then_not_at_all() {
        let hedges = after([20, 200]);
        let delays: Vec<_> =
            std::iter::from_fn(|| hedges.take(NOW).then(|| hedges.delay(NOW))).collect();
        assert!(delays.is_sorted() && delays[49..] == [LONGEST_DELAY]);
        let later = NOW + Duration::from_secs(1);
        assert_eq!((0..100).filter(|_| hedges.take(later)).count(), 25);
    }
}
