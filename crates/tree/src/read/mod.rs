//! Gets and ranges, each of one `view`.
//!
//! The `sieve` first asks the filters which runs are worth a look. A `get` then goes through those
//! `layers` until it finds its key. A `walk` has a `cursor` in each, which a `scan` compactions.

mod check_cache;
mod cursor;
mod get;
mod layers;
mod scan;
mod sieve;
mod view;
mod walk;
mod waste;

use bytes::Bytes;
use tidemark_protocol::{Page, Record, RecordsBuilder, Timestamp};

pub use self::get::Get;
pub use self::view::{SoundFiles, View};
pub use self::walk::RangeRead;
pub(crate) use self::waste::Waste;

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

impl Row {
    /// Each row of `page` apart.
    pub fn all_of(page: &Page) -> Vec<Self> {
        let rows = page.unpacked();
        rows.map(|row| Self { key: row.key, value: row.value, written: Timestamp(row.written_ms) })
            .collect()
    }
}

/// Gathers a page, up to its limits.
pub(crate) struct PageBuilder {
    rows: RecordsBuilder,
    rows_left: usize,
    bytes_left: usize,
}

impl PageBuilder {
    /// Room for this many rows like the first is made at once.
    const USUAL_ROWS: usize = 16;

    pub fn new(max_rows: usize, max_bytes: usize) -> Self {
        Self { rows: RecordsBuilder::default(), rows_left: max_rows, bytes_left: max_bytes }
    }

    pub fn len_bytes(&self) -> usize {
        self.rows.len_bytes()
    }

    /// Says whether the page is full.
    pub fn push(&mut self, key: &[u8], value: &[u8], written: Timestamp) -> bool {
        let size_bytes = key.len() + value.len();
        if self.rows.len_bytes() == 0 {
            let rows = self.rows_left.min(Self::USUAL_ROWS).min(self.bytes_left / (size_bytes + 1));
            self.rows =
                RecordsBuilder::with_capacity((Record::HEADER_BYTES + size_bytes) * rows.max(1));
        }
        let row = Record { key, value: Some(value), timestamp: written };
        self.rows.push(row).expect("a row's lengths were checked");
        self.rows_left = self.rows_left.saturating_sub(1);
        self.bytes_left = self.bytes_left.saturating_sub(size_bytes);
        self.rows_left == 0 || self.bytes_left == 0
    }

    pub fn finish(self, more: bool) -> Page {
        Page { rows: self.rows.finish_loosely(), more }
    }
}
