//! One run, from the first process to the report.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, join5};
use serde::{Deserialize, Serialize};
use tidemark_checker::{Checker, Entry, Promise, Verdict};
use tidemark_client::{Client, Config, Credentials};
use tidemark_env::Env;
use tidemark_harness::{ClusterSpec, variables};
use tidemark_log::LogClient;
use tidemark_protocol::Name;
use tidemark_rpc::{Frames, Peers};
use tidemark_s3::Control;
use tokio::sync::mpsc;

use crate::clock::{Clock, eventually, until};
use crate::constants::{
    HIDDEN_FAULTS, MAX_UNCHECKED_BATCHES, PROGRESS_EVERY_US, WHOLE_LARGE_LOG, WORKERS,
};
use crate::convergence::converge;
use crate::family::{FAMILY, MEMBER_RETENTIONS_MS};
use crate::local_cluster::{LocalCluster, Node};
use crate::observer::{self, Follower};
use crate::preload_shim::Shim;
use crate::row_encoding::{LEAKED_KEY_PATTERNS, RETENTIONS_MS};
use crate::run_context::{Coverage, RunContext};
use crate::worker_pool::WorkerPool;
use crate::worker_protocol::WorkerConfig;
use crate::{faults, nemesis};

/// What to run.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `tidemark` binary.
    pub binary: PathBuf,
    /// An empty folder for the processes' logs and data.
    pub dir: PathBuf,
    /// For how long new faults begin.
    pub duration: Duration,
    /// Decides the load and the order of the faults, though not how the machine interleaves them.
    pub seed: u64,
    /// The job's name. It must be new to the cluster.
    pub job: String,
    /// What its tasks do.
    pub workload: Workload,
    /// How many tasks the job has.
    pub tasks: u32,
    /// The most reads and writes a second, of all tasks together.
    pub operations_per_s: u64,
    /// The kinds of fault to draw from. Empty for all that can be done to the cluster.
    pub faults: Vec<String>,
    /// How long each convergence check may take.
    pub timeout: Duration,
    /// Gives the cluster that it starts TLS and tokens.
    pub secure: bool,
    /// A cluster to use instead of starting one.
    pub remote: Option<Remote>,
}

/// What the tasks read and write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Workload {
    /// Independent calls on random keys.
    Mixed,
    /// The same, but one store is a family whose members have different retentions.
    Family,
    /// Keys of an entity and a time, mostly with no declared prefix; queues; and changes to what was
    /// prefetched.
    Streams,
    /// Mostly writes, to hundreds of megabytes for each task, and large values that are overwritten.
    /// The nodes are larger too, and only `--memory` bounds them.
    Large,
}

/// A cluster that was started by hand. Its faults come from outside, and must end with the run's.
#[derive(Clone, Debug)]
pub struct Remote {
    /// Any of its nodes.
    pub nodes: Vec<String>,
    /// The log's shards, in order.
    pub logs: Vec<String>,
    /// The S3 stand-ins. Without them, orphaned files are not looked for.
    pub storage: Vec<SocketAddr>,
}

/// What a run did and found.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The run's seed.
    pub seed: u64,
    /// For how long new faults began.
    pub seconds: u64,
    /// The length of a long pause.
    pub long_stop_seconds: u64,
    /// How often each kind of fault took effect.
    pub faults: BTreeMap<&'static str, u64>,
    /// How often the workers' clients say that they took their rare paths.
    pub client_counters: BTreeMap<String, u64>,
    /// The operations and the violations.
    #[serde(flatten)]
    pub verdict: Verdict,
}

impl Options {
    /// How to start processes, and the credentials for the nodes.
    fn spec(&self) -> Result<(ClusterSpec, Credentials)> {
        let spec = ClusterSpec::new(&self.binary, &self.dir);
        if self.remote.is_some() {
            let credentials = Credentials::from_env()?;
            return Ok((ClusterSpec { env: variables(&credentials), ..spec }, credentials));
        }
        let spec = if self.secure { spec.secured()? } else { spec };
        let credentials = spec.credentials();
        Ok((spec, credentials))
    }

    /// Whether the task's log is trimmed to the durable offset. Its stores can then never be rebuilt.
    pub(crate) fn is_trimmed(&self, task: u32) -> bool {
        task % 2 == 1 || matches!(self.workload, Workload::Large) && self.duration > WHOLE_LARGE_LOG
    }

    /// Whether a task may get an error at all. A node's death or its drain must reach none.
    fn may_fail_calls(&self) -> bool {
        let is_hidden = |fault: &String| HIDDEN_FAULTS.contains(&fault.as_str());
        self.remote.is_some() || self.faults.is_empty() || !self.faults.iter().all(is_hidden)
    }

    pub(crate) fn long_stop(&self) -> Duration {
        (self.duration / 4).min(Duration::from_secs(30))
    }
}

/// Runs the load under faults, lets the cluster converge, and checks all of it. An error means
/// that the run could not take place; a broken promise is in the report.
pub async fn run(options: Options) -> Result<Report> {
    let (record, entries) = mpsc::channel(MAX_UNCHECKED_BATCHES);
    let workload = options.workload;
    let checking = tokio::task::spawn_blocking(move || check(workload, entries));
    let context = set_up(options.clone(), record).await?;
    let follower = Follower::new(&context);
    let readers =
        join_all((0..options.tasks).map(|task| observer::read_externally(&context, task)));
    let (crashes, caches) =
        (observer::watch_for_crashes(&context), observer::watch_caches(&context));
    tokio::select! {
        biased;
        () = play(&context) => {}
        _ = join5(follower.follow(), follower.trim(), readers, crashes, caches) => {}
    }
    // An external read may name any offset that was decided before the readers stopped.
    if let Err(error) =
        eventually(options.timeout, || async { Ok(follower.catch_up().await?) }).await
    {
        context.broken(Promise::Saved, format!("the log cannot be read: {error:#}")).await;
    }
    search_logs(&context).await?;
    let Coverage { faults: happened, mut reached } = context.coverage.lock().clone();
    let client_counters = context.pool.pool_state().counters.clone();
    drop(context);
    let mut verdict = checking.await.context("the checker failed")?;
    verdict.reached.append(&mut reached);
    Ok(Report {
        seed: options.seed,
        seconds: options.duration.as_secs(),
        long_stop_seconds: options.long_stop().as_secs(),
        faults: faults::names().map(|name| (name, 0)).chain(happened).collect(),
        client_counters,
        verdict,
    })
}

async fn play(context: &RunContext) {
    let all_commit =
        || context.pool.pool_state().tasks.iter().all(|task_state| task_state.commits > 0);
    if until(context.options.timeout, all_commit).await {
        context.note("every task commits, and the faults begin".into()).await;
        nemesis::run(context).await;
        context.note("the faults are over".into()).await;
    }
    converge(context).await;
}

async fn set_up(options: Options, record: mpsc::Sender<Vec<Entry>>) -> Result<RunContext> {
    let (job, clock) = (Name::new(&options.job)?, Clock::start());
    let ((spec, credentials), shim) = (options.spec()?, Shim::build(&options.dir)?);
    let (cluster, remote) = match options.remote.clone() {
        Some(remote) => (None, remote),
        None => {
            let cluster = LocalCluster::start(spec.clone(), &shim, WORKERS, &options).await?;
            let nodes = cluster.nodes.iter().map(Node::advertised).collect();
            let (log, storage) = (cluster.log.process.address(), cluster.storage.process.address());
            (Some(cluster), Remote { nodes, logs: vec![log.to_string()], storage: vec![storage] })
        }
    };
    let log = LogClient::new(&remote.logs).with_timeout(Duration::from_secs(5));
    let partitions = log.partitions(&job).await.context("cannot reach the log")?;
    ensure!(partitions.is_empty(), "the log has a job {job} already: name another");
    let worker = |index: usize| {
        let (logs, nodes) = match &cluster {
            Some(cluster) => {
                (vec![cluster.log_links[index].address.to_string()], cluster.routes(index))
            }
            None => (
                remote.logs.clone(),
                remote.nodes.iter().map(|node| (node.clone(), node.clone())).collect(),
            ),
        };
        let Options { seed, workload, tasks, .. } = options;
        let task_operations_per_s = options.operations_per_s.div_ceil(tasks.into());
        let job = job.to_string();
        let worker_config = WorkerConfig {
            process: 0,
            seed,
            clock,
            job,
            workload,
            tasks,
            task_operations_per_s,
            expects_errors: options.may_fail_calls(),
            logs,
            nodes,
        };
        (spec.process(&format!("worker-{index}"), ["chaos-worker"]), worker_config)
    };
    let pool = WorkerPool::start((0..WORKERS).map(worker).collect(), &shim, record.clone()).await?;
    let mut config = Config::new(&remote.nodes);
    (config.timeout, config.credentials) = (Duration::from_secs(12), credentials.clone());
    Ok(RunContext {
        options,
        clock,
        pool,
        cluster,
        storage: (!remote.storage.is_empty()).then(|| Control::new(remote.storage)),
        client: Client::new(config),
        peers: Peers::new(Env::system(), Arc::new(Frames::new(credentials))),
        log,
        locks: Default::default(),
        coverage: Default::default(),
        dropped: Default::default(),
        gone_until: Default::default(),
        record,
    })
}

fn check(workload: Workload, mut batches: mpsc::Receiver<Vec<Entry>>) -> Verdict {
    let mut checker = Checker::new(&RETENTIONS_MS);
    if matches!(workload, Workload::Family) {
        checker = checker.with_family(FAMILY, &MEMBER_RETENTIONS_MS);
    }
    let (mut shown, mut next_progress) = (0, PROGRESS_EVERY_US);
    while let Some(batch) = batches.blocking_recv() {
        let at = batch.last().map_or(0, |entry| entry.at);
        batch.into_iter().for_each(|entry| checker.observe(entry));
        let Verdict { operations, violations, shown: found, .. } = checker.verdict();
        for violation in &found[std::mem::replace(&mut shown, found.len())..] {
            tracing::error!("{:?}: {}", violation.promise, violation.summary);
        }
        if at >= next_progress {
            next_progress = at + PROGRESS_EVERY_US;
            tracing::info!(operations, violations, "checked so far");
        }
    }
    checker.finish()
}

/// Searches the logs for leaked keys, and for panics, which do not end their process in every
/// build.
async fn search_logs(context: &RunContext) -> Result<()> {
    for entry in fs::read_dir(&context.options.dir)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "log") {
            let log = String::from_utf8_lossy(&fs::read(&path)?).into_owned();
            let from_panic = log.lines().skip_while(|line| !line.contains("panicked at"));
            let panic = from_panic.take(2).collect::<Vec<_>>().join(" ");
            if !panic.is_empty() {
                context.broken(Promise::Recovers, format!("{}: {panic}", path.display())).await;
            }
            let shows_a_key =
                |line: &&str| LEAKED_KEY_PATTERNS.iter().any(|sign| line.contains(sign));
            if let Some(line) = log.lines().find(shows_a_key) {
                let what = format!("{} shows a key: {line}", path.display());
                context.broken(Promise::Recovers, what).await;
            }
        }
    }
    Ok(())
}
