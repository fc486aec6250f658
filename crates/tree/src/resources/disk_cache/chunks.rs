//! Which chunks of a file are in the disk cache, and which of them are hot.

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use tidemark_env::Prefetches;

/// The unit of the disk cache. Larger chunks keep more cold rows beside the hot ones. Each takes three
/// bits of memory, which is 24 MB for a terabyte. See journal/chunks.md.
pub const CHUNK_BYTES: u64 = 16 << 10;
/// A file's last chunk takes a whole number of these on a disk.
const PAGE_BYTES: u64 = 4 << 10;
const WORD_BITS: u64 = u64::BITS as u64;

/// Some chunks of one file, as a bitmap.
#[derive(Clone, Debug, Default)]
pub struct ChunkSet(Vec<u64>);

impl ChunkSet {
    /// Whether it has no chunk.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    /// The chunks that are in either.
    #[must_use]
    pub fn or(&self, other: &Self) -> Self {
        self.combine(other, |own, other| own | other)
    }

    /// The chunks that are in both.
    #[must_use]
    pub fn and(&self, other: &Self) -> Self {
        self.combine(other, |own, other| own & other)
    }

    /// Its chunks that are not in `other`.
    #[must_use]
    pub fn without(&self, other: &Self) -> Self {
        self.combine(other, |own, other| own & !other)
    }

    /// A bit for each chunk up to its last, the first chunk's lowest.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::from_iter(self.0.iter().flat_map(|word| word.to_le_bytes()));
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        bytes
    }

    fn combine(&self, other: &Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        let words = 0..self.0.len().max(other.0.len());
        Self(words.map(|index| combine(self.word(index), other.word(index))).collect())
    }

    fn word(&self, index: usize) -> u64 {
        self.0.get(index).copied().unwrap_or(0)
    }

    fn of_numbers(numbers: Range<u64>) -> Self {
        let mut words = vec![0; numbers.end.div_ceil(WORD_BITS) as usize];
        masks(numbers).for_each(|(index, mask)| words[index] = mask);
        Self(words)
    }

    fn contains(&self, number: u64) -> bool {
        self.word((number / WORD_BITS) as usize) >> (number % WORD_BITS) & 1 == 1
    }
}

/// The bits of the chunks with these `numbers`, word by word.
#[inline]
fn masks(numbers: Range<u64>) -> impl Iterator<Item = (usize, u64)> {
    let end = if numbers.is_empty() { 0 } else { numbers.end.div_ceil(WORD_BITS) };
    (numbers.start / WORD_BITS..end).map(move |index| {
        let below = numbers.start.saturating_sub(index * WORD_BITS);
        let above = ((index + 1) * WORD_BITS).saturating_sub(numbers.end);
        (index as usize, u64::MAX << below & u64::MAX >> above)
    })
}

/// The state of each chunk of one file. Reads use it without a lock.
///
/// A chunk is *hot* if it has been read, or is expected to be. [Ageing](ChunkMap::age) turns read
/// chunks into expected ones, and expected ones into cold ones. A chunk need not be cached to be hot.
pub struct ChunkMap {
    size_bytes: u64,
    /// The binary logarithm of a chunk's size.
    shift: u32,
    chunks: u32,
    cached_chunks: AtomicU32,
    removals: AtomicU32,
    words: Box<[Word]>,
}

/// The bits of 64 chunks.
#[derive(Default)]
struct Word {
    cached: AtomicU64,
    read: AtomicU64,
    expected: AtomicU64,
}

impl ChunkMap {
    /// For a file that has no chunk cached. `chunk_bytes` is a power of two.
    pub fn new(size_bytes: u64, chunk_bytes: u64) -> Self {
        let (chunks, shift) = (size_bytes.div_ceil(chunk_bytes) as u32, chunk_bytes.ilog2());
        let words = (0..chunks.div_ceil(u64::BITS)).map(|_| Word::default()).collect();
        Self { size_bytes, shift, chunks, cached_chunks: 0.into(), removals: 0.into(), words }
    }

    /// The size of the file.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Whether every chunk is cached.
    #[inline]
    pub fn is_whole(&self) -> bool {
        self.cached_chunks.load(SeqCst) == self.chunks
    }

    /// Whether no chunk is cached.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.cached_chunks.load(SeqCst) == 0
    }

    /// Whether `range` is within the file, and all its chunks are cached.
    #[inline]
    pub fn has(&self, range: &Range<u64>) -> bool {
        let is_cached =
            |(index, mask): (usize, u64)| self.words[index].cached.load(SeqCst) & mask == mask;
        range.start <= range.end
            && range.end <= self.size_bytes
            && (self.is_whole() || masks(self.numbers(range)).all(is_cached))
    }

    /// How often the file has left the cache altogether. Its bytes are then stored anew.
    pub fn removals(&self) -> u32 {
        self.removals.load(SeqCst)
    }

    /// Prefetches what a read at `position` is going to mark.
    #[inline]
    pub fn prefetch(&self, position: u64, hints: &mut Prefetches) {
        let word = self.words.get(((position >> self.shift) / WORD_BITS) as usize);
        word.inspect(|word| hints.add(&word.read));
    }

    /// Marks the chunks of `range` as read. Those that are marked are not written again, so that cores
    /// share their cache line.
    #[inline]
    pub fn note_read(&self, range: &Range<u64>) {
        for (index, mask) in masks(self.numbers(range)) {
            if self.words[index].read.load(Relaxed) & mask != mask {
                self.words[index].read.fetch_or(mask, Relaxed);
            }
        }
    }

    /// Marks the chunks of `range` as expected to be read.
    pub fn expect(&self, range: &Range<u64>) {
        for (index, mask) in masks(self.numbers(range)) {
            self.words[index].expected.fetch_or(mask, Relaxed);
        }
    }

    /// Expects `chunks` to be read, and no others.
    pub(crate) fn expect_only(&self, chunks: &ChunkSet) {
        for (index, word) in self.words.iter().enumerate() {
            word.expected.store(chunks.word(index), Relaxed);
        }
    }

    /// Whether any chunk of `range` is hot.
    pub(crate) fn has_hot(&self, range: &Range<u64>) -> bool {
        masks(self.numbers(range)).any(|(index, mask)| self.words[index].hot() & mask != 0)
    }

    /// Whether any chunk of `range` has been read since it last aged.
    pub(crate) fn has_read(&self, range: &Range<u64>) -> bool {
        masks(self.numbers(range))
            .any(|(index, mask)| self.words[index].read.load(Relaxed) & mask != 0)
    }

    /// The bytes of each chunk, up to `end`.
    pub(crate) fn split(&self, end: u64) -> impl Iterator<Item = Range<u64>> {
        (0..end)
            .step_by(1 << self.shift)
            .map(move |start| start..end.min(start + (1 << self.shift)))
    }

    pub(crate) fn hot(&self) -> ChunkSet {
        ChunkSet(self.words.iter().map(Word::hot).collect())
    }

    /// The chunks that are cached.
    pub fn cached(&self) -> ChunkSet {
        ChunkSet(self.words.iter().map(|word| word.cached.load(SeqCst)).collect())
    }

    /// The chunks that are not cached.
    pub(crate) fn missing(&self) -> ChunkSet {
        self.all().without(&self.cached())
    }

    pub(crate) fn all(&self) -> ChunkSet {
        ChunkSet::of_numbers(0..self.chunks.into())
    }

    /// The chunks that lie wholly within `range`.
    pub fn within(&self, range: Range<u64>) -> ChunkSet {
        let end =
            if range.end < self.size_bytes { range.end >> self.shift } else { self.chunks.into() };
        ChunkSet::of_numbers(range.start.div_ceil(1 << self.shift)..end)
    }

    /// The inverse of [`ChunkSet::to_bytes`]. Bits beyond the file are left out.
    pub(crate) fn parse(&self, bitmap: &[u8]) -> ChunkSet {
        let word = |bytes: &[u8]| bytes.iter().rev().fold(0, |word, &it| word << 8 | u64::from(it));
        ChunkSet(bitmap.chunks(8).take(self.words.len()).map(word).collect()).and(&self.all())
    }

    /// `range`, extended at both ends to whole chunks.
    pub(crate) fn widen(&self, range: &Range<u64>) -> Range<u64> {
        let end = range.end.next_multiple_of(1 << self.shift).min(self.size_bytes);
        range.start >> self.shift << self.shift..end.max(range.end)
    }

    /// The bytes of `chunks`, in order. Two ranges are joined if at most `gap_bytes` lie between them.
    pub fn ranges(&self, chunks: &ChunkSet, gap_bytes: u64) -> Vec<Range<u64>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for number in (0..self.chunks.into()).filter(|&number| chunks.contains(number)) {
            let (start, end) =
                (number << self.shift, self.size_bytes.min((number + 1) << self.shift));
            match ranges.last_mut().filter(|last| start - last.end <= gap_bytes) {
                Some(last) => last.end = end,
                None => ranges.push(start..end),
            }
        }
        ranges
    }

    /// The bytes of the file that `chunks` have.
    pub(crate) fn bytes_of(&self, chunks: &ChunkSet) -> u64 {
        let count: u64 = chunks.0.iter().map(|word| u64::from(word.count_ones())).sum();
        let has_last = self.chunks.checked_sub(1).is_some_and(|last| chunks.contains(last.into()));
        let short_bytes = (u64::from(self.chunks) << self.shift) - self.size_bytes;
        (count << self.shift) - if has_last { short_bytes } else { 0 }
    }

    /// What `chunks` take on a disk.
    pub(super) fn footprint_bytes(&self, chunks: &ChunkSet) -> u64 {
        self.bytes_of(chunks).next_multiple_of(PAGE_BYTES.min(1 << self.shift))
    }

    /// The caller holds the index's lock.
    pub(super) fn set_cached(&self, chunks: &ChunkSet) {
        let count = chunks.0.iter().map(|word| word.count_ones()).sum();
        for (index, word) in self.words.iter().enumerate() {
            word.cached.store(chunks.word(index), SeqCst);
        }
        self.cached_chunks.store(count, SeqCst);
        self.removals.fetch_add((count == 0).into(), SeqCst);
    }

    pub(super) fn age(&self) {
        for word in &self.words {
            word.expected.store(word.read.swap(0, Relaxed), Relaxed);
        }
    }

    /// Of the chunks that `range` touches.
    #[inline]
    fn numbers(&self, range: &Range<u64>) -> Range<u64> {
        let end = (range.end.min(self.size_bytes) + (1 << self.shift) - 1) >> self.shift;
        range.start >> self.shift..end
    }
}

impl Word {
    fn hot(&self) -> u64 {
        self.read.load(Relaxed) | self.expected.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_map_agrees_with_a_flag_for_each_byte() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let size_bytes = random.u64(1..900);
            let mut any_range = || {
                let start = random.u64(..size_bytes);
                start..random.u64(start + 1..=size_bytes)
            };
            let (map, written) = (ChunkMap::new(size_bytes, 4), [any_range(), any_range()]);
            let chunks = map.within(written[0].clone()).or(&map.within(written[1].clone()));
            map.set_cached(&map.parse(&chunks.to_bytes()));
            let is_cached = |byte: &u64| {
                let (start, end) = (byte / 4 * 4, size_bytes.min(byte / 4 * 4 + 4));
                written.iter().any(|range| range.start <= start && end <= range.end)
            };
            let expected = Vec::from_iter((0..size_bytes).filter(is_cached));
            assert_eq!(Vec::from_iter(map.ranges(&chunks, 0).into_iter().flatten()), expected);
            assert_eq!(map.bytes_of(&map.missing()), size_bytes - expected.len() as u64);
            for read in [any_range(), any_range(), any_range()] {
                assert_eq!(map.has(&read), read.clone().all(|byte| is_cached(&byte)));
            }
        }
    }

    #[test]
    fn a_chunk_that_was_read_stays_hot_one_ageing_longer_than_an_expected_one() {
        let map = ChunkMap::new(100, 4);
        map.note_read(&(5..6));
        map.expect(&(50..51));
        for hot in [vec![4..8, 48..52], Vec::from_iter(Some(4..8)), Vec::new()] {
            assert_eq!(map.ranges(&map.hot(), 0), hot);
            map.age();
        }
    }
}
