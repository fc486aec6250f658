//! Bounds the requests under way, so that an outage does not become a storm of connections.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use tokio::sync::{Notify, Semaphore, SemaphorePermit};

/// Storage is taken to be away once this many attempts in a row have failed.
const FAILURES: u32 = 32;
/// How many requests go on trying meanwhile.
const PROBES: usize = 4;
/// Each has a connection of its own. Reads are bounded by their callers' budget.
const WRITES_AT_ONCE: usize = 512;

pub(crate) struct CircuitBreaker {
    failures: AtomicU32,
    /// Wakes in order. A `watch` would wake at random, and the simulation could not replay that.
    opened: Notify,
    probes: Semaphore,
    writes: Semaphore,
}

impl CircuitBreaker {
    pub fn new() -> Self {
        Self {
            failures: AtomicU32::new(0),
            opened: Notify::new(),
            probes: Semaphore::new(PROBES),
            writes: Semaphore::new(WRITES_AT_ONCE),
        }
    }

    /// Waits until an attempt may be made. The attempt keeps the permit until it ends.
    pub async fn pass(&self, writes: bool) -> Option<SemaphorePermit<'_>> {
        loop {
            let opened = self.opened.notified();
            if self.is_shut() {
                tokio::select! {
                    biased;
                    () = opened => {}
                    probe = self.probes.acquire() => return probe.ok(),
                }
            }
            let place = if writes { self.writes.acquire().await.ok() } else { None };
            if !self.is_shut() {
                return place;
            }
        }
    }

    /// Any answer opens it, even one to a request that did not have to pass.
    pub fn note(&self, answered: bool) {
        if !answered {
            let _ = self.failures.fetch_update(SeqCst, SeqCst, |failures| failures.checked_add(1));
        } else if self.failures.load(SeqCst) > 0 && self.failures.swap(0, SeqCst) >= FAILURES {
            self.opened.notify_waiters();
        }
    }

    fn is_shut(&self) -> bool {
        self.failures.load(SeqCst) >= FAILURES
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    #[test]
    fn attempts_that_waited_go_on_in_the_order_in_which_they_came() {
        let breaker = &CircuitBreaker::new();
        (0..FAILURES).for_each(|_| breaker.note(false));
        let _probes = breaker.probes.try_acquire_many(PROBES as u32).unwrap();
        let pass = |number| breaker.pass(false).map(move |_| number);
        let mut waiting: FuturesUnordered<_> = (0..100).map(pass).collect();
        assert_eq!(waiting.next().now_or_never(), None);
        breaker.note(true);
        let passed = std::iter::from_fn(|| waiting.next().now_or_never()?);
        assert_eq!(passed.collect::<Vec<_>>(), Vec::from_iter(0..100));
    }
}
