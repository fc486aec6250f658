//! The commands that try the store out, measure it or test it, and the stand-ins that they need.

mod bench;
mod bench_checker;
mod bench_echo;
mod bench_random_shapes;
mod bench_restore;
mod bench_worker;
mod chaos;
pub mod demo;
pub mod dev;
mod log;
mod progress;
mod report_files;
mod s3;
mod s3_relay;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the payments job on a cluster of real processes, check every answer and report
    Bench(Box<bench::Args>),
    /// Time how long a task that keeps its state in RocksDB takes to restore it from the log
    BenchRestore(bench_restore::Args),
    /// Run one worker of a benchmark that is spread over several machines
    BenchWorker(bench_worker::Args),
    /// Run one checker of a benchmark that is spread over several machines
    BenchChecker(bench_checker::Args),
    /// Run the control of a benchmark that is spread over several machines, beside each node
    BenchEcho(bench_echo::Args),
    #[command(hide = true)]
    BenchShapesWorker,
    /// Run a cluster under load and faults, and check each promise
    Chaos(chaos::Args),
    #[command(hide = true)]
    ChaosWorker,
    /// Run a stand-in for S3, with faults that can be set while it runs
    S3(s3::Args),
    /// Run one machine's link to the S3 stand-ins, whose rate a benchmark can limit
    S3Relay(s3_relay::Args),
    /// Run a stand-in for a transactional log
    Log(log::Args),
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Bench(args) => bench::run(*args),
        Command::BenchRestore(args) => bench_restore::run(args),
        Command::BenchWorker(args) => bench_worker::run(args),
        Command::BenchChecker(args) => bench_checker::run(args),
        Command::BenchEcho(args) => bench_echo::run(args),
        Command::BenchShapesWorker => bench_random_shapes::work(),
        Command::Chaos(args) => chaos::run(args),
        Command::ChaosWorker => chaos::work(),
        Command::S3(args) => s3::run(args),
        Command::S3Relay(args) => s3_relay::run(args),
        Command::Log(args) => log::run(args),
    }
}
