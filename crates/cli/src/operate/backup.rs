//! `tidemark backup`.

use std::process::ExitCode;

use tidemark_protocol::Name;

use super::snapshot_copy::{copy, open, open_bucket};
use crate::connect::NodeArgs;
use crate::console_io::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The job
    job: Name,
    /// Its snapshot, as `snapshot list` shows it
    snapshot: Name,
    /// The bucket to copy it to, as in a node's --storage. Files that earlier backups have put there are not copied again
    #[arg(long, value_name = "URL")]
    to: String,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main]
pub async fn run(Args { job, snapshot, to, output, nodes }: Args) -> anyhow::Result<ExitCode> {
    let bucket = open_bucket(&to)?;
    let from = open(&nodes.client()?, None, &job, &snapshot).await?;
    let copied = copy(from, async |copier| copier.back_up(&bucket).await).await?;
    output.print(&copied.facts(), || {
        format!("backed up snapshot {snapshot} of {job}: {}", copied.text())
    })?;
    Ok(ExitCode::SUCCESS)
}
