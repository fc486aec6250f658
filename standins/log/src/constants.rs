//! The log's limits. What an operator can set is in `Config`.

use std::time::Duration;

// Requests

/// A read stops growing at this size, whatever the reader asks for.
pub(crate) const MAX_READ_BYTES: usize = 4 << 20;
/// A read also stops at this many batches and markers, since markers have no bytes.
pub(crate) const MAX_READ_PIECES: usize = 16 << 10;
/// The most stores of one task.
pub(crate) const MAX_STORES: usize = 1024;

// The server

/// The most connections at once.
pub(crate) const MAX_CONNECTIONS: usize = 8192;
/// How often transaction timeouts are checked. A transaction may outlive its timeout by two of
/// these.
pub(crate) const TICK: Duration = Duration::from_millis(100);
/// A connection is not read while its unanswered requests and their answers may hold this much.
pub(crate) const CONNECTION_BUDGET_BYTES: usize = 64 << 20;
/// Nor is it read while it has this many unanswered requests.
pub(crate) const MAX_UNANSWERED: usize = 1024;
/// The length of the queue of requests for the next group commit.
pub(crate) const MAX_WAITING: usize = 4096;
/// A group stops growing at this size, or at [`MAX_WAITING`] answers.
pub(crate) const GROUP_BYTES: usize = 16 << 20;
/// The length of the queue of files to delete.
pub(crate) const MAX_OBSOLETE_FILES: usize = 1024;

// The client

/// The length of a connection's queue of requests to send.
pub(crate) const MAX_UNSENT: usize = 256;
/// The most batches in one write.
pub(crate) const MAX_BATCHES: usize = 1024;
/// The first pause of the exponential backoff between retries.
pub(crate) const FIRST_BACKOFF: Duration = Duration::from_millis(5);
/// The longest.
pub(crate) const MAX_BACKOFF: Duration = Duration::from_millis(200);
