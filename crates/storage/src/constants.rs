//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::ops::Range;
use std::time::Duration;

// Timeouts and retries

/// The timeout of one attempt, to which its size at [`SLOWEST_BYTES_PER_S`] is added.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// A transfer that is slower than this has hung, or is on a slow link.
pub(crate) const SLOWEST_BYTES_PER_S: f64 = 2e6;
/// The size assumed, for the timeout, of a whole object or a delete. A listing gets eight times
/// this.
pub(crate) const UNKNOWN_SIZE_BYTES: u64 = 4 << 20;
/// Attempts at a request before it fails as unavailable.
pub(crate) const MAX_ATTEMPTS: u32 = 4;

// Slow links

/// From this size on a PUT counts as an upload, and a ranged GET as a download.
pub(crate) const LARGE_TRANSFER_BYTES: u64 = 2 << 20;
/// The transfers of one kind that may run at once, until some time out.
pub(crate) const MAX_WINDOW: usize = MAX_CONCURRENT_WRITES;
/// Over one, so that a transfer that hangs does not stop the others.
pub(crate) const MIN_WINDOW: usize = 4;
/// A transfer may be this many times slower than the last one.
pub(crate) const TIMEOUT_MARGIN: f64 = 3.0;
/// A PUT's body goes to its connection in pieces of this size. One that is abandoned still sends the
/// pieces that its connection has taken, which are two at most.
pub(crate) const BODY_PIECE_BYTES: usize = 256 << 10;
/// In place of `object_store`'s limit of 30 s for a request, which no slow transfer would get past.
pub(crate) const CLIENT_TIMEOUT: &str = "30days";

// The limiter

/// Failed attempts in a row that count as an outage. Any answer ends it.
pub(crate) const OUTAGE_FAILURES: u32 = 32;
/// A bucket is throttling once so many attempts in two seconds have been told to slow down, and one in so many
/// of all. Fewer harm no lease, and S3 says so to some requests at any rate.
pub(crate) const THROTTLED_AT_LEAST: (u32, u32) = (3, 9);
/// The limit is lifted this long after the last of those. While a bucket's limit binds, each second has some.
pub(crate) const LIMIT_KEPT_FOR: Duration = Duration::from_secs(2);
/// The limit is this many times the rate of answers. So a fifth of the requests are refused, which a lease's retries
/// get past, and a bucket that refuses a fifth at any rate slows nothing down.
pub(crate) const LIMIT_HEADROOM: f64 = 1.25;
/// Added to the limit. These find the end of an outage, and give a node that was idle its share.
pub(crate) const LEAST_REQUESTS_PER_S: f64 = 4.0;
/// So much of the limit may be sent at once, since timers are coarse.
pub(crate) const LIMIT_BURST: Duration = Duration::from_millis(20);
/// Each takes a connection. Reads are limited by the tree's GET scheduler instead.
pub(crate) const MAX_CONCURRENT_WRITES: usize = 512;

// Detecting an outage

/// After this long without any attempt, earlier failures no longer count as an outage.
pub(crate) const SILENCE_EXPIRY: Duration = Duration::from_secs(5);
/// An outage is logged once it has lasted this long.
pub(crate) const SILENCE_WARN_AFTER: Duration = Duration::from_secs(2);
/// Requests that keep being refused are logged this often.
pub(crate) const REFUSAL_WARN_INTERVAL: Duration = Duration::from_secs(60);
/// How much of a failed request's answer its error quotes.
pub(crate) const QUOTED_CHARS: usize = 240;

// Storage that takes one write a second to an object

/// Between the starts of two writes. The tenth allows for the first to travel longer than the second.
pub(crate) const WRITE_INTERVAL: Duration = Duration::from_millis(1100);
/// Writes are spaced for this long after a 429. Not for ever, since some servers send that when overloaded.
pub(crate) const WRITE_LIMIT_REMEMBERED: Duration = Duration::from_secs(30);

// Connection pools

/// A request with no answer for this long casts doubt on idle connections. The start leaves a default
/// lease over a second for a renewal on a new one. The end is for slow storage, and comes before
/// [`ATTEMPT_TIMEOUT`] drops the request.
pub(crate) const SILENT_CONNECTION_AFTER: Range<Duration> =
    Duration::from_secs(1)..Duration::from_millis(2500);
/// A connection that has carried a long response keeps a buffer of up to 400 kB. So ranged GETs
/// above this size use a separate, smaller pool.
pub(crate) const LONG_RANGE_BYTES: u64 = 48 << 10;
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
/// A writer that was refused tries again after this long.
pub(crate) const PROBE_PAUSE: Duration = Duration::from_secs(1);
/// It does so for this long. A loser may be refused for the last round's write, and then for the winner's.
pub(crate) const PROBE_PATIENCE: Duration = Duration::from_secs(5);
/// Storage is held to refuse all conditional writes once so many swaps in a row have conflicted with no other.
pub(crate) const PROBE_CONFLICTS: u32 = 3;

/// How many objects whose reads have failed are remembered, so that one that keeps failing hides no other.
pub(crate) const MAX_FAILED_READS: usize = 16;
