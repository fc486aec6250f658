//! `tidemark bench shapes`, and its workers.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::value_parser;
use tidemark_bench::Shapes;
use tidemark_shapes::{Workload, draw};

use super::bench::LocalArgs;
use super::progress::narrated;
use super::report_files::write;

#[derive(clap::Args)]
pub struct Args {
    /// How many random workloads to run
    #[arg(long, default_value = "10", value_name = "N", value_parser = value_parser!(u32).range(1..))]
    draws: u32,
    /// Fixes the draws [default: a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Run only the draws with these numbers, from 0
    #[arg(long, value_delimiter = ',', value_name = "N,...", conflicts_with = "draws")]
    only: Vec<u32>,
    /// Run these in place of draws: built-in workloads (latest-rows and others), or TOML files
    #[arg(long, value_delimiter = ',', value_name = "FILE,...")]
    #[arg(conflicts_with_all = ["draws", "only", "seed"])]
    workload: Vec<String>,
    // Tests the row cache as a node's only cache: 25 of 32 draws were steady. Off since nodes have
    // a disk cache by default. Turn it on after a change to the row cache or its prefill. See
    // journal/cold-takeover.md.
    /// Give the nodes no disk cache, and keep the working set within their memory
    #[arg(long)]
    no_disk: bool,
    /// Make each node's disk cache this share of the state's size, such as 0.25
    #[arg(long, value_name = "SHARE", conflicts_with = "no_disk")]
    disk_share: Option<f64>,
    /// Run embedded RocksDB too, and both at half of its highest rate
    #[arg(long, value_name = "PEER", value_parser = ["rocksdb"], conflicts_with = "cache_on_tmpfs")]
    against: Option<String>,
    /// Offer every workload this many records a second
    #[arg(long, value_name = "N")]
    rate: Option<f64>,
    /// Offer each workload this many times its own records_per_s [default without a peer: 1]
    #[arg(long, value_name = "X", conflicts_with = "rate")]
    load: Option<f64>,
    /// Multiplies state, memory and each workload's own rate. At 1 a draw has about 1 GiB of state
    #[arg(long, default_value = "1", value_name = "X")]
    scale: f64,
    /// Measure for this long, rounded up to whole commit intervals
    #[arg(long, default_value = "20", value_name = "N", value_parser = value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Warm up for this many seconds
    #[arg(long, default_value = "5", value_name = "N", value_parser = value_parser!(u64).range(..=3600))]
    warm_up: u64,
    /// Run this many workloads at once
    #[arg(long, default_value = "1", value_name = "N")]
    parallel: usize,
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    // Gives a draw as a file, to change and pass to --workload. Off since it runs nothing, so there
    // is no gain to measure. See journal/shapes.md.
    /// Run nothing, but print the workloads' files
    #[arg(long)]
    print: bool,
    #[command(flatten, next_help_heading = "On this machine")]
    local: LocalArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let seed = args.seed.unwrap_or_else(|| fastrand::u32(..).into());
    let workloads: Vec<_> = if args.workload.is_empty() {
        eprintln!("Seed {seed}.");
        let numbers = if args.only.is_empty() { (0..args.draws).collect() } else { args.only };
        numbers.into_iter().map(|number| draw(seed, number, args.no_disk)).collect()
    } else {
        args.workload.iter().map(|name| Workload::find(name)).collect::<Result<_>>()?
    };
    if args.print {
        workloads.iter().for_each(|it| println!("# {}.toml\n{}", it.name, it.to_toml()));
        return Ok(ExitCode::SUCCESS);
    }
    let shapes = Shapes {
        local: args.local.local()?,
        no_disk: args.no_disk,
        disk_share: args.disk_share,
        against_rocksdb: args.against.is_some(),
        scale: args.scale,
        rate: args.rate,
        load: args.load,
        warm_up: Duration::from_secs(args.warm_up),
        duration: Duration::from_secs(args.seconds),
        parallel: args.parallel,
    };
    // A bad path should not show only after minutes.
    args.json.iter().try_for_each(|path| write(path, ""))?;
    let report = narrated(2, async |on_progress| shapes.run(workloads, seed, on_progress).await)?;
    print!("\n{report}");
    args.json.iter().try_for_each(|path| write(path, &report.json()))?;
    ensure!(report.is_correct(), "there was a wrong answer");
    Ok(ExitCode::SUCCESS)
}

#[tokio::main(flavor = "current_thread")]
pub async fn work() -> Result<ExitCode> {
    tidemark_bench::work_on_shapes().await?;
    Ok(ExitCode::SUCCESS)
}
