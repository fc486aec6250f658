//! Fills a partition that has no owner from its log.

use std::sync::Arc;

use tidemark_env::Spawned;
use tidemark_protocol::wire::{self, open::Proof};
use tidemark_protocol::{
    Ceiling, ChangelogId, Epoch, Incarnation, Offset, PartitionId, Settings, Timestamp,
};

use crate::owner::{Owner, Target, replay, start_senders};
use crate::{Changelog, Client, Error, Extent, StoreIdentity};

/// A partition that is being filled. Once an owner opens it, calls fail with [`Error::Fenced`].
pub struct Import {
    owner: Arc<Owner>,
    changelog: ChangelogId,
    _senders: Vec<Spawned<()>>,
}

impl Client {
    /// Opens a partition for an import from the log of `extent`, and creates it if need be. If it
    /// does, `ceiling` becomes its timestamp [`Ceiling`] up to the end of `extent`.
    pub async fn import(
        &self,
        partition: &PartitionId,
        settings: Settings,
        extent: &Extent,
        ceiling: Option<Timestamp>,
    ) -> Result<Import, Error> {
        let ceiling = ceiling.map(|max| self.ceiling(max, extent));
        self.import_with(partition, settings, extent, ceiling, None).await
    }

    /// A ceiling of `max`, which may be [`Ceiling::NOW`], for a log that has just had this `extent`.
    pub fn ceiling(&self, max: Timestamp, extent: &Extent) -> Ceiling {
        Ceiling::new(max, extent.end, Timestamp(self.0.env.wall_clock_ms()))
    }

    /// As [`Client::import`], and tells the partition whether its log has a
    /// [delete retention](Changelog::delete_retention), for [`Import::compacted_until`].
    pub async fn import_with(
        &self,
        partition: &PartitionId,
        settings: Settings,
        extent: &Extent,
        ceiling: Option<Ceiling>,
        is_compacted: Option<bool>,
    ) -> Result<Import, Error> {
        self.import_target(Target {
            id: partition.clone(),
            settings,
            extent: extent.clone(),
            ceiling,
            is_compacted,
            must_exist: false,
            start: None,
        })
        .await
    }

    pub(crate) async fn import_target(&self, target: Target) -> Result<Import, Error> {
        let store = target.open(&self.0, Proof::Import(wire::Done {})).await?;
        let router = self.0.router(&target.id.task);
        let mut owner = Owner::new(self.0.clone(), router, vec![store]);
        owner.is_import = true;
        let owner = Arc::new(owner);
        Ok(Import { _senders: start_senders(&owner), changelog: target.extent.id, owner })
    }

    /// Drops a partition, unless an owner has opened it.
    pub async fn drop_import(&self, partition: &PartitionId) -> Result<(), Error> {
        self.drop_unless_owned(partition, None).await
    }

    /// As [`Client::drop_import`], but its rows are kept until a replay from `log_start` has given
    /// them back. [`Client::check_coverage`] gives that offset.
    pub async fn restart_import(
        &self,
        partition: &PartitionId,
        log_start: Offset,
    ) -> Result<(), Error> {
        self.drop_unless_owned(partition, Some(log_start)).await
    }

    async fn drop_unless_owned(
        &self,
        partition: &PartitionId,
        log_start: Option<Offset>,
    ) -> Result<(), Error> {
        let store = self.refresh(partition).await?;
        if store.exists {
            let changelog = ChangelogId::new(&store.changelog_id)?;
            let replay = log_start.map(|start| (&changelog, start));
            let drop =
                self.0.drop_partition(partition, (store.incarnation, None), true, None, replay);
            drop.await.map_err(|error| Error::from(error).after_drop(partition))?;
        }
        Ok(())
    }
}

impl Import {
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
