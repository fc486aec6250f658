//! `tidemark node`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use bytesize::ByteSize;
use humantime::parse_duration;

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster keeps everything: s3://bucket/prefix, gs://..., az://..., or
    /// http://host:port/bucket for another S3 server
    #[arg(long, env = "TIDEMARK_STORAGE", value_name = "URL")]
    storage: String,
    /// The address to serve on; port 0 picks a free one
    #[arg(long, default_value = "127.0.0.1:7400", value_name = "ADDR")]
    listen: SocketAddr,
    /// The address at which others reach this node [default: the one it listens on]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The budget for unflushed segments, indexes, filters, merges and the cache together
    #[arg(long, default_value = "1GiB", value_name = "SIZE")]
    memory: ByteSize,
    /// A folder for the disk cache [default: no disk cache]
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The most that the disk cache may hold
    #[arg(long, default_value = "10GiB", value_name = "SIZE", requires = "cache_dir")]
    cache_size: ByteSize,
    /// Flush a partition once this much is unflushed
    #[arg(long, default_value = "16MiB", value_name = "SIZE")]
    flush_size: ByteSize,
    /// Flush a partition at the latest this long after a segment
    #[arg(long, default_value = "60s", value_parser = parse_duration, value_name = "TIME")]
    flush_age: Duration,
    /// How long a silent node keeps what it holds
    #[arg(long, default_value = "4s", value_parser = parse_duration, value_name = "TIME")]
    lease: Duration,
    /// How long a dead file stays in storage
    #[arg(long, default_value = "10s", value_parser = parse_duration, value_name = "TIME")]
    delete_grace: Duration,
    /// What to keep warm as a standby
    #[arg(long, default_value = "everything", value_parser = ["none", "hot-set", "everything"])]
    standby: String,
    /// The most GETs a second for files
    #[arg(long, default_value = "1000", value_name = "N")]
    get_budget: u32,
    /// Threads that answer requests [default: a quarter of the cores]
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
}

pub fn run(_: Args) -> anyhow::Result<ExitCode> {
    todo!()
}
