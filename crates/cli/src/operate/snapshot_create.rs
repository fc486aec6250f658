//! `tidemark snapshot create`.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;

use serde_json::json;
use tidemark_backup::{JobSnapshot, SnapshotTaker};
use tidemark_client::{Error, PartitionId};
use tidemark_env::Env;
use tidemark_protocol::Name;

use crate::connect::{Log, LogArgs, NodeArgs};
use crate::console_io::{Output, progress, some};
use crate::exit_code::{Exit, log_work_error};
use crate::flag_values::parse_duration;

#[derive(clap::Args)]
pub struct Args {
    /// The job
    job: Name,
    /// The snapshot's name. It keeps rows that are deleted later, for as long as it exists
    name: Name,
    /// Delete it after this long [default: never]
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    expire_after: Option<Duration>,
    // Lets a scheduled backup go on while a task is down. Off since such a snapshot cannot be cloned. Nothing was
    // measured. See journal/backups-and-clones.md.
    /// If a task is down and its stores lack its last commits, take them as they are, after --timeout
    #[arg(long)]
    allow_behind: bool,
    // Spares such a job a pause of a second or two. Off since the snapshot then cannot roll a busy job back. Give it
    // for frequent backups, and for a split. See journal/clones-in-flight.md.
    /// Do not pause a Kafka Streams job that has repartition topics. Unless that is idle, the snapshot can be split, but not cloned
    #[arg(long)]
    no_pause: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    log: LogArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { job, name, expire_after, allow_behind, no_pause, output, log, nodes } = args;
    let (env, client, log) = (Env::system(), nodes.client()?, log.connect()?);
    let taker = SnapshotTaker {
        env: &env,
        client: &client,
        log: log.changelog(),
        name: name.clone(),
        timeout: nodes.config()?.timeout,
        allows_behind: allow_behind,
    };
    let partitions = taker.partitions(&job).await.map_err(log_work_error)?;
    if partitions.is_empty() {
        return Err(Exit::Absent.because(format!("there is no {job}")));
    }
    let snapshot = take(&taker, &log, &partitions, !no_pause).await.map_err(log_work_error)?;
    let unfinished = |error| {
        log_work_error(error)
            .context(format!("it may be unfinished: run `tidemark snapshot delete {job} {name}`"))
    };
    taker.claim_name(&snapshot, expire_after).await.map_err(|error| match error {
        Error::Invalid(_) => log_work_error(error).context("another command has used that name"),
        error => unfinished(error),
    })?;
    taker.complete(&snapshot, expire_after).await.map_err(unfinished)?;
    let obstacle = snapshot.check_cut().err().map(|error| error.to_string());
    // Only a Kafka Streams job's cuts have inputs.
    let undeclared = snapshot.parts.values().all(|it| it.topology.is_empty())
        && snapshot.parts.values().any(|it| it.cut().is_some_and(|cut| !cut.inputs.is_empty()));
    let facts = json!({
        "job": job, "snapshot": name, "partitions": partitions.len(), "obstacle": obstacle, "undeclared": undeclared,
        "has_records_in_flight": snapshot.in_flight().is_some(),
    });
    output.print(&facts, || {
        let remark = match &obstacle {
            Some(why) => format!("\n{why}"),
            None if undeclared => format!(
                "\n{job} has not declared its topics, so `clone` will not roll it back to here unless you \
                 vouch for those. It declares them when it restarts with the present client, at format 3."
            ),
            None if snapshot.in_flight().is_some() => ", with the records in flight".into(),
            None => String::new(),
        };
        format!(
            "took snapshot {name} of {job} in {}{remark}",
            some(partitions.len() as u64, "partition")
        )
    })?;
    Ok(ExitCode::SUCCESS)
}

#[cfg_attr(not(feature = "kafka"), expect(unused_variables, reason = "only Streams jobs pause"))]
async fn take(
    taker: &SnapshotTaker<'_>,
    log: &Log,
    partitions: &[PartitionId],
    may_pause: bool,
) -> Result<JobSnapshot, Error> {
    let tasks = BTreeSet::from_iter(partitions.iter().map(|it| it.task.index));
    let bar = progress("tasks", Some(tasks.len() as u64));
    let take = async || {
        bar.set_position(0);
        taker.take(partitions, &|| bar.inc(1)).await
    };
    match log {
        #[cfg(feature = "kafka")]
        Log::Kafka(log) => {
            let cut =
                super::snapshot_cut::KafkaCut { taker, log, first: &partitions[0], may_pause };
            cut.take(take).await
        }
        #[cfg(feature = "lab")]
        Log::StandIn(_) => take().await,
    }
}
