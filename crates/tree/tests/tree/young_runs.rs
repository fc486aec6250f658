//! Flushes that merge into a run in memory, on a node that has no disk and few GETs.

use std::sync::Arc;
use std::time::Duration;

use tidemark_limits::MemoryLedger;
use tidemark_protocol::{Epoch, Settings, Timestamp};
use tidemark_tree::{Config, PartitionMeta, Writer};

use crate::world::{Disk, Node, World, all_rows, head, key, put, records, value};

const FLUSH_AGE: Duration = Duration::from_secs(1);
const FLUSHES: u64 = 60;

/// A GET for each flush would take a quarter of its budget.
fn config() -> Config {
    Config { gets_per_s: 4, hot_set_age: 6 * FLUSH_AGE, ..Config::default() }
}

/// Flushes 100 rows at a time, of `keys` in turn.
async fn write(config: &Config, disk: Option<Arc<Disk>>, keys: u64) -> (World, Node, Writer) {
    let world = World::new(1);
    let node = world.node(config, disk);
    let writer = node.claim().await;
    for flush in 0..FLUSHES {
        world.env.sleep(FLUSH_AGE).await;
        put(&writer, (0..100).map(|row| (row * FLUSHES + flush) % keys)).await.unwrap();
    }
    (world, node, writer)
}

#[tokio::test(start_paused = true)]
async fn merges_take_under_half_of_the_gets_for_under_twice_the_bytes() {
    let costs = async |gets_per_s| {
        let (_, node, writer) = write(&Config { gets_per_s, ..config() }, None, u64::MAX).await;
        let written_bytes = node.metric("flushed_bytes") + node.metric("compacted_bytes");
        let gets = node.metric("background_gets");
        assert_eq!(all_rows(&writer.view().unwrap()).await.unwrap().len() as u64, 100 * FLUSHES);
        (gets, written_bytes)
    };
    let (scarce, ample) = (costs(4).await, costs(1000).await);
    assert!(2 * scarce.0 < ample.0 && scarce.1 < 2 * ample.1, "{scarce:?} against {ample:?}");
}

#[tokio::test(start_paused = true)]
async fn rows_that_each_flush_overwrites_take_no_gets_to_merge() {
    let (world, node, writer) = write(&config(), None, FLUSHES).await;
    let gets = node.metric("background_gets");
    for _ in 0..20 {
        world.env.sleep(FLUSH_AGE).await;
        put(&writer, 0..FLUSHES).await.unwrap();
    }
    assert_eq!(node.metric("background_gets"), gets);
}

#[tokio::test(start_paused = true)]
async fn a_flush_that_an_open_waits_for_merges_no_run() {
    let rewritten_bytes = async |epoch| {
        let (_world, node, writer) = write(&config(), None, u64::MAX).await;
        node.forest.limit_compactions(Some(0));
        let before_bytes = node.metric("compacted_bytes");
        let batch = writer.batch(records([(b"new".to_vec(), Some(value(0)), 0)]), Timestamp::ZERO);
        let meta = PartitionMeta { epoch, ..head(Settings::default()) };
        writer.publish(vec![batch], meta).await.unwrap();
        node.metric("compacted_bytes") - before_bytes
    };
    assert!(rewritten_bytes(Epoch(0)).await > 0);
    assert_eq!(rewritten_bytes(Epoch(1)).await, 0);
}

#[tokio::test(start_paused = true)]
async fn no_run_is_kept_beside_a_disk_or_with_gets_to_spare_or_once_flushes_stop() {
    let (_, node, _writer) = write(&config(), Some(Disk::new(1 << 30)), FLUSHES).await;
    assert_eq!(node.metric("young_run_bytes"), 0);
    let (_, node, _writer) = write(&Config { gets_per_s: 1000, ..config() }, None, FLUSHES).await;
    assert_eq!(node.metric("young_run_bytes"), 0);
    let (world, node, _writer) = write(&config(), None, FLUSHES).await;
    assert!(node.metric("young_run_bytes") > 0);
    world.env.sleep(3 * FLUSH_AGE).await;
    assert_eq!(node.metric("young_run_bytes"), 0);
}

#[tokio::test(start_paused = true)]
async fn young_runs_leave_memory_when_the_budget_has_no_room_for_them() {
    let (memory_bytes, ledger) = (4 << 20, MemoryLedger::new(4 << 20, 0));
    let config = Config { memory_bytes, ledger, hot_set_age: 600 * FLUSH_AGE, ..config() };
    let (world, node, _writer) = write(&config, None, FLUSHES).await;
    for ledger_bytes in [0, 2 * memory_bytes] {
        config.ledger.take(ledger_bytes);
        node.forest.fit_memory();
        world.env.sleep(FLUSH_AGE / 100).await;
        assert_eq!(node.metric("young_run_bytes") > 0, ledger_bytes == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_is_deleted_within_a_young_run_stays_deleted_for_a_successor() {
    let (world, node, writer) = write(&config(), None, FLUSHES).await;
    put(&writer, FLUSHES..2 * FLUSHES).await.unwrap();
    for number in (0..2 * FLUSHES).flat_map(|number| [number; 2]) {
        writer.view().unwrap().get(&key(number)).await.unwrap();
    }
    writer.save_hot_set().await;
    let deletes = records([0, FLUSHES].map(|number| (key(number).into(), None, 0)));
    let batch = writer.batch(deletes, Timestamp::ZERO);
    let runs = writer.view().unwrap().runs();
    writer.publish(vec![batch], head(Settings::default())).await.unwrap();
    assert!(node.metric("hot_sets_saved") > 0 && writer.view().unwrap().runs() <= runs);
    let successor = world.node(&config(), None);
    let view = successor.claim().await.view().unwrap();
    world.settle().await;
    assert_eq!(successor.metric("hot_sets_loaded"), 1);
    for number in [0, FLUSHES] {
        assert_eq!(view.get(&key(number)).await, Ok(None));
    }
    assert_eq!(view.get(&key(FLUSHES + 1)).await.unwrap().unwrap().value, value(FLUSHES + 1));
}
