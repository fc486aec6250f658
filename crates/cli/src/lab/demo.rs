//! `tidemark demo`.

use std::process::ExitCode;

use tidemark_bench::Scenario;

use super::bench::LocalArgs;
use super::progress::watch;
use super::report_files::{ReportFiles, verdict};

#[derive(clap::Args)]
pub struct Args {
    /// Seed for the input [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    #[command(flatten)]
    files: ReportFiles,
    #[command(flatten)]
    local: LocalArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.files.clear()?;
    let report = watch(&Scenario::find("demo")?, None, args.seed, &args.local.launch()?)?;
    println!("\n{}", report.brief());
    args.files.write(&report)?;
    let code = verdict(&report)?;
    println!("Every answer was right and nothing was lost. All processes and files are gone.");
    Ok(code)
}
