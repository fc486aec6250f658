//! `tidemark node`.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use humantime::parse_duration;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidemark_disk::{DiskCache, OpenError};
use tidemark_env::Env;
use tidemark_monitor::Port;
use tidemark_node::{Config, Node};
use tidemark_rpc::{Grpc, Limits, Server};
use tidemark_storage::{Bucket, Cloud, ProbeError, Storage, Striped};
use tidemark_tree::{FileCache, Warmth};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

use crate::access::{GateArgs, call_self};
use crate::signals::Signals;

/// A node that starts during an outage waits this long for storage before it gives up.
const STORAGE_PATIENCE: Duration = Duration::from_secs(120);
/// So that saving hot sets adds little to the PUTs of flushes and merges.
const FLUSHES_PER_HOT_SET: u32 = 6;
const USUAL_PORT: u16 = 7400;
const USUAL_HTTP_PORT: u16 = 7480;
const DISK_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster keeps everything: s3://bucket/prefix, gs://..., az://..., or
    /// http://host:port/bucket for another S3 server. Objects spread over several URLs with commas
    /// between; that list is fixed for the cluster's life
    #[arg(long, value_name = "URL")]
    storage: String,
    /// The address to serve on; port 0 picks a free one
    #[arg(long, default_value = "127.0.0.1:7400", value_name = "ADDR")]
    listen: SocketAddr,
    /// The address at which others reach this node [default: the one it listens on]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The address of the status page, /metrics, /live and /ready [default: the IP of --listen, with
    /// port 7480 if that has 7400, or else any free one]
    #[arg(long, value_name = "ADDR")]
    http: Option<SocketAddr>,
    /// The budget for unflushed segments, indexes, filters, merges and caches. The program and its
    /// allocator take more on top
    #[arg(long, default_value = "1GiB", value_name = "SIZE")]
    memory: ByteSize,
    /// The resident size at which caches give way, by up to a third of --memory. Set it below a
    /// container's limit [default: twice --memory, and at least 256MiB above it]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// A folder for the disk cache [default: no disk cache]
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The most that the disk cache may hold
    #[arg(long, default_value = "10GiB", value_name = "SIZE", requires = "cache_dir")]
    cache_size: ByteSize,
    /// Flush a partition once this much is unflushed
    #[arg(long, default_value = "16MiB", value_name = "SIZE")]
    flush_size: ByteSize,
    /// The largest file in storage. A small --memory lowers it
    #[arg(long, default_value = "32MiB", value_name = "SIZE")]
    file_size: ByteSize,
    /// Flush a partition at the latest this long after a segment
    #[arg(long, default_value = "60s", value_parser = parse_duration, value_name = "TIME")]
    flush_age: Duration,
    /// How long a silent node keeps what it holds
    #[arg(long, default_value = "4s", value_parser = parse_duration, value_name = "TIME")]
    lease: Duration,
    /// How many slots tasks are hashed into: 16 or more for each node that the cluster may ever
    /// have. Only the node that creates the cluster decides
    #[arg(long, default_value = "5040", value_parser = clap::value_parser!(u32).range(1..=32_768), value_name = "N")]
    slots: u32,
    /// How long a dead file stays in storage
    #[arg(long, default_value = "10s", value_parser = parse_duration, value_name = "TIME")]
    delete_grace: Duration,
    /// What to keep warm as a standby
    #[arg(long, default_value = "everything", value_name = "WHAT")]
    standby: Standby,
    /// The most GETs a second for files and manifests, shared fairly among jobs
    #[arg(long, default_value = "1000", value_parser = clap::value_parser!(u32).range(1..), value_name = "N")]
    get_budget: u32,
    /// The most threads that answer requests [default: three quarters of the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The most connections. When there are so many, the token that has most gives way
    #[arg(long, default_value = "4096", value_name = "N")]
    max_connections: NonZeroUsize,
    /// The most that callers can make the node hold in buffers and waiting requests. The caches
    /// make room for it as far as they can
    #[arg(long, default_value = "1GiB", value_name = "SIZE")]
    caller_memory: ByteSize,
    #[command(flatten)]
    gate: GateArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Standby {
    /// Only manifests
    None,
    /// Indexes, filters and the hot set
    HotSet,
    /// Also every file, as far as the disk cache has room
    Everything,
}

impl Args {
    fn check(&self) -> anyhow::Result<()> {
        ensure!(self.memory >= ByteSize::mib(1), "--memory must be at least 1MiB");
        ensure!(self.memory_limit() >= self.memory, "--memory-limit must be at least --memory");
        ensure!(self.file_size >= ByteSize::kib(4), "--file-size must be at least 4KiB");
        ensure!(self.flush_size.as_u64() > 0, "--flush-size must be above zero");
        ensure!(self.lease >= Duration::from_millis(100), "--lease must be at least 100ms");
        ensure!(
            self.advertise.is_some() || !self.listen.ip().is_unspecified(),
            "nobody can connect to {}: give --advertise too",
            self.listen
        );
        ensure!(
            self.caller_memory >= ByteSize::mib(128),
            "--caller-memory must be at least 128MiB"
        );
        self.gate.check_exposure(self.listen).and(self.gate.check_exposure(self.http()))
    }

    fn http(&self) -> SocketAddr {
        let port = if self.listen.port() == USUAL_PORT { USUAL_HTTP_PORT } else { 0 };
        self.http.unwrap_or(SocketAddr::new(self.listen.ip(), port))
    }

    /// Where a browser finds the page that is served on `bound`.
    fn page(&self, bound: SocketAddr, has_tls: bool) -> String {
        let is_beside = bound.ip().is_unspecified() || bound.ip() == self.listen.ip();
        let advertised = self.advertise.as_deref().and_then(|it| it.rsplit_once(':'));
        let address = match advertised.filter(|_| is_beside) {
            Some((host, _)) => format!("{host}:{}", bound.port()),
            None if is_beside => SocketAddr::new(self.listen.ip(), bound.port()).to_string(),
            None => bound.to_string(),
        };
        format!("http{}://{address}/", if has_tls { "s" } else { "" })
    }

    fn memory_limit(&self) -> ByteSize {
        self.memory_limit.unwrap_or_else(|| crate::resident::default_limit(self.memory))
    }

    fn limits(&self) -> Limits {
        Limits {
            connections: self.max_connections.get(),
            memory_bytes: self.caller_memory.as_u64(),
            threads: self.threads.or(NonZeroUsize::new(cores() - cores() / 4)),
        }
    }

    fn config(&self, listening: SocketAddr) -> Config {
        let mut config =
            Config::new(self.advertise.clone().unwrap_or_else(|| listening.to_string()));
        config.flush_bytes = self.flush_size.as_u64();
        config.tree.file_bytes = self.file_size.as_u64().min(u32::MAX.into()) as usize;
        config.flush_age = self.flush_age;
        config.cluster.lease = self.lease;
        config.cluster.slots = self.slots;
        config.disk_bytes = self.cache_dir.as_ref().map(|_| self.cache_size.as_u64());
        config.tree.memory_bytes = self.memory.as_u64();
        config.tree.delete_grace = self.delete_grace;
        config.tree.gets_per_s = self.get_budget;
        config.tree.hot_set_age = self.flush_age.saturating_mul(FLUSHES_PER_HOT_SET);
        config.tree.warmth = match self.standby {
            Standby::None => Warmth::None,
            Standby::HotSet => Warmth::HotSet,
            Standby::Everything => Warmth::Everything,
        };
        config
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.check()?;
    // For connections, and for the disk cache: the more files it keeps open, the fewer reads open one.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    // Large reads are spread over these, so one busy task's latency depends on their number.
    let upkeep = threads("upkeep", cores().div_ceil(2))?;
    // Copying whole files would otherwise hold up reads.
    let storage = threads("storage", cores().div_ceil(8))?;
    let result = upkeep.block_on(serve(args, storage.block_on(async { Env::system() })));
    upkeep.shutdown_background();
    storage.shutdown_background();
    result.map(|()| ExitCode::SUCCESS)
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn threads(name: &str, count: usize) -> std::io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(count).thread_name(name).enable_all().build()
}

/// A disk that fails is only a cache lost, so the node runs without it.
async fn open_disk_cache(args: &Args) -> anyhow::Result<Option<Arc<dyn FileCache>>> {
    let Some(path) = &args.cache_dir else { return Ok(None) };
    let (folder, size_bytes) = (path.clone(), args.cache_size.as_u64());
    let opening = tokio::task::spawn_blocking(move || DiskCache::open(&folder, size_bytes));
    let opened = match tokio::time::timeout(DISK_PATIENCE, opening).await {
        Ok(opened) => opened?,
        Err(elapsed) => Err(OpenError::Io(elapsed.into())),
    };
    match opened {
        Ok(cache) => Ok(Some(Arc::new(cache))),
        Err(error @ OpenError::InUse) => {
            bail!("cannot use --cache-dir {}: {error}", path.display())
        }
        Err(OpenError::Io(error)) => {
            tracing::error!("running without a disk cache: {}: {error}", path.display());
            Ok(None)
        }
    }
}

async fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

async fn start(
    args: &Args,
    config: Config,
    network: Arc<Grpc>,
    storage_env: Env,
) -> anyhow::Result<Node> {
    let env = Env::system();
    let mut buckets = Vec::<Arc<dyn Bucket>>::new();
    for url in args.storage.split(',') {
        buckets.push(Arc::new(Cloud::open(url, storage_env.clone())?));
    }
    let disk = open_disk_cache(args).await?;
    let attempt = async || {
        let bucket = Arc::new(Striped::join(&env, buckets.clone()).await?);
        let storage = Storage::new(env.clone(), bucket);
        Node::start(env.clone(), storage, disk.clone(), network.clone(), config.clone()).await
    };
    let give_up = env.now() + STORAGE_PATIENCE;
    loop {
        match attempt().await {
            Err(ProbeError::Storage(error)) if env.now() < give_up => {
                tracing::warn!("waiting for storage: {error}")
            }
            started => return Ok(started?),
        }
        env.sleep(Duration::from_secs(1)).await;
    }
}

async fn serve(args: Args, storage_env: Env) -> anyhow::Result<()> {
    // First of all: a container's first process gets no signal that it has not asked for.
    let (env, mut signals) = (Env::system(), Signals::new()?);
    let (gate, credentials) = args.gate.load()?;
    let _refresh = env.spawn(gate.clone().keep_fresh(env.clone()));
    let server = Server::new(env.clone(), gate.clone(), args.limits());
    let network = Arc::new(Grpc::new(credentials));
    let (listener, http) = (bind(args.listen).await?, bind(args.http()).await?);
    let (listening, page) = (listener.local_addr()?, args.page(http.local_addr()?, gate.has_tls()));
    let port = Port::new(env.clone(), network.clone());
    let _showing = env.spawn(port.clone().serve(gate.clone(), http));
    tracing::info!(%listening, page, version = env!("CARGO_PKG_VERSION"), "starting");

    let config = Config { page, ..args.config(listening) };
    let check = call_self(env.clone(), network.clone(), config.cluster.address.clone());
    let node = tokio::select! {
        biased;
        () = signals.next() => return Ok(()),
        node = start(&args, config, network, storage_env) => Arc::new(node?),
    };
    let _serving = env.spawn(server.clone().serve(node.clone(), listener));
    node.add_metrics(move || server.metrics());
    port.attach(node.clone());
    let _checking = gate.has_tls().then(|| env.spawn(check));
    let announce = async {
        node.joined().await;
        println!("listening on {listening}");
        std::future::pending().await
    };
    // A second signal stops the node at once, which is safe, but makes its tasks wait out the lease.
    let obey = async {
        signals.next().await;
        node.drain();
        signals.next().await;
    };
    tokio::select! {
        biased;
        () = announce => {}
        () = node.drained() => {}
        () = obey => {}
        never = crate::resident::keep_within(args.memory, args.memory_limit(), &env, &node) => match never {},
    }
    Ok(())
}
