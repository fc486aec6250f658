//! Copies a snapshot to a backup's bucket.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join;
use tidemark_client::Error;
use tidemark_protocol::PartitionId;
use tidemark_tree::{ImageFile, SnapshotImage};

use crate::bucket::{BackupBucket, Catalog, corrupt, file_path, image_path, last_image_path};
use crate::copier::Copier;
use crate::job_snapshot::JobSnapshot;
use crate::source::size_bytes;

const DIFFERS: &str = "it differs from what was written";

impl Copier {
    /// Copies the files that `bucket` lacks, and reads each back. The backup exists only once this has succeeded.
    pub async fn back_up(&self, bucket: &BackupBucket) -> Result<(), Error> {
        let JobSnapshot { job, name, .. } = &self.from.snapshot;
        let images = self.from.images.iter();
        let catalog: Catalog =
            images.map(|(partition, it)| (partition.clone(), it.snapshot().id)).collect();
        if bucket.catalog(job, name).await?.is_some_and(|other| other != catalog) {
            return Err(Error::Invalid(format!(
                "the bucket has a backup of another snapshot {name} of {job}: give each snapshot a new name"
            )));
        }
        self.for_each_partition(|partition| self.back_up_partition(bucket, partition)).await?;
        bucket.put_catalog(job, name, &catalog).await?;
        let is_stored = bucket.catalog(job, name).await? == Some(catalog);
        is_stored.then_some(()).ok_or_else(|| corrupt(name.as_str(), DIFFERS))
    }

    async fn back_up_partition(
        &self,
        bucket: &BackupBucket,
        partition: PartitionId,
    ) -> Result<(), Error> {
        let (image, last_path) = (&self.from.images[&partition], last_image_path(&partition));
        let (sizes, last) = try_join(bucket.files(&partition), bucket.get(&last_path)).await?;
        let last = last.and_then(|bytes| SnapshotImage::parse(&partition, bytes).ok());
        let checked =
            BTreeSet::from_iter(last.iter().flat_map(SnapshotImage::files).map(|it| it.name()));
        let is_there = |file: &ImageFile| sizes.get(&file.name()) == Some(&file.size_bytes());
        let (done, due): (Vec<_>, _) = image
            .files()
            .into_iter()
            .partition(|file| is_there(file) && checked.contains(&file.name()));
        self.progress.done_bytes.fetch_add(size_bytes(&done), Relaxed);
        self.for_each_file(due, |file| {
            self.back_up_file(bucket, &partition, is_there(&file), file)
        })
        .await?;

        let path = image_path(&partition, image.snapshot().id);
        try_join(
            bucket.put(&path, image.bytes().clone()),
            bucket.put(&last_path, image.bytes().clone()),
        )
        .await?;
        let is_stored = bucket.get(&path).await?.as_ref() == Some(image.bytes());
        is_stored.then_some(()).ok_or_else(|| corrupt(&path, DIFFERS))
    }

    /// One that `is_there` was left by a backup that stopped, perhaps before its check.
    async fn back_up_file(
        &self,
        bucket: &BackupBucket,
        partition: &PartitionId,
        is_there: bool,
        file: ImageFile,
    ) -> Result<(), Error> {
        if is_there && self.verify(&file, &bucket.get_file(partition, &file).await?).await.is_ok() {
            return Ok(());
        }
        bucket.put_file(partition, &file, self.read(partition, &file)).await?;
        let (path, stored) =
            (file_path(partition, &file), bucket.get_file(partition, &file).await?);
        self.verify(&file, &stored).await.map_err(|_| corrupt(&path, DIFFERS))
    }
}
