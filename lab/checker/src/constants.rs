//! How much the checker remembers and shows.

// Memory

/// State is kept for this long after the log has moved on, and for as long as an owner needs it.
pub(crate) const RETENTION_US: crate::Micros = 90_000_000;
/// How often older state is dropped.
pub(crate) const FORGET_EVERY_US: crate::Micros = 1_000_000;
/// The opens of a task whose epochs a new one is compared with.
pub(crate) const REMEMBERED_OPENS: usize = 64;

// Reports

/// One bug tends to show thousands of times. Beyond this many of a promise, they are only counted.
pub(crate) const MAX_SHOWN_PER_PROMISE: usize = 10;
/// The events that are shown with a violation.
pub(crate) const RECENT_EVENTS: usize = 8;
