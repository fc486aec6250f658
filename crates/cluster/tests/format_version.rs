//! The cluster's format: a founder marks it, and leaves a later one alone.

#[allow(dead_code)]
mod world;

use bytes::Bytes;
use tidemark_cluster::{Stored, examine_placement};
use tidemark_protocol::Format;
use tidemark_storage::{Storage, Swap};
use world::World;

const PLACEMENT: &str = "cluster/placement";
const OLD_LEASE: &str = "cluster/leases/0-0000000000000001";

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

/// What a node of an earlier release writes, as far as a planner needs it.
#[derive(prost::Message)]
struct OldLease {
    #[prost(fixed64, tag = "1")]
    nonce: u64,
    #[prost(string, tag = "2")]
    address: String,
    #[prost(uint64, tag = "3")]
    duration_ms: u64,
}

#[tokio::test(start_paused = true)]
async fn a_node_of_an_earlier_release_does_not_keep_a_lost_placement_from_being_reset() {
    let mut world = World::running(1, 3, 12).await;
    world.nodes.clear();
    world.store.lock().objects.remove(PLACEMENT);
    world.start(3);
    let (env, storage) = (world.env.clone(), storage(&world));
    let _old_node = world.env.spawn(async move {
        let mut tag = None;
        for nonce in 1.. {
            let mut bytes = vec![1];
            let lease = OldLease { nonce, address: "old".into(), duration_ms: 4000 };
            prost::Message::encode(&lease, &mut bytes).unwrap();
            bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
            let Ok(Swap::Won(won)) = storage.swap(OLD_LEASE, tag.as_ref(), bytes.into()).await
            else {
                return;
            };
            tag = Some(won);
            env.sleep(std::time::Duration::from_secs(1)).await;
        }
    });
    world.run(60).await;
    assert_eq!(world.primaries().iter().sum::<usize>(), 12);
}
