//! Copies a snapshot to a backup's bucket.

use bytes::Bytes;
use tidemark_client::Error;
use tidemark_tree::{ImageFile, SnapshotImage};

use crate::bucket::{BackupBucket, catalog_path, corrupt, parse_catalog};
use crate::copier::Copier;
use crate::job_snapshot::JobSnapshot;
use crate::shelf::Shelf;

const DIFFERS: &str = "it differs from what was written";

impl Copier {
    /// Copies the files that `bucket` lacks or has damaged, and reads all back. The backup exists only once this
    /// has succeeded. It never replaces that of another snapshot.
    pub async fn back_up(&self, bucket: &BackupBucket) -> Result<(), Error> {
        let snapshot = &self.from.snapshot;
        let path = catalog_path(&snapshot.job, &snapshot.name);
        let first = bucket.catalog(&snapshot.job, &snapshot.name).await?;
        // So that a refusal comes before the copy, if it can.
        if !first.is_of(snapshot) {
            return Err(self.name_is_taken());
        }
        let shelves =
            bucket.reserve((&snapshot.job, &snapshot.name), &first, &self.from.images).await?;
        for (earlier, id) in first.images() {
            if shelves.get(&earlier.partition).is_some_and(|it| it.number != earlier.number) {
                self.check_image(&earlier, bucket.get(&earlier.image_path(id)).await?)?;
            }
        }
        self.for_each_partition(|partition| self.back_up_partition(bucket, &shelves[&partition]))
            .await?;
        let add = |stored| {
            let mut stored = parse_catalog(&path, stored)?;
            if stored.mark != first.mark {
                return Err(Error::Invalid(format!(
                    "backup {} was deleted meanwhile",
                    snapshot.name
                )));
            }
            if !stored.is_of(snapshot) {
                return Err(self.name_is_taken());
            }
            let is_unchecked = |Shelf { partition, number }: &Shelf| {
                ![None, Some(*number), first.shelf_of(partition)]
                    .contains(&stored.shelf_of(partition))
            };
            if shelves.values().any(is_unchecked) {
                return Err(Error::Retry(format!(
                    "another command has made a backup {} meanwhile",
                    snapshot.name
                )));
            }
            stored.add(snapshot, shelves.values());
            Ok(Bytes::from(stored.text()))
        };
        bucket.update(&path, add).await
    }

    /// An id does not tell whose it is: a job may number its snapshots, and a clone's origin has its source's.
    /// The metadata has the store's random id, its log and its offset.
    fn check_image(&self, shelf: &Shelf, stored: Option<Bytes>) -> Result<(), Error> {
        let own = &self.from.images[&shelf.partition].snapshot().meta;
        match stored.and_then(|bytes| SnapshotImage::parse(&shelf.partition, bytes).ok()) {
            Some(it) if it.snapshot().meta != *own => Err(self.name_is_taken()),
            _ => Ok(()),
        }
    }

    fn name_is_taken(&self) -> Error {
        let JobSnapshot { job, name, .. } = &self.from.snapshot;
        Error::Invalid(format!(
            "the bucket has a backup of another snapshot {name} of {job}: give each snapshot a new \
             name, or use another URL"
        ))
    }

    async fn back_up_partition(&self, bucket: &BackupBucket, shelf: &Shelf) -> Result<(), Error> {
        let (image, sizes) =
            (&self.from.images[&shelf.partition], bucket.list(&shelf.folder("files")).await?);
        let is_there =
            |file: &ImageFile| sizes.get(&shelf.file_path(file)) == Some(&file.size_bytes());
        self.for_each_file(image.files(), |file| {
            self.back_up_file(bucket, shelf, is_there(&file), file)
        })
        .await?;

        let replace = |stored| self.check_image(shelf, stored).map(|()| image.bytes().clone());
        bucket.update(&shelf.image_path(image.snapshot().id), replace).await
    }

    /// One that `is_there` is an earlier backup's, and may have been damaged since.
    async fn back_up_file(
        &self,
        bucket: &BackupBucket,
        shelf: &Shelf,
        is_there: bool,
        file: ImageFile,
    ) -> Result<(), Error> {
        if is_there && self.verify(&file, &bucket.get_file(shelf, &file).await?).await.is_ok() {
            return Ok(());
        }
        bucket.put_file(shelf, &file, self.read(&shelf.partition, &file)).await?;
        let (path, stored) = (shelf.file_path(&file), bucket.get_file(shelf, &file).await?);
        self.verify(&file, &stored).await.map_err(|_| corrupt(&path, DIFFERS))
    }
}
