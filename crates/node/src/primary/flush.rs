//! A primary's flush loop: writes applied segments to object storage, at most two flushes at a time.

use tidemark_env::{Env, Instant, Spawned};
use tidemark_tree::{Error, PartitionMeta, UnflushedBatch};

use super::{PrimaryPartition, State};
use crate::counters::Counters;

pub(super) struct Flusher<'a> {
    pub env: &'a Env,
    pub counters: &'a Counters,
    pub primary: &'a PrimaryPartition,
}

struct Flush {
    batches: Vec<UnflushedBatch>,
    /// In place of `batches`, if their run is being written while the previous flush runs.
    pipelined: Option<Spawned<Result<UnflushedBatch, Error>>>,
    meta: PartitionMeta,
    size_bytes: u64,
    memory_bytes: u64,
    began: Instant,
}

impl Flusher<'_> {
    /// Flushes whenever one is due, and expires abandoned uploads. An idle partition has no timer.
    pub async fn flush_loop(&self) -> Error {
        let Self { env, primary, .. } = self;
        loop {
            let now = env.now();
            let (due, upload_expires) = {
                let mut state = primary.state();
                state.upload.take_if(|upload| upload.expires <= now);
                (state.schedule.due, state.upload.as_ref().map(|upload| upload.expires))
            };
            match due.into_iter().chain(upload_expires).min() {
                None => primary.flush_wanted.notified().await,
                Some(wake) if wake > now => {
                    let _ = env.timeout(wake - now, primary.flush_wanted.notified()).await;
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
        let mut next = self.start(&mut self.primary.state());
        while let Some(flush) = next.take() {
            let start_next = async {
                next = Some(self.start_pipelined().await);
                std::future::pending().await
            };
            tokio::select! {
                biased;
                finished = self.finish(flush) => finished?,
                () = start_next => {}
            }
        }
        Ok(())
    }

    fn start(&self, state: &mut State) -> Option<Flush> {
        let size_bytes = std::mem::take(&mut state.schedule.waiting_bytes);
        let memory_bytes = std::mem::take(&mut state.schedule.waiting_memory_bytes);
        let began = self.env.now();
        state.schedule.note_start(began);
        let (batches, meta) = state.offsets.start_flush()?;
        *state.schedule.flushing_bytes.get_or_insert(0) += size_bytes;
        state.schedule.flushing_memory_bytes += memory_bytes;
        Some(Flush { batches, pipelined: None, meta, size_bytes, memory_bytes, began })
    }

    /// Starts the next flush while one runs, if it grows large. The owner would otherwise block on a
    /// full tail while the two ran one after the other.
    async fn start_pipelined(&self) -> Flush {
        let writer = &self.primary.writer;
        loop {
            {
                let mut state = self.primary.state();
                if state.schedule.wants_pipelining()
                    && state.offsets.is_settled()
                    && writer.has_spare_run_slots()
                    && let Some(mut flush) = self.start(&mut state)
                {
                    flush.pipelined =
                        Some(writer.start_pipelined_flush(std::mem::take(&mut flush.batches)));
                    self.counters.pipelined_flushes.add(1);
                    return flush;
                }
            }
            self.primary.flush_wanted.notified().await;
        }
    }

    async fn finish(&self, flush: Flush) -> Result<(), Error> {
        let Self { env, counters, primary } = self;
        let Flush { mut batches, pipelined, meta, size_bytes, memory_bytes, began } = flush;
        let was_pipelined = pipelined.is_some();
        if let Some(run) = pipelined {
            batches = vec![run.await?];
        }
        primary.writer.publish(batches, meta.clone()).await?;

        let (mut state, took) = (primary.state(), env.now() - began);
        tracing::debug!(partition = %primary.id, size_bytes, ?took, "flushed");
        state.floor.flushed(meta.offset, env.now());
        // Don't hold the floor for the standby while flushes overlap: the tail would fill and block
        // commits. Nor during a replay, when the owner reads nothing.
        let overlaps = was_pipelined || state.schedule.flushing_bytes > Some(size_bytes);
        if overlaps || meta.offset < meta.ready_at.max(state.replay_end) {
            state.floor.standby_lost();
        }
        state.offsets.finish_flush(meta);
        state.schedule.flushing_memory_bytes -= memory_bytes;
        let all_bytes = state.schedule.flushing_bytes.take();
        state.schedule.flushing_bytes = all_bytes.map(|all| all - size_bytes).filter(|&it| it > 0);
        primary.floor_waits.notify_one();
        primary.changed.notify_waiters();
        counters.flushes.add(1);
        Ok(())
    }
}
