//! Named snapshots of whole jobs, and their backups, restores and clones.
//!
//! `create` takes a `job_snapshot` with its records `in_flight`, and a `census` finds it again. A `copier` reads one from a `source`, and writes it to a backup's `bucket`
//! (`copy_out`) or to a cluster's partitions (`copy_in`). A `link_window` paces the transfers to and from the bucket.
//! A `deletion` of backups and a copy keep out of each other's way by an `object_list` each.
//!
//! A cluster's files are read and written only through its nodes. So tokens govern a copy, and each file is
//! written by its partition's primary.

mod bucket;
mod catalog;
mod census;
mod clone_stores;
mod constants;
mod copier;
mod copy_in;
mod copy_out;
mod create;
mod deletion;
mod in_flight;
mod job_snapshot;
mod link_window;
mod object_list;
mod shelf;
mod source;
mod target;

pub use crate::bucket::BackupBucket;
pub use crate::census::Census;
pub use crate::copier::{Copier, CopyProgress};
pub use crate::copy_in::{CLONE_ORIGIN, LogStart};
pub use crate::create::SnapshotTaker;
pub use crate::deletion::Deleted;
pub use crate::job_snapshot::JobSnapshot;
pub use crate::source::OpenSnapshot;
pub use crate::target::Target;
