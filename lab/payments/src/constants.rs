//! The policy constants of this crate: tunable choices, with their units and reasons.

// The workload

/// A payment reads this many of its card's newest events.
pub const HISTORY_ROWS: usize = 10;
/// Cards' popularity ranks are dealt into this many classes. One class moves to other cards in each
/// era, so the working set drifts by 1% at a time.
pub(crate) const CLASSES: u64 = 100;
/// Ranks that differ by less than one part in this many are equally likely, which keeps the table of
/// probabilities small.
pub(crate) const BAND_PARTS: u64 = 64;

// Preloading

/// The most payments, or new cards, in one transaction: enough to amortize its commit.
pub(crate) const TRANSACTION_ROWS: usize = 2048;

// Checking

/// A read digest can be checked until others are this many seconds of stream time ahead of it. A
/// paused owner's digests come late.
pub(crate) const MAX_DIGEST_LAG_S: u64 = 90;
