//! A deadline for requests to the disk, which stops asking a disk that has hung.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

const SLOWEST_BYTES_PER_S: f64 = 20e6;
/// A hung disk is left alone for this many deadlines, or until it finishes something.
const REST_DEADLINES: u32 = 10;

pub(crate) struct Watchdog {
    deadline: Duration,
    finished: AtomicU64,
    /// The value of `finished` at which a request last saw none finish within its deadline.
    hung_at: AtomicU64,
    rest_ends: Mutex<Instant>,
}

impl Watchdog {
    pub fn new(deadline: Duration) -> Self {
        let rest_ends = Mutex::new(Instant::now());
        Self { deadline, finished: 0.into(), hung_at: u64::MAX.into(), rest_ends }
    }

    pub fn note_progress(&self) {
        self.finished.fetch_add(1, Relaxed);
    }

    pub fn is_hung(&self) -> bool {
        self.finished.load(Relaxed) == self.hung_at.load(Relaxed)
            && Instant::now() < *self.rest_ends.lock()
    }

    /// The answer to a request for `size_bytes`, if one comes in time.
    pub async fn wait<T>(&self, size_bytes: u64, answer: oneshot::Receiver<T>) -> Option<T> {
        let before = self.finished.load(Relaxed);
        let limit =
            self.deadline + Duration::from_secs_f64(size_bytes as f64 / SLOWEST_BYTES_PER_S);
        if let Ok(answer) = tokio::time::timeout(limit, answer).await {
            return answer.ok();
        }
        if self.finished.load(Relaxed) == before {
            *self.rest_ends.lock() = Instant::now() + self.deadline * REST_DEADLINES;
            if self.hung_at.swap(before, Relaxed) != before {
                tracing::warn!("the cache's disk does not answer; carrying on without it");
            }
        }
        None
    }
}
