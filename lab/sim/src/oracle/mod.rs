//! Decides what is right, from the log and from what passes over the wire and into the bucket.

pub(crate) mod convergence;
pub(crate) mod errors;
mod history;
mod ledger;
pub(crate) mod manifests;
pub(crate) mod restores;
mod tap;
pub(crate) mod teardown;

pub(crate) use self::history::{History, State, Update};
pub(crate) use self::ledger::Ledgers;
pub(crate) use self::tap::Tap;
