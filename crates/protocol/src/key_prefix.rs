//! A store's prefix extractor, as RocksDB calls it.

use crate::KeyRangeRef;

/// Ends an escaped prefix.
const TERMINATOR: [u8; 2] = [0x00, 0x01];

/// The leading part of a key within which ranges mostly stay. Filters and caches go by it, so it
/// changes how fast an answer comes, never the answer.
///
/// Every key that starts with the prefix of some key has that same prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prefix {
    /// This many bytes. A shorter key has no prefix.
    Bytes(u32),
    /// Up to and including the first bytes `00 01`, for a leading part of varying length in which
    /// `00` is written as `00 ff`. A key without those bytes has no prefix.
    Escaped,
}

impl Prefix {
    /// No key has a prefix.
    pub const NONE: Self = Self::Bytes(0);

    /// From the two fields that messages and manifests have for it.
    pub fn from_fields(prefix_bytes: u32, escaped_prefix: bool) -> Self {
        if escaped_prefix { Self::Escaped } else { Self::Bytes(prefix_bytes) }
    }

    /// The inverse of [`Prefix::from_fields`].
    pub fn to_fields(self) -> (u32, bool) {
        match self {
            Self::Bytes(len) => (len, false),
            Self::Escaped => (0, true),
        }
    }

    /// The prefix of `key`, if it has one. It is never empty.
    #[inline]
    pub fn of(self, key: &[u8]) -> Option<&[u8]> {
        match self {
            Self::Bytes(0) => None,
            Self::Bytes(len) => key.get(..len as usize),
            Self::Escaped => {
                let at = key.windows(TERMINATOR.len()).position(|pair| pair == TERMINATOR)?;
                Some(&key[..at + TERMINATOR.len()])
            }
        }
    }

    /// The prefix that every key in `range` has, if there is one.
    #[inline]
    pub fn of_range<'a>(self, range: impl Into<KeyRangeRef<'a>>) -> Option<&'a [u8]> {
        let range = range.into();
        range.shared_prefix(self.of(range.start)?.len())
    }
}

impl Default for Prefix {
    fn default() -> Self {
        Self::NONE
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::KeyRange;

    fn key() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop::sample::select(vec![0, 0, 1, 1, 2, 255]), 0..5)
    }

    fn prefix() -> impl Strategy<Value = Prefix> {
        prop_oneof![(0..3u32).prop_map(Prefix::Bytes), Just(Prefix::Escaped)]
    }

    #[test]
    fn an_escaped_prefix_ends_with_its_first_terminator() {
        let of = |key| Prefix::Escaped.of(key);
        assert_eq!(of(b"a\0\xff\x01\0\x01time\0\x01"), Some(&b"a\0\xff\x01\0\x01"[..]));
        assert_eq!(of(b"\0\x01"), Some(&b"\0\x01"[..]));
        assert_eq!(of(b"a\x01\0"), None);
    }

    proptest! {
        #[test]
        fn a_range_within_one_prefix_is_known_to_be(prefix in prefix(), key in key()) {
            if let Some(own) = prefix.of(&key) {
                let range = KeyRange::prefix(own);
                prop_assert_eq!(prefix.of_range(&range), Some(own));
            }
        }

        #[test]
        fn every_key_in_a_range_has_its_prefix(prefix in prefix(), start in key(), end in key(), key in key()) {
            let range = KeyRange::between(&start, &end);
            if let Some(shared) = prefix.of_range(&range) {
                prop_assert!(!range.contains(&key) || prefix.of(&key) == Some(shared));
            }
        }
    }
}
