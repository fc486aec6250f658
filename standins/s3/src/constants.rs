//! The server's limits: those that S3 has, and its own.

use std::time::Duration;

// As on S3

/// The longest key.
pub(crate) const KEY_MAX_BYTES: usize = 1024;
/// The headers that are stored with an object, together.
pub(crate) const KEPT_HEADERS_MAX_BYTES: usize = 8 << 10;
/// The largest body of one PUT.
pub(crate) const OBJECT_MAX_BYTES: u64 = 5 << 30;
/// Keys in one page of a listing.
pub(crate) const PAGE_MAX: usize = 1000;
/// Keys in one bulk DELETE.
pub(crate) const BULK_DELETE_MAX: usize = 1000;
/// Parts of one multipart upload.
pub(crate) const PARTS_MAX: u16 = 10_000;
/// The smallest part but the last.
pub(crate) const PART_MIN_BYTES: u64 = 5 << 20;

// Bounds on memory

/// Unfinished multipart uploads.
pub(crate) const UPLOADS_MAX: usize = 10_000;
/// The largest XML or JSON body.
pub(crate) const DOCUMENT_MAX_BYTES: u64 = 4 << 20;
/// How much of an object that is being put is in memory at once.
pub(crate) const WRITE_BATCH_BYTES: u64 = 1 << 20;
/// How much of an object is read at once.
pub(crate) const READ_PIECE_BYTES: u64 = 512 << 10;
/// The longest chunk header or trailer of `aws-chunked`.
pub(crate) const LINE_MAX_BYTES: usize = 1024;
/// The most trailers.
pub(crate) const TRAILERS_MAX: usize = 8;
/// A connection keeps its buffer for life, and there are thousands.
pub(crate) const BUFFER_BYTES: usize = 128 << 10;

// Other choices

/// The listen backlog. A cold cluster opens thousands of connections at once.
pub(crate) const BACKLOG: u32 = 4096;
/// MD5 is slow. A larger body that comes with no checksum gets a faster hash for its ETag.
pub(crate) const MD5_MAX_BYTES: u64 = 64 << 10;
/// The longest delay that a fault may ask for.
pub(crate) const DELAY_MAX: Duration = Duration::from_secs(24 * 60 * 60);
/// For a call to `/_control`. A stopped server accepts connections, and never answers.
pub(crate) const CONTROL_TIMEOUT: Duration = Duration::from_secs(10);

/// What a request sends in one turn at a link of limited bandwidth.
pub const LINK_PIECE_BYTES: u64 = 16 << 10;
/// A link makes up for a timer that fired up to this late.
pub const LINK_BURST: Duration = Duration::from_millis(20);
/// A relay copies this much at once. Only a connection that has bytes to pass has such a buffer.
pub(crate) const RELAY_PIECE_BYTES: usize = 256 << 10;
/// How often a relay asks its first server for the limit.
pub(crate) const RELAY_LIMIT_POLL: Duration = Duration::from_secs(1);
