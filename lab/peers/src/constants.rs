//! The policy constants of this crate: tunable choices, with their units and reasons.

#[cfg(feature = "engines")]
use std::time::Duration;

// The changelog

/// The most bytes that go to the log in one request: the default limit of a Kafka producer.
pub(crate) const SEND_BYTES: usize = 1 << 20;

// The engines

/// A RocksDB store without retention gets the settings for large values if its values can reach this
/// many bytes, since compactions would spend most of their time rewriting them.
#[cfg(feature = "engines")]
pub(crate) const LARGE_VALUE_BYTES: u32 = 32 << 10;
/// SlateDB keeps replaced files this long, in place of 15 minutes, so that a run fits on the disk.
#[cfg(feature = "engines")]
pub(crate) const SLATEDB_GC_GRACE: Duration = Duration::from_secs(20);
