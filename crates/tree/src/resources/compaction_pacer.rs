//! Paces a node's compactions, so that they run evenly and not in waves.
//!
//! The rate is a multiple of the node's recent flushes, which is enough in a steady state. It rises
//! above that as far as the backlog demands: each compaction asks for the rate at which it ends
//! before its tree is out of run slots. Jobs take turns, a slice each. Runs that a flush merges count too.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_limits::{FairQueue, TokenBucket};
use tidemark_protocol::Name;

use super::metrics::{Gauge, GaugeGuard};
use crate::constants::{
    COMPACTED_PER_FLUSHED_BYTE, COMPACTION_BURST, FLUSH_RATE_WINDOW, MAX_MERGE_DEBT,
    MAX_MERGE_SHARE, MAX_PACING_PAUSE, MIN_COMPACTION_BYTES_PER_S,
};

pub struct CompactionPacer {
    env: Env,
    queue: FairQueue<Name>,
    state: Mutex<State>,
    /// What the compactions that are waiting or running ask for.
    backlog_bytes_per_s: Gauge,
}

#[derive(Default)]
struct State {
    bucket: TokenBucket,
    /// Holds the merges of flushes to their share of the rate.
    merges: TokenBucket,
    /// An exponentially decaying mean, as of `flushed_at`.
    flushed_bytes_per_s: f64,
    flushed_at: Instant,
    limit_bytes_per_s: Option<u64>,
}

impl State {
    fn flushed_bytes_per_s(&self, now: Instant) -> f64 {
        let windows = (now - self.flushed_at).div_duration_f64(FLUSH_RATE_WINDOW);
        self.flushed_bytes_per_s * (-windows).exp()
    }
}

impl CompactionPacer {
    pub fn new(env: Env) -> Self {
        let (queue, state, backlog_bytes_per_s) = Default::default();
        Self { env, queue, state, backlog_bytes_per_s }
    }

    pub fn note_flush(&self, size_bytes: u64) {
        let (now, mut state) = (self.env.now(), self.state.lock());
        let added = size_bytes as f64 / FLUSH_RATE_WINDOW.as_secs_f64();
        (state.flushed_bytes_per_s, state.flushed_at) =
            (state.flushed_bytes_per_s(now) + added, now);
    }

    /// Asks for `input_bytes` to be compacted `within` that time, until the result is dropped.
    pub fn demand(&self, input_bytes: u64, within: Duration) -> GaugeGuard {
        self.backlog_bytes_per_s.add((input_bytes as f64 / within.as_secs_f64()) as u64)
    }

    /// An operator's limit, which overrides the backlog.
    pub fn limit(&self, bytes_per_s: Option<u64>) {
        self.state.lock().limit_bytes_per_s = bytes_per_s;
    }

    /// Counts the `bytes` of runs that a flush is about to merge, unless that would be a burst or an
    /// operator has set a limit. A flush cannot wait, so compactions do in its place.
    pub fn try_charge(&self, bytes: u64) -> bool {
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s().max(1) as f64);
        let (now, mut state) = (self.env.now(), self.state.lock());
        let has_room = state.limit_bytes_per_s.is_none() && state.merges.debt(now) < MAX_MERGE_DEBT;
        if has_room {
            state.merges.take(now, cost.div_f64(MAX_MERGE_SHARE));
            state.bucket.take(now, cost);
        }
        has_room
    }

    /// The most that compactions may write now.
    pub fn bytes_per_s(&self) -> u64 {
        let state = self.state.lock();
        let steady = COMPACTED_PER_FLUSHED_BYTE * state.flushed_bytes_per_s(self.env.now());
        let wanted = self.backlog_bytes_per_s.value().max(steady as u64);
        wanted.max(MIN_COMPACTION_BYTES_PER_S).min(state.limit_bytes_per_s.unwrap_or(u64::MAX))
    }

    /// Waits until a compaction of `job` has paid for the `bytes` that it has written.
    pub async fn pace(&self, job: &Name, bytes: u64) {
        if bytes == 0 {
            return;
        }
        let _front = self.queue.enter(job).await;
        let mut owed_bytes = bytes as f64;
        // In steps, since the rate may change.
        loop {
            let (bytes_per_s, now) = (self.bytes_per_s().max(1) as f64, self.env.now());
            let whole_s = owed_bytes / bytes_per_s;
            let cost_s = whole_s.min(MAX_PACING_PAUSE.as_secs_f64());
            let debt = {
                let bucket = &mut self.state.lock().bucket;
                bucket.take(now, Duration::from_secs_f64(cost_s));
                bucket.debt(now)
            };
            if debt > COMPACTION_BURST {
                // Half the burst is saved up again, so that not every slice takes a timer.
                self.env.sleep(debt - COMPACTION_BURST / 2).await;
            }
            if cost_s >= whole_s {
                return;
            }
            owed_bytes -= cost_s * bytes_per_s;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const MB: u64 = 1_000_000;

    /// The seconds that it takes `job` to write `megabytes` in each of `compactions`.
    async fn write(pacer: &CompactionPacer, job: &str, compactions: usize, megabytes: u64) -> f64 {
        let (job, began) = (Name::new(job).unwrap(), pacer.env.now());
        let compact = async || {
            for _ in 0..megabytes * 10 {
                pacer.pace(&job, MB / 10).await;
                tidemark_env::yield_now().await;
            }
        };
        join_all((0..compactions).map(|_| compact())).await;
        (pacer.env.now() - began).as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn a_wave_is_spread_over_the_time_that_its_trees_can_wait() {
        let pacer = CompactionPacer::new(Env::seeded(1));
        let wave = [(); 10].map(|()| pacer.demand(100 * MB, Duration::from_secs(10)));
        assert_eq!(write(&pacer, "job", 10, 100).await.round(), 10.0);
        drop(wave);
        assert_eq!(pacer.bytes_per_s(), MIN_COMPACTION_BYTES_PER_S);
    }

    #[tokio::test(start_paused = true)]
    async fn without_a_backlog_the_rate_follows_the_flushes() {
        let pacer = CompactionPacer::new(Env::seeded(1));
        for _ in 0..600 {
            pacer.env.sleep(Duration::from_millis(100)).await;
            pacer.note_flush(10 * MB);
        }
        let ratio = pacer.bytes_per_s() as f64 / (100 * MB) as f64;
        assert!((ratio - COMPACTED_PER_FLUSHED_BYTE).abs() < 0.1);
        pacer.env.sleep(10 * FLUSH_RATE_WINDOW).await;
        assert_eq!(pacer.bytes_per_s(), MIN_COMPACTION_BYTES_PER_S);
    }

    #[tokio::test(start_paused = true)]
    async fn merges_of_flushes_count_toward_the_rate_and_leave_some_of_it_to_compactions() {
        let (pacer, mut merged_mb) = (CompactionPacer::new(Env::seeded(1)), 0.0);
        let _demand = pacer.demand(100 * MB, Duration::from_secs(1));
        let merge = async {
            loop {
                merged_mb += f64::from(pacer.try_charge(MB));
                pacer.env.sleep(Duration::from_millis(1)).await;
            }
        };
        let seconds = tokio::select! {
            biased;
            seconds = write(&pacer, "job", 1, 1000) => seconds,
            never = merge => never,
        };
        assert_eq!(((merged_mb + 1000.0) / seconds).round(), 100.0);
        assert!((merged_mb / seconds / 100.0 - MAX_MERGE_SHARE).abs() < 0.02);
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_with_many_compactions_gets_no_more_than_one_with_one() {
        let pacer = CompactionPacer::new(Env::seeded(1));
        pacer.limit(Some(10 * MB));
        let (many_s, one_s) =
            tokio::join!(write(&pacer, "many", 9, 10), write(&pacer, "one", 1, 10));
        assert_eq!((many_s.round(), one_s.round()), (10.0, 2.0));
    }
}
