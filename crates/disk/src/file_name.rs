//! What the cache's files are called.
//!
//! Release 0.1 had a file for each SST, with its key and size in the name. The slabs and the catalog have
//! such names with a size of 0. So after a rollback, that release deletes them as unfinished.

use std::fmt;

use tidemark_tree::FileKey;

const SUFFIX: &str = ".tidemark";

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Name {
    pub key: FileKey,
    pub size_bytes: u64,
    nonce: u32,
}

impl Name {
    pub const CATALOG: Self = Self { nonce: u32::MAX, ..Self::slab(0) };

    pub const fn slab(number: usize) -> Self {
        Self { key: FileKey(0), size_bytes: 0, nonce: number as u32 }
    }

    /// `None` for any file that the cache did not make.
    pub fn parse(text: &str) -> Option<Self> {
        let (key, rest) = text.strip_suffix(SUFFIX)?.split_once('-')?;
        let (nonce, size_bytes) = rest.split_once('-')?;
        let name = Self {
            key: FileKey(u128::from_str_radix(key, 16).ok()?),
            size_bytes: size_bytes.parse::<u32>().ok()?.into(),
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
