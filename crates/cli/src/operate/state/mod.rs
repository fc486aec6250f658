//! `get` and `scan`.
//!
//! Both find their `store`, with its partitions and its `layout`, and print rows in a `row_format`. One
//! partition that is named by its number is shown as it is stored. A whole store is shown as its job sees it.

pub mod get;
mod layout;
mod row_format;
pub mod scan;
mod store;
