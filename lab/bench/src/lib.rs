//! Runs the payments job on a cluster of real processes, checks every answer and reports.
//!
//! A [`Scenario`] says what happens. [`run`] is the coordinator: it sets up a site, gives orders to
//! a crew of workers, checks what they read and wrote, and turns its timeline into a [`Report`].
//! [`work`] is a worker, and [`check`] takes a share of the checking. They talk over TCP, so they may
//! be on different machines.

mod callers;
mod checker;
mod contest;
mod coordinator;
mod crew;
mod deputy;
mod event;
mod latencies;
mod link;
mod message;
mod mishaps;
mod outside;
mod pace;
mod probe;
mod progress;
mod report;
mod restore;
mod scenario;
mod site;
mod stores;
mod timeline;
mod worker;

pub use crate::contest::Contest;
pub use crate::coordinator::run;
pub use crate::deputy::check;
pub use crate::progress::Progress;
pub use crate::report::Report;
pub use crate::restore::{Restore, Restored};
pub use crate::scenario::Scenario;
pub use crate::site::{Existing, Local, Place, node_args};
pub use crate::worker::work;
