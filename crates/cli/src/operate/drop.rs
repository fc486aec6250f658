//! `tidemark drop`.

use std::collections::BTreeSet;
use std::process::ExitCode;

use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tidemark_backup::Target;
use tidemark_monitor::SnapshotListing;

use super::{snapshot, stores};
use crate::connect::NodeArgs;
use crate::console_io::{Confirmation, Output, progress, some};
use crate::constants::MAX_CONCURRENT_DROPS;
use crate::exit_code::{Exit, operator_error};

#[derive(clap::Args)]
pub struct Args {
    /// A job, one of its stores, or one partition. Tasks that have it open are fenced
    #[arg(value_name = "JOB[/STORE[/NUMBER]]")]
    target: Target,
    /// What becomes of their snapshots, if they have any [default: ask again]
    #[arg(long, value_name = "WHAT")]
    snapshots: Option<Snapshots>,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Snapshots {
    Keep,
    Delete,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(
    Args { target, snapshots, confirmation, output, nodes }: Args,
) -> anyhow::Result<ExitCode> {
    let (client, name) = (nodes.client()?, target.to_string());
    let (listing, mut partitions) = match &target {
        // It is dropped even if no listing has it, as when its manifest is lost.
        Target::Partition(partition) => {
            let described = client.describe_for_drop(partition).await;
            let is_absent = described.is_ok_and(|it| !it.exists && !it.has_predecessor);
            (String::new(), Vec::from_iter((!is_absent).then(|| partition.clone())))
        }
        Target::Stores(job, store) => {
            let stores = stores::list(&nodes, Some(job), store.as_ref()).await?;
            let partitions: Result<Vec<_>, _> = stores.iter().map(|it| it.partitions()).collect();
            (stores::text(&stores) + "\n\n", partitions?.concat())
        }
    };
    let doomed = match snapshots {
        Some(Snapshots::Keep) => SnapshotListing::default(),
        Some(Snapshots::Delete) | None => snapshot::list(&nodes, Some(&target)).await?,
    };
    // One that was dropped before may still have some.
    let with_snapshots = BTreeSet::from_iter(doomed.snapshots.iter().flat_map(|it| &it.partitions));
    let existing = BTreeSet::from_iter(partitions.clone());
    partitions.extend(with_snapshots.iter().filter(|it| !existing.contains(it)).copied().cloned());
    if partitions.is_empty() {
        return Err(Exit::Absent.because(format!("there is no {name}")));
    }
    let count = some(partitions.len() as u64, "partition");
    let effect = "Only a changelog that still covers them can bring them back.";
    confirmation.ask(&format!("{listing}This deletes all rows of {count}. {effect}"), &name)?;
    if snapshots.is_none() && !with_snapshots.is_empty() {
        ask_about_snapshots(confirmation, &name, &doomed)?;
    }
    let bar = progress("dropping", Some(partitions.len() as u64));
    let drop = async |partition| {
        match snapshots == Some(Snapshots::Delete) || with_snapshots.contains(partition) {
            true => client.drop_store_and_snapshots(partition).await,
            false => client.drop_store(partition).await,
        }
        .map(|()| bar.inc(1))
    };
    let drops = stream::iter(&partitions).map(drop).buffer_unordered(MAX_CONCURRENT_DROPS);
    let outcome = drops.try_collect::<()>().await;
    let done = bar.position();
    bar.finish_and_clear();
    // Its error says nothing of the drops that were under way beside the one that failed.
    let others = if partitions.len() > 1 { ", and others may have been dropped" } else { "" };
    outcome.map_err(|error| {
        operator_error(error).context(format!("stopped after {done} of {count}{others}"))
    })?;
    let dropped: Vec<_> = partitions.iter().map(ToString::to_string).collect();
    output.print(&json!({"dropped": dropped}), || format!("dropped {count} of {name}"))?;
    Ok(ExitCode::SUCCESS)
}

/// They may be the only backup, so `--yes` does not answer this.
fn ask_about_snapshots(
    confirmation: Confirmation,
    name: &str,
    doomed: &SnapshotListing,
) -> anyhow::Result<()> {
    let count = some(doomed.snapshots.len() as u64, "snapshot");
    if confirmation.yes {
        let advice = "give --snapshots keep or --snapshots delete";
        return Err(
            Exit::Failed.because(format!("{name} has {count}, so nothing was changed; {advice}"))
        );
    }
    let effect = "To drop only the present rows, give --snapshots keep.";
    let warning = format!("\n{}\n\nThis also deletes {count}. {effect}", snapshot::text(doomed));
    confirmation.ask(&warning, "snapshots")
}
