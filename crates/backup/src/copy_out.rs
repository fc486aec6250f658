//! Copies a snapshot to a backup's bucket.

use bytes::Bytes;
use tidemark_client::Error;
use tidemark_protocol::PartitionId;
use tidemark_tree::{ImageFile, SnapshotImage};

use crate::bucket::{BackupBucket, catalog_path, corrupt, file_path, image_path, parse_catalog};
use crate::catalog::Catalog;
use crate::copier::Copier;
use crate::job_snapshot::JobSnapshot;

const DIFFERS: &str = "it differs from what was written";

impl Copier {
    /// Copies the files that `bucket` lacks or has damaged, and reads all back. The backup exists only once this
    /// has succeeded. It never replaces that of another snapshot.
    pub async fn back_up(&self, bucket: &BackupBucket) -> Result<(), Error> {
        let snapshot = &self.from.snapshot;
        let path = catalog_path(&snapshot.job, &snapshot.name);
        let first = bucket.get(&path).await?;
        let mark = parse_catalog(&path, first.clone())?.mark;
        let catalog = |stored| {
            let stored = parse_catalog(&path, stored)?;
            if stored.mark != mark {
                return Err(Error::Invalid(format!(
                    "backup {} was deleted meanwhile",
                    snapshot.name
                )));
            }
            let catalog = Catalog::of(snapshot, &stored);
            Ok(Bytes::from(catalog.ok_or_else(|| self.name_is_taken())?.text()))
        };
        // So that a refusal comes before the copy, if it can.
        catalog(first)?;
        bucket.reserve((&snapshot.job, &snapshot.name), mark, &self.from.images).await?;
        self.for_each_partition(|partition| self.back_up_partition(bucket, partition)).await?;
        bucket.update(&path, catalog).await
    }

    fn name_is_taken(&self) -> Error {
        let JobSnapshot { job, name, .. } = &self.from.snapshot;
        Error::Invalid(format!(
            "the bucket has a backup of another snapshot {name} of {job}: give each snapshot a new \
             name, or use another URL"
        ))
    }

    async fn back_up_partition(
        &self,
        bucket: &BackupBucket,
        partition: PartitionId,
    ) -> Result<(), Error> {
        let (image, sizes) = (&self.from.images[&partition], bucket.files(&partition).await?);
        let is_there = |file: &ImageFile| sizes.get(&file.name()) == Some(&file.size_bytes());
        self.for_each_file(image.files(), |file| {
            self.back_up_file(bucket, &partition, is_there(&file), file)
        })
        .await?;

        // An id does not tell whose it is: a job may number its snapshots, and a clone's origin has its source's.
        // The metadata has the store's random id, its log and its offset.
        let replace = |stored: Option<Bytes>| match stored
            .and_then(|bytes| SnapshotImage::parse(&partition, bytes).ok())
        {
            Some(it) if it.snapshot().meta != image.snapshot().meta => Err(self.name_is_taken()),
            _ => Ok(image.bytes().clone()),
        };
        bucket.update(&image_path(&partition, image.snapshot().id), replace).await
    }

    /// One that `is_there` is an earlier backup's, and may have been damaged since.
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
