//! The objects of backups, under `backups/JOB/` in a bucket.
//!
//! | path | what |
//! | --- | --- |
//! | `files/STORE/N/FILE` | a file as the cluster had it. Snapshots share these. |
//! | `images/STORE/N/ID` | a partition's snapshot. It is written once its files have been read back. |
//! | `snapshots/NAME` | the [`Catalog`]. It is written last. |
//! | `needs/NAME/MARK-CHECKSUM` | the images and files of a backup. It is written first. |
//! | `deleting/RANDOM` | the images and files that a deletion may remove, until none of its requests can land. |
//!
//! The name of a file or an image may end with the number of its [`Shelf`].
//! Several clusters may share a bucket. So images and catalogs change only by compare-and-swap.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_client::Error;
use tidemark_env::Env;
use tidemark_protocol::{Name, SnapshotId};
use tidemark_storage::{Bucket, Error as StorageError, Object, Storage};
use tidemark_tree::{ImageFile, SnapshotImage};

use crate::catalog::Catalog;
use crate::constants::{DELETES_PER_REQUEST, MAX_UPDATE_ROUNDS};
use crate::job_snapshot::for_all;
use crate::link_window::LinkWindow;
use crate::shelf::Shelf;

/// A bucket that holds backups.
#[derive(Clone)]
pub struct BackupBucket {
    storage: Storage,
    /// The files that are being read for an upload, or wait for their turn.
    read_ahead: Arc<LinkWindow>,
    uploads: Arc<LinkWindow>,
    downloads: Arc<LinkWindow>,
}

impl BackupBucket {
    /// Its transfers take turns on a slow link.
    pub fn new(env: &Env, bucket: Arc<dyn Bucket>) -> Self {
        let [read_ahead, uploads, downloads] = [(); 3].map(|()| Arc::new(LinkWindow::new(env)));
        Self {
            storage: Storage::new(env.clone(), bucket).with_limiter(),
            read_ahead,
            uploads,
            downloads,
        }
    }

    /// The names of the job's finished backups.
    pub async fn names(&self, job: &Name) -> Result<Vec<String>, Error> {
        let mut catalogs = self.catalogs(job).await?;
        catalogs.retain(|_, catalog| !catalog.as_ref().is_ok_and(Catalog::is_empty));
        Ok(catalogs.into_keys().collect())
    }

    /// By their names, the malformed ones too.
    pub(crate) async fn catalogs(
        &self,
        job: &Name,
    ) -> Result<BTreeMap<String, Result<Catalog, Error>>, Error> {
        let folder = job_folder(job, "snapshots");
        let read = async |name: String| {
            let path = format!("{folder}/{name}");
            Ok((name, parse_catalog(&path, self.get(&path).await?)))
        };
        let paths = self.list(&folder).await?.into_keys();
        let names = paths.filter_map(|path| Some(path.rsplit_once('/')?.1.into()));
        Ok(for_all(names.map(read).collect()).await?.into_iter().collect())
    }

    pub(crate) async fn image(
        &self,
        shelf: &Shelf,
        id: SnapshotId,
    ) -> Result<SnapshotImage, Error> {
        let path = shelf.image_path(id);
        let bytes = self.get(&path).await?.ok_or("it is missing");
        let image = bytes.and_then(|bytes| SnapshotImage::parse(&shelf.partition, bytes));
        image.map_err(|problem| corrupt(&path, problem))
    }

    /// Empty if there is none.
    pub(crate) async fn catalog(&self, job: &Name, name: &Name) -> Result<Catalog, Error> {
        let path = catalog_path(job, name);
        parse_catalog(&path, self.get(&path).await?)
    }

    pub(crate) async fn get(&self, path: &str) -> Result<Option<Bytes>, Error> {
        Ok(self.get_object(path).await?.map(|object| object.bytes))
    }

    async fn get_object(&self, path: &str) -> Result<Option<Object>, Error> {
        match self.storage.get(path).await {
            Err(StorageError::NotFound) => Ok(None),
            other => other.map(Some).map_err(|error| failure(path, error)),
        }
    }

    /// Unchecked.
    pub(crate) async fn get_file(&self, shelf: &Shelf, file: &ImageFile) -> Result<Bytes, Error> {
        let path = shelf.file_path(file);
        let _transfer = self.downloads.start(file.size_bytes()).await;
        // One byte more shows an object that is too long.
        let read = self.storage.get_range(&path, 0..file.size_bytes() + 1, || async { true });
        read.await.map_err(|error| failure(&path, error))
    }

    /// Awaits `read` only shortly before the link is free, so that the first files do not wait for later ones.
    pub(crate) async fn put_file(
        &self,
        shelf: &Shelf,
        file: &ImageFile,
        read: impl Future<Output = Result<Bytes, Error>>,
    ) -> Result<(), Error> {
        let ahead = self.read_ahead.start(file.size_bytes()).await;
        let (path, bytes) = (shelf.file_path(file), read.await?);
        let _transfer = self.uploads.start(file.size_bytes()).await;
        drop(ahead);
        self.storage.put(&path, bytes).await.map(drop).map_err(|error| failure(&path, error))
    }

    /// Replaces the object with what `change` makes of it, and reads it back. If another command comes between,
    /// `change` is asked again.
    pub(crate) async fn update(
        &self,
        path: &str,
        change: impl Fn(Option<Bytes>) -> Result<Bytes, Error>,
    ) -> Result<(), Error> {
        for _ in 0..MAX_UPDATE_ROUNDS {
            let (stored, tag) = self.get_object(path).await?.map(|it| (it.bytes, it.tag)).unzip();
            let bytes = change(stored.clone())?;
            if stored.as_ref() == Some(&bytes) {
                return Ok(());
            }
            let _transfer = self.uploads.start(bytes.len() as u64).await;
            let swap = self.storage.swap(path, tag.as_ref(), bytes);
            // The next read tells who has won.
            _ = swap.await.map_err(|error| failure(path, error))?;
        }
        Err(Error::Retry(format!("object {path} of the backup differs from what was written")))
    }

    /// The size of each object under `folder`, by its path.
    pub(crate) async fn list(&self, folder: &str) -> Result<BTreeMap<String, u64>, Error> {
        let listed = self.storage.list(folder).await.map_err(|error| failure(folder, error))?;
        Ok(listed.into_iter().map(|it| (it.path, it.size_bytes)).collect())
    }

    /// Deletes the objects. If an attempt has no good answer, and so may yet land, it adds them to `doubted`.
    pub(crate) async fn remove(
        &self,
        paths: &[String],
        doubted: &mut BTreeSet<String>,
    ) -> Result<(), Error> {
        for paths in paths.chunks(DELETES_PER_REQUEST) {
            let mut outcome = self.storage.delete_once(paths).await;
            if outcome.as_ref().is_err_and(|it| !matches!(it, StorageError::Refused(_))) {
                doubted.extend(paths.iter().cloned());
                outcome = self.storage.delete(paths).await;
            }
            outcome.map_err(|error| failure(&paths[0], error))?;
        }
        Ok(())
    }
}

pub(crate) fn catalog_path(job: &Name, name: &Name) -> String {
    format!("{}/{name}", job_folder(job, "snapshots"))
}

pub(crate) fn job_folder(job: &Name, kind: &str) -> String {
    format!("backups/{job}/{kind}")
}

pub(crate) fn parse_catalog(path: &str, stored: Option<Bytes>) -> Result<Catalog, Error> {
    let catalog = stored.map_or(Some(Catalog::default()), |bytes| Catalog::parse(&bytes));
    catalog.ok_or_else(|| corrupt(path, "it is malformed"))
}

pub(crate) fn corrupt(path: &str, problem: &str) -> Error {
    Error::Corrupt(format!("object {path} of the backup: {problem}"))
}

fn failure(path: &str, error: StorageError) -> Error {
    match error {
        StorageError::NotFound => corrupt(path, "it is missing"),
        StorageError::Refused(_) => Error::Denied(format!("the backup's bucket: {error}")),
        other => Error::Retry(format!("the backup's bucket: {other}")),
    }
}
