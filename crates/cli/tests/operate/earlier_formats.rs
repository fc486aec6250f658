//! What a cluster lacks until its format is raised.

use tidemark_client::{
    Client, PartitionId, SnapshotId, SnapshotUpdate, Store, StoreSpec, Timestamp,
};

use crate::World;

/// A store of Flink.
const OPERATOR: &str = "cbc357ccb763df2852fee8c4fc7d55f2";

async fn of_format_2() -> World {
    let mut world = World::start(0, "").await;
    // Only an empty bucket gets the newest format.
    for path in ["formats/2", "manifests/other/store/0"] {
        world.cluster.storage().put(path, Default::default()).await.unwrap();
    }
    world.cluster.add_node().await.unwrap();
    world
}

/// See journal/bugs/copied-back-manifest-is-left-out-of-a-backup.md.
#[tokio::test]
#[should_panic(expected = "the backup lacks a partition")]
async fn without_spares_no_backup_passes_over_a_manifest_that_was_copied_back() {
    let world = of_format_2().await;
    let (client, storage) = (Client::new(world.config()), world.cluster.storage());
    let (id, stores) = (|it| SnapshotId::new(it).unwrap(), [(StoreSpec::new(OPERATOR), None)]);
    let partition = |index| PartitionId::new("job", OPERATOR, index).unwrap();
    let (path, mut earlier) = (format!("manifests/{}", partition(1)), None);
    for index in 0..2 {
        let mut task = client.open_without_log(partition(index).task, &stores).await.unwrap();
        task.snapshot(0, id(1)).await.unwrap();
        earlier = storage.get(&path).await.ok();
        task.put(Store(0), b"key", b"paid", Timestamp::ZERO).unwrap();
        task.snapshot(0, id(2)).await.unwrap();
    }
    let complete = SnapshotUpdate { complete: vec![id(2)], ..Default::default() };
    client.update_snapshots(&partition(0), &complete).await.unwrap();
    storage.put(&path, earlier.unwrap().bytes).await.unwrap();
    let ran = world.run(&format!("backup job 2 --to {}", world.backup_url())).await;
    let is_whole = ran.out.contains("in 2 partitions");
    assert!(ran.code != 0 || is_whole, "the backup lacks a partition: {ran:?}");
}
