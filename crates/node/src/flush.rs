//! When a holding's segments go to object storage.

use tidemark_env::Instant;
use tidemark_tree::Error;

use crate::holding::{Holding, LONGEST_WAIT, State};

#[derive(Debug, Default)]
pub(crate) struct Schedule {
    /// When the next flush starts. `None` while there is nothing new.
    due: Option<Instant>,
    /// Applied, and waiting for the next flush.
    pub waiting_bytes: u64,
    /// The size of the flush that is under way.
    pub flushing_bytes: Option<u64>,
    /// A timer has been set since the last open or claim.
    pub is_scattered: bool,
}

impl Schedule {
    pub fn unflushed_bytes(&self) -> u64 {
        self.waiting_bytes + self.flushing_bytes.unwrap_or(0)
    }
}

impl Holding {
    /// Notes a segment, which must be flushed before it is too old or there is too much.
    pub fn flush_in_time(&self, state: &mut State, size_bytes: u64) {
        let (env, config) = (&self.context.env, &self.context.config);
        state.schedule.waiting_bytes += size_bytes;
        if state.schedule.waiting_bytes >= config.flush_bytes {
            self.flush_now(state);
        } else if state.schedule.due.is_none() {
            // Partitions that were opened together must not flush together ever after. So the first
            // wait is anywhere up to the age, and the later ones vary a little.
            let half = config.flush_age / 2;
            let wait = match std::mem::replace(&mut state.schedule.is_scattered, true) {
                false => env.jitter(config.flush_age).saturating_sub(half) * 2,
                true => half + env.jitter(half),
            };
            state.schedule.due = Some(env.now() + wait);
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
                    if let Err(error) = self.flush().await {
                        return error;
                    }
                }
            }
        }
    }

    async fn flush(&self) -> Result<(), Error> {
        let started = {
            let mut state = self.state();
            let started = state.ledger.start_flush();
            let flushing_bytes = started.as_ref().map(|_| state.schedule.waiting_bytes);
            state.schedule =
                Schedule { due: None, waiting_bytes: 0, flushing_bytes, ..state.schedule };
            started
        };
        let Some((batches, head)) = started else { return Ok(()) };
        let began = self.context.env.now();
        self.writer.publish(batches, head.clone()).await?;

        let mut state = self.state();
        let (size_bytes, took) = (state.schedule.flushing_bytes, self.context.env.now() - began);
        tracing::debug!(partition = %self.id, size_bytes, ?took, "flushed");
        state.floor.flushed(head.offset, self.context.env.now());
        // An owner reads nothing until its replay ends, so its floor need not wait for the standby.
        if head.offset < head.ready_at.max(state.replay_end) {
            state.floor.standby_lost();
        }
        state.ledger.finish_flush(head);
        state.schedule.flushing_bytes = None;
        self.floor_waits.notify_one();
        self.changed.notify_waiters();
        self.context.counters.flushes.add(1);
        Ok(())
    }
}
