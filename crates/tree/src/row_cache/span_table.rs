//! One tree's known ranges, in key order, and how each has been used. No I/O.
//!
//! Spans do not overlap, and a read goes on from one to the next where they touch. A single row is
//! a span too, so no row is kept twice.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use smallvec::SmallVec;
use tidemark_protocol::{Direction, KeyRange, Page, Record, Timestamp, lay_over};

use super::span::{Key, KnownRange, Span, is_below, just_after};
use crate::format::{Entry, FlushId, PageBuilder};

/// A span of several rows is no larger. It is searched row by row, and copied whole by each flush
/// that changes it.
const MAX_SPAN_BYTES: usize = 8 << 10;
/// A span moves to the protected tier once it has been read or rewritten this often.
const USES_TO_PROTECT: u8 = 2;
/// Eviction tells ages apart by this many bits after their first, so to within 3%.
const AGE_CLASS_BITS: u32 = 5;
/// Bounds the time for which eviction locks a table, and so blocks its reads.
const SPANS_PER_LOCK: usize = 256;

/// What the B-tree, whose nodes are a little over half full, and the allocator add to a span.
const SLOT_BYTES: u64 = 2 * size_of::<(Key, Slot)>() as u64 + 16;
/// A span's place in the list that a hot set is drafted from, and then in the list of its part.
const COPY_BYTES: u64 = 2 * size_of::<(u32, KnownRange)>() as u64;

/// Far more rows are written than are read again. So what is unused displaces little that has been
/// used once, and neither displaces what is protected.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LruTier {
    Unused,
    Probation,
    Protected,
}

/// How a span came to be known. The number is how many uses that counts for.
#[derive(Clone, Copy)]
pub enum Origin {
    Write = 0,
    Read = 1,
    HotSet = USES_TO_PROTECT as isize,
}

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

#[derive(Clone, Copy)]
pub struct Usage {
    /// By [`SpanTable::now`].
    pub used_at: u32,
    pub uses: u8,
    /// The limit of the reads of it, if they go in reverse, or else 0. Beyond this many rows, each
    /// that is appended pushes out the lowest. Otherwise a key's history would stay for good.
    pub newest_rows: u8,
}

impl Usage {
    pub fn tier(self) -> LruTier {
        match self.uses {
            0 => LruTier::Unused,
            USES_TO_PROTECT.. => LruTier::Protected,
            _ => LruTier::Probation,
        }
    }

    fn add_use(&mut self, now: u32) {
        (self.uses, self.used_at) = (self.uses.saturating_add(1), now);
    }
}

struct Slot {
    span: Span,
    usage: Usage,
}

impl Slot {
    fn size_bytes(&self, start: &Key) -> u64 {
        SLOT_BYTES + self.span.size_bytes() + if start.spilled() { start.len() as u64 } else { 0 }
    }

    fn known_range(&self, start: &Key) -> KnownRange {
        let (start, span) = (Key::from_slice(start), self.span.clone());
        KnownRange { start, span, newest_rows: self.usage.newest_rows }
    }
}

fn copy_bytes(start: &Key) -> u64 {
    COPY_BYTES + if start.spilled() { start.len() as u64 } else { 0 }
}

/// Rises with `age`, by its logarithm.
pub fn age_class(age: u32) -> usize {
    let shift = age.checked_ilog2().unwrap_or(0).saturating_sub(AGE_CLASS_BITS);
    ((shift << AGE_CLASS_BITS) + (age >> shift)) as usize
}

/// In the order of [`LruTier`].
pub type TierBytes = [u64; 3];

#[derive(Default)]
pub struct TableSizes {
    pub tier_bytes: TierBytes,
    /// How much has been protected since this was last reset.
    pub newly_protected_bytes: u64,
    /// How much was protected when the hot set was last saved or loaded.
    pub saved_bytes: u64,
    /// How much that was protected has been evicted since.
    pub evicted_bytes: u64,
}

impl TableSizes {
    pub fn all_bytes(&self) -> u64 {
        self.tier_bytes.iter().sum()
    }

    pub fn protected_bytes(&self) -> u64 {
        self.tier_bytes[LruTier::Protected as usize]
    }

    fn add_use(&mut self, start: &Key, slot: &mut Slot, now: u32) {
        let before = slot.usage.tier();
        slot.usage.add_use(now);
        if slot.usage.tier() != before {
            let size_bytes = slot.size_bytes(start);
            self.tier_bytes[before as usize] -= size_bytes;
            self.tier_bytes[slot.usage.tier() as usize] += size_bytes;
            if slot.usage.tier() == LruTier::Protected {
                self.newly_protected_bytes += size_bytes;
            }
        }
    }
}

#[derive(Default)]
pub struct SpanTable {
    /// By their starts.
    slots: BTreeMap<Key, Slot>,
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
}

impl SpanTable {
    pub fn at(flush_id: FlushId) -> Self {
        Self { through: flush_id, target: flush_id, ..Self::default() }
    }

    /// Whether it is right for reads as of `flush_id`.
    pub fn is_at(&self, flush_id: FlushId) -> bool {
        (self.through, self.target) == (flush_id, flush_id)
    }

    /// The span that has `key` within its bounds. If it has the row, this counts as a use of that.
    pub fn get(&mut self, key: &[u8]) -> Option<Span> {
        let at_or_below = (Unbounded, Included(key));
        let (start, slot) = self.slots.range_mut::<[u8], _>(at_or_below).next_back()?;
        let span = is_below(key, slot.span.end()).then(|| slot.span.clone())?;
        let is_one_key = **start == *key && span.end() == Some(&just_after(key));
        if is_one_key || span.rows().iter().nth(1).is_none() {
            self.sizes.add_use(start, slot, self.now);
        } else if span.rows().find(key).is_some() {
            self.note_read((key, Some(&just_after(key))), 0);
        }
        Some(span)
    }

    /// The first rows of `range` that are live. Where they are not all known, the error has those
    /// before the gap.
    pub fn page(
        &self,
        (range, direction): (&KeyRange, Direction),
        mut page: PageBuilder,
        is_live: impl Fn(&Record<'_>) -> bool,
    ) -> Result<Page, Page> {
        let fills = |span: &Span| {
            let is_wanted = |row: &Record<'_>| range.contains(row.key) && is_live(row);
            let all = span.rows();
            let rows: SmallVec<[_; 16]> = all.iter().filter(is_wanted).collect();
            let mut rows = direction.arrange(rows.iter());
            rows.any(|row| page.push(row.key, row.value.unwrap_or_default(), row.timestamp))
        };
        match self.walk(range, direction, fills) {
            Some(more) => Ok(page.finish(more)),
            None => Err(page.finish(true)),
        }
    }

    /// Shows `fills` the spans of `range` until it has enough, and says whether it had. `None` at a gap.
    fn walk(
        &self,
        range: &KeyRange,
        direction: Direction,
        mut fills: impl FnMut(&Span) -> bool,
    ) -> Option<bool> {
        let (start, end) = (&range.start[..], range.end.as_deref());
        Some(match direction {
            Direction::Forward => {
                let mut reached = &self.slot_of(start)?.0[..];
                let mut rest = self.slots.range::<[u8], _>((Included(reached), Unbounded));
                loop {
                    let (_, Slot { span, .. }) =
                        rest.next().filter(|(from, _)| ***from == *reached)?;
                    match (fills(span), span.end().filter(|to| is_below(to, end))) {
                        (false, Some(to)) => reached = to,
                        (is_full, _) => break is_full,
                    }
                }
            }
            Direction::Reverse => {
                let (mut rest, mut reached) = (self.slots.range::<[u8], _>(below(end)), end);
                loop {
                    let (from, Slot { span, .. }) = rest.next_back()?;
                    if span.end().is_some_and(|to| is_below(to, reached)) {
                        return None;
                    }
                    match fills(span) {
                        false if **from > *start => reached = Some(from),
                        is_full => break is_full,
                    }
                }
            }
        })
    }

    /// Counts a read from `start` to `end` as a use of the rows there. They get spans of their own,
    /// or they would keep all their neighbours in memory and in the hot set.
    pub fn note_read(&mut self, (start, end): (&[u8], Option<&[u8]>), newest_rows: u8) {
        self.split_at(start);
        end.inspect(|end| self.split_at(end));
        let spans = self.slots.range_mut::<[u8], _>(below(end)).rev();
        for (from, slot) in spans.take_while(|(_, slot)| is_below(start, slot.span.end())) {
            self.sizes.add_use(from, slot, self.now);
            // A read that only looks beyond the last row has no need of the lower ones.
            if newest_rows > 0
                || slot.usage.newest_rows > 0 && slot.span.rows().iter().any(|row| row.key >= start)
            {
                let kept = &mut slot.usage.newest_rows;
                *kept = if newest_rows > 0 { newest_rows.max(*kept) } else { 0 };
            }
        }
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
            if let Some((_, known)) = self.slot_of(&from) {
                next = known.span.end().map(Key::from_slice);
                continue;
            }
            let above = self.slots.range::<Key, _>(&from..).next().map(|(start, _)| start);
            next = above.filter(|above| is_below(above, end)).cloned();
            let to = next.as_deref().or(end);
            rows = &rows[rows.partition_point(|row| *row.key < *from)..];
            let within = &rows[..rows.partition_point(|row| is_below(row.key, to))];
            self.put_cut(&from, to, within, (usage, Some(usage)));
        }
    }

    /// As [`SpanTable::learn`], for a range of a hot set.
    pub fn learn_hot(&mut self, KnownRange { start, span, newest_rows }: &KnownRange) {
        let rows = span.rows();
        self.learn((start, span.end()), &Vec::from_iter(rows.iter()), Origin::HotSet, *newest_rows);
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
            if let Some((start, slot)) = self.slot_of(first.key) {
                count = changes.partition_point(|change| is_below(change.key, slot.span.end()));
                self.update(&start.clone(), &changes[..count], keep, &is_live);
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
        start: &Key,
        changes: &[Entry<'_>],
        keep: Keep,
        is_live: impl Fn(&Record<'_>) -> bool,
    ) {
        let Slot { span, mut usage } = self.remove(start);
        let old = span.rows();
        let last = old.iter().last().map(|row| row.key);
        let rows = lay_over(changes.iter().map(record), old.iter(), false, Direction::Forward);
        let rows: Vec<_> = rows.filter(is_live).collect();
        let appended = rows.len() - rows.partition_point(|row| Some(row.key) <= last);
        let pushed_out = match usage.newest_rows {
            0 => 0,
            limit => appended.min(rows.len().saturating_sub(limit.into())),
        };
        let rows = &rows[pushed_out..];
        let start = if pushed_out > 0 { rows[0].key } else { start };
        // A task keeps what it reads, so a node may see only its writes: an overwrite of a row, or an
        // append to a range that has been read. One in the middle says nothing about the other rows.
        let (before, protected_bytes) = (usage.tier(), self.sizes.protected_bytes());
        let highest = changes.last().map(|change| change.key);
        match highest == last || highest > last && usage.uses > 0 {
            true => usage.add_use(self.now),
            false => usage.used_at = self.now,
        }
        let overflow =
            (keep != Keep::Known).then_some(Usage { uses: Origin::Write as u8, ..usage });
        self.put_cut(start, span.end(), rows, (usage, overflow));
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
        self.slots.retain(|start, slot| {
            let old = slot.span.rows();
            if old.iter().all(|row| Some(row.timestamp) < from) {
                return true;
            }
            let tier_bytes = &mut self.sizes.tier_bytes[slot.usage.tier() as usize];
            *tier_bytes -= slot.size_bytes(start);
            if old.iter().any(|row| (from..=newest_older).contains(&Some(row.timestamp))) {
                return false;
            }
            let rows = old.iter().filter(|row| Some(row.timestamp) < from);
            let span = Span::new(slot.span.end(), &Vec::from_iter(rows));
            slot.span = if self.packs && slot.usage.uses > 0 { span.packed() } else { span };
            *tier_bytes += slot.size_bytes(start);
            true
        });
    }

    /// In key order. This counts as no use.
    /// What a copy of all protected spans would take, beside the rows that it shares with them.
    pub fn protected_copy_bytes(&self) -> u64 {
        self.protected().map(|(start, _)| copy_bytes(start)).sum()
    }

    /// The protected spans that were last used, as many as can be copied in `max_bytes`. Each has
    /// its age.
    pub fn hottest(&self, max_bytes: u64) -> Vec<(u32, KnownRange)> {
        let age = |slot: &Slot| self.now.wrapping_sub(slot.usage.used_at);
        let mut class_bytes = vec![0; age_class(u32::MAX) + 1];
        for (start, slot) in self.protected() {
            class_bytes[age_class(age(slot))] += copy_bytes(start);
        }
        let mut left_bytes = max_bytes;
        for room_bytes in &mut class_bytes {
            *room_bytes = left_bytes.min(*room_bytes);
            left_bytes -= *room_bytes;
        }
        let mut ranges = Vec::with_capacity(((max_bytes - left_bytes) / COPY_BYTES) as usize);
        for (start, slot) in self.protected() {
            let room_bytes = &mut class_bytes[age_class(age(slot))];
            if let Some(left_bytes) = room_bytes.checked_sub(copy_bytes(start)) {
                *room_bytes = left_bytes;
                ranges.push((age(slot), slot.known_range(start)));
            }
        }
        ranges
    }

    fn protected(&self) -> impl Iterator<Item = (&Key, &Slot)> {
        self.slots.iter().filter(|(_, slot)| slot.usage.tier() == LruTier::Protected)
    }

    /// About `max_bytes` of the spans that end above `from`, and the start of the next.
    pub fn ranges_from(&self, from: &[u8], max_bytes: u64) -> (Vec<KnownRange>, Option<Key>) {
        let first = self.slot_of(from).map_or(from, |(start, _)| start);
        let (mut ranges, mut size_bytes) = (Vec::new(), 0);
        for (start, slot) in self.slots.range::<[u8], _>((Included(first), Unbounded)) {
            if size_bytes >= max_bytes {
                return (ranges, Some(start.clone()));
            }
            size_bytes += slot.size_bytes(start);
            ranges.push(slot.known_range(start));
        }
        (ranges, None)
    }

    /// Shows `evicts` the usage and the size of some spans from `from` on, and removes those that it
    /// picks. Returns where to go on.
    pub fn sweep(&mut self, from: Key, mut evicts: impl FnMut(Usage, u64) -> bool) -> Option<Key> {
        let mut rest = self.slots.range(from..);
        let some = rest.by_ref().take(SPANS_PER_LOCK);
        let picked = some.filter(|(start, slot)| evicts(slot.usage, slot.size_bytes(start)));
        let picked: Vec<_> = picked.map(|(start, _)| start.clone()).collect();
        let next = rest.next().map(|(start, _)| start.clone());
        let protected_bytes = self.sizes.protected_bytes();
        picked.iter().for_each(|start| _ = self.remove(start));
        self.sizes.evicted_bytes += protected_bytes - self.sizes.protected_bytes();
        next
    }

    /// Only a span that has rows on both sides.
    fn split_at(&mut self, key: &[u8]) {
        let Some((start, slot)) = self.slot_of(key).filter(|(start, _)| ***start != *key) else {
            return;
        };
        let span = slot.span.clone();
        let all = span.rows();
        let lower_rows = all.iter().take_while(|row| row.key < key).count();
        if lower_rows == 0 || all.iter().nth(lower_rows).is_none() {
            return;
        }
        let start = start.clone();
        let (usage, rows) = (self.remove(&start).usage, Vec::from_iter(all.iter()));
        self.put(&start, Some(key), &rows[..lower_rows], usage);
        self.put(key, span.end(), &rows[lower_rows..], usage);
    }

    fn slot_of(&self, key: &[u8]) -> Option<(&Key, &Slot)> {
        let below = self.slots.range::<[u8], _>((Unbounded, Included(key))).next_back();
        below.filter(|(_, slot)| is_below(key, slot.span.end()))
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
                size_bytes += Span::row_bytes(row);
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
        let (mut start, mut slot) =
            (Key::from_slice(start), Slot { span: Span::new(end, rows), usage });
        let may_join = !self.is_in_doubt;
        let joins = |slot: &Slot, other: &Slot| {
            may_join && !(slot.span.has_rows() && other.span.has_rows())
        };
        if let Some((lower_start, lower)) = self.slots.range::<Key, _>(..&start).next_back()
            && lower.span.end() == Some(&start)
            && joins(&slot, lower)
        {
            start = lower_start.clone();
            slot = join(self.remove(&start), slot);
        }
        if let Some(end) = end
            && self.slots.get(end).is_some_and(|upper| joins(&slot, upper))
        {
            slot = join(slot, self.remove(&Key::from_slice(end)));
        }
        if self.packs && slot.usage.uses > 0 {
            slot.span = slot.span.packed();
        }
        self.sizes.tier_bytes[slot.usage.tier() as usize] += slot.size_bytes(&start);
        assert!(self.slots.insert(start, slot).is_none(), "spans overlap");
    }

    fn remove(&mut self, start: &[u8]) -> Slot {
        let (start, slot) = self.slots.remove_entry(start).expect("a span starts there");
        self.sizes.tier_bytes[slot.usage.tier() as usize] -= slot.size_bytes(&start);
        slot
    }
}

fn below(end: Option<&[u8]>) -> (Bound<&[u8]>, Bound<&[u8]>) {
    (Unbounded, end.map_or(Unbounded, Excluded))
}

/// Of two that touch, at most one has rows. Its usage is the one that counts.
fn join(lower: Slot, upper: Slot) -> Slot {
    let weight = |slot: &Slot| (slot.span.has_rows(), slot.usage.uses);
    let main = if weight(&lower) >= weight(&upper) { &lower } else { &upper };
    let [first, second] = [lower.usage, upper.usage];
    let is_later = second.used_at.wrapping_sub(first.used_at).cast_signed() > 0;
    let usage = Usage {
        used_at: if is_later { second.used_at } else { first.used_at },
        uses: main.usage.uses,
        newest_rows: first.newest_rows.max(second.newest_rows),
    };
    Slot { span: main.span.with_end(upper.span.end()), usage }
}

pub fn record<'a>(entry: &Entry<'a>) -> Record<'a> {
    Record { key: entry.key, value: entry.value, timestamp: entry.written }
}
