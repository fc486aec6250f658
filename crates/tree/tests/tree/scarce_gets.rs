//! What a node without a disk spends its GETs on, when it has too few.

use std::time::Duration;

use futures::future::join_all;
use tidemark_tree::{Config, Warmth, Writer};

use crate::world::{Node, World, key, put, value};

const ROWS: u64 = 40_000;
const SECOND: Duration = Duration::from_secs(1);

fn config() -> Config {
    Config { memory_bytes: 4 << 20, file_bytes: 256 << 10, gets_per_s: 20, ..Config::default() }
}

async fn claim(node: &Node, task: u32) -> Writer {
    node.tree_of(task).claim(&|| true).await.unwrap()
}

/// Trees that are too large for a prefill, and of which `node` has only the indexes and filters.
async fn cold_trees(world: &World, node: &Node, count: u32) -> Vec<Writer> {
    let mut writers = Vec::new();
    for task in 1..=count {
        put(&claim(&world.node(&config(), None), task).await, 0..ROWS).await.unwrap();
        writers.push(claim(node, task).await);
    }
    world.settle().await;
    writers
}

async fn read(writer: &Writer, numbers: impl Iterator<Item = u64>) {
    let view = &writer.view().unwrap();
    let get = async |number| {
        assert_eq!(view.get(&key(number)).await.unwrap().unwrap().value, value(number));
    };
    join_all(numbers.map(get)).await;
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_a_get_are_answered_by_a_prefill_that_begins_later() {
    let world = World::new(1);
    let node = world.node(&Config { memory_bytes: 1 << 30, ..Config::default() }, None);
    let writer = &cold_trees(&world, &node, 1).await[0];
    // Its own GET and its three hedges get no answer, and none times out within 3 s.
    node.link.state.lock().hanging = u64::MAX;
    let first = async {
        let began = world.env.now();
        read(writer, [0].into_iter()).await;
        world.env.now() - began
    };
    let earn_a_prefill = async {
        world.env.sleep(SECOND * 7 / 4).await;
        node.link.state.lock().hanging = 0;
        read(writer, (1000..ROWS).step_by(200)).await;
    };
    let (took, ()) = tokio::join!(biased; first, earn_a_prefill);
    assert_eq!(node.metric("prefills"), 1);
    assert!(took < SECOND * 5 / 2, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn the_checks_before_deletes_take_a_small_part_of_the_gets() {
    const TREES: u32 = 40;
    let world = World::new(1);
    let node = world.node(&Config { gets_per_s: 32, ..Config::default() }, None);
    let writers = join_all((0..TREES).map(|task| claim(&node, task))).await;
    world.settle().await;
    for _ in 0..9 {
        join_all(writers.iter().map(async |it| put(it, 0..10).await.unwrap())).await;
    }
    let is_compacted = |writer: &Writer| writer.view().unwrap().runs() < 9;
    while !writers.iter().all(is_compacted) {
        world.env.sleep(SECOND).await;
    }
    world.env.sleep(Config::default().delete_grace + 2 * SECOND).await;
    let files = world.files().await.len();
    world.settle().await;
    let live_files: usize = writers.iter().map(|it| it.view().unwrap().runs()).sum();
    assert!(files > live_files + TREES as usize, "{files} files, of which {live_files} are live");
    assert_eq!(world.files().await.len(), live_files);
}

#[tokio::test(start_paused = true)]
async fn where_standbys_stay_cold_each_flush_carries_an_image() {
    let world = World::new(1);
    let node = world.node(&Config { warmth: Warmth::None, ..Config::default() }, None);
    let writer = node.claim().await;
    for flush in 1..=8 {
        put(&writer, flush * ROWS..flush * ROWS + 100).await.unwrap();
        assert_eq!(writer.view().unwrap().get(&key(0)).await, Ok(None));
        assert_eq!(node.metric("hot_sets_saved"), flush - 1);
        world.env.sleep(Config::default().hot_set_age / 6).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_primary_that_becomes_a_move_target_answers_only_once_it_is_warm_again() {
    let world = World::new(1);
    let frozen = world.node(&Config { gets_per_s: 2, ..config() }, None);
    put(&frozen.claim().await, 0..1).await.unwrap();
    let successor = world.node(&config(), None).claim().await;
    put(&successor, 0..ROWS).await.unwrap();
    let update = successor.manifest_update().borrow().bytes.clone();
    frozen.tree.follow_as_move_target(update).await.unwrap();
    assert_eq!(frozen.tree.pending_loads(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_miss_does_not_queue_behind_the_claims_of_a_takeover() {
    let world = World::new(1);
    let (old, node) = (world.node(&Config::default(), None), world.node(&config(), None));
    let writers = cold_trees(&world, &node, 1).await;
    let mut standbys = Vec::new();
    for task in 2..40 {
        let (writer, standby) = (claim(&old, task).await, node.tree_of(task));
        put(&writer, 0..1).await.unwrap();
        let update = writer.manifest_update().borrow().bytes.clone();
        standby.follow(update).await.unwrap();
        standby.wake();
        standbys.push(standby);
    }
    world.settle().await;
    let claims = join_all(standbys.iter().map(async |tree| tree.claim(&|| true).await.unwrap()));
    let miss = async {
        let began = world.env.now();
        read(&writers[0], [7].into_iter()).await;
        world.env.now() - began
    };
    let (_, took) = tokio::join!(biased; claims, miss);
    assert!(took < SECOND / 2, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_compaction_reads_in_larger_gets_while_the_budget_is_used_up() {
    let background_gets = async |gets_per_s| {
        let world = World::new(1);
        let node =
            world.node(&Config { gets_per_s, file_bytes: 1 << 20, ..Config::default() }, None);
        let writer = node.claim().await;
        for _ in 0..8 {
            put(&writer, 0..ROWS).await.unwrap();
            world.settle().await;
        }
        node.metric("background_gets")
    };
    let (scarce, ample) = (background_gets(1).await, background_gets(1000).await);
    assert!(scarce < ample * 4 / 5, "{scarce} against {ample}");
}
