//! The processes of a run: ones that it starts here, or ones that are running already.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures::future::{join_all, try_join_all};
use tempfile::TempDir;
use tidemark_client::Credentials;
use tidemark_harness::{Cluster, ClusterSpec, Process, ProcessSpec, allowed_cores};
use tidemark_peers::Setup;
use tidemark_s3::{Control, Faults, Outage};
use tokio::net::TcpListener;

use crate::constants::{EXIT_TIMEOUT, PAYMENTS_PER_S_PER_STAND_IN};
use crate::event::{Action, Event};
use crate::scenario::Storage;
use crate::{Scenario, control};

const TMPFS: &str = "/dev/shm";
const TMPFS_MAGIC: u64 = 0x0102_1994;

/// Who starts the processes.
#[derive(Clone, Debug)]
pub enum Launch {
    /// The run does, on this machine.
    Local(Local),
    /// Someone else does.
    Existing(Existing),
}

/// How to start everything on this machine.
#[derive(Clone, Debug)]
pub struct Local {
    /// The `tidemark` binary.
    pub binary: PathBuf,
    /// The one that the nodes run, which needs no feature `lab`.
    pub node_binary: PathBuf,
    /// A folder on a real disk. The run makes one of its own in it.
    pub dir: PathBuf,
    /// Puts the nodes' disk caches in memory.
    pub cache_on_tmpfs: bool,
    /// Uses TLS and tokens, from workers to nodes and between nodes.
    pub secure: bool,
    /// Where to copy the processes' logs at the end.
    pub keep_logs: Option<PathBuf>,
}

/// A cluster that is running already.
#[derive(Clone, Debug)]
pub struct Existing {
    /// Where to wait for the workers.
    pub listen: SocketAddr,
    /// All nodes.
    pub nodes: Vec<String>,
    /// The log's processes, in order.
    pub logs: Vec<String>,
    /// The S3 stand-ins, if that is the storage.
    pub s3: Vec<SocketAddr>,
    /// The control's processes, one on each node's machine.
    pub echoes: Vec<String>,
    /// Each of the log's processes has a checker, which connects as the workers do.
    pub checkers: bool,
    /// Goes on with the job that an earlier run with the same seed has left, and leaves it too.
    pub keeps_job: bool,
    /// Otherwise a task that has its cards starts from where it is.
    pub finishes_preload: bool,
    /// Ends with the check of every row.
    pub scans: bool,
}

pub(crate) struct Deployment {
    pub listener: TcpListener,
    pub nodes: Vec<String>,
    pub credentials: Credentials,
    /// The nodes that someone else has been seen to end.
    pub gone: Vec<String>,
    pub logs: Vec<String>,
    pub echoes: Vec<String>,
    /// How many remote checkers are to connect.
    pub checkers: usize,
    pub keeps_job: bool,
    pub finishes_preload: bool,
    pub scans: bool,
    pub storage: Option<Control>,
    pub local: Option<Processes>,
}

/// Dropping it ends the processes and deletes their files.
pub(crate) struct Processes {
    pub cluster: Cluster,
    workers: Vec<Process>,
    echo: Process,
    /// The nodes that an event has ended, or may be ending.
    pub down: Vec<SocketAddr>,
    /// An event has killed some workers. The coordinator hears of any other that ends by its connection.
    pub has_lost_workers: bool,
    /// Empty if the nodes may use all.
    pub node_cores: Vec<usize>,
    // Last, so that nothing is still writing when they go.
    pub folders: Folders,
}

pub(crate) struct Folders {
    stand_ins: TempDir,
    caches: TempDir,
    keep_logs: Option<PathBuf>,
}

impl Local {
    /// The stand-ins, with no nodes yet.
    pub(crate) fn cluster_spec(&self, folders: &Folders) -> Result<ClusterSpec> {
        let spec = ClusterSpec {
            node_count: 0,
            node_binary: Some(self.node_binary.clone()),
            ..ClusterSpec::new(&self.binary, folders.stand_ins())
        };
        if self.secure { spec.secured() } else { Ok(spec) }
    }
}

impl Deployment {
    pub async fn set_up(launch: &Launch, scenario: &Scenario) -> Result<Self> {
        match launch {
            Launch::Local(local) => {
                ensure!(
                    scenario.storage.node_link.is_none(),
                    "node_link needs a cluster that is running already, with an s3-relay for each node"
                );
                let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
                let processes = Processes::start(local, scenario, listener.local_addr()?).await?;
                let cluster = &processes.cluster;
                let text = |all: Vec<SocketAddr>| all.iter().map(ToString::to_string).collect();
                Ok(Self {
                    listener,
                    nodes: text(cluster.node_addresses()),
                    credentials: cluster.spec.credentials(),
                    gone: Vec::new(),
                    logs: text(cluster.log_addresses()),
                    echoes: text(vec![processes.echo.address()]),
                    checkers: 0,
                    keeps_job: false,
                    finishes_preload: true,
                    scans: true,
                    storage: Some(cluster.control()),
                    local: Some(processes),
                })
            }
            Launch::Existing(Existing {
                listen,
                nodes,
                logs,
                s3,
                echoes,
                checkers,
                keeps_job,
                finishes_preload,
                scans,
            }) => {
                let stops = |event: &Event| matches!(event.action, Action::StopStorage { .. });
                let stops = scenario.events.iter().any(stops);
                ensure!(!stops || !s3.is_empty(), "only the S3 stand-ins can be told to stop");
                let has_link = scenario.storage.link.or(scenario.storage.node_link).is_some();
                ensure!(!has_link || !s3.is_empty(), "only the S3 stand-ins can limit their link");
                let listener = TcpListener::bind(listen).await;
                Ok(Self {
                    listener: listener.with_context(|| format!("cannot listen on {listen}"))?,
                    nodes: nodes.clone(),
                    credentials: Credentials::from_env()?,
                    gone: Vec::new(),
                    logs: logs.clone(),
                    echoes: echoes.clone(),
                    checkers: if *checkers { logs.len() } else { 0 },
                    keeps_job: *keeps_job,
                    finishes_preload: *finishes_preload,
                    scans: *scans,
                    storage: (!s3.is_empty()).then(|| Control::new(s3.iter().copied())),
                    local: None,
                })
            }
        }
    }

    /// A peer keeps its files where the nodes would have their disk caches.
    pub fn peer(&self, scenario: &Scenario) -> Option<Setup> {
        let (embedding, local) = scenario.embedding.as_ref().zip(self.local.as_ref())?;
        Some(Setup {
            peer: embedding.peer,
            settings: embedding.settings.clone(),
            dir: local.folders.caches.path().into(),
            buckets: local.cluster.storage_url().split(',').map(Into::into).collect(),
            memory_bytes: embedding.memory_bytes,
            row_cache_share: embedding.row_cache_share,
        })
    }

    /// The nodes that no event has ended.
    pub fn live_nodes(&self) -> Vec<String> {
        match &self.local {
            Some(local) => local.live_nodes().iter().map(|it| it.address().to_string()).collect(),
            None => self.nodes.iter().filter(|node| !self.gone.contains(node)).cloned().collect(),
        }
    }

    /// Fails if a process has ended that nobody killed.
    pub fn check_alive(&self) -> Result<()> {
        let Some(Processes { cluster, workers, echo, down, has_lost_workers, .. }) = &self.local
        else {
            return Ok(());
        };
        let spared = cluster.nodes.iter().filter(|node| !down.contains(&node.address()));
        let workers = workers.iter().filter(|_| !has_lost_workers);
        for process in spared.chain(&cluster.logs).chain(&cluster.s3).chain(workers).chain([echo]) {
            if let Some(status) = process.exit_status() {
                bail!("{} ended ({status}). Its log:\n{}", process.spec().name, process.log_end());
            }
        }
        Ok(())
    }
}

impl Processes {
    async fn start(local: &Local, scenario: &Scenario, coordinator: SocketAddr) -> Result<Self> {
        let folders = Folders::make(local, scenario)?;
        let (node_cores, worker_cores) = split_cores(scenario)?;
        let rate = scenario.workload.payments_per_s as f64 * scenario.load.max(1.0);
        let stand_ins = (rate / PAYMENTS_PER_S_PER_STAND_IN).ceil().min(32.0) as usize;
        let spec = ClusterSpec {
            s3_count: stand_ins,
            log_count: stand_ins,
            ..local.cluster_spec(&folders)?
        };
        let mut cluster = Cluster::start(spec).await?;
        let nodes = (0..scenario.node_count() as usize).map(|index| {
            Process::start(node_spec(&cluster, &folders, scenario, &node_cores, index))
        });
        cluster.nodes = try_join_all(nodes).await?;
        let workers = (0..scenario.workers.count).map(|index| {
            let args = ["bench-worker", &coordinator.to_string()];
            let worker = cluster.spec.process(&format!("worker-{index}"), args);
            Process::start(ProcessSpec { cores: worker_cores.clone(), ..worker })
        });
        let workers = try_join_all(workers).await?;
        let echo = control::start_echo(&cluster, &node_cores).await?;
        Ok(Self {
            cluster,
            workers,
            echo,
            down: Vec::new(),
            has_lost_workers: false,
            node_cores,
            folders,
        })
    }

    /// The nodes that no event has ended.
    pub fn live_nodes(&self) -> Vec<Process> {
        let nodes = self.cluster.nodes.iter();
        nodes.filter(|node| !self.down.contains(&node.address())).cloned().collect()
    }

    /// Starts the workers again that an event has killed.
    pub async fn restart_workers(&mut self) -> Result<()> {
        let dead = self.workers.iter().filter(|worker| worker.exit_status().is_some());
        try_join_all(dead.map(Process::restart)).await?;
        self.has_lost_workers = false;
        Ok(())
    }

    pub async fn shut_down(&self) {
        shut_down(&self.cluster, &self.workers).await;
    }

    pub fn stand_in_cpu_s(&self) -> f64 {
        let stand_ins = self.cluster.s3.iter().chain(&self.cluster.logs).chain([&self.echo]);
        stand_ins.map(|process| process.usage().cpu_seconds).sum()
    }
}

/// The nodes' cores, and the workers'. Both are empty if the scenario does not keep them apart.
fn split_cores(scenario: &Scenario) -> Result<(Vec<usize>, Vec<usize>)> {
    let Some(count) = scenario.nodes.cores else { return Ok(Default::default()) };
    let mut cores = allowed_cores().context("cannot keep the nodes to their cores")?;
    let all = cores.len();
    ensure!(
        count.get() < all,
        "the nodes take {count} of {all} cores, which leaves none for the workers"
    );
    Ok((cores.split_off(all - count.get()), cores))
}

/// Waits for workers that are exiting, and then stops the nodes. A process of an instrumented build
/// writes its profile only if it exits by itself: see scripts/build-optimized.
pub(crate) async fn shut_down(cluster: &Cluster, workers: &[Process]) {
    let _ = tokio::time::timeout(EXIT_TIMEOUT, join_all(workers.iter().map(Process::wait))).await;
    cluster.stop(EXIT_TIMEOUT).await;
}

/// Sets how the stand-ins behave under load. They start out as fast as they can be, for the preload's sake.
pub(crate) async fn set_storage_faults(
    control: &Control,
    storage: &Storage,
    outage: Option<Outage>,
) -> Result<()> {
    let (latency, bytes_per_s) = (storage.latency, Some(storage.bandwidth.0));
    let total_bytes_per_s = storage.link.map(|link| link.0.div_ceil(control.server_count() as u64));
    let relay_bytes_per_s = storage.node_link.map(|link| link.0);
    let faults = Faults {
        latency,
        bytes_per_s,
        total_bytes_per_s,
        relay_bytes_per_s,
        outage,
        ..Faults::default()
    };
    control.set_faults(&faults).await
}

pub(crate) fn node_spec(
    cluster: &Cluster,
    folders: &Folders,
    scenario: &Scenario,
    cores: &[usize],
    index: usize,
) -> ProcessSpec {
    let mut node = cluster.spec.node(index, &cluster.storage_url());
    node.args.extend(node_args(scenario, &folders.cache_of(&node)));
    let zone = scenario.zones.of_node(index);
    node.args.extend((!zone.is_empty()).then(|| format!("--zone={zone}")));
    ProcessSpec { cores: cores.into(), ..node }
}

/// What the scenario asks of each node.
pub fn node_args(scenario: &Scenario, cache_dir: &Path) -> Vec<String> {
    let nodes = &scenario.nodes;
    let share = |size: ByteSize| size.0 / u64::from(nodes.count);
    let mut args = vec![
        format!("--memory={}", scenario.node_memory_bytes()),
        format!("--flush-age={}", humantime::format_duration(nodes.flush_age)),
        format!("--standby={}", nodes.standby),
    ];
    args.extend(nodes.file_size.map(|size| format!("--file-size={}B", size.0)));
    if let Some(gets_per_s) = nodes.gets_per_s {
        args.push(format!("--storage-get-rate={}", gets_per_s.div_ceil(nodes.count.into())));
    }
    if let Some(size) = nodes.disk_cache {
        args.push(format!("--cache-dir={}", cache_dir.display()));
        args.push(format!("--cache-size={}B", share(size)));
    } else {
        args.push("--cache-dir=none".into());
    }
    args
}

impl Folders {
    fn make(local: &Local, scenario: &Scenario) -> Result<Self> {
        let cache_bytes = scenario.nodes.disk_cache.map_or(0, |size| size.0);
        Self::with_room(local, scenario.state_bytes(), cache_bytes)
    }

    /// The stand-ins go on tmpfs if it has room. Fails if something fits nowhere.
    pub fn with_room(local: &Local, state_bytes: u64, cache_bytes: u64) -> Result<Self> {
        let (disk, tmpfs) = (local.dir.as_path(), Path::new(TMPFS));
        // Files that compactions have replaced and the untrimmed log come on top of the state.
        let stand_in_bytes = state_bytes * 3 / 2 + ByteSize::mib(256).0;
        let caches = if local.cache_on_tmpfs { tmpfs } else { disk };
        let caches_in = |parent| if parent == caches { cache_bytes } else { 0 };
        let fits = check_room(tmpfs, stand_in_bytes + caches_in(tmpfs)).is_ok();
        let stand_ins = if fits { tmpfs } else { disk };
        check_room(stand_ins, stand_in_bytes + caches_in(stand_ins))?;
        check_room(caches, cache_bytes)?;
        let make = |parent: &Path| {
            let made = TempDir::with_prefix_in("tidemark-bench-", parent);
            made.with_context(|| format!("cannot make a folder in {}", parent.display()))
        };
        let keep_logs = local.keep_logs.clone();
        Ok(Self { stand_ins: make(stand_ins)?, caches: make(caches)?, keep_logs })
    }

    pub fn stand_ins(&self) -> &Path {
        self.stand_ins.path()
    }

    pub fn caches(&self) -> &Path {
        self.caches.path()
    }

    pub fn cache_of(&self, node: &ProcessSpec) -> PathBuf {
        self.caches.path().join(&node.name)
    }

    pub fn stand_ins_on_tmpfs(&self) -> bool {
        is_tmpfs(self.stand_ins.path())
    }

    pub fn caches_on_tmpfs(&self) -> bool {
        is_tmpfs(self.caches.path())
    }

    fn copy_logs(&self, to: &Path) -> std::io::Result<()> {
        std::fs::create_dir_all(to)?;
        for entry in std::fs::read_dir(self.stand_ins.path())? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                std::fs::copy(entry.path(), to.join(entry.file_name()))?;
            }
        }
        Ok(())
    }
}

impl Drop for Folders {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.keep_logs.as_deref().map(|to| self.copy_logs(to)) {
            tracing::warn!("cannot keep the logs: {error}");
        }
    }
}

pub(crate) fn check_room(dir: &Path, bytes: u64) -> Result<()> {
    let space =
        rustix::fs::statvfs(dir).with_context(|| format!("cannot use {}", dir.display()))?;
    let (needed, free) = (ByteSize(bytes), ByteSize(space.f_bavail * space.f_frsize));
    ensure!(
        needed <= free,
        "the run needs {needed} in {}, which has {free} free: lower the scale",
        dir.display()
    );
    Ok(())
}

pub(crate) fn is_tmpfs(dir: &Path) -> bool {
    rustix::fs::statfs(dir).is_ok_and(|system| system.f_type as u64 == TMPFS_MAGIC)
}
