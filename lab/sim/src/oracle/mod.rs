//! Decides what is right, from the log and from what passes over the wire and into the bucket.

pub(crate) mod allowed_errors;
pub(crate) mod bundles;
pub(crate) mod convergence;
pub(crate) mod manifests;
mod model;
pub(crate) mod partition_facts;
pub(crate) mod placements;
mod rpc_checker;
pub(crate) mod snapshots;
pub(crate) mod teardown;
mod unpacked;
pub(crate) mod uploads;

pub(crate) use self::model::{History, State, Update};
pub(crate) use self::partition_facts::AllFacts;
pub(crate) use self::rpc_checker::CheckedSession;
