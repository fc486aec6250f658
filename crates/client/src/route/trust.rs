//! How long a node may be silent before its reads go elsewhere. No I/O.
//!
//! When all nodes are busy, or the worker is, each looks silent, and hedges would double the load
//! just then. So a hedge that turns out to be in vain buys the node more time.

use std::time::Duration;

use tidemark_env::Instant;

/// Even then, a node that has stopped is passed over after 16 times the usual wait.
const MAX_DOUBLINGS: u32 = 4;
/// One doubling is taken back after this long.
const FADES_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Trust {
    doublings: u32,
    since: Instant,
}

impl Trust {
    /// How many times the usual wait the node gets.
    pub(crate) fn factor(&self, now: Instant) -> u32 {
        let faded = (now - self.since).div_duration_f32(FADES_AFTER) as u32;
        1 << self.doublings.saturating_sub(faded)
    }

    /// The node was passed over after `factor` times the usual wait, and answered first all the same.
    /// Many reads may report one delay, so only the first with the present factor doubles it.
    pub(crate) fn vindicate(&mut self, factor: u32, now: Instant) {
        if factor >= self.factor(now) {
            *self = Self { doublings: (factor.ilog2() + 1).min(MAX_DOUBLINGS), since: now };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_once_for_each_delay_up_to_a_limit_and_fades() {
        let (mut trust, now) = (Trust::default(), Instant::default());
        (0..10).for_each(|_| trust.vindicate(1, now));
        assert_eq!(trust.factor(now), 2);
        (0..10).for_each(|_| trust.vindicate(trust.factor(now), now));
        assert_eq!([0, 1, 4].map(|fades| trust.factor(now + FADES_AFTER * fades)), [16, 8, 1]);
    }
}
