//! What a range asks of every run, and which SSTs their metadata rules out for it.

use std::ops::Range;

use tidemark_protocol::{CLIPPED_KEY_BYTES, Direction, KeyRangeRef, RangeRef, Tag};

use super::source::Source;
use crate::format::abbreviated_key;
use crate::sst::{LedKey, LedRange, TableFile};

#[derive(Clone, Copy)]
pub struct RangeQuery<'a> {
    pub source: &'a Source<'a>,
    pub keys: KeyRangeRef<'a>,
    pub direction: Direction,
    /// Its page ends once it has this many rows, or this many bytes.
    pub max_rows: usize,
    pub max_bytes: usize,
    /// How many leading bytes all its keys have in common.
    common_bytes: u32,
    /// The prefix that the whole range shares, if it does.
    prefix: Option<SharedPrefix>,
}

#[derive(Clone, Copy)]
struct SharedPrefix {
    hash: u64,
    /// Set if the range stays within one member of a family.
    tag: Option<Tag>,
    /// With that tag.
    len: usize,
    /// The bounds of [`abbreviated_key::suffix`] within the range.
    suffixes: [u64; 2],
}

impl<'a> RangeQuery<'a> {
    pub fn new(source: &'a Source<'a>, range: RangeRef<'a>, max_bytes: usize) -> Self {
        let RangeRef { keys, direction, limit: max_rows } = range;
        let prefix = source.prefix.of_range(keys).map(|prefix| {
            let hash = abbreviated_key::hash(prefix);
            let tag = (source.settings.tag_of(keys.start))
                .filter(|_| source.settings.range_prefix().of_range(keys).is_some());
            let len = prefix.len() + tag.map_or(0, |_| Tag::BYTES);
            let end = keys.end.filter(|end| end.starts_with(&keys.start[..len]));
            let highest = end.map_or(u64::MAX, |end| abbreviated_key::suffix(end, len));
            let suffixes = [abbreviated_key::suffix(keys.start, len), highest];
            SharedPrefix { hash, tag, len, suffixes }
        });
        let common_bytes = keys.end.map_or(0, |end| abbreviated_key::shared_bytes(keys.start, end));
        let common_bytes = common_bytes.max(prefix.map_or(0, |prefix| prefix.len)) as u32;
        Self { source, keys, direction, max_rows, max_bytes, common_bytes, prefix }
    }

    pub fn range(&self) -> RangeRef<'a> {
        RangeRef { keys: self.keys, direction: self.direction, limit: self.max_rows }
    }

    pub fn is_empty(&self) -> bool {
        self.range().is_empty()
    }

    /// Abbreviates one of its keys. Of two keys, one with a lower rank comes first. Equal ranks say nothing.
    #[inline]
    pub fn rank(&self, key: &[u8]) -> u64 {
        let rank = abbreviated_key::suffix(key, self.common_bytes as usize);
        if self.direction == Direction::Forward { rank } else { !rank }
    }

    /// The key at which an earlier page has ended, if this is what was left of its range.
    pub fn begins_after(&self) -> Option<&'a [u8]> {
        match self.direction {
            Direction::Forward => self.keys.start.strip_suffix(&[0]),
            Direction::Reverse => self.keys.end,
        }
    }

    pub fn bounds(&self) -> LedRange<'a> {
        LedRange::new(self.keys)
    }

    /// The hash of the range's prefix, if the file knows prefixes of that kind.
    pub fn prefix_hash(&self, file: &TableFile) -> Option<u64> {
        self.prefix_in(file).map(|prefix| prefix.hash)
    }

    fn prefix_in(&self, file: &TableFile) -> Option<&SharedPrefix> {
        self.prefix.as_ref().filter(|_| file.prefix == self.source.prefix)
    }

    /// The bounds of the file's suffixes after the range's prefix, if it knows prefixes of that kind.
    pub fn suffixes(&self, file: &TableFile) -> Option<[u64; 2]> {
        self.prefix_in(file).map(|prefix| file.suffixes(prefix.tag))
    }

    /// How many rows the file's filter says that it has for the range, if that takes in all of its prefix there.
    pub fn counted_rows(&self, file: &TableFile) -> Option<u8> {
        let &SharedPrefix { hash, tag, suffixes: [lowest, highest], .. } = self.prefix_in(file)?;
        let [file_lowest, file_highest] = file.suffixes(tag);
        let is_whole = lowest <= file_lowest && file_highest <= highest;
        file.loaded().filter(|_| is_whole)?.prefixes.count(hash)
    }

    /// Whether the manifest alone shows that the file has nothing for this query.
    pub fn rules_out(&self, file: &TableFile) -> bool {
        let is_outside = |&SharedPrefix { suffixes: [lowest, highest], tag, .. }: &_| {
            let [file_lowest, file_highest] = file.suffixes(tag);
            file_highest.min(highest) < file_lowest.max(lowest)
        };
        self.source.has_expired(file) || self.prefix_in(file).is_some_and(is_outside)
    }

    /// For a loaded file whose bounds in the manifest meet the range: whether its whole bounds do too.
    pub fn overlaps(&self, file: &TableFile) -> bool {
        let longest_bytes = self.keys.start.len().max(self.keys.end.map_or(0, <[u8]>::len));
        longest_bytes <= CLIPPED_KEY_BYTES
            || file.loaded().is_none_or(|loaded| loaded.index_filter.overlaps(self.keys))
    }

    /// Whether the file may contain `key`, which is in the range, or a key that comes before it.
    pub fn may_reach(&self, file: &TableFile, key: &[u8]) -> bool {
        let suffix = (self.prefix_in(file))
            .map(|prefix| (abbreviated_key::suffix(key, prefix.len), file.suffixes(prefix.tag)));
        match self.direction {
            Direction::Forward => {
                suffix.is_none_or(|(it, [lowest, _])| lowest <= it)
                    && !file.is_above(LedKey::new(key))
            }
            Direction::Reverse => {
                suffix.is_none_or(|(it, [_, highest])| highest >= it)
                    && !file.is_below(LedKey::new(key))
            }
        }
    }

    /// The one of `items`, which are in key order, that it comes to first.
    pub fn first<'t, T>(&self, items: &'t [T]) -> Option<&'t T> {
        if self.direction == Direction::Forward { items.first() } else { items.last() }
    }

    /// Takes the [first](RangeQuery::first) away.
    pub fn drop_first<T>(&self, items: &mut &[T]) {
        match self.direction {
            Direction::Forward => items.split_off_first(),
            Direction::Reverse => items.split_off_last(),
        };
    }

    pub fn first_row(&self, rows: &Range<usize>) -> usize {
        if self.direction == Direction::Forward { rows.start } else { rows.end - 1 }
    }

    /// Those of `count` rows in key order that are in the range.
    pub fn within(&self, count: usize, below: impl Fn(&[u8]) -> usize) -> Range<usize> {
        below(self.keys.start)..self.keys.end.map_or(count, below)
    }
}
