//! One task under load: poll, read, process, commit.

use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidemark_client::Error;
use tidemark_payments::{Input, Job, Payment, ReadDigest};
use tokio::task::{JoinHandle, spawn_local, yield_now};

use super::due_payments::DuePayments;
use super::shared::Shared;
use super::ticks::{Outcome, ReadAll, Ticks};
use crate::constants::{MAX_BATCH_PAYMENTS, RIG_TIME_PER_PAYMENT};
use crate::message::WorkerMessage;
use crate::schedule::{Arrivals, Ticker};
use crate::task_work::LagWatch;

pub(super) struct TaskLoop<S> {
    shared: Rc<Shared>,
    task: u32,
    input: Input,
    state: S,
    ticker: Ticker,
    /// When it last took input, and the first position that was not due then.
    polled: (Duration, u64),
    commit_at: Duration,
    /// Of a read or a write in the worker's tick.
    failure: Option<Error>,
    job: Job,
    arrivals: Arrivals,
    random: fastrand::Rng,
    /// Polled, and not yet processed.
    batch: Vec<Payment>,
    /// When the read of that was issued.
    issued: Duration,
    /// The positions that the open transaction has processed.
    open: Range<u64>,
    open_updates: u64,
    /// Payments below this have had their first answer. A rerun is not timed as a read again.
    answered: u64,
    backlog: Arc<DuePayments>,
    last_read: Duration,
    lag_watch: LagWatch,
    confirming: Option<JoinHandle<Result<(), Error>>>,
}

impl<S: ReadAll> TaskLoop<S> {
    pub fn new(shared: Rc<Shared>, task: u32, input: &Input, mut state: S, from: u64) -> Self {
        let arrivals = Arrivals::new(input, shared.first_position(task), shared.run_config.load);
        let backlog = Arc::new(DuePayments::new(input.clone(), arrivals, shared.origin()));
        state.set_backlog(backlog.clone());
        Self {
            task,
            input: input.clone(),
            lag_watch: LagWatch::new(shared.now(), state.waits()),
            state,
            ticker: shared.ticker(shared.run_config.workers.tick),
            polled: (Duration::ZERO, u64::MAX),
            commit_at: Duration::ZERO,
            failure: None,
            job: Job::new(input.clone()),
            arrivals,
            random: fastrand::Rng::with_seed(
                shared.run_config.seed ^ (u64::from(task) << 32) ^ from,
            ),
            batch: Vec::new(),
            issued: Duration::ZERO,
            open: from..from,
            open_updates: 0,
            answered: from,
            backlog,
            last_read: Duration::ZERO,
            confirming: None,
            shared,
        }
    }

    /// Runs until the worker finishes, or the task fails. Gives its state back, and the position that is
    /// then committed.
    pub async fn run(self, ticks: &Ticks<S>) -> (S, Result<u64, Error>) {
        let mut task = Box::new(self);
        task.commit_at = task.commit_after(task.shared.now());
        while !task.shared.finishing.get() {
            let (polled_at, due) = task.polled;
            if task.open.end < due || task.shared.now() >= task.ticker.after(polled_at) {
                yield_now().await;
                task.poll(task.shared.now());
            } else {
                task = ticks.join(task).await;
            }
            if let Err(error) = task.finish_tick().await {
                return (task.state, Err(error));
            }
        }
        let committed = async {
            task.commit().await?;
            task.confirmed().await
        };
        let outcome = committed.await.map(|()| task.open.end);
        (task.state, outcome)
    }

    /// Its state, and the payments that it has polled.
    pub fn parts(&mut self) -> (&mut S, &[Payment]) {
        (&mut self.state, &self.batch)
    }

    /// Takes one batch of the payments that are due `now`.
    fn poll(&mut self, now: Duration) {
        self.polled = (now, self.arrivals.due_by(now));
        self.fill_batch(self.polled.1);
    }

    /// The same for the worker's tick. Says whether that has anything to read.
    pub fn begin_tick(&mut self, now: Duration) -> bool {
        self.poll(now);
        !self.batch.is_empty()
    }

    /// Processes the batch, if the worker's tick has read it. A read that may be repeated is left to the task.
    pub fn take_outcome(&mut self, outcome: Outcome<S>) {
        self.failure = match outcome {
            Ok((answers, waited)) => self.process(&answers, waited).err(),
            Err(Error::Retry(_)) => None,
            Err(error) => Some(error),
        };
    }

    /// Whether it has done all that its last poll called for, and in time for the next tick.
    pub fn can_wait_for_tick(&self) -> bool {
        let (polled_at, due) = self.polled;
        self.failure.is_none()
            && self.open.end >= due
            && polled_at < self.commit_at
            && self.issued + self.last_read < self.ticker.after(polled_at)
            && !self.shared.has_too_many_digests()
    }

    /// Does what the last poll called for and the worker's tick has not done.
    async fn finish_tick(&mut self) -> Result<(), Error> {
        self.failure.take().map_or(Ok(()), Err)?;
        self.read_and_process().await?;
        let (polled_at, _) = self.polled;
        if polled_at >= self.commit_at {
            self.end_transaction().await?;
            self.commit_at = self.commit_after(polled_at);
        }
        Ok(())
    }

    fn commit_after(&self, now: Duration) -> Duration {
        let config = &self.shared.run_config;
        Ticker::staggered(config.workers.commit_every, self.task, config.workload.tasks).after(now)
    }

    /// With the next of the payments below `due`.
    fn fill_batch(&mut self, due: u64) {
        let positions = self.open.end..due.min(self.open.end + MAX_BATCH_PAYMENTS);
        if !positions.is_empty() {
            let began = self.shared.now();
            self.backlog.note_poll(&positions, due);
            self.batch.extend(positions.map(|position| self.input.payment(position)));
            self.issued = self.charge_rig(began);
        }
    }

    async fn read_and_process(&mut self) -> Result<(), Error> {
        if !self.batch.is_empty() {
            let (answers, waited) = noting_waits(self.state.read(&self.batch)).await?;
            self.process(&answers, waited)?;
        }
        if self.shared.has_too_many_digests() {
            self.shared.send_digests().await;
        }
        Ok(())
    }

    fn process(&mut self, answers: &S::Answers, waited: bool) -> Result<(), Error> {
        let end = self.open.end + self.batch.len() as u64;
        self.time_reads(end, waited || self.backlog.was_taken(self.open.end));

        let began = self.shared.now();
        let digest = ReadDigest::new(&self.batch, answers);
        self.charge_rig(began);
        self.shared.queue_digest(self.task, digest);

        self.open_updates += self.job.process(&mut self.state, &self.batch, answers)?;
        self.open.end = end;
        self.batch.clear();
        Ok(())
    }

    fn time_reads(&mut self, end: u64, reached_node: bool) {
        let (now, mut work) = (self.shared.now(), self.shared.work.borrow_mut());
        let issued = self.issued;
        self.last_read = now - issued;
        work.issued_reads.record_many(now - issued, end.saturating_sub(self.answered));
        if self.answered < end && !self.shared.has_moved(self.task) {
            let longest = now.saturating_sub(self.arrivals.due_at(self.answered));
            work.longest_unmoved_read = work.longest_unmoved_read.max(longest);
        }
        let first_due = self.arrivals.due_at(self.answered);
        let mut own = self.lag_watch.answered(first_due, now, self.state.waits());
        for position in self.answered..end {
            let latency = now.saturating_sub(self.arrivals.due_at(position));
            own.record(latency);
            work.reads.record(latency);
            work.late_reads.record(latency.saturating_sub(now - issued), now - issued);
            if reached_node {
                work.node_reads.record(latency);
            }
        }
        self.answered = self.answered.max(end);
        own.next_due = self.arrivals.due_at(self.answered);
        work.tasks.entry(self.task).or_default().add(&own);
    }

    /// Gives the time.
    fn charge_rig(&self, began: Duration) -> Duration {
        let took = self.shared.now() - began;
        if took <= RIG_TIME_PER_PAYMENT * self.batch.len() as u32 {
            self.shared.work.borrow_mut().rig_cpu += took;
        }
        began + took
    }

    async fn end_transaction(&mut self) -> Result<(), Error> {
        if !self.open.is_empty() && self.random.f64() < self.shared.run_config.workers.abort_share {
            self.state.abort().await?;
            self.shared.work.borrow_mut().aborts += 1;
            let end = std::mem::replace(&mut self.open.end, self.open.start);
            self.open_updates = 0;
            while self.open.end < end {
                self.fill_batch(end);
                self.read_and_process().await?;
            }
        }
        self.commit().await
    }

    async fn commit(&mut self) -> Result<(), Error> {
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

    async fn confirmed(&mut self) -> Result<(), Error> {
        match self.confirming.take() {
            Some(confirming) => confirming.await.expect("nothing aborts it"),
            None => Ok(()),
        }
    }
}

/// Also gives whether `read` had to wait.
pub(super) async fn noting_waits<T>(
    read: impl Future<Output = Result<T, Error>>,
) -> Result<(T, bool), Error> {
    let (mut read, mut waited) = (pin!(read), false);
    let watched = poll_fn(|context| {
        let poll = read.as_mut().poll(context);
        waited |= poll.is_pending();
        poll
    });
    Ok((watched.await?, waited))
}
