//! Finds a key's block, at about six bytes a block.
//!
//! Each block has a separator: the shortest string above the keys of the block before, and not
//! above its own. An entry is three varints and some bytes: what the separator shares with the one
//! before, the length of the rest, the rest, and the block's packed size. The first entry of each
//! group shares nothing, so a search can start there.

use std::cmp::Ordering;
use std::ops::Range;

use prost::encoding::{decode_varint, encode_varint};
use smallvec::SmallVec;
use tidemark_env::Prefetches;
use tidemark_protocol::{Direction, KeyRangeRef, compare_keys};

use super::abbreviated_key::{shared_bytes, suffix};
use crate::error::Problem;

const GROUP_BLOCKS: u32 = 16;
/// What the entries of a group usually take, and then some.
const USUAL_GROUP_BYTES: usize = 96;
/// The first four steps of a binary search meet only these sixteenths of the groups.
const PREFETCHED_PARTS: usize = 16;

/// Where a block is in its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockHandle {
    pub number: u32,
    pub start: u32,
    pub end: u32,
}

impl BlockHandle {
    pub fn range(&self) -> Range<u64> {
        self.start.into()..self.end.into()
    }
}

/// A part of one index, in which a search ends.
#[derive(Clone, Copy)]
pub struct IndexGroup(u32);

struct Separator<'a> {
    shared_bytes: usize,
    rest: &'a [u8],
    block_bytes: u32,
}

impl<'a> Separator<'a> {
    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (shared_bytes, rest_bytes) = (number(bytes)? as usize, number(bytes)? as usize);
        let rest = bytes.split_off(..rest_bytes)?;
        Some(Self { shared_bytes, rest, block_bytes: number(bytes)? })
    }
}

/// Takes a varint. Nearly all are of one or two bytes, and a search reads dozens.
#[inline(always)]
fn number(bytes: &mut &[u8]) -> Option<u32> {
    let (number, rest) = match **bytes {
        [low @ ..0x80, ref rest @ ..] => (low.into(), rest),
        [low, high @ ..0x80, ref rest @ ..] => (u32::from(low & 0x7f) | u32::from(high) << 7, rest),
        _ => return long_number(bytes),
    };
    *bytes = rest;
    Some(number)
}

#[cold]
fn long_number(bytes: &mut &[u8]) -> Option<u32> {
    decode_varint(bytes).ok()?.try_into().ok()
}

#[derive(Clone)]
struct Group {
    /// Four bytes of its first separator, after those that all groups share. They spare a search
    /// most visits to the entries, each of which is a cache miss.
    lead: u32,
    entry: u32,
    block_start: u32,
}

impl Group {
    fn first<'a>(&self, entries: &'a [u8]) -> &'a [u8] {
        Separator::take(&mut &entries[self.entry as usize..]).expect("the index was checked").rest
    }
}

fn lead(key: &[u8], stem_bytes: usize) -> u32 {
    (suffix(key, stem_bytes) >> u32::BITS) as u32
}

/// A well-formed index of at least one block.
#[derive(Clone)]
pub struct Index {
    entries: Box<[u8]>,
    groups: Box<[Group]>,
    /// What the first separators of all groups but the first begin with.
    stem: SmallVec<[u8; 16]>,
    blocks: u32,
}

impl Index {
    /// Checks `entries`, which must describe `blocks_bytes` of blocks.
    pub fn parse(entries: &[u8], blocks_bytes: u32) -> Result<Self, Problem> {
        const MALFORMED: Problem = "the index is malformed";
        let (mut rest, mut groups, mut blocks, mut block_start) = (entries, Vec::new(), 0, 0u32);
        while !rest.is_empty() {
            if blocks % GROUP_BLOCKS == 0 {
                let entry = (entries.len() - rest.len()) as u32;
                groups.push(Group { lead: 0, entry, block_start });
            }
            let separator = Separator::take(&mut rest).ok_or(MALFORMED)?;
            block_start = block_start.checked_add(separator.block_bytes).ok_or(MALFORMED)?;
            blocks += 1;
        }
        if blocks == 0 || block_start != blocks_bytes {
            return Err(MALFORMED);
        }
        let first = |group: &Group| group.first(entries);
        let stem = groups[1..].iter().map(first).reduce(|a, b| &a[..shared_bytes(a, b)]);
        let stem = SmallVec::from_slice(stem.unwrap_or_default());
        for group in &mut groups[1..] {
            group.lead = lead(first(group), stem.len());
        }
        Ok(Self { entries: entries.into(), groups: groups.into(), stem, blocks })
    }

    /// What it was parsed from.
    pub fn entries(&self) -> &[u8] {
        &self.entries
    }

    pub fn size_bytes(&self) -> usize {
        self.entries.len() + size_of_val(&*self.groups) + self.stem.len()
    }

    pub fn blocks(&self) -> u32 {
        self.blocks
    }

    /// The only block that can contain `key`. No block before it holds a higher key.
    pub fn block_of(&self, key: &[u8]) -> BlockHandle {
        self.block_in(self.group_of(key, Ordering::Greater), key)
    }

    /// The same, given the [first group](Index::first_group) of the keys from `key` on.
    pub fn block_in(&self, group: IndexGroup, key: &[u8]) -> BlockHandle {
        self.search(group, key, Ordering::Greater).0
    }

    /// The last block that can contain a key below `end`.
    pub fn block_below(&self, end: Option<&[u8]>) -> BlockHandle {
        let (keys, direction) = (KeyRangeRef { start: &[], end }, Direction::Reverse);
        self.first_block(self.first_group(keys, direction), keys, direction).0
    }

    /// The group of the block in which a range begins.
    pub fn first_group(&self, keys: KeyRangeRef<'_>, direction: Direction) -> IndexGroup {
        match (direction, keys.end) {
            (Direction::Forward, _) => self.group_of(keys.start, Ordering::Greater),
            (Direction::Reverse, Some(end)) => self.group_of(end, Ordering::Equal),
            (Direction::Reverse, None) => IndexGroup(self.groups.len() as u32 - 1),
        }
    }

    /// The block in which a range begins, and whether the range is sure to end there too. It is if the
    /// separator at the block's far side parts from the range's bounds before they part from each other.
    pub fn first_block(
        &self,
        group: IndexGroup,
        keys: KeyRangeRef<'_>,
        direction: Direction,
    ) -> (BlockHandle, bool) {
        let common_bytes = keys.end.map_or(0, |end| shared_bytes(keys.start, end));
        match (direction, keys.end) {
            (Direction::Forward, _) => {
                let (handle, [_, next_bytes]) = self.search(group, keys.start, Ordering::Greater);
                (handle, next_bytes < common_bytes)
            }
            (Direction::Reverse, Some(end)) => {
                let (handle, [own_bytes, _]) = self.search(group, end, Ordering::Equal);
                (handle, own_bytes < common_bytes)
            }
            (Direction::Reverse, None) => (self.handle(self.blocks - 1), false),
        }
    }

    pub fn handle(&self, number: u32) -> BlockHandle {
        self.handles(number).next().expect("there is no such block")
    }

    /// The blocks from `number` on.
    pub fn handles(&self, number: u32) -> impl Iterator<Item = BlockHandle> {
        let group = (number / GROUP_BLOCKS) as usize;
        self.entries_from(group).map(|(_, handle)| handle).skip((number % GROUP_BLOCKS) as usize)
    }

    /// Prefetches what a search will read first.
    #[inline]
    pub fn prefetch_groups(&self, hints: &mut Prefetches) {
        let count = self.groups.len();
        if count <= 8 * PREFETCHED_PARTS {
            return hints.add(&*self.groups);
        }
        (1..PREFETCHED_PARTS)
            .for_each(|part| hints.add(&self.groups[count * part / PREFETCHED_PARTS]));
    }

    /// Prefetches what a search in `group` will read.
    #[inline]
    pub fn prefetch_entries(&self, IndexGroup(group): IndexGroup, hints: &mut Prefetches) {
        let entries = &self.entries[self.groups[group as usize].entry as usize..];
        hints.add(&entries[..entries.len().min(USUAL_GROUP_BYTES)]);
    }

    /// The group of the block that [`Index::search`] finds.
    fn group_of(&self, key: &[u8], too_high: Ordering) -> IndexGroup {
        let has_stem = shared_bytes(key, &self.stem) == self.stem.len();
        let (groups, lead) = (&self.groups[1..], lead(key, self.stem.len()));
        // A search of the leads alone has no branch to mispredict. Only ties need the separators.
        let (below, tied) = match has_stem {
            true => groups.split_at(groups.partition_point(|group| group.lead < lead)),
            false => groups.split_at(0),
        };
        let fits = |group: &Group| {
            (!has_stem || group.lead == lead)
                && compare_keys(group.first(&self.entries), key) < too_high
        };
        let fitting = if tied.first().is_some_and(fits) { tied.partition_point(fits) } else { 0 };
        IndexGroup((below.len() + fitting) as u32)
    }

    /// The last block whose separator compares with `key` as less than `too_high`, or else the first. With the
    /// bytes that `key` shares with that separator, and at most with the next.
    fn search(
        &self,
        group: IndexGroup,
        key: &[u8],
        too_high: Ordering,
    ) -> (BlockHandle, [usize; 2]) {
        let mut entries = self.entries_from(group.0 as usize).take(GROUP_BLOCKS as usize);
        let (first, mut found) = entries.next().expect("no group is empty");
        let mut matched_bytes = shared_bytes(first.rest, key);
        for (separator, handle) in entries {
            // One that shares more keeps the byte that put its predecessor below the key.
            if separator.shared_bytes <= matched_bytes {
                let key = &key[separator.shared_bytes..];
                let same_bytes = shared_bytes(separator.rest, key);
                if separator.rest.get(same_bytes).cmp(&key.get(same_bytes)) >= too_high {
                    return (found, [matched_bytes, separator.shared_bytes + same_bytes]);
                }
                matched_bytes = separator.shared_bytes + same_bytes;
            }
            found = handle;
        }
        (found, [matched_bytes, usize::MAX])
    }

    fn entries_from(&self, group: usize) -> impl Iterator<Item = (Separator<'_>, BlockHandle)> {
        let mut rest = &self.entries[self.groups[group].entry as usize..];
        let mut end = self.groups[group].block_start;
        (group as u32 * GROUP_BLOCKS..self.blocks).map(move |number| {
            let separator = Separator::take(&mut rest).expect("the index was checked");
            let start = end;
            end += separator.block_bytes;
            (separator, BlockHandle { number, start, end })
        })
    }
}

#[derive(Default)]
pub struct IndexBuilder {
    entries: Vec<u8>,
    separator: Vec<u8>,
    blocks: u32,
}

impl IndexBuilder {
    /// Starts the entry of a block whose first key is `first`, after one that ended with `last`.
    pub fn open(&mut self, last: &[u8], first: &[u8]) {
        let length = if self.blocks == 0 { 0 } else { shared_bytes(last, first) + 1 };
        let separator = &first[..length];
        let starts_group = self.blocks.is_multiple_of(GROUP_BLOCKS);
        let shared = if starts_group { 0 } else { shared_bytes(&self.separator, separator) };
        encode_varint(shared as u64, &mut self.entries);
        encode_varint((length - shared) as u64, &mut self.entries);
        self.entries.extend_from_slice(&separator[shared..]);
        separator.clone_into(&mut self.separator);
    }

    /// Ends the entry, and returns the block's number.
    pub fn close(&mut self, block_bytes: usize) -> u32 {
        encode_varint(block_bytes as u64, &mut self.entries);
        self.blocks += 1;
        self.blocks - 1
    }

    pub fn finish(self) -> Vec<u8> {
        self.entries
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn key() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop::sample::select(vec![0, 1, 255]), 0..7)
    }

    proptest! {
        #[test]
        fn a_search_misses_no_key(keys in prop::collection::btree_set(key(), 1..80), probe in key(), more in key()) {
            let keys = Vec::from_iter(keys);
            let mut builder = IndexBuilder::default();
            for (number, key) in keys.iter().enumerate() {
                builder.open(&keys[number.saturating_sub(1)], key);
                builder.close(200);
            }
            let index = Index::parse(&builder.finish(), 200 * keys.len() as u32).unwrap();
            for (number, key) in (0..).zip(&keys) {
                let handle = BlockHandle { number, start: 200 * number, end: 200 * number + 200 };
                prop_assert_eq!(index.block_of(key), handle);
                prop_assert_eq!(index.handle(number), handle);
            }
            let below = keys.partition_point(|key| *key < probe) as u32;
            for found in [index.block_of(&probe), index.block_below(Some(&probe))] {
                prop_assert!((below.saturating_sub(1)..=below).contains(&found.number));
            }
            for shared in 0..=probe.len() {
                let other = [&probe[..shared], &more].concat();
                let (start, end) = (probe.as_slice().min(&other), Some(probe.as_slice().max(&other)));
                let (first, last) = (index.block_of(start), index.block_below(end));
                for (direction, expected) in [(Direction::Forward, first), (Direction::Reverse, last)] {
                    let keys = KeyRangeRef { start, end };
                    let (found, is_only) = index.first_block(index.first_group(keys, direction), keys, direction);
                    prop_assert!(found == expected && (!is_only || last.number <= first.number));
                }
            }
        }
    }
}
