//! Finds the newest record of each key in the overlay. It points into the packed records.
//!
//! Records are in hash chains, as in an LZ77 compressor: a bucket names its newest record, and each
//! record the one before. So a write touches one cache line and compares no key, and old records
//! leave without a visit to their buckets. Keys are hashed by their prefix, or whole if the store has
//! none. A range across prefixes, or much walking of long chains, adds an ordered map for as long as
//! it is needed.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use futures::future::Either;
use smallvec::SmallVec;
use tidemark_env::{prefetch, prefetch_bytes};
use tidemark_protocol::{Direction, KeyRangeRef, Prefix, RangeRef, compare_keys};

use super::overlay::{Batches, RecordHandle};
use crate::cache::{Key, KeyHasher};
use crate::constants::{
    KEPT_SORTED_RECORDS, MIN_INDEX_BUCKETS, SHORT_CHAIN_RECORDS, WALKS_PER_ORDERING,
    WARMED_RECORD_BYTES,
};
use crate::rows::USUAL_ROWS;

pub(crate) struct Index {
    /// A power of two of them, and at least as many as links.
    buckets: Vec<Bucket>,
    /// One for each record, oldest first.
    links: VecDeque<Link>,
    /// The number of the first. Numbers wrap around.
    first: u32,
    /// How many of the last are of the open transaction.
    open: usize,
    /// Steps along long chains since the last trim.
    walked: usize,
    /// The long chains that ranges have sorted since the last change, each with its hash. A large batch
    /// reads a hot prefix dozens of times.
    sorted: Vec<(u32, Handles)>,
    ordered: Option<Box<Ordered>>,
}

#[derive(Clone, Copy, Default)]
struct Bucket {
    /// The number of its newest link, which may have left.
    newest: u32,
    /// A Bloom filter of the hashes in its chain, which spares most absent keys the walk.
    hashes: u32,
}

#[derive(Clone, Copy)]
struct Link {
    handle: RecordHandle,
    hash: u32,
    /// The number of the link before it in its chain, or its own if there was none.
    previous: u32,
}

#[derive(Default)]
struct Ordered {
    handles: BTreeMap<Key, RecordHandle>,
    /// The earlier records that the open transaction hides.
    hidden: Vec<RecordHandle>,
    /// Whether anything has needed it since the last trim.
    is_needed: bool,
    /// How far the present trim has come.
    trimmed_to: Key,
}

type Handles = SmallVec<[RecordHandle; USUAL_ROWS]>;

/// Two of a bucket's 32 bits, by those of the hash that are the last to choose a bucket.
fn filter_bits(hash: u32) -> u32 {
    1 << (hash >> 27) | 1 << (hash >> 22 & 31)
}

impl Index {
    pub(crate) fn new() -> Self {
        let (buckets, links, sorted, ordered) = Default::default();
        // The numbers wrap around early on, so that the tests see it happen.
        Self { buckets, links, first: u32::MAX - 20, open: 0, walked: 0, sorted, ordered }
    }

    /// See [`Prefix::guess`].
    pub(crate) fn guess_prefix(&self, batches: &Batches) -> Option<Prefix> {
        let put = |index: usize| {
            Some(batches.row(self.links[index].handle)).filter(|row| row.value.is_some())
        };
        Prefix::guess(self.links.len(), |index| Some(put(index)?.key))
    }

    pub(crate) fn rehash(&mut self, hasher: KeyHasher, batches: &Batches) {
        for link in &mut self.links {
            link.hash = hasher.of_key(batches.key(link.handle)).chain();
        }
        self.sorted.clear();
        self.resize(self.buckets.len());
    }

    fn bucket(&self, hash: u32) -> Option<&Bucket> {
        self.buckets.get(hash as usize & self.buckets.len().wrapping_sub(1))
    }

    pub(crate) fn prefetch_bucket(&self, hash: u32) {
        self.bucket(hash).inspect(|bucket| prefetch(&bucket.newest));
    }

    /// The newest link that may have `hash`.
    #[inline]
    fn newest(&self, hash: u32) -> Option<usize> {
        let passes = |bucket: &&Bucket| bucket.hashes & filter_bits(hash) == filter_bits(hash);
        let position = self.bucket(hash).filter(passes)?.newest.wrapping_sub(self.first) as usize;
        (position < self.links.len()).then_some(position)
    }

    /// False if no record has `hash`.
    #[inline]
    pub(crate) fn may_have(&self, hash: u32) -> bool {
        self.newest(hash).is_some()
    }

    /// Whether the chain of `hash` is shorter than `count`. It loads no record.
    pub(crate) fn has_fewer(&self, hash: u32, count: usize) -> bool {
        self.walk(hash).nth(count - 1).is_none()
    }

    pub(crate) fn prefetch_link(&self, hash: u32) {
        self.newest(hash).inspect(|&position| prefetch(&self.links[position]));
    }

    /// Prefetches where the next `count` links will go.
    pub(crate) fn prefetch_end(&self, count: usize) {
        let end = self.links.back().map(|last| std::ptr::from_ref(last).wrapping_add(1));
        end.inspect(|end| prefetch_bytes(end.cast(), count * size_of::<Link>()));
    }

    /// Adds a record, as the newest of its key. After one that `is_open`, all are until the transaction ends.
    pub(crate) fn insert(
        &mut self,
        hash: u32,
        handle: RecordHandle,
        is_open: bool,
        batches: &Batches,
    ) {
        self.sorted.clear();
        if self.links.len() == self.buckets.len() {
            self.resize(MIN_INDEX_BUCKETS.max(2 * self.buckets.len()));
        }
        self.links.push_back(Link { handle, hash, previous: 0 });
        self.chain(self.links.len() - 1);
        self.open += usize::from(is_open);
        if let Some(ordered) = &mut self.ordered {
            let first_open = self.links.get(self.links.len() - self.open);
            ordered.insert(batches.key(handle), handle, first_open.map(|link| link.handle));
        }
    }

    /// The records of the open transaction, oldest first.
    pub(crate) fn open_handles(&self) -> impl Iterator<Item = RecordHandle> {
        self.links.range(self.links.len() - self.open..).map(|link| link.handle)
    }

    /// Makes the link at `position` the newest of its bucket.
    fn chain(&mut self, position: usize) {
        let (link, mask) = (&mut self.links[position], self.buckets.len() - 1);
        let (bucket, number) = (
            &mut self.buckets[link.hash as usize & mask],
            self.first.wrapping_add(position as u32),
        );
        let is_live =
            bucket.hashes != 0 && (bucket.newest.wrapping_sub(self.first) as usize) < position;
        let before = if is_live { *bucket } else { Bucket { newest: number, hashes: 0 } };
        link.previous = before.newest;
        *bucket = Bucket { newest: number, hashes: before.hashes | filter_bits(link.hash) };
    }

    fn resize(&mut self, buckets: usize) {
        self.buckets = vec![Bucket::default(); buckets];
        (0..self.links.len()).for_each(|position| self.chain(position));
    }

    /// Each link in the bucket of `hash`, newest first, unless none has that hash.
    fn walk(&self, hash: u32) -> impl Iterator<Item = &Link> {
        let earlier = |&position: &usize| {
            let previous = self.links[position].previous.wrapping_sub(self.first) as usize;
            (previous < position).then_some(previous)
        };
        std::iter::successors(self.newest(hash), earlier).map(|position| &self.links[position])
    }

    /// Applies `search` to the records with this `hash`, newest first. `None` if their chain is long,
    /// and the ordered map should be asked: it is there, or has been paid for by earlier walks.
    fn search<T>(
        &mut self,
        hash: u32,
        search: impl FnOnce(&mut dyn Iterator<Item = RecordHandle>) -> T,
    ) -> Option<T> {
        let credit = if self.ordered.is_some() {
            0
        } else {
            (WALKS_PER_ORDERING * self.links.len()).saturating_sub(self.walked)
        };
        let (most, mut steps) = (SHORT_CHAIN_RECORDS + credit, 0);
        let links = self.walk(hash).take_while(|_| {
            steps += 1;
            steps <= most
        });
        let found = search(&mut links.filter(|link| link.hash == hash).map(|link| link.handle));
        self.walked += steps.saturating_sub(SHORT_CHAIN_RECORDS);
        (steps <= most).then_some(found)
    }

    pub(crate) fn get(&mut self, key: &[u8], hash: u32, batches: &Batches) -> Option<RecordHandle> {
        let is_same = |handle: &RecordHandle| batches.key(*handle) == key;
        self.search(hash, |mut handles| (&mut handles).find(is_same))
            .unwrap_or_else(|| self.ordered(batches).get(key).copied())
    }

    /// The handles of `range`, which is not empty, whatever its limit. Only those that are `wanted`,
    /// which must hold for all that are newer than one for which it does.
    pub(crate) fn range<'a, W: Fn(&RecordHandle) -> bool + Copy>(
        &'a mut self,
        RangeRef { keys, direction, limit }: RangeRef<'_>,
        prefix: Option<u32>,
        batches: &Batches,
        wanted: W,
    ) -> impl Iterator<Item = RecordHandle> + use<'a, W> {
        let chained = prefix.and_then(|hash| self.chained(hash, keys, direction, batches, wanted));
        let mut handles = match chained {
            Some(handles) => Either::Left(handles.into_iter()),
            None => {
                let end = keys.end.map_or(Bound::Unbounded, Bound::Excluded);
                let handles =
                    self.ordered(batches).range::<[u8], _>((Bound::Included(keys.start), end));
                let handles = direction.arrange(handles.map(|(_, handle)| *handle)).filter(wanted);
                let first = handles.clone().take(limit.min(USUAL_ROWS));
                first.for_each(|handle| batches.prefetch(handle, WARMED_RECORD_BYTES));
                Either::Right(handles)
            }
        };
        std::iter::from_fn(move || match &mut handles {
            Either::Left(handles) => handles.next(),
            Either::Right(handles) => handles.next(),
        })
    }

    /// As [`Index::range`], for `keys` that all have this `hash`. `None` if the ordered map should be asked.
    fn chained(
        &mut self,
        hash: u32,
        keys: KeyRangeRef<'_>,
        direction: Direction,
        batches: &Batches,
        wanted: impl Fn(&RecordHandle) -> bool + Copy,
    ) -> Option<Handles> {
        if self.sorted.iter().all(|sorted| sorted.0 != hash) {
            let handles: Handles = self.search(hash, |all| all.take_while(wanted).collect())?;
            if handles.len() < KEPT_SORTED_RECORDS {
                return Some(newest_in_order(handles, keys, direction, batches));
            }
            let all = KeyRangeRef { start: &[], end: None };
            self.sorted.push((hash, newest_in_order(handles, all, Direction::Forward, batches)));
        }
        let (_, all) = self.sorted.iter().find(|sorted| sorted.0 == hash)?;
        let below = |bound: &[u8]| all.partition_point(|&handle| batches.key(handle) < bound);
        let within = &all[below(keys.start)..keys.end.map_or(all.len(), below)];
        Some(direction.arrange(within.iter().copied()).filter(wanted).collect())
    }

    fn ordered(&mut self, batches: &Batches) -> &BTreeMap<Key, RecordHandle> {
        let ordered = self.ordered.get_or_insert_with(|| {
            let settled = self.links.len() - self.open;
            let keyed = |link: &Link| (Key::from_slice(batches.key(link.handle)), link.handle);
            // Of equal keys, the map takes the last.
            let handles = self.links.range(..settled).map(keyed).collect();
            let mut ordered = Ordered { handles, ..Ordered::default() };
            for link in self.links.range(settled..) {
                ordered.insert(
                    batches.key(link.handle),
                    link.handle,
                    Some(self.links[settled].handle),
                );
            }
            ordered.into()
        });
        ordered.is_needed = true;
        &ordered.handles
    }

    /// Puts the open transaction beyond the reach of an abort.
    pub(crate) fn settle(&mut self) {
        self.open = 0;
        self.ordered.iter_mut().for_each(|ordered| ordered.hidden.clear());
    }

    /// Removes the open transaction's records, which `batches` still has.
    pub(crate) fn abort(&mut self, batches: &Batches) {
        self.sorted.clear();
        for _ in 0..std::mem::take(&mut self.open) {
            let link =
                self.links.pop_back().expect("the open transaction has a link for each record");
            let mask = self.buckets.len() - 1;
            let bucket = &mut self.buckets[link.hash as usize & mask];
            *bucket = match link.previous == bucket.newest {
                true => Bucket::default(),
                false => Bucket { newest: link.previous, ..*bucket },
            };
            self.ordered.as_mut().map(|ordered| ordered.handles.remove(batches.key(link.handle)));
        }
        if let Some(Ordered { handles, hidden, .. }) = self.ordered.as_deref_mut() {
            handles.extend(hidden.drain(..).map(|handle| (batches.key(handle).into(), handle)));
        }
    }

    /// Removes about `count` more of the ordered map's handles of the batches before `batch`, and says
    /// whether that goes on. A trim takes most of a tail, so one pass beats a lookup for each.
    pub(crate) fn trim_step(&mut self, batch: u32, count: usize) -> bool {
        let Some(Ordered { handles, trimmed_to, .. }) = self.ordered.as_deref_mut() else {
            return false;
        };
        let old = handles.extract_if(trimmed_to.clone().., |_, handle| handle.is_before(batch));
        old.take(count).map(|(key, _)| *trimmed_to = key).count() == count
    }

    /// Ends a trim, by removing all that is left of the `records` in the batches before `batch`.
    pub(crate) fn remove_before(&mut self, batch: u32, records: usize) {
        let len_before = self.links.len();
        self.links.drain(..records);
        self.sorted.clear();
        (self.first, self.walked) = (self.first.wrapping_add(records as u32), 0);
        // A busy store will fill the same room again; an idle one gives it all back.
        let room = if self.links.is_empty() { 0 } else { len_before.next_power_of_two() };
        if 2 * room < self.buckets.len() {
            self.links.shrink_to(room);
            self.resize(room);
        }
        self.ordered.take_if(|ordered| !std::mem::take(&mut ordered.is_needed));
        if let Some(Ordered { handles, hidden, trimmed_to, .. }) = self.ordered.as_deref_mut() {
            handles.retain(|_, handle| !handle.is_before(batch));
            hidden.retain(|handle| !handle.is_before(batch));
            trimmed_to.clear();
        }
    }
}

impl Ordered {
    /// The open transaction begins with `first_open`.
    fn insert(&mut self, key: &[u8], handle: RecordHandle, first_open: Option<RecordHandle>) {
        let hidden = self.handles.insert(Key::from_slice(key), handle);
        let is_settled =
            |it: &RecordHandle| first_open.is_some_and(|open| it.is_before(open.batch()));
        self.hidden.extend(hidden.filter(is_settled));
    }
}

/// Of `handles`, which are newest first, the newest of each key in `keys`.
fn newest_in_order(
    handles: Handles,
    keys: KeyRangeRef<'_>,
    direction: Direction,
    batches: &Batches,
) -> Handles {
    handles.iter().take(USUAL_ROWS).for_each(|&it| batches.prefetch(it, WARMED_RECORD_BYTES));
    let keyed = handles.into_iter().map(|handle| (batches.key(handle), handle));
    let mut keyed: SmallVec<[_; USUAL_ROWS]> =
        keyed.filter(|(key, _)| keys.contains(key)).collect();
    keyed.sort_by(|left, right| direction.order(left.0, right.0));
    keyed.dedup_by(|older, newer| compare_keys(older.0, newer.0).is_eq());
    keyed.into_iter().map(|(_, handle)| handle).collect()
}
