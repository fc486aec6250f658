//! `tidemark snapshot`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_backup::Target;
use tidemark_client::SnapshotUpdate;
use tidemark_monitor::{SnapshotListing, SnapshotSummary};
use tidemark_protocol::{Name, SnapshotId};

use super::backup;
use super::stores::manifest_progress;
use crate::connect::NodeArgs;
use crate::console_io::{Confirmation, Output, age, progress, size, some, table};
use crate::constants::{COMMAND_TIMEOUT, MAX_CONCURRENT_RELEASES};
use crate::exit_code::{Exit, operator_error};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Take a named snapshot of a job. It can keep running
    #[cfg(any(feature = "kafka", feature = "lab"))]
    Create(super::snapshot_create::Args),
    /// Show the snapshots, with their age and the bytes that only they hold
    List(ListArgs),
    /// Release snapshots, after asking. The files that only they hold are deleted
    Delete(DeleteArgs),
}

#[derive(clap::Args)]
struct ListArgs {
    /// Only those of a job, one of its stores, or one partition
    #[arg(value_name = "JOB[/STORE[/NUMBER]]")]
    target: Option<Target>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[derive(clap::Args)]
struct DeleteArgs {
    /// The job, store or partition to release them in
    #[arg(value_name = "JOB[/STORE[/NUMBER]]")]
    target: Target,
    /// The snapshots, as `list` shows them
    #[arg(value_name = "NAME", required = true)]
    ids: Vec<Name>,
    /// Delete the job's backups of these names from this bucket instead, with the files that no other backup needs
    #[arg(long, value_name = "URL")]
    from: Option<String>,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { command }: Args) -> anyhow::Result<ExitCode> {
    match command {
        #[cfg(any(feature = "kafka", feature = "lab"))]
        Command::Create(args) => super::snapshot_create::run(args).await,
        Command::List(ListArgs { target, output, nodes }) => {
            let listing = list(&nodes, target.as_ref()).await?;
            output.print(&listing, || text(&listing))?;
            Ok(exit_code(&listing))
        }
        Command::Delete(args) => delete(args).await,
    }
}

async fn delete(args: DeleteArgs) -> anyhow::Result<ExitCode> {
    let DeleteArgs { target, ids, from, confirmation, output, nodes } = args;
    if let Some(url) = from {
        return backup::delete(&url, (&target, &ids), confirmation, output).await;
    }
    let mut listing = list(&nodes, Some(&target)).await?;
    let is_named = |snapshot: &SnapshotSummary, name: &Name| {
        snapshot.id == name.as_str()
            || name.as_str().parse().is_ok_and(|id: SnapshotId| id.to_string() == snapshot.id)
    };
    listing.snapshots.retain(|snapshot| ids.iter().any(|id| is_named(snapshot, id)));
    if let Some(id) = ids.iter().find(|id| !listing.snapshots.iter().any(|it| is_named(it, id))) {
        let why =
            format!("{target} has no snapshot {id}; nothing was changed{}", corrupt(&listing));
        return Err(Exit::Absent.because(why));
    }
    let count = some(listing.snapshots.len() as u64, "snapshot");
    let effect = "A job that would go back to one of them can then no longer do so.";
    confirmation.ask(&format!("{}\n\nThis deletes {count}. {effect}", text(&listing)), "delete")?;

    let mut updates = BTreeMap::<_, SnapshotUpdate>::new();
    for snapshot in &listing.snapshots {
        for (partition, id) in &snapshot.parts {
            updates.entry(partition).or_default().release.extend(SnapshotId::new(*id));
        }
    }
    let (client, bar) = (nodes.client()?, progress("releasing", Some(updates.len() as u64)));
    let release = async |(&partition, update): (_, &SnapshotUpdate)| {
        client.delete_snapshots(partition, update.release.clone()).await.map(|()| bar.inc(1))
    };
    let releases = stream::iter(&updates).map(release).buffer_unordered(MAX_CONCURRENT_RELEASES);
    let outcome = releases.try_collect::<()>().await;
    bar.finish_and_clear();
    outcome.map_err(|error| {
        operator_error(error).context("some partitions may still have them, so run this again")
    })?;
    let partitions = some(updates.len() as u64, "partition");
    output.print(&listing, || {
        format!("deleted {count} in {partitions} of {target}{}", corrupt(&listing))
    })?;
    Ok(exit_code(&listing))
}

pub async fn list(nodes: &NodeArgs, target: Option<&Target>) -> anyhow::Result<SnapshotListing> {
    let admin = nodes.admin(COMMAND_TIMEOUT)?;
    Ok(match target {
        None => admin.snapshots(None, None, manifest_progress()).await?,
        Some(Target::Stores(job, store)) => {
            admin.snapshots(Some(job), store.as_ref(), manifest_progress()).await?
        }
        Some(Target::Partition(partition)) => admin.snapshots_of(partition).await?,
    })
}

pub fn text(listing: &SnapshotListing) -> String {
    let row = |it: &SnapshotSummary| {
        [
            it.id.clone(),
            match &it.partitions[..] {
                [only] => only.to_string(),
                _ => it.job.to_string(),
            },
            // What a command has left unfinished expires. A job need not mark its own, and Flink marks no savepoint.
            match (it.is_complete, it.expires_in_s) {
                (true, _) => "yes".into(),
                (false, Some(_)) => "no".into(),
                (false, None) => "unknown".into(),
            },
            age(it.age_s),
            it.expires_in_s.map_or("-".into(), age),
            it.partitions.len().to_string(),
            size(it.stored_bytes),
            size(it.own_bytes),
        ]
    };
    let heads =
        ["snapshot", "of", "complete", "age", "expires in", "partitions", "size", "only it holds"];
    let snapshots = match listing.snapshots.is_empty() {
        true => "There is no snapshot.".into(),
        false => table(heads, 3, listing.snapshots.iter().map(row)),
    };
    snapshots + &corrupt(listing)
}

fn corrupt(listing: &SnapshotListing) -> String {
    let line =
        |partition| format!("\nthe manifest of {partition} is corrupt, and may have snapshots");
    listing.corrupt.iter().map(line).collect()
}

fn exit_code(listing: &SnapshotListing) -> ExitCode {
    if listing.corrupt.is_empty() { ExitCode::SUCCESS } else { Exit::Corrupt.into() }
}
