//! One task under load: poll, read, process, commit.

use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tidemark_payments::{Input, Job, Payment, ReadDigest, State};
use tokio::task::{JoinHandle, spawn_local, yield_now};

use super::shared::Shared;
use crate::constants::{
    MAX_BATCH_PAYMENTS, MAX_PREFETCH_PAYMENTS, READ_STALL, RIG_TIME_PER_PAYMENT,
};
use crate::message::WorkerMessage;
use crate::schedule::{Arrivals, Ticker};

pub(super) struct TaskLoop<'a, S: State> {
    shared: Rc<Shared>,
    task: u32,
    input: &'a Input,
    state: &'a mut S,
    job: Job,
    arrivals: Arrivals,
    random: fastrand::Rng,
    batch: Vec<Payment>,
    /// The positions that the open transaction has processed.
    open: Range<u64>,
    open_updates: u64,
    /// Payments below this have had their first answer. A rerun is not timed as a read again.
    answered: u64,
    prefetched: u64,
    last_read: Duration,
    confirming: Option<JoinHandle<Result<(), S::Error>>>,
}

impl<'a, S: State<Error: 'static>> TaskLoop<'a, S> {
    pub fn new(
        shared: Rc<Shared>,
        task: u32,
        input: &'a Input,
        state: &'a mut S,
        from: u64,
    ) -> Self {
        Self {
            task,
            input,
            state,
            job: Job::new(input.clone()),
            arrivals: Arrivals::new(input, shared.run_config.load),
            random: fastrand::Rng::with_seed(
                shared.run_config.seed ^ (u64::from(task) << 32) ^ from,
            ),
            batch: Vec::new(),
            open: from..from,
            open_updates: 0,
            answered: from,
            prefetched: from,
            last_read: Duration::ZERO,
            confirming: None,
            shared,
        }
    }

    /// Runs until the worker finishes. Gives the position that is then committed.
    pub async fn run(mut self) -> Result<u64, S::Error> {
        let run_config = &self.shared.run_config;
        let ticks = self.shared.ticker(run_config.workers.tick);
        let commits = Ticker::staggered(
            run_config.workers.commit_every,
            self.task,
            run_config.workload.tasks,
        );
        let mut commit_at = commits.after(self.shared.now());
        while !self.shared.finishing.get() {
            let now = self.shared.now();
            let due = self.arrivals.due_by(now);
            self.process(due).await?;
            if now >= commit_at {
                self.end_transaction().await?;
                commit_at = commits.after(now);
            }
            if self.open.end < due {
                yield_now().await;
            } else {
                self.shared.sleep_until(ticks.after(now)).await;
            }
        }
        self.commit().await?;
        self.confirmed().await?;
        Ok(self.open.end)
    }

    /// Processes one batch of the payments below `due`.
    async fn process(&mut self, due: u64) -> Result<(), S::Error> {
        let positions = self.open.end..due.min(self.open.end + MAX_BATCH_PAYMENTS);
        if positions.is_empty() {
            return Ok(());
        }
        let began = Instant::now();
        self.batch.clear();
        self.batch.extend(positions.clone().map(|position| self.input.payment(position)));
        self.charge_rig(began);

        let issued = self.shared.now();
        let (answers, reached_node) = self.read().await?;
        self.time_reads(positions.end, issued, reached_node);

        let began = Instant::now();
        let digest = ReadDigest::new(&self.batch, &answers);
        self.charge_rig(began);
        self.shared.queue_digest(self.task, digest).await;

        self.open_updates += self.job.process(self.state, &self.batch, &answers)?;
        self.open.end = positions.end;
        Ok(())
    }

    /// Reads the batch, and says whether that took a node.
    ///
    /// To prefetch, it must drop the read, which may waste a request. So only a read that is far
    /// slower than the last one is dropped, and each try gets twice the time.
    async fn read(&mut self) -> Result<(S::Answers, bool), S::Error> {
        let mut waited = self.open.end < self.prefetched;
        let (began, mut timeout) = (Instant::now(), READ_STALL.max(4 * self.last_read));
        loop {
            {
                let mut read = pin!(self.state.read(&self.batch));
                let watched = poll_fn(|context| {
                    let poll = read.as_mut().poll(context);
                    waited |= poll.is_pending();
                    poll
                });
                if let Ok(answers) = tokio::time::timeout(timeout, watched).await {
                    self.last_read = began.elapsed();
                    return Ok((answers?, waited));
                }
            }
            // The batch is prefetched too, so that the next try waits for it and does not ask again.
            let end =
                self.arrivals.due_by(self.shared.now()).min(self.open.end + MAX_PREFETCH_PAYMENTS);
            let ahead = self.prefetched.max(self.open.end)..end;
            let payments: Vec<_> = ahead.map(|position| self.input.payment(position)).collect();
            self.state.prefetch(&payments);
            self.prefetched = self.prefetched.max(end);
            timeout *= 2;
        }
    }

    fn time_reads(&mut self, end: u64, issued: Duration, reached_node: bool) {
        let (now, mut work) = (self.shared.now(), self.shared.work.borrow_mut());
        work.issued_reads.record_many(now - issued, end.saturating_sub(self.answered));
        for position in self.answered..end {
            let latency = now.saturating_sub(self.arrivals.due_at(position));
            work.reads.record(latency);
            work.late_reads.record(latency.saturating_sub(now - issued), now - issued);
            if reached_node {
                work.node_reads.record(latency);
            }
        }
        self.answered = self.answered.max(end);
    }

    fn charge_rig(&self, began: Instant) {
        let took = began.elapsed();
        if took <= RIG_TIME_PER_PAYMENT * self.batch.len() as u32 {
            self.shared.work.borrow_mut().rig_cpu += took;
        }
    }

    async fn end_transaction(&mut self) -> Result<(), S::Error> {
        if !self.open.is_empty() && self.random.f64() < self.shared.run_config.workers.abort_share {
            self.state.abort().await?;
            self.shared.work.borrow_mut().aborts += 1;
            let end = std::mem::replace(&mut self.open.end, self.open.start);
            self.open_updates = 0;
            while self.open.end < end {
                self.process(end).await?;
            }
        }
        self.commit().await
    }

    async fn commit(&mut self) -> Result<(), S::Error> {
        if self.open.is_empty() {
            return Ok(());
        }
        let first = self.confirming.is_none();
        self.confirmed().await?;
        let commit = self.state.commit(self.open.end).await?;
        let (positions, updates) = (self.open.clone(), std::mem::take(&mut self.open_updates));
        self.open.start = self.open.end;
        let (shared, arrivals, task) = (self.shared.clone(), self.arrivals, self.task);
        self.confirming = Some(spawn_local(async move {
            commit.await?;
            let now = shared.now();
            shared.work.borrow_mut().updates += updates;
            for position in positions {
                shared
                    .work
                    .borrow_mut()
                    .commits
                    .record(now.saturating_sub(arrivals.due_at(position)));
            }
            if first {
                shared.send(WorkerMessage::Running(task)).await;
            }
            Ok(())
        }));
        Ok(())
    }

    async fn confirmed(&mut self) -> Result<(), S::Error> {
        match self.confirming.take() {
            Some(confirming) => confirming.await.expect("nothing aborts it"),
            None => Ok(()),
        }
    }
}
