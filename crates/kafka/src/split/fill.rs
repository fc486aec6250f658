//! Fills a new store from its changelog, while that still has its mark. Its log is not compacted until then.

use tidemark_client::{Error, Extent, Import};
use tidemark_protocol::{ChangelogId, Offset, PartitionId, TaskId};

use super::plan::{Parent, SplitPlan};
use crate::log::headers::AFTER_MARKS;
use crate::log::kafka_log::Topic;

/// One partition of the new job.
pub(super) struct Child {
    pub(super) place: (String, u32),
    import: Import,
    extent: Extent,
}

impl Child {
    /// Partition `index` of the store of `parent`, with all that its changelog `target` has decided.
    pub(super) async fn open(
        plan: &SplitPlan,
        parent: &Parent,
        target: &Topic,
        index: u32,
    ) -> Result<Self, Error> {
        let id: PartitionId =
            TaskId { job: plan.new.clone(), index }.partition(parent.id.store.clone());
        let topic = target.clone();
        let (_, end) = plan.log.call(move |shared| shared.bounds(&topic, index)).await?;
        let (changelog, settings) =
            (ChangelogId::new(&target.id)?, plan.store(parent).settings.clone());
        let extent =
            Extent { id: changelog, intact_from: AFTER_MARKS, replay_from: Some(AFTER_MARKS), end };
        let import =
            plan.client.import_with(&id, settings, &extent, None, Some(false), true).await?;
        import.replay(&plan.log, &extent).await?;
        Ok(Self { place: (target.name.clone(), index), import, extent })
    }

    pub(super) async fn fill(&mut self, plan: &SplitPlan, end: Offset) -> Result<(), Error> {
        if end > self.extent.end {
            self.extent.end = end;
            self.import.replay(&plan.log, &self.extent).await?;
        }
        Ok(())
    }

    /// Waits until all that it has been given is durable.
    pub(super) async fn flush(&self) -> Result<(), Error> {
        self.import.flush().await
    }
}
