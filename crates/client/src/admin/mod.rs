//! What an operator does with a partition and its log.
//!
//! `coverage` says whether the log could give a store's rows back. `verify` compares the two by a
//! digest, and `key_comparison` tells a real difference from what the log has merely lost. `upgrade` has what
//! is assumed of data that an earlier version has left.

mod coverage;
mod import_changelog;
mod key_comparison;
mod key_share;
mod rebuild;
mod snapshots;
mod upgrade;
mod verify;

pub(crate) use self::coverage::is_covered;
pub use self::import_changelog::Import;
pub use self::snapshots::SnapshotUpdate;
pub(crate) use self::upgrade::take_stream_times;
pub use self::upgrade::{Doubt, StoreTime};
pub use self::verify::Verified;
