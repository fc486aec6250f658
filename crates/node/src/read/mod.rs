//! A read's way through a node: the `reader` finds each store's `source`, and gives the
//! lookups to the tree's read engine, one wave after another, until the reply is full. Both forms on
//! the wire become one `request`, and are answered from what it has `found`.
//!
//! `miss_limiter` bounds the lookups that wait for object storage, `pinned_views` keeps the source of
//! a long scan, and `standby_gate` decides when a standby answers for its primary. `dead_row_progress`
//! serves callers that cannot take a page without rows. `filter_reader` gives owners the files' filters.
//! The `scheduler` gives reads their memory. Light ones run at once, and the `backlog` queues by task.
//! The streams of `floods` are stopped.

mod backlog;
mod dead_row_progress;
mod filter_reader;
mod floods;
mod found;
mod miss_limiter;
mod pinned_views;
mod reader;
mod request;
mod scheduler;
mod source;
mod standby_gate;

pub(crate) use self::backlog::in_backlog;
pub(crate) use self::dead_row_progress::DeadRowProgress;
pub(crate) use self::filter_reader::FilterReader;
pub(crate) use self::floods::StreamGate;
pub(crate) use self::found::{Found, Read};
pub(crate) use self::miss_limiter::MissLimiter;
pub(crate) use self::pinned_views::{StreamViews, ViewQuota};
pub(crate) use self::reader::Reader;
pub(crate) use self::request::ReadRequest;
pub(crate) use self::scheduler::{Scheduler, Slot};
pub(crate) use self::source::{Sources, prefetch_replicas};
pub(crate) use self::standby_gate::StandbyGate;
