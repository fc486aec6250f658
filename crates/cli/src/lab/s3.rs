//! `tidemark s3`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use bytesize::ByteSize;
use tidemark_s3::{Faults, Latency, Server};

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the buckets
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The address to serve on; port 0 picks a free one
    #[arg(long, default_value = "127.0.0.1:7470", value_name = "ADDR")]
    listen: SocketAddr,
    /// How long each request takes, as in 20ms..200ms [default: no delay]
    #[arg(long, value_name = "MIN..MAX")]
    latency: Option<Latency>,
    /// How many bytes of one request travel in a second, as in 100MB [default: no limit]
    #[arg(long, value_name = "SIZE")]
    bandwidth: Option<ByteSize>,
    /// Other faults to start with, as in '{"error_rate": 0.1}'. GET /_control/faults shows them
    /// all, and PUT replaces them
    #[arg(long, value_name = "JSON")]
    faults: Option<Faults>,
}

#[tokio::main(worker_threads = 4)]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut faults = args.faults.unwrap_or_default();
    faults.latency = args.latency.unwrap_or(faults.latency);
    faults.bytes_per_s = args.bandwidth.map(|size| size.as_u64()).or(faults.bytes_per_s);
    let server = Server::bind(&args.dir, args.listen, faults)?;
    println!("listening on {}", server.address());
    match server.run().await {}
}
