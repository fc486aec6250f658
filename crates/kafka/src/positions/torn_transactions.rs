//! Keeps a Rust task from going on with wrong rows after Kafka has torn a transaction.
//!
//! Each partition decides a transaction by its own marker. A broker that is killed can lose one, or write a late one
//! for an earlier transaction. The `commit_links` show that in two places: an open finds rows whose position was
//! aborted, and a replay finds a commit whose rows were aborted, or an abort whose rows were committed.
//!
//! An operator's answer, or a commit of an earlier version, leaves a position without links. Nothing before that
//! is checked.

use std::ops::Range;
use std::time::Instant;

use tidemark_client::{Extent, LogError};
use tidemark_protocol::{Offset, PartitionId, TaskId};

use crate::connection::librdkafka_ffi::Polled;
use crate::log::headers::TIME_HEADER;
use crate::log::kafka_log::{Shared, Topic};
use crate::positions::commit_links::{Chain, Link};
use crate::positions::saved::SavedPosition;
use crate::{KafkaLog, StoreFormat};

/// Only the records that a task has written are its transactions'. A clone's command writes others.
fn tasks_record(record: &Polled<'_>) -> Option<(Offset, Option<Link>)> {
    record.header(TIME_HEADER)?;
    Some((Offset(record.offset().cast_unsigned()), Link::of(record)))
}

/// A task's changelogs as its open has found them.
#[derive(Clone, Copy)]
pub(crate) struct OpenedLogs<'a> {
    pub(crate) log: &'a KafkaLog,
    pub(crate) index: u32,
    pub(crate) changelogs: &'a [Topic],
    pub(crate) extents: &'a [Extent],
}

impl OpenedLogs<'_> {
    /// Which changelog has committed records of a later transaction than that of `saved`, if any has.
    pub(crate) async fn ahead_of(self, saved: &SavedPosition) -> Result<Option<String>, LogError> {
        for (topic, extent) in self.changelogs.iter().zip(self.extents) {
            let Some(end) = saved.linked_end(topic) else { continue };
            // Usually only that commit's marker follows.
            if end.next() >= extent.end {
                continue;
            }
            let note = move |first: &mut Option<Offset>, offset, link: Option<Link>| {
                *first = first.or(link.is_some_and(|it| it.after >= end).then_some(offset));
            };
            let offsets = end.max(extent.start())..extent.end;
            if let Some(offset) = self.log.fold(topic, self.index, offsets, None, note).await? {
                return Ok(Some(format!("offset {offset} of {}", topic.name)));
            }
        }
        Ok(None)
    }

    /// The position that was written last, whatever its marker says, if the changelogs end with just its commit.
    pub(crate) async fn aborted_position(
        self,
        positions: &Topic,
        saved: &SavedPosition,
    ) -> Result<Option<SavedPosition>, LogError> {
        let (positions, index) = (positions.clone(), self.index);
        let load = move |shared: &_| SavedPosition::last_written(shared, &positions, index);
        let last = self.log.call(load).await?;
        let Some(last) = last.filter(|it| it.linked_from == saved.linked_from) else {
            return Ok(None);
        };
        for (topic, extent) in self.changelogs.iter().zip(self.extents) {
            let end = last.ends.of(topic);
            if end > saved.ends.of(topic) {
                let offsets = Offset(end.0 - 1).max(extent.start())..end.min(extent.end);
                if !self.log.fold(topic, index, offsets, false, |has, _, _| *has = true).await? {
                    return Ok(None);
                }
            }
        }
        Ok(self.ahead_of(&last).await?.is_none().then_some(last))
    }
}

impl KafkaLog {
    /// As [`tidemark_client::Changelog::check_replay`].
    pub(crate) async fn check_not_torn(
        &self,
        partition: &PartitionId,
        offsets: Range<Offset>,
    ) -> Result<(), LogError> {
        let (topic, task) = (self.topic(partition).await?, &partition.task);
        // A new leader may have records that log compaction has taken from the last, so it looks twice.
        if topic.format != StoreFormat::Plain
            || self.find_tear(task, &topic, offsets.clone()).await?.is_none()
        {
            return Ok(());
        }
        let Some((what, position)) = self.find_tear(task, &topic, offsets).await? else {
            return Ok(());
        };
        Err(LogError::Lost(format!(
            "Kafka has torn a transaction, so a replay would give {partition} wrong rows: {what} of \
             {}. Start the job over, or accept those rows with `{} --task {} --set POSITION`. The \
             task had come to position {}",
            topic.name,
            self.position_command(&task.job),
            task.index,
            position.unwrap_or_default()
        )))
    }

    /// What is wrong with a replay of `offsets`, and the task's position.
    async fn find_tear(
        &self,
        task: &TaskId,
        topic: &Topic,
        offsets: Range<Offset>,
    ) -> Result<Option<(String, Option<u64>)>, LogError> {
        let (asked, index) = (task.clone(), task.index);
        let saved = self.call(move |shared| shared.position_if_any(&asked)).await?;
        let Some(linked_from) = saved.linked_from.get(topic) else { return Ok(None) };
        let offsets = offsets.start.max(linked_from)..offsets.end;
        let start = Chain::starting_at(offsets.start);
        let mut chain = self.fold(topic, index, offsets.clone(), start, Chain::follow).await?;
        // An owner that runs beside an import may have gone further.
        if saved.ends.of(topic) < offsets.end {
            chain.expect_up_to(saved.ends.of(topic));
        }
        let what = match chain {
            Chain { revived: Some(offset), .. } => {
                Some(format!("it has committed the aborted record at offset {offset}"))
            }
            Chain { missing: Some(missing), .. } => {
                let topic = topic.clone();
                let aborted = self.call(move |shared| {
                    shared.last_written_record(&topic, index, missing, tasks_record)
                });
                let aborted = aborted.await?;
                aborted.map(|(at, _)| format!("it has aborted the committed record at offset {at}"))
            }
            _ => None,
        };
        Ok(what.map(|what| (what, saved.position)))
    }

    /// Shows `step` each committed record that a task has written among the decided `offsets`, however many those are.
    async fn fold<T: Send + 'static>(
        &self,
        topic: &Topic,
        index: u32,
        mut offsets: Range<Offset>,
        mut state: T,
        step: impl Fn(&mut T, Offset, Option<Link>) + Copy + Send + 'static,
    ) -> Result<T, LogError> {
        let mut moved_at = Instant::now();
        while !offsets.is_empty() {
            let (from, until) = (topic.position(index, offsets.start), offsets.end);
            let read = self.call(move |shared: &Shared| {
                let reached = shared.consumers.read(shared, from, until, |polled| {
                    if let Some((offset, link)) = tasks_record(polled) {
                        step(&mut state, offset, link);
                    }
                    Ok(true)
                })?;
                Ok((state, reached))
            });
            let reached;
            (state, reached) = read.await?;
            if reached > offsets.start {
                (offsets.start, moved_at) = (reached, Instant::now());
            } else if moved_at.elapsed() >= self.shared.config.timeout {
                return Err(LogError::Unavailable(format!("{} gives no records", topic.name)));
            }
        }
        Ok(state)
    }
}
