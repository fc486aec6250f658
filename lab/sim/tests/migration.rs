//! Nodes migrate the buckets that earlier releases have left, in virtual time.

#[allow(dead_code, reason = "other tests use the rest")]
mod fixture;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use prost::encoding::{DecodeContext, decode_key, decode_varint, skip_field};
use tidemark_bundle::BundleId;
use tidemark_client::{Client, Config, Error, Range, Row, Store, StoreSpec};
use tidemark_env::Env;
use tidemark_node::Node;
use tidemark_protocol::{LogEpoch, Offset, PartitionId, Timestamp};
use tidemark_storage::{
    Bucket, Cloud, Condition, Error as StorageError, Listed, Object, ProbeError, Storage, Swap, Tag,
};
use xxhash_rust::xxh3::xxh3_64;

use self::fixture::{PerfectNetwork, open, open_at};

const RELEASES: [&str; 3] = ["format-1", "format-2-released", "format-3"];
const ROWS: usize = 400;
const MANIFEST: &str = "manifests/job/rows/0";
const SPARE: &str = "spares/job/rows/0";
const FENCE: &str = "fences/job/rows/0";

/// Its node dies once it has no writes left. The last one lands, and gets no answer.
struct Mortal(Arc<Cloud>, Arc<AtomicI64>);

#[async_trait::async_trait]
impl Bucket for Mortal {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, StorageError> {
        self.0.get(path, unless).await
    }

    async fn get_range(&self, path: &str, at: std::ops::Range<u64>) -> Result<Bytes, StorageError> {
        self.0.get_range(path, at).await
    }

    async fn put(&self, path: &str, bytes: Bytes, it: Condition<'_>) -> Result<Tag, StorageError> {
        let left = self.1.fetch_sub(1, Relaxed);
        let outcome = if left > 0 { Some(self.0.put(path, bytes, it).await) } else { None };
        match outcome.filter(|_| left > 1) {
            Some(outcome) => outcome,
            None => std::future::pending().await,
        }
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, StorageError> {
        self.0.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), StorageError> {
        self.0.delete(paths).await
    }
}

struct World {
    env: Env,
    bucket: Arc<Cloud>,
    storage: Storage,
    network: Arc<PerfectNetwork>,
    client: Client,
    /// As the release has left them.
    old: BTreeMap<String, Bytes>,
}

impl World {
    async fn left_by(release: &str) -> Self {
        let env = Env::seeded(1);
        let bucket = Arc::new(Cloud::in_memory(env.clone()));
        let storage = Storage::new(env.clone(), bucket.clone());
        let fixtures =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/cli/tests/fixtures");
        let mut old = BTreeMap::new();
        for file in fixtures.join(release).join("bucket").read_dir().unwrap().map(Result::unwrap) {
            let path = file.file_name().into_string().unwrap().replace('+', "/");
            old.insert(path, Bytes::from(std::fs::read(file.path()).unwrap()));
        }
        old.entry("cluster/placement".into()).and_modify(|it| *it = with_eight_slots(it));
        for (path, bytes) in &old {
            storage.put(path, bytes.clone()).await.unwrap();
        }
        let mut network = PerfectNetwork::new(&env, 8);
        Arc::get_mut(&mut network).unwrap().config.cluster.may_upgrade = true;
        let client = Client::on(env.clone(), network.clone(), Config::new(["node"]));
        Self { env, bucket, storage, network, client, old }
    }

    /// In place of the last one.
    async fn start_node(&self) {
        self.network.nodes.lock().clear();
        self.network.start("node", &self.storage).await;
    }

    async fn start_unreached(
        &self,
        storage: Storage,
        may_upgrade: bool,
    ) -> Result<Node, ProbeError> {
        let mut config = self.network.config.clone();
        (config.cluster.address, config.cluster.may_upgrade) = ("node".into(), may_upgrade);
        Node::start(self.env.clone(), storage, None, self.network.clone(), config).await
    }

    async fn rows(&self) -> Result<Vec<Row>, Error> {
        let reader = self.client.reader(id("job/rows/0"), Offset(0), Duration::from_secs(30));
        reader.scan(Range::all()).await?.value.try_collect().await
    }

    async fn get(&self, path: &str) -> Object {
        self.storage.get(path).await.unwrap()
    }

    async fn put(&self, path: &str, bytes: &[u8]) {
        self.storage.put(path, Bytes::copy_from_slice(bytes)).await.unwrap();
    }

    async fn objects(&self) -> Vec<Listed> {
        self.storage.list("").await.unwrap()
    }

    /// Every row, epoch, incarnation, offset and snapshot of the old manifests.
    async fn assert_whole(&self) {
        let row =
            |it| Row { key: format!("key {it:06}").into(), value: format!("value {it}").into() };
        assert_eq!(self.rows().await.unwrap(), Vec::from_iter((0..ROWS).map(row)));
        for (path, manifest) in &self.old {
            let Some(name) = path.strip_prefix("manifests/") else { continue };
            let (found, meta) =
                (self.client.describe(&id(name)).await.unwrap(), nested(manifest, 6));
            let expected = [1, 3, 9].map(|tag| number(&meta, tag));
            assert_eq!([found.incarnation, found.epoch, found.applied], expected, "{name}");
            assert!(found.generation > number(manifest, 3), "{name}");
        }
        if self.old.contains_key("manifests/job/logless/3") {
            let snapshots = self.client.snapshots(&id("job/logless/3")).await.unwrap();
            assert!(snapshots.iter().map(|it| it.id).eq(1..=3));
            assert!(
                self.client.snapshots(&id("named/cards/0")).await.unwrap()[0].is_named("first")
            );
        }
    }
}

fn id(name: &str) -> PartitionId {
    name.parse().unwrap()
}

/// The fields of a protocol buffer that a checksum of four bytes follows: each one's tag, all its bytes, and its value's.
fn fields(checksummed: &[u8]) -> Vec<(u32, &[u8], &[u8])> {
    let (mut rest, mut all) = (&checksummed[..checksummed.len() - 4], Vec::new());
    while !rest.is_empty() {
        let whole = rest;
        let (tag, kind) = decode_key(&mut rest).unwrap();
        let value = rest;
        skip_field(kind, tag, &mut rest, DecodeContext::default()).unwrap();
        all.push((tag, &whole[..whole.len() - rest.len()], &value[..value.len() - rest.len()]));
    }
    all
}

fn number(checksummed: &[u8], tag: u32) -> u64 {
    let field = fields(checksummed).into_iter().rfind(|it| it.0 == tag);
    field.map_or(0, |(_, _, mut value)| decode_varint(&mut value).unwrap())
}

/// With room for a checksum.
fn nested(checksummed: &[u8], tag: u32) -> Vec<u8> {
    let (_, _, mut value) = fields(checksummed).into_iter().find(|it| it.0 == tag).unwrap();
    decode_varint(&mut value).unwrap();
    [value, &[0; 4]].concat()
}

/// The planner's rounds for 5,040 slots would take most of these tests' time.
fn with_eight_slots(placement: &[u8]) -> Bytes {
    let kept = fields(&placement[1..placement.len() - 4]).into_iter();
    let kept = Vec::from_iter(kept.filter(|it| ![5, 10].contains(&it.0)).map(|it| it.1)).concat();
    let body = [&placement[..1], &kept, &[5 << 3 | 2, 0].repeat(8)].concat();
    [&body[..], &xxh3_64(&body).to_le_bytes()].concat().into()
}

/// An earlier version of `manifest`, with no rows, and with `more` fields.
fn emptied(manifest: &[u8], more: &[u8]) -> Vec<u8> {
    let kept = fields(manifest).into_iter().filter(|it| ![4, 7, 9, 12, 14].contains(&it.0));
    let (version_1, offset_0) = ([4 << 3, 1], [6 << 3 | 2, 2, 9 << 3, 0]);
    let body =
        [&Vec::from_iter(kept.map(|it| it.1)).concat(), &version_1[..], &offset_0, more].concat();
    let checksum = crc_fast::crc32_iscsi(&body) ^ u32::from_le_bytes(*b"mani");
    [&body[..], &checksum.to_le_bytes()].concat()
}

#[tokio::test(start_paused = true)]
async fn a_kill_after_any_write_of_the_migration_loses_nothing() {
    for release in RELEASES {
        for writes in 1.. {
            assert!(writes < 200, "no bundle has the slots");
            let (world, left) = (World::left_by(release).await, Arc::new(AtomicI64::new(writes)));
            let bucket = Arc::new(Mortal(world.bucket.clone(), left.clone()));
            let run = async {
                let storage = Storage::new(world.env.clone(), bucket);
                let _node = world.start_unreached(storage, true).await.unwrap();
                std::future::pending::<()>().await
            };
            let dies = async {
                while left.load(Relaxed) > 0 {
                    world.env.sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::select! { biased; () = dies => {}, () = run => {} }
            let has_slots =
                |it: &Listed| BundleId::of_path(&it.path).is_some_and(|(id, _)| id.number > 0);
            let has_ended = world.objects().await.iter().filter(|it| has_slots(it)).count() >= 2;
            world.start_node().await;
            world.assert_whole().await;
            if has_ended {
                assert!(writes > 15, "{writes}");
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn without_the_operators_word_a_node_says_what_to_do_and_changes_nothing() {
    for (format, release) in (1..).zip(RELEASES) {
        for has_placement in [true, false] {
            let world = World::left_by(release).await;
            if !has_placement {
                world.storage.delete(&["cluster/placement".into()]).await.unwrap();
            }
            let before = world.objects().await;
            let refusal = world.start_unreached(world.storage.clone(), false).await.err().unwrap();
            assert_eq!(refusal, ProbeError::OldFormat(format));
            assert!(refusal.to_string().contains("--upgrade-to-format 4"));
            assert_eq!(world.objects().await, before);
            world.start_node().await;
            world.assert_whole().await;
            world.start_unreached(world.storage.clone(), false).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_upgrade_waits_while_an_old_node_renews_its_lease() {
    let world = World::left_by("format-3").await;
    let (path, lease) = world.old.iter().find(|it| it.0.starts_with("cluster/leases/")).unwrap();
    let renew = async |nonce: u64, tag| {
        let body = [&lease[..lease.len() - 8], &[1 << 3 | 1], &nonce.to_le_bytes()].concat();
        let renewed = [&body[..], &xxh3_64(&body).to_le_bytes()].concat();
        world.storage.swap(path, Some(&tag), renewed.into()).await.unwrap()
    };
    let old_node = async {
        let mut tag = world.get(path).await.tag;
        for nonce in 0..200 {
            let Swap::Won(next) = renew(nonce, tag).await else { panic!("it was revoked") };
            tag = next;
            world.env.sleep(Duration::from_millis(250)).await;
            assert_eq!(world.get("cluster/placement").await.bytes, world.old["cluster/placement"]);
        }
        tag
    };
    let (tag, ()) = tokio::join!(biased; old_node, world.start_node());
    world.assert_whole().await;
    assert!(matches!(renew(200, tag).await, Swap::Lost(_)));
}

#[tokio::test(start_paused = true)]
async fn an_old_node_that_wakes_can_neither_commit_nor_claim() {
    for release in RELEASES {
        let world = World::left_by(release).await;
        let last = world.get(MANIFEST).await;
        world.start_node().await;
        world.assert_whole().await;
        let late = world.storage.swap(MANIFEST, Some(&last.tag), "a late commit".into()).await;
        assert!(matches!(late, Ok(Swap::Lost(Some(found))) if number(&found.bytes, 1) == 4));
    }
}

/// It deletes no file until it has replaced a spare that is no later than its manifest.
#[tokio::test(start_paused = true)]
async fn an_old_node_finds_a_later_spare_and_fence_if_its_manifest_is_copied_back() {
    let world = World::left_by("format-3").await;
    world.start_node().await;
    let (own, spare) = (number(&world.old[MANIFEST], 3), world.get(SPARE).await.bytes);
    assert!(number(&spare, 1) <= 3 && number(&spare, 3) > own);
    assert!(number(&world.get(FENCE).await.bytes, 1) > own);
}

#[tokio::test(start_paused = true)]
async fn later_commits_win_over_an_old_manifest_that_is_copied_back() {
    let world = World::left_by("format-3").await;
    world.start_node().await;
    world.client.drop_store(&id("job/rows/0")).await.unwrap();
    let spec = StoreSpec::new("rows");
    let mut task = open_at(&world.client, "job", 0, &spec, Offset(0), LogEpoch(9)).await;
    task.put(Store(0), b"key", b"new", Timestamp(1)).unwrap();
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    drop(task);
    for (path, bytes) in &world.old {
        world.network.nodes.lock().clear();
        world.put(path, bytes).await;
    }
    world.start_node().await;
    assert_eq!(world.rows().await.unwrap(), [Row { key: "key".into(), value: "new".into() }]);
}

#[tokio::test(start_paused = true)]
async fn a_new_partition_shares_no_epoch_or_generation_with_one_that_an_old_node_makes() {
    let world = World::left_by("format-3").await;
    world.start_node().await;
    let _task = open(&world.client, "new", 0, LogEpoch(1)).await;
    let found = world.client.describe(&id("new/store/0")).await.unwrap();
    assert!(found.epoch > 1000 && found.generation > 1000, "{found:?}");
}

#[tokio::test(start_paused = true)]
async fn the_spare_stands_in_for_a_manifest_that_is_corrupt_missing_or_an_earlier_copy() {
    for damage in 0..3 {
        let world = World::left_by("format-3").await;
        match damage {
            0 => world.put(MANIFEST, b"corrupt").await,
            1 => world.storage.delete(&[MANIFEST.into()]).await.unwrap(),
            _ => world.put(MANIFEST, &emptied(&world.old[MANIFEST], &[])).await,
        }
        world.start_node().await;
        world.assert_whole().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_manifest_stays_an_error_until_its_partition_is_dropped() {
    for is_missing in [false, true] {
        let world = World::left_by("format-2-released").await;
        world.put(MANIFEST, b"corrupt").await;
        if is_missing {
            world.storage.delete(&[MANIFEST.into()]).await.unwrap();
        }
        for _ in 0..2 {
            world.start_node().await;
            let error = world.rows().await.unwrap_err();
            assert!(matches!(&error, Error::Corrupt(why) if why.contains(MANIFEST)), "{error}");
        }
        assert!(world.client.describe(&id("job/kept/2")).await.unwrap().can_be_put_back);
        world.client.drop_store(&id("job/rows/0")).await.unwrap();
        let dropped = world.client.describe(&id("job/rows/0")).await.unwrap();
        assert!(!dropped.exists && dropped.epoch > number(&world.old[FENCE], 2));
    }
}

#[tokio::test(start_paused = true)]
async fn the_rows_of_a_manifest_that_was_set_aside_stay_until_they_are_replayed() {
    let world = World::left_by("format-3").await;
    let (mut inner, mut set_aside) = (Vec::new(), Vec::new());
    prost::encoding::bytes::encode(1, &world.old[MANIFEST], &mut inner);
    prost::encoding::bytes::encode(15, &inner, &mut set_aside);
    for path in [MANIFEST, SPARE] {
        world.put(path, &emptied(&world.old[MANIFEST], &set_aside)).await;
    }
    world.start_node().await;
    let found = world.client.describe(&id("job/rows/0")).await.unwrap();
    assert!(found.applied == 0 && found.can_be_put_back, "{found:?}");
    world.env.sleep(Duration::from_secs(600)).await;
    for path in world.old.keys().filter(|path| path.contains("/job/rows/0/1-")) {
        world.get(path).await;
    }
}
