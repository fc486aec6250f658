//! The stand-ins and the nodes together.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join, try_join_all};
use tidemark_access::Credentials;
use tidemark_env::Env;
use tidemark_monitor::{AdminClient, Detail};
use tidemark_rpc::Frames;
use tidemark_s3::Control;
use tidemark_storage::{Cloud, Storage};

use crate::{Process, ProcessSpec, Secrets, variables};

/// The bucket that a cluster keeps everything in.
pub const BUCKET: &str = "tidemark";
/// Long enough for a busy machine.
const REPORT_LIMIT: Duration = Duration::from_secs(120);

/// What a cluster is made of.
///
/// Its processes are named `s3-0`, `log-0`, `node-0` and so on. Each has its stderr in
/// `dir/NAME.log`, and its data, if any, in the folder `dir/NAME`. That folder replaces `{dir}` in
/// its arguments, as in `--cache-dir {dir}`.
#[derive(Clone, Debug)]
pub struct ClusterSpec {
    /// The `tidemark` binary.
    pub binary: PathBuf,
    /// Another one, for the nodes alone.
    pub node_binary: Option<PathBuf>,
    /// The cluster's folder. A cluster that starts in a used one has its state.
    pub dir: PathBuf,
    /// How many S3 processes the objects are spread over.
    pub s3_count: usize,
    /// How many shards the log has.
    pub log_count: usize,
    /// How many nodes start with the cluster.
    pub node_count: usize,
    /// More arguments for `tidemark s3`.
    pub s3_args: Vec<String>,
    /// More arguments for `tidemark log`.
    pub log_args: Vec<String>,
    /// More arguments for `tidemark node`.
    pub node_args: Vec<String>,
    /// Environment variables for every process.
    pub env: Vec<(String, String)>,
    /// With these, the nodes use TLS and tokens.
    pub secrets: Option<Secrets>,
    /// Whether each server takes the port that it last had in this folder, unless that is in use.
    pub keeps_ports: bool,
}

impl ClusterSpec {
    /// One process of each kind, with no more arguments.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            node_binary: None,
            dir: dir.into(),
            s3_count: 1,
            log_count: 1,
            node_count: 1,
            s3_args: Vec::new(),
            log_args: Vec::new(),
            node_args: Vec::new(),
            env: Vec::new(),
            secrets: None,
            keeps_ports: false,
        }
    }

    /// With TLS and tokens, from the folder `dir/secrets`. Other processes are administrators.
    pub fn secured(mut self) -> Result<Self> {
        self.secrets = Some(Secrets::make(self.dir.join("secrets"))?);
        self.env.extend(variables(&self.credentials()));
        Ok(self)
    }

    /// What a caller needs, to do anything at all.
    pub fn credentials(&self) -> Credentials {
        self.secrets.as_ref().map(Secrets::credentials).unwrap_or_default()
    }

    /// A process that logs to the cluster's folder. It is neither a server nor piped. A node has no
    /// disk cache unless it is given `--cache-dir`, since the default one is outside that folder.
    pub fn process(&self, name: &str, args: impl IntoIterator<Item: AsRef<str>>) -> ProcessSpec {
        let dir = self.dir.join(name).display().to_string();
        let no_disk_cache = ("TIDEMARK_CACHE_DIR".to_owned(), "none".to_owned());
        ProcessSpec {
            name: name.to_owned(),
            binary: self.binary.clone(),
            args: args.into_iter().map(|arg| arg.as_ref().replace("{dir}", &dir)).collect(),
            env: [no_disk_cache].into_iter().chain(self.env.clone()).collect(),
            log: self.dir.join(format!("{name}.log")),
            ..ProcessSpec::default()
        }
    }

    /// The node numbered `index`, reaching its storage at `storage_url`.
    pub fn node(&self, index: usize, storage_url: &str) -> ProcessSpec {
        let mut node = self.server(index, ["node", "--storage", storage_url], &self.node_args);
        node.args.extend(self.secrets.iter().flat_map(Secrets::node_args));
        ProcessSpec { binary: self.node_binary.clone().unwrap_or(node.binary), ..node }
    }

    fn server(&self, index: usize, command: [&str; 3], more: &[String]) -> ProcessSpec {
        let more = more.iter().map(|arg| arg.replace("{number}", &index.to_string()));
        let args = command.map(String::from).into_iter().chain(more);
        let name = format!("{}-{index}", command[0]);
        let port_file = self.keeps_ports.then(|| self.dir.join(format!("{name}.port")));
        ProcessSpec { server: true, port_file, ..self.process(&name, args) }
    }
}

/// A running cluster. Dropping it kills its processes.
pub struct Cluster {
    /// What it was started with.
    pub spec: ClusterSpec,
    /// The S3 stand-ins.
    pub s3: Vec<Process>,
    /// The log's shards, in order.
    pub logs: Vec<Process>,
    /// The nodes, dead ones too.
    pub nodes: Vec<Process>,
}

impl Cluster {
    /// Starts every process, and returns once all of them listen.
    pub async fn start(spec: ClusterSpec) -> Result<Self> {
        let stand_ins = |kind, count, args| {
            let specs = (0..count).map(|index| spec.server(index, [kind, "--dir", "{dir}"], args));
            try_join_all(specs.map(Process::start))
        };
        let (s3, logs) = try_join(
            stand_ins("s3", spec.s3_count, &spec.s3_args),
            stand_ins("log", spec.log_count, &spec.log_args),
        )
        .await?;
        let mut cluster = Self { spec, s3, logs, nodes: Vec::new() };
        cluster.control().create_bucket(BUCKET).await?;
        let (spec, url) = (&cluster.spec, cluster.storage_url());
        let nodes = (0..spec.node_count).map(|index| Process::start(spec.node(index, &url)));
        cluster.nodes = try_join_all(nodes).await?;
        Ok(cluster)
    }

    /// Starts one more node.
    pub async fn add_node(&mut self) -> Result<Process> {
        let node = Process::start(self.spec.node(self.nodes.len(), &self.storage_url())).await?;
        self.nodes.push(node.clone());
        Ok(node)
    }

    /// What a node's `--storage` takes: one URL for each S3 process, with commas between.
    pub fn storage_url(&self) -> String {
        let urls = self.s3.iter().map(|s3| format!("http://{}/{BUCKET}", s3.address()));
        urls.collect::<Vec<_>>().join(",")
    }

    /// The bucket, to inspect or corrupt it. Panics unless there is just one S3 process.
    pub fn storage(&self) -> Storage {
        assert_eq!(self.s3.len(), 1, "the objects are spread over several processes");
        let bucket = Cloud::open(&self.storage_url(), Env::system()).expect("the URL is ours");
        Storage::new(Env::system(), Arc::new(bucket))
    }

    /// The faults and counts of all S3 processes together.
    pub fn control(&self) -> Control {
        Control::new(self.s3.iter().map(Process::address))
    }

    /// The addresses of the log's shards, in order.
    pub fn log_addresses(&self) -> Vec<SocketAddr> {
        self.logs.iter().map(Process::address).collect()
    }

    /// The addresses of the nodes.
    pub fn node_addresses(&self) -> Vec<SocketAddr> {
        self.nodes.iter().map(Process::address).collect()
    }

    /// The URLs of the nodes' status pages, in their order. A node that restarts gets another.
    pub async fn pages(&self) -> Result<Vec<String>> {
        let addresses: Vec<_> = self.node_addresses().iter().map(ToString::to_string).collect();
        let network = Arc::new(Frames::new(self.spec.credentials()));
        let admin = AdminClient::new(Env::system(), network, addresses.clone(), REPORT_LIMIT);
        let nodes = admin.overview(&Detail::default()).await?.nodes;
        let page = |address: &String| nodes.iter().find(|node| node.address == *address);
        Ok(addresses
            .iter()
            .map(|it| page(it).map(|node| node.page.clone()).unwrap_or_default())
            .collect())
    }

    /// Every process, nodes first.
    pub fn processes(&self) -> impl Iterator<Item = &Process> {
        self.nodes.iter().chain(&self.logs).chain(&self.s3)
    }

    /// Gives the nodes `timeout` to stop while they still have their storage, and kills the rest.
    pub async fn stop(&self, timeout: Duration) {
        join_all(self.nodes.iter().map(|node| node.terminate(timeout))).await;
        join_all(self.processes().map(Process::kill)).await;
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.processes().for_each(|process| process.child().kill_blocking());
    }
}
