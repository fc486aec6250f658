//! A store's prefix extractor, as RocksDB calls it.

use crate::KeyRangeRef;

/// Ends an escaped prefix.
const TERMINATOR: [u8; 2] = [0x00, 0x01];

/// A guess compares this many keys, evenly spaced, so that events a little out of order do no harm.
const SAMPLED_KEYS: usize = 32;
/// This many of them may be out of order all the same.
const MAX_DESCENTS: usize = 2;
/// A guess gives up at a stretch of this many deletes.
const MAX_DELETES: usize = 128;
/// A longer prefix is not looked for.
const MAX_GUESSED_BYTES: usize = 128;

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

    /// Guesses the prefix of a store that declares none, from `count` records in the order of writing:
    /// the shortest after which keys rise with time. `put` gives the key of a record that is no delete.
    /// `None` if there are too few to tell.
    pub fn guess<'a>(count: usize, put: impl Fn(usize) -> Option<&'a [u8]>) -> Option<Self> {
        let start = |part| count * part / SAMPLED_KEYS;
        let first_put = |part| (start(part)..start(part + 1)).take(MAX_DELETES).find_map(&put);
        let keys: Vec<_> = (0..SAMPLED_KEYS).map(first_put).collect::<Option<_>>()?;
        let rises_after = |&len: &usize| {
            keys.windows(2).filter(|pair| pair[0][len..] > pair[1][len..]).count() <= MAX_DESCENTS
        };
        let shortest = keys.iter().map(|key| key.len()).fold(MAX_GUESSED_BYTES, usize::min);
        Some(Self::Bytes((0..shortest).find(rises_after).unwrap_or(0) as u32))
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

    #[test]
    fn a_guess_is_what_comes_before_the_time() {
        let scattered = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
        let guess = |count: u64, parts: &dyn Fn(u64) -> Vec<u64>| {
            let key = |number| parts(number).into_iter().flat_map(u64::to_be_bytes).collect();
            let keys: Vec<Vec<u8>> = (0..count).map(key).collect();
            Prefix::guess(keys.len(), |index| (index % 3 > 0).then(|| &keys[index][..]))
        };
        let late = |number: u64| number + scattered(number) % 20;
        assert_eq!(guess(1000, &|it| vec![scattered(it), late(it), 7]), Some(Prefix::Bytes(8)));
        assert_eq!(guess(1000, &|it| vec![late(it), scattered(it)]), Some(Prefix::NONE));
        assert_eq!(guess(1000, &|it| vec![scattered(it)]), Some(Prefix::NONE));
        assert_eq!(guess(20, &|it| vec![scattered(it), it]), None);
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
