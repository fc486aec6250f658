//! A dropped store's files leave the bucket, or the operator is told why not.

use tidemark_client::{Client, Store, Timestamp};
use tidemark_s3::Faults;

use crate::background_job::{JOB, key};
use crate::{TIMEOUT, World, eventually};

impl World {
    async fn fill_and_drop(&self) {
        let mut task = self.open(&Client::new(self.config()), JOB, 0, &["cards"]).await;
        task.put(Store(0), &key(0), b"value", Timestamp::ZERO).unwrap();
        task.commit(1).await.unwrap();
        task.flush().await.unwrap();
        drop(task);
        self.run(&format!("drop {JOB} --yes")).await.expect(0, "");
    }

    async fn file_count(&self) -> usize {
        self.cluster.storage().list("files").await.unwrap().len()
    }

    pub async fn until_no_files(&self) {
        let none = async || Some(self.file_count().await).filter(|&it| it > 0).map_or(Ok(()), Err);
        eventually("the files are deleted", none).await;
    }
}

/// The first process has a grace period that it cannot outlive.
#[tokio::test]
async fn a_store_that_is_dropped_just_before_a_restart_loses_its_files() {
    let mut world = World::start(1, "--delete-grace 1h --piece-size 0").await;
    world.fill_and_drop().await;
    assert!(world.cluster.nodes[0].terminate(TIMEOUT).await.success());
    assert!(world.file_count().await > 0);
    world.cluster.spec.node_args = ["--delete-grace", "1s"].map(String::from).into();
    world.cluster.add_node().await.unwrap();
    world.until_no_files().await;
}

#[tokio::test]
async fn a_dropped_store_leaves_the_memory_of_primary_and_standby_and_still_loses_its_files() {
    let world = World::start(2, "--delete-grace 1s --piece-size 0").await;
    let (client, control) = (Client::new(world.config()), world.cluster.control());
    let until_each_has = async |wanted: u64| {
        for node in 0..2 {
            eventually("the node has as many replicas as it should", async || {
                let status = client.status(&world.address(node)).await.unwrap();
                let loaded = status.metrics["loaded_partitions"];
                if loaded == wanted { Ok(()) } else { Err(loaded) }
            })
            .await;
        }
    };
    control.set_faults(&Faults { denies_deletes: true, ..Faults::default() }).await.unwrap();
    drop(world.open(&client, JOB, 0, &["cards"]).await);
    until_each_has(1).await;
    world.fill_and_drop().await;
    until_each_has(0).await;
    assert!(world.file_count().await > 0);
    control.set_faults(&Faults::default()).await.unwrap();
    world.until_no_files().await;
}

#[tokio::test]
async fn deletes_that_the_bucket_refuses_are_reported_until_it_allows_them() {
    let world = World::start(1, "--delete-grace 1s --piece-size 0").await;
    let control = world.cluster.control();
    control.set_faults(&Faults { denies_deletes: true, ..Faults::default() }).await.unwrap();
    world.fill_and_drop().await;
    let effect = "so the bucket keeps obsolete files: the log has the error";
    world.until_status(&format!("warning: deletes have failed for * s on node * {effect}")).await;
    let metrics = Client::new(world.config()).status(&world.address(0)).await.unwrap().metrics;
    assert!(metrics["undeleted_files"] > 0 && metrics["failed_deletes"] > 0, "{metrics:?}");
    let logs = world.node_logs();
    assert!(logs.contains("cannot delete dead files") && logs.contains("AccessDenied"), "{logs}");

    control.set_faults(&Faults::default()).await.unwrap();
    world.until_no_files().await;
    world.until_status("Nothing is wrong.").await;
}
