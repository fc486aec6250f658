//! A bucket that can misbehave, a disk cache in memory, and shorthands.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_bundle::Bundles;
use tidemark_env::Env;
use tidemark_protocol::{
    Direction, Incarnation, KeyRange, PartitionId, Record, Records, RecordsBuilder, Settings,
    Timestamp,
};
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, OnBody, Storage, Tag};
use tidemark_tree::{
    CacheIndex, CachedFile, Config, FileCache, FileWrite, Forest, MemoryCache, MemoryFiles,
    PartitionMeta, Row, Tree, View, Writer,
};

/// As errors name it.
pub const MANIFEST: &str = "manifests/job/store/1";
pub const LATENCY: Duration = Duration::from_millis(20);

pub struct World {
    pub env: Env,
    /// Without faults or latency.
    pub cloud: Arc<Cloud>,
    /// Unless a test sets this, each file is an object of its own.
    pub piece_bytes: usize,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let env = Env::seeded(seed);
        Self { cloud: Arc::new(Cloud::in_memory(env.clone())), env, piece_bytes: 0 }
    }

    pub fn node(&self, config: &Config, disk: Option<Arc<Disk>>) -> Node {
        let (env, cloud) = (self.env.clone(), self.cloud.clone());
        let link = Arc::new(Link {
            env: env.clone(),
            cloud,
            state: Mutex::default(),
            wire: Default::default(),
        });
        let storage = Storage::new(env.clone(), link.clone());
        let disk = disk.map(|disk| disk as Arc<dyn FileCache>);
        let config = Config { piece_bytes: self.piece_bytes, ..config.clone() };
        let forest = Forest::new(env, storage, disk, config);
        Node { tree: forest.tree(partition()), forest, link }
    }

    pub async fn files(&self) -> Vec<Listed> {
        self.cloud.list("files").await.unwrap()
    }

    pub async fn stored_bytes(&self) -> u64 {
        self.files().await.iter().map(|file| file.size_bytes).sum()
    }

    pub async fn read(&self, path: &str) -> Bytes {
        self.cloud.get(path, None).await.unwrap().bytes
    }

    pub async fn write(&self, path: &str, bytes: impl Into<Bytes>) {
        self.cloud.put(path, bytes.into(), Condition::None).await.unwrap();
    }

    /// The last of [`partition`].
    pub async fn manifest(&self) -> Bytes {
        self.bundles().read(&partition()).await.unwrap().entry.unwrap().manifest.clone()
    }

    /// Commits this in its place, which ends every node's term.
    pub async fn plant(&self, manifest: impl Into<Bytes>) {
        self.bundles().plant(&partition(), manifest.into()).await.unwrap();
    }

    fn bundles(&self) -> Bundles {
        Bundles::standalone(self.env.clone(), &Storage::new(self.env.clone(), self.cloud.clone()))
    }

    /// Lets compactions, orphan scans and deletions end.
    pub async fn settle(&self) {
        self.env.sleep(Duration::from_secs(200)).await;
    }
}

pub struct Node {
    pub forest: Forest,
    pub tree: Tree,
    pub link: Arc<Link>,
}

impl Node {
    pub async fn claim(&self) -> Writer {
        self.tree.claim(&|| true).await.unwrap()
    }

    pub async fn refresh(&self) -> View {
        self.tree.refresh().await.unwrap().unwrap()
    }

    /// Only those for files.
    pub fn requests(&self) -> u64 {
        self.link.state.lock().requests
    }

    /// A replica of another task's partition.
    pub fn tree_of(&self, task: u32) -> Tree {
        self.forest.tree(PartitionId::new("job", "store", task).unwrap())
    }

    pub fn set_down(&self, is_down: bool) {
        self.link.state.lock().is_down = is_down;
    }

    pub fn metric(&self, name: &str) -> u64 {
        self.forest.metrics().iter().find(|metric| metric.0 == name).unwrap().1
    }
}

/// One node's way to the bucket.
pub struct Link {
    env: Env,
    cloud: Arc<Cloud>,
    pub state: Mutex<LinkState>,
    /// Responses take turns at it.
    wire: tokio::sync::Mutex<()>,
}

#[derive(Default)]
pub struct LinkState {
    /// For files, and for bundles and seals.
    pub requests: u64,
    pub other_requests: u64,
    /// So many more uploads of files are applied and then reported as failed.
    pub lost_uploads: u64,
    /// Of writes, how many are applied and then reported as failed.
    pub lost_answers_percent: u64,
    pub is_down: bool,
    /// This many more requests for files never have an answer.
    pub hanging: u64,
    /// Objects that cannot be deleted, and folders that cannot be written.
    pub locked: BTreeSet<String>,
    /// How long a delete takes for each of its files, as where there are no bulk deletes.
    pub delete_time: Duration,
    /// How long the upload of a file takes.
    pub upload_time: Duration,
    /// If set, it gets a copy of each response to a ranged GET. The node is given a clone of that.
    pub responses: Option<Vec<Bytes>>,
    /// What the responses to ranged GETs share, and what they have carried.
    pub bytes_per_ms: Option<usize>,
    pub carried_bytes: u64,
}

impl Link {
    async fn send(&self, path: &str) -> Result<(), Error> {
        let is_file = path.starts_with("files/");
        self.state.lock().requests += u64::from(is_file);
        self.state.lock().other_requests += u64::from(!is_file);
        let hanging = self.state.lock().hanging;
        if is_file && hanging > 0 {
            self.state.lock().hanging -= 1;
            return std::future::pending().await;
        }
        self.env.sleep(LATENCY).await;
        if self.state.lock().is_down { Err(Error::Unavailable("down".into())) } else { Ok(()) }
    }

    fn answer<T>(&self, answer: Result<T, Error>) -> Result<T, Error> {
        let is_lost = self.env.random() % 100 < self.state.lock().lost_answers_percent;
        if is_lost { Err(Error::Unavailable("lost".into())) } else { answer }
    }
}

#[async_trait]
impl Bucket for Link {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.send(path).await?;
        self.cloud.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.download(path, range, Arc::new(|| Box::new(()))).await
    }

    async fn download(
        &self,
        path: &str,
        range: Range<u64>,
        on_body: OnBody,
    ) -> Result<Bytes, Error> {
        self.send(path).await?;
        let _allocated = on_body();
        let bytes = self.cloud.get_range(path, range).await?;
        let bytes_per_ms = self.state.lock().bytes_per_ms;
        for piece in bytes_per_ms.into_iter().flat_map(|size| bytes.chunks(size)) {
            let _wire = self.wire.lock().await;
            self.env.sleep(Duration::from_millis(1)).await;
            self.state.lock().carried_bytes += piece.len() as u64;
        }
        Ok(match &mut self.state.lock().responses {
            Some(responses) => responses.push_mut(Bytes::copy_from_slice(&bytes)).clone(),
            None => bytes,
        })
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.send(path).await?;
        if self.state.lock().locked.iter().any(|it| path.starts_with(it)) {
            return Err(Error::Unavailable("locked".into()));
        }
        let time = self.state.lock().upload_time;
        if path.starts_with("files/") && !time.is_zero() {
            self.env.sleep(time).await;
        }
        let answer = self.cloud.put(path, bytes, condition).await;
        if path.starts_with("files/") && self.state.lock().lost_uploads > 0 {
            self.state.lock().lost_uploads -= 1;
            return Err(Error::Unavailable("lost".into()));
        }
        self.answer(answer)
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.send(prefix).await?;
        self.cloud.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.send(&paths[0]).await?;
        let time = self.state.lock().delete_time * paths.len() as u32;
        if !time.is_zero() {
            self.env.sleep(time).await;
        }
        let locked = self.state.lock().locked.clone();
        let (refused, allowed): (Vec<_>, Vec<_>) =
            paths.iter().cloned().partition(|path| locked.contains(path));
        self.answer(self.cloud.delete(&allowed).await)?;
        if refused.is_empty() { Ok(()) } else { Err(Error::Unavailable("locked".into())) }
    }
}

pub struct Disk {
    cache: MemoryCache,
    /// If set, a read takes a millisecond by this clock.
    pub latency: Mutex<Option<Env>>,
    pub has_room: Mutex<bool>,
    pub is_busy: Mutex<bool>,
    pub reads: Mutex<usize>,
}

impl Disk {
    pub fn new(capacity_bytes: u64) -> Arc<Self> {
        let (latency, has_room, is_busy, reads) = Default::default();
        Arc::new(Self {
            cache: MemoryCache::new(capacity_bytes),
            latency,
            has_room,
            is_busy,
            reads,
        })
    }

    pub fn files(&self) -> parking_lot::MutexGuard<'_, MemoryFiles> {
        self.cache.files()
    }
}

#[async_trait]
impl FileCache for Disk {
    fn index(&self) -> &CacheIndex {
        self.cache.index()
    }

    async fn read(&self, file: &Arc<CachedFile>, range: Range<u64>) -> Option<Bytes> {
        *self.reads.lock() += 1;
        let env = self.latency.lock().clone();
        if let Some(env) = env {
            env.sleep(Duration::from_millis(1)).await;
        }
        self.cache.read(file, range).await
    }

    async fn write(&self, write: FileWrite) {
        self.cache.write(write).await;
    }

    fn is_busy(&self) -> bool {
        *self.is_busy.lock()
    }

    fn has_room(&self) -> bool {
        *self.has_room.lock()
    }
}

pub fn partition() -> PartitionId {
    PartitionId::new("job", "store", 1).unwrap()
}

pub fn head(settings: Settings) -> PartitionMeta {
    PartitionMeta { incarnation: Incarnation(1), settings, ..PartitionMeta::default() }
}

/// A key, its new value and a timestamp.
pub type Update = (Vec<u8>, Option<Vec<u8>>, u64);

pub fn records(updates: impl IntoIterator<Item = Update>) -> Records {
    let mut builder = RecordsBuilder::default();
    for (key, value, timestamp) in updates {
        let record = Record { key: &key, value: value.as_deref(), timestamp: Timestamp(timestamp) };
        builder.push(record).unwrap();
    }
    builder.finish()
}

pub fn key(number: u64) -> Bytes {
    number.to_be_bytes().to_vec().into()
}

/// 100 bytes that do not compress.
pub fn value(number: u64) -> Vec<u8> {
    let mut value = vec![0; 100];
    fastrand::Rng::with_seed(number).fill(&mut value);
    value
}

pub fn numbered(numbers: impl IntoIterator<Item = u64>) -> Records {
    records(numbers.into_iter().map(|number| (key(number).into(), Some(value(number)), 0)))
}

/// Publishes the rows of `numbers`, in a store with no settings.
pub async fn put(
    writer: &Writer,
    numbers: impl IntoIterator<Item = u64>,
) -> Result<(), tidemark_tree::Error> {
    let batch = writer.batch(numbered(numbers), Timestamp::ZERO);
    writer.publish(vec![batch], head(Settings::default())).await
}

pub async fn all_rows(view: &View) -> Result<Vec<Row>, tidemark_tree::Error> {
    let page = view.page(&KeyRange::all(), Direction::Forward, usize::MAX, usize::MAX).await?;
    Ok(Row::all_of(&page))
}
