//! How rows lie in an engine.

use std::ops::Deref;

use tidemark_payments::{CARD_KEY_BYTES, Table};

use crate::Update;

/// A key as an engine sorts it. Events have the bits after the card inverted, so the newest come
/// first: both engines scan forwards faster than backwards.
pub(crate) struct StoredKey {
    bytes: [u8; 16],
    len: usize,
}

impl StoredKey {
    /// From the job's key. Given a stored key, it gives the job's again.
    pub fn new(table: Table, key: &[u8]) -> Self {
        let mut bytes = [0; 16];
        bytes[..key.len()].copy_from_slice(key);
        if table == Table::History {
            bytes[CARD_KEY_BYTES..].iter_mut().for_each(|byte| *byte = !*byte);
        }
        Self { bytes, len: key.len() }
    }
}

impl Deref for StoredKey {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// Neither engine expires rows by stream time, so ids and events end in their timestamp.
pub(crate) fn pack_value(update: &Update<'_>, stored: &mut Vec<u8>) {
    stored.clear();
    stored.extend_from_slice(update.value);
    if update.table != Table::Profile {
        stored.extend_from_slice(&update.time_ms.to_be_bytes());
    }
}

/// The job's value, unless the row is from before `oldest_ms`.
pub(crate) fn live_value(table: Table, stored: &[u8], oldest_ms: u64) -> Option<&[u8]> {
    if table == Table::Profile {
        return Some(stored);
    }
    live_row(stored, oldest_ms).map(|(value, _)| value)
}

/// An id's or an event's value and timestamp, unless it is from before `oldest_ms`.
pub(crate) fn live_row(stored: &[u8], oldest_ms: u64) -> Option<(&[u8], u64)> {
    let (value, time_ms) = stored.split_last_chunk()?;
    Some((value, u64::from_be_bytes(*time_ms))).filter(|&(_, time_ms)| time_ms >= oldest_ms)
}
