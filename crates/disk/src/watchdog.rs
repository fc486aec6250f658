//! Timeouts for requests to the disk, and a circuit breaker for a disk that has hung.

use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::constants::{
    BUSY_REQUESTS, HUNG_BACKOFF_TIMEOUTS, MAX_BUSY_TIMEOUTS, SLOWEST_BYTES_PER_S, TIMEOUT_STEPS,
};

pub(crate) struct Watchdog {
    deadline: Duration,
    finished: AtomicU64,
    /// The value of `finished` at which a request last saw none finish within its deadline.
    hung_at: AtomicU64,
    retry_at: Mutex<Instant>,
}

impl Watchdog {
    pub fn new(deadline: Duration) -> Self {
        let retry_at = Mutex::new(Instant::now());
        Self { deadline, finished: 0.into(), hung_at: u64::MAX.into(), retry_at }
    }

    pub fn note_progress(&self) {
        self.finished.fetch_add(1, Relaxed);
    }

    /// Whether it has finished nothing since a request gave up on it.
    pub fn has_stalled(&self) -> bool {
        self.finished.load(Relaxed) == self.hung_at.load(Relaxed)
    }

    /// Whether it has stalled, and is not yet to be tried again.
    pub fn is_hung(&self) -> bool {
        self.has_stalled() && Instant::now() < *self.retry_at.lock()
    }

    /// The answer to a request for `size_bytes`, if one comes in time.
    pub async fn wait<F: Future>(&self, size_bytes: u64, answer: F) -> Option<F::Output> {
        let step = self.limit(size_bytes) / TIMEOUT_STEPS;
        let (mut answer, mut before) = (pin!(answer), 0);
        for _ in 0..MAX_BUSY_TIMEOUTS {
            before = self.finished.load(Relaxed);
            for _ in 0..TIMEOUT_STEPS {
                if let Ok(answer) = tokio::time::timeout(step, &mut answer).await {
                    return Some(answer);
                }
            }
            if self.finished.load(Relaxed) - before < BUSY_REQUESTS {
                break;
            }
        }
        if self.finished.load(Relaxed) == before {
            *self.retry_at.lock() = Instant::now() + self.deadline * HUNG_BACKOFF_TIMEOUTS;
            if self.hung_at.swap(before, Relaxed) != before {
                tracing::warn!("the disk cache is not responding; bypassing it");
            }
        }
        None
    }

    /// The answer to a request that ends a queue of `queued_bytes`. It waits until the disk has hung, or
    /// has had the time for all of those.
    pub async fn wait_in_queue<F: Future>(
        &self,
        queued_bytes: u64,
        answer: F,
    ) -> Option<F::Output> {
        let (mut answer, began) = (pin!(answer), tokio::time::Instant::now());
        loop {
            let output = self.wait(0, &mut answer).await;
            if output.is_some() || self.is_hung() || began.elapsed() >= self.limit(queued_bytes) {
                return output;
            }
        }
    }

    fn limit(&self, size_bytes: u64) -> Duration {
        self.deadline + Duration::from_secs_f64(size_bytes as f64 / SLOWEST_BYTES_PER_S)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    const DEADLINE: Duration = Duration::from_millis(250);

    /// Whether a request gets its answer from a disk that finishes `others` in each of the `deadlines` before it.
    async fn is_answered(others: u64, deadlines: u32) -> bool {
        let (watchdog, (sender, answer)) = (Watchdog::new(DEADLINE), oneshot::channel());
        let disk = async {
            for _ in 0..2 * deadlines {
                (0..others / 2).for_each(|_| watchdog.note_progress());
                tokio::time::sleep(DEADLINE / 2).await;
            }
            _ = sender.send(());
        };
        tokio::join!(biased; watchdog.wait(0, answer), disk).0.is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_disk_is_waited_for_longer_than_a_slow_one_but_not_for_ever() {
        assert!(is_answered(1000, 3).await);
        assert!(!is_answered(10, 3).await);
        assert!(!is_answered(1000, 30).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_for_the_queue_before_it_unless_the_disk_hangs_or_crawls() {
        for (queued_bytes, works, is_answered) in
            [(200 << 20, true, true), (200 << 20, false, false), (1 << 20, true, false)]
        {
            let watchdog = Watchdog::new(DEADLINE);
            let disk = async {
                for _ in 0..40 {
                    tokio::time::sleep(DEADLINE / 2).await;
                    works.then(|| watchdog.note_progress());
                }
            };
            assert_eq!(watchdog.wait_in_queue(queued_bytes, disk).await.is_some(), is_answered);
        }
    }

    /// The request takes three turns on a saturated core: to be submitted, reaped and answered.
    #[tokio::test(start_paused = true)]
    async fn long_waits_for_the_cpu_are_not_taken_for_a_hung_disk() {
        let (watchdog, (sender, answer)) = (Watchdog::new(DEADLINE), oneshot::channel());
        let disk = async {
            for _ in 0..3 {
                tokio::time::advance(DEADLINE * 3 / 4).await;
                tokio::task::yield_now().await;
            }
            _ = sender.send(());
        };
        assert!(tokio::join!(biased; watchdog.wait(0, answer), disk).0.is_some());
        assert!(!watchdog.is_hung());
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_whole_process_is_not_taken_for_a_hung_disk() {
        let (watchdog, (sender, answer)) = (Watchdog::new(DEADLINE), oneshot::channel());
        let disk = async {
            tokio::time::advance(DEADLINE * 100).await;
            tokio::time::sleep(DEADLINE / 2).await;
            _ = sender.send(());
        };
        assert!(tokio::join!(biased; watchdog.wait(0, answer), disk).0.is_some());
    }
}
