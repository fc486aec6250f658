//! `tidemark bench`.

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tidemark_bench::{Contest, Existing, Local, Place, Progress, Report, Scenario};
use tidemark_peers::Peer;
use tokio::signal::unix::{SignalKind, signal};

/// Without a terminal, a status takes a line of its own, so fewer are shown.
const STATUS_EVERY: Duration = Duration::from_secs(5);
const ERASE_LINE: &str = "\r\x1b[K";

#[derive(clap::Args)]
pub struct Args {
    /// A built-in scenario (peak, failover and others), or the path of a TOML file
    scenario: String,
    /// Multiplies tasks, workers, nodes, data, memory and rate together
    #[arg(long, default_value = "1", value_name = "X")]
    scale: f64,
    /// Fixes the input [default: a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Spread the same state and rate over this many tasks instead
    #[arg(long, value_name = "N")]
    tasks: Option<u32>,
    /// Spread the same memory and disk cache over this many nodes instead
    #[arg(long, value_name = "N")]
    node_count: Option<u32>,
    /// Measure for this long instead; events keep their parts of the run
    #[arg(long, value_name = "N")]
    seconds: Option<u64>,
    /// Warm up for this many seconds instead
    #[arg(long, value_name = "N")]
    warm_up: Option<u64>,
    /// Offer this many payments a second instead, on the same state
    #[arg(long, value_name = "N")]
    rate: Option<u64>,
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Write the report as a page with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Write a plot of the rate and the reads over time, with the events marked
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
    /// Write every metric of every second, one JSON object a line
    #[arg(long, value_name = "FILE")]
    series: Option<PathBuf>,
    /// Run nothing, but print the scenario's arguments for a node with its disk cache here
    #[arg(long, value_name = "DIR")]
    print_node_args: Option<PathBuf>,
    #[command(flatten, next_help_heading = "On this machine")]
    local: LocalArgs,
    #[command(flatten, next_help_heading = "Against an embedded engine")]
    contest: ContestArgs,
    #[command(flatten, next_help_heading = "On a cluster that is running already")]
    existing: ExistingArgs,
}

#[derive(clap::Args)]
pub struct LocalArgs {
    /// A folder on a real disk, for the disk caches [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Keep the disk caches in memory; the report says so
    #[arg(long)]
    cache_on_tmpfs: bool,
    /// Use TLS and tokens, from workers to nodes and between nodes
    #[arg(long)]
    secure: bool,
    /// Copy the processes' logs here at the end
    #[arg(long, value_name = "DIR")]
    keep_logs: Option<PathBuf>,
}

#[derive(clap::Args)]
struct ContestArgs {
    /// Run rocksdb or slatedb too, in turn, at the highest rate that both sides hold
    #[arg(long, value_name = "PEER", conflicts_with_all = ["cache_on_tmpfs", "listen"])]
    against: Option<Peer>,
    /// How many times each side runs
    #[arg(long, default_value = "3", value_name = "N", requires = "against")]
    rounds: u32,
    /// Try other settings for the peer, in the form of those in lab/peers/settings
    #[arg(long, value_name = "FILE", requires = "against")]
    peer_settings: Option<PathBuf>,
}

#[derive(clap::Args)]
#[group(conflicts_with = "LocalArgs", requires_all = ["listen", "nodes", "logs"])]
struct ExistingArgs {
    /// Wait here for the workers, each started as `tidemark bench-worker ADDR`
    #[arg(long, value_name = "ADDR")]
    listen: Option<SocketAddr>,
    /// All nodes
    #[arg(long, value_delimiter = ',', value_name = "ADDR,...")]
    nodes: Vec<String>,
    /// The log's processes, in order
    #[arg(long, value_delimiter = ',', value_name = "ADDR,...")]
    logs: Vec<String>,
    /// The S3 stand-ins, to slow them down and count their requests
    #[arg(long, value_delimiter = ',', value_name = "ADDR,...")]
    s3: Vec<SocketAddr>,
    /// Leave the log and the final state to one `tidemark bench-checker` for each of --logs
    #[arg(long)]
    checkers: bool,
}

impl LocalArgs {
    pub fn place(self) -> Result<Place> {
        Ok(Place::Local(Local {
            binary: std::env::current_exe().context("cannot find this program")?,
            dir: self.dir.unwrap_or_else(std::env::temp_dir),
            cache_on_tmpfs: self.cache_on_tmpfs,
            secure: self.secure,
            keep_logs: self.keep_logs,
        }))
    }
}

impl ContestArgs {
    fn contest(self) -> Result<Option<Contest>> {
        let Some(peer) = self.against else { return Ok(None) };
        let settings = peer_settings(self.peer_settings, peer.settings())?;
        Ok(Some(Contest { peer, settings, rounds: self.rounds }))
    }
}

pub fn peer_settings(file: Option<PathBuf>, default: &str) -> Result<String> {
    let Some(file) = file else { return Ok(default.into()) };
    std::fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut scenario = Scenario::find(&args.scenario)?.scaled(args.scale)?;
    args.seconds.inspect(|&seconds| scenario.last(Duration::from_secs(seconds)));
    args.tasks.inspect(|&tasks| scenario.spread(tasks));
    scenario.warm_up = args.warm_up.map_or(scenario.warm_up, Duration::from_secs);
    args.rate.inspect(|&rate| scenario.offer(rate));
    args.node_count.map(|count| scenario.share_among(count)).transpose()?;
    if let Some(cache_dir) = args.print_node_args {
        println!("{}", tidemark_bench::node_args(&scenario, &cache_dir).join(" "));
        return Ok(ExitCode::SUCCESS);
    }
    let ExistingArgs { listen, nodes, logs, s3, checkers } = args.existing;
    let place = match listen {
        Some(listen) => Place::Existing(Existing { listen, nodes, logs, s3, checkers }),
        None => args.local.place()?,
    };
    let forms: [fn(&Report) -> String; 4] =
        [Report::json, Report::html, Report::svg, Report::series];
    let files = [args.json, args.html, args.svg, args.series].into_iter().zip(forms);
    let files: Vec<_> = files.filter_map(|(path, form)| Some((path?, form))).collect();
    let write = |path: &PathBuf, text: String| {
        std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
    };
    // A bad path should not show only after minutes, nor an earlier report outlast a failed run.
    files.iter().try_for_each(|(path, _)| write(path, String::new()))?;
    let report = watch(&scenario, args.contest.contest()?, args.seed, &place)?;
    print!("\n{report}");
    files.iter().try_for_each(|(path, form)| write(path, form(&report)))?;
    verdict(&report)
}

/// Runs the scenario, with its progress on stderr, until it ends or a signal comes.
pub fn watch(
    scenario: &Scenario,
    contest: Option<Contest>,
    seed: Option<u64>,
    place: &Place,
) -> Result<Report> {
    // Small enough for any reader of JSON to keep exact.
    let seed = seed.unwrap_or_else(|| fastrand::u32(..).into());
    eprintln!("Seed {seed}.");
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = if let Place::Local(_) = place { cores.div_ceil(4) } else { cores };
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(threads.max(2)).enable_all().build()?.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hang_up = signal(SignalKind::hangup())?;
        let last_status = Mutex::new(Instant::now());
        let narrator = |progress| show(progress, &mut last_status.lock().expect("no panic here"));
        let running = async {
            match contest {
                Some(contest) => contest.run(scenario, seed, place, &narrator).await,
                None => tidemark_bench::run(scenario, seed, place, &narrator).await,
            }
        };
        let report = tokio::select! {
            report = running => Some(report),
            _ = interrupt.recv() => None,
            _ = terminate.recv() => None,
            _ = hang_up.recv() => None,
        };
        if std::io::stderr().is_terminal() {
            eprint!("{ERASE_LINE}");
        }
        report.context("interrupted")?
    })
}

pub fn verdict(report: &Report) -> Result<ExitCode> {
    if !report.is_correct() {
        bail!("the store gave a wrong answer, lost an update or applied a stale segment");
    }
    Ok(ExitCode::SUCCESS)
}

fn show(progress: Progress, last_status: &mut Instant) {
    let terminal = std::io::stderr().is_terminal();
    let erase = if terminal { ERASE_LINE } else { "" };
    match progress {
        Progress::Step(text) => eprintln!("{erase}{text}"),
        Progress::Outcome(text) => eprintln!("{erase}  -> {text}"),
        Progress::Status(text) if terminal => eprint!("{erase}  {text}"),
        Progress::Status(text) if last_status.elapsed() >= STATUS_EVERY => {
            *last_status = Instant::now();
            eprintln!("  {text}");
        }
        Progress::Status(_) => {}
    }
}
