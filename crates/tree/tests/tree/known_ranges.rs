//! What a node without a disk cache answers from memory, and that each such answer is right.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join;
use tidemark_protocol::Direction::{self, Forward, Reverse};
use tidemark_protocol::{Incarnation, KeyRange, Offset, PartitionId, Prefix, Settings, Timestamp};
use tidemark_tree::{Config, PartitionMeta, Row, View, Writer};

use crate::world::{Disk, Node, Update, World, head, key, put, records, value};

/// Its row cache has no room for all of [`cold`]'s rows, so it gets no prefill.
fn small() -> Config {
    Config { memory_bytes: 4 << 20, ..Config::default() }
}

/// A primary that has written none of the 20,000 even rows, and has none in memory.
async fn cold(config: &Config) -> (World, Node, Writer) {
    let world = World::new(1);
    put(&world.node(config, None).claim().await, (0..40_000).step_by(2)).await.unwrap();
    let node = world.node(config, None);
    let writer = node.claim().await;
    world.settle().await;
    (world, node, writer)
}

/// The numbers of the rows of a page, and whether the row cache had it.
async fn page(
    (node, writer): (&Node, &Writer),
    (start, end): (u64, u64),
    direction: Direction,
    limit: usize,
) -> (Vec<u64>, bool) {
    let (range, hits) = (KeyRange::between(&key(start), &key(end)), node.metric("row_hits"));
    let page = writer.view().unwrap().page(&range, direction, limit, usize::MAX).await.unwrap();
    let numbers = page.rows.iter().map(|row| u64::from_be_bytes(row.key.try_into().unwrap()));
    (numbers.collect(), node.metric("row_hits") > hits)
}

async fn publish(writer: &Writer, updates: impl IntoIterator<Item = Update>) {
    let batch = writer.batch(records(updates), Timestamp::ZERO);
    writer.publish(vec![batch], head(Settings::default())).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn what_pages_have_shown_answers_any_read_inside_through_flushes_and_compactions() {
    let (world, node, writer) = cold(&small()).await;
    let primary = (&node, &writer);
    assert!(!page(primary, (100, 200), Forward, 1000).await.1);
    assert!(!page(primary, (200, 300), Forward, 1000).await.1);
    for first in 0..20 {
        put(&writer, (1001 + 2 * first..40_000).step_by(40).chain([201])).await.unwrap();
        world.settle().await;
    }
    publish(&writer, [(key(198).into(), None, 0)]).await;
    assert!(node.metric("compacted_bytes") > 0);
    assert_eq!(page(primary, (0, 203), Reverse, 4).await, (vec![202, 201, 200, 196], true));
    assert_eq!(page(primary, (295, 300), Forward, 9).await, (vec![296, 298], true));
    assert!(!page(primary, (295, 20_000), Forward, 20_000).await.1);
}

#[tokio::test(start_paused = true)]
async fn the_dead_rows_at_the_head_of_a_queue_are_scanned_once() {
    let (_world, node, writer) = cold(&small()).await;
    node.forest.limit_compactions(Some(0));
    publish(&writer, (0..30_000).map(|number| (key(number).into(), None, 0))).await;
    assert!(!page((&node, &writer), (0, u64::MAX), Forward, 1000).await.1);
    assert_eq!(page((&node, &writer), (0, u64::MAX), Forward, 1).await, (vec![30_000], true));
}

#[tokio::test(start_paused = true)]
async fn a_miss_makes_the_next_rows_known_too() {
    let (world, node, writer) = cold(&small()).await;
    assert!(!page((&node, &writer), (20, 24), Forward, 9).await.1);
    world.settle().await;
    assert_eq!(page((&node, &writer), (22, 30), Reverse, 9).await, (vec![28, 26, 24, 22], true));
}

#[tokio::test(start_paused = true)]
async fn short_ranges_that_follow_each_other_are_read_ahead() {
    let (world, node, writer) = cold(&small()).await;
    for start in (0..20_000).step_by(20) {
        let rows = page((&node, &writer), (start, start + 20), Forward, 100).await.0;
        assert_eq!(rows, Vec::from_iter((start..start + 20).step_by(2)));
        world.env.sleep(Duration::from_millis(50)).await;
    }
    // The ranges have crossed 300 blocks.
    assert!(node.metric("miss_gets") < 30);
}

#[tokio::test(start_paused = true)]
async fn rising_keys_are_known_as_they_are_written_though_nobody_has_read_any() {
    let (_world, node, writer) = cold(&Config::default()).await;
    for first in [50_000, 50_300] {
        put(&writer, first..first + 300).await.unwrap();
    }
    let expected = (50_200..50_600).rev().collect();
    assert_eq!(page((&node, &writer), (0, u64::MAX), Reverse, 400).await, (expected, true));
}

#[tokio::test(start_paused = true)]
async fn a_range_that_is_read_newest_first_keeps_only_its_newest_rows() {
    let world = World::new(1);
    let rows = [1, 2, 3].into_iter().chain(999..21_000);
    put(&world.node(&small(), None).claim().await, rows).await.unwrap();
    let node = world.node(&small(), None);
    let primary = (&node, &node.claim().await);
    world.settle().await;
    page(primary, (0, 500), Reverse, 2).await;
    put(primary.1, 4..10).await.unwrap();
    assert_eq!(page(primary, (0, 500), Reverse, 2).await, (vec![9, 8], true));
    assert_eq!(page(primary, (0, 500), Reverse, 3).await, (vec![9, 8, 7], false));
}

#[tokio::test(start_paused = true)]
async fn a_range_that_is_read_once_and_then_appended_to_is_in_the_hot_set() {
    let world = World::new(1);
    let config =
        Config { block_bytes: 64, hot_set_age: Duration::from_secs(10), ..Config::default() };
    let node = world.node(&config, None);
    let writer = node.claim().await;
    publish(&writer, []).await;
    put(&writer, [1, 2, 3, 601, 602]).await.unwrap();
    assert!(page((&node, &writer), (0, 500), Reverse, 2).await.1);
    put(&writer, [4]).await.unwrap();
    world.settle().await;

    let node = world.node(&config, None);
    let primary = (&node, &node.claim().await);
    world.settle().await;
    assert_eq!(page(primary, (0, 500), Reverse, 2).await, (vec![4, 3], true));
    assert!(!page(primary, (600, 700), Reverse, 2).await.1);
}

#[tokio::test(start_paused = true)]
async fn a_large_value_is_kept_and_so_are_cached_rows_when_a_flush_was_spilled() {
    let (world, node, writer) = cold(&Config::default()).await;
    let get = async |number| writer.view().unwrap().get(&key(number)).await.unwrap().unwrap().value;
    get(0).await;
    publish(&writer, [(key(1).into(), Some(vec![7; 2 << 20]), 0)]).await;
    let batch = writer.batch(records([(key(0).into(), Some(value(7)), 0)]), Timestamp::ZERO);
    let spilled = writer.spill(vec![batch]).await.unwrap();
    writer.publish(vec![spilled], head(Settings::default())).await.unwrap();
    world.settle().await;
    assert_eq!((get(0).await.into(), get(1).await.len()), (value(7), 2 << 20));
    assert_eq!(node.metric("row_hits"), 2);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_writes_much_evicts_its_own_rows_and_the_oldest_first() {
    let (world, node, writer) = cold(&Config { memory_bytes: 8 << 20, ..Config::default() }).await;
    put(&writer, 50_000..50_100).await.unwrap();
    let neighbour = node.forest.tree(PartitionId::new("neighbour", "store", 0).unwrap());
    let neighbour = neighbour.claim(&|| true).await.unwrap();
    for first in (0..100_000).step_by(1000) {
        put(&neighbour, first..first + 1000).await.unwrap();
        world.settle().await;
    }
    assert!(page((&node, &writer), (50_000, 50_100), Forward, 100).await.1);
    for (first, is_kept) in [(95_000, true), (10_000, false)] {
        assert_eq!(page((&node, &neighbour), (first, u64::MAX), Forward, 100).await.1, is_kept);
    }
}

/// What a replica has to answer.
#[derive(Clone)]
struct Model {
    meta: PartitionMeta,
    rows: BTreeMap<Vec<u8>, (Vec<u8>, Timestamp)>,
}

/// Few, so that reads meet again. Some follow others at once, or differ only beyond what a manifest
/// has of them.
fn any_key(random: &mut Rng) -> Vec<u8> {
    let mut key = vec![[0, 1, 2, 3, 4, 0xff][random.usize(..6)]];
    match random.u8(..8) {
        0 => {}
        1 => key.extend([9; 70].into_iter().chain([random.u8(..3)])),
        2 => key.extend([random.u8(..12), 0]),
        _ => key.push(random.u8(..12)),
    }
    key
}

impl Model {
    fn live_rows(&self, range: &KeyRange) -> Vec<Row> {
        let PartitionMeta { ref settings, stream_time, .. } = self.meta;
        let rows = self.rows.iter().filter(|(key, _)| range.contains(key));
        let rows = rows.filter(|(key, (_, written))| !settings.expired(key, *written, stream_time));
        let row = |(key, (value, written)): (&Vec<u8>, &(Vec<u8>, Timestamp))| Row {
            key: key.clone().into(),
            value: value.clone().into(),
            written: *written,
        };
        rows.map(row).collect()
    }

    async fn check(&self, random: &mut Rng, view: &View) {
        for _ in 0..8 {
            let key = any_key(random);
            if random.u8(..3) == 0 {
                let expected = self.live_rows(&KeyRange::between(&key, &[&key, &[0][..]].concat()));
                assert_eq!(Vec::from_iter(view.get(&key.into()).await.unwrap()), expected);
                continue;
            }
            let range = match random.u8(..6) {
                0 => KeyRange { start: key.into(), end: None },
                1 => KeyRange::between(&[], &key),
                2 => KeyRange::between(&key, &any_key(random)),
                _ => KeyRange::prefix(&key[..1]),
            };
            let (direction, mut rows) =
                ([Forward, Reverse][random.usize(..2)], self.live_rows(&range));
            if direction == Reverse {
                rows.reverse();
            }
            let max_rows = [1, 2, 3, 8, 1000][random.usize(..5)];
            let max_bytes = [100, 10_000, usize::MAX, usize::MAX][random.usize(..4)];
            let mut size_bytes = 0;
            let last = rows.iter().enumerate().position(|(index, row)| {
                size_bytes += row.key.len() + row.value.len();
                index + 1 == max_rows || size_bytes >= max_bytes
            });
            rows.truncate(last.map_or(usize::MAX, |last| last + 1));
            let page = view.page(&range, direction, max_rows, max_bytes).await.unwrap();
            assert_eq!((page.more, Row::all_of(&page)), (last.is_some(), rows));
        }
    }

    /// Makes a few changes, and now and then makes the store anew.
    fn change(&mut self, random: &mut Rng) -> Vec<Update> {
        if random.u8(..50) == 0 {
            self.meta.incarnation = Incarnation(self.meta.incarnation.0 + 1);
            self.rows.clear();
        }
        let count = random.u8(..14);
        let change = |_| {
            self.meta.stream_time.0 += random.u64(..2);
            let (mut key, now) = (any_key(random), self.meta.stream_time);
            if random.u8(..4) == 0 {
                key = [&key[..1], &[12], &now.0.to_be_bytes()].concat();
            }
            // The largest take a span each, and make a flush that is applied in steps.
            let size_bytes = [0, 8, 8, 8, 8, 100, 3000, 3000, 9000, 100_000][random.usize(..10)];
            let new = (random.u8(..3) > 0).then(|| vec![random.u8(..); size_bytes]);
            match &new {
                Some(new) => self.rows.insert(key.clone(), (new.clone(), now)),
                None => self.rows.remove(&key),
            };
            (key, new, now.0)
        };
        (0..count).map(change).collect()
    }
}

/// Reads both the version before and the one after, while the flush is under way.
async fn flush_and_read(random: &mut Rng, writer: &Writer, model: &mut Model, world: &World) {
    let old = model.clone();
    let mut batch = writer.batch(records(model.change(random)), old.meta.stream_time);
    if random.u8(..6) == 0 && old.meta.incarnation == model.meta.incarnation {
        batch = writer.spill(vec![batch]).await.unwrap();
    }
    let read = async {
        for _ in 0..4 {
            world.env.sleep(Duration::from_millis(20 * random.u64(..2))).await;
            let view = writer.view().unwrap();
            let is_new = view.meta().offset == Offset(model.meta.offset.0 + 1);
            if is_new { &*model } else { &old }.check(random, &view).await;
        }
    };
    let meta = PartitionMeta { offset: Offset(model.meta.offset.0 + 1), ..model.meta.clone() };
    join(writer.publish(vec![batch], meta.clone()), read).await.0.unwrap();
    model.meta = meta;
}

#[tokio::test(start_paused = true)]
async fn random_reads_agree_with_a_map_through_flushes_compactions_expiry_eviction_and_takeovers() {
    let (mut hits, mut loads) = (0, 0);
    for seed in 0..72 {
        let (world, random) = (World::new(seed), &mut Rng::with_seed(seed));
        let config = Config {
            memory_bytes: [600 << 10, 2 << 20, 1 << 30][seed as usize % 3],
            file_bytes: [2000, 1 << 20][random.usize(..2)],
            block_bytes: 256,
            hot_set_age: Duration::from_millis(300),
            delete_grace: Duration::from_secs(3600),
            ..Config::default()
        };
        // A disk cache that is too small for any file still changes what is kept.
        let node = || world.node(&config, (seed % 8 == 7).then(|| Disk::new(1)));
        let (mut primary, mut standby) = (node(), node());
        let prefix = [Prefix::NONE, Prefix::Bytes(1)][random.usize(..2)];
        let meta = head(Settings::new([0, 60][seed as usize % 2], prefix));
        let mut writer = primary.claim().await;
        writer.publish(Vec::new(), meta.clone()).await.unwrap();
        let mut model = Model { meta, rows: BTreeMap::new() };
        let mut pinned = (writer.view().unwrap(), model.clone());
        for _ in 0..80 {
            flush_and_read(random, &writer, &mut model, &world).await;
            model.check(random, &writer.view().unwrap()).await;
            pinned.1.check(random, &pinned.0).await;
            let update = writer.manifest_update().borrow().bytes.clone();
            match random.u8(..16) {
                0..2 => pinned = (writer.view().unwrap(), model.clone()),
                2..5 => {
                    match random.bool() {
                        true => standby.tree.follow(update).await.unwrap(),
                        false => standby.tree.follow_as_move_target(update).await.unwrap(),
                    }
                    model.check(random, &standby.tree.view().unwrap()).await;
                }
                5 => {
                    hits += primary.metric("row_hits");
                    loads += primary.metric("hot_sets_loaded");
                    drop(writer);
                    primary = std::mem::replace(&mut standby, node());
                    writer = primary.claim().await;
                }
                6..8 => writer.view().unwrap().verify_cache().await.unwrap(),
                _ => {}
            }
        }
    }
    assert!(hits > 50_000 && loads > 100, "{hits} hits, {loads} loads");
}
