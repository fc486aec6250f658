//! A corrupt or missing object is an error that names it, and never reads as "absent".

use bytes::Bytes;
use tidemark_protocol::{Generation, Incarnation, PartitionId, Settings};
use tidemark_storage::Bucket;
use tidemark_tree::{Config, Error, Head};

use crate::world::{Disk, MANIFEST, World, all_rows, head, key, put, value};

fn names<T>(result: &Result<T, Error>, path: &str) -> bool {
    matches!(result, Err(Error::Corrupt { object, .. }) if object == path)
}

async fn one_file(rows: u64) -> (World, String) {
    let world = World::new(1);
    let node = world.node(&Config { block_bytes: 200, ..Config::default() }, None);
    put(&node.claim().await, 0..rows).await.unwrap();
    let path = world.files().await.remove(0).path;
    (world, path)
}

/// Every byte changed in turn, and every length.
fn spoilt(sound: &Bytes) -> impl Iterator<Item = Vec<u8>> {
    (0..sound.len()).flat_map(|at| {
        let mut flipped = sound.to_vec();
        flipped[at] ^= 1 << (at % 8);
        [flipped, sound[..at].to_vec()]
    })
}

#[tokio::test(start_paused = true)]
async fn no_damage_to_a_file_goes_unnoticed() {
    let (world, path) = one_file(6).await;
    let sound = world.read(&path).await;
    for bytes in spoilt(&sound) {
        world.write(&path, bytes).await;
        let view = world.node(&Config::default(), Some(Disk::new(1 << 20))).refresh().await;
        assert!(names(&all_rows(&view).await, &path));
        assert!(names(&view.verify().await, &path));
        for number in 0..6 {
            let row = view.get(&key(number)).await;
            assert!(names(&row, &path) || row.unwrap().unwrap().value == value(number));
        }
    }
    world.write(&path, [&sound[..], &[0]].concat()).await;
    assert!(names(&world.node(&Config::default(), None).refresh().await.verify().await, &path));
}

#[tokio::test(start_paused = true)]
async fn no_damage_to_a_manifest_or_to_manifest_update_goes_unnoticed() {
    let (world, _) = one_file(6).await;
    let manifest_update =
        world.node(&Config::default(), None).claim().await.manifest_update().borrow().clone();
    let node = world.node(&Config::default(), None);
    for bytes in spoilt(&manifest_update.bytes).filter(|bytes| !bytes.is_empty()) {
        assert!(matches!(node.tree.follow(bytes.into()).await, Err(Error::Corrupt { .. })));
    }
    let other = node.forest.tree(PartitionId::new("job", "store", 2).unwrap());
    assert!(matches!(other.follow(manifest_update.bytes).await, Err(Error::Corrupt { .. })));
    for bytes in spoilt(&world.read(MANIFEST).await) {
        world.write(MANIFEST, bytes).await;
        assert!(names(&node.tree.refresh().await, MANIFEST));
        assert!(names(&node.tree.claim(&|| true).await, MANIFEST));
    }
    assert!(node.tree.view().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_tree_that_lost_its_manifest_is_corrupt_until_it_is_salvaged() {
    let (world, _) = one_file(6).await;
    world.cloud.delete(&[MANIFEST.into()]).await.unwrap();
    let node = world.node(&Config::default(), None);
    assert!(names(&node.tree.refresh().await, MANIFEST));
    assert!(names(&node.tree.claim(&|| true).await, MANIFEST));

    let writer = node.tree.salvage(1000, &|| true).await.unwrap();
    let head = writer.view().unwrap().head().clone();
    assert_eq!((writer.generation(), head.incarnation), (Generation(1000), Incarnation(1000)));
    assert!(head.dropped);
    world.settle().await;
    assert_eq!(world.files().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_tree_that_lost_a_file_says_so_and_can_be_dropped() {
    let (world, path) = one_file(6).await;
    world.cloud.delete(std::slice::from_ref(&path)).await.unwrap();
    let writer = world.node(&Config::default(), None).claim().await;
    assert!(names(&writer.view().unwrap().get(&key(3)).await, &path));
    writer.publish(Vec::new(), Head { dropped: true, ..head(Settings::default()) }).await.unwrap();
    assert_eq!(all_rows(&writer.view().unwrap()).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_file_that_a_compaction_replaced_is_outdated_and_not_corrupt() {
    let (world, _) = one_file(6).await;
    let reader = world.node(&Config::default(), None);
    let old = reader.refresh().await;
    let writer = world.node(&Config::default(), None).claim().await;
    for number in 0..9 {
        put(&writer, number..number + 6).await.unwrap();
    }
    world.settle().await;
    assert_eq!(old.get(&key(3)).await, Err(Error::Outdated));
    assert_eq!(all_rows(&reader.tree.view().unwrap()).await.unwrap().len(), 14);
}

#[tokio::test(start_paused = true)]
async fn damage_in_the_disk_cache_is_fetched_again() {
    let (world, path) = one_file(6).await;
    for bytes in spoilt(&world.read(&path).await).step_by(7) {
        let disk = Disk::new(1 << 20);
        disk.files.lock().insert(path.clone(), bytes.into());
        let node = world.node(&Config::default(), Some(disk));
        let rows = all_rows(&node.refresh().await).await.unwrap();
        assert!(rows.iter().map(|row| row.value.to_vec()).eq((0..6).map(value)));
        assert_eq!(node.metric("corrupt_disk_reads"), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn compactions_go_around_a_corrupt_file() {
    let (world, path) = one_file(6).await;
    let mut bytes = world.read(&path).await.to_vec();
    bytes[0] ^= 1;
    world.write(&path, bytes).await;
    let node = world.node(&Config::default(), None);
    let writer = node.claim().await;
    for number in 1..60 {
        put(&writer, 6 * number..6 * number + 6).await.unwrap();
    }
    world.settle().await;
    let view = writer.view().unwrap();
    assert!(view.runs() <= 9);
    assert_eq!(node.metric("failed_compactions"), 1);
    assert!(names(&view.get(&key(0)).await, &path));
    assert_eq!(view.get(&key(100)).await.unwrap().unwrap().value, value(100));
}
