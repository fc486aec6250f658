//! When to hedge a GET that a read is waiting for. No I/O.
//!
//! Where latency varies widely, the first of four responses comes far sooner than one alone. So
//! while misses are rare, each is sent four times at once. As hedges empty their token bucket, only
//! the slower GETs are hedged, and in a storm hardly any.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Instant;
use tidemark_limits::TokenBucket;

use crate::constants::{
    HEDGE_AT_ONCE_DEVIATION, HEDGE_BURST, HEDGE_GETS_PART, HEDGE_LATENCY_SAMPLES, MAX_HEDGE_DELAY,
};

pub struct HedgePolicy {
    interval: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    bucket: TokenBucket,
    /// The mean latency and its mean deviation, in seconds.
    latency_s: Option<(f64, f64)>,
}

impl HedgePolicy {
    pub fn new(gets_per_s: u32) -> Self {
        let interval = Duration::from_secs(1) * HEDGE_GETS_PART / gets_per_s.max(1);
        Self { interval, state: Mutex::default() }
    }

    /// How long to wait for a response before the next hedge.
    pub fn delay(&self, now: Instant) -> Duration {
        let state = self.state.lock();
        let least = match state.latency_s {
            None => MAX_HEDGE_DELAY,
            Some((mean_s, deviation_s)) if deviation_s > mean_s * HEDGE_AT_ONCE_DEVIATION => {
                Duration::ZERO
            }
            Some((mean_s, _)) => Duration::from_secs_f64(2.0 * mean_s),
        };
        let used = state.bucket.debt(now).div_duration_f64(HEDGE_BURST).min(1.0);
        least.max(MAX_HEDGE_DELAY.mul_f64(used.powi(3)))
    }

    /// Takes a token for one hedge, if there is one.
    pub fn take(&self, now: Instant) -> bool {
        self.state.lock().bucket.try_take(now, self.interval, HEDGE_BURST)
    }

    /// Records the latency of a GET that could be hedged, or of a hedge, even one that lost.
    pub fn note(&self, latency: Duration) {
        let (latency_s, mut state) = (latency.min(HEDGE_BURST).as_secs_f64(), self.state.lock());
        let (mean_s, deviation_s) = state.latency_s.get_or_insert((latency_s, 0.0));
        *deviation_s += ((latency_s - *mean_s).abs() - *deviation_s) / HEDGE_LATENCY_SAMPLES;
        *mean_s += (latency_s - *mean_s) / HEDGE_LATENCY_SAMPLES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant::at(Duration::ZERO);

    fn after(latencies_ms: [u64; 2]) -> HedgePolicy {
        let hedges = HedgePolicy::new(100);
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
        assert!(delays.is_sorted() && delays[49..] == [MAX_HEDGE_DELAY]);
        let later = NOW + Duration::from_secs(1);
        assert_eq!((0..100).filter(|_| hedges.take(later)).count(), 25);
    }
}
