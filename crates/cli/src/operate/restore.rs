//! `tidemark restore`.

use std::process::ExitCode;

use serde_json::json;
use tidemark_backup::{Copier, JobSnapshot, Target};
use tidemark_protocol::Name;

use super::snapshot_copy::{TakenIn, copy, find, open};
use crate::connect::NodeArgs;
use crate::console_io::{Confirmation, Output, some, waiting};
use crate::exit_code::log_work_error;

#[derive(clap::Args)]
#[cfg_attr(any(feature = "kafka", feature = "lab"), command(mut_group("changelog", |it| it.required(false))))]
pub struct Args {
    /// A job, one of its stores, or one partition. Tasks that have it open are fenced
    #[arg(value_name = "JOB[/STORE[/NUMBER]]")]
    target: Target,
    /// The snapshot's name
    snapshot: Name,
    /// The bucket that has its backup [default: the snapshot is in the cluster]
    #[arg(long, value_name = "URL")]
    from: Option<String>,
    /// First drop each partition whose manifest is corrupt, with its files and snapshots
    #[arg(long, requires = "from")]
    drop_corrupt: bool,
    #[cfg(any(feature = "kafka", feature = "lab"))]
    #[command(flatten)]
    log: crate::connect::LogArgs,
    #[command(flatten)]
    taken_in: TakenIn,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { target, snapshot: name, from, drop_corrupt, taken_in, confirmation, output, .. } =
        args;
    let (client, mut logged) = (args.nodes.client()?, Vec::new());
    #[cfg(any(feature = "kafka", feature = "lab"))]
    let log = args.log.connect_if_named()?;
    let mut confirm = |snapshot @ JobSnapshot { parts, .. }: &JobSnapshot| {
        logged.extend(parts.iter().filter(|(_, it)| !it.without_log).map(|(at, _)| at.clone()));
        let partitions = snapshot.stores().count();
        let drops = match drop_corrupt {
            true => {
                " It first drops each one whose manifest is corrupt, with its snapshots and any \
                 rows that neither the backup nor the changelog has."
            }
            false => "",
        };
        let warning = format!(
            "This takes {} back to snapshot {name}. Their owners then replay the changelogs up to the \
             present: to undo what a job has done, use `tidemark clone`.{drops}",
            some(partitions as u64, "partition")
        );
        confirmation.ask(&warning, "restore").map(|()| partitions)
    };
    // An error speaks of one partition, and may say that nothing has changed.
    let stopped = |partitions: usize| {
        move |error: anyhow::Error| match partitions {
            1 => error,
            _ => error.context("some of the partitions may be restored already"),
        }
    };
    let (partitions, mut facts, copied) = if from.is_some() {
        let backup = open(&client, from.as_deref(), &target, &name, taken_in).await?;
        let partitions = confirm(backup.snapshot())?;
        let restore = async |copier: &Copier| {
            if drop_corrupt {
                copier.drop_corrupt(&client).await?;
            }
            copier.restore(&client).await
        };
        let copied = copy(backup, restore).await.map_err(stopped(partitions))?;
        (partitions, copied.facts(), format!(": {}", copied.text()))
    } else {
        let snapshot = find(&client, &target, &name, taken_in).await?;
        let (partitions, _spinner) = (confirm(&snapshot)?, waiting("restoring"));
        snapshot.restore(&client).await.map_err(log_work_error).map_err(stopped(partitions))?;
        (partitions, json!({}), String::new())
    };
    facts["partitions"] = partitions.into();
    let count = some(partitions as u64, "partition");
    let advice = "They stay there while their owners are idle: restart those, or give --kafka.";
    let notes = Vec::from_iter((!logged.is_empty()).then(|| advice.to_owned()));
    #[cfg(any(feature = "kafka", feature = "lab"))]
    let notes = match log {
        Some(log) => {
            let behind = super::catch_up::catch_up(&client, &log, &logged).await;
            let behind =
                behind.map_err(|it| log_work_error(it).context("restored, but not replayed"))?;
            facts["behind"] = behind.clone().into();
            behind
        }
        None => notes,
    };
    output.print(&facts, || {
        let done = format!("restored {count} of {target} to snapshot {name}{copied}");
        [&[done], &notes[..]].concat().join("\n")
    })?;
    Ok(ExitCode::SUCCESS)
}
