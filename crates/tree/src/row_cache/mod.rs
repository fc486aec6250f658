//! The ranges of keys that a replica knows, and the hot set, which is a copy of them in object storage.
//!
//! Hot rows are scattered, so a row cache fits many times more of them than a block cache, and
//! compactions do not invalidate it. A `span` is two bounds and all the live rows between them, and
//! answers any read inside. Each publish has a *flush id*. A `span_table` is valid for one flush id,
//! and each flush updates it to the next. If it is behind, as a loaded `hot_set` is, `catch_up`
//! applies the runs of later flushes. One that reads keep missing gets a `prefill`.
//!
//! Reads reach a table through `version_with_cache`, and `eviction` keeps all tables within their
//! memory. See journal/node-ranges.md.

mod cache;
mod catch_up;
mod eviction;
mod hot_set;
mod prefill;
mod reload;
mod span;
mod span_table;
mod version_with_cache;

pub(crate) use self::cache::RowCache;
pub(crate) use self::catch_up::{FlushBase, apply_flush, catch_up_loop};
pub(crate) use self::eviction::{RowCaches, Share, row_eviction_loop};
pub(crate) use self::hot_set::{HotSetDraft, note_hot_set_saved};
pub(crate) use self::prefill::Prefill;
pub(crate) use self::reload::Reload;
pub(crate) use self::span::KnownRange;
pub(crate) use self::version_with_cache::SuperVersion;
