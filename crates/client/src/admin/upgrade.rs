//! What the data of an earlier version does not tell.
//!
//! An open assumes the worst: it replays if the log covers the store, and otherwise stops. Each such
//! case is a [`Doubt`]. `tidemark upgrade` lists those of a job, and an operator may accept them.

use tidemark_protocol::wire::open::Proof;
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{Offset, PartitionId, Settings};

use super::coverage::{may_fall_behind, open_as_it_is};
use crate::checkpoint::wall_clock;
use crate::log_checks::{Doubt, StoreTime, store_time};
use crate::log_reader::read_log;
use crate::shared::Shared;
use crate::{Changelog, Checkpoint, Client, Error};

impl Client {
    /// What an open of `partition` would now doubt of its manifest. [`Client::store_time`] has the rest.
    pub async fn doubt(
        &self,
        partition: &PartitionId,
        log: &dyn Changelog,
    ) -> Result<Option<Doubt>, Error> {
        doubt(&self.0, partition, &self.refresh(partition).await?, log).await
    }

    /// As [`Client::doubt`], and notes in the manifest an operator's word that the partition may go on
    /// all the same. That keeps every row, and fences its owner.
    pub async fn accept_doubt(
        &self,
        partition: &PartitionId,
        log: &dyn Changelog,
    ) -> Result<Option<Doubt>, Error> {
        let (mut found, deadline) = (None, self.0.env.now() + self.0.config.timeout);
        loop {
            let store = self.refresh(partition).await?;
            let Some(doubt) = doubt(&self.0, partition, &store, log).await? else {
                return Ok(found);
            };
            found = Some(doubt);
            if store.format == 0 {
                return Err(Error::Invalid(format!(
                    "the node of {partition} is too old to note this: upgrade the nodes first"
                )));
            }
            let proof = Proof::Accept(wire::Accept { epoch: store.epoch, offset: store.applied });
            let open = open_as_it_is(partition, &store, &log.extent(partition).await?, proof);
            match self.0.description(&partition.task, request::Body::Open(open)).await {
                // A job that keeps trying to start has opened it meanwhile, or a reply was lost.
                Err(Error::Fenced(_)) if self.0.env.now() < deadline => {}
                outcome => return outcome.map(|_| found),
            }
        }
    }

    /// What `partition` tells of its stream time. If it does not exist, it is to get `settings`. Without
    /// those it is taken to have a retention.
    pub async fn store_time(
        &self,
        partition: &PartitionId,
        log: &dyn Changelog,
        settings: Option<Settings>,
    ) -> Result<StoreTime, Error> {
        store_time(&self.0, partition, log, settings).await
    }
}

async fn doubt(
    client: &Shared,
    partition: &PartitionId,
    store: &wire::Description,
    log: &dyn Changelog,
) -> Result<Option<Doubt>, Error> {
    let knows_marker = store.expects_marker || store.expects_no_marker;
    if !store.exists || store.applied > 0 && (knows_marker || !store.owned) {
        return Ok(None);
    }
    let extent = log.extent(partition).await?;
    // No open takes up a store whose changelog was made anew.
    if store.changelog_id != extent.id.bytes() {
        return Ok(None);
    }
    let (applied, start) = (Offset(store.applied), extent.start());
    if applied == Offset::ZERO {
        return trim_doubt(partition, store, log).await;
    }
    if applied >= extent.end || !log.segments_omit_markers(partition).await? {
        return Ok(None);
    }
    // This follows the Java client's `StoreOpener`.
    if applied < start {
        let lacks_one = applied.next() == start && start == extent.end;
        return Ok(lacks_one.then_some(Doubt::Marker(applied)));
    }
    let retention = log.delete_retention(partition).await?;
    if retention.is_none() && store.applied >= store.compacted_until {
        return Ok(None);
    }
    let (saved, now) = (log.checkpoints(partition).await?, wall_clock(&client.env));
    if Checkpoint::find(&saved, retention, (store.into(), applied), now).is_some() {
        return Ok(None);
    }
    let next = read_log(client, log, (partition, None), applied, applied.next()).await?;
    Ok(next.records.is_empty().then_some(Doubt::Marker(applied)))
}

/// For an empty `store`. One of an earlier version may be a backup, and no fence tells of the rows that
/// came after it. Its primary refuses an open by the same rule.
pub(super) async fn trim_doubt(
    partition: &PartitionId,
    store: &wire::Description,
    log: &dyn Changelog,
) -> Result<Option<Doubt>, Error> {
    if !store.exists || store.store_id != 0 || store.has_predecessor || may_fall_behind(store) {
        return Ok(None);
    }
    let start = log.extent(partition).await?.start();
    Ok((start > Offset::ZERO).then_some(Doubt::TrimmedRecords(start)))
}
