//! Runs real processes under load and faults, and checks their recorded history, as Jepsen does.
//!
//! [`run`] starts a `worker_pool`, each worker a process in [`work`]. Unless it is given a cluster,
//! it also starts a `local_cluster` of nodes and stand-ins, joined by proxies (`link`) that can be
//! cut. Workers send their history up a pipe, and the `observer` adds the log and external reads.
//! The `nemesis` injects `faults` until the time is up, and then `convergence` checks liveness.
//! Like the checker, this knows only the public API.

mod clock;
mod constants;
mod convergence;
mod family;
mod faults;
mod large_state;
mod link;
mod local_cluster;
mod nemesis;
mod observer;
mod preload_shim;
mod row_encoding;
mod run;
mod run_context;
mod stream_keys;
mod target_locks;
mod worker;
mod worker_pool;
mod worker_protocol;

pub use crate::faults::names as fault_names;
pub use crate::run::{Options, Remote, Report, Workload, run};
pub use crate::worker::work;
