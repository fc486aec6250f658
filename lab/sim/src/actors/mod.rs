//! The processes that run the store's real code.

mod backup_operator;
mod nodes;
mod operator;
mod owner;
mod snapshot_keeper;
mod stream_keys;
mod without_log;
mod workers;
mod workload;

use std::sync::Arc;

pub(crate) use self::nodes::Nodes;
pub(crate) use self::operator::Operator;
pub(crate) use self::stream_keys::StreamKeys;
pub(crate) use self::workers::Workers;
use crate::machine::Host;
use crate::world::World;

/// Starts the process of `host`, unless it is alive.
pub(crate) fn ensure_running(world: &Arc<World>, host: Host) {
    match host {
        Host::Node(node) => nodes::start(world, node),
        Host::Worker(worker) => workers::start(world, worker),
        Host::Operator => operator::start(world),
        Host::Copy => unreachable!("no fault stops the node on a copy"),
        Host::Simulator | Host::Bucket | Host::Log => unreachable!("{host:?} never dies"),
    }
}
