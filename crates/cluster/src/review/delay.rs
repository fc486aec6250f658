//! The two ways in which delays are measured. No I/O.

use std::time::Duration;

use tidemark_env::Instant;

use crate::constants::DELAY_SAMPLES;

/// The last [`DELAY_SAMPLES`] samples. Those not yet taken count as 0, so a delay must
/// last before it shows in full.
#[derive(Clone, Default)]
pub(super) struct RecentDelay([Duration; DELAY_SAMPLES]);

impl RecentDelay {
    pub fn add(&mut self, sample: Duration) {
        self.0.rotate_right(1);
        self.0[0] = sample;
    }

    pub fn mean(&self) -> Duration {
        self.mean_within(Duration::MAX)
    }

    /// The mean, with no sample counting for more than `limit`.
    pub fn mean_within(&self, limit: Duration) -> Duration {
        self.0.iter().map(|&sample| sample.min(limit)).sum::<Duration>() / DELAY_SAMPLES as u32
    }

    /// The least that the mean will be once these `waits` have ended, unless it is higher now.
    pub fn mean_with(&self, waits: impl Iterator<Item = Duration>) -> Duration {
        let mut later = self.clone();
        waits.for_each(|wait| later.add(wait));
        later.mean().max(self.mean())
    }

    pub fn median(&self) -> Duration {
        *self.0.clone().select_nth_unstable(DELAY_SAMPLES / 2).1
    }

    pub fn peak(&self) -> Duration {
        self.0.into_iter().max().unwrap_or_default()
    }

    pub fn last(&self) -> Duration {
        self.0[0]
    }
}

/// Times one kind of request to storage, retries included. Several may be under way.
#[derive(Default)]
pub(crate) struct RequestTimer {
    /// When each that is under way began, oldest first.
    waiting: Vec<Instant>,
    last_took: Duration,
    /// When the latest that has succeeded began.
    pub(super) worked: Option<Instant>,
}

impl RequestTimer {
    pub fn begin(&mut self, now: Instant) {
        self.waiting.push(now);
    }

    /// A request that has succeeded also ends the wait of those that began before it.
    pub fn end(&mut self, began: Instant, now: Instant) {
        self.waiting.retain(|&other| other > began);
        self.last_took = now - began;
        self.worked = self.worked.max(Some(began));
    }

    /// How long the last request took, or the oldest has waited, whichever is longer.
    pub fn delay(&self, now: Instant) -> Duration {
        self.waited(now).max(self.last_took)
    }

    /// The same, but a request that has ended counts only once.
    pub fn take_delay(&mut self, now: Instant) -> Duration {
        self.waited(now).max(std::mem::take(&mut self.last_took))
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// How long the oldest request that is under way has waited.
    pub fn waited(&self, now: Instant) -> Duration {
        self.waiting.first().map_or(Duration::ZERO, |&began| now - began)
    }
}
