//! `tidemark clone`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_backup::{CLONE_ORIGIN, Copier, LogStart, Target};
use tidemark_client::{Client, Error};
use tidemark_env::Env;
use tidemark_kafka::CloneLogs;
use tidemark_protocol::{Name, PartitionId};

use super::snapshot_copy::{copy, copy_error, open};
use crate::connect::{KafkaArgs, NodeArgs};
use crate::console_io::{Output, progress, waiting};
use crate::constants::CLONED_LOGS_AT_ONCE;
use crate::exit_code::log_work_error;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("changelog").required(true))]
pub struct Args {
    /// The job that the snapshot is of. It can keep running
    job: Name,
    /// The snapshot's name
    snapshot: Name,
    /// The new job. With Kafka Streams, that is its application.id
    clone: Name,
    /// The bucket that has the snapshot's backup [default: the snapshot is in the cluster]
    #[arg(long, value_name = "URL")]
    from: Option<String>,
    // Saves the time and the room that all rows take in Kafka. Off since nothing can stop Streams from filling
    // RocksDB from such a changelog. For tests, and rollbacks that cannot wait. See journal/backups-and-clones.md.
    /// Do not write the rows to a Kafka Streams clone's changelogs. That is far faster, but if the
    /// clone is ever switched to RocksDB, it loses them without an error
    #[arg(long)]
    never_on_rocksdb: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    kafka: KafkaArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { job, snapshot, clone, from, never_on_rocksdb, output, kafka, nodes } = args;
    let (client, log) = (nodes.client()?, kafka.connect()?.expect("the parser requires --kafka"));
    let source =
        open(&client, from.as_deref(), &Target::Stores(job.clone(), None), &snapshot).await?;
    let has_stores =
        source.snapshot().check_clone(&client, &clone).await.map_err(log_work_error)?;
    let spinner = waiting("making the changelogs");
    let logs =
        log.prepare_clone(&clone, &source.snapshot().parts, never_on_rocksdb, has_stores).await;
    let logs = logs.map_err(|error| log_work_error(error.into()))?;
    drop(spinner);
    let copier = Copier::new(&Env::system(), source);
    let starts = log_rows(&copier, (&client, &clone), &logs).await.map_err(copy_error)?;
    let source = copier.into_source();
    let copied =
        copy(source, async |copier| copier.clone_to(&client, &clone, &starts).await).await?;
    let advice = match logs.take_rows() {
        true => String::new(),
        false => {
            format!("\nIts changelogs lack those rows, so back up its snapshot {CLONE_ORIGIN}.")
        }
    };
    output.print(&copied.facts(), || {
        format!(
            "{clone} is ready to start from snapshot {snapshot} of {job}: {}{advice}",
            copied.text()
        )
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Writes the snapshot's rows to the changelogs that are to have them. Returns where each partition's clone starts.
async fn log_rows(
    copier: &Copier,
    clone: (&Client, &Name),
    logs: &CloneLogs,
) -> Result<BTreeMap<PartitionId, LogStart>, Error> {
    let bar = progress("rows in the changelogs", None);
    let log_partition = async |partition: &PartitionId| {
        let write = copier.with_rows(clone, partition, async |reader| {
            let rows = reader.scan(logs.logged_keys(partition).into()).await?.value;
            logs.write_rows(partition, rows.inspect_ok(|_| bar.inc(1))).await
        });
        if logs.lacks_rows(partition).await? {
            write.await?;
        }
        Ok::<_, Error>((partition.clone(), logs.seal(partition).await?))
    };
    let partitions = stream::iter(copier.snapshot().parts.keys()).map(log_partition);
    let starts = partitions.buffer_unordered(CLONED_LOGS_AT_ONCE).try_collect().await?;
    logs.finish().await?;
    Ok(starts)
}
