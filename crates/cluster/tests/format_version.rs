//! The cluster's format: a founder marks it, and leaves a later one alone.

#[allow(dead_code)]
mod world;

use bytes::Bytes;
use tidemark_cluster::{Stored, examine_placement};
use tidemark_protocol::Format;
use tidemark_storage::Storage;
use world::World;

const PLACEMENT: &str = "cluster/placement";

fn storage(world: &World) -> Storage {
    Storage::new(world.env.clone(), world.nodes[0].link.clone())
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_has_the_newest_format() {
    let world = World::running(1, 3, 12).await;
    // Older nodes go by these two.
    assert_eq!(u32::from(world.store.lock().objects[PLACEMENT].bytes[0]), Format::NEWEST.number());
    assert!(world.store.lock().objects.contains_key("formats/4"));
}

#[tokio::test(start_paused = true)]
async fn a_cluster_is_founded_on_more_manifests_than_one_attempt_can_list() {
    let mut world = World::new(1);
    let tag = tidemark_storage::Tag { etag: Some("1".into()), version: None };
    let manifest = tidemark_storage::Object { bytes: Bytes::new(), tag };
    let paths = (0..100_000).map(|task| format!("manifests/job/store/{task}"));
    world.store.lock().objects.extend(paths.map(|path| (path, manifest.clone())));
    world.start(1);
    world.run(30).await;
    assert!(world.store.lock().objects.contains_key(PLACEMENT));
}

#[tokio::test(start_paused = true)]
async fn a_node_does_not_replace_the_lost_placement_of_a_later_format() {
    let mut world = World::running(1, 1, 0).await;
    let storage = storage(&world);
    storage.put("formats/99", Bytes::new()).await.unwrap();
    world.nodes.clear();
    world.store.lock().objects.retain(|path, _| !path.starts_with("cluster/"));
    world.start(1);
    world.run(20).await;
    assert!(!world.store.lock().objects.contains_key(PLACEMENT));
    assert_eq!(examine_placement(&storage).await, Ok(Stored::Unknown));
}
