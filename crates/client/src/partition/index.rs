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
use tidemark_env::prefetch;
use tidemark_protocol::{Direction, KeyRangeRef, Prefix, compare_keys};

use super::overlay::{Batches, RecordHandle};
use crate::cache::{Key, Step, prefetch_bucket, widen};
use crate::constants::{MAX_SHIFTED_SLOTS, WARMED_KEY_BYTES};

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
        handles: BTreeMap<Key, RecordHandle>,
        /// Whether anything has needed the order since the last trim.
        needed: bool,
    },
}

/// The keys of one prefix, ascending. Never empty.
struct Group {
    hash: u32,
    handles: SmallVec<[RecordHandle; 1]>,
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
        let last = group.handles[group.handles.len() - 1];
        group.hash == self.hash && prefix_of(batches.key(last), self.rule) == self.prefix
    }
}

fn prefix_of(key: &[u8], prefix: Prefix) -> &[u8] {
    prefix.of(key).unwrap_or(key)
}

impl Group {
    /// Keys mostly arrive in order, so the last handle is tried first.
    fn search(&self, key: &[u8], batches: &Batches) -> Result<usize, usize> {
        let last = self.handles.len() - 1;
        match compare_keys(batches.key(self.handles[last]), key) {
            std::cmp::Ordering::Less => Err(last + 1),
            std::cmp::Ordering::Equal => Ok(last),
            std::cmp::Ordering::Greater => self.handles[..last]
                .binary_search_by(|&handle| compare_keys(batches.key(handle), key)),
        }
    }

    /// Says whether any handle is left.
    fn remove_before(&mut self, batch: u32) -> bool {
        self.handles.retain(|handle| !handle.is_before(batch));
        !self.handles.is_empty()
    }

    fn within(&self, keys: KeyRangeRef<'_>, prefix: &[u8], batches: &Batches) -> &[RecordHandle] {
        let bound = |key| self.search(key, batches).unwrap_or_else(|index| index);
        let start = if keys.start == prefix { 0 } else { bound(keys.start) };
        &self.handles[start..keys.end.map_or(self.handles.len(), bound)]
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

    pub(crate) fn hash(&self, key: &[u8]) -> u32 {
        self.probe(key).hash
    }

    /// Takes one step toward the last record in the group with this `hash`.
    pub(crate) fn prefetch(&self, hash: u32, step: Step, batches: &Batches) {
        let Shape::Hashed(groups) = &self.shape else { return };
        let Some(group) = prefetch_bucket(groups, hash, step) else { return };
        let last = &group.handles[group.handles.len() - 1];
        if step == Step::Entry && group.handles.spilled() {
            prefetch(last);
        } else if step == Step::Entry || group.handles.spilled() {
            batches.prefetch(*last, WARMED_KEY_BYTES);
        }
    }

    pub(crate) fn get(&self, key: &[u8], batches: &Batches) -> Option<RecordHandle> {
        match &self.shape {
            Shape::Hashed(groups) => {
                let probe = self.probe(key);
                let group =
                    groups.find(widen(probe.hash), |group| probe.matches(group, batches))?;
                Some(group.handles[group.search(key, batches).ok()?])
            }
            Shape::Ordered { handles, .. } => handles.get(key).copied(),
        }
    }

    /// Makes `handle` the newest record of `key`, and gives the one that was.
    pub(crate) fn insert(
        &mut self,
        key: &[u8],
        handle: RecordHandle,
        batches: &Batches,
    ) -> Option<RecordHandle> {
        let probe = self.probe(key);
        let groups = match &mut self.shape {
            Shape::Hashed(groups) => groups,
            Shape::Ordered { handles, .. } => return handles.insert(key.into(), handle),
        };
        let Some(group) = groups.find_mut(widen(probe.hash), |group| probe.matches(group, batches))
        else {
            let group = Group { hash: probe.hash, handles: smallvec![handle] };
            groups.insert_unique(widen(probe.hash), group, |group| widen(group.hash));
            return None;
        };
        let index = match group.search(key, batches) {
            Ok(index) => return Some(std::mem::replace(&mut group.handles[index], handle)),
            Err(index) => index,
        };
        group.handles.insert(index, handle);
        if group.handles.len() - index > MAX_SHIFTED_SLOTS {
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
                    entry.get_mut().handles.remove(index);
                    if entry.get().handles.is_empty() {
                        entry.remove();
                    }
                }
            }
            Shape::Ordered { handles, .. } => drop(handles.remove(key)),
        }
    }

    /// The handles of `keys`, which is not empty, in `direction`.
    pub(crate) fn range<'a>(
        &'a mut self,
        keys: KeyRangeRef<'_>,
        direction: Direction,
        batches: &Batches,
    ) -> impl Iterator<Item = RecordHandle> + Clone + use<'a> {
        let probe = self.prefix.of_range(keys).map(|prefix| self.probe(prefix));
        if probe.is_none() {
            self.order(batches);
        }
        let mut handles = match &self.shape {
            Shape::Hashed(groups) => {
                let probe = probe.expect("a range across prefixes has ordered the index");
                let group = groups.find(widen(probe.hash), |group| probe.matches(group, batches));
                let handles = group.map(|group| group.within(keys, probe.prefix, batches));
                Either::Left(direction.arrange(handles.unwrap_or_default().iter()))
            }
            Shape::Ordered { handles, .. } => {
                let end = keys.end.map_or(Bound::Unbounded, Bound::Excluded);
                let handles = handles.range::<[u8], _>((Bound::Included(keys.start), end));
                Either::Right(direction.arrange(handles.map(|(_, handle)| handle)))
            }
        };
        std::iter::from_fn(move || match &mut handles {
            Either::Left(handles) => handles.next().copied(),
            Either::Right(handles) => handles.next().copied(),
        })
    }

    fn order(&mut self, batches: &Batches) {
        match &mut self.shape {
            Shape::Hashed(groups) => {
                let handles = groups.iter().flat_map(|group| &group.handles);
                let handles = handles.map(|&handle| (batches.key(handle).into(), handle)).collect();
                self.shape = Shape::Ordered { handles, needed: true };
            }
            Shape::Ordered { needed, .. } => *needed = true,
        }
    }

    /// Removes about `count` more of the handles of the batches before `batch`, and says whether the
    /// trim goes on. A trim takes most of a tail, so one pass beats a lookup for each.
    pub(crate) fn trim_step(&mut self, cursor: &mut TrimCursor, batch: u32, count: usize) -> bool {
        let mut removed = 0;
        match &mut self.shape {
            Shape::Hashed(groups) => {
                cursor.groups = cursor.groups.max(groups.len());
                while removed < count && cursor.bucket < groups.num_buckets() {
                    if let Ok(mut entry) = groups.get_bucket_entry(cursor.bucket) {
                        let len_before = entry.get().handles.len();
                        let has_handles = entry.get_mut().remove_before(batch);
                        removed += len_before - entry.get().handles.len();
                        if !has_handles {
                            entry.remove();
                        }
                    }
                    cursor.bucket += 1;
                }
            }
            Shape::Ordered { handles, .. } => {
                let old =
                    handles.extract_if(cursor.key.clone().., |_, handle| handle.is_before(batch));
                for (key, _) in old.take(count) {
                    (cursor.key, removed) = (key, removed + 1);
                }
            }
        }
        removed >= count
    }

    /// Ends the trim at `cursor`, by removing all handles that are left of the batches before `batch`.
    pub(crate) fn remove_before(&mut self, cursor: &TrimCursor, batch: u32, batches: &Batches) {
        match &mut self.shape {
            Shape::Hashed(groups) => {
                let len_before = groups.len().max(cursor.groups);
                groups.retain(|group| group.remove_before(batch));
                // A busy store will fill the same room again; an idle one gives it all back.
                let room = if groups.is_empty() { 0 } else { len_before };
                groups.shrink_to(room, |group| widen(group.hash));
            }
            Shape::Ordered { handles, needed } => {
                handles.retain(|_, handle| !handle.is_before(batch));
                if !std::mem::take(needed) {
                    let handles = std::mem::take(handles);
                    self.shape = Shape::Hashed(HashTable::new());
                    for (key, handle) in handles {
                        self.insert(&key, handle, batches);
                    }
                }
            }
        }
    }
}
