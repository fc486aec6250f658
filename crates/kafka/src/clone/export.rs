//! Writes the rows that only a Kafka Streams store has back to its changelog, from which RocksDB is filled.
//!
//! A row must not follow a later record of its key, and no command can fence a job. So a transaction commits only
//! if its records have come right after those that were read. Whatever a job writes later replaces them.

use std::time::{Duration, SystemTime};

use tidemark_client::{Changelog, Checkpoint, Client, Error, Extent, LogError};
use tidemark_protocol::{Offset, PartitionId, wire};

use crate::clone::producer::CloneProducer;
use crate::clone::row_batch::{RowBatch, with_header};
use crate::clone::topics::PlainRecord;
use crate::connection::blocking_calls::{invalid, log_error, retry_async};
use crate::constants::EXPORT_LASTS;
use crate::log::headers::AFTER_MARKS;
use crate::log::kafka_log::Topic;
use crate::{KafkaLog, StoreFormat};

/// Each record has this header. It tells an open that no transaction was open before it.
const EXPORTED: &std::ffi::CStr = c"tidemark-export";

/// One partition's export.
struct Export<'a> {
    log: &'a KafkaLog,
    topic: &'a Topic,
    partition: &'a PartitionId,
    store: &'a wire::Description,
    extent: &'a Extent,
    producer: CloneProducer,
    /// The log's end when the export began, with open transactions, and when that was.
    began: (Offset, SystemTime),
    /// Where the next record is due.
    next: Offset,
    rows: u64,
}

impl KafkaLog {
    /// Makes the changelog of a Kafka Streams store [cover](Client::check_coverage) it. Returns how many rows it
    /// has lacked. If it lacks any, the job must have stopped.
    pub async fn export(&self, client: &Client, partition: &PartitionId) -> Result<u64, Error> {
        let (topic, index) = (&self.topic(partition).await?, partition.task.index);
        if topic.format == StoreFormat::Plain {
            return Err(Error::Invalid(format!("{partition} is no store of Kafka Streams")));
        }
        // First, since this ends the transaction of an export that was killed.
        let work = format!("{}-{index}", topic.name);
        let producer = CloneProducer::fence(self, &work, std::slice::from_ref(topic)).await?;
        let (now, next) = (SystemTime::now(), self.high_watermark(partition).await?);
        let store = &client.refresh(partition).await?;
        if !store.exists {
            let is_whole = self.is_untrimmed(partition, &self.extent(partition).await?).await?;
            return is_whole.then_some(0).ok_or_else(|| Error::absent(partition, store));
        }
        let extent = &self.extent_with(partition, next.max(Offset(store.applied))).await?;
        let is_whole = !store.has_predecessor && reach(store) >= extent.intact_from;
        if !is_whole && !self.is_untrimmed(partition, extent).await? {
            return Err(behind(partition));
        }
        let (log, began, mut batch) = (self, (next, now), RowBatch::default());
        let mut export =
            Export { log, topic, partition, store, extent, producer, began, next, rows: 0 };
        let each = async |row| match batch.push(row) {
            Some(full) => export.commit(full).await,
            None => Ok(()),
        };
        client.for_unlogged_rows((partition, store), (self, extent), each).await?;
        export.commit(batch).await?;
        if self.extent(partition).await?.intact_from != extent.intact_from {
            return Err(Error::Retry(format!("{} was trimmed meanwhile", topic.name)));
        }
        Ok(export.rows)
    }

    /// Whether the last record of the partition's changelog is an export's.
    pub async fn ends_with_export(&self, partition: &PartitionId) -> Result<bool, LogError> {
        let (topic, index) = (self.topic(partition).await?, partition.task.index);
        self.call(move |shared| {
            let (start, end) = shared.bounds(&topic, index)?;
            let last = shared
                .last_record(&topic, index, start..end, |it| Some(it.header(EXPORTED).is_some()));
            Ok(last? == Some(true))
        })
        .await
    }

    /// Once `partitions` of one store are [exported](Self::export), removes the mark by which the changelog of an
    /// earlier release's clone tells that it lacks rows.
    pub async fn finish_export(&self, partitions: &[PartitionId]) -> Result<(), LogError> {
        let mut marked = Vec::new();
        for partition in partitions {
            if self.extent(partition).await?.replay_from.is_none() {
                marked.push(partition.task.index);
            }
        }
        if marked.is_empty() {
            return Ok(());
        }
        let topic = self.topic(&partitions[0]).await?;
        let own = self.own_settings(&topic.name).await?;
        // Kafka trims no topic that is only compacted. Should these settings stay, they keep as much.
        let kept = [
            ("cleanup.policy", "compact,delete"),
            ("retention.ms", "-1"),
            ("retention.bytes", "-1"),
        ];
        if !self.policy(&topic.name).await?.expires {
            self.configure(&topic.name, &own, &kept).await?;
        }
        // A broker refuses until it has heard of them.
        let trim = || async {
            self.trim_marks(&topic, marked.clone(), AFTER_MARKS).await.map_err(
                |error| match error {
                    LogError::Invalid(why) => LogError::Unavailable(why),
                    other => other,
                },
            )
        };
        let trimmed = retry_async(self.shared.config.timeout, trim).await;
        self.configure(&topic.name, &own, &[]).await.and(trimmed)
    }
}

impl Export<'_> {
    async fn commit(&mut self, batch: RowBatch) -> Result<(), Error> {
        let (Self { topic, partition, .. }, count) = (&*self, batch.rows.len() as u64);
        if count == 0 {
            return Ok(());
        }
        self.log.until_stopped(&partition.task.job, &topic.name).await?;
        self.check_no_delete_is_missed().await?;
        self.check_stream_time(&batch)?;
        self.check_retention(&batch).await?;
        let index = partition.task.index.cast_signed();
        let blank = || with_header(PlainRecord::to(&topic.name).partition(index), EXPORTED, &[]);
        let last = batch.send(&self.producer, topic.format, blank)?.expect("it has a row");
        let last = last.await.map_err(invalid)?.map_err(|(error, _)| log_error(error));
        let end = Offset(self.next.0 + count);
        if !last.as_ref().is_ok_and(|it| it.offset.cast_unsigned() + 1 == end.0) {
            self.producer.abort().await?;
            return Err(last.map_or_else(Error::from, |_| self.other_writer()));
        }
        self.producer.commit().await?;
        // Its marker takes one offset.
        (self.next, self.rows) = (end.next(), self.rows + count);
        Ok(())
    }

    /// A key that has no record may have had a delete, which the store lacks and log compaction has removed.
    async fn check_no_delete_is_missed(&self) -> Result<(), Error> {
        let Self { log, partition, store, began: (end, time), .. } = *self;
        if self.extent.end < end {
            return Err(self.other_writer());
        }
        let (offset, delete_retention) =
            (Offset(store.applied), log.delete_retention(partition).await?);
        if delete_retention.is_none() && offset.0 >= store.compacted_until {
            return Ok(());
        }
        if reach(store) >= end {
            // The store is behind from now on. With this, another export or an open can go on.
            let checkpoint = Checkpoint { store: store.into(), offset, time, delete_retention };
            return Ok(log.save_checkpoint(partition, checkpoint).await?);
        }
        let (saved, now) = (log.checkpoints(partition).await?, SystemTime::now());
        let found = Checkpoint::find(&saved, delete_retention, (store.into(), offset), now);
        found.map(drop).ok_or_else(|| behind(partition))
    }

    /// A window that is ahead of stream time is below a ceiling, which covers neither a new record nor RocksDB.
    fn check_stream_time(&self, batch: &RowBatch) -> Result<(), Error> {
        let time = self.topic.format.key_time().filter(|_| self.store.ceiling.is_some());
        let times = batch.rows.iter().filter_map(|row| Some(time?(&row.key).0));
        if times.max() > Some(self.store.stream_time_ms) {
            return Err(Error::Invalid(format!(
                "{} has a window above its timestamp ceiling, whose record would close all others: run \
                 the job on Tidemark until that row has expired",
                self.partition
            )));
        }
        Ok(())
    }

    /// A record has its row's time, by which Kafka may remove it again at once.
    async fn check_retention(&self, batch: &RowBatch) -> Result<(), Error> {
        let (Topic { name, format, .. }, now) = (self.topic, self.began.1);
        let settings = self.log.settings(name).await?;
        let policy = settings.policy()?;
        if policy.expires && settings.get("retention.bytes").is_some_and(|it| !it.starts_with('-'))
        {
            return Err(Error::Invalid(format!(
                "retention.bytes of {name} may remove these rows again: set that to -1 until the job \
                 runs on RocksDB"
            )));
        }
        let Some(retention) = policy.retention.filter(|_| policy.expires) else { return Ok(()) };
        // The job has yet to start on RocksDB and read them.
        let retention = retention - EXPORT_LASTS.min(retention / 10);
        for row in &batch.rows {
            let (.., time_ms) = format.record(&row.key, &row.value)?;
            let time =
                SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms.max(0).cast_unsigned());
            if now.duration_since(time).is_ok_and(|age| age > retention) {
                return Err(Error::Invalid(format!(
                    "{} has rows that are about as old as retention.ms of {name}, or older: set that to -1 \
                     until the job runs on RocksDB",
                    self.partition
                )));
            }
        }
        Ok(())
    }

    fn other_writer(&self) -> Error {
        Error::Retry(format!("another producer writes {}: stop the job", self.topic.name))
    }
}

/// The offset below which the store lacks no record.
fn reach(store: &wire::Description) -> Offset {
    Offset(store.applied + u64::from(store.expects_marker))
}

fn behind(partition: &PartitionId) -> Error {
    Error::Invalid(format!(
        "{partition} is behind its changelog: run the job on Tidemark until it has caught up, and \
         stop it"
    ))
}
