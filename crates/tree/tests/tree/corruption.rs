//! A corrupt or missing object is an error that names it, and never reads as "absent".

use std::time::Duration;

use bytes::Bytes;
use crc_fast::crc32_iscsi;
use tidemark_protocol::{Generation, Incarnation, PartitionId, Settings, Timestamp};
use tidemark_storage::Bucket;
use tidemark_tree::{Config, Error, PartitionMeta, Writer, lost_manifest};

use crate::world::{Disk, MANIFEST, World, all_rows, head, key, partition, put, records, value};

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

fn position(bytes: &[u8], part: &[u8]) -> usize {
    bytes.windows(part.len()).position(|window| window == part).unwrap()
}

#[tokio::test(start_paused = true)]
async fn no_corruption_of_a_file_goes_unnoticed() {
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
async fn no_corruption_of_a_manifest_or_a_manifest_update_goes_unnoticed() {
    let (world, _) = one_file(6).await;
    let manifest_update =
        world.node(&Config::default(), None).claim().await.manifest_update().borrow().clone();
    let node = world.node(&Config::default(), None);
    for bytes in spoilt(&manifest_update.bytes).filter(|bytes| !bytes.is_empty()) {
        assert!(matches!(node.tree.follow(bytes.into()).await, Err(Error::Corrupt { .. })));
    }
    let other = node.forest.tree(PartitionId::new("job", "store", 2).unwrap());
    assert!(matches!(other.follow(manifest_update.bytes).await, Err(Error::Corrupt { .. })));
    assert!(node.tree.view().is_none());
    for bytes in spoilt(&world.manifest().await) {
        let world = World::new(1);
        world.plant(bytes).await;
        let node = world.node(&Config::default(), None);
        assert!(names(&node.tree.refresh().await, MANIFEST));
        assert!(names(&node.tree.claim(&|| true).await, MANIFEST));
        assert!(node.tree.view().is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_tree_that_lost_its_manifest_is_corrupt_until_it_is_dropped() {
    let (world, _) = one_file(6).await;
    world.plant(lost_manifest(&partition(), None)).await;
    let node = world.node(&Config::default(), None);
    assert!(names(&node.tree.refresh().await, MANIFEST));
    assert!(names(&node.tree.claim(&|| true).await, MANIFEST));

    let writer = node.tree.drop_corrupt(1000, None, &|| true).await.unwrap();
    let head = writer.view().unwrap().meta().clone();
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
    writer
        .publish(Vec::new(), PartitionMeta { dropped: true, ..head(Settings::default()) })
        .await
        .unwrap();
    assert_eq!(all_rows(&writer.view().unwrap()).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_file_that_a_compaction_replaced_is_outdated_and_not_corrupt() {
    let (world, _) = one_file(6).await;
    let reader = world.node(&Config::default(), None);
    let old = reader.refresh().await;
    let writer = world.node(&Config::default(), None).claim().await;
    // Enough flushes to compact the oldest run, whatever the tree's stagger.
    for number in (0..9).cycle().take(27) {
        put(&writer, number..number + 6).await.unwrap();
    }
    world.settle().await;
    assert_eq!(old.get(&key(3)).await, Err(Error::Outdated));
    assert_eq!(all_rows(&reader.tree.view().unwrap()).await.unwrap().len(), 14);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_cut_short_after_its_index_was_loaded_is_named() {
    let (world, path) = one_file(6).await;
    let view = world.node(&Config::default(), None).refresh().await;
    world.settle().await;
    world.write(&path, world.read(&path).await[..10].to_vec()).await;
    assert!(names(&view.get(&key(0)).await, &path));
}

#[tokio::test(start_paused = true)]
async fn corruption_in_the_disk_cache_is_fetched_again() {
    let (world, path) = one_file(6).await;
    for bytes in spoilt(&world.read(&path).await).step_by(7) {
        let disk = Disk::new(1 << 20);
        let earlier = world.node(&Config::default(), Some(disk.clone()));
        earlier.refresh().await;
        world.settle().await;
        drop(earlier);
        disk.files().insert(path.clone(), bytes.into());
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

#[tokio::test(start_paused = true)]
async fn rows_out_of_order_behind_a_good_checksum_fail_their_compaction_and_not_the_node() {
    /// Adding the polynomial of CRC-32C to some bytes, at any place, leaves their checksum as it is.
    const POLYNOMIAL: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];
    let world = World::new(1);
    // These do not compress, so each key is in the file as it is.
    let key_of = |number: u8| [&[number][..], &value(number.into())].concat();
    let publish = async |writer: &Writer| {
        let rows = (0..6).map(|number| (key_of(number), Some(value(100 + u64::from(number))), 0));
        let batch = writer.batch(records(rows), Timestamp::ZERO);
        writer.publish(vec![batch], head(Settings::default())).await.unwrap();
    };
    publish(&world.node(&Config::default(), None).claim().await).await;
    let path = world.files().await.remove(0).path;
    let mut bytes = world.read(&path).await.to_vec();
    let at = position(&bytes, &key_of(3));
    bytes[at..].iter_mut().zip(POLYNOMIAL).for_each(|(byte, bits)| *byte ^= bits);
    world.write(&path, bytes).await;

    let node = world.node(&Config::default(), None);
    assert!(node.refresh().await.get(&key_of(0).into()).await.is_ok(), "the checksum is bad");
    let writer = node.claim().await;
    for _ in 0..20 {
        let published = world.env.timeout(Duration::from_secs(3600), publish(&writer)).await;
        published.expect("a flush waits for a compaction that has panicked");
    }
    world.settle().await;
    assert_eq!(node.metric("failed_compactions"), 1);
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_gives_open_files_each_others_bounds_is_corrupt() {
    let world = World::new(1);
    let node = world.node(&Config { file_bytes: 2000, ..Config::default() }, None);
    put(&node.claim().await, 0..100).await.unwrap();
    let (files, mut manifest) = (world.files().await, world.manifest().await.to_vec());
    let seal = u32::from_le_bytes(manifest.split_off(manifest.len() - 4).try_into().unwrap());
    let seed = seal ^ crc32_iscsi(&manifest);
    let [one, other] = [0, 1].map(|file| {
        let nonce = u64::from_str_radix(files[file].path.rsplit('-').next().unwrap(), 16).unwrap();
        position(&manifest, &nonce.to_le_bytes())
    });
    (0..8).for_each(|byte| manifest.swap(one + byte, other + byte));
    manifest.extend((crc32_iscsi(&manifest) ^ seed).to_le_bytes());
    world.plant(manifest).await;

    assert!(world.node(&Config::default(), None).tree.refresh().await.is_ok());
    assert!(names(&node.tree.claim(&|| true).await, MANIFEST));
}
