//! The objects of backups, under `backups/JOB/` in a bucket.
//!
//! | path | what |
//! | --- | --- |
//! | `files/STORE/N/FILE` | a file as the cluster had it. Snapshots share these. |
//! | `images/STORE/N/ID` | a partition's snapshot. It is written once its files have been read back. |
//! | `images/STORE/N/last` | a copy of the newest, so that the next backup knows which files were checked. |
//! | `snapshots/NAME` | the *catalog*: a heading, and a line `JOB/STORE/N ID` for each image. It is written last. |

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_client::Error;
use tidemark_env::Env;
use tidemark_protocol::{Name, PartitionId, SnapshotId};
use tidemark_storage::{Bucket, Error as StorageError, Storage};
use tidemark_tree::ImageFile;

use crate::link_window::LinkWindow;

/// The id of each partition's snapshot.
pub(crate) type Catalog = BTreeMap<PartitionId, SnapshotId>;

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
            storage: Storage::new(env.clone(), bucket).with_circuit_breaker(),
            read_ahead,
            uploads,
            downloads,
        }
    }

    /// The names of the job's finished backups.
    pub async fn names(&self, job: &Name) -> Result<Vec<String>, Error> {
        Ok(self.sizes(&format!("backups/{job}/snapshots")).await?.into_keys().collect())
    }

    /// The size of each of the partition's files, by its name.
    pub(crate) async fn files(
        &self,
        partition: &PartitionId,
    ) -> Result<BTreeMap<String, u64>, Error> {
        self.sizes(&folder("files", partition)).await
    }

    pub(crate) async fn catalog(&self, job: &Name, name: &Name) -> Result<Option<Catalog>, Error> {
        let path = catalog_path(job, name);
        let parse =
            |bytes: Bytes| parse_catalog(&bytes).ok_or_else(|| corrupt(&path, "it is malformed"));
        self.get(&path).await?.map(parse).transpose()
    }

    pub(crate) async fn put_catalog(
        &self,
        job: &Name,
        name: &Name,
        catalog: &Catalog,
    ) -> Result<(), Error> {
        let lines = catalog.iter().map(|(partition, id)| format!("{partition} {id}\n"));
        let text = heading(catalog) + "\n" + &String::from_iter(lines);
        self.put(&catalog_path(job, name), text.into()).await
    }

    pub(crate) async fn get(&self, path: &str) -> Result<Option<Bytes>, Error> {
        match self.storage.get(path).await {
            Err(StorageError::NotFound) => Ok(None),
            other => other.map(|object| Some(object.bytes)).map_err(|error| failure(path, error)),
        }
    }

    /// Unchecked.
    pub(crate) async fn get_file(
        &self,
        partition: &PartitionId,
        file: &ImageFile,
    ) -> Result<Bytes, Error> {
        let path = file_path(partition, file);
        let _transfer = self.downloads.start(file.size_bytes()).await;
        // One byte more shows an object that is too long.
        let read = self.storage.get_range(&path, 0..file.size_bytes() + 1, || async { true });
        read.await.map_err(|error| failure(&path, error))
    }

    /// Awaits `read` only shortly before the link is free, so that the first files do not wait for later ones.
    pub(crate) async fn put_file(
        &self,
        partition: &PartitionId,
        file: &ImageFile,
        read: impl Future<Output = Result<Bytes, Error>>,
    ) -> Result<(), Error> {
        let ahead = self.read_ahead.start(file.size_bytes()).await;
        let (path, bytes) = (file_path(partition, file), read.await?);
        let _transfer = self.uploads.start(file.size_bytes()).await;
        drop(ahead);
        self.storage.put(&path, bytes).await.map(drop).map_err(|error| failure(&path, error))
    }

    pub(crate) async fn put(&self, path: &str, bytes: Bytes) -> Result<(), Error> {
        let _transfer = self.uploads.start(bytes.len() as u64).await;
        self.storage.put(path, bytes).await.map(drop).map_err(|error| failure(path, error))
    }

    async fn sizes(&self, folder: &str) -> Result<BTreeMap<String, u64>, Error> {
        let listed = self.storage.list(folder).await.map_err(|error| failure(folder, error))?;
        Ok(listed
            .iter()
            .filter_map(|it| Some((it.path.rsplit_once('/')?.1.into(), it.size_bytes)))
            .collect())
    }
}

pub(crate) fn file_path(partition: &PartitionId, file: &ImageFile) -> String {
    format!("{}/{}", folder("files", partition), file.name())
}

pub(crate) fn image_path(partition: &PartitionId, id: SnapshotId) -> String {
    format!("{}/{id}", folder("images", partition))
}

pub(crate) fn last_image_path(partition: &PartitionId) -> String {
    format!("{}/last", folder("images", partition))
}

fn catalog_path(job: &Name, name: &Name) -> String {
    format!("backups/{job}/snapshots/{name}")
}

fn folder(kind: &str, PartitionId { task, store }: &PartitionId) -> String {
    format!("backups/{}/{kind}/{store}/{}", task.job, task.index)
}

/// The count shows a catalog that is cut short.
fn heading(catalog: &Catalog) -> String {
    format!("Tidemark backup, format 1, {} partitions", catalog.len())
}

fn parse_catalog(bytes: &[u8]) -> Option<Catalog> {
    let (first, rest) = str::from_utf8(bytes).ok()?.split_once('\n')?;
    let entry = |line: &str| {
        let (partition, id) = line.split_once(' ')?;
        partition.parse().ok().zip(id.parse().ok())
    };
    rest.lines().map(entry).collect::<Option<_>>().filter(|catalog| heading(catalog) == first)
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
