//! What a partition costs while nothing happens to it: a client and two nodes, in virtual time.
//!
//! The allocator counts for the whole process, so this file has one test.

mod fixture;

use std::alloc::System;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use tidemark_client::{Client, Config};
use tidemark_env::Env;
use tidemark_storage::{Cloud, Storage};

use self::fixture::{PerfectNetwork, busy_once};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const TASKS: u32 = 60;
const NODES: [&str; 2] = ["first", "second"];
const QUIET_AFTER: Duration = Duration::from_secs(600);

/// The heap, but for the files in the bucket and the nodes' metadata and caches.
async fn other_bytes(client: &Client, storage: &Storage) -> i64 {
    let mut excused_bytes = 0;
    let listings = join_all(["files", "bundles", "twins"].map(|it| storage.list(it))).await;
    for file in listings.into_iter().flat_map(Result::unwrap) {
        // The bucket keeps the buffer that it was given, with all its spare room.
        let bytes = storage.get(&file.path).await.unwrap().bytes;
        storage.put(&file.path, bytes.to_vec().into()).await.unwrap();
        excused_bytes += file.size_bytes;
    }
    for address in NODES {
        let metrics = client.status(address).await.unwrap().metrics;
        excused_bytes += metrics["index_filter_bytes"] + metrics["cache_bytes"];
    }
    let stats = ALLOCATOR.stats();
    (stats.bytes_allocated - stats.bytes_deallocated) as i64 - excused_bytes as i64
}

#[tokio::test(start_paused = true)]
async fn an_idle_partition_makes_no_request_and_takes_under_64_kb() {
    let env = Env::seeded(1);
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    let (storage, meter) = storage.metered(|path| path.split('/').next(), tidemark_bundle::FOLDERS);
    let network = PerfectNetwork::new(&env, 5040);
    for address in NODES {
        network.start(address, &storage).await;
    }
    let config = Config { cache_bytes: 0, ..Config::new(NODES) };
    let client = Client::on(env.clone(), network.clone(), config);
    // The first half fills the caches, so that the second shows what a partition adds.
    let (mut tasks, mut sizes_bytes) = (Vec::new(), Vec::new());
    for first in [0, TASKS] {
        tasks.extend(
            join_all((first..first + TASKS).map(|index| busy_once(&client, "job", index))).await,
        );
        env.sleep(QUIET_AFTER).await;
        assert!(
            meter.take_requests().contains_key("bundles") && network.messages.swap(0, Relaxed) > 0
        );
        env.sleep(QUIET_AFTER).await;
        // Each node looks for its seal, and lists its bundles for the scrub and for late PUTs.
        let mut requests = meter.take_requests();
        requests.remove("cluster");
        let counts = requests.iter().map(|(folder, it)| (folder.as_str(), it.gets + it.puts));
        for (folder, count) in counts {
            let each = [("seals", 22), ("bundles", 2), ("twins", 2)].into_iter();
            let most = each.filter(|it| it.0 == folder).map(|it| it.1).sum::<u64>();
            assert!(count <= most * NODES.len() as u64, "{count} requests for {folder}");
        }
        assert_eq!(network.messages.load(Relaxed), 0);
        sizes_bytes.push(other_bytes(&client, &storage).await);
    }
    let loaded = client.status(NODES[1]).await.unwrap().metrics["loaded_partitions"];
    let each_bytes = (sizes_bytes[1] - sizes_bytes[0]) / i64::from(TASKS);
    println!("owner, primary and standby together: {each_bytes} bytes");
    assert!(loaded == tasks.len() as u64 && (0..64_000).contains(&each_bytes));

    // A move of its own slot is the one thing that costs an idle partition requests. It leaves its standby level.
    network.start("third", &storage).await;
    env.sleep(QUIET_AFTER).await;
    for address in [NODES[0], NODES[1], "third"] {
        let metrics = client.status(address).await.unwrap().metrics;
        assert!(metrics["primary_partitions"] > 0 && metrics["cold_standby_partitions"] == 0);
    }
}
