//! The processes that run the store's real code.

mod nodes;
mod office;
mod owner;
mod workers;
mod workload;

use std::sync::Arc;

pub(crate) use self::nodes::Nodes;
pub(crate) use self::office::Office;
pub(crate) use self::workers::Workers;
use crate::machine::Host;
use crate::world::World;

/// Starts the process of `host`, unless it is alive.
pub(crate) fn revive(world: &Arc<World>, host: Host) {
    match host {
        Host::Node(node) => nodes::start(world, node),
        Host::Worker(worker) => workers::start(world, worker),
        Host::Office => office::start(world),
        Host::Copy => unreachable!("no fault stops the node on a copy"),
        Host::Nature | Host::Bucket | Host::Log => unreachable!("{host:?} never dies"),
    }
}
