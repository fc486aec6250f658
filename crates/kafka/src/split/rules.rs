//! Which of a partition's two children gets a row. No I/O.
//!
//! Kafka's default partitioner sends a key to its hash modulo the number of partitions. So a key of partition `p`
//! of `N` goes to `p` or to `p + N` of `2N`. Each row is checked to be in `p` by its rule, which shows a wrong rule
//! or another partitioner.

use std::borrow::Cow;

use tidemark_protocol::wire::SplitRule;
use tidemark_protocol::wire::split_rule::Kind;

/// In the first byte of a subscription's value, beside its version.
const SUBSCRIPTION_LACKS_HASH: u8 = 0x80;
const SUBSCRIPTION_HASH_BYTES: usize = 16;

/// Divides one store.
pub(super) struct Divider {
    pub(super) rule: SplitRule,
    /// The store's, before the split.
    pub(super) partitions: u32,
    /// For a join's subscriptions: those of the table with the primary keys.
    pub(super) primary_partitions: u32,
    /// The length of the window with which each key of its changelog ends.
    pub(super) window_bytes: usize,
}

impl Divider {
    /// The partitions that get the record of this `key`. `None` if it is not in `parent` by the rule.
    pub(super) fn children(
        &self,
        parent: u32,
        key: &[u8],
    ) -> Option<impl Iterator<Item = u32> + use<>> {
        let key = key.get(..key.len().checked_sub(self.window_bytes)?)?;
        let (first, second) = match self.rule.kind() {
            Kind::Unknown => return None,
            Kind::One => (parent, None),
            Kind::Both => (parent, Some(parent + self.partitions)),
            Kind::Key => (child(self.part(key)?, parent, self.partitions)?, None),
            Kind::Subscription => (child(foreign_key(key)?, parent, self.partitions)?, None),
        };
        Some([first].into_iter().chain(second))
    }

    /// The value that the children get. `None` if it is none of such a store.
    pub(super) fn value<'a>(&self, value: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        match self.rule.kind() {
            Kind::Subscription => subscription(value, self.primary_partitions),
            _ => Some(value.into()),
        }
    }

    fn part<'a>(&self, key: &'a [u8]) -> Option<&'a [u8]> {
        let from_end = |at: i32| key.len().checked_sub(at.unsigned_abs() as usize);
        let SplitRule { key_start: start, key_end: end, .. } = self.rule;
        let start = if start < 0 { from_end(start)? } else { start as usize };
        key.get(start..if end <= 0 { from_end(end)? } else { end as usize })
    }
}

/// A subscription's key has its length, the foreign key and the primary key.
fn foreign_key(key: &[u8]) -> Option<&[u8]> {
    let (foreign_bytes, keys) = key.split_first_chunk()?;
    keys.get(..u32::from_be_bytes(*foreign_bytes) as usize)
}

/// A subscription's `value`, stored or in flight, once the table with the primary keys has twice its `partitions`.
/// It has a version, an instruction, mostly a hash, the primary key, and from version 1 on that key's partition.
pub(super) fn subscription(value: &[u8], partitions: u32) -> Option<Cow<'_, [u8]>> {
    let first = *value.first()?;
    match first & !SUBSCRIPTION_LACKS_HASH {
        // Its responses go by their keys.
        0 => Some(value.into()),
        1 => {
            let (rest, parent) = value.split_last_chunk()?;
            let hash_bytes =
                if first & SUBSCRIPTION_LACKS_HASH == 0 { SUBSCRIPTION_HASH_BYTES } else { 0 };
            let child =
                child(rest.get(2 + hash_bytes..)?, u32::from_be_bytes(*parent), partitions)?;
            Some([rest, &child.to_be_bytes()].concat().into())
        }
        _ => None,
    }
}

/// The child of `parent` that gets `key`. `None` if that key does not belong in `parent`.
pub(super) fn child(key: &[u8], parent: u32, partitions: u32) -> Option<u32> {
    let child = default_partition(key, 2 * partitions);
    (child % partitions == parent).then_some(child)
}

/// Where Kafka's Java clients send a record with this `key`: by MurmurHash2, with their seed.
pub(super) fn default_partition(key: &[u8], partitions: u32) -> u32 {
    const SEED: u32 = 0x9747_b28c;
    const MULTIPLIER: u32 = 0x5bd1_e995;
    let mix = |it: u32, shift: u32| (it ^ it >> shift).wrapping_mul(MULTIPLIER);
    let (words, rest) = key.as_chunks();
    let mut hash = words.iter().fold(SEED ^ key.len() as u32, |hash, word| {
        hash.wrapping_mul(MULTIPLIER) ^ mix(u32::from_le_bytes(*word).wrapping_mul(MULTIPLIER), 24)
    });
    if !rest.is_empty() {
        let last = rest.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte));
        hash = (hash ^ last).wrapping_mul(MULTIPLIER);
    }
    hash = mix(hash, 13);
    ((hash ^ hash >> 15) & (u32::MAX >> 1)) % partitions
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divider(kind: Kind, (key_start, key_end): (i32, i32), window_bytes: usize) -> Divider {
        let rule = SplitRule { kind: kind.into(), key_start, key_end, is_named: false };
        Divider { rule, partitions: 4, primary_partitions: 3, window_bytes }
    }

    fn children(divider: &Divider, parent: u32, key: &[u8]) -> Option<Vec<u32>> {
        divider.children(parent, key).map(Vec::from_iter)
    }

    /// The numbers are those of Kafka's own `Utils.murmur2`.
    #[test]
    fn keys_hash_as_in_kafka() {
        let known: [(&str, i32); 4] = [
            ("21", -973_932_308),
            ("foobar", -790_332_482),
            ("a-little-bit-long-string", -985_981_536),
            ("abc", 479_470_107),
        ];
        for (key, hash) in known {
            assert_eq!(default_partition(key.as_bytes(), 1 << 31), (hash & i32::MAX) as u32);
        }
    }

    #[test]
    fn a_row_follows_the_part_of_its_key_that_its_rule_names() {
        let child = default_partition(b"card-7", 8);
        for (bounds, window_bytes, key) in [
            ((0, 0), 0, "card-7"),
            ((0, 0), 3, "card-7www"),
            ((2, -1), 3, "..card-7.www"),
            ((0, 6), 0, "card-7 and more"),
            ((-6, 0), 0, "due card-7"),
        ] {
            let divider = divider(Kind::Key, bounds, window_bytes);
            assert_eq!(children(&divider, child % 4, key.as_bytes()), Some(vec![child]), "{key}");
            assert_eq!(children(&divider, (child + 1) % 4, key.as_bytes()), None, "{key}");
        }
        for bounds in [(7, 0), (0, 7), (-7, 0), (0, -7), (4, 2)] {
            let divider = divider(Kind::Key, bounds, 0);
            assert!((0..4).all(|parent| children(&divider, parent, b"card-7").is_none()));
        }
        assert_eq!(children(&divider(Kind::Both, (0, 0), 0), 1, b"id"), Some(vec![1, 5]));
        assert_eq!(children(&divider(Kind::One, (0, 0), 0), 1, b"id"), Some(vec![1]));
        assert_eq!(children(&divider(Kind::Unknown, (0, 0), 0), 1, b"id"), None);
    }

    #[test]
    fn a_subscription_follows_its_foreign_key_and_names_its_primary_keys_new_partition() {
        let divider = divider(Kind::Subscription, (0, 0), 0);
        for primary in (0..20).map(|number| format!("card-{number}")) {
            let key = [&7u32.to_be_bytes(), &b"account"[..], primary.as_bytes()].concat();
            let child = default_partition(b"account", 8);
            assert_eq!(children(&divider, child % 4, &key), Some(vec![child]));
            let value = |at: u32| [&[0x81, 2], primary.as_bytes(), &at.to_be_bytes()].concat();
            let next = default_partition(primary.as_bytes(), 6);
            assert_eq!(divider.value(&value(next % 3)).unwrap(), value(next));
            assert_eq!(divider.value(&value((next + 1) % 3)), None);
            let hashed = |at: u32| [&[1, 2][..], &[9; 16], &value(at)[2..]].concat();
            assert_eq!(divider.value(&hashed(next % 3)).unwrap(), hashed(next));
            assert_eq!(divider.value(&[0x80, 2]).unwrap(), &[0x80, 2][..]);
            assert_eq!(divider.value(&[0x82, 2, 0, 0, 0, 0]), None);
        }
    }
}
