//! Images that flushes carry, that writes build, and that take turns in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use futures::future::{join, join_all};
use tidemark_limits::MemoryLedger;
use tidemark_protocol::{Direction, KeyRange, Prefix, Settings, Timestamp};
use tidemark_tree::{Config, PartitionMeta, Row, Warmth, Writer};

use crate::world::{LATENCY, Node, Update, World, head, key, put, records, value};

const FLUSH_AGE: Duration = Duration::from_secs(5);
const ROWS: u64 = 40_000;

/// No tree of [`ROWS`] fits in it.
fn cold() -> Config {
    let (memory_bytes, hot_set_age) = (4 << 20, 6 * FLUSH_AGE);
    Config { memory_bytes, hot_set_age, warmth: Warmth::None, ..Config::default() }
}

async fn flush(world: &World, writer: &Writer, settings: Settings, updates: Vec<Update>) {
    world.env.sleep(FLUSH_AGE).await;
    let stream_time = Timestamp(updates.iter().map(|update| update.2).max().unwrap_or(0));
    let batch = writer.batch(records(updates), Timestamp::ZERO);
    writer.publish(vec![batch], PartitionMeta { stream_time, ..head(settings) }).await.unwrap();
}

async fn read(writer: &Writer, numbers: impl Iterator<Item = u64>) -> Vec<Option<Vec<u8>>> {
    let view = &writer.view().unwrap();
    let get = async |number| view.get(&key(number)).await.unwrap().map(|row| row.value.to_vec());
    join_all(numbers.map(get)).await
}

fn file_gets(node: &Node) -> u64 {
    node.metric("miss_gets") + node.metric("background_gets")
}

#[tokio::test(start_paused = true)]
async fn one_get_gives_a_successor_the_hot_rows_as_the_last_flush_has_changed_deleted_and_expired_them()
 {
    for seed in 0..20 {
        let (world, rng) = (World::new(seed), &mut Rng::with_seed(seed));
        let settings = Settings { retention_ms: 8, ..Settings::default() };
        let (mut writer, mut model) = (world.node(&cold(), None).claim().await, BTreeMap::new());
        for now in 1..20 {
            let mut change = |number| (number, rng.bool().then(|| value(rng.u64(..))));
            let numbers =
                Vec::from_iter((0..200).filter(|number| (number + now) % (1 + number / 16) == 0));
            let changes = Vec::from_iter(numbers.into_iter().map(&mut change));
            model.extend(changes.iter().map(|(number, row)| (*number, (row.clone(), now))));
            let updates = changes.into_iter().map(|(number, row)| (key(number).into(), row, now));
            flush(&world, &writer, settings.clone(), updates.collect()).await;
            let live = |number| {
                let is_live = |(_, at): &&(_, u64)| at + settings.retention_ms > now;
                model.get(&number).filter(is_live).and_then(|it| it.0.clone())
            };
            if now > 2 && now % 3 == 0 {
                let successor = world.node(&cold(), None);
                writer = successor.claim().await;
                world.env.sleep(FLUSH_AGE / 5).await;
                assert_eq!((successor.metric("hot_sets_loaded"), file_gets(&successor)), (1, 1));
            }
            for _ in 0..2 {
                assert_eq!(
                    read(&writer, 0..200).await,
                    Vec::from_iter((0..200).map(live)),
                    "{seed} {now}"
                );
            }
            writer.view().unwrap().verify_cache().await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_were_overwritten_before_the_first_read_take_no_gets() {
    let (world, hot) = (World::new(1), || (0..ROWS).step_by(200));
    let node = world.node(&cold(), None);
    let writer = node.claim().await;
    put(&writer, 0..ROWS).await.unwrap();
    for _ in 0..20 {
        let updates = hot().map(|number| (key(number).into(), Some(value(number)), 0));
        flush(&world, &writer, Settings::default(), updates.collect()).await;
    }
    assert_eq!(read(&writer, hot()).await, Vec::from_iter(hot().map(|it| Some(value(it)))));
    assert_eq!(node.metric("miss_gets"), 0);
    assert!(node.metric("row_hits") >= hot().count() as u64);
}

#[tokio::test(start_paused = true)]
async fn nor_do_the_newest_rows_of_prefixes_that_were_appended_to() {
    let world = World::new(1);
    let settings = Settings { prefix: Prefix::Bytes(8), ..Settings::default() };
    let event = |card: u64, time: u64| ([key(card), key(time)].concat(), Some(value(time)), 0);
    let old = world.node(&cold(), None).claim().await;
    flush(
        &world,
        &old,
        settings.clone(),
        (0..ROWS).map(|card| event(card, 50 * (card % 2))).collect(),
    )
    .await;
    let node = world.node(&cold(), None);
    let (writer, cards) = (node.claim().await, || (0..ROWS).step_by(201));
    for time in 45..65 {
        flush(
            &world,
            &writer,
            settings.clone(),
            cards().filter(|_| time != 50).map(|card| event(card, time)).collect(),
        )
        .await;
    }
    let view = writer.view().unwrap();
    for card in cards() {
        let page =
            view.page(&KeyRange::prefix(&key(card)), Direction::Reverse, 10, usize::MAX).await;
        let values = Row::all_of(&page.unwrap()).into_iter().map(|row| row.value);
        assert!(values.eq((55..65).rev().map(value)));
    }
    assert_eq!((node.metric("miss_gets"), node.metric("row_hits")), (0, cards().count() as u64));
    view.verify_cache().await.unwrap();
}

const TASKS: u32 = 10;

fn hot() -> impl Iterator<Item = u64> {
    (0..ROWS).step_by(16)
}

/// A node that has taken over [`TASKS`] trees, each with an image of the [`hot`] rows.
async fn take_over_images(world: &World, config: &Config) -> (Node, Vec<Writer>) {
    for task in 0..TASKS {
        let node = world.node(&Config { memory_bytes: 1 << 30, ..cold() }, None);
        put(&world.node(&cold(), None).tree_of(task).claim(&|| true).await.unwrap(), 0..ROWS)
            .await
            .unwrap();
        let writer = node.tree_of(task).claim(&|| true).await.unwrap();
        for _ in 0..3 {
            read(&writer, hot()).await;
        }
        writer.save_hot_set().await;
    }
    let (node, mut writers) = (world.node(config, None), Vec::new());
    for task in 0..TASKS {
        writers.push(node.tree_of(task).claim(&|| true).await.unwrap());
        world.env.sleep(FLUSH_AGE).await;
    }
    (node, writers)
}

#[tokio::test(start_paused = true)]
async fn images_that_a_passing_shortage_has_evicted_come_back_together() {
    let (world, ledger) = (World::new(1), MemoryLedger::new(64 << 20, 1 << 20));
    let config = Config { memory_bytes: 32 << 20, ledger: ledger.clone(), ..cold() };
    let (node, writers) = take_over_images(&world, &config).await;
    for other_bytes in [128 << 20, 0] {
        ledger.reconcile(|| other_bytes);
        node.forest.fit_memory();
        world.env.sleep(FLUSH_AGE).await;
    }
    assert_eq!(node.metric("row_cache_bytes"), 0);
    let began = world.env.now();
    join_all(writers.iter().map(|writer| read(writer, hot()))).await;
    assert!(world.env.now() - began < FLUSH_AGE / 10, "{:?}", world.env.now() - began);
    assert_eq!(node.metric("miss_gets"), 0);
}

/// The shortage comes at each moment of a flush in turn: while its run, its image and its manifest are written.
#[tokio::test(start_paused = true)]
async fn an_image_that_is_evicted_during_a_flush_comes_back_whole() {
    let (world, ledger) = (World::new(1), MemoryLedger::new(64 << 20, 1 << 20));
    let config = Config { memory_bytes: 32 << 20, ledger: ledger.clone(), ..cold() };
    let (node, writers) = take_over_images(&world, &config).await;
    let set_other_bytes = |other_bytes| {
        ledger.reconcile(|| other_bytes);
        node.forest.fit_memory();
    };
    for (step, writer) in (0..).zip(&writers) {
        let flush_hot = async || {
            let updates = hot().step_by(8).map(|it| (key(it).into(), Some(value(it)), 0));
            flush(&world, writer, Settings::default(), updates.collect()).await;
        };
        // The first flush of a term takes longer.
        flush_hot().await;
        let shortage = async {
            world.env.sleep(FLUSH_AGE + LATENCY / 2 + LATENCY * step).await;
            set_other_bytes(128 << 20);
            world.env.sleep(FLUSH_AGE).await;
            set_other_bytes(0);
        };
        join(flush_hot(), shortage).await;
        for writer in &writers {
            assert_eq!(read(writer, hot()).await, Vec::from_iter(hot().map(|it| Some(value(it)))));
        }
        assert_eq!(node.metric("miss_gets"), 0, "{step}");
    }
}

#[tokio::test(start_paused = true)]
async fn images_that_do_not_all_fit_take_turns_and_lose_no_row() {
    let world = World::new(1);
    let (node, mut writers) = take_over_images(&world, &cold()).await;
    let keep_reading = async |writer: &Writer| {
        for _ in 0..20 {
            let began = world.env.now();
            assert_eq!(read(writer, hot()).await, Vec::from_iter(hot().map(|it| Some(value(it)))));
            assert!(world.env.now() - began < FLUSH_AGE / 2);
            assert!(node.metric("row_cache_bytes") < cold().memory_bytes);
            world.env.sleep(FLUSH_AGE / 10).await;
        }
    };
    join_all(writers.iter().map(keep_reading)).await;
    assert!(node.metric("hot_sets_loaded") > 2 * u64::from(TASKS));
    writers.truncate(3);
    world.settle().await;
    join_all(writers.iter().map(keep_reading)).await;
    let loaded = node.metric("hot_sets_loaded");
    join_all(writers.iter().map(keep_reading)).await;
    assert_eq!((node.metric("hot_sets_loaded"), node.metric("miss_gets")), (loaded, 0));
}

#[tokio::test(start_paused = true)]
async fn busy_prefixes_of_a_store_that_was_wholly_known_outlast_their_neighbours() {
    let (world, busy) = (World::new(1), || (0..6000).step_by(100));
    let settings = Settings { prefix: Prefix::Bytes(8), ..Settings::default() };
    let event = |card: u64, time: u64| ([key(card), key(time)].concat(), Some(value(time)), 0);
    let node = world.node(&cold(), None);
    let writer = node.claim().await;
    flush(&world, &writer, settings.clone(), (0..6000).map(|card| event(card, 0)).collect()).await;
    for time in 1..=20 {
        let events = busy().map(|card| event(card, time));
        flush(&world, &writer, settings.clone(), events.collect()).await;
    }
    let neighbour = node.tree_of(2).claim(&|| true).await.unwrap();
    for first in (0..ROWS).step_by(2000) {
        put(&neighbour, first..first + 2000).await.unwrap();
    }
    let view = writer.view().unwrap();
    for card in busy() {
        let page =
            view.page(&KeyRange::prefix(&key(card)), Direction::Reverse, 10, usize::MAX).await;
        let values = Row::all_of(&page.unwrap()).into_iter().map(|row| row.value);
        assert!(values.eq((11..=20).rev().map(value)));
    }
    assert_eq!(node.metric("row_hits"), busy().count() as u64);
    assert!(view.get(&event(50, 0).0.into()).await.unwrap().is_some());
    assert_eq!(node.metric("row_misses"), 1, "the neighbours have been evicted");
}

#[tokio::test(start_paused = true)]
async fn a_read_between_a_slow_commit_and_its_change_of_the_image_does_not_empty_that() {
    let (world, hot) = (World::new(1), || (0..ROWS).step_by(200));
    put(&world.node(&cold(), None).claim().await, 0..ROWS).await.unwrap();
    let node = world.node(&cold(), None);
    let writer = node.claim().await;
    for _ in 0..2 {
        read(&writer, hot()).await;
    }
    node.link.state.lock().locked.insert("bundles".into());
    let reads = async {
        world.env.sleep(FLUSH_AGE).await;
        node.link.state.lock().locked.clear();
        for _ in 0..2000 {
            read(&writer, hot().take(1)).await;
            world.env.sleep(LATENCY / 4).await;
        }
    };
    join(put(&writer, [1]), reads).await.0.unwrap();
    let hits = node.metric("row_hits");
    read(&writer, hot()).await;
    assert_eq!(node.metric("row_hits") - hits, hot().count() as u64);
}
