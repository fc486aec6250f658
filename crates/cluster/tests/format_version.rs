//! The cluster's format: who may raise it, and that nothing lowers it.

#[allow(dead_code)]
mod world;

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tidemark_cluster::{Config, Stored, examine_placement};
use tidemark_protocol::{Format, Refusal};
use tidemark_storage::{Storage, Swap};
use world::World;
use xxhash_rust::xxh3::xxh3_64;

const PLACEMENT: &str = "cluster/placement";

fn storage(world: &World) -> Storage {
    Storage::new(world.env.clone(), world.nodes[0].link.clone())
}

/// Three nodes on a bucket that has a manifest, and no sign of any format.
async fn of_format_1(seed: u64) -> World {
    let mut world = World::new(seed);
    let tag = tidemark_storage::Tag { etag: Some("1".into()), version: None };
    let manifest = tidemark_storage::Object { bytes: Bytes::new(), tag };
    world.store.lock().objects.insert("manifests/job/store/0".into(), manifest);
    world.start(3);
    world.run(5).await;
    world.open(12);
    world.run(5).await;
    world
}

/// That of each node, which must be the placement's first byte too: older nodes go by that.
fn assert_format(world: &World, format: Format) {
    let stored = world.store.lock().objects[PLACEMENT].bytes[0];
    assert_eq!(u32::from(stored), format.number());
    world.nodes.iter().for_each(|node| assert_eq!(node.member.format(), format));
    assert_eq!(world.primaries().iter().sum::<usize>(), world.tasks.len());
}

async fn raise(world: &World) -> Result<(), Refusal> {
    world.nodes[0].member.raise_format(Format::V4).await
}

/// Pauses the node, and removes the last fields of its lease, which release 0.1.0 does not write.
async fn make_old(world: &mut World, node: usize) {
    world.nodes[node].paused.send_replace(true);
    world.run(1).await;
    let path = format!("cluster/leases/{}", world.members()[node]);
    let mut store = world.store.lock();
    let lease = &mut store.objects.get_mut(&path).unwrap().bytes;
    let fields = &lease[..lease.len() - 8];
    let older = &fields[..fields.windows(3).rposition(|field| field == [0x98, 1, 4]).unwrap()];
    *lease = [older, &xxh3_64(older).to_le_bytes()].concat().into();
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_has_the_newest_format() {
    assert_format(&World::running(1, 3, 12).await, Format::NEWEST);
}

#[tokio::test(start_paused = true)]
async fn new_nodes_do_not_raise_the_format_of_a_bucket_by_themselves() {
    let mut world = of_format_1(1).await;
    assert_format(&world, Format::V1);
    world.nodes.clear();
    world.start(2);
    world.run(15).await;
    assert_format(&world, Format::V1);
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
    assert_format(&world, Format::V1);
}

#[tokio::test(start_paused = true)]
async fn a_raise_reaches_every_node_and_moves_no_task() {
    let mut world = of_format_1(1).await;
    let stall = world.longest_stall();
    for _ in 0..2 {
        assert_eq!(raise(&world).await, Ok(()));
        world.run(2).await;
        assert_format(&world, Format::V4);
    }
    assert!(world.tasks.iter().all(|task| task.writers.len() == 1));
    assert_eq!(world.longest_stall(), stall);
}

#[tokio::test(start_paused = true)]
async fn the_format_is_not_raised_until_an_older_member_has_left() {
    let mut world = of_format_1(1).await;
    make_old(&mut world, 2).await;
    let refusal = raise(&world).await.unwrap_err();
    assert!(refusal.message.ends_with("format 4: node-3"), "{refusal}");
    world.nodes.pop();
    world.run(10).await;
    assert_format(&world, Format::V1);
    assert_eq!(raise(&world).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_raised_format_outlives_a_placement_that_is_lost_reset_or_put_back() {
    for seed in 0..12 {
        let mut world = of_format_1(seed).await;
        let (older, storage) = (world.store.lock().objects[PLACEMENT].clone(), storage(&world));
        raise(&world).await.unwrap();
        world.run(2).await;
        world.nodes.clear();
        world.store.lock().objects.retain(|path, _| {
            path != PLACEMENT && (seed % 2 == 0 || !path.starts_with("cluster/"))
        });
        if seed % 3 == 1 {
            world.store.lock().objects.insert(PLACEMENT.into(), older);
        } else if seed % 3 == 2 {
            let Ok(Stored::Lost(loss)) = examine_placement(&storage).await else { panic!() };
            loss.reset(&world.env, &storage, &Config::new(String::new())).await.unwrap();
            assert_eq!(world.store.lock().objects[PLACEMENT].bytes[0], 4);
        }
        world.start(2);
        world.run(20).await;
        assert_format(&world, Format::V4);
    }
}

/// The node that raises it, or that founds the cluster, dies at each step in turn.
#[tokio::test(start_paused = true)]
async fn no_node_uses_a_format_that_a_lost_placement_would_take_back() {
    for ticks in (0..150).step_by(3) {
        let mut raised = of_format_1(ticks).await;
        let member = raised.nodes[0].member.clone();
        let raising = raised.env.spawn(async move { member.raise_format(Format::V4).await });
        let mut new = World::new(ticks);
        new.start(3);
        for _ in 0..ticks {
            tokio::join!(biased; raised.tick(), new.tick());
        }
        drop(raising);
        new.nodes.retain(|node| !node.member.status().planner);
        for world in [&mut raised, &mut new] {
            world.run(15).await;
            let is_used = world.nodes.iter().any(|node| node.member.format() == Format::V4);
            assert!(!is_used || world.store.lock().objects.contains_key("formats/4"), "{ticks}");
        }
        assert_eq!(raise(&raised).await, Ok(()));
        assert_eq!(raised.nodes[0].member.format(), Format::V4);
    }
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

/// As after a node of 0.1.0 has replaced a lost placement. It goes on renewing its lease.
#[tokio::test(start_paused = true)]
async fn a_placement_below_the_marker_is_raised_and_a_member_that_is_too_old_loses_its_tasks() {
    let mut world = of_format_1(1).await;
    make_old(&mut world, 2).await;
    let (storage, env) = (storage(&world), world.env.clone());
    let path = format!("cluster/leases/{}", world.members()[2]);
    storage.put("formats/2", Bytes::new()).await.unwrap();
    let renewals = world.env.spawn(async move {
        let tidemark_storage::Object { bytes, mut tag } = storage.get(&path).await.unwrap();
        loop {
            // The last value of a field counts, and the first field is the nonce.
            let fields = [&bytes[..bytes.len() - 8], &[9], &env.random().to_le_bytes()].concat();
            let renewed = [&fields[..], &xxh3_64(&fields).to_le_bytes()].concat();
            match storage.swap(&path, Some(&tag), renewed.into()).await.unwrap() {
                Swap::Won(next) => tag = next,
                Swap::Lost(_) => return,
            }
            env.sleep(Duration::from_millis(800)).await;
        }
    });
    world.start(1);
    world.run(20).await;
    assert!(renewals.now_or_never().is_some(), "the old node still has its lease");
    world.nodes.remove(2);
    assert_format(&world, Format::V2);
}
