//! `tidemark reset-placement`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::bail;
use serde_json::json;
use tidemark_cluster::{Config, Stored, examine_placement};
use tidemark_env::Env;

use crate::connect::BucketArgs;
use crate::console_io::{Confirmation, Output, waiting};
use crate::exit_code::Exit;
use crate::flag_values::parse_lease;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketArgs,
    /// The longest --lease of any node. A reset needs it, and waits that long for former primaries
    #[arg(long, env = "TIDEMARK_LEASE", value_parser = parse_lease, value_name = "TIME")]
    lease: Option<Duration>,
    /// The --slots that the cluster was made with
    #[arg(long, env = "TIDEMARK_SLOTS", default_value = "5040", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=32_768))]
    slots: u32,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(
    Args { bucket, lease, slots, confirmation, output }: Args,
) -> anyhow::Result<ExitCode> {
    let env = Env::system();
    let storage = bucket.open(&env).await?;
    let loss = match examine_placement(&storage).await? {
        Stored::Lost(loss) => loss,
        Stored::Unknown => {
            bail!("a later version of Tidemark wrote the placement: run that version")
        }
        Stored::Old => {
            bail!(
                "this bucket has an earlier format: run its own version, or see docs/upgrading.md"
            )
        }
        Stored::Sound => {
            output.print(
                &json!({"reset": false}),
                || "the placement is intact; nothing was changed",
            )?;
            return Ok(ExitCode::SUCCESS);
        }
    };
    // The leases in the bucket do not tell: without the placement, nothing shows that one is missing.
    let Some(lease) = lease else {
        return Err(Exit::Usage.because(format!(
            "the placement cannot be used: {}. To reset it, give --lease with the longest --lease \
             of any node that may still run, which is 4s for a node that was given none. With less, \
             a task could have two primaries",
            loss.problem
        )));
    };
    let effect = "A reset loses no data. It stalls writes for about two lease durations, and reassigns all tasks.";
    confirmation
        .ask(&format!("The placement cannot be used: {}.\n{effect}", loss.problem), "reset")?;
    let spinner = waiting("waiting for the nodes to join");
    loss.reset(&env, &storage, &Config { lease, slots, ..Config::new(String::new()) }).await?;
    drop(spinner);
    output.print(
        &json!({"reset": true}),
        || "the placement is reset, and the nodes are joining it",
    )?;
    Ok(ExitCode::SUCCESS)
}
