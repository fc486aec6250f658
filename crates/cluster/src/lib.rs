//! Leases and placement, with object storage as the only coordinator.
//! Tasks hash into slots. One object, the `placement`, names each slot's primary and standby. Each
//! [`Member`] polls it (`cluster_state`), and renews a lease object of its own (`lease_renewal`), in
//! which it also reports its `load`. The senior members watch the leases (`lease_survey`,
//! `failure_detector`). The most senior that is alive is the `planner`: it revokes expired leases and writes the next
//! placement (`plan`). A member that drains watches its moves' `drain_progress`. On striped storage
//! a member renews and revokes only while every bucket takes its `stripe_heartbeat`. Members
//! `review` each other, and one that is much slower than the rest, or out of reach, has no tasks.
//!
//! A slot gets a new primary only once the old one has released it or its lease is revoked. Neither
//! can be undone, and the placement changes only by compare-and-swap, so two planners do no harm.
//! Each placement is first appended to the `placement_log`, so no planner goes on from an old copy either.
//!
//! A node that restarts, or whose lease is revoked, joins as a new *member*. The placement lists
//! members in the order of their admission, the most *senior* first, and slots name them by index.
//!
//! The planner seals a member before it names a successor (`succession`),
//! and the placement has each slot's earlier primaries (`sources`).
//!
//! The placement also has the cluster's `format_version`, which keeps nodes out that are too old. An `upgrade` ends
//! a cluster of an earlier format.
//!
//! The bucket may be a copy, whose placement and leases are those of another, live cluster. So a node
//! uses a placement's addresses only once that cluster has admitted it. Until then it can only wait
//! for every member to be revoked, and then found a cluster with a new id.

mod cluster_state;
mod constants;
mod drain_progress;
mod failure_detector;
mod format;
mod format_version;
mod host;
mod lease;
mod lease_renewal;
mod lease_survey;
mod lease_time;
mod load;
mod member;
mod overlapping_retry;
mod packed_slots;
mod placement;
mod placement_log;
mod placement_reset;
mod plan;
mod planner;
mod review;
mod sources;
mod stripe_heartbeat;
mod succession;
mod upgrade;
mod windowed_mean;

pub use crate::cluster_state::ClusterId;
pub use crate::host::{Host, NODE_CAPACITY, ProbeOutcome, Role, Room, TaskReport, Term};
pub use crate::member::{Config, Member};
pub use crate::placement_log::PLACEMENTS;
pub use crate::placement_reset::{Loss, Stored, examine_placement, stored_roster};
pub use crate::upgrade::end_old_cluster;
