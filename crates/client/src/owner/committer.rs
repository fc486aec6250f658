//! Takes a task's transactions to the log, in order.
//!
//! It runs apart from the task, so a caller that stops waiting cannot leave a commit half done.

use std::sync::Arc;

use tidemark_protocol::{Offset, Records};
use tokio::sync::{mpsc, oneshot};

use super::Owner;
use super::catch_up::CatchUp;
use crate::{Error, LogError, Producer};

pub(crate) enum Command {
    /// Records of the open transaction, for the store at this index.
    Send(usize, Records),
    End(Ending, oneshot::Sender<Result<(), Error>>),
}

#[derive(Clone, Copy)]
pub(crate) enum Ending {
    Commit { position: u64 },
    Abort,
}

/// Starts a committer, which ends once its queue is closed and empty. The queue holds no more than
/// the batches of the transactions that the log has yet to answer, and of the open one.
pub(super) fn start_committer(
    owner: &Arc<Owner>,
    producer: Box<dyn Producer>,
    catch_up: CatchUp,
) -> mpsc::UnboundedSender<Command> {
    let (queue, commands) = mpsc::unbounded_channel();
    let sent = vec![Vec::new(); owner.stores.len()];
    let committer = Committer { owner: owner.clone(), producer, sent };
    owner.client.env.detach(committer.run(commands, catch_up));
    queue
}

struct Committer {
    owner: Arc<Owner>,
    producer: Box<dyn Producer>,
    /// The open transaction's batches, for each store.
    sent: Vec<Vec<Records>>,
}

impl Committer {
    async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>, catch_up: CatchUp) {
        loop {
            let command = tokio::select! {
                biased;
                command = commands.recv() => command,
                () = self.owner.failed.notified() => break,
            };
            let Some(command) = command else { return };
            self.carry_out(command).await;
        }
        // A task that has failed adds no more.
        while let Ok(command) = commands.try_recv() {
            self.carry_out(command).await;
        }
        tokio::select! {
            biased;
            _dropped = commands.recv() => {}
            () = Box::pin(catch_up.run(&mut *self.producer)) => {}
        }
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
                _ = done.send(outcome.map_err(|error| self.owner.fail(error)));
            }
        }
    }

    async fn send(&mut self, store: usize, records: Records) -> Result<(), Error> {
        drop(self.owner.lock()?);
        self.sent[store].push(records.clone());
        self.producer.send(store, records).await.map_err(lost_producer)
    }

    async fn end(&mut self, ending: Ending) -> Result<(), Error> {
        drop(self.owner.lock()?);
        let ends = match ending {
            Ending::Commit { position } => self.producer.commit(position).await,
            Ending::Abort => {
                self.sent.iter_mut().for_each(Vec::clear);
                self.producer.abort().await
            }
        };
        self.confirm(ending, ends.map_err(lost_producer)?)
    }

    /// Only here do records join a tail, and so only confirmed ones ever leave the task.
    fn confirm(&mut self, ending: Ending, ends: Vec<Offset>) -> Result<(), Error> {
        if ends.len() != self.sent.len() {
            return Err(Error::Corrupt("the log did not give each store's end offset".into()));
        }
        self.owner.update(|state| {
            for (store, end) in ends.into_iter().enumerate() {
                let tail = &mut state.partitions[store].tail;
                let has_moved = end != tail.offsets().committed;
                tail.confirm(end, std::mem::take(&mut self.sent[store]))?;
                if has_moved {
                    self.owner.stores[store].work.notify_one();
                }
            }
            if let Ending::Commit { position } = ending {
                state.position = Some(position);
            }
            state.unanswered -= 1;
            Ok(())
        })
    }
}

/// After any error a producer is of no more use, so mending the input is not enough.
fn lost_producer(error: LogError) -> Error {
    match error.into() {
        Error::Invalid(why) => Error::Reopen(why),
        error => error,
    }
}
