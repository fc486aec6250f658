//! Replays a log into a partition that has no owner.

use std::sync::Arc;

use tidemark_env::Spawned;
use tidemark_protocol::wire::{self, open::Proof};
use tidemark_protocol::{ChangelogId, Epoch, Incarnation, Offset};

use super::{Target, replay, start_senders};
use crate::owner_state::{Opened, Owner};
use crate::partition::Partition;
use crate::shared::Shared;
use crate::{Changelog, Error, Extent, StoreIdentity};

/// A partition that is being filled. Once an owner opens it, calls fail with [`Error::Fenced`].
pub struct Import {
    owner: Arc<Owner>,
    changelog: ChangelogId,
    _senders: Vec<Spawned<()>>,
}

impl Import {
    pub(crate) async fn open(client: &Arc<Shared>, target: Target) -> Result<Self, Error> {
        let store = target.open(client, Proof::Import(wire::Done {})).await?;
        Ok(Self::start(client, target, store))
    }

    /// For the `store` that an open of `target` has given.
    pub(crate) fn start(client: &Arc<Shared>, target: Target, store: (Opened, Partition)) -> Self {
        let router = client.router(&target.id.task);
        let owner = Owner::new(client.clone(), router, vec![store], true);
        Self { _senders: start_senders(&owner), changelog: target.extent.id, owner }
    }

    /// Sends the log's records up to the end of `extent`. It may be called again with a later one.
    pub async fn replay(&self, log: &dyn Changelog, extent: &Extent) -> Result<(), Error> {
        if extent.id != self.changelog {
            let partition = &self.owner.stores[0].id;
            return Err(Error::Corrupt(format!("the log of {partition} was made anew")));
        }
        log.check_settings(&self.owner.stores[0].id).await?;
        // Another import may have gone past `extent` before this one's open arrived. That is no fault
        // if the log has those records.
        let committed = self.owner.lock()?.partitions[0].tail.offsets().committed;
        let opened = &self.owner.stores[0];
        if opened.latest_start.is_some_and(|start| extent.start() > start.max(committed)) {
            return Err(Error::Corrupt(format!(
                "the log of {} was trimmed ahead of its replay",
                opened.id
            )));
        }
        if committed > extent.end {
            let now = log.extent_with(&self.owner.stores[0].id, committed).await?;
            if now.id == self.changelog && committed <= now.end {
                return Ok(());
            }
        }
        replay(&self.owner, 0, log, extent).await
    }

    /// Waits until all that was replayed is durable.
    pub async fn flush(&self) -> Result<(), Error> {
        let (client, partition) = (&self.owner.client, &self.owner.stores[0].id);
        let stuck = |_| Error::Retry(format!("{partition} is filled, but not durable yet"));
        client.env.timeout(client.config.timeout, self.owner.flush()).await.map_err(stuck)?
    }

    /// Where the next replay goes on.
    pub fn replayed(&self) -> Result<Offset, Error> {
        Ok(self.owner.lock()?.partitions[0].tail.offsets().committed)
    }

    /// What the primary last reported as applied.
    pub fn applied(&self) -> Result<Offset, Error> {
        Ok(self.owner.lock()?.partitions[0].tail.offsets().applied)
    }

    /// What the primary last reported as durable.
    pub fn durable(&self) -> Result<Offset, Error> {
        Ok(self.owner.lock()?.partitions[0].tail.durable())
    }

    /// Of the partition that is being filled.
    pub fn incarnation(&self) -> Incarnation {
        self.owner.stores[0].incarnation
    }

    /// Whom its checkpoints are for.
    pub fn store(&self) -> StoreIdentity {
        self.owner.stores[0].identity()
    }

    /// Log compaction may have removed deletes below this offset, even if it is turned off by now.
    pub fn compacted_until(&self) -> Offset {
        self.owner.stores[0].compacted_until
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.owner.stores[0].epoch
    }
}
