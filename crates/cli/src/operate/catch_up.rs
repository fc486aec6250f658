//! What `restore` and `export` end with: the replay of the stores that no owner brings up to their logs.

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::{Client, Error, Offset, PartitionId};
use tidemark_protocol::wire::Description;

use crate::connect::Log;
use crate::console_io::progress;
use crate::constants::{CLONED_LOGS_AT_ONCE, OWNER_REPLAYS_WITHIN};

/// Gives why each partition stays behind that does. Its next open decides what becomes of that.
pub async fn catch_up(
    client: &Client,
    log: &Log,
    partitions: &[PartitionId],
) -> Result<Vec<String>, Error> {
    if partitions.is_empty() {
        return Ok(Vec::new());
    }
    let described = stream::iter(partitions).map(|it| client.describe_from_memory(it));
    let stores: Vec<_> = described.buffered(CLONED_LOGS_AT_ONCE).try_collect().await?;
    let ends = stream::iter(partitions).map(|it| written_end(log, it));
    let ends: Vec<_> = ends.buffered(CLONED_LOGS_AT_ONCE).collect().await;
    let bar = progress("replaying", Some(partitions.len() as u64));
    tokio::time::sleep(OWNER_REPLAYS_WITHIN).await;
    let seen = partitions.iter().zip(stores.iter().zip(ends));
    let replays = stream::iter(seen).map(async |(partition, (store, end))| {
        let outcome = async { replay(client, log, partition, (store, end?)).await }.await;
        bar.inc(1);
        match outcome {
            // By an owner, which replays the rest.
            Ok(()) | Err(Error::Fenced(_)) => None,
            Err(why) => Some(format!("{partition} stays behind until its task is opened: {why}")),
        }
    });
    let behind: Vec<_> = replays.buffer_unordered(CLONED_LOGS_AT_ONCE).collect().await;
    bar.finish_and_clear();
    Ok(behind.into_iter().flatten().collect())
}

async fn written_end(log: &Log, partition: &PartitionId) -> Result<Offset, Error> {
    Ok(match log {
        // Kafka confirms a commit before it shows, as that of an export.
        #[cfg(feature = "kafka")]
        Log::Kafka(log) => log.high_watermark(partition).await?,
        #[cfg(feature = "lab")]
        Log::StandIn(_) => log.changelog().extent(partition).await?.end,
    })
}

async fn replay(
    client: &Client,
    log: &Log,
    partition: &PartitionId,
    seen: (&Description, Offset),
) -> Result<(), Error> {
    match log {
        #[cfg(feature = "kafka")]
        Log::Kafka(log) => log.catch_up(client, partition, seen).await,
        #[cfg(feature = "lab")]
        Log::StandIn(log) => match client.resume_import(partition, seen, log).await? {
            Some((import, extent)) => {
                import.replay(log, &extent).await?;
                import.flush().await
            }
            None => Ok(()),
        },
    }
}
