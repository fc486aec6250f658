//! Finds the newest record of each key in the overlay. It points into the packed records.
//!
//! Keys are hashed by their prefix, or whole if the store has none, and only the keys of one prefix
//! are kept in order. A range across prefixes, or a crowded prefix, turns the index into an ordered
//! map for as long as it is needed.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound;

use foldhash::fast::FixedState;
use futures::future::Either;
use hashbrown::HashTable;
use smallvec::{SmallVec, smallvec};
use tidemark_protocol::{Direction, KeyRange, Prefix};

use super::overlay::{Batches, Slot};
use crate::cache::{Key, widen};
use crate::constants::MAX_SHIFTED_SLOTS;

pub(crate) struct Index {
    prefix: Prefix,
    hasher: FixedState,
    shape: Shape,
}

/// How far the removal of the oldest batches has come. It is only a hint: what it passes over is
/// left for [`Index::remove_before`].
#[derive(Default)]
pub(crate) struct TrimCursor {
    bucket: usize,
    key: Key,
    /// The most groups that it has seen.
    groups: usize,
}

enum Shape {
    Hashed(HashTable<Group>),
    Ordered {
        slots: BTreeMap<Key, Slot>,
        /// Whether anything has needed the order since the last trim.
        needed: bool,
    },
}

/// The keys of one prefix, ascending. Never empty.
struct Group {
    hash: u32,
    slots: SmallVec<[Slot; 1]>,
}

/// A prefix that is being looked for.
#[derive(Clone, Copy)]
struct Probe<'a> {
    hash: u32,
    prefix: &'a [u8],
    rule: Prefix,
}

impl Probe<'_> {
    fn matches(self, group: &Group, batches: &Batches) -> bool {
        let last = group.slots[group.slots.len() - 1];
        group.hash == self.hash && prefix_of(batches.key(last), self.rule) == self.prefix
    }
}

fn prefix_of(key: &[u8], prefix: Prefix) -> &[u8] {
    prefix.of(key).unwrap_or(key)
}

impl Group {
    /// Keys mostly arrive in order, so the last slot is tried first.
    fn search(&self, key: &[u8], batches: &Batches) -> Result<usize, usize> {
        let last = self.slots.len() - 1;
        match batches.key(self.slots[last]).cmp(key) {
            std::cmp::Ordering::Less => Err(last + 1),
            std::cmp::Ordering::Equal => Ok(last),
            std::cmp::Ordering::Greater => {
                self.slots[..last].binary_search_by(|&slot| batches.key(slot).cmp(key))
            }
        }
    }

    /// Says whether any slot is left.
    fn remove_before(&mut self, batch: u32) -> bool {
        self.slots.retain(|slot| !slot.is_before(batch));
        !self.slots.is_empty()
    }

    fn within(&self, keys: &KeyRange, prefix: &[u8], batches: &Batches) -> &[Slot] {
        let bound = |key| self.search(key, batches).unwrap_or_else(|index| index);
        let start = if keys.start == prefix { 0 } else { bound(&keys.start) };
        &self.slots[start..keys.end.as_deref().map_or(self.slots.len(), bound)]
    }
}

impl Index {
    pub(crate) fn new(prefix: Prefix, seed: u64) -> Self {
        Self { prefix, hasher: FixedState::with_seed(seed), shape: Shape::Hashed(HashTable::new()) }
    }

    fn probe<'a>(&self, key: &'a [u8]) -> Probe<'a> {
        let prefix = prefix_of(key, self.prefix);
        Probe { hash: self.hasher.hash_one(prefix) as u32, prefix, rule: self.prefix }
    }

    pub(crate) fn get(&self, key: &[u8], batches: &Batches) -> Option<Slot> {
        match &self.shape {
            Shape::Hashed(groups) => {
                let probe = self.probe(key);
                let group =
                    groups.find(widen(probe.hash), |group| probe.matches(group, batches))?;
                Some(group.slots[group.search(key, batches).ok()?])
            }
            Shape::Ordered { slots, .. } => slots.get(key).copied(),
        }
    }

    /// Makes `slot` the newest record of `key`, and gives the one that was.
    pub(crate) fn insert(&mut self, key: &[u8], slot: Slot, batches: &Batches) -> Option<Slot> {
        let probe = self.probe(key);
        let groups = match &mut self.shape {
            Shape::Hashed(groups) => groups,
            Shape::Ordered { slots, .. } => return slots.insert(key.into(), slot),
        };
        let Some(group) = groups.find_mut(widen(probe.hash), |group| probe.matches(group, batches))
        else {
            let group = Group { hash: probe.hash, slots: smallvec![slot] };
            groups.insert_unique(widen(probe.hash), group, |group| widen(group.hash));
            return None;
        };
        let index = match group.search(key, batches) {
            Ok(index) => return Some(std::mem::replace(&mut group.slots[index], slot)),
            Err(index) => index,
        };
        group.slots.insert(index, slot);
        if group.slots.len() - index > MAX_SHIFTED_SLOTS {
            self.order(batches);
        }
        None
    }

    pub(crate) fn remove(&mut self, key: &[u8], batches: &Batches) {
        let probe = self.probe(key);
        match &mut self.shape {
            Shape::Hashed(groups) => {
                let found =
                    groups.find_entry(widen(probe.hash), |group| probe.matches(group, batches));
                if let Ok(mut entry) = found
                    && let Ok(index) = entry.get().search(key, batches)
                {
                    entry.get_mut().slots.remove(index);
                    if entry.get().slots.is_empty() {
                        entry.remove();
                    }
                }
            }
            Shape::Ordered { slots, .. } => drop(slots.remove(key)),
        }
    }

    /// The slots of `keys`, which is not empty, in `direction`.
    pub(crate) fn range<'a>(
        &'a mut self,
        keys: &KeyRange,
        direction: Direction,
        batches: &Batches,
    ) -> impl Iterator<Item = Slot> + Clone + use<'a> {
        let probe = self.prefix.of_range(keys).map(|prefix| self.probe(prefix));
        if probe.is_none() {
            self.order(batches);
        }
        let mut slots = match &self.shape {
            Shape::Hashed(groups) => {
                let probe = probe.expect("a range across prefixes has ordered the index");
                let group = groups.find(widen(probe.hash), |group| probe.matches(group, batches));
                let slots = group.map(|group| group.within(keys, probe.prefix, batches));
                Either::Left(direction.arrange(slots.unwrap_or_default().iter()))
            }
            Shape::Ordered { slots, .. } => {
                let end = keys.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
                let slots = slots.range::<[u8], _>((Bound::Included(&keys.start[..]), end));
                Either::Right(direction.arrange(slots.map(|(_, slot)| slot)))
            }
        };
        std::iter::from_fn(move || match &mut slots {
            Either::Left(slots) => slots.next().copied(),
            Either::Right(slots) => slots.next().copied(),
        })
    }

    fn order(&mut self, batches: &Batches) {
        match &mut self.shape {
            Shape::Hashed(groups) => {
                let slots = groups.iter().flat_map(|group| &group.slots);
                let slots = slots.map(|&slot| (batches.key(slot).into(), slot)).collect();
                self.shape = Shape::Ordered { slots, needed: true };
            }
            Shape::Ordered { needed, .. } => *needed = true,
        }
    }

    /// Removes about `count` more of the slots of the batches before `batch`, and says whether the
    /// trim goes on. A trim takes most of a tail, so one pass beats a lookup for each.
    pub(crate) fn trim_step(&mut self, cursor: &mut TrimCursor, batch: u32, count: usize) -> bool {
        let mut removed = 0;
        match &mut self.shape {
            Shape::Hashed(groups) => {
                cursor.groups = cursor.groups.max(groups.len());
                while removed < count && cursor.bucket < groups.num_buckets() {
                    if let Ok(mut entry) = groups.get_bucket_entry(cursor.bucket) {
                        let len_before = entry.get().slots.len();
                        let has_slots = entry.get_mut().remove_before(batch);
                        removed += len_before - entry.get().slots.len();
                        if !has_slots {
                            entry.remove();
                        }
                    }
                    cursor.bucket += 1;
                }
            }
            Shape::Ordered { slots, .. } => {
                let old = slots.extract_if(cursor.key.clone().., |_, slot| slot.is_before(batch));
                for (key, _) in old.take(count) {
                    (cursor.key, removed) = (key, removed + 1);
                }
            }
        }
        removed >= count
    }

    /// Ends the trim at `cursor`, by removing all slots that are left of the batches before `batch`.
    pub(crate) fn remove_before(&mut self, cursor: &TrimCursor, batch: u32, batches: &Batches) {
        match &mut self.shape {
            Shape::Hashed(groups) => {
                let len_before = groups.len().max(cursor.groups);
                groups.retain(|group| group.remove_before(batch));
                // A busy store will fill the same room again; an idle one gives it all back.
                let room = if groups.is_empty() { 0 } else { len_before };
                groups.shrink_to(room, |group| widen(group.hash));
            }
            Shape::Ordered { slots, needed } => {
                slots.retain(|_, slot| !slot.is_before(batch));
                if !std::mem::take(needed) {
                    let slots = std::mem::take(slots);
                    self.shape = Shape::Hashed(HashTable::new());
                    for (key, slot) in slots {
                        self.insert(&key, slot, batches);
                    }
                }
            }
        }
    }
}
