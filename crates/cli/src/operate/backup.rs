//! `tidemark backup`.

use std::process::ExitCode;

use tidemark_backup::Target;
use tidemark_protocol::Name;

use super::snapshot_copy::{TakenIn, copy, open, open_bucket};
use crate::connect::NodeArgs;
use crate::console_io::{Output, some};

#[derive(clap::Args)]
pub struct Args {
    /// A job. With one of its stores or partitions, the backup has only that, until more is added to it
    #[arg(value_name = "JOB[/STORE[/NUMBER]]")]
    target: Target,
    /// Its snapshot, as `snapshot list` shows it
    snapshot: Name,
    /// The bucket to copy it to, as in a node's --storage. Files that earlier backups have put there are checked, and not copied again
    #[arg(long, value_name = "URL")]
    to: String,
    #[command(flatten)]
    taken_in: TakenIn,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main]
pub async fn run(
    Args { target, snapshot, to, taken_in, output, nodes }: Args,
) -> anyhow::Result<ExitCode> {
    let bucket = open_bucket(&to)?;
    let from = open(&nodes.client()?, None, &target, &snapshot, taken_in).await?;
    let partitions = from.snapshot().parts.len() as u64;
    let copied = copy(from, async |copier| copier.back_up(&bucket).await).await?;
    let (mut facts, count) = (copied.facts(), some(partitions, "partition"));
    facts["partitions"] = partitions.into();
    output.print(&facts, || {
        format!("backed up snapshot {snapshot} of {target} in {count}: {}", copied.text())
    })?;
    Ok(ExitCode::SUCCESS)
}
