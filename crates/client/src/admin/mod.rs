//! What an operator does with a partition and its log.

mod import;
mod rebuild;
mod verify;

pub use self::import::Import;
pub use self::verify::Verified;
