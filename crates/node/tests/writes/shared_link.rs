//! A node whose requests share one slow link to object storage.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use tidemark_env::Env;
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{PartitionId, Reason, Record, RecordsBuilder, Timestamp};
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, Storage, Tag};

use crate::{Rig, partition, segment};

const TICK: Duration = Duration::from_millis(20);
/// What S3 sends for each line of a listing.
const LISTED_BYTES: u64 = 300;

/// The transfers that are under way get equal shares of it, as TCP connections do.
pub struct SharedLink {
    env: Env,
    cloud: Cloud,
    pub bytes_per_s: AtomicU64,
    /// Beside the time that its bytes take.
    pub latency_ms: AtomicU64,
    /// What a ranged GET takes beside that.
    pub range_latency_ms: AtomicU64,
    pub is_down: AtomicBool,
    /// The next PUT of a file gets no answer.
    pub drops_next_file: AtomicBool,
    refuses_deletes: AtomicBool,
    transfers: AtomicU64,
}

struct Transfer<'a>(&'a AtomicU64);

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl SharedLink {
    pub fn new(env: &Env, bytes_per_s: u64) -> Arc<Self> {
        let (cloud, (latency_ms, is_down, drops_next_file, refuses_deletes, transfers)) =
            (Cloud::in_memory(env.clone()), Default::default());
        Arc::new(Self {
            env: env.clone(),
            cloud,
            bytes_per_s: bytes_per_s.into(),
            latency_ms,
            range_latency_ms: 0.into(),
            is_down,
            drops_next_file,
            refuses_deletes,
            transfers,
        })
    }

    async fn carry(&self, mut left_bytes: u64) -> Result<(), Error> {
        self.env.sleep(Duration::from_millis(self.latency_ms.load(Relaxed))).await;
        self.transfers.fetch_add(1, Relaxed);
        let _transfer = Transfer(&self.transfers);
        loop {
            self.env.sleep(TICK).await;
            if self.is_down.load(Relaxed) {
                return Err(Error::Unavailable("down".into()));
            }
            let tick_bytes = self.bytes_per_s.load(Relaxed) * TICK.as_millis() as u64 / 1000;
            left_bytes = left_bytes.saturating_sub(tick_bytes / self.transfers.load(Relaxed));
            if left_bytes == 0 {
                return Ok(());
            }
        }
    }
}

#[async_trait::async_trait]
impl Bucket for SharedLink {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.carry(0).await?;
        self.cloud.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.env.sleep(Duration::from_millis(self.range_latency_ms.load(Relaxed))).await;
        self.carry(range.end - range.start).await?;
        self.cloud.get_range(path, range).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.carry(bytes.len() as u64).await?;
        if path.starts_with("files/") && self.drops_next_file.swap(false, Relaxed) {
            return Err(Error::Unavailable("timed out".into()));
        }
        self.cloud.put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        let listed = self.cloud.list(prefix).await?;
        self.carry(listed.len() as u64 * LISTED_BYTES).await?;
        Ok(listed)
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.carry(0).await?;
        if self.refuses_deletes.load(Relaxed) {
            return Err(Error::Unavailable("access denied".into()));
        }
        self.cloud.delete(paths).await
    }
}

/// A segment of one row that does not compress.
pub fn random_row(env: &Env, key: u32, offsets: Range<u64>, size_bytes: usize) -> wire::Append {
    let value: Vec<_> = (0..size_bytes / 8).flat_map(|_| env.random().to_le_bytes()).collect();
    let (mut records, key) = (RecordsBuilder::default(), key.to_be_bytes());
    records.push(Record { key: &key, value: Some(&value), timestamp: Timestamp(1) }).unwrap();
    let records = records.finish();
    let (checksum, records) = (records.checksum(), records.bytes().clone());
    wire::Append { records, checksum, ..segment(1, offsets.start, offsets.end, &[], 0) }
}

/// They have 6 MB between them, which takes the link a minute.
#[tokio::test(start_paused = true)]
async fn flushes_that_share_a_link_end_after_an_outage_has_lined_them_up() {
    const TASKS: u32 = 24;
    let env = Env::seeded(1);
    let link = SharedLink::new(&env, 100_000);
    let rig = Rig::start(env.clone(), Storage::new(env.clone(), link.clone())).await;
    let partition = |task| Some(PartitionId::new("job", "store", task).unwrap().to_wire());
    for task in 0..TASKS {
        let proof = Some(wire::open::Proof::LogEpoch(1));
        let open = wire::Open { partition: partition(task), proof, ..Default::default() };
        rig.description(request::Body::Open(open)).await.unwrap();
        let row = wire::Append { partition: partition(task), ..random_row(&env, 0, 0..1, 250_000) };
        assert_eq!(rig.append(row).await, None);
    }
    link.is_down.store(true, Relaxed);
    env.sleep(Duration::from_secs(60)).await;
    link.is_down.store(false, Relaxed);
    env.sleep(Duration::from_secs(600)).await;
    for task in 0..TASKS {
        let describe =
            wire::Describe { partition: partition(task), refresh: false, from_memory: true };
        assert_eq!(rig.description(request::Body::Describe(describe)).await.unwrap().durable, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_and_downloads_end_however_many_they_are_and_however_slow_the_link_is() {
    for (count, size_bytes, bytes_per_s) in
        [(170, 12_000_000, 125_000_000), (600, 50_000, 100_000), (1, 16_000_000, 50_000)]
    {
        let env = Env::seeded(1);
        let storage = Storage::new(env.clone(), SharedLink::new(&env, bytes_per_s));
        // Its lease's renewals show that storage is up.
        let _node = Rig::start(env.clone(), storage.clone()).await;
        let (storage, bytes) = (storage.with_limiter(), Bytes::from(vec![0; size_bytes]));
        let (size_bytes, permit) = (size_bytes as u64, || async { true });
        let limit = Duration::from_secs(8 * count * size_bytes / bytes_per_s);
        let upload = async |_| while storage.put("file", bytes.clone()).await.is_err() {};
        let uploads = env.timeout(limit, join_all((0..count).map(upload))).await;
        assert!(uploads.is_ok(), "{count} uploads");
        let download = async |_| {
            while storage.get_range("file", 0..size_bytes, permit).await.is_err() {}
        };
        let downloads = env.timeout(limit, join_all((0..count).map(download))).await;
        assert!(downloads.is_ok(), "{count} downloads");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_founds_a_cluster_and_serves_when_each_request_takes_a_second_and_a_half() {
    let env = Env::seeded(1);
    let link = SharedLink::new(&env, 1 << 30);
    link.latency_ms.store(1500, Relaxed);
    let start = Rig::start(env.clone(), Storage::new(env.clone(), link));
    let rig = env.timeout(Duration::from_secs(120), start).await.expect("it never joins");
    assert!(rig.open(1, 0).await.exists);
}

/// The uploads stand for the flushes of another job, whose owners write more than the link carries.
#[tokio::test(start_paused = true)]
async fn an_open_is_committed_at_once_however_many_small_uploads_wait() {
    let env = Env::seeded(1);
    let storage = Storage::new(env.clone(), SharedLink::new(&env, 1_000_000));
    let rig = Rig::start(env.clone(), storage.clone()).await;
    let (storage, bytes) = (storage.with_limiter(), Bytes::from(vec![0; 1_000_000]));
    let upload = async |_| loop {
        _ = storage.put("file", bytes.clone()).await;
    };
    let open = async {
        env.sleep(Duration::from_secs(60)).await;
        env.timeout(Duration::from_secs(3), rig.open(1, 0)).await
    };
    tokio::select! {
        biased;
        opened = open => assert!(opened.is_ok(), "its bundle waits behind the uploads"),
        _ = join_all((0..100).map(upload)) => unreachable!("they never end"),
    }
}

/// Orphans pile up while a bucket refuses deletes, and only a primary deletes them.
#[tokio::test(start_paused = true)]
async fn a_partition_is_claimed_however_long_its_folder_takes_to_list() {
    for (is_patient, is_missing) in [(true, false), (false, false), (true, true)] {
        let env = Env::seeded(1);
        let link = SharedLink::new(&env, 100_000);
        let rig = Rig::start(env.clone(), Storage::new(env.clone(), link.clone())).await;
        rig.open(1, 0).await;
        rig.append(segment(1, 0, 1, &["a"], 1)).await;
        rig.open(2, 1).await;
        let path = link.cloud.list("files").await.unwrap().remove(0).path;
        let (folder, _) = path.rsplit_once('/').unwrap();
        for number in 0..10_000 {
            let orphan = format!("{folder}/1-{number:016x}");
            link.cloud.put(&orphan, Bytes::new(), Condition::None).await.unwrap();
        }
        if is_missing {
            link.cloud.delete(std::slice::from_ref(&path)).await.unwrap();
        }
        let rig = rig.crash().await;

        assert_eq!(rig.describe().await.expect("the claim does not end").durable, 1);
        let proof = Some(wire::open::Proof::LogEpoch(3));
        let open = wire::Open { partition: partition(), proof, log_end: 1, ..Default::default() };
        let open = || rig.description(request::Body::Open(open.clone())).map(|it| it.map(drop));
        if is_patient {
            let refused = open().await.err().map(|refusal| refusal.reason());
            assert_eq!(refused, is_missing.then_some(Reason::Corrupt));
        } else {
            // An owner that waits for no listing gets in once an orphan scan has made one.
            link.refuses_deletes.store(true, Relaxed);
            env.sleep(Duration::from_secs(600)).await;
            assert!(env.timeout(Duration::from_secs(5), open()).await.is_ok_and(|it| it.is_ok()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_drop_that_is_refused_after_it_has_begun_is_in_doubt() {
    let env = Env::seeded(1);
    let link = SharedLink::new(&env, 100_000);
    let rig = Rig::start(env.clone(), Storage::new(env.clone(), link.clone())).await;
    let incarnation = rig.open(1, 0).await.incarnation;
    let drop = wire::DropStore { partition: partition(), incarnation, ..Default::default() };
    link.is_down.store(true, Relaxed);
    for has_begun in [true, false] {
        let refusal = rig.call(request::Body::DropStore(drop.clone())).await.unwrap_err();
        assert_eq!(refusal.in_doubt, has_begun, "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn so_is_that_of_a_corrupt_manifest() {
    let env = Env::seeded(1);
    let link = SharedLink::new(&env, 100_000);
    let rig = Rig::start(env.clone(), Storage::new(env.clone(), link.clone())).await;
    let rig = rig.crash_and_plant(b"corrupt").await;
    link.is_down.store(true, Relaxed);
    let drop = wire::DropStore { partition: partition(), ..Default::default() };
    assert!(rig.call(request::Body::DropStore(drop)).await.unwrap_err().in_doubt);
}

/// Expected to fail: see docs/known-issues.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the refused drop has taken effect")]
async fn a_drop_that_is_refused_changes_nothing() {
    let env = Env::seeded(1);
    let link = SharedLink::new(&env, 100_000);
    let rig = Rig::start(env.clone(), Storage::new(env.clone(), link.clone())).await;
    let incarnation = rig.open(1, 0).await.incarnation;
    let drop = wire::DropStore { partition: partition(), incarnation, ..Default::default() };
    link.is_down.store(true, Relaxed);
    rig.call(request::Body::DropStore(drop)).await.unwrap_err();
    link.is_down.store(false, Relaxed);
    env.sleep(Duration::from_secs(60)).await;
    assert!(rig.describe().await.unwrap().exists, "the refused drop has taken effect");
}

/// They have 60 MB between them, which takes the link a minute.
#[tokio::test(start_paused = true)]
async fn many_small_downloads_take_turns_at_a_slow_link() {
    let env = Env::seeded(1);
    let link = SharedLink::new(&env, 1_000_000);
    let storage = Storage::new(env.clone(), link).with_limiter();
    storage.put("file", vec![0; 500_000].into()).await.unwrap();
    let began = env.now();
    let downloads = (0..120).map(|_| storage.get_range("file", 0..500_000, || async { true }));
    assert!(join_all(downloads).await.iter().all(Result::is_ok));
    assert!(env.now() - began < Duration::from_secs(90), "{:?}", env.now() - began);
}
