//! Gets and ranges.

mod cursor;
mod scan;
mod snapshot;

use bytes::Bytes;
use tidemark_protocol::Timestamp;

pub use self::snapshot::Snapshot;

/// A live row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// Its key.
    pub key: Bytes,
    /// Its value.
    pub value: Bytes,
    /// Stream time when it was written.
    pub written: Timestamp,
}

/// The first rows of a range.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// In the order asked for.
    pub rows: Vec<Row>,
    /// A limit ended the page, so the range may have more. Never set on an empty page.
    pub more: bool,
}
