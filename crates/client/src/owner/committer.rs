//! Takes a task's transactions to the log, in order.
//!
//! It runs apart from the task, so a caller that stops waiting cannot leave a commit half done.
//!
//! A large transaction goes to the log as it is written. But a log times transactions out, and a task may
//! wait for a node or for room for any time. So one that stalls is aborted there, and sent again with its commit.

use std::mem::{replace, take};
use std::sync::Arc;

use tidemark_env::Instant;
use tidemark_protocol::{Offset, Records, SnapshotId};
use tokio::sync::{mpsc, oneshot};

use super::catch_up::CatchUp;
use crate::constants::{TRANSACTION_TIMEOUT, WITHDRAW_AFTER, WITHDRAW_PAUSE};
use crate::owner_state::{Owner, State};
use crate::{Error, LogError, Producer};

pub(crate) enum Command {
    /// Records of the open transaction, for the store at this index.
    Send(usize, Records),
    End(Ending, oneshot::Sender<Result<(), Error>>),
}

#[derive(Clone, Copy)]
pub(crate) enum Ending {
    /// All stores take the `snapshot` at this commit.
    Commit {
        position: u64,
        snapshot: Option<SnapshotId>,
    },
    Abort,
}

/// Starts a committer, which ends once its queue is closed and empty. The queue holds no more than
/// the batches of the transactions that the log has yet to answer, and of the open one.
pub(super) fn start_committer(
    owner: &Arc<Owner>,
    producer: Box<dyn Producer>,
    catch_up: Option<CatchUp>,
) -> mpsc::UnboundedSender<Command> {
    let (queue, commands) = mpsc::unbounded_channel();
    let sent = vec![Vec::new(); owner.stores.len()];
    let committer = Committer { owner: owner.clone(), producer, sent, at_log: AtLog::Nothing };
    owner.client.env.detach(committer.run(commands, catch_up));
    queue
}

struct Committer {
    owner: Arc<Owner>,
    producer: Box<dyn Producer>,
    /// The open transaction's batches, for each store.
    sent: Vec<Vec<Records>>,
    at_log: AtLog,
}

/// What the log has of the open transaction.
#[derive(Clone, Copy)]
enum AtLog {
    Nothing,
    /// When its first and its last batch were sent.
    Open(Instant, Instant),
    /// It has aborted the batches so far, and gets no more before the commit.
    Withdrawn,
}

impl Committer {
    async fn run(
        mut self,
        mut commands: mpsc::UnboundedReceiver<Command>,
        catch_up: Option<CatchUp>,
    ) {
        loop {
            let command = tokio::select! {
                biased;
                command = commands.recv() => command,
                () = self.owner.failed.notified() => break,
                () = self.until_overdue() => {
                    if let Err(error) = self.withdraw().await {
                        self.owner.fail(error);
                    }
                    continue;
                }
            };
            let Some(command) = command else { return };
            self.carry_out(command).await;
        }
        // A task that has failed adds no more.
        while let Ok(command) = commands.try_recv() {
            self.carry_out(command).await;
        }
        // It would hold up the log's readers until it timed out, and that would fence the catch-up.
        if let AtLog::Open(..) = self.at_log
            && let Err(error) = self.withdraw().await
        {
            tracing::debug!(%error, "the log is left to end a failed task's transaction");
        }
        let Some(catch_up) = catch_up else { return };
        tokio::select! {
            biased;
            _dropped = commands.recv() => {}
            () = Box::pin(catch_up.run(&mut *self.producer)) => {}
        }
    }

    async fn until_overdue(&self) {
        match self.at_log {
            AtLog::Open(first, last) => {
                let [earliest, latest] = self.withdrawal_times(first);
                let deadline = (last + WITHDRAW_PAUSE).clamp(earliest, latest);
                self.owner.client.env.sleep_until(deadline).await;
            }
            AtLog::Nothing | AtLog::Withdrawn => std::future::pending().await,
        }
    }

    /// The earliest and the latest, for a transaction that began at `first`.
    fn withdrawal_times(&self, first: Instant) -> [Instant; 2] {
        let timeout = self.producer.transaction_timeout().unwrap_or(TRANSACTION_TIMEOUT);
        let share = timeout.div_duration_f64(TRANSACTION_TIMEOUT).min(1.0);
        WITHDRAW_AFTER.map(|after| first + after.mul_f64(share))
    }

    async fn withdraw(&mut self) -> Result<(), Error> {
        self.at_log = AtLog::Withdrawn;
        let ends = self.producer.abort().await.map_err(lost_producer)?;
        self.owner.update(|state| self.confirm(state, ends, vec![Vec::new(); self.sent.len()]))
    }

    async fn carry_out(&mut self, command: Command) {
        match command {
            Command::Send(store, records) => {
                if let Err(error) = self.send(store, records).await {
                    self.owner.fail(error);
                }
            }
            Command::End(ending, done) => {
                let outcome = self.end(ending).await;
                // A node may have failed the task meanwhile, but it cannot know that nothing changed.
                _ = done.send(outcome.map_err(|error| match self.owner.fail(error.clone()) {
                    Error::Invalid(_) | Error::Denied(_) => error,
                    failure => failure,
                }));
            }
        }
    }

    async fn send(&mut self, store: usize, records: Records) -> Result<(), Error> {
        drop(self.owner.lock()?);
        self.sent[store].push(records.clone());
        let now = self.owner.client.env.now();
        let first = match self.at_log {
            AtLog::Nothing => now,
            AtLog::Open(first, _) => first,
            AtLog::Withdrawn => return Ok(()),
        };
        // While batches are queued, `run` does not look at the time.
        let [earliest, latest] = self.withdrawal_times(first);
        if now >= latest {
            return self.withdraw().await;
        }
        self.at_log = AtLog::Open(first, now);
        let mut sent = self.producer.send(store, records).await;
        // An abort waits for the producer's buffer, so that must be empty when the time is up.
        if sent.is_ok() && now >= earliest {
            sent = self.producer.flush().await;
        }
        // A producer that has failed is not asked to abort.
        sent.map_err(lost_producer).inspect_err(|_| self.at_log = AtLog::Nothing)
    }

    async fn end(&mut self, ending: Ending) -> Result<(), Error> {
        drop(self.owner.lock()?);
        let is_withdrawn = matches!(replace(&mut self.at_log, AtLog::Nothing), AtLog::Withdrawn);
        let mut batches = Vec::from_iter(self.sent.iter_mut().map(take));
        let ends = match ending {
            Ending::Commit { position, .. } => {
                if is_withdrawn {
                    self.send_again(&batches).await?;
                }
                Some(self.producer.commit(position).await)
            }
            Ending::Abort if is_withdrawn => None,
            Ending::Abort => {
                batches.iter_mut().for_each(Vec::clear);
                Some(self.producer.abort().await)
            }
        };
        let ends = ends.transpose().map_err(lost_producer)?;
        self.owner.update(|state| {
            if let Some(ends) = ends {
                self.confirm(state, ends, batches)?;
            }
            if let Ending::Commit { position, snapshot } = ending {
                state.position = Some(position);
                snapshot.inspect(|&id| self.owner.take_snapshot(state, id));
            }
            state.unanswered -= 1;
            Ok(())
        })
    }

    async fn send_again(&mut self, batches: &[Vec<Records>]) -> Result<(), Error> {
        for (store, batches) in batches.iter().enumerate() {
            for records in batches {
                self.producer.send(store, records.clone()).await.map_err(lost_producer)?;
            }
        }
        Ok(())
    }

    /// Only here do records join a tail, and so only confirmed ones ever leave the task.
    fn confirm(
        &self,
        state: &mut State,
        ends: Vec<Offset>,
        batches: Vec<Vec<Records>>,
    ) -> Result<(), Error> {
        if ends.len() != batches.len() {
            return Err(Error::Corrupt("the log did not give each store's end offset".into()));
        }
        let route = self.owner.router.route();
        for (store, (end, batches)) in ends.into_iter().zip(batches).enumerate() {
            let tail = &mut state.partitions[store].tail;
            let has_moved = end != tail.offsets().committed;
            tail.confirm(end, batches)?;
            let is_primary = |node| route.is_primary(node);
            let is_held = tail.may_hold() && state.held_for[store].as_ref().is_some_and(is_primary);
            if has_moved && !is_held {
                self.owner.stores[store].work.notify_one();
            }
        }
        Ok(())
    }
}

/// After any error a producer is of no more use, so mending the input is not enough.
fn lost_producer(error: LogError) -> Error {
    match error.into() {
        Error::Invalid(why) | Error::Denied(why) => Error::Reopen(why),
        error => error,
    }
}
