//! What a cached file is called. Its name and its holes are all that a restart needs to know of it.

use std::fmt;

use tidemark_tree::FileKey;

const SUFFIX: &str = ".tidemark";

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Name {
    pub key: FileKey,
    pub size_bytes: u64,
    /// Random, so that deleting an old copy of a file never hits a new one.
    pub nonce: u32,
}

impl Name {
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
