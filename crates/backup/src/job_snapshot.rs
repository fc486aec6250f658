//! The snapshots of one name in a job's partitions.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::{Client, Error};
use tidemark_protocol::{Name, PartitionId, SnapshotId, TaskId, wire};

use crate::constants::MAX_CONCURRENT_REQUESTS;

/// The snapshots of one name in a job's partitions.
#[derive(Clone, Debug)]
pub struct JobSnapshot {
    /// The job that it is of.
    pub job: Name,
    /// The name in their labels, or else their id.
    pub name: Name,
    /// There is at least one.
    pub parts: BTreeMap<PartitionId, wire::Snapshot>,
}

impl JobSnapshot {
    /// Reads the manifest of each partition that the job has or had.
    pub async fn find(client: &Client, job: &Name, name: &Name) -> Result<Option<Self>, Error> {
        let find = async |partition: PartitionId| {
            let mut all = client.snapshots(&partition).await?.into_iter();
            Ok(all.find(|it| it.is_named(name.as_str())).map(|it| (partition, it)))
        };
        let partitions = client.partitions(job).await?;
        let found = for_all(partitions.into_iter().map(find).collect()).await?;
        Self::of(found.into_iter().flatten().collect())
    }

    /// Fails unless it has as many `parts` as their labels say.
    pub(crate) fn of(parts: BTreeMap<PartitionId, wire::Snapshot>) -> Result<Option<Self>, Error> {
        let Some((partition, first)) = parts.first_key_value() else { return Ok(None) };
        let (job, name, count) =
            (partition.task.job.clone(), Name::new(&first.name())?, parts.len());
        let mut labels = parts.values().filter_map(|it| it.label.as_ref());
        if let Some(label) = labels.find(|label| label.partitions as usize != count) {
            return Err(Error::Invalid(format!(
                "snapshot {name} of {job} has {count} of its {} partitions: it was not finished, or has \
                 partly been deleted",
                label.partitions
            )));
        }
        Ok(Some(Self { job, name, parts }))
    }

    /// Takes each of its partitions back to it, as [`Client::restore`] does. That copies nothing.
    pub async fn restore(&self, client: &Client) -> Result<(), Error> {
        let restore =
            async |(partition, id): (PartitionId, _)| client.restore(&partition, id).await;
        let ids = self
            .parts
            .iter()
            .filter_map(|(partition, it)| Some((partition.clone(), SnapshotId::new(it.id)?)));
        for_all(ids.map(restore).collect()).await.map(drop)
    }

    /// Fails unless it can be cloned as `job`: that must be new, or an unfinished clone of it, and the token an admin's.
    /// Returns true if only its changelogs can tell: a clone that was started early has replayed some stores from those.
    pub async fn check_clone(&self, client: &Client, job: &Name) -> Result<bool, Error> {
        self.check_cut()?;
        let in_job = |job: &Name, it: &PartitionId| {
            TaskId { job: job.clone(), index: it.task.index }.partition(it.store.clone())
        };
        let check = async |partition: PartitionId| {
            let origin = self.parts.get(&in_job(&self.job, &partition)).map(|it| it.id);
            let found = client.describe_from_memory(&partition).await?;
            let is_other =
                found.exists && found.applied > 0 && Some(found.opened_at_snapshot) != origin;
            Ok(is_other.then_some(origin.is_some() && found.opened_at_snapshot == 0))
        };
        let listed = client.partitions(job).await?;
        let may_be_replayed = for_all(listed.into_iter().map(check).collect()).await?;
        if *job == self.job || may_be_replayed.contains(&Some(false)) {
            return Err(Error::Invalid(format!("the job {job} exists: give the clone a new name")));
        }
        // A piece without an offer changes nothing, and shows a missing right before anything is made in the log.
        for (partition, part) in self.parts.iter().take(1) {
            let (id, piece) = (
                SnapshotId::new(part.id).expect("it has an id"),
                wire::FilePiece { file: u32::MAX, ..Default::default() },
            );
            client
                .add_snapshot(&in_job(job, partition), id, wire::add_snapshot::Step::Piece(piece))
                .await?;
        }
        Ok(may_be_replayed.contains(&Some(true)))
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
