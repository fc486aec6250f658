use std::time::Duration;

use tidemark_env::Instant;

/// A token bucket that counts in time (the generic cell rate algorithm). It starts full.
///
/// At 100 requests a second, each costs 10 ms, and a burst of 50 ms allows five at once. Both come
/// with each call, so the rate may change, and callers of different priority may use different
/// bursts.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    full_at: Instant,
}

impl TokenBucket {
    /// How long it takes from `now` until the bucket is full again.
    pub fn debt(&self, now: Instant) -> Duration {
        self.full_at - now
    }

    /// Takes `cost`, whatever the debt.
    pub fn take(&mut self, now: Instant, cost: Duration) {
        self.full_at = self.full_at.max(now) + cost;
    }

    /// Takes `cost`, unless that would bring the debt over `burst`.
    pub fn try_take(&mut self, now: Instant, cost: Duration, burst: Duration) -> bool {
        let fits = self.wait_for(now, cost, burst).is_zero();
        if fits {
            self.take(now, cost);
        }
        fits
    }

    /// How long it takes from `now` until `cost` fits within `burst`.
    pub fn wait_for(&self, now: Instant, cost: Duration, burst: Duration) -> Duration {
        self.debt(now).saturating_add(cost).saturating_sub(burst)
    }

    /// Gives back a `cost` that was taken and not used.
    pub fn refund(&mut self, cost: Duration) {
        self.full_at = Instant::at(self.full_at - Instant::at(cost));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_millis(10);
    const BURST: Duration = Duration::from_millis(50);

    fn at(ms: u64) -> Instant {
        Instant::at(Duration::from_millis(ms))
    }

    fn drain(bucket: &mut TokenBucket, now: Instant) -> usize {
        (0..100).filter(|_| bucket.try_take(now, COST, BURST)).count()
    }

    #[test]
    fn it_refills_at_its_rate_and_saves_up_no_more_than_the_burst() {
        let mut bucket = TokenBucket::default();
        assert_eq!([0, 25, 30, 9000].map(|ms| drain(&mut bucket, at(ms))), [5, 2, 1, 5]);
    }

    #[test]
    fn an_overdraft_is_waited_out_unless_it_is_refunded() {
        let mut bucket = TokenBucket::default();
        bucket.take(at(1000), 8 * COST);
        assert_eq!(bucket.wait_for(at(1000), COST, BURST), 4 * COST);
        bucket.refund(6 * COST);
        assert_eq!(drain(&mut bucket, at(1000)), 3);
    }
}
