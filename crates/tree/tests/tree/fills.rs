//! Filling an empty disk cache: in which order, how fast, and with how many bytes.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidemark_protocol::PartitionId;
use tidemark_tree::{Config, Tree, Writer};

use crate::world::{Disk, Node, World, all_rows, key, put, value};

const LINK_BYTES_PER_MS: usize = 1000;

fn config() -> Config {
    Config { file_bytes: 256 << 10, ..Config::default() }
}

fn on_slow_link(world: &World, config: &Config) -> Node {
    let node = world.node(config, Some(Disk::new(1 << 30)));
    node.link.state.lock().bytes_per_ms = Some(LINK_BYTES_PER_MS);
    node
}

fn tree(node: &Node, store: &str, task: u32) -> Tree {
    node.forest.tree(PartitionId::new("job", store, task).unwrap())
}

/// It has about `megabytes` of files.
async fn written(tree: Tree, megabytes: u64) -> Writer {
    let writer = tree.claim(&|| true).await.unwrap();
    put(&writer, 0..megabytes * 9000).await.unwrap();
    writer
}

fn update(writer: &Writer) -> Bytes {
    writer.manifest_update().borrow().bytes.clone()
}

async fn seconds(world: &World, work: impl Future) -> f64 {
    let began = world.env.now();
    work.await;
    (world.env.now() - began).as_secs_f64()
}

async fn filled(world: &World, trees: &[&Tree]) {
    while trees.iter().any(|tree| tree.lacking_bytes() > 0) {
        world.env.sleep(Duration::from_millis(50)).await;
    }
}

fn download_s(size_bytes: u64) -> f64 {
    size_bytes as f64 / LINK_BYTES_PER_MS as f64 / 1000.0
}

#[tokio::test(start_paused = true)]
async fn a_node_fills_for_reads_only_until_its_primaries_have_their_files() {
    let world = &World::new(1);
    let (old, new) = (world.node(&config(), None), on_slow_link(world, &config()));
    written(tree(&old, "a", 0), 8).await;
    let (other, standby) = (written(tree(&old, "a", 1), 8).await, tree(&new, "a", 1));
    let primary = tree(&new, "a", 0);
    let _writer = primary.claim(&|| true).await;
    let watch = async {
        world.env.sleep(Duration::from_secs(1)).await;
        assert!(new.forest.is_filling_for_reads());
        filled(world, &[&primary]).await;
        assert!(!new.forest.is_filling_for_reads() && new.metric("fill_left_bytes") > 0);
    };
    tokio::join!(biased; watch, async { while standby.follow(update(&other)).await.is_err() {} });
}

/// The ledger adds what is promised to what it measures, so it would seem to run out, and hold reads back.
#[tokio::test(start_paused = true)]
async fn a_download_that_is_arriving_no_longer_counts_as_promised() {
    let config = || Config { file_bytes: 2 << 20, ..Config::default() };
    let (world, own) = (&World::new(1), config());
    let (old, new) = (world.node(&config(), None), on_slow_link(world, &own));
    written(tree(&old, "a", 0), 8).await;
    let primary = tree(&new, "a", 0);
    let _writer = primary.claim(&|| true).await;
    let (mut granted_bytes, mut promised_bytes) = (0, 0);
    while primary.lacking_bytes() > 0 {
        granted_bytes += new.metric("buffer_bytes");
        promised_bytes += own.ledger.promised_bytes() as u64;
        world.env.sleep(Duration::from_millis(7)).await;
    }
    assert!(4 * promised_bytes < granted_bytes, "{promised_bytes} of {granted_bytes}");
}

#[tokio::test(start_paused = true)]
async fn primaries_fill_before_standbys_and_task_by_task_at_the_rate_of_the_link() {
    let world = &World::new(1);
    let (old, new) = (world.node(&config(), None), on_slow_link(world, &config()));
    let names = [("a", 0), ("a", 1), ("a", 2), ("b", 0), ("b", 1), ("b", 2)];
    for (store, task) in names {
        written(tree(&old, store, task), 4).await;
    }
    let task_s = download_s(world.stored_bytes().await) / 3.0;
    let (other, standby) = (written(tree(&old, "a", 9), 8).await, tree(&new, "a", 9));

    let trees = names.map(|(store, task)| tree(&new, store, task));
    let _writers = join_all(trees.iter().map(|tree| tree.claim(&|| true))).await;
    let task = async |at: usize| seconds(world, filled(world, &[&trees[at], &trees[at + 3]])).await;
    let follow = async { while standby.follow(update(&other)).await.is_err() {} };
    let (mut times_s, all_s) =
        tokio::join!(biased; join_all((0..3).map(task)), seconds(world, follow));
    times_s.sort_by(f64::total_cmp);
    assert!(
        (1..).zip(&times_s).all(|(nth, &s)| s < (f64::from(nth) + 0.25) * task_s),
        "{times_s:?}"
    );
    assert!(all_s < 1.05 * download_s(world.stored_bytes().await));
    assert_eq!(new.metric("filled_bytes"), world.stored_bytes().await);
    assert_eq!(new.metric("fill_left_bytes"), 0);
}

#[tokio::test(start_paused = true)]
async fn neither_a_compaction_nor_many_reads_fetch_again_what_a_fill_brings() {
    let world = &World::new(1);
    let old = world.node(&config(), None);
    old.forest.limit_compactions(Some(0));
    let writer = old.claim().await;
    for first in 0..2 {
        put(&writer, (first..200_000).step_by(2)).await.unwrap();
    }
    let stored_bytes = writer.view().unwrap().stored_bytes();
    drop((writer, old));

    let new = on_slow_link(world, &Config { gets_per_s: 12, ..config() });
    let writer = new.claim().await;
    let read = async |_| {
        while new.tree.lacking_bytes() > 0 {
            let number = world.env.random() % 200_000;
            let row = writer.view().unwrap().get(&key(number)).await.unwrap();
            assert_eq!(row.unwrap().value, value(number));
        }
    };
    join_all((0..20).map(read)).await;
    world.settle().await;
    assert_eq!(writer.view().unwrap().runs(), 1);
    let carried_bytes = new.link.state.lock().carried_bytes;
    assert!(carried_bytes < stored_bytes * 105 / 100, "{carried_bytes} for {stored_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_new_standby_takes_one_get_a_file_and_keeps_to_the_fill_rate() {
    let world = &World::new(1);
    let writer = written(world.node(&config(), None).tree, 10).await;
    let config = Config { fill_bytes_per_s: Some(1_000_000), ..config() };
    let standby = world.node(&config, Some(Disk::new(1 << 30)));
    let follow = || standby.tree.follow(update(&writer));
    assert!(world.env.timeout(Duration::from_secs(5), follow()).await.is_err());
    let [done, left, rate] =
        ["fill_done_bytes", "fill_left_bytes", "fill_bytes_per_s"].map(|name| standby.metric(name));
    assert!((4_700_000..5_300_000).contains(&done) && rate == done / 5, "{done} at {rate}");
    assert_eq!(done + left, world.stored_bytes().await);
    follow().await.unwrap();
    assert_eq!(standby.requests(), world.files().await.len() as u64);
}

#[tokio::test(start_paused = true)]
async fn the_late_downloads_of_a_warm_standby_are_not_held_to_the_fill_rate() {
    let world = &World::new(1);
    let writer = written(world.node(&config(), None).tree, 1).await;
    let standby = on_slow_link(
        world,
        &Config { fill_bytes_per_s: Some(100_000), gets_per_s: 32, ..config() },
    );
    while standby.tree.follow(update(&writer)).await.is_err() {}
    assert!(standby.tree.is_warm());
    put(&writer, 9000..99_000).await.unwrap();
    standby.tree.follow(update(&writer)).await.unwrap();
    let lacking_s = download_s(standby.tree.lacking_bytes());
    assert!(
        lacking_s > 5.0 && seconds(world, filled(world, &[&standby.tree])).await < 1.2 * lacking_s
    );
}

#[tokio::test(start_paused = true)]
async fn a_standbys_fill_slows_down_only_while_reads_queue_for_the_disk() {
    let world = &World::new(1);
    let old = world.node(&config(), None);
    written(old.tree.clone(), 10).await;
    let other = written(old.tree_of(2), 50).await;
    let fill_s = async |is_read: bool, is_busy| {
        let disk = Disk::new(1 << 30);
        let node = world.node(&config(), Some(disk.clone()));
        let (writer, standby) = (node.claim().await, node.tree_of(2));
        world.settle().await;
        *disk.is_busy.lock() = is_busy;
        let reads = async {
            for number in (0..90_000).step_by(40).filter(|_| is_read) {
                writer.view().unwrap().get(&key(number)).await.unwrap();
                world.env.sleep(Duration::from_millis(1)).await;
            }
        };
        let follow = async { standby.follow(update(&other)).await.unwrap() };
        tokio::join!(biased; reads, seconds(world, follow)).1
    };
    let times_s = [fill_s(true, false).await, fill_s(false, true).await, fill_s(true, true).await];
    assert!(times_s[2] > 2.0 * times_s[0].max(times_s[1]), "{times_s:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_comes_back_with_its_disk_downloads_only_what_was_written_meanwhile() {
    let (world, disk) = (&World::new(1), Disk::new(1 << 30));
    let primary = world.node(&config(), None);
    primary.forest.limit_compactions(Some(0));
    let writer = written(primary.tree.clone(), 5).await;
    world.node(&config(), Some(disk.clone())).tree.follow(update(&writer)).await.unwrap();
    let before_bytes = world.stored_bytes().await;
    put(&writer, 0..5000).await.unwrap();

    let node = world.node(&config(), Some(disk));
    node.link.state.lock().bytes_per_ms = Some(LINK_BYTES_PER_MS);
    node.tree.follow(update(&writer)).await.unwrap();
    node.tree.follow_as_move_target(update(&writer)).await.unwrap();
    assert_eq!(all_rows(&node.tree.view().unwrap()).await.unwrap().len(), 45_000);
    let carried_bytes = node.link.state.lock().carried_bytes;
    assert_eq!(carried_bytes, world.stored_bytes().await - before_bytes);
}

#[tokio::test(start_paused = true)]
async fn a_follower_with_a_full_disk_reports_what_it_lacks_however_long_it_waits() {
    let world = &World::new(1);
    let writer = written(world.node(&config(), None).tree, 1).await;
    let follower = world.node(&config(), Some(Disk::new(1000)));
    follower.tree.follow(update(&writer)).await.unwrap();
    for _ in 0..2 {
        assert_eq!(follower.tree.lacking_bytes(), writer.view().unwrap().stored_bytes());
        assert!(follower.tree.is_warm() && !follower.tree.has_files());
        follower.tree.follow_as_move_target(update(&writer)).await.unwrap();
        world.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_updates_for_a_compactions_uploads_are_far_smaller_than_its_manifest() {
    let world = &World::new(1);
    let config = Config { file_bytes: 4 << 10, ..config() };
    let (primary, standby) =
        (world.node(&config, None), world.node(&config, Some(Disk::new(1 << 30))));
    primary.forest.limit_compactions(Some(20_000));
    let writer = primary.claim().await;
    for first in 0..2 {
        put(&writer, (first..20_000).step_by(2)).await.unwrap();
    }
    let mut updates = writer.manifest_update();
    let without_manifest = updates.borrow().without_manifest.clone();
    assert!(standby.tree.follow(without_manifest).await.is_err());
    let (mut serial, mut sent_bytes, mut whole_bytes) = (0, 0, 0);
    loop {
        let update = updates.borrow_and_update().clone();
        let is_known = std::mem::replace(&mut serial, update.manifest_serial) == serial;
        whole_bytes += update.bytes.len();
        let sent = if is_known { update.without_manifest } else { update.bytes };
        sent_bytes += sent.len();
        standby.tree.follow(sent).await.unwrap();
        if standby.tree.view().unwrap().runs() == 1 {
            break;
        }
        updates.changed().await.unwrap();
    }
    assert!(sent_bytes < whole_bytes / 5, "{sent_bytes} of {whole_bytes}");
    assert_eq!(all_rows(&standby.tree.view().unwrap()).await.unwrap().len(), 20_000);
    assert_eq!(standby.metric("miss_gets"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_former_primarys_update_without_a_manifest_does_not_make_its_successor_a_standby() {
    let world = &World::new(1);
    let former = written(world.node(&config(), None).tree, 1).await;
    let successor = world.node(&config(), None);
    successor.tree.follow(update(&former)).await.unwrap();
    let _writer = successor.claim().await;
    let late = former.manifest_update().borrow().without_manifest.clone();
    assert!(successor.tree.follow(late).await.is_err() && successor.tree.is_awake());
}

/// The primary has committed `megabytes` that it never told its warm standby of. Returns the GETs that
/// reads wait for once the standby's claim has ended, and how long that took.
async fn misses_after_takeover(
    config: &Config,
    megabytes: u64,
    meanwhile: impl AsyncFnOnce(&World, &Node),
) -> (u64, f64) {
    let world = &World::new(1);
    let writer = written(world.node(config, None).tree, 1).await;
    let standby = on_slow_link(world, config);
    while standby.tree.follow(update(&writer)).await.is_err() {}
    put(&writer, 9000..(1 + megabytes) * 9000).await.unwrap();
    drop(writer);
    let takeover = async {
        let took_s = seconds(world, standby.claim()).await;
        all_rows(&standby.tree.view().unwrap()).await.unwrap();
        (standby.tree.miss_gets(), took_s)
    };
    tokio::join!(takeover, meanwhile(world, &standby)).0
}

#[tokio::test(start_paused = true)]
async fn reads_stay_on_the_old_manifest_until_a_claim_has_the_files_of_the_new_one() {
    let (misses, took_s) = misses_after_takeover(&config(), 4, async |_, _| {}).await;
    assert!(misses == 0 && took_s > 4.0, "{misses} misses after {took_s} s");
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_is_woken_during_its_claim_still_loads_the_files_first() {
    let config = Config { file_bytes: 32 << 10, gets_per_s: 32, ..config() };
    let wake = async |world: &World, standby: &Node| {
        world.env.sleep(Duration::from_millis(200)).await;
        standby.tree.wake();
    };
    assert_eq!(misses_after_takeover(&config, 1, wake).await.0, 0);
}

#[tokio::test(start_paused = true)]
async fn a_claim_goes_on_without_files_that_take_too_long() {
    let (misses, took_s) = misses_after_takeover(&config(), 15, async |_, _| {}).await;
    assert!(misses > 0 && took_s < 11.0, "{misses} misses after {took_s} s");
}

/// New standbys fill just when their node takes over, and would take their share of GETs.
#[tokio::test(start_paused = true)]
async fn the_files_of_claims_do_not_queue_behind_the_fills_of_new_standbys() {
    let world = &World::new(1);
    let scarce = Config { gets_per_s: 200, ..config() };
    let (old, new) = (world.node(&config(), None), world.node(&scarce, Some(Disk::new(1 << 30))));
    let (mut trees, mut fills) = (Vec::new(), Vec::new());
    for task in 0..20 {
        let (writer, standby) =
            (old.tree_of(task).claim(&|| true).await.unwrap(), new.tree_of(task));
        put(&writer, 0..100).await.unwrap();
        standby.follow(update(&writer)).await.unwrap();
        put(&writer, 100..200).await.unwrap();
        trees.push(standby);
    }
    let small_files = world.node(&Config { file_bytes: 16 << 10, ..config() }, None);
    for task in 20..28 {
        fills.push((new.tree_of(task), written(small_files.tree_of(task), 4).await));
    }
    // It has taken the slot over.
    new.tree_of(99).claim(&|| true).await.unwrap();
    let fill = join_all(fills.iter().map(|(tree, writer)| tree.follow(update(writer))));
    let claims = async {
        world.env.sleep(Duration::from_millis(500)).await;
        // A claim asks once it has its files, and then commits.
        let (began, last_asked) = (world.env.now(), parking_lot::Mutex::new(None));
        let may_claim = || {
            *last_asked.lock() = Some(world.env.now());
            true
        };
        join_all(trees.iter().map(|tree| tree.claim(&may_claim))).await;
        (last_asked.into_inner().unwrap() - began).as_secs_f64()
    };
    let took_s = tokio::join!(claims, fill).0;
    assert!(trees.iter().all(|tree| tree.lacking_bytes() == 0) && took_s < 0.43, "{took_s} s");
}

#[tokio::test(start_paused = true)]
async fn pieces_that_share_a_get_take_one_turn_at_the_limit_of_gets() {
    let world = &World { piece_bytes: 64 << 10, ..World::new(1) };
    let old = world.node(&config(), None);
    let new = world.node(&Config { gets_per_s: 10, ..config() }, Some(Disk::new(1 << 30)));
    let mut pairs = Vec::new();
    for task in 0..300 {
        pairs.push((written(tree(&old, "a", task), 0).await, tree(&new, "a", task)));
    }
    for published in join_all(pairs.iter().map(|(writer, _)| put(writer, 0..10))).await {
        published.unwrap();
    }
    let follow = pairs.iter().map(async |(writer, standby)| {
        while standby.follow(update(writer)).await.is_err() {}
        filled(world, &[standby]).await;
    });
    assert!(world.files().await.is_empty(), "they are not all pieces");
    // With a turn for each piece it takes 30 s.
    let took_s = seconds(world, join_all(follow)).await;
    assert!(took_s < 3.0, "{took_s} s");
    assert_eq!(all_rows(&pairs[299].1.view().unwrap()).await.unwrap().len(), 10);
}
