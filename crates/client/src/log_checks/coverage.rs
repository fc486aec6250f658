//! Whether a log covers a store, so that the store may be dropped and replayed.
//!
//! It does if it starts at offset 0. If it was trimmed, it must still have a record for the key of
//! every row that has not expired. Nothing short of reading both can tell: Kafka deletes records by
//! its clock or on request, and rows expire by stream time. The Java client has the same rule.

use futures::TryStreamExt;
use tidemark_protocol::wire::{self};
use tidemark_protocol::{Ceiling, Offset, PartitionId, Settings, Timestamp};
use xxhash_rust::xxh3::xxh3_128;

use super::key_share::KeyShare;
use crate::constants::{COVERAGE_BYTES, LONG_REPLAY_OFFSETS};
use crate::log_reader::read_log;
use crate::shared::Shared;
use crate::{Changelog, Checkpoint, Error, Extent, Reader};

/// A trimmed log does not cover a store that is too corrupt to be read.
pub(crate) async fn is_covered(
    client: &Shared,
    log: &dyn Changelog,
    (partition, store): (&PartitionId, &wire::Description),
    extent: &Extent,
    next: (Settings, Option<Timestamp>),
) -> Result<bool, Error> {
    let start = match extent.replay_from {
        Some(start) if !log.is_untrimmed(partition, extent).await? => start,
        start => return Ok(start.is_some()),
    };
    has_all_keys(client, log, (partition, store), start, next).await
}

/// Whether a store at `applied` has a row whose delete is forgotten, whatever its `checkpoint` says: the
/// log's settings may have been changed and changed back. Such a delete leaves a hole, and takes its
/// key's older records along. After a trim that shows nothing.
pub(crate) async fn lacks_delete(
    client: &Shared,
    log: &dyn Changelog,
    (partition, applied): (&PartitionId, Offset),
    extent: &Extent,
    checkpoint: Option<Checkpoint>,
) -> Result<bool, Error> {
    // It would be checked again at each move of its task, and might never end.
    let is_long_replay = match checkpoint.filter(|it| it.delete_retention.is_some()) {
        Some(checkpoint) => checkpoint.offset == Offset::ZERO && extent.end.0 > LONG_REPLAY_OFFSETS,
        None => extent.end.0.saturating_sub(applied.0) > LONG_REPLAY_OFFSETS,
    };
    if applied == Offset::ZERO
        || applied >= extent.end
        || extent.replay_from != Some(Offset::ZERO)
        || is_long_replay
        || !log.has_hole(partition, applied, extent.end).await?
    {
        return Ok(false);
    }
    tracing::info!(%partition, "log compaction has passed the store, so their keys are compared");
    let store = client.describe_from_memory(partition).await?;
    let next = (store.settings.clone().unwrap_or_default().into(), None);
    Ok(!has_all_keys(client, log, (partition, &store), Offset::ZERO, next).await?
        && log.extent(partition).await?.start() == Offset::ZERO)
}

async fn has_all_keys(
    client: &Shared,
    log: &dyn Changelog,
    (partition, store): (&PartitionId, &wire::Description),
    start: Offset,
    next: (Settings, Option<Timestamp>),
) -> Result<bool, Error> {
    let mut search = UnloggedKeys::new(client, log, (partition, store), start, next);
    let mut next = Some(KeyShare::first(COVERAGE_BYTES));
    while let Some(mut unlogged) = next {
        match search.fill(&mut unlogged).await {
            Ok(()) if unlogged.keys.is_empty() => next = unlogged.next(),
            Ok(()) | Err(Error::Corrupt(_)) => return Ok(false),
            Err(error) => return Err(error),
        }
    }
    if log.extent(partition).await?.replay_from != Some(start) {
        return Err(Error::Retry(format!("the log of {partition} was trimmed while it was read")));
    }
    Ok(true)
}

/// Finds a store's rows that have not expired, and of which its log has no record from `start` on.
pub(crate) struct UnloggedKeys<'a> {
    client: &'a Shared,
    log: &'a dyn Changelog,
    source: (&'a PartitionId, Option<Ceiling>),
    pub(crate) reader: Reader,
    start: Offset,
    settings: Settings,
    /// A record from the future, or above the ceiling, must not make every row look expired.
    latest: Timestamp,
    stream_time: Timestamp,
}

impl<'a> UnloggedKeys<'a> {
    pub(crate) fn new(
        client: &'a Shared,
        log: &'a dyn Changelog,
        (partition, store): (&'a PartitionId, &wire::Description),
        start: Offset,
        (settings, ceiling): (Settings, Option<Timestamp>),
    ) -> Self {
        let source = (partition, store.ceiling.filter(|_| ceiling.is_none()).map(Ceiling::from));
        let now = Timestamp(client.env.wall_clock_ms());
        let latest = ceiling.map_or(now, |ceiling| ceiling.min(now));
        let own_time = Some(Timestamp(store.stream_time_ms)).filter(|&time| time <= latest);
        let stream_time = own_time.unwrap_or(Timestamp::ZERO);
        let reader =
            Reader::new(client, partition.clone(), Offset(store.durable), client.config.timeout)
                .of_incarnation(store.incarnation);
        Self { client, log, source, reader, start, settings, latest, stream_time }
    }

    /// Puts the hashes of their keys into `unlogged`, each with the time that its key has. Only a damaged
    /// store gives [`Error::Corrupt`].
    pub(crate) async fn fill(
        &mut self,
        unlogged: &mut KeyShare<Option<Timestamp>>,
    ) -> Result<(), Error> {
        let Self { client, log, source: source @ (partition, _), .. } = *self;
        let key_time = log.key_time(partition).await?;
        let mut rows = self.reader.scan(log.logged_keys(partition).await?).await?.value;
        while let Some(row) = rows.try_next().await? {
            unlogged.insert(xxh3_128(&row.key), key_time.map(|time| time(&row.key)));
        }
        // An owner may have gone on meanwhile.
        let (mut from, end) = (self.start, log.extent(partition).await?.end);
        while from < end && !unlogged.keys.is_empty() {
            let segment = read_log(client, log, source, from, end).await.map_err(trimmed_again)?;
            for record in segment.records.iter() {
                unlogged.keys.remove(&xxh3_128(record.key));
                if record.timestamp <= self.latest {
                    self.stream_time = self.stream_time.max(record.timestamp);
                }
            }
            from = segment.end;
        }
        let has_expired = |time| self.settings.all_expired(time, self.stream_time);
        unlogged.keys.retain(|_, time| !time.is_some_and(has_expired));
        Ok(())
    }
}

fn trimmed_again(error: Error) -> Error {
    match error {
        Error::Corrupt(why) => Error::Retry(why),
        error => error,
    }
}
