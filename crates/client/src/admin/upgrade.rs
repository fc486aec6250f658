//! What the data of an earlier version does not tell.
//!
//! An open assumes the worst: it replays if the log covers the store, and otherwise stops. Each such
//! case is a [`Doubt`]. `tidemark upgrade` lists those of a job, and an operator may accept them.

use std::fmt;

use tidemark_protocol::wire::open::Proof;
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{Offset, PartitionId, Settings, Timestamp};

use super::coverage::{may_fall_behind, open_as_it_is};
use crate::checkpoint::wall_clock;
use crate::client::Shared;
use crate::future_timestamps::is_repeated;
use crate::owner::read_log;
use crate::{Changelog, Checkpoint, Client, Error, Producer};

/// What a partition may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It is empty, may be a backup, and its log has been trimmed below this offset.
    TrimmedRecords(Offset),
    /// Its log has no record at this offset, its next. That was a transaction marker, or a record is lost.
    Marker(Offset),
    /// Its log may have forgotten a delete that moved stream time, and the store may not have that time.
    StreamTime,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TrimmedRecords(start) => write!(
                f,
                "is empty, and its log has lost the records below offset {start}: if it is a backup, \
                 it may lack their rows"
            ),
            Self::Marker(offset) => write!(
                f,
                "may lack one record: its log has none at offset {offset}, which was a transaction \
                 marker if the job has always had exactly_once_v2"
            ),
            Self::StreamTime => write!(
                f,
                "may lack the stream time of a delete that log compaction has removed, so rows that \
                 had expired may show until a write moves stream time as far again"
            ),
        }
    }
}

/// What a store tells of its stream time, for a log that [lacks it](Producer::lacks_stream_times).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreTime {
    /// The store's offset and stream time, if the log should keep them.
    pub reached: Option<(Offset, Timestamp)>,
    /// The log may have had a later one: see [`Doubt::StreamTime`].
    pub is_in_doubt: bool,
}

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

async fn store_time(
    client: &Shared,
    partition: &PartitionId,
    log: &dyn Changelog,
    settings: Option<Settings>,
) -> Result<StoreTime, Error> {
    let store = match client.describe(partition).await {
        Err(Error::Corrupt(_)) => Default::default(),
        described => described?,
    };
    let extent = log.extent(partition).await?;
    let exists = store.exists && store.changelog_id == extent.id.bytes();
    let settings = if exists { store.settings.map(Settings::from) } else { settings };
    if settings.is_some_and(|it| it.retention_ms == 0) || extent.end == Offset::ZERO {
        return Ok(StoreTime::default());
    }
    let was_compacted =
        store.compacted_until > 0 || log.delete_retention(partition).await?.is_some();
    let (applied, time) = (Offset(store.applied), Timestamp(store.stream_time_ms));
    // A store that has had no owner was rebuilt, from what the log had left by then.
    let has_every_delete = exists && store.owned && applied >= extent.end;
    Ok(StoreTime {
        reached: (exists && is_repeated(client, time)).then_some((applied, time)),
        is_in_doubt: was_compacted && !has_every_delete,
    })
}

/// Has the log keep the stream times of a task's `stores`, or fails if one is in doubt. It comes before
/// they are opened, since an open makes a store that is missing or rebuilt look whole.
pub(crate) async fn take_stream_times(
    client: &Shared,
    log: &dyn Changelog,
    stores: impl Iterator<Item = (&PartitionId, Settings)>,
    producer: &mut dyn Producer,
) -> Result<(), Error> {
    let mut times = Vec::new();
    for (id, settings) in stores {
        let found = store_time(client, id, log, Some(settings)).await?;
        if found.is_in_doubt {
            // A newer owner would explain it.
            producer.confirm().await?;
            return Err(Doubt::StreamTime.error(id));
        }
        times.extend(found.reached.map(|(offset, time)| (id.store.clone(), offset, time)));
    }
    Ok(producer.keep_stream_times(&times).await?)
}

impl Doubt {
    /// The error of whatever stops for it.
    pub fn error(self, partition: &PartitionId) -> Error {
        let job = &partition.task.job;
        Error::Corrupt(format!(
            "{partition} {self}. `tidemark upgrade {job}` lists all such partitions, and `tidemark \
             upgrade {job} --accept` lets them go on with the rows that they have"
        ))
    }
}
