//! Saves and loads a row cache's image: its protected spans, in files that the manifest names as its
//! hot set. Without a disk cache the first has the indexes and filters of small SSTs, so one GET starts a tree.
//!
//! So an image is fenced and deleted like any other file. It is only ever a cache: one that is
//! corrupt, missing or too far behind causes a cold start, and nothing worse. See journal/images.md.

use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use tidemark_env::yield_now;
use tidemark_protocol::{Generation, Record};

use super::cache::RowCache;
use super::catch_up::{changes_in, in_memory, sort_bytes};
use super::span::Key;
use super::span_table::{Keep, SpanTable};
use super::turns::MIN_TURN;
use super::usage::{LruTier, Usage};
use super::version_with_cache::SuperVersion;
use super::whole_files::read_in_order;
use crate::config::{Config, Warmth};
use crate::constants::MAX_MERGING_FLUSH_BYTES;
use crate::error::Error;
use crate::format::{BundledIndex, Entry, ImagePart, IndexFilter, PartitionMeta, SstId, SstMeta};
use crate::resources::{Counter, Priority};
use crate::sst::Sst;
use crate::version::{HotSet, Run, UnflushedBatch};

/// An image has at most this many files.
const MAX_IMAGE_PARTS: usize = 32;
/// It is saved again once this part of the protected tier is new.
const IMAGE_NEW_PART: u64 = 4;
/// It is also saved again once the runs that it lacks are this many times as large.
const IMAGE_BEHIND_RATIO: u64 = 4;
/// It is saved early once the protected tier has grown by this part. Each entry that it lacks costs
/// the next primary a GET for every run.
const IMAGE_GROWTH_PART: u64 = 64;
/// An image of up to this part of the memory budget is in memory whole, or not at all.
const WHOLE_IMAGE_PART: u64 = 8;
/// A flush carries an image that is at most this many times as large as what the last one lacks.
const FLUSHED_IMAGE_RATIO: u64 = 16;
/// But only this often within `Config::hot_set_age`, which is twice for each flush by age.
const MAX_FLUSHED_IMAGES: u32 = 12;
/// Sooner, it carries one of at most this many times. Each run that an image lacks costs a successor a second GET.
const EARLY_IMAGE_RATIO: u64 = 2;
/// Applying this many changes takes about 0.3 ms.
const CHANGES_PER_YIELD: usize = 256;
/// An image has a copy of an SST's index and filters up to this size. For larger ones the bytes
/// take as long as the GET.
const MAX_BUNDLED_INDEX_BYTES: u32 = 128 << 10;
/// It has no more of them, which is enough for two files in each run.
const MAX_BUNDLED_INDEXES: usize = 24;

/// Whether to save before the usual time, as after a start. Growth ends, so this costs few PUTs.
pub fn has_image_grown(version: &SuperVersion) -> bool {
    let has_grown = |SpanTable { sizes, .. }: &mut SpanTable| {
        sizes.protected_bytes() > sizes.saved_bytes + sizes.saved_bytes / IMAGE_GROWTH_PART
    };
    !version.rows.all.has_disk && version.rows.with_table(has_grown)
}

/// Uploads the image of `version`, if that is worth its PUTs. With no parts, the old one is only to be dropped.
pub async fn save_image(version: &SuperVersion, is_urgent: bool) -> Result<Option<HotSet>, Error> {
    let files = files_to_bundle(version, version.files());
    let is_recent =
        |old: &&HotSet| version.bytes_after(old.flush_id) < IMAGE_BEHIND_RATIO * old.size_bytes();
    let (protected_bytes, new_bytes) = (version.rows)
        .with_table(|table| (table.sizes.protected_bytes(), table.sizes.newly_protected_bytes));
    let least_new_bytes = if is_urgent { 1 } else { (protected_bytes / IMAGE_NEW_PART).max(1) };
    // A node that is still cold must not replace what a warm one has saved.
    let is_better = |old: &HotSet| {
        new_bytes >= least_new_bytes
            && protected_bytes + index_filter_bytes(&files) >= old.size_bytes()
    };
    let is_due =
        may_be_saved(version) && version.hot_set.as_ref().filter(is_recent).is_none_or(is_better);
    // Anything under a block costs no more to miss than to load.
    let is_tiny =
        protected_bytes.min(version.run_bytes()) < version.io.resources.config.block_bytes as u64;
    let parts = match (is_due, is_tiny) {
        (false, _) => None,
        (true, true) => version.hot_set.as_ref().map(|_| Vec::new()),
        (true, false) => upload(version, files, &[], |_| true).await?,
    };
    Ok(parts.map(|parts| HotSet { flush_id: version.flush_id, parts }))
}

/// Uploads the image as it is going to be once the flush of `batches` has left `runs`, for that flush's
/// own manifest. Where standbys stay cold, a successor then has nothing else to fetch, and nothing to apply.
pub async fn save_image_with_flush(
    version: &SuperVersion,
    runs: &[Arc<Run>],
    (batches, meta): (&[UnflushedBatch], &PartitionMeta),
) -> Result<Option<Vec<Arc<Sst>>>, Error> {
    let (rows, resources) = (&version.rows, &version.io.resources);
    let stays_cold = !rows.all.has_disk && resources.config.warmth == Warmth::None;
    if !stays_cold || !may_be_saved(version) {
        return Ok(None);
    }
    let files = files_to_bundle(version, runs.iter().rev().flat_map(|run| &run.files));
    let (now, gap) = (resources.env.now(), resources.config.hot_set_age / MAX_FLUSHED_IMAGES);
    let (protected_bytes, has_rested) = rows.with_table(|table| {
        (table.sizes.protected_bytes(), table.saved_at.is_none_or(|at| now - at >= gap))
    });
    let size_bytes = protected_bytes + index_filter_bytes(&files);
    let (flush_id, old_bytes) =
        version.hot_set.as_ref().map(|it| (it.flush_id, it.size_bytes())).unwrap_or_default();
    let flushed_bytes: u64 = batches.iter().map(UnflushedBatch::size_bytes).sum();
    let later_bytes = version.bytes_after(flush_id) + flushed_bytes;
    let ratio = if has_rested { FLUSHED_IMAGE_RATIO } else { EARLY_IMAGE_RATIO };
    let is_due = size_bytes <= ratio * later_bytes
        && (2 * size_bytes >= old_bytes || later_bytes >= IMAGE_BEHIND_RATIO * old_bytes)
        && (1..=MAX_MERGING_FLUSH_BYTES).contains(&size_bytes.max(flushed_bytes))
        && batches.iter().all(|batch| in_memory(batch).is_some());
    if !is_due {
        return Ok(None);
    }
    let is_live = |row: &Record<'_>| {
        row.value.is_some()
            && !meta.tree_settings().expired(row.key, row.timestamp, meta.stream_time)
    };
    upload(version, files, batches, is_live).await
}

/// Whether the table is that of `version`, and has all that it is going to load. A tree that has only been
/// written gets no image, which would double what a small one stores.
fn may_be_saved(version: &SuperVersion) -> bool {
    let rows = &version.rows;
    (rows.was_read() || version.hot_set.is_some())
        && rows.with_table(|table| is_complete(version, table))
}

/// A table that has been evicted, or emptied for a load, is still at its flush. Its image would have no rows.
fn is_complete(version: &SuperVersion, table: &SpanTable) -> bool {
    let warm_up = &version.rows.warm_up;
    table.is_at(version.flush_id) && !warm_up.is_filling() && !warm_up.awaits_turn()
}

/// Uploads the protected spans with `batches` applied, a part at a time. It ends early if a flush overtakes
/// `version`, and gives `None` if that has left it no part.
async fn upload(
    version: &SuperVersion,
    mut files: Vec<Arc<Sst>>,
    batches: &[UnflushedBatch],
    is_live: impl Fn(&Record<'_>) -> bool,
) -> Result<Option<Vec<Arc<Sst>>>, Error> {
    let (io, rows, config) = (&version.io, &version.rows, &version.io.resources.config);
    let part_bytes = max_part_bytes(config);
    let protected_bytes = rows.with_table(|table| table.sizes.protected_bytes());
    // A part is in memory as pages, and then as its file. It is both only while it is encoded, without a wait.
    let buffer_bytes = protected_bytes.min(part_bytes) + index_filter_bytes(&files);
    let _grant =
        io.resources.buffers.hot_set_uploads.acquire(buffer_bytes + sort_bytes(batches)).await;
    let mut room_by_age = rows.with_table(|table| {
        let mut left_bytes = MAX_IMAGE_PARTS as u64 * part_bytes;
        let mut class_bytes = table.protected_bytes_by_age();
        for room_bytes in &mut class_bytes {
            *room_bytes = left_bytes.min(*room_bytes);
            left_bytes -= *room_bytes;
        }
        (left_bytes == 0).then_some(class_bytes)
    });
    let (changes, mut parts, mut next) = (changes_in(batches), Vec::new(), Some(Key::new()));
    while let Some(from) = next.take().filter(|_| parts.len() < MAX_IMAGE_PARTS) {
        let Some((mut part, rest)) = copy_part(version, from, &mut room_by_age).await else {
            break;
        };
        apply(&mut part, &changes, &is_live).await;
        let id = io.new_id(version.generation);
        let indexes = std::mem::take(&mut files).iter().filter_map(bundle).collect();
        let (meta, bytes) = ImagePart::build(id, part.into_pages(), indexes);
        let part = Sst::open(io, meta);
        part.set_obsolete(true);
        let _filled = io.resources.memory.filled(buffer_bytes.min(bytes.len() as u64));
        part.upload(bytes).await?;
        io.stats.count(Counter::SavedImageBytes, part.meta.size_bytes());
        parts.push(part);
        next = rest;
    }
    let Some(first) = parts.first() else { return Ok(None) };
    let mut known_image = rows.catch_up_lock.lock().await;
    // A table that was evicted during the upload needs this image back.
    *known_image = Some(first.meta.id()).filter(|_| !rows.warm_up.awaits_turn());
    rows.with_table(|table| {
        (table.sizes.newly_protected_bytes, table.sizes.saved_bytes) = (0, protected_bytes);
        table.saved_at = Some(io.resources.env.now());
    });
    io.stats.count(Counter::HotSetsSaved, 1);
    Ok(Some(parts))
}

/// The protected spans from `from` on that fill a part, and where the next begins. Where not all fit in an
/// image, it takes only so many bytes of each age. `None` if the table has left `version`, or memory.
async fn copy_part(
    version: &SuperVersion,
    mut from: Key,
    room_by_age: &mut Option<Vec<u64>>,
) -> Option<(SpanTable, Option<Key>)> {
    let (mut part, part_bytes) =
        (SpanTable::default(), max_part_bytes(&version.io.resources.config));
    loop {
        let next = version.rows.with_table(|table| {
            let takes = |usage: Usage, size_bytes| {
                let room_bytes = room_by_age.as_mut().map(|it| &mut it[table.age_class_of(usage)]);
                usage.tier() == LruTier::Protected
                    && room_bytes
                        .is_none_or(|it| std::mem::replace(it, it.saturating_sub(size_bytes)) > 0)
            };
            is_complete(version, table).then(|| table.copy_to(&mut part, &from, part_bytes, takes))
        })?;
        match next {
            Some(next) if part.sizes.all_bytes() < part_bytes => from = next,
            next => return Some((part, next)),
        }
        yield_now().await;
    }
}

async fn apply(part: &mut SpanTable, changes: &[Entry<'_>], is_live: impl Fn(&Record<'_>) -> bool) {
    part.packs = true;
    for some in changes.chunks(CHANGES_PER_YIELD) {
        part.apply(some, Keep::Known, &is_live);
        yield_now().await;
    }
}

fn bundle(file: &Arc<Sst>) -> Option<BundledIndex> {
    let (SstMeta { generation, nonce, .. }, loaded) = (&file.meta, file.with_filters()?);
    let index_filter = loaded.encode(&file.meta);
    Some(BundledIndex { generation: *generation, nonce: *nonce, index_filter })
}

/// Those whose indexes and filters are so small that a GET for each would be mostly latency. A disk
/// cache is going to download the files anyway.
fn files_to_bundle<'a>(
    version: &SuperVersion,
    files: impl Iterator<Item = &'a Arc<Sst>>,
) -> Vec<Arc<Sst>> {
    let is_small = |file: &&Arc<Sst>| file.meta.index_filter_bytes <= MAX_BUNDLED_INDEX_BYTES;
    let files = files.filter(|_| !version.rows.all.has_disk).filter(is_small);
    files.filter(|file| file.has_filters()).take(MAX_BUNDLED_INDEXES).cloned().collect()
}

fn max_part_bytes(config: &Config) -> u64 {
    (config.file_bytes as u64).min(MAX_MERGING_FLUSH_BYTES)
}

fn index_filter_bytes(files: &[Arc<Sst>]) -> u64 {
    files.iter().map(|file| u64::from(file.meta.index_filter_bytes)).sum()
}

/// Whether it is in memory whole or not at all. Of a larger one, a part is better than nothing.
pub(super) fn is_whole(hot_set: &HotSet, rows: &RowCache) -> bool {
    !rows.all.has_disk && hot_set.size_bytes() <= rows.all.budget_bytes() / WHOLE_IMAGE_PART
}

/// Puts it in place of the table. Unless it is to be whole, it gets only the room that protected rows leave.
pub(super) async fn load_image(
    hot_set: &HotSet,
    version: &SuperVersion,
    priority: Priority,
) -> Result<(), Error> {
    let (rows, loaded) = (&version.rows, RowCache::new(&version.rows.all, &version.io));
    let is_whole = is_whole(hot_set, rows);
    let has_room = |size_bytes: usize| is_whole || rows.all.has_room_to_protect(size_bytes as u64);
    let is_turn = rows.warm_up.awaits_turn();
    if version.io.stats.demand.is_served() && !is_turn {
        rows.all.turns.note_takeover();
    }
    let mut parts = pin!(read_in_order(hot_set.parts.clone(), priority, ImagePart::parse));
    while let Some((part, stored, _permit)) = parts.next().await {
        let stored = stored?;
        for BundledIndex { generation, nonce, index_filter } in &stored.indexes {
            let id = SstId { generation: Generation(*generation), nonce: *nonce };
            if let Some(file) = version.io.open_sst(id).filter(|file| !file.has_filters()) {
                let parsed = IndexFilter::parse(&file.meta, index_filter);
                file.offer_index_filter(parsed.map_err(|problem| part.corrupt(problem))?);
            }
        }
        if loaded.is_empty() {
            rows.start_over(hot_set.flush_id);
        }
        for page in stored.pages.iter().take_while(|page| has_room(page.len())) {
            loaded
                .with_table(|table| table.push_page(page))
                .map_err(|problem| part.corrupt(problem))?;
        }
        // A pass of eviction visits every table, which a takeover must not wait for.
        if !is_whole || rows.all.is_overfull() {
            rows.all.make_room().await;
        }
        if !has_room(0) {
            break;
        }
    }
    let mut table = loaded.with_table(std::mem::take);
    (table.through, table.target) = (hot_set.flush_id, hot_set.flush_id);
    table.sizes.saved_bytes = table.sizes.protected_bytes();
    table.turn_ends = Some(version.io.resources.env.now() + MIN_TURN * u32::from(is_turn));
    rows.with_table(|own| *own = table);
    version.io.stats.count(Counter::HotSetsLoaded, 1);
    Ok(())
}
