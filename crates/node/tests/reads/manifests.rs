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
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, Storage, Tag};

use super::allocations::expect_within;
use crate::bucket::{empty_storage, plant};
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

/// Notes whether the files of one partition have been listed.
struct Watched {
    cloud: Cloud,
    partition: String,
    was_listed: AtomicBool,
}

#[async_trait::async_trait]
impl Bucket for Watched {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.cloud.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.cloud.get_range(path, range).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.cloud.put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.was_listed.fetch_or(prefix.ends_with(&self.partition), Relaxed);
        self.cloud.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.cloud.delete(paths).await
    }
}

/// Each of these partitions has that many files. The last is watched.
async fn start_with(names: &[String], files: u64, key_bytes: usize) -> (Rig, Arc<Watched>) {
    let (env, partition) = (Env::seeded(1), names[names.len() - 1].clone());
    let cloud = Cloud::in_memory(env.clone());
    let bucket = Arc::new(Watched { cloud, partition, was_listed: false.into() });
    let storage = Storage::new(env.clone(), bucket.clone());
    plant(&env, &storage, names.iter().map(|it| (it.clone(), manifest(it, files, key_bytes))))
        .await;
    (Rig::start(env, storage).await, bucket)
}

async fn with_job(job: &str, tasks: u32, files: u64, key_bytes: usize) -> Rig {
    let names = Vec::from_iter((0..tasks).map(|task| format!("{job}/store/{task}")));
    start_with(&names, files, key_bytes).await.0
}

async fn with_stores(count: u32) -> (Rig, Arc<Watched>) {
    start_with(&Vec::from_iter((0..count).map(|it| format!("many/{it:0249}/0"))), 1, 0).await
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
    let rig = with_job("large", 1, 2000, 64).await;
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
    let rig = with_job("large", 100, 2000, 64).await;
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

#[tokio::test(start_paused = true)]
async fn a_partition_of_few_files_with_long_keys_needs_room_to_be_loaded() {
    let rig = with_job("keys", 2, 60, MAX_KEY_BYTES).await;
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
async fn the_manifests_in_another_members_bundle_are_fetched_only_if_there_is_room() {
    let (env, storage) = empty_storage();
    let large = manifest("keys/store/0", 120, MAX_KEY_BYTES);
    plant(&env, &storage, [("keys/store/0".into(), large)]).await;
    let config = tidemark_node::Config::new("node".into());
    let ledger = config.tree.ledger.clone();
    let taken_bytes = ledger.free_bytes() as u64 - (1 << 20);
    ledger.take(taken_bytes);
    let mut start = Box::pin(Rig::start_as(config, env.clone(), storage, None));
    assert!(env.timeout(Duration::ZERO, &mut start).await.is_err());
    let wait = async { assert!(env.timeout(Duration::from_secs(60), &mut start).await.is_err()) };
    expect_within(1, wait).await;
    ledger.give_back(taken_bytes);
    assert!(start.await.description(peek("keys")).await.unwrap().exists);
}

/// Each entry takes ten times as much once it is decoded.
#[tokio::test(start_paused = true)]
async fn a_manifest_that_has_been_fetched_is_decoded_only_if_there_is_room() {
    let rig = with_job("dense", 1, 30_000, 0).await;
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
    let (rig, _) = with_stores(50_000).await;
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
    let (rig, bucket) = with_stores(10_000).await;
    expect_within(2, rig.env.sleep(Duration::from_secs(20))).await;
    assert!(bucket.was_listed.load(Relaxed));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_of_a_later_format_is_not_replaced_by_a_drop() {
    let later = checksummed(vec![8, 99], b"mani");
    let rig = Rig::new().await.crash_and_plant(&later).await;
    let drop = wire::DropStore { partition: partition(), ..Default::default() };
    assert_eq!(reason(rig.call(request::Body::DropStore(drop)).await), Some(Reason::OldFormat));
    assert_eq!(rig.manifest().await, later);
}
