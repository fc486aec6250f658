//! Takes stream times from the stores, for a log in which an earlier version has kept none.

use tidemark_protocol::{Offset, PartitionId, Settings, Timestamp};

use super::Doubt;
use crate::future_timestamps::is_repeated;
use crate::shared::Shared;
use crate::{Changelog, Error, Producer};

/// What a store tells of its stream time, for a log that [lacks it](Producer::lacks_stream_times).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreTime {
    /// The store's offset and stream time, if the log should keep them.
    pub reached: Option<(Offset, Timestamp)>,
    /// The log may have had a later one: see [`Doubt::StreamTime`].
    pub is_in_doubt: bool,
}

pub(crate) async fn store_time(
    client: &Shared,
    partition: &PartitionId,
    log: &dyn Changelog,
    settings: Option<Settings>,
) -> Result<StoreTime, Error> {
    let store = match client.describe_from_memory(partition).await {
        Err(Error::Corrupt(_)) => Default::default(),
        described => described?,
    };
    let extent = log.extent(partition).await?;
    let exists = store.exists && store.changelog_id == extent.id.bytes();
    let settings = if exists { store.settings.map(Settings::from) } else { settings };
    if settings.is_some_and(|it| !it.expires()) || extent.end == Offset::ZERO {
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
