//! The one binary, `tidemark`: arguments and printing.
//!
//! `node` runs a store node, `operate` has the commands for those who run a cluster, and `lab` those
//! that start one to try it or to test it. `connect` has the flags that say where a cluster is.
//!
//! The features `lab` and `kafka` are on by default. A node needs neither.

mod allocator;
mod completions;
mod connect;
mod console_io;
mod constants;
mod exit_code;
mod flag_values;
#[cfg(feature = "lab")]
mod lab;
mod log_queue;
mod logging;
mod node;
mod operate;
mod signals;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

/// A remote state store for stream processing jobs.
#[derive(Parser)]
#[command(name = "tidemark", version, max_term_width = 100, after_long_help = exit_code::HELP)]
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
    #[cfg(feature = "lab")]
    Demo(lab::demo::Args),
    /// Run a cluster on this machine, with the stand-ins, until Ctrl-C
    #[cfg(feature = "lab")]
    Dev(lab::dev::Args),
    /// Run a store node
    Node(node::Args),
    #[command(flatten)]
    Operate(operate::Command),
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(lab::Command),
    /// Print a script that completes these commands in a shell
    Completions(completions::Args),
}

fn main() -> ExitCode {
    #[cfg(feature = "lab")]
    tidemark_harness::die_with_parent();
    signals::survive_file_size_limit();
    let cli: Cli = node::config_sources::parse();
    if let Err(error) = logging::start(cli.log_format) {
        return exit_code::report(error);
    }
    // Each command starts the threads that suit it.
    let result = match cli.command {
        #[cfg(feature = "lab")]
        Command::Demo(args) => lab::demo::run(args),
        #[cfg(feature = "lab")]
        Command::Dev(args) => lab::dev::run(args),
        Command::Node(args) => node::run(args),
        Command::Operate(command) => operate::run(command),
        #[cfg(feature = "lab")]
        Command::Lab(command) => lab::run(command),
        Command::Completions(args) => completions::run(args, Cli::command()),
    };
    result.unwrap_or_else(exit_code::report)
}
