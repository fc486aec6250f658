//! Many partitions that write more in one flush age than the node has memory for.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tidemark_env::Env;
use tidemark_node::Config;
use tidemark_protocol::PartitionId;
use tidemark_protocol::wire::{self, request};
use tidemark_storage::Storage;

use super::shared_link::SharedLink;
use crate::{Rig, segment, small_config};

pub async fn open(rig: &Rig, task: u32) -> Option<wire::Partition> {
    let partition = Some(PartitionId::new("job", "store", task).unwrap().to_wire());
    let proof = Some(wire::open::Proof::LogEpoch(1));
    let open = wire::Open { partition: partition.clone(), proof, ..Default::default() };
    rig.description(request::Body::Open(open)).await.unwrap();
    partition
}

/// A flush waits for the bundle that is on its way, and then for two requests. That is a second on average.
#[tokio::test(start_paused = true)]
async fn flushes_start_earlier_when_they_are_slow_so_that_few_segments_are_refused() {
    expect_few_refusals(350).await;
}

/// Expected to fail: see docs/known-issues.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "were refused")]
async fn few_are_refused_even_if_each_request_takes_half_a_second() {
    expect_few_refusals(500).await;
}

async fn expect_few_refusals(latency_ms: u64) {
    const TASKS: u32 = 40;
    const SEGMENTS: u32 = 300;
    let env = &Env::seeded(1);
    let link = SharedLink::new(env, 1 << 30);
    let storage = Storage::new(env.clone(), link.clone());
    let rig = Rig::start_as(small_config(4 << 20), env.clone(), storage, None).await;
    link.latency_ms.store(latency_ms, Relaxed);
    let refusals = async |task| {
        let partition = open(&rig, task).await;
        env.sleep(Duration::from_millis(250) * task).await;
        let (mut offset, mut refused) = (0, 0);
        for _ in 0..SEGMENTS {
            let append = segment(1, offset, offset + 1, &["key"], 14_000);
            match rig.append(wire::Append { partition: partition.clone(), ..append }).await {
                None => offset += 1,
                Some(_) => refused += 1,
            }
            env.sleep(env.jitter(Duration::from_millis(266))).await;
        }
        refused
    };
    let refused: u32 = join_all((0..TASKS).map(refusals)).await.iter().sum();
    assert!(refused < TASKS * SEGMENTS / 20, "{refused} were refused");
}

#[tokio::test(start_paused = true)]
async fn without_a_disk_they_come_no_faster_than_gets_can_merge_them_and_all_is_taken_in() {
    const GETS_PER_S: u32 = 60;
    const COMMITS: u64 = 150;
    const COMMIT_EVERY: Duration = Duration::from_millis(200);
    let env = &Env::seeded(1);
    let link = SharedLink::new(env, 1 << 30);
    let mut config = Config::new("node".into());
    (config.tree.memory_bytes, config.tree.gets_per_s) = (16 << 20, GETS_PER_S);
    // No young run stays in memory until the next flush, so each flush costs a GET.
    config.tree.hot_set_age = COMMIT_EVERY / 2;
    let rig =
        Rig::start_as(config, env.clone(), Storage::new(env.clone(), link.clone()), None).await;
    let partitions = join_all((0..100).map(|task| open(&rig, task))).await;
    link.latency_ms.store(20, Relaxed);
    let began = env.now();
    let send_tail = async |partition: Option<wire::Partition>| {
        let mut applied = 0;
        while applied < COMMITS {
            env.sleep(COMMIT_EVERY + env.jitter(COMMIT_EVERY)).await;
            let end = ((env.now() - began).div_duration_f64(COMMIT_EVERY) as u64).min(COMMITS);
            let append = segment(1, applied, end, &["key"], (end - applied) as usize * 7_000);
            if rig.append(wire::Append { partition: partition.clone(), ..append }).await.is_none() {
                applied = end;
            }
        }
    };
    join_all(partitions.into_iter().map(send_tail)).await;
    let (took, flushes) = (env.now() - began, rig.metric("flushes").await);
    assert!(took < COMMIT_EVERY * COMMITS as u32 * 5 / 4, "{took:?}");
    assert!(flushes < took.as_secs() * u64::from(GETS_PER_S) * 2 / 3, "{flushes} in {took:?}");
}

/// The quiet ones alone would use up the flushes that the GETs allow.
#[tokio::test(start_paused = true)]
async fn without_a_disk_a_busy_partition_keeps_up_beside_many_quiet_ones() {
    const COMMITS: u64 = 600;
    const COMMIT_EVERY: Duration = Duration::from_millis(100);
    let env = &Env::seeded(1);
    let link = SharedLink::new(env, 1 << 30);
    let mut config = Config::new("node".into());
    (config.tree.memory_bytes, config.tree.gets_per_s) = (32 << 20, 60);
    let rig =
        Rig::start_as(config, env.clone(), Storage::new(env.clone(), link.clone()), None).await;
    let partitions = join_all((0..150).map(|task| open(&rig, task))).await;
    link.latency_ms.store(100, Relaxed);
    let began = env.now();
    // As an owner sends: up to a message at a time, and one commit after a refusal. Gives its longest lag in commits.
    let send_tail = async |(task, partition): (usize, Option<wire::Partition>)| {
        let commit_bytes = if task == 0 { 100_000 } else { 2_000 };
        let (mut applied, mut lag, mut was_refused) = (0, 0, false);
        while applied < COMMITS {
            let committed = (env.now() - began).div_duration_f64(COMMIT_EVERY) as u64 + 1;
            let most = if was_refused { 1 } else { (1 << 20) / commit_bytes };
            let (end, committed) = (committed.min(applied + most), committed.min(COMMITS));
            let append = segment(1, applied, end, &["key"], ((end - applied) * commit_bytes) as _);
            let backlog = Some(wire::Backlog { committed, blocked: false });
            let append = wire::Append { partition: partition.clone(), backlog, ..append };
            lag = lag.max(committed - applied);
            was_refused = rig.append(append).await.is_some();
            applied = if was_refused { applied } else { end };
            if was_refused || applied >= committed {
                env.sleep(COMMIT_EVERY + env.jitter(4 * COMMIT_EVERY)).await;
            }
        }
        lag
    };
    let lags = join_all(partitions.into_iter().enumerate().map(send_tail)).await;
    assert!(lags[0] < 50 && lags.iter().all(|&lag| lag < COMMITS / 3), "{lags:?}");
}

#[tokio::test(start_paused = true)]
async fn without_a_disk_a_node_keeps_up_beside_a_small_working_set() {
    keep_up_beside_working_set(100).await;
}

/// Expected to fail: see docs/known-issues.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the stores fell behind")]
async fn so_it_does_beside_a_working_set_that_only_just_fits() {
    keep_up_beside_working_set(1150).await;
}

/// One partition has so many `rows` of 20 KB that are being read, and the others write 8 MB a second in all.
async fn keep_up_beside_working_set(rows: u64) {
    const COMMITS: u64 = 200;
    const COMMIT_EVERY: Duration = Duration::from_millis(100);
    let env = &Env::seeded(1);
    let link = SharedLink::new(env, 1 << 30);
    let storage = Storage::new(env.clone(), link.clone());
    let rig = Rig::start_as(small_config(4 << 20), env.clone(), storage, None).await;
    let partitions = join_all((0..=40).map(|task| open(&rig, task))).await;
    for row in 0..rows {
        let append = segment(1, row, row + 1, &[&row.to_string()], 20_000);
        while rig.append(append.clone()).await.is_some() {
            env.sleep(COMMIT_EVERY).await;
        }
    }
    env.sleep(Duration::from_secs(120)).await;
    for row in (0..rows).flat_map(|row| [row; 2]) {
        let keys = vec![row.to_string().into()];
        let stores = vec![wire::StoreRead { store: "store".into(), keys, ..Default::default() }];
        let read = wire::Read { job: "job".into(), stores, ..Default::default() };
        rig.call(request::Body::Read(read)).await.unwrap();
    }
    assert!(rig.metric("row_cache_bytes").await > rows * 20_000);
    link.latency_ms.store(100, Relaxed);
    let began = env.now();
    let send_tail = async |partition: &Option<wire::Partition>| {
        let mut applied = 0;
        while applied < COMMITS {
            env.sleep(env.jitter(2 * COMMIT_EVERY)).await;
            let committed = (env.now() - began).div_duration_f64(COMMIT_EVERY) as u64;
            let end = committed.min(applied + 10).min(COMMITS);
            let append = segment(1, applied, end, &["key"], (end - applied) as usize * 20_000);
            if rig.append(wire::Append { partition: partition.clone(), ..append }).await.is_none() {
                applied = end;
            }
        }
    };
    join_all(partitions[1..].iter().map(send_tail)).await;
    let lag = env.now() - began - COMMIT_EVERY * COMMITS as u32;
    assert!(lag < 20 * COMMIT_EVERY, "the stores fell behind by {lag:?}");
}
