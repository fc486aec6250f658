//! Brings the stores up to the log for an owner that they have refused and the log has not.
//!
//! A rebuild, a restore, a corrupt object or a revoked token does that. The log goes on confirming the
//! owner's commits until it hears of it, and its job hears only at its next call. If it makes none,
//! nobody would replay those commits.

use std::sync::Arc;

use tidemark_protocol::wire::open::Proof;
use tidemark_protocol::wire::{Description, Done};
use tidemark_protocol::{LogEpoch, Offset};

use super::checkpoints::{Resumption, Times, resumption};
use super::open::{IfDropped, take_up};
use super::{Import, Target};
use crate::checkpoint::wall_clock;
use crate::constants::{FENCED_CATCH_UP_DELAY, FENCED_CATCH_UP_RETRIES};
use crate::owner_state::{Opened, Owner};
use crate::partition::Partition;
use crate::{Changelog, Error, LogError, Producer};

pub(super) struct CatchUp {
    pub(super) owner: Arc<Owner>,
    pub(super) log: Arc<dyn Changelog>,
    pub(super) epoch: Option<LogEpoch>,
}

impl CatchUp {
    /// For an owner that has failed, and whose last commit the log has answered. The task stays failed.
    pub(super) async fn run(self, producer: &mut dyn Producer) {
        producer.retire();
        // Until then the senders do the work.
        while self.owner.state().refusal.is_none() {
            self.owner.failed.notified().await;
        }
        let is_behind = |Partition { tail, .. }: &_| tail.durable() < tail.offsets().committed;
        let is_needed = self.owner.state().partitions.iter().any(is_behind);
        // Each with the number of times that it has fenced this too.
        let mut stores = Vec::from_iter(self.owner.stores.iter().map(|store| (store, 0)));
        while is_needed && !stores.is_empty() {
            self.owner.client.env.sleep(FENCED_CATCH_UP_DELAY).await;
            for (store, fenced) in std::mem::take(&mut stores) {
                // Not every producer outlasts an outage, so it is not the first to be asked.
                let outcome = match self.describe_if_log_answers(store).await {
                    // A drop is not undone here. But a rebuild or a restore may follow it at any time.
                    Ok(found) if !found.exists => Err(Error::Retry("it was dropped".into())),
                    Ok(found) => match producer.confirm().await {
                        Ok(()) => self.catch_up(store, &found, producer).await,
                        // A newer owner replays the log itself.
                        Err(LogError::Fenced) => return,
                        // Its producer may never work again. An import needs none, and fences no owner.
                        Err(error) if !found.owned => {
                            self.import(store, found.applied).await.map_err(|_| error.into())
                        }
                        Err(error) => Err(error.into()),
                    },
                    Err(error) => Err(error),
                };
                match outcome {
                    Ok(()) => {}
                    Err(Error::Retry(_) | Error::Reopen(_)) => stores.push((store, fenced)),
                    // An operator may take any time to mend these.
                    Err(Error::Corrupt(_) | Error::Denied(_)) => stores.push((store, fenced)),
                    Err(Error::Fenced(_)) if fenced < FENCED_CATCH_UP_RETRIES => {
                        stores.push((store, fenced + 1));
                    }
                    Err(error) => {
                        let partition = &store.id;
                        tracing::warn!(%partition, %error, "behind its log until the next open");
                    }
                }
            }
        }
    }

    async fn describe_if_log_answers(&self, store: &Opened) -> Result<Description, Error> {
        let found = self.owner.client.describe_from_memory(&store.id).await?;
        self.log.extent(&store.id).await?;
        Ok(found)
    }

    async fn catch_up(
        &self,
        store: &Opened,
        found: &Description,
        producer: &mut dyn Producer,
    ) -> Result<(), Error> {
        let (client, id) = (&self.owner.client, &store.id);
        if self.epoch.is_some() && !found.owned {
            return self.import(store, found.applied).await;
        }
        let (now, extent) = (wall_clock(&client.env), self.log.extent(id).await?);
        // A hanging transaction may hide commits, and deletes that the log has forgotten.
        if extent.end < self.committed(store) {
            return Err(Error::Retry(extent.open_transaction(id)));
        }
        let target =
            Target::of_owner(&*self.log, id.clone(), store.settings.clone(), extent).await?;
        let (owner, _senders) =
            take_up(client, &self.log, (&[target], IfDropped::Fail), (self.epoch, now), producer)
                .await?;
        owner.flush().await
    }

    fn committed(&self, store: &Opened) -> Offset {
        let index = self.owner.stores.iter().position(|it| it.id == store.id);
        self.owner.state().partitions[index.expect("it is the owner's")].tail.offsets().committed
    }

    /// A rebuilt store refuses the log's epoch that it has fenced, but takes another import. Two at once
    /// would fence each other, so this one waits until the store has stayed at `applied` for a while.
    async fn import(&self, store: &Opened, applied: u64) -> Result<(), Error> {
        let client = &self.owner.client;
        client.env.sleep(FENCED_CATCH_UP_DELAY).await;
        let (now, extent) = (wall_clock(&client.env), self.log.extent(&store.id).await?);
        if extent.end < self.committed(store) {
            return Err(Error::Retry(extent.open_transaction(&store.id)));
        }
        let found = client.describe_from_memory(&store.id).await?;
        if !found.exists || (found.applied, found.durable) != (applied, applied) {
            return Err(Error::Retry("it is still being rebuilt".into()));
        }
        let target =
            Target::of_owner(&*self.log, store.id.clone(), store.settings.clone(), extent.clone());
        let target = Target { must_exist: true, ..target.await? };
        let (mut opened, partition) = target.open(client, Proof::Import(Done {})).await?;
        let (offset, times) = (partition.tail.durable(), Times { fenced_at: now, opened_at: now });
        let resumed = resumption(client, &*self.log, (&target, &opened), offset, times).await?;
        opened.resumed_by = match resumed {
            Resumption::Safe => None,
            Resumption::Until(checkpoint) => Some(checkpoint),
            Resumption::Unsafe => {
                return Err(Error::Invalid(
                    "its log may have forgotten deletes that it lacks".into(),
                ));
            }
        };
        let import = Import::start(client, target, (opened, partition));
        import.replay(&*self.log, &extent).await?;
        import.flush().await
    }
}
