//! Which of a flush's rows a row cache keeps, and for how long they stay protected.
//!
//! Without a disk cache, what is written is kept, since it is likely to be read soon. A node cannot
//! wait for a read to show that: it sees none for as long as the owner knows the rows. So a store is
//! wholly known from its start until something is evicted, and keys that rise always are.

use std::sync::Arc;

use tidemark_env::yield_now;
use tidemark_protocol::KeyRange;

use super::cache::RowCache;
use super::flush_base::FlushBase;
use super::span::just_after;
use super::span_table::{FlushPeriod, Keep};
use super::usage::{Origin, UNKNOWN_LIMIT};
use super::version_with_cache::SuperVersion;
use crate::format::Entry;
use crate::version::Run;

/// A run is overwritten if the merge that made it replaced this part as many rows as it has.
const OVERWRITTEN_PART: u64 = 16;
/// About 0.3 ms of work.
const APPENDS_PER_YIELD: usize = 512;
/// Protected rows age unless this part of the budget could be added to them.
const AGING_ROOM_PART: u64 = 8;
/// They do once they have been unused for this many times `Config::hot_set_age`. A row that is used every
/// few flushes then hardly ever does so by chance.
const AGING_HOT_SETS: u32 = 4;

/// Readies the table for the `changes` that made `version` out of `base`, and says how to apply them.
pub(super) async fn prepare_for_writes(
    version: &SuperVersion,
    base: &FlushBase,
    changes: &[Entry<'_>],
) -> Keep {
    let rows = &version.rows;
    if rows.all.has_disk {
        return Keep::Known;
    }
    // Until its first read, a tree keeps what it keeps writing: rows, or the ends of prefixes.
    let guesses = !rows.was_read();
    let is_held_back = guesses && is_crowded(rows);
    rows.with_table(|table| table.is_held_back = is_held_back);
    let keeps_rows = if guesses {
        learn_appends(rows, base, changes).await;
        let is_overwritten =
            |run: &Arc<Run>| run.shape.replaced_rows > run.shape.rows / OVERWRITTEN_PART;
        // One member's appends would hide another's overwrites.
        version.settings().family.is_some() || version.runs.iter().any(is_overwritten)
    } else {
        // A young run has the new rows in far less memory. Overwrites are kept, since they show what is hot.
        let has_them = |run: &Arc<Run>| run.is_in_memory() && run.shape.replaced_rows == 0;
        rows.has_gets() && !version.runs.last().is_some_and(has_them)
    };
    match keeps_rows {
        true => Keep::Rows { max_bytes: rows.max_entry_bytes(), period: period(rows, changes) },
        false => Keep::Ranges,
    }
}

/// Until its first read, and once memory is tight, has `changes` count for their own rows and prefixes. Those may
/// lie among many others in a store that has been wholly known, and would be evicted with them.
pub(super) fn single_out(rows: &RowCache, base: &FlushBase, changes: &[Entry<'_>], keep: Keep) {
    rows.with_table(|table| {
        let mut last = None;
        for Entry { key, .. } in changes {
            match base.appended_prefix(key) {
                Some(prefix) if last.replace(prefix) != Some(prefix) => {
                    let end = KeyRange::prefix(prefix).end;
                    table.note_written((prefix, end.as_deref()), UNKNOWN_LIMIT);
                }
                None if matches!(keep, Keep::Rows { .. }) => {
                    table.note_written((key, Some(&just_after(key))), 0);
                }
                _ => {}
            }
        }
    });
}

/// Has each prefix that `changes` append to known from there to its end, before they are applied.
async fn learn_appends(rows: &RowCache, base: &FlushBase, changes: &[Entry<'_>]) {
    for some in changes.chunks(APPENDS_PER_YIELD) {
        let appended = some.iter().filter_map(|it| Some((it.key, base.appended_prefix(it.key)?)));
        let mut ranges = Vec::from_iter(appended);
        ranges.dedup_by_key(|(_, prefix)| *prefix);
        for (start, prefix) in &ranges {
            let end = KeyRange::prefix(prefix).end;
            rows.with_table(|table| {
                table.learn((start, end.as_deref()), &[], Origin::Write, UNKNOWN_LIMIT);
            });
        }
        if some.len() == APPENDS_PER_YIELD && !ranges.is_empty() {
            yield_now().await;
        }
    }
}

/// Whether protected rows take much of their room.
fn is_crowded(rows: &RowCache) -> bool {
    !rows.all.has_disk && !rows.all.has_room_to_protect(rows.all.budget_bytes() / AGING_ROOM_PART)
}

/// While protected rows take much of their room, those that have long been unused leave the image.
pub(super) fn age(rows: &RowCache) {
    let (now, config) = (rows.io.resources.env.now(), &rows.io.resources.config);
    let is_crowded = is_crowded(rows);
    rows.with_table(|table| {
        let (at, since) = *table.aged_at.get_or_insert((now, table.now));
        if is_crowded && now - at >= config.hot_set_age * AGING_HOT_SETS {
            table.age(since);
            table.aged_at = Some((now, table.now));
        }
    });
}

fn period(rows: &RowCache, changes: &[Entry<'_>]) -> FlushPeriod {
    let times = || changes.iter().map(|change| change.written);
    let ticks = rows.with_table(|table| {
        table.flushed_at.replace(table.now).map_or(0, |before| table.now.wrapping_sub(before))
    });
    let (oldest, newest) = (times().min().unwrap_or_default(), times().max().unwrap_or_default());
    FlushPeriod { oldest, newest, ticks }
}
