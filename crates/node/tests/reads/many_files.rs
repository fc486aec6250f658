//! Nodes whose replicas have as many files as their memory allows.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidemark_env::Env;
use tidemark_node::{Config, Node};
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{PartitionId, Reason};
use tidemark_rpc::Service;
use tidemark_storage::{Cloud, Storage};

use super::allocations::expect_within;
use super::manifests::{checksummed, field, leave_free, manifest};
use crate::{NoNetwork, Rig, reason, segment};

/// Writes then stop at about 900 files, and loads at about 1,200.
const SMALL_LIMIT_BYTES: u64 = 2 << 20;

fn empty_storage() -> (Env, Storage) {
    let env = Env::seeded(1);
    (env.clone(), Storage::new(env.clone(), Arc::new(Cloud::in_memory(env))))
}

/// A node that writes tiny files.
async fn start((env, storage): (Env, Storage), address: &str, limit_bytes: u64) -> Rig {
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

async fn wait(rig: &Rig, seconds: u64) {
    rig.env.sleep(Duration::from_secs(seconds)).await;
}

async fn metric(rig: &Rig, name: &str) -> u64 {
    let reply = rig.call(request::Body::Status(wire::Status {})).await;
    let Ok(reply::Body::Status(status)) = reply else { panic!("{reply:?}") };
    status.metrics[name]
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
    let served_bytes = metric(&rig, "file_list_bytes").await;
    drop((rig.node, rig.session));
    let rig = start((rig.env, rig.storage), "node", LIMIT_BYTES).await;
    leave_free(&rig, served_bytes + (1 << 20));
    wait(&rig, 10).await;
    assert_eq!(reason(rig.read_at(offset).await), None, "it is not loaded again");
    assert_eq!(metric(&rig, "file_list_bytes").await, served_bytes);
}

#[tokio::test(start_paused = true)]
async fn writes_of_more_files_wait_and_are_reported_while_a_small_job_goes_on() {
    let rig = start_and_open(SMALL_LIMIT_BYTES).await;
    fill(&rig, 100).await;
    assert_eq!(metric(&rig, "tasks_without_memory").await, 1);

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
    assert_eq!(metric(&rig, "tasks_without_memory").await, 0);
    assert!(metric(&rig, "file_list_bytes").await < 10_000);
}

#[tokio::test(start_paused = true)]
async fn readers_load_no_more_files_than_the_limit_whether_at_first_or_by_a_refresh() {
    let rig = start_and_open(SMALL_LIMIT_BYTES).await;
    let put = async |task: u32, files| {
        let name = format!("large/store/{task}");
        let bytes = manifest(&name, files, 8).into();
        rig.storage.put(&format!("manifests/{name}"), bytes).await.unwrap();
    };
    for (task, files, refusal) in [(0, 1, None), (1, 1000, None), (2, 1000, Some(Reason::Busy))] {
        put(task, files).await;
        assert_eq!(read(&rig, "large", task, 0).await, refusal);
    }
    put(0, 1000).await;
    assert_eq!(read(&rig, "large", 0, 1).await, Some(Reason::Busy));
}

#[tokio::test(start_paused = true)]
async fn a_standby_gives_the_room_of_its_files_to_a_primary() {
    let rig = start_and_open(SMALL_LIMIT_BYTES).await;
    let _other = start((rig.env.clone(), rig.storage.clone()), "other", u64::MAX).await;
    wait(&rig, 30).await;
    let mut task = 0;
    while is_primary(&rig, task).await {
        task += 1;
    }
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
