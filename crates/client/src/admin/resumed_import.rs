//! Takes up the replay of a store that an operator has left behind its log, while no owner does.
//!
//! Nodes never read the log, and an owner without a tail makes no request. So after a restore or an export, only the
//! command itself knows that there is work.

use tidemark_protocol::wire::{self, open::Proof};
use tidemark_protocol::{Offset, PartitionId};

use super::verify::check_log;
use crate::log_reader::read_log;
use crate::owner::{Import, Target};
use crate::{Changelog, Client, Error, Extent};

impl Client {
    /// Opens a partition for an import up to the end of the extent, even if it has had an owner. `None` if it lacks
    /// nothing below `overdue`, or was opened or written since `store` described it. An owner that has done neither
    /// is fenced. So `overdue` must be where the log ended a while ago: an owner may still be holding later commits.
    pub async fn resume_import(
        &self,
        partition: &PartitionId,
        (store, overdue): (&wire::Description, Offset),
        log: &dyn Changelog,
    ) -> Result<Option<(Import, Extent)>, Error> {
        let now = self.describe_from_memory(partition).await?;
        if !store.exists || (now.epoch, now.applied) != (store.epoch, store.applied) {
            return Ok(None);
        }
        let applied = Offset(store.applied);
        let extent = log.extent_with(partition, applied).await?;
        check_log(partition, store, applied, &extent)?;
        let overdue = overdue.min(extent.end);
        if applied.0 + u64::from(store.expects_marker) >= overdue.0 {
            return Ok(None);
        }
        // This open would take it for an operator's word that what an earlier version has left out does not matter.
        let knows_marker = store.expects_marker || store.expects_no_marker;
        if store.store_id == 0 || store.owned && applied > Offset::ZERO && !knows_marker {
            return Err(Error::Invalid(format!("an earlier version has written {partition}")));
        }
        if applied < extent.intact_from {
            return Err(Error::Invalid(format!(
                "{partition} is at offset {applied}, but its log is whole only from {}",
                extent.intact_from
            )));
        }
        let mut from = applied;
        loop {
            let segment = read_log(&self.0, log, (partition, None), from, overdue).await?;
            match (segment.records.is_empty(), segment.end < overdue) {
                (false, _) => break,
                (true, true) => from = segment.end,
                (true, false) => return Ok(None),
            }
        }
        let settings = store.settings.clone().unwrap_or_default().into();
        let target = Target::of_owner(log, partition.clone(), settings, extent.clone()).await?;
        let proof = Proof::Accept(wire::Accept { epoch: store.epoch, offset: store.applied });
        match target.open(&self.0, proof).await {
            Err(Error::Fenced(_)) => Ok(None),
            opened => Ok(Some((Import::start(&self.0, target, opened?), extent))),
        }
    }
}
