//! `tidemark clone`.

use std::process::ExitCode;

use tidemark_backup::CLONE_ORIGIN;
use tidemark_protocol::Name;

use super::snapshot_copy::{copy, open};
use crate::connect::{KafkaArgs, NodeArgs};
use crate::console_io::{Output, waiting};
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
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    kafka: KafkaArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { job, snapshot, clone, from, output, kafka, nodes } = args;
    let (client, log) = (nodes.client()?, kafka.connect()?.expect("the parser requires --kafka"));
    let source = open(&client, from.as_deref(), &job, &snapshot).await?;
    source.snapshot().check_clone(&client, &clone).await.map_err(log_work_error)?;
    let spinner = waiting("making the changelogs");
    let logs = log.prepare_clone(&clone, &source.snapshot().parts).await;
    let logs = logs.map_err(|error| log_work_error(error.into()))?;
    drop(spinner);
    let copied = copy(source, async |copier| copier.clone_to(&client, &clone, &logs).await).await?;
    output.print(&copied.facts(), || {
        format!(
            "{clone} is ready to start from snapshot {snapshot} of {job}: {}\n\
             Its changelogs lack those rows, so back up its snapshot {CLONE_ORIGIN}.",
            copied.text()
        )
    })?;
    Ok(ExitCode::SUCCESS)
}
