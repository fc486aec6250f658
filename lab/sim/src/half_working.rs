//! Faults that leave a node alive, for long enough that its peers notice. They come beside the
//! nemesis's, in seeds of their own.

use std::sync::Arc;
use std::time::Duration;

use crate::constants::MAX_NODES;
use crate::failpoints::Paused;
use crate::machine::{Host, Outage, Process, Requests};
use crate::world::World;

/// Injects one after another while the plan's faults last. Two may overlap.
pub(crate) async fn run(world: Arc<World>, _active: Arc<()>) {
    while world.executor.now() < world.plan.active {
        world.sleep(world.rng.millis(2_000..30_000)).await;
        if let Some(node) = world.rng.any(world.nodes.alive()) {
            world.simulator.detach(afflict(world.clone(), node, world.active.add_one()));
        }
    }
}

async fn afflict(world: Arc<World>, node: Process, _active: Arc<()>) {
    let (rng, host) = (&world.rng, node.host);
    if world.plan.slows_only_storage {
        let lease = world.plan.node.cluster.lease;
        let slow = Outage::Delayed(host, Requests::All, lease / 4);
        return last_until(&world, &[slow], world.executor.now() + 10 * lease).await;
    }
    let end = world.executor.now() + rng.millis(5_000..40_000);
    let workers = (0..world.plan.workers).map(Host::Worker);
    let nodes = (0..MAX_NODES).map(Host::Node);
    let outages = match rng.below(9) {
        0 => vec![Outage::Delayed(host, Requests::All, rng.millis(300..3_500))],
        1 => nodes
            .map(|it| Outage::Delayed(it, Requests::Listings, rng.millis(1_000..9_000)))
            .collect(),
        2 => vec![Outage::Refused(host, Requests::Gets)],
        3 => vec![Outage::Refused(host, Requests::Uploads)],
        4 => vec![Outage::SlowDisk(host, rng.millis(10..400))],
        5 => nodes.chain(workers).map(|other| Outage::Cut(other, host)).collect(),
        6 => vec![Outage::Cut(rng.any(workers).expect("there are some"), host)],
        kind => {
            let (stopped, running) = if kind == 7 { (2_500, 100) } else { (60, 20) };
            world.note(format_args!("{node:?} is stopped for {stopped} ms at a time"));
            while world.executor.now() < end {
                let paused = Paused::new(node.clone(), 0);
                world.sleep(Duration::from_millis(stopped)).await;
                drop(paused);
                world.sleep(Duration::from_millis(running)).await;
            }
            return;
        }
    };
    last_until(&world, &outages, end).await;
}

async fn last_until(world: &World, outages: &[Outage], end: Duration) {
    world.note(format_args!("{outages:?} begins"));
    outages.iter().for_each(|outage| world.outages.begin(*outage));
    world.sleep(end - world.executor.now()).await;
    outages.iter().for_each(|outage| world.outages.end(*outage));
    world.note(format_args!("{outages:?} ends"));
}
