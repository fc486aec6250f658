//! A file that lands in storage long after its node has given it up, or has died.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_env::Env;
use tidemark_node::{Config, Node};
use tidemark_storage::Storage;

use super::shared_link::SharedLink;
use crate::{NoNetwork, Rig, segment};

const MINUTE: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn a_put_that_had_no_answer_leaves_no_file_of_a_dropped_store_however_late_it_lands() {
    let env = Env::seeded(1);
    let link = SharedLink::new(&env, 1 << 30);
    let rig = Rig::start(env.clone(), Storage::new(env.clone(), link.clone())).await;
    let incarnation = rig.open(1, 0).await.incarnation;
    rig.append(segment(1, 0, 1, &["a"], 1)).await;
    link.drops_next_file.store(true, Relaxed);
    rig.open(2, 1).await;
    let path = rig.storage.list("files").await.unwrap().remove(0).path;
    rig.drop_store(incarnation).await;
    expect_files_after_late_puts(&rig, &path, 0).await;
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_dead_nodes_put_leave_one_of_an_idle_store() {
    let (rig, path) = idle_store().await;
    expect_files_after_late_puts(&rig.crash().await, &path, 1).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_upload_of_a_former_primary_goes_soon_after_it_exits() {
    let (rig, path) = idle_store().await;
    for _ in 0..2 {
        let (env, storage) = (rig.env.clone(), rig.storage.clone());
        let config = Config::new("former".into());
        let former = Node::start(env, storage, None, Arc::new(NoNetwork), config).await.unwrap();
        rig.env.sleep(2 * MINUTE).await;
        rig.storage.put(&path, "rows".into()).await.unwrap();
        drop(former);
        rig.env.sleep(2 * MINUTE).await;
        assert_eq!(rig.storage.list("files").await.unwrap().len(), 1, "an orphan stays");
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_lands_minutes_later_leaves_an_idle_partition_within_15_minutes() {
    let (rig, path) = idle_store().await;
    let rig = rig.crash().await;
    rig.open(3, 1).await;
    // The scans that follow the claim and the old node's departure are over.
    rig.env.sleep(2 * MINUTE).await;
    rig.storage.put(&path, "rows".into()).await.unwrap();
    rig.env.sleep(15 * MINUTE).await;
    assert_eq!(rig.storage.list("files").await.unwrap().len(), 1, "an orphan stays");
}

#[tokio::test(start_paused = true)]
async fn not_even_if_the_cluster_is_founded_anew() {
    let (Rig { env, storage, node, .. }, path) = idle_store().await;
    drop(node);
    for object in storage.list("cluster").await.unwrap() {
        storage.delete(&[object.path]).await.unwrap();
    }
    expect_files_after_late_puts(&Rig::start(env, storage).await, &path, 1).await;
}

/// A store of one file, and a path for an orphan beside it.
async fn idle_store() -> (Rig, String) {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    rig.append(segment(1, 0, 1, &["a"], 1)).await;
    rig.open(2, 1).await;
    let live = rig.storage.list("files").await.unwrap().remove(0).path;
    (rig, format!("{}/1-00000000000000ff", live.rsplit_once('/').unwrap().0))
}

/// The second lands after the scan that has found the first.
async fn expect_files_after_late_puts(rig: &Rig, path: &str, count: usize) {
    for _ in 0..2 {
        rig.env.sleep(8 * MINUTE).await;
        rig.storage.put(path, "rows".into()).await.unwrap();
        rig.env.sleep(9 * MINUTE).await;
        assert_eq!(rig.storage.list("files").await.unwrap().len(), count, "an orphan stays");
    }
}
