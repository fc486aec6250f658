//! `tidemark-sim`: runs many seeds, or prints the events of one.

use std::num::NonZero;
use std::process::ExitCode;
use std::thread::available_parallelism;

use clap::{Parser, Subcommand};
use tidemark_sim::{Batch, Outcome, run_verbosely};

/// Runs Tidemark under faults in virtual time, and checks its promises.
#[derive(Parser)]
#[command(name = "tidemark-sim", max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run many seeds, and print those that fail
    Run {
        /// How many
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        /// The first of them. From 1000000000000 on, seeds have a stream job's keys and calls.
        /// From 2000000000000 on, they trim logs during replays. From 3000000000000 on, they take snapshots.
        /// From 4000000000000 on, they also make backups and clones.
        /// From 5000000000000 on, owners load filters
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many run at once [default: one for each core]
        #[arg(long)]
        threads: Option<NonZero<usize>>,
        /// Stop once this many have failed
        #[arg(long, default_value = "20")]
        max_failures: NonZero<usize>,
        // Shows whether two runs of a seed were the same, as 1,000 seeds were. Off since it prints
        // a line for each. Turn it on when a failure does not repeat. See journal/simulation.md.
        /// Print each seed's hash too
        #[arg(long)]
        hashes: bool,
    },
    /// Run one seed, and print every event
    Replay {
        /// The seed
        seed: u64,
    },
}

fn main() -> ExitCode {
    let passed = match Cli::parse().command {
        Command::Run { seeds, from, threads, max_failures, hashes } => {
            let threads = threads.or(available_parallelism().ok()).map_or(1, usize::from);
            let watch = |outcome: &Outcome| report(outcome, hashes);
            let batch =
                Batch::run(from..from.saturating_add(seeds), threads, max_failures.get(), watch);
            summarize(&batch);
            batch.failures.is_empty()
        }
        Command::Replay { seed } => {
            tracing_subscriber::fmt()
                .with_env_filter("debug")
                .without_time()
                .with_ansi(false)
                .init();
            let outcome = run_verbosely(seed);
            report(&outcome, true);
            outcome.violation.is_none()
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn report(Outcome { seed, violation, hash, .. }: &Outcome, with_hash: bool) {
    if with_hash {
        println!("seed {seed} has hash {hash:016x}");
    }
    if let Some(violation) = violation {
        println!("seed {seed} fails: {violation}");
    }
}

fn summarize(Batch { seeds, simulated, counts, failures }: &Batch) {
    for (situation, count) in counts {
        println!("{count:>12}  {situation}");
    }
    let hours = simulated.as_secs_f64() / 3600.0;
    println!("{seeds} seeds, {hours:.1} simulated hours, {} failed", failures.len());
}
