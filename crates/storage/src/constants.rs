//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::time::Duration;

// Timeouts and retries

/// The timeout of one attempt, to which its size at [`SLOWEST_BYTES_PER_S`] is added.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// A transfer that is slower than this is taken to have hung.
pub(crate) const SLOWEST_BYTES_PER_S: f64 = 2e6;
/// The size assumed, for the timeout, of a whole object or a delete. A listing gets eight times
/// this.
pub(crate) const UNKNOWN_SIZE_BYTES: u64 = 4 << 20;
/// Attempts at a request before it fails as unavailable.
pub(crate) const MAX_ATTEMPTS: u32 = 4;

// The circuit breaker

/// Consecutive failed attempts that trip the breaker.
pub(crate) const TRIP_AFTER_FAILURES: u32 = 32;
/// Concurrent attempts that are still sent while it is tripped, to detect recovery.
pub(crate) const MAX_PROBES: usize = 4;
/// Each takes a connection. Reads are limited by the tree's GET scheduler instead.
pub(crate) const MAX_CONCURRENT_WRITES: usize = 512;

// Detecting an outage

/// After this long without any attempt, earlier failures no longer count as an outage.
pub(crate) const SILENCE_EXPIRY: Duration = Duration::from_secs(5);
/// An outage is logged once it has lasted this long.
pub(crate) const SILENCE_WARN_AFTER: Duration = Duration::from_secs(2);

// Connection pools

/// A connection that has carried a long response keeps a buffer of up to 400 kB. So ranged GETs
/// above this size use a separate, smaller pool.
pub(crate) const LONG_RANGE_BYTES: u64 = 32 << 10;
/// What such a connection keeps.
pub(crate) const LONG_CONNECTION_BYTES: u64 = 400 << 10;
/// The most idle connections kept in the pool for long ranges.
pub(crate) const IDLE_LONG_CONNECTIONS: u64 = 24;
/// Idle connections kept for all other requests, so that a burst of misses needs few handshakes.
pub(crate) const IDLE_SHORT_CONNECTIONS: usize = 256;

// Credentials

/// `object_store`'s providers do not expose an expiry, so they are polled. They answer from a cache
/// until then.
pub(crate) const CREDENTIAL_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Long enough for a command that signs in, and leaves ten attempts in the keys' last five minutes.
pub(crate) const CREDENTIAL_FETCH_TIMEOUT: Duration = Duration::from_secs(20);
/// A refresh that keeps failing is logged this often.
pub(crate) const CREDENTIAL_WARN_INTERVAL: Duration = Duration::from_secs(60);
/// AWS's shared files are reloaded this often, since other programs rotate the keys in them.
pub(crate) const PROFILE_RELOAD_INTERVAL: Duration = Duration::from_secs(60);
/// How often a `credential_process` is run if its keys have no expiry.
pub(crate) const CREDENTIAL_PROCESS_INTERVAL: Duration = Duration::from_secs(3600);
/// The least time between two runs, however soon its keys expire.
pub(crate) const MIN_CREDENTIAL_PROCESS_INTERVAL: Duration = Duration::from_secs(5);

// The check of conditional writes

/// Concurrent writers that race for one object. Exactly one must win.
pub(crate) const PROBE_WRITERS: usize = 8;
