//! The commands for those who run a cluster.

mod backup;
#[cfg(any(feature = "kafka", feature = "lab"))]
mod catch_up;
#[cfg(feature = "kafka")]
mod clone;
mod drain;
mod drop;
#[cfg(feature = "kafka")]
mod export;
#[cfg(any(feature = "kafka", feature = "lab"))]
mod future_timestamp_flags;
mod give_up_bundle;
#[cfg(feature = "kafka")]
mod import;
mod inspect;
mod key_format;
#[cfg(feature = "kafka")]
mod position;
#[cfg(any(feature = "kafka", feature = "lab"))]
mod rebuild;
mod reset_placement;
mod restore;
mod snapshot;
mod snapshot_copy;
#[cfg(any(feature = "kafka", feature = "lab"))]
mod snapshot_create;
#[cfg(feature = "kafka")]
mod snapshot_cut;
#[cfg(feature = "kafka")]
mod split;
mod state;
mod status;
mod stores;
mod token;
#[cfg(any(feature = "kafka", feature = "lab"))]
mod upgrade;
#[cfg(any(feature = "kafka", feature = "lab"))]
mod verify;

use std::process::ExitCode;

use self::state::{get, scan};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make, list and revoke the tokens that nodes accept
    Token(token::Args),
    /// Fill the store from a Kafka Streams job's changelogs, before the job is switched to it
    #[cfg(feature = "kafka")]
    Import(import::Args),
    /// Write the rows that a Kafka Streams job's changelogs have lost back to them, before it returns to RocksDB
    #[cfg(feature = "kafka")]
    Export(export::Args),
    /// Show the nodes and the jobs, and say what is wrong
    Status(status::Args),
    /// List the stores that are in the bucket
    Stores(stores::Args),
    /// Read one key of a store, or of one partition
    Get(get::Args),
    /// Read a range of keys, one partition after another
    Scan(scan::Args),
    /// Delete a job's stores, one store or one partition, after asking
    Drop(drop::Args),
    /// Take, list or delete snapshots
    Snapshot(snapshot::Args),
    /// Copy a snapshot to another bucket
    Backup(backup::Args),
    /// Take a job's stores back to a snapshot or a backup, from which they replay their changelogs
    Restore(restore::Args),
    /// Make a new job that starts from a snapshot or a backup: a rollback, or a test on real state
    #[cfg(feature = "kafka")]
    Clone(clone::Args),
    /// Make a new job with twice the partitions of a Kafka Streams job, and all its state
    #[cfg(feature = "kafka")]
    Split(split::Args),
    /// Show the input positions of a Rust job on Kafka, or keep, set or end them
    #[cfg(feature = "kafka")]
    Position(position::Args),
    /// List the partitions whose data from an earlier version may lack something, or accept them
    #[cfg(any(feature = "kafka", feature = "lab"))]
    Upgrade(upgrade::Args),
    /// Hand a node's partitions over to the others, and wait until it exits
    Drain(drain::Args),
    /// Show a manifest, or check an SST, straight from the bucket
    Inspect(inspect::Args),
    /// Check a job's SSTs against their checksums, and its rows against the log
    #[cfg(any(feature = "kafka", feature = "lab"))]
    Verify(verify::Args),
    /// Rebuild a corrupt partition from a log that still covers it
    #[cfg(any(feature = "kafka", feature = "lab"))]
    Rebuild(rebuild::Args),
    /// Go on without a bundle that has no sound copy. Its partitions must then be rebuilt or restored
    GiveUpBundle(give_up_bundle::Args),
    /// Replace a placement that is corrupt or missing. The nodes can keep running
    ResetPlacement(reset_placement::Args),
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Token(args) => token::run(args),
        #[cfg(feature = "kafka")]
        Command::Import(args) => import::run(args),
        #[cfg(feature = "kafka")]
        Command::Export(args) => export::run(args),
        Command::Status(args) => status::run(args),
        Command::Stores(args) => stores::run(args),
        Command::Get(args) => get::run(args),
        Command::Scan(args) => scan::run(args),
        Command::Drop(args) => drop::run(args),
        Command::Snapshot(args) => snapshot::run(args),
        Command::Backup(args) => backup::run(args),
        Command::Restore(args) => restore::run(args),
        #[cfg(feature = "kafka")]
        Command::Clone(args) => clone::run(args),
        #[cfg(feature = "kafka")]
        Command::Split(args) => split::run(args),
        #[cfg(feature = "kafka")]
        Command::Position(args) => position::run(args),
        #[cfg(any(feature = "kafka", feature = "lab"))]
        Command::Upgrade(args) => upgrade::run(args),
        Command::Drain(args) => drain::run(args),
        Command::Inspect(args) => inspect::run(args),
        #[cfg(any(feature = "kafka", feature = "lab"))]
        Command::Verify(args) => verify::run(args),
        #[cfg(any(feature = "kafka", feature = "lab"))]
        Command::Rebuild(args) => rebuild::run(args),
        Command::GiveUpBundle(args) => give_up_bundle::run(args),
        Command::ResetPlacement(args) => reset_placement::run(args),
    }
}
