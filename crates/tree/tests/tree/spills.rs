//! Unflushed records that are spilled to the disk cache, and what happens when it loses them.

use std::sync::Arc;

use tidemark_protocol::{Settings, Timestamp};
use tidemark_tree::{Config, Error, UnflushedBatch, Writer};

use crate::world::{Disk, Node, World, all_rows, head, key, numbered, put};

async fn start(world: &World, disk: &Arc<Disk>) -> (Node, Writer) {
    let node = world.node(&Config { file_bytes: 4 << 10, ..Config::default() }, Some(disk.clone()));
    let writer = node.claim().await;
    put(&writer, 0..0).await.unwrap();
    world.settle().await;
    (node, writer)
}

/// Each spill has 100 rows, and begins `step` rows after the one before.
async fn spill(writer: &Writer, count: u64, step: u64) -> Vec<UnflushedBatch> {
    let mut spills = Vec::new();
    for first in (0..count).map(|number| number * step) {
        let batch = writer.batch(numbered(first..first + 100), Timestamp::ZERO);
        spills.push(writer.spill(vec![batch]).await.unwrap());
    }
    spills
}

#[tokio::test(start_paused = true)]
async fn spills_make_no_request_and_their_flush_puts_every_row_in_storage() {
    // One alone, files that a merge could adopt as they are, and more runs than one merge takes.
    for (count, step) in [(1, 100), (3, 100), (40, 100), (40, 10)] {
        let (world, disk) = (World::new(1), Disk::new(1 << 30));
        let (node, writer) = start(&world, &disk).await;
        let requests = node.requests();
        let spills = spill(&writer, count, step).await;
        assert_eq!((node.requests(), node.metric("unflushed_bytes")), (requests, 0));
        let rows = ((count - 1) * step + 100) as usize;
        let applied = writer.view().unwrap().with_unflushed(spills.clone(), Timestamp::ZERO);
        assert_eq!(all_rows(&applied).await.unwrap().len(), rows);
        drop(applied);

        writer.publish(spills, head(Settings::default())).await.unwrap();
        world.settle().await;
        let elsewhere = world.node(&Config::default(), None).refresh().await;
        assert_eq!(all_rows(&elsewhere).await.unwrap().len(), rows);
        assert_eq!(disk.files.lock().len(), elsewhere.files().count(), "spills were left behind");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_spill_fails_its_readers_and_its_flush_and_the_next_goes_to_storage() {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    let (node, writer) = start(&world, &disk).await;
    let spills = spill(&writer, 2, 100).await;
    disk.files.lock().clear();
    let applied = writer.view().unwrap().with_unflushed(spills.clone(), Timestamp::ZERO);
    assert!(matches!(applied.get(&key(5)).await, Err(Error::SpillLost)));
    assert!(matches!(all_rows(&applied).await, Err(Error::SpillLost)));
    assert_eq!(writer.publish(spills, head(Settings::default())).await, Err(Error::SpillLost));
    drop(writer);

    let writer = node.claim().await;
    let spills = spill(&writer, 2, 100).await;
    disk.files.lock().clear();
    writer.publish(spills, head(Settings::default())).await.unwrap();
    assert_eq!(all_rows(&writer.view().unwrap()).await.unwrap().len(), 200);
}
