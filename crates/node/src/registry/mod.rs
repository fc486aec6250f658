//! The node's replicas, as primary or standby.
//!
//! `replicas` finds each `replica` by its name, within the `unknown_partition_limit` and as a `shortage`
//! of memory allows, and `claim` makes one a primary. A replica tracks its `health`, whether it is `idle`,
//! and whether its owner has an `unreachable_primary`. `load` reports them all to the planner.

mod claim;
mod health;
mod idle;
mod load;
mod replica;
mod replicas;
mod shortage;
mod unknown_partition_limit;
mod unreachable_primary;

pub(crate) use self::claim::{Claimer, IfCorrupt};
pub(crate) use self::idle::IdleDetector;
pub(crate) use self::load::LoadReporter;
pub(crate) use self::replica::Replica;
pub(crate) use self::replicas::Registry;
pub(crate) use self::unknown_partition_limit::UnknownPartitions;
