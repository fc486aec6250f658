//! A checker in a process of its own, for a log that is too much for the coordinator's machine.
//!
//! There is one for each process of the log. It follows that one's tasks, and scans their state.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, bail};
use tidemark_client::{Client, Config, Credentials};
use tidemark_log::LogClient;
use tidemark_payments::Findings;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::checker::{Backend, Followers};
use crate::constants::CHECKER_PROGRESS_EVERY;
use crate::message::{CheckerMessage, Role, RunConfig};
use crate::transport::{self, Inbox, Outbox};

/// Checks the tasks of the log's process number `shard`, for the coordinator at `address`.
pub async fn check(address: &str, shard: u32) -> Result<()> {
    let mut stream = transport::call(address, Role::Checker(shard)).await?;
    let run_config: RunConfig = transport::receive(&mut stream).await?;
    let RunConfig { seed, workload, nodes, logs, .. } = &run_config;
    let (mut outbox, inbox) = transport::split(stream)?;
    let (mut tasks, mut inputs) = (Vec::new(), Vec::new());
    for (index, input) in (0..).zip(workload.inputs(*seed)) {
        if index % logs.len() as u32 == shard {
            tasks.push(run_config.task_id(index)?);
            inputs.push(input);
        }
    }
    let config = Config { credentials: Credentials::from_env()?, ..Config::new(nodes) };
    let backend = Backend::Nodes(Client::new(config));
    let followers = Followers::start(&backend, &LogClient::new(logs), &tasks, &inputs);
    let message = match follow(followers, inbox, &mut outbox).await {
        Ok((log, state)) => CheckerMessage::Found { log, state },
        Err(error) => CheckerMessage::Failed(format!("{error:#}")),
    };
    outbox.send(&message).await.context("lost the coordinator")
}

async fn follow(
    mut followers: Followers,
    mut inbox: Inbox<Vec<u64>>,
    outbox: &mut Outbox<CheckerMessage>,
) -> Result<(Findings, Findings)> {
    let mut positions = std::pin::pin!(inbox.receive());
    loop {
        tokio::select! {
            positions = &mut positions => return followers.finish(positions?).await,
            () = sleep(CHECKER_PROGRESS_EVERY) => followers.check_alive()?,
        }
        outbox.send(&CheckerMessage::Followed { bytes: followers.followed_bytes() }).await?;
    }
}

/// The coordinator's end: it stands for all of one remote checker's followers.
pub(crate) async fn receive(
    mut stream: TcpStream,
    run_config: RunConfig,
    mut positions: watch::Receiver<Option<Vec<u64>>>,
    followed_bytes: Arc<AtomicU64>,
) -> Result<(Findings, Findings)> {
    transport::send(&mut stream, &run_config).await?;
    let (mut outbox, mut inbox) = transport::split(stream)?;
    let mut counted = 0;
    loop {
        match inbox.receive().await.context("a checker is gone")? {
            CheckerMessage::Followed { bytes } => {
                let more = bytes - std::mem::replace(&mut counted, bytes);
                followed_bytes.fetch_add(more, Ordering::Relaxed);
            }
            CheckerMessage::Found { log, state } => return Ok((log, state)),
            CheckerMessage::Failed(reason) => bail!("a checker failed: {reason}"),
        }
        if positions.has_changed()? {
            let last = positions.borrow_and_update().clone().unwrap_or_default();
            outbox.send(&last).await?;
        }
    }
}
