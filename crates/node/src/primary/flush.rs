//! A primary's flush loop: writes applied segments to object storage.
//!
//! One flush commits at a time, and the next may write its run meanwhile. In a replay many may, and
//! those that have to wait are merged into one run.
//!
//! A snapshot *seals* a flush: what it is to write is settled at once, and it then waits for its turn.

use futures::future::OptionFuture;
use futures::stream::{FuturesOrdered, StreamExt};
use tidemark_env::{Env, Instant};
use tidemark_protocol::SnapshotId;
use tidemark_tree::{Error, PartitionMeta, SnapshotChanges, UnflushedBatch};
use tokio::sync::Semaphore;

use super::{PrimaryPartition, State};
use crate::constants::MAX_REPLAY_FLUSHES;
use crate::counters::Counters;

pub(super) struct Flusher<'a> {
    pub env: &'a Env,
    pub counters: &'a Counters,
    pub primary: &'a PrimaryPartition,
}

pub(super) struct Flush {
    batches: Vec<UnflushedBatch>,
    /// It started while the previous flush ran.
    was_pipelined: bool,
    meta: PartitionMeta,
    snapshots: SnapshotChanges,
    size_bytes: u64,
    memory_bytes: u64,
    began: Instant,
}

impl State {
    /// Ends a flush at the applied offset, to record a snapshot there.
    pub(super) fn seal_flush(&mut self, now: Instant, snapshot: SnapshotId) {
        self.schedule.note_snapshot(now);
        let flush = self.cut_flush(now, Some(snapshot));
        self.sealed.extend(flush);
    }

    /// For when their records have been discarded. Their snapshots are not taken.
    pub(super) fn abandon_sealed_flushes(&mut self) {
        while let Some(flush) = self.sealed.pop_back() {
            self.offsets.abandon_flush();
            self.snapshots.abandon();
            self.schedule.note_end(flush.size_bytes, flush.memory_bytes);
        }
    }

    fn next_flush(&mut self, now: Instant) -> Option<Flush> {
        self.sealed.pop_front().or_else(|| self.cut_flush(now, None))
    }

    /// All that no flush has taken yet.
    fn cut_flush(&mut self, began: Instant, take: Option<SnapshotId>) -> Option<Flush> {
        let size_bytes = std::mem::take(&mut self.schedule.waiting_bytes);
        let memory_bytes = std::mem::take(&mut self.schedule.waiting_memory_bytes);
        self.schedule.note_start(began);
        let (batches, meta) = match take.is_some() || self.snapshots.are_waiting() {
            true => self.offsets.force_flush(),
            false => self.offsets.start_flush()?,
        };
        let snapshots = self.snapshots.start(take);
        *self.schedule.flushing_bytes.get_or_insert(0) += size_bytes;
        self.schedule.flushing_memory_bytes += memory_bytes;
        Some(Flush {
            batches,
            was_pipelined: false,
            meta,
            snapshots,
            size_bytes,
            memory_bytes,
            began,
        })
    }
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
                let sealed = state.sealed.front().map(|_| now);
                let due = [sealed, state.schedule.due, state.schedule.snapshots_due];
                (due, state.upload.as_ref().map(|upload| upload.expires))
            };
            match due.into_iter().flatten().chain(upload_expires).min() {
                None => primary.flush_wanted.notified().await,
                Some(wake) if wake > now => {
                    let _ = env.timeout(wake - now, primary.flush_wanted.notified()).await;
                }
                Some(_) => {
                    // One without records, as for most opens, waits for no buffers.
                    let has_records = {
                        let State { sealed, schedule, .. } = &*primary.state();
                        sealed.front().map_or(schedule.waiting_bytes, |flush| flush.size_bytes) > 0
                    };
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
        let mut ready = Vec::from_iter(self.primary.state().next_flush(self.env.now()));
        let (mut writing, mut publishing) = (FuturesOrdered::new(), None);
        loop {
            if publishing.is_none() && !ready.is_empty() {
                // A snapshot's flush is merged with no later one.
                let last = ready.iter().position(|flush| flush.snapshots.take.is_some());
                let flushes = ready.drain(..=last.unwrap_or(ready.len() - 1)).collect();
                publishing = Some(Box::pin(self.publish(flushes)));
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

    /// Starts the next flush while one runs, if it grows large or an open waits for it. The owner would otherwise
    /// wait while the two ran one after the other.
    async fn start_pipelined(&self) -> Flush {
        loop {
            {
                let mut state = self.primary.state();
                let under_way = state.offsets.flushes_under_way();
                let has_room = match state.schedule.has_replay_room() {
                    true => under_way < MAX_REPLAY_FLUSHES,
                    false => under_way < 2 && self.primary.writer.has_spare_run_slots(),
                };
                let is_wanted = match state.offsets.is_changing_hands() {
                    true => state.schedule.waiting_bytes > 0,
                    false => state.schedule.wants_pipelining() && state.offsets.is_settled(),
                };
                if is_wanted
                    && has_room
                    && let Some(flush) = state.next_flush(self.env.now())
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
        if state.is_replaying(flush.meta.offset) && state.offsets.is_settled() {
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
        let (last, began) = (&flushes[flushes.len() - 1], flushes[0].began);
        let meta = last.meta.clone();
        let changes = flushes.iter().map(|flush| &flush.snapshots);
        let changes = changes.fold(SnapshotChanges::default(), SnapshotChanges::followed_by);
        let is_awaited = |state: &State| {
            state.schedule.is_hurried(env.now())
                || state.schedule.has_snapshots_in_a_row(env.now())
                || state.is_replaying(meta.offset)
        };
        if is_awaited(&primary.state()) {
            primary.writer.hurry();
        }
        primary.writer.publish_with(batches, meta.clone(), &changes).await?;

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
        for Flush { meta, size_bytes, memory_bytes, .. } in flushes {
            state.offsets.finish_flush(meta);
            state.snapshots.finish();
            state.schedule.note_end(size_bytes, memory_bytes);
        }
        primary.floor_waits.notify_one();
        primary.changed.notify_waiters();
        counters.flushes.add(1);
        Ok(())
    }
}
