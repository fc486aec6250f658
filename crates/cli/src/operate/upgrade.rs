//! `tidemark upgrade`.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tidemark_client::{Client, Doubt, Error, PartitionId};
use tidemark_protocol::Name;

use super::stores;
use crate::connect::{Log, LogArgs, NodeArgs};
use crate::console_io::{Output, progress, some};
use crate::constants::MAX_CONCURRENT_TASKS;
use crate::exit_code::{Exit, log_work_error};

#[derive(clap::Args)]
pub struct Args {
    /// The job whose partitions to check
    job: Name,
    /// Let the listed partitions go on with the rows that they have. Their owners are fenced
    #[arg(long)]
    accept: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    log: LogArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

type Doubts = Vec<(PartitionId, Doubt)>;

#[tokio::main]
pub async fn run(Args { job, accept, output, log, nodes }: Args) -> Result<ExitCode> {
    let (client, log) = (nodes.client()?, log.connect()?);
    let (mut partitions, mut without_log) = (Vec::new(), Vec::new());
    for store in stores::list(&nodes, Some(&job), None).await? {
        let is_intact = |it: &PartitionId| !store.corrupt.contains(&it.task.index);
        partitions.extend(store.partitions()?.into_iter().filter(is_intact));
        without_log.extend(store.without_log.then_some(store.store));
    }
    let of_tasks = stream_times(&client, &log, &job, accept).await?;
    if partitions.is_empty() && of_tasks.is_none() {
        return Err(Exit::Absent.because(format!("there is no job named {job}")));
    }
    let (has_positions, mut doubts) = (of_tasks.is_some(), of_tasks.unwrap_or_default());
    // A store that the job has given up may have no changelog any more.
    let logged = BTreeSet::from_iter(log.partitions(&job).await?);
    let unseen = Vec::from_iter(partitions.extract_if(.., |partition| !logged.contains(partition)));
    let unseen = BTreeSet::from_iter(unseen.iter().map(|it| &it.store));
    let unseen =
        Vec::from_iter(unseen.into_iter().filter(|it| !without_log.contains(&it.to_string())));
    if partitions.is_empty() && !unseen.is_empty() && !has_positions {
        let why =
            format!("the log shows no changelog of {job}: check its address, and your rights");
        return Err(Exit::Absent.because(why));
    }
    let visit = async |partition: PartitionId| {
        let doubt = match accept {
            true => client.accept_doubt(&partition, log.changelog()).await?,
            false => client.doubt(&partition, log.changelog()).await?,
        };
        Ok(Vec::from_iter(doubt.map(|doubt| (partition, doubt))))
    };
    doubts.extend(visit_all("checking stores", partitions.into_iter(), visit).await?);
    doubts.sort_by(|(left, _), (right, _)| left.cmp(right));
    let facts = |(partition, doubt): &(PartitionId, Doubt)| json!({"partition": partition.to_string(), "doubt": doubt.to_string()});
    let facts = json!({"partitions": Vec::from_iter(doubts.iter().map(facts)), "accepted": accept, "unchecked": unseen});
    let count = some(doubts.len() as u64, "partition");
    let summary = match (doubts.is_empty(), accept) {
        (true, _) => format!("No partition of {job} is in doubt."),
        (false, true) => format!("Accepted {count}, with every row kept. The job can start."),
        (false, false) => format!(
            "{count} in doubt: an open replays each, or stops. To go on with the rows that they have, \
             run this again with --accept."
        ),
    };
    let lines = doubts.iter().map(|(partition, doubt)| format!("{partition} {doubt}\n"));
    let unchecked =
        |store| format!("{job}/{store} is not checked: the log shows no changelog of it\n");
    let lines = lines.chain(unseen.iter().map(unchecked));
    output.print(&facts, || lines.collect::<String>() + &summary)?;
    Ok(if doubts.is_empty() || accept { ExitCode::SUCCESS } else { Exit::Failed.into() })
}

/// The doubts that come from a Rust job's input positions. `None` if it has no topics in Kafka.
#[cfg_attr(not(feature = "kafka"), expect(unused_variables, reason = "only Kafka has them"))]
async fn stream_times(
    client: &Client,
    log: &Log,
    job: &Name,
    accept: bool,
) -> Result<Option<Doubts>> {
    match log {
        #[cfg(feature = "lab")]
        Log::StandIn(_) => Ok(None),
        #[cfg(feature = "kafka")]
        Log::Kafka(log) => {
            let Some(positions) = log.positions(job).await? else { return Ok(None) };
            let visit = async |task| {
                let partitions = positions.stream_times_in_doubt(client, task).await?;
                if accept && !partitions.is_empty() {
                    positions.accept_stream_times(client, task).await?;
                }
                Ok(partitions.into_iter().map(|it| (it, Doubt::StreamTime)).collect())
            };
            visit_all("checking positions", 0..positions.tasks(), visit).await.map(Some)
        }
    }
}

async fn visit_all<T>(
    doing: &'static str,
    all: impl ExactSizeIterator<Item = T>,
    visit: impl AsyncFn(T) -> Result<Doubts, Error>,
) -> Result<Doubts> {
    let bar = progress(doing, Some(all.len() as u64));
    let visits = stream::iter(all).map(|it| visit(it)).buffer_unordered(MAX_CONCURRENT_TASKS);
    visits.inspect(|_| bar.inc(1)).try_concat().await.map_err(log_work_error)
}
