//! A deterministic simulation: runs the real client, node, tree and cluster code under faults, in
//! virtual time.
//!
//! A seed draws a `plan`: a configuration, a workload and some kinds of `faults`. The `actors` run
//! the store's code on a simulated `machine`, while the `oracle` checks every answer against the
//! log. When the faults stop, the cluster must converge. The same seed on the same code does
//! exactly the same again.

mod actors;
mod bad_takeovers;
mod batch;
mod bundle_faults;
mod constants;
mod failpoints;
mod faults;
mod half_working;
mod machine;
mod new_cluster;
mod oracle;
mod plan;
mod rng;
mod run;
mod trace;
mod trimmed_replay;
mod upgrade;
mod world;

pub use crate::batch::Batch;
pub use crate::constants::{
    FIRST_BACKUP_SEED, FIRST_FAMILY_SEED, FIRST_FILTER_SEED, FIRST_HALF_WORKING_SEED,
    FIRST_SLOW_STORAGE_SEED, FIRST_SNAPSHOT_SEED, FIRST_STREAM_SEED, FIRST_TRIM_SEED,
    FIRST_UPGRADE_SEED,
};
pub use crate::faults::fault_names;
pub use crate::run::{Outcome, run, run_verbosely};
pub use crate::trace::Violation;
