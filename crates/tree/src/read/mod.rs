//! Gets and ranges, against a `view` of each store. See journal/read-engine.md.
//!
//! `multi_read` runs the lookups of one request. Its `engine` does no I/O: it has `locate` take them
//! through the filters and indexes together, and then advances each `get` and each range's `merge_iter` until it has
//! its result or is parked for a load. The `loader` carries those out, and the lookup goes on.
//!
//! A lookup goes through the layers of its `source`, youngest first, and a range has a `run_iter` in
//! each, or one for very many `merged_batches`. `read_size` says how many blocks it asks for. Blocks from the disk cache are unpacked into a reused `buffer`. After a miss,
//! `read_ahead` gives the row cache what follows. `file_filters` gives an owner the filters themselves.

mod buffer;
mod engine;
mod file_filters;
mod get;
mod load;
mod loader;
mod locate;
mod merge_iter;
mod merged_batches;
mod multi_read;
mod range_query;
mod read_ahead;
mod read_size;
mod run_iter;
mod source;
mod verify_cache;
mod view;

pub use self::multi_read::{DeadRows, ReadLimits, ReadOutput, multi_read};
pub(crate) use self::view::OutdatedCheck;
pub use self::view::{LookupBlocks, SoundFiles, View};
