//! Debt, and the order of merges.

use std::time::Duration;

use tidemark_protocol::{PartitionId, Settings, Timestamp};
use tidemark_tree::{Config, Head};

use crate::world::{World, all_rows, head, key, put, records, value};

#[tokio::test(start_paused = true)]
async fn with_merges_stopped_flushes_go_on_at_twelve_runs_and_a_rising_delay() {
    let world = World::new(1);
    let node = world.node(&Config::default(), None);
    node.forest.limit_merges(Some(0));
    let (writer, mut delays) = (node.claim().await, Vec::new());
    for number in 0..30 {
        put(&writer, 10 * number..10 * number + 10).await.unwrap();
        assert_eq!(node.metric("max_runs"), (number + 1).min(12));
        delays.push(writer.delay(100_000));
    }
    assert!(delays.is_sorted() && delays[9].is_zero() && delays[12] < delays[20]);
    assert!(node.metric("merge_debt_bytes") > 0);

    node.forest.limit_merges(None);
    world.settle().await;
    assert!(node.metric("max_runs") <= 8);
    assert_eq!((writer.delay(100_000), node.metric("merge_debt_bytes")), (Duration::ZERO, 0));
    assert_eq!(all_rows(&writer.snapshot().unwrap()).await.unwrap().len(), 300);
}

#[tokio::test(start_paused = true)]
async fn small_merges_pass_a_large_one_in_the_same_tree_and_in_others() {
    let world = World::new(1);
    let config = Config { memory_bytes: 1 << 20, file_bytes: 32 << 10, ..Config::default() };
    let node = world.node(&config, None);
    node.forest.limit_merges(Some(10_000));
    let large = node.claim().await;
    put(&large, 0..10_000).await.unwrap();
    put(&large, 10_000..20_000).await.unwrap();
    let other = node.forest.tree(PartitionId::new("job", "store", 2).unwrap());
    for writer in [&large, &other.claim(&|| true).await.unwrap()] {
        for number in 0..15 {
            put(writer, number..number + 1).await.unwrap();
        }
        world.env.sleep(Duration::from_secs(20)).await;
        assert!(writer.snapshot().unwrap().runs() <= 9);
    }
    assert!(node.metric("merge_debt_bytes") > 2_000_000);
}

#[tokio::test(start_paused = true)]
async fn expired_files_are_dropped_unread() {
    let world = World::new(1);
    let node = world.node(&Config::default(), None);
    let writer = node.claim().await;
    for time in 0..50 {
        let batch = records([(key(time).into(), Some(value(time)), time)]);
        let settings = Settings { retention_ms: 5, prefix_bytes: 0 };
        let head = Head { stream_time: Timestamp(time), ..head(settings) };
        writer.publish(vec![writer.batch(batch, Timestamp::ZERO)], head).await.unwrap();
    }
    world.settle().await;
    assert_eq!(world.files().await.len(), 5);
    assert_eq!((node.metric("merged_bytes"), node.metric("background_gets")), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn overwritten_and_deleted_rows_give_their_space_back() {
    let world = World::new(1);
    let node = world.node(&Config::default(), None);
    let writer = node.claim().await;
    put(&writer, 0..12_000).await.unwrap();
    let live_bytes = world.stored_bytes().await;
    for number in 0..40 {
        put(&writer, (number % 12..12_000).step_by(12)).await.unwrap();
        world.settle().await;
        assert!(world.stored_bytes().await < 2 * live_bytes);
    }
    assert!(node.metric("merged_bytes") < 3 * node.metric("flushed_bytes"));

    let deletes = records((0..12_000).map(|number| (key(number).into(), None, 0)));
    writer
        .publish(vec![writer.batch(deletes, Timestamp::ZERO)], head(Settings::default()))
        .await
        .unwrap();
    world.settle().await;
    assert_eq!(world.files().await, []);
}
