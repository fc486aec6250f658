//! A primary whose standby has a full disk cache, or a slow link to storage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_node::{Config, Node};
use tidemark_protocol::wire::{self, reply, request};
use tidemark_rpc::{Broken, Network, Service, Session, exchange};
use tidemark_storage::Storage;

use super::shared_link::{SharedLink, random_row};
use tidemark_tree::MemoryCache;

use crate::Rig;

struct Nodes(Env, Mutex<BTreeMap<String, Arc<dyn Session>>>);

impl Network for Nodes {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, wire::Requests>,
    ) -> BoxStream<'static, Result<wire::Replies, Broken>> {
        exchange(self.0.clone(), self.1.lock()[address].clone(), requests).map(Ok).boxed()
    }
}

/// As [`Nodes`], but from a handover's first request on, the target always lacks a byte less than before.
struct EndlessDownload(Arc<Nodes>);

impl Network for EndlessDownload {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, wire::Requests>,
    ) -> BoxStream<'static, Result<wire::Replies, Broken>> {
        let lacking_bytes = Arc::new(AtomicU64::new(0));
        let begun = lacking_bytes.clone();
        let requests = requests.inspect(move |batch| {
            let is_last =
                |it: &wire::Request| matches!(&it.body, Some(request::Body::Follow(it)) if it.last);
            if batch.requests.iter().any(is_last) {
                _ = begun.compare_exchange(0, 1 << 30, Relaxed, Relaxed);
            }
        });
        let slow_down = move |mut batch: wire::Replies| {
            for reply in batch.replies.iter_mut().filter(|_| lacking_bytes.load(Relaxed) > 0) {
                if let Some(reply::Body::Followed(it)) = &mut reply.body {
                    (it.warm, it.lacking_bytes) = (false, lacking_bytes.fetch_sub(1, Relaxed));
                }
            }
            batch
        };
        self.0.connect(address, requests.boxed()).map_ok(slow_down).boxed()
    }
}

/// The first is the primary of a partition that has a file, and the second its standby.
async fn pair(env: &Env, link: &Arc<SharedLink>, disks: [Arc<MemoryCache>; 2]) -> [Rig; 2] {
    pair_on(env, link, disks, |nodes| nodes).await
}

async fn pair_on(
    env: &Env,
    link: &Arc<SharedLink>,
    disks: [Arc<MemoryCache>; 2],
    wrap: fn(Arc<Nodes>) -> Arc<dyn Network>,
) -> [Rig; 2] {
    let network = Arc::new(Nodes(env.clone(), Mutex::default()));
    let start = async |address: &str, disk: &Arc<MemoryCache>| {
        let mut config = Config::new(address.into());
        (config.cluster.slots, config.flush_bytes) = (1, 1);
        let (storage, ledger) =
            (Storage::new(env.clone(), link.clone()), config.tree.ledger.clone());
        let node = Node::start(
            env.clone(),
            storage.clone(),
            Some(disk.clone()),
            wrap(network.clone()),
            config,
        );
        let node = node.await.unwrap();
        network.1.lock().insert(address.into(), node.session());
        env.sleep(Duration::from_secs(20)).await;
        Rig { env: env.clone(), storage, session: node.session(), node, ledger }
    };
    let first = start("first", &disks[0]).await;
    first.open(1, 0).await;
    assert_eq!(first.append(random_row(env, 0, 0..1, 1000)).await, None);
    [first, start("second", &disks[1]).await]
}

async fn until_primary(rig: &Rig) {
    while rig.describe().await.is_err() {
        rig.env.sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_waits_for_its_timeout_before_it_hands_over_to_a_node_that_has_fewer_files() {
    for has_files in [true, false] {
        let env = &Env::seeded(1);
        let disks = [!has_files, true]
            .map(|is_full| Arc::new(MemoryCache::new(if is_full { 0 } else { 1 << 30 })));
        let [first, second] = pair(env, &SharedLink::new(env, 1 << 30), disks).await;
        let began = env.now();
        first.node.drain();
        until_primary(&second).await;
        let took_s = (env.now() - began).as_secs();
        assert!(if has_files { 45..55 } else { 0..5 }.contains(&took_s), "{took_s} s");
    }
}

/// One of these flushes ends just before the release, and its file takes the target over 6 s.
#[tokio::test(start_paused = true)]
async fn a_handover_waits_for_the_download_of_the_last_flush() {
    for delay_ms in (0..3000).step_by(100) {
        let env = &Env::seeded(1);
        let (link, disks) =
            (SharedLink::new(env, 1 << 30), [(); 2].map(|()| Arc::new(MemoryCache::new(1 << 30))));
        let [first, second] = pair(env, &link, disks.clone()).await;
        first.node.drain();
        env.sleep(Duration::from_millis(delay_ms)).await;
        link.range_latency_ms.store(6500, Relaxed);
        if first.append(random_row(env, 1, 1..2, 8_000_000)).await.is_some() {
            return assert!(delay_ms > 0);
        }
        until_primary(&second).await;
        let status = second.node.report(&wire::Report::default()).status.unwrap();
        let cached_bytes: usize = disks[1].files().values().map(|file| file.len()).sum();
        assert!(cached_bytes as u64 >= status.metrics["stored_bytes"], "after {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn but_not_for_a_download_that_goes_on_and_on() {
    let mut longest = Duration::ZERO;
    for delay_ms in (0..1000).step_by(100) {
        let env = &Env::seeded(1);
        let disks = [(); 2].map(|()| Arc::new(MemoryCache::new(1 << 30)));
        let link = SharedLink::new(env, 1 << 30);
        let [first, second] = pair_on(env, &link, disks, |it| Arc::new(EndlessDownload(it))).await;
        let began = env.now();
        first.node.drain();
        env.sleep(Duration::from_millis(delay_ms)).await;
        link.range_latency_ms.store(1000, Relaxed);
        first.append(random_row(env, 1, 1..2, 1000)).await;
        until_primary(&second).await;
        longest = longest.max(env.now() - began);
    }
    assert!((10..20).contains(&longest.as_secs()), "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_cold_standby_refuses_any_number_of_hedges_but_answers_a_read_that_keeps_coming_back() {
    let env = &Env::seeded(1);
    let disks =
        [false, true].map(|is_full| Arc::new(MemoryCache::new(if is_full { 0 } else { 1 << 30 })));
    let [primary, standby] = pair(env, &SharedLink::new(env, 1 << 30), disks).await;
    let incarnation = primary.describe().await.unwrap().incarnation;
    let is_answered = async |key: u32| {
        env.sleep(Duration::from_millis(100)).await;
        standby
            .read(&key.to_string(), wire::StoreRead { incarnation, ..Default::default() })
            .await
            .is_ok()
    };
    for key in 0..100 {
        assert!(!is_answered(key).await, "hedge {key}");
    }
    let began = env.now();
    while !is_answered(100).await {
        assert!(env.now() - began < Duration::from_millis(4200));
    }
    assert!(is_answered(101).await);
}
