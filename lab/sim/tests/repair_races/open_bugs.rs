//! Expected to fail: see docs/known-issues.md.

use tidemark_protocol::SnapshotId;

use super::restores::save;
use super::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the store stays at the snapshot")]
async fn a_restored_store_catches_up_though_its_owner_is_idle() {
    let (world, id) = (World::new().await, SnapshotId::new(1).unwrap());
    let mut task = world.open(&world.log).await.unwrap();
    task.snapshot(0, id).await.unwrap();
    save(&mut task, b"later").await;
    world.client.restore(&world.partition, id).await.unwrap();
    world.env.sleep(600 * SLOW).await;
    let applied = world.client.describe(&world.partition).await.unwrap().applied;
    assert_eq!(applied, 1, "the store stays at the snapshot");
}
