//! `tidemark verify`.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::process::ExitCode;

use bytesize::ByteSize;
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use serde_json::json;
use tidemark_backup::Target;
use tidemark_client::{Client, PartitionId, Verified};
#[cfg(feature = "kafka")]
use tidemark_kafka::StoreFormat;
use tidemark_monitor::StoreSummary;
use tidemark_protocol::{Name, wire};

use super::{snapshot, stores};
use crate::connect::{Log, LogArgs, NodeArgs};
use crate::console_io::{Output, progress};
use crate::constants::{
    LEAST_CONCURRENT_VERIFIES, MOST_CONCURRENT_VERIFIES, VERIFY_MEMORY_PER_STORED_BYTE,
};
use crate::exit_code::{Exit, log_work_error};

const NOT_STORED: &str = "it is not in the store";

#[derive(clap::Args)]
#[command(mut_group("changelog", |it| it.required(false)))]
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
    /// How many partitions to check at once [default: 4, or up to 64 if they fit the memory]
    #[arg(long, value_name = "N")]
    parallel: Option<NonZeroUsize>,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main]
pub async fn run(
    Args { job, only, output, log, memory, parallel, nodes }: Args,
) -> anyhow::Result<ExitCode> {
    let (client, log) = (nodes.client()?, log.connect_if_named()?);
    // Listed first: a partition that is made meanwhile then has its changelog in the later answer.
    let stores = stores::list(&nodes, Some(&job), None).await?;
    let parallel = parallel.map_or_else(|| fitting(&stores, memory), NonZeroUsize::get);
    let Partitions { paired, unpaired, without_log, only_stored, only_snapshots } =
        partitions(&client, &nodes, log.as_ref(), &job, &stores, &only).await?;
    let log = || log.as_ref().expect("only a log pairs a partition").changelog();
    let memory_bytes = memory.as_u64() / paired.len().clamp(1, parallel) as u64;
    let mut outcomes = stream::iter(&paired)
        .map(async |partition| (partition, client.verify(partition, log(), memory_bytes).await))
        .buffered(parallel);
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
    let mut intact = 0;
    for (partitions, why) in
        [(without_log, Files::WithoutLog), (only_snapshots, Files::OfSnapshots)]
    {
        let corrupt = verify_files(&client, &partitions, why, parallel, output).await?;
        intact += partitions.len() - corrupt.len();
        failures.extend(corrupt);
    }
    let why = Files::Uncompared("it has no changelog");
    let corrupt = verify_files(&client, &only_stored, why, parallel, output).await?;
    uncompared += only_stored.len() - corrupt.len();
    failures.extend(corrupt);
    for (partition, why) in unpaired {
        let facts = json!({"partition": partition.to_string(), "compared": false, "reason": why});
        output.print(&facts, || format!("{partition} not compared, since {why}"))?;
    }
    let failed = failures.len();
    let mut text =
        format!("{agreed} agree with the log, {uncompared} not compared, {failed} failed");
    if intact > 0 {
        text = format!("{intact} are intact and need no log, {text}");
    }
    let counts =
        json!({"intact": intact, "agreed": agreed, "uncompared": uncompared, "failed": failed});
    output.print(&counts, || text)?;
    let worst = failures.iter().map(Exit::of).max();
    Ok(worst.or((uncompared > 0).then_some(Exit::Uncompared)).map_or(ExitCode::SUCCESS, Into::into))
}

/// How many partitions to check at once. A small one mostly waits for object storage. A large one needs
/// memory, or its log is read more times.
fn fitting(stores: &[StoreSummary], memory: ByteSize) -> usize {
    let largest = stores.iter().map(|it| it.stored_bytes / it.tasks.len().max(1) as u64).max();
    let needed = largest.unwrap_or(0).saturating_mul(VERIFY_MEMORY_PER_STORED_BYTE).max(1);
    (memory.as_u64() / needed).clamp(LEAST_CONCURRENT_VERIFIES, MOST_CONCURRENT_VERIFIES) as usize
}

/// Why only the files of a partition are checked.
#[derive(Clone, Copy)]
enum Files {
    WithoutLog,
    /// It has no present rows.
    OfSnapshots,
    /// It should have a log.
    Uncompared(&'static str),
}

/// For partitions whose rows there is nothing to compare with. Returns their errors.
async fn verify_files(
    client: &Client,
    partitions: &[PartitionId],
    why: Files,
    parallel: usize,
    output: Output,
) -> anyhow::Result<Vec<anyhow::Error>> {
    // An idle primary does not know that an operator has put another manifest back.
    let verify = |partition| {
        let refreshed = client.describe_for_drop(partition);
        refreshed
            .and_then(move |_| client.verify_on_nodes(partition))
            .map(move |it| (partition, it))
    };
    let (mut outcomes, mut failures) =
        (stream::iter(partitions).map(verify).buffered(parallel), Vec::new());
    while let Some((partition, outcome)) = outcomes.next().await {
        let (mut facts, line) = match outcome {
            Ok(wire::Verified { files, bytes }) => {
                let intact = format!("{files} intact files of {}", ByteSize(bytes));
                let (mut facts, line) = match why {
                    Files::WithoutLog => {
                        (json!({"without_log": true}), format!("ok: it has no log, and {intact}"))
                    }
                    Files::OfSnapshots => (
                        json!({"only_snapshots": true}),
                        format!("ok: it has only snapshots, with {intact}"),
                    ),
                    Files::Uncompared(why) => (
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
    /// Those that were dropped, or have yet to be opened at a snapshot that was restored.
    only_snapshots: Vec<PartitionId>,
}

#[cfg_attr(
    not(feature = "kafka"),
    expect(unused_variables, reason = "only Kafka needs the client")
)]
async fn partitions(
    client: &Client,
    nodes: &NodeArgs,
    log: Option<&Log>,
    job: &Name,
    stores: &[StoreSummary],
    only: &[Name],
) -> anyhow::Result<Partitions> {
    let (mut stored, mut without_log) = (Vec::new(), BTreeSet::new());
    for store in stores {
        stored.extend(store.partitions()?);
        if store.without_log {
            without_log.extend(store.partitions()?);
        }
    }
    let snapshots =
        snapshot::list(nodes, Some(&Target::Stores(job.clone(), None))).await?.snapshots;
    let existing = BTreeSet::from_iter(stored.iter().cloned());
    let with_snapshots = BTreeSet::from_iter(snapshots.into_iter().flat_map(|it| it.partitions));
    stored.extend(with_snapshots.difference(&existing).cloned());
    let mut logged = match log {
        Some(log) => log.partitions(job).await?,
        None => Vec::new(),
    };
    let is_known = |name| stored.iter().chain(&logged).any(|partition| is_of(partition, name));
    if let Some(name) = only.iter().find(|name| !is_known(name)) {
        return Err(Exit::Absent.because(format!("{job} has no store named {name}")));
    }
    let is_wanted = |id: &PartitionId| only.is_empty() || only.iter().any(|name| is_of(id, name));
    stored.retain(is_wanted);
    logged.retain(is_wanted);
    let (mut found, absent) = match log {
        None => (Partitions::default(), format!("there is no {job}")),
        #[cfg(feature = "lab")]
        Some(Log::StandIn(_)) => {
            let is_dropped = |it: &mut _| with_snapshots.contains(it) && !existing.contains(it);
            let unpaired = logged.extract_if(.., is_dropped).map(|it| (it, NOT_STORED)).collect();
            (
                Partitions { paired: logged, unpaired, ..Partitions::default() },
                format!("the log knows no job named {job}"),
            )
        }
        #[cfg(feature = "kafka")]
        Some(Log::Kafka(log)) => (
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
            false if !existing.contains(&partition) => found.only_snapshots.push(partition),
            false if log.is_none() => {
                return Err(Exit::Usage.because(format!("{partition} has a log, so give --kafka")));
            }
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
    use futures::TryStreamExt;
    use tidemark_client::{Changelog, Error, Offset};

    use crate::constants::{MAX_CONCURRENT_DESCRIBES, MAX_CONCURRENT_TASKS};

    let (mut found, mut absent) = (Partitions::default(), Vec::new());
    let mut described = stream::iter(candidates)
        .map(async |partition| (client.describe_for_drop(&partition).await, partition))
        .buffered(MAX_CONCURRENT_DESCRIBES);
    while let Some((description, partition)) = described.next().await {
        // One that is corrupt or too large to load is checked too, and so its error is shown.
        match description {
            Ok(store) if !store.exists && !store.has_predecessor => absent.push(partition),
            Ok(_) | Err(Error::Corrupt(_)) => found.paired.push(partition),
            Err(error) => return Err(error.into()),
        }
    }
    let moved: BTreeSet<_> = found.paired.iter().map(|partition| &partition.store).collect();
    let moved_topics = BTreeSet::from_iter(moved.iter().copied().map(StoreFormat::name_in_any_job));
    let (mut unmoved, mut lacking) = (BTreeSet::new(), Vec::new());
    for partition in &absent {
        let name = StoreFormat::name_in_any_job(&partition.store);
        let why = if moved.contains(&partition.store) {
            NOT_STORED
        } else if !moved_topics.contains(name) && unmoved.insert((name, partition.task.index)) {
            "Tidemark has no partition of that store. If it stays local or is another job's, name \
             the others with --store"
        } else {
            continue;
        };
        lacking.push((partition.clone(), why));
    }
    let if_logged = async |(partition, why)| {
        let extent = log.extent(&partition).await;
        extent.map(|it| (it.end > Offset::ZERO).then_some((partition, why)))
    };
    let logged = stream::iter(lacking).map(if_logged).buffered(MAX_CONCURRENT_TASKS);
    found.unpaired = logged.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
    Ok(found)
}

fn summary(Verified { files, stored_bytes, offset, rows, .. }: Verified) -> String {
    format!("{rows} rows at offset {offset}, {files} intact files of {}", ByteSize(stored_bytes))
}
