//! The largest rows, and the size of what is kept about them.

use fastrand::Rng;
use tidemark_protocol::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Prefix, Settings, Timestamp};
use tidemark_tree::Config;

use crate::world::{World, all_rows, head, records};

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
    assert!(world.manifest().await.len() < 100 * 200);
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
            .publish(vec![batch], head(Settings::new(0, Prefix::Bytes(prefix_bytes))))
            .await
            .unwrap();
        let size_bytes = node.metric("index_filter_bytes");
        assert!(size_bytes <= 3 * ROWS, "{size_bytes} bytes for rows of {row_bytes}");
    }
}
