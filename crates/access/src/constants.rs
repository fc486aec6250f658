//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::time::Duration;

// Connections

/// Time for a new connection to finish its TLS handshake and send a valid token.
pub(crate) const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection stays open this long after its token is revoked, so that its streams can return the
/// reason.
pub(crate) const REVOCATION_GRACE: Duration = Duration::from_secs(1);
/// No more than this many connections without a token stay while the process is out of memory. Nothing counts what they
/// take, and the caches may have nothing left to give.
pub(crate) const FEW_UNAUTHENTICATED: usize = 16;
/// Connections' buffers may hold this much even then: the largest message, or the largest row and its copy,
/// beside other connections' small ones.
pub(crate) const LEAST_BUFFER_BYTES: u64 = tidemark_protocol::MAX_MESSAGE_BYTES as u64 + (2 << 20);
/// Concurrent calls without a token, such as health checks, on one connection.
pub(crate) const MAX_ANONYMOUS_CALLS: usize = 4;
/// Delay after a failed `accept`, which would otherwise spin while descriptors are exhausted.
pub(crate) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The kernel takes no more for a socket that has this much unsent, so a caller that does not read
/// cannot fill megabytes of its memory. What is in flight does not count, so throughput stays.
#[cfg(target_os = "linux")]
pub(crate) const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// TLS reads up to this much at once: two records of the largest size.
pub(crate) const TLS_READ_BYTES: usize = 32 << 10;

// HTTP on both ports: see `http_socket`

/// No more is read from a connection that has sent this much and no valid token.
pub(crate) const MAX_UNAUTHENTICATED_BYTES: u64 = 16 << 10;
/// It is closed unless a token in what it has sent is found valid within this time.
pub(crate) const LAST_TOKEN_TIMEOUT: Duration = Duration::from_secs(1);
/// The largest frame that a node takes: the least that HTTP/2 allows, since one byte that is kept of
/// a frame keeps the whole buffer that it was read into.
pub const HTTP2_FRAME_BYTES: u32 = 16 << 10;
/// The size that a node asks for of HPACK's dynamic table, whose entries keep such buffers too.
pub const HTTP2_TABLE_BYTES: u32 = 0;
/// HTTP/2 reads into buffers of this size, or of up to twice the largest frame so far.
pub(crate) const MIN_HTTP2_BUFFER_BYTES: u64 = 8 << 10;
/// What an idle HTTP connection takes, with TLS.
pub(crate) const HTTP_CONNECTION_BYTES: u64 = 40 << 10;
/// After reading this much, a connection lets its calls take what has come for them.
pub(crate) const HTTP_READ_BURST_BYTES: u64 = 128 << 10;

// Keyrings, certificates and tokens

/// How often the files are polled. A change applies once two polls in a row agree, so a
/// half-written file is never used.
pub(crate) const RELOAD_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// If the keyring was last confirmed this long ago, a new connection waits for a reload, at most as long again.
pub(crate) const RELOAD_OVERDUE: Duration = Duration::from_secs(1);
/// The longest token. A generated one has 73 bytes; the rest is for tokens made elsewhere.
pub(crate) const MAX_TOKEN_BYTES: usize = 512;
/// Out of memory, a connection whose buffers grow by more than this at once is evicted, whoever's it
/// is. Reads and the usual segments are smaller.
pub(crate) const SMALL_GROWTH_BYTES: u64 = 256 << 10;

/// The audit log's budget for refusals is for this long. With the next two, they take at most 177 lines in it.
pub(crate) const AUDIT_PERIOD: Duration = Duration::from_secs(60);
/// In a period, this many callers have their refusals logged. Those of all others are counted together.
pub(crate) const AUDIT_CALLERS: usize = 16;
/// Each of those gets this many lines, and one with the count of the rest.
pub(crate) const AUDIT_LINES_PER_CALLER: u64 = 10;
/// A line lists this many of the snapshots that one request deletes.
pub(crate) const AUDITED_SNAPSHOTS: usize = 16;
