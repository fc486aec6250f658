//! A row in the cache: its time of writing, its two lengths, its key and its value. The header has
//! a fixed size, so that a new value of the same length can be written in place.

use tidemark_protocol::{Record, Timestamp};

pub(super) const HEADER_BYTES: usize = 14;
/// In place of the value's length.
const ABSENT: u32 = u32::MAX;

pub(super) fn size_bytes(row: &Record<'_>) -> usize {
    HEADER_BYTES + row.key.len() + row.value.map_or(0, <[u8]>::len)
}

fn header(row: &Record<'_>) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..8].copy_from_slice(&row.timestamp.0.to_le_bytes());
    header[8..10].copy_from_slice(&(row.key.len() as u16).to_le_bytes());
    header[10..].copy_from_slice(&row.value.map_or(ABSENT, |it| it.len() as u32).to_le_bytes());
    header
}

pub(super) fn append(bytes: &mut Vec<u8>, row: &Record<'_>) {
    bytes.extend_from_slice(&header(row));
    bytes.extend_from_slice(row.key);
    bytes.extend_from_slice(row.value.unwrap_or_default());
}

/// The row at the start of `bytes`.
#[inline]
pub(super) fn first(bytes: &[u8]) -> Record<'_> {
    let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>().expect("a row starts here");
    let [written @ .., k0, k1, v0, v1, v2, v3] = *header;
    let (key, rest) = rest.split_at(u16::from_le_bytes([k0, k1]).into());
    let value_bytes = u32::from_le_bytes([v0, v1, v2, v3]);
    let value = (value_bytes != ABSENT).then(|| &rest[..value_bytes as usize]);
    Record { key, value, timestamp: Timestamp(u64::from_le_bytes(written)) }
}

/// Replaces the row at the start of `bytes`, which has the same key, if `row` has the same size.
pub(super) fn overwrite(bytes: &mut [u8], row: &Record<'_>) -> bool {
    let fits = size_bytes(&first(bytes)) == size_bytes(row);
    if fits {
        replace(bytes, row);
    }
    fits
}

/// Writes `row` over the one at the start of `bytes`, which has the same size.
pub(super) fn replace(bytes: &mut [u8], row: &Record<'_>) {
    let (header_bytes, rest) = bytes[..size_bytes(row)].split_at_mut(HEADER_BYTES);
    let (key, value) = rest.split_at_mut(row.key.len());
    header_bytes.copy_from_slice(&header(row));
    key.copy_from_slice(row.key);
    value.copy_from_slice(row.value.unwrap_or_default());
}
