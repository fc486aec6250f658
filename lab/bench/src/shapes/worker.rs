//! A worker of `bench shapes`: one process with one thread, which its trial drives through pipes.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tidemark_client::{Changelog, Client, Config, Credentials, StoreSpec, TaskId};
use tidemark_log::LogClient;
use tidemark_peers::{EmbeddedStores, start_rocksdb};
use tidemark_protocol::Name;
use tidemark_shapes::{Input, Key, Model, StoreShape, Transactional, Workload};
use tokio::io::{AsyncWriteExt, Stdin, stdin, stdout};
use tokio::task::LocalSet;
use tokio::time::{sleep_until, timeout, timeout_at};

use super::task_loop::{Backlog, Load, TaskLoop, TaskResult};
use super::tidemark_state::TidemarkState;
use crate::constants::{FINISH_LIMIT, SCAN_LIMIT, TICK};
use crate::control::{EchoConnection, Pings};
use crate::schedule::Ticker;
use crate::timeline::Metrics;
use crate::{sampler, transport};

/// The first message to a worker. It preloads, and then three times waits for an empty message: to
/// start the load, to check, and to exit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct WorkerConfig {
    pub job: String,
    /// As TOML.
    pub workload: String,
    pub worker: u32,
    /// Of all tasks. `None` for as many as they can take.
    pub records_per_s: Option<f64>,
    pub rehearse: bool,
    pub warm_up: Duration,
    pub duration: Duration,
    /// For this worker's cache, or for all of its RocksDB.
    pub memory_bytes: u64,
    pub nodes: Vec<String>,
    pub logs: Vec<String>,
    /// The control's process, if this worker pings it.
    pub echo: Option<String>,
    /// If the state is in RocksDB.
    pub rocksdb_dir: Option<PathBuf>,
}

/// A worker's last message.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct WorkerResult {
    pub tasks: TaskResult,
    pub control: Pings,
    /// Without the control's.
    pub cpu: Duration,
    /// The most that the tails held, and the cache.
    pub tail_bytes: u64,
    pub cache_bytes: u64,
    /// How far the client's counters rose.
    pub rises: Metrics,
}

/// Works for the trial at the other end of stdin and stdout.
pub async fn work_on_shapes() -> Result<()> {
    let mut commands = stdin();
    let config: WorkerConfig = transport::receive(&mut commands).await?;
    let workload = Workload::parse(&config.workload)?;
    let log = Arc::new(LogClient::new(&config.logs));
    let worker = Worker { config, workload, commands };
    LocalSet::new().run_until(worker.start(log)).await
}

struct Worker {
    config: WorkerConfig,
    workload: Workload,
    commands: Stdin,
}

async fn reply<T: Serialize>(message: &T) -> Result<()> {
    let mut stdout = stdout();
    transport::send(&mut stdout, message).await?;
    Ok(stdout.flush().await?)
}

fn spec(shape: &StoreShape) -> StoreSpec {
    let spec = StoreSpec::new(&shape.name);
    let spec = if shape.declare_prefix { spec.prefix_bytes(8) } else { spec };
    shape.retention.into_iter().fold(spec, StoreSpec::retention)
}

impl Worker {
    async fn start(self, log: Arc<LogClient>) -> Result<()> {
        let (config, workload) = (self.config.clone(), self.workload.clone());
        if let Some(dir) = &config.rocksdb_dir {
            let tasks = workload.tasks.div_ceil(workload.workers);
            let open_stores = start_rocksdb(&workload, config.memory_bytes, tasks)?;
            let names = workload.stores.iter().map(|store| Name::new(&store.name));
            let names = names.collect::<Result<Vec<_>, _>>()?;
            let open = async |id: TaskId, _| {
                let producer = log.fence(&id, &names).await?.producer;
                let stores = open_stores(&dir.join(format!("{}-{}", config.job, id.index)))?;
                Ok(EmbeddedStores::new(stores, producer, &workload))
            };
            return self.run(open, Metrics::default).await;
        }
        let client = Client::new(Config {
            cache_bytes: config.memory_bytes,
            credentials: Credentials::from_env()?,
            ..Config::new(&config.nodes)
        });
        let specs: Vec<_> = workload.stores.iter().map(spec).collect();
        let open = async |id, backlog| {
            Ok(TidemarkState::new(client.open(id, log.clone(), &specs).await?, backlog))
        };
        self.run(open, || client.metrics().into_iter().collect()).await
    }

    async fn run<S: Transactional + 'static>(
        mut self,
        open: impl AsyncFn(TaskId, Arc<Backlog>) -> Result<S>,
        metrics: impl Fn() -> Metrics,
    ) -> Result<()> {
        let (config, workload) = (&self.config, &self.workload);
        let records_per_s = config.records_per_s.map(|rate| rate / f64::from(workload.tasks));
        let own = (config.worker..workload.tasks + workload.idle_tasks)
            .step_by(workload.workers as usize);
        let backlogs = own.map(|index| (index, Backlog::new(Input::new(workload, index))));
        let (busy, idle): (Vec<_>, Vec<_>) = backlogs.partition(|(it, _)| *it < workload.tasks);
        // The models come first, since making one blocks the thread.
        let model =
            |(_, it): &(_, Arc<Backlog>)| Model::new(&it.input, records_per_s.unwrap_or(0.0));
        let (models, mut tasks): (Vec<_>, _) = (busy.iter().map(model).collect(), Vec::new());
        for ((index, backlog), model) in busy.into_iter().zip(models) {
            let state = open(TaskId::new(&config.job, index)?, backlog.clone()).await?;
            tasks.push(TaskLoop::new(index, state, model, backlog));
        }
        let open_idle = async |(index, backlog)| {
            let mut state = open(TaskId::new(&config.job, index)?, backlog).await?;
            state.write(0, Key::from_bytes(&[0; 8]), None, 0)?;
            state.commit(0).await?.await?;
            state.flush().await.map(|()| state)
        };
        let _idle = try_join_all(idle.into_iter().map(open_idle)).await?;
        try_join_all(tasks.iter_mut().map(TaskLoop::preload)).await.context("in the preload")?;
        if let Some(rate) = records_per_s.filter(|_| config.rehearse) {
            try_join_all(tasks.iter_mut().map(|task| task.rehearse(rate))).await?;
        }
        let echo = config.echo.as_deref().map(EchoConnection::open).transpose()?;
        reply(&()).await?;

        transport::receive::<()>(&mut self.commands).await?;
        let (start, warm_up, worker) =
            (Instant::now(), config.warm_up, (config.worker, workload.workers));
        let load = Load { start, records_per_s, warm_up, end: warm_up + config.duration, worker };
        let run = async |task: &mut TaskLoop<S>| {
            let ended = timeout_at((start + load.end + FINISH_LIMIT).into(), task.run(load)).await;
            task.note(ended.ok().context("it collapsed, and was dropped").flatten());
        };
        let (_, mut result) =
            tokio::join!(join_all(tasks.iter_mut().map(run)), sample(load, echo, metrics));
        reply(&()).await?;

        transport::receive::<()>(&mut self.commands).await?;
        tasks.iter_mut().for_each(TaskLoop::check_reads);
        let check_state = async |task: &mut TaskLoop<S>| {
            let ended = timeout(SCAN_LIMIT, task.check_state()).await;
            task.note(ended.ok().context("its final scan did not end").flatten());
        };
        // A search for the highest rate may end far behind with its compactions.
        let finished = tasks.iter_mut().filter(|task| task.result.failures.is_empty());
        join_all(finished.filter(|_| records_per_s.is_some()).map(check_state)).await;
        tasks.iter().for_each(|task| result.tasks.add(&task.result));
        reply(&result).await?;
        // The trial takes an exit before this message for a failure.
        transport::receive(&mut self.commands).await
    }
}

/// The CPU, the control and the most memory, from the warm-up's end to the load's.
async fn sample(
    load: Load,
    echo: Option<EchoConnection>,
    metrics: impl Fn() -> Metrics,
) -> WorkerResult {
    let (mut result, mut at) = (WorkerResult::default(), load.warm_up);
    sleep_until((load.start + at).into()).await;
    let ticks = Ticker::staggered(TICK, load.worker.0, load.worker.1);
    let pinger = echo.map(|echo| echo.start_pinging(load.start, ticks)).unwrap_or_default();
    let (before, cpu_before) = (metrics(), sampler::process_cpu());
    while at < load.end {
        at = load.end.min(at + Duration::from_secs(1));
        sleep_until((load.start + at).into()).await;
        let metrics = metrics();
        result.tail_bytes = result.tail_bytes.max(metrics.get("tail_bytes"));
        result.cache_bytes = result.cache_bytes.max(metrics.get("cache_bytes"));
    }
    let control = pinger.take();
    let cpu = (sampler::process_cpu() - cpu_before).saturating_sub(control.cpu);
    let rise =
        |(name, value): (String, u64)| (name.clone(), value.saturating_sub(before.get(&name)));
    WorkerResult { control, cpu, rises: metrics().0.into_iter().map(rise).collect(), ..result }
}
