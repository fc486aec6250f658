//! What filters take of a node's memory, and what reads pay for it.

use std::time::Duration;

use bytes::Bytes;
use tidemark_protocol::{Direction, KeyRange, Prefix, Settings, Timestamp};
use tidemark_tree::{Config, View, Writer};

use crate::world::{Disk, Node, World, head, key, put, records, value};

/// Enough for a tree whose largest run gets the fewest bits.
const ROWS: u64 = 160_000;
const GETS: u64 = 4000;

fn node(world: &World, memory_bytes: u64) -> Node {
    let config = Config { memory_bytes, file_bytes: 4 << 20, ..Config::default() };
    world.node(&config, Some(Disk::new(1 << 30)))
}

/// Runs of 8, 4, 2 and 1 fifteenths of the even keys.
async fn write_runs(node: &Node) -> Writer {
    let writer = node.claim().await;
    for parts in [0..8, 8..12, 12..14, 14..15] {
        let numbers = (0..ROWS).filter(|number| parts.contains(&(number % 15)));
        put(&writer, numbers.map(|number| 2 * number)).await.unwrap();
    }
    writer
}

/// Gets [`GETS`] absent keys, and says how many blocks that took.
async fn blocks_in_vain(node: &Node, view: &View, absent: impl Fn(u64) -> Bytes) -> u64 {
    let blocks = || node.metric("block_cache_hits") + node.metric("block_cache_misses");
    let before = blocks();
    for number in 0..GETS {
        assert_eq!(view.get(&absent(number)).await, Ok(None));
    }
    blocks() - before
}

fn odd_key(number: u64) -> Bytes {
    key(2 * number * (ROWS / GETS) + 1)
}

#[tokio::test(start_paused = true)]
async fn indexes_and_filters_take_under_three_and_a_half_bytes_for_each_row() {
    let node = node(&World::new(1), 1 << 30);
    let view = write_runs(&node).await.view().unwrap();
    let lean_bytes = node.metric("index_filter_bytes");
    assert!(lean_bytes < ROWS * 7 / 2, "{lean_bytes}");
    assert!(blocks_in_vain(&node, &view, odd_key).await < GETS / 100);
    view.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn too_little_memory_costs_reads_gradually_and_they_recover_with_it() {
    let world = World::new(1);
    let roomy = node(&world, 1 << 30);
    let mut writer = write_runs(&roomy).await;
    world.settle().await;
    // Indexes and filters may take three quarters of the memory.
    let needed_bytes = roomy.metric("index_filter_bytes") * 4 / 3;
    for (percent, most_blocks) in [(90, GETS / 30), (70, GETS / 8), (50, GETS / 2)] {
        let node = node(&world, needed_bytes * percent / 100);
        writer = node.claim().await;
        world.settle().await;
        let view = writer.view().unwrap();
        for _ in 0..3 {
            blocks_in_vain(&node, &view, odd_key).await;
            world.env.sleep(Duration::from_secs(1)).await;
        }
        let blocks = blocks_in_vain(&node, &view, odd_key).await;
        assert!(blocks <= most_blocks, "{blocks} blocks with {percent}% of the memory");
        assert!(node.metric("evicted_filter_bytes") > 0);
        for number in (0..2 * ROWS).step_by(998) {
            assert_eq!(view.get(&key(number)).await.unwrap().unwrap().value, value(number));
        }
    }
    drop(writer);
}

#[tokio::test(start_paused = true)]
async fn filters_get_their_bits_back_once_another_tree_has_left() {
    let world = World::new(1);
    let node = node(&world, 4 * ROWS);
    let view = write_runs(&node).await.view().unwrap();
    let other = node.tree_of(2).claim(&|| true).await.unwrap();
    put(&other, 0..2 * ROWS).await.unwrap();
    let read_for_a_while = async |other: Option<&Writer>| {
        let mut blocks = 0;
        for _ in 0..3 {
            world.env.sleep(Duration::from_secs(1)).await;
            if let Some(other) = other {
                blocks_in_vain(&node, &other.view().unwrap(), |it| {
                    [odd_key(2 * it), key(0)].concat().into()
                })
                .await;
            }
            blocks = blocks_in_vain(&node, &view, odd_key).await;
        }
        blocks
    };
    assert!(read_for_a_while(Some(&other)).await > GETS / 50);
    drop(other);
    assert!(read_for_a_while(None).await < GETS / 100);
    assert_eq!(node.metric("evicted_filter_bytes"), 0);
}

const CARDS: u64 = 4000;

fn event_key(card: u64, event: u64) -> Bytes {
    [key(card), key(event)].concat().into()
}

/// Each card has ten events, with even numbers.
async fn write_events(writer: &Writer) {
    let event = |it: u64| (event_key(it / 10, it % 10 * 2).into(), Some(vec![7; 20]), 0);
    let batch = writer.batch(records((0..10 * CARDS).map(event)), Timestamp::ZERO);
    let meta = head(Settings { prefix: Prefix::Bytes(8), ..Settings::default() });
    writer.publish(vec![batch], meta).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_filter_of_keys_is_loaded_only_once_gets_have_read_blocks_in_vain() {
    let world = World::new(1);
    let first = node(&world, 1 << 30);
    let writer = first.claim().await;
    write_events(&writer).await;
    let view = writer.view().unwrap();
    for card in 0..CARDS {
        let events = KeyRange::prefix(&key(card));
        assert_eq!(
            view.page(&events, Direction::Reverse, 20, 1 << 20).await.unwrap().rows.len(),
            10
        );
        assert!(view.get(&event_key(card, 4)).await.unwrap().is_some());
    }
    world.settle().await;
    let lean_bytes = first.metric("index_filter_bytes");
    assert!(lean_bytes < 5 * CARDS && first.metric("evicted_filter_bytes") == 0);

    let absent = |card| event_key(card, 5);
    assert_eq!(blocks_in_vain(&first, &view, absent).await, GETS);
    world.env.sleep(Duration::from_millis(300)).await;
    assert!(blocks_in_vain(&first, &view, absent).await < GETS / 100);
    assert!(first.metric("index_filter_bytes") > lean_bytes + 10 * CARDS);

    // The files that it writes from now on tell its successor.
    write_events(&writer).await;
    world.settle().await;
    let successor = node(&world, 1 << 30);
    let _writer = successor.claim().await;
    world.settle().await;
    assert!(successor.metric("index_filter_bytes") > lean_bytes + 10 * CARDS);
}

#[tokio::test(start_paused = true)]
async fn keys_without_a_prefix_have_their_filter_from_the_first_get() {
    let node = node(&World::new(1), 1 << 30);
    let writer = node.claim().await;
    let rows = |card| [event_key(card, 0), key(2 * card)].map(|key| (key.into(), Some(vec![7]), 0));
    let batch = writer.batch(records((0..CARDS).flat_map(rows)), Timestamp::ZERO);
    writer.publish(vec![batch], head(Settings::new(0, Prefix::Bytes(9)))).await.unwrap();
    let blocks = blocks_in_vain(&node, &writer.view().unwrap(), |card| key(2 * card + 1)).await;
    assert!(blocks < GETS / 100, "{blocks}");
}
