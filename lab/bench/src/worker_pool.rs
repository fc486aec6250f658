//! The coordinator's side of the workers: who has which task, and what they report.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use tidemark_protocol::wire::Route;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::checker::ReadChecker;
use crate::constants::{MAX_TASKS_TO_PRINT_MOVES, MESSAGE_QUEUE};
use crate::message::{Command, RunConfig, WorkerMessage};
use crate::progress::{Progress, ProgressSink};
use crate::task_work::TaskWork;
use crate::timeline::Timeline;
use crate::transport::{self, Inbox, Outbox};

pub(crate) struct WorkerPool<'a> {
    run_config: RunConfig,
    handles: Vec<WorkerHandle>,
    tasks: Vec<Assignment>,
    message: mpsc::Receiver<Received>,
    sender: mpsc::Sender<Received>,
    reads: ReadChecker,
    /// The last task to end its preload so far, with what it waited for.
    pub last_ready: Option<(u32, TaskWork)>,
    listeners: JoinSet<()>,
    on_progress: ProgressSink<'a>,
}

struct WorkerHandle {
    commands: Outbox<Command>,
    /// From the command to pause until its stale tasks are gone. It gets no task meanwhile.
    paused: bool,
    /// It is frozen until this moment at least.
    frozen_until: Instant,
}

#[derive(Default)]
struct Assignment {
    worker: usize,
    /// Its position before the load, once it is preloaded.
    first_position: Option<u64>,
    /// When it was told to move, until its first commit.
    moving_since: Option<Instant>,
    /// When its present worker first had it open.
    opened_at: Option<Instant>,
    final_position: Option<u64>,
}

struct Received {
    worker: usize,
    message: WorkerMessage,
    at: Instant,
}

impl<'a> WorkerPool<'a> {
    /// Configures the workers, and gives each its first tasks.
    pub async fn start(
        workers: Vec<TcpStream>,
        run_config: RunConfig,
        reads: ReadChecker,
        on_progress: ProgressSink<'a>,
    ) -> Result<Self> {
        let (sender, message) = mpsc::channel(MESSAGE_QUEUE);
        let first_workers = run_config.first_workers();
        let (handles, tasks, last_ready, listeners) = Default::default();
        let mut pool = Self {
            run_config,
            handles,
            tasks,
            sender,
            message,
            reads,
            last_ready,
            listeners,
            on_progress,
        };
        pool.add_workers(workers, None).await?;
        for (task, worker) in (0..).zip(first_workers) {
            pool.handles[worker].commands.send(&Command::Take(task)).await?;
            pool.tasks.push(Assignment { worker, ..Assignment::default() });
        }
        Ok(pool)
    }

    /// Configures them as the next workers. `origin` is when the load started, if it has.
    pub async fn add_workers(
        &mut self,
        workers: Vec<TcpStream>,
        origin: Option<Instant>,
    ) -> Result<()> {
        for stream in workers {
            let (worker, (mut commands, inbox)) = (self.handles.len(), transport::split(stream)?);
            let run_config = RunConfig { worker: worker as u32, ..self.run_config.clone() };
            commands.send(&Command::Configure(run_config.into())).await?;
            if let Some(origin) = origin {
                commands.send(&self.start_command(origin.elapsed())).await?;
            }
            self.listeners.spawn(listen(worker, inbox, self.reads.clone(), self.sender.clone()));
            self.handles.push(WorkerHandle {
                commands,
                paused: false,
                frozen_until: Instant::now(),
            });
        }
        Ok(())
    }

    pub async fn start_load(&mut self) -> Result<()> {
        self.tell_all(self.start_command(Duration::ZERO)).await
    }

    fn start_command(&self, ago: Duration) -> Command {
        let positions = self.tasks.iter().map(|task| task.first_position.expect("all are ready"));
        Command::Start { ago, positions: positions.collect() }
    }

    pub fn worker_count(&self) -> u32 {
        self.handles.len() as u32
    }

    pub async fn tell_all(&mut self, order: Command) -> Result<()> {
        for handle in &mut self.handles {
            handle.commands.send(&order).await?;
        }
        Ok(())
    }

    /// Moves the tasks to where the client's assignor puts them, given each one's route.
    pub async fn assign(&mut self, routes: &[Route]) -> Result<()> {
        for (task, new) in self.assignment(routes).into_iter().enumerate() {
            let old = self.tasks[task].worker;
            if new != old {
                (self.tasks[task].worker, self.tasks[task].opened_at) = (new, None);
                self.handles[old].commands.send(&Command::Release(task as u32)).await?;
                self.handles[new].commands.send(&Command::Take(task as u32)).await?;
            }
        }
        Ok(())
    }

    fn assignment(&self, routes: &[Route]) -> Vec<usize> {
        self.run_config.assign(routes, |task| Some(self.tasks[task].worker), self.handles.len())
    }

    pub async fn kill_last_zone(&mut self) -> Result<()> {
        while self.run_config.zone_of(self.worker_count() - 1) == self.run_config.zones.last()
            && let Some(mut handle) = self.handles.pop()
        {
            handle.commands.send(&Command::Die).await?;
        }
        Ok(())
    }

    /// Gives the tasks of killed workers to the others, whose own tasks stay.
    pub async fn assign_orphans(&mut self, routes: &[Route]) -> Result<()> {
        for (task, worker) in self.assignment(routes).into_iter().enumerate() {
            if self.tasks[task].worker >= self.handles.len() {
                self.move_task(task, worker).await?;
            }
        }
        Ok(())
    }

    pub fn all_are_open(&self) -> bool {
        self.tasks.iter().all(|task| task.opened_at.is_some())
    }

    pub fn ready_tasks(&self) -> usize {
        self.tasks.iter().filter(|task| task.first_position.is_some()).count()
    }

    pub fn any_paused(&self) -> bool {
        self.handles.iter().any(|handle| handle.paused)
    }

    /// Each task's last position, once all have finished.
    pub fn final_positions(&self) -> Option<Vec<u64>> {
        self.tasks.iter().map(|task| task.final_position).collect()
    }

    /// Leaves out the tasks of workers that are pausing: they move once those have frozen.
    pub async fn move_tasks(&mut self, share: f64) -> Result<()> {
        for task in 0..portion(share, self.tasks.len()) {
            let handle = &mut self.handles[self.tasks[task].worker];
            if !handle.paused {
                handle.commands.send(&Command::Release(task as u32)).await?;
                self.reassign(task).await?;
            }
        }
        Ok(())
    }

    pub async fn pause_workers(&mut self, share: f64, duration: Duration) -> Result<()> {
        let count = portion(share, self.handles.len());
        for handle in self.handles.iter_mut().rev().filter(|handle| !handle.paused).take(count) {
            (handle.paused, handle.frozen_until) = (true, Instant::now() + duration);
            handle.commands.send(&Command::Pause(duration)).await?;
        }
        Ok(())
    }

    /// Deals with the workers' messages until `deadline`.
    pub async fn handle_messages(
        &mut self,
        deadline: Instant,
        timeline: &mut Timeline,
    ) -> Result<()> {
        while let Ok(received) = tokio::time::timeout_at(deadline, self.message.recv()).await {
            self.receive(received.context("all workers are gone")?, timeline).await?;
        }
        Ok(())
    }

    async fn receive(&mut self, received: Received, timeline: &mut Timeline) -> Result<()> {
        let Received { worker, message, at } = received;
        let owns = |task: u32| self.tasks[task as usize].worker == worker;
        match message {
            WorkerMessage::Ready { task, position, loading } => {
                self.last_ready = Some((task, loading));
                self.tasks[task as usize].first_position = Some(position);
            }
            WorkerMessage::Opened(task) if owns(task) => {
                self.tasks[task as usize].opened_at.get_or_insert(at);
            }
            WorkerMessage::Running(task) if owns(task) => {
                if let Some(since) = self.tasks[task as usize].moving_since.take() {
                    timeline.moves.record(at - since);
                    if self.tasks.len() <= MAX_TASKS_TO_PRINT_MOVES {
                        let took = (at - since).as_secs_f64();
                        self.say(format!(
                            "task {task} commits on worker {worker} after {took:.2} s"
                        ));
                    }
                }
            }
            WorkerMessage::Dropped { task, reason } if owns(task) => {
                tracing::warn!("opening task {task} again: {reason}");
                timeline.reopens += 1;
                if !self.handles[worker].paused {
                    self.handles[worker].commands.send(&Command::Take(task)).await?;
                }
            }
            WorkerMessage::Finished { task, position } if owns(task) => {
                self.tasks[task as usize].final_position = Some(position);
            }
            WorkerMessage::Second { index, work } => timeline.add_worker(index, &work),
            WorkerMessage::Machine(counters) => {
                if timeline.machines.add_workers_sample(at, counters) {
                    self.handles[worker].commands.send(&Command::WatchMachine).await?;
                }
            }
            WorkerMessage::Paused => {
                for task in 0..self.tasks.len() {
                    if self.tasks[task].worker == worker {
                        self.reassign(task).await?;
                    }
                }
            }
            WorkerMessage::Woke { refused, applied } => {
                let handle = &mut self.handles[worker];
                handle.paused = false;
                // An owner that wakes before its successor has opened the task is not stale.
                let was_stale = |task: &&u32| {
                    let opened_at = self.tasks[**task as usize].opened_at;
                    opened_at.is_some_and(|opened_at| opened_at < handle.frozen_until)
                };
                let applied = applied.iter().filter(was_stale).count() as u64;
                let (tried, all_applied) = timeline.stale.get_or_insert_default();
                *tried += refused + applied;
                *all_applied += applied;
                self.say(format!(
                    "worker {worker} woke and sent its stale segments: {refused} refused, {applied} applied"
                ));
            }
            // It was killed.
            WorkerMessage::Failed(_) if worker >= self.handles.len() => {}
            WorkerMessage::Failed(reason) => bail!("worker {worker}: {reason}"),
            // From an owner that has been replaced.
            WorkerMessage::Opened(_)
            | WorkerMessage::Running(_)
            | WorkerMessage::Dropped { .. }
            | WorkerMessage::Finished { .. } => {}
            WorkerMessage::ReadDigests(_) => unreachable!("the listener checks them"),
        }
        Ok(())
    }

    /// Gives the task to the awake worker with the fewest, other than the one that has it.
    async fn reassign(&mut self, task: usize) -> Result<()> {
        let mut counts = vec![0; self.handles.len()];
        self.tasks.iter().for_each(|task| counts[task.worker] += 1);
        let old = self.tasks[task].worker;
        let others = (1..counts.len()).map(|step| (old + step) % counts.len());
        let new = others.filter(|&other| !self.handles[other].paused).min_by_key(|&w| counts[w]);
        self.move_task(task, new.context("no other worker is awake to take a task")?).await
    }

    async fn move_task(&mut self, task: usize, worker: usize) -> Result<()> {
        let assignment = &mut self.tasks[task];
        assignment.worker = worker;
        assignment.opened_at = None;
        assignment.moving_since.get_or_insert_with(Instant::now);
        self.handles[assignment.worker].commands.send(&Command::Take(task as u32)).await
    }

    fn say(&self, outcome: String) {
        (self.on_progress)(Progress::Outcome(outcome));
    }
}

fn portion(share: f64, count: usize) -> usize {
    ((share * count as f64).round() as usize).max(1)
}

/// Checks a worker's read digests in the order of its messages, so that all of a task's are checked
/// by the time it is received to have finished.
async fn listen(
    worker: usize,
    mut inbox: Inbox<WorkerMessage>,
    reads: ReadChecker,
    pool: mpsc::Sender<Received>,
) {
    let tell = |message| pool.send(Received { worker, message, at: Instant::now() });
    loop {
        match inbox.receive().await {
            Ok(WorkerMessage::ReadDigests(digests)) => reads.check(digests).await,
            Ok(message) => drop(tell(message).await),
            Err(error) => {
                return drop(tell(WorkerMessage::Failed(format!("it is gone: {error}"))).await);
            }
        }
    }
}
