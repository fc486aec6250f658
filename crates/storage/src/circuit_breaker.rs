//! A circuit breaker, and a limit on concurrent writes, so that an outage causes no storm of
//! connections.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use crate::constants::{MAX_CONCURRENT_WRITES, MAX_PROBES, TRIP_AFTER_FAILURES};

pub(crate) struct CircuitBreaker {
    failures: AtomicU32,
    answers: AtomicU64,
    /// Wakes in order. A `watch` would wake at random, and the simulation could not replay that.
    recovered: Notify,
    probes: Semaphore,
    writes: Semaphore,
}

impl CircuitBreaker {
    pub fn new() -> Self {
        Self {
            failures: AtomicU32::new(0),
            answers: AtomicU64::new(0),
            recovered: Notify::new(),
            probes: Semaphore::new(MAX_PROBES),
            writes: Semaphore::new(MAX_CONCURRENT_WRITES),
        }
    }

    /// Waits until an attempt may be made. The attempt keeps the permit until it ends.
    pub async fn admit(&self, writes: bool) -> Option<SemaphorePermit<'_>> {
        loop {
            let recovered = self.recovered.notified();
            if self.is_tripped() {
                tokio::select! {
                    biased;
                    () = recovered => {}
                    probe = self.probes.acquire() => return probe.ok(),
                }
            }
            let permit = if writes { self.writes.acquire().await.ok() } else { None };
            if !self.is_tripped() {
                return permit;
            }
        }
    }

    /// Any answer resets the breaker, even one to a request that bypassed it.
    pub fn record(&self, answered: bool) {
        self.answers.fetch_add(answered.into(), SeqCst);
        if !answered {
            let _ = self.failures.fetch_update(SeqCst, SeqCst, |failures| failures.checked_add(1));
        } else if self.failures.load(SeqCst) > 0
            && self.failures.swap(0, SeqCst) >= TRIP_AFTER_FAILURES
        {
            self.recovered.notify_waiters();
        }
    }

    /// How many requests have had an answer.
    pub fn answers(&self) -> u64 {
        self.answers.load(SeqCst)
    }

    fn is_tripped(&self) -> bool {
        self.failures.load(SeqCst) >= TRIP_AFTER_FAILURES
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
        (0..TRIP_AFTER_FAILURES).for_each(|_| breaker.record(false));
        let _probes = breaker.probes.try_acquire_many(MAX_PROBES as u32).unwrap();
        let admit = |number| breaker.admit(false).map(move |_| number);
        let mut waiting: FuturesUnordered<_> = (0..100).map(admit).collect();
        assert_eq!(waiting.next().now_or_never(), None);
        breaker.record(true);
        let admitted = std::iter::from_fn(|| waiting.next().now_or_never()?);
        assert_eq!(admitted.collect::<Vec<_>>(), Vec::from_iter(0..100));
    }
}
