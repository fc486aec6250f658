//! `tidemark raise-format`.

use std::process::ExitCode;

use serde_json::json;
use tidemark_monitor::Detail;
use tidemark_protocol::{Format, Reason};
use tidemark_rpc::CallError;

use crate::connect::NodeArgs;
use crate::console_io::{Confirmation, Output};
use crate::constants::STATUS_TIMEOUT;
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
    let text = || match before < after {
        true => format!("the cluster's format is now {after}"),
        false => format!("the cluster's format is {after} already"),
    };
    output.print(&json!({"before": before, "format": after}), text)?;
    Ok(ExitCode::SUCCESS)
}
