//! The order of a split's work. Each run takes it up where the last one has left it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;

use futures::future::try_join_all;
use futures::{TryStreamExt, stream};
use tidemark_client::{Error, LogError};
use tidemark_protocol::CloneStage;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::copier::Copier;
use super::fill::{Child, fill};
use super::plan::{Parent, SplitPlan, doubled};
use super::steps::Step;
use super::switch::{Awaited, Switch};
use crate::clone::producer::CloneProducer;
use crate::clone::topics::{ClonedLog, Found};
use crate::connection::blocking_calls::{invalid, retry_async};
use crate::constants::{
    MAX_IDLE_CONSUMERS, SPLIT_COPIERS, SPLIT_PARENTS_AT_ONCE, SPLIT_ROUND_INTERVAL,
};
use crate::log::bounds::Bound;
use crate::log::headers::{AFTER_MARKS, KEPT_MARK};
use crate::log::kafka_log::Topic;

/// How far a split is.
pub struct SplitProgress {
    /// The size of the rows and records that this command has divided, for each of the job's tasks.
    pub bytes: Vec<AtomicU64>,
    /// The partitions whose children have the snapshot's rows.
    pub copied_partitions: AtomicU64,
    /// Those of all stores that this command copies.
    pub partitions: u64,
}

impl SplitPlan {
    /// For [`Self::run`].
    pub fn progress(&self) -> SplitProgress {
        let tasks = self.stores.iter().map(|it| it.source.partitions).max().unwrap_or(0);
        SplitProgress {
            bytes: (0..tasks).map(|_| AtomicU64::new(0)).collect(),
            copied_partitions: AtomicU64::new(0),
            partitions: self.copiers().flat_map(|it| self.parents_of(it)).count() as u64,
        }
    }

    /// Returns once the new job can start. Meanwhile it keeps telling `show` what it awaits of the operator.
    pub async fn run(
        &self,
        progress: &SplitProgress,
        mut show: impl FnMut(Awaited),
    ) -> Result<(), Error> {
        while self.share.is_some_and(|it| !it.is_first()) && !self.has_topics().await? {
            show(Awaited::FirstShare);
            sleep(SPLIT_ROUND_INTERVAL).await;
        }
        if !self.has_switched().await? {
            match self.copy_and_switch(progress, &mut show).await {
                // Another command may have switched meanwhile, so that the new job exists.
                Err(refusal @ Error::Invalid(_)) => {
                    let switch = (self.inputs[0].name.clone(), 0);
                    let shown = self.log.until_offset_shows(&self.steps_group(), switch).await;
                    if shown.is_err() || self.has_switched().await != Ok(true) {
                        return Err(refusal);
                    }
                }
                outcome => outcome?,
            }
        }
        Ok(self.release().await?)
    }

    async fn copy_and_switch(
        &self,
        progress: &SplitProgress,
        show: &mut impl FnMut(Awaited),
    ) -> Result<(), Error> {
        self.check().await?;
        let targets = self.make_topics().await?;
        let mut copiers = self.fence(&targets, progress).await?;
        // Again, since another command may have finished before the fence.
        if self.has_switched().await? {
            return Ok(());
        }
        let recorded = self.log.group_offsets(&self.steps_group()).await?;
        copiers.iter_mut().for_each(|it| it.resume(&recorded));
        progress.copied_partitions.store(0, Relaxed);
        let readers = Semaphore::new(MAX_IDLE_CONSUMERS);
        let copies = copiers.iter_mut().map(|it| copy_snapshot(it, &readers));
        let children = try_join_all(copies).await?.into_iter().flatten().collect();
        Follower { plan: self, targets: &targets, copiers, children }.follow(show).await
    }

    /// The numbers of this command's.
    fn copiers(&self) -> impl Iterator<Item = usize> {
        (0..SPLIT_COPIERS.min(self.parents.len()))
            .filter(|&it| self.share.is_none_or(|share| share.has_copier(it)))
    }

    fn parents_of(&self, copier: usize) -> impl Iterator<Item = &Parent> {
        self.parents.iter().skip(copier).step_by(SPLIT_COPIERS)
    }

    /// Whether each new changelog has got its marks.
    async fn has_topics(&self) -> Result<bool, LogError> {
        for store in &self.stores {
            let Some(topic) = self.log.find(&store.target.name).await? else { return Ok(false) };
            if self.log.all_bounds(&topic).await?.iter().any(|&(start, _)| start < KEPT_MARK) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn steps_group(&self) -> String {
        format!("{}-tidemark-import", self.new)
    }

    async fn has_switched(&self) -> Result<bool, LogError> {
        let Some(target) = self.log.find(&self.stores[0].target.name).await? else {
            return Ok(false);
        };
        let recorded = self.log.group_offsets(&self.steps_group()).await?;
        let step = recorded.get(&(self.inputs[0].name.clone(), 0));
        let is_ours = step.is_some_and(|it| Step::parse(it, &target) == Some(Step::Switched));
        // It may be the split of another snapshot, which only a mark tells.
        if is_ours {
            self.find_marks().await?;
        }
        Ok(is_ours)
    }

    /// Whether any changelog has this split's marks. Fails if one is of another job.
    async fn find_marks(&self) -> Result<bool, LogError> {
        let (log, timeout) = (&self.log, self.log.shared.config.timeout);
        let finds =
            self.stores.iter().map(|it| retry_async(timeout, || log.find_marks(&it.target)));
        Ok(try_join_all(finds).await?.iter().any(|it| matches!(it, Found::OwnMarks { .. })))
    }

    /// The new job must not exist, or be an unfinished split of this snapshot.
    async fn check(&self) -> Result<(), Error> {
        let taken = || CloneStage::name_is_taken(&self.new).into();
        if self.new == self.job || !self.log.group_offsets(self.new.as_str()).await?.is_empty() {
            return Err(taken());
        }
        let has_marks = self.find_marks().await?;
        for store in &self.stores {
            if let Some(topic) = self.log.find(&store.target.name).await?
                && self.log.all_bounds(&topic).await?.iter().any(|&(start, _)| start >= AFTER_MARKS)
            {
                return Err(taken());
            }
        }
        self.check_job().await?;
        if has_marks {
            return Ok(());
        }
        for partition in self.client.partitions(&self.new).await? {
            let found = self.client.peek(&partition).await?;
            if found.exists || found.has_predecessor {
                return Err(taken());
            }
        }
        self.check_samples().await
    }

    /// Returns the new changelogs, each with its marks.
    async fn make_topics(&self) -> Result<Vec<Topic>, LogError> {
        let log = &self.log;
        let targets =
            try_join_all(self.stores.iter().map(|it| log.make_changelog(&it.target))).await?;
        for link in &self.links {
            let made = log.find_or_create(&self.renamed(link), &doubled(link), &[]).await?;
            if made.partitions != 2 * link.partitions {
                return Err(invalid(format!(
                    "{} exists, with other partitions: delete it",
                    made.name
                )));
            }
        }
        Ok(targets)
    }

    /// The new job's name for one of the job's repartition topics.
    pub(super) fn renamed(&self, link: &Topic) -> String {
        link.name.replacen(self.job.as_str(), self.new.as_str(), 1)
    }

    async fn fence<'a>(
        &'a self,
        targets: &'a [Topic],
        progress: &'a SplitProgress,
    ) -> Result<Vec<Copier<'a>>, LogError> {
        let fence = async |number: usize| {
            let work = format!("{}-split-{number}", self.new);
            let producer = CloneProducer::fence(&self.log, &work, targets);
            let parents = self.parents_of(number).map(|it| (it, Step::Rows(Vec::new()))).collect();
            Ok(Copier { plan: self, targets, progress, producer: producer.await?.into(), parents })
        };
        try_join_all(self.copiers().map(fence)).await
    }

    /// Trims the marks, which lets the new job start, and then turns log compaction on.
    async fn release(&self) -> Result<(), LogError> {
        let (log, timeout) = (&self.log, self.log.shared.config.timeout);
        let release = async |target: &ClonedLog| {
            let gone = || invalid(format!("{} is gone", target.name));
            let topic = log.find(&target.name).await?.ok_or_else(gone)?;
            if !log.settings(&topic.name).await?.is_compacted() {
                let trim = || log.trim_marks(&topic, (0..topic.partitions).collect(), AFTER_MARKS);
                retry_async(timeout, trim).await?;
                log.configure_as_model(target, &[]).await?;
            }
            Ok(())
        };
        try_join_all(self.stores.iter().map(|it| release(&it.target))).await.map(drop)
    }
}

/// Returns the children of all its parents.
async fn copy_snapshot(copier: &mut Copier<'_>, readers: &Semaphore) -> Result<Vec<Child>, Error> {
    let Copier { plan, targets, progress, .. } = *copier;
    let copied = stream::try_unfold((copier, 0), async |(copier, which)| {
        let Some(&(parent, _)) = copier.parents.get(which) else { return Ok(None) };
        copier.copy_rows(which).await.map(|()| Some((parent, (copier, which + 1))))
    });
    let fill = async |parent: &Parent| {
        let (target, index) = (&targets[parent.store], parent.id.task.index);
        let open = |index| Child::open(plan, parent, (target, index), readers);
        let children = try_join_all([index, index + target.partitions / 2].map(open)).await?;
        progress.copied_partitions.fetch_add(1, Relaxed);
        Ok(children)
    };
    copied.map_ok(fill).try_buffer_unordered(SPLIT_PARENTS_AT_ONCE).try_concat().await
}

/// Keeps the new job close behind the old one.
struct Follower<'a> {
    plan: &'a SplitPlan,
    targets: &'a [Topic],
    copiers: Vec<Copier<'a>>,
    children: Vec<Child>,
}

impl Follower<'_> {
    /// Until the switch is committed.
    async fn follow(&mut self, show: &mut impl FnMut(Awaited)) -> Result<(), Error> {
        let (plan, mut switch) = (self.plan, Switch::new(self.plan));
        let sources = Vec::from_iter(plan.stores.iter().map(|it| it.source.clone()));
        loop {
            let time = SystemTime::now();
            let ends = match switch.look().await? {
                Some(at) => at.ends.clone(),
                None => plan.log.ends(&sources, Bound::Decided).await?,
            };
            try_join_all(self.copiers.iter_mut().map(|it| it.catch_up(&ends, time))).await?;
            let ends = plan.log.ends(self.targets, Bound::Decided).await?;
            fill(&plan.log, &self.children, &ends).await?;
            let awaited = match plan.share {
                Some(_) if plan.has_switched().await? => return Ok(()),
                Some(_) => Some(Awaited::WholeCommand),
                None => switch.awaited().await?,
            };
            match awaited {
                Some(awaited) => show(awaited),
                None => {
                    self.fill_durably().await?;
                    if switch.commit(&self.copiers[0].producer, &self.targets[0]).await? {
                        return Ok(());
                    }
                }
            }
            sleep(SPLIT_ROUND_INTERVAL).await;
        }
    }

    /// With the last markers too, so that no open finds a store behind its log once that is compacted.
    async fn fill_durably(&self) -> Result<(), Error> {
        let (plan, targets) = (self.plan, self.targets);
        let settled = || async {
            let open = || {
                LogError::Unavailable(format!(
                    "a changelog of {} has an open transaction",
                    plan.new
                ))
            };
            plan.log.standstill(&plan.new, targets).await?.ok_or_else(open)
        };
        let ends = retry_async(plan.log.shared.config.timeout, settled).await?.ends;
        fill(&plan.log, &self.children, &ends).await?;
        try_join_all(self.children.iter().map(Child::flush)).await.map(drop)
    }
}
