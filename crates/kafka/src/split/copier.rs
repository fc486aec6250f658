//! Divides the rows of some parents into their children's changelogs, in transactions.
//!
//! Each parent belongs to the same one of a fixed number of copiers in every run, whose producer fences that of
//! an earlier command. A step is committed with its records. So a command that was killed or paused repeats and
//! loses nothing.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use futures::TryStreamExt;
use rdkafka::TopicPartitionList;
use tidemark_client::{Error, LogError};
use tidemark_protocol::{Offset, PartitionId, Records, Segment};

use super::plan::{DividedStore, Parent, SplitPlan, misplaced, too_late};
use super::run::SplitProgress;
use super::steps::Step;
use crate::clone::producer::CloneProducer;
use crate::clone::row_batch::{RowBatch, send_record};
use crate::connection::blocking_calls::invalid;
use crate::connection::group_offsets::Offsets;
use crate::constants::{LONGEST_RENEWAL, ROW_BATCH_ROWS, SPLIT_READ_BYTES, SPLIT_STEPS_PER_COMMIT};
use crate::cut::standstill::Ends;
use crate::log::kafka_log::Topic;
use crate::log::segments::joint_reads;

pub(super) struct Copier<'a> {
    pub(super) plan: &'a SplitPlan,
    /// The new changelogs, in the order of the plan's stores.
    pub(super) targets: &'a [Topic],
    pub(super) progress: &'a SplitProgress,
    pub(super) producer: Arc<CloneProducer>,
    pub(super) parents: Vec<(&'a Parent, Step)>,
}

impl Copier<'_> {
    /// Takes up the steps that were `recorded` before its producer fenced the others.
    pub(super) fn resume(&mut self, recorded: &Offsets) {
        for (parent, step) in &mut self.parents {
            let found = recorded.get(&place(self.plan, parent));
            let found = found.and_then(|it| Step::parse(it, &self.targets[parent.store]));
            *step = found.unwrap_or(Step::Rows(Vec::new()));
        }
    }

    /// Copies what is left of the snapshot's rows, of one of its parents.
    pub(super) async fn copy_rows(&mut self, which: usize) -> Result<(), Error> {
        let (parent, Step::Rows(from)) = &self.parents[which] else { return Ok(()) };
        let (mut rows, mut batch) =
            (self.plan.rows(parent, from, usize::MAX).await?, RowBatch::default());
        let after_rows = Step::Log(self.first_offset(parent).await?, parent.taken);
        while let Some(row) = rows.try_next().await? {
            if let Some(full) = batch.push(row) {
                // A key with a zero byte after it is the next one.
                let next = [&full.rows.last().expect("it is full").key[..], &[0]].concat();
                self.commit_rows(which, full, Step::Rows(next)).await?;
            }
        }
        self.commit_rows(which, batch, after_rows).await
    }

    /// Kafka may have emptied a quiet changelog, up to a marker that the store has never been sent.
    async fn first_offset(&self, parent: &Parent) -> Result<Offset, Error> {
        let store = self.plan.client.describe_from_memory(&parent.id).await?;
        let is_marker_due = store.applied == parent.offset.0 && store.expects_marker;
        Ok(if is_marker_due { parent.offset.next() } else { parent.offset })
    }

    async fn commit_rows(
        &mut self,
        which: usize,
        batch: RowBatch,
        step: Step,
    ) -> Result<(), Error> {
        self.producer.begin()?;
        self.send(self.parents[which].0, Rows::OfSnapshot(batch)).await?;
        self.commit(vec![(which, step)]).await
    }

    /// Copies the records of all its parents up to these `ends`. No later one was decided before the `time`.
    pub(super) async fn catch_up(&mut self, ends: &Ends, time: SystemTime) -> Result<(), Error> {
        while let segments = self.read_batch(ends, time).await?
            && !segments.is_empty()
        {
            self.producer.begin()?;
            let mut steps = Vec::new();
            for (which, records, step) in segments {
                self.send(self.parents[which].0, Rows::OfLog(records)).await?;
                steps.push((which, step));
            }
            self.commit(steps).await?;
        }
        Ok(())
    }

    /// The records of one transaction, by parent, with the step that follows them. It does one read at a time, so
    /// that all copiers together need no more consumers than the pool keeps.
    async fn read_batch(
        &self,
        ends: &Ends,
        time: SystemTime,
    ) -> Result<Vec<(usize, Records, Step)>, Error> {
        let due = self.parents.iter().enumerate().filter_map(|(which, &(parent, ref step))| {
            let &Step::Log(offset, since) = step else { return None };
            let offsets = offset..ends[&place(self.plan, parent)].max(offset);
            let is_old = time.duration_since(since).is_ok_and(|age| age >= LONGEST_RENEWAL);
            (is_old || !offsets.is_empty()).then_some(Unread { which, parent, offsets, since })
        });
        let (mut batch, mut size_bytes, mut rows) = (Vec::new(), 0, 0);
        for reads in joint_reads(due, |it| (it.parent.store, it.offsets.clone())) {
            for (read, segment) in reads.iter().zip(self.read(&reads).await?) {
                size_bytes += segment.records.bytes().len();
                rows += segment.records.len();
                let since = if segment.end == read.offsets.end { time } else { read.since };
                batch.push((read.which, segment.records, Step::Log(segment.end, since)));
            }
            if size_bytes >= SPLIT_READ_BYTES
                || rows >= ROW_BATCH_ROWS
                || batch.len() >= SPLIT_STEPS_PER_COMMIT
            {
                break;
            }
        }
        Ok(batch)
    }

    /// Fails if Kafka may have removed one of their records. They are all of one store.
    async fn read(&self, reads: &[Unread<'_>]) -> Result<Vec<Segment>, Error> {
        let wanted =
            Vec::from_iter(reads.iter().map(|it| (it.parent.id.clone(), it.offsets.clone())));
        let segments = match self.plan.log.segments(&wanted, SPLIT_READ_BYTES).await {
            Err(LogError::Lost(why)) => {
                return Err(too_late(&self.plan.store(reads[0].parent).source, &why));
            }
            segments => segments?,
        };
        let oldest = reads.iter().filter(|it| !it.offsets.is_empty()).min_by_key(|it| it.since);
        if let Some(oldest) = oldest {
            self.plan.check_deletes_are_kept(oldest.parent, oldest.since).await?;
        }
        Ok(segments)
    }

    /// Sends these `rows` of `parent` to its children. That takes most of a split's CPU, so it has a thread.
    async fn send(&self, parent: &Parent, rows: Rows) -> Result<(), Error> {
        let sender = Sender {
            producer: self.producer.clone(),
            store: self.plan.stores[parent.store].clone(),
            target: self.targets[parent.store].clone(),
            parent: parent.id.clone(),
        };
        let sent = tokio::task::spawn_blocking(move || match rows {
            Rows::OfSnapshot(batch) => batch
                .rows
                .iter()
                .map(|it| sender.send(&it.key, Some(&it.value), 0))
                .sum::<Result<u64, _>>(),
            Rows::OfLog(records) => {
                records.iter().map(|it| sender.send(it.key, it.value, it.timestamp.0)).sum()
            }
        });
        let size_bytes = sent.await.map_err(invalid)??;
        self.progress.bytes[parent.id.task.index as usize].fetch_add(size_bytes, Relaxed);
        Ok(())
    }

    async fn commit(&mut self, steps: Vec<(usize, Step)>) -> Result<(), Error> {
        let mut list = TopicPartitionList::new();
        for (which, step) in &steps {
            let parent = self.parents[*which].0;
            let source = (&self.plan.store(parent).source, parent.id.task.index);
            step.add_to(&mut list, source, &self.targets[parent.store])?;
        }
        self.producer.send_offsets(&self.plan.steps_group(), list).await?;
        self.producer.commit().await?;
        steps.into_iter().for_each(|(which, step)| self.parents[which].1 = step);
        Ok(())
    }
}

/// What a copier has yet to read of one of its parents, and since when that has been decided.
struct Unread<'a> {
    which: usize,
    parent: &'a Parent,
    offsets: Range<Offset>,
    since: SystemTime,
}

enum Rows {
    OfSnapshot(RowBatch),
    OfLog(Records),
}

/// All that it takes to divide one parent's rows.
struct Sender {
    producer: Arc<CloneProducer>,
    store: Arc<DividedStore>,
    target: Topic,
    parent: PartitionId,
}

impl Sender {
    /// Returns the row's size. Without a value it is a delete at that time.
    fn send(&self, key: &[u8], value: Option<&[u8]>, delete_ms: u64) -> Result<u64, Error> {
        let size_bytes = (key.len() + value.map_or(0, <[u8]>::len)) as u64;
        let (format, divider) = (self.store.source.format, &self.store.divider);
        let (key, value, time) = match value {
            Some(value) => {
                let (key, value, time) = format.record(key, value)?;
                let value = divider.value(value).ok_or_else(|| misplaced(&self.parent))?;
                (key, Some(value), time)
            }
            None => (format.record_key(key)?, None, delete_ms.cast_signed()),
        };
        let children = match divider.children(self.parent.task.index, &key) {
            Some(children) => children,
            // No row has such a key.
            None if value.is_none() => return Ok(size_bytes),
            None => return Err(misplaced(&self.parent)),
        };
        for child in children {
            let blank = self.store.target.row_record(&self.target, child);
            drop(send_record(&self.producer, format, blank, (&key, value.as_deref(), time))?);
        }
        Ok(size_bytes)
    }
}

/// In the job's changelogs.
fn place(plan: &SplitPlan, parent: &Parent) -> (String, u32) {
    (plan.store(parent).source.name.clone(), parent.id.task.index)
}
