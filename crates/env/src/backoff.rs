//! Exponential backoff with jitter.

use std::time::Duration;

use crate::Env;

/// Waits between retries: doubling, capped, and jittered so that many callers do not retry in step.
#[derive(Clone, Debug)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    next: Duration,
}

impl Backoff {
    /// Starts at up to `first` and grows to up to `longest`.
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest, next: first }
    }

    /// Waits, and makes the next wait longer.
    pub async fn wait(&mut self, env: &Env) {
        let limit = self.next;
        self.next = (limit * 2).min(self.longest);
        env.sleep(env.jitter(limit)).await;
    }

    /// Starts over, after a success.
    pub fn reset(&mut self) {
        self.next = self.first;
    }
}
