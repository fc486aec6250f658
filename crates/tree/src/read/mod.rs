//! Gets and ranges, each against one `view`.
//!
//! `filter_probe` first finds the runs that may have a key. A `get` then searches those `layers`,
//! youngest first. A `range` has a `run_iter` in each, and a `merge_iter` over those.

mod filter_probe;
mod get;
mod layers;
mod merge_iter;
mod range;
mod run_iter;
mod verify_cache;
mod view;

pub use self::get::Get;
pub use self::range::RangeRead;
pub(crate) use self::view::OutdatedCheck;
pub use self::view::{SoundFiles, View};
