//! Runs a scenario or a restore, with its progress on stderr.

use std::io::IsTerminal;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidemark_bench::{Launch, PeerComparison, Progress, Report, Scenario};
use tokio::signal::unix::{SignalKind, signal};

use crate::signals::Signals;

/// Without a terminal, a status takes a line of its own, so fewer are shown.
const STATUS_EVERY: Duration = Duration::from_secs(5);
const ERASE_LINE: &str = "\r\x1b[K";

pub fn watch(
    scenario: &Scenario,
    comparison: Option<PeerComparison>,
    seed: Option<u64>,
    launch: &Launch,
) -> Result<Report> {
    // Small enough for any reader of JSON to keep exact.
    let seed = seed.unwrap_or_else(|| fastrand::u32(..).into());
    eprintln!("Seed {seed}.");
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = if let Launch::Local(_) = launch { cores.div_ceil(4) } else { cores };
    narrated(threads.max(2), async |narrator| match comparison {
        Some(comparison) => comparison.run(scenario, seed, launch, narrator).await,
        None => tidemark_bench::run(scenario, seed, launch, narrator).await,
    })
}

/// Runs `work` until it ends or a signal comes. Either way it is dropped, and so cleans up.
pub fn narrated<T>(
    threads: usize,
    work: impl AsyncFnOnce(&(dyn Fn(Progress) + Sync)) -> Result<T>,
) -> Result<T> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(threads).enable_all().build()?.block_on(async {
        let (mut signals, mut hang_up) = (Signals::new()?, signal(SignalKind::hangup())?);
        let last_status = Mutex::new(Instant::now());
        let narrator = |progress| show(progress, &mut last_status.lock().expect("no panic here"));
        let outcome = tokio::select! {
            outcome = work(&narrator) => Some(outcome),
            () = signals.next() => None,
            _ = hang_up.recv() => None,
        };
        if std::io::stderr().is_terminal() {
            eprint!("{ERASE_LINE}");
        }
        outcome.context("interrupted")?
    })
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
