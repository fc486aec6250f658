//! One workload on one side: starts the processes, preloads, runs the load and has it checked.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::{select_all, try_join_all};
use serde::de::DeserializeOwned;
use tidemark_client::{Client, Config};
use tidemark_harness::{Cluster, Pipes, Process, ProcessSpec};
use tidemark_log::LogClient;
use tidemark_protocol::Name;
use tidemark_s3::Faults;
use tidemark_shapes::Workload;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::task_loop::TaskResult;
use super::worker::{WorkerConfig, WorkerResult};
use crate::constants::{
    DISK_TO_STATE, FINISH_LIMIT, FOLLOW_EVERY, LEAST_DISK_BYTES, LEAST_NODE_MEMORY, PHASE_LIMIT,
    POLL, SHAPES_PROGRAM_BYTES, STORAGE_BYTES_PER_S, STORAGE_LATENCY,
};
use crate::deployment::{Folders, shut_down};
use crate::latencies::Latencies;
use crate::machines::CpuTicks;
use crate::timeline::Metrics;
use crate::{Local, control, transport};

const JOBS: [&str; 2] = ["shapes", "neighbour"];

/// What can hold rows, but for the tails.
#[derive(Clone, Copy)]
pub(super) struct Memory {
    pub node_bytes: u64,
    /// Of all workers together.
    pub caches_bytes: u64,
}

impl Memory {
    /// A primary and a standby for every task.
    pub const NODES: u64 = 2;

    /// Each node's `--memory`.
    fn resident_bytes(self) -> u64 {
        (self.node_bytes + SHAPES_PROGRAM_BYTES).max(LEAST_NODE_MEMORY.0)
    }

    pub fn nodes_bytes(self) -> u64 {
        self.node_bytes * Self::NODES
    }

    /// What RocksDB gets: all of the nodes' `--memory`, and the workers' caches.
    pub fn total_bytes(self) -> u64 {
        self.resident_bytes() * Self::NODES + self.caches_bytes
    }
}

#[derive(Clone, Copy)]
pub(super) enum Side {
    Tidemark { memory: Memory, disk_cache: bool },
    RocksDb { memory_bytes: u64 },
}

pub(super) struct Trial<'a> {
    pub local: &'a Local,
    pub workload: &'a Workload,
    pub state_bytes: u64,
    pub disk_share: Option<f64>,
    pub side: Side,
    /// Records a second. `None` for as many as the tasks can take.
    pub rate: Option<f64>,
    /// The preload ends with a minute's records, reads included.
    pub rehearse: bool,
    pub warm_up: Duration,
    pub duration: Duration,
}

/// What a trial measured. A neighbour counts in all but the records and the latencies.
#[derive(Debug, Default)]
pub(super) struct Measured {
    pub tasks: TaskResult,
    pub control: Latencies,
    /// How far the clients' counters rose.
    pub client_rises: Metrics,
    pub seconds: f64,
    pub worker_cpu_s: f64,
    pub node_cpu_s: f64,
    pub tail_bytes: u64,
    pub row_memory_bytes: u64,
    /// Of all nodes: their disk caches, and what their files would take there at the end.
    pub disk_bytes: u64,
    pub file_bytes: u64,
    pub compacted_bytes: u64,
    pub background_gets: u64,
    pub miss_gets: u64,
    pub hedged_gets: u64,
    pub max_runs: u64,
    pub node_rss_to_budget: f64,
    pub steal_share: Option<f64>,
}

impl Measured {
    pub fn records_per_s(&self) -> f64 {
        self.tasks.records as f64 / self.seconds
    }

    pub fn records_per_core_s(&self) -> f64 {
        self.tasks.records as f64 / (self.worker_cpu_s + self.node_cpu_s)
    }
}

impl Trial<'_> {
    fn disk_bytes(&self) -> u64 {
        let ample_bytes = (self.state_bytes * DISK_TO_STATE).max(LEAST_DISK_BYTES);
        self.disk_share.map_or(ample_bytes, |share| (share * self.state_bytes as f64) as u64)
    }

    /// Dropping the future ends every process that it started and deletes their files.
    pub async fn run(&self) -> Result<Measured> {
        let disk_bytes = self.disk_bytes();
        let folders = Folders::with_room(self.local, self.state_bytes, disk_bytes)?;
        let mut cluster = Cluster::start(self.local.cluster_spec(&folders)?).await?;
        if let Side::Tidemark { memory, disk_cache } = self.side {
            let nodes = (0..Memory::NODES as usize).map(|index| {
                let mut node = cluster.spec.node(index, &cluster.storage_url());
                node.args.push(format!("--memory={}", memory.resident_bytes()));
                if disk_cache {
                    node.args.push(format!("--cache-dir={}", folders.cache_of(&node).display()));
                    node.args.push(format!("--cache-size={disk_bytes}B"));
                } else {
                    node.args.push("--cache-dir=none".into());
                }
                Process::start(node)
            });
            cluster.nodes = try_join_all(nodes).await?;
        }
        let echo = control::start_echo(&cluster, &[]).await?;
        let configs = self.worker_configs(&cluster, &echo, folders.caches());
        let workers = try_join_all(configs.iter().map(|config| {
            let name = format!("{}-{}", config.job, config.worker);
            let spec = cluster.spec.process(&name, ["bench-shapes-worker"]);
            Process::start(ProcessSpec { piped: true, ..spec })
        }));
        let workers = workers.await?;
        let mut pipes: Vec<_> = workers.iter().filter_map(Process::take_pipes).collect();
        let exits =
            cluster.processes().chain(&workers).chain([&echo]).map(|it| Box::pin(ended(it)));
        let measured = tokio::select! {
            measured = self.drive(&cluster, &mut pipes, &configs) => measured,
            (error, ..) = select_all(exits) => error,
            never = trim_log(&cluster) => never,
        }?;
        proceed(&mut pipes).await?;
        shut_down(&cluster, &workers).await;
        Ok(measured)
    }

    /// A neighbour's worker gets as much memory as each of the others.
    fn worker_configs(&self, cluster: &Cluster, echo: &Process, dir: &Path) -> Vec<WorkerConfig> {
        let text = |all: Vec<std::net::SocketAddr>| all.iter().map(ToString::to_string).collect();
        let workers: u32 = self.workload.jobs().map(|job| job.workers).sum();
        let (memory_bytes, rocksdb_dir) = match self.side {
            Side::Tidemark { memory, .. } => (memory.caches_bytes, None),
            Side::RocksDb { memory_bytes } => (memory_bytes, Some(dir.to_path_buf())),
        };
        let (echoes, mut configs): (Vec<_>, _) = (text(vec![echo.address()]), Vec::new());
        for (name, job) in JOBS.into_iter().zip(self.workload.jobs()) {
            let is_main = name == JOBS[0];
            configs.extend((0..job.workers).map(|worker| {
                WorkerConfig {
                    job: name.into(),
                    workload: job.to_toml(),
                    worker,
                    records_per_s: if is_main { self.rate } else { Some(job.records_per_s) },
                    rehearse: self.rehearse && is_main,
                    warm_up: self.warm_up,
                    duration: self.duration,
                    memory_bytes: memory_bytes / u64::from(workers),
                    nodes: text(cluster.node_addresses()),
                    logs: text(cluster.log_addresses()),
                    echo: control::echo_of(worker, job.workers, &echoes)
                        .filter(|_| is_main)
                        .map(Into::into),
                    rocksdb_dir: rocksdb_dir.clone(),
                }
            }));
        }
        configs
    }

    async fn drive(
        &self,
        cluster: &Cluster,
        workers: &mut [Pipes],
        configs: &[WorkerConfig],
    ) -> Result<Measured> {
        let nodes = Nodes::new(cluster);
        timeout(PHASE_LIMIT, nodes.formed()).await.context("the nodes do not form a cluster")??;
        for (pipes, config) in workers.iter_mut().zip(configs) {
            transport::send(&mut pipes.stdin, config).await?;
        }
        replies::<()>(workers, PHASE_LIMIT).await.context("in the preload")?;
        timeout(PHASE_LIMIT, nodes.settled()).await.context("compaction does not settle")??;
        let latency = STORAGE_LATENCY.parse().map_err(anyhow::Error::msg)?;
        let slow = Faults { latency, bytes_per_s: Some(STORAGE_BYTES_PER_S), ..Faults::default() };
        cluster.control().set_faults(&slow).await?;
        proceed(workers).await?;
        let mut measured = self.sample(&nodes).await?;
        replies::<()>(workers, FINISH_LIMIT + PHASE_LIMIT).await.context("under load")?;
        cluster.control().set_faults(&Faults::default()).await?;
        proceed(workers).await?;
        let results = replies::<WorkerResult>(workers, PHASE_LIMIT).await;
        for (result, config) in results.context("in the check")?.iter().zip(configs) {
            let add = if config.job == JOBS[0] { TaskResult::add } else { TaskResult::add_checks };
            add(&mut measured.tasks, &result.tasks);
            measured.control.add(&result.control.latencies);
            measured.client_rises.add(&result.rises);
            measured.worker_cpu_s += result.cpu.as_secs_f64();
            measured.tail_bytes += result.tail_bytes;
            measured.row_memory_bytes += result.tail_bytes + result.cache_bytes;
        }
        Ok(measured)
    }

    /// Reads the nodes' metrics each second, from the warm-up's end to the load's.
    async fn sample(&self, nodes: &Nodes) -> Result<Measured> {
        let mut at = Instant::now() + self.warm_up;
        let end = at + self.duration;
        let mut measured = Measured { seconds: self.duration.as_secs_f64(), ..Measured::default() };
        sleep_until(at).await;
        let (first, first_ticks) = (nodes.metrics().await?, CpuTicks::read());
        while at < end {
            at = end.min(at + Duration::from_secs(1));
            sleep_until(at).await;
            let now = nodes.metrics().await?;
            let rise = |name| now.get(name) - first.get(name);
            (measured.node_cpu_s, measured.miss_gets) =
                (rise("cpu_us") as f64 / 1e6, rise("miss_gets"));
            measured.disk_bytes = self.disk_bytes() * Memory::NODES;
            measured.file_bytes = now.get("disk_wanted_bytes");
            measured.compacted_bytes = rise("compacted_bytes");
            measured.background_gets = rise("background_gets");
            measured.hedged_gets = rise("hedged_gets");
            measured.max_runs = measured.max_runs.max(now.get("max_runs"));
            let row_bytes = now.get("cache_bytes") + now.get("unflushed_bytes");
            measured.row_memory_bytes = measured.row_memory_bytes.max(row_bytes);
            if let Side::Tidemark { memory, .. } = self.side {
                let ratio = now.get("max_rss_bytes") as f64 / memory.resident_bytes() as f64;
                measured.node_rss_to_budget = measured.node_rss_to_budget.max(ratio);
            }
        }
        measured.steal_share = CpuTicks::read().steal_share_since(first_ticks);
        Ok(measured)
    }
}

struct Nodes {
    client: Client,
    addresses: Vec<String>,
}

impl Nodes {
    fn new(cluster: &Cluster) -> Self {
        let addresses: Vec<_> = cluster.node_addresses().iter().map(ToString::to_string).collect();
        let config = Config { credentials: cluster.spec.credentials(), ..Config::new(&addresses) };
        Self { client: Client::new(config), addresses }
    }

    async fn metrics(&self) -> Result<Metrics> {
        let mut total = Metrics::default();
        for status in try_join_all(self.addresses.iter().map(|it| self.client.status(it))).await? {
            let mut metrics: Metrics = status.metrics.into_iter().collect();
            metrics.0.insert("max_rss_bytes".into(), metrics.get("peak_rss_bytes"));
            total.add(&metrics);
        }
        Ok(total)
    }

    /// Waits until every node knows of all, so that tasks are spread from the start.
    async fn formed(&self) -> Result<()> {
        for address in &self.addresses {
            while self.client.status(address).await?.members.len() < self.addresses.len() {
                sleep(POLL).await;
            }
        }
        Ok(())
    }

    async fn settled(&self) -> Result<()> {
        while self.metrics().await?.get("compaction_debt_bytes") > 0 {
            sleep(POLL).await;
        }
        Ok(())
    }
}

async fn proceed(workers: &mut [Pipes]) -> Result<()> {
    for pipes in workers {
        transport::send(&mut pipes.stdin, &()).await?;
        pipes.stdin.flush().await?;
    }
    Ok(())
}

async fn replies<T: DeserializeOwned>(workers: &mut [Pipes], limit: Duration) -> Result<Vec<T>> {
    let replies = try_join_all(workers.iter_mut().map(|it| transport::receive(&mut it.stdout)));
    let replies = timeout(limit, replies).await.context("a worker is stuck")?;
    if replies.is_err() {
        // The end of its log explains more than a closed pipe.
        sleep(POLL).await;
    }
    replies
}

async fn ended<T>(process: &Process) -> Result<T> {
    let status = process.wait().await;
    bail!("{} ended ({status}). Its log:\n{}", process.spec().name, process.log_end())
}

/// No task is opened twice, so nothing is ever replayed.
async fn trim_log<T>(cluster: &Cluster) -> Result<T> {
    let log = LogClient::new(cluster.log_addresses().iter().map(ToString::to_string));
    loop {
        sleep(FOLLOW_EVERY).await;
        for job in JOBS {
            for (partition, extent) in log.partitions(&Name::new(job)?).await? {
                if extent.intact_from < extent.end {
                    log.trim(&partition, extent.end).await?;
                }
            }
        }
    }
}
