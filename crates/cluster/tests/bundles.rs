//! Founders and planners of a cluster that commits in bundles.

#[allow(dead_code, reason = "other tests use the rest")]
#[path = "world/bucket.rs"]
mod bucket;
#[path = "bundles/old_copies.rs"]
mod old_copies;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_bundle::{Author, BundleId, Bundles, Error, SEALS};
use tidemark_cluster::{Config, Host, Member, ProbeOutcome, Role, TaskReport};
use tidemark_env::Env;
use tidemark_protocol::PartitionId;
use tidemark_protocol::wire::Probe;
use tidemark_storage::Storage;

use self::bucket::{Link, Store};

struct Idle;

impl Host for Idle {
    fn report(&self, _: &dyn Fn(&tidemark_protocol::TaskId) -> bool) -> Vec<TaskReport> {
        Vec::new()
    }

    fn pending_loads(&self) -> u64 {
        0
    }

    fn probe(&self, _: u64, _: &str, _: Probe, _: Duration) -> BoxFuture<'_, ProbeOutcome> {
        Box::pin(std::future::ready(ProbeOutcome::Refused))
    }
}

struct World {
    env: Env,
    store: Arc<Mutex<Store>>,
}

impl World {
    fn new() -> Self {
        Self { env: Env::seeded(1), store: Arc::default() }
    }

    fn storage(&self) -> Storage {
        let link =
            Link { env: self.env.clone(), store: self.store.clone(), faults: Mutex::default() };
        Storage::new(self.env.clone(), Arc::new(link))
    }

    fn start(&self, slots: u32) -> (Member, Bundles) {
        self.start_at("node:7070".into(), slots)
    }

    fn start_at(&self, address: String, slots: u32) -> (Member, Bundles) {
        let bundles = Bundles::new(self.env.clone(), &self.storage());
        let config = Config { slots, ..Config::new(address) };
        (
            Member::join(self.env.clone(), self.storage(), config, Arc::new(Idle), bundles.clone()),
            bundles,
        )
    }

    /// A node founds the cluster, runs for a while, and dies. Gives the placement's version and its slots.
    async fn run_founder(&self, slots: u32, seconds: u64) -> (u64, usize) {
        let (member, bundles) = self.start(slots);
        self.env.timeout(Duration::from_secs(60), member.joined()).await.unwrap();
        let version = *member.placement_version().borrow();
        self.env.sleep(Duration::from_secs(seconds)).await;
        bundles.stop();
        (version, member.primary_slots().len())
    }

    /// The same, but it commits each of the `manifests` in a bundle of its own. Gives the one that it has found.
    async fn run_writer(&self, manifests: &[&'static str]) -> Result<Option<Bytes>, Error> {
        let (member, bundles) = self.start(4);
        self.env.timeout(Duration::from_secs(60), member.joined()).await.unwrap();
        let partition = "job/store/0".parse().unwrap();
        let commit = async {
            let (claim, entry) = bundles.claim(&partition).await?;
            for &manifest in manifests {
                claim.commit(manifest.into(), [].into(), [].into())?.confirmed().await?;
            }
            Ok(entry.map(|it| it.manifest.clone()))
        };
        let found = commit.await;
        self.env.sleep(Duration::from_secs(2)).await;
        bundles.stop();
        found
    }

    fn bundles(&self) -> BTreeSet<BundleId> {
        self.paths().iter().filter_map(|path| Some(BundleId::of_path(path)?.0)).collect()
    }

    fn remove(&self, is_removed: impl Fn(&str) -> bool) {
        self.store.lock().objects.retain(|path, _| !is_removed(path));
    }

    fn paths(&self) -> Vec<String> {
        self.store.lock().objects.keys().cloned().collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_founders_term_is_far_above_that_of_any_bundle_which_has_yet_to_land() {
    let world = World::new();
    let mut last = world.run_founder(4, 2).await.0;
    let landed = world.paths();
    for _ in 0..2 {
        let is_on_its_way =
            |path: &str| BundleId::of_path(path).is_some_and(|(id, _)| id.number > 0);
        world.remove(|path| {
            path.starts_with("cluster/") || is_on_its_way(path) && !landed.contains(&path.into())
        });
        let next = world.run_founder(4, 2).await.0;
        assert!(next > last + 1000, "{next} follows {last}");
        last = next;
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_members_bundles_go_and_its_seals_stay() {
    let world = World::new();
    world.run_founder(4, 2).await;
    let dead = world.paths().iter().find_map(|path| Author::of_path(path));
    world.run_founder(4, 100).await;
    let left =
        Vec::from_iter(world.paths().into_iter().filter(|path| Author::of_path(path) == dead));
    assert!(left.len() == 2 && left.iter().all(|path| path.starts_with(SEALS)), "{left:?}");
}

#[tokio::test(start_paused = true)]
async fn the_bundles_and_the_number_of_slots_outlast_a_lost_placement() {
    let world = World::new();
    world.run_founder(4, 2).await;
    world.remove(|path| path.starts_with("cluster/"));
    assert_eq!(world.run_founder(9, 2).await.1, 4);
}

#[tokio::test(start_paused = true)]
async fn a_founder_takes_no_earlier_bundle_for_a_head_that_has_lost_both_copies() {
    for (loses_all, loses_placement) in [(false, false), (true, false), (false, true)] {
        let world = World::new();
        world.run_writer(&["first", "last"]).await.unwrap();
        let (head, before) = (world.bundles().pop_last(), world.store.lock().objects.clone());
        world.remove(|path| {
            BundleId::of_path(path).is_some_and(|(id, _)| loses_all || Some(id) == head)
                || loses_placement && path == "cluster/placement"
        });
        for _ in 0..2 {
            let found = world.run_writer(&[]).await;
            let name = head.unwrap().path(&world.storage(), 0);
            assert!(
                matches!(&found, Err(Error::Corrupt { object, .. }) if *object == name),
                "{found:?}"
            );
        }
        let twins = before.into_iter().filter(|(path, _)| path.starts_with("twins/"));
        world.store.lock().objects.extend(twins);
        assert_eq!(world.run_writer(&[]).await, Ok(Some("last".into())));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_wakes_on_an_old_copy_of_the_placement_and_leases_loses_no_later_commit() {
    for (is_senior, pause_s) in [(true, 0), (true, 3), (false, 0), (false, 3)] {
        let (world, minute) = (World::new(), Duration::from_secs(60));
        let link =
            Link { env: world.env.clone(), store: world.store.clone(), faults: Mutex::default() };
        let link = Arc::new(link);
        let storage = Storage::new(world.env.clone(), link.clone());
        let bundles = Bundles::new(world.env.clone(), &storage);
        let config = Config { slots: 16, ..Config::new("sleeper:7070".into()) };
        let senior = (!is_senior).then(|| world.start_at("other:7070".into(), 16));
        world.env.sleep(minute / 4).await;
        let _sleeper =
            Member::join(world.env.clone(), storage, config, Arc::new(Idle), bundles.clone());
        world.env.sleep(minute / 4).await;
        let other = senior.unwrap_or_else(|| world.start_at("other:7070".into(), 16));
        world.env.sleep(minute).await;

        let mut copy = world.store.lock().objects.clone();
        copy.retain(|path, _| path.starts_with("cluster/"));
        // With a pause, the copy of its lease is not the last that it wrote, and it takes a new name.
        world.env.sleep(Duration::from_secs(pause_s)).await;
        link.faults.lock().cut = true;
        world.env.sleep(minute).await;
        let all =
            Vec::from_iter((0..16).map(|task| PartitionId::new("job", "store", task).unwrap()));
        for partition in &all {
            other.1.plant(partition, "later".into()).await.unwrap();
        }
        other.1.stop();
        drop(other);

        world.remove(|path| path.starts_with("cluster/"));
        world.store.lock().objects.extend(copy);
        link.faults.lock().cut = false;
        world.env.sleep(3 * minute).await;
        for partition in &all {
            let (_, entry) = bundles.claim(partition).await.unwrap();
            assert_eq!(entry.map(|it| it.manifest.clone()), Some("later".into()), "{partition}");
        }
    }
}

/// Two nodes share sixteen slots, and die. Gives the partitions and the head of each, the last to write first.
async fn run_two_writers(world: &World, pause_s: u64) -> Vec<(Vec<PartitionId>, BundleId)> {
    let nodes = ["one:7070", "two:7070"].map(|address| world.start_at(address.into(), 16));
    world.env.sleep(Duration::from_secs(60)).await;
    let mut written = Vec::new();
    for (member, bundles) in &nodes {
        let all = (0..16).map(|task| PartitionId::new("job", "store", task).unwrap());
        let own =
            Vec::from_iter(all.filter(|it| matches!(member.role(&it.task), Role::Primary(_))));
        for partition in &own {
            bundles.plant(partition, "last".into()).await.unwrap();
        }
        let id = member.status().member;
        let head = world
            .bundles()
            .into_iter()
            .rfind(|it| id.ends_with(&format!("{:x}", it.author.random)));
        assert!((1..16).contains(&own.len()));
        written.insert(0, (own, head.unwrap()));
    }
    world.env.sleep(Duration::from_secs(pause_s)).await;
    for (_, head) in &mut written {
        *head = world.bundles().into_iter().rfind(|it| it.author == head.author).unwrap();
    }
    nodes.iter().for_each(|(_, bundles)| bundles.stop());
    written
}

impl World {
    async fn corrupt(&self, bundle: BundleId) {
        let storage = self.storage();
        for copy in 0..2 {
            storage.put(&bundle.path(&storage, copy), "corrupt".into()).await.unwrap();
        }
    }
}

/// Without a pause no lease has reported the head, and after a long one it is the member's only bundle.
#[tokio::test(start_paused = true)]
async fn a_head_with_two_corrupt_copies_stops_no_other_nodes_slots_after_a_restart_of_all() {
    for pause_s in [0, 2, 120] {
        let world = World::new();
        let written = run_two_writers(&world, pause_s).await;
        let ((stopped, head), (others, _)) = (&written[0], &written[1]);
        let (path, storage) = (head.path(&world.storage(), 0), world.storage());
        let sound = storage.get(&path).await.unwrap().bytes;
        world.corrupt(*head).await;
        for is_put_back in [false, false, true] {
            let (member, bundles) = world.start(16);
            world.env.timeout(Duration::from_secs(60), member.joined()).await.unwrap();
            let found = async |it| Ok(bundles.claim(it).await?.1.unwrap().manifest.clone());
            for partition in others {
                assert_eq!(found(partition).await, Ok("last".into()));
            }
            for partition in stopped {
                let found = found(partition).await;
                assert!(matches!(found, Err(Error::Corrupt { object, .. }) if object == path));
            }
            world.env.sleep(Duration::from_secs(100)).await;
            if is_put_back {
                storage.put(&path, sound.clone()).await.unwrap();
                world.env.sleep(Duration::from_secs(5)).await;
                for partition in stopped {
                    assert_eq!(found(partition).await, Ok("last".into()));
                }
            }
            bundles.stop();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn but_no_cluster_is_founded_if_the_placement_may_not_name_its_slots() {
    for (is_old_copy, loses_leases) in [(true, true), (false, true), (false, false)] {
        let world = World::new();
        world.run_writer(&["first"]).await.unwrap();
        let mut old = world.store.lock().objects.clone();
        let written = run_two_writers(&world, 120).await;
        world.corrupt(written[0].1).await;
        world.remove(|it| it.starts_with(if loses_leases { "cluster/" } else { "cluster/pl" }));
        old.retain(|path, _| is_old_copy && path.starts_with("cluster/"));
        world.store.lock().objects.extend(old);
        let (member, _bundles) = world.start(16);
        assert!(world.env.timeout(Duration::from_secs(120), member.joined()).await.is_err());
    }
}

/// Expected to fail: see docs/known-issues.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a confirmed commit has gone back")]
async fn nor_for_one_that_no_lease_has_reported() {
    let world = World::new();
    let ((member, bundles), partition) = (world.start(4), "job/store/0".parse().unwrap());
    member.joined().await;
    let claim = bundles.claim(&partition).await.unwrap().0;
    for manifest in ["first", "last"] {
        world.env.sleep(Duration::from_secs(2)).await;
        claim.commit(manifest.into(), [].into(), [].into()).unwrap().confirmed().await.unwrap();
    }
    bundles.stop();
    drop(member);
    let head = world.bundles().pop_last();
    world.remove(|path| BundleId::of_path(path).is_some_and(|(id, _)| Some(id) == head));
    assert!(world.run_writer(&[]).await.is_err(), "a confirmed commit has gone back");
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_of_the_placement_and_the_leases_asks_for_no_bundle_that_was_deleted_since() {
    for has_late_put in [false, true] {
        let world = World::new();
        world.run_writer(&["first", "second"]).await.unwrap();
        let (dead, mut old) = (world.bundles(), world.store.lock().objects.clone());
        world.run_writer(&["last"]).await.unwrap();
        world.run_founder(4, 100).await;
        assert!(world.bundles().is_disjoint(&dead));
        world.remove(|path| path.starts_with("cluster/"));
        let is_late = |path: &str| BundleId::of_path(path).is_some_and(|(id, _)| id.number == 1);
        old.retain(|path, _| path.starts_with("cluster/") || has_late_put && is_late(path));
        world.store.lock().objects.extend(old);
        assert_eq!(world.run_writer(&[]).await, Ok(Some("last".into())));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_cut_off_does_not_go_on_from_an_old_copy_of_its_own_cluster() {
    // With a pause, the copy of its lease is not the last that it wrote.
    for pause_s in [0, 3] {
        let (world, partition) = (World::new(), "job/store/0".parse().unwrap());
        let (env, store) = (&world.env, world.store.clone());
        let link = Arc::new(Link { env: env.clone(), store, faults: Mutex::default() });
        let storage = Storage::new(env.clone(), link.clone());
        let bundles = Bundles::new(env.clone(), &storage);
        let config = Config { slots: 4, ..Config::new("zombie:7070".into()) };
        let zombie = Member::join(env.clone(), storage, config, Arc::new(Idle), bundles.clone());
        zombie.joined().await;
        bundles.plant(&partition, "first".into()).await.unwrap();
        env.sleep(Duration::from_secs(10)).await;
        let mut old = world.store.lock().objects.clone();
        old.retain(|path, _| path.starts_with("cluster/"));
        env.sleep(Duration::from_secs(pause_s)).await;
        link.faults.lock().cut = true;
        world.run_writer(&["last"]).await.unwrap();
        world.remove(|path| path.starts_with("cluster/"));
        world.store.lock().objects.extend(old);
        link.faults.lock().cut = false;
        env.sleep(Duration::from_secs(90)).await;
        let found = bundles.claim(&partition).await.unwrap().1.unwrap();
        assert_eq!(found.manifest, "last", "after a pause of {pause_s} s");
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_together_seal_none_of_each_other() {
    for (count, seed) in [2, 3, 6].into_iter().flat_map(|it| (0..10).map(move |seed| (it, seed))) {
        let (world, mut members) = (World { env: Env::seeded(seed), ..World::new() }, Vec::new());
        for node in 0..count {
            members.push(world.start_at(format!("node{node}:7070"), 8).0);
            world.env.sleep(Duration::from_millis(world.env.random() % 20)).await;
        }
        let joined = futures::future::join_all(members.iter().map(Member::joined));
        world.env.timeout(Duration::from_secs(3), joined).await.unwrap();
        assert_eq!(world.storage().list(SEALS).await.unwrap().len(), 0, "{count}, seed {seed}");
    }
}
