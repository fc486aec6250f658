//! The client's policy constants. What users may set is in [`Config`](crate::Config).

// ---- Known ranges ----

/// A span is split above this size. A write may copy all of it, and an eviction forgets all of it.
pub(crate) const MAX_SPAN_BYTES: usize = 16 << 10;
/// A read brings a span up to this size into the processor's cache at once.
pub(crate) const WARMED_SPAN_BYTES: usize = 4 << 10;
/// No row or page may take more than this part of the cache.
pub(crate) const LARGEST_ENTRY_PART: usize = 8;
/// The cache is full once less than this part of it is free.
pub(crate) const FULL_CACHE_PART: usize = 20;
/// With less than this part free, a span that is appended to drops the rows that no read reaches.
pub(crate) const SCARCE_CACHE_PART: usize = 4;
/// An eviction frees this part of the cache, so that not every insert needs one.
pub(crate) const EVICTION_STEP_PART: usize = 512;
/// What a round trip saved is worth, in bytes kept for one pass of the CLOCK's hand.
pub(crate) const HIT_CREDIT_BYTES: usize = 1 << 10;
/// An entry that is no longer read stays for at most about this many passes.
pub(crate) const MAX_CREDIT_PASSES: usize = 8;
/// The doorkeeper remembers as many keys as the cache has room for entries of this size.
pub(crate) const USUAL_ENTRY_BYTES: usize = 1 << 10;
pub(crate) const MAX_DOORKEEPER_MARKS: usize = 1 << 22;
/// A range that had to step over this many deletes passes the doorkeeper at once.
pub(crate) const COSTLY_DEAD_ROWS: usize = 64;
/// A full cache takes no more than this of one page, so that a long scan does not empty it.
pub(crate) const MAX_ADMITTED_PAGE_BYTES: usize = 2 * MAX_READ_AHEAD_BYTES;
/// A store may cache this many absent keys before any has been read again,
pub(crate) const MAX_ABSENT_KEY_CREDIT: u32 = 1024;
/// and this many more for each hit on one,
pub(crate) const ABSENT_KEYS_PER_HIT: u32 = 8;
/// and otherwise one in this many, to notice when they do come back.
pub(crate) const ABSENT_KEY_SAMPLE: u32 = 32;

// ---- Read-ahead ----

/// Misses are sequential after this many ascending round trips. Random keys do that once in 13!.
pub(crate) const SEQUENTIAL_MISSES: u32 = 12;
/// Read-ahead doubles from the first of these to the others.
pub(crate) const FIRST_READ_AHEAD_ROWS: usize = 16;
pub(crate) const MAX_READ_AHEAD_ROWS: usize = 2048;
pub(crate) const MAX_READ_AHEAD_BYTES: usize = 128 << 10;
/// Each further page of one read is this many times as long, so that a long stretch of deleted or
/// expired rows takes few round trips.
pub(crate) const PAGE_GROWTH: usize = 4;
/// A scan's first page has this many rows, in case the caller soon has enough. Then they double,
pub(crate) const FIRST_SCAN_ROWS: usize = 128;
/// up to the most that a node sends.
pub(crate) const MAX_SCAN_ROWS: usize = 16_384;
