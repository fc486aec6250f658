//! The Tidemark service: ingest, reads and standbys. It joins the tree and the cluster.
//!
//! A request enters at `service`, which hands it to one of the parts that `wiring` has built.
//! Each folder imports only those before it here:
//!
//! - `primary`: a segment's way, from its arrival to object storage and the standby.
//! - `registry`: the node's replicas, and how one becomes a primary.
//! - `standby`: following a primary, and noticing that it has died.
//! - `read`: a read's way, on any replica.
//! - `report`: what operators are told.

mod background;
mod config;
mod constants;
mod corruption_log;
mod counters;
mod expiry_times;
mod job_locks;
mod lifecycle_phase;
mod membership;
mod node;
mod orphan_scan;
mod owner_requests;
mod primary;
mod read;
mod refusals;
mod registry;
mod report;
mod service;
mod slot_duties;
mod snapshot_requests;
mod standby;
mod verify;
mod wiring;

pub use crate::config::Config;
pub use crate::node::Node;
