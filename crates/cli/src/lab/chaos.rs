//! `tidemark chaos`, and the workers that it starts.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::builder::PossibleValuesParser;
use clap::value_parser;
use tidemark_chaos::{Options, Remote, Report, Workload};
use tokio::runtime::Builder;

use crate::flag_values::parse_duration;

const YEAR_S: u64 = 365 * 86_400;

#[derive(clap::Args)]
pub struct Args {
    /// For how long faults are injected; the cluster then gets time to converge
    #[arg(long, default_value = "60", value_name = "N", value_parser = value_parser!(u64).range(..=YEAR_S))]
    seconds: u64,
    /// Seed for the load and the order of the faults
    #[arg(long, default_value = "1", value_name = "N")]
    seed: u64,
    /// Also write the report to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Where to make the run's folder, which is kept only if the run fails [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// How many tasks the job has
    #[arg(long, default_value = "12", value_name = "N", value_parser = value_parser!(u32).range(1..=512))]
    tasks: u32,
    // Reaches what plain keys seldom do: a scan looked for its prefetched page 237,574 times,
    // against 10,275. Off since it replaces the plain workload. Turn it on as a second run, above
    // all after a change to ranges or prefetch. See journal/last-check.md.
    /// Give the tasks a stream job's keys and calls: entities with times, queues, and changes to what was prefetched
    #[arg(long)]
    streams: bool,
    // Reaches what small trees do not: a flush merged runs 1,468 times, against 270. Off for the
    // disk and the time that it needs. Turn it on for long runs, and after a change to compaction.
    // See journal/last-check.md.
    /// Let each task grow to 250 MB, on larger nodes. That needs about 1 GB of disk for each task
    #[arg(long, conflicts_with = "streams")]
    large: bool,
    // Reaches the members' keys and retentions. Off since it replaces the plain workload. Turn it on as
    // another run, after a change to expiry or to a store's settings. See journal/families.md.
    /// Make one store a family, whose members have different retentions
    #[arg(long, conflicts_with_all = ["streams", "large"])]
    family: bool,
    /// The most reads and writes a second, of all tasks together
    #[arg(long, default_value = "120000", value_name = "N", value_parser = value_parser!(u64).range(1..))]
    rate: u64,
    /// Only these kinds of fault [default: all before storage_link_is_slow]
    #[arg(long, value_delimiter = ',', value_name = "KIND,...", value_parser = PossibleValuesParser::new(tidemark_chaos::fault_names()))]
    faults: Vec<String>,
    /// How long each step of convergence may take
    #[arg(long, default_value = "120s", value_parser = parse_duration, value_name = "TIME")]
    timeout: Duration,
    // Puts handshakes and tokens under the faults too; what more that reaches was not measured. Off
    // since nodes have neither by default. Turn it on after a change to access or transport. See
    // journal/last-check.md.
    /// Use TLS and tokens, from workers to nodes and between nodes
    #[arg(long, conflicts_with = "nodes")]
    secure: bool,
    /// Use the cluster of these nodes instead of starting one; only the workers get faults from here
    #[arg(long, value_delimiter = ',', value_parser = tidemark_input::parse_address, value_name = "ADDR,...", requires = "log")]
    nodes: Vec<String>,
    /// The shards of that cluster's log, in order
    #[arg(long, value_delimiter = ',', value_parser = tidemark_input::parse_address, value_name = "ADDR,...", requires = "nodes")]
    log: Vec<String>,
    /// That cluster's S3 stand-ins, to look for orphaned files in the bucket `tidemark`
    #[arg(long, value_delimiter = ',', value_name = "ADDR,...", requires = "nodes")]
    s3: Vec<SocketAddr>,
    /// The job's name, which must be new to the cluster [default: chaos-SEED]
    #[arg(long, value_name = "NAME")]
    job: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let parent = std::path::absolute(args.dir.unwrap_or_else(std::env::temp_dir))?;
    let dir = parent.join(format!("tidemark-chaos-{}-{}", args.seed, std::process::id()));
    fs::create_dir_all(&parent)
        .and_then(|()| fs::create_dir(&dir))
        .with_context(|| format!("cannot make {}", dir.display()))?;
    let remote = Remote { nodes: args.nodes, logs: args.log, storage: args.s3 };
    let options = Options {
        binary: std::env::current_exe()?,
        dir: dir.clone(),
        duration: Duration::from_secs(args.seconds),
        seed: args.seed,
        job: args.job.unwrap_or_else(|| format!("chaos-{}", args.seed)),
        workload: match (args.streams, args.large) {
            (true, _) => Workload::Streams,
            (_, true) => Workload::Large,
            _ if args.family => Workload::Family,
            _ => Workload::Mixed,
        },
        tasks: args.tasks,
        operations_per_s: args.rate,
        faults: args.faults,
        timeout: args.timeout,
        secure: args.secure,
        remote: (!remote.nodes.is_empty()).then_some(remote),
    };
    let kept = format!("the processes' logs and data are kept in {}", dir.display());
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let report = runtime.block_on(tidemark_chaos::run(options)).context(kept.clone())?;
    print(&report);
    if let Some(path) = args.json {
        let json = serde_json::to_string_pretty(&report)? + "\n";
        fs::write(&path, json).with_context(|| format!("cannot write {}", path.display()))?;
    }
    if report.verdict.violations > 0 {
        eprintln!("{kept}");
        return Ok(ExitCode::FAILURE);
    }
    fs::remove_dir_all(&dir)?;
    Ok(ExitCode::SUCCESS)
}

pub fn work() -> anyhow::Result<ExitCode> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(tidemark_chaos::work()).map(|()| ExitCode::SUCCESS)
}

fn print(Report { faults, verdict, .. }: &Report) {
    let tables = [("faults", faults), ("checked", &verdict.checked), ("reached", &verdict.reached)];
    for (title, counts) in tables {
        println!("{title}");
        counts.iter().for_each(|(name, count)| println!("  {name:<44}{count:>12}"));
    }
    verdict.shown.iter().for_each(|violation| println!("\n{violation}"));
    println!(
        "\n{} operations checked, {} too old to check, {} faults, {} violations",
        verdict.operations,
        verdict.too_old_to_check,
        faults.values().sum::<u64>(),
        verdict.violations
    );
}
