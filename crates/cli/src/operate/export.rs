//! `tidemark export`.

use std::collections::BTreeSet;
use std::process::ExitCode;

use futures::{StreamExt, stream};
use serde_json::json;
use tidemark_backup::Target;
use tidemark_client::{Client, Error, PartitionId};

use super::catch_up::catch_up;
use super::snapshot_copy::copy_error;
use crate::connect::{KafkaArgs, Log, NodeArgs};
use crate::console_io::{Output, progress, some};
use crate::constants::CLONED_LOGS_AT_ONCE;
use crate::exit_code::Exit;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("changelog").required(true))]
pub struct Args {
    /// A Kafka Streams job, one of its stores, or one partition. Stop the job first
    #[arg(value_name = "JOB[/STORE[/NUMBER]]")]
    target: Target,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    kafka: KafkaArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main]
pub async fn run(Args { target, output, kafka, nodes }: Args) -> anyhow::Result<ExitCode> {
    let (client, log) = (nodes.client()?, kafka.connect()?.expect("the parser requires --kafka"));
    let partitions = partitions(&client, &target).await.map_err(copy_error)?;
    if partitions.is_empty() {
        return Err(Exit::Absent.because(format!("there is no {target}")));
    }
    let bar = progress("exporting", Some(partitions.len() as u64));
    let export =
        async |it: &PartitionId| log.export(&client, it).await.map(|rows| (it.clone(), rows));
    let exports = stream::iter(&partitions).map(export);
    // One that fails does not stop the others, which would leave their transactions open.
    let outcomes: Vec<_> =
        exports.buffer_unordered(CLONED_LOGS_AT_ONCE).inspect(|_| bar.inc(1)).collect().await;
    let exported: Vec<_> = outcomes.into_iter().collect::<Result<_, _>>().map_err(copy_error)?;
    let rows = exported.iter().map(|(_, rows)| rows).sum();
    for store in partitions.chunk_by(|a, b| a.store == b.store) {
        log.finish_export(store).await.map_err(|error| copy_error(error.into()))?;
    }
    bar.finish_and_clear();
    // Other commands would take the new records for commits that these stores lack.
    let mut written = Vec::new();
    for (partition, rows) in exported {
        // An earlier command may have stopped before its replay.
        if rows > 0 || log.ends_with_export(&partition).await.map_err(|it| copy_error(it.into()))? {
            written.push(partition);
        }
    }
    let behind = catch_up(&client, &Log::Kafka(log), &written).await.map_err(copy_error)?;
    output.print(
        &json!({"partitions": partitions.len(), "rows": rows, "behind": behind}),
        || {
            let done =
                format!("logged {}: the changelogs of {target} lack none now", some(rows, "row"));
            [&[done], &behind[..]].concat().join("\n")
        },
    )?;
    Ok(ExitCode::SUCCESS)
}

/// Those of each store that is not dropped as a whole, store by store.
async fn partitions(client: &Client, target: &Target) -> Result<Vec<PartitionId>, Error> {
    let (mut found, mut stores) = (client.partitions(target.job()).await?, BTreeSet::new());
    found.retain(|partition| target.contains(partition));
    for partition in &found {
        let store = client.describe_from_memory(partition).await?;
        stores.extend((store.exists || store.has_predecessor).then(|| partition.store.clone()));
    }
    found.retain(|partition| stores.contains(&partition.store));
    found.sort_by(|a, b| a.store.cmp(&b.store));
    Ok(found)
}
