//! Fills the new stores from their changelogs, while those still have their marks. They are not compacted until then.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::{Changelog, Error, Extent, Import, KeyTime, LogError, Ownership};
use tidemark_protocol::{ChangelogId, Name, Offset, PartitionId, Segment, TaskId};
use tokio::sync::Semaphore;

use super::plan::{Parent, SplitPlan};
use crate::connection::blocking_calls::invalid;
use crate::constants::{MAX_IDLE_CONSUMERS, SPLIT_FILL_BYTES};
use crate::cut::standstill::Ends;
use crate::log::bounds::Bound;
use crate::log::headers::AFTER_MARKS;
use crate::log::kafka_log::Topic;
use crate::log::segments::joint_reads;
use crate::{KafkaLog, StoreFormat};

/// One partition of the new job.
pub(super) struct Child {
    id: PartitionId,
    target: Topic,
    import: Import,
}

impl Child {
    /// Partition `index` of the store of `parent`, with all that its changelog `target` has decided, durably.
    /// Only its replay needs one of the `readers`: the open and the flush wait for object storage.
    pub(super) async fn open(
        plan: &SplitPlan,
        parent: &Parent,
        (target, index): (&Topic, u32),
        readers: &Semaphore,
    ) -> Result<Self, Error> {
        let id = TaskId { job: plan.new.clone(), index }.partition(parent.id.store.clone());
        let end = plan.log.offsets(target, [index], Bound::Decided).await?[0];
        let (extent, settings) = (after_marks(target, end)?, plan.store(parent).settings.clone());
        let import =
            plan.client.import_with(&id, settings, &extent, None, Some(false), true).await?;
        let reader = readers.acquire().await;
        import.replay(&plan.log, &extent).await?;
        drop(reader);
        import.flush().await?;
        Ok(Self { id, target: target.clone(), import })
    }

    /// Waits until all that it has been given is durable.
    pub(super) async fn flush(&self) -> Result<(), Error> {
        self.import.flush().await
    }
}

fn after_marks(target: &Topic, end: Offset) -> Result<Extent, Error> {
    let id = ChangelogId::new(&target.id)?;
    Ok(Extent { id, intact_from: AFTER_MARKS, replay_from: Some(AFTER_MARKS), end })
}

/// Gives the `children` their records up to these `ends`.
pub(super) async fn fill(log: &KafkaLog, children: &[Child], ends: &Ends) -> Result<(), Error> {
    let mut due = Vec::new();
    for child in children {
        let end = ends[&(child.target.name.clone(), child.id.task.index)];
        let offsets = child.import.replayed()?..end;
        due.extend((!offsets.is_empty()).then_some((child, offsets)));
    }
    due.sort_by_key(|(child, _)| child.target.id);
    let groups = joint_reads(due, |(child, offsets)| (child.target.id, offsets.clone()));
    let fills = stream::iter(groups).map(|group| fill_together(log, group));
    fills.buffer_unordered(MAX_IDLE_CONSUMERS).try_collect().await
}

/// They are all of one store, so they share each request to Kafka.
async fn fill_together(log: &KafkaLog, mut due: Vec<(&Child, Range<Offset>)>) -> Result<(), Error> {
    while let Some(&(Child { id, target, .. }, _)) = due.first() {
        let wanted =
            Vec::from_iter(due.iter().map(|(it, offsets)| (it.id.clone(), offsets.clone())));
        let segments = log.segments(&wanted, SPLIT_FILL_BYTES).await?;
        let indexes = wanted.iter().map(|(id, _)| id.task.index);
        let (starts, now, policy, format, ()) = tokio::try_join!(
            log.offsets(target, indexes, Bound::Start),
            log.find(&target.name),
            log.policy(&target.name),
            log.topic(id),
            log.recheck_elections(&target.name),
        )?;
        let now = now.ok_or_else(|| invalid(format!("{} is gone", target.name)))?;
        let (id, format) = (ChangelogId::new(&now.id)?, format.format);
        let reads = due.iter_mut().zip(segments).zip(starts);
        let replays = reads.map(async |(((child, offsets), segment), intact_from)| {
            let (end, delete_retention) = (segment.end, policy.delete_retention);
            let extent = Extent { id: id.clone(), intact_from, replay_from: None, end };
            let read = Fetched { log: log.clone(), format, segment, extent, delete_retention };
            offsets.start = end;
            child.import.replay(&read, &after_marks(target, end)?).await
        });
        try_join_all(replays).await?;
        due.retain(|(_, offsets)| !offsets.is_empty());
    }
    Ok(())
}

/// A child's log for the replay of one segment, which has been read already.
struct Fetched {
    log: KafkaLog,
    format: StoreFormat,
    segment: Segment,
    /// What a replay checks after each read. Kafka was asked for these after that one.
    extent: Extent,
    delete_retention: Option<Duration>,
}

#[async_trait]
impl Changelog for Fetched {
    async fn fence(&self, task: &TaskId, _: &[Name]) -> Result<Ownership, LogError> {
        Err(invalid(format!("a split does not own {task}")))
    }

    async fn extent(&self, _: &PartitionId) -> Result<Extent, LogError> {
        Ok(self.extent.clone())
    }

    async fn key_time(&self, _: &PartitionId) -> Result<Option<KeyTime>, LogError> {
        Ok(self.format.key_time())
    }

    async fn delete_retention(&self, _: &PartitionId) -> Result<Option<Duration>, LogError> {
        Ok(self.delete_retention)
    }

    async fn read(
        &self,
        partition: &PartitionId,
        from: Offset,
        until: Offset,
        max_bytes: usize,
    ) -> Result<Segment, LogError> {
        if (from, until) == (self.segment.start, self.segment.end) {
            return Ok(self.segment.clone());
        }
        // A replay that refuses a timestamp looks for its offset, to name that in its error.
        self.log.read(partition, from, until, max_bytes).await
    }
}
