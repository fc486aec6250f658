//! Leases and placement, with object storage as the only coordinator.
//!
//! Tasks hash into slots. One object, the placement, names each slot's primary and standby. Each
//! [`Member`] polls it, and renews a lease object of its own (`renewal`), in which it also reports
//! its load (`meter`). The senior members watch the leases (`census`), and the most senior that is
//! alive (`planner`) revokes the silent ones and writes the next placement (`plan`).
//!
//! A slot changes hands only once its primary has released it or its lease is revoked. Neither can
//! be undone, and the placement changes only by compare-and-swap, so two planners do no harm.
//!
//! A *member* is one life of a node: one that restarts, or whose lease is revoked, joins as another.
//! Its *seat* is its place in the placement's list of members. Those who came first are *senior*.
//!
//! The bucket may be a copy, whose placement and leases are those of another, live cluster. So a node
//! uses a placement's addresses only once that cluster has admitted it. Until then it can only wait
//! for every member to be revoked, and then found a cluster with a new id.

mod census;
mod format;
mod lease;
mod member;
mod meter;
mod placement;
mod plan;
mod planner;
mod renewal;
mod reset;
mod retry;
mod tenant;
mod view;

pub use crate::member::{Config, Member};
pub use crate::reset::{Loss, Stored, examine_placement};
pub use crate::tenant::{NODE_ROOM, Role, TaskReport, Tenant, Tenure};
pub use crate::view::ClusterId;
