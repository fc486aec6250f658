//! Bounds the requests under way, so that an outage does not become a storm of connections.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tokio::sync::{Semaphore, SemaphorePermit, watch};

/// Storage is taken to be away once this many attempts in a row have failed.
const FAILURES: u32 = 32;
/// How many requests go on trying meanwhile.
const PROBES: usize = 4;
/// Each has a connection of its own. Reads are bounded by their callers' budget.
const WRITES_AT_ONCE: usize = 512;

pub(crate) struct Gate {
    failures: AtomicU32,
    is_shut: watch::Sender<bool>,
    probes: Semaphore,
    writes: Semaphore,
}

impl Gate {
    pub fn new() -> Self {
        Self {
            failures: AtomicU32::new(0),
            is_shut: watch::Sender::new(false),
            probes: Semaphore::new(PROBES),
            writes: Semaphore::new(WRITES_AT_ONCE),
        }
    }

    /// Waits until an attempt may be made. It keeps the result until it ends.
    pub async fn pass(&self, writes: bool) -> Option<SemaphorePermit<'_>> {
        loop {
            if *self.is_shut.borrow() {
                let mut is_shut = self.is_shut.subscribe();
                tokio::select! {
                    biased;
                    _ = is_shut.wait_for(|is_shut| !is_shut) => {}
                    probe = self.probes.acquire() => return probe.ok(),
                }
            }
            let place = if writes { self.writes.acquire().await.ok() } else { None };
            if !*self.is_shut.borrow() {
                return place;
            }
        }
    }

    /// Any answer opens it, to a request that went round it too.
    pub fn note(&self, answered: bool) {
        if answered && self.failures.load(Relaxed) == 0 {
            return;
        }
        self.is_shut.send_if_modified(|is_shut| {
            let failures = if answered { 0 } else { self.failures.load(Relaxed).saturating_add(1) };
            self.failures.store(failures, Relaxed);
            std::mem::replace(is_shut, failures >= FAILURES) != *is_shut
        });
    }
}
