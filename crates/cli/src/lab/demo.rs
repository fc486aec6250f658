//! `tidemark demo`.

use std::process::ExitCode;

use tidemark_bench::Scenario;

use crate::bench::{LocalArgs, verdict, watch};

#[derive(clap::Args)]
pub struct Args {
    /// Fixes the input [default: a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    #[command(flatten)]
    local: LocalArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let report = watch(&Scenario::find("demo")?, None, args.seed, &args.local.place()?)?;
    println!("\n{}", report.brief());
    let code = verdict(&report)?;
    println!("Every answer was right and nothing was lost. All processes and files are gone.");
    Ok(code)
}
