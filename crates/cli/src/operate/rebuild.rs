//! `tidemark rebuild`.

use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use serde_json::json;
use tidemark_client::{Ceiling, Client, PartitionId, Prefix, Settings, Timestamp};
use tidemark_protocol::wire::Description;

use super::future_timestamp_flags::TimestampArgs;
use crate::connect::{Log, LogArgs, NodeArgs};
use crate::console_io::{Output, waiting};
use crate::exit_code::log_work_error;
use crate::flag_values::parse_stream_duration;

#[derive(clap::Args)]
pub struct Args {
    /// The partition to rebuild. Its owner, if it has one, is fenced and must open it again
    #[arg(value_name = "JOB/STORE/NUMBER")]
    partition: PartitionId,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    log: LogArgs,
    /// The store's retention, or 0s for none. Needed if its manifest is corrupt or missing
    #[arg(long, value_parser = parse_stream_duration, value_name = "TIME", requires = "prefix")]
    retention: Option<Duration>,
    /// The store's prefix length, or 0 for none. Needed with --retention
    #[arg(long, value_name = "N", requires = "retention", group = "prefix")]
    prefix_bytes: Option<u32>,
    /// In place of --prefix-bytes: the store's prefixes end with the bytes 00 01
    #[arg(long, requires = "retention", group = "prefix")]
    escaped_prefix: bool,
    // Gets a stopped job going again with the rows that only its store has; there is no figure for
    // that. Off since deleted rows may come back. Turn it on when an open has stopped for a log
    // that does not cover its store, and stale rows are the lesser harm. See
    // journal/bugs/log-compaction-turned-off-hides-a-forgotten-delete.md.
    /// Drop nothing. Let the next open or import go on with the rows that the partition has, although
    /// it may lack deletes that log compaction has removed
    #[arg(long, conflicts_with_all = ["retention", "ceiling"])]
    keep_rows: bool,
    #[command(flatten)]
    timestamps: TimestampArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let settings = match args.retention {
        Some(retention) => {
            let prefix = Prefix::from_fields(args.prefix_bytes.unwrap_or(0), args.escaped_prefix);
            Some(Settings::new(retention.as_millis().try_into()?, prefix))
        }
        None => None,
    };
    let client = Client::new(args.timestamps.config(args.nodes.config()?));
    let (log, partition, ceiling) = (args.log.connect()?, &args.partition, args.timestamps.ceiling);
    if args.keep_rows {
        let offset = client.keep_rows(partition, log.changelog()).await.map_err(log_work_error)?;
        let facts = json!({"partition": partition.to_string(), "offset": offset});
        args.output.print(&facts, || {
            format!("{partition} keeps its rows, and may go on from offset {offset}")
        })?;
        return Ok(ExitCode::SUCCESS);
    }
    let began_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis();
    let spinner = waiting("replaying the log");
    // `None` if an owner has opened the partition meanwhile.
    let offset = match log {
        #[cfg(feature = "lab")]
        Log::StandIn(log) => Some(
            client
                .rebuild(partition, &log, settings.clone(), ceiling)
                .await
                .map_err(log_work_error)?,
        ),
        #[cfg(feature = "kafka")]
        Log::Kafka(log) => {
            use tidemark_kafka::{Importer, Outcome};
            let importer = Importer::new(
                client.clone(),
                log,
                &partition.task.job,
                std::num::NonZeroUsize::MIN,
            )?;
            let outcome = importer.with_ceiling(ceiling).rebuild(partition, settings.clone()).await;
            match outcome.map_err(log_work_error)? {
                Outcome::Filled(offset) => Some(offset),
                Outcome::Yielded => None,
            }
        }
    };
    drop(spinner);
    if offset.is_none() && (settings.is_some() || ceiling.is_some()) {
        check_kept(
            partition,
            &client.describe_from_memory(partition).await?,
            (settings, ceiling),
            began_ms,
        )?;
    }
    let what = match offset {
        Some(offset) => format!("is rebuilt, up to offset {offset}"),
        None => "was dropped, and its owner is replaying it from the log".into(),
    };
    let facts = json!({"partition": partition.to_string(), "offset": offset});
    args.output.print(&facts, || format!("{partition} {what}"))?;
    Ok(ExitCode::SUCCESS)
}

/// An owner that creates the partition gives it its own settings. It inherits no ceiling if there was no
/// manifest to drop.
fn check_kept(
    partition: &PartitionId,
    store: &Description,
    (settings, ceiling): (Option<Settings>, Option<Timestamp>),
    began_ms: u128,
) -> anyhow::Result<()> {
    ensure!(
        settings.is_none_or(|given| store.settings == Some(given.into())),
        "an owner opened {partition} first, and made it with its own settings: stop the job, and \
         run this again"
    );
    if let Some(ceiling) = ceiling {
        let is_given =
            |kept| kept == ceiling.0 || ceiling == Ceiling::NOW && u128::from(kept) >= began_ms;
        ensure!(
            store.ceiling.is_some_and(|kept| is_given(kept.max_timestamp_ms)),
            "an owner opened {partition} before it had the ceiling: run this again"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rebuild_fails_if_an_owner_has_made_the_store_with_other_settings() {
        let keeping = |retention_ms| Settings::new(retention_ms, Prefix::NONE);
        let store = Description { settings: Some(keeping(60).into()), ..Description::default() };
        let check = |given| check_kept(&"job/store/0".parse().unwrap(), &store, (given, None), 0);
        assert!(check(None).is_ok() && check(Some(keeping(60))).is_ok());
        assert!(check(Some(keeping(120))).is_err_and(|it| it.to_string().contains("stop the job")));
    }
}
