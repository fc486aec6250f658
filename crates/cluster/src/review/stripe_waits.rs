//! Which buckets of striped storage have lately kept a node waiting. It names those to its peers, who then try them
//! too. No I/O.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_env::Instant;

use super::delay::{RecentDelay, RequestTimer};
use crate::constants::NAMED_STRIPES;

#[derive(Default)]
pub(crate) struct StripeWaits {
    /// The stripe that has its lease, if there are several.
    pub of_lease: Option<u32>,
    /// Those with a heartbeat since the last sample, or a recent delay.
    stripes: BTreeMap<u32, (RequestTimer, RecentDelay)>,
    /// The slowest, as of that sample.
    pub slow: Vec<u32>,
}

impl StripeWaits {
    pub fn timer(&mut self, stripe: u32) -> &mut RequestTimer {
        &mut self.stripes.entry(stripe).or_default().0
    }

    /// `renewals` is the lease's delay. A stripe is slow for as long as a delay of at least `limit` is recent.
    pub(super) fn sample(&mut self, now: Instant, renewals: Duration, limit: Duration) {
        self.of_lease.inspect(|&stripe| _ = self.stripes.entry(stripe).or_default());
        let mut slow = Vec::new();
        self.stripes.retain(|&stripe, (timer, recent)| {
            let own = if Some(stripe) == self.of_lease { renewals } else { Duration::ZERO };
            recent.add(timer.take_delay(now).max(own));
            let is_slow = recent.peak() >= limit;
            slow.extend(is_slow.then_some((Reverse(recent.mean()), stripe)));
            is_slow || timer.is_waiting()
        });
        slow.sort();
        self.slow = slow.into_iter().take(NAMED_STRIPES).map(|(_, stripe)| stripe).collect();
    }
}
