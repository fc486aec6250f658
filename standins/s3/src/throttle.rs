//! The rate limits on each prefix and each bucket, with a fixed window of one second.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

/// Counts the reads and the writes of each prefix, afresh every second. A bucket's name counts as one more.
pub struct Throttle {
    began: Instant,
    seen: HashMap<(String, bool), u32>,
}

impl Throttle {
    pub fn new(now: Instant) -> Self {
        Self { began: now, seen: HashMap::new() }
    }

    pub fn admit(&mut self, prefix: String, writes: bool, limit_per_s: u32, now: Instant) -> bool {
        if now - self.began >= Duration::from_secs(1) {
            *self = Self::new(now);
        }
        let seen = self.seen.entry((prefix, writes)).or_default();
        *seen = seen.saturating_add(1);
        *seen <= limit_per_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_prefix_has_its_own_reads_and_writes_in_each_second() {
        let start = Instant::now();
        let mut throttle = Throttle::new(start);
        let mut admit = |prefix: &str, writes, at_ms| {
            throttle.admit(prefix.into(), writes, 2, start + Duration::from_millis(at_ms))
        };
        assert_eq!([0, 1, 999].map(|at_ms| admit("a", false, at_ms)), [true, true, false]);
        assert!(admit("a", true, 999) && admit("b", false, 999));
        assert!(admit("a", false, 1000));
    }
}
