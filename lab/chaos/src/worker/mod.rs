//! A worker process: it takes commands on stdin, runs its tasks' `workload` through the real
//! client, and writes its history to stdout. Interceptors on its log and network record calls, and
//! trigger failpoints.

mod log_interceptor;
mod network_interceptor;
mod recorded_session;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};
use tidemark_checker::{Entry, Event};
use tidemark_client::{Client, Config, Credentials};
use tidemark_env::Env;
use tidemark_log::LogClient;
use tidemark_rpc::{Frames, Peers};

use self::network_interceptor::{DelayedAnswer, DelayedRequest, NetworkInterceptor};
use crate::constants::EVENT_FLUSH_EVERY;
use crate::worker_protocol::{
    self, Assignment, Failpoint, WorkerCommand, WorkerConfig, WorkerEvent,
};

pub(crate) use self::network_interceptor::reply_of;

/// The client's counters that show how often its rare paths ran. Nothing is checked against them.
const COUNTERS: [&str; 6] = [
    "blocked_ms",
    "discarded_answers",
    "fenced_segments",
    "replayed_records",
    "resent_segments",
    "standby_reads",
];

/// What the parts of a worker share.
struct Worker {
    worker_config: WorkerConfig,

    controls: Vec<Mutex<TaskControl>>,
    unsent: Mutex<Vec<WorkerEvent>>,
    opens: Mutex<u16>,
}

/// One task's commands and failpoints.
#[derive(Default)]
struct TaskControl {
    assignment: Assignment,
    idle: bool,
    armed: BTreeSet<Failpoint>,
    delayed_requests: BTreeMap<Failpoint, DelayedRequest>,
    /// Set while answers to reads are being delayed.
    delayed_answers: Option<Vec<DelayedAnswer>>,
    /// The incarnation of each store and epoch that this process opened.
    incarnations: BTreeMap<(usize, u64), u64>,
}

/// Runs a worker until its stdin ends.
pub async fn work() -> anyhow::Result<()> {
    let mut commands = tokio::io::BufReader::new(tokio::io::stdin());
    let worker_config: WorkerConfig =
        worker_protocol::next(&mut commands).await.context("no configuration came")?;
    let config = config(&worker_config);
    tracing::info!(process = worker_config.process, ?config, "a worker starts");
    let log = LogClient::new(&worker_config.logs).with_timeout(Duration::from_secs(5));
    let log = log.with_buffer_bytes(0);
    let worker = Arc::new(Worker {
        controls: (0..worker_config.tasks).map(|_| Mutex::default()).collect(),
        worker_config,
        unsent: Mutex::default(),
        opens: Mutex::default(),
    });
    let network =
        Arc::new(NetworkInterceptor::new(worker.clone(), Frames::new(Credentials::from_env()?)));
    let client = Client::on(Env::system(), network.clone(), config);

    let peers = Arc::new(Peers::new(Env::system(), network));
    for task in 0..worker.worker_config.tasks {
        tokio::spawn(workload::own_when_assigned(
            worker.clone(),
            client.clone(),
            log.clone(),
            task,
        ));
    }
    tokio::spawn(worker.clone().flush_regularly(client));
    while let Some((task, command)) = worker_protocol::next(&mut commands).await {
        let mut control = worker.control(task);
        match command {
            WorkerCommand::Assign(assignment) => control.assignment = assignment,
            WorkerCommand::Idle(idle) => control.idle = idle,
            WorkerCommand::Arm(failpoint) => drop(control.armed.insert(failpoint)),
            WorkerCommand::Release { failpoint, superseded } => {
                control.armed.remove(&failpoint);
                if let Some(delayed) =
                    control.delayed_requests.remove(&failpoint).filter(|_| superseded)
                {
                    tokio::spawn(delayed.deliver(worker.clone(), peers.clone()));
                }
            }
        }
    }
    worker.flush();
    Ok(())
}

/// Each process has other sizes. A small `send_bytes` makes aborted records take offsets.
fn config(worker_config: &WorkerConfig) -> Config {
    let mut rng = Rng::with_seed(worker_config.seed ^ u64::from(worker_config.process) << 32);
    let mut config = Config::new(worker_config.nodes.keys());
    config.cache_bytes = [16 << 10, 1 << 20, 32 << 20][rng.usize(..3)];
    config.tail_bytes = [256 << 10, 2 << 20, 16 << 20][rng.usize(..3)];
    config.send_bytes = [512, 4 << 10, 64 << 10][rng.usize(..3)];
    // The promise that no error comes is made for the default timeout.
    if worker_config.expects_errors {
        config.timeout = Duration::from_secs(10);
    }
    config
}

impl Worker {
    fn control(&self, task: u32) -> MutexGuard<'_, TaskControl> {
        self.controls[task as usize].lock()
    }

    fn record(&self, event: Event) {
        self.tell(WorkerEvent::Entry(Entry { at: self.worker_config.clock.now(), event }));
    }

    fn tell(&self, worker_event: WorkerEvent) {
        self.unsent.lock().push(worker_event);
    }

    /// Once this returns, all events so far survive a kill. It blocks while the checker is behind.
    fn flush(&self) {
        let mut unsent = self.unsent.lock();
        if unsent.is_empty() {
            return;
        }
        let mut pipe = std::io::stdout().lock();
        let frame = worker_protocol::frame(&*unsent);
        unsent.clear();
        if pipe.write_all(&frame).and_then(|()| pipe.flush()).is_err() {
            // The run is over, and nothing may be sent that is not recorded.
            std::process::exit(1);
        }
    }

    async fn flush_regularly(self: Arc<Self>, client: Client) {
        let mut told = BTreeMap::new();
        loop {
            tokio::time::sleep(EVENT_FLUSH_EVERY).await;
            for (name, count) in client.metrics() {
                if COUNTERS.contains(&name) {
                    self.tell(WorkerEvent::Counted(
                        name.into(),
                        count - told.insert(name, count).unwrap_or(0),
                    ));
                }
            }
            self.flush();
        }
    }
}
