//! What gives way, and in which order, as the rest of the process takes memory from the trees.

use futures::future::join_all;
use tidemark_limits::MemoryLedger;
use tidemark_tree::Config;

use crate::world::{Disk, LATENCY, Node, World, all_rows, key, put};

const MEMORY_BYTES: u64 = 6 << 20;

fn config() -> Config {
    let ledger = MemoryLedger::new(MEMORY_BYTES, MEMORY_BYTES / 16);
    Config { memory_bytes: MEMORY_BYTES, ledger, ..Config::default() }
}

fn counted_bytes(node: &Node) -> u64 {
    ["cache_bytes", "index_filter_bytes", "unflushed_bytes"].map(|it| node.metric(it)).iter().sum()
}

/// Measures twice, since only the second time finds what the caches have freed.
async fn hold_beside(world: &World, node: &Node, config: &Config, uncounted_bytes: u64) {
    for _ in 0..2 {
        config.ledger.reconcile(|| counted_bytes(node) + uncounted_bytes);
        node.forest.fit_memory();
        world.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn caches_give_way_before_writers_and_both_get_their_room_back() {
    let (world, config) = (World::new(1), config());
    let node = world.node(&config, None);
    let writer = node.claim().await;
    for first in (0..80_000).step_by(5000) {
        put(&writer, first..first + 5000).await.unwrap();
    }
    world.settle().await;
    let read = async || {
        for number in (0..80_000).step_by(10) {
            writer.view().unwrap().get(&key(number)).await.unwrap();
        }
    };
    read().await;
    assert!(counted_bytes(&node) > MEMORY_BYTES * 3 / 4);

    hold_beside(&world, &node, &config, MEMORY_BYTES / 4).await;
    assert!((MEMORY_BYTES / 2..=MEMORY_BYTES * 5 / 8).contains(&counted_bytes(&node)));
    assert!(node.forest.unflushed_room_bytes() >= MEMORY_BYTES / 8);

    hold_beside(&world, &node, &config, MEMORY_BYTES).await;
    assert!(counted_bytes(&node) <= MEMORY_BYTES / 8);
    assert!(node.forest.unflushed_room_bytes() <= MEMORY_BYTES / 64);

    hold_beside(&world, &node, &config, 0).await;
    read().await;
    assert!(counted_bytes(&node) > MEMORY_BYTES * 3 / 4);
    assert!(node.forest.unflushed_room_bytes() >= MEMORY_BYTES / 5);
}

#[tokio::test(start_paused = true)]
async fn with_no_memory_left_one_job_of_each_class_runs_and_all_work_ends() {
    const FILE_BYTES: u64 = 16 << 10;
    let world = World::new(1);
    let config = Config { file_bytes: FILE_BYTES as usize, ..config() };
    let node = world.node(&config, Some(Disk::new(1 << 30)));
    hold_beside(&world, &node, &config, 2 * MEMORY_BYTES).await;
    let fill = async |task| {
        let writer = node.tree_of(task).claim(&|| true).await.unwrap();
        for first in (0..8000).step_by(500) {
            put(&writer, first..first + 500).await.unwrap();
        }
        world.settle().await;
        assert_eq!(all_rows(&writer.view().unwrap()).await.unwrap().len(), 8000);
        writer
    };
    let mut most_bytes = 0;
    let watch = async {
        loop {
            most_bytes =
                most_bytes.max(node.metric("buffer_bytes") - node.metric("read_buffer_bytes"));
            world.env.sleep(LATENCY / 4).await;
        }
    };
    let _writers = tokio::select! {
        biased;
        writers = join_all((0..8).map(fill)) => writers,
        () = watch => unreachable!(),
    };
    // A flush and a compaction, of up to six files each.
    assert!((1..=12 * FILE_BYTES).contains(&most_bytes), "{most_bytes}");
    assert_eq!((node.metric("compaction_debt_bytes"), node.metric("buffer_bytes")), (0, 0));
    assert!(node.metric("max_runs") <= 8);
}
