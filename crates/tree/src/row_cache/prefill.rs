//! Fills a row cache from whole files, where that takes fewer GETs than its misses have asked for.
//!
//! A small tree is kept whole. Of a larger one it is the keys that were written last, since a stream
//! job reads what it writes. See journal/prefill.md.

use std::collections::btree_map::Range;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use tidemark_env::yield_now;
use tidemark_protocol::{KeyRange, RangePrefix, Record, Timestamp};

use super::eviction::Share;
use super::span::{Key, just_after};
use super::span_table::{SpanTable, record};
use super::usage::Origin;
use super::version_with_cache::SuperVersion;
use super::whole_files::{parse_whole, read_in_order};
use crate::constants::{BUFFERS_PART, HOT_SET_ENTRIES_PER_LOCK, UNPACKED_TO_STORED};
use crate::error::Error;
use crate::format::Entry;
use crate::resources::{Counter, Priority};
use crate::sst::Sst;

/// Fewer misses in a row may be chance.
const MIN_COLD_MISSES: u64 = 6;

/// What a B-tree and the allocator add to a selected row.
const SELECTED_ROW_BYTES: u64 = 128;

/// Which rows to keep.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Shape {
    All,
    /// Those of the youngest runs, for gets.
    Keys,
    /// This many of each prefix, from its end, for ranges that go in reverse.
    Newest(u8),
}

pub struct Prefill {
    shape: Shape,
    /// The youngest first, and within a run the highest keys.
    files: Vec<Arc<Sst>>,
    /// No more keys or prefixes are taken once their rows have this size.
    room_bytes: u64,
    /// The files of the youngest run, if flushes that merged into it have mostly overwritten it.
    rewritten_files: usize,
}

impl Prefill {
    /// `None` if nothing is worth keeping. A guess at what will be read is worth its GETs only while
    /// those `are_scarce`, since then each miss waits long, and only if no image has told better.
    pub fn plan(version: &SuperVersion, share: Share, are_scarce: bool) -> Option<Self> {
        let size_bytes = |stored_bytes: u64| stored_bytes.saturating_mul(UNPACKED_TO_STORED);
        let all_bytes = size_bytes(version.runs.iter().map(|run| run.shape.bytes).sum());
        let rows: u64 = version.runs.iter().map(|run| run.shape.rows).sum();
        let max_bytes = version.io.resources.memory.budget_bytes / BUFFERS_PART;
        let is_small =
            all_bytes <= share.least_bytes && all_bytes + rows * SELECTED_ROW_BYTES <= max_bytes;
        let shape = match version.rows.missed_newest_rows() {
            _ if is_small => Shape::All,
            _ if !are_scarce || version.rows.with_table(|it| it.turn_ends.is_some()) => {
                return None;
            }
            _ if version.rows.has_only_gets() => Shape::Keys,
            0 => return None,
            limit => Shape::Newest(limit),
        };
        let runs = version.runs.iter().rev();
        let runs = runs.take_while(|run| {
            shape != Shape::Keys || size_bytes(run.shape.bytes) <= share.most_bytes
        });
        let files = Vec::from_iter(runs.flat_map(|run| run.files.iter().rev()).cloned());
        let room_bytes = match shape {
            Shape::All => max_bytes.min(2 * all_bytes + rows * SELECTED_ROW_BYTES),
            Shape::Keys => share.most_bytes.min(max_bytes / 2),
            // The row cache compresses a prefix's rows together. What one prefill leaves out, all do.
            Shape::Newest(_) => size_bytes(share.most_bytes).min(max_bytes / 2),
        };
        let rewritten = version.runs.last().filter(|it| 2 * it.shape.replaced_rows > it.shape.rows);
        let rewritten_files = rewritten.map_or(0, |run| run.files.len());
        (!files.is_empty()).then_some(Self { shape, files, room_bytes, rewritten_files })
    }

    /// Whether misses have asked for as many GETs as it takes. For a guess, the few misses of a warm
    /// cache do not count: it would bring only what is there already.
    pub fn is_earned(&self, version: &SuperVersion) -> bool {
        let [loads, cold_lookups] = version.rows.missed_loads();
        loads >= self.gets() && (self.shape == Shape::All || cold_lookups >= MIN_COLD_MISSES)
    }

    pub fn gets(&self) -> u64 {
        self.files.len() as u64
    }

    /// The most that [`Prefill::run`] holds, beside the files that it reads.
    pub fn buffer_bytes(&self) -> u64 {
        self.room_bytes * if let Shape::Newest(_) = self.shape { 2 } else { 1 }
    }

    /// Returns whether the cache took the rows: a flush may have overtaken `version`.
    pub async fn run(self, version: &SuperVersion) -> Result<bool, Error> {
        let mut selection = Selection::new(&self, version.settings().range_prefix());
        let mut reads = pin!(read_in_order(self.files, Priority::Warming, parse_whole).enumerate());
        while let Some((number, (file, read, _grant))) = reads.next().await {
            let (index_filter, bytes) = read?;
            let handles: Vec<_> = index_filter.index.handles(0).collect();
            file.offer_index_filter(index_filter);
            for handle in handles.into_iter().rev() {
                let block = file.cut_block(handle, &bytes, 0)?;
                for entry in (0..block.rows()).rev().map(|row| block.entry(row)) {
                    // A row of such a file stands for the ones that it has replaced too.
                    for _ in 0..if number < self.rewritten_files { 2 } else { 1 } {
                        selection.offer(entry, version.is_live(&record(&entry)));
                    }
                }
                yield_now().await;
            }
            if selection.is_full && !matches!(self.shape, Shape::Newest(_)) {
                break;
            }
        }
        version.io.stats.count(Counter::Prefills, 1);
        Ok(selection.give_to(version).await)
    }
}

/// A value and its time, or `None` for a row that is deleted or has expired.
type Selected = Option<(Bytes, Timestamp)>;

/// Takes entries from the youngest run to the oldest, so the first of each key counts. No I/O.
struct Selection {
    shape: Shape,
    prefix: RangePrefix,
    rows: BTreeMap<Key, Selected>,
    /// Those of `rows` that an older run has too.
    rewritten: BTreeSet<Key>,
    /// For [`Shape::Newest`]: each prefix that it has taken, and the key from which it is kept.
    starts: BTreeMap<Key, Key>,
    /// What it holds, and the most that it may.
    size_bytes: u64,
    room_bytes: u64,
    /// It has turned a key away. It takes no new one after that, which may be an older version.
    is_full: bool,
}

impl Selection {
    fn new(prefill: &Prefill, prefix: RangePrefix) -> Self {
        let (shape, room_bytes, (rows, rewritten, starts)) =
            (prefill.shape, prefill.room_bytes, Default::default());
        Self { shape, prefix, rows, rewritten, starts, size_bytes: 0, room_bytes, is_full: false }
    }

    fn offer(&mut self, entry: Entry<'_>, is_live: bool) {
        self.is_full |= self.size_bytes > self.room_bytes;
        let Shape::Newest(limit) = self.shape else {
            if !self.is_full {
                self.insert(entry, is_live);
            }
            return;
        };
        let Some(prefix) = self.prefix.of(entry.key) else { return };
        if !self.is_full && !self.starts.contains_key(prefix) {
            self.starts.insert(Key::from_slice(prefix), Key::from_slice(prefix));
        }
        if self.starts.get(prefix).is_some_and(|start| **start <= *entry.key) {
            self.insert(entry, is_live);
            self.trim(prefix, limit);
        }
    }

    /// Drops the rows of `prefix` below its highest live ones. A prefix's start only ever rises.
    fn trim(&mut self, prefix: &[u8], limit: u8) {
        let mut rows = self.rows_in(&KeyRange::prefix(prefix));
        // Far beyond the room, each new row pushes out the lowest.
        let last = match self.size_bytes > 2 * self.room_bytes {
            true => rows.nth(1),
            false => rows.rev().filter(|(_, row)| row.is_some()).nth(usize::from(limit) - 1),
        };
        let Some(start) = last.map(|(key, _)| key.clone()) else { return };
        let prefix = Key::from_slice(prefix);
        for (key, row) in self.rows.extract_if(prefix.clone()..start.clone(), |_, _| true) {
            self.size_bytes -= selected_bytes(&key, &row);
        }
        self.starts.insert(prefix, start);
    }

    fn insert(&mut self, entry: Entry<'_>, is_live: bool) {
        if !self.rows.contains_key(entry.key) {
            let value = entry.value.filter(|_| is_live);
            let row = value.map(|value| (Bytes::copy_from_slice(value), entry.written));
            self.size_bytes += selected_bytes(entry.key, &row);
            self.rows.insert(Key::from_slice(entry.key), row);
        } else if self.shape != Shape::All && self.rewritten.insert(Key::from_slice(entry.key)) {
            self.size_bytes += selected_bytes(entry.key, &None);
        }
    }

    fn rows_in<'a>(&'a self, keys: &KeyRange) -> Range<'a, Key, Selected> {
        let end = keys.end.as_deref().map_or(Unbounded, Excluded);
        self.rows.range::<[u8], _>((Included(&keys.start[..]), end))
    }

    /// The ranges in which it has every live row.
    fn known_ranges(&self) -> Vec<KeyRange> {
        let keys = self.rows.keys();
        match self.shape {
            Shape::All if self.is_full => Vec::new(),
            Shape::All => {
                let starts = keys.step_by(HOT_SET_ENTRIES_PER_LOCK).skip(1);
                let mut ranges = vec![KeyRange::all()];
                for start in starts.map(|start| Bytes::copy_from_slice(start)) {
                    ranges.last_mut().expect("there is a first").end = Some(start.clone());
                    ranges.push(KeyRange { start, end: None });
                }
                ranges
            }
            Shape::Keys => keys.map(|key| KeyRange::between(key, &just_after(key))).collect(),
            Shape::Newest(_) => Vec::from_iter(self.starts.iter().map(|(prefix, start)| {
                KeyRange { start: Bytes::copy_from_slice(start), ..KeyRange::prefix(prefix) }
            })),
        }
    }

    async fn give_to(self, version: &SuperVersion) -> bool {
        let is_family = version.settings().family.is_some();
        for keys in self.known_ranges() {
            let rows = Vec::from_iter(self.rows_in(&keys).filter_map(|(key, row)| {
                let (value, written) = row.as_ref()?;
                Some(Record { key, value: Some(value), timestamp: *written })
            }));
            // As at a flush, each write counts as a use. On probation, rows that are read every few
            // seconds would be evicted before that.
            let has_room = version.rows.all.protected_room_bytes() > 0;
            let by_uses = |is_hot| if is_hot && has_room { Origin::Hot } else { Origin::Read };
            let is_rewritten = |row: &Record<'_>| self.rewritten.contains(row.key);
            let is_written_again = rows.len() > 1 || rows.iter().any(is_rewritten);
            let (origin, newest_rows) = match self.shape {
                Shape::All => (Origin::Write, 0),
                Shape::Keys => (by_uses(self.rewritten.contains(&keys.start[..])), 0),
                // A family's member may have a row for every key that there ever was, which would push out the hot ones.
                Shape::Newest(_) if is_family && !is_written_again => continue,
                Shape::Newest(limit) => (by_uses(is_written_again), limit),
            };
            version.rows.all.make_room().await;
            let bounds = (&keys.start[..], keys.end.as_deref());
            let learn = |table: &mut SpanTable| table.learn(bounds, &rows, origin, newest_rows);
            if !version.rows.admit(version.flush_id, 0, learn) {
                return false;
            }
        }
        true
    }
}

fn selected_bytes(key: &[u8], row: &Selected) -> u64 {
    (key.len() + row.as_ref().map_or(0, |(value, _)| value.len())) as u64 + SELECTED_ROW_BYTES
}
