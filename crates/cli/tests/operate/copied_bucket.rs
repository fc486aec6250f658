//! Commands near a node that runs on a copy of a live cluster's bucket.

use std::net::SocketAddr;
use std::sync::Arc;

use serde_json::Value;
use tidemark_client::{Client, Store, Timestamp};
use tidemark_env::Env;
use tidemark_harness::{Port, Process};
use tidemark_storage::{Cloud, Storage};

use crate::background_job::JOB;
use crate::{World, eventually};

/// Copies the bucket, and starts a node on the copy. It does not wait for the node to join.
async fn start_on_copy(world: &World, address: SocketAddr) -> Process {
    let url = format!("{}/copy", world.cluster.storage_url());
    let copy = Storage::new(Env::system(), Arc::new(Cloud::open(&url, Env::system()).unwrap()));
    let original = world.cluster.storage();
    for listed in original.list("").await.unwrap() {
        if let Ok(object) = original.get(&listed.path).await {
            copy.put(&listed.path, object.bytes).await.unwrap();
        }
    }
    let args = ["node", "--storage", &url, "--listen", &address.to_string()];
    Process::start(world.cluster.spec.process("copy", args)).await.unwrap()
}

/// The address and the state of each node that `status` shows, once the seed answers.
async fn nodes(world: &World, seed: &str) -> Vec<(String, String)> {
    let status: Value = eventually("a status", async || {
        serde_json::from_str(&world.run(&format!("status --json --nodes {seed}")).await.out)
    })
    .await;
    let text = |node: &Value, field: &str| node[field].as_str().unwrap().to_owned();
    let nodes = status["nodes"].as_array().unwrap().iter();
    nodes.map(|node| (text(node, "address"), text(node, "state"))).collect()
}

#[tokio::test]
async fn status_and_drop_through_a_node_on_a_copy_stay_in_the_copy() {
    let world = World::start(2, "").await;
    let mut task = world.open(&Client::new(world.config()), JOB, 0, &["cards"]).await;
    task.put(Store(0), b"key", b"value", Timestamp(5)).unwrap();
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    let port = Port::reserve().unwrap();
    let (_copy, address) = (start_on_copy(&world, port.address).await, port.address.to_string());

    let shown = nodes(&world, &address).await;
    world.run(&format!("drop fraud --yes --nodes {address}")).await.expect(0, "dropped 1");
    world.run("stores").await.expect(0, "fraud/cards");
    world.run(&format!("stores --nodes {address}")).await.expect(0, "There is no store.");
    assert_eq!(Vec::from_iter(shown.into_iter().map(|node| node.0)), [address]);
}

#[tokio::test]
async fn a_node_on_a_copy_at_a_dead_members_address_is_not_taken_for_that_member() {
    // The dead member keeps its place for as long as the test may take.
    let world = World::start(2, "--lease 2m").await;
    let (kept, lost) = (world.address(0), world.address(1));
    eventually("both members", async || {
        let shown = nodes(&world, &kept).await;
        if shown.len() == 2 { Ok(()) } else { Err(shown) }
    })
    .await;
    world.cluster.nodes[1].kill().await;
    let _copy = start_on_copy(&world, world.cluster.nodes[1].address()).await;
    nodes(&world, &lost).await;

    for seeds in [kept.clone(), format!("{kept},{lost}")] {
        let shown = nodes(&world, &seeds).await;
        assert!(shown.contains(&(lost.clone(), "silent".into())), "{shown:?}");
    }
    world.run(&format!("drain {kept}")).await.expect(1, "No other node can take over");
}
