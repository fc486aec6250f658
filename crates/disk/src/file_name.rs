//! What a cached file is called. The name is all that a restart needs to know of it.

use std::fmt;

use xxhash_rust::xxh3::xxh3_128;

use crate::aligned_buffer::PAGE_BYTES;

const SUFFIX: &str = ".tidemark";

/// The hash of a path in object storage, which may be too long for a file's name.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Key(u128);

impl Key {
    pub fn of(path: &str) -> Self {
        Self(xxh3_128(path.as_bytes()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Name {
    pub key: Key,
    pub size_bytes: u64,
    /// Random, so that deleting an old copy of a file never hits a new one.
    pub nonce: u32,
}

impl Name {
    /// Whether a file of `found_bytes` is all there. On a disk it is padded to a whole page.
    pub fn is_finished_at(self, found_bytes: u64) -> bool {
        let padded_bytes = self.size_bytes.checked_next_multiple_of(PAGE_BYTES as u64);
        found_bytes == self.size_bytes || Some(found_bytes) == padded_bytes
    }

    /// `None` for any file that the cache did not make.
    pub fn parse(text: &str) -> Option<Self> {
        let (key, rest) = text.strip_suffix(SUFFIX)?.split_once('-')?;
        let (nonce, size_bytes) = rest.split_once('-')?;
        let name = Self {
            key: Key(u128::from_str_radix(key, 16).ok()?),
            size_bytes: size_bytes.parse().ok()?,
            nonce: u32::from_str_radix(nonce, 16).ok()?,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}-{:08x}-{}{SUFFIX}", self.key.0, self.nonce, self.size_bytes)
    }
}
