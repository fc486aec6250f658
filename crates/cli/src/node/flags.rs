//! A node's flags, and the configuration that they stand for.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use tidemark_input::{parse_address, parse_zone};
use tidemark_node::Config;
use tidemark_rpc::Limits;
use tidemark_tree::Warmth;

use super::auth_flags::AuthArgs;
use super::cores;
use super::memory::NodeMemory;
use crate::constants::{FLUSHES_PER_HOT_SET, MAX_LEASE, MAX_THREADS_OF_FEW_CORES, MIN_MEMORY};
use crate::flag_values::{parse_duration, parse_lease};

const DEFAULT_PORT: u16 = 7400;
const DEFAULT_HTTP_PORT: u16 = 7480;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's object storage: s3://bucket/prefix, gs://..., az://..., or
    /// http://host:port/bucket for another S3 server. With several URLs, separated by commas,
    /// objects are striped over them; that list is fixed for the cluster's life
    #[arg(long, value_name = "URL")]
    pub(super) storage: String,
    /// The address to serve on; port 0 picks a free one
    #[arg(long, default_value = "127.0.0.1:7400", value_name = "ADDR")]
    pub(super) listen: SocketAddr,
    /// The address at which others reach this node [default: the one it listens on]
    #[arg(long, value_parser = parse_address, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The node's availability zone. Each standby is placed in another zone than its primary
    #[arg(long, value_parser = parse_zone, value_name = "NAME")]
    zone: Option<String>,
    /// The address of the status page, /metrics, /live and /ready [default: the IP of --listen, with
    /// port 7480 if that has 7400, or else any free one]
    #[arg(long, value_name = "ADDR")]
    http: Option<SocketAddr>,
    /// The most memory that the process has resident, with everything in it. Near that, caches
    /// shrink, then background work waits, then writers are held back
    #[arg(long, default_value = "1GiB", value_name = "SIZE")]
    pub(super) memory: ByteSize,
    /// For tests, whose state is tiny: holds the trees to less than --memory leaves for them
    #[arg(long, hide = true, value_name = "SIZE")]
    tree_memory: Option<ByteSize>,
    /// For tests, whose files are tiny: a larger one is an object of its own, and no piece of a bundle
    #[arg(long, hide = true, value_name = "SIZE")]
    piece_size: Option<ByteSize>,
    /// A folder for the disk cache, which keeps it for the next start, or `none` to run without one
    /// [default: tidemark/port-PORT in $XDG_CACHE_HOME or ~/.cache, with the port of --listen,
    /// emptied when the node stops]
    #[arg(long, value_name = "DIR")]
    pub(super) cache_dir: Option<PathBuf>,
    /// The most that the disk cache may hold. In the default folder it also leaves a tenth of the
    /// disk free, up to 10GiB
    #[arg(long, default_value = "10GiB", value_name = "SIZE")]
    pub(super) cache_size: ByteSize,
    /// Flush a partition once this much is unflushed
    #[arg(long, default_value = "16MiB", value_name = "SIZE")]
    flush_size: ByteSize,
    /// The largest SST. A small --memory lowers it
    #[arg(long, default_value = "32MiB", value_name = "SIZE")]
    pub(super) file_size: ByteSize,
    /// Flush a partition at the latest this long after a segment
    #[arg(long, default_value = "60s", value_parser = parse_duration, value_name = "TIME")]
    flush_age: Duration,
    /// Lease duration: how long after a node fails its partitions are taken over. At most 5m
    #[arg(long, default_value = "4s", value_parser = parse_lease, value_name = "TIME")]
    lease: Duration,
    /// Upgrade a bucket of an earlier format to this one, for good, once all its old nodes have stopped
    #[arg(long, value_parser = ["4"], value_name = "FORMAT")]
    upgrade_to_format: Option<String>,
    /// How long a drain waits while other nodes get no warmer, before it hands the rest over cold
    #[arg(long, default_value = "45s", value_parser = parse_duration, value_name = "TIME")]
    drain_timeout: Duration,
    /// For how long its slots are kept for it to come back with its --cache-dir. After SIGTERM they
    /// have no standby meanwhile. With 0s, stopping it is a full drain
    #[arg(long, default_value = "10m", value_parser = parse_duration, value_name = "TIME")]
    pub(super) restart_timeout: Duration,
    /// How many slots tasks are hashed into: 16 or more for each node that the cluster may ever
    /// have. Only the node that creates the cluster decides
    #[arg(long, default_value = "5040", value_parser = clap::value_parser!(u32).range(1..=32_768), value_name = "N")]
    slots: u32,
    /// How long an obsolete SST stays in storage before it is deleted
    #[arg(long, default_value = "10s", value_parser = parse_duration, value_name = "TIME")]
    delete_grace: Duration,
    /// What to keep warm as a standby
    #[arg(long, default_value = "everything", value_name = "WHAT")]
    standby: Standby,
    /// Rate limit on GETs to object storage, per second, for SSTs and manifests. Jobs share it
    /// fairly
    #[arg(long, default_value = "1000", value_parser = clap::value_parser!(u32).range(1..), value_name = "N")]
    storage_get_rate: u32,
    /// The most to download in a second to fill the disk cache [default: all that the link carries]
    #[arg(long, value_name = "SIZE")]
    fill_rate: Option<ByteSize>,
    /// The most threads that answer requests [default: three quarters of the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Connection limit. At the limit, the token with the most connections loses its oldest
    #[arg(long, default_value = "4096", value_name = "N")]
    max_connections: NonZeroUsize,
    #[command(flatten)]
    pub(super) auth: AuthArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Standby {
    /// Only manifests
    None,
    /// Indexes, filters and the hot set
    HotSet,
    /// Also every SST, as far as the disk cache has room
    Everything,
}

impl Args {
    pub(super) fn check(&self) -> anyhow::Result<()> {
        ensure!(
            self.fill_rate.is_none_or(|rate| rate >= ByteSize::mb(1)),
            "--fill-rate must be at least 1MB, which is a megabyte a second"
        );
        ensure!(
            self.memory >= MIN_MEMORY,
            "--memory must be at least 128MiB, since it bounds the whole process, the program included"
        );
        ensure!(self.memory <= ByteSize::tib(64), "--memory must be at most 64TiB");
        ensure!(self.file_size >= ByteSize::kib(4), "--file-size must be at least 4KiB");
        ensure!(self.flush_size.as_u64() > 0, "--flush-size must be above zero");
        ensure!(
            self.lease <= MAX_LEASE,
            "--lease must be at most 5m, since a node that dies keeps its partitions for that long"
        );
        super::disk_cache::check_folder(self.cache_dir.as_deref())?;
        ensure!(
            self.advertise.is_some() || !self.listen.ip().is_unspecified(),
            "nobody can connect to {}: give --advertise too",
            self.listen
        );
        self.auth.check_exposure(self.listen)?;
        self.auth.check_exposure(self.http())?;
        self.advertise.as_ref().map_or(Ok(()), |address| self.auth.check_advertised(address))
    }

    pub(super) fn http(&self) -> SocketAddr {
        let port = if self.listen.port() == DEFAULT_PORT { DEFAULT_HTTP_PORT } else { 0 };
        self.http.unwrap_or(SocketAddr::new(self.listen.ip(), port))
    }

    /// Where a browser finds the page that is served on `bound`.
    pub(super) fn page(&self, bound: SocketAddr, has_tls: bool) -> String {
        let is_beside = bound.ip().is_unspecified() || bound.ip() == self.listen.ip();
        let advertised = self.advertise.as_deref().and_then(|it| it.rsplit_once(':'));
        let address = match advertised.filter(|_| is_beside) {
            Some((host, _)) => format!("{host}:{}", bound.port()),
            None if is_beside => SocketAddr::new(self.listen.ip(), bound.port()).to_string(),
            None => bound.to_string(),
        };
        format!("http{}://{address}/", if has_tls { "s" } else { "" })
    }

    pub(super) fn limits(&self, memory: &NodeMemory) -> Limits {
        let threads = self.threads.map_or(cores() - cores() / 4, NonZeroUsize::get);
        Limits {
            connections: self.max_connections.get(),
            memory_bytes: memory.request_bytes,
            ledger: memory.ledger.clone(),
            threads: NonZeroUsize::new(threads.min(cores().max(MAX_THREADS_OF_FEW_CORES))),
        }
    }

    pub(super) fn config(&self, listening: SocketAddr, memory: &NodeMemory) -> Config {
        let mut config =
            Config::new(self.advertise.clone().unwrap_or_else(|| listening.to_string()));
        config.flush_bytes = self.flush_size.as_u64();
        config.tree.file_bytes = self.file_size.as_u64().min(u32::MAX.into()) as usize;
        config.flush_age = self.flush_age;
        config.cluster.zone = self.zone.clone().unwrap_or_default();
        config.cluster.lease = self.lease;
        config.cluster.drain_timeout = self.drain_timeout;
        config.cluster.slots = self.slots;
        config.cluster.may_upgrade = self.upgrade_to_format.is_some();
        config.memory_bytes = self.memory.as_u64();
        config.tree.memory_bytes =
            self.tree_memory.unwrap_or(self.memory).min(self.memory).as_u64();
        config.max_replicas = memory.max_replicas;
        config.tree.file_list_bytes = memory.file_list_bytes;
        config.tree.ledger = memory.ledger.clone();
        config.tree.piece_bytes =
            self.piece_size.map_or(config.tree.piece_bytes, |size| size.as_u64() as usize);
        config.tree.delete_grace = self.delete_grace;
        config.tree.gets_per_s = self.storage_get_rate;
        config.tree.fill_bytes_per_s = self.fill_rate.map(|rate| rate.as_u64());
        config.tree.hot_set_age = self.flush_age.saturating_mul(FLUSHES_PER_HOT_SET);
        config.tree.warmth = match self.standby {
            Standby::None => Warmth::None,
            Standby::HotSet => Warmth::HotSet,
            Standby::Everything => Warmth::Everything,
        };
        config
    }
}
