//! `tidemark bench-checker`.

use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// Where `tidemark bench --listen --checkers` waits
    #[arg(value_name = "HOST:PORT")]
    coordinator: String,
    /// Which of the log's processes to follow, counting from 0
    #[arg(value_name = "N")]
    shard: u32,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    tidemark_bench::check(&args.coordinator, args.shard).await?;
    Ok(ExitCode::SUCCESS)
}
