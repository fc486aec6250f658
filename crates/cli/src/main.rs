//! The one binary, `tidemark`: arguments and printing.

mod access;
mod allocator;
mod bench;
mod bench_checker;
mod bench_restore;
mod bench_worker;
mod chaos;
mod completions;
mod config;
mod demo;
mod dev;
mod endpoints;
mod exit;
mod import;
mod kafka;
mod log;
mod logging;
mod node;
mod operate;
mod rebuild;
mod resident;
mod s3;
mod signals;
mod terminal;
mod token;
mod verify;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

/// A remote state store for stream processing jobs.
#[derive(Parser)]
#[command(name = "tidemark", version, max_term_width = 100, after_long_help = exit::HELP)]
struct Cli {
    /// How to write the log. The variable TIDEMARK_LOG sets its level, as in `tidemark=debug`
    #[arg(long, env = "TIDEMARK_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    #[arg(global = true, help_heading = "Log")]
    log_format: logging::Format,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Watch a job survive a move, a dead node and a stale owner, in under a minute
    Demo(demo::Args),
    /// Run the payments job on a cluster of real processes, check every answer and report
    Bench(Box<bench::Args>),
    /// Time how long a task that keeps its state in RocksDB takes to restore it from the log
    BenchRestore(bench_restore::Args),
    /// Run one worker of a benchmark that is spread over several machines
    BenchWorker(bench_worker::Args),
    /// Run one checker of a benchmark that is spread over several machines
    BenchChecker(bench_checker::Args),
    /// Run a cluster on this machine, with the stand-ins, until Ctrl-C
    Dev(dev::Args),
    /// Run a store node
    Node(node::Args),
    /// Make, list and revoke the tokens that nodes accept
    Token(token::Args),
    /// Fill the store from a Kafka Streams job's changelogs, before the job is switched to it
    Import(import::Args),
    #[command(flatten)]
    Operate(operate::Command),
    /// Check a job's files against their checksums, and its rows against the log
    Verify(verify::Args),
    /// Make a damaged partition anew, from a log that still covers it
    Rebuild(rebuild::Args),
    /// Run a cluster under load and faults, and check each promise
    Chaos(chaos::Args),
    #[command(hide = true)]
    ChaosWorker,
    /// Run a stand-in for S3, with faults that can be set while it runs
    S3(s3::Args),
    /// Run a stand-in for a transactional log
    Log(log::Args),
    /// Print a script that completes these commands in a shell
    Completions(completions::Args),
}

fn main() -> ExitCode {
    tidemark_harness::die_with_parent();
    let cli: Cli = config::parse();
    logging::start(cli.log_format);
    // Each command starts the threads that suit it.
    let result = match cli.command {
        Command::Demo(args) => demo::run(args),
        Command::Bench(args) => bench::run(*args),
        Command::BenchRestore(args) => bench_restore::run(args),
        Command::BenchWorker(args) => bench_worker::run(args),
        Command::BenchChecker(args) => bench_checker::run(args),
        Command::Dev(args) => dev::run(args),
        Command::Node(args) => node::run(args),
        Command::Token(args) => token::run(args),
        Command::Import(args) => import::run(args),
        Command::Operate(command) => operate::run(command),
        Command::Verify(args) => verify::run(args),
        Command::Rebuild(args) => rebuild::run(args),
        Command::Chaos(args) => chaos::run(args),
        Command::ChaosWorker => chaos::work(),
        Command::S3(args) => s3::run(args),
        Command::Log(args) => log::run(args),
        Command::Completions(args) => completions::run(args, Cli::command()),
    };
    result.unwrap_or_else(exit::report)
}
