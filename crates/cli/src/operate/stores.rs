//! `tidemark stores`.

use std::process::ExitCode;
use std::time::Duration;

use humantime::format_duration;
use tidemark_monitor::StoreSummary;
use tidemark_protocol::Name;

use crate::connect::NodeArgs;
use crate::console_io::{Output, progress, size, table};
use crate::constants::COMMAND_TIMEOUT;
use crate::exit_code::Exit;

#[derive(clap::Args)]
pub struct Args {
    /// Only this job's, with each partition's durable offset. Its log may be trimmed up to there
    job: Option<Name>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { job, output, nodes }: Args) -> anyhow::Result<ExitCode> {
    let stores = list(&nodes, job.as_ref(), None).await?;
    output.print(&stores, || match (&stores[..], &job) {
        ([], _) => "There is no store.".into(),
        (_, None) => text(&stores),
        (_, Some(_)) => [durable_offsets(&stores), text(&stores)].join("\n\n"),
    })?;
    let is_intact = stores.iter().all(|it| it.corrupt.is_empty() && it.damaged_files.is_empty());
    Ok(if is_intact { ExitCode::SUCCESS } else { Exit::Corrupt.into() })
}

pub async fn list(
    nodes: &NodeArgs,
    job: Option<&Name>,
    store: Option<&Name>,
) -> anyhow::Result<Vec<StoreSummary>> {
    Ok(nodes.admin(COMMAND_TIMEOUT)?.stores(job, store, manifest_progress()).await?)
}

/// Shows how many manifests have been read, of how many, until it is dropped.
pub fn manifest_progress() -> impl Fn(usize, usize) {
    let bar = progress("reading manifests", Some(0));
    move |done, all| {
        bar.set_length(all as u64);
        bar.set_position(done as u64);
    }
}

fn durable_offsets(stores: &[StoreSummary]) -> String {
    let rows = stores.iter().flat_map(|StoreSummary { job, store, durable_offsets, .. }| {
        durable_offsets
            .iter()
            .map(move |(task, at)| [format!("{job}/{store}/{task}"), at.to_string()])
    });
    table(["partition", "durable"], 1, rows)
}

pub fn text(stores: &[StoreSummary]) -> String {
    let row = |it: &StoreSummary| {
        let retention = format_duration(Duration::from_millis(it.retention_ms));
        [
            format!("{}/{}", it.job, it.store),
            if it.retention_ms == 0 { "-".into() } else { retention.to_string() },
            it.tasks.len().to_string(),
            size(it.stored_bytes),
            it.durable.to_string(),
            it.max_runs.to_string(),
        ]
    };
    let heads = ["store", "retention", "partitions", "stored", "durable", "runs"];
    let corrupt = stores.iter().flat_map(|StoreSummary { job, store, corrupt, .. }| {
        corrupt.iter().map(move |task| format!("\nthe manifest of {job}/{store}/{task} is corrupt"))
    });
    let damaged = stores.iter().flat_map(|store| store.damaged_files.values());
    let damaged =
        damaged.map(|path| format!("\n{path} is corrupt or missing: trim no more of its log"));
    table(heads, 2, stores.iter().map(row)) + &corrupt.chain(damaged).collect::<String>()
}
