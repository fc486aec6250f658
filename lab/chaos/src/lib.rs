//! Runs real processes under load and faults, and has their record checked.
//!
//! [`run`] starts a `crew` of workers, each a process in [`work`], and unless it is given a cluster
//! a `site` of nodes and stand-ins, joined by `link`s that can be cut. Workers send their record up
//! a pipe, and the `witness` adds the log and external reads. The `nemesis` draws `faults` until the
//! time is up; then `convergence` must follow. Like the checker, this knows only the public API.

mod claims;
mod clock;
mod convergence;
mod crew;
mod faults;
mod link;
mod message;
mod nemesis;
mod rows;
mod run;
mod shim;
mod site;
mod stage;
mod witness;
mod worker;

pub use crate::faults::names as fault_names;
pub use crate::run::{Options, Remote, Report, run};
pub use crate::worker::work;
