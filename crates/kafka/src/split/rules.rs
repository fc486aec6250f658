//! Which of a partition's two children gets a row. No I/O.
//!
//! Kafka's default partitioner sends a key to its hash modulo the number of partitions. So a key of partition `p`
//! of `N` goes to `p` or to `p + N` of `2N`. Each row is checked to be in `p` by its rule, which shows a wrong rule
//! or another partitioner.

use std::borrow::Cow;

use tidemark_protocol::wire::SplitRule;
use tidemark_protocol::wire::split_rule::Kind;

/// The version of a subscription's value from which on it ends with the primary key's partition.
const SUBSCRIPTION_WITH_PARTITION: u8 = 1;
/// That value's first byte also tells whether it has a hash.
const SUBSCRIPTION_VERSION_BITS: u8 = 0x7f;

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
            Kind::Subscription => (child(keys_of_join(key)?.0, parent, self.partitions)?, None),
        };
        Some([first].into_iter().chain(second))
    }

    /// The value that the children get. `None` if it is none of such a store.
    pub(super) fn value<'a>(&self, key: &[u8], value: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        if self.rule.kind() != Kind::Subscription {
            return Some(value.into());
        }
        match value.first()? & SUBSCRIPTION_VERSION_BITS {
            // Its responses go by their keys.
            0 => Some(value.into()),
            SUBSCRIPTION_WITH_PARTITION => {
                let (rest, parent) = value.split_last_chunk()?;
                let (primary, parent) = (keys_of_join(key)?.1, u32::from_be_bytes(*parent));
                let child = child(primary, parent, self.primary_partitions)?;
                Some([rest, &child.to_be_bytes()].concat().into())
            }
            _ => None,
        }
    }

    fn part<'a>(&self, key: &'a [u8]) -> Option<&'a [u8]> {
        let from_end = |at: i32| key.len().checked_sub(at.unsigned_abs() as usize);
        let SplitRule { key_start: start, key_end: end, .. } = self.rule;
        let start = if start < 0 { from_end(start)? } else { start as usize };
        key.get(start..if end <= 0 { from_end(end)? } else { end as usize })
    }
}

/// The foreign key and the primary key.
fn keys_of_join(key: &[u8]) -> Option<(&[u8], &[u8])> {
    let (foreign_bytes, keys) = key.split_first_chunk()?;
    keys.split_at_checked(u32::from_be_bytes(*foreign_bytes) as usize)
}

fn child(key: &[u8], parent: u32, partitions: u32) -> Option<u32> {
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
            assert_eq!(divider.value(&key, &value(next % 3)).unwrap(), value(next));
            assert_eq!(divider.value(&key, &value((next + 1) % 3)), None);
            assert_eq!(divider.value(&key, &[0x80, 2]).unwrap(), &[0x80, 2][..]);
            assert_eq!(divider.value(&key, &[0x82, 2, 0, 0, 0, 0]), None);
        }
    }
}
