//! What outlives a restore.

use tidemark_protocol::SnapshotId;

use super::*;

pub(super) async fn save(task: &mut Task, key: &[u8]) {
    task.put(Store(0), key, b"value", Timestamp(1)).unwrap();
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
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
