//! A worker: one process with one thread, which runs the tasks that it is told to.

mod desk;
mod embedded;
mod pause;
mod remote;
mod runner;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tidemark_client::{Changelog, Client, Config, Credentials, Error, Offset};
use tidemark_harness::Usage;
use tidemark_log::LogClient;
use tidemark_payments::{Input, Preload, Table};
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::sleep;

use self::desk::Desk;
use self::embedded::Engine;
use self::pause::{Gate, GatedLog};
use self::remote::Remote;
use self::runner::Runner;
use crate::link::{self, Inbox};
use crate::message::{Caller, News, Order};
use crate::timeline::Metrics;
use crate::{probe, stores};

/// A fenced task is kept this long, so that what it has sent gets its answer.
const LINGER: Duration = Duration::from_millis(500);

/// An idle task's preload flushes this often in all.
const IDLE_FLUSHES: u32 = 4;

type Applied = [Offset; 3];
type Tasks = BTreeMap<u32, JoinHandle<Option<Applied>>>;

/// Works for the coordinator at `address` until it says to exit.
pub async fn work(address: &str) -> Result<()> {
    let stream = link::call(address, Caller::Worker).await?;
    let (outbox, mut inbox) = link::split(stream)?;
    let Order::Brief(briefing) = inbox.receive().await? else { bail!("no briefing came") };
    let config = Config {
        cache_bytes: briefing.workers.cache.0 / u64::from(briefing.workers.count),
        tail_bytes: briefing.workers.tail.0,
        credentials: Credentials::from_env()?,
        ..Config::new(&briefing.nodes)
    };
    let gate = Arc::new(Gate::default());
    let inputs = briefing.workload.inputs(briefing.seed);
    let peer = briefing.peer.as_ref().map(|setup| Engine::start(setup, &briefing, &inputs));
    let worker = Rc::new(Worker {
        peer: peer.transpose()?,
        idle_client: Client::new(Config { cache_bytes: 0, ..config.clone() }),
        client: Client::new(config),
        log: Arc::new(GatedLog { log: LogClient::new(&briefing.logs), gate: gate.clone() }),
        gate,
        inputs,
        desk: Rc::new(Desk::new(*briefing, outbox)),
    });
    let tasks = LocalSet::new();
    tasks.spawn_local(worker.clone().report_seconds());
    tasks.spawn_local(worker.desk.clone().forward_receipts());
    tasks.run_until(worker.obey(inbox)).await.context("lost the coordinator")
}

struct Worker {
    desk: Rc<Desk>,
    client: Client,
    /// So that the requests of idle tasks are counted apart.
    idle_client: Client,
    peer: Option<Engine>,
    log: Arc<dyn Changelog>,
    gate: Arc<Gate>,
    inputs: Vec<Input>,
}

impl Worker {
    async fn obey(self: Rc<Self>, mut orders: Inbox<Order>) -> Result<()> {
        let mut tasks = Tasks::new();
        loop {
            match orders.receive().await? {
                Order::Brief(_) => bail!("a second briefing came"),
                Order::Take(task) => {
                    let old = tasks.insert(task, spawn_local(self.clone().own(task)));
                    old.inspect(JoinHandle::abort);
                }
                Order::Release(task) => drop(tasks.remove(&task).inspect(JoinHandle::abort)),
                Order::Start => self.desk.start(),
                Order::Pause(duration) => self.pause(std::mem::take(&mut tasks), duration).await,
                Order::Finish => self.desk.finishing.set(true),
                Order::Exit => return Ok(()),
            }
        }
    }

    /// Ends only if the task is lost. Then gives how far the primary said that it had applied.
    async fn own(self: Rc<Self>, task: u32) -> Option<Applied> {
        let mut state = None;
        let result = self.open_and_run(task, &mut state).await;
        self.desk.send_receipts().await;
        let news = match result {
            Ok(position) => {
                self.desk.send(News::Finished { task, position }).await;
                // Its last segments may still be on their way, and the final check waits for them.
                std::future::pending().await
            }
            Err(error @ (Error::Invalid(_) | Error::Denied(_) | Error::Corrupt(_))) => {
                News::Failed(format!("task {task}: {error}"))
            }
            Err(error) => {
                sleep(LINGER).await;
                News::Dropped { task, reason: error.to_string() }
            }
        };
        self.desk.send(news).await;
        state.map(|state| Table::ALL.map(|table| state.0.offsets(stores::store(table)).applied))
    }

    async fn open_and_run(&self, task: u32, slot: &mut Option<Remote>) -> Result<u64, Error> {
        let (briefing, input) = (&self.desk.briefing, &self.inputs[task as usize]);
        let id = briefing.task_id(task).map_err(|e| Error::Invalid(e.to_string()))?;
        if let Some(peer) = &self.peer {
            return peer.run(&self.desk, &*self.log, &id, input).await;
        }
        let specs = stores::specs(briefing.workload.retention);
        let is_idle = briefing.is_idle(task);
        let client = if is_idle { &self.idle_client } else { &self.client };
        let opened = client.open(id, self.log.clone(), &specs).await?;
        self.desk.send(News::Opened(task)).await;
        let position = opened.position();
        let state = slot.insert(Remote(opened));
        if position.is_none() {
            let idle_age = briefing.workload.retention / IDLE_FLUSHES;
            Preload::run(input, state, if is_idle { idle_age } else { briefing.flush_age }).await?;
            self.desk.send(News::Ready(task)).await;
        }
        let position = position.unwrap_or(input.window());
        if position < input.window() {
            return Err(Error::Invalid("its preload was cut short".into()));
        }
        self.desk.started().await;
        if is_idle {
            return Ok(position);
        }
        Runner::new(self.desk.clone(), task, input, state, position).run().await
    }

    /// Blocking the only thread stops the worker as surely as a signal would, on any machine.
    async fn pause(&self, tasks: Tasks, duration: Duration) {
        self.gate.close(tasks.values().filter(|task| !task.is_finished()).count()).await;
        self.desk.send(News::Paused).await;
        let refused_before = self.metrics().get("fenced_segments");
        std::thread::sleep(duration);
        let caught = self.gate.open();
        let mut applied = Vec::new();
        for (task, owner) in tasks {
            if let (Ok(Some(offsets)), Some(ends)) = (owner.await, caught.get(&task)) {
                let reached = offsets.iter().zip(ends).filter(|(offset, end)| offset >= end);
                applied.extend(reached.map(|_| task));
            }
        }
        let refused = self.metrics().get("fenced_segments") - refused_before;
        self.desk.send(News::Woke { refused, applied }).await;
    }

    async fn report_seconds(self: Rc<Self>) {
        self.desk.started().await;
        let mut cpu_before = probe::process_cpu();
        for index in 0.. {
            self.desk.sleep_until(Duration::from_secs(index as u64 + 1)).await;
            let mut work = Box::new(self.desk.work.take());
            let cpu = probe::process_cpu();
            work.cpu = cpu - std::mem::replace(&mut cpu_before, cpu);
            work.rss_bytes = Usage::of_this_process().rss_bytes;
            work.client = self.metrics();
            self.desk.send(News::Second { index, work }).await;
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
