//! A checker in a process of its own, for a job that is too much for the coordinator's machine.
//!
//! There is one for each process of the log, and it makes all checks of that one's tasks.

use anyhow::{Context, Result, bail};
use tidemark_client::{Client, Config, Credentials};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::interval;

use super::{Backend, Checks, Tally};
use crate::constants::CHECKER_PROGRESS_EVERY;
use crate::message::{CheckerCommand, CheckerMessage, Role, RunConfig};
use crate::transport::{self, Inbox, Outbox};
use futures::{StreamExt, stream};

/// Checks the tasks of the log's process number `shard`, for the coordinator at `address`.
pub async fn check(address: &str, shard: u32) -> Result<()> {
    let mut stream = transport::call(address, Role::Checker(shard)).await?;
    let run_config: RunConfig = transport::receive(&mut stream).await?;
    let (mut outbox, inbox) = transport::split(stream)?;
    let message = match check_shard(&run_config, shard, inbox, &mut outbox).await {
        Ok(()) => CheckerMessage::Finished,
        Err(error) => CheckerMessage::Failed(format!("{error:#}")),
    };
    outbox.send(&message).await.context("lost the coordinator")
}

async fn check_shard(
    run_config: &RunConfig,
    shard: u32,
    inbox: Inbox<CheckerCommand>,
    outbox: &mut Outbox<CheckerMessage>,
) -> Result<()> {
    let config = Config { credentials: Credentials::from_env()?, ..Config::new(&run_config.nodes) };
    let is_mine = |task| task % run_config.logs.len() as u32 == shard;
    let mut checks =
        Checks::start(Backend::Nodes(Client::new(config)), run_config, is_mine).await?;
    // A stream keeps a message that is half read when the timer fires.
    let commands = stream::unfold(inbox, async |mut inbox| Some((inbox.receive().await, inbox)));
    let (mut commands, mut reports) = (std::pin::pin!(commands), interval(CHECKER_PROGRESS_EVERY));
    let mut is_finishing = false;
    loop {
        tokio::select! {
            Some(command) = commands.next() => match command? {
                CheckerCommand::ReadDigests(digests) => checks.reads.check(digests).await,
                CheckerCommand::Finish(positions) => {
                    checks.finish(positions).await;
                    is_finishing = true;
                }
            },
            _ = reports.tick() => {
                let is_over = checks.are_over()? && is_finishing;
                let checked = std::mem::take(&mut *checks.tally.lock());
                outbox.send(&CheckerMessage::Checked(checked)).await?;
                if is_over {
                    return Ok(());
                }
            }
        }
    }
}

/// Waits until the checker knows where its tasks' logs end.
pub(super) async fn configure(mut stream: TcpStream, run_config: &RunConfig) -> Result<TcpStream> {
    transport::send(&mut stream, run_config).await?;
    match transport::receive(&mut stream).await.context("a checker is gone")? {
        CheckerMessage::Failed(reason) => bail!("a checker cannot start: {reason}"),
        _ => Ok(stream),
    }
}

/// The coordinator's end: it stands for all of one remote checker's followers.
pub(super) async fn converse(
    stream: TcpStream,
    mut commands: mpsc::Receiver<CheckerCommand>,
    tally: Tally,
) -> Result<()> {
    let (mut outbox, mut inbox) = transport::split(stream)?;
    let send = async {
        // If the connection breaks, the checker's last message may say why.
        while let Some(command) = commands.recv().await {
            drop(outbox.send(&command).await);
        }
    };
    let receive = async {
        loop {
            match inbox.receive().await.context("a checker is gone")? {
                CheckerMessage::Checked(checked) => *tally.lock() += checked,
                CheckerMessage::Finished => return Ok(()),
                CheckerMessage::Failed(reason) => bail!("a checker failed: {reason}"),
            }
        }
    };
    tokio::select! {
        () = send => bail!("the run was abandoned"),
        outcome = receive => outcome,
    }
}
