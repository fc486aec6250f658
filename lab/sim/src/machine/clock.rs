use std::time::Duration;

const MILLION: u128 = 1_000_000;

/// One process's monotonic clock, as a function of true time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: Duration,
    rate_ppm: u64,
}

impl Clock {
    pub(crate) const TRUE: Self = Self::new(Duration::ZERO, MILLION as u64);

    pub(crate) const fn new(origin: Duration, rate_ppm: u64) -> Self {
        Self { origin, rate_ppm }
    }

    pub(crate) fn reading(&self, now: Duration) -> Duration {
        self.origin + nanos(now.as_nanos() * u128::from(self.rate_ppm) / MILLION)
    }

    /// The first true time at which the clock shows `reading` or more.
    pub(crate) fn reaches(&self, reading: Duration) -> Duration {
        let elapsed_ns = reading.saturating_sub(self.origin).as_nanos();
        nanos((elapsed_ns * MILLION).div_ceil(self.rate_ppm.into()))
    }

    pub(crate) fn jump(&mut self, forward: Duration) {
        self.origin += forward;
    }
}

fn nanos(count: u128) -> Duration {
    Duration::from_nanos(count.try_into().unwrap_or(u64::MAX))
}
