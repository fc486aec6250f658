//! The bytes that a node may be downloading to fill its disk cache, and who gets them first.
//!
//! The budget is a window of bytes under way. It grows while downloads are quick, and shrinks once
//! they queue in the link or at the disk. So it takes all of the bandwidth without knowing it, and
//! leaves the order of downloads to the lanes. A less urgent lane gets nothing while a more urgent one
//! has downloads waiting.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_limits::TokenBucket;
use tokio::sync::Notify;

use super::plan::Urgency;
use crate::resources::{Counter, Resources};

/// A smaller download costs less than to ask whether it slows reads, which visits the counters of all jobs.
const LEAST_YIELDING_BYTES: u64 = 16 << 10;
/// The least and the most bytes of downloads that fill the disk cache at once. At 80 MB/s for each
/// request, the most is 2.5 GB/s in files of the default size.
const FILL_WINDOW_BYTES: RangeInclusive<u64> = 1 << 20..=1 << 30;
/// This many are always allowed, so that one is being carried while the next waits for its first byte.
const MIN_FILLS_IN_FLIGHT: usize = 2;
/// A download has queued if it takes this long, beside its size at [`SLOW_FILL_BYTES_PER_S`].
const FILL_DELAY: Duration = Duration::from_secs(1);
/// Object storage is faster than this for each request, while the link has room.
const SLOW_FILL_BYTES_PER_S: u64 = 32 << 20;
/// Reads are being slowed if a read of the disk cache takes this long.
const SLOW_DISK_READ: Duration = Duration::from_millis(2);
/// Standbys and move targets then fill at this rate.
const YIELDING_FILL_BYTES_PER_S: u64 = 64 << 20;
/// The burst of the token bucket that keeps a fill to its rate.
const FILL_BURST: Duration = Duration::from_millis(20);
/// After a longer pause, progress is counted from zero again.
const MAX_FILL_PAUSE: Duration = Duration::from_secs(10);

/// One for each node.
pub struct FillBudget {
    env: Env,
    state: Mutex<State>,
    changed: Notify,
}

struct State {
    window: Window,
    /// Which lanes have downloads waiting, in the order of [`Urgency`].
    is_wanted: [bool; Urgency::ALL.len()],
    /// Spaces the downloads while their rate is limited.
    pace: TokenBucket,
    /// The node's reads of its disk cache, when the last download started.
    disk_hits: u64,
    fill: Option<Fill>,
}

/// A stretch of downloads without a long pause.
#[derive(Clone, Copy)]
struct Fill {
    began: Instant,
    /// When a download last started or ended.
    last: Instant,
    done_bytes: u64,
}

/// The downloads under way, and how many bytes they may come to. No I/O.
struct Window {
    limit_bytes: u64,
    used_bytes: u64,
    downloads: usize,
}

/// One download's part of the window.
pub struct FillPermit {
    budget: Arc<FillBudget>,
    size_bytes: u64,
    began: Instant,
}

impl FillBudget {
    pub fn new(env: Env) -> Arc<Self> {
        let (window, is_wanted, pace) = (Window::new(), Default::default(), TokenBucket::default());
        let state = Mutex::new(State { window, is_wanted, pace, disk_hits: 0, fill: None });
        Arc::new(Self { env, state, changed: Notify::new() })
    }

    /// Waits until a download may start. Its lane keeps less urgent ones out until [`Self::leave`].
    pub async fn acquire(
        self: &Arc<Self>,
        resources: &Resources,
        urgency: Urgency,
        size_bytes: u64,
    ) -> FillPermit {
        self.state.lock().is_wanted[urgency as usize] = true;
        loop {
            let changed = self.changed.notified();
            match self.try_start(urgency, size_bytes) {
                Ok(()) => break,
                Err(Some(pause)) => self.env.sleep(pause).await,
                Err(None) => changed.await,
            }
        }
        let permit = FillPermit { budget: self.clone(), size_bytes, began: self.env.now() };
        // Reads gain more from these downloads than they lose.
        let yields = urgency != Urgency::Reads
            && size_bytes >= LEAST_YIELDING_BYTES
            && self.slows_reads(resources).await;
        let limits =
            [resources.config.fill_bytes_per_s, yields.then_some(YIELDING_FILL_BYTES_PER_S)];
        if let Some(bytes_per_s) = limits.into_iter().flatten().min() {
            self.state.lock().pace.take(self.env.now(), time_at(size_bytes, bytes_per_s));
        }
        permit
    }

    /// The lane has no more downloads waiting.
    pub fn leave(&self, urgency: Urgency) {
        if std::mem::take(&mut self.state.lock().is_wanted[urgency as usize]) {
            self.changed.notify_waiters();
        }
    }

    /// Whether downloads are waiting that reads miss.
    pub fn is_wanted_by_reads(&self) -> bool {
        self.state.lock().is_wanted[Urgency::Reads as usize]
    }

    /// The bytes that the latest fill has downloaded so far, and how many in a second.
    pub fn progress(&self) -> (u64, u64) {
        let Some(Fill { began, done_bytes, .. }) = self.state.lock().fill else { return (0, 0) };
        let passed_s = (self.env.now() - began).as_secs_f64().max(1.0);
        (done_bytes, (done_bytes as f64 / passed_s) as u64)
    }

    /// Fails with the time to wait, if that is known.
    fn try_start(&self, urgency: Urgency, size_bytes: u64) -> Result<(), Option<Duration>> {
        let mut state = self.state.lock();
        if state.is_wanted[..urgency as usize].contains(&true) || !state.window.fits(size_bytes) {
            return Err(None);
        }
        // Timers are too coarse to space small files one by one.
        if let Some(pause) = state.pace.debt(self.env.now()).checked_sub(FILL_BURST)
            && !pause.is_zero()
        {
            return Err(Some(pause));
        }
        let (now, is_idle) = (self.env.now(), state.window.downloads == 0);
        state.fill.take_if(|fill| is_idle && now - fill.last > MAX_FILL_PAUSE);
        state.fill.get_or_insert(Fill { began: now, last: now, done_bytes: 0 }).last = now;
        state.window.add(size_bytes);
        Ok(())
    }

    /// Whether the disk cache is being read, and is slow to answer.
    async fn slows_reads(&self, resources: &Resources) -> bool {
        let hits = resources.counters.total(Counter::DiskHits);
        let is_read = std::mem::replace(&mut self.state.lock().disk_hits, hits) != hits;
        let Some(disk) = resources.disk.as_ref().filter(|_| is_read) else { return false };
        disk.is_busy() || self.env.timeout(SLOW_DISK_READ, disk.try_read()).await.is_err()
    }
}

impl FillPermit {
    /// Its bytes are on the disk.
    pub fn finish(self) {
        let (now, mut state) = (self.budget.env.now(), self.budget.state.lock());
        state.window.note_time(self.size_bytes, now - self.began);
        if let Some(fill) = &mut state.fill {
            (fill.last, fill.done_bytes) = (now, fill.done_bytes + self.size_bytes);
        }
    }
}

impl Drop for FillPermit {
    fn drop(&mut self) {
        self.budget.state.lock().window.remove(self.size_bytes);
        self.budget.changed.notify_waiters();
    }
}

impl Window {
    fn new() -> Self {
        Self { limit_bytes: *FILL_WINDOW_BYTES.start(), used_bytes: 0, downloads: 0 }
    }

    fn fits(&self, size_bytes: u64) -> bool {
        self.downloads < MIN_FILLS_IN_FLIGHT || self.used_bytes + size_bytes <= self.limit_bytes
    }

    fn add(&mut self, size_bytes: u64) {
        (self.used_bytes, self.downloads) = (self.used_bytes + size_bytes, self.downloads + 1);
    }

    fn remove(&mut self, size_bytes: u64) {
        (self.used_bytes, self.downloads) = (self.used_bytes - size_bytes, self.downloads - 1);
    }

    /// A round of quick downloads doubles what is under way, and a round of slow ones halves it.
    fn note_time(&mut self, size_bytes: u64, took: Duration) {
        let limit_bytes = match took < FILL_DELAY + time_at(size_bytes, SLOW_FILL_BYTES_PER_S) {
            // A window that is not used says nothing of a larger one.
            true if 2 * self.used_bytes < self.limit_bytes => self.limit_bytes,
            true => self.limit_bytes.max(self.used_bytes) + size_bytes,
            false => self.limit_bytes.saturating_sub(size_bytes / 2),
        };
        self.limit_bytes = limit_bytes.clamp(*FILL_WINDOW_BYTES.start(), *FILL_WINDOW_BYTES.end());
    }
}

fn time_at(size_bytes: u64, bytes_per_s: u64) -> Duration {
    Duration::from_secs_f64(size_bytes as f64 / bytes_per_s.max(1) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_standby_gets_nothing_while_a_primary_has_downloads_waiting() {
        let budget = FillBudget::new(Env::seeded(1));
        budget.state.lock().is_wanted[Urgency::Reads as usize] = true;
        assert_eq!(budget.try_start(Urgency::Spare, 1), Err(None));
        budget.leave(Urgency::Reads);
        assert_eq!(budget.try_start(Urgency::Spare, 1), Ok(()));
    }

    /// Each request waits for 0.1 s, and then carries at most 80 MB/s.
    #[test]
    fn the_window_fills_a_fast_link_and_queues_little_at_a_slow_one() {
        const FILE_BYTES: u64 = 32 << 20;
        for link_bytes_per_s in [20e6, 150e6, 630e6, 1250e6] {
            let mut window = Window::new();
            for finished in 0..200 {
                while window.fits(FILE_BYTES) {
                    window.add(FILE_BYTES);
                }
                let queued_s = window.used_bytes as f64 / link_bytes_per_s;
                let alone_s = 0.1 + FILE_BYTES as f64 / 80e6;
                assert!(finished < 50 || (alone_s..4.0).contains(&queued_s), "{queued_s} s");
                window.note_time(FILE_BYTES, Duration::from_secs_f64(queued_s.max(alone_s)));
                window.remove(FILE_BYTES);
            }
        }
    }
}
