//! The row cache, and the hot set.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tidemark_limits::MemoryLedger;
use tidemark_protocol::{Direction, Incarnation, KeyRange, Prefix, Settings, Timestamp};
use tidemark_storage::Bucket;
use tidemark_tree::{Config, PartitionMeta, Row, View, Warmth, Writer};

use crate::world::{LATENCY, Node, World, head, key, put, records, value};

const HOT_SET_AGE: Duration = Duration::from_secs(10);
const ROWS: u64 = 20_000;

/// Its memory holds a fifth of the rows.
fn small() -> Config {
    let (memory_bytes, file_bytes) = (512 << 10, 16 << 10);
    Config { memory_bytes, file_bytes, hot_set_age: HOT_SET_AGE, ..Config::default() }
}

/// One in every block, or more.
fn hot_rows() -> impl Iterator<Item = u64> {
    (0..ROWS).step_by(50)
}

/// Reads the rows side by side, and says how many GETs that took.
async fn read(node: &Node, numbers: impl Iterator<Item = u64>) -> u64 {
    let (view, before) = (&node.tree.view().unwrap(), node.metric("miss_gets"));
    let get = async |number| {
        assert_eq!(view.get(&key(number)).await.unwrap().unwrap().value, value(number));
    };
    join_all(numbers.map(get)).await;
    node.metric("miss_gets") - before
}

/// A primary that has the hot rows in memory, and has saved them.
async fn warm() -> (World, Node, Writer) {
    let world = World::new(1);
    put(&world.node(&small(), None).claim().await, 0..ROWS).await.unwrap();
    let node = world.node(&small(), None);
    let writer = node.claim().await;
    for _ in 0..2 {
        read(&node, hot_rows()).await;
    }
    world.settle().await;
    assert_eq!(node.metric("hot_sets_saved"), 1);
    (world, node, writer)
}

fn hot_set_part(writer: &Writer) -> String {
    writer.view().unwrap().hot_set_files().next().unwrap().into()
}

#[tokio::test(start_paused = true)]
async fn a_hot_set_goes_once_its_rows_are_deleted_and_compacted_away() {
    let (world, _node, writer) = warm().await;
    let deletes = (0..ROWS).map(|number| (key(number).into(), None, 20));
    let batch = writer.batch(records(deletes.collect::<Vec<_>>()), Timestamp::ZERO);
    writer.publish(vec![batch], head(Settings::default())).await.unwrap();
    world.settle().await;
    let view = writer.view().unwrap();
    assert_eq!((view.stored_bytes(), view.hot_set_files().count()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_hot_set_outlasts_a_flush_that_merges_with_all_runs() {
    let world = World::new(1);
    put(&world.node(&small(), None).claim().await, 0..400).await.unwrap();
    let node = world.node(&small(), None);
    let writer = node.claim().await;
    for _ in 0..2 {
        read(&node, 0..400).await;
        world.env.sleep(HOT_SET_AGE).await;
    }
    world.settle().await;
    let part = hot_set_part(&writer);
    for _ in 0..12 {
        put(&writer, 0..400).await.unwrap();
        let view = writer.view().unwrap();
        assert!(view.hot_set_files().any(|file| file == part), "the hot set is gone");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hot_set_is_not_saved_if_its_rows_were_deleted_during_its_upload() {
    let world = World::new(1);
    put(&world.node(&small(), None).claim().await, 0..ROWS).await.unwrap();
    let node = world.node(&Config::default(), None);
    let writer = node.claim().await;
    for _ in 0..2 {
        read(&node, hot_rows()).await;
    }
    node.link.state.lock().hanging = 1;
    let delete = async {
        world.env.sleep(Duration::from_millis(100)).await;
        assert_eq!(node.link.state.lock().hanging, 0);
        let deletes = (0..ROWS).map(|number| (key(number).into(), None, 20));
        let batch = writer.batch(records(deletes), Timestamp::ZERO);
        writer.publish(vec![batch], head(Settings::default())).await.unwrap();
        world.env.sleep(Duration::from_secs(2)).await;
        assert_eq!(writer.view().unwrap().stored_bytes(), 0);
    };
    tokio::join!(biased; writer.save_hot_set(), delete);
    world.settle().await;
    assert_eq!(world.stored_bytes().await, 0, "the deleted rows are kept");
}

#[tokio::test(start_paused = true)]
async fn reads_that_give_up_leave_their_files_queue_for_gets() {
    let world = World::new(1);
    let config = Config { gets_per_s: 1, ..Config::default() };
    put(&world.node(&config, None).claim().await, 0..ROWS).await.unwrap();
    let node = world.node(&config, None);
    let view = node.refresh().await;
    read(&node, 0..1).await;
    let before = node.metric("miss_gets");
    for number in hot_rows().skip(1) {
        let gave_up = world.env.timeout(Duration::from_millis(1), view.get(&key(number))).await;
        assert!(gave_up.is_err());
    }
    let sent = node.metric("miss_gets");
    assert!(sent <= before + 2, "GETs are not scarce");
    world.settle().await;
    assert_eq!(node.metric("miss_gets"), sent, "blocks are fetched for nobody");
}

#[tokio::test(start_paused = true)]
async fn misses_that_wait_together_share_a_get() {
    let world = World::new(1);
    put(&world.node(&Config::default(), None).claim().await, 0..ROWS).await.unwrap();
    let node = world.node(&Config::default(), None);
    node.refresh().await;
    world.settle().await;
    // The file is over 2 MB, and a GET spans one at most.
    assert_eq!(read(&node, hot_rows()).await, 3);
}

#[tokio::test(start_paused = true)]
async fn scattered_hot_rows_outlast_compactions_and_a_scan_by_key() {
    let (world, node, writer) = warm().await;
    for first in 0..50 {
        put(&writer, (first..ROWS).step_by(50).filter(|number| number % 100 != 0)).await.unwrap();
        world.settle().await;
    }
    assert!(node.metric("compacted_bytes") > 100 * ROWS);
    for first in (0..ROWS).step_by(100) {
        read(&node, first..first + 100).await;
        assert!(
            node.metric("cache_bytes") + node.metric("index_filter_bytes") <= small().memory_bytes
        );
    }
    assert_eq!(read(&node, hot_rows()).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_new_primary_loads_the_hot_set_and_catches_it_up() {
    let (world, _node, writer) = warm().await;
    let changes = [(key(1).into(), None, 0), (key(50).into(), None, 0)];
    let batch = writer.batch(records(changes), Timestamp::ZERO);
    writer.publish(vec![batch], head(Settings::default())).await.unwrap();
    let files = writer.view().unwrap().files().count() as u64;
    drop(writer);

    let node = world.node(&small(), None);
    let writer = node.claim().await;
    world.settle().await;
    // The hot set has the indexes of 24 files.
    assert_eq!(node.metric("background_gets"), files - 24);
    assert_eq!(writer.view().unwrap().get(&key(50)).await, Ok(None));
    assert_eq!(read(&node, hot_rows().filter(|&number| number != 50)).await, 0);
    assert_eq!(node.metric("miss_gets"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_row_that_a_compaction_removed_before_it_was_cut_short_does_not_come_back_with_the_hot_set()
 {
    let (world, node, writer) = warm().await;
    let hot_set = hot_set_part(&writer);
    node.forest.limit_compactions(Some(100_000));
    let deletes = (0..300).chain((300..ROWS).step_by(100));
    let deletes = deletes.map(|number| (key(number).into(), None, 0));
    let changes = records(deletes.chain([(key(301).into(), Some(value(301)), 1)]));
    let batch = writer.batch(changes, Timestamp::ZERO);
    writer.publish(vec![batch], head(Settings::default())).await.unwrap();
    let rows_before = node.metric("rows");
    while node.metric("rows") == rows_before {
        // Ranges over dead rows bring on a compaction of the whole tree. At a later stream time
        // than the manifest's, the row cache does not answer them.
        let view = writer.view().unwrap().with_unflushed(Vec::new(), Timestamp(2));
        view.page(&KeyRange::all(), Direction::Forward, 1, usize::MAX).await.unwrap();
        world.env.sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(node.metric("runs"), 2);
    drop((writer, node));

    // The next primary compactions the young runs alone, and drops the tombstones that hide nothing now.
    let node = world.node(&Config { hot_set_age: HOT_SET_AGE * 10_000, ..small() }, None);
    let writer = node.claim().await;
    for first in 0..20 {
        put(&writer, (1001 + 2 * first..ROWS).step_by(100)).await.unwrap();
        world.settle().await;
    }
    assert_eq!(hot_set_part(&writer), hot_set);
    drop((writer, node));

    let writer = world.node(&small(), None).claim().await;
    world.settle().await;
    assert_eq!(writer.view().unwrap().get(&key(0)).await, Ok(None));
    // That get ends at the filters, unless one of them errs.
    assert_eq!(writer.view().unwrap().verify_cache().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_row_that_a_compaction_had_not_reached_when_it_was_cut_short_stays_deleted() {
    let (world, node, writer) = warm().await;
    node.forest.limit_compactions(Some(0));
    let publish = async |writer: &Writer, changes: Vec<_>| {
        let batch = writer.batch(records(changes), Timestamp::ZERO);
        writer.publish(vec![batch], head(Settings::default())).await.unwrap();
    };
    // The highest key is written before a low one, which the compaction's first stage takes.
    let puts = [(ROWS, 10), (301, 20)].map(|(it, time)| (key(it).into(), Some(value(it)), time));
    let deletes = (0..300).chain((302..ROWS).step_by(100)).map(|it| (key(it).into(), None, 20));
    publish(&writer, puts.into_iter().chain(deletes).collect()).await;
    // Only a range that the hot set knows can show the row: a get would end at the filters.
    let last_rows = async |writer: &Writer| {
        let (view, last) = (writer.view().unwrap(), KeyRange { start: key(ROWS - 1), end: None });
        view.page(&last, Direction::Forward, 9, usize::MAX).await.unwrap().rows.len()
    };
    for _ in 0..2 {
        assert_eq!(last_rows(&writer).await, 2);
        read(&node, (1..=ROWS).rev().step_by(75).take(250)).await;
    }
    world.settle().await;
    assert!(node.metric("hot_sets_saved") > 1);
    let (hot_set, rows_before) = (hot_set_part(&writer), node.metric("rows"));
    node.forest.limit_compactions(Some(100_000));
    while node.metric("rows") == rows_before {
        let view = writer.view().unwrap().with_unflushed(Vec::new(), Timestamp(21));
        view.page(&KeyRange::all(), Direction::Forward, 1, usize::MAX).await.unwrap();
        world.env.sleep(Duration::from_millis(10)).await;
    }
    assert!(writer.view().unwrap().is_half_compacted());
    drop((writer, node));

    // The next primary compacts the young runs alone, and drops the row with its tombstone.
    let node = world.node(&Config { hot_set_age: HOT_SET_AGE * 10_000, ..small() }, None);
    let writer = node.claim().await;
    publish(&writer, vec![(key(ROWS).into(), None, 30)]).await;
    for first in 0..20 {
        put(&writer, (1001 + 2 * first..ROWS).step_by(100)).await.unwrap();
        world.settle().await;
    }
    assert_eq!(hot_set_part(&writer), hot_set);
    drop((writer, node));

    let writer = world.node(&small(), None).claim().await;
    world.settle().await;
    assert_eq!(last_rows(&writer).await, 1, "the deleted row is back");
    assert_eq!(writer.view().unwrap().verify_cache().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_standby_loads_it_if_it_is_told_to_or_is_woken_or_inherits() {
    let (world, _node, writer) = warm().await;
    let manifest_update = writer.manifest_update().borrow().bytes.clone();
    let standby = |warmth| world.node(&Config { warmth, ..small() }, None);
    let nodes = [Warmth::HotSet, Warmth::None, Warmth::None, Warmth::None].map(standby);
    for node in &nodes {
        node.tree.follow(manifest_update.clone()).await.unwrap();
    }
    nodes[1].tree.wake();
    world.settle().await;
    nodes[2].tree.follow_as_move_target(manifest_update).await.unwrap();
    let gets = join_all(nodes.iter().map(|node| read(node, hot_rows()))).await;
    assert!(gets[..3] == [0; 3] && gets[3] > 100, "{gets:?}");
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_in_line_are_answered_by_the_hot_set() {
    let (world, _node, writer) = warm().await;
    drop(writer);
    let node = world.node(&Config { gets_per_s: 100, ..Config::default() }, None);
    let files = node.claim().await.view().unwrap().files().count() as u64;
    read(&node, hot_rows()).await;
    world.settle().await;
    // On their own they would take a second GET of each file.
    let gets = node.metric("miss_gets") + node.metric("background_gets");
    assert!(gets < files + files / 8, "{gets} GETs for {files} files");
}

#[tokio::test(start_paused = true)]
async fn reads_leave_storage_alone_while_the_hot_set_is_about_to_answer_them() {
    let (world, _node, writer) = warm().await;
    drop(writer);
    let node = world.node(&Config { gets_per_s: 10_000, ..Config::default() }, None);
    let _writer = node.claim().await;
    assert_eq!(read(&node, hot_rows()).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_move_target_gets_the_rows_that_became_hot_since_the_last_save() {
    let (world, node, writer) = warm().await;
    let late_rows = || (25..ROWS).step_by(500);
    for _ in 0..2 {
        read(&node, late_rows()).await;
    }
    writer.save_hot_set().await;
    let (move_target, manifest_update) =
        (world.node(&small(), None), writer.manifest_update().borrow().bytes.clone());
    move_target.tree.follow_as_move_target(manifest_update).await.unwrap();
    assert_eq!(read(&move_target, hot_rows().chain(late_rows())).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_move_target_takes_indexes_and_filters_from_the_hot_set_as_a_successor_does() {
    let (world, config) = (World::new(1), Config { file_bytes: 1 << 20, ..small() });
    let node = world.node(&Config { memory_bytes: 4 << 20, ..config.clone() }, None);
    let writer = node.claim().await;
    node.forest.limit_compactions(Some(0));
    for run in 0..8 {
        put(&writer, (run..ROWS).step_by(8)).await.unwrap();
    }
    for _ in 0..2 {
        read(&node, hot_rows()).await;
    }
    writer.save_hot_set().await;
    let (move_target, manifest_update) =
        (world.node(&config, None), writer.manifest_update().borrow().bytes.clone());
    move_target.tree.follow_as_move_target(manifest_update).await.unwrap();
    assert_eq!(read(&move_target, hot_rows()).await, 0);
    assert_eq!(move_target.metric("background_gets"), 1);
}

/// How long `node` takes to load the hot set for a move from `writer`, from its next request on.
async fn time_to_load_hot_set(world: &World, node: &Node, writer: &Writer) -> Duration {
    let (update, requests) = (writer.manifest_update().borrow().bytes.clone(), node.requests());
    let time = async {
        let (step, mut time) = (LATENCY / 4, Duration::ZERO);
        while node.metric("hot_sets_loaded") == 0 {
            world.env.sleep(step).await;
            time += step * u32::from(node.requests() > requests);
        }
        Ok(time)
    };
    tokio::try_join!(biased; node.tree.follow_as_move_target(update), time).unwrap().1
}

#[tokio::test(start_paused = true)]
async fn without_a_disk_rows_are_loaded_side_by_side_though_other_work_has_all_the_buffers() {
    let ((world, _node, writer), mut times) = (warm().await, Vec::new());
    for held_bytes in [0, 60 << 20] {
        let ledger = MemoryLedger::new(64 << 20, 8 << 20);
        let node = world.node(&Config { ledger: ledger.clone(), ..small() }, None);
        // Only once the update has been let in, which needs memory too.
        let take = async { ledger.take(held_bytes) };
        times.push(tokio::join!(biased; time_to_load_hot_set(&world, &node, &writer), take).0);
    }
    assert!(times[1] < 2 * times[0], "{times:?}");
}

/// A node with 20 GETs a second, and a tree of very many files beside the one that tests use.
async fn with_another_tree(world: &World, memory_bytes: u64) -> (Node, Writer) {
    let claim = async |node: &Node| node.tree_of(2).claim(&|| true).await.unwrap();
    put(&claim(&world.node(&small(), None)).await, 0..ROWS).await.unwrap();
    let node = world.node(&Config { gets_per_s: 20, memory_bytes, ..small() }, None);
    let other = claim(&node).await;
    world.settle().await;
    (node, other)
}

#[tokio::test(start_paused = true)]
async fn without_a_disk_a_move_targets_rows_do_not_queue_behind_background_work() {
    let (world, _node, writer) = warm().await;
    let (node, other) = with_another_tree(&world, 64 << 20).await;
    let view = &other.view().unwrap();
    let time = tokio::select! {
        biased;
        _ = join_all((0..50).map(async |_| view.verify().await.map(drop))) => unreachable!(),
        time = time_to_load_hot_set(&world, &node, &writer) => time,
    };
    assert!(time < Duration::from_secs(3), "{time:?}");
}

#[tokio::test(start_paused = true)]
async fn without_a_disk_the_rare_miss_of_a_warm_tree_passes_the_many_of_a_cold_one() {
    let world = World::new(1);
    put(&world.node(&small(), None).claim().await, 0..ROWS).await.unwrap();
    let (node, cold) = with_another_tree(&world, 4 << 20).await;
    let _writer = node.claim().await;
    world.settle().await;
    // Both are too large for a prefill.
    let view = &cold.view().unwrap();
    let miss = async |number| {
        let range = KeyRange::between(&key(number), &key(ROWS));
        view.page(&range, Direction::Forward, 1, usize::MAX).await.unwrap();
    };
    let rare_miss = async {
        world.env.sleep(Duration::from_millis(100)).await;
        let began = world.env.now();
        read(&node, [7].into_iter()).await;
        world.env.now() - began
    };
    let (_, took) = tokio::join!(biased; join_all((0..ROWS).step_by(250).map(miss)), rare_miss);
    assert!(took < Duration::from_millis(500), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_hot_set_that_has_been_outgrown_is_saved_early() {
    let (world, node, _writer) = warm().await;
    for _ in 0..2 {
        read(&node, (25..ROWS).step_by(250)).await;
    }
    world.env.sleep(HOT_SET_AGE / 4).await;
    assert_eq!(node.metric("hot_sets_saved"), 2);
}

#[tokio::test(start_paused = true)]
async fn a_cold_standby_gets_the_filters_of_all_older_files_with_the_hot_set() {
    let world = World::new(1);
    let config = Config { warmth: Warmth::None, hot_set_age: HOT_SET_AGE, ..Config::default() };
    let writer = world.node(&config, None).claim().await;
    put(&writer, ROWS..5 * ROWS).await.unwrap();
    for first in 0..7 {
        put(&writer, (2 * first..ROWS).step_by(14)).await.unwrap();
        assert_eq!(writer.view().unwrap().get(&key(1)).await, Ok(None));
        world.env.sleep(HOT_SET_AGE / 2).await;
    }
    let (node, update) =
        (world.node(&config, None), writer.manifest_update().borrow().bytes.clone());
    node.tree.follow(update).await.unwrap();
    node.tree.wake();
    world.settle().await;
    let view = node.tree.view().unwrap();
    assert_eq!(view.runs(), 8);
    assert!(node.requests() <= 3);
    assert_eq!((view.get(&key(15)).await, node.metric("miss_gets")), (Ok(None), 0));
    assert_eq!((read(&node, [2].into_iter()).await, node.metric("hot_sets_loaded")), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_hot_set_is_only_a_cold_start() {
    let (world, _node, writer) = warm().await;
    let (path, files) = (hot_set_part(&writer), writer.view().unwrap().files().count());
    let mut bytes = world.read(&path).await.to_vec();
    bytes[50] ^= 1;
    world.write(&path, bytes).await;
    let node = world.node(&small(), None);
    let view = node.claim().await.view().unwrap();
    world.settle().await;
    assert!(read(&node, hot_rows()).await > 0);
    assert_eq!(view.verify().await.map(|it| it.files), Ok(files as u64 - 1));
}

/// As after a restore, when the manifest names a hot set that has since been replaced and deleted.
#[tokio::test(start_paused = true)]
async fn a_hot_set_that_is_missing_or_corrupt_is_dropped_from_the_manifest() {
    for is_missing in [true, false] {
        let (world, node, writer) = warm().await;
        let path = hot_set_part(&writer);
        drop((node, writer));
        match is_missing {
            true => world.cloud.delete(&[path]).await.unwrap(),
            false => world.write(&path, "noise").await,
        }
        let writer = world.node(&small(), None).claim().await;
        if !is_missing {
            writer.view().unwrap().verify().await.unwrap();
        }
        world.settle().await;
        let view = world.node(&small(), None).refresh().await;
        assert_eq!(view.hot_set_files().count(), 0);
        assert_eq!(view.files().count(), world.files().await.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_primary_leaves_a_good_hot_set_alone_and_an_idle_one_saves_nothing() {
    let (world, old, writer) = warm().await;
    let (path, requests) = (hot_set_part(&writer), old.requests());
    world.settle().await;
    assert_eq!(old.requests(), requests);

    let node = world.node(&Config { memory_bytes: 100 << 10, ..small() }, None);
    let writer = node.claim().await;
    for _ in 0..3 {
        read(&node, (1..ROWS).step_by(500)).await;
    }
    put(&writer, 0..1).await.unwrap();
    world.settle().await;
    assert_eq!(hot_set_part(&writer), path);
}

#[tokio::test(start_paused = true)]
async fn a_hot_set_goes_with_its_store() {
    let (world, _node, writer) = warm().await;
    writer
        .publish(Vec::new(), PartitionMeta { dropped: true, ..head(Settings::default()) })
        .await
        .unwrap();
    world.settle().await;
    assert!(world.files().await.is_empty());
}

type Model = BTreeMap<Vec<u8>, (Vec<u8>, Timestamp)>;

/// Few keys, so that the same questions come again and again.
async fn check(random: &mut Rng, view: &View, model: &Model) {
    let head = view.meta();
    let live = |(key, (value, written)): (&Vec<u8>, &(Vec<u8>, Timestamp))| {
        let row = Row { key: key.clone().into(), value: value.clone().into(), written: *written };
        Some(row).filter(|row| !head.settings.expired(&row.key, row.written, head.stream_time))
    };
    for _ in 0..20 {
        let key = vec![random.u8(..4), random.u8(..8)];
        let expected = model.get_key_value(&key).and_then(live);
        assert_eq!(view.get(&key.clone().into()).await, Ok(expected));
        let range = match random.u8(..4) {
            0 => KeyRange::between(&key, &[key[0], random.u8(..9)]),
            _ => KeyRange::prefix(&key[..1]),
        };
        let (mut rows, limit): (Vec<_>, _) =
            (model.iter().filter_map(live).collect(), [1, 3, 3, 3, 20][random.usize(..5)]);
        rows.retain(|row| range.contains(&row.key));
        let direction = if random.bool() { Direction::Forward } else { Direction::Reverse };
        if direction == Direction::Reverse {
            rows.reverse();
        }
        rows.truncate(limit);
        let page = view.page(&range, direction, limit, usize::MAX).await.unwrap();
        assert_eq!((page.more, Row::all_of(&page)), (rows.len() == limit, rows));
    }
}

/// Publishes a few changes, and now and then makes the store anew.
async fn change(random: &mut Rng, writer: &Writer, head: &mut PartitionMeta, model: &mut Model) {
    if random.u8(..40) == 0 {
        head.incarnation = Incarnation(head.incarnation.0 + 1);
        model.clear();
    }
    let (before, mut updates) = (head.stream_time, Vec::new());
    for _ in 0..random.u8(..8) {
        let key = vec![random.u8(..4), random.u8(..8)];
        let new = random.bool().then(|| value(random.u64(..))[..8].to_vec());
        head.stream_time.0 += random.u64(..2);
        match &new {
            Some(new) => model.insert(key.clone(), (new.clone(), head.stream_time)),
            None => model.remove(&key),
        };
        updates.push((key, new, head.stream_time.0));
    }
    writer.publish(vec![writer.batch(records(updates), before)], head.clone()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn cached_answers_are_right_for_every_view_of_every_replica() {
    let (hits, loads) = run_histories(0..60, Config::default().file_bytes).await;
    assert!(hits > 100_000 && loads > 100, "{hits} hits, {loads} loads");
}

/// With a file for each block, every compaction goes in stages, and takeovers cut many of them short.
#[tokio::test(start_paused = true)]
async fn cached_answers_are_right_after_compactions_that_were_cut_short() {
    let (hits, loads) = run_histories(0..150, 1).await;
    assert!(hits > 10_000 && loads > 10, "{hits} hits, {loads} loads");
}

/// Gives how many answers came from a table, and how many hot sets were loaded.
async fn run_histories(seeds: std::ops::Range<u64>, file_bytes: usize) -> (u64, u64) {
    let (mut hits, mut loads) = (0, 0);
    for seed in seeds {
        let (world, random) = (World::new(seed), &mut Rng::with_seed(seed));
        let (hot_set_age, delete_grace) = (Duration::from_millis(300), Duration::from_secs(3600));
        let config = Config { block_bytes: 64, hot_set_age, delete_grace, ..Config::default() };
        let config = Config { file_bytes, ..config };
        let (mut primary, mut standby) = (world.node(&config, None), world.node(&config, None));
        let mut head = head(Settings::new([0, 60][seed as usize % 2], Prefix::Bytes(1)));
        let (mut writer, mut model) = (primary.claim().await, Model::new());
        // Rows that nobody changes, so that the oldest run is seldom compacted.
        let ballast = (0..seed % 3 * 100).map(|number| (vec![9, number as u8], Some(value(1)), 0));
        let ballast = writer.batch(records(ballast), Timestamp::ZERO);
        writer.publish(vec![ballast], head.clone()).await.unwrap();
        let mut pinned = (writer.view().unwrap(), model.clone());
        for _ in 0..100 {
            change(random, &writer, &mut head, &mut model).await;
            check(random, &writer.view().unwrap(), &model).await;
            check(random, &pinned.0, &pinned.1).await;
            match random.u8(..16) {
                0..3 => pinned = (writer.view().unwrap(), model.clone()),
                3..5 => {
                    let manifest_update = writer.manifest_update().borrow().bytes.clone();
                    standby.tree.follow(manifest_update).await.unwrap();
                    check(random, &standby.tree.view().unwrap(), &model).await;
                }
                5 => {
                    hits += primary.metric("row_hits");
                    loads += primary.metric("hot_sets_loaded");
                    drop(writer);
                    primary = std::mem::replace(&mut standby, world.node(&config, None));
                    writer = primary.claim().await;
                }
                _ => {}
            }
        }
    }
    (hits, loads)
}
