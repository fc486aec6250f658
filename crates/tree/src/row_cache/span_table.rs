//! One tree's known ranges, in key order, and how each has been used. No I/O.
//!
//! Spans do not overlap, and a read goes on from one to the next where they touch. A single row is
//! a span too, so no row is kept twice.

use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_env::Instant;
use tidemark_protocol::{Direction, KeyRange, Page, Record, Timestamp, lay_over};

use super::image::{Image, Slot, below};
use super::span::{Key, KnownRange, Span, is_below, just_after};
use super::usage::{LruTier, Origin, TableSizes, UNKNOWN_LIMIT, Usage, age_class};
use crate::error::Problem;
use crate::format::{Entry, FlushId, PageBuilder};

/// A span of several rows is no larger. It is searched row by row, and copied whole by each flush
/// that changes it.
const MAX_SPAN_BYTES: usize = 8 << 10;
/// A prefix of [`UNKNOWN_LIMIT`] keeps this many rows.
const GUESSED_LIMIT: usize = 16;
/// Bounds the time for which eviction locks a table, and so blocks its reads.
const SPANS_PER_LOCK: usize = 256;
/// The same for repacking.
const PAGES_PER_LOCK: usize = 32;

/// How much of what is written a table keeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    /// Each span keeps what fits in it.
    Known,
    /// A span that overflows is split.
    Ranges,
    /// Also, a row that is in no span gets its own.
    Rows { max_bytes: usize, period: FlushPeriod },
}

/// When a flush's rows were written. A row's last use was then, and not at the flush, so of a flush
/// that does not fit it is the newest rows that stay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FlushPeriod {
    pub oldest: Timestamp,
    pub newest: Timestamp,
    /// How far the LRU clock has gone since the flush before.
    pub ticks: u32,
}

impl FlushPeriod {
    /// In ticks.
    fn age(self, written: Timestamp) -> u32 {
        let [age_ms, all_ms] = [written, self.oldest].map(|it| self.newest.0.saturating_sub(it.0));
        (f64::from(self.ticks) * age_ms as f64 / all_ms.max(1) as f64) as u32
    }
}

/// A copy of a span.
struct Taken {
    span: Span,
    usage: Usage,
}

#[derive(Default)]
pub struct SpanTable {
    image: Image,
    pub sizes: TableSizes,
    /// Every change up to this flush id has been applied.
    pub through: FlushId,
    /// The flush id that it is at, or is being taken to. Only rows as of this one may enter.
    pub target: FlushId,
    /// The LRU clock, which all tables share.
    pub now: u32,
    /// That clock at the last flush.
    pub flushed_at: Option<u32>,
    /// Whether spans that have been used are compressed as they are written.
    pub packs: bool,
    /// Some spans lack [doubted rows](SpanTable::doubt_rows) for now. If those joined their neighbours, a
    /// family's members would share one span, and its limit of rows.
    pub is_in_doubt: bool,
    /// Nobody has read it, and protected rows are short of room. So writes protect nothing more.
    pub is_held_back: bool,
    /// When its image was last saved.
    pub saved_at: Option<Instant>,
    /// If it was loaded from one: from when on it may be evicted as a whole.
    pub turn_ends: Option<Instant>,
    /// When spans last [aged](SpanTable::age), with the LRU clock of that time.
    pub aged_at: Option<(Instant, u32)>,
}

impl SpanTable {
    pub fn at(flush_id: FlushId) -> Self {
        Self { through: flush_id, target: flush_id, ..Self::default() }
    }

    /// Whether it is right for reads as of `flush_id`.
    pub fn is_at(&self, flush_id: FlushId) -> bool {
        (self.through, self.target) == (flush_id, flush_id)
    }

    /// Applies `found` to the row of `key`, if that is within a span. If it has the row, this counts as a use of that.
    pub fn get<T>(&mut self, key: &[u8], found: impl FnOnce(Option<Entry<'_>>) -> T) -> Option<T> {
        let slot = self.image.slot_of(key)?;
        let rows = slot.span.rows();
        let (row, is_alone) = (rows.find(key), rows.iter().nth(1).is_none());
        let (has_row, result) = (row.is_some(), found(row));
        drop(rows);
        if is_alone {
            let (sizes, mut now) = (&mut self.sizes, Some(self.now));
            self.image.change_usage(Included(key), |slot| {
                Some(sizes.add_use(slot.usage, slot.size_bytes(), now.take()?))
            });
        } else if has_row {
            self.note_read((key, Some(&just_after(key))), 0);
        }
        Some(result)
    }

    /// The first rows of `range` that are live. Where they are not all known, the error has those
    /// before the gap.
    pub fn page(
        &self,
        (range, direction): (&KeyRange, Direction),
        mut page: PageBuilder,
        is_live: impl Fn(&Record<'_>) -> bool,
    ) -> Result<Page, Page> {
        let fills = |span: Span<&[u8]>| {
            let is_wanted = |row: &Record<'_>| range.contains(row.key) && is_live(row);
            let all = span.rows();
            let rows: SmallVec<[_; 16]> = all.iter().filter(is_wanted).collect();
            let mut rows = direction.arrange(rows.iter());
            rows.any(|row| page.push(row.key, row.value.unwrap_or_default(), row.timestamp))
        };
        match self.image.walk(range, direction, fills) {
            Some(more) => Ok(page.finish(more)),
            None => Err(page.finish(true)),
        }
    }

    /// Counts a read from `start` to `end` as a use of the rows there. They get spans of their own,
    /// or they would keep all their neighbours in memory and in the hot set.
    pub fn note_read(&mut self, (start, end): (&[u8], Option<&[u8]>), newest_rows: u8) {
        // The first read of a prefix that was kept on a guess shows how many of its rows matter.
        let lower = |it: Usage| if it.newest_rows == UNKNOWN_LIMIT { it.unused() } else { it };
        self.split_at(start, |usage| [lower(usage), usage]);
        end.inspect(|end| self.split_at(end, |usage| [usage; 2]));
        let (sizes, now) = (&mut self.sizes, self.now);
        self.image.change_usage(below(end), |slot| {
            let mut usage = is_below(start, slot.span.end())
                .then(|| sizes.add_use(slot.usage, slot.size_bytes(), now))?;
            // A read that only looks beyond the last row has no need of the lower ones.
            if newest_rows > 0
                || usage.newest_rows > 0 && slot.span.rows().iter().any(|row| row.key >= start)
            {
                let kept = Some(usage.newest_rows).filter(|&it| it != UNKNOWN_LIMIT).unwrap_or(0);
                usage.newest_rows = if newest_rows > 0 { newest_rows.max(kept) } else { 0 };
            }
            Some(usage)
        });
    }

    /// Gives the rows from `start` to `end`, which have just been written, spans of their own. Their later
    /// writes then count for them, and they outlast their neighbours.
    pub fn note_written(&mut self, (start, end): (&[u8], Option<&[u8]>), newest_rows: u8) {
        // The uses that a span had earned may have been for any of its rows.
        [start]
            .into_iter()
            .chain(end)
            .for_each(|it| self.split_at(it, |usage| [usage.unused(); 2]));
        self.image.change_usage(below(end), |slot| {
            let newest_rows = newest_rows.max(slot.usage.newest_rows);
            is_below(start, slot.span.end()).then_some(Usage { newest_rows, ..slot.usage })
        });
    }

    /// Learns that `rows`, in key order, are all that live from `start` to `end` as of
    /// [`SpanTable::target`]. What is known already stays as it is, so a scan cools no hot row.
    pub fn learn(
        &mut self,
        (start, end): (&[u8], Option<&[u8]>),
        mut rows: &[Record<'_>],
        origin: Origin,
        newest_rows: u8,
    ) {
        let usage = Usage { used_at: self.now, uses: origin as u8, newest_rows };
        let mut next = Some(Key::from_slice(start));
        while let Some(from) = next.take().filter(|from| is_below(from, end)) {
            if let Some(known) = self.image.slot_of(&from) {
                next = known.span.end().map(Key::from_slice);
                continue;
            }
            let above = self.image.from(&from).next().map(|slot| slot.start);
            next = above.filter(|above| is_below(above, end)).map(Key::from_slice);
            let to = next.as_deref().or(end);
            rows = &rows[rows.partition_point(|row| *row.key < *from)..];
            let within = &rows[..rows.partition_point(|row| is_below(row.key, to))];
            self.put_cut(&from, to, within, (usage, Some(usage)));
        }
    }

    /// Takes in rows and tombstones in key order.
    pub fn apply(
        &mut self,
        mut changes: &[Entry<'_>],
        keep: Keep,
        is_live: impl Fn(&Record<'_>) -> bool,
    ) {
        while let Some(first) = changes.first().map(record) {
            let mut count = 1;
            if let Some(slot) = self.image.slot_of(first.key) {
                count = changes.partition_point(|change| is_below(change.key, slot.span.end()));
                let (start, old) = (Key::from_slice(slot.start), slot.span.copied());
                let old = (Taken { span: old, usage: slot.usage }, slot.size_bytes());
                self.update(&start, old, &changes[..count], keep, &is_live);
            } else if let Keep::Rows { max_bytes, period } = keep
                && first.size_bytes() <= max_bytes
            {
                let used_at = self.now.wrapping_sub(period.age(first.timestamp));
                let usage = Usage { used_at, uses: Origin::Write as u8, newest_rows: 0 };
                let row = Some(first).filter(&is_live);
                self.put(first.key, Some(&just_after(first.key)), row.as_slice(), usage);
            }
            changes = &changes[count..];
        }
    }

    fn update(
        &mut self,
        old_start: &Key,
        (Taken { span, mut usage }, old_bytes): (Taken, u64),
        changes: &[Entry<'_>],
        keep: Keep,
        is_live: impl Fn(&Record<'_>) -> bool,
    ) {
        self.sizes.tier_bytes[usage.tier() as usize] -= old_bytes;
        let span = span.borrowed();
        let old = span.rows();
        let last = old.iter().last().map(|row| row.key);
        let rows = lay_over(changes.iter().map(record), old.iter(), false, Direction::Forward);
        let rows: Vec<_> = rows.filter(is_live).collect();
        let appended = rows.len() - rows.partition_point(|row| Some(row.key) <= last);
        let pushed_out = match usage.newest_rows {
            0 => 0,
            UNKNOWN_LIMIT => appended.min(rows.len().saturating_sub(GUESSED_LIMIT)),
            limit => appended.min(rows.len().saturating_sub(limit.into())),
        };
        let rows = &rows[pushed_out..];
        let start = if pushed_out > 0 { rows[0].key } else { old_start };
        // A task keeps what it reads, so a node may see only its writes: an overwrite of a row, or an
        // append to a range that has been read. Any other says nothing about the other rows.
        let (before, protected_bytes) = (usage.tier(), self.sizes.protected_bytes());
        let highest = changes.last().map(|change| change.key);
        let is_wanted = usage.uses > 0 || usage.newest_rows == UNKNOWN_LIMIT;
        let is_alone = old.iter().nth(1).is_none();
        let may_rise = !self.is_held_back || before != LruTier::Probation;
        match may_rise && highest >= last && (is_wanted || highest == last && is_alone) {
            true => usage.add_use(self.now),
            false => usage.used_at = self.now,
        }
        let overflow =
            (keep != Keep::Known).then_some(Usage { uses: Origin::Write as u8, ..usage });
        // A span that has rows before and after, and needs no cut, joins no neighbour either.
        let row_bytes: usize = rows.iter().map(<Span>::row_bytes).sum();
        if last.is_some() && (1..=MAX_SPAN_BYTES).contains(&row_bytes) {
            let span = self.pack(Span::new(span.end(), rows), usage);
            let slot = Slot { start, span: span.borrowed(), usage };
            self.sizes.add(usage, slot.size_bytes());
            self.image.replace(old_start, slot);
        } else {
            self.image.remove(old_start);
            self.put_cut(start, span.end(), rows, (usage, overflow));
        }
        if usage.tier() != before {
            let grown_bytes = self.sizes.protected_bytes().saturating_sub(protected_bytes);
            self.sizes.newly_protected_bytes += grown_bytes;
        }
    }

    /// Keeps only what is still certain, before the runs of later flushes are applied.
    ///
    /// A compaction of those runs may have dropped a cached row together with its tombstone, and
    /// then nothing would delete it here. A row of the older runs is safe, since its tombstone has
    /// to stay. `newest_older` is when the last of those was written, if there are any. A row that
    /// is newer is deleted, and the later runs bring it back if it lives. One that was written `from` a
    /// time up to that may be of either kind, so its span is forgotten. The two times differ only
    /// if a compaction has left the older runs half done.
    pub fn doubt_rows(&mut self, from: Option<Timestamp>, newest_older: Option<Timestamp>) {
        self.is_in_doubt = true;
        let is_doubted =
            |slot: &Slot<'_>| slot.span.rows().iter().any(|row| Some(row.timestamp) >= from);
        let mut rest = Key::new();
        while let Some(start) =
            { self.image.from(&rest).find(is_doubted).map(|it| Key::from_slice(it.start)) }
        {
            let Taken { span, usage } = self.remove(&start);
            let (old, end) = (span.borrowed().rows(), span.borrowed().end());
            if !old.iter().any(|row| (from..=newest_older).contains(&Some(row.timestamp))) {
                let rows = Vec::from_iter(old.iter().filter(|row| Some(row.timestamp) < from));
                self.insert(&start, Taken { span: Span::new(end, &rows), usage });
            }
            rest = just_after(&start);
        }
    }

    /// How many bytes of protected spans are in each [`age_class`].
    pub fn protected_bytes_by_age(&self) -> Vec<u64> {
        let mut class_bytes = vec![0; age_class(u32::MAX) + 1];
        for slot in self.image.from(&[]).filter(|slot| slot.usage.tier() == LruTier::Protected) {
            class_bytes[self.age_class_of(slot.usage)] += slot.size_bytes();
        }
        class_bytes
    }

    pub fn age_class_of(&self, usage: Usage) -> usize {
        age_class(self.now.wrapping_sub(usage.used_at))
    }

    /// Copies some spans from `from` on to the end of `copy`, if it `takes` them. Returns where to go on.
    /// This counts as no use.
    pub fn copy_to(
        &self,
        copy: &mut Self,
        from: &[u8],
        max_bytes: u64,
        mut takes: impl FnMut(Usage, u64) -> bool,
    ) -> Option<Key> {
        let mut rest = self.image.from(from);
        for slot in rest.by_ref().take(SPANS_PER_LOCK) {
            if takes(slot.usage, slot.size_bytes()) {
                copy.sizes.add(slot.usage, slot.size_bytes());
                copy.image.insert(slot);
            }
            if copy.sizes.all_bytes() >= max_bytes {
                break;
            }
        }
        rest.next().map(|slot| Key::from_slice(slot.start))
    }

    /// Puts the protected spans on probation that have not been used since the LRU clock was at `since`.
    pub fn age(&mut self, since: u32) {
        let tier_bytes = &mut self.sizes.tier_bytes;
        self.image.change_usage(Unbounded, |slot| {
            let mut usage = slot.usage;
            if usage.tier() == LruTier::Protected
                && usage.used_at.wrapping_sub(since).cast_signed() < 0
            {
                usage.uses = Origin::Read as u8;
                tier_bytes[LruTier::Protected as usize] -= slot.size_bytes();
                tier_bytes[LruTier::Probation as usize] += slot.size_bytes();
            }
            Some(usage)
        });
    }

    /// The pages of its image, as they are stored.
    pub fn into_pages(self) -> Vec<Bytes> {
        self.image.into_pages()
    }

    /// Adds a stored page above all its spans.
    pub fn push_page(&mut self, page: &[u8]) -> Result<(), Problem> {
        self.image.push_page(page, self.now, |slot| self.sizes.add(slot.usage, slot.size_bytes()))
    }

    /// Whether changes have left its pages so empty that they are worth [repacking](SpanTable::repack).
    pub fn is_loose(&self) -> bool {
        self.image.is_loose(self.sizes.all_bytes())
    }

    /// Fills some pages from `from` on. Returns where to go on.
    pub fn repack(&mut self, from: &[u8]) -> Option<Key> {
        self.image.repack(from, PAGES_PER_LOCK)
    }

    /// About `max_bytes` of the spans that end above `from`, and the start of the next.
    pub fn ranges_from(&self, from: &[u8], max_bytes: u64) -> (Vec<KnownRange>, Option<Key>) {
        let first = self.image.slot_of(from).map_or(from, |slot| slot.start);
        let (mut ranges, mut size_bytes) = (Vec::new(), 0);
        for slot in self.image.from(first) {
            let start = Key::from_slice(slot.start);
            if size_bytes >= max_bytes {
                return (ranges, Some(start));
            }
            size_bytes += slot.size_bytes() + size_of::<KnownRange>() as u64;
            ranges.push(KnownRange { start, span: slot.span.copied() });
        }
        (ranges, None)
    }

    /// Shows `evicts` the usage and the size of some spans from `from` on, and removes those that it
    /// picks. Returns where to go on.
    pub fn sweep(&mut self, from: Key, mut evicts: impl FnMut(Usage, u64) -> bool) -> Option<Key> {
        let mut rest = self.image.from(&from);
        let some = rest.by_ref().take(SPANS_PER_LOCK);
        let picked = some.filter(|slot| evicts(slot.usage, slot.size_bytes()));
        let picked: Vec<_> = picked.map(|slot| Key::from_slice(slot.start)).collect();
        let next = rest.next().map(|slot| Key::from_slice(slot.start));
        drop(rest);
        picked.iter().for_each(|start| self.discard(start));
        next
    }

    /// Only a span that has rows on both sides. `divide` gives the usages of the lower and the upper part.
    fn split_at(&mut self, key: &[u8], divide: impl FnOnce(Usage) -> [Usage; 2]) {
        let Some(slot) = self.image.slot_of(key).filter(|slot| slot.start != key) else { return };
        let all = slot.span.rows();
        let lower_rows = all.iter().take_while(|row| row.key < key).count();
        if lower_rows == 0 || all.iter().nth(lower_rows).is_none() {
            return;
        }
        let start = Key::from_slice(slot.start);
        let Taken { span, usage } = self.remove(&start);
        let (all, end) = (span.borrowed().rows(), span.borrowed().end());
        let rows = Vec::from_iter(all.iter());
        let [lower, upper] = divide(usage);
        self.put(&start, Some(key), &rows[..lower_rows], lower);
        self.put(key, end, &rows[lower_rows..], upper);
    }

    /// As [`SpanTable::put`], in spans of a bounded size. The highest is filled first, since appends
    /// go there. The others get the usage `overflow`, or else are dropped.
    fn put_cut<'a>(
        &mut self,
        start: &[u8],
        mut end: Option<&'a [u8]>,
        mut rows: &[Record<'a>],
        (mut usage, overflow): (Usage, Option<Usage>),
    ) {
        loop {
            let mut size_bytes = 0;
            let too_many = rows.iter().rposition(|row| {
                size_bytes += <Span>::row_bytes(row);
                size_bytes > MAX_SPAN_BYTES
            });
            // A span has at least one row, however large.
            let cut = too_many.map_or(0, |index| (index + 1).min(rows.len() - 1));
            if cut == 0 {
                return self.put(start, end, rows, usage);
            }
            self.put(rows[cut].key, end, &rows[cut..], usage);
            let Some(overflow) = overflow else { return };
            (end, rows, usage) = (Some(rows[cut].key), &rows[..cut], overflow);
        }
    }

    /// Fills a gap. A span with no rows joins a neighbour that it touches, so that however many rows
    /// have been deleted, a read steps over them at once.
    fn put(&mut self, start: &[u8], end: Option<&[u8]>, rows: &[Record<'_>], usage: Usage) {
        if !is_below(start, end) {
            return;
        }
        let (mut start, mut taken) =
            (Key::from_slice(start), Taken { span: Span::new(end, rows), usage });
        let may_join = !self.is_in_doubt;
        let joins = |own: &Taken, other: Slot<'_>| {
            may_join && !(own.span.borrowed().has_rows() && other.span.has_rows())
        };
        let lower = self.image.below(Excluded(&start)).next();
        if let Some(lower) = lower.filter(|&it| it.span.end() == Some(&start) && joins(&taken, it))
        {
            start = Key::from_slice(lower.start);
            taken = join(self.remove(&start), taken);
        }
        if let Some(end) = end
            && self.image.slot_of(end).is_some_and(|upper| joins(&taken, upper))
        {
            taken = join(taken, self.remove(end));
        }
        self.insert(&start, taken);
    }

    fn pack(&self, span: Span, usage: Usage) -> Span {
        if self.packs && usage.uses > 0 { span.packed() } else { span }
    }

    fn insert(&mut self, start: &[u8], Taken { span, usage }: Taken) {
        let span = self.pack(span, usage);
        let slot = Slot { start, span: span.borrowed(), usage };
        self.sizes.add(slot.usage, slot.size_bytes());
        self.image.insert(slot);
    }

    fn remove(&mut self, start: &[u8]) -> Taken {
        let slot = self.image.slot_of(start).expect("a span starts there");
        let taken = Taken { span: slot.span.copied(), usage: slot.usage };
        self.discard(start);
        taken
    }

    fn discard(&mut self, start: &[u8]) {
        let slot = self.image.slot_of(start).expect("a span starts there");
        self.sizes.tier_bytes[slot.usage.tier() as usize] -= slot.size_bytes();
        self.image.remove(start);
    }
}

/// Of two that touch, at most one has rows. Its usage is the one that counts.
fn join(lower: Taken, upper: Taken) -> Taken {
    let weight = |it: &Taken| (it.span.borrowed().has_rows(), it.usage.uses);
    let main = if weight(&lower) >= weight(&upper) { &lower } else { &upper };
    let [first, second] = [lower.usage, upper.usage];
    let is_later = second.used_at.wrapping_sub(first.used_at).cast_signed() > 0;
    let usage = Usage {
        used_at: if is_later { second.used_at } else { first.used_at },
        uses: main.usage.uses,
        newest_rows: first.newest_rows.max(second.newest_rows),
    };
    Taken { span: main.span.borrowed().with_end(upper.span.borrowed().end()), usage }
}

pub fn record<'a>(entry: &Entry<'a>) -> Record<'a> {
    Record { key: entry.key, value: entry.value, timestamp: entry.written }
}
