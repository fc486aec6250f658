//! The node's replicas, as primary or standby.
//!
//! `replicas` finds each `replica` by its name, within the `unknown_partition_limit`, and `claim` makes
//! one a primary. A replica tracks whether it is `idle`, its `cold_reads` and its `health`. `load`
//! reports them all to the planner.

mod claim;
mod cold_reads;
mod health;
mod idle;
mod load;
mod replica;
mod replicas;
mod unknown_partition_limit;

pub(crate) use self::claim::{Claimer, IfCorrupt};
pub(crate) use self::idle::IdleDetector;
pub(crate) use self::load::LoadReporter;
pub(crate) use self::replica::Replica;
pub(crate) use self::replicas::Registry;
pub(crate) use self::unknown_partition_limit::UnknownPartitions;
