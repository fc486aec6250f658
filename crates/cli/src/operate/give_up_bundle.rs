//! `tidemark give-up-bundle`.

use std::process::ExitCode;

use anyhow::bail;
use serde_json::json;
use tidemark_bundle::{Assessment, BundleId, assess};
use tidemark_cluster::stored_roster;
use tidemark_env::Env;
use tidemark_tree::{lost_manifest, partitions_with_objects};

use crate::connect::BucketArgs;
use crate::console_io::{Confirmation, Output};
use crate::exit_code::Exit;

#[derive(clap::Args)]
pub struct Args {
    /// The path of the bundle, as an error names it
    bundle: String,
    #[command(flatten)]
    bucket: BucketArgs,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { bundle, bucket, confirmation, output }: Args) -> anyhow::Result<ExitCode> {
    let usage = "name a path that starts with bundles/ or twins/, as an error gives it";
    let (id, _) = BundleId::of_path(&bundle).ok_or_else(|| Exit::Usage.because(usage))?;
    let env = Env::system();
    let storage = bucket.open(&env).await?;
    let (roster, with_objects) =
        (stored_roster(&storage).await?, partitions_with_objects(&storage).await?);
    let loss = match assess(&env, &storage, id.author, &roster, with_objects).await? {
        Assessment::Lost(loss) => loss,
        Assessment::Unsealed => bail!(
            "no other node has taken over from the one that wrote this bundle. If that runs, `tidemark verify` \
             has it replace the bundle from its memory. If not, start the nodes and try again"
        ),
        Assessment::Sound => {
            let text = "no slot is refused for this bundle; nothing was changed";
            output.print(&json!({"given_up": false, "partitions": []}), || text)?;
            return Ok(ExitCode::SUCCESS);
        }
    };
    let partitions = Vec::from_iter(loss.partitions.keys().map(ToString::to_string));
    let list = String::from_iter(partitions.iter().map(|it| format!("\n  {it}")));
    let warning = format!(
        "These {} partitions will lose their rows and snapshots:{list}\nSo will any in the same {} slots that only \
         this bundle names. If you have a sound copy of it, put that back instead.",
        partitions.len(),
        loss.slots()
    );
    confirmation.ask(&warning, "give up")?;
    loss.give_up(&storage, lost_manifest).await?;
    output.print(&json!({"given_up": true, "partitions": partitions}), || {
        format!(
            "the bundle is given up. Rebuild or restore each of these {}:{list}",
            partitions.len()
        )
    })?;
    Ok(ExitCode::SUCCESS)
}
