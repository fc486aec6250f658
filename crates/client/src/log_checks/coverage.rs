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
use crate::constants::COVERAGE_BYTES;
use crate::log_reader::read_log;
use crate::shared::Shared;
use crate::{Changelog, Error, Extent, Reader};

/// A trimmed log does not cover a store that is too corrupt to be read.
pub(crate) async fn is_covered(
    client: &Shared,
    log: &dyn Changelog,
    (partition, store): (&PartitionId, &wire::Description),
    extent: &Extent,
    (settings, ceiling): (Settings, Option<Timestamp>),
) -> Result<bool, Error> {
    let start = match extent.replay_from {
        Some(start) if !log.is_untrimmed(partition, extent).await? => start,
        start => return Ok(start.is_some()),
    };
    let key_time = log.key_time(partition).await?;
    let source = (partition, store.ceiling.filter(|_| ceiling.is_none()).map(Ceiling::from));
    // A record from the future, or above the ceiling, must not make every row look expired.
    let now = Timestamp(client.env.wall_clock_ms());
    let latest = ceiling.map_or(now, |ceiling| ceiling.min(now));
    let own_time = Some(Timestamp(store.stream_time_ms)).filter(|&time| time <= latest);
    let mut stream_time = own_time.unwrap_or(Timestamp::ZERO);
    let reader =
        Reader::new(client, partition.clone(), Offset(store.durable), client.config.timeout)
            .of_incarnation(store.incarnation);
    let mut next = Some(KeyShare::first(COVERAGE_BYTES));
    while let Some(mut unlogged) = next {
        let scan = async {
            let mut rows = reader.scan(log.logged_keys(partition).await?).await?.value;
            while let Some(row) = rows.try_next().await? {
                unlogged.insert(xxh3_128(&row.key), key_time.map(|time| time(&row.key)));
            }
            Ok(())
        };
        match scan.await {
            Err(Error::Corrupt(_)) => return Ok(false),
            scanned => scanned?,
        }
        // An owner may have gone on since `extent`.
        let (mut from, end) = (start, log.extent(partition).await?.end);
        while from < end && !unlogged.keys.is_empty() {
            let segment = read_log(client, log, source, from, end).await.map_err(trimmed_again)?;
            for record in segment.records.iter() {
                unlogged.keys.remove(&xxh3_128(record.key));
                if record.timestamp <= latest {
                    stream_time = stream_time.max(record.timestamp);
                }
            }
            from = segment.end;
        }
        let has_expired = |time| settings.expired(time, stream_time);
        if !unlogged.keys.values().all(|time| time.is_some_and(has_expired)) {
            return Ok(false);
        }
        next = unlogged.next();
    }
    if log.extent(partition).await?.replay_from != Some(start) {
        return Err(Error::Retry(format!("the log of {partition} was trimmed while it was read")));
    }
    Ok(true)
}

fn trimmed_again(error: Error) -> Error {
    match error {
        Error::Corrupt(why) => Error::Retry(why),
        error => error,
    }
}
