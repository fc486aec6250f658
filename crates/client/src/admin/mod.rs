//! What an operator does with a partition and its log.
//!
//! `coverage` says whether the log could give a store's rows back, and `unlogged_rows` which not. `verify` compares the two by a
//! digest, and `key_comparison` tells a real difference from what the log has merely lost. `upgrade` has what
//! is assumed of data that an earlier version has left. A `resumed_import` replays where no owner does.

mod coverage;
mod import_changelog;
mod key_comparison;
mod rebuild;
mod resumed_import;
mod snapshots;
mod unlogged_rows;
mod upgrade;
mod verify;

pub use self::snapshots::SnapshotUpdate;
pub use self::verify::Verified;
