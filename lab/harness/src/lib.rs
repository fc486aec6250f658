//! Starts, stops and watches a cluster of real processes on one machine.
//!
//! A [`Process`] is one subcommand of a `tidemark` binary, through all its restarts. A [`Cluster`]
//! is the stand-ins and the nodes together. No process outlives the one that started it.

mod child;
mod cluster;
mod cores;
mod damage;
mod port;
mod process;
mod secrets;
mod usage;

pub use crate::child::die_with_parent;
pub use crate::cluster::{BUCKET, Cluster, ClusterSpec};
pub use crate::cores::allowed_cores;
pub use crate::port::Port;
pub use crate::process::{Pipes, Process, ProcessSpec};
pub use crate::secrets::{Secrets, variables};
pub use crate::usage::Usage;
