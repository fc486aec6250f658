//! One known key, with its row or without.

use std::sync::Arc;

use tidemark_env::prefetch;
use tidemark_protocol::{Record, Timestamp};

use super::Expiry;
use super::budget::Credit;
use crate::constants::WARMED_ROW_BYTES;
use crate::rows::{Place, RowSink};

/// What it takes beside its bytes: its share of the table, and its allocation's header.
const OVERHEAD_BYTES: usize = 2 * size_of::<SingleRow>() + 16;
/// The time of writing, the key's length, and whether there is a value.
const HEADER_BYTES: usize = 11;

pub(super) struct SingleRow {
    /// The header, the key and the value. Answers may share it.
    bytes: Arc<[u8]>,
    /// Spares the table a visit to each row when it grows.
    pub(super) hash: u32,
    pub(super) credit: Credit,
}

impl SingleRow {
    pub(super) fn new(hash: u32, row: &Record<'_>) -> Self {
        let mut single = Self { bytes: pack(row), hash, credit: Credit::default() };
        single.credit = Credit::new(single.size_bytes());
        single
    }

    pub(super) fn size_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.bytes.len()
    }

    #[inline]
    pub(super) fn row(&self) -> Record<'_> {
        let (header, rest) = self.bytes.split_first_chunk::<HEADER_BYTES>().expect("it has one");
        let [written @ .., k0, k1, has_value] = *header;
        let (key, value) = rest.split_at(u16::from_le_bytes([k0, k1]).into());
        let timestamp = Timestamp(u64::from_le_bytes(written));
        Record { key, value: (has_value != 0).then_some(value), timestamp }
    }

    pub(super) fn is_of(&self, hash: u32, key: &[u8]) -> bool {
        self.hash == hash && self.row().key == key
    }

    /// A read needs only its key.
    pub(super) fn prefetch(&self, is_written: bool) {
        let size_bytes = if is_written { WARMED_ROW_BYTES } else { HEADER_BYTES + 16 };
        prefetch(&self.bytes[..self.bytes.len().min(size_bytes)]);
    }

    /// Adds its value to `rows`, if it is live.
    pub(super) fn read(&mut self, expiry: Expiry<'_>, rows: &mut impl RowSink) {
        self.credit.earn(self.bytes.len(), self.size_bytes());
        let row = self.row();
        if let Some(value) = row.value.filter(|_| expiry.is_live(&row)) {
            let at = self.bytes.len() - value.len();
            let value = Place { at, key_bytes: 0, value_bytes: value.len() };
            rows.extend(&self.bytes, true, std::iter::once(value));
        }
    }

    /// Replaces its row: in place, if the size is the same and no answer shares it.
    pub(super) fn write(&mut self, row: &Record<'_>) {
        match Arc::get_mut(&mut self.bytes).filter(|bytes| bytes.len() == packed_bytes(row)) {
            Some(bytes) => fill(bytes, row),
            None => self.bytes = pack(row),
        }
    }
}

fn packed_bytes(row: &Record<'_>) -> usize {
    HEADER_BYTES + row.key.len() + row.value.map_or(0, <[u8]>::len)
}

fn pack(row: &Record<'_>) -> Arc<[u8]> {
    let mut bytes = std::iter::repeat_n(0, packed_bytes(row)).collect();
    fill(Arc::<[u8]>::make_mut(&mut bytes), row);
    bytes
}

fn fill(bytes: &mut [u8], row: &Record<'_>) {
    let (header, rest) = bytes.split_at_mut(HEADER_BYTES);
    header[..8].copy_from_slice(&row.timestamp.0.to_le_bytes());
    header[8..10].copy_from_slice(&(row.key.len() as u16).to_le_bytes());
    header[10] = row.value.is_some().into();
    let (key, value) = rest.split_at_mut(row.key.len());
    key.copy_from_slice(row.key);
    value.copy_from_slice(row.value.unwrap_or_default());
}
