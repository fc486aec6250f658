//! Drafts and loads hot sets: a row cache's protected spans, in files that the manifest names.
//!
//! So a hot set is fenced and deleted like any other file. It is only ever a cache: one that is
//! corrupt, missing or too far behind causes a cold start, and nothing worse.

use std::pin::pin;

use bytes::Bytes;
use futures::StreamExt;
use tidemark_env::yield_now;
use tidemark_protocol::Generation;

use super::cache::RowCache;
use super::catch_up::read_in_order;
use super::span::KnownRange;
use super::span_table::{LruTier, Origin, SpanTable};
use super::version_with_cache::SuperVersion;
use crate::constants::{
    HOT_SET_BEHIND_RATIO, HOT_SET_ENTRIES_PER_LOCK, HOT_SET_GROWTH_PART, HOT_SET_NEW_PART,
    MAX_HOT_SET_PARTS,
};
use crate::error::Error;
use crate::format::{FlushId, HotSetPart, SstId, SstMeta};
use crate::resources::{Counter, Priority};
use crate::sst::PartitionIo;
use crate::version::HotSet;

/// The entries of a hot set that is yet to be written. With none, the old one is only dropped.
pub struct HotSetDraft {
    pub flush_id: FlushId,
    pub parts: Vec<Vec<KnownRange>>,
}

impl HotSetDraft {
    /// Whether the table has much that no hot set has, as after a start. Growth ends, so to save it
    /// early costs few PUTs. Beside a disk cache it can wait.
    pub fn is_outgrown(rows: &RowCache) -> bool {
        let has_grown = |table: &mut SpanTable| {
            let least_bytes =
                table.sizes.saved_bytes + table.sizes.saved_bytes / HOT_SET_GROWTH_PART;
            table.sizes.protected_bytes() > least_bytes
        };
        !rows.all.has_disk && rows.with_table(has_grown)
    }

    /// What to save in place of the hot set of `version`, if that is worth its PUTs.
    pub fn new(version: &SuperVersion, is_urgent: bool) -> Option<Self> {
        let (rows, config) = (&version.rows, &version.io.resources.config);
        let _catch_up_lock =
            rows.catch_up_lock.try_lock().ok().filter(|_| !rows.warm_up.is_filling())?;
        let is_recent = |old: &&HotSet| {
            version.bytes_after(old.flush_id) < HOT_SET_BEHIND_RATIO * old.size_bytes()
        };
        let recent_bytes = version.hot_set.as_ref().filter(is_recent).map(HotSet::size_bytes);
        let mut ranges = rows.with_table(|table| {
            let protected_bytes = table.sizes.protected_bytes();
            // A node that is still cold must not replace what a warm one has saved.
            let is_better = |recent_bytes| {
                let least_new_bytes =
                    if is_urgent { 1 } else { protected_bytes / HOT_SET_NEW_PART };
                table.sizes.newly_protected_bytes >= least_new_bytes
                    && protected_bytes >= recent_bytes
            };
            // Anything under a block costs no more to miss than to load.
            let is_tiny = protected_bytes < config.block_bytes as u64;
            let is_due = recent_bytes.is_none_or(is_better) && table.through == version.flush_id;
            (is_due && (!is_tiny || version.hot_set.is_some())).then(|| {
                (table.sizes.newly_protected_bytes, table.sizes.saved_bytes) = (0, protected_bytes);
                let all = table.ranges().filter(|_| !is_tiny);
                Vec::from_iter(all.filter(|(_, usage)| usage.tier() == LruTier::Protected))
            })
        })?;
        // The last used come first, since a node with less room loads only the first.
        let now = rows.all.now();
        ranges.sort_by_key(|(_, usage)| now.wrapping_sub(usage.used_at));
        let parts = cut(ranges.into_iter().map(|(range, _)| range), config.file_bytes / 4 + 1);
        Some(Self { flush_id: version.flush_id, parts })
    }

    /// What the manifest is to say of a part, and its bytes.
    pub fn build(
        io: &PartitionIo,
        generation: Generation,
        entries: &[KnownRange],
    ) -> (SstMeta, Bytes) {
        let id = SstId { generation, nonce: io.resources.env.random() };
        HotSetPart::build(id, entries.iter().filter_map(KnownRange::to_stored).collect())
    }
}

/// Tells the catch-up that the table already has this hot set.
pub async fn note_hot_set_saved(hot_set: &HotSet, version: &SuperVersion) {
    *version.rows.catch_up_lock.lock().await = hot_set.parts.first().map(|part| part.meta.id());
    version.io.stats.count(Counter::HotSetsSaved, 1);
}

/// Puts it in place of the table, as far as there is room.
pub(super) async fn load_hot_set(
    hot_set: &HotSet,
    version: &SuperVersion,
    priority: Priority,
) -> Result<(), Error> {
    let parts = read_in_order(hot_set.parts.clone(), priority, HotSetPart::parse);
    let mut parts = pin!(parts.enumerate());
    while let Some((number, (part, stored, _permit))) = parts.next().await {
        let stored = stored?;
        if number == 0 {
            version.rows.start_over(hot_set.flush_id);
        }
        for some in stored.entries.chunks(HOT_SET_ENTRIES_PER_LOCK) {
            let entries = some.iter().map(KnownRange::parse);
            let entries = entries.collect::<Result<Vec<_>, _>>();
            let entries = entries.map_err(|problem| part.corrupt(problem))?;
            if version.rows.all.protected_room_bytes() == 0 {
                return Ok(());
            }
            version.rows.with_table(|table| {
                for KnownRange { start, span, newest_rows } in &entries {
                    let rows = Vec::from_iter(span.rows());
                    table.learn((start, span.end()), &rows, Origin::HotSet, *newest_rows);
                }
                table.sizes.saved_bytes = table.sizes.protected_bytes();
            });
            version.rows.all.make_room().await;
            yield_now().await;
        }
    }
    Ok(())
}

fn cut(entries: impl Iterator<Item = KnownRange>, part_bytes: usize) -> Vec<Vec<KnownRange>> {
    let (mut parts, mut room_bytes) = (Vec::<Vec<KnownRange>>::new(), 0);
    for entry in entries {
        if room_bytes == 0 {
            if parts.len() == MAX_HOT_SET_PARTS {
                break;
            }
            parts.push(Vec::new());
            room_bytes = part_bytes as u64;
        }
        room_bytes = room_bytes.saturating_sub(entry.span.size_bytes());
        parts.last_mut().expect("one was pushed").push(entry);
    }
    parts
}
