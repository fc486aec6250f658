//! Runs the payments job on a cluster of real processes, checks every answer and reports.
//!
//! A [`Scenario`] says what happens. [`run`] is the coordinator: it sets up a deployment, gives
//! commands to a pool of workers, checks what they read and wrote, and turns its timeline into a
//! [`Report`]. [`work`] is a worker, and [`check`] takes a share of the checking. They talk over
//! TCP, so they may be on different machines. [`echo`] is the control, which runs beside the nodes.

mod checker;
mod connections;
mod constants;
mod control;
mod coordinator;
mod deployment;
mod event;
mod fault_injector;
mod latencies;
mod machine_memory;
mod machines;
mod manual_faults;
mod message;
mod peer_comparison;
mod phase;
mod placement_watcher;
mod progress;
mod report;
mod rocksdb_restore;
mod sampler;
mod scenario;
mod schedule;
mod second_job;
mod shapes;
mod slow_reads;
mod stores;
mod task_work;
mod timeline;
mod transport;
mod worker;
mod worker_pool;
mod zones;

pub use crate::checker::check;
pub use crate::control::echo;
pub use crate::coordinator::run;
pub use crate::deployment::{Existing, Launch, Local, node_args};
pub use crate::peer_comparison::PeerComparison;
pub use crate::progress::Progress;
pub use crate::report::{Baseline, Report};
pub use crate::rocksdb_restore::{Restore, Restored};
pub use crate::scenario::Scenario;
pub use crate::shapes::{Shapes, ShapesReport, work_on_shapes};
pub use crate::worker::work;
