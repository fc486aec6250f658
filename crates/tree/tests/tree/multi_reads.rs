//! Many lookups in one request, which are parked and resumed in any order.

use std::collections::BTreeMap;

use fastrand::Rng;
use tidemark_protocol::{
    Direction, KeyRange, Prefix, QueryRef, RangeRef, ResultRef, Settings, Timestamp,
};
use tidemark_tree::{Config, DeadRows, PartitionMeta, ReadLimits, ReadOutput, multi_read};

use crate::world::{Disk, Node, World, head, key, put, records, value};

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// The rows of each query that has a result, by its number. A get's have no key.
pub async fn read(
    node: &Node,
    queries: &[QueryRef<'_>],
    max_bytes: usize,
    skip_cold: bool,
) -> BTreeMap<usize, Rows> {
    let (view, memory) = (node.tree.view().unwrap(), &node.forest.read_memory());
    let limits = ReadLimits {
        page_rows: usize::MAX,
        page_bytes: usize::MAX,
        memory,
        skip_cold,
        cut_cold: false,
        dead_rows: DeadRows::Pass,
    };
    let mut output = ReadOutput::new(max_bytes);
    multi_read([&view].into_iter(), queries.iter().copied(), limits, &mut output).await.unwrap();
    let (results, mut found) = (output.finish(), BTreeMap::new());
    let mut rest = &results[..];
    while let Some(result) = ResultRef::take(&mut rest) {
        assert!(result.fits(queries[result.query]));
        let rows = result.records().map(|row| (row.key.to_vec(), row.value.unwrap().to_vec()));
        assert!(found.insert(result.query, rows.collect()).is_none());
    }
    found
}

fn expected(model: &BTreeMap<Vec<u8>, Vec<u8>>, query: QueryRef<'_>) -> Rows {
    match query {
        QueryRef::Get(_, key) => Vec::from_iter(model.get(key).map(|it| (Vec::new(), it.clone()))),
        QueryRef::Range(_, RangeRef { keys, direction, limit }) => {
            let rows = direction.arrange(model.iter()).filter(|(key, _)| keys.contains(key));
            rows.take(limit).map(|(key, value)| (key.clone(), value.clone())).collect()
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_result_agrees_with_a_map_wherever_its_blocks_are() {
    for seed in 0..12 {
        let (world, rng, disk) = (World::new(seed), &mut Rng::with_seed(seed), Disk::new(1 << 30));
        *disk.has_room.lock() = seed % 2 == 1;
        let config = Config { file_bytes: 32 << 10, memory_bytes: 64 << 20, ..Config::default() };
        let node = world.node(&config, Some(disk.clone()));
        node.forest.limit_compactions(Some(0));
        let (writer, mut model) = (node.claim().await, BTreeMap::new());
        let random_key = |rng: &mut Rng| vec![rng.u8(..30), rng.u8(..60)];
        for _ in 0..6 {
            let mut updates = Vec::new();
            for _ in 0..400 {
                // Some blocks are large, and some are so only once they are unpacked.
                let len = if rng.u8(..60) == 0 { 40_000 } else { rng.usize(..200) };
                let top = if rng.bool() { 0 } else { u8::MAX };
                let value: Vec<_> = (0..len).map(|_| rng.u8(..=top)).collect();
                let (key, value) = (random_key(rng), (rng.u8(..5) > 0).then_some(value));
                match value.clone() {
                    Some(value) => model.insert(key.clone(), value),
                    None => model.remove(&key),
                };
                updates.push((key, value, 0));
            }
            let settings = Settings::new(0, Prefix::Bytes(seed as u32 % 2));
            let batch = writer.batch(records(updates), Timestamp::ZERO);
            writer.publish(vec![batch], head(settings)).await.unwrap();
        }
        // Each node starts with no index, and of the disk's files some are gone and some are spoiled.
        for round in 0..6 {
            let node = world.node(&config, (round % 3 > 0).then(|| disk.clone()));
            node.refresh().await;
            disk.files().retain(|_, _| rng.u8(..10) > 0);
            let spoiled = disk.files().keys().nth(rng.usize(..8)).cloned();
            spoiled.map(|path| disk.files().insert(path, vec![0; 50_000].into()));
            let keys: Vec<_> = (0..150).map(|_| random_key(rng)).collect();
            let range = |key: &Vec<u8>| match rng.u8(..3) {
                0 => KeyRange::between(key, &random_key(rng)),
                _ => KeyRange::prefix(&key[..1]),
            };
            let ranges: Vec<_> = keys.iter().map(range).collect();
            let query = |(key, keys): (_, _)| {
                let direction = if rng.bool() { Direction::Forward } else { Direction::Reverse };
                let (keys, limit) = (From::from(keys), [1, 10, 300][rng.usize(..3)]);
                let range = QueryRef::Range(0, RangeRef { keys, direction, limit });
                if rng.bool() { QueryRef::Get(0, Vec::as_slice(key)) } else { range }
            };
            let mut queries: Vec<_> = keys.iter().zip(&ranges).map(query).collect();
            let (max_bytes, skip_cold) = ([50_000, usize::MAX][rng.usize(..2)], rng.bool());
            while !queries.is_empty() {
                let found = read(&node, &queries, max_bytes, skip_cold).await;
                assert!(found.contains_key(&0) || skip_cold && !found.is_empty());
                for (number, rows) in found.into_iter().rev() {
                    assert!(rows == expected(&model, queries.remove(number)), "seed {seed}");
                }
            }
            // A node without a disk may still be reading ahead.
            if round % 3 == 0 {
                world.settle().await;
            }
            assert_eq!(node.metric("read_buffer_bytes"), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn warm_lookups_need_not_wait_for_cold_ones_which_then_cost_no_get() {
    let world = World::new(1);
    put(&world.node(&Config::default(), None).claim().await, 0..20_000).await.unwrap();
    let node = world.node(&Config::default(), None);
    node.refresh().await;
    world.settle().await;
    let keys = [key(19_000), key(5), key(30_000)];
    let [cold, warm, absent] = [0, 1, 2].map(|index| QueryRef::Get(0, &keys[index]));
    read(&node, &[warm], usize::MAX, false).await;
    let gets = node.metric("miss_gets");

    let found = read(&node, &[cold, warm, absent], usize::MAX, true).await;
    assert_eq!(found, [(1, vec![(Vec::new(), value(5))]), (2, Vec::new())].into());
    assert_eq!(node.metric("miss_gets"), gets);
    let found = read(&node, &[cold], usize::MAX, true).await;
    assert_eq!(found, [(0, vec![(Vec::new(), value(19_000))])].into());
}

#[tokio::test(start_paused = true)]
async fn a_range_over_several_blocks_of_a_run_is_one_read_of_the_disk() {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    put(&world.node(&Config::default(), Some(disk.clone())).claim().await, 0..20_000)
        .await
        .unwrap();
    let node = world.node(&Config::default(), Some(disk));
    node.refresh().await;
    world.settle().await;
    read(&node, &[QueryRef::Get(0, &key(0))], usize::MAX, false).await;
    for (first, rows) in [(1000, 60), (5000, 300)] {
        let (keys, before) =
            (KeyRange::between(&key(first), &key(first + rows)), node.metric("disk_hits"));
        let range = RangeRef { keys: (&keys).into(), direction: Direction::Reverse, limit: 1000 };
        let found = read(&node, &[QueryRef::Range(0, range)], usize::MAX, false).await;
        assert_eq!((found[&0].len() as u64, node.metric("disk_hits") - before), (rows, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_have_expired_for_the_reader_use_up_no_limit_and_stay_for_others() {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    let node = world.node(&Config::default(), Some(disk.clone()));
    let writer = node.claim().await;
    let rows = (0..100).map(|number| (key(number).to_vec(), Some(value(number)), number));
    let settings = Settings { retention_ms: 1000, ..Settings::default() };
    let meta = PartitionMeta { stream_time: Timestamp(99), ..head(settings) };
    writer.publish(vec![writer.batch(records(rows), Timestamp::ZERO)], meta).await.unwrap();
    // A page that comes from storage is one that the row cache would take.
    disk.files().clear();
    for (reader_ms, first) in [(1049, 50), (1049, 50), (0, 0)] {
        let view = node.tree.view().unwrap().for_reader_at(Timestamp(reader_ms));
        let page = view.page(&KeyRange::prefix(&[]), Direction::Forward, 1, usize::MAX).await;
        assert_eq!(page.unwrap().rows.iter().next().unwrap().key, key(first));
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_of_an_entity_reads_only_the_runs_that_it_needs_though_no_prefix_is_declared() {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    let node = world.node(&Config::default(), Some(disk.clone()));
    node.forest.limit_compactions(Some(0));
    let (writer, entity) = (node.claim().await, |number: u64| key(number.reverse_bits() >> 54));
    let event = |time: u64| [entity(time % 1000), key(time)].concat();
    // Every run has an event of each entity below 1,000.
    for run in 0..5 {
        let events = (run * 1000..(run + 1) * 1000).map(|time| (event(time), Some(value(0)), 0));
        let batch = writer.batch(records(events), Timestamp::ZERO);
        writer.publish(vec![batch], head(Settings::default())).await.unwrap();
    }
    let node = world.node(&Config::default(), Some(disk));
    assert_eq!(node.refresh().await.runs(), 5);
    read(&node, &[QueryRef::Get(0, &event(0))], usize::MAX, false).await;
    world.settle().await;
    let cases = [
        (1001, Direction::Forward, None),
        (7, Direction::Forward, Some(7)),
        (9, Direction::Reverse, Some(4009)),
    ];
    for (number, direction, time) in cases {
        let (keys, before) = (KeyRange::prefix(&entity(number)), node.metric("disk_hits"));
        let range = QueryRef::Range(0, RangeRef { keys: (&keys).into(), direction, limit: 1 });
        let found = read(&node, &[range], usize::MAX, false).await;
        assert_eq!(found[&0].first().map(|row| row.0.clone()), time.map(event));
        assert_eq!(node.metric("disk_hits") - before, u64::from(time.is_some()));
    }
}

/// What reading an entity's newest `limit` events takes, if each of five runs has `events_per_run` of them.
/// Unless it `is_counted`, the prefix is guessed, and files that are written before any range count no rows.
async fn waves_and_reads(
    events_per_run: u64,
    (limit, is_counted): (usize, bool),
    disk_has_room: bool,
) -> (u128, u64) {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    let node = world.node(&Config::default(), Some(disk.clone()));
    node.forest.limit_compactions(Some(0));
    let prefix = if is_counted { Prefix::Bytes(8) } else { Prefix::NONE };
    let (writer, settings) = (node.claim().await, Settings { prefix, ..Settings::default() });
    let (entities, rows) = (1000, 1000 * events_per_run);
    let entity_at = |time: u64| time * 7919 % entities;
    let event = |time: u64| [key(entity_at(time)), key(time)].concat();
    for run in 0..5 {
        let events = (run * rows..(run + 1) * rows).map(|time| (event(time), Some(vec![1]), 0));
        let batch = writer.batch(records(events), Timestamp::ZERO);
        writer.publish(vec![batch], head(settings.clone())).await.unwrap();
    }
    let node = world.node(&Config::default(), Some(disk.clone()));
    assert_eq!(node.refresh().await.runs(), 5);
    read(&node, &[QueryRef::Get(0, &event(0))], usize::MAX, false).await;
    world.settle().await;
    (*disk.latency.lock(), *disk.has_room.lock()) = (Some(world.env.clone()), disk_has_room);

    let (began, before, entity) = (world.env.now(), node.metric("disk_hits"), entities / 2);
    let keys = KeyRange::prefix(&key(entity));
    let range = RangeRef { keys: (&keys).into(), direction: Direction::Reverse, limit };
    let found = read(&node, &[QueryRef::Range(0, range)], usize::MAX, false).await;
    let newest =
        (0..5 * rows).rev().filter(|&time| entity_at(time) == entity).take(limit).map(event);
    assert!(found[&0].iter().map(|row| row.0.clone()).eq(newest));
    ((world.env.now() - began).as_millis(), node.metric("disk_hits") - before)
}

#[tokio::test(start_paused = true)]
async fn a_short_range_reads_its_runs_in_one_wave_while_the_disk_has_room() {
    assert_eq!(waves_and_reads(1, (10, false), true).await, (1, 5));
    assert_eq!(waves_and_reads(1, (10, false), false).await, (5, 5));
}

#[tokio::test(start_paused = true)]
async fn a_short_range_whose_rows_are_counted_takes_one_wave_on_a_busy_disk_too() {
    assert_eq!(waves_and_reads(1, (10, true), false).await, (1, 5));
}

#[tokio::test(start_paused = true)]
async fn a_short_range_reads_no_run_that_the_younger_ones_make_needless() {
    for is_counted in [false, true] {
        assert_eq!(waves_and_reads(1, (3, is_counted), true).await, (1, 3));
        assert_eq!(waves_and_reads(1, (1, is_counted), true).await, (1, 1));
        assert_eq!(waves_and_reads(40, (10, is_counted), true).await, (1, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_in_reverse_that_reads_ahead_to_the_start_of_a_file_misses_no_row() {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    let config = Config { block_bytes: 256, ..Config::default() };
    put(&world.node(&config, Some(disk.clone())).claim().await, 0..2000).await.unwrap();
    let (keys, direction) = (KeyRange::between(&[], &key(300)), Direction::Reverse);
    for limit in (200..320).step_by(5) {
        let node = world.node(&config, Some(disk.clone()));
        node.refresh().await;
        world.settle().await;
        let range = RangeRef { keys: (&keys).into(), direction, limit };
        let found = read(&node, &[QueryRef::Range(0, range)], usize::MAX, false).await;
        let expected = (0..300).rev().take(limit).map(|it| (key(it).to_vec(), value(it)));
        assert!(found[&0].iter().cloned().eq(expected), "{} rows of {limit}", found[&0].len());
    }
}

/// A node without a disk that has read 5 rows from key 1000 on.
async fn partly_warm(world: &World) -> Node {
    put(&world.node(&Config::default(), None).claim().await, 0..40_000).await.unwrap();
    let node = world.node(&Config { memory_bytes: 2 << 20, ..Config::default() }, None);
    let keys = KeyRange { start: key(1000), end: None };
    node.refresh().await.page(&keys, Direction::Forward, 5, usize::MAX).await.unwrap();
    node
}

/// How many rows a range from there gets that may be cut, and whether it waits for object storage.
async fn read_with_cut(node: &Node, limit: usize) -> (usize, bool) {
    let keys = KeyRange { start: key(1000), end: None };
    let range = RangeRef { keys: (&keys).into(), direction: Direction::Forward, limit };
    let (view, memory) = (node.tree.view().unwrap(), &node.forest.read_memory());
    let limits = ReadLimits {
        page_rows: usize::MAX,
        page_bytes: usize::MAX,
        memory,
        skip_cold: false,
        cut_cold: true,
        dead_rows: DeadRows::Pass,
    };
    let (queries, mut output) = ([QueryRef::Range(0, range)], ReadOutput::new(usize::MAX));
    multi_read([&view].into_iter(), queries.into_iter(), limits, &mut output).await.unwrap();
    let has_waited = !output.storage_wait.is_zero();
    let results = output.finish();
    let result = ResultRef::take(&mut &results[..]).unwrap();
    assert!(result.more && result.records().zip(1000..).all(|(row, at)| row.key == key(at)));
    (result.records().count(), has_waited)
}

#[tokio::test(start_paused = true)]
async fn a_range_that_may_be_cut_ends_with_its_known_rows_and_the_rest_is_read_ahead() {
    let world = World::new(1);
    let node = partly_warm(&world).await;
    assert_eq!(read_with_cut(&node, 300).await, (5, false));
    world.settle().await;
    assert_eq!(read_with_cut(&node, 300).await, (300, false));
}

#[tokio::test(start_paused = true)]
async fn a_range_that_is_too_long_for_the_row_cache_is_not_cut() {
    let world = World::new(1);
    assert_eq!(read_with_cut(&partly_warm(&world).await, 2000).await.0, 2000);
}

/// It is unpacked and then copied, and its file is too small to count for either.
#[tokio::test(start_paused = true)]
async fn a_huge_row_that_compresses_is_lent_memory_for_both_of_its_copies() {
    const ROW_BYTES: usize = 4 << 20;
    for disk in [None, Some(Disk::new(1 << 30))] {
        let world = World::new(1);
        let node = world.node(&Config { memory_bytes: 8 << 20, ..Config::default() }, disk);
        let (writer, key) = (node.claim().await, key(0));
        let row = records([(key.to_vec(), Some(vec![0; ROW_BYTES]), 0)]);
        let meta = head(Settings::default());
        writer.publish(vec![writer.batch(row, Timestamp::ZERO)], meta).await.unwrap();
        let view = writer.view().unwrap();
        let limits = ReadLimits {
            page_rows: 1,
            page_bytes: 1,
            memory: &node.forest.read_memory(),
            skip_cold: false,
            cut_cold: false,
            dead_rows: DeadRows::Pass,
        };
        let (queries, mut output) = ([QueryRef::Get(0, &key)].into_iter(), ReadOutput::new(1));
        multi_read([&view].into_iter(), queries, limits, &mut output).await.unwrap();
        assert!(output.len_bytes() > ROW_BYTES);
        assert!(node.metric("read_buffer_bytes") > 2 * ROW_BYTES as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn gets_read_no_more_large_rows_from_the_disk_than_their_reply_has_room_for() {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    let half_random = |number| {
        let mut value = vec![0; 100_000];
        Rng::with_seed(number).fill(&mut value[..50_000]);
        value
    };
    let writer = world.node(&Config::default(), Some(disk.clone())).claim().await;
    let rows = records((0..30).map(|number| (key(number).to_vec(), Some(half_random(number)), 0)));
    writer
        .publish(vec![writer.batch(rows, Timestamp::ZERO)], head(Settings::default()))
        .await
        .unwrap();
    let node = world.node(&Config::default(), Some(disk));
    node.refresh().await;
    read(&node, &[QueryRef::Get(0, &key(29))], usize::MAX, false).await;
    world.settle().await;

    let (keys, before) = (Vec::from_iter((0..29).map(key)), node.metric("disk_hits"));
    let queries = Vec::from_iter(keys.iter().map(|key| QueryRef::Get(0, key)));
    let found = read(&node, &queries, 1 << 20, false).await;
    assert!(found.iter().all(|(&number, rows)| rows[0].1 == half_random(number as u64)));
    assert_eq!((found.len(), node.metric("disk_hits") - before), (11, 11));
}

#[tokio::test(start_paused = true)]
async fn gets_of_sorted_keys_read_each_block_from_the_disk_once() {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    put(&world.node(&Config::default(), Some(disk.clone())).claim().await, 0..20_000)
        .await
        .unwrap();
    for is_spoiled in [false, true] {
        let node = world.node(&Config::default(), Some(disk.clone()));
        node.refresh().await;
        world.settle().await;
        if is_spoiled {
            let path = disk.files().keys().next().cloned().unwrap();
            disk.files().insert(path, vec![0; 1 << 20].into());
        }
        let keys: Vec<_> = (0..1000).map(key).collect();
        let queries: Vec<_> = keys.iter().map(|key| QueryRef::Get(0, key)).collect();
        *disk.reads.lock() = 0;
        let found = read(&node, &queries, usize::MAX, false).await;
        assert!(found.into_values().eq((0..1000).map(|it| vec![(Vec::new(), value(it))])));
        let reads = *disk.reads.lock();
        assert!((1..100).contains(&reads), "{reads} reads");
    }
}
