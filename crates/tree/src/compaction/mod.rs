//! Compaction: the `picker` chooses runs, and the `scheduler` starts a `job` for them.
//!
//! A job merges an `input` for each run into one `output`. A flush is a job too, whose youngest input
//! is its `new_rows`. While a tree is filled, a `subcompaction` is a job for a part of the keys.
//! Beside a small disk cache, each new file has `inherited_heat`.

mod disk_pressure;
mod inherited_heat;
mod input;
mod job;
mod new_rows;
mod output;
mod picker;
mod scheduler;
mod stats;
mod subcompaction;

pub(crate) use self::job::{compact, compaction_buffer_bytes, input_bytes};
pub(crate) use self::new_rows::NewRows;
pub(crate) use self::output::{Cause, DropRules};
pub(crate) use self::picker::write_stall;
pub(crate) use self::scheduler::CompactionScheduler;
pub(crate) use self::subcompaction::{compact_in_parts, parts_of};
