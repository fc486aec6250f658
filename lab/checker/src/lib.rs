//! Checks a history of what clients sent and got back against each promise.
//!
//! It is written from the promises and the public API alone, and shares no code with the store. It
//! does no I/O: a [`Checker`] takes one [`Entry`] after another, and forgets what it no longer
//! needs. The committed log is the truth for every read, and is itself checked against the commits.

mod changelog;
mod checker;
mod commit_matcher;
mod constants;
mod history;
mod owner;
mod partition;
mod running_max;
mod task;
mod verdict;

pub use crate::checker::Checker;
pub use crate::history::{
    Digest, Entry, Event, Forgery, Key, Micros, NodeCall, Observation, OwnerId, OwnerOp, Query,
    Reply, Row, Value, Write,
};
pub use crate::verdict::{Promise, Verdict, Violation};
