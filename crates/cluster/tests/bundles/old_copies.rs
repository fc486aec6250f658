//! An old copy of `cluster/` is put back under nodes that run, or are cut off at the worst moment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_bundle::{Author, Bundles, is_sealed};
use tidemark_cluster::{Config, Member, PLACEMENTS, Role};
use tidemark_env::Env;
use tidemark_protocol::PartitionId;
use tidemark_storage::{Object, Storage};

use crate::bucket::{Faults, Link};
use crate::{Idle, World};

const SLOTS: u32 = 16;
/// A planner stops just before it logs a placement, or just before it stores it.
const LAST_STEPS: [&str; 2] = [PLACEMENTS, "cluster/placement"];

type Objects = BTreeMap<String, Object>;

struct Node {
    member: Member,
    bundles: Bundles,
    link: Arc<Link>,
}

/// One in each slot.
fn all_partitions() -> impl Iterator<Item = PartitionId> {
    (0..SLOTS).map(|task| PartitionId::new("job", "store", task).unwrap())
}

impl Node {
    fn partitions(&self) -> Vec<PartitionId> {
        let is_own = |it: &PartitionId| matches!(self.member.role(&it.task), Role::Primary(_));
        all_partitions().filter(is_own).collect()
    }

    /// In each of its partitions, which it gives.
    async fn commit(&self, manifest: &'static str) -> Vec<PartitionId> {
        let partitions = self.partitions();
        let commits = partitions.iter().map(|it| self.bundles.plant(it, manifest.into()));
        futures::future::try_join_all(commits).await.unwrap();
        partitions
    }

    fn cut_off(&self) {
        self.link.faults.lock().cut = true;
    }

    fn cut_off_at(&self, path: &'static str) {
        self.link.faults.lock().cut_at_put = Some(path);
    }

    fn is_cut_off(&self) -> bool {
        self.link.faults.lock().cut
    }

    fn reconnect(&self) {
        *self.link.faults.lock() = Faults::default();
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.bundles.stop();
    }
}

impl World {
    fn seeded(seed: u64) -> Self {
        Self { env: Env::seeded(seed), ..Self::new() }
    }

    fn node(&self, name: &str) -> Node {
        let (env, store) = (self.env.clone(), self.store.clone());
        let link = Arc::new(Link { env: env.clone(), store, faults: Default::default() });
        let storage = Storage::new(env.clone(), link.clone());
        let bundles = Bundles::new(env.clone(), &storage);
        let config = Config { slots: SLOTS, ..Config::new(format!("{name}:7070")) };
        Node {
            member: Member::join(env, storage, config, Arc::new(Idle), bundles.clone()),
            bundles,
            link,
        }
    }

    /// The most senior first. Each partition has the manifest "first".
    async fn cluster<const N: usize>(&self, names: [&str; N]) -> [Node; N] {
        let mut nodes = Vec::new();
        for name in names {
            nodes.push(self.node(name));
            self.sleep(5).await;
        }
        self.sleep(60).await;
        for node in &nodes {
            node.commit("first").await;
        }
        nodes.try_into().ok().unwrap()
    }

    async fn sleep(&self, seconds: u64) {
        self.env.sleep(Duration::from_secs(seconds)).await;
    }

    async fn until(&self, condition: impl Fn() -> bool) {
        for _ in 0..6000 {
            if condition() {
                return;
            }
            self.env.sleep(Duration::from_millis(10)).await;
        }
        panic!("it has not come to that in a minute");
    }

    fn copy(&self) -> Objects {
        let mut copy = self.store.lock().objects.clone();
        copy.retain(|path, _| path.starts_with("cluster/"));
        copy
    }

    fn put_back(&self, copy: &Objects) {
        self.remove(|path| path.starts_with("cluster/"));
        self.store.lock().objects.extend(copy.clone());
    }

    /// After a minute the `nodes` have all slots, and those of `changed` have the manifest "last".
    async fn assert_nothing_is_undone(&self, nodes: &[&Node], changed: &[PartitionId]) {
        self.sleep(60).await;
        assert!(!changed.is_empty());
        for partition in all_partitions() {
            let primary = nodes.iter().find(|it| it.partitions().contains(&partition)).unwrap();
            let found = primary.bundles.claim(&partition).await.unwrap().1.unwrap();
            let expected = if changed.contains(&partition) { "last" } else { "first" };
            assert_eq!(found.manifest, expected, "a confirmed commit of {partition} has gone back");
        }
    }
}

/// The others stop before its lease runs out, so nobody seals it.
#[tokio::test(start_paused = true)]
async fn a_node_that_has_missed_only_a_move_loses_no_later_commit() {
    for seed in 0..12 {
        let world = World::seeded(seed);
        let [planner, sleeper, leaver] = world.cluster(["planner", "sleeper", "leaver"]).await;
        let (mut copy, before) = (world.copy(), planner.partitions());
        sleeper.cut_off();
        _ = world.env.timeout(Duration::from_secs(3), leaver.member.drain()).await;
        let moved = planner.partitions().into_iter().find(|it| !before.contains(it)).unwrap();
        planner.bundles.plant(&moved, "last".into()).await.unwrap();
        drop((planner, leaver));
        // Whole, or over the later objects, or without the leases.
        match seed % 3 {
            0 => world.put_back(&copy),
            1 => world.store.lock().objects.extend(copy),
            _ => world.store.lock().objects.extend(copy.remove_entry("cluster/placement")),
        }
        sleeper.reconnect();
        world.assert_nothing_is_undone(&[&sleeper], &[moved]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_planner_that_stops_as_it_writes_a_placement() {
    for (seed, step) in (0..8).zip(LAST_STEPS.into_iter().cycle()) {
        let world = World::seeded(seed);
        let [planner, other] = world.cluster(["planner", "other"]).await;
        planner.cut_off_at(step);
        let newcomer = world.node("newcomer");
        world.until(|| planner.is_cut_off()).await;
        let copy = world.copy();
        world.sleep(30).await;
        let changed = [other.commit("last").await, newcomer.commit("last").await].concat();
        drop((other, newcomer));
        world.put_back(&copy);
        planner.reconnect();
        let late = world.node("late");
        world.assert_nothing_is_undone(&[&planner, &late], &changed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_founder_that_stops_there() {
    for (seed, step) in (0..8).zip(LAST_STEPS.into_iter().cycle()) {
        let world = World::seeded(seed);
        drop(world.cluster(["earlier"]).await);
        if seed >= 4 {
            world.put_back(&Objects::new());
        }
        let founder = world.node("founder");
        founder.cut_off_at(step);
        world.until(|| founder.is_cut_off()).await;
        let (copy, other) = (world.copy(), world.node("other"));
        world.sleep(60).await;
        let changed = other.commit("last").await;
        drop(other);
        world.put_back(&copy);
        founder.reconnect();
        world.assert_nothing_is_undone(&[&founder], &changed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn running_nodes_reset_an_old_copy_by_themselves() {
    for seed in 0..8 {
        let world = World::seeded(seed);
        let [first, second] = world.cluster(["first", "second"]).await;
        let (mut copy, third) = (world.copy(), world.node("third"));
        world.sleep(30).await;
        let changed = third.commit("last").await;
        copy.retain(|path, _| seed % 2 == 0 || path == "cluster/placement");
        world.store.lock().objects.extend(copy);
        let nodes = [&first, &second, &third];
        world.assert_nothing_is_undone(&nodes, &changed).await;
        assert!(!nodes.iter().any(|it| it.member.placement_is_lost()));
    }
}

/// Expected to fail: see docs/known-issues.md. They have seen the reset, and no cluster has been founded on it yet.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "no node serves")]
async fn so_they_do_if_it_is_put_back_again_during_that_reset() {
    let world = World::new();
    let [first, second] = world.cluster(["first", "second"]).await;
    let (copy, third) = (world.copy(), world.node("third"));
    world.sleep(30).await;
    let (changed, last) = (third.commit("last").await, third.member.status().placement_version);
    let nodes = [&first, &second, &third];
    world.put_back(&copy);
    world.until(|| nodes.iter().all(|it| it.member.status().placement_version > last)).await;
    world.sleep(1).await;
    world.put_back(&copy);
    world.sleep(120).await;
    assert!(nodes.iter().any(|it| !it.partitions().is_empty()), "no node serves");
    world.assert_nothing_is_undone(&nodes, &changed).await;
}

/// The later cluster has counted its versions from 0, so the old copy takes its members for ones that have left.
#[tokio::test(start_paused = true)]
async fn a_planner_that_wakes_on_an_old_copy_deletes_no_later_members_bundles() {
    for pause_s in 0..15 {
        let world = World::seeded(pause_s);
        let [planner, dying] = world.cluster(["planner", "dying"]).await;
        drop(dying);
        world.sleep(20 + pause_s).await;
        planner.cut_off();
        let copy = world.copy();
        world.put_back(&Objects::new());
        let later = world.node("later");
        later.member.joined().await;
        let changed = later.commit("last").await;
        drop(later);
        world.put_back(&copy);
        // So it stays on that copy.
        planner.reconnect();
        planner.link.faults.lock().writes_fail = true;
        world.sleep(120).await;
        planner.reconnect();
        world.assert_nothing_is_undone(&[&planner], &changed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sealed_node_does_not_take_its_lease_up_again_from_an_old_copy() {
    let world = World::new();
    let [sleeper] = world.cluster(["sleeper"]).await;
    sleeper.cut_off();
    let (copy, name) = (world.copy(), sleeper.member.status().member);
    world.node("later").member.joined().await;
    world.put_back(&copy);
    sleeper.reconnect();
    world.until(|| sleeper.member.status().lease_running).await;
    assert_ne!(sleeper.member.status().member, name);
}

#[tokio::test(start_paused = true)]
async fn a_placement_whose_planner_has_only_logged_it_is_stored_by_the_next_without_a_reset() {
    let world = World::new();
    let [planner, other, dying] = world.cluster(["planner", "other", "dying"]).await;
    let (name, changed) = (other.member.status().member, dying.commit("last").await);
    let authors = Vec::from_iter(world.bundles().into_iter().map(|it| it.author));
    let author_of = |node: &Node| {
        let is_named =
            |it: &&Author| node.member.status().member.ends_with(&format!("{:x}", it.random));
        *authors.iter().find(is_named).unwrap()
    };
    let dead = author_of(&dying);
    planner.cut_off_at("cluster/placement");
    drop(dying);
    world.until(|| planner.is_cut_off()).await;
    // As if only its entry had landed.
    world.remove(|path| path.starts_with(&format!("seals/{dead}")));
    drop(planner);
    world.assert_nothing_is_undone(&[&other], &changed).await;
    assert_eq!(other.member.status().member, name);
    assert_eq!(is_sealed(&world.storage(), dead).await, Ok(true));
    let entries = world.storage().list(PLACEMENTS).await.unwrap();
    assert!(entries.len() > 5 && entries.iter().rev().skip(1).all(|it| it.size_bytes == 0));
}
