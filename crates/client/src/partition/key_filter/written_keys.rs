//! A Bloom filter of the keys that the owner has put. All bits of a key lie in one word, so it costs one cache miss.

use tidemark_env::prefetch;

use crate::constants::{WRITTEN_KEY_BITS, WRITTEN_KEY_PROBES};

pub(super) struct WrittenKeys {
    words: Box<[u64]>,
    /// How many more keys it is sized for. Beyond that it only lets more absent keys pass.
    room: usize,
}

impl WrittenKeys {
    pub(super) fn size_bytes(keys: usize) -> usize {
        (keys * WRITTEN_KEY_BITS).div_ceil(8)
    }

    pub(super) fn new(size_bytes: usize) -> Self {
        Self {
            words: vec![0; (size_bytes / 8).max(1)].into(),
            room: 8 * size_bytes / WRITTEN_KEY_BITS,
        }
    }

    /// The word comes from the hash's high bits, and the bits from its low ones.
    #[inline]
    fn place(&self, hash: u64) -> (usize, u64) {
        let word = (u128::from(hash) * self.words.len() as u128) >> 64;
        let bit = |probe: u32| 1u64 << (hash >> (6 * probe) & 63);
        (word as usize, (0..WRITTEN_KEY_PROBES).fold(0, |bits, probe| bits | bit(probe)))
    }

    pub(super) fn prefetch(&self, hash: u64) {
        prefetch(&self.words[self.place(hash).0]);
    }

    pub(super) fn add(&mut self, hash: u64) {
        let (word, bits) = self.place(hash);
        self.room = self.room.saturating_sub((self.words[word] & bits != bits).into());
        self.words[word] |= bits;
    }

    #[inline]
    pub(super) fn may_hold(&self, hash: u64) -> bool {
        let (word, bits) = self.place(hash);
        self.words[word] & bits == bits
    }

    pub(super) fn is_full(&self) -> bool {
        self.room == 0
    }
}
