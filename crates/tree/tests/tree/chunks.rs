//! A disk cache that holds only a part of the files.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_protocol::{Direction, KeyRange};
use tidemark_tree::{CHUNK_BYTES, Config, HeatReporter, Tree, Writer};

use crate::world::{Disk, Node, World, key, put, value};

const ROWS: u64 = 100_000;
/// About a quarter of their files.
const DISK_BYTES: u64 = 3 << 20;

fn config() -> Config {
    Config { file_bytes: 256 << 10, ..Config::default() }
}

fn node(world: &World, disk: &Arc<Disk>) -> Node {
    let node = world.node(&config(), Some(disk.clone()));
    node.link.state.lock().bytes_per_ms = Some(1 << 20);
    node
}

fn carried_bytes(node: &Node) -> u64 {
    node.link.state.lock().carried_bytes
}

/// Reads from each block of the first 250 of every 5,000 rows, and returns how many GETs that took. Each
/// `round` below 10 reads other rows, so the row cache answers none.
async fn read_hot_rows(node: &Node, round: u64) -> u64 {
    let before = node.metric("miss_gets");
    for number in (round..ROWS).step_by(10).filter(|number| number % 5000 < 250) {
        let row = node.tree.view().unwrap().get(&key(number)).await.unwrap();
        assert_eq!(row.unwrap().value, value(number));
    }
    node.metric("miss_gets") - before
}

/// A primary whose hot rows have been read, from the first to the last.
async fn warm_primary(world: &World, disk: &Arc<Disk>) -> (Node, Writer) {
    let node = node(world, disk);
    let writer = node.claim().await;
    put(&writer, 0..ROWS).await.unwrap();
    for round in [0, 9] {
        read_hot_rows(&node, round).await;
    }
    world.settle().await;
    (node, writer)
}

pub async fn follow_with_heat(standby: &Tree, primary: &Writer, reporter: &mut HeatReporter) {
    reporter.note_followers_disk(400);
    standby.set_heat_report(reporter.report());
    let update = primary.manifest_update().borrow().bytes.clone();
    standby.follow(update).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn misses_fetch_only_their_chunks_and_those_serve_after_a_restart() {
    let (world, disk) = (World::new(1), Disk::new(DISK_BYTES));
    put(&world.node(&config(), None).claim().await, 0..ROWS).await.unwrap();
    let first = node(&world, &disk);
    first.refresh().await;
    world.settle().await;
    let filled_bytes = carried_bytes(&first);
    let misses = read_hot_rows(&first, 0).await;
    world.settle().await;
    let missed_bytes = carried_bytes(&first) - filled_bytes;
    assert!((20..70).contains(&misses) && missed_bytes <= misses * 2 * CHUNK_BYTES, "{misses}");
    drop(first);

    let second = node(&world, &disk);
    second.refresh().await;
    world.settle().await;
    assert_eq!(read_hot_rows(&second, 0).await, 0);
}

/// The misses after each of at least eight flushes, and then those of the primary and its standby after a compaction.
async fn misses_through_compactions(disk_bytes: u64) -> (Vec<u64>, [u64; 2]) {
    let (world, mut after_flushes) = (World::new(1), Vec::new());
    let (primary, writer) = warm_primary(&world, &Disk::new(disk_bytes)).await;
    let (standby, mut reporter) = (node(&world, &Disk::new(DISK_BYTES)), writer.heat_reporter());
    let first_file = writer.view().unwrap().files().next().unwrap().to_owned();
    let follow = async {
        let mut updates = writer.manifest_update();
        loop {
            follow_with_heat(&standby.tree, &writer, &mut reporter).await;
            updates.changed().await.unwrap();
        }
    };
    let rewrite = async {
        let file_count = || writer.view().unwrap().files().count();
        for flush in 0.. {
            let before = file_count();
            put(&writer, (flush % 8..ROWS).step_by(8)).await.unwrap();
            world.env.sleep(Duration::from_secs(1)).await;
            // They are in the new files now.
            for round in [1, 2, 3] {
                after_flushes.push(read_hot_rows(&primary, round).await);
            }
            if flush >= 7 {
                world.settle().await;
                if file_count() < before {
                    break;
                }
            }
        }
    };
    tokio::select! { biased; () = rewrite => {}, () = follow => {} }
    assert!(writer.view().unwrap().files().all(|path| path != first_file));
    (after_flushes, [read_hot_rows(&primary, 5).await, read_hot_rows(&standby, 5).await])
}

#[tokio::test(start_paused = true)]
async fn hot_rows_stay_on_the_disks_of_the_primary_and_its_standby_through_compactions() {
    let large = misses_through_compactions(2 * DISK_BYTES).await;
    assert_eq!(large, (vec![0; large.0.len()], [0, 0]));
    // Each young run has a hot chunk for each hot range. Until the compaction, those do not fit here.
    let small = misses_through_compactions(DISK_BYTES).await;
    assert_eq!(small.1, [0, 0], "{small:?}");
}

/// All rows are rewritten four times, on a disk that holds half of them.
async fn misses_through_rewrites(file_bytes: usize) -> u64 {
    let (world, config) = (World::new(1), Config { file_bytes, ..Config::default() });
    let node = world.node(&config, Some(Disk::new(2 * DISK_BYTES)));
    let (writer, mut misses) = (node.claim().await, 0);
    put(&writer, 0..ROWS).await.unwrap();
    for round in [0, 9] {
        read_hot_rows(&node, round).await;
    }
    for round in 1..5 {
        put(&writer, 0..ROWS).await.unwrap();
        world.settle().await;
        misses += read_hot_rows(&node, round).await;
    }
    misses
}

#[tokio::test(start_paused = true)]
async fn so_they_do_if_new_files_are_large_for_the_disk() {
    for file_bytes in [4 << 20, 8 << 20] {
        assert_eq!(misses_through_rewrites(file_bytes).await, 0, "{file_bytes}");
    }
}

/// See journal/bugs/small-disk-cache-loses-its-hot-chunks.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "hot chunks were lost")]
async fn and_however_far_rewrites_spread_their_heat() {
    assert_eq!(misses_through_rewrites(2 << 20).await, 0, "hot chunks were lost");
}

#[tokio::test(start_paused = true)]
async fn a_scan_of_all_rows_evicts_no_hot_chunk() {
    let (world, disk) = (World::new(1), Disk::new(DISK_BYTES));
    let (first, writer) = warm_primary(&world, &disk).await;
    let (view, all) = (writer.view().unwrap(), KeyRange::all());
    let page = view.page(&all, Direction::Forward, usize::MAX, usize::MAX).await.unwrap();
    assert_eq!(page.rows.len() as u64, ROWS);
    world.settle().await;
    drop((view, writer, first));

    let second = node(&world, &disk);
    second.refresh().await;
    world.settle().await;
    assert_eq!(read_hot_rows(&second, 0).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_standby_learns_of_chunks_that_become_hot_while_nothing_is_written() {
    let world = World::new(1);
    let (primary, standby) =
        (node(&world, &Disk::new(1 << 30)), node(&world, &Disk::new(DISK_BYTES)));
    let writer = primary.claim().await;
    put(&writer, 0..ROWS).await.unwrap();
    let (mut reporter, minute) = (writer.heat_reporter(), Duration::from_secs(60));
    follow_with_heat(&standby.tree, &writer, &mut reporter).await;
    assert!(world.env.timeout(minute, reporter.changed()).await.is_err());

    read_hot_rows(&primary, 0).await;
    world.env.timeout(minute, reporter.changed()).await.unwrap();
    follow_with_heat(&standby.tree, &writer, &mut reporter).await;
    world.settle().await;
    assert!(standby.tree.is_warm() && standby.tree.has_files());
    assert_eq!(read_hot_rows(&standby, 0).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_move_target_with_the_hot_chunks_lacks_no_more_than_its_primary_can_spare() {
    let world = World::new(1);
    let (_primary, writer) = warm_primary(&world, &Disk::new(2 * DISK_BYTES)).await;
    let (target, mut reporter) = (node(&world, &Disk::new(DISK_BYTES)), writer.heat_reporter());
    reporter.note_followers_disk(400);
    target.tree.set_heat_report(reporter.report());
    let update = writer.manifest_update().borrow().bytes.clone();
    target.tree.follow_as_move_target(update).await.unwrap();
    assert!(target.tree.lacking_bytes() <= writer.dispensable_bytes());
    assert!(writer.dispensable_bytes() < writer.view().unwrap().stored_bytes());
    assert_eq!(read_hot_rows(&target, 5).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_standby_without_room_for_all_hot_chunks_stops_downloading() {
    let world = World::new(1);
    let (_primary, writer) = warm_primary(&world, &Disk::new(DISK_BYTES)).await;
    let (standby, mut carried) = (node(&world, &Disk::new(DISK_BYTES / 10)), Vec::new());
    for _ in 0..3 {
        follow_with_heat(&standby.tree, &writer, &mut writer.heat_reporter()).await;
        world.settle().await;
        carried.push(carried_bytes(&standby));
    }
    assert!(carried[0] == carried[2] && standby.tree.is_warm() && !standby.tree.has_files());
}

#[tokio::test(start_paused = true)]
async fn evicted_chunks_come_back_once_all_files_fit() {
    let world = World::new(1);
    let node = node(&world, &Disk::new(DISK_BYTES));
    let (writer, other) = (node.claim().await, node.tree_of(9).claim(&|| true).await.unwrap());
    put(&writer, 0..ROWS / 5).await.unwrap();
    put(&other, 0..ROWS / 5).await.unwrap();
    world.settle().await;
    assert!(node.tree.lacking_bytes() > 0 && node.metric("background_gets") == 0);
    drop(other);
    world.settle().await;
    assert_eq!(node.tree.lacking_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_garbled_heat_report_does_no_harm() {
    let (world, mut random) = (World::new(1), fastrand::Rng::with_seed(1));
    let (_primary, writer) = warm_primary(&world, &Disk::new(DISK_BYTES)).await;
    let (standby, mut reporter) = (node(&world, &Disk::new(DISK_BYTES)), writer.heat_reporter());
    reporter.note_followers_disk(400);
    let (report, update) = (reporter.report(), writer.manifest_update().borrow().bytes.clone());
    for _ in 0..200 {
        let mut garbled = report[..random.usize(1..=report.len())].to_vec();
        *random.choice(&mut garbled).unwrap() = random.u8(..);
        standby.tree.set_heat_report(Bytes::from(garbled));
        standby.tree.follow(update.clone()).await.unwrap();
    }
    read_hot_rows(&standby, 0).await;
}
