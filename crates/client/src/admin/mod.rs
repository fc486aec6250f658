//! What an operator does with a partition and its log.

mod import_changelog;
mod rebuild;
mod verify;

pub use self::import_changelog::Import;
pub use self::verify::Verified;
