//! The payments that are due and wait behind a task's batch, as its client sees them.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_payments::{Input, Payment};
use tokio::time::Instant;

use crate::constants::MAX_PREFETCH_PAYMENTS;
use crate::schedule::Arrivals;

pub(super) struct DuePayments {
    input: Input,
    arrivals: Arrivals,
    origin: Instant,
    batch: [AtomicU64; 2],
    is_behind: AtomicBool,
    /// Payments below this have been taken.
    taken: AtomicU64,
}

impl DuePayments {
    pub fn new(input: Input, arrivals: Arrivals, origin: Instant) -> Self {
        let (batch, is_behind, taken) = Default::default();
        Self { input, arrivals, origin, batch, is_behind, taken }
    }

    /// The task has polled the `batch` of the payments below `due`.
    pub fn note_poll(&self, batch: &Range<u64>, due: u64) {
        self.batch[0].store(batch.start, Relaxed);
        self.batch[1].store(batch.end, Relaxed);
        self.is_behind.store(batch.end < due, Relaxed);
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind.load(Relaxed)
    }

    pub fn was_taken(&self, position: u64) -> bool {
        position < self.taken.load(Relaxed)
    }

    /// The next ones that no earlier call has given.
    pub fn take(&self) -> impl Iterator<Item = Payment> {
        let [start, polled] = self.batch.each_ref().map(|it| it.load(Relaxed));
        let end = self.arrivals.due_by(self.origin.elapsed()).min(start + MAX_PREFETCH_PAYMENTS);
        let taken = self.taken.fetch_max(end, Relaxed);
        (taken.max(polled)..end).map(|position| self.input.payment(position))
    }
}
