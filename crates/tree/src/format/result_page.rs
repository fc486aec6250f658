//! Rows and pages as reads return them.

use bytes::Bytes;
use tidemark_protocol::{Page, Record, RecordsBuilder, Timestamp};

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
    /// The rows of `page`.
    pub fn all_of(page: &Page) -> Vec<Self> {
        let rows = page.unpacked();
        rows.map(|row| Self { key: row.key, value: row.value, written: Timestamp(row.written_ms) })
            .collect()
    }
}

/// Gathers a page, up to its limits.
pub struct PageBuilder {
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

    /// Returns whether the page is full.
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
