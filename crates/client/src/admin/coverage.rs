//! An operator's check that a log covers a store before it is dropped, or their word that it may keep its rows.

use tidemark_protocol::wire::open::Proof;
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{Offset, PartitionId, Settings, Timestamp};

use super::upgrade::trim_doubt;
use super::verify::check_log;
use crate::checkpoint::wall_clock;
use crate::log_checks::{is_covered, lacks_delete};
use crate::{Changelog, Checkpoint, Client, Error, Extent};

impl Client {
    /// Fails unless a replay of `log` would give back every row that the partition has. If the log
    /// was trimmed, that reads all of both. Gives the offset from which that replay must read.
    ///
    /// Rows that the replay would expire do not count, so `next` gives its settings, and its timestamp
    /// ceiling if that is a new one.
    ///
    /// The offset is 0 for a partition that is empty or has a predecessor. By the time of its drop it may
    /// have older rows than this check has seen, and any trim must then undo the drop.
    pub async fn check_coverage(
        &self,
        partition: &PartitionId,
        log: &dyn Changelog,
        next: (Settings, Option<Timestamp>),
    ) -> Result<Offset, Error> {
        let store = match self.refresh(partition).await {
            Ok(store) if !store.exists || store.applied == 0 => {
                if let Some(doubt) = trim_doubt(partition, &store, log).await? {
                    return Err(doubt.error(partition));
                }
                check_not_lost(partition, &store, log).await?;
                return Ok(Offset::ZERO);
            }
            Ok(store) => Some(store),
            Err(Error::Corrupt(_)) => None,
            Err(error) => return Err(error),
        };
        let applied = Offset(store.as_ref().map_or(0, |store| store.applied));
        let extent = log.extent_with(partition, applied).await?;
        let covered = match &store {
            Some(store) => {
                check_log(partition, store, applied, &extent)?;
                // A replay that a trim has overtaken cannot end. The next open gives it up.
                store.can_be_put_back && extent.start() > applied || {
                    self.check_no_gap(partition, store, &extent).await?;
                    is_covered(&self.0, log, (partition, store), &extent, next).await?
                }
            }
            None => log.is_untrimmed(partition, &extent).await?,
        };
        if covered {
            let has_predecessor = store.is_some_and(|store| store.has_predecessor);
            return Ok(if has_predecessor { Offset::ZERO } else { extent.start() });
        }
        Err(Error::Invalid(format!(
            "the log no longer covers {partition}: it starts at offset {}, and the store may have \
             the only copy of older rows. To give those up, run `tidemark drop {partition}` first. \
             To go on with them, run `tidemark rebuild {partition} --keep-rows`",
            extent.intact_from
        )))
    }

    /// A log that starts above the store's offset has lost rows that a newer backup may have. A replay
    /// would hide that. Only an import of rows that expire may fall so far behind by itself.
    async fn check_no_gap(
        &self,
        partition: &PartitionId,
        store: &wire::Description,
        extent: &Extent,
    ) -> Result<(), Error> {
        let start = extent.replay_from.unwrap_or(Offset::ZERO);
        if Offset(store.applied) >= start || may_fall_behind(store) {
            return Ok(());
        }
        // An owner may have gone on, and its log have been trimmed, since `store` was described.
        match Offset(self.describe_from_memory(partition).await?.applied) {
            applied if applied < start => Err(Error::Invalid(format!(
                "the log no longer covers {partition}: it starts at offset {start}, and has lost \
                 records that the store lacks from {applied} on. Restore a newer backup. To give \
                 their rows up, run `tidemark drop {partition}` first"
            ))),
            _ => Ok(()),
        }
    }

    /// An operator's word that the partition may go on with the rows that it has, even if `log` has
    /// forgotten deletes that it lacks. It saves a [`Checkpoint`], and lasts as long as that does.
    /// An owner is fenced. A partition whose restore is unfinished gets its later rows back first, if those are sound.
    pub async fn keep_rows(
        &self,
        partition: &PartitionId,
        log: &dyn Changelog,
    ) -> Result<Offset, Error> {
        let store = self.refresh(partition).await?;
        if !store.exists {
            return Err(Error::absent(partition, &store));
        }
        let extent = log.extent_with(partition, Offset(store.durable)).await?;
        check_log(partition, &store, Offset(store.durable), &extent)?;
        let mut store = self.0.with_later_rows(partition, store).await?;
        // This open undoes a restore that a trim has overtaken, even for rows that began further up the log.
        if store.can_be_put_back && store.applied > 0 && extent.start() > Offset(store.applied) {
            store = match self.renew_store_id(partition, &store, &extent).await {
                Err(Error::Fenced(_)) => self.refresh(partition).await?,
                outcome => outcome?,
            };
        }
        let (time, delete_retention) =
            (wall_clock(&self.0.env), log.delete_retention(partition).await?);
        let store = match delete_retention.is_some() || store.compacted_until > 0 {
            true => self.renew_store_id(partition, &store, &extent).await?,
            false => store,
        };
        let durable = Offset(store.durable);
        // One above offset 0 would count for the job's stores in other clusters too.
        let offset = if store.store_id == 0 { durable } else { Offset::ZERO };
        let checkpoint = Checkpoint { store: (&store).into(), offset, time, delete_retention };
        log.save_checkpoint(partition, checkpoint).await?;
        Ok(durable)
    }

    /// Whether a store at some offset has a row whose delete its log has forgotten, though `checkpoint` lets
    /// it resume. If log compaction has passed that offset, this reads all of both.
    pub async fn lacks_delete(
        &self,
        store: (&PartitionId, Offset),
        log: &dyn Changelog,
        extent: &Extent,
        checkpoint: Checkpoint,
    ) -> Result<bool, Error> {
        lacks_delete(&self.0, log, store, extent, Some(checkpoint)).await
    }

    /// So that a checkpoint for this store does not count for a copy of its bucket, or for a backup.
    async fn renew_store_id(
        &self,
        partition: &PartitionId,
        store: &wire::Description,
        extent: &Extent,
    ) -> Result<wire::Description, Error> {
        let proof = match store.owned {
            true => Proof::AfterEpoch(store.epoch),
            false => Proof::Import(wire::Done {}),
        };
        let open =
            wire::Open { renews_store_id: true, ..open_as_it_is(partition, store, extent, proof) };
        self.0.description(&partition.task, request::Body::Open(open)).await
    }
}

/// An operator's open of a `store` that exists, with the log and the settings that it has.
pub(super) fn open_as_it_is(
    partition: &PartitionId,
    store: &wire::Description,
    extent: &Extent,
    proof: Proof,
) -> wire::Open {
    wire::Open {
        partition: Some(partition.to_wire()),
        settings: store.settings.clone(),
        changelog_id: store.changelog_id.clone(),
        log_start: extent.start().0,
        log_end: extent.end.0,
        must_exist: true,
        proof: Some(proof),
        ..Default::default()
    }
}

/// A cluster that never had the partition may stand in for one that is lost. Kafka Streams' log could be replayed
/// all the same, and its job would then start without the older rows.
async fn check_not_lost(
    partition: &PartitionId,
    store: &wire::Description,
    log: &dyn Changelog,
) -> Result<(), Error> {
    if store.incarnation > 0 || !log.segments_omit_markers(partition).await? {
        return Ok(());
    }
    let extent = log.extent(partition).await?;
    if log.is_untrimmed(partition, &extent).await? {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "this cluster never had {partition}, and its log has lost the records below offset {}. \
         Restore a backup. To begin with what is left, run `tidemark import {}`",
        extent.intact_from, partition.task.job
    )))
}

/// Whether it is an import of rows that expire.
pub(super) fn may_fall_behind(store: &wire::Description) -> bool {
    !store.owned && store.settings.as_ref().is_some_and(|settings| settings.retention_ms > 0)
}
