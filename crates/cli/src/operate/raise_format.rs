//! `tidemark raise-format`.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tidemark_client::Error;
use tidemark_monitor::Detail;
use tidemark_protocol::{Format, Reason};
use tidemark_rpc::CallError;
use tidemark_tree::manifest_path;

use super::{snapshot, stores};
use crate::connect::NodeArgs;
use crate::console_io::{Confirmation, Output};
use crate::constants::{MAX_CONCURRENT_SPARES, STATUS_TIMEOUT};
use crate::exit_code::Exit;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { confirmation, output, nodes }: Args) -> anyhow::Result<ExitCode> {
    let admin = nodes.admin(STATUS_TIMEOUT)?;
    let before = admin.overview(&Detail::default()).await?.format;
    let after = before.max(Format::NEWEST);
    if before < after {
        let warning = format!(
            "This raises the cluster's format from {before} to {after}, for good. Nodes of \
             releases that cannot read format {after} will refuse to join."
        );
        confirmation.ask(&warning, "raise")?;
    }
    // Even if it is raised already, so that a raise that was cut short is finished.
    admin.raise_format(after).await.map_err(|error| match error {
        CallError::Refused(why) if why.reason() == Reason::OldFormat => {
            Exit::Failed.because(why.message)
        }
        other => other.into(),
    })?;
    write_spares(&nodes)
        .await
        .context("the format is raised, but some manifests have no spare yet: run this again")?;
    let text = || match before < after {
        true => format!("the cluster's format is now {after}"),
        false => format!("the cluster's format is {after} already"),
    };
    output.print(&json!({"before": before, "format": after}), text)?;
    Ok(ExitCode::SUCCESS)
}

/// An idle partition would not get its spare until it is next used.
async fn write_spares(nodes: &NodeArgs) -> anyhow::Result<()> {
    let (client, mut partitions) = (nodes.client()?, BTreeSet::new());
    for store in stores::list(nodes, None, None).await? {
        partitions.extend(store.partitions()?);
    }
    let snapshots = snapshot::list(nodes, None).await?.snapshots;
    partitions.extend(snapshots.into_iter().flat_map(|it| it.partitions));
    let write = async |partition| match client.check_file(partition, manifest_path(partition)).await
    {
        // There is nothing to copy.
        Err(Error::Corrupt(_)) => Ok(()),
        outcome => outcome,
    };
    let writes = stream::iter(&partitions).map(write).buffer_unordered(MAX_CONCURRENT_SPARES);
    Ok(writes.try_collect().await?)
}
