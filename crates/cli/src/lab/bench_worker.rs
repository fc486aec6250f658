//! `tidemark bench-worker`.

use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// Where `tidemark bench --listen` waits
    #[arg(value_name = "HOST:PORT")]
    coordinator: String,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(tidemark_bench::work(&args.coordinator))?;
    Ok(ExitCode::SUCCESS)
}
