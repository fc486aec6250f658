//! `tidemark clone`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_backup::{CLONE_ORIGIN, Copier, LogStart, Target};
use tidemark_client::{Client, Error, Range, Reader};
use tidemark_env::Env;
use tidemark_kafka::{CloneLogs, IfUndeclared, KafkaLog, input_of_clone};
use tidemark_protocol::{Name, PartitionId};

use super::snapshot_copy::{TakenIn, copy, copy_error, open};
use crate::connect::{KafkaArgs, NodeArgs};
use crate::console_io::{Output, progress, waiting};
use crate::constants::CLONED_LOGS_AT_ONCE;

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
    // Off since nothing can check it. See journal/bugs/clone-of-an-undeclared-job-is-a-guess.md.
    /// For a Kafka Streams job that had not declared its topics: you know that the snapshot has offsets
    /// for all its inputs, and that it writes neither to an input nor to a global table's topic
    #[arg(long)]
    accept_undeclared: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    kafka: KafkaArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { job, snapshot, clone, from, accept_undeclared, output, kafka, nodes } = args;
    let if_undeclared =
        if accept_undeclared { IfUndeclared::Accept } else { IfUndeclared::RequireStandstill };
    let (client, log) = (nodes.client()?, kafka.connect()?.expect("the parser requires --kafka"));
    let source = open(
        &client,
        from.as_deref(),
        &Target::Stores(job.clone(), None),
        &snapshot,
        TakenIn::default(),
    )
    .await?;
    let copier = Copier::new(&Env::system(), source);
    let logs =
        make_logs(&client, &log, &copier, &clone, if_undeclared).await.map_err(copy_error)?;
    let starts = log_rows(&copier, (&client, &clone), &logs).await.map_err(copy_error)?;
    let mut source = copier.into_source();
    source.inputs_mut().for_each(|input| *input = input_of_clone(input, &job, &clone));
    let copied =
        copy(source, async |copier| copier.clone_to(&client, &clone, &starts).await).await?;
    logs.check_inputs().await.map_err(|error| copy_error(error.into()))?;
    let state = if logs.has_run() { "has run since it was cloned" } else { "is ready to start" };
    let advice = match logs.take_rows() {
        true => String::new(),
        false => {
            format!("\nIts changelogs lack those rows, so back up its snapshot {CLONE_ORIGIN}.")
        }
    };
    output.print(&copied.facts(), || {
        format!("{clone} {state} from snapshot {snapshot} of {job}: {}{advice}", copied.text())
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Checks the name and the input, keeps the clone's tasks from starting, and then makes what it needs in Kafka.
async fn make_logs(
    client: &Client,
    log: &KafkaLog,
    copier: &Copier,
    clone: &Name,
    if_undeclared: IfUndeclared,
) -> Result<CloneLogs, Error> {
    let (_spinner, snapshot) = (waiting("making the changelogs"), copier.snapshot());
    let stage = snapshot.clone_stage(client, clone).await?;
    let plan = log.plan_clone(clone, &snapshot.parts, stage, if_undeclared).await?;
    snapshot.reserve_clone(client, clone).await?;
    let Some(in_flight) = snapshot.in_flight() else { return plan.make(stream::empty()).await };
    let make = async |reader: Reader| plan.make(reader.scan(Range::all()).await?.value).await;
    copier.with_rows((client, clone), in_flight, make).await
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
    let partitions = stream::iter(copier.snapshot().stores()).map(log_partition);
    let starts = partitions.buffer_unordered(CLONED_LOGS_AT_ONCE).try_collect().await?;
    logs.finish().await?;
    Ok(starts)
}
