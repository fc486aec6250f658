//! When things are due. Times count from the start of the load.

use std::time::Duration;

use tidemark_payments::Input;

/// When each payment of one task is due, however the task is doing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrivals {
    /// The task's position when the load started.
    first: u64,
    gap_ns: f64,
}

impl Arrivals {
    pub fn new(input: &Input, first: u64, load: f64) -> Self {
        Self { first, gap_ns: 1e9 / (input.payments_per_s() as f64 * load) }
    }

    pub fn due_at(self, position: u64) -> Duration {
        Duration::from_nanos(((position + 1 - self.first) as f64 * self.gap_ns) as u64)
    }

    /// The first position that is not due at `now`.
    pub fn due_by(self, now: Duration) -> u64 {
        self.first + (now.as_nanos() as f64 / self.gap_ns) as u64
    }
}

/// A periodic timer that skips the ticks that it has missed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ticker {
    period_ns: u64,
    phase_ns: u64,
}

impl Ticker {
    /// The ticker of one of `count` members, which spread theirs evenly over the period.
    pub fn staggered(period: Duration, member: u32, count: u32) -> Self {
        let period_ns = period.as_nanos() as u64;
        Self { period_ns, phase_ns: period_ns / u64::from(count) * u64::from(member) }
    }

    /// The first moment that is later than `now`.
    pub fn after(self, now: Duration) -> Duration {
        let ticks = (now.as_nanos() as u64 + self.period_ns - self.phase_ns) / self.period_ns;
        Duration::from_nanos(self.phase_ns + ticks * self.period_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_payment_is_offered_before_it_is_due() {
        let arrivals = Arrivals { first: 5000, gap_ns: 1e9 / 841.0 };
        assert_eq!(arrivals.due_by(Duration::ZERO), 5000);
        for now in (2..5000).map(|ms| Duration::from_micros(ms * 997)) {
            let next = arrivals.due_by(now);
            assert!(arrivals.due_at(next - 1) <= now && now <= arrivals.due_at(next));
        }
    }

    #[test]
    fn ticks_are_spread_over_their_period() {
        let ms = Duration::from_millis;
        let ticker = Ticker::staggered(ms(100), 1, 4);
        assert_eq!([0, 25, 124, 700].map(|now| ticker.after(ms(now))), [25, 125, 125, 725].map(ms));
    }
}
