//! The keys of [`Workload::Large`](crate::Workload): the usual ones, and many cold ones above them.
//!
//! A task comes to hold about 250 MB, nearly all of it in its first store.

use fastrand::Rng;
use tidemark_checker::{Key, Query};

use crate::row_encoding::{self, GROUP_SPAN, HUGE_KEYS, RETENTIONS_MS};

/// The first of the keys whose large values are overwritten all the time.
const BLOB_KEYS: Key = HUGE_KEYS + GROUP_SPAN;
const COLD_KEYS: Key = BLOB_KEYS + GROUP_SPAN;
const COLD_COUNT: u32 = 1 << 18;

pub(crate) fn blob_key(rng: &mut Rng) -> Key {
    BLOB_KEYS + rng.u32(..8)
}

/// A store whose rows expire has no cold ones, since the checker never forgets a key.
pub(crate) fn key_to_write(rng: &mut Rng, store: usize) -> Key {
    match RETENTIONS_MS[store] != 0 || rng.u8(..16) == 0 {
        true => row_encoding::random_key(rng),
        false => COLD_KEYS + rng.u32(..COLD_COUNT),
    }
}

pub(crate) fn key_to_read(rng: &mut Rng) -> Key {
    match rng.u8(..128) {
        0 => blob_key(rng),
        1..16 => COLD_KEYS + rng.u32(..COLD_COUNT),
        _ => row_encoding::random_key(rng),
    }
}

pub(crate) fn random_range(rng: &mut Rng) -> Query {
    let start = match rng.u8(..32) {
        0 => blob_key(rng),
        1..8 => COLD_KEYS + rng.u32(..COLD_COUNT),
        _ => return row_encoding::random_range(rng),
    };
    let limit = [1, 10, usize::MAX][rng.usize(..3)];
    Query::Range { start, end: Some(start + rng.u32(..GROUP_SPAN)), reverse: rng.bool(), limit }
}
