//! Ranges of keys, and the direction in which they are read.

use std::cmp::Ordering;

use bytes::Bytes;

/// Byte order. Keys of 8 to 32 bytes take no call to `memcmp`, nor do longer ones that differ by then.
#[inline]
pub fn compare_keys(left: &[u8], right: &[u8]) -> Ordering {
    const WORD_BYTES: usize = size_of::<u64>();
    let common_bytes = left.len().min(right.len());
    let Some(last_word) = common_bytes.checked_sub(WORD_BYTES) else {
        return if common_bytes == 0 { left.len().cmp(&right.len()) } else { left.cmp(right) };
    };
    for word in 0..4 {
        // The last word overlaps the one before.
        let at = last_word.min(word * WORD_BYTES);
        let read = |key: &[u8]| key[at..].first_chunk().copied().map(u64::from_be_bytes);
        match read(left).cmp(&read(right)) {
            Ordering::Equal if at == last_word => return left.len().cmp(&right.len()),
            Ordering::Equal => {}
            order => return order,
        }
    }
    left.cmp(right)
}

/// The order in which a range is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Direction {
    /// Lowest key first.
    #[default]
    Forward,
    /// Highest key first.
    Reverse,
}

impl Direction {
    /// Compares two keys by which is read first.
    #[inline]
    pub fn order(self, left: &[u8], right: &[u8]) -> Ordering {
        match self {
            Self::Forward => compare_keys(left, right),
            Self::Reverse => compare_keys(right, left),
        }
    }

    /// The items of an ascending sequence, as they are read.
    #[inline]
    pub fn arrange<T>(
        self,
        mut ascending: impl DoubleEndedIterator<Item = T> + Clone,
    ) -> impl Iterator<Item = T> + Clone {
        std::iter::from_fn(move || match self {
            Self::Forward => ascending.next(),
            Self::Reverse => ascending.next_back(),
        })
    }
}

/// The keys from `start` up to but not including `end`, in byte order. Empty if `end <= start`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyRange {
    /// The lowest key.
    pub start: Bytes,
    /// The first key beyond the range, if it has an end.
    pub end: Option<Bytes>,
}

impl KeyRange {
    /// Every key.
    pub fn all() -> Self {
        Self::default()
    }

    /// From `start` up to but not including `end`.
    pub fn between(start: &[u8], end: &[u8]) -> Self {
        Self { start: Bytes::copy_from_slice(start), end: Some(Bytes::copy_from_slice(end)) }
    }

    /// Every key that starts with `prefix`.
    pub fn prefix(prefix: &[u8]) -> Self {
        let end = prefix.iter().rposition(|&byte| byte != u8::MAX).map(|last| {
            let mut end = prefix[..=last].to_vec();
            end[last] += 1;
            end.into()
        });
        Self { start: Bytes::copy_from_slice(prefix), end }
    }

    /// Whether no key is in the range.
    pub fn is_empty(&self) -> bool {
        KeyRangeRef::from(self).is_empty()
    }

    /// Whether `key` is in the range.
    pub fn contains(&self, key: &[u8]) -> bool {
        KeyRangeRef::from(self).contains(key)
    }

    /// What is left of the range once it has been read in `direction` as far as `key`.
    #[must_use]
    pub fn after(&self, key: &[u8], direction: Direction) -> Self {
        match direction {
            Direction::Forward => {
                Self { start: [key, &[0]].concat().into(), end: self.end.clone() }
            }
            Direction::Reverse => {
                Self { start: self.start.clone(), end: Some(Bytes::copy_from_slice(key)) }
            }
        }
    }
}

/// A [`KeyRange`] that borrows its bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyRangeRef<'a> {
    /// The lowest key.
    pub start: &'a [u8],
    /// The first key beyond the range, if it has an end.
    pub end: Option<&'a [u8]>,
}

impl<'a> KeyRangeRef<'a> {
    /// Whether no key is in the range.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.end.is_some_and(|end| compare_keys(end, self.start).is_le())
    }

    /// Whether `key` is in the range.
    #[inline]
    pub fn contains(self, key: &[u8]) -> bool {
        compare_keys(key, self.start).is_ge()
            && self.end.is_none_or(|end| compare_keys(key, end).is_lt())
    }

    /// The first `len` bytes that every key in the range starts with, if there are such.
    #[inline]
    pub(crate) fn shared_prefix(self, len: usize) -> Option<&'a [u8]> {
        let prefix = self.start.get(..len).filter(|prefix| !prefix.is_empty())?;
        let Some(last) = prefix.iter().rposition(|&byte| byte != u8::MAX) else {
            return Some(prefix);
        };
        // The end may be the prefix with that byte raised, or anything lower.
        let (end, stem) = (self.end?, &prefix[..last]);
        let is_within = match end.strip_prefix(stem) {
            Some(rest) => {
                rest.first().is_none_or(|&byte| byte <= prefix[last]) || rest == [prefix[last] + 1]
            }
            None => end < stem,
        };
        is_within.then_some(prefix)
    }
}

impl<'a> From<&'a KeyRange> for KeyRangeRef<'a> {
    #[inline]
    fn from(keys: &'a KeyRange) -> Self {
        Self { start: &keys.start, end: keys.end.as_deref() }
    }
}

impl From<KeyRangeRef<'_>> for KeyRange {
    fn from(KeyRangeRef { start, end }: KeyRangeRef<'_>) -> Self {
        Self { start: Bytes::copy_from_slice(start), end: end.map(Bytes::copy_from_slice) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn key() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop::sample::select(vec![0, 1, 254, 255]), 0..4)
    }

    proptest! {
        #[test]
        fn keys_compare_as_their_bytes_do(shared in 0..40usize, left in key(), right in key()) {
            let [left, right] = [left, right].map(|key| [vec![9; shared], key].concat());
            prop_assert_eq!(compare_keys(&left, &right), left.cmp(&right));
        }

        #[test]
        fn a_prefix_range_holds_exactly_the_keys_with_that_prefix(prefix in key(), key in key()) {
            let range = KeyRange::prefix(&prefix);
            prop_assert_eq!(range.contains(&key), key.starts_with(&prefix));
            prop_assert_eq!(KeyRangeRef::from(&range).shared_prefix(prefix.len()).is_some(), !prefix.is_empty());
        }

        #[test]
        fn every_key_in_a_range_has_its_shared_prefix(start in key(), end in key(), key in key(), len in 0..3usize) {
            let range = KeyRange::between(&start, &end);
            if let Some(prefix) = KeyRangeRef::from(&range).shared_prefix(len) {
                prop_assert!(!range.contains(&key) || key.starts_with(prefix));
            }
        }
    }
}
