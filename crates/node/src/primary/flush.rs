//! When a holding's segments go to object storage.

use std::time::Duration;

use tidemark_env::{Env, Instant, Spawned};
use tidemark_tree::{Error, PartitionMeta, UnflushedBatch};

use super::{LONGEST_WAIT, PrimaryPartition, State};

/// A flush starts beside another once it is this many times the usual size.
const OVERLAP_RATIO: u64 = 2;

#[derive(Debug, Default)]
pub(crate) struct Schedule {
    /// When the next flush starts. `None` while there is nothing new.
    due: Option<Instant>,
    /// Applied, and waiting for the next flush.
    pub waiting_bytes: u64,
    /// The size of the flushes that are under way.
    pub flushing_bytes: Option<u64>,
    /// When the last flush started.
    began: Option<Instant>,
    /// Time is cut into spans of the flush age. This is how far into each the partition flushes, from
    /// 0 to 1. It is random, so that partitions do not flush together.
    phase: f64,
}

struct Flush {
    batches: Vec<UnflushedBatch>,
    /// In place of `batches`, if their run is being written already, beside the flush before.
    ahead: Option<Spawned<Result<UnflushedBatch, Error>>>,
    head: PartitionMeta,
    size_bytes: u64,
    began: Instant,
}

impl Schedule {
    pub fn new(env: &Env) -> Self {
        Self { phase: env.random() as f64 / u64::MAX as f64, ..Self::default() }
    }

    /// When to flush a segment that comes `now`: at the partition's phase, so that partitions spread out
    /// again after an outage. But not within `rest` of the last flush, which would make a tiny run.
    fn deadline(&self, now: Instant, age: Duration, rest: Duration) -> Instant {
        let spans = (now - Instant::default()).div_duration_f64(age.max(Duration::from_nanos(1)));
        let moment = now + age.mul_f64((self.phase - spans.fract()).rem_euclid(1.0));
        self.began.map_or(moment, |began| moment.max(began + rest))
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.waiting_bytes + self.flushing_bytes.unwrap_or(0)
    }
}

impl PrimaryPartition {
    /// Notes a segment, which must be flushed before it is too old or there is too much.
    pub fn flush_in_time(&self, state: &mut State, size_bytes: u64) {
        let (env, config) = (&self.context.env, &self.context.config);
        state.schedule.waiting_bytes += size_bytes;
        if state.schedule.waiting_bytes >= config.flush_bytes {
            self.flush_now(state);
        } else if state.schedule.due.is_none() {
            let age = config.flush_age;
            state.schedule.due = Some(state.schedule.deadline(env.now(), age, env.jitter(age)));
            self.flush_wanted.notify_one();
        }
    }

    pub fn flush_now(&self, state: &mut State) {
        state.schedule.due = Some(Instant::default());
        self.flush_wanted.notify_one();
    }

    /// An owner asks with every request while its tail is long. Relief may be on its way already,
    /// and then another flush would only make a tiny run.
    pub fn flush_for_owner(&self, state: &mut State) {
        if state.schedule.flushing_bytes.is_none()
            && state.floor_told == state.ledger.durable().offset
        {
            self.flush_now(state);
        }
    }

    /// Completes once all that is applied now is durable, or the holding has ended.
    pub async fn flush_applied(&self) {
        let applied = {
            let mut state = self.state();
            self.flush_now(&mut state);
            state.ledger.applied().offset
        };
        let durable = |state: &mut State, late| {
            Ok((late || state.ledger.durable().offset >= applied).then_some(()))
        };
        let _ = self.wait_for(LONGEST_WAIT, durable).await;
    }

    /// Flushes whenever one is due. An idle holding has no timer.
    pub async fn keep_flushing(&self) -> Error {
        let env = &self.context.env;
        loop {
            let now = env.now();
            let (due, upload_expires) = {
                let mut state = self.state();
                state.upload.take_if(|upload| upload.expires <= now);
                (state.schedule.due, state.upload.as_ref().map(|upload| upload.expires))
            };
            match due.into_iter().chain(upload_expires).min() {
                None => self.flush_wanted.notified().await,
                Some(wake) if wake > now => {
                    let _ = env.timeout(wake - now, self.flush_wanted.notified()).await;
                }
                Some(_) => {
                    if let Err(error) = Box::pin(self.flush()).await {
                        return error;
                    }
                }
            }
        }
    }

    async fn flush(&self) -> Result<(), Error> {
        let mut next = self.start_flush(&mut self.state());
        while let Some(flush) = next.take() {
            let start_next = async {
                next = Some(self.overlap().await);
                std::future::pending().await
            };
            tokio::select! {
                biased;
                finished = self.finish_flush(flush) => finished?,
                () = start_next => {}
            }
        }
        Ok(())
    }

    fn start_flush(&self, state: &mut State) -> Option<Flush> {
        let size_bytes = std::mem::take(&mut state.schedule.waiting_bytes);
        let began = self.context.env.now();
        (state.schedule.due, state.schedule.began) = (None, Some(began));
        let (batches, head) = state.ledger.start_flush()?;
        *state.schedule.flushing_bytes.get_or_insert(0) += size_bytes;
        Some(Flush { batches, ahead: None, head, size_bytes, began })
    }

    /// Starts the next flush beside the one at hand, if it grows large. Its owner would otherwise wait
    /// for both in turn, with a full tail.
    async fn overlap(&self) -> Flush {
        let least_bytes = self.context.config.flush_bytes.saturating_mul(OVERLAP_RATIO);
        loop {
            {
                let mut state = self.state();
                if state.schedule.waiting_bytes >= least_bytes
                    && state.ledger.is_settled()
                    && self.writer.has_spare_run_slots()
                    && let Some(mut flush) = self.start_flush(&mut state)
                {
                    flush.ahead =
                        Some(self.writer.start_pipelined_flush(std::mem::take(&mut flush.batches)));
                    self.context.counters.overlapped_flushes.add(1);
                    return flush;
                }
            }
            self.flush_wanted.notified().await;
        }
    }

    async fn finish_flush(&self, flush: Flush) -> Result<(), Error> {
        let Flush { mut batches, ahead, head, size_bytes, began } = flush;
        let was_ahead = ahead.is_some();
        if let Some(ahead) = ahead {
            batches = vec![ahead.await?];
        }
        self.writer.publish(batches, head.clone()).await?;

        let (mut state, took) = (self.state(), self.context.env.now() - began);
        tracing::debug!(partition = %self.id, size_bytes, ?took, "flushed");
        state.floor.flushed(head.offset, self.context.env.now());
        // An owner reads nothing until its replay ends, so its floor need not wait for the standby.
        // Nor does one's whose flushes overlap, since its full tail would make it wait too.
        let overlaps = was_ahead || state.schedule.flushing_bytes > Some(size_bytes);
        if overlaps || head.offset < head.ready_at.max(state.replay_end) {
            state.floor.standby_lost();
        }
        state.ledger.finish_flush(head);
        let all_bytes = state.schedule.flushing_bytes.take();
        state.schedule.flushing_bytes = all_bytes.map(|all| all - size_bytes).filter(|&it| it > 0);
        self.floor_waits.notify_one();
        self.changed.notify_waiters();
        self.context.counters.flushes.add(1);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AGE: Duration = Duration::from_secs(60);

    #[tokio::test(start_paused = true)]
    async fn partitions_that_were_flushed_together_spread_out_again() {
        let (env, mut tenths) = (Env::seeded(1), [0; 10]);
        for _ in 0..1000 {
            let (mut schedule, mut now) = (Schedule::new(&env), Instant::at(AGE));
            for _ in 0..4 {
                schedule.began = Some(now);
                let due = schedule.deadline(now + AGE / 100, AGE, env.jitter(AGE));
                assert!((now + AGE / 2..=now + AGE / 100 + AGE).contains(&due));
                now = due;
            }
            tenths[(now - Instant::default()).as_secs() as usize % 60 / 6] += 1;
        }
        assert!(tenths.iter().all(|count| (60..140).contains(count)), "{tenths:?}");
    }
}
