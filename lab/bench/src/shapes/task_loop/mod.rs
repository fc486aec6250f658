//! One task: its preload, its open-loop load, and then the check of all that it read.
//!
//! The model runs only before and after the load, so none of its CPU is counted.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_shapes::{
    Answer, Batch, Input, Model, Read, ReadTiming, Scan, Transactional, WARM_FOR, process,
};
use tokio::task::{JoinHandle, spawn_local, yield_now};
use tokio::time::sleep_until;

use crate::constants::{
    GET_LATENCY, MAX_BATCH_RECORDS, MAX_PREFETCH_RECORDS, PRELOAD_COMMIT_BYTES, REHEARSAL_BATCH,
    REHEARSAL_LIMIT, TICK,
};
use crate::latencies::Latencies;
use crate::schedule::Ticker;

/// When a task's records are due.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub start: Instant,
    /// `None` if all are due at once.
    pub records_per_s: Option<f64>,
    pub warm_up: Duration,
    pub end: Duration,
    pub worker: (u32, u32),
}

/// The records that are due and wait behind the batch that is running.
pub(super) struct Backlog {
    pub input: Input,
    /// With the position of its first record.
    load: Mutex<Option<(Load, u64)>>,
    batch_end: AtomicU64,
    prefetched: AtomicU64,
}

impl Backlog {
    pub fn new(input: Input) -> Arc<Self> {
        Arc::new(Self { input, load: Mutex::default(), batch_end: 0.into(), prefetched: 0.into() })
    }

    /// Those that no earlier call has given.
    pub fn take_new(&self) -> Range<u64> {
        let batch_end = self.batch_end.load(Relaxed);
        let end = self.due_by(Instant::now()).min(batch_end + MAX_PREFETCH_RECORDS);
        let start = self.prefetched.fetch_max(end, Relaxed).max(batch_end);
        start..end.max(start)
    }

    /// The first position that is not due.
    fn due_by(&self, now: Instant) -> u64 {
        let Some((load, first)) = *self.load.lock() else { return 0 };
        let seconds = (now - load.start).min(load.end).as_secs_f64();
        load.records_per_s.map_or(u64::MAX, |rate| first + (seconds * rate) as u64)
    }

    /// `None` if it is `now` still the warm-up, or if there is no rate.
    fn measured_due_at(&self, position: u64, now: Instant) -> Option<Instant> {
        let (load, first) = (*self.load.lock())?;
        let after = (position.checked_sub(first)? + 1) as f64 / load.records_per_s?;
        (now >= load.start + load.warm_up).then(|| load.start + Duration::from_secs_f64(after))
    }
}

/// What tasks did. All but the checks cover only the time after the warm-up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TaskResult {
    pub records: u64,
    pub due_records: u64,
    /// From when each was due, or from the end of the read that it depends on.
    pub reads: Latencies,
    pub node_reads: Latencies,
    pub cold_reads: Latencies,
    /// Without the wait behind an earlier cold read of the task.
    pub warm_reads: Latencies,
    pub warm_reads_with_get: u64,
    pub commits: Latencies,
    pub reads_checked: u64,
    pub rows_checked: u64,
    /// One sentence for each batch and store that was wrong, and for each wrong final state.
    pub wrong: Vec<String>,
    /// Why a task did not come to its end.
    pub failures: Vec<String>,
}

impl TaskResult {
    pub fn add_checks(&mut self, other: &Self) {
        self.reads_checked += other.reads_checked;
        self.rows_checked += other.rows_checked;
        self.wrong.extend_from_slice(&other.wrong);
        self.failures.extend_from_slice(&other.failures);
    }

    pub fn add(&mut self, other: &Self) {
        self.records += other.records;
        self.due_records += other.due_records;
        self.reads.add(&other.reads);
        self.node_reads.add(&other.node_reads);
        self.cold_reads.add(&other.cold_reads);
        self.warm_reads.add(&other.warm_reads);
        self.warm_reads_with_get += other.warm_reads_with_get;
        self.commits.add(&other.commits);
        self.add_checks(other);
    }
}

/// A commit's records, and when the log confirmed it.
type Confirmed = (Range<u64>, Instant);

pub(super) struct TaskLoop<S> {
    pub result: TaskResult,
    index: u32,
    state: S,
    model: Model,
    backlog: Arc<Backlog>,
    /// The records of the open transaction.
    open: Range<u64>,
    /// Each with the number of `timings` up to its end.
    batches: Vec<(Batch, usize)>,
    timings: Vec<ReadTiming>,
    confirming: Option<JoinHandle<Result<Confirmed>>>,
    confirmed: Vec<Confirmed>,
}

impl<S: Transactional + 'static> TaskLoop<S> {
    pub fn new(index: u32, state: S, model: Model, backlog: Arc<Backlog>) -> Self {
        let (first, result) = (backlog.input.history_end(), TaskResult::default());
        let (batches, timings, confirmed) = Default::default();
        let (open, confirming) = (first..first, None);
        Self { result, index, state, model, backlog, open, batches, timings, confirming, confirmed }
    }

    /// Writes the rows that the history leaves, oldest first.
    pub async fn preload(&mut self) -> Result<()> {
        let mut bytes = 0;
        for (store, key, value, time_ms) in self.model.rows() {
            self.state.write(store, key, Some(value), time_ms)?;
            bytes += key.bytes().len() as u64 + value.size_bytes();
            if bytes >= PRELOAD_COMMIT_BYTES {
                bytes = 0;
                self.commit().await?;
            }
        }
        self.settle().await
    }

    /// Runs a minute's records as fast as they go, so that what the job keeps reading is warm.
    pub async fn rehearse(&mut self, records_per_s: f64) -> Result<()> {
        let end = self.open.end + (records_per_s * WARM_FOR.as_secs_f64()) as u64;
        let began = Instant::now();
        while self.open.end < end && began.elapsed() < REHEARSAL_LIMIT {
            self.process(end.min(self.open.end + REHEARSAL_BATCH)).await?;
            self.commit().await?;
        }
        Ok(())
    }

    /// Takes input until the load's end, and commits.
    pub async fn run(&mut self, load: Load) -> Result<()> {
        *self.backlog.load.lock() = Some((load, self.open.end));
        let [first, end] = [load.warm_up, load.end].map(|at| self.backlog.due_by(load.start + at));
        self.result.due_records = end - first;
        let workload = self.backlog.input.workload.clone();
        let ticks = Ticker::staggered(TICK, load.worker.0, load.worker.1);
        let commits = Ticker::staggered(workload.commit_every, self.index, workload.tasks);
        let mut random = fastrand::Rng::with_seed(u64::from(workload.seed ^ self.index));
        let mut commit_at = commits.after(Duration::ZERO);
        while let Some(now) = Some(load.start.elapsed()).filter(|now| *now < load.end) {
            let (due, before) = (self.backlog.due_by(load.start + now), self.open.end);
            self.process(due.min(before + MAX_BATCH_RECORDS)).await?;
            if (load.warm_up..load.end).contains(&load.start.elapsed()) {
                self.result.records += self.open.end - before;
            }
            if now >= commit_at && !self.open.is_empty() {
                if random.f64() < workload.abort_share {
                    self.abort_and_run_again().await?;
                }
                self.commit().await?;
                commit_at = commits.after(now);
            }
            match self.open.end < due {
                true => yield_now().await,
                false => sleep_until((load.start + ticks.after(now)).into()).await,
            }
        }
        self.commit().await?;
        self.await_confirmation().await
    }

    async fn process(&mut self, end: u64) -> Result<()> {
        if self.open.end < end {
            self.backlog.batch_end.store(end, Relaxed);
            let (input, positions) = (&self.backlog.input, self.open.end..end);
            let batch = process(input, &mut self.state, positions, &mut self.timings).await?;
            self.batches.push((batch, self.timings.len()));
            self.open.end = end;
        }
        Ok(())
    }

    /// The second run must read what the first did, which the model checks. It is not timed.
    async fn abort_and_run_again(&mut self) -> Result<()> {
        self.state.abort().await?;
        let first = self.batches.partition_point(|(it, _)| it.positions.start < self.open.start);
        for (batch, _) in &self.batches[first..] {
            let (input, positions) = (&self.backlog.input, batch.positions.clone());
            if process(input, &mut self.state, positions, &mut Vec::new()).await? != *batch {
                let (task, positions) = (self.index, &batch.positions);
                self.result
                    .wrong
                    .push(format!("task {task}, records {positions:?}, after an abort"));
            }
        }
        Ok(())
    }

    async fn commit(&mut self) -> Result<()> {
        self.await_confirmation().await?;
        let commit = self.state.commit(self.open.end).await?;
        let positions = std::mem::replace(&mut self.open.start, self.open.end)..self.open.end;
        let confirming = async move { commit.await.map(|()| (positions, Instant::now())) };
        self.confirming = Some(spawn_local(confirming));
        Ok(())
    }

    async fn await_confirmation(&mut self) -> Result<()> {
        if let Some(confirming) = self.confirming.take() {
            self.confirmed.push(confirming.await??);
        }
        Ok(())
    }

    async fn settle(&mut self) -> Result<()> {
        self.commit().await?;
        self.await_confirmation().await?;
        self.state.flush().await
    }

    /// Keeps the reason if a phase has failed.
    pub fn note(&mut self, ended: Result<()>) {
        let failure = ended.err().map(|error| format!("task {}: {error:#}", self.index));
        self.result.failures.extend(failure);
    }

    /// Runs every finished batch on the model, which also says how its reads are to be counted.
    pub fn check_reads(&mut self) {
        let (mut timed, mut previous, mut cold_until) = (0, None, None);
        let (backlog, result) = (&self.backlog, &mut self.result);
        for (batch, end) in &self.batches {
            let (right, labels) = self.model.run(batch.positions.clone());
            let stores = backlog.input.workload.stores.iter().enumerate();
            for (_, store) in stores.filter(|(at, _)| batch.hashes[*at] != right.hashes[*at]) {
                let (task, store, positions) = (self.index, &store.name, &batch.positions);
                result.wrong.push(format!("task {task}, records {positions:?}, store {store}"));
            }
            result.reads_checked += labels.len() as u64;
            for (read, is_warm) in self.timings[timed..*end].iter().zip(labels) {
                let previous = previous.replace(read.answered);
                cold_until = if is_warm { cold_until } else { Some(read.answered) };
                let Some(due) = backlog.measured_due_at(read.position, read.answered) else {
                    continue;
                };
                let from = read.after.unwrap_or(due);
                let since =
                    |other: Option<Instant>| read.answered - from.max(other.unwrap_or(from));
                result.reads.record(since(None));
                if read.reached_node {
                    result.node_reads.record(since(None));
                }
                if is_warm {
                    result.warm_reads.record(since(cold_until));
                    let made_get = read.reached_node && since(previous) >= GET_LATENCY;
                    result.warm_reads_with_get += u64::from(made_get);
                } else {
                    result.cold_reads.record(since(None));
                }
            }
            timed = *end;
        }
        for (positions, at) in &self.confirmed {
            let dues =
                positions.clone().filter_map(|position| backlog.measured_due_at(position, *at));
            dues.for_each(|due| result.commits.record(*at - due));
        }
    }

    /// After [`Self::check_reads`]: flushes, and compares every row with the model.
    pub async fn check_state(&mut self) -> Result<()> {
        *self.backlog.load.lock() = None;
        self.settle().await?;
        for (store, shape) in self.backlog.input.workload.stores.iter().enumerate() {
            let (right, mut found) = (self.model.scan(store), Answer::default());
            self.state.read(store, &Read::Range(Scan::default()), &mut found).await?;
            self.result.rows_checked += right.rows;
            if (found.rows, found.hash) != (right.rows, right.hash) {
                self.result.wrong.push(format!(
                    "task {}, store {}, in the end: {} rows that differ from the model's {}",
                    self.index, shape.name, found.rows, right.rows
                ));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
