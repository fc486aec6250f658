//! Nodes whose memory or disk is too small for all their replicas.

use std::time::Duration;

use bytes::Bytes;
use tidemark_tree::{Config, Tree, View, Writer};

use crate::world::{Disk, Node, World, all_rows, key, put, value};

const ROWS: u64 = 20_000;
/// About what a tree's files take, and its indexes and filters.
const TREE_BYTES: u64 = 2_400_000;
const METADATA_BYTES: u64 = 64_000;

fn config(memory_bytes: u64) -> Config {
    Config { memory_bytes, file_bytes: 256 << 10, ..Config::default() }
}

/// Primaries, on a node with room, of trees that have the even keys.
async fn primaries<const N: usize>(world: &World) -> [Writer; N] {
    let (node, mut writers) = (world.node(&config(1 << 30), Some(Disk::new(1 << 30))), Vec::new());
    for task in 0..N as u32 {
        let writer = node.tree_of(task).claim(&|| true).await.unwrap();
        put(&writer, (0..2 * ROWS).step_by(2)).await.unwrap();
        writers.push(writer);
    }
    writers.try_into().ok().unwrap()
}

fn manifest_update(writer: &Writer) -> Bytes {
    writer.manifest_update().borrow().bytes.clone()
}

async fn standby(node: &Node, task: u32, primary: &Writer) -> Tree {
    let tree = node.tree_of(task);
    tree.follow(manifest_update(primary)).await.unwrap();
    tree
}

/// Reads 1,000 absent keys, and says how many blocks that took.
async fn blocks_in_vain(node: &Node, view: &View) -> u64 {
    let blocks = || node.metric("block_cache_hits") + node.metric("block_cache_misses");
    let before = blocks();
    for number in (1..2 * ROWS).step_by(40) {
        assert_eq!(view.get(&key(number)).await, Ok(None));
    }
    blocks() - before
}

#[tokio::test(start_paused = true)]
async fn a_standbys_filters_yield_to_a_primarys_and_come_back_from_disk_when_it_serves_reads() {
    let world = World::new(1);
    let [first, second, _third] = primaries(&world).await;
    let node = world.node(&config(METADATA_BYTES * 7 / 2), Some(Disk::new(1 << 30)));
    let standbys = [standby(&node, 0, &first).await, standby(&node, 1, &second).await];
    let held = node.tree_of(2).claim(&|| true).await.unwrap();
    world.settle().await;
    assert!(blocks_in_vain(&node, &held.view().unwrap()).await <= 1);

    let (view, requests) = (standbys[1].view().unwrap(), node.requests());
    assert!(blocks_in_vain(&node, &view).await > 0);
    standbys[1].wake();
    world.settle().await;
    assert!(blocks_in_vain(&node, &view).await <= 1);
    assert_eq!((node.requests(), node.metric("index_filter_evictions")), (requests, 0));
}

#[tokio::test(start_paused = true)]
async fn a_primary_without_room_for_its_filters_says_so_and_reads_a_few_blocks_more() {
    let world = World::new(1);
    let _old = primaries::<1>(&world).await;
    let node = world.node(&config(METADATA_BYTES * 3 / 4), Some(Disk::new(1 << 30)));
    let held = node.tree_of(0).claim(&|| true).await.unwrap();
    world.settle().await;
    let (view, requests) = (held.view().unwrap(), node.requests());
    blocks_in_vain(&node, &view).await;
    world.settle().await;
    for _ in 0..20 {
        let (disk_hits, blocks) = (node.metric("disk_hits"), blocks_in_vain(&node, &view).await);
        world.env.sleep(Duration::from_secs(1)).await;
        // Nothing but those blocks is read: no filter evicts another.
        assert!(
            (1..50).contains(&blocks) && node.metric("disk_hits") - disk_hits <= blocks,
            "{blocks}"
        );
    }
    assert!(node.metric("evicted_filter_bytes") > 0 && node.metric("index_filter_evictions") > 0);
    assert_eq!(node.requests(), requests);
}

#[tokio::test(start_paused = true)]
async fn a_primary_without_room_for_its_filters_gives_them_to_an_owner_from_its_disk() {
    let world = World::new(1);
    let [old] = primaries(&world).await;
    let with_room = old.view().unwrap();
    let node = world.node(&config(METADATA_BYTES * 3 / 4), Some(Disk::new(1 << 30)));
    let held = node.tree_of(0).claim(&|| true).await.unwrap();
    world.settle().await;
    let (view, requests) = (held.view().unwrap(), node.requests());
    for file in &view.list_filters(u64::MAX).await.unwrap().runs[0].files {
        let page = with_room.read_filter(&file.id, 0, false).await.unwrap().unwrap();
        assert_eq!(view.read_filter(&file.id, 0, false).await, Ok(Some(page)));
    }
    assert!(node.metric("evicted_filter_bytes") > 0);
    assert_eq!(node.requests(), requests);
}

#[tokio::test(start_paused = true)]
async fn without_a_disk_a_primary_keeps_filters_that_take_over_half_of_its_memory() {
    let world = World::new(1);
    let _old = primaries::<1>(&world).await;
    let node = world.node(&config(METADATA_BYTES * 8 / 5), None);
    let held = node.tree_of(0).claim(&|| true).await.unwrap();
    world.settle().await;
    assert!(blocks_in_vain(&node, &held.view().unwrap()).await <= 1);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_keeps_the_primaries_and_the_standby_that_is_read() {
    let world = World::new(1);
    let [cool, hot, _third] = primaries(&world).await;
    for number in (0..2 * ROWS).step_by(40) {
        assert_eq!(
            hot.view().unwrap().get(&key(number)).await.unwrap().unwrap().value,
            value(number)
        );
    }
    put(&hot, 0..1).await.unwrap();
    let node = world.node(&config(1 << 30), Some(Disk::new(TREE_BYTES * 5 / 2)));
    let standbys = [standby(&node, 0, &cool).await, standby(&node, 1, &hot).await];
    crate::chunks::follow_with_heat(&standbys[1], &hot, &mut hot.heat_reporter()).await;
    let held = node.tree_of(2).claim(&|| true).await.unwrap();
    world.settle().await;
    let requests = node.requests();
    standbys[0].follow(manifest_update(&cool)).await.unwrap();
    world.settle().await;
    for view in [held.view(), standbys[1].view()] {
        all_rows(&view.unwrap()).await.unwrap();
    }
    assert_eq!((node.requests(), node.metric("standbys_without_disk_cache")), (requests, 1));

    // Once it has to serve reads, it is admitted.
    standbys[0].wake();
    world.settle().await;
    all_rows(&standbys[0].view().unwrap()).await.unwrap();
    assert_eq!(node.metric("miss_gets"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_nearly_full_disk_has_compactions_shed_dead_rows_unless_that_is_hopeless() {
    let most_stored = async |disk_bytes: u64| {
        let world = World::new(1);
        let node = world.node(&config(1 << 30), Some(Disk::new(disk_bytes)));
        let (writer, mut most_bytes) = (node.claim().await, 0);
        for (round, stride) in [1, 1].into_iter().chain([10; 30]).enumerate() {
            put(&writer, (round as u64 % stride..ROWS).step_by(stride as usize)).await.unwrap();
            world.env.sleep(Duration::from_secs(5)).await;
            most_bytes = most_bytes.max(node.metric("stored_bytes"));
        }
        assert_eq!(all_rows(&writer.view().unwrap()).await.unwrap().len() as u64, ROWS);
        (most_bytes, node.metric("disk_pressure_compactions"))
    };
    let (most_bytes, compactions) = most_stored(TREE_BYTES * 7 / 5).await;
    assert!(most_bytes < TREE_BYTES * 7 / 5 && compactions > 0);
    for disk_bytes in [TREE_BYTES * 3, TREE_BYTES / 2] {
        let (most_bytes, compactions) = most_stored(disk_bytes).await;
        assert!(most_bytes > TREE_BYTES * 3 / 2 && compactions == 0);
    }
}
