//! The ranges of keys that a replica knows. They are packed into an `image`, whose pages are the same bytes
//! in memory and in object storage.
//!
//! Hot rows are scattered, so a row cache fits many times more of them than a block cache, and
//! compactions do not invalidate it. A `span` is two bounds and all the live rows between them, and
//! answers any read inside. Each publish has a *flush id*. A `span_table` is valid for one flush id,
//! and each flush updates it to the next. Its protected spans are the *hot set*, which a `saved_image` has.
//! If that is behind when it is loaded, `catch_up` applies the runs of later flushes. A tree that has none,
//! and that reads keep missing, gets a `prefill`.
//!
//! Reads reach a table through `version_with_cache`, and `eviction` keeps all tables within their
//! memory. Where they do not all fit, their images take `turns`. See journal/node-ranges.md and journal/images.md.

mod cache;
mod catch_up;
mod eviction;
mod flush_base;
mod image;
mod prefill;
mod saved_image;
mod span;
mod span_table;
mod turns;
mod usage;
mod version_with_cache;
mod whole_files;
mod written_rows;

pub(crate) use self::cache::RowCache;
pub(crate) use self::catch_up::{apply_flush, catch_up_loop};
pub(crate) use self::eviction::{RowCaches, Share, row_eviction_loop};
pub(crate) use self::flush_base::FlushBase;
pub(crate) use self::prefill::Prefill;
pub(crate) use self::saved_image::{has_image_grown, save_image, save_image_with_flush};
pub(crate) use self::span::KnownRange;
pub(crate) use self::turns::MIN_TURN;
pub(crate) use self::version_with_cache::SuperVersion;
