//! Finds one store's known ranges, in one of three places:
//!
//! - single keys, present or absent, in a hash table;
//! - the newest span within each prefix, in another;
//! - all other spans in a B-tree, where they do not overlap.
//!
//! A key may be in all three. A write goes to each, and an empty one costs nothing.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound::{Excluded, Included, Unbounded};

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use tidemark_env::Prefetches;
use tidemark_protocol::{Direction, KeyRangeRef, Prefix, RangeRef, Record};

use super::budget::Credit;
use super::span::Span;
use super::{Expiry, InlineRange, Key, Step, packed_row, prefetch_bucket, widen};
use crate::constants::{ORDERED_FILTER_WORDS, WARMED_ROW_BYTES};
use crate::rows::RowSink;

/// What a single row takes beside its bytes: its share of the table, and its allocation's header.
const ROW_OVERHEAD_BYTES: usize = 2 * size_of::<RowEntry>() + 16;

pub(crate) struct StoreIndex {
    prefix: Prefix,
    hasher: FixedState,
    rows: HashTable<RowEntry>,
    by_prefix: HashTable<Span>,
    /// By their starts.
    ordered: BTreeMap<Key, Span>,
    /// A Bloom filter of the prefixes that those have keys of. It spares most other keys the B-tree.
    ordered_prefixes: Filter,
    size_bytes: usize,
    hand: Hand,
}

type Filter = [u64; ORDERED_FILTER_WORDS];

/// Where a key would be among the single rows, and among the spans of prefixes.
#[derive(Clone, Copy)]
pub(crate) struct Hashes {
    row: Option<u32>,
    prefix: Option<u32>,
}

struct RowEntry {
    packed: Box<[u8]>,
    /// Spares the table a visit to each row when it grows.
    hash: u32,
    credit: Credit,
}

/// Where the CLOCK sweep goes on.
enum Hand {
    Rows(usize),
    ByPrefix(usize),
    Ordered(Key),
}

impl RowEntry {
    fn size_bytes(&self) -> usize {
        ROW_OVERHEAD_BYTES + self.packed.len()
    }

    fn is_of(&self, hash: u32, key: &[u8]) -> bool {
        self.hash == hash && packed_row::first(&self.packed).key == key
    }
}

fn pack(row: &Record<'_>) -> Box<[u8]> {
    let mut packed = Vec::with_capacity(packed_row::size_bytes(row));
    packed_row::append(&mut packed, row);
    packed.into()
}

/// Changes `span`, and adds the change of its size to `size_bytes`.
fn resizing<T>(size_bytes: &mut usize, span: &mut Span, change: impl FnOnce(&mut Span) -> T) -> T {
    *size_bytes -= span.size_bytes();
    let outcome = change(span);
    *size_bytes += span.size_bytes();
    outcome
}

impl StoreIndex {
    pub(super) fn new(prefix: Prefix, seed: u64) -> Self {
        let (rows, by_prefix, ordered, ordered_prefixes) = Default::default();
        let hasher = FixedState::with_seed(seed);
        Self {
            prefix,
            hasher,
            rows,
            by_prefix,
            ordered,
            ordered_prefixes,
            size_bytes: 0,
            hand: Hand::Rows(0),
        }
    }

    /// Without a prefix all spans were ordered, and the filter has let every key pass. They stay so.
    pub(super) fn set_prefix(&mut self, prefix: Prefix) {
        assert_eq!(self.prefix, Prefix::NONE, "spans would be lost in the hash table");
        self.prefix = prefix;
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(super) fn hash(&self, bytes: &[u8]) -> u32 {
        self.hasher.hash_one(bytes) as u32
    }

    /// For [`StoreIndex::prefetch`]. Unless `key` `is_row`'s, it is the start of a range.
    pub(crate) fn hashes(&self, key: &[u8], is_row: bool) -> Hashes {
        let prefix = self.prefix.of(key).filter(|_| !self.by_prefix.is_empty());
        let row = (is_row && !self.rows.is_empty()).then(|| self.hash(key));
        Hashes { row, prefix: prefix.map(|prefix| self.hash(prefix)) }
    }

    /// Takes one step toward what a write needs, or a key that `is_read`.
    pub(crate) fn prefetch(
        &self,
        hashes: Hashes,
        step: Step,
        is_read: bool,
        hints: &mut Prefetches,
    ) {
        let row = hashes.row.filter(|_| step != Step::Row);
        if let Some(entry) = row.and_then(|hash| prefetch_bucket(&self.rows, hash, step, hints)) {
            hints.add(&entry.packed[..entry.packed.len().min(WARMED_ROW_BYTES)]);
        }
        let prefix = hashes.prefix.filter(|_| step != Step::Row || !is_read);
        match prefix.and_then(|hash| prefetch_bucket(&self.by_prefix, hash, step, hints)) {
            Some(span) if step == Step::Entry => span.prefetch(is_read, hints),
            Some(span) => span.prefetch_last_row(hints),
            None => {}
        }
    }

    pub(super) fn get_row(&mut self, key: &[u8]) -> Option<Record<'_>> {
        let hash = (!self.rows.is_empty()).then(|| self.hash(key))?;
        let entry = self.rows.find_mut(widen(hash), |entry| entry.is_of(hash, key))?;
        entry.credit.earn(entry.packed.len(), entry.size_bytes());
        Some(packed_row::first(&entry.packed))
    }

    pub(super) fn insert_row(&mut self, hash: u32, row: Record<'_>) {
        let is_same = |entry: &RowEntry| entry.is_of(hash, row.key);
        self.rows.entry(widen(hash), is_same, |entry| widen(entry.hash)).or_insert_with(|| {
            let mut entry = RowEntry { packed: pack(&row), hash, credit: Credit::default() };
            entry.credit = Credit::new(entry.size_bytes());
            self.size_bytes += entry.size_bytes();
            entry
        });
    }

    /// The bucket of the span of `prefix`.
    fn bucket_of(&self, prefix: Option<&[u8]>) -> Option<usize> {
        let prefix = prefix.filter(|_| !self.by_prefix.is_empty())?;
        let is_same = |span: &Span| span.start.starts_with(prefix);
        self.by_prefix.find_bucket_index(widen(self.hash(prefix)), is_same)
    }

    /// False if no ordered span has keys of `prefix`.
    fn may_be_ordered(&self, prefix: Option<&[u8]>) -> bool {
        let has = |(word, bit): (usize, u64)| self.ordered_prefixes[word] & bit != 0;
        !self.ordered.is_empty() && prefix.is_none_or(|prefix| has(self.filter_bit(prefix)))
    }

    fn filter_bit(&self, prefix: &[u8]) -> (usize, u64) {
        let hash = self.hash(prefix);
        ((hash / u64::BITS) as usize % ORDERED_FILTER_WORDS, 1 << (hash % u64::BITS))
    }

    /// `filter` with the prefixes of `span` added.
    fn with_prefixes_of(&self, mut filter: Filter, span: &Span) -> Filter {
        match self.prefix.of_range(span.keys()).map(|prefix| self.filter_bit(prefix)) {
            Some((word, bit)) => filter[word] |= bit,
            None => filter.fill(u64::MAX),
        }
        filter
    }

    /// The span that has `key`.
    pub(super) fn span_of(&mut self, key: &[u8]) -> Option<&mut Span> {
        let prefix = self.prefix.of(key);
        let (bucket, may_be_ordered) = (self.bucket_of(prefix), self.may_be_ordered(prefix));
        let hashed = bucket.and_then(|bucket| self.by_prefix.get_bucket_mut(bucket));
        let ordered = may_be_ordered.then_some(&mut self.ordered);
        hashed.filter(|span| span.contains(key)).or_else(|| ordered_at(ordered?, key))
    }

    /// The spans that may have some of `keys` or border on them, nearest to their start first.
    pub(super) fn spans_near<'a>(
        &'a self,
        keys: KeyRangeRef<'a>,
        direction: Direction,
    ) -> impl Iterator<Item = &'a Span> {
        let (prefix, KeyRangeRef { start, end }) = (self.prefix.of_range(keys), keys);
        let (bucket, ordered) =
            (self.bucket_of(prefix), self.may_be_ordered(prefix).then_some(&self.ordered));
        let ordered = ordered.into_iter().flat_map(move |spans| {
            let below = spans.range::<[u8], _>((Unbounded, Excluded(start))).next_back();
            let within = spans.range::<[u8], _>((Included(start), end.map_or(Unbounded, Included)));
            direction.arrange(below.into_iter().chain(within)).map(|(_, span)| span)
        });
        let hashed = bucket.and_then(|bucket| self.by_prefix.get_bucket(bucket));
        hashed.into_iter().chain(ordered).filter(move |span| span.touches(start, end))
    }

    pub(super) fn touches(&self, keys: KeyRangeRef<'_>) -> bool {
        self.spans_near(keys, Direction::Forward).next().is_some()
    }

    /// Adds to `rows` the first rows of `range`, from span to span. Gives what is left at a gap.
    pub(super) fn read(
        &mut self,
        range: RangeRef<'_>,
        expiry: Expiry,
        rows: &mut impl RowSink,
    ) -> Option<InlineRange> {
        let (mut rest, mut empty_spans) = (None::<InlineRange>, 0);
        let prefix = self.prefix.of_range(range.keys);
        let (bucket, may_be_ordered) = (self.bucket_of(prefix), self.may_be_ordered(prefix));
        let is_whole = loop {
            let left = rest.as_ref().map_or(range, InlineRange::as_ref);
            let KeyRangeRef { start, end } = left.keys;
            let hashed = bucket.and_then(|bucket| self.by_prefix.get_bucket_mut(bucket));
            let span = match range.direction {
                Direction::Forward => hashed
                    .filter(|it| it.contains(start))
                    .or_else(|| may_be_ordered.then(|| ordered_at(&mut self.ordered, start))?),
                Direction::Reverse => hashed
                    .filter(|it| it.is_just_below(end))
                    .or_else(|| may_be_ordered.then(|| ordered_below(&mut self.ordered, end))?),
            };
            let (Some(span), len_before) = (span, rows.count()) else { break false };
            if resizing(&mut self.size_bytes, span, |span| span.read(left, expiry, rows)) {
                break true;
            }
            empty_spans += usize::from(span.is_empty());
            let rest = rest.get_or_insert_with(|| range.into());
            rest.limit -= rows.count() - len_before;
            match (range.direction, &span.end) {
                (Direction::Forward, Some(end)) => rest.start = end.clone(),
                _ => rest.end = Some(span.start.clone()),
            }
        };
        if let Some(rest) = rest.as_ref().filter(|_| empty_spans > 1) {
            let (from, to) = match range.direction {
                Direction::Forward => (range.keys.start, Some(&rest.start[..])),
                Direction::Reverse => (rest.end.as_deref().unwrap_or_default(), range.keys.end),
            };
            self.join_empty_spans(from, to);
        }
        (!is_whole).then(|| rest.unwrap_or_else(|| range.into()))
    }

    /// So that the next read of a queue's head steps over one span, and not all that were emptied.
    fn join_empty_spans(&mut self, from: &[u8], to: Option<&[u8]>) {
        let spans = self.ordered.range::<[u8], _>((Included(from), to.map_or(Unbounded, Excluded)));
        let empty: Vec<_> =
            spans.filter(|(_, span)| span.is_empty()).map(|it| it.0.clone()).collect();
        for start in empty {
            let lower =
                ordered_below(&mut self.ordered, Some(&start)).map(|span| span.start.clone());
            if let Some(lower) = lower {
                let joined = self.take_ordered(&lower).join(self.take_ordered(&start));
                self.put_ordered(joined);
            }
        }
    }

    /// Applies a put or a delete wherever its key is known, and says whether it was known to be
    /// absent. See `Span::insert` for `is_scarce`.
    pub(super) fn write(&mut self, row: Record<'_>, expiry: Expiry, is_scarce: bool) -> bool {
        let mut was_absent = false;
        if let Some(hash) = (!self.rows.is_empty()).then(|| self.hash(row.key))
            && let Some(entry) = self.rows.find_mut(widen(hash), |it| it.is_of(hash, row.key))
        {
            was_absent = packed_row::first(&entry.packed).value.is_none();
            if !packed_row::overwrite(&mut entry.packed, &row) {
                self.size_bytes -= entry.size_bytes();
                entry.packed = pack(&row);
                self.size_bytes += entry.size_bytes();
            }
        }
        let write = |span: &mut Span| span.write(&row, expiry, is_scarce);
        if self.may_be_ordered(self.prefix.of(row.key))
            && let Some(span) = ordered_at(&mut self.ordered, row.key)
        {
            let start = span.start.clone();
            was_absent |= resizing(&mut self.size_bytes, span, write);
            if span.start != start || span.is_too_large() {
                let span = self.take_ordered(&start);
                self.put_ordered(span);
            }
        }
        if let Some(bucket) = self.bucket_of(self.prefix.of(row.key))
            && let Some(span) =
                self.by_prefix.get_bucket_mut(bucket).filter(|it| it.contains(row.key))
        {
            was_absent |= resizing(&mut self.size_bytes, span, write);
            if span.is_too_large() {
                let span = self.take_hashed(bucket);
                self.put_hashed(span);
            }
        }
        was_absent
    }

    /// Makes the first of `keys` unknown. They are ascending, and a span that has the first loses
    /// all that it has of them, so that it is copied once. Its sides stay: one may be a long stretch
    /// of deletes at a queue's head, which is costly to learn again.
    pub(super) fn forget(&mut self, keys: &[&[u8]]) {
        let (key, hash) = (keys[0], self.hash(keys[0]));
        if let Ok(entry) = self.rows.find_entry(widen(hash), |entry| entry.is_of(hash, key)) {
            self.size_bytes -= entry.remove().0.size_bytes();
        }
        if let Some(bucket) = self.bucket_of(self.prefix.of(key))
            && self.by_prefix.get_bucket(bucket).is_some_and(|span| span.contains(key))
        {
            self.take_hashed(bucket).around(keys).for_each(|side| self.insert_span(side));
        }
        if let Some(start) = ordered_at(&mut self.ordered, key).map(|span| span.start.clone()) {
            self.take_ordered(&start).around(keys).for_each(|side| self.put_ordered(side));
        }
    }

    /// Adds a span, in place of whatever was known of its keys.
    pub(super) fn insert_span(&mut self, mut span: Span) {
        // A range across prefixes sees only ordered spans, so the gaps that it fills go there too.
        let is_alone = |&prefix: &&[u8]| {
            let mut near = self.spans_near(span.keys(), Direction::Forward);
            !self.may_be_ordered(Some(prefix))
                || near.all(|other| self.prefix.of_range(other.keys()) == Some(prefix))
        };
        let Some(prefix) = self.prefix.of_range(span.keys()).filter(is_alone) else {
            return self.insert_ordered(span);
        };
        match self.bucket_of(Some(prefix)).map(|bucket| self.take_hashed(bucket)) {
            Some(old) if old.touches(&span.start, span.end.as_deref()) => {
                let [below, above] = old.without(&span);
                span = [below, Some(span), above]
                    .into_iter()
                    .flatten()
                    .reduce(Span::join)
                    .expect("one is there");
            }
            Some(old) => self.insert_ordered(old),
            None => {}
        }
        self.put_hashed(span);
    }

    fn insert_ordered(&mut self, mut span: Span) {
        let last = span.end.as_deref().map_or(Unbounded, Included);
        let touched = self.ordered.range::<[u8], _>((Unbounded, last)).rev();
        let touched = touched.take_while(|(_, old)| old.reaches(Some(&span.start)));
        for start in touched.map(|(start, _)| start.clone()).collect::<Vec<_>>() {
            let old = self.take_ordered(&start);
            let [below, above] = match (old.borders_on(&span), span.borders_on(&old)) {
                (true, _) => [Some(old), None],
                (_, true) => [None, Some(old)],
                _ => old.without(&span),
            };
            match above {
                Some(above) if span.should_join(&above) => span = span.join(above),
                above => above.into_iter().for_each(|above| self.put_ordered(above)),
            }
            match below {
                Some(below) if below.should_join(&span) => span = below.join(span),
                below => below.into_iter().for_each(|below| self.put_ordered(below)),
            }
        }
        self.put_ordered(span);
    }

    fn take_hashed(&mut self, bucket: usize) -> Span {
        let span = self.by_prefix.get_bucket_entry(bucket).ok().expect("it was found").remove().0;
        self.size_bytes -= span.size_bytes();
        span
    }

    /// For a prefix that has no span. Of a large one, only the top stays in the hash table.
    fn put_hashed(&mut self, mut span: Span) {
        if span.is_too_large() {
            let mut parts = span.split();
            span = parts.pop().expect("a span has a last part");
            parts.into_iter().for_each(|part| self.insert_ordered(part));
        }
        let (prefix, hasher) = (self.prefix, &self.hasher);
        let hash = |span: &Span| prefix_hash(hasher, prefix, span);
        self.size_bytes += span.size_bytes();
        self.by_prefix.insert_unique(hash(&span), span, hash);
    }

    fn take_ordered(&mut self, start: &[u8]) -> Span {
        let span = self.ordered.remove(start).expect("it was found");
        self.size_bytes -= span.size_bytes();
        span
    }

    /// For a span that overlaps no other.
    fn put_ordered(&mut self, span: Span) {
        if span.is_too_large() {
            return span.split().into_iter().for_each(|part| self.put_ordered(part));
        }
        self.size_bytes += span.size_bytes();
        self.ordered_prefixes = self.with_prefixes_of(self.ordered_prefixes, &span);
        let replaced = self.ordered.insert(span.start.clone(), span);
        assert!(replaced.is_none(), "two spans start at one key");
    }

    /// Moves the CLOCK's hand until it has evicted `wanted_bytes`. Says whether it came round first.
    pub(super) fn sweep(&mut self, wanted_bytes: usize) -> bool {
        let aim_bytes = self.size_bytes.saturating_sub(wanted_bytes.max(1));
        while self.size_bytes > aim_bytes {
            match &mut self.hand {
                Hand::Rows(bucket) if *bucket >= self.rows.num_buckets() => {
                    self.rows.shrink_to(2 * self.rows.len(), |entry| widen(entry.hash));
                    self.hand = Hand::ByPrefix(0);
                }
                Hand::Rows(bucket) => {
                    if let Ok(mut entry) = self.rows.get_bucket_entry(*bucket)
                        && let size_bytes = entry.get().size_bytes()
                        && !entry.get_mut().credit.pay(size_bytes)
                    {
                        self.size_bytes -= entry.remove().0.size_bytes();
                    }
                    *bucket += 1;
                }
                Hand::ByPrefix(bucket) if *bucket >= self.by_prefix.num_buckets() => {
                    let (prefix, hasher) = (self.prefix, &self.hasher);
                    self.by_prefix.shrink_to(2 * self.by_prefix.len(), |span| {
                        prefix_hash(hasher, prefix, span)
                    });
                    self.hand = Hand::Ordered(Key::new());
                }
                Hand::ByPrefix(bucket) => {
                    if let Ok(mut entry) = self.by_prefix.get_bucket_entry(*bucket)
                        && !stays(entry.get_mut())
                    {
                        self.size_bytes -= entry.remove().0.size_bytes();
                    }
                    *bucket += 1;
                }
                Hand::Ordered(from) => {
                    let unpaid =
                        self.ordered.extract_if(from.clone().., |_, span| !stays(span)).next();
                    let Some((start, span)) = unpaid else { break };
                    (self.size_bytes, *from) = (self.size_bytes - span.size_bytes(), start);
                }
            }
        }
        let came_round = self.size_bytes > aim_bytes || self.size_bytes == 0;
        if came_round {
            let add = |filter, span| self.with_prefixes_of(filter, span);
            self.ordered_prefixes = self.ordered.values().fold(Filter::default(), add);
            self.hand = Hand::Rows(0);
        }
        came_round
    }
}

fn stays(span: &mut Span) -> bool {
    let size_bytes = span.size_bytes();
    span.credit.pay(size_bytes)
}

fn prefix_hash(hasher: &FixedState, prefix: Prefix, span: &Span) -> u64 {
    widen(hasher.hash_one(prefix.of(&span.start).expect("the span is within a prefix")) as u32)
}

/// The span that has `key`.
fn ordered_at<'a>(spans: &'a mut BTreeMap<Key, Span>, key: &[u8]) -> Option<&'a mut Span> {
    let (_, span) = spans.range_mut::<[u8], _>((Unbounded, Included(key))).next_back()?;
    span.ends_above(key).then_some(span)
}

/// The span that has the keys just below `end`.
fn ordered_below<'a>(
    spans: &'a mut BTreeMap<Key, Span>,
    end: Option<&[u8]>,
) -> Option<&'a mut Span> {
    let (_, span) =
        spans.range_mut::<[u8], _>((Unbounded, end.map_or(Unbounded, Excluded))).next_back()?;
    span.reaches(end).then_some(span)
}
