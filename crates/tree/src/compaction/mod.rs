//! Compaction: the `picker` chooses runs, and the `scheduler` starts a `job` for them.
//!
//! A job merges an `input` for each run into one `output`. Flushes write through an `output` too.

mod disk_pressure;
mod input;
mod job;
mod output;
mod picker;
mod scheduler;
mod stats;

pub(crate) use self::job::{compact, compaction_buffer_bytes, input_bytes};
pub(crate) use self::output::{Cause, DropRules, Output};
pub(crate) use self::picker::write_stall;
pub(crate) use self::scheduler::CompactionScheduler;
