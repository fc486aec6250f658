//! A worker: one process, which runs the tasks that it is told to on one thread.

mod due_payments;
mod pause;
mod peer_state;
mod shared;
mod task_loop;
mod ticks;
mod tidemark_state;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Signal, getpid, kill_process};
use tidemark_client::{Changelog, Client, Config, Credentials, Error, Offset};
use tidemark_harness::Usage;
use tidemark_log::LogClient;
use tidemark_payments::{Input, Preload, Table};
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{Instant, sleep, sleep_until};

use self::pause::{CommitBarrier, PausableLog};
use self::peer_state::PeerState;
use self::shared::Shared;
use self::task_loop::TaskLoop;
use self::ticks::Ticks;
use self::tidemark_state::TidemarkState;
use crate::constants::{FENCED_TASK_LINGER, IDLE_FLUSHES};
use crate::control::{self, EchoConnection};
use crate::machines::Counters;
use crate::message::{Command, Role, WorkerMessage};
use crate::task_work::TaskWork;
use crate::timeline::Metrics;
use crate::transport::{self, Inbox};
use crate::{sampler, stores};

type Applied = [Offset; 3];
type Tasks = BTreeMap<u32, JoinHandle<Option<Applied>>>;

/// Works for the coordinator at `address` until it says to exit.
pub async fn work(address: &str) -> Result<()> {
    let stream = transport::call(address, Role::Worker).await?;
    let (outbox, mut inbox) = transport::split(stream)?;
    let Command::Configure(run_config) = inbox.receive().await? else {
        bail!("no configuration came")
    };
    let config = Config {
        cache_bytes: run_config.workers.cache.0 / u64::from(run_config.workers.count),
        tail_bytes: run_config.workers.tail.0,
        zone: run_config.zone_of(run_config.worker),
        credentials: Credentials::from_env()?,
        ..Config::new(&run_config.nodes)
    };
    let echo = control::echo_of(run_config.worker, run_config.workers.count, &run_config.echoes);
    let echo = echo.map(EchoConnection::open).transpose()?;
    let barrier = Arc::new(CommitBarrier::default());
    let inputs = run_config.workload.inputs(run_config.seed);
    let shared = Rc::new(Shared::new(*run_config, outbox));
    let peer = shared.run_config.peer.as_ref().map(|it| PeerState::start(it, &shared, &inputs));
    let worker = Rc::new(Worker {
        peer: peer.transpose()?,
        idle_client: Client::new(Config { cache_bytes: 0, ..config.clone() }),
        client: Client::new(config),
        log: Arc::new(PausableLog {
            log: LogClient::new(&shared.run_config.logs),
            barrier: barrier.clone(),
        }),
        barrier,
        inputs,
        preloading: RefCell::default(),
        ticks: Ticks::new(shared.clone()),
        shared,
    });
    let tasks = LocalSet::new();
    tasks.spawn_local(worker.clone().report_seconds(echo));
    tasks.spawn_local(worker.shared.clone().forward_digests());
    match &worker.peer {
        Some(peer) => tasks.spawn_local(peer.ticks.clone().run()),
        None => tasks.spawn_local(worker.ticks.clone().run()),
    };
    tasks.run_until(worker.run_commands(inbox)).await.context("lost the coordinator")
}

struct Worker {
    shared: Rc<Shared>,
    ticks: Rc<Ticks<TidemarkState>>,
    client: Client,
    /// So that the requests of idle tasks are counted apart.
    idle_client: Client,
    peer: Option<PeerState>,
    log: Arc<dyn Changelog>,
    barrier: Arc<CommitBarrier>,
    inputs: Vec<Input>,
    /// The tasks whose preload has begun here.
    preloading: RefCell<BTreeSet<u32>>,
}

impl Worker {
    async fn run_commands(self: Rc<Self>, mut commands: Inbox<Command>) -> Result<()> {
        let mut tasks = Tasks::new();
        self.shared.send(WorkerMessage::Machine(Counters::read())).await;
        loop {
            match commands.receive().await? {
                Command::Configure(_) => bail!("a second configuration came"),
                Command::Take(task) => {
                    self.shared.note_arrival(task);
                    let old = tasks.insert(task, spawn_local(self.clone().own(task)));
                    old.inspect(JoinHandle::abort);
                }
                Command::Release(task) => drop(tasks.remove(&task).inspect(JoinHandle::abort)),
                Command::Start { ago, positions } => self.shared.start(ago, positions),
                Command::Pause(duration) => self.pause(std::mem::take(&mut tasks), duration).await,
                Command::WatchMachine => drop(spawn_local(self.shared.clone().report_machine())),
                Command::Finish => self.shared.finishing.set(true),
                Command::Exit => return Ok(()),
                Command::Die => kill_process(getpid(), Signal::KILL)?,
            }
        }
    }

    /// Ends only if the task is lost. Then gives how far the primary said that it had applied.
    async fn own(self: Rc<Self>, task: u32) -> Option<Applied> {
        let mut state = None;
        let result = self.open_and_run(task, &mut state).await;
        self.shared.send_digests().await;
        let message = match result {
            Ok(position) => {
                self.shared.send(WorkerMessage::Finished { task, position }).await;
                // Its last segments may still be on their way, and the final check waits for them.
                std::future::pending().await
            }
            Err(error @ (Error::Invalid(_) | Error::Denied(_) | Error::Corrupt(_))) => {
                WorkerMessage::Failed(format!("task {task}: {error}"))
            }
            Err(error) => {
                sleep(FENCED_TASK_LINGER).await;
                WorkerMessage::Dropped { task, reason: error.to_string() }
            }
        };
        self.shared.send(message).await;
        state.map(|state| Table::ALL.map(|table| state.0.offsets(stores::store(table)).applied))
    }

    async fn open_and_run(
        &self,
        task: u32,
        slot: &mut Option<TidemarkState>,
    ) -> Result<u64, Error> {
        let (run_config, input) = (&self.shared.run_config, &self.inputs[task as usize]);
        let id = run_config.task_id(task).map_err(|e| Error::Invalid(e.to_string()))?;
        if let Some(peer) = &self.peer {
            return peer.run(&self.shared, &*self.log, &id, input).await;
        }
        let specs = run_config.layout().specs();
        let is_idle = run_config.is_idle(task);
        let client = if is_idle { &self.idle_client } else { &self.client };
        let began = Instant::now();
        let opened = client.open(id, self.log.clone(), &specs).await?;
        self.shared.send(WorkerMessage::Opened(task)).await;
        let mut position = opened.position().unwrap_or(0);
        let state = slot.insert(TidemarkState::new(opened));
        if position < input.window() && (run_config.finishes_preload || position == 0) {
            // Its cards would be in the log twice, which only a new run's checker allows for.
            if !self.preloading.borrow_mut().insert(task) && position == 0 {
                return Err(Error::Invalid("its preload was cut short".into()));
            }
            let idle_age = run_config.workload.retention / IDLE_FLUSHES;
            let flush_age = if is_idle { idle_age } else { run_config.flush_age };
            let next_turn = Cell::new(Instant::now());
            Preload::resume(input, state, flush_age, position, async |count| {
                self.pace_preload(input, &next_turn, count).await
            })
            .await?;
            position = input.window();
        }
        if !self.shared.has_started() {
            let (behind, waits) = (began.elapsed(), state.0.waits());
            let loading = TaskWork { behind, waits: waits.at_most(behind), ..TaskWork::default() };
            self.shared.send(WorkerMessage::Ready { task, position, loading }).await;
        }
        self.shared.started().await;
        if is_idle {
            return Ok(position);
        }
        let state = slot.take().expect("it was put there above");
        let task_loop = TaskLoop::new(self.shared.clone(), task, input, state, position);
        let (state, outcome) = task_loop.run(&self.ticks).await;
        *slot = Some(state);
        outcome
    }

    /// Waits for the turn of so many cards or payments. A task's pace goes by its size, so that all
    /// end together.
    async fn pace_preload(&self, input: &Input, next_turn: &Cell<Instant>, count: usize) {
        let Some(per_s) = self.shared.run_config.workers.preload_per_s else { return };
        let size = |input: &Input| (u64::from(input.cards()) + input.window()) as f64;
        let share = size(input) / self.inputs.iter().map(size).sum::<f64>();
        let turn = next_turn.get().max(Instant::now());
        next_turn.set(turn + Duration::from_secs_f64(count as f64 / (share * per_s.get() as f64)));
        sleep_until(turn).await;
    }

    /// Blocking the only thread stops the worker as surely as a signal would, on any machine.
    async fn pause(&self, tasks: Tasks, duration: Duration) {
        self.barrier.close(tasks.values().filter(|task| !task.is_finished()).count()).await;
        self.shared.send(WorkerMessage::Paused).await;
        let refused_before = self.metrics().get("fenced_segments");
        std::thread::sleep(duration);
        let caught = self.barrier.open();
        let mut applied = Vec::new();
        for (task, owner) in tasks {
            if let (Ok(Some(offsets)), Some(ends)) = (owner.await, caught.get(&task)) {
                let reached = offsets.iter().zip(ends).filter(|(offset, end)| offset >= end);
                applied.extend(reached.map(|_| task));
            }
        }
        let refused = self.metrics().get("fenced_segments") - refused_before;
        self.shared.send(WorkerMessage::Woke { refused, applied }).await;
    }

    async fn report_seconds(self: Rc<Self>, echo: Option<EchoConnection>) {
        self.shared.started().await;
        let ticks = self.shared.ticker(self.shared.run_config.workers.tick);
        let pinger = echo.map(|echo| echo.start_pinging(self.shared.origin().into(), ticks));
        let pinger = pinger.unwrap_or_default();
        let mut cpu_before = sampler::process_cpu();
        for index in self.shared.now().as_secs() as usize.. {
            self.shared.sleep_until(Duration::from_secs(index as u64 + 1)).await;
            let mut work = Box::new(self.shared.work.take());
            work.control = pinger.take();
            let cpu = sampler::process_cpu();
            let used = cpu - std::mem::replace(&mut cpu_before, cpu);
            work.cpu = used.saturating_sub(work.control.cpu);
            work.rss_bytes = Usage::of_this_process().rss_bytes;
            work.client = self.metrics();
            self.shared.send(WorkerMessage::Second { index, work }).await;
        }
    }

    fn metrics(&self) -> Metrics {
        match &self.peer {
            Some(peer) => peer.host.metrics().into_iter().collect(),
            None => {
                let idle: Metrics = self.idle_client.metrics().into_iter().collect();
                let idle = ("idle_requests", idle.get("requests"));
                self.client.metrics().into_iter().chain([idle]).collect()
            }
        }
    }
}
