//! `tidemark verify`.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use bytesize::ByteSize;
use futures::{StreamExt, stream};
use serde_json::json;
use tidemark_client::{Client, PartitionId, Verified};
use tidemark_protocol::Name;

use crate::connect::{Log, LogArgs, NodeArgs};
use crate::console_io::{Output, progress};
use crate::exit_code::{Exit, log_work_error};

#[derive(clap::Args)]
pub struct Args {
    /// The job whose partitions to check. It can keep running
    job: Name,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    log: LogArgs,
    /// The memory for comparing. With less, the log is read more times
    #[arg(long, default_value = "1GiB", value_name = "SIZE")]
    memory: ByteSize,
    /// How many partitions to check at once
    #[arg(long, default_value = "4", value_name = "N")]
    parallel: NonZeroUsize,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main]
pub async fn run(
    Args { job, output, log, memory, parallel, nodes }: Args,
) -> anyhow::Result<ExitCode> {
    let (client, log) = (nodes.client()?, log.connect()?);
    let partitions = partitions(&client, &log, &job).await?;
    let log = log.changelog();
    let memory_bytes = memory.as_u64() / parallel.get().min(partitions.len()) as u64;
    let mut outcomes = stream::iter(&partitions)
        .map(async |partition| (partition, client.verify(partition, log, memory_bytes).await))
        .buffered(parallel.get());
    let (mut agreed, mut uncompared, mut failures) = (0, 0, Vec::new());
    let bar = progress("verifying", Some(partitions.len() as u64));
    while let Some((partition, outcome)) = outcomes.next().await {
        let mut facts = match &outcome {
            Ok(Verified { files, stored_bytes, offset, rows, compared }) => json!({
                "compared": compared, "offset": offset, "rows": rows, "files": files, "stored_bytes": stored_bytes,
            }),
            Err(error) => json!({"error": error.to_string()}),
        };
        facts["partition"] = partition.to_string().into();
        let line = match outcome {
            Ok(verified) if verified.compared => {
                agreed += 1;
                format!("ok: {}", summary(verified))
            }
            Ok(verified) => {
                uncompared += 1;
                format!("not compared, since the log no longer covers it: {}", summary(verified))
            }
            Err(error) => format!("FAILED: {}", failures.push_mut(log_work_error(error))),
        };
        bar.suspend(|| output.print(&facts, || format!("{partition} {line}")))?;
        bar.inc(1);
    }
    bar.finish_and_clear();
    let failed = failures.len();
    let text =
        || format!("{agreed} agree with the log, {uncompared} not compared, {failed} failed");
    output.print(&json!({"agreed": agreed, "uncompared": uncompared, "failed": failed}), text)?;
    Ok(failures.iter().map(Exit::of).max().map_or(ExitCode::SUCCESS, Into::into))
}

#[cfg_attr(
    not(feature = "kafka"),
    expect(unused_variables, reason = "only Kafka needs the client")
)]
async fn partitions(client: &Client, log: &Log, job: &Name) -> anyhow::Result<Vec<PartitionId>> {
    let mut found = Vec::new();
    let absent = match log {
        #[cfg(feature = "lab")]
        Log::StandIn(log) => {
            found.extend(log.partitions(job).await?.into_iter().map(|(partition, _)| partition));
            format!("the log knows no job named {job}")
        }
        #[cfg(feature = "kafka")]
        Log::Kafka(log) => {
            for partition in log.candidates(job).await? {
                // One that is corrupt or too large to load is checked too, and so its error is shown.
                match client.describe_for_drop(&partition).await {
                    Ok(store) if !store.exists && !store.has_predecessor => {}
                    Ok(_) | Err(tidemark_client::Error::Corrupt(_)) => found.push(partition),
                    Err(error) => return Err(error.into()),
                }
            }
            format!("no changelog of a job named {job} is in the store")
        }
    };
    if found.is_empty() { Err(Exit::Absent.because(absent)) } else { Ok(found) }
}

fn summary(Verified { files, stored_bytes, offset, rows, .. }: Verified) -> String {
    format!("{rows} rows at offset {offset}, {files} intact files of {}", ByteSize(stored_bytes))
}
