//! One node, spoken to in the wire's own words, in virtual time.

mod bucket;
mod reads;
mod shortage;
mod writes;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use tidemark_env::Env;
use tidemark_limits::MemoryLedger;
use tidemark_node::{Config, Node};
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{PartitionId, Reason, Record, RecordsBuilder, Refusal, Timestamp};
use tidemark_rpc::{Broken, Network, Service, Session};
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, Storage, Tag};
use tidemark_tree::{FileCache, MemoryCache};

struct NoNetwork;

impl Network for NoNetwork {
    fn connect(
        &self,
        _: &str,
        _: BoxStream<'static, wire::Requests>,
    ) -> BoxStream<'static, Result<wire::Replies, Broken>> {
        futures::stream::empty().boxed()
    }
}

/// Takes a second to write a bundle.
struct SlowManifests(Env, Cloud);

#[async_trait::async_trait]
impl Bucket for SlowManifests {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.1.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.1.get_range(path, range).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.0.sleep(Duration::from_secs(path.starts_with("bundles").into())).await;
        self.1.put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.1.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.1.delete(paths).await
    }
}

struct Rig {
    env: Env,
    storage: Storage,
    session: Arc<dyn Session>,
    node: Node,
    ledger: MemoryLedger,
}

fn partition() -> Option<wire::Partition> {
    Some(PartitionId::new("job", "store", 0).unwrap().to_wire())
}

/// Each key is its own value, padded to `value_bytes`.
fn segment(epoch: u64, start: u64, end: u64, keys: &[&str], value_bytes: usize) -> wire::Append {
    let mut records = RecordsBuilder::default();
    for key in keys {
        let value = key.bytes().cycle().take(value_bytes).collect::<Vec<_>>();
        records
            .push(Record { key: key.as_bytes(), value: Some(&value), timestamp: Timestamp(1) })
            .unwrap();
    }
    let records = records.finish();
    let (checksum, records) = (records.checksum(), records.bytes().clone());
    wire::Append {
        partition: partition(),
        epoch,
        start,
        end,
        records,
        checksum,
        ..Default::default()
    }
}

fn keys(answer: &wire::Answer) -> Vec<&str> {
    answer.pages[0].rows.iter().map(|row| str::from_utf8(&row.key).unwrap()).collect()
}

fn reason<T>(result: Result<T, Refusal>) -> Option<Reason> {
    result.err().map(|refusal| refusal.reason())
}

fn small_config(flush_bytes: u64) -> Config {
    let mut config = Config::new("node".into());
    (config.tree.memory_bytes, config.flush_bytes) = (32 << 20, flush_bytes);
    config
}

impl Rig {
    async fn new() -> Self {
        let env = Env::seeded(1);
        Self::start(env.clone(), Storage::new(env.clone(), Arc::new(Cloud::in_memory(env)))).await
    }

    async fn start(env: Env, storage: Storage) -> Self {
        Self::start_with_disk(env, storage, None).await
    }

    async fn start_with_disk(env: Env, storage: Storage, disk: Option<Arc<dyn FileCache>>) -> Self {
        let mut config = small_config(4 << 20);
        // So that a test can list, delay and damage each file.
        config.tree.piece_bytes = 0;
        Self::start_as(config, env, storage, disk).await
    }

    async fn start_as(
        config: Config,
        env: Env,
        storage: Storage,
        disk: Option<Arc<dyn FileCache>>,
    ) -> Self {
        let ledger = config.tree.ledger.clone();
        let node = Node::start(env.clone(), storage.clone(), disk, Arc::new(NoNetwork), config)
            .await
            .unwrap();
        let rig = Self { env, storage, session: node.session(), node, ledger };
        while reason(rig.describe().await) == Some(Reason::NotPrimary) {
            rig.env.sleep(Duration::from_millis(100)).await;
        }
        rig
    }

    async fn crash(self) -> Self {
        drop(self.node);
        Self::start(self.env, self.storage).await
    }

    async fn call(&self, body: request::Body) -> Result<reply::Body, Refusal> {
        self.session.clone().answer(body).await
    }

    async fn metric(&self, name: &str) -> u64 {
        let reply = self.call(request::Body::Status(wire::Status {})).await;
        let Ok(reply::Body::Status(status)) = reply else { panic!("{reply:?}") };
        status.metrics[name]
    }

    async fn description(&self, body: request::Body) -> Result<wire::Description, Refusal> {
        let reply::Body::Description(description) = self.call(body).await? else {
            panic!("not a description")
        };
        Ok(*description)
    }

    async fn describe(&self) -> Result<wire::Description, Refusal> {
        self.description(request::Body::Describe(wire::Describe {
            partition: partition(),
            refresh: false,
            from_memory: true,
        }))
        .await
    }

    async fn open(&self, log_epoch: u64, log_end: u64) -> wire::Description {
        let proof = Some(wire::open::Proof::LogEpoch(log_epoch));
        let open = wire::Open { partition: partition(), proof, log_end, ..Default::default() };
        self.description(request::Body::Open(open)).await.unwrap()
    }

    async fn append(&self, append: wire::Append) -> Option<Reason> {
        reason(self.call(request::Body::Append(append)).await)
    }

    async fn drop_store(&self, incarnation: u64) {
        self.call(request::Body::DropStore(wire::DropStore {
            partition: partition(),
            incarnation,
            ..Default::default()
        }))
        .await
        .unwrap();
    }

    /// The first page from `start` on.
    async fn read(&self, start: &str, how: wire::StoreRead) -> Result<wire::Answer, Refusal> {
        let ranges = vec![wire::Range { start: start.to_owned().into(), ..Default::default() }];
        let stores = vec![wire::StoreRead { store: "store".into(), ranges, ..how }];
        let read =
            wire::Read { job: "job".into(), task: 0, stores, wait_ms: 1000, ..Default::default() };
        let reply::Body::Answers(mut answers) = self.call(request::Body::Read(read)).await? else {
            panic!("no answers")
        };
        Ok(answers.stores.remove(0))
    }

    async fn read_at(&self, at_least: u64) -> Result<wire::Answer, Refusal> {
        self.read("", wire::StoreRead { at_least, ..Default::default() }).await
    }
}

#[tokio::test(start_paused = true)]
async fn bad_segments_are_refused_and_change_nothing() {
    let rig = Rig::new().await;
    assert_eq!(rig.append(segment(1, 0, 1, &["x"], 1)).await, Some(Reason::UnknownStore));
    rig.open(1, 0).await;
    assert_eq!(rig.append(segment(1, 0, 2, &["a"], 1)).await, None);
    let epoch = rig.open(2, 2).await.epoch;
    let good = segment(epoch, 2, 4, &["x"], 1);
    for (bad, why) in [
        (wire::Append { epoch: epoch - 1, ..good.clone() }, Reason::Fenced),
        (wire::Append { start: 3, ..good.clone() }, Reason::WrongOffset),
        (wire::Append { end: 1, ..good.clone() }, Reason::Invalid),
        (wire::Append { end: 2, ..good.clone() }, Reason::Invalid),
        (segment(epoch, 2, 3, &["w", "x", "y", "z"], 1), Reason::Invalid),
        (wire::Append { checksum: 0, ..good.clone() }, Reason::Invalid),
        (wire::Append { records: Bytes::from_static(&[9]), ..good.clone() }, Reason::Invalid),
        (wire::Append { partition: None, ..good.clone() }, Reason::Invalid),
    ] {
        assert_eq!(rig.append(bad).await, Some(why));
    }
    let answer = rig.read_at(0).await.unwrap();
    assert_eq!((answer.offset, keys(&answer)), (2, vec!["a"]));
}

#[tokio::test(start_paused = true)]
async fn a_crash_keeps_what_an_open_flushed_and_the_epoch() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    rig.append(segment(1, 0, 2, &["a"], 1)).await;
    let opened = rig.open(2, 2).await;
    rig.append(segment(opened.epoch, 2, 4, &["b"], 1)).await;
    let rig = rig.crash().await;
    let found = rig.describe().await.unwrap();
    assert_eq!((found.epoch, found.applied), (opened.epoch, 2));
    assert!(found.generation > opened.generation);
    assert_eq!(reason(rig.read_at(4).await), Some(Reason::Behind));
}

#[tokio::test(start_paused = true)]
async fn only_flush_next_is_obeyed_before_the_owner_has_heard_of_the_last_flush() {
    for flush_next in [false, true] {
        let rig = Rig::new().await;
        rig.open(1, 0).await;
        rig.append(wire::Append { flush: true, ..segment(1, 0, 2, &["a"], 1) }).await;
        rig.env.sleep(Duration::from_millis(100)).await;
        rig.append(wire::Append { flush: true, flush_next, ..segment(1, 2, 4, &["b"], 1) }).await;
        rig.env.sleep(Duration::from_millis(100)).await;
        assert_eq!(rig.describe().await.unwrap().durable, if flush_next { 4 } else { 2 });
    }
}

#[tokio::test(start_paused = true)]
async fn an_external_reader_waits_for_its_offset_and_for_a_replay_from_empty() {
    let rig = Rig::new().await;
    rig.open(1, 4).await;
    rig.append(segment(1, 0, 2, &["a"], 1)).await;
    assert_eq!(reason(rig.read_at(0).await), Some(Reason::Behind));
    let (answer, _) = tokio::join!(biased; rig.read_at(5), rig.append(segment(1, 2, 6, &["b"], 1)));
    assert_eq!(keys(&answer.unwrap()), ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_replay_goes_on_while_its_flushes_wait_and_they_are_merged_in_order() {
    const END: u64 = 300;
    let env = Env::seeded(1);
    let bucket = SlowManifests(env.clone(), Cloud::in_memory(env.clone()));
    let storage = Storage::new(env.clone(), Arc::new(bucket));
    let rig = Rig::start_as(small_config(1 << 20), env, storage, None).await;
    // Each key is written five times, and its value's length tells which.
    let record = |offset: u64| (format!("{:02}", offset % 60), (200 << 10) + offset as usize);
    let replay = async |rig: &Rig, epoch, offsets: Range<u64>| {
        for offset in offsets {
            let (key, len) = record(offset);
            // That is 20 MB for each manifest, and the node has room for 8.
            assert_eq!(rig.append(segment(epoch, offset, offset + 1, &[&key], len)).await, None);
            rig.env.sleep(Duration::from_millis(10)).await;
        }
    };
    rig.open(1, END).await;
    replay(&rig, 1, 0..250).await;
    drop(rig.node);
    let rig = Rig::start_as(small_config(1 << 20), rig.env, rig.storage, None).await;
    let durable = rig.open(2, END).await.durable;
    assert!((60..250).contains(&durable), "{durable}");
    replay(&rig, 2, durable..END).await;
    assert_eq!(rig.open(3, END).await.durable, END);
    for (key, len) in (END - 60..END).map(record) {
        let answer = rig.read(&key, wire::StoreRead::default()).await.unwrap();
        assert_eq!((keys(&answer)[0], answer.pages[0].rows[0].value.len()), (&key[..], len));
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_larger_than_memory_shows_only_once_its_last_part_has_come() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    let part = |index: u32| wire::Append {
        part: Some(wire::Part { upload: 7, index, last: index == 49 }),
        ..segment(1, 0, 99, &[&format!("{index:02}")], 1 << 20)
    };
    for index in 0..50 {
        assert_eq!(rig.append(part(index + 1)).await, Some(Reason::WrongOffset));
        assert_eq!(keys(&rig.read_at(0).await.unwrap()), [""; 0]);
        assert_eq!(rig.append(part(index)).await, None);
    }
    assert_eq!(keys(&rig.read_at(99).await.unwrap()), ["00"]);
    assert_eq!(keys(&rig.read("49", wire::StoreRead::default()).await.unwrap()), ["49"]);
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_fills_the_memory_is_refused_while_its_neighbour_is_not() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    let neighbour = Some(PartitionId::new("job", "other", 0).unwrap().to_wire());
    let proof = Some(wire::open::Proof::LogEpoch(1));
    let open = wire::Open { partition: neighbour.clone(), proof, ..Default::default() };
    rig.description(request::Body::Open(open)).await.unwrap();
    // It never yields, so no flush brings relief.
    let fill = async {
        let mut offset = 0;
        while rig.append(segment(1, offset, offset + 1, &["a"], 500_000)).await.is_none() {
            offset += 1;
            assert!(offset < 64, "the node took more than its memory");
        }
        let small = wire::Append { partition: neighbour, ..segment(1, 0, 1, &["b"], 1000) };
        assert_eq!(rig.append(small).await, None);
        assert_eq!(rig.append(segment(1, offset, offset + 1, &["a"], 1)).await, Some(Reason::Busy));
    };
    tokio::task::unconstrained(fill).await;
}

#[tokio::test(start_paused = true)]
async fn the_segment_of_a_blocked_owner_waits_for_room_where_another_is_refused() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    // It does not yield until that segment waits, so no flush brings relief before.
    let fill = async {
        let mut offset = 0;
        while rig.append(segment(1, offset, offset + 1, &["a"], 500_000)).await.is_none() {
            offset += 1;
        }
        let append = |blocked| wire::Append {
            backlog: Some(wire::Backlog { committed: offset + 9, blocked }),
            ..segment(1, offset, offset + 1, &["a"], 1000)
        };
        assert_eq!(rig.append(append(false)).await, Some(Reason::Busy));
        assert_eq!(rig.append(append(true)).await, None);
    };
    tokio::task::unconstrained(fill).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_without_memory_serves_its_partitions_and_takes_no_new_one_until_it_has_some() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    let partition = Some(PartitionId::new("job", "other", 0).unwrap().to_wire());
    let proof = Some(wire::open::Proof::LogEpoch(1));
    let open = request::Body::Open(wire::Open { partition, proof, ..Default::default() });
    let taken_bytes = rig.ledger.free_bytes() as u64 + 1;
    rig.ledger.take(taken_bytes);
    rig.node.fit_memory();
    assert_eq!(reason(rig.description(open.clone()).await), Some(Reason::Busy));
    assert_eq!(rig.append(segment(1, 0, 1, &["a"], 1000)).await, None);
    rig.ledger.give_back(taken_bytes);
    rig.node.fit_memory();
    assert_eq!(reason(rig.description(open).await), None);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_short_of_memory_does_not_keep_a_segment_while_it_claims_the_partition() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    let partition = Some(PartitionId::new("job", "other", 0).unwrap().to_wire());
    let proof = Some(wire::open::Proof::LogEpoch(1));
    let open = wire::Open { partition: partition.clone(), proof, ..Default::default() };
    rig.description(request::Body::Open(open)).await.unwrap();
    let rig = rig.crash().await;
    // This gives it a replica, and claims nothing.
    let list = wire::ListFilters { partition: partition.clone(), ..Default::default() };
    let _ = rig.call(request::Body::ListFilters(list)).await;
    let taken_bytes = rig.ledger.free_bytes() as u64 + 1;
    rig.ledger.take(taken_bytes);
    let append = wire::Append { partition, ..segment(1, 0, 1, &["a"], 1000) };
    let give_back = async { rig.ledger.give_back(taken_bytes) };
    let (refusal, ()) = tokio::join!(biased; rig.append(append.clone()), give_back);
    assert_eq!((refusal, rig.append(append).await), (Some(Reason::Busy), None));
}

#[tokio::test(start_paused = true)]
async fn a_request_to_verify_takes_under_2_kb_while_it_waits() {
    let verify = request::Body::Verify(wire::Verify::default());
    let size_bytes = size_of_val(&*Rig::new().await.session.answer(verify));
    assert!(size_bytes <= 2 << 10, "{size_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_pinned_view_stays_at_its_offset_until_it_is_left_idle() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    rig.append(segment(1, 0, 3, &["a", "b"], 1 << 20)).await;
    let first = rig.read("", wire::StoreRead { pin: true, ..Default::default() }).await.unwrap();
    rig.append(segment(1, 3, 5, &["aa"], 1)).await;
    let rest = || rig.read("a\0", wire::StoreRead { view: first.view, ..Default::default() });
    let second = rest().await.unwrap();
    assert_eq!((keys(&first), keys(&second), second.offset), (vec!["a"], vec!["b"], 3));
    rig.env.sleep(Duration::from_secs(61)).await;
    assert_eq!(reason(rest().await), Some(Reason::ViewLost));
}

#[tokio::test(start_paused = true)]
async fn a_drop_fences_the_owner_and_its_late_copy_spares_the_next_store() {
    let rig = Rig::new().await;
    let old = rig.open(1, 0).await;
    rig.append(segment(old.epoch, 0, 2, &["a"], 1)).await;
    rig.drop_store(old.incarnation).await;
    assert_eq!(reason(rig.read_at(0).await), Some(Reason::UnknownStore));
    let new = rig.open(2, 0).await;
    rig.drop_store(old.incarnation).await;
    assert_eq!(rig.append(segment(old.epoch, 0, 2, &["x"], 1)).await, Some(Reason::Fenced));
    assert_eq!(rig.append(segment(new.epoch, 0, 2, &["b"], 1)).await, None);
    assert_eq!(keys(&rig.read_at(2).await.unwrap()), ["b"]);
    let as_old_owner = wire::StoreRead { incarnation: old.incarnation, ..Default::default() };
    assert_eq!(reason(rig.read("", as_old_owner).await), Some(Reason::Fenced));
}

#[tokio::test(start_paused = true)]
async fn a_dropped_partition_is_evicted_once_the_last_upload_of_an_earlier_primary_is_deleted() {
    let rig = Rig::new().await;
    let old = rig.open(1, 0).await;
    rig.append(segment(old.epoch, 0, 2, &["a"], 1)).await;
    let old = rig.open(2, 2).await;
    let file = rig.storage.list("files").await.unwrap().remove(0).path;
    let rig = rig.crash().await;
    rig.drop_store(old.incarnation).await;
    rig.env.sleep(Duration::from_secs(40)).await;
    assert!(rig.storage.list("files").await.unwrap().is_empty());
    rig.storage.put(&file, "a late upload".into()).await.unwrap();
    rig.env.sleep(Duration::from_secs(60)).await;
    assert!(rig.storage.list("files").await.unwrap().is_empty());
    let status = rig.call(request::Body::Status(Default::default())).await;
    assert!(matches!(status, Ok(reply::Body::Status(it)) if it.metrics["loaded_partitions"] == 0));
    assert_eq!(rig.append(segment(old.epoch, 2, 4, &["x"], 1)).await, Some(Reason::Fenced));
    assert!(rig.open(3, 0).await.epoch > old.epoch);
}

#[tokio::test(start_paused = true)]
async fn an_owner_drops_its_store_only_until_the_next_one_opens() {
    let rig = Rig::new().await;
    let drop_as = async |owner: &wire::Description| {
        let owner_epoch = Some(owner.epoch);
        let drop = wire::DropStore { partition: partition(), owner_epoch, ..Default::default() };
        reason(rig.call(request::Body::DropStore(drop)).await)
    };
    let (zombie, owner) = (rig.open(1, 0).await, rig.open(2, 0).await);
    rig.append(segment(owner.epoch, 0, 2, &["a"], 1)).await;
    assert_eq!(drop_as(&zombie).await, Some(Reason::Fenced));
    assert_eq!(keys(&rig.read_at(2).await.unwrap()), ["a"]);
    // The second is the same request again, after a lost reply.
    assert_eq!((drop_as(&owner).await, drop_as(&owner).await), (None, None));
    assert_eq!(reason(rig.read_at(0).await), Some(Reason::UnknownStore));
    rig.open(3, 0).await;
    assert_eq!(drop_as(&owner).await, Some(Reason::Fenced));
}

#[tokio::test(start_paused = true)]
async fn a_store_with_records_keeps_its_random_id_until_it_is_dropped() {
    let rig = Rig::new().await;
    let first = rig.open(1, 0).await;
    rig.append(segment(first.epoch, 0, 2, &["a"], 1)).await;
    rig.open(2, 2).await;
    let rig = rig.crash().await;
    assert!(first.store_id != 0 && rig.open(3, 2).await.store_id == first.store_id);
    rig.drop_store(first.incarnation).await;
    assert_ne!(rig.open(4, 0).await.store_id, first.store_id);
}

/// Its bucket may be a copy, whose original is empty for longer and saves checkpoints that say so.
#[tokio::test(start_paused = true)]
async fn an_empty_store_gets_another_id_on_another_node() {
    let rig = Rig::new().await;
    let first = rig.open(1, 0).await;
    assert_eq!(rig.open(2, 0).await.store_id, first.store_id);
    assert_ne!(rig.crash().await.open(3, 0).await.store_id, first.store_id);
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_manifest_is_named_and_a_drop_replaces_it_without_reusing_an_epoch() {
    let rig = Rig::new().await;
    let old = rig.open(1, 0).await;
    let rig = rig.crash_and_plant(b"rubbish").await;
    let refusal = rig.read_at(0).await.unwrap_err();
    assert!(
        refusal.reason() == Reason::Corrupt && refusal.message.contains("manifests/job/store/0")
    );
    rig.drop_store(0).await;
    assert!(rig.open(2, 0).await.epoch > old.epoch);
}

#[tokio::test(start_paused = true)]
async fn a_primary_whose_disk_loses_a_spill_falls_back_to_durable_and_takes_the_segment_again() {
    let (env, disk) = (Env::seeded(1), Arc::new(MemoryCache::new(1 << 30)));
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    let rig = Rig::start_with_disk(env, storage, Some(disk.clone())).await;
    let epoch = rig.open(1, 0).await.epoch;
    let send_part = async |index: u32, last| {
        let part = Some(wire::Part { upload: 7, index, last });
        let key = format!("{index:02}");
        rig.append(wire::Append { part, ..segment(epoch, 0, 20, &[&key], 500 << 10) }).await
    };
    for loses in [true, false] {
        for index in 0..19 {
            assert_eq!(send_part(index, false).await, None);
        }
        if loses {
            assert!(!std::mem::take(&mut *disk.files()).is_empty(), "nothing was spilled");
        }
        assert_eq!(send_part(19, true).await, None);
        rig.env.sleep(Duration::from_secs(20)).await;
        if loses {
            let next = segment(epoch, 20, 21, &["x"], 1);
            assert_eq!(rig.append(next).await, Some(Reason::WrongOffset));
        }
        let found = rig.describe().await.unwrap();
        assert_eq!((found.applied, found.durable), if loses { (0, 0) } else { (20, 20) });
    }
    assert_eq!(keys(&rig.read_at(20).await.unwrap())[0], "00");
}
