//! `cargo run -p tidemark-fuzz`. Without `--release`, so that an overflow is a panic too.

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::Parser;
use clap::builder::PossibleValuesParser;
use parking_lot::Mutex;
use tidemark_fuzz::{TARGETS, Target, Totals};

/// A target is given up after this many failed rounds.
const MAX_FAILURES: usize = 10;

/// Feeds mutated bytes to everything in Tidemark that decodes any.
#[derive(Parser)]
struct Args {
    /// The targets to run [default: all]
    #[arg(value_parser = PossibleValuesParser::new(TARGETS.iter().map(|target| target.name)))]
    targets: Vec<String>,
    /// The seed of each target's first round; the next rounds count up from it
    #[arg(long, default_value = "0", value_name = "N")]
    seed: u64,
    /// The share of a full run; 0 is one round
    #[arg(long, default_value = "1", value_name = "X")]
    scale: f64,
    /// Rounds at once [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let chosen = |it: &&Target| args.targets.is_empty() || args.targets.contains(&it.name.into());
    let mut code = ExitCode::SUCCESS;
    println!("{:<20} {:>10} {:>10} {:>12}", "target", "inputs", "accepted", "peak bytes");
    for target in TARGETS.iter().filter(chosen) {
        let (Totals { inputs, accepted, peak_bytes }, failed) = run(target, &args);
        println!("{:<20} {inputs:>10} {accepted:>10} {peak_bytes:>12}", target.name);
        for seed in failed {
            println!("  failed; to repeat: {} --seed {seed} --scale 0", target.name);
            code = ExitCode::FAILURE;
        }
    }
    code
}

/// Returns the totals of the rounds that passed, and the seeds of the others.
fn run(target: &'static Target, args: &Args) -> (Totals, Vec<u64>) {
    let rounds = ((target.rounds as f64 * args.scale) as u64).max(1);
    let (next, results) = (AtomicU64::new(0), Mutex::new((Totals::default(), Vec::new())));
    let work = || {
        while let round = next.fetch_add(1, Ordering::Relaxed)
            && round < rounds
            && results.lock().1.len() < MAX_FAILURES
        {
            let seed = args.seed.wrapping_add(round);
            match target.round(seed) {
                Some(totals) => results.lock().0 += totals,
                None => results.lock().1.push(seed),
            }
        }
    };
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for _ in 0..args.threads.unwrap_or_else(cores).max(1) {
            scope.spawn(work);
        }
    });
    results.into_inner()
}
