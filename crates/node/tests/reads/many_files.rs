//! Nodes whose replicas have as many files as their memory allows.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidemark_env::Env;
use tidemark_node::{Config, Node};
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{PartitionId, Reason, Record, RecordsBuilder, Timestamp};
use tidemark_rpc::Service;
use tidemark_storage::Storage;

use super::allocations::expect_within;
use super::manifests::{checksummed, field, leave_free, manifest};
use crate::bucket::{empty_storage, plant};
use crate::{NoNetwork, Rig, partition, reason, segment};

/// Writes then stop at about 900 files, and loads at about 1,200.
pub(super) const SMALL_LIMIT_BYTES: u64 = 2 << 20;
/// More than any segment of [`changes`] has records.
const SEGMENT_OFFSETS: u64 = 1000;

/// A node that writes tiny files.
pub(super) async fn start((env, storage): (Env, Storage), address: &str, limit_bytes: u64) -> Rig {
    let mut config = Config::new(address.into());
    (config.tree.memory_bytes, config.tree.file_bytes) = (32 << 20, 4 << 10);
    config.tree.file_list_bytes = limit_bytes;
    let ledger = config.tree.ledger.clone();
    let node = Node::start(env.clone(), storage.clone(), None, Arc::new(NoNetwork), config);
    let node = node.await.unwrap();
    Rig { env, storage, session: node.session(), node, ledger }
}

async fn start_and_open(limit_bytes: u64) -> Rig {
    let rig = start(empty_storage(), "node", limit_bytes).await;
    wait(&rig, 10).await;
    rig.open(1, 0).await;
    rig
}

pub(super) async fn wait(rig: &Rig, seconds: u64) {
    rig.env.sleep(Duration::from_secs(seconds)).await;
}

/// Each key fills a file.
async fn flush_files(rig: &Rig, offsets: Range<u64>) -> Option<Reason> {
    let noise: String = (0..520).map(|_| format!("{:016x}", rig.env.random())).collect();
    let keys: Vec<_> = offsets.clone().map(|offset| format!("{offset:04}{noise}")).collect();
    let keys: Vec<_> = keys.iter().map(String::as_str).collect();
    let append = segment(1, offsets.start, offsets.end, &keys, 1);
    let refused = rig.append(wire::Append { flush: true, flush_next: true, ..append }).await;
    wait(rig, 1).await;
    refused
}

/// Writes until that has been refused for ten seconds, and returns the offset that it has come to.
async fn fill(rig: &Rig, step: u64) -> u64 {
    let (mut offset, mut refusals) = (0, 0);
    while refusals < 10 {
        assert!(offset < 10_000, "writes are never refused");
        match flush_files(rig, offset..offset + step).await {
            None => (offset, refusals) = (offset + step, 0),
            Some(Reason::Busy) => refusals += 1,
            other => panic!("{other:?}"),
        }
    }
    offset
}

/// The segment with this index, to be flushed at once. A row with no value is a delete.
fn changes(index: u64, rows: &[(Vec<u8>, Option<Vec<u8>>)], time_ms: u64) -> wire::Append {
    let mut records = RecordsBuilder::default();
    for (key, value) in rows {
        records
            .push(Record { key, value: value.as_deref(), timestamp: Timestamp(time_ms) })
            .unwrap();
    }
    let records = records.finish();
    let (checksum, records) = (records.checksum(), records.bytes().clone());
    wire::Append {
        records,
        checksum,
        flush: true,
        flush_next: true,
        ..segment(1, index * SEGMENT_OFFSETS, (index + 1) * SEGMENT_OFFSETS, &[], 0)
    }
}

fn key(number: u64) -> Vec<u8> {
    let mut key = number.to_be_bytes().to_vec();
    key.resize(64, 0);
    key
}

/// The segment with this index, with a row for each of 20 files.
fn rows_at(index: u64) -> wire::Append {
    let row = |number| {
        let env = Env::seeded(number);
        (key(number), Some((0..525).flat_map(|_| env.random().to_le_bytes()).collect()))
    };
    changes(index, &Vec::from_iter((20 * index..20 * index + 20).map(row)), 1)
}

/// Whether it is taken within ten seconds.
async fn is_taken(rig: &Rig, append: wire::Append) -> bool {
    for _ in 0..10 {
        let refused = rig.append(append.clone()).await;
        wait(rig, 1).await;
        match refused {
            None => return true,
            Some(reason) => assert_eq!(reason, Reason::Busy),
        }
    }
    false
}

/// As [`fill`], with keys that can be named again. Returns the index of the next segment.
async fn fill_with_rows(rig: &Rig) -> u64 {
    let mut index = 0;
    while is_taken(rig, rows_at(index)).await {
        index += 1;
        assert!(index < 100, "writes are never refused");
    }
    index
}

async fn open_with(rig: &Rig, open: wire::Open) -> wire::Description {
    let proof = open.proof.or(Some(wire::open::Proof::LogEpoch(1)));
    let partition = open.partition.clone().or(partition());
    rig.description(request::Body::Open(wire::Open { partition, proof, ..open })).await.unwrap()
}

/// Of any reader that poses as the owner.
async fn read(rig: &Rig, job: &str, task: u32, at_least: u64) -> Option<Reason> {
    let (store, incarnation) = ("store".into(), 1);
    let stores = vec![wire::StoreRead { store, incarnation, at_least, ..Default::default() }];
    let read = wire::Read { job: job.into(), task, stores, ..Default::default() };
    reason(rig.call(request::Body::Read(read)).await)
}

#[tokio::test(start_paused = true)]
async fn a_flush_of_a_partition_with_a_large_manifest_needs_room() {
    let rig = start_and_open(u64::MAX).await;
    for start in (0..6000).step_by(200) {
        assert_eq!(flush_files(&rig, start..start + 200).await, None);
    }
    wait(&rig, 600).await;
    leave_free(&rig, 1 << 20);
    expect_within(1, flush_files(&rig, 6000..6001)).await;
    rig.ledger.give_back(32 << 20);
    assert_eq!(flush_files(&rig, 6000..6001).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_a_node_has_served_is_loaded_again_in_the_same_room() {
    const LIMIT_BYTES: u64 = 14 << 20;
    let rig = start_and_open(LIMIT_BYTES).await;
    let offset = fill(&rig, 200).await;
    assert!(offset >= 6000, "{offset}");
    assert_eq!(reason(rig.read_at(offset).await), None);
    let served_bytes = rig.metric("file_list_bytes").await;
    drop((rig.node, rig.session));
    let rig = start((rig.env, rig.storage), "node", LIMIT_BYTES).await;
    leave_free(&rig, served_bytes + (1 << 20));
    wait(&rig, 10).await;
    assert_eq!(reason(rig.read_at(offset).await), None, "it is not loaded again");
    assert_eq!(rig.metric("file_list_bytes").await, served_bytes);
}

#[tokio::test(start_paused = true)]
async fn writes_of_more_files_wait_and_are_reported_while_a_small_job_goes_on() {
    let rig = start_and_open(SMALL_LIMIT_BYTES).await;
    fill(&rig, 100).await;
    assert_eq!(rig.metric("tasks_without_memory").await, 1);

    let partition = Some(PartitionId::new("small", "store", 0).unwrap().to_wire());
    let proof = Some(wire::open::Proof::LogEpoch(1));
    let open = wire::Open { partition: partition.clone(), proof, ..Default::default() };
    rig.description(request::Body::Open(open)).await.unwrap();
    for start in 0..5 {
        let (partition, segment) = (partition.clone(), segment(1, start, start + 1, &["a"], 1));
        assert_eq!(rig.append(wire::Append { partition, flush: true, ..segment }).await, None);
        wait(&rig, 1).await;
    }

    rig.drop_store(1).await;
    wait(&rig, 10).await;
    assert_eq!(rig.metric("tasks_without_memory").await, 0);
    assert!(rig.metric("file_list_bytes").await < 10_000);
}

#[tokio::test(start_paused = true)]
async fn a_full_partition_shrinks_once_a_tenth_of_its_rows_are_deleted() {
    let rig = start_and_open(SMALL_LIMIT_BYTES).await;
    let index = fill_with_rows(&rig).await;
    let full_bytes = rig.metric("file_list_bytes").await;
    // The oldest, which no usual compaction meets soon.
    let deletes = Vec::from_iter((0..2 * index).map(|number| (key(number), None)));
    assert!(is_taken(&rig, changes(index, &[], 1)).await, "an empty segment is refused");
    assert!(is_taken(&rig, changes(index + 1, &deletes, 1)).await, "deletes are refused");
    wait(&rig, 60).await;
    let left_bytes = rig.metric("file_list_bytes").await;
    assert!(left_bytes <= full_bytes / 100 * 91, "{left_bytes} of {full_bytes} are left");
    assert!(is_taken(&rig, rows_at(index + 2)).await);
}

#[tokio::test(start_paused = true)]
async fn a_full_partition_shrinks_as_its_rows_expire() {
    let rig = start(empty_storage(), "node", SMALL_LIMIT_BYTES).await;
    wait(&rig, 10).await;
    let settings = Some(wire::Settings { retention_ms: 10_000, ..Default::default() });
    open_with(&rig, wire::Open { settings, ..Default::default() }).await;
    let index = fill_with_rows(&rig).await;
    let row_at = |time_ms| changes(index, &[(key(0), Some(vec![1]))], time_ms);
    assert!(!is_taken(&rig, row_at(5_000)).await);
    assert!(is_taken(&rig, row_at(20_000)).await, "stream time cannot move on");
    wait(&rig, 10).await;
    assert!(rig.metric("file_list_bytes").await < 10_000);
}

/// Both scans are read all the time, so neither is ever idle.
#[tokio::test(start_paused = true)]
async fn a_scan_that_keeps_expired_files_gives_way_to_a_writer_and_another_stays() {
    let rig = start(empty_storage(), "node", u64::MAX).await;
    wait(&rig, 10).await;
    let settings = Some(wire::Settings { retention_ms: 10_000, ..Default::default() });
    open_with(&rig, wire::Open { settings, ..Default::default() }).await;
    let files_at = |index: u64| {
        let row = |number| {
            (key(number), Some((0..525).flat_map(|_| rig.env.random().to_le_bytes()).collect()))
        };
        changes(
            index,
            &Vec::from_iter((900 * index..900 * index + 900).map(row)),
            100_000 * (index + 1),
        )
    };
    let mut views = Vec::new();
    for index in 0..2 {
        assert!(is_taken(&rig, files_at(index)).await);
        wait(&rig, 10).await;
        let pin = wire::StoreRead { pin: true, ..Default::default() };
        views.push(rig.read("", pin).await.unwrap().view);
    }
    let reasons = async || {
        let read = |&view| rig.read("", wire::StoreRead { view, ..Default::default() });
        Vec::from_iter(join_all(views.iter().map(read)).await.into_iter().map(reason))
    };
    wait(&rig, 21).await;
    assert_eq!(reasons().await, [None, None]);
    leave_free(&rig, 0);
    assert_eq!(rig.append(files_at(2)).await, Some(Reason::Busy));
    wait(&rig, 1).await;
    assert_eq!(reasons().await, [Some(Reason::ViewLost), None]);
}

#[tokio::test(start_paused = true)]
async fn a_replay_of_a_full_partition_ends_although_the_node_restarts() {
    let mut rig = start_and_open(SMALL_LIMIT_BYTES).await;
    let count = fill_with_rows(&rig).await;
    let log_end = count * SEGMENT_OFFSETS;
    let full_bytes = rig.metric("file_list_bytes").await;
    let (partition, log_start) = (partition(), Some(0));
    let drop = wire::DropStore { partition, incarnation: 1, log_start, ..Default::default() };
    rig.call(request::Body::DropStore(drop)).await.unwrap();
    let epoch = rig.open(2, log_end).await.epoch;
    for index in 0..count {
        if index == count - 2 {
            std::mem::drop((rig.node, rig.session));
            rig = start((rig.env, rig.storage), "node", SMALL_LIMIT_BYTES).await;
            wait(&rig, 10).await;
        }
        let append = wire::Append { epoch, ..rows_at(index) };
        assert!(is_taken(&rig, append).await, "the replay stops at {index} of {count}");
        // No other job may take the room that its predecessor needs if it is put back.
        assert!(rig.metric("file_list_bytes").await >= full_bytes);
    }
    assert!(!rig.describe().await.unwrap().has_predecessor);
    assert_eq!(reason(rig.read_at(log_end).await), None);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_has_all_the_files_it_may_leaves_room_for_one_of_many_partitions() {
    let rig = start_and_open(SMALL_LIMIT_BYTES).await;
    fill_with_rows(&rig).await;
    for task in 0..80 {
        let partition = Some(PartitionId::new("other", "store", task).unwrap().to_wire());
        open_with(&rig, wire::Open { partition: partition.clone(), ..Default::default() }).await;
        let append = wire::Append { partition, ..changes(0, &[(key(0), Some(vec![1]))], 1) };
        assert!(is_taken(&rig, append).await, "task {task} is locked out");
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_is_too_large_to_load_is_dropped() {
    let rig = start_and_open(SMALL_LIMIT_BYTES).await;
    fill_with_rows(&rig).await;
    drop((rig.node, rig.session));
    let restart = async |(env, storage)| {
        let rig = start((env, storage), "node", SMALL_LIMIT_BYTES / 4).await;
        wait(&rig, 10).await;
        assert_eq!(reason(rig.read_at(1).await), Some(Reason::Busy));
        rig
    };
    let named = async |rig: &Rig| {
        let describe = wire::Describe { partition: partition(), refresh: true, from_memory: false };
        let found = rig.description(request::Body::Describe(describe)).await.unwrap();
        assert!(found.is_unloaded);
        let (incarnation, generation) = (found.incarnation, Some(found.generation));
        wire::DropStore { partition: partition(), incarnation, generation, ..Default::default() }
    };
    let send = async |rig: &Rig, drop| reason(rig.call(request::Body::DropStore(drop)).await);
    let rig = restart((rig.env, rig.storage)).await;
    let first = named(&rig).await;
    for other in [
        wire::DropStore { incarnation: 2, ..first.clone() },
        wire::DropStore { log_start: Some(0), ..first.clone() },
        wire::DropStore { unless_owned: true, ..first.clone() },
    ] {
        assert_eq!(send(&rig, other).await, Some(Reason::Busy));
    }
    assert_eq!(send(&rig, first).await, None);
    assert!(!rig.describe().await.unwrap().exists);
    assert_eq!(rig.append(rows_at(0)).await, Some(Reason::Fenced));
    assert_eq!(rig.open(2, 0).await.applied, 0);
    wait(&rig, 3600).await;
    assert_eq!(rig.storage.list("files").await.unwrap().len(), 0);
    let bundles = rig.storage.list("bundles").await.unwrap();
    assert!(bundles.iter().map(|it| it.size_bytes).sum::<u64>() < 100_000, "{bundles:?}");
}

#[tokio::test(start_paused = true)]
async fn readers_load_no_more_files_than_the_limit() {
    let ((env, storage), cases) =
        (empty_storage(), [(0, 1, None), (1, 1000, None), (2, 1000, Some(Reason::Busy))]);
    let named = cases.map(|(task, files, _)| (format!("large/store/{task}"), files));
    plant(&env, &storage, named.map(|(name, files)| (name.clone(), manifest(&name, files, 8))))
        .await;
    let rig = start((env, storage), "node", SMALL_LIMIT_BYTES).await;
    wait(&rig, 10).await;
    for (task, _, refusal) in cases {
        assert_eq!(read(&rig, "large", task, 0).await, refusal);
    }
}

#[tokio::test(start_paused = true)]
async fn nor_by_a_refresh() {
    let (rig, other, task) = beside_a_larger_primary().await;
    let partition = Some(PartitionId::new("large", "store", task).unwrap().to_wire());
    open_with(&other, wire::Open { partition: partition.clone(), ..Default::default() }).await;
    for index in 0..70 {
        assert!(
            is_taken(&other, wire::Append { partition: partition.clone(), ..rows_at(index) }).await
        );
        if index == 0 {
            assert_eq!(read(&rig, "large", task, SEGMENT_OFFSETS).await, None);
        }
    }
    assert_eq!(read(&rig, "large", task, 70 * SEGMENT_OFFSETS).await, Some(Reason::Busy));
}

/// A node, another without a limit, and a task of the job `large` of which the latter is the primary.
async fn beside_a_larger_primary() -> (Rig, Rig, u32) {
    let rig = start_and_open(SMALL_LIMIT_BYTES).await;
    let other = start((rig.env.clone(), rig.storage.clone()), "other", u64::MAX).await;
    wait(&rig, 30).await;
    let mut task = 0;
    while is_primary(&rig, task).await {
        task += 1;
    }
    (rig, other, task)
}

#[tokio::test(start_paused = true)]
async fn a_standby_gives_the_room_of_its_files_to_a_primary() {
    let (rig, _other, task) = beside_a_larger_primary().await;
    let follow = async |files| {
        let update = field(1, manifest(&format!("large/store/{task}"), files, 8));
        let partition = Some(PartitionId::new("large", "store", task).unwrap().to_wire());
        let manifest_update = checksummed(update, b"news").into();
        let follow = wire::Follow { partition, manifest_update, ..Default::default() };
        reason(rig.call(request::Body::Follow(follow)).await)
    };
    assert_eq!(follow(1400).await, Some(Reason::Busy));
    assert_eq!(follow(1000).await, None);
    assert!(fill(&rig, 100).await >= 800);
    assert!(follow(1000).await.is_some());
}

async fn is_primary(rig: &Rig, task: u32) -> bool {
    let reply = rig.call(request::Body::Locate(wire::Locate { job: "large".into(), task })).await;
    matches!(reply, Ok(reply::Body::Route(route)) if route.primary == "node")
}

/// Writes to a partition of 900 files, after connections have taken all `free_bytes` that the node had.
async fn write_during_flood(free_bytes: u64) {
    let rig = start_and_open(u64::MAX).await;
    assert_eq!(flush_files(&rig, 0..900).await, None);
    wait(&rig, 10).await;
    leave_free(&rig, free_bytes);
    assert!(is_taken(&rig, segment(1, 900, 901, &["a"], 1)).await);
    rig.ledger.recharge(0, free_bytes);
    let is_taken = is_taken(&rig, segment(1, 901, 902, &["a"], 1)).await;
    assert!(is_taken, "the flood keeps the segment out");
}

#[tokio::test(start_paused = true)]
async fn a_large_partition_is_written_while_other_callers_buffers_have_the_free_memory() {
    write_during_flood(32 << 20).await;
}

async fn open_without_log(rig: &Rig) {
    let open = wire::Open {
        settings: Some(wire::Settings { without_log: true, ..Default::default() }),
        proof: Some(wire::open::Proof::AfterEpoch(0)),
        start: Some(wire::open::Start::Empty(wire::Done {})),
        ..Default::default()
    };
    wait(rig, 10).await;
    open_with(rig, open).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_without_a_log_whose_snapshots_fill_the_node_can_write_up_to_the_next() {
    let rig = start(empty_storage(), "node", SMALL_LIMIT_BYTES).await;
    open_without_log(&rig).await;
    let mut count = 0;
    while rig.metric("file_list_bytes").await < SMALL_LIMIT_BYTES / 100 * 38 {
        assert!(is_taken(&rig, rows_at(count)).await);
        count += 1;
    }
    assert!(is_taken(&rig, wire::Append { snapshot: 1, ..changes(count, &[], 1) }).await);
    // Before its next checkpoint, the job replaces all its rows with others.
    let deletes = Vec::from_iter((0..20 * count).map(|number| (key(number), None)));
    assert!(is_taken(&rig, changes(count + 1, &deletes, 1)).await);
    wait(&rig, 60).await;
    for index in count + 2..2 * count + 2 {
        assert!(is_taken(&rig, rows_at(index)).await);
    }
    let second = changes(2 * count + 2, &[], 1);
    assert!(is_taken(&rig, wire::Append { snapshot: 2, previous_snapshot: 1, ..second }).await);
    // It retains two checkpoints, so it releases the first only after a third.
    assert!(is_taken(&rig, rows_at(2 * count + 3)).await, "its next snapshot cannot be taken");
}

#[tokio::test(start_paused = true)]
async fn scans_that_go_round_many_snapshots_share_the_tables_of_their_files() {
    const SNAPSHOTS: u64 = 6;
    let rig = start(empty_storage(), "node", u64::MAX).await;
    open_without_log(&rig).await;
    for index in 0..SNAPSHOTS {
        let append =
            wire::Append { snapshot: index + 1, previous_snapshot: index, ..rows_at(index) };
        assert!(is_taken(&rig, append).await);
    }
    let scan = async |count| {
        for snapshot in (1..=SNAPSHOTS).cycle().take(count) {
            let ranges = vec![wire::Range { limit: 1, ..Default::default() }];
            let store = "store".into();
            let stores =
                vec![wire::StoreRead { store, snapshot, pin: true, ranges, ..Default::default() }];
            let read = wire::Read { job: "job".into(), stores, ..Default::default() };
            rig.call(request::Body::Read(read)).await.unwrap();
        }
    };
    scan(6).await;
    expect_within(1, scan(240)).await;
}
