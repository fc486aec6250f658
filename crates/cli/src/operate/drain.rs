//! `tidemark drain`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use humantime::format_duration;
use serde_json::json;

use crate::connect::{CredentialArgs, admin};
use crate::console_io::{Confirmation, Output, progress, some};
use crate::constants::DRAIN_CALL_TIMEOUT;
use crate::exit_code::Exit;
use crate::flag_values::parse_duration;

#[derive(clap::Args)]
pub struct Args {
    /// The node's address
    #[arg(value_parser = tidemark_input::parse_address, value_name = "ADDR")]
    node: String,
    /// How long to wait for it to leave. It goes on draining after that
    #[arg(long, default_value = "1h", value_parser = parse_duration, value_name = "TIME")]
    wait: Duration,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    caller: CredentialArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(
    Args { node, wait, confirmation, output, caller }: Args,
) -> anyhow::Result<ExitCode> {
    let admin = admin(&caller, Vec::new(), DRAIN_CALL_TIMEOUT)?;
    let drain = admin.plan_drain(&node).await?;
    if !drain.has_move_target() {
        confirmation
            .ask("No other node can take over. Jobs will stall until one starts.", "drain")?;
    }
    drain.begin().await?;
    let partitions = u64::from(drain.partitions());
    let bar = progress("handing over partitions", Some(partitions));
    let finished = drain.finished(|left| bar.set_position(partitions.saturating_sub(left.into())));
    let outcome = tokio::time::timeout(wait, finished).await;
    bar.finish_and_clear();
    let late = format!("{node} was not seen to leave within {}", format_duration(wait));
    let unheard = format!("cannot tell whether {node} has left");
    outcome.map_err(|_| Exit::Unavailable.because(late))?.context(unheard)?;
    let text =
        || format!("{node} has left; it was the primary of {}", some(partitions, "partition"));
    output.print(&json!({"node": node, "partitions": partitions}), text)?;
    Ok(ExitCode::SUCCESS)
}
