//! `tidemark log`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use tidemark_log::{Config, Server};

use crate::exit_code::Exit;
use crate::flag_values::parse_duration;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the log
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The address to serve on; port 0 picks a free one
    #[arg(long, default_value = "127.0.0.1:7500", value_name = "ADDR")]
    listen: SocketAddr,
    /// Abort a transaction that stays open for this long, and fence its owner
    #[arg(long, default_value = "60s", value_parser = parse_duration, value_name = "TIME")]
    transaction_timeout: Duration,
    /// Start a new file once the last one is this large. Trimming frees whole files
    #[arg(long, default_value = "64MiB", value_name = "SIZE")]
    file_size: ByteSize,
}

/// One thread writes the journal, and these two keep it fed.
#[tokio::main(worker_threads = 2)]
pub async fn run(
    Args { dir, listen, transaction_timeout, file_size }: Args,
) -> anyhow::Result<ExitCode> {
    if file_size < ByteSize::kib(64) {
        return Err(Exit::Usage.because("--file-size must be at least 64KiB"));
    }
    let config = Config { dir: dir.clone(), transaction_timeout, file_bytes: file_size.as_u64() };
    let server = Server::start(config, listen).await;
    let server = server.with_context(|| format!("cannot serve {} on {listen}", dir.display()))?;
    println!("listening on {}", server.address());
    server.run().await.with_context(|| format!("cannot write to {}", dir.display()))?;
    Ok(ExitCode::SUCCESS)
}
