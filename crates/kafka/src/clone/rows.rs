//! Writes a snapshot's rows to the changelogs of a Kafka Streams clone.
//!
//! Without Tidemark, Streams fills a store from its changelog alone, and no record can stop that. So the rows go after
//! the marks of `topics`, and the last mark is trimmed once they are all there. Until then it keeps owners away.
//!
//! A command that was paused must not write old rows once the job runs. So rows are written in transactions, by a
//! producer that has seen the mark after it fenced all others. And each command fences once more after the trim.

use std::ffi::CStr;

use futures::{Stream, TryStreamExt};
use tidemark_client::{Changelog, Error, LogError, Row};
use tidemark_protocol::{ChangelogId, KeyRange, Offset, PartitionId, TaskId};

use crate::clone::producer::CloneProducer;
use crate::clone::row_batch::RowBatch;
use crate::clone::topics::CloneLogs;
use crate::connection::blocking_calls::{invalid, retry_async};
use crate::log::headers::AFTER_MARKS;

/// Each row has this header, with its topic's id. A mirror copies headers, and has other offsets.
pub(crate) const ROW_OF: &CStr = c"tidemark-clone-row";

impl CloneLogs {
    /// Whether the snapshot's rows belong in them.
    pub fn take_rows(&self) -> bool {
        self.stores.values().all(|(log, _)| log.takes_rows)
    }

    /// Whether the clone's job has been started, and so may no longer be at the snapshot.
    pub fn has_run(&self) -> bool {
        self.has_run
    }

    /// Whether the changelog of `partition` has yet to get [its rows](Self::write_rows).
    pub async fn lacks_rows(&self, partition: &PartitionId) -> Result<bool, LogError> {
        let (topic, index) = (self.stores[&partition.store].1.clone(), partition.task.index);
        let bounds = self.log.call(move |shared| shared.bounds(&topic, index));
        Ok(self.take_rows() && bounds.await?.0 < AFTER_MARKS)
    }

    /// The changelog for the clone of `partition`, and the offset at which that has the snapshot's rows. Once it
    /// lacks none, this also stops every other command from writing any.
    pub async fn seal(&self, partition: &PartitionId) -> Result<(ChangelogId, Offset), LogError> {
        let ((log, topic), index) = (&self.stores[&partition.store], partition.task.index);
        let id = ChangelogId::new(&topic.id).map_err(invalid)?;
        if !self.take_rows() {
            return Ok((id, AFTER_MARKS));
        }
        self.fence(partition).await?;
        let (topic, mark) = (topic.clone(), Some(log.mark().into_bytes()));
        self.log
            .call(move |shared| {
                let (start, end) = shared.bounds(&topic, index)?;
                let before_marker = Offset(end.0.saturating_sub(2));
                // Once the job has written, its replay may as well begin with the snapshot's rows.
                let ends_with_rows = before_marker >= start
                    && shared.mark_at(&topic, index, before_marker, end)? == mark;
                Ok((id, if ends_with_rows { end } else { AFTER_MARKS }))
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
    ) -> Result<(), Error> {
        let producer = self.fence(partition).await?;
        if !self.lacks_rows(partition).await? {
            return Ok(());
        }
        let mut batch = RowBatch::default();
        while let Some(row) = rows.try_next().await? {
            if let Some(full) = batch.push(row) {
                self.commit(&producer, partition, full).await?;
            }
        }
        self.commit(&producer, partition, batch).await?;
        let (topic, index) = (&self.stores[&partition.store].1, partition.task.index);
        let trim = || self.log.trim_marks(topic, vec![index], AFTER_MARKS);
        Ok(retry_async(self.log.shared.config.timeout, trim).await?)
    }

    async fn fence(&self, partition: &PartitionId) -> Result<CloneProducer, LogError> {
        let (topic, index) = (&self.stores[&partition.store].1, partition.task.index);
        let work = format!("{}-{index}", topic.name);
        CloneProducer::fence(&self.log, &work, std::slice::from_ref(topic)).await
    }

    async fn commit(
        &self,
        producer: &CloneProducer,
        partition: &PartitionId,
        rows: RowBatch,
    ) -> Result<(), Error> {
        let ((log, topic), index) = (&self.stores[&partition.store], partition.task.index);
        rows.send(producer, log.model.format, || log.row_record(topic, index))?;
        Ok(producer.commit().await?)
    }

    /// Fails if the input has lost records that the clone must read, while the command ran.
    pub async fn check_inputs(&self) -> Result<(), LogError> {
        self.inputs.check_records(&self.log, &self.clone).await
    }

    /// Turns log compaction on, once all rows are written.
    pub async fn finish(&self) -> Result<(), LogError> {
        for (store, (log, _)) in self.stores.iter().filter(|_| self.take_rows()) {
            let first = TaskId { job: self.clone.clone(), index: 0 }.partition(store.clone());
            if self.log.delete_retention(&first).await?.is_none() {
                self.log.configure_as_model(log, &[]).await?;
            }
        }
        Ok(())
    }
}
