//! `tidemark bench-echo`.

use std::net::SocketAddr;
use std::process::ExitCode;

use anyhow::Context;

#[derive(clap::Args)]
pub struct Args {
    /// The address to serve on; port 0 picks a free one
    #[arg(long, default_value = "127.0.0.1:7700", value_name = "ADDR")]
    listen: SocketAddr,
}

pub fn run(Args { listen }: Args) -> anyhow::Result<ExitCode> {
    let listener = std::net::TcpListener::bind(listen);
    let listener = listener.with_context(|| format!("cannot listen on {listen}"))?;
    println!("listening on {}", listener.local_addr()?);
    tidemark_bench::echo(&listener)?;
    Ok(ExitCode::SUCCESS)
}
