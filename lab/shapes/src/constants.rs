//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::time::Duration;

// Measuring reads

/// A read is warm if the task has read or written its keys within this time.
pub const WARM_FOR: Duration = Duration::from_secs(60);
/// A range is timed until it has given this many rows, so that long and short ranges compare.
pub const TIMED_ROWS: u64 = 100;
/// The same limit in bytes, for ranges of large values.
pub const TIMED_BYTES: u64 = 64 << 10;

// The input and its model

/// A drift moves the entities' ranking by one part in this many, so the working set changes gradually.
pub(crate) const DRIFT_PARTS: u64 = 100;
/// The model runs this many records at a time where no worker has chosen the batches.
pub(crate) const BATCH_RECORDS: usize = 16;

// Random workloads. These bound the size and the rate, so that only the shape varies freely.

/// The bytes of the first store's keys and values.
pub(crate) const STATE_BYTES: f64 = (1u64 << 30) as f64;
/// The highest rate of a job, which those with small values reach.
pub(crate) const MAX_RECORDS_PER_S: f64 = 16_000.0;
/// A job writes or reads about this many bytes a second, so larger values mean fewer records.
pub(crate) const BYTES_PER_S: f64 = 12e6;
/// A range without a limit is bounded so that it gives about this many bytes at most.
pub(crate) const RANGE_BYTES: f64 = 256e3;
/// The most active entities of a store with a small working set, which is meant to fit in a cache.
pub(crate) const ACTIVE_ENTITIES: f64 = 8000.0;
/// The same limit in bytes.
pub(crate) const ACTIVE_BYTES: f64 = 8e6;
