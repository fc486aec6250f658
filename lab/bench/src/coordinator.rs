//! A run from start to finish.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tidemark_client::{Client, Config, TaskId};
use tidemark_log::LogClient;
use tidemark_protocol::wire::Route;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::checker::{Backend, Checked, Checks};
use crate::connections::Connections;
use crate::constants::{POLL, STUCK};
use crate::deployment::{Deployment, Launch, set_storage_faults};
use crate::event::{Action, Event};
use crate::fault_injector::FaultInjector;
use crate::message::{Command, RunConfig};
use crate::phase::Phase;
use crate::placement_watcher::PlacementWatcher;
use crate::progress::{Progress, ProgressSink};
use crate::report::{Outcome, Report};
use crate::sampler::Sampler;
use crate::stores::Layout;
use crate::task_work::TaskWork;
use crate::timeline::{Second, Timeline};
use crate::worker_pool::WorkerPool;
use crate::{Scenario, machine_memory};

/// Runs a scenario. Dropping the future ends every process that it started and deletes their files.
pub async fn run(
    scenario: &Scenario,
    seed: u64,
    launch: &Launch,
    on_progress: &(dyn Fn(Progress) + Sync),
) -> Result<Report> {
    scenario.check()?;
    let step = |text| on_progress(Progress::Step(text));
    let (nodes, workers) = (scenario.node_count(), scenario.workers.count);
    if let Launch::Local(_) = launch {
        step(format!("Starting object storage, the log, {nodes} nodes and {workers} workers."));
    }
    let mut deployment = Deployment::set_up(launch, scenario).await?;
    if let Some(local) = deployment.local.as_ref().filter(|_| nodes > 0) {
        let pages = local.cluster.pages().await?;
        let pages = pages[..pages.len().min(3)].join(" or ");
        on_progress(Progress::Outcome(format!("watch it at {pages}")));
    }
    if let Launch::Existing(_) = launch {
        step(format!("Waiting for {workers} workers at {}.", deployment.listener.local_addr()?));
    }
    let mut run = Run::begin(scenario, seed, &mut deployment, on_progress).await?;
    let report = async {
        let (size, tasks) = (ByteSize(scenario.state_bytes()), scenario.workload.tasks);
        step(format!("Loading {} of state into {tasks} tasks.", size.display().si()));
        run.preload().await?;
        run.settle().await?;
        run.colocate().await?;
        let rate = scenario.workload.payments_per_s as f64 * scenario.load;
        step(format!("Running {rate:.0} payments a second, and checking every read."));
        run.load().await?;
        if run.deployment.scans {
            step("Checking all state against the log.".into());
        }
        run.finish(seed).await
    };
    let report = tokio::select! {
        report = report => report,
        shortage = machine_memory::until_short(), if matches!(launch, Launch::Local(_)) => Err(shortage),
    };
    if report.is_err() {
        // A process that has died explains more than whoever noticed.
        sleep(POLL).await;
        run.deployment.check_alive()?;
    } else if let Some(local) = &run.deployment.local {
        local.shut_down().await;
    }
    report
}

struct Run<'a> {
    scenario: &'a Scenario,
    deployment: &'a mut Deployment,
    on_progress: ProgressSink<'a>,
    tasks: Vec<TaskId>,
    layout: Layout,
    client: Client,
    log: LogClient,
    sampler: Sampler,
    pool: WorkerPool<'a>,
    checks: Checks,
    faults: FaultInjector<'a>,
    second_jobs: JoinSet<Result<()>>,
    /// One ends if its machine is lost, as a scenario may have it.
    _machine_watches: JoinSet<Result<()>>,
    /// Where the tasks were, before a zone was to be killed.
    routes_before_loss: Vec<Route>,
    timeline: Timeline,
    preload: Duration,
}

impl<'a> Run<'a> {
    async fn begin(
        scenario: &'a Scenario,
        seed: u64,
        deployment: &'a mut Deployment,
        on_progress: ProgressSink<'a>,
    ) -> Result<Self> {
        let job = match deployment.keeps_job {
            true => format!("payments-seed-{seed}"),
            false => format!("payments-{:08x}", fastrand::u32(..)),
        };
        let config = Config {
            credentials: deployment.credentials.clone(),
            ..Config::new(&deployment.nodes)
        };
        let (client, log) = (Client::new(config), LogClient::new(&deployment.logs));
        let sampler = Sampler::new(client.clone());
        let is_new = log.position(&TaskId::new(&job, 0)?).await?.is_none();
        await_nodes(deployment, &sampler, is_new).await?;
        let Connections { workers, checkers } =
            Connections::accept(deployment, scenario.workers.count, deployment.checkers).await?;
        let run_config = RunConfig {
            worker: 0,
            job,
            seed,
            load: scenario.load,
            workload: scenario.workload.clone(),
            workers: scenario.workers.clone(),
            zones: scenario.zones,
            flush_age: scenario.nodes.preload_flush_age.unwrap_or(scenario.nodes.flush_age),
            finishes_preload: deployment.finishes_preload,
            scans: deployment.scans,
            nodes: deployment.nodes.clone(),
            logs: deployment.logs.clone(),
            echoes: deployment.echoes.clone(),
            peer: deployment.peer(scenario),
        };
        let tasks = (0..scenario.workload.tasks).map(|index| run_config.task_id(index));
        let tasks: Vec<_> = tasks.collect::<Result<_, _>>()?;
        let backend = match deployment.peer(scenario) {
            Some(setup) => Backend::Peer(setup.start()?, scenario.workload.retention),
            None => Backend::Nodes(client.clone()),
        };
        let checks = match checkers.is_empty() {
            true => Checks::start(backend, &run_config, |_| true).await?,
            false => Checks::delegate(checkers, &run_config).await?,
        };
        let layout = run_config.layout();
        let pool = WorkerPool::start(workers, run_config, checks.reads(), on_progress).await?;
        let warm_up_s = scenario.warm_up.as_secs() as usize;
        let seconds = vec![Second::default(); warm_up_s + scenario.duration.as_secs() as usize];
        let busy = vec![TaskWork::default(); scenario.workload.busy_tasks() as usize];
        let timeline = Timeline { seconds, warm_up_s, tasks: busy, ..Timeline::default() };
        let preload = Duration::ZERO;
        let watch = |echo: &String| timeline.machines.clone().watch_echo(echo.clone());
        Ok(Self {
            faults: FaultInjector::new(scenario, client.clone(), tasks[0].clone(), on_progress),
            second_jobs: JoinSet::new(),
            _machine_watches: deployment.echoes.iter().map(watch).collect(),
            scenario,
            deployment,
            on_progress,
            tasks,
            layout,
            client,
            log,
            sampler,
            pool,
            checks,
            routes_before_loss: Vec::new(),
            timeline,
            preload,
        })
    }

    async fn preload(&mut self) -> Result<()> {
        let mut phase = Phase::begin("loading the state");
        let (mut bytes, mut progressed) = (0, phase.began);
        while self.pool.ready_tasks() < self.tasks.len() {
            self.handle_messages(Instant::now() + POLL).await?;
            let followed_bytes = self.checks.so_far().followed_bytes;
            if followed_bytes > bytes {
                (bytes, progressed) = (followed_bytes, Instant::now());
            }
            ensure!(progressed.elapsed() < STUCK, "the preload is stuck");
            let (ready, logged) = (self.pool.ready_tasks(), ByteSize(bytes).display().si());
            phase.reach(ready, self.pool.last_ready);
            self.status(format!("{logged} logged, {ready} of {} tasks ready", self.tasks.len()));
        }
        self.preload = phase.began.elapsed();
        self.timeline.phases.push(phase);
        Ok(())
    }

    /// Waits until no compaction is left to do.
    async fn settle(&mut self) -> Result<()> {
        let (mut least, mut progressed) = (u64::MAX, Instant::now());
        loop {
            let debt = self.sampler.read(self.deployment).await.gauges.get("compaction_debt_bytes");
            if debt == 0 {
                return Ok(());
            }
            if debt < least {
                (least, progressed) = (debt, Instant::now());
            }
            ensure!(progressed.elapsed() < STUCK, "compaction does not settle");
            self.status(format!("{} left to compact", ByteSize(debt).display().si()));
            self.handle_messages(Instant::now() + POLL).await?;
        }
    }

    /// Puts tasks with the same primary on the same workers, as any job can.
    async fn colocate(&mut self) -> Result<()> {
        if !self.scenario.workers.by_primary || self.scenario.embedding.is_some() {
            return Ok(());
        }
        let began = Instant::now();
        self.pool.assign(&self.routes().await?).await?;
        while !self.pool.all_are_open() {
            self.handle_messages(Instant::now() + POLL).await?;
            ensure!(began.elapsed() < STUCK, "tasks cannot be opened on their new workers");
        }
        Ok(())
    }

    async fn routes(&self) -> Result<Vec<Route>> {
        Ok(try_join_all(self.tasks.iter().map(|task| self.client.locate(task))).await?)
    }

    /// SIGUSR1 ends it early.
    async fn load(&mut self) -> Result<()> {
        let mut enough = signal(SignalKind::user_defined1())?;
        if let Some(control) = &self.deployment.storage {
            set_storage_faults(control, &self.scenario.storage, None).await?;
        }
        let mut sample = self.sampler.read(self.deployment).await;
        let origin = Instant::now();
        self.timeline.origin = Some(origin);
        self.pool.start_load().await?;
        let warm_up = Duration::from_secs(self.timeline.warm_up_s as u64);
        let mut idle_before = None;
        let counts_moves = self.scenario.targets.contains_key("needless_moves");
        let mut watcher =
            counts_moves.then(|| PlacementWatcher::new(self.client.clone(), &self.tasks));
        let mut events = self.scenario.events.iter().peekable();
        for index in 0..self.timeline.seconds.len() {
            let end = Duration::from_secs(index as u64 + 1);
            if index == self.timeline.warm_up_s {
                idle_before = self.idle_storage_requests().await;
            }
            while let Some(event) = events.next_if(|event| warm_up + event.at < end) {
                self.handle_messages(origin + warm_up + event.at).await?;
                self.carry_out(event, origin).await?;
            }
            self.handle_messages(origin + end).await?;
            for action in self.faults.collect(self.deployment, &mut self.timeline)? {
                self.follow_manual_fault(action, origin).await?;
            }
            let second = &mut self.timeline.seconds[index];
            second.start = std::mem::replace(&mut sample, self.sampler.read(self.deployment).await);
            second.end = sample.clone();
            if let Some(watcher) = &mut watcher {
                second.node_moves = Some(watcher.count_moves().await);
            }
            self.show_second(index);
            if index >= self.timeline.warm_up_s && enough.recv().now_or_never().is_some() {
                self.timeline.seconds.truncate(index + 1);
                if self.deployment.local.is_none() {
                    self.faults.stop_watching();
                }
                break;
            }
        }
        let idle = idle_before.zip(self.idle_storage_requests().await);
        self.timeline.idle_storage_requests = idle.and_then(|(from, to)| to.checked_sub(from));
        Ok(())
    }

    async fn idle_storage_requests(&self) -> Option<u64> {
        let first_idle = self.tasks.get(self.scenario.workload.busy_tasks() as usize)?;
        self.sampler.storage_requests(self.deployment, &first_idle.job).await
    }

    async fn carry_out(&mut self, event: &Event, origin: Instant) -> Result<()> {
        (self.on_progress)(Progress::Step(event.say.clone()));
        self.timeline.begin_event(origin.elapsed(), event);
        match event.action {
            Action::MoveTasks { share } => self.pool.move_tasks(share).await,
            Action::PauseWorkers { share, duration } => {
                self.pool.pause_workers(share, duration).await
            }
            Action::StartJob(job) => {
                let end = origin + self.timeline.end();
                self.second_jobs.spawn(job.run(self.client.clone(), self.log.clone(), end));
                Ok(())
            }
            Action::AssignTasks => self.pool.assign(&self.routes().await?).await,
            Action::KillZone => {
                self.routes_before_loss = self.routes().await?;
                if self.deployment.local.is_none() {
                    return self.faults.begin(self.deployment, &self.timeline, origin).await;
                }
                self.pool.kill_last_zone().await?;
                self.faults.begin(self.deployment, &self.timeline, origin).await?;
                self.pool.assign_orphans(&self.routes_before_loss).await
            }
            Action::RestartZone => {
                self.faults.begin(self.deployment, &self.timeline, origin).await?;
                let Some(processes) = &mut self.deployment.local else { return Ok(()) };
                processes.restart_workers().await?;
                self.accept_missing_workers(origin).await
            }
            _ => self.faults.begin(self.deployment, &self.timeline, origin).await,
        }
    }

    /// Does to a zone's workers what someone else has been seen to do to its nodes.
    async fn follow_manual_fault(&mut self, action: Action, origin: Instant) -> Result<()> {
        match action {
            _ if self.deployment.local.is_some() => Ok(()),
            Action::KillZone => {
                self.pool.kill_last_zone().await?;
                self.pool.assign_orphans(&self.routes_before_loss).await
            }
            Action::RestartZone => self.accept_missing_workers(origin).await,
            _ => Ok(()),
        }
    }

    async fn accept_missing_workers(&mut self, origin: Instant) -> Result<()> {
        let count = self.scenario.workers.count - self.pool.worker_count();
        let workers = Connections::accept(self.deployment, count, 0).await?.workers;
        self.pool.add_workers(workers, Some(origin)).await
    }

    /// Shows the second before `index`, for which the workers have had time to report.
    fn show_second(&self, index: usize) {
        let Some(before) = index.checked_sub(1) else { return };
        let (Second { work, end, .. }, reads) =
            (&self.timeline.seconds[before], self.checks.so_far().reads);
        let to_fill = match end.gauges.get("fill_left_bytes") {
            0 => String::new(),
            bytes => format!(", {} to download", ByteSize(bytes).display().si()),
        };
        self.status(format!(
            "{index} of {} s: {} payments/s, read p99 {:.1} ms, {} reads checked, {} wrong{to_fill}",
            self.timeline.seconds.len(),
            work.commits.count(),
            work.reads.ms(0.99).unwrap_or_default(),
            reads.checked,
            reads.wrong,
        ));
    }

    async fn finish(&mut self, seed: u64) -> Result<Report> {
        self.pool.tell_all(Command::Finish).await?;
        let began = Instant::now();
        while !self.faults.are_over() {
            self.handle_messages(Instant::now() + POLL).await?;
            self.faults.collect(self.deployment, &mut self.timeline)?;
            ensure!(began.elapsed() < STUCK, "an event does not come to its end");
        }
        let positions = loop {
            self.handle_messages(Instant::now() + POLL).await?;
            let all = |last: &Second| last.workers >= self.pool.worker_count();
            let heard = self.timeline.seconds.last().is_some_and(all) && !self.pool.any_paused();
            match self.pool.final_positions() {
                Some(positions) if heard => break positions,
                _ => ensure!(began.elapsed() < STUCK, "some tasks cannot finish"),
            }
        };
        self.check_state(positions).await?;
        while let Some(result) = self.second_jobs.join_next().await {
            result?.context("in the second job")?;
        }
        self.deployment.check_alive()?;
        self.pool.tell_all(Command::Exit).await?;
        if self.deployment.local.is_none() && !self.deployment.keeps_job {
            delete_job(&self.client, &self.log, &self.tasks, self.layout).await?;
        }
        Ok(Report::new(&Outcome {
            scenario: self.scenario,
            seed,
            deployment: self.deployment,
            preload: self.preload,
            timeline: &self.timeline,
            checked: self.checks.so_far(),
        }))
    }

    async fn check_state(&mut self, positions: Vec<u64>) -> Result<()> {
        let mut phase = Phase::begin("checking every row");
        self.checks.finish(positions).await;
        loop {
            let is_over = self.checks.are_over()?;
            let Checked { scanned_bytes, tasks, last_task, .. } = self.checks.so_far();
            phase.reach(tasks as usize, last_task.map(|task| (task, TaskWork::default())));
            if is_over {
                break;
            }
            let scanned = ByteSize(scanned_bytes).display().si();
            self.status(format!("{scanned} scanned, {tasks} of {} tasks done", self.tasks.len()));
            self.handle_messages(Instant::now() + POLL).await?;
        }
        self.timeline.phases.extend(self.deployment.scans.then_some(phase));
        Ok(())
    }

    async fn handle_messages(&mut self, deadline: Instant) -> Result<()> {
        self.deployment.check_alive()?;
        self.checks.are_over()?;
        self.pool.handle_messages(deadline, &mut self.timeline).await
    }

    fn status(&self, text: String) {
        (self.on_progress)(Progress::Status(text));
    }
}

/// Waits until every node knows of all. For a job that `is_new` each must have its slots too, so that
/// tasks are spread from the start. The moves of a loaded one may take many minutes.
async fn await_nodes(deployment: &Deployment, sampler: &Sampler, is_new: bool) -> Result<()> {
    let began = Instant::now();
    loop {
        let statuses = sampler.statuses(deployment).await;
        let joined = statuses.iter().flatten().filter(|node| node.members.len() >= statuses.len());
        let placed =
            joined.filter(|node| !is_new || node.metrics.get("awaiting_slots") != Some(&1));
        if placed.count() == statuses.len() {
            return Ok(());
        }
        deployment.check_alive()?;
        ensure!(began.elapsed() < STUCK, "the nodes do not form one cluster");
        sleep(POLL).await;
    }
}

async fn delete_job(
    client: &Client,
    log: &LogClient,
    tasks: &[TaskId],
    layout: Layout,
) -> Result<()> {
    let partitions =
        tasks.iter().flat_map(|id| layout.firsts().map(move |table| layout.partition(id, table)));
    let drop_store = |partition| async move { client.drop_store(&partition).await };
    stream::iter(partitions).map(drop_store).buffer_unordered(256).try_collect::<()>().await?;
    for job in tasks.chunk_by(|one, next| one.job == next.job) {
        log.delete(&job[0].job).await?;
    }
    Ok(())
}
