//! A key is hashed once, for the cache's tables, its admission filter and the overlay's index.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::FixedState;
use tidemark_protocol::{KeyRangeRef, RangePrefix};

/// One store's hash function.
#[derive(Clone, Copy)]
pub(crate) struct KeyHasher {
    pub(crate) prefix: RangePrefix,
    seed: u64,
}

/// The hashes of one key.
#[derive(Clone, Copy)]
pub(crate) struct Hashes {
    pub(crate) key: u32,
    /// Of its prefix, if it has one.
    pub(crate) prefix: Option<u32>,
}

impl KeyHasher {
    pub(crate) fn new(prefix: RangePrefix, seed: u64) -> Self {
        Self { prefix, seed }
    }

    #[inline]
    pub(super) fn hash(self, bytes: &[u8]) -> u32 {
        let mut hasher = FixedState::with_seed(self.seed).build_hasher();
        hasher.write(bytes);
        hasher.write_usize(bytes.len());
        hasher.finish() as u32
    }

    pub(crate) fn of_key(self, key: &[u8]) -> Hashes {
        Hashes { key: self.hash(key), prefix: self.prefix.of(key).map(|it| self.hash(it)) }
    }

    /// The hash of the prefix that all of `keys` have, if there is one.
    pub(crate) fn of_range(self, keys: KeyRangeRef<'_>) -> Option<u32> {
        self.prefix.of_range(keys).map(|prefix| self.hash(prefix))
    }
}

impl Hashes {
    /// What the overlay chains the key's records by.
    pub(crate) fn chain(self) -> u32 {
        self.prefix.unwrap_or(self.key)
    }
}
