use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

/// The seeded random number generator of one run.
pub(crate) struct SeededRng(Mutex<fastrand::Rng>);

impl SeededRng {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Mutex::new(fastrand::Rng::with_seed(seed)))
    }

    pub(crate) fn bits(&self) -> u64 {
        self.0.lock().u64(..)
    }

    pub(crate) fn below(&self, limit: usize) -> usize {
        self.within(0..limit as u64) as usize
    }

    pub(crate) fn within(&self, range: Range<u64>) -> u64 {
        self.0.lock().u64(range)
    }

    pub(crate) fn one_in(&self, times: u64) -> bool {
        self.within(0..times) == 0
    }

    pub(crate) fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// One of `choices`, unless there are none.
    pub(crate) fn any<T>(&self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.below(choices.len())))
    }

    pub(crate) fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.within(range.start * 1000..range.end * 1000))
    }

    pub(crate) fn up_to(&self, limit: Duration) -> Duration {
        Duration::from_micros(self.within(0..limit.as_micros() as u64 + 1))
    }

    /// Mostly less than `usual`, and now and then ten times that.
    pub(crate) fn latency(&self, usual: Duration) -> Duration {
        self.up_to(if self.one_in(30) { usual * 10 } else { usual })
    }

    /// `bytes` with one bit flipped, or cut short.
    pub(crate) fn corrupt(&self, bytes: &Bytes) -> Bytes {
        if bytes.is_empty() {
            return Bytes::new();
        }
        let position = self.below(bytes.len());
        if self.one_in(3) {
            return bytes.slice(..position);
        }
        let mut flipped = bytes.to_vec();
        flipped[position] ^= 1 << self.below(8);
        flipped.into()
    }
}
