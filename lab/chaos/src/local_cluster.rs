//! A cluster on this machine, with a link that can be cut between any two of its parts.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use futures::future::try_join_all;
use tidemark_harness::{BUCKET, ClusterSpec, Process, ProcessSpec, Secrets};
use tidemark_s3::{Control, Faults, Latency};

use crate::constants::{LEASE, NODES, ZONES};
use crate::link::Link;
use crate::preload_shim::{Shim, ShimVariables};
use crate::{Options, Workload};

const NODE_ARGS: &str = "--flush-age 2s --delete-grace 2s --threads 2";

/// Every run uses all of its memories and disks, and its seed decides which are combined in one node.
struct Sizes {
    args: &'static str,
    memory_flag: &'static str,
    memories_mib: [u64; NODES],
    disks_mib: [Option<u64>; NODES],
}

/// Small enough that flushes, compactions, evictions and deletions happen all the time.
const SMALL: Sizes = Sizes {
    args: "--file-size 16KiB --flush-size 128KiB",
    memory_flag: "--tree-memory",
    memories_mib: [2, 8, 64],
    disks_mib: [None, Some(8), Some(64)],
};

/// The first node has the least memory that any may have, so its ledger is always short.
const LARGE: Sizes = Sizes {
    args: "--storage-get-rate 4000",
    memory_flag: "--memory",
    memories_mib: [128, 512, 1024],
    disks_mib: [None, Some(1024), Some(4096)],
};

/// The small files are all objects on one node, and all pieces on another.
const PIECE_SIZES: [&str; NODES] = ["0", "8KiB", "256KiB"];
const STANDBYS: [&str; NODES] = ["none", "hot-set", "everything"];

/// The settings in which one node differs from the others.
#[derive(Clone, Copy)]
pub(crate) struct NodeVariant {
    pub memory_mib: u64,
    pub disk_mib: Option<u64>,
    standby: &'static str,
}

/// A process of the cluster.
pub(crate) struct Server {
    pub process: Process,
    pub shim_variables: ShimVariables,
}

pub(crate) struct Node {
    pub server: Server,
    pub build: NodeVariant,
    pub cache_dir: PathBuf,
    /// At the address that it advertises. Other nodes and external readers come this way.
    pub from_peers: Link,
    pub from_workers: Vec<Link>,
    pub to_storage: Link,
}

pub(crate) struct LocalCluster {
    pub storage: Server,
    pub log: Server,
    pub nodes: Vec<Node>,
    /// From each worker to the log.
    pub log_links: Vec<Link>,
    pub secrets: Option<Secrets>,
    /// For starting a node outside the cluster.
    pub spec: ClusterSpec,
}

impl NodeVariant {
    fn shuffle(sizes: &Sizes, seed: u64) -> [Self; NODES] {
        let (mut rng, mut disks, mut standbys) = (Rng::with_seed(seed), sizes.disks_mib, STANDBYS);
        rng.shuffle(&mut disks);
        rng.shuffle(&mut standbys);
        std::array::from_fn(|index| Self {
            memory_mib: sizes.memories_mib[index],
            disk_mib: disks[index],
            standby: standbys[index],
        })
    }

    fn args(self, Sizes { args, memory_flag, .. }: &Sizes) -> String {
        let Self { memory_mib, disk_mib, standby } = self;
        let disk = disk_mib.map_or("none".into(), |mib| format!("{{dir}} --cache-size {mib}MiB"));
        format!("{args} {memory_flag} {memory_mib}MiB --standby {standby} --cache-dir {disk}")
    }
}

impl Server {
    async fn start(mut spec: ProcessSpec, shim: &Shim) -> Result<Self> {
        spec.server = true;
        let shim_variables = shim.preload(&mut spec)?;
        Ok(Self { process: Process::start(spec).await?, shim_variables })
    }
}

impl LocalCluster {
    pub async fn start(
        mut spec: ClusterSpec,
        shim: &Shim,
        workers: usize,
        options: &Options,
    ) -> Result<Self> {
        let sizes = if matches!(options.workload, Workload::Large) { &LARGE } else { &SMALL };
        let latency = Self::healthy_storage().latency.to_string();
        let storage = spec.process("s3", ["s3", "--dir", "{dir}", "--latency", &latency]);
        let storage = Server::start(storage, shim).await?;
        Control::new([storage.process.address()]).create_bucket(BUCKET).await?;
        let log = Server::start(spec.process("log", ["log", "--dir", "{dir}"]), shim).await?;
        let links_to = |target| try_join_all((0..workers).map(move |_| Link::to(target)));
        let mut nodes = Vec::new();
        for (index, build) in NodeVariant::shuffle(sizes, options.seed).into_iter().enumerate() {
            let variant = build.args(sizes);
            tracing::info!("node-{index} has {variant}");
            let from_peers = Link::open().await?;
            let to_storage = Link::to(storage.process.address()).await?;
            let args = format!(
                "{NODE_ARGS} {variant} --lease {LEASE:?} --advertise {}",
                from_peers.address
            );
            spec.node_args = args.split(' ').map(String::from).collect();
            spec.node_args.push(format!("--piece-size={}", PIECE_SIZES[index]));
            if options.faults.iter().any(|name| name == "zone_loss") {
                spec.node_args.push(format!("--zone=zone-{}", index % ZONES));
            }
            let node = spec.node(index, &format!("http://{}/{BUCKET}", to_storage.address));
            let cache_dir = spec.dir.join(&node.name);
            let server = Server::start(node, shim).await?;
            from_peers.set_destination(server.process.address());
            let from_workers = links_to(server.process.address()).await?;
            nodes.push(Node { server, build, cache_dir, from_peers, from_workers, to_storage });
        }
        let log_links = links_to(log.process.address()).await?;
        Ok(Self { storage, log, nodes, log_links, secrets: spec.secrets.clone(), spec })
    }

    pub fn healthy_storage() -> Faults {
        let latency = Latency { min: Duration::ZERO, max: Duration::from_millis(3) };
        Faults { latency, ..Faults::default() }
    }

    pub fn control(&self) -> Control {
        Control::new([self.storage.process.address()])
    }

    /// The address that each node advertises, and the one by which `worker` reaches it.
    pub fn routes(&self, worker: usize) -> BTreeMap<String, String> {
        let route =
            |node: &Node| (node.advertised(), node.from_workers[worker].address.to_string());
        self.nodes.iter().map(route).collect()
    }
}

impl Node {
    pub fn advertised(&self) -> String {
        self.from_peers.address.to_string()
    }

    /// An address that no cut affects.
    pub fn direct(&self) -> String {
        self.server.process.address().to_string()
    }

    pub fn wipe(&self) -> std::io::Result<()> {
        std::fs::create_dir_all(&self.cache_dir)?;
        std::fs::remove_dir_all(&self.cache_dir)
    }
}
