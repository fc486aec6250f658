//! A PUT may land long after it was sent. Its file must not stay in the bucket for good.

use std::time::Duration;

use bytes::Bytes;
use tidemark_protocol::SnapshotId;
use tidemark_storage::Bucket;
use tidemark_tree::{Config, PartitionMeta, SnapshotChanges, Writer};

use crate::world::{LATENCY, World, put};

/// Long after the grace period, and within the 45 s in which most PUTs land.
const LATE: Duration = Duration::from_secs(35);

fn config() -> Config {
    Config { delete_grace: Duration::from_secs(1), ..Config::default() }
}

/// Has `old` abandon an upload whose answer is lost, and gives the object that it wrote.
async fn abandon_upload(world: &World, old: Writer) -> (String, Bytes) {
    let before = world.files().await;
    world.env.timeout(LATENCY * 3 / 2, put(&old, 10..20)).await.unwrap_err();
    let path = world.files().await.into_iter().find(|file| !before.contains(file)).unwrap().path;
    let bytes = world.read(&path).await;
    (path, bytes)
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_upload_that_lands_after_its_delete_is_deleted_again() {
    expect_no_orphan_of_an_upload_that_lands_after(LATE).await;
}

#[tokio::test(start_paused = true)]
async fn so_is_one_that_lands_minutes_later() {
    expect_no_orphan_of_an_upload_that_lands_after(Duration::from_secs(300)).await;
}

/// Its partition may have another primary by the time that the file is obsolete.
#[tokio::test(start_paused = true)]
async fn an_upload_that_had_to_be_repeated_is_noted_while_its_file_is_live() {
    let world = World::new(1);
    let node = world.node(&config(), None);
    let writer = node.claim().await;
    put(&writer, 0..10).await.unwrap();
    assert!(node.forest.take_late_puts().is_empty());
    node.link.state.lock().lost_uploads = 1;
    put(&writer, 10..20).await.unwrap();
    assert_eq!(node.forest.take_late_puts().len(), 1);
}

/// Whether its commit counts is never learned, so only a scan can tell whether its file is an orphan.
#[tokio::test(start_paused = true)]
async fn a_flush_that_is_abandoned_at_any_step_is_noted_too() {
    for steps in 0.. {
        let world = World::new(1);
        let node = world.node(&config(), None);
        let writer = node.claim().await;
        put(&writer, 0..10).await.unwrap();
        world.settle().await;
        let flush = world.env.timeout(LATENCY * steps + LATENCY / 2, put(&writer, 10..20));
        let is_abandoned = flush.await.is_err();
        drop(writer);
        world.settle().await;
        let is_noted = !node.forest.take_late_puts().is_empty();
        assert_eq!(is_noted, is_abandoned, "after {steps} steps");
        if !is_abandoned {
            return assert!(steps > 1, "none was abandoned between its upload and its commit");
        }
    }
}

/// No handle is left by then, to remember that its upload was repeated.
#[tokio::test(start_paused = true)]
async fn a_repeated_upload_that_lands_after_the_release_of_its_snapshot_is_deleted_again() {
    let world = World::new(1);
    let node = world.node(&config(), None);
    let writer = node.claim().await;
    put(&writer, 0..0).await.unwrap();
    node.link.state.lock().lost_uploads = 1;
    put(&writer, 0..10).await.unwrap();
    let path = world.files().await.remove(0).path;
    let bytes = world.read(&path).await;
    // The scans that flushes bring have got rare.
    for _ in 0..12 {
        world.env.sleep(Duration::from_secs(3600)).await;
        put(&writer, 0..0).await.unwrap();
    }

    let (meta, take) = (writer.view().unwrap().meta().clone(), SnapshotId::new(1));
    let tombstone = PartitionMeta { dropped: true, ..meta.clone() };
    let taking = SnapshotChanges { take, ..SnapshotChanges::default() };
    let releasing =
        SnapshotChanges { release: take.into_iter().collect(), ..SnapshotChanges::default() };
    for (meta, changes) in
        [(meta, taking), (tombstone.clone(), SnapshotChanges::default()), (tombstone, releasing)]
    {
        writer.publish_with(Vec::new(), meta, &changes).await.unwrap();
        world.env.sleep(LATE / 4).await;
    }
    assert!(world.files().await.is_empty());
    world.write(&path, bytes).await;
    world.settle().await;
    assert!(world.files().await.is_empty(), "an orphan stays");
}

async fn expect_no_orphan_of_an_upload_that_lands_after(delay: Duration) {
    let world = World::new(1);
    let node = world.node(&config(), None);
    let old = node.claim().await;
    put(&old, 0..10).await.unwrap();
    let _new = world.node(&config(), None).claim().await;
    // The new primary is idle, and has scanned for orphans for the last time.
    world.settle().await;
    node.link.state.lock().lost_answers_percent = 100;
    let (path, bytes) = abandon_upload(&world, old).await;
    node.link.state.lock().lost_answers_percent = 0;

    world.env.sleep(delay).await;
    assert_eq!(world.files().await.len(), 1);
    world.write(&path, bytes).await;
    world.settle().await;
    assert_eq!(world.files().await.len(), 1, "an orphan stays");
}

#[tokio::test(start_paused = true)]
async fn an_idle_primary_finds_a_dead_primarys_upload_that_lands_after_its_first_orphan_scan() {
    let world = World::new(1);
    let node = world.node(&config(), None);
    let old = node.claim().await;
    put(&old, 0..10).await.unwrap();
    node.link.state.lock().lost_answers_percent = 100;
    let (path, bytes) = abandon_upload(&world, old).await;
    node.set_down(true);
    world.cloud.delete(std::slice::from_ref(&path)).await.unwrap();

    let _new = world.node(&config(), None).claim().await;
    world.env.sleep(LATE).await;
    world.write(&path, bytes).await;
    world.settle().await;
    assert_eq!(world.files().await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_deletes_drains_although_each_file_takes_its_time() {
    let world = World::new(1);
    let node =
        world.node(&Config { file_bytes: 1 << 10, block_bytes: 256, ..Config::default() }, None);
    let writer = node.claim().await;
    put(&writer, 0..3000).await.unwrap();
    assert!(world.files().await.len() > 200);
    node.link.state.lock().delete_time = Duration::from_millis(200);
    let meta = writer.view().unwrap().meta().clone();
    writer.publish(Vec::new(), PartitionMeta { dropped: true, ..meta }).await.unwrap();
    world.env.sleep(Duration::from_secs(600)).await;
    assert_eq!(world.files().await.len(), 0);
}
