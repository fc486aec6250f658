//! What outlives the loss of a manifest, or its restore.

use tidemark_protocol::SnapshotId;

use super::*;

const MANIFEST: &str = "manifests/job/store/0";

pub(super) async fn save(task: &mut Task, key: &[u8]) {
    task.put(Store(0), key, b"value", Timestamp(1)).unwrap();
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_is_copied_back_by_hand_costs_no_row_that_the_log_has_lost() {
    let world = World::new().await;
    let mut task = world.open(&world.log).await.unwrap();
    save(&mut task, b"early").await;
    let copy = world.storage.get(MANIFEST).await.unwrap().bytes;
    save(&mut task, b"later").await;
    world.log.state.lock().trim_to(2);
    world.storage.put(MANIFEST, copy).await.unwrap();
    let mut task = world.open(&world.log).await.expect("the later row is lost");
    assert!(task.get(Store(0), b"later").await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_snapshot_outlives_a_corrupt_manifest() {
    let (world, id) = (World::new().await, SnapshotId::new(1).unwrap());
    world.open(&world.log).await.unwrap().snapshot(0, id).await.unwrap();
    world.storage.put(MANIFEST, "corrupt".into()).await.unwrap();
    world.client.drop_store(&world.partition).await.unwrap();
    let snapshots = world.client.snapshots(&world.partition).await.unwrap();
    assert_eq!(snapshots.len(), 1, "the snapshot is lost");
}

#[tokio::test(start_paused = true)]
async fn an_operator_chooses_between_a_restored_store_and_one_that_began_further_up_the_log() {
    let (world, id) = (World::new().await, SnapshotId::new(1).unwrap());
    world.log.state.lock().expires = true;
    world.log.state.lock().hides_epochs = true;
    let mut task = world.open(&world.log).await.unwrap();
    save(&mut task, b"early").await;
    task.snapshot(0, id).await.unwrap();
    world.log.state.lock().trim_to(1);
    world.client.drop_store(&world.partition).await.unwrap();
    save(&mut world.open(&world.log).await.unwrap(), b"later").await;
    world.log.state.lock().trim_to(2);
    world.client.restore(&world.partition, id).await.unwrap();

    let stop = world.open(&world.log).await.err().expect("the restored rows are given up");
    assert!(stop.to_string().contains("--keep-rows"), "{stop}");
    world.client.keep_rows(&world.partition, &world.log).await.unwrap();
    let mut task = world.open(&world.log).await.unwrap();
    assert!(task.get(Store(0), b"later").await.unwrap().is_some());
}
