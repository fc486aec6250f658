//! Starts and drops imports, which fill a partition that has no owner from its log.

use tidemark_protocol::{Ceiling, ChangelogId, Offset, PartitionId, Settings, Timestamp};

use crate::owner::{Import, Target};
use crate::{Client, Error, Extent};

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
        self.import_with(partition, settings, extent, ceiling, None, false).await
    }

    /// A ceiling of `max`, which may be [`Ceiling::NOW`], for a log that has just had this `extent`.
    pub fn ceiling(&self, max: Timestamp, extent: &Extent) -> Ceiling {
        Ceiling::new(max, extent.end, Timestamp(self.0.env.wall_clock_ms()))
    }

    /// As [`Client::import`], and tells the partition whether its log has a
    /// [delete retention](crate::Changelog::delete_retention), for [`Import::compacted_until`],
    /// and whether its rows are those of Kafka Streams.
    pub async fn import_with(
        &self,
        partition: &PartitionId,
        settings: Settings,
        extent: &Extent,
        ceiling: Option<Ceiling>,
        is_compacted: Option<bool>,
        has_streams_rows: bool,
    ) -> Result<Import, Error> {
        let target = Target {
            id: partition.clone(),
            settings,
            extent: extent.clone(),
            ceiling,
            is_compacted,
            has_streams_rows,
            must_exist: false,
            start: None,
        };
        Import::open(&self.0, target).await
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
