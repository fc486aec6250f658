//! Takeovers of bundles at their worst. Random faults rarely get there, since a member that has been deposed learns
//! that from its lease at once, and a successor needs its bundles only for seconds.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use tidemark_bundle::FOLDERS;

use crate::bundle_faults::{
    lose_a_head, lose_a_seal, replace_cluster_under_zombies, seal_a_live_member,
};
use crate::constants::MAX_NODES;
use crate::failpoints::Failpoint;
use crate::faults::{a_while, armed, crash};
use crate::machine::{Host, Outage};
use crate::new_cluster::FOLDER;
use crate::world::World;

pub(crate) async fn run(world: Arc<World>, _active: Arc<()>) {
    while world.executor.now() < world.plan.active {
        world.sleep(world.rng.millis(1_000..15_000)).await;
        match world.rng.below(9) {
            0 | 1 => zombie(&world).await,
            2 => unreadable_source(&world).await,
            3 | 4 => failing_puts(&world).await,
            5 => nobody_commits(&world).await,
            6 => seal_a_live_member(&world).await,
            7 => lose_a_head(&world).await,
            _ => replace_cluster_under_zombies(&world).await,
        };
    }
}

/// It can neither renew its lease nor read the placement.
pub(crate) fn cut_from_leases(host: Host) -> [Outage; 2] {
    ["GET", "PUT"].map(|verb| Outage::Barred(host, verb, FOLDER))
}

pub(crate) async fn suffer(world: &World, outages: &[Outage], duration: Duration) {
    world.note(format_args!("{outages:?} begins"));
    outages.iter().for_each(|outage| world.outages.begin(*outage));
    world.sleep(duration).await;
    outages.iter().for_each(|outage| world.outages.end(*outage));
    world.note(format_args!("{outages:?} ends"));
}

/// A member stops in the middle of a commit, for a moment or until its bundles are long gone. Then it goes on, and only
/// its seal can tell it of its successor.
async fn zombie(world: &World) -> Option<()> {
    let rng = &world.rng;
    let point = rng.pick(&[Failpoint::WritingManifest, Failpoint::LookingForSeal]);
    let paused = armed(world, point, None).await?;
    let (cut, lease) = (cut_from_leases(paused.process.host), world.plan.node.cluster.lease);
    let short = lease + rng.millis(0..3_000);
    world.sleep(rng.pick(&[Duration::ZERO, short, short, Duration::from_secs(50)])).await;
    drop(paused);
    world.trace.count("member cut off from its lease alone");
    let seal = OptionFuture::from(rng.one_in(2).then(|| lose_a_seal(world)));
    join(suffer(world, &cut, rng.millis(5_000..35_000)), seal).await;
    Some(())
}

/// A member dies. From before its successors have its manifests, or its pieces, they can read no bundle for a long time.
async fn unreadable_source(world: &Arc<World>) -> Option<()> {
    let (rng, lease) = (&world.rng, world.plan.node.cluster.lease);
    let barred = |node| FOLDERS.map(|folder| Outage::Barred(Host::Node(node), "GET", folder));
    let outage = async {
        world.sleep(lease + rng.millis(0..3_000)).await;
        suffer(world, &Vec::from_iter((0..MAX_NODES).flat_map(barred)), Duration::from_secs(50))
            .await;
    };
    let writer = armed(world, Failpoint::WritingManifest, None).await?.process.clone();
    join(crash(world, writer), outage).await;
    Some(())
}

/// A member cannot write twins, or any bundle. It may die of that.
async fn failing_puts(world: &Arc<World>) -> Option<()> {
    let rng = &world.rng;
    let writer = armed(world, Failpoint::LookingForSeal, None).await?.process.clone();
    let barred = FOLDERS.map(|folder| Outage::Barred(writer.host, "PUT", folder));
    let is_fatal = rng.one_in(2);
    let duration = if is_fatal { a_while(rng) } else { rng.millis(20_000..50_000) };
    suffer(world, &barred[usize::from(is_fatal)..], duration).await;
    if is_fatal {
        crash(world, writer).await;
    }
    Some(())
}

/// No member can write a bundle, so none loses its lease for that. One may die meanwhile, and its successors' claims
/// then stay unconfirmed.
async fn nobody_commits(world: &Arc<World>) -> Option<()> {
    let barred = |node| FOLDERS.map(|folder| Outage::Barred(Host::Node(node), "PUT", folder));
    let barred = Vec::from_iter((0..MAX_NODES).flat_map(barred));
    let victim = world.rng.any(world.nodes.alive()).filter(|_| world.rng.one_in(2));
    let death = OptionFuture::from(victim.map(|node| crash(world, node)));
    join(suffer(world, &barred, world.rng.millis(25_000..40_000)), death).await;
    Some(())
}
