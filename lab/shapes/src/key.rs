//! A key: up to four big-endian numbers.

/// The most numbers in a key.
pub(crate) const MAX_WORDS: usize = 4;

/// A key, or a prefix of one. Keys compare as their bytes do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    /// Zero from `len` on.
    words: [[u8; 8]; MAX_WORDS],
    len: u8,
}

impl Key {
    /// Drops whatever no key could hold.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let words = bytes.as_chunks().0.iter().take(MAX_WORDS);
        words.fold(Self::default(), |key, word| key.with(u64::from_be_bytes(*word)))
    }

    /// As it is stored.
    pub fn bytes(&self) -> &[u8] {
        self.words[..self.len.into()].as_flattened()
    }

    pub(crate) fn with(mut self, word: u64) -> Self {
        self.words[usize::from(self.len)] = word.to_be_bytes();
        self.len += 1;
        self
    }

    pub(crate) fn first_word(&self) -> u64 {
        u64::from_be_bytes(self.words[0])
    }
}
