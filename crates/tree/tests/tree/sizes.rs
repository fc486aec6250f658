//! The largest rows, and the size of what is kept about them.

use fastrand::Rng;
use tidemark_protocol::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Prefix, Settings, Timestamp};
use tidemark_tree::Config;

use crate::world::{Disk, MANIFEST, World, all_rows, head, key, put, records};

#[tokio::test(start_paused = true)]
async fn the_largest_rows_pass_through_compactions_and_keep_the_manifest_small() {
    let world = World::new(1);
    let config = Config { file_bytes: 1, ..Config::default() };
    let writer = world.node(&config, None).claim().await;
    let key = |number: u8| [vec![1; MAX_KEY_BYTES - 1], vec![number]].concat();
    let value = |number: u8| vec![number; if number == 3 { MAX_VALUE_BYTES } else { 0 }];
    for flush in 0..10 {
        let rows = (flush..100).step_by(10).map(|number| (key(number), Some(value(number)), 0));
        let batch = writer.batch(records(rows), Timestamp::ZERO);
        writer.publish(vec![batch], head(Settings::default())).await.unwrap();
    }
    world.settle().await;
    assert_eq!(world.files().await.len(), 100);
    assert!(world.read(MANIFEST).await.len() < 100 * 200);
    let view = world.node(&config, None).refresh().await;
    assert!(view.get(&key(3).into()).await.unwrap().unwrap().value == value(3));
    let rows = all_rows(&view).await.unwrap();
    assert!(rows.iter().map(|row| row.key.to_vec()).eq((0..100).map(key)));
}

#[tokio::test(start_paused = true)]
async fn indexes_and_filters_take_at_most_three_bytes_a_row() {
    const ROWS: u64 = 100_000;
    for (row_bytes, prefix_bytes, prefixes) in
        [(50, 0, u64::MAX), (350, 0, u64::MAX), (200, 8, ROWS / 2), (200, 8, u64::MAX)]
    {
        let (node, mut rng) = (World::new(1).node(&Config::default(), None), Rng::with_seed(1));
        let rows = (0..ROWS).map(|time| {
            let prefix = rng.u64(..prefixes).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let mut value = vec![0; row_bytes - 16];
            rng.fill(&mut value[..row_bytes / 2]);
            ([prefix.to_be_bytes(), time.to_be_bytes()].concat(), Some(value), time)
        });
        let writer = node.claim().await;
        let batch = writer.batch(records(rows), Timestamp::ZERO);
        writer
            .publish(
                vec![batch],
                head(Settings { retention_ms: 0, prefix: Prefix::Bytes(prefix_bytes) }),
            )
            .await
            .unwrap();
        let size_bytes = node.metric("index_filter_bytes");
        assert!(size_bytes <= 3 * ROWS, "{size_bytes} bytes for rows of {row_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_caches_give_way_to_what_the_process_holds_beside_them() {
    const BUDGET: u64 = 6 << 20;
    let world = World::new(1);
    let node = world.node(&Config { memory_bytes: BUDGET, ..Config::default() }, None);
    let writer = node.claim().await;
    for first in (0..80_000).step_by(5000) {
        put(&writer, first..first + 5000).await.unwrap();
    }
    world.settle().await;
    for number in (0..80_000).step_by(10) {
        writer.view().unwrap().get(&key(number)).await.unwrap();
    }
    let counted_bytes = || node.metric("cache_bytes") + node.metric("index_filter_bytes");
    let uncounted_bytes = BUDGET / 4;
    assert!(counted_bytes() + uncounted_bytes > BUDGET);
    node.forest.fit_memory(counted_bytes() + uncounted_bytes, BUDGET);
    world.settle().await;
    assert!((BUDGET / 2..=BUDGET - uncounted_bytes).contains(&counted_bytes()));
    node.forest.fit_memory(100 * BUDGET, BUDGET);
    assert_eq!(node.metric("overhead_bytes"), BUDGET / 3);
}

#[tokio::test(start_paused = true)]
async fn beside_a_disk_blocks_alone_make_way_for_it_well_below_the_limit() {
    const BUDGET: u64 = 4 << 20;
    let (world, config) = (World::new(1), Config { memory_bytes: BUDGET, ..Config::default() });
    let node = world.node(&config, Some(Disk::new(1 << 30)));
    let writer = node.claim().await;
    for first in (0..40_000).step_by(5000) {
        put(&writer, first..first + 5000).await.unwrap();
    }
    world.settle().await;
    for number in (0..40_000).map(|number| number * 7919 % 40_000) {
        writer.view().unwrap().get(&key(number)).await.unwrap();
    }
    let counted_bytes = || node.metric("cache_bytes") + node.metric("index_filter_bytes");
    let room_bytes = node.forest.unflushed_room_bytes();
    assert!(counted_bytes() > BUDGET * 3 / 4);
    node.forest.fit_memory(counted_bytes() + BUDGET / 2, 2 * BUDGET);
    assert!(counted_bytes() <= BUDGET / 2);
    assert_eq!(node.forest.unflushed_room_bytes(), room_bytes);
}
