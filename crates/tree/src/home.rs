//! A partition's paths in the bucket, and what its files share.

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::Backoff;
use tidemark_protocol::PartitionId;
use tidemark_storage::{Error as StorageError, Object};
use tokio::sync::watch;

use crate::Error;
use crate::forest::{Counter, Counters, Shared, Standing, Urgency};
use crate::format::{FileId, Manifest, key};
use crate::read::Waste;
use crate::rows::RowCache;

pub const MANIFESTS: &str = "manifests";
const FENCES: &str = "fences";
/// While the cache of rows is being loaded, a read waits this long for it before it sends a GET of its
/// own. The few GETs of that load began earlier, and answer nearly all reads.
const HEAD_START: Duration = Duration::from_millis(250);

/// What follows the folders in the path of a manifest, a file or a folder of either: `JOB/...`.
fn owned_part(path: &str) -> Option<&str> {
    match path.split_once('/')? {
        (MANIFESTS | FENCES, rest) => Some(rest),
        ("files", rest) => Some(rest.split_once('/')?.1),
        _ => None,
    }
}

/// The job that the object or folder at `path` belongs to.
pub fn job_of(path: &str) -> Option<&str> {
    owned_part(path)?.split('/').next()
}

/// The partition that the manifest or file at `path` belongs to.
pub fn partition_of(path: &str) -> Option<PartitionId> {
    let mut steps = owned_part(path)?.split('/');
    PartitionId::new(steps.next()?, steps.next()?, steps.next()?.parse().ok()?).ok()
}

/// What all of a tree's files and versions need to know of it. Unlike the tree, it holds none of them.
pub struct Home {
    pub forest: Arc<Shared>,
    pub partition: PartitionId,
    pub hash: u64,
    pub manifest_path: String,
    pub standing: Standing,
    pub waste: Waste,
    /// Shared by all trees of its job.
    pub counters: Arc<Counters>,
    /// The cache of the copy's present history. It is replaced when an older manifest is restored.
    pub rows: watch::Sender<Arc<RowCache>>,
    /// The last part of a hot set that was found corrupt or missing. The primary drops that hot set.
    pub lost_hot_part: watch::Sender<Option<FileId>>,
    /// Starts with a hash, since object storage limits the rate of requests to each prefix.
    folder: String,
}

impl Home {
    pub fn new(forest: Arc<Shared>, partition: PartitionId) -> Self {
        let hash = key::hash(partition.to_string().as_bytes());
        let manifest_path = format!("{MANIFESTS}/{partition}");
        let folder = format!("files/{:03x}/{partition}", hash >> 52);
        let rows = watch::Sender::new(RowCache::new(&forest.rows));
        let ((standing, waste, lost_hot_part), counters) =
            (Default::default(), forest.counters.of(&partition.task.job));
        Self {
            forest,
            partition,
            hash,
            manifest_path,
            standing,
            waste,
            counters,
            rows,
            lost_hot_part,
            folder,
        }
    }

    pub fn rows(&self) -> Arc<RowCache> {
        self.rows.borrow().clone()
    }

    pub fn fence_path(&self) -> String {
        format!("{FENCES}/{}", self.partition)
    }

    pub fn file_path(&self, id: FileId) -> String {
        format!("{}/{id}", self.folder)
    }

    pub fn count(&self, counter: Counter, amount: u64) {
        self.counters.add(self.hash, counter, amount);
    }

    /// Waits until the node's budget allows for one GET.
    pub async fn turn(&self, urgency: Urgency) -> Result<(), Error> {
        let rows = self.rows();
        let is_cold = urgency == Urgency::Read && rows.is_filling();
        if is_cold && self.forest.env.timeout(HEAD_START, rows.filled()).await.is_ok() {
            // The reads that it has answered leave the line first.
            self.forest.env.sleep(Duration::from_millis(1)).await;
        }
        let is_cold = is_cold && rows.is_filling();
        let urgency = if is_cold { Urgency::ColdRead } else { urgency };
        self.forest.gets.turn(&self.partition.task.job, urgency).await
    }

    /// The manifest's object, or `None` if the partition has never had one.
    pub async fn fetch_manifest(&self) -> Result<Option<Object>, Error> {
        self.fetch_manifest_as(Urgency::Read).await
    }

    pub async fn fetch_manifest_as(&self, urgency: Urgency) -> Result<Option<Object>, Error> {
        self.forest.gets.turn(&self.partition.task.job, urgency).await?;
        let get = || self.forest.storage.get(&self.manifest_path);
        let object = match get().await {
            Err(StorageError::NotFound) if self.list_files().await?.is_empty() => return Ok(None),
            // No file is uploaded before there is a manifest, so it is either new or lost.
            Err(StorageError::NotFound) => get().await,
            other => other,
        };
        object.map(Some).map_err(|error| Error::from_storage(&self.manifest_path, error))
    }

    pub fn parse_manifest(&self, bytes: &[u8]) -> Result<Manifest, Error> {
        Manifest::parse(bytes, &self.partition)
            .map_err(|problem| Error::corrupt(&self.manifest_path, problem))
    }

    pub async fn list_files(&self) -> Result<Vec<FileId>, Error> {
        let listed = self.forest.storage.list(&self.folder).await;
        let listed = listed.map_err(|error| Error::Unavailable(error.to_string()))?;
        let id = |path: &str| FileId::parse(path.strip_prefix(&self.folder)?.strip_prefix('/')?);
        Ok(listed.iter().filter_map(|object| id(&object.path)).collect())
    }

    /// Repeats `attempt` for as long as object storage is unavailable.
    pub async fn persist<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(4));
        loop {
            match attempt().await {
                Err(Error::Unavailable(error)) => {
                    tracing::debug!(partition = %self.partition, error, "trying again");
                }
                other => return other,
            }
            backoff.wait(&self.forest.env).await;
        }
    }
}
