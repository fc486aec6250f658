//! The worker processes, the assignment of tasks to them, and what they have reported.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use tidemark_checker::{Entry, Event, OwnerOp};
use tidemark_harness::{Pipes, Process, ProcessSpec};
use tokio::io::{AsyncRead, AsyncWriteExt};
use tokio::sync::mpsc;

use crate::constants::{MAX_COMMANDS, WORKERS};
use crate::preload_shim::{Shim, ShimVariables};
use crate::row_encoding::STORES;
use crate::worker_protocol::{
    self, Assignment, Failpoint, Presence, WorkerCommand, WorkerConfig, WorkerEvent,
};

pub(crate) struct WorkerPool {
    pub members: Vec<WorkerProcess>,
    pool_state: Arc<Mutex<PoolState>>,
    record: mpsc::Sender<Vec<Entry>>,
}

pub(crate) struct WorkerProcess {
    pub process: Process,
    pub shim_variables: ShimVariables,
    worker_config: WorkerConfig,
    commands: Mutex<Option<mpsc::Sender<Vec<u8>>>>,
    listener: Mutex<Option<tokio::task::JoinHandle<()>>>,
}

#[derive(Default)]
pub(crate) struct PoolState {
    pub tasks: Vec<TaskState>,
    /// The sum over all workers' lives.
    pub counters: BTreeMap<String, u64>,
    processes: u16,
}

/// One task.
#[derive(Clone, Default)]
pub(crate) struct TaskState {
    pub worker: usize,
    pub idle: bool,
    /// The observer sends no request about it, so that it can become idle.
    pub unwatched: bool,
    pub commits: u64,
    /// Each store's end after the last confirmed commit.
    pub ends: [u64; STORES.len()],
    pub on_workers: [TaskOnWorker; WORKERS],
}

/// One task at one worker.
#[derive(Clone, Default)]
pub(crate) struct TaskOnWorker {
    pub presence: Presence,
    pub opens: u64,
    pub deliveries: u64,
    pub triggered: BTreeMap<Failpoint, u64>,
}

impl WorkerPool {
    pub async fn start(
        workers: Vec<(ProcessSpec, WorkerConfig)>,
        shim: &Shim,
        record: mpsc::Sender<Vec<Entry>>,
    ) -> Result<Self> {
        let task_state =
            |task| TaskState { worker: task as usize % WORKERS, ..TaskState::default() };
        let pool_state = PoolState {
            tasks: (0..workers[0].1.tasks).map(task_state).collect(),
            ..PoolState::default()
        };
        let mut pool =
            Self { members: Vec::new(), pool_state: Arc::new(Mutex::new(pool_state)), record };
        for (index, (mut spec, worker_config)) in workers.into_iter().enumerate() {
            spec.piped = true;
            let shim_variables = shim.preload(&mut spec)?;
            let process = Process::start(spec).await?;
            let (commands, listener) = Default::default();
            pool.members.push(WorkerProcess {
                process,
                shim_variables,
                worker_config,
                commands,
                listener,
            });
            pool.configure(index);
        }
        Ok(pool)
    }

    pub fn pool_state(&self) -> MutexGuard<'_, PoolState> {
        self.pool_state.lock()
    }

    pub fn task_state(&self, task: u32) -> TaskState {
        self.pool_state().tasks[task as usize].clone()
    }

    pub fn on_worker(&self, task: u32, worker: usize) -> TaskOnWorker {
        self.pool_state().tasks[task as usize].on_workers[worker].clone()
    }

    pub fn tasks_of(&self, worker: usize) -> Vec<u32> {
        let pool_state = self.pool_state();
        (0..)
            .zip(&pool_state.tasks)
            .filter(|(_, task_state)| task_state.worker == worker)
            .map(|it| it.0)
            .collect()
    }

    pub fn command(&self, worker: usize, task: u32, command: WorkerCommand) {
        if let Some(commands) = &*self.members[worker].commands.lock() {
            // A worker whose queue is full is dead, and gets its assignments again when it
            // restarts.
            let _ = commands.try_send(worker_protocol::frame(&(task, command)));
        }
    }

    /// Assigns the task to `worker`, and gives its previous worker the assignment `former`.
    pub fn assign(&self, task: u32, worker: usize, former: Assignment) {
        let task_state = &mut self.pool_state().tasks[task as usize];
        self.command(
            std::mem::replace(&mut task_state.worker, worker),
            task,
            WorkerCommand::Assign(former),
        );
        self.command(worker, task, WorkerCommand::Idle(task_state.idle));
        self.command(worker, task, WorkerCommand::Assign(Assignment::Own));
    }

    pub fn set_idle(&self, task: u32, idle: bool) {
        let task_state = &mut self.pool_state().tasks[task as usize];
        task_state.idle = idle;
        self.command(task_state.worker, task, WorkerCommand::Idle(idle));
    }

    /// Kills a worker, and waits until all that it recorded has been passed on.
    pub async fn kill(&self, worker: usize) {
        let member = &self.members[worker];
        member.process.kill().await;
        let listener = member.listener.lock().take();
        if let Some(listener) = listener {
            listener.await.expect("a listener does not panic");
        }
    }

    pub async fn restart(&self, worker: usize) -> Result<()> {
        self.kill(worker).await;
        self.members[worker].process.restart().await?;
        self.configure(worker);
        Ok(())
    }

    fn configure(&self, worker: usize) {
        let member = &self.members[worker];
        let Pipes { mut stdin, stdout } = member.process.take_pipes().expect("it has just started");
        let (commands, mut queue) = mpsc::channel::<Vec<u8>>(MAX_COMMANDS);
        tokio::spawn(async move {
            while let Some(frame) = queue.recv().await
                && stdin.write_all(&frame).await.is_ok()
            {}
        });
        let mut pool_state = self.pool_state();
        pool_state.processes += 1;
        let worker_config =
            WorkerConfig { process: pool_state.processes, ..member.worker_config.clone() };
        commands.try_send(worker_protocol::frame(&worker_config)).expect("the queue is new");
        *member.commands.lock() = Some(commands);
        for (task, task_state) in
            (0..).zip(&pool_state.tasks).filter(|(_, task_state)| task_state.worker == worker)
        {
            self.command(worker, task, WorkerCommand::Idle(task_state.idle));
            self.command(worker, task, WorkerCommand::Assign(Assignment::Own));
        }
        let listening =
            listen(stdout, worker, worker_config, self.pool_state.clone(), self.record.clone());
        *member.listener.lock() = Some(tokio::spawn(listening));
    }
}

async fn listen(
    mut pipe: impl AsyncRead + Unpin,
    worker: usize,
    worker_config: WorkerConfig,
    pool_state: Arc<Mutex<PoolState>>,
    record: mpsc::Sender<Vec<Entry>>,
) {
    while let Some(frame) = worker_protocol::next::<Vec<WorkerEvent>>(&mut pipe).await {
        let entries = {
            let mut pool_state = pool_state.lock();
            frame
                .into_iter()
                .filter_map(|worker_event| pool_state.apply(worker, worker_event))
                .collect()
        };
        drop(record.send(entries).await);
    }
    for task_state in &mut pool_state.lock().tasks {
        task_state.on_workers[worker].presence = Presence::Absent;
    }
    let event = Event::ProcessEnded(worker_config.process);
    drop(record.send(vec![Entry { at: worker_config.clock.now(), event }]).await);
}

impl PoolState {
    fn apply(&mut self, worker: usize, worker_event: WorkerEvent) -> Option<Entry> {
        match worker_event {
            WorkerEvent::Presence(task, presence) => {
                self.on_worker(task, worker).presence = presence
            }
            WorkerEvent::Triggered(task, failpoint) => {
                *self.on_worker(task, worker).triggered.entry(failpoint).or_default() += 1
            }
            WorkerEvent::Delivered(task) => self.on_worker(task, worker).deliveries += 1,
            WorkerEvent::Counted(name, more) => *self.counters.entry(name).or_default() += more,
            WorkerEvent::Entry(entry) => {
                match &entry.event {
                    &Event::Owner { task, op: OwnerOp::Opened { .. }, .. } => {
                        self.on_worker(task, worker).opens += 1;
                    }
                    Event::Owner { task, op: OwnerOp::Confirmed(ends), .. } => {
                        let task_state = &mut self.tasks[*task as usize];
                        task_state.commits += 1;
                        task_state.ends =
                            std::array::from_fn(|store| task_state.ends[store].max(ends[store]));
                    }
                    _ => {}
                }
                return Some(entry);
            }
        }
        None
    }

    fn on_worker(&mut self, task: u32, worker: usize) -> &mut TaskOnWorker {
        &mut self.tasks[task as usize].on_workers[worker]
    }
}
