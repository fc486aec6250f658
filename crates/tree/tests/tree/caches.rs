//! What reads cost, in requests.

use std::time::Duration;

use futures::future::join_all;
use tidemark_protocol::{Direction, KeyRange, Prefix, Settings, Timestamp};
use tidemark_tree::{CHUNK_BYTES, Config, Warmth};

use crate::world::{Disk, LATENCY, World, all_rows, head, key, partition, put, records, value};

async fn filled(rows: u64, config: &Config) -> World {
    let world = World::new(1);
    put(&world.node(config, None).claim().await, (0..2 * rows).step_by(2)).await.unwrap();
    world
}

#[tokio::test(start_paused = true)]
async fn duplicate_misses_share_one_get_that_outlives_its_first_caller() {
    let world = filled(1000, &Config::default()).await;
    let node = world.node(&Config::default(), None);
    let (view, key) = (node.refresh().await, key(500));
    world.settle().await;
    assert!(world.env.timeout(LATENCY / 2, view.get(&key)).await.is_err());
    let rows = join_all((0..10).map(|_| view.get(&key))).await;
    assert!(rows.into_iter().all(|row| row.unwrap().unwrap().value == value(500)));
    assert_eq!(node.metric("miss_gets"), 1);
}

#[tokio::test(start_paused = true)]
async fn a_dropped_file_gives_up_its_blocks_but_not_at_the_cost_of_its_last_reader() {
    let world = filled(1000, &Config::default()).await;
    let node = world.node(&Config::default(), None);
    let view = node.forest.tree(partition()).refresh().await.unwrap().unwrap();
    for number in (0..2000).step_by(100) {
        view.get(&key(number)).await.unwrap().unwrap();
    }
    world.settle().await;
    drop(view);
    assert!(node.metric("cache_bytes") > 0);
    world.settle().await;
    assert_eq!(node.metric("cache_bytes"), 0);
}

#[tokio::test(start_paused = true)]
async fn absent_keys_seldom_reach_storage() {
    let world = filled(20_000, &Config::default()).await;
    let node = world.node(&Config::default(), None);
    let view = node.refresh().await;
    world.settle().await;
    for number in (1..40_000).step_by(2) {
        assert_eq!(view.get(&key(number)).await, Ok(None));
    }
    assert!(node.metric("miss_gets") <= 3);
}

#[tokio::test(start_paused = true)]
async fn gets_keep_to_the_budget_and_reads_pass_background_work() {
    let config = Config { gets_per_s: 20, file_bytes: 4000, ..Config::default() };
    let world = filled(10_000, &config).await;
    let node = world.node(&config, None);
    let view = node.refresh().await;
    world.env.sleep(Duration::from_secs(1)).await;
    let before = node.metric("background_gets");
    assert!((15..=23).contains(&before));
    view.get(&key(19_000)).await.unwrap().unwrap();
    assert!(node.metric("background_gets") - before <= 18);
    world.settle().await;
    assert!(node.metric("background_gets") > 200);
}

#[tokio::test(start_paused = true)]
async fn a_scan_reads_ahead_and_leaves_the_cache_alone() {
    let world = filled(20_000, &Config::default()).await;
    for direction in [Direction::Forward, Direction::Reverse] {
        let node = world.node(&Config::default(), None);
        let (view, all) = (node.refresh().await, KeyRange::all());
        let page = view.page(&all, direction, usize::MAX, usize::MAX).await.unwrap();
        assert_eq!(page.rows.len(), 20_000);
        assert!(node.metric("miss_gets") < 12 && node.metric("cache_bytes") < 10_000);
    }
}

#[tokio::test(start_paused = true)]
async fn each_long_page_takes_one_get_for_each_run() {
    let (world, config) = (World::new(1), Config::default());
    let node = world.node(&config, None);
    node.forest.limit_compactions(Some(0));
    let writer = node.claim().await;
    for run in 0..4 {
        put(&writer, (run..40_000).step_by(4)).await.unwrap();
    }
    // Too small to read a run whole.
    let node = world.node(&Config { memory_bytes: 2 << 20, ..config }, None);
    let view = node.refresh().await;
    world.settle().await;
    for first in (0..40_000).step_by(4000) {
        let range = KeyRange { start: key(first), end: None };
        view.page(&range, Direction::Forward, 4000, usize::MAX).await.unwrap();
    }
    assert_eq!((view.runs(), node.metric("miss_gets")), (4, 10 * 4));
}

#[tokio::test(start_paused = true)]
async fn a_get_that_hangs_is_hedged_and_a_storm_of_them_within_a_quarter_of_the_budget() {
    let config = Config { gets_per_s: 100, ..Config::default() };
    let world = filled(20_000, &config).await;
    let node = world.node(&config, None);
    let view = node.refresh().await;
    world.settle().await;
    view.get(&key(0)).await.unwrap();
    node.link.state.lock().hanging = 1;
    assert!(world.env.timeout(LATENCY * 4, view.get(&key(100))).await.is_ok());
    assert_eq!(node.metric("hedged_gets"), 1);

    node.link.state.lock().hanging = u64::MAX;
    let before = node.requests();
    let get = async |number: u64| {
        world.env.sleep(Duration::from_millis(number * 20)).await;
        view.get(&key(200 + number * 100)).await
    };
    assert!(world.env.timeout(Duration::from_secs(2), join_all((0..100).map(get))).await.is_err());
    assert!((25..=2 * 25 + 50).contains(&node.metric("hedged_gets")));
    assert!(node.requests() - before <= 2 * 100 + 3);
}

#[tokio::test(start_paused = true)]
async fn the_newest_rows_of_a_prefix_take_only_the_young_runs_or_one_wait() {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    let writer = world.node(&Config::default(), Some(disk.clone())).claim().await;
    for run in 0..8u8 {
        let keys = (0..20).flat_map(|prefix| (0..6).map(move |time| vec![prefix, run, time]));
        let batch =
            writer.batch(records(keys.map(|key| (key, Some(value(1)), 0))), Timestamp::ZERO);
        let settings = Settings::new(0, Prefix::Bytes(1));
        writer.publish(vec![batch], head(settings)).await.unwrap();
    }
    let range = KeyRange::prefix(&[1]);
    let node = world.node(&Config::default(), Some(disk));
    let view = node.refresh().await;
    world.settle().await;
    let before = node.metric("disk_hits");
    let page = view.page(&range, Direction::Reverse, 10, usize::MAX).await.unwrap();
    assert_eq!(tidemark_tree::Row::all_of(&page)[9].key[..], [1, 6, 2]);
    assert_eq!(node.metric("disk_hits") - before, 2);

    let node = world.node(&Config::default(), None);
    let view = node.refresh().await;
    world.settle().await;
    let page = view.page(&range, Direction::Reverse, 100, usize::MAX);
    assert_eq!(world.env.timeout(LATENCY * 3 / 2, page).await.unwrap().unwrap().rows.len(), 48);
}

#[tokio::test(start_paused = true)]
async fn escaped_prefixes_survive_in_the_manifest_and_spare_the_runs_that_lack_them() {
    let world = World::new(1);
    let writer = world.node(&Config::default(), None).claim().await;
    let settings = Settings::new(0, Prefix::Escaped);
    let prefix = |length| [vec![7; length], vec![0, 1]].concat();
    for run in 0..3 {
        let keys = (run..30).step_by(3).map(|length| [prefix(length), vec![5]].concat());
        let batch =
            writer.batch(records(keys.map(|key| (key, Some(value(1)), 0))), Timestamp::ZERO);
        writer.publish(vec![batch], head(settings.clone())).await.unwrap();
    }
    let node = world.node(&Config::default(), None);
    let view = node.refresh().await;
    world.settle().await;
    assert_eq!((view.meta().settings.clone(), view.runs()), (settings, 3));
    let range = KeyRange::prefix(&prefix(10));
    let page = view.page(&range, Direction::Forward, 10, usize::MAX).await.unwrap();
    assert_eq!((page.rows.len(), node.metric("miss_gets")), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn compactions_cool_neither_the_primary_nor_its_standby() {
    for has_disk in [false, true] {
        let (world, disks) = (World::new(1), [Disk::new(1 << 30), Disk::new(1 << 30)]);
        let config = Config { file_bytes: 8000, ..Config::default() };
        let primary = world.node(&config, has_disk.then(|| disks[0].clone()));
        let (standby, writer) =
            (world.node(&config, Some(disks[1].clone())), primary.claim().await);
        for number in 0..30 {
            put(&writer, (number..3000).step_by(30)).await.unwrap();
            world.settle().await;
            let manifest_update = writer.manifest_update().borrow().clone();
            standby.tree.follow(manifest_update.bytes).await.unwrap();
            for node in [&primary, &standby] {
                all_rows(&node.tree.view().unwrap()).await.unwrap();
                assert_eq!(node.metric("miss_gets"), 0);
            }
        }
        world.settle().await;
        assert!(primary.metric("compacted_bytes") > 0);
        for disk in &disks[usize::from(!has_disk)..] {
            let (mut live, view) = (world.files().await, writer.view().unwrap());
            live.retain(|file| view.hot_set_files().all(|path| path != file.path));
            assert!(disk.files().keys().eq(live.iter().map(|file| &file.path)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_that_nobody_reads_leaves_the_blocks_of_other_trees_in_memory() {
    let world = World::new(1);
    let config = Config { memory_bytes: 8 << 20, file_bytes: 128 << 10, ..Config::default() };
    let node = world.node(&config, None);
    let (neighbour, load) = (node.claim().await, node.tree_of(99).claim(&|| true).await.unwrap());
    put(&neighbour, 0..2000).await.unwrap();
    for part in 0..50 {
        put(&load, (part..100_000).step_by(50)).await.unwrap();
    }
    world.settle().await;
    assert_eq!(all_rows(&neighbour.view().unwrap()).await.unwrap().len(), 2000);
    assert_eq!(node.metric("miss_gets"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_run_that_was_written_ahead_is_not_written_or_read_again_and_updates_cached_rows() {
    let world = filled(1000, &Config::default()).await;
    let node = world.node(&Config::default(), None);
    let writer = node.claim().await;
    node.forest.limit_compactions(Some(0));
    for number in [0, 2] {
        writer.view().unwrap().get(&key(number)).await.unwrap().unwrap();
    }
    world.settle().await;
    let change = records([(key(2).to_vec(), Some(value(7)), 0)].into_iter());
    let ahead =
        writer.start_pipelined_flush(vec![writer.batch(change, Timestamp::ZERO)]).await.unwrap();
    let before = node.requests();
    writer.publish(vec![ahead], head(Settings::default())).await.unwrap();
    for (number, expected) in [(0, 0), (2, 7)] {
        let row = writer.view().unwrap().get(&key(number)).await.unwrap();
        assert_eq!(row.unwrap().value, value(expected));
    }
    assert_eq!((node.requests() - before, node.metric("row_hits")), (0, 2));
}

#[tokio::test(start_paused = true)]
async fn a_standby_downloads_a_long_compaction_while_it_is_written() {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    let config = Config { file_bytes: 32 << 10, ..Config::default() };
    let (primary, standby) = (world.node(&config, None), world.node(&config, Some(disk.clone())));
    primary.forest.limit_compactions(Some(10_000));
    let writer = primary.claim().await;
    put(&writer, (0..20_000).step_by(2)).await.unwrap();
    put(&writer, (1..20_000).step_by(2)).await.unwrap();
    let (mut manifest_update, mut most_files) = (writer.manifest_update(), 0);
    loop {
        let (bytes, before) =
            (manifest_update.borrow_and_update().bytes.clone(), standby.requests());
        standby.tree.follow(bytes).await.unwrap();
        if standby.tree.view().unwrap().runs() == 1 {
            assert!(standby.requests() - before <= 3 && most_files > 100);
            break;
        }
        manifest_update.changed().await.unwrap();
        most_files = disk.files().len();
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_keeps_the_files_that_a_compaction_passes_through() {
    let world = World::new(1);
    let config = Config { file_bytes: 32 << 10, ..Config::default() };
    let (primary, standby) =
        (world.node(&config, None), world.node(&config, Some(Disk::new(1 << 30))));
    primary.forest.limit_compactions(Some(0));
    let writer = primary.claim().await;
    put(&writer, 0..10_000).await.unwrap();
    put(&writer, 10_000..20_000).await.unwrap();
    let manifest_update = writer.manifest_update().borrow().clone();
    standby.tree.follow(manifest_update.bytes).await.unwrap();
    assert_eq!(standby.tree.view().unwrap().runs(), 2);

    let before = standby.requests();
    primary.forest.limit_compactions(None);
    world.settle().await;
    let manifest_update = writer.manifest_update().borrow().clone();
    standby.tree.follow(manifest_update.bytes).await.unwrap();
    world.settle().await;
    let view = standby.tree.view().unwrap();
    assert_eq!((view.runs(), all_rows(&view).await.unwrap().len()), (1, 20_000));
    assert!(standby.requests() - before <= 3);
}

#[tokio::test(start_paused = true)]
async fn a_move_target_warms_the_files_that_it_was_never_told_of_before_it_switches_to_them() {
    let (world, config) = (World::new(1), Config::default());
    let writer = world.node(&config, None).claim().await;
    let move_target = world.node(&config, Some(Disk::new(1 << 30)));
    put(&writer, 0..100).await.unwrap();
    let manifest_update = writer.manifest_update().borrow().clone();
    move_target.tree.follow(manifest_update.bytes).await.unwrap();
    put(&writer, 100..200).await.unwrap();
    let view = move_target.claim().await.view().unwrap();
    assert_eq!((all_rows(&view).await.unwrap().len(), move_target.metric("miss_gets")), (200, 0));
}

#[tokio::test(start_paused = true)]
async fn a_move_target_in_its_first_warm_up_loads_the_last_manifests_files_before_it_takes_over() {
    let (world, config) = (World::new(1), Config::default());
    let writer = world.node(&config, None).claim().await;
    let move_target = world.node(&config, Some(Disk::new(1 << 30)));
    let update = || writer.manifest_update().borrow().bytes.clone();
    put(&writer, 0..100).await.unwrap();
    move_target.tree.follow(update()).await.unwrap();
    put(&writer, 100..200).await.unwrap();
    let warm_up = move_target.tree.follow_as_move_target(update());
    assert!(world.env.timeout(LATENCY / 2, warm_up).await.is_err());
    move_target.tree.follow_handover(update()).await.unwrap();
    assert!(move_target.tree.is_warm());
    let rows = all_rows(&move_target.tree.view().unwrap()).await.unwrap();
    assert_eq!((rows.len(), move_target.metric("miss_gets")), (200, 0));
}

#[tokio::test(start_paused = true)]
async fn a_move_target_without_a_disk_loads_blocks_only_if_it_has_memory_to_spare() {
    let world = filled(5000, &Config::default()).await;
    let manifest_update =
        world.node(&Config::default(), None).claim().await.manifest_update().borrow().clone();
    for (memory_bytes, is_warm) in [(1 << 30, true), (2 << 20, false)] {
        let move_target = world.node(&Config { memory_bytes, ..Config::default() }, None);
        move_target.tree.follow(manifest_update.bytes.clone()).await.unwrap();
        move_target.tree.follow_as_move_target(manifest_update.bytes.clone()).await.unwrap();
        all_rows(&move_target.tree.view().unwrap()).await.unwrap();
        assert_eq!(move_target.metric("miss_gets") == 0, is_warm);
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_switched_before_its_downloads_ended_is_not_warm() {
    let (world, config) = (World::new(1), Config { file_bytes: 4000, ..Config::default() });
    let writer = world.node(&config, None).claim().await;
    let standby = world.node(&Config { gets_per_s: 20, ..config }, Some(Disk::new(1 << 30)));
    for (rows, is_warm) in [(0..10, true), (10..5000, false)] {
        put(&writer, rows).await.unwrap();
        let manifest_update = writer.manifest_update().borrow().clone();
        standby.tree.follow(manifest_update.bytes).await.unwrap();
        assert_eq!(standby.tree.is_warm(), is_warm);
    }
    drop(writer);
    world.settle().await;
    assert!(standby.tree.is_warm());
}

#[tokio::test(start_paused = true)]
async fn a_standby_loads_as_much_as_it_is_told() {
    let world = filled(100, &Config::default()).await;
    let manifest_update =
        world.node(&Config::default(), None).claim().await.manifest_update().borrow().clone();
    let levels =
        [(Warmth::None, false, 0), (Warmth::HotSet, true, 0), (Warmth::Everything, true, 1)];
    for (warmth, has_indexes, files) in levels {
        let disk = Disk::new(1 << 30);
        let node = world.node(&Config { warmth, ..Config::default() }, Some(disk.clone()));
        node.tree.follow(manifest_update.bytes.clone()).await.unwrap();
        assert_eq!(
            (node.metric("index_filter_bytes") > 0, disk.files().len()),
            (has_indexes, files)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_disk_cache_fills_by_itself_and_serves_after_a_restart() {
    let (world, disk) = (filled(1000, &Config::default()).await, Disk::new(1 << 30));
    let node = world.node(&Config::default(), Some(disk.clone()));
    node.refresh().await;
    world.settle().await;
    drop(node);
    let node = world.node(&Config::default(), Some(disk.clone()));
    let view = node.refresh().await;
    assert_eq!(all_rows(&view).await.unwrap().len(), 1000);
    assert_eq!(node.requests(), 0);

    world.settle().await;
    disk.files().clear();
    for number in (200..2000).step_by(100) {
        view.get(&key(number)).await.unwrap().unwrap();
    }
    assert!(node.metric("miss_gets") <= view.stored_bytes().div_ceil(CHUNK_BYTES));
    world.settle().await;
    assert!(node.tree.lacking_bytes() == 0 && disk.files().len() == 1);

    // The download does not wait for more misses.
    disk.files().clear();
    let misses = node.metric("miss_gets");
    view.get(&key(50)).await.unwrap().unwrap();
    world.settle().await;
    assert!(node.tree.lacking_bytes() == 0 && disk.files().len() == 1);
    assert_eq!(node.metric("miss_gets"), misses + 1);
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_restarts_with_its_disk_answers_before_it_has_loaded_its_filters() {
    let config = Config { file_bytes: 16 << 10, ..Config::default() };
    let (world, disk) = (filled(20_000, &config).await, Disk::new(1 << 30));
    let update = world.node(&config, None).claim().await.manifest_update().borrow().bytes.clone();
    world.node(&config, Some(disk.clone())).tree.follow(update.clone()).await.unwrap();

    *disk.latency.lock() = Some(world.env.clone());
    let node = world.node(&config, Some(disk.clone()));
    node.tree.follow(update).await.unwrap();
    let view = node.tree.view().unwrap();
    assert_eq!(view.get(&key(39_998)).await.unwrap().unwrap().value, value(39_998));
    assert!(
        node.tree.is_warm() && node.metric("index_filter_bytes") < view.index_filter_bytes() / 4
    );
    world.settle().await;
    assert!(node.metric("index_filter_bytes") >= view.index_filter_bytes() && node.requests() == 0);
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_is_refilled_with_one_get_a_file_ahead_of_the_misses_that_this_ends() {
    let config = Config { gets_per_s: 100, file_bytes: 16 << 10, ..Config::default() };
    let world = filled(10_000, &config).await;
    let node = world.node(&config, Some(Disk::new(1 << 30)));
    let view = node.claim().await.view().unwrap();
    let get = async |number| view.get(&key(number)).await.unwrap().unwrap().value;
    let numbers = || (0..20_000).step_by(20);
    assert!(join_all(numbers().map(get)).await.into_iter().eq(numbers().map(value)));
    world.settle().await;
    let files = world.files().await.len() as u64;
    assert_eq!(node.metric("background_gets"), files);
    assert!(files > 50 && node.metric("miss_gets") < files / 4);
}

#[tokio::test(start_paused = true)]
async fn indexes_that_do_not_fit_are_evicted_and_loaded_again() {
    let config = Config { memory_bytes: 30_000, file_bytes: 40_000, ..Config::default() };
    let world = filled(20_000, &config).await;
    let node = world.node(&config, None);
    let view = node.refresh().await;
    for number in (0..80_000).step_by(314).map(|number| number % 40_000) {
        assert_eq!(view.get(&key(number)).await.unwrap().unwrap().value, value(number));
        assert!(
            node.metric("index_filter_bytes") + node.metric("cache_bytes") <= config.memory_bytes
        );
    }
    assert!(node.metric("index_filter_evictions") > 0);
}
