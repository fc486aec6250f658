//! Finds one store's known ranges, in one of three places:
//!
//! - single keys, present or absent, in a hash table;
//! - the newest span within each prefix, in another;
//! - all other spans in a B-tree, where they do not overlap.
//!
//! A key may be in all three. A write goes to each, and an empty one costs nothing.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use hashbrown::HashTable;
use tidemark_protocol::{Direction, KeyRangeRef, RangeRef, Record};

use super::single_row::SingleRow;
use super::span::Span;
use super::{Expiry, Hashes, InlineRange, Key, KeyHasher};
use crate::constants::ORDERED_FILTER_WORDS;
use crate::rows::RowSink;

/// Each `prefix` that it is given is a hash: that of the prefix of a key, or of all keys of a range.
pub(super) struct StoreIndex {
    pub(super) hasher: KeyHasher,
    pub(super) rows: HashTable<SingleRow>,
    pub(super) by_prefix: HashTable<Span>,
    /// By their starts.
    ordered: BTreeMap<Key, Span>,
    /// A Bloom filter of the prefixes that those have keys of. It spares most other keys the B-tree.
    ordered_prefixes: Filter,
    size_bytes: usize,
    hand: Hand,
}

type Filter = [u64; ORDERED_FILTER_WORDS];

/// How much of a range was known.
pub(super) enum Known {
    Nothing,
    /// All that comes before this.
    Until(InlineRange),
    All,
}

/// Where the CLOCK sweep goes on.
enum Hand {
    Rows(usize),
    ByPrefix(usize),
    Ordered(Key),
}

/// A table takes its bucket from the low bits, and a tag from the high ones.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// The entry that is most likely to have `hash`. It loads only control bytes.
#[inline]
pub(super) fn likely_entry<T>(table: &HashTable<T>, hash: u32) -> Option<&T> {
    table.iter_hash(widen(hash)).next()
}

/// Changes `span`, and adds the change of its size to `size_bytes`.
fn resizing<T>(size_bytes: &mut usize, span: &mut Span, change: impl FnOnce(&mut Span) -> T) -> T {
    *size_bytes -= span.size_bytes();
    let outcome = change(span);
    *size_bytes += span.size_bytes();
    outcome
}

impl StoreIndex {
    pub(super) fn new(hasher: KeyHasher) -> Self {
        let (rows, by_prefix, ordered, ordered_prefixes, size_bytes) = Default::default();
        Self { hasher, rows, by_prefix, ordered, ordered_prefixes, size_bytes, hand: Hand::Rows(0) }
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(super) fn row_of(&mut self, key: &[u8], hash: u32) -> Option<&mut SingleRow> {
        self.rows.find_mut(widen(hash), |single| single.is_of(hash, key))
    }

    pub(super) fn insert_row(&mut self, hash: u32, row: Record<'_>) {
        let is_same = |single: &SingleRow| single.is_of(hash, row.key);
        self.rows.entry(widen(hash), is_same, |single| widen(single.hash)).or_insert_with(|| {
            let single = SingleRow::new(hash, &row);
            self.size_bytes += single.size_bytes();
            single
        });
    }

    /// The bucket of the span of `prefix`. Prefixes with the same hash share it, so only the span's bounds
    /// tell whose it is.
    fn bucket_of(&self, prefix: Option<u32>) -> Option<usize> {
        self.by_prefix.find_bucket_index(widen(prefix?), |span| Some(span.hash) == prefix)
    }

    /// False if no ordered span has keys of `prefix`.
    #[inline]
    pub(super) fn may_be_ordered(&self, prefix: Option<u32>) -> bool {
        let has = |(word, bit): (usize, u64)| self.ordered_prefixes[word] & bit != 0;
        !self.ordered.is_empty() && prefix.is_none_or(|prefix| has(filter_bit(prefix)))
    }

    /// False if no span has keys of `prefix`.
    pub(super) fn may_have_span(&self, prefix: Option<u32>) -> bool {
        self.bucket_of(prefix).is_some() || self.may_be_ordered(prefix)
    }

    /// `filter` with the prefixes of `span` added.
    fn with_prefixes_of(&self, mut filter: Filter, span: &Span) -> Filter {
        match self.hasher.of_range(span.keys()).map(filter_bit) {
            Some((word, bit)) => filter[word] |= bit,
            None => filter.fill(u64::MAX),
        }
        filter
    }

    /// The span that has `key`.
    pub(super) fn span_of(&mut self, key: &[u8], prefix: Option<u32>) -> Option<&mut Span> {
        let (bucket, may_be_ordered) = (self.bucket_of(prefix), self.may_be_ordered(prefix));
        let hashed = bucket.and_then(|bucket| self.by_prefix.get_bucket_mut(bucket));
        let ordered = may_be_ordered.then_some(&mut self.ordered);
        hashed.filter(|span| span.contains(key)).or_else(|| ordered_at(ordered?, key))
    }

    /// The spans that may have some of `keys` or border on them, nearest to their start first.
    pub(super) fn spans_near<'a>(
        &'a self,
        keys: KeyRangeRef<'a>,
        prefix: Option<u32>,
        direction: Direction,
    ) -> impl Iterator<Item = &'a Span> {
        let KeyRangeRef { start, end } = keys;
        let (bucket, ordered) =
            (self.bucket_of(prefix), self.may_be_ordered(prefix).then_some(&self.ordered));
        let ordered = ordered.into_iter().flat_map(move |spans| {
            let below = spans.range::<[u8], _>((Unbounded, Excluded(start))).next_back();
            let within = spans.range::<[u8], _>((Included(start), end.map_or(Unbounded, Included)));
            direction.arrange(below.into_iter().chain(within)).map(|(_, span)| span)
        });
        let hashed = bucket.and_then(|bucket| self.by_prefix.get_bucket(bucket));
        hashed.into_iter().chain(ordered).filter(move |span| span.touches(keys))
    }

    pub(super) fn touches(&self, keys: KeyRangeRef<'_>, prefix: Option<u32>) -> bool {
        self.may_have_span(prefix)
            && self.spans_near(keys, prefix, Direction::Forward).next().is_some()
    }

    /// Adds to `rows` the first rows of `range`, from span to span, up to a gap.
    pub(super) fn read(
        &mut self,
        range: RangeRef<'_>,
        prefix: Option<u32>,
        expiry: Expiry<'_>,
        rows: &mut impl RowSink,
    ) -> Known {
        let (mut rest, mut empty_spans) = (None::<InlineRange>, 0);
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
            match (range.direction, span.end()) {
                (Direction::Forward, Some(end)) => rest.start = Key::from_slice(end),
                _ => rest.end = Some(start_of(span)),
            }
        };
        if let Some(rest) = rest.as_ref().filter(|_| empty_spans > 1) {
            let (from, to) = match range.direction {
                Direction::Forward => (range.keys.start, Some(&rest.start[..])),
                Direction::Reverse => (rest.end.as_deref().unwrap_or_default(), range.keys.end),
            };
            self.join_empty_spans(from, to);
        }
        if is_whole { Known::All } else { rest.map_or(Known::Nothing, Known::Until) }
    }

    /// So that the next read of a queue's head steps over one span, and not all that were emptied.
    fn join_empty_spans(&mut self, from: &[u8], to: Option<&[u8]>) {
        let spans = self.ordered.range::<[u8], _>((Included(from), to.map_or(Unbounded, Excluded)));
        let empty: Vec<_> =
            spans.filter(|(_, span)| span.is_empty()).map(|it| it.0.clone()).collect();
        for start in empty {
            let lower = ordered_below(&mut self.ordered, Some(&start)).map(|it| start_of(it));
            if let Some(lower) = lower {
                let joined = self.take_ordered(&lower).join(self.take_ordered(&start));
                self.put_ordered(joined);
            }
        }
    }

    /// Applies a put or a delete wherever its key is known, and says whether it was known to be
    /// absent. See `Span::insert` for `is_scarce`.
    pub(super) fn write(
        &mut self,
        row: Record<'_>,
        hashes: Hashes,
        expiry: Expiry<'_>,
        is_scarce: bool,
    ) -> bool {
        let mut was_absent = false;
        if let Some(single) = self.row_of(row.key, hashes.key) {
            was_absent = single.row().value.is_none();
            let before_bytes = single.size_bytes();
            single.write(&row);
            self.size_bytes += single.size_bytes();
            self.size_bytes -= before_bytes;
        }
        let write = |span: &mut Span| span.write(&row, expiry, is_scarce);
        if self.may_be_ordered(hashes.prefix)
            && let Some(span) = ordered_at(&mut self.ordered, row.key)
        {
            let start = start_of(span);
            was_absent |= resizing(&mut self.size_bytes, span, write);
            if *span.start() != *start || span.is_too_large() {
                let span = self.take_ordered(&start);
                self.put_ordered(span);
            }
        }
        if let Some(bucket) = self.bucket_of(hashes.prefix)
            && let Some(span) =
                self.by_prefix.get_bucket_mut(bucket).filter(|it| it.contains(row.key))
        {
            was_absent |= resizing(&mut self.size_bytes, span, write);
            if span.is_too_large() {
                let span = self.take_hashed(bucket);
                self.put_hashed(span.hash, span);
            }
        }
        was_absent
    }

    /// Makes the first of `keys` unknown. They are ascending, and a span that has the first loses
    /// all that it has of them, so that it is copied once. Its sides stay: one may be a long stretch
    /// of deletes at a queue's head, which is costly to learn again.
    pub(super) fn forget(&mut self, keys: &[&[u8]]) {
        let (key, Hashes { key: hash, prefix }) = (keys[0], self.hasher.of_key(keys[0]));
        if let Ok(entry) = self.rows.find_entry(widen(hash), |entry| entry.is_of(hash, key)) {
            self.size_bytes -= entry.remove().0.size_bytes();
        }
        if let Some(bucket) = self.bucket_of(prefix)
            && self.by_prefix.get_bucket(bucket).is_some_and(|span| span.contains(key))
        {
            self.take_hashed(bucket).around(keys).for_each(|side| self.insert_span(side));
        }
        if let Some(start) = ordered_at(&mut self.ordered, key).map(|it| start_of(it)) {
            self.take_ordered(&start).around(keys).for_each(|side| self.put_ordered(side));
        }
    }

    /// Adds a span, in place of whatever was known of its keys.
    pub(super) fn insert_span(&mut self, mut span: Span) {
        // A range across prefixes sees only ordered spans, so the gaps that it fills go there too.
        let is_alone = |&prefix: &u32| {
            let mut near = self.spans_near(span.keys(), Some(prefix), Direction::Forward);
            !self.may_be_ordered(Some(prefix))
                || near.all(|other| self.are_of_one_prefix(&span, other))
        };
        let Some(prefix) = self.hasher.of_range(span.keys()).filter(is_alone) else {
            return self.insert_ordered(span);
        };
        match self.bucket_of(Some(prefix)).map(|bucket| self.take_hashed(bucket)) {
            Some(old) if old.touches(span.keys()) && self.are_of_one_prefix(&span, &old) => {
                let [below, above] = old.without(span.keys());
                span = [below, Some(span), above]
                    .into_iter()
                    .flatten()
                    .reduce(Span::join)
                    .expect("one is there");
            }
            Some(old) => self.insert_ordered(old),
            None => {}
        }
        self.put_hashed(prefix, span);
    }

    fn are_of_one_prefix(&self, span: &Span, other: &Span) -> bool {
        self.hasher.prefix.of_range(span.keys()) == self.hasher.prefix.of_range(other.keys())
    }

    fn insert_ordered(&mut self, mut span: Span) {
        let last = span.end().map_or(Unbounded, Included);
        let touched = self.ordered.range::<[u8], _>((Unbounded, last)).rev();
        let touched = touched.take_while(|(_, old)| old.reaches(Some(span.start())));
        for start in touched.map(|(start, _)| start.clone()).collect::<Vec<_>>() {
            let old = self.take_ordered(&start);
            let [below, above] = match (old.borders_on(&span), span.borders_on(&old)) {
                (true, _) => [Some(old), None],
                (_, true) => [None, Some(old)],
                _ => old.without(span.keys()),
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
    fn put_hashed(&mut self, prefix: u32, mut span: Span) {
        if span.is_too_large() {
            let mut parts = span.split();
            span = parts.pop().expect("a span has a last part");
            parts.into_iter().for_each(|part| self.insert_ordered(part));
        }
        span.hash = prefix;
        self.size_bytes += span.size_bytes();
        self.by_prefix.insert_unique(widen(prefix), span, |span| widen(span.hash));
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
        let replaced = self.ordered.insert(start_of(&span), span);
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
                    self.by_prefix.shrink_to(2 * self.by_prefix.len(), |span| widen(span.hash));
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

fn start_of(span: &Span) -> Key {
    Key::from_slice(span.start())
}

fn filter_bit(prefix: u32) -> (usize, u64) {
    ((prefix / u64::BITS) as usize % ORDERED_FILTER_WORDS, 1 << (prefix % u64::BITS))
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
