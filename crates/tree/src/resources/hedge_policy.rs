//! When to hedge a GET that a read is waiting for. No I/O.
//!
//! Hedges have a budget, as retries have in gRPC: every GET or PUT of a file earns a part of one, so they are never
//! most of a node's requests. Where latency varies widely, the first of four responses comes far sooner
//! than one alone. So while misses are few among all GETs, each is sent four times at once. The last
//! half of the budget is only for stragglers.

use std::time::Duration;

use parking_lot::Mutex;

/// It takes this many requests to earn a hedge, so in the long run at most a third of all are hedges.
const GETS_PER_HEDGE: u32 = 2;
/// Unused hedges are saved up to this many.
const MAX_SAVED_HEDGES: u32 = 50;
/// The delay before a hedge while no GET has been timed.
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// A GET counts as no slower than this, so that an outage does not put off hedges long after it.
const MAX_HEDGE_LATENCY: Duration = Duration::from_secs(2);
/// The moving averages of latency are over about this many GETs.
const HEDGE_LATENCY_SAMPLES: f64 = 32.0;
/// Hedges go at once if the mean deviation of latency is over this share of its mean.
const HEDGE_AT_ONCE_DEVIATION: f64 = 0.25;

const FULL_BUDGET_GETS: u32 = MAX_SAVED_HEDGES * GETS_PER_HEDGE;

#[derive(Default)]
pub struct HedgePolicy {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// How many GETs it takes to fill the budget again.
    owed_gets: u32,
    /// The mean latency and its mean deviation, in seconds.
    latency_s: Option<(f64, f64)>,
}

impl HedgePolicy {
    /// How long to wait for a response before the next hedge.
    pub fn delay(&self) -> Duration {
        let state = self.state.lock();
        let Some((mean_s, deviation_s)) = state.latency_s else { return FIRST_HEDGE_DELAY };
        let is_at_once = deviation_s > mean_s * HEDGE_AT_ONCE_DEVIATION
            && state.owed_gets < FULL_BUDGET_GETS / 2;
        if is_at_once { Duration::ZERO } else { Duration::from_secs_f64(2.0 * mean_s) }
    }

    /// For each GET or PUT of a file, but not for its hedges.
    pub fn earn(&self) {
        let owed_gets = &mut self.state.lock().owed_gets;
        *owed_gets = owed_gets.saturating_sub(1);
    }

    /// Pays for one hedge, if the budget allows it.
    pub fn take(&self) -> bool {
        let owed_gets = &mut self.state.lock().owed_gets;
        let is_allowed = *owed_gets + GETS_PER_HEDGE <= FULL_BUDGET_GETS;
        *owed_gets += if is_allowed { GETS_PER_HEDGE } else { 0 };
        is_allowed
    }

    /// Records the latency of a GET that could be hedged, or of a hedge, even one that lost.
    pub fn note(&self, latency: Duration) {
        let (latency_s, mut state) =
            (latency.min(MAX_HEDGE_LATENCY).as_secs_f64(), self.state.lock());
        let (mean_s, deviation_s) = state.latency_s.get_or_insert((latency_s, 0.0));
        *deviation_s += ((latency_s - *mean_s).abs() - *deviation_s) / HEDGE_LATENCY_SAMPLES;
        *mean_s += (latency_s - *mean_s) / HEDGE_LATENCY_SAMPLES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(latencies_ms: [u64; 2]) -> HedgePolicy {
        let hedges = HedgePolicy::default();
        (0..200).for_each(|get| hedges.note(Duration::from_millis(latencies_ms[get % 2])));
        hedges
    }

    #[test]
    fn where_latency_is_even_only_a_straggler_is_hedged() {
        assert_eq!(after([20, 200]).delay(), Duration::ZERO);
        assert_eq!(after([20, 20]).delay().as_millis(), 40);
    }

    #[test]
    fn once_half_the_budget_is_spent_only_stragglers_are_hedged_and_then_only_as_gets_earn_it() {
        let hedges = after([20, 200]);
        let delays: Vec<_> = std::iter::from_fn(|| hedges.take().then(|| hedges.delay())).collect();
        let at_once = delays.iter().filter(|delay| delay.is_zero()).count();
        assert_eq!((at_once, delays.len()), (24, 50));
        (0..100).for_each(|_| hedges.earn());
        assert_eq!((0..100).filter(|_| hedges.take()).count(), 50);
    }
}
