//! A point in time by both clocks, for the end of a node's own lease.
//!
//! The monotonic clock may stand still while a virtual machine is paused, and the wall clock is then set right.
//! So a lease ends when either says so. A wall clock that jumps ahead costs only the time until the next renewal.

use std::time::Duration;

use tidemark_env::{Env, Instant};

/// The default has always passed.
#[derive(Clone, Copy, Default)]
pub(crate) struct LeaseTime {
    monotonic: Instant,
    wall_clock_ms: u64,
}

impl LeaseTime {
    pub fn after(env: &Env, duration: Duration) -> Self {
        let wall_clock_ms = env.wall_clock_ms().saturating_add(duration.as_millis() as u64);
        Self { monotonic: env.now() + duration, wall_clock_ms }
    }

    pub fn is_ahead(self, env: &Env) -> bool {
        // Both readings of the wall clock are rounded down, and so is the duration.
        env.now() < self.monotonic && env.wall_clock_ms() <= self.wall_clock_ms.saturating_add(1)
    }
}
