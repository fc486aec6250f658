//! Unflushed records that are spilled to the disk cache, and what happens when it loses them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tidemark_protocol::{Direction, KeyRange, Settings, Timestamp};
use tidemark_storage::Storage;
use tidemark_tree::{
    CacheIndex, CachedFile, Config, Error, FileCache, FileWrite, Forest, UnflushedBatch, Writer,
};

use crate::world::{Disk, Node, World, all_rows, head, key, numbered, partition, put, records};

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
        assert_eq!(disk.files().len(), elsewhere.files().count(), "spills were left behind");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_spill_fails_its_readers_and_its_flush_and_the_next_goes_to_storage() {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    let (node, writer) = start(&world, &disk).await;
    let spills = spill(&writer, 2, 100).await;
    disk.files().clear();
    let applied = writer.view().unwrap().with_unflushed(spills.clone(), Timestamp::ZERO);
    assert!(matches!(applied.get(&key(5)).await, Err(Error::SpillLost)));
    assert!(matches!(all_rows(&applied).await, Err(Error::SpillLost)));
    assert_eq!(writer.publish(spills, head(Settings::default())).await, Err(Error::SpillLost));
    drop(writer);

    let writer = node.claim().await;
    let spills = spill(&writer, 2, 100).await;
    disk.files().clear();
    writer.publish(spills, head(Settings::default())).await.unwrap();
    assert_eq!(all_rows(&writer.view().unwrap()).await.unwrap().len(), 200);
}

/// Its next read is a miss if it `times_out`, as one of the real cache is after 250 ms.
struct Failing {
    disk: Arc<Disk>,
    times_out: AtomicBool,
}

#[async_trait::async_trait]
impl FileCache for Failing {
    fn index(&self) -> &CacheIndex {
        self.disk.index()
    }

    async fn read(&self, file: &Arc<CachedFile>, range: Range<u64>) -> Option<Bytes> {
        if self.times_out.swap(false, Relaxed) { None } else { self.disk.read(file, range).await }
    }

    async fn write(&self, write: FileWrite) {
        self.disk.write(write).await;
    }
}

async fn a_read_of_a_spoiled_spill_finds_it_lost(times_out: bool) {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    let failing = Arc::new(Failing { disk: disk.clone(), times_out: times_out.into() });
    let storage = Storage::new(world.env.clone(), world.cloud.clone());
    let forest = Forest::new(world.env.clone(), storage, Some(failing), Config::default());
    let writer = forest.tree(partition()).claim(&|| true).await.unwrap();
    put(&writer, 0..0).await.unwrap();
    let spill = writer.spill(vec![writer.batch(numbered(0..100), Timestamp::ZERO)]).await.unwrap();
    disk.files().values_mut().for_each(|file| *file = vec![0; file.len()].into());
    assert!(world.files().await.is_empty(), "storage has no file that could be corrupt");

    let applied = writer.view().unwrap().with_unflushed(vec![spill], Timestamp::ZERO);
    assert_eq!(applied.get(&key(5)).await, Err(Error::SpillLost));
}

#[tokio::test(start_paused = true)]
async fn a_spoiled_spill_is_no_corrupt_object() {
    a_read_of_a_spoiled_spill_finds_it_lost(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_spoiled_spill_is_no_corrupt_object_though_its_first_read_times_out() {
    a_read_of_a_spoiled_spill_finds_it_lost(true).await;
}

#[tokio::test(start_paused = true)]
async fn very_many_batches_with_spills_between_them_read_as_a_map_does() {
    let (world, disk) = (World::new(1), Disk::new(1 << 30));
    let ((_node, writer), mut random) = (start(&world, &disk).await, fastrand::Rng::with_seed(1));
    let (mut model, mut batches) = (BTreeMap::new(), Vec::new());
    for number in 0..5000_u32 {
        let count = if number % 1000 == 500 { 1500 } else { 2 };
        let row = |_| {
            let value = random.bool().then(|| number.to_be_bytes().to_vec());
            (key(random.u64(..3000)).to_vec(), value, 0)
        };
        let rows = Vec::from_iter((0..count).map(row));
        model.extend(rows.iter().map(|(key, value, _)| (key.clone(), value.clone())));
        let batch = writer.batch(records(rows), Timestamp::ZERO);
        let is_spilled = number % 2000 == 500 || number == 501;
        batches.push(if is_spilled { writer.spill(vec![batch]).await.unwrap() } else { batch });
    }
    let view = writer.view().unwrap().with_unflushed(batches, Timestamp::ZERO);
    for direction in [Direction::Forward, Direction::Reverse] {
        for keys in [KeyRange::all(), KeyRange::between(&key(700), &key(900))] {
            let page = view.page(&keys, direction, usize::MAX, usize::MAX).await.unwrap();
            let live = model.iter().filter(|(key, value)| keys.contains(key) && value.is_some());
            let live = direction.arrange(live).map(|(key, value)| (&key[..], value.as_deref()));
            assert!(page.rows.iter().map(|row| (row.key, row.value)).eq(live));
        }
    }
}
