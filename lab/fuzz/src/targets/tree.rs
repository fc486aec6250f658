//! A tree's manifest, files and manifest updates, through its public interface.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use tidemark_bundle::Bundles;
use tidemark_env::Env;
use tidemark_protocol::{
    Direction, Incarnation, KeyRange, Offset, PartitionId, Prefix, Record, RecordsBuilder, Settings,
};
use tidemark_tree::{
    CHUNK_BYTES, CacheIndex, CachedFile, Config, Error, FileCache, FileKey, FileWrite, Forest,
    MemoryCache, PartitionMeta, Tree, View, Writer,
};

use super::checksummed;
use crate::memory_bucket::{MemoryBucket, Objects};
use crate::{Round, mutation};

/// A sample has it among its objects, under this name. [`open`] commits it.
const MANIFEST: &str = "manifests/job/store/0";
/// Longer than anything may take while storage answers.
const TIMEOUT: Duration = Duration::from_secs(600);

type Rows = BTreeMap<Bytes, Bytes>;

/// A tree of a few runs of small files, and what it holds.
struct Sample {
    env: Env,
    objects: Objects,
    /// The files that the manifest names.
    files: Vec<String>,
    manifest_update: Bytes,
    rows: Rows,
}

impl Sample {
    async fn new(random: &mut Rng) -> Self {
        let (env, bucket, mut rows) =
            (Env::seeded(random.u64(..)), MemoryBucket::default(), Rows::new());
        let writer = open(&env, &bucket, None).await.claim(&|| true).await.unwrap();
        let settings = Settings::new(random.u64(..2) * 1000, Prefix::Bytes(random.u32(..3)));
        let mut head =
            PartitionMeta { incarnation: Incarnation(1), settings, ..PartitionMeta::default() };
        for count in [40, 12, 6, 3].into_iter().take(random.usize(1..=4)) {
            head = write(random, &writer, head, count, &mut rows).await.unwrap();
        }
        let manifest_update = writer.manifest_update().borrow().bytes.clone();
        let found = Bundles::for_tool(env.clone(), &bucket.storage(&env)).read(&partition()).await;
        let mut objects = bucket.0.lock().clone();
        objects.retain(|path, _| path.starts_with("files/"));
        objects.insert(MANIFEST.into(), found.unwrap().entry.unwrap().manifest.clone());
        let is_named = |path: &&String| checksummed::names(&objects[MANIFEST], path);
        let files = objects.keys().filter(is_named).cloned().collect();
        Self { env, objects, files, manifest_update, rows }
    }

    fn bucket(&self) -> MemoryBucket {
        MemoryBucket(Arc::new(Mutex::new(self.objects.clone())))
    }

    fn file(&self, random: &mut Rng) -> &str {
        random.choice(&self.files).expect("the sample has rows")
    }

    async fn in_time<T>(&self, work: impl Future<Output = T>) -> T {
        self.env.timeout(TIMEOUT, work).await.expect("it never ends")
    }
}

fn partition() -> PartitionId {
    PartitionId::new("job", "store", 0).unwrap()
}

/// Each file is an object of its own. Pieces are the bundles' target's.
async fn open(env: &Env, bucket: &MemoryBucket, disk: Option<Arc<dyn FileCache>>) -> Tree {
    let (storage, manifest) = (bucket.storage(env), bucket.0.lock().remove(MANIFEST));
    if let Some(manifest) = manifest {
        Bundles::standalone(env.clone(), &storage).plant(&partition(), manifest).await.unwrap();
    }
    let config = Config {
        memory_bytes: 4 << 20,
        file_bytes: 700,
        block_bytes: 100,
        piece_bytes: 0,
        ..Config::default()
    };
    Forest::new(env.clone(), storage, disk, config).tree(partition())
}

/// One of about a hundred, many of them prefixes of others.
fn key(random: &mut Rng) -> Bytes {
    (0..random.usize(..5).max(random.usize(..5)))
        .map(|_| random.choice([0, 1, 255]).unwrap())
        .collect()
}

/// Publishes some puts and deletes. Some values compress, so that blocks are of both kinds.
async fn write(
    random: &mut Rng,
    writer: &Writer,
    mut head: PartitionMeta,
    count: u64,
    rows: &mut Rows,
) -> Result<PartitionMeta, Error> {
    let (mut builder, before) = (RecordsBuilder::default(), head.stream_time);
    let mut published = rows.clone();
    head.stream_time = before.next();
    head.offset = Offset(head.offset.0.saturating_add(count));
    for _ in 0..count {
        let (key, timestamp) = (key(random), head.stream_time);
        let value = match random.u32(..8) {
            0 => None,
            1..3 => Some(vec![random.u8(..); 40]),
            _ => Some(mutation::noise(random, 50)),
        };
        builder.push(Record { key: &key, value: value.as_deref(), timestamp }).unwrap();
        match value {
            Some(value) => published.insert(key, value.into()),
            None => published.remove(&key),
        };
    }
    writer.publish(vec![writer.batch(builder.finish(), before)], head.clone()).await?;
    // It is refused while a file is missing, and must then change no row.
    *rows = published;
    Ok(head)
}

/// Gets and ranges. Gives their errors, and checks their answers if the right ones are known.
async fn read(random: &mut Rng, view: &View, rows: Option<&Rows>) -> Vec<Error> {
    let mut errors = Vec::new();
    for _ in 0..12 {
        let key = key(random);
        match view.get(&key).await.map(|row| row.map(|row| row.value)) {
            Ok(value) => {
                assert!(rows.is_none_or(|rows| rows.get(&key) == value.as_ref()), "a wrong get")
            }
            Err(error) => errors.push(error),
        }
    }
    let between = KeyRange::between(&key(random), &key(random));
    for range in [KeyRange::prefix(&key(random)), between, KeyRange::all()] {
        let direction = random.choice([Direction::Forward, Direction::Reverse]).unwrap();
        let max_rows = random.choice([3, 1000]).unwrap();
        match (view.page(&range, direction, max_rows, 1 << 20).await, rows) {
            (Ok(page), Some(rows)) => {
                let mut right: Vec<_> =
                    rows.iter().filter(|(key, _)| range.contains(key)).collect();
                if direction == Direction::Reverse {
                    right.reverse();
                }
                right.truncate(if page.more { page.rows.len() } else { usize::MAX });
                assert!(
                    tidemark_tree::Row::all_of(&page)
                        .iter()
                        .map(|row| (&row.key, &row.value))
                        .eq(right),
                    "a wrong page"
                );
            }
            (Ok(_), None) => {}
            (Err(error), _) => errors.push(error),
        }
    }
    errors
}

/// As the primary: flushes until compactions have to read the sample's files. Fails if its claim
/// does, and otherwise gives the error of a flush that was refused.
async fn act_as_primary(
    random: &mut Rng,
    env: &Env,
    tree: &Tree,
    rows: &mut Rows,
) -> Result<Option<Error>, Error> {
    let writer = tree.claim(&|| true).await?;
    let mut head = writer.view().map(|view| view.meta().clone()).unwrap_or_default();
    for _ in 0..10 {
        head = match write(random, &writer, head, 20, rows).await {
            Ok(head) => head,
            Err(refusal) => return Ok(Some(refusal)),
        };
        env.sleep(Duration::from_secs(2)).await;
    }
    Ok(None)
}

/// With one object mutated, replaced or missing, every answer is right or is an error that names
/// that object, also after compactions, and a verification always notices. Accepted: no read needed
/// the bad bytes.
pub async fn objects(round: &mut Round) {
    let sample = Sample::new(&mut round.random).await;
    while round.wants_input() {
        let (random, bucket) = (&mut round.random, sample.bucket());
        let path = if random.u32(..4) == 0 { MANIFEST } else { sample.file(random) };
        let mut bytes = sample.objects[path].to_vec();
        match random.u32(..32) {
            0 => bytes = sample.objects[sample.file(random)].to_vec(),
            1..16 => mutation::overwrite(random, &mut bytes),
            _ => mutation::mutate(random, &mut bytes),
        }
        match random.u32(..32) {
            0 if path != MANIFEST => bucket.0.lock().remove(path),
            _ => bucket.0.lock().insert(path.into(), bytes.into()),
        };
        let is_intact = bucket.0.lock().get(path) == sample.objects.get(path);
        let is_missing = !bucket.0.lock().contains_key(path);
        let (tree, mut rows) = (open(&sample.env, &bucket, None).await, sample.rows.clone());
        let attempt = async {
            let verified =
                async { tree.refresh().await?.expect("it reads as absent").verify().await };
            let mut errors = Vec::from_iter(verified.await.err());
            assert_eq!(errors.is_empty(), is_intact, "the verification is wrong");
            if random.u32(..32) == 0 {
                let outcome = act_as_primary(random, &sample.env, &tree, &mut rows).await;
                assert!(is_missing || !matches!(outcome, Ok(Some(_))), "a flush was refused");
                errors.extend(outcome.unwrap_or_else(Some));
            }
            if let Some(view) = tree.view() {
                errors.extend(read(random, &view, Some(&rows)).await);
            }
            errors
        };
        let errors = sample.in_time(attempt).await;
        for error in &errors {
            assert!(matches!(error, Error::Corrupt { object, .. } if object == path), "{error}");
        }
        round.note(path != MANIFEST && errors.len() <= 1);
    }
}

/// A disk cache that has every file, one of them corrupt, and never evicts it.
struct CorruptCache(Objects, MemoryCache);

#[async_trait]
impl FileCache for CorruptCache {
    fn index(&self) -> &CacheIndex {
        self.1.index()
    }

    async fn read(&self, file: &Arc<CachedFile>, range: Range<u64>) -> Option<Bytes> {
        let (_, file) = self.0.iter().find(|(path, _)| FileKey::of(path) == file.key)?;
        Some(file.slice(file.len().min(range.start as usize)..file.len().min(range.end as usize)))
    }

    async fn write(&self, _: FileWrite) {}
}

/// A corrupt disk cache causes neither a wrong answer nor an error.
pub async fn cache(round: &mut Round) {
    let sample = Sample::new(&mut round.random).await;
    while round.wants_input() {
        let (random, mut cached) = (&mut round.random, sample.objects.clone());
        let file = cached.get_mut(sample.file(random)).unwrap();
        let mut bytes = file.to_vec();
        mutation::mutate(random, &mut bytes);
        *file = bytes.into();
        let intact =
            MemoryCache::with_files(0, CHUNK_BYTES, Arc::new(sample.objects.clone().into()));
        let tree =
            open(&sample.env, &sample.bucket(), Some(Arc::new(CorruptCache(cached, intact)))).await;
        let mut rows = sample.rows.clone();
        if random.u32(..32) == 0 {
            let flushes = act_as_primary(random, &sample.env, &tree, &mut rows);
            assert_eq!(sample.in_time(flushes).await, Ok(None));
        }
        let view = tree.refresh().await.unwrap().unwrap();
        assert_eq!(sample.in_time(read(random, &view, Some(&rows))).await, []);
        round.note(true);
    }
}

/// With valid checksums a tree may contain any rows, but must not crash its node. Accepted: every
/// read was answered.
pub async fn checksummed(round: &mut Round) {
    let sample = Sample::new(&mut round.random).await;
    while round.wants_input() {
        let (random, bucket) = (&mut round.random, sample.bucket());
        let (mut manifest, path) = (sample.objects[MANIFEST].to_vec(), sample.file(random));
        let mut file = sample.objects[path].to_vec();
        match random.u32(..3) {
            0 => checksummed::manifest(random, &mut manifest),
            1 => checksummed::metadata(random, &mut manifest, path, &mut file),
            _ => checksummed::block(random, &manifest, path, &mut file),
        }
        bucket.0.lock().extend([(MANIFEST.into(), manifest.into()), (path.into(), file.into())]);
        let tree = open(&sample.env, &bucket, None).await;
        let attempt = async {
            let view = tree.refresh().await.ok()??;
            let errors = read(random, &view, None).await;
            let _ = view.verify().await;
            if random.u32(..8) == 0 {
                let _ = act_as_primary(random, &sample.env, &tree, &mut Rows::new()).await;
            }
            Some(errors)
        };
        let errors = sample.in_time(attempt).await;
        round.note(errors.is_some_and(|errors| errors.is_empty()));
    }
}

/// A standby that gets a manifest update with a bad checksum keeps the right rows. With a valid
/// checksum, it must not crash.
pub async fn manifest_update(round: &mut Round) {
    let sample = Sample::new(&mut round.random).await;
    while round.wants_input() {
        let (random, mut manifest_update) = (&mut round.random, sample.manifest_update.to_vec());
        let is_resealed = random.u32(..4) > 0;
        match is_resealed {
            true => checksummed::manifest_update(random, &mut manifest_update),
            false => mutation::mutate(random, &mut manifest_update),
        }
        let tree = open(&sample.env, &sample.bucket(), None).await;
        if random.bool() {
            tree.refresh().await.unwrap();
        }
        let followed = sample.in_time(tree.follow(manifest_update.into())).await;
        if let Some(view) = tree.view() {
            let rows = Some(&sample.rows).filter(|_| !is_resealed);
            assert!(sample.in_time(read(random, &view, rows)).await.is_empty() || is_resealed);
        }
        round.note(followed.is_ok());
    }
}
