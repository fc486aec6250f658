//! `tidemark bench`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::value_parser;
use tidemark_bench::{Baseline, Existing, Launch, Local, PeerComparison, Scenario};
use tidemark_peers::Peer;

use super::bench_random_shapes;
use super::progress::watch;
use super::report_files::{ReportFiles, verdict};

/// No time in a scenario may be longer.
const DAY_S: u64 = 86_400;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(disable_help_subcommand = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// A built-in scenario (peak, failover and others), or the path of a TOML file
    #[arg(required = true)]
    scenario: Option<String>,
    /// Multiplies tasks, workers, nodes, data, memory and rate together
    #[arg(long, default_value = "1", value_name = "X")]
    scale: f64,
    /// Seed for the input [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Spread the same state and rate over this many tasks instead
    #[arg(long, value_name = "N")]
    tasks: Option<u32>,
    /// Spread the same memory and disk cache over this many nodes instead
    #[arg(long, value_name = "N")]
    node_count: Option<u32>,
    /// Measure for this long instead; events keep their parts of the run
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=DAY_S))]
    seconds: Option<u64>,
    /// Warm up for this many seconds instead
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(..=DAY_S))]
    warm_up: Option<u64>,
    /// Offer this many payments a second instead, on the same state
    #[arg(long, value_name = "N")]
    rate: Option<u64>,
    /// Keep `profile` and `history` as stores of their own, and not as one family
    #[arg(long)]
    no_family: bool,
    /// Limit the link to storage, which all nodes share, to this much a second each way
    #[arg(long, value_name = "SIZE")]
    link: Option<ByteSize>,
    /// Report ratios to the earlier run that wrote this JSON report
    #[arg(long, value_name = "FILE")]
    baseline: Option<PathBuf>,
    #[command(flatten)]
    files: ReportFiles,
    /// Run nothing, but print the scenario's arguments for a node with its disk cache here
    #[arg(long, value_name = "DIR")]
    print_node_args: Option<PathBuf>,
    #[command(flatten, next_help_heading = "On this machine")]
    local: LocalArgs,
    #[command(flatten, next_help_heading = "Against an embedded engine")]
    comparison: PeerArgs,
    #[command(flatten, next_help_heading = "On a cluster that is running already")]
    existing: ExistingArgs,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run random workloads, or your own, check every answer and list the worst
    Shapes(bench_random_shapes::Args),
}

#[derive(clap::Args)]
pub struct LocalArgs {
    /// A folder on a real disk, for the disk caches [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    // A node then spent 38 µs on a payment, where it spent about 90 with a disk. Off since that
    // flatters the store. Turn it on at scales where one disk cannot stand in for a cluster's. See
    // journal/serving-threads.md.
    /// Keep the disk caches in memory; the report says so
    #[arg(long)]
    cache_on_tmpfs: bool,
    // Measures a cluster as production runs it: about 6% fewer payments for each core. Off since
    // the other recorded runs, and the embedded engines, have no TLS. Turn it on to size a real
    // cluster. See journal/access.md.
    /// Use TLS and tokens, from workers to nodes and between nodes
    #[arg(long)]
    secure: bool,
    /// Run the nodes from this build of tidemark [default: this one]
    #[arg(long, value_name = "FILE")]
    node_binary: Option<PathBuf>,
    /// Copy the processes' logs here at the end
    #[arg(long, value_name = "DIR")]
    keep_logs: Option<PathBuf>,
}

#[derive(clap::Args)]
struct PeerArgs {
    /// Run rocksdb or slatedb too, in turn, at the highest rate that both sides sustain
    #[arg(long, value_name = "PEER", conflicts_with_all = ["cache_on_tmpfs", "listen"])]
    against: Option<Peer>,
    /// How many times each side runs
    #[arg(long, default_value = "3", value_name = "N", requires = "against")]
    rounds: u32,
    /// Try other settings for the peer, in the form of those in lab/peers/settings
    #[arg(long, value_name = "FILE", requires = "against")]
    peer_settings: Option<PathBuf>,
    /// Give this share of the peer's memory to a row cache in the job
    #[arg(long, value_name = "SHARE", requires = "against")]
    peer_row_cache: Option<f64>,
}

#[derive(clap::Args)]
#[group(conflicts_with = "LocalArgs", requires_all = ["listen", "nodes", "logs"])]
struct ExistingArgs {
    /// Wait here for the workers, each started as `tidemark bench-worker ADDR`
    #[arg(long, value_name = "ADDR")]
    listen: Option<SocketAddr>,
    /// All nodes
    #[arg(long, value_delimiter = ',', value_parser = tidemark_input::parse_address, value_name = "ADDR,...")]
    nodes: Vec<String>,
    /// The log's processes, in order
    #[arg(long, value_delimiter = ',', value_parser = tidemark_input::parse_address, value_name = "ADDR,...")]
    logs: Vec<String>,
    /// The S3 stand-ins, to slow them down and count their requests
    #[arg(long, value_delimiter = ',', value_name = "ADDR,...")]
    s3: Vec<SocketAddr>,
    /// The control: a `tidemark bench-echo` on each node's machine
    #[arg(long, value_delimiter = ',', value_parser = tidemark_input::parse_address, value_name = "ADDR,...")]
    echoes: Vec<String>,
    // Spreads the checking over the log's machines; by how much that relieves this one was not
    // measured. Off since those processes must be started by hand. Turn it on for a run on separate
    // machines. See journal/benchmark-checks.md.
    /// Leave all checks to one `tidemark bench-checker` for each of --logs
    #[arg(long)]
    checkers: bool,
    /// Go on with the job that an earlier run with this --seed has left, if any, and leave it for the next
    #[arg(long, requires = "seed")]
    keep_job: bool,
    /// Leave the check of every row to a later run
    #[arg(long, requires = "keep_job")]
    no_scan: bool,
    /// Start each task where an earlier run has left its preload, with less than its whole state
    #[arg(long, requires = "keep_job")]
    no_preload: bool,
}

impl LocalArgs {
    pub fn launch(self) -> Result<Launch> {
        self.local().map(Launch::Local)
    }

    pub fn local(self) -> Result<Local> {
        let binary = std::env::current_exe().context("cannot find this program")?;
        Ok(Local {
            node_binary: self.node_binary.unwrap_or_else(|| binary.clone()),
            binary,
            dir: self.dir.unwrap_or_else(std::env::temp_dir),
            cache_on_tmpfs: self.cache_on_tmpfs,
            secure: self.secure,
            keep_logs: self.keep_logs,
        })
    }
}

impl PeerArgs {
    fn comparison(self) -> Result<Option<PeerComparison>> {
        let Some(peer) = self.against else { return Ok(None) };
        let settings = peer_settings(self.peer_settings, peer.settings())?;
        Ok(Some(PeerComparison {
            peer,
            settings,
            row_cache_share: self.peer_row_cache,
            rounds: self.rounds,
        }))
    }
}

pub fn peer_settings(file: Option<PathBuf>, default: &str) -> Result<String> {
    let Some(file) = file else { return Ok(default.into()) };
    std::fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))
}

fn read_baseline(file: &Path) -> Result<Baseline> {
    let read = || Baseline::parse(&std::fs::read_to_string(file)?);
    read().with_context(|| format!("cannot use {} as the baseline", file.display()))
}

pub fn run(args: Args) -> Result<ExitCode> {
    if let Some(Command::Shapes(args)) = args.command {
        return bench_random_shapes::run(args);
    }
    let mut scenario = Scenario::find(&args.scenario.unwrap_or_default())?.scaled(args.scale)?;
    args.seconds.inspect(|&seconds| scenario.last(Duration::from_secs(seconds)));
    args.tasks.inspect(|&tasks| scenario.spread(tasks));
    scenario.warm_up = args.warm_up.map_or(scenario.warm_up, Duration::from_secs);
    args.rate.inspect(|&rate| scenario.offer(rate));
    if args.no_family {
        scenario.split_family();
    }
    args.link.inspect(|&link| scenario.limit_link(link));
    args.node_count.map(|count| scenario.share_among(count)).transpose()?;
    if let Some(cache_dir) = args.print_node_args {
        println!("{}", tidemark_bench::node_args(&scenario, &cache_dir).join(" "));
        return Ok(ExitCode::SUCCESS);
    }
    let ExistingArgs { listen, nodes, logs, s3, echoes, checkers, keep_job, no_scan, no_preload } =
        args.existing;
    let launch = match listen {
        Some(listen) => Launch::Existing(Existing {
            listen,
            nodes,
            logs,
            s3,
            echoes,
            checkers,
            keeps_job: keep_job,
            scans: !no_scan,
            finishes_preload: !no_preload,
        }),
        None => args.local.launch()?,
    };
    let baseline = args.baseline.as_deref().map(read_baseline).transpose()?;
    args.files.clear()?;
    let mut report = watch(&scenario, args.comparison.comparison()?, args.seed, &launch)?;
    baseline.inspect(|baseline| report.compare_with(baseline));
    print!("\n{report}");
    args.files.write(&report)?;
    verdict(&report)
}
