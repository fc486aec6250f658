//! What an operator does with a partition and its log.
//!
//! `coverage` says whether the log could give a store's rows back. `verify` compares the two by a
//! digest, and `key_comparison` tells a real difference from what the log has merely lost.

mod coverage;
mod import_changelog;
mod key_comparison;
mod key_share;
mod rebuild;
mod verify;

pub(crate) use self::coverage::is_covered;
pub use self::import_changelog::Import;
pub use self::verify::Verified;
