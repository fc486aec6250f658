//! Drafts and loads hot sets: a row cache's protected spans, in files that the manifest names.
//! Without a disk cache it also has the indexes and filters of small SSTs, so one GET starts a tree.
//!
//! So a hot set is fenced and deleted like any other file. It is only ever a cache: one that is
//! corrupt, missing or too far behind causes a cold start, and nothing worse.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use tidemark_env::yield_now;
use tidemark_protocol::Generation;

use super::catch_up::read_in_order;
use super::span::KnownRange;
use super::span_table::SpanTable;
use super::version_with_cache::SuperVersion;
use crate::config::{Config, Warmth};
use crate::constants::{HEADROOM_PART, HOT_SET_ENTRIES_PER_LOCK, STARVED_FOR};
use crate::error::Error;
use crate::format::{BundledIndex, FlushId, HotSetPart, IndexFilter, SstId, SstMeta};
use crate::resources::{Counter, Priority};
use crate::sst::{PartitionIo, Sst};
use crate::version::HotSet;

/// A hot set has at most this many files, each a quarter of an SST's size.
const MAX_HOT_SET_PARTS: usize = 32;
/// The list of its spans may take the caches' headroom, and this much at least: about 30,000 spans.
const MIN_HOT_SET_LIST_BYTES: u64 = 4 << 20;
/// A hot set is saved again once this part of it is new.
const HOT_SET_NEW_PART: u64 = 4;
/// It is also saved again once the runs that it lacks are this many times as large.
const HOT_SET_BEHIND_RATIO: u64 = 4;
/// It is saved early once the protected tier has grown by this part. Each entry that it lacks costs
/// the next primary a GET for every run.
const HOT_SET_GROWTH_PART: u64 = 64;
/// A table has lost rows once it lacks this part of its hot set.
const HOT_SET_LOST_PART: u64 = 128;
/// A small hot set is at most this part of the memory budget.
const SMALL_HOT_SET_PART: u64 = 32;
/// Where standbys stay cold, it is also saved as soon as this many SSTs have come after it.
const STALE_HOT_SET_FILES: usize = 2;
/// But not while it is over this many times as large as those.
const STALE_HOT_SET_RATIO: u64 = 16;
/// A hot set has a copy of an SST's index and filters up to this size. For larger ones the bytes
/// take as long as the GET.
const MAX_BUNDLED_INDEX_BYTES: u32 = 128 << 10;
/// It has no more of them, which is enough for two files in each run.
const MAX_BUNDLED_INDEXES: usize = 24;

/// What is to go into a hot set that is yet to be written. With no parts, the old one is only dropped.
pub struct HotSetDraft {
    pub flush_id: FlushId,
    pub parts: Vec<DraftPart>,
}

#[derive(Default)]
pub struct DraftPart {
    entries: Vec<KnownRange>,
    /// The SSTs whose indexes and filters it bundles.
    files: Vec<Arc<Sst>>,
}

impl HotSetDraft {
    /// Whether to save before the usual time. Beside a disk cache it can wait.
    pub fn is_due_early(version: &SuperVersion) -> bool {
        // As after a start. Growth ends, so this costs few PUTs.
        let has_grown = |table: &mut SpanTable| {
            let least_bytes =
                table.sizes.saved_bytes + table.sizes.saved_bytes / HOT_SET_GROWTH_PART;
            table.sizes.protected_bytes() > least_bytes
        };
        !version.rows.all.has_disk && version.rows.with_table(has_grown) || is_stale(version)
    }

    /// Whether to save at once, since a successor would need too many GETs beside the last hot set.
    pub fn is_due_now(version: &SuperVersion) -> bool {
        is_stale(version) && !has_lost_rows(version)
    }

    /// About the size of its list of spans, and of its largest part.
    pub fn buffer_bytes(version: &SuperVersion) -> u64 {
        let (rows_bytes, list_bytes) = (version.rows)
            .with_table(|table| (table.sizes.protected_bytes(), table.protected_copy_bytes()));
        let config = &version.io.resources.config;
        list_bytes.min(max_list_bytes(config))
            + rows_bytes.min(max_part_bytes(config) as u64)
            + index_filter_bytes(&files_to_bundle(version))
    }

    /// What to save in place of the hot set of `version`, if that is worth its PUTs.
    pub fn new(version: &SuperVersion, is_urgent: bool) -> Option<Self> {
        let (rows, config) = (&version.rows, &version.io.resources.config);
        let _catch_up_lock =
            rows.catch_up_lock.try_lock().ok().filter(|_| !rows.warm_up.is_filling())?;
        if has_lost_rows(version) {
            return None;
        }
        let is_recent = |old: &&HotSet| {
            version.bytes_after(old.flush_id) < HOT_SET_BEHIND_RATIO * old.size_bytes()
        };
        let recent_bytes = version.hot_set.as_ref().filter(is_recent).map(HotSet::size_bytes);
        let (files, is_stale) = (files_to_bundle(version), is_stale(version));
        let mut ranges = rows.with_table(|table| {
            let protected_bytes = table.sizes.protected_bytes();
            let size_bytes = protected_bytes + index_filter_bytes(&files);
            let least_new_bytes = if is_urgent { 1 } else { protected_bytes / HOT_SET_NEW_PART };
            let is_new = table.sizes.newly_protected_bytes >= least_new_bytes.max(1);
            // A node that is still cold must not replace what a warm one has saved.
            let is_better = |recent_bytes| {
                is_new && size_bytes >= recent_bytes || is_stale && 2 * size_bytes >= recent_bytes
            };
            // Anything under a block costs no more to miss than to load.
            let is_tiny = protected_bytes < config.block_bytes as u64;
            let is_wanted = !is_tiny || version.hot_set.is_some() || is_stale && files.len() > 1;
            let is_due = recent_bytes.is_none_or(is_better) && table.through == version.flush_id;
            (is_due && is_wanted).then(|| {
                (table.sizes.newly_protected_bytes, table.sizes.saved_bytes) = (0, protected_bytes);
                table.sizes.evicted_bytes = 0;
                table.hottest(if is_tiny { 0 } else { max_list_bytes(config) })
            })
        })?;
        // The last used come first, since a node with less room loads only the first.
        ranges.sort_unstable_by(|a, b| (a.0, &a.1.start).cmp(&(b.0, &b.1.start)));
        let mut parts = cut(ranges.into_iter().map(|(_, range)| range), max_part_bytes(config));
        if parts.is_empty() && is_stale && files.len() > 1 {
            parts.push(DraftPart::default());
        }
        if let Some(first) = parts.first_mut() {
            first.files = files;
        }
        Some(Self { flush_id: version.flush_id, parts })
    }
}

impl DraftPart {
    /// What the manifest is to say of it, and its bytes.
    pub fn build(self, io: &PartitionIo, generation: Generation) -> (SstMeta, Bytes) {
        let id = SstId { generation, nonce: io.resources.env.random() };
        let entries = self.entries.iter().filter_map(KnownRange::to_stored).collect();
        let bundle = |file: &Arc<Sst>| {
            let (SstMeta { generation, nonce, .. }, loaded) = (&file.meta, file.with_filters()?);
            let index_filter = loaded.encode(&file.meta);
            Some(BundledIndex { generation: *generation, nonce: *nonce, index_filter })
        };
        HotSetPart::build(id, entries, self.files.iter().filter_map(bundle).collect())
    }
}

/// Where standbys stay cold, a successor pays a GET for each file that came after the hot set, while
/// reads wait. Whether those are so many or so large that a new hot set is worth its size.
fn is_stale(version: &SuperVersion) -> bool {
    let is_cold = !version.rows.all.has_disk && version.io.resources.config.warmth == Warmth::None;
    let saved = version.hot_set.as_ref().map(|hot_set| (hot_set.flush_id, hot_set.size_bytes()));
    let (flush_id, size_bytes) = saved.unwrap_or_default();
    let (later_files, later_bytes) = (version.files_after(flush_id), version.bytes_after(flush_id));
    let are_many =
        later_files >= STALE_HOT_SET_FILES && STALE_HOT_SET_RATIO * later_bytes >= size_bytes;
    let are_large = size_bytes > 0 && later_bytes >= HOT_SET_BEHIND_RATIO * size_bytes;
    is_cold && version.rows.was_read() && (are_many || are_large)
}

/// Whether eviction has left the table smaller than its hot set, while reads are short of GETs. The
/// hot set is then the cheapest way to those rows, here or on another node, and must not be replaced.
pub(super) fn has_lost_rows(version: &SuperVersion) -> bool {
    let has_shrunk = |SpanTable { sizes, .. }: &mut SpanTable| {
        let lost_bytes = sizes.saved_bytes.saturating_sub(sizes.protected_bytes());
        lost_bytes.min(sizes.evicted_bytes) > sizes.saved_bytes / HOT_SET_LOST_PART
    };
    let gets = &version.io.resources.gets;
    !version.rows.all.has_disk
        && version.hot_set.as_ref().is_some_and(|hot_set| is_small(hot_set, version))
        && version.rows.with_table(has_shrunk)
        && (gets.is_scarce() || gets.has_starved_reads(STARVED_FOR))
}

/// Whether it may be loaded at the expense of older rows.
fn is_small(hot_set: &HotSet, version: &SuperVersion) -> bool {
    hot_set.size_bytes() <= version.rows.all.budget_bytes() / SMALL_HOT_SET_PART
}

/// Those whose indexes and filters are so small that a GET for each would be mostly latency. A disk
/// cache is going to download the files anyway.
fn files_to_bundle(version: &SuperVersion) -> Vec<Arc<Sst>> {
    let is_small = |file: &&Arc<Sst>| file.meta.index_filter_bytes <= MAX_BUNDLED_INDEX_BYTES;
    let files = version.files().filter(|_| !version.rows.all.has_disk).filter(is_small);
    files.filter(|file| file.has_filters()).take(MAX_BUNDLED_INDEXES).cloned().collect()
}

fn max_part_bytes(config: &Config) -> usize {
    config.file_bytes / 4 + 1
}

fn max_list_bytes(config: &Config) -> u64 {
    (config.memory_bytes / HEADROOM_PART).max(MIN_HOT_SET_LIST_BYTES)
}

fn index_filter_bytes(files: &[Arc<Sst>]) -> u64 {
    files.iter().map(|file| u64::from(file.meta.index_filter_bytes)).sum()
}

/// Tells the catch-up that the table already has this hot set.
pub async fn note_hot_set_saved(hot_set: &HotSet, version: &SuperVersion) {
    *version.rows.catch_up_lock.lock().await = hot_set.parts.first().map(|part| part.meta.id());
    version.io.stats.count(Counter::HotSetsSaved, 1);
}

/// Puts it in place of the table: whole if it is small, and otherwise as far as there is room.
pub(super) async fn load_hot_set(
    hot_set: &HotSet,
    version: &SuperVersion,
    priority: Priority,
) -> Result<(), Error> {
    let parts = read_in_order(hot_set.parts.clone(), priority, HotSetPart::parse);
    let mut parts = pin!(parts.enumerate());
    while let Some((number, (part, stored, _permit))) = parts.next().await {
        let stored = stored?;
        for BundledIndex { generation, nonce, index_filter } in &stored.indexes {
            let id = SstId { generation: Generation(*generation), nonce: *nonce };
            if let Some(file) = version.io.open_sst(id).filter(|file| !file.has_filters()) {
                let parsed = IndexFilter::parse(&file.meta, index_filter);
                file.offer_index_filter(parsed.map_err(|problem| part.corrupt(problem))?);
            }
        }
        if number == 0 {
            version.rows.start_over(hot_set.flush_id);
        }
        for some in stored.entries.chunks(HOT_SET_ENTRIES_PER_LOCK) {
            let entries = some.iter().map(KnownRange::parse);
            let entries = entries.collect::<Result<Vec<_>, _>>();
            let entries = entries.map_err(|problem| part.corrupt(problem))?;
            if version.rows.all.protected_room_bytes() == 0 && !is_small(hot_set, version) {
                return Ok(());
            }
            version.rows.with_table(|table| {
                entries.iter().for_each(|range| table.learn_hot(range));
                table.sizes.saved_bytes = table.sizes.protected_bytes() + table.sizes.evicted_bytes;
            });
            version.rows.all.make_room().await;
            yield_now().await;
        }
    }
    Ok(())
}

fn cut(entries: impl Iterator<Item = KnownRange>, part_bytes: usize) -> Vec<DraftPart> {
    let (mut parts, mut room_bytes) = (Vec::<DraftPart>::new(), 0);
    for entry in entries {
        if room_bytes == 0 {
            parts.last_mut().into_iter().for_each(|part| part.entries.shrink_to_fit());
            if parts.len() == MAX_HOT_SET_PARTS {
                break;
            }
            parts.push(DraftPart::default());
            room_bytes = part_bytes as u64;
        }
        room_bytes = room_bytes.saturating_sub(entry.span.size_bytes());
        parts.last_mut().expect("one was pushed").entries.push(entry);
    }
    parts
}
