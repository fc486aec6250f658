//! What it costs a node to read manifests that are large or many.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidemark_env::Env;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{MAX_KEY_BYTES, PartitionId, Reason};
use tidemark_storage::{
    Bucket, Cloud, Condition, Error, Listed, Object, Storage, Tag, TooLarge, Visitor,
};

use super::allocations::expect_within;
use crate::{Rig, partition, reason};

pub(super) fn field(tag: u32, bytes: Vec<u8>) -> Vec<u8> {
    let mut field = Vec::new();
    prost::encoding::bytes::encode(tag, &bytes, &mut field);
    field
}

pub(super) fn checksummed(bytes: Vec<u8>, seed: &[u8; 4]) -> Vec<u8> {
    let checksum = crc_fast::crc32_iscsi(&bytes) ^ u32::from_le_bytes(*seed);
    [bytes, checksum.to_le_bytes().into()].concat()
}

/// Of incarnation 1, with one run.
pub(super) fn manifest(partition: &str, files: u64, key_bytes: usize) -> Vec<u8> {
    let bounds = [7, 8].map(|tag| field(tag, vec![0; key_bytes])).concat();
    let file = |nonce: u64| field(1, [&[0x11], &nonce.to_le_bytes()[..], &bounds].concat());
    let (format, run) = (vec![8, 1], field(7, (0..files).flat_map(file).collect()));
    let (name, meta) = (field(2, partition.into()), field(6, vec![8, 1]));
    checksummed([format, name, meta, run].concat(), b"mani")
}

pub(super) fn follow(files: u64, key_bytes: usize) -> request::Body {
    let update = checksummed(field(1, manifest("job/store/0", files, key_bytes)), b"news");
    let manifest_update = update.into();
    request::Body::Follow(wire::Follow {
        partition: partition(),
        manifest_update,
        ..Default::default()
    })
}

/// Each partition of the job `large` has 2,000 files, and the job `many` has `stores` dropped ones.
struct Crowded {
    env: Env,
    cloud: Cloud,
    stores: u32,
    has_listed_last_files: AtomicBool,
}

impl Crowded {
    async fn start(stores: u32) -> (Rig, Arc<Self>) {
        let env = Env::seeded(1);
        let (cloud, has_listed_last_files) = (Cloud::in_memory(env.clone()), false.into());
        let bucket = Arc::new(Self { env: env.clone(), cloud, stores, has_listed_last_files });
        (Rig::start(env.clone(), Storage::new(env, bucket.clone())).await, bucket)
    }

    /// The last come first.
    fn manifests(&self, prefix: &str) -> impl Iterator<Item = String> {
        let stores =
            if ["manifests", "manifests/many"].contains(&prefix) { self.stores } else { 0 };
        (0..stores).rev().map(|store| format!("manifests/many/{store:0249}/0"))
    }
}

#[async_trait::async_trait]
impl Bucket for Crowded {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        let Some(name) = path.strip_prefix("manifests/").filter(|it| it.starts_with("large/"))
        else {
            return self.cloud.get(path, unless).await;
        };
        let bytes = manifest(name, 2000, 64).into();
        self.env.sleep(Duration::from_millis(200)).await;
        Ok(Object { bytes, tag: Tag::default() })
    }

    async fn get_within(
        &self,
        path: &str,
        max_bytes: u64,
    ) -> Result<Result<Object, TooLarge>, Error> {
        match path.starts_with("manifests/large/") {
            true => self.get(path, None).await.map(Ok),
            false => self.cloud.get_within(path, max_bytes).await,
        }
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.cloud.get_range(path, range).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.cloud.put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        if prefix.contains(&format!("many/{:0249}/", self.stores.saturating_sub(1))) {
            self.has_listed_last_files.store(true, Relaxed);
        }
        let listed = self.manifests(prefix).map(|path| Listed { path, size_bytes: 0, etag: None });
        Ok(self.cloud.list(prefix).await?.into_iter().chain(listed).collect())
    }

    async fn walk(&self, prefix: &str, visit: Visitor) -> Result<(), Error> {
        self.manifests(prefix).for_each(|path| visit(&path));
        self.cloud.walk(prefix, visit).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.cloud.delete(paths).await
    }
}

fn peek(job: &str) -> request::Body {
    let partition = Some(PartitionId::new(job, "store", 0).unwrap().to_wire());
    request::Body::Peek(wire::Peek { partition, snapshots: false })
}

pub(super) fn leave_free(rig: &Rig, bytes: u64) {
    rig.ledger.take(rig.ledger.free_bytes() as u64 - bytes);
}

#[tokio::test(start_paused = true)]
async fn many_peeks_read_a_few_manifests_at_a_time_and_let_another_job_pass() {
    let (rig, _) = Crowded::start(0).await;
    let other = async {
        rig.env.sleep(Duration::from_secs(1)).await;
        let reply = rig.env.timeout(Duration::from_secs(1), rig.call(peek("job"))).await;
        assert_eq!(reason(reply.unwrap()), None);
    };
    let peeks =
        (0..80).map(|_| async { assert!(rig.description(peek("large")).await.unwrap().exists) });
    expect_within(4, async { futures::join!(join_all(peeks), other) }).await;
}

#[tokio::test(start_paused = true)]
async fn reads_of_many_large_partitions_load_only_those_that_there_is_memory_for() {
    let (rig, _) = Crowded::start(0).await;
    let read = async |task| {
        let stores =
            vec![wire::StoreRead { store: "store".into(), incarnation: 1, ..Default::default() }];
        let read = wire::Read { job: "large".into(), task, stores, ..Default::default() };
        reason(rig.call(request::Body::Read(read)).await)
    };
    assert_eq!(read(0).await, None);
    leave_free(&rig, 1 << 20);
    let reads =
        (1..100).map(|task| async move { assert_eq!(read(task).await, Some(Reason::Busy)) });
    expect_within(3, join_all(reads)).await;
}

/// Gives that many partitions of the job `keys` that many files, whose keys are of the largest size.
async fn with_long_keys(partitions: u32, files: u64) -> Rig {
    let (rig, bucket) = Crowded::start(0).await;
    for name in (0..partitions).map(|task| format!("keys/store/{task}")) {
        let bytes = manifest(&name, files, MAX_KEY_BYTES).into();
        bucket.put(&format!("manifests/{name}"), bytes, Condition::None).await.unwrap();
    }
    rig
}

#[tokio::test(start_paused = true)]
async fn a_partition_of_few_files_with_long_keys_needs_room_to_be_loaded() {
    let rig = with_long_keys(2, 60).await;
    let read = async |task| {
        let stores =
            vec![wire::StoreRead { store: "store".into(), incarnation: 1, ..Default::default() }];
        let read = wire::Read { job: "keys".into(), task, stores, ..Default::default() };
        reason(rig.call(request::Body::Read(read)).await)
    };
    assert_eq!(read(0).await, None);
    leave_free(&rig, 1 << 20);
    assert_eq!(read(1).await, Some(Reason::Busy));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_is_larger_than_expected_is_fetched_only_if_there_is_room() {
    let rig = with_long_keys(1, 120).await;
    assert!(rig.description(peek("keys")).await.unwrap().exists);
    leave_free(&rig, 1 << 20);
    let call = async { assert_eq!(reason(rig.call(peek("keys")).await), Some(Reason::Busy)) };
    expect_within(1, call).await;
}

/// Each entry takes ten times as much once it is decoded.
#[tokio::test(start_paused = true)]
async fn a_manifest_that_has_been_fetched_is_decoded_only_if_there_is_room() {
    let (rig, bucket) = Crowded::start(0).await;
    let bytes = manifest("dense/store/0", 30_000, 0).into();
    bucket.put("manifests/dense/store/0", bytes, Condition::None).await.unwrap();
    assert!(rig.description(peek("dense")).await.unwrap().exists);
    leave_free(&rig, 1 << 20);
    expect_within(1, rig.call(peek("dense"))).await;
}

#[tokio::test(start_paused = true)]
async fn a_manifest_update_of_few_files_or_of_huge_keys_needs_room_too() {
    let rig = Rig::new().await;
    leave_free(&rig, 100_000);
    for follow in [follow(200, 8), follow(1, 60_000), follow(1, 4 << 20)] {
        let call = async { assert_eq!(reason(rig.call(follow).await), Some(Reason::Busy)) };
        expect_within(1, call).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_of_too_many_stores_is_refused_without_being_kept() {
    let (rig, _) = Crowded::start(50_000).await;
    rig.open(1, 0).await;
    let list =
        async |job: &str| rig.call(request::Body::List(wire::List { job: job.into() })).await;
    expect_within(2, async { assert_eq!(reason(list("").await), Some(Reason::Invalid)) }).await;
    let stores =
        vec![wire::ListedStore { job: "job".into(), store: "store".into(), tasks: vec![0] }];
    assert_eq!(list("job").await, Ok(reply::Body::Listing(wire::Listing { stores })));
}

#[tokio::test(start_paused = true)]
async fn the_scan_for_orphans_goes_through_very_many_stores_a_part_at_a_time() {
    let (rig, bucket) = Crowded::start(10_000).await;
    expect_within(2, rig.env.sleep(Duration::from_secs(20))).await;
    assert!(bucket.has_listed_last_files.load(Relaxed));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_of_a_later_format_is_replaced_neither_by_a_drop_nor_by_its_spare() {
    let (rig, path) = (Rig::new().await, "manifests/job/store/0");
    rig.open(1, 0).await;
    let later = Bytes::from(checksummed(vec![8, 99], b"mani"));
    rig.storage.put(path, later.clone()).await.unwrap();
    let rig = rig.crash().await;
    let drop = wire::DropStore { partition: partition(), ..Default::default() };
    assert_eq!(reason(rig.call(request::Body::DropStore(drop)).await), Some(Reason::OldFormat));
    assert_eq!(rig.storage.get(path).await.unwrap().bytes, later);
}
