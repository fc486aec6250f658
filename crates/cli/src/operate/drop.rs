//! `tidemark drop`.

use std::process::ExitCode;
use std::str::FromStr;

use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tidemark_protocol::{Invalid, Name, PartitionId};

use super::stores;
use crate::connect::NodeArgs;
use crate::console_io::{Confirmation, Output, progress, some};
use crate::constants::MAX_CONCURRENT_DROPS;
use crate::exit_code::{Exit, operator_error};

#[derive(clap::Args)]
pub struct Args {
    /// A job, one of its stores, or one partition. Tasks that have it open are fenced
    #[arg(value_name = "JOB[/STORE[/NUMBER]]")]
    target: Target,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[derive(Clone)]
enum Target {
    Stores(Name, Option<Name>),
    /// It is dropped even if no listing has it, as when its manifest and its fence are lost.
    Partition(PartitionId),
}

impl FromStr for Target {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        Ok(match text.split_once('/') {
            None => Self::Stores(text.parse()?, None),
            Some((_, rest)) if rest.contains('/') => Self::Partition(text.parse()?),
            Some((job, store)) => Self::Stores(job.parse()?, Some(store.parse()?)),
        })
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { target, confirmation, output, nodes }: Args) -> anyhow::Result<ExitCode> {
    let client = nodes.client()?;
    let (name, listing, partitions) = match target {
        Target::Partition(partition) => {
            let is_absent = client
                .describe_for_drop(&partition)
                .await
                .is_ok_and(|it| !it.exists && !it.has_predecessor);
            (
                partition.to_string(),
                String::new(),
                Vec::from_iter((!is_absent).then_some(partition)),
            )
        }
        Target::Stores(job, store) => {
            let stores = stores::list(&nodes, Some(&job), store.as_ref()).await?;
            let partitions: Result<Vec<_>, _> = stores.iter().map(|it| it.partitions()).collect();
            let name = store.map_or(job.to_string(), |store| format!("{job}/{store}"));
            (name, stores::text(&stores) + "\n\n", partitions?.concat())
        }
    };
    if partitions.is_empty() {
        return Err(Exit::Absent.because(format!("there is no {name}")));
    }
    let count = some(partitions.len() as u64, "partition");
    let effect = "Only a changelog that still covers them can bring them back.";
    confirmation.ask(&format!("{listing}This deletes all rows of {count}. {effect}"), &name)?;
    let bar = progress("dropping", Some(partitions.len() as u64));
    let drop = async |partition| client.drop_store(partition).await.map(|()| bar.inc(1));
    let drops = stream::iter(&partitions).map(drop).buffer_unordered(MAX_CONCURRENT_DROPS);
    let outcome = drops.try_collect::<()>().await;
    let done = bar.position();
    bar.finish_and_clear();
    // Its error says nothing of the drops that were under way beside the one that failed.
    let others = if partitions.len() > 1 { ", and others may have been dropped" } else { "" };
    outcome.map_err(|error| {
        operator_error(error).context(format!("stopped after {done} of {count}{others}"))
    })?;
    let dropped: Vec<_> = partitions.iter().map(ToString::to_string).collect();
    output.print(&json!({"dropped": dropped}), || format!("dropped {count} of {name}"))?;
    Ok(ExitCode::SUCCESS)
}
