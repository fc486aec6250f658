//! How a member's keys and ranges become those of its family's partition, and back. No I/O.
//!
//! The member's tag goes after the key's prefix. No prefix begins with another, so that keeps a member's keys
//! in order. Everything below a [`Task`](crate::Task) sees only the partition. See journal/families.md.

use bytes::Bytes;
use futures::future::ready;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tidemark_protocol::{Invalid, KeyRange, KeyRangeRef, Prefix, Tag};

use crate::cache::Key;
use crate::{Error, Range, Row};

/// Where one of a task's stores has its rows.
#[derive(Clone, Copy)]
pub(crate) struct Home {
    /// Its index among the task's partitions.
    pub(crate) partition: usize,
    /// Set if it shares that.
    pub(crate) member: Option<Member>,
}

/// One store of a family.
#[derive(Clone, Copy)]
pub(crate) struct Member {
    pub(crate) prefix: Prefix,
    pub(crate) tag: Tag,
}

impl Member {
    /// The partition's key for one of its own.
    #[inline]
    pub(crate) fn key(self, key: &[u8]) -> Result<Key, Invalid> {
        self.tagged(key).ok_or_else(|| self.lacks_prefix(key))
    }

    #[inline]
    fn tagged(self, key: &[u8]) -> Option<Key> {
        let prefix = self.prefix.of(key)?;
        let mut tagged = Key::from_slice(prefix);
        tagged.extend_from_slice(&self.tag.bytes());
        tagged.extend_from_slice(&key[prefix.len()..]);
        Some(tagged)
    }

    #[cold]
    fn lacks_prefix(self, key: &[u8]) -> Invalid {
        Invalid::new(match self.prefix {
            Prefix::Bytes(len) => {
                format!("a key of {} bytes is shorter than its family's prefix of {len}", key.len())
            }
            Prefix::Escaped => "a key lacks the bytes 00 01 that end its family's prefix".into(),
        })
    }

    /// The partition's bounds for `keys`, if those stay within one prefix. No other member's rows lie between them.
    #[inline]
    pub(crate) fn bounds_in_prefix(self, keys: KeyRangeRef<'_>) -> Option<(Key, Key)> {
        let (prefix, start) = (self.prefix.of_range(keys)?, self.tagged(keys.start)?);
        let end = match keys.end {
            Some(end) if end <= keys.start => start.clone(),
            Some(end) if end.starts_with(prefix) => self.tagged(end)?,
            _ => Self { tag: Tag(self.tag.0 + 1), ..self }.tagged(prefix)?,
        };
        Some((start, end))
    }

    /// The partition's range that has the rows of `range`, for [`Member::rows`].
    pub(crate) fn range(self, range: &Range) -> Range {
        let copy = |key: Key| Bytes::copy_from_slice(&key);
        if let Some((start, end)) = self.bounds_in_prefix((&range.keys).into()) {
            return Range { keys: KeyRange { start: copy(start), end: Some(copy(end)) }, ..*range };
        }
        // A bound without a prefix compares with every key as it does with that key's prefix.
        let bound = |bound: &Bytes| self.tagged(bound).map_or_else(|| bound.clone(), copy);
        let keys =
            KeyRange { start: bound(&range.keys.start), end: range.keys.end.as_ref().map(bound) };
        Range { keys, direction: range.direction, limit: usize::MAX }
    }

    /// The first `limit` of its own among the partition's `rows`.
    pub(crate) fn rows(
        self,
        rows: BoxStream<'_, Result<Row, Error>>,
        limit: usize,
    ) -> BoxStream<'_, Result<Row, Error>> {
        let own = move |Row { key, value }| {
            let own = self.parts(&key).map(|parts| Row { key: parts.concat().into(), value });
            ready(Ok(own))
        };
        rows.try_filter_map(own).take(limit).boxed()
    }

    /// What comes before the tag and after it, if `key` is one of its rows.
    #[inline]
    pub(crate) fn parts(self, key: &[u8]) -> Option<[&[u8]; 2]> {
        let prefix = self.prefix.of(key)?;
        Some([prefix, key[prefix.len()..].strip_prefix(&self.tag.bytes())?])
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn key() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop::sample::select(vec![0, 0, 1, 1, 2, 255]), 0..5)
    }

    fn tag() -> impl Strategy<Value = Tag> {
        prop::sample::select(vec![0, 2, 0x0100, 0x0001_00fe, u32::MAX - 1]).prop_map(Tag)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn a_members_range_has_the_same_keys_in_the_partition_and_within_a_prefix_no_others(
            prefix in prop_oneof![(1..3u32).prop_map(Prefix::Bytes), Just(Prefix::Escaped)],
            (tag, other_tag) in (tag(), tag()),
            (start, end, key) in (key(), prop::option::of(key()), key()),
            is_prefix: bool,
        ) {
            let keys = KeyRange { start: start.clone().into(), end: end.map(Bytes::from) };
            let range = Range::from(if is_prefix { KeyRange::prefix(&start) } else { keys }).limit(5);
            let (member, writer) = (Member { prefix, tag }, Member { prefix, tag: other_tag });
            let (Ok(stored), read) = (writer.key(&key), member.range(&range)) else { return Ok(()) };
            let own = member.parts(&stored).map(|parts| parts.concat());
            prop_assert_eq!(own, (tag == other_tag).then(|| key.clone()));
            if tag == other_tag {
                prop_assert_eq!(read.keys.contains(&stored), range.keys.contains(&key));
            } else if read.limit == range.limit {
                prop_assert!(!read.keys.contains(&stored));
            }
        }
    }
}
