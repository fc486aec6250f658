//! A clone's partitions before they have their rows.
//!
//! The command first *reserves* each one: it makes it, empty, under a changelog id that names the snapshot. Nodes
//! let no owner open such a partition. Its last step, the restore to `origin`, replaces that id. So no task can
//! start in between, and a second command can tell whose work it finds.

use tidemark_client::{Client, Error, Extent};
use tidemark_protocol::{
    ChangelogId, CloneStage, Name, Offset, PartitionId, Settings, SnapshotId, TaskId, wire,
};

use crate::copy_in::CLONE_ORIGIN;
use crate::job_snapshot::{JobSnapshot, for_all};

/// The partition of `job` with the same store and number.
fn in_job(job: &Name, partition: &PartitionId) -> PartitionId {
    TaskId { job: job.clone(), index: partition.task.index }.partition(partition.store.clone())
}

impl JobSnapshot {
    /// What the cluster has of its clone `job`. Fails if it can have no clone of that name.
    pub async fn clone_stage(&self, client: &Client, job: &Name) -> Result<CloneStage, Error> {
        self.check_cut()?;
        let stage = async |partition: PartitionId| {
            let found = client.peek(&partition).await?;
            let is_reserved = found.exists && ChangelogId::new(&found.changelog_id)?.is_reserved();
            let id = self.parts.get(&in_job(&self.job, &partition)).map(|it| it.id);
            let origin = found.snapshots.iter().find(|it| it.is_named(CLONE_ORIGIN));
            let is_another = is_reserved && found.changelog_id != self.reservation().bytes()
                || origin.is_some_and(|it| Some(it.id) != id);
            match origin {
                _ if is_another || *job == self.job => Err(CloneStage::name_is_taken(job).into()),
                Some(_) => Ok(CloneStage::Filled),
                None if is_reserved => Ok(CloneStage::Reserved),
                None if found.exists || found.has_predecessor => Ok(CloneStage::OtherStores),
                None => Ok(CloneStage::Absent),
            }
        };
        let stages = for_all(client.partitions(job).await?.into_iter().map(stage).collect());
        Ok(stages.await?.into_iter().max().unwrap_or(CloneStage::Absent))
    }

    /// Reserves each partition of its clone `job` that does not exist.
    pub async fn reserve_clone(&self, client: &Client, job: &Name) -> Result<(), Error> {
        let no_log = &Extent {
            id: self.reservation(),
            intact_from: Offset::ZERO,
            replay_from: Some(Offset::ZERO),
            end: Offset::ZERO,
        };
        let reserve = async |partition: PartitionId| {
            let found = client.describe_from_memory(&partition).await?;
            if !found.exists && !found.has_predecessor {
                client.import(&partition, Settings::default(), no_log, None).await?;
            }
            Ok(())
        };
        let mut partitions = self.stores().map(|it| in_job(job, it));
        let first = partitions.next().expect("it has a part");
        // A piece without an offer changes nothing, and shows a missing right before anything is made.
        let piece = wire::FilePiece { file: u32::MAX, ..Default::default() };
        client
            .add_snapshot(&first, self.first_id(), wire::add_snapshot::Step::Piece(piece))
            .await?;
        // Of two commands with different snapshots, only one gets past the first partition.
        reserve(first).await?;
        for_all(partitions.map(reserve).collect()).await.map(drop)
    }

    fn reservation(&self) -> ChangelogId {
        ChangelogId::reserved_for(self.first_id())
    }

    fn first_id(&self) -> SnapshotId {
        self.parts.values().find_map(|it| SnapshotId::new(it.id)).expect("it has a part")
    }
}
