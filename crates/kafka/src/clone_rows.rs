//! Writes a snapshot's rows to the changelogs of a Kafka Streams clone.
//!
//! Without Tidemark, Streams fills a store from its changelog alone, and no record can stop that. So the rows go after
//! the marks of `clone_topics`, and the last mark is trimmed once they are all there. Until then it keeps owners away.

use futures::future::try_join_all;
use futures::{Stream, TryStreamExt};
use tidemark_client::{Changelog, Error, LogError, Row};
use tidemark_protocol::{ChangelogId, KeyRange, Offset, PartitionId, TaskId};

use crate::blocking_calls::{invalid, retry_async};
use crate::clone_topics::{AFTER_MARKS, CloneLogs, marked_record, send};
use crate::constants::{CLONE_BATCH_BYTES, CLONE_BATCH_ROWS};

impl CloneLogs {
    /// Whether the snapshot's rows belong in them.
    pub fn take_rows(&self) -> bool {
        self.take_rows
    }

    /// The changelog for the clone of `partition`, and the offset at which it has the snapshot's rows. `None` if
    /// those must first be [written](Self::write_rows).
    pub async fn start(
        &self,
        partition: &PartitionId,
    ) -> Result<Option<(ChangelogId, Offset)>, LogError> {
        let ((log, topic), index) = (&self.stores[&partition.store], partition.task.index);
        let id = ChangelogId::new(&topic.id).map_err(invalid)?;
        if !self.take_rows {
            return Ok(Some((id, AFTER_MARKS)));
        }
        let (topic, mark) = (topic.clone(), Some(log.mark.clone().into_bytes()));
        self.log
            .call(move |shared| {
                let (start, end) = shared.bounds(&topic, index)?;
                if start < AFTER_MARKS {
                    return Ok(None);
                }
                // Once the job has written, its replay may as well begin with the snapshot's rows.
                let ends_with_rows =
                    end > start && shared.mark_at(&topic, index, Offset(end.0 - 1), end)? == mark;
                Ok(Some((id, if ends_with_rows { end } else { AFTER_MARKS })))
            })
            .await
    }

    /// The keys of the rows that go to the changelog of `partition`.
    pub fn logged_keys(&self, partition: &PartitionId) -> KeyRange {
        self.stores[&partition.store].0.model.format.logged_keys()
    }

    /// Logs all `rows` that the snapshot has of `partition`. After a failure it writes them all again.
    pub async fn write_rows(
        &self,
        partition: &PartitionId,
        mut rows: impl Stream<Item = Result<Row, Error>> + Unpin,
    ) -> Result<(ChangelogId, Offset), Error> {
        let ((log, topic), index) = (&self.stores[&partition.store], partition.task.index);
        let (mut batch, mut batch_bytes, mut end) = (Vec::new(), 0, AFTER_MARKS);
        let mut await_batch = async |batch: Vec<_>| {
            end = try_join_all(batch).await?.into_iter().fold(end, Offset::max);
            Ok::<_, LogError>(())
        };
        while let Some(row) = rows.try_next().await? {
            let (key, value, time) = log.model.format.record(&row.key, &row.value)?;
            // librdkafka replaces a time of 0 with the present.
            let time = if time == 0 { 1 } else { time };
            let record = marked_record(log, index).key(&key[..]).payload(value).timestamp(time);
            batch.push(send(&self.producer, record)?);
            batch_bytes += key.len() + value.len();
            if batch_bytes >= CLONE_BATCH_BYTES || batch.len() >= CLONE_BATCH_ROWS {
                await_batch(std::mem::take(&mut batch)).await?;
                batch_bytes = 0;
            }
        }
        await_batch(batch).await?;
        let trim = || self.log.trim_marks(topic, vec![index], AFTER_MARKS);
        retry_async(self.log.shared.config.timeout, trim).await?;
        Ok((ChangelogId::new(&topic.id)?, end))
    }

    /// Turns log compaction on, once all rows are written.
    pub async fn finish(&self) -> Result<(), LogError> {
        for (store, (log, _)) in self.stores.iter().filter(|_| self.take_rows) {
            let first = TaskId { job: self.clone.clone(), index: 0 }.partition(store.clone());
            if self.log.delete_retention(&first).await?.is_none() {
                self.log.configure_as_model(log).await?;
            }
        }
        Ok(())
    }
}
