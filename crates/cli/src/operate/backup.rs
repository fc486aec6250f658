//! `tidemark backup`, and `tidemark snapshot delete --from`.

use std::process::ExitCode;

use serde_json::json;
use tidemark_backup::{Deleted, Target};
use tidemark_env::Env;
use tidemark_protocol::Name;

use super::snapshot_copy::{TakenIn, copy, copy_error, open, open_bucket};
use crate::connect::NodeArgs;
use crate::console_io::{Confirmation, Output, size, some, waiting};
use crate::exit_code::Exit;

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

pub async fn delete(
    url: &str,
    (target, asked): (&Target, &[Name]),
    confirmation: Confirmation,
    output: Output,
) -> anyhow::Result<ExitCode> {
    let Target::Stores(job, None) = target else {
        return Err(Exit::Usage.because("a backup is deleted whole, so name only its job"));
    };
    let (bucket, mut names) = (open_bucket(url)?, Vec::new());
    for name in asked {
        let why = format!("the bucket has no backup {name} of {job}; nothing was changed");
        names.push(bucket.find(job, name).await?.ok_or_else(|| Exit::Absent.because(why))?);
    }
    let count = some(names.len() as u64, "backup");
    let effect = "They may have the only copy of some rows.";
    confirmation.ask(&format!("This deletes {count} of {job}. {effect}"), "delete")?;
    let spinner = waiting("deleting");
    let Deleted { files, size_bytes, unfinished } =
        bucket.delete(&Env::system(), job, &names).await.map_err(copy_error)?;
    drop(spinner);
    let facts = json!({"files": files, "deleted_bytes": size_bytes, "unfinished": unfinished});
    output.print(&facts, || {
        let kept = |name| format!("\nbackup {name} is not finished, and keeps its files");
        let (files, size) = (some(files, "file"), size(size_bytes));
        format!("deleted {count} of {job}, with {files} of {size}")
            + &String::from_iter(unfinished.iter().map(kept))
    })?;
    Ok(ExitCode::SUCCESS)
}
