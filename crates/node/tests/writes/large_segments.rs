//! Segments that come in parts, on bad disks and slow links, and segments of very many records.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_env::Env;
use tidemark_protocol::wire;
use tidemark_storage::{Cloud, Storage};

use super::shared_link::{SharedLink, random_row};
use tidemark_tree::MemoryCache;

use crate::{Rig, segment};

const PARTS: u32 = 24;
/// How long both clients wait for the answer to a part, before they start over.
const SEND_TIMEOUT: Duration = Duration::from_secs(15);

fn parts(env: &Env) -> Vec<wire::Append> {
    (0..PARTS).map(|key| random_row(env, key, 0..PARTS.into(), 500_000)).collect()
}

/// Whether all were taken. It awaits `pause` after each.
async fn send(rig: &Rig, parts: &[wire::Append], pause: impl AsyncFn()) -> bool {
    let upload = rig.env.random();
    for (index, append) in (0..).zip(parts) {
        let part = Some(wire::Part { upload, index, last: index as usize + 1 == parts.len() });
        let sent = rig.append(wire::Append { part, ..append.clone() });
        if !matches!(rig.env.timeout(SEND_TIMEOUT, sent).await, Ok(None)) {
            return false;
        }
        pause().await;
    }
    true
}

async fn expect_rows(rig: &Rig, parts: &[wire::Append]) {
    for (key, append) in (0..).zip(parts) {
        let start = String::from_utf8(u32::to_be_bytes(key).into()).unwrap();
        let answer = rig.read(&start, wire::StoreRead::default()).await.unwrap();
        assert!(append.records.ends_with(&answer.pages[0].rows[0].value), "row {key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_takes_minutes_becomes_durable_on_a_disk_that_loses_every_spill() {
    let (env, disk) = (Env::seeded(1), Arc::new(MemoryCache::new(1 << 30)));
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    let rig = Rig::start_with_disk(env.clone(), storage, Some(disk.clone())).await;
    rig.open(1, 0).await;
    let pause = async || {
        disk.files().clear();
        env.sleep(Duration::from_secs(10)).await;
    };
    for durable in [0, PARTS.into()] {
        assert!(send(&rig, &parts(&env), pause).await);
        assert_eq!(rig.describe().await.unwrap().durable, durable);
    }
}

async fn on_a_slow_link(env: &Env) -> (Rig, Arc<SharedLink>) {
    let link = SharedLink::new(env, 200_000);
    let rig = Rig::start(env.clone(), Storage::new(env.clone(), link.clone())).await;
    rig.open(1, 0).await;
    (rig, link)
}

async fn send_until_durable((rig, link): &(Rig, Arc<SharedLink>), parts: &[wire::Append]) {
    let insist = async {
        while !send(rig, parts, async || {}).await {
            rig.env.sleep(Duration::from_millis(100)).await;
        }
        while rig.describe().await.unwrap().durable == 0 {
            rig.env.sleep(Duration::from_secs(1)).await;
        }
    };
    assert!(rig.env.timeout(Duration::from_secs(3600), insist).await.is_ok(), "it never ends");
    link.bytes_per_s.store(1 << 30, Relaxed);
    expect_rows(rig, parts).await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_becomes_durable_although_each_spill_outlasts_its_owners_timeout() {
    let env = Env::seeded(1);
    send_until_durable(&on_a_slow_link(&env).await, &parts(&env)).await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_sent_again_in_other_parts_keeps_none_of_the_old_ones() {
    let env = Env::seeded(1);
    let (node, old, mut new) = (on_a_slow_link(&env).await, parts(&env), parts(&env));
    new[0] = old[0].clone();
    assert!(!send(&node.0, &old, async || {}).await);
    send_until_durable(&node, &new).await;
}

/// They count for six times their size, and so fill the memory long before a flush is due by size.
#[tokio::test(start_paused = true)]
async fn tiny_records_that_fill_the_memory_are_flushed_early() {
    const COUNT: u64 = 50_000;
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    let (began, keys) = (rig.env.now(), vec![""; COUNT as usize]);
    for start in (0..40).map(|number| number * COUNT) {
        while rig.append(segment(1, start, start + COUNT, &keys, 0)).await.is_some() {
            rig.env.sleep(Duration::from_millis(100)).await;
        }
    }
    assert!(rig.env.now() - began < Duration::from_secs(20));
}
