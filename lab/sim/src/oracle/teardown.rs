//! The job stops for good, the operator drops some of its stores, and the nodes restart at once.
//! Nobody opens or reads a partition afterwards, yet every file that no manifest names must go.

use std::sync::Arc;

use crate::actors::ensure_running;
use crate::bundle_faults;
use crate::constants::MAX_NODES;
use crate::machine::{Disk, Host, Process};
use crate::oracle::bundles;
use crate::oracle::convergence::{expect, falls_silent};
use crate::oracle::{manifests, snapshots};
use crate::world::World;

pub(crate) async fn drop_before_a_restart(world: &Arc<World>) {
    let rng = &world.rng;
    // Few plans have tasks that share a slot, and only those can have idle ones.
    let shares_a_slot = world.plan.tasks > world.plan.node.cluster.slots as usize;
    if !shares_a_slot && !rng.one_in(4) {
        return;
    }
    work_and_stop(world, shares_a_slot).await;
    ensure_running(world, Host::Operator);
    for partition in world.plan.partitions().filter(|_| rng.one_in(2)) {
        world.operator.drop_store(world, partition).await;
    }
    world.operator.close();
    for _ in 0..rng.pick(&[1, 1, 2, 3]) {
        let stopped = stop_nodes(world).await;
        if world.nodes.alive().is_empty() && rng.one_in(3) {
            bundle_faults::damage_for_good(world);
        }
        // One by one, so that slots move on before their first primary has scanned them for
        // orphans.
        for node in stopped {
            ensure_running(world, node.host);
            world.sleep(rng.millis(0..8_000)).await;
        }
    }
    expect(world, "an orphan stays after a restart", || manifests::orphans(world).pop()).await;
    expect(world, "an orphan stays after a restart", || snapshots::any_orphan(world)).await;
    expect(world, "a bundle stays after a restart", || bundles::any_garbage(world)).await;
    falls_silent(world).await;
    world.plan.partitions().for_each(|partition| manifests::audit(world, partition));
    snapshots::audit_all(world);
}

/// Leaves files that compactions have just replaced, and uploads that no manifest names yet. Only
/// one task runs. If its standby is replaced meanwhile, the others in its slot are idle, and are
/// not prewarmed.
async fn work_and_stop(world: &Arc<World>, replaces_standby: bool) {
    let (rng, busy) = (&world.rng, world.plan.any_partition(&world.rng));
    world.note(format_args!("task {} runs once more", busy.task));
    world.workers.alive().iter().for_each(Process::kill);
    world.workers.resume_alone(busy.task);
    ensure_running(world, Host::Worker(0));
    world.sleep(rng.millis(1_000..8_000)).await;
    if replaces_standby {
        let primary = world.facts.of(busy).primary.as_ref().map(|primary| primary.host);
        world.nodes.alive().iter().filter(|it| Some(it.host) != primary).for_each(Process::kill);
        (0..MAX_NODES).for_each(|node| ensure_running(world, Host::Node(node)));
        world.sleep(rng.millis(5_000..10_000)).await;
    }
    world.note(format_args!("the job stops for good"));
    world.workers.alive().iter().for_each(Process::kill);
}

/// Drains or kills one node or all, and wipes their disks.
async fn stop_nodes(world: &World) -> Vec<Process> {
    let (rng, mut nodes) = (&world.rng, world.nodes.alive());
    if rng.one_in(3) {
        nodes = Vec::from_iter(rng.any(nodes));
    }
    let is_orderly = rng.one_in(2);
    world.note(format_args!("{nodes:?} are {}", if is_orderly { "drained" } else { "killed" }));
    for node in &nodes {
        match node.host {
            Host::Node(index) if is_orderly => world.nodes.drain(index),
            _ => node.kill(),
        }
    }
    expect(world, "a drain does not finish", || world.nodes.draining()).await;
    (0..MAX_NODES).for_each(|node| world.nodes.disk(node).replace(&Disk::default()));
    for path in manifests::orphans(world) {
        let partition = manifests::partition_of(world, &path).expect("an orphan has one");
        let is_dropped = world.facts.of(partition).manifest.as_ref().map(|it| it.head.dropped);
        world.trace.count(match (is_dropped, is_orderly) {
            (Some(true), true) => "dropped store's file left by a drain",
            (Some(true), false) => "dropped store's file left by a crash",
            _ => "idle store's orphan left by a restart",
        });
    }
    nodes
}
