//! A timeout that grows with the time that requests take, as TCP's does.
//!
//! On a slow link, what was sent for a request that timed out is still ahead of its retry. With a fixed
//! timeout, requests that share the link would time each other out for ever.

use std::time::Duration;

use parking_lot::Mutex;

use crate::constants::MAX_ADAPTIVE_TIMEOUT;

pub(crate) struct AdaptiveTimeout {
    least: Duration,
    current: Mutex<Duration>,
}

impl AdaptiveTimeout {
    pub(crate) fn new(least: Duration) -> Self {
        Self { least, current: Mutex::new(least) }
    }

    pub(crate) fn get(&self) -> Duration {
        *self.current.lock()
    }

    /// The next request gets twice as long as one that `took` this long. The timeout at most doubles,
    /// since the process may have been paused. It shrinks by an eighth once a read or a whole segment `is_done`.
    pub(crate) fn note(&self, took: Duration, is_done: bool) {
        let mut current = self.current.lock();
        if *current == self.least && took + took <= self.least {
            return;
        }
        let kept = if is_done { *current * 7 / 8 } else { *current };
        *current = kept.max(2 * took.min(*current)).clamp(self.least, MAX_ADAPTIVE_TIMEOUT);
    }
}
