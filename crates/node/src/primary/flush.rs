//! A primary's flush loop: writes applied segments to object storage.
//!
//! One flush commits at a time, and the next may write its run meanwhile. In a replay many may, and
//! those that have to wait are merged into one run.

use futures::future::OptionFuture;
use futures::stream::{FuturesOrdered, StreamExt};
use tidemark_env::{Env, Instant};
use tidemark_tree::{Error, PartitionMeta, UnflushedBatch};
use tokio::sync::Semaphore;

use super::{PrimaryPartition, State};
use crate::constants::MAX_REPLAY_FLUSHES;
use crate::counters::Counters;

pub(super) struct Flusher<'a> {
    pub env: &'a Env,
    pub counters: &'a Counters,
    pub primary: &'a PrimaryPartition,
}

struct Flush {
    batches: Vec<UnflushedBatch>,
    /// It started while the previous flush ran.
    was_pipelined: bool,
    meta: PartitionMeta,
    size_bytes: u64,
    memory_bytes: u64,
    began: Instant,
}

impl Flusher<'_> {
    /// Flushes whenever one is due, and expires abandoned uploads. An idle partition has no timer.
    pub async fn flush_loop(&self, permits: &Semaphore) -> Error {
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
                    // One without records, as for most opens, waits for no buffers.
                    let has_records = primary.state().schedule.waiting_bytes > 0;
                    let _permit = OptionFuture::from(has_records.then(|| permits.acquire())).await;
                    if let Err(error) = Box::pin(self.flush()).await {
                        return error;
                    }
                }
            }
        }
    }

    /// Runs the flush that is due, and those that are pipelined behind it.
    async fn flush(&self) -> Result<(), Error> {
        let mut ready = Vec::from_iter(self.start(&mut self.primary.state()));
        let (mut writing, mut publishing) = (FuturesOrdered::new(), None);
        loop {
            if publishing.is_none() && !ready.is_empty() {
                publishing = Some(Box::pin(self.publish(std::mem::take(&mut ready))));
            }
            if publishing.is_none() && writing.is_empty() {
                return Ok(());
            }
            tokio::select! {
                biased;
                Some(published) = OptionFuture::from(publishing.as_mut()) => {
                    published?;
                    publishing = None;
                }
                Some(written) = writing.next() => ready.push(written?),
                next = self.start_pipelined() => writing.push_back(self.write(next)),
            }
        }
    }

    fn start(&self, state: &mut State) -> Option<Flush> {
        let size_bytes = std::mem::take(&mut state.schedule.waiting_bytes);
        let memory_bytes = std::mem::take(&mut state.schedule.waiting_memory_bytes);
        let began = self.env.now();
        state.schedule.note_start(began);
        let (batches, meta) = state.offsets.start_flush()?;
        *state.schedule.flushing_bytes.get_or_insert(0) += size_bytes;
        state.schedule.flushing_memory_bytes += memory_bytes;
        Some(Flush { batches, was_pipelined: false, meta, size_bytes, memory_bytes, began })
    }

    /// Starts the next flush while one runs, if it grows large. The owner would otherwise block on a
    /// full tail while the two ran one after the other.
    async fn start_pipelined(&self) -> Flush {
        loop {
            {
                let mut state = self.primary.state();
                let under_way = state.offsets.flushes_under_way();
                let has_room = match state.schedule.has_replay_room() {
                    true => under_way < MAX_REPLAY_FLUSHES,
                    false => under_way < 2 && self.primary.writer.has_spare_run_slots(),
                };
                if state.schedule.wants_pipelining()
                    && state.offsets.is_settled()
                    && has_room
                    && let Some(flush) = self.start(&mut state)
                {
                    self.counters.pipelined_flushes.add(1);
                    return Flush { was_pipelined: true, ..flush };
                }
            }
            self.primary.flush_wanted.notified().await;
        }
    }

    /// Writes the run of a pipelined flush. A replay's records then leave memory, so that it can go on
    /// while earlier flushes wait for compactions.
    async fn write(&self, mut flush: Flush) -> Result<Flush, Error> {
        let mut run = self.primary.writer.start_pipelined_flush(flush.batches.clone()).await?;
        let mut state = self.primary.state();
        if state.is_replaying(flush.meta.offset) {
            run = run.without_records();
            state.offsets.replace_flushing(&flush.batches, run.clone());
            state.schedule.flushing_memory_bytes -= std::mem::take(&mut flush.memory_bytes);
        }
        Ok(Flush { batches: vec![run], ..flush })
    }

    /// Makes consecutive `flushes` durable, as one run.
    async fn publish(&self, mut flushes: Vec<Flush>) -> Result<(), Error> {
        let Self { env, counters, primary } = self;
        let batches = flushes.iter_mut().flat_map(|it| std::mem::take(&mut it.batches)).collect();
        let (meta, began) = (flushes[flushes.len() - 1].meta.clone(), flushes[0].began);
        primary.writer.publish(batches, meta.clone()).await?;

        let (mut state, took) = (primary.state(), env.now() - began);
        let size_bytes = flushes.iter().map(|flush| flush.size_bytes).sum();
        tracing::debug!(partition = %primary.id, size_bytes, ?took, "flushed");
        state.floor.flushed(meta.offset, env.now());
        // Don't hold the floor for the standby while flushes overlap or the owner is hurried: the tail
        // would fill and block commits. Nor during a replay, when the owner reads nothing.
        let overlaps = flushes[0].was_pipelined || state.schedule.flushing_bytes > Some(size_bytes);
        if overlaps || state.schedule.is_hurried(env.now()) || state.is_replaying(meta.offset) {
            state.floor.standby_lost();
        }
        for Flush { meta, memory_bytes, .. } in flushes {
            state.offsets.finish_flush(meta);
            state.schedule.flushing_memory_bytes -= memory_bytes;
        }
        let all_bytes = state.schedule.flushing_bytes.take();
        state.schedule.flushing_bytes = all_bytes.map(|all| all - size_bytes).filter(|&it| it > 0);
        primary.floor_waits.notify_one();
        primary.changed.notify_waiters();
        counters.flushes.add(1);
        Ok(())
    }
}
