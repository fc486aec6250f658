//! A bundle or a seal is corrupt or lost, or old copies come back.

use std::sync::Arc;

use futures::future::join;
use tidemark_bundle::{Author, BundleId, FOLDERS, Roster, SEALS};
use tidemark_storage::{Object, Tag};

use crate::actors::ensure_running;
use crate::bad_takeovers::{cut_from_leases, suffer};
use crate::constants::{LATE_REQUESTS_LAND, MAX_NODES};
use crate::failpoints::{Failpoint, Paused};
use crate::faults::{Fault, a_while, armed, crash};
use crate::machine::{Host, Outage, Process};
use crate::new_cluster::FOLDER;
use crate::oracle::bundles;
use crate::world::World;

/// For a while, one copy of a bundle or of a seal is corrupt or missing. Or neither copy of a head can be read, and
/// then nothing may be answered from the bundles before it.
pub(crate) async fn damage(world: &World) -> Option<()> {
    let damaged = match world.rng.one_in(4) {
        true => corrupt_head(world)?,
        false => vec![damage_one_copy(world, world.rng.one_in(3))?],
    };
    put_back_later(world, damaged).await;
    Some(())
}

pub(crate) async fn lose_a_seal(world: &World) -> Option<()> {
    put_back_later(world, vec![damage_one_copy(world, true)?]).await;
    Some(())
}

/// A founder that has lost its race seals a member which goes on with a good lease. One copy of that seal is lost.
pub(crate) async fn seal_a_live_member(world: &World) -> Option<()> {
    let node = armed(world, Failpoint::WritingManifest, None).await?.process.clone();
    let author = world.bundles.lock().author_of(&node)?;
    let path = format!("{SEALS}/{author}/{}-0", world.rng.below(2));
    world.note(format_args!("{path} is written"));
    world.trace.count("live member sealed");
    world.objects.tamper(&path, Some(Object { bytes: Default::default(), tag: Tag::default() }));
    bundles::written(world, &node, 0, &path);
    Some(())
}

#[derive(Default)]
pub(crate) enum LostHead {
    #[default]
    None,
    /// The next that a placement names as a sealed member's floor.
    Armed,
    /// Its two copies.
    Missing(Vec<(String, Object)>),
}

/// A member dies, and for a while both copies of its head are missing. Only its lease has told of that one.
pub(crate) async fn lose_a_head(world: &Arc<World>) -> Option<()> {
    let loses_floors = [Fault::RecreateCluster, Fault::RestoreOldCopies];
    let node = world.rng.any(world.nodes.alive());
    let node = node.filter(|_| !loses_floors.iter().any(|it| world.plan.faults.contains(it)))?;
    // Its lease has time to report its last bundle.
    let barred = FOLDERS.map(|folder| Outage::Barred(node.host, "PUT", folder));
    suffer(world, &barred, world.plan.node.cluster.lease * 3 / 4).await;
    world.bundles.lock().lost_head = LostHead::Armed;
    join(crash(world, node), world.sleep(world.rng.millis(10_000..30_000))).await;
    let mut facts = world.bundles.lock();
    let LostHead::Missing(copies) = std::mem::take(&mut facts.lost_head) else { return None };
    // Until its bundles are swept, a slot may name the member as a source, even if it needs nothing of it.
    let stored = world.objects.stored_paths();
    let unswept =
        Vec::from_iter(stored.iter().filter_map(|it| Some(BundleId::of_path(it)?.0.author)));
    for (path, whole) in copies {
        facts.damaged.remove(&path);
        if Author::of_path(&path).is_some_and(|it| unswept.contains(&it)) {
            world.objects.tamper(&path, Some(whole));
        }
    }
    Some(())
}

/// Called as `roster` lands, so before any successor lists the bundles. A lost piece would be lost for good.
pub(crate) fn lose_a_head_if_armed(world: &World, roster: &Roster) {
    let mut facts = world.bundles.lock();
    if !matches!(facts.lost_head, LostHead::Armed) || !facts.damaged.is_empty() {
        return;
    }
    let copies = roster.sources.iter().filter(|it| it.floor > 1).find_map(|source| {
        let (id, head) = facts.landed.iter().rfind(|(id, _)| id.author == source.author)?;
        let has_pieces = facts.bundles_with_pieces().contains_key(id);
        let copy = |it: &Option<String>| Some((it.clone()?, world.objects.stored(it.as_ref()?)?));
        let copies = head.paths.iter().map(copy).collect::<Option<Vec<_>>>();
        copies.filter(|_| id.number == source.floor && !has_pieces && !facts.can_commit(id.author))
    });
    let Some(copies) = copies else { return };
    for (path, _) in &copies {
        world.note(format_args!("{path} is removed"));
        world.objects.tamper(path, None);
        facts.were_unreadable.insert(path.clone());
        facts.damaged.insert(path.clone());
    }
    world.trace.count("both copies of a head missing");
    facts.lost_head = LostHead::Missing(copies);
}

async fn put_back_later(world: &World, damaged: Vec<(String, Object)>) {
    bundles::check_successor(world);
    world.sleep(a_while(&world.rng)).await;
    let is_there = |path: &String| world.objects.stored(path).is_some();
    for (path, whole) in damaged {
        if is_there(&path) || other_copy(world, &path).is_some() {
            world.objects.tamper(&path, Some(whole));
        }
        world.bundles.lock().damaged.remove(&path);
    }
}

/// The same for one copy, which nobody puts back.
pub(crate) fn damage_for_good(world: &World) {
    if damage_one_copy(world, false).is_some() {
        world.trace.count("bundle damaged through a restart");
    }
}

fn damage_one_copy(world: &World, wants_seal: bool) -> Option<(String, Object)> {
    let rng = &world.rng;
    let mut paths = world.objects.stored_paths();
    paths.retain(|path| path.starts_with(SEALS) == wants_seal && other_copy(world, path).is_some());
    let path = rng.any(paths).filter(|_| world.bundles.lock().damaged.is_empty())?;
    let whole = world.objects.stored(&path)?;
    let is_removed = wants_seal || rng.one_in(2);
    let corrupt =
        (!is_removed).then(|| Object { bytes: rng.corrupt(&whole.bytes), ..whole.clone() });
    world.note(format_args!("{path} is {}", if is_removed { "removed" } else { "corrupt" }));
    world.trace.count(if wants_seal { "seal lost" } else { "copy of a bundle damaged" });
    world.objects.tamper(&path, corrupt);
    world.bundles.lock().damaged.insert(path.clone());
    Some((path, whole))
}

/// Only their indexes, so the pieces can still be read.
fn corrupt_head(world: &World) -> Option<Vec<(String, Object)>> {
    let mut facts = world.bundles.lock();
    let author = world
        .rng
        .any(world.objects.stored_paths().iter().filter_map(|it| BundleId::of_path(it)))?
        .0
        .author;
    let (_, head) = facts.landed.iter().rfind(|(id, _)| id.author == author)?;
    let copy = |path: &Option<String>| Some((path.clone()?, world.objects.stored(path.as_ref()?)?));
    let copies: Vec<_> =
        head.paths.iter().map(copy).collect::<Option<_>>().filter(|_| facts.damaged.is_empty())?;
    for (path, whole) in &copies {
        let mut bytes = whole.bytes.to_vec();
        *bytes.last_mut()? ^= 1;
        world.note(format_args!("{path} is corrupt"));
        world.objects.tamper(path, Some(Object { bytes: bytes.into(), ..whole.clone() }));
        facts.were_unreadable.insert(path.clone());
        facts.damaged.insert(path.clone());
    }
    world.trace.count("both copies of a head corrupt");
    Some(copies)
}

/// Of a bundle or a seal, if it is stored.
fn other_copy(world: &World, path: &str) -> Option<String> {
    let name =
        |path: &str| Some((Author::of_path(path)?, BundleId::of_path(path).map(|it| it.0.number)));
    let own = name(path)?;
    world.objects.stored_paths().into_iter().find(|other| other != path && name(other) == Some(own))
}

pub(crate) async fn restore_old_copies(world: &Arc<World>) -> Option<()> {
    match world.rng.one_in(2) {
        true => bring_bundles_back(world).await,
        false => replace_cluster_under_zombies(world).await,
    }
}

/// Some bundles that have been deleted are back for a while.
async fn bring_bundles_back(world: &World) -> Option<()> {
    let mut back = Vec::new();
    for landed in world.bundles.lock().landed.values().filter(|_| world.rng.one_in(2)) {
        let paths = landed.paths.iter().flatten();
        if paths.clone().all(|path| world.objects.stored(path).is_none()) {
            back.extend(paths.map(|path| (path.clone(), landed.bytes.clone())));
        }
    }
    back.first()?;
    world.trace.count("deleted bundles brought back");
    for (path, bytes) in &back {
        world.objects.tamper(path, Some(Object { bytes: bytes.clone(), tag: Tag::default() }));
    }
    world.sleep(a_while(&world.rng)).await;
    back.iter().for_each(|(path, _)| world.objects.tamper(path, None));
    Some(())
}

/// All nodes stop, one of them perhaps with a bundle unsent, or with its claim of a dead node's slots. The placement and the leases are deleted, or replaced by
/// old copies, and other nodes start. Then the first ones wake.
pub(crate) async fn replace_cluster_under_zombies(world: &Arc<World>) -> Option<()> {
    let rng = &world.rng;
    let paths = || world.objects.stored_paths().into_iter().filter(|path| path.starts_with(FOLDER));
    let is_copied = rng.one_in(2);
    let old =
        Vec::from_iter(paths().filter(|_| is_copied).map(|it| (world.objects.stored(&it), it)));
    world.sleep(a_while(rng)).await;
    let dead = match rng.below(3) {
        0 => world.nodes.alive(),
        1 => Vec::from_iter(rng.any(world.nodes.alive())),
        _ => Vec::new(),
    };
    dead.iter().for_each(Process::kill);
    if world.nodes.alive().is_empty() {
        ensure_running(world, Host::Node(0));
    }
    let writer = armed(world, Failpoint::WritingManifest, None).await;
    world.nodes.forbid_starts()?;
    let zombies = Vec::from_iter(world.nodes.alive().into_iter().map(|node| Paused::new(node, 0)));
    world.sleep(LATE_REQUESTS_LAND).await;
    paths().for_each(|path| world.objects.tamper(&path, None));
    old.into_iter().for_each(|(object, path)| world.objects.tamper(&path, object));
    world.note(format_args!("{FOLDER} is {}", if is_copied { "an old copy" } else { "deleted" }));
    world.trace.count("placement replaced under sleeping nodes");
    world.nodes.allow_starts();
    (0..MAX_NODES).for_each(|node| ensure_running(world, Host::Node(node)));
    world.sleep(rng.millis(10_000..60_000)).await;
    let woken = Vec::from_iter(zombies.iter().map(|zombie| zombie.process.clone()));
    let cut = Vec::from_iter(
        woken.iter().filter(|_| rng.one_in(2)).flat_map(|it| cut_from_leases(it.host)),
    );
    drop((writer, zombies));
    suffer(world, &cut, rng.millis(1_000..25_000)).await;
    // If no other node could start, they would wait for `tidemark reset-placement`.
    world.sleep(rng.millis(1_000..20_000)).await;
    woken.iter().for_each(Process::kill);
    woken.iter().for_each(|node| ensure_running(world, node.host));
    Some(())
}
