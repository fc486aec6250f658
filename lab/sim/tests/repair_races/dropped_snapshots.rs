//! A drop of a partition's snapshots that races with a change of its primary.

use tidemark_protocol::SnapshotId;

use crate::{NODE, SLOW, World};

#[tokio::test(start_paused = true)]
async fn snapshots_are_dropped_although_the_node_restarts_between_any_two_requests() {
    // Each of the client's messages takes a tenth of a second.
    for step in 0..12 {
        let world = World::new().await;
        world.write().await;
        let mut task = world.open(&world.log).await.unwrap();
        task.snapshot(1, SnapshotId::new(7).unwrap()).await.unwrap();
        drop(task);
        let client = world.slow_client();
        let restart = async || world.network.start(NODE, &world.storage).await;
        let dropping = client.drop_store_and_snapshots(&world.partition);
        let outcome = world.race(dropping, SLOW * (2 * step + 1) / 20, restart).await;
        assert!(outcome.is_ok(), "at step {step}: {outcome:?}");
        assert_eq!(world.client.snapshots(&world.partition).await.unwrap(), []);
    }
}
