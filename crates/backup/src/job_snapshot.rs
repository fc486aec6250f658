//! The snapshots of one name in a job's partitions.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::{Client, Error};
use tidemark_protocol::{Name, PartitionId, SnapshotId, wire};

use crate::constants::MAX_CONCURRENT_REQUESTS;
use crate::target::Target;

pub(crate) type Parts = BTreeMap<PartitionId, wire::Snapshot>;

/// The snapshots of one name in a job's partitions.
#[derive(Clone, Debug)]
pub struct JobSnapshot {
    /// The job that it is of.
    pub job: Name,
    /// The name in their labels, or else their id.
    pub name: Name,
    /// There is at least one.
    pub parts: Parts,
    /// The job's other partitions that took it, or may have. Each has its id, if it still has the snapshot.
    pub(crate) left_out: BTreeMap<PartitionId, Option<SnapshotId>>,
}

impl JobSnapshot {
    /// Of all `parts` that were found, and the partitions that may have lost theirs. It need not be whole.
    pub(crate) fn of(parts: Parts, lacking: BTreeSet<PartitionId>) -> Result<Option<Self>, Error> {
        let Some((partition, first)) = parts.first_key_value() else { return Ok(None) };
        let (job, name) = (partition.task.job.clone(), Name::new(&first.name())?);
        let mut snapshot = Self { job, name, parts, left_out: BTreeMap::new() };
        // Otherwise those were made after it was taken.
        if snapshot.labelled_counts().max().is_none_or(|count| count > snapshot.parts.len()) {
            snapshot.left_out.extend(lacking.into_iter().map(|partition| (partition, None)));
        }
        Ok(Some(snapshot))
    }

    /// Its part in `target`, or `None` if it has none. Fails if that is not whole.
    pub(crate) fn within(mut self, target: &Target) -> Result<Option<Self>, Error> {
        if !self.parts.keys().any(|partition| target.contains(partition)) {
            return Ok(None);
        }
        self.check_whole(target)?;
        let others = self.parts.extract_if(.., |partition, _| !target.contains(partition));
        self.left_out.extend(others.map(|(partition, it)| (partition, SnapshotId::new(it.id))));
        Ok(Some(self))
    }

    fn check_whole(&self, target: &Target) -> Result<(), Error> {
        let (Self { job, name, .. }, count) = (self, self.parts.len());
        let refuse = |why| Err(Error::Invalid(format!("snapshot {name} of {job} {why}")));
        if self.labelled_counts().any(|it| it < count) || self.has_torn_task() {
            return refuse("is mixed from two of that name: take another, under a new name".into());
        }
        let labelled = self.labelled_counts().max();
        let mut lacking = self.left_out.keys().filter(|it| target.contains(it) && self.lacks(it));
        let which = match (lacking.next(), lacking.count()) {
            (Some(first), 0) => format!(", and lacks {first}"),
            (Some(first), more) => format!(", and lacks {first} and {more} more"),
            _ if matches!(target, Target::Stores(_, None)) && labelled > Some(count) => {
                String::new()
            }
            _ => return Ok(()),
        };
        let if_all = match labelled {
            Some(_) => String::new(),
            None => format!(". If its job took it in no others, give --partitions {count}"),
        };
        refuse(format!(
            "has {count} of its {} partitions{which}: it was not finished, or has partly been \
             deleted. To use what it has, name one store or partition{if_all}",
            labelled.unwrap_or(count + self.left_out.len())
        ))
    }

    /// How many partitions took it, by each label.
    fn labelled_counts(&self) -> impl Iterator<Item = usize> {
        self.parts.values().filter_map(|it| Some(it.label.as_ref()?.partitions as usize))
    }

    /// Whether two stores that took it together have different ids.
    fn has_torn_task(&self) -> bool {
        self.parts.iter().any(|(partition, part)| {
            let stores = part.cut().into_iter().flat_map(|cut| &cut.stores);
            let mut siblings = stores
                .filter_map(|it| self.parts.get(&partition.task.partition(Name::new(it).ok()?)));
            siblings.any(|sibling| sibling.id != part.id)
        })
    }

    /// Whether `partition` should have it, and does not.
    pub(crate) fn lacks(&self, partition: &PartitionId) -> bool {
        self.left_out.get(partition) == Some(&None)
    }

    /// Its id in any partition of the job.
    pub(crate) fn id_in(&self, partition: &PartitionId) -> Option<SnapshotId> {
        let own = self.parts.get(partition).and_then(|it| SnapshotId::new(it.id));
        own.or_else(|| *self.left_out.get(partition)?)
    }

    /// Takes each of its partitions back to it, as [`Client::restore`] does. That copies nothing.
    pub async fn restore(&self, client: &Client) -> Result<(), Error> {
        let restore =
            async |(partition, id): (PartitionId, _)| client.restore(&partition, id).await;
        let ids = self.stores().filter_map(|it| Some((it.clone(), self.id_in(it)?)));
        for_all(ids.map(restore).collect()).await.map(drop)
    }

    /// Notes why no new job can start from it.
    pub fn set_obstacle(&mut self, why: &str) {
        let cuts = self.parts.values_mut().filter_map(|it| it.label.as_mut()?.cut.as_mut());
        cuts.for_each(|cut| cut.obstacle = why.into());
    }

    /// Fails, and says why, unless a new job can start from it.
    pub fn check_cut(&self) -> Result<(), Error> {
        let obstacle = |part: &wire::Snapshot| match part.cut() {
            None => Some(
                "it has no input positions, since `tidemark snapshot create` did not take it"
                    .into(),
            ),
            Some(cut) => (!cut.obstacle.is_empty()).then(|| cut.obstacle.clone()),
        };
        self.parts.values().find_map(obstacle).map_or(Ok(()), |why: String| {
            Err(Error::Invalid(format!(
                "snapshot {} of {} cannot be cloned: {why}",
                self.name, self.job
            )))
        })
    }
}

/// Runs many at once, and gives their results in any order, or the first error.
pub(crate) async fn for_all<T>(
    work: Vec<impl Future<Output = Result<T, Error>>>,
) -> Result<Vec<T>, Error> {
    stream::iter(work).buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect().await
}
