//! Reads a snapshot's images and files, from a cluster or from a backup.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_client::{Client, Error};
use tidemark_limits::ByteSemaphore;
use tidemark_protocol::{ChangelogId, Name, PartitionId, SNAPSHOT_PIECE_BYTES, SnapshotId, wire};
use tidemark_tree::{ImageFile, SnapshotImage};

use crate::bucket::{BackupBucket, corrupt};
use crate::constants::PIECES_IN_FLIGHT_BYTES;
use crate::job_snapshot::{JobSnapshot, for_all};
use crate::shelf::Shelf;
use crate::target::Target;

/// Where a snapshot is.
pub(crate) enum Source {
    /// With the bound on the pieces that are under way.
    Cluster(Client, ByteSemaphore),
    Backup(BackupBucket, BTreeMap<PartitionId, Shelf>),
}

/// A job's snapshot with the lists of its files, ready to be copied.
pub struct OpenSnapshot {
    pub(crate) snapshot: JobSnapshot,
    pub(crate) source: Source,
    pub(crate) images: BTreeMap<PartitionId, SnapshotImage>,
}

impl OpenSnapshot {
    /// It takes a token that may read the job.
    pub async fn in_cluster(client: &Client, snapshot: JobSnapshot) -> Result<Self, Error> {
        let read = async |partition: PartitionId| {
            let bytes =
                client.read_snapshot(&partition, snapshot.parts[&partition].id, None, 0).await?;
            let image = SnapshotImage::parse(&partition, bytes);
            Ok((
                partition,
                image.map_err(|it| Error::Corrupt(format!("a node has sent a bad image: {it}")))?,
            ))
        };
        let images = for_all(snapshot.parts.keys().cloned().map(read).collect()).await?;
        Ok(Self {
            snapshot,
            source: Source::Cluster(
                client.clone(),
                ByteSemaphore::new(PIECES_IN_FLIGHT_BYTES.0, PIECES_IN_FLIGHT_BYTES.1),
            ),
            images: images.into_iter().collect(),
        })
    }

    /// `None` if the bucket has no finished backup of that name with any part of `target`.
    pub async fn in_backup(
        bucket: &BackupBucket,
        target: &Target,
        name: &Name,
    ) -> Result<Option<Self>, Error> {
        let read = async |(shelf, id): (Shelf, SnapshotId)| {
            bucket.image(&shelf, id).await.map(|image| (shelf.partition, image))
        };
        let mut catalog = bucket.catalog(target.job(), name).await?;
        // An id may lack its leading zeros.
        if let (true, Ok(id)) = (catalog.is_empty(), name.as_str().parse::<SnapshotId>()) {
            catalog = bucket.catalog(target.job(), &Name::new(&id.to_string())?).await?;
        }
        let wanted = catalog.images().filter(|(shelf, _)| target.contains(&shelf.partition));
        let images = BTreeMap::from_iter(for_all(wanted.map(read).collect()).await?);
        let parts =
            images.iter().map(|(partition, it)| (partition.clone(), it.snapshot().to_wire()));
        let shelves = catalog.images().map(|(it, _)| (it.partition.clone(), it)).collect();
        let lacking = catalog.ids.into_iter().filter(|(_, id)| id.is_none()).map(|(at, _)| at);
        let found = JobSnapshot::of(parts.collect(), lacking.collect())?;
        Ok(found.map_or(Ok(None), |it| it.within(target))?.map(|snapshot| Self {
            snapshot,
            source: Source::Backup(bucket.clone(), shelves),
            images,
        }))
    }

    /// What it is.
    pub fn snapshot(&self) -> &JobSnapshot {
        &self.snapshot
    }

    /// The log that each of its partitions was built from.
    pub fn changelogs(&self) -> BTreeMap<PartitionId, ChangelogId> {
        let of = |image: &SnapshotImage| image.snapshot().meta.changelog.clone();
        self.images.iter().map(|(partition, image)| (partition.clone(), of(image))).collect()
    }

    /// The inputs of its cuts. A clone's `origin` gets them as they are left.
    pub fn inputs_mut(&mut self) -> impl Iterator<Item = &mut wire::InputOffset> {
        let parts = self.snapshot.parts.values_mut();
        parts.filter_map(|it| it.label.as_mut()?.cut.as_mut()).flat_map(|cut| &mut cut.inputs)
    }

    /// Leaves out the partitions that are not `wanted`.
    pub fn retain(&mut self, wanted: impl Fn(&PartitionId) -> bool) {
        self.snapshot.parts.retain(|partition, _| wanted(partition));
        self.images.retain(|partition, _| wanted(partition));
    }

    /// The size of all its files.
    pub fn size_bytes(&self) -> u64 {
        self.images.values().map(|image| size_bytes(&image.files())).sum()
    }

    /// Unchecked.
    pub(crate) async fn read(
        &self,
        partition: &PartitionId,
        file: &ImageFile,
    ) -> Result<Bytes, Error> {
        let (client, pieces) = match &self.source {
            Source::Cluster(client, pieces) => (client, pieces),
            Source::Backup(bucket, shelves) => {
                return bucket.get_file(&shelves[partition], file).await;
            }
        };
        let id = self.snapshot.parts[partition].id;
        let read = async |offset: u64| {
            let _turn =
                pieces.acquire((file.size_bytes() - offset).min(SNAPSHOT_PIECE_BYTES as u64)).await;
            client.read_snapshot(partition, id, Some(file.index), offset).await
        };
        Ok(try_join_all((0..file.size_bytes()).step_by(SNAPSHOT_PIECE_BYTES).map(read))
            .await?
            .concat()
            .into())
    }

    /// For a file that does not pass its check. Its cluster is told, so that the log is trimmed no further.
    pub(crate) async fn corrupt(
        &self,
        partition: &PartitionId,
        file: &ImageFile,
        problem: &str,
    ) -> Error {
        match &self.source {
            Source::Cluster(client, _) => {
                _ = client.check_file(partition, file.path(partition)).await;
                Error::Corrupt(format!("object {} is corrupt: {problem}", file.path(partition)))
            }
            Source::Backup(_, shelves) => corrupt(&shelves[partition].file_path(file), problem),
        }
    }
}

pub(crate) fn size_bytes(files: &[ImageFile]) -> u64 {
    files.iter().map(ImageFile::size_bytes).sum()
}
