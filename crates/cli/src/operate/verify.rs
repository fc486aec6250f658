//! `tidemark verify`.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::process::ExitCode;

use bytesize::ByteSize;
use futures::{StreamExt, stream};
use serde_json::json;
use tidemark_client::{Client, PartitionId, Verified};
#[cfg(feature = "kafka")]
use tidemark_kafka::StoreFormat;
use tidemark_protocol::{Name, wire};

use super::stores;
use crate::connect::{Log, LogArgs, NodeArgs};
use crate::console_io::{Output, progress};
use crate::exit_code::{Exit, log_work_error};

#[derive(clap::Args)]
pub struct Args {
    /// The job whose partitions to check. It can keep running
    job: Name,
    /// Check only this store; give it once for each. That leaves out stores which stay local, and the
    /// topics of a job with a longer name [default: all]
    #[arg(long = "store", value_name = "NAME")]
    only: Vec<Name>,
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
    Args { job, only, output, log, memory, parallel, nodes }: Args,
) -> anyhow::Result<ExitCode> {
    let (client, log) = (nodes.client()?, log.connect()?);
    let Partitions { paired, unpaired, without_log, only_stored } =
        partitions(&client, &nodes, &log, &job, &only).await?;
    let log = log.changelog();
    let memory_bytes = memory.as_u64() / paired.len().clamp(1, parallel.get()) as u64;
    let mut outcomes = stream::iter(&paired)
        .map(async |partition| (partition, client.verify(partition, log, memory_bytes).await))
        .buffered(parallel.get());
    let (mut agreed, mut uncompared, mut failures) = (0, unpaired.len(), Vec::new());
    let bar = progress("verifying", Some(paired.len() as u64));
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
    failures.extend(verify_files(&client, &without_log, None, parallel, output).await?);
    let why = Some("it has no changelog");
    let corrupt = verify_files(&client, &only_stored, why, parallel, output).await?;
    uncompared += only_stored.len() - corrupt.len();
    failures.extend(corrupt);
    for (partition, why) in unpaired {
        let facts = json!({"partition": partition.to_string(), "compared": false, "reason": why});
        output.print(&facts, || format!("{partition} not compared, since {why}"))?;
    }
    let failed = failures.len();
    let text =
        || format!("{agreed} agree with the log, {uncompared} not compared, {failed} failed");
    output.print(&json!({"agreed": agreed, "uncompared": uncompared, "failed": failed}), text)?;
    let worst = failures.iter().map(Exit::of).max();
    Ok(worst.or((uncompared > 0).then_some(Exit::Uncompared)).map_or(ExitCode::SUCCESS, Into::into))
}

/// For partitions whose rows there is nothing to compare with. Those that should have a log come with the reason
/// `why` not. Returns their errors.
async fn verify_files(
    client: &Client,
    partitions: &[PartitionId],
    why: Option<&str>,
    parallel: NonZeroUsize,
    output: Output,
) -> anyhow::Result<Vec<anyhow::Error>> {
    let verify = async |partition| (partition, client.verify_on_nodes(partition).await);
    let (mut outcomes, mut failures) =
        (stream::iter(partitions).map(verify).buffered(parallel.get()), Vec::new());
    while let Some((partition, outcome)) = outcomes.next().await {
        let (mut facts, line) = match outcome {
            Ok(wire::Verified { files, bytes }) => {
                let intact = format!("{files} intact files of {}", ByteSize(bytes));
                let (mut facts, line) = match why {
                    None => {
                        (json!({"without_log": true}), format!("ok: it has no log, and {intact}"))
                    }
                    Some(why) => (
                        json!({"compared": false, "reason": why}),
                        format!("not compared, since {why}: {intact}"),
                    ),
                };
                (facts["files"], facts["stored_bytes"]) = (files.into(), bytes.into());
                (facts, line)
            }
            Err(error) => (
                json!({"error": error.to_string()}),
                format!("FAILED: {}", failures.push_mut(log_work_error(error))),
            ),
        };
        facts["partition"] = partition.to_string().into();
        output.print(&facts, || format!("{partition} {line}"))?;
    }
    Ok(failures)
}

/// A job's partitions, from both the log and the store.
#[derive(Default)]
struct Partitions {
    /// Those to compare.
    paired: Vec<PartitionId>,
    /// Those that only the log has, each with the reason.
    unpaired: Vec<(PartitionId, &'static str)>,
    without_log: Vec<PartitionId>,
    /// Those whose changelog is gone or hidden, so that the store may have their only copy.
    only_stored: Vec<PartitionId>,
}

#[cfg_attr(
    not(feature = "kafka"),
    expect(unused_variables, reason = "only Kafka needs the client")
)]
async fn partitions(
    client: &Client,
    nodes: &NodeArgs,
    log: &Log,
    job: &Name,
    only: &[Name],
) -> anyhow::Result<Partitions> {
    // Listed first: a partition that is made meanwhile then has its changelog in the later answer.
    let (mut stored, mut without_log) = (Vec::new(), BTreeSet::new());
    for store in stores::list(nodes, Some(job), None).await? {
        stored.extend(store.partitions()?);
        if store.without_log {
            without_log.extend(store.partitions()?);
        }
    }
    let mut logged = log.partitions(job).await?;
    let is_known = |name| stored.iter().chain(&logged).any(|partition| is_of(partition, name));
    if let Some(name) = only.iter().find(|name| !is_known(name)) {
        return Err(Exit::Absent.because(format!("{job} has no store named {name}")));
    }
    let is_wanted = |id: &PartitionId| only.is_empty() || only.iter().any(|name| is_of(id, name));
    stored.retain(is_wanted);
    logged.retain(is_wanted);
    let (mut found, absent) = match log {
        #[cfg(feature = "lab")]
        Log::StandIn(_) => (
            Partitions { paired: logged, ..Partitions::default() },
            format!("the log knows no job named {job}"),
        ),
        #[cfg(feature = "kafka")]
        Log::Kafka(log) => (
            partitions_in_kafka(client, log, logged).await?,
            format!("no changelog of a job named {job} is in the store"),
        ),
    };
    if found.paired.is_empty() && stored.is_empty() {
        return Err(Exit::Absent.because(absent));
    }
    let paired: BTreeSet<_> = found.paired.iter().collect();
    for partition in stored.into_iter().filter(|id| !paired.contains(id)) {
        match without_log.contains(&partition) {
            true => found.without_log.push(partition),
            false => found.only_stored.push(partition),
        }
    }
    Ok(found)
}

/// Whether `name` is that of the partition's store, in Tidemark or in its job.
fn is_of(partition: &PartitionId, name: &Name) -> bool {
    #[cfg(feature = "kafka")]
    if StoreFormat::name_in_any_job(&partition.store) == name.as_str() {
        return true;
    }
    partition.store == *name
}

/// A topic's name does not tell its format, so each has several `candidates` for each task.
#[cfg(feature = "kafka")]
async fn partitions_in_kafka(
    client: &Client,
    log: &tidemark_kafka::KafkaLog,
    candidates: Vec<PartitionId>,
) -> anyhow::Result<Partitions> {
    use tidemark_client::{Changelog, Error, Offset};
    let (mut found, mut absent) = (Partitions::default(), Vec::new());
    for partition in candidates {
        // One that is corrupt or too large to load is checked too, and so its error is shown.
        match client.describe_for_drop(&partition).await {
            Ok(store) if !store.exists && !store.has_predecessor => absent.push(partition),
            Ok(_) | Err(Error::Corrupt(_)) => found.paired.push(partition),
            Err(error) => return Err(error.into()),
        }
    }
    let moved: BTreeSet<_> = found.paired.iter().map(|partition| &partition.store).collect();
    let moved_topics = BTreeSet::from_iter(moved.iter().copied().map(StoreFormat::name_in_any_job));
    let mut unmoved = BTreeSet::new();
    for partition in &absent {
        let name = StoreFormat::name_in_any_job(&partition.store);
        let why = if moved.contains(&partition.store) {
            "it is not in the store"
        } else if !moved_topics.contains(name) && unmoved.insert((name, partition.task.index)) {
            "Tidemark has no partition of that store. If it stays local or is another job's, name \
             the others with --store"
        } else {
            continue;
        };
        if log.extent(partition).await?.end > Offset::ZERO {
            found.unpaired.push((partition.clone(), why));
        }
    }
    Ok(found)
}

fn summary(Verified { files, stored_bytes, offset, rows, .. }: Verified) -> String {
    format!("{rows} rows at offset {offset}, {files} intact files of {}", ByteSize(stored_bytes))
}
