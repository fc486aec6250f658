//! How long a node may be silent before its reads go elsewhere. No I/O.
//!
//! When all nodes are busy, or the worker is, each looks silent, and hedges would double the load
//! just then. So each hedge that loses doubles that node's delay.

use tidemark_env::Instant;

use crate::constants::{HEDGE_DELAY_HALF_LIFE, MAX_HEDGE_DELAY_DOUBLINGS};

#[derive(Default)]
pub(crate) struct HedgeDelay {
    doublings: u32,
    since: Instant,
}

impl HedgeDelay {
    /// How many times the usual wait the node gets.
    pub(crate) fn factor(&self, now: Instant) -> u32 {
        let faded = (now - self.since).div_duration_f32(HEDGE_DELAY_HALF_LIFE) as u32;
        1 << self.doublings.saturating_sub(faded)
    }

    /// The node was passed over after `factor` times the usual wait, and answered first all the same.
    /// Many reads may report one delay, so only the first with the present factor doubles it.
    pub(crate) fn double(&mut self, factor: u32, now: Instant) {
        if factor >= self.factor(now) {
            *self =
                Self { doublings: (factor.ilog2() + 1).min(MAX_HEDGE_DELAY_DOUBLINGS), since: now };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_once_for_each_delay_up_to_a_limit_and_fades() {
        let (mut delay, now) = (HedgeDelay::default(), Instant::default());
        (0..10).for_each(|_| delay.double(1, now));
        assert_eq!(delay.factor(now), 2);
        (0..10).for_each(|_| delay.double(delay.factor(now), now));
        assert_eq!(
            [0, 1, 4].map(|fades| delay.factor(now + HEDGE_DELAY_HALF_LIFE * fades)),
            [16, 8, 1]
        );
    }
}
