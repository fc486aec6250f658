//! Rows and pages in memory, and the hot set that a copy of them makes in storage.
//!
//! Hot rows are scattered, so a cache of rows holds many times more of them than one of blocks, and
//! no compaction disturbs it. Each publish starts an *edition* of the tree. A `table` of `answer`s is
//! right for one edition, and each flush takes it to the next. A table that is behind, as a
//! `hot_set` is, is brought up to date by the `keeper` from the runs of later editions.
//!
//! Reads reach a table through its `cache`, and `eviction` keeps all tables within their memory.

mod answer;
mod cache;
mod eviction;
mod hot_set;
mod keeper;
mod table;

pub(crate) use self::answer::{Answer, Question};
pub(crate) use self::cache::RowCache;
pub(crate) use self::eviction::{RowCaches, keep_room};
pub(crate) use self::hot_set::{Draft, HotSet};
pub(crate) use self::keeper::{absorb, keep_rows};
