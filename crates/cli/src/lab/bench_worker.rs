//! `tidemark bench-worker`.

use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// Where `tidemark bench --listen` waits
    #[arg(value_name = "HOST:PORT")]
    coordinator: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    tidemark_bench::work(&args.coordinator).await?;
    Ok(ExitCode::SUCCESS)
}
