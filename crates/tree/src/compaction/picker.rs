//! Which runs to compact. Pure: it sees their shapes and returns a choice.
//!
//! The base is the binomial schedule, which rewrites least for a bounded number of runs. It is
//! stated in sizes rather than in counts of flushes, so it fits any tree that it is given. Two
//! rules on top keep space under twice the live data, one spares rows that will soon expire, and
//! one purges dead rows that slow ranges down. [`reclaim`] is for a node whose disk is filling up.
//!
//! Trees that began together would follow the schedule in step, whatever their sizes. So each new
//! primary staggers its thresholds.

use std::ops::Range;
use std::time::Duration;

use tidemark_protocol::Timestamp;

use super::disk_pressure::ReclaimThreshold;
use super::stats::CompactionStats;
use crate::constants::{
    DUE_SHARE, EXPIRED_SHARE, EXPIRING_SHARE, EXTRA_RUN_FLUSHES, FAMILY_REPLACED_SHARE,
    LONG_COMPACTION_BYTES, MAX_EXPIRING_RUNS, MAX_LEFT_OUT_SHARE, MAX_STALL, MIN_FLUSH_BYTES,
    REPLACED_SHARE, SMALL_TREE_BYTES, STALL_FIRST_BYTES_PER_S, STALL_HALVING_BYTES, TARGET_RUNS,
};
use crate::format::MAX_RUNS;
use crate::format::TreeSettings;
use crate::version::RunShape;

/// The adjacent runs to compact next, of `runs`, oldest first. The first `busy` are unavailable.
///
/// The run in a manifest's last run slot is never chosen, so a flush can always merge into it.
pub fn choose(
    runs: &[RunShape],
    busy: usize,
    settings: &TreeSettings,
    now: Timestamp,
    stats: &CompactionStats,
) -> Option<Range<usize>> {
    let runs = &runs[..runs.len().min(MAX_RUNS - 1)];
    let (oldest, weights) = (runs.first()?, weights(runs));
    let shorten = |start| shorten(start, &weights, stats.intake());
    let total = |of: fn(&RunShape) -> u64| runs.iter().map(of).fold(0, u64::saturating_add);
    let dies_of_age = settings.retention_ms != 0 && !is_overwritten(runs);

    let has_dead_rows =
        |run: &RunShape| run.tombstones > 0 || settings.any_expired(run.oldest, now);
    if busy == 0 && stats.pays_for_purge(total(|run| run.rows)) && runs.iter().any(has_dead_rows) {
        // The young runs have the tombstones, so they cannot be left out. Compacted first, they
        // take one run slot.
        let young = shorten(0).end..runs.len();
        return Some(if young.len() > 2 { young } else { 0..runs.len() });
    }
    if busy == 0 && total(|run| run.bytes) >= SMALL_TREE_BYTES {
        let younger: f64 = weights[1..].iter().sum();
        let expired = expired_bytes(oldest, settings, now);
        // While a tree only grows this frees nothing, so a replay has it done once, at its end.
        let only_grows = stats.is_filling && !is_overwritten(runs);
        // Never above `REPLACED_SHARE`, which would break the bound on space.
        let share = match settings.shortest_retention_ms() == settings.retention_ms {
            true => REPLACED_SHARE * (1.0 - stats.stagger.abs()),
            false => REPLACED_SHARE.min(FAMILY_REPLACED_SHARE * (1.0 + stats.stagger)),
        };
        if !dies_of_age && !only_grows && younger > share * (oldest.bytes as f64 - expired) {
            return Some(shorten(0));
        }
        if expired > EXPIRED_SHARE * total(|run| run.bytes) as f64 {
            return Some(0..1);
        }
    }
    let is_expiring = |run: &&RunShape| {
        let age_ms = now.0.saturating_sub(run.oldest.0);
        let share = EXPIRING_SHARE * (1.0 + stats.stagger);
        dies_of_age && age_ms as f64 >= share * settings.retention_ms as f64
    };
    let first = runs.iter().take(MAX_EXPIRING_RUNS).take_while(is_expiring).count().max(busy);
    let smallest = runs.iter().map(|run| run.bytes.max(1) as f64).fold(f64::MAX, f64::min);
    let flush_bytes = stats.flush_bytes().unwrap_or(smallest);
    // A new primary guesses the size of a flush from the smallest run, which may be a single row.
    let flushes = total(|run| run.bytes) as f64 / flush_bytes.max(MIN_FLUSH_BYTES);
    let target = TARGET_RUNS + EXTRA_RUN_FLUSHES.iter().filter(|&&deep| flushes > deep).count();
    let run_slots = if busy == 0 { target } else { (target + 1).min(MAX_RUNS - 2).max(busy + 1) };
    let enough = DUE_SHARE * (1.0 + stats.stagger);
    (runs.len() > run_slots)
        .then(|| shorten(first + most_due(&runs[first..], run_slots - first, flush_bytes, enough)))
}

/// A compaction into the oldest of `runs` that is likely to free what `threshold` asks for.
pub fn reclaim(
    runs: &[RunShape],
    settings: &TreeSettings,
    now: Timestamp,
    stats: &CompactionStats,
    threshold: ReclaimThreshold,
) -> Option<Range<usize>> {
    let runs = &runs[..runs.len().min(MAX_RUNS - 1)];
    let (expired, weights) = (expired_bytes(runs.first()?, settings, now), weights(runs));
    let pays = |freed_bytes: f64, read_bytes: f64| {
        freed_bytes >= (threshold.share * read_bytes).max(threshold.least_bytes as f64)
    };
    let younger: f64 = weights[1..].iter().sum();
    let replaced = younger.min(weights[0] - expired);
    if is_overwritten(runs) && pays(replaced + expired, weights[0] + younger) {
        return Some(shorten(0, &weights, stats.intake()));
    }
    pays(expired, runs[0].bytes as f64).then_some(0..1)
}

/// Whether compactions have been finding that newer rows replace older ones.
fn is_overwritten(runs: &[RunShape]) -> bool {
    let total = |of: fn(&RunShape) -> u64| runs.iter().map(of).fold(0, u64::saturating_add);
    total(|run| run.replaced_rows.saturating_add(run.tombstones)) > total(|run| run.rows) / 16
}

/// The runs' sizes, with each tombstone counted as two rows: it makes one row dead, and leaves one
/// fewer live.
fn weights(runs: &[RunShape]) -> Vec<f64> {
    let row_bytes = runs[0].bytes as f64 / runs[0].rows.max(1) as f64;
    runs.iter().map(|run| run.bytes as f64 + 2.0 * run.tombstones as f64 * row_bytes).collect()
}

/// Where a compaction of the youngest runs should start, so that `runs` fit in `run_slots`.
///
/// In the binomial schedule, a run that has `p` run slots for itself and younger ones, and has been
/// compacted `d` times, contains `C(p + d, d)` flushes. It is compacted again when the younger ones
/// add up to `p / (d + 1)` of it. The oldest run that has `enough` of that is taken, or else the nearest.
fn most_due(runs: &[RunShape], run_slots: usize, flush_bytes: f64, enough: f64) -> usize {
    let size = |run: &RunShape| run.bytes.max(1) as f64;
    let due_share = |index: usize| {
        let (bytes, run_slots) = (size(&runs[index]), (run_slots - index) as f64);
        let (mut compactions, mut due_bytes) = (0.0, flush_bytes);
        while compactions < 64.0
            && due_bytes * (1.0 + run_slots / (compactions + 1.0)).sqrt() < bytes
        {
            compactions += 1.0;
            due_bytes *= 1.0 + run_slots / compactions;
        }
        let younger: f64 = runs[index + 1..].iter().map(size).sum();
        (younger / bytes * (compactions + 1.0) / run_slots).min(enough)
    };
    // The oldest wins a tie.
    (0..run_slots).rev().max_by(|&a, &b| due_share(a).total_cmp(&due_share(b))).unwrap_or(0)
}

/// The runs from `start` on, less the youngest if they are smaller than what will be flushed during
/// a long compaction. That keeps run slots free for those flushes, but costs some rewriting.
fn shorten(start: usize, weights: &[f64], intake: f64) -> Range<usize> {
    let weight_from = |index: usize| weights[index..].iter().sum::<f64>();
    let total = weight_from(start);
    let is_small = |&end: &usize| {
        total > LONG_COMPACTION_BYTES && weight_from(end) < total * intake.min(MAX_LEFT_OUT_SHARE)
    };
    start..(start + 2..weights.len()).find(is_small).unwrap_or(weights.len())
}

/// An estimate, which assumes that the rows were written at an even rate.
fn expired_bytes(run: &RunShape, settings: &TreeSettings, now: Timestamp) -> f64 {
    if !settings.all_expired(run.oldest, now) {
        return 0.0;
    }
    let expired_ms = (settings.oldest_live(now).0 - run.oldest.0) as f64;
    let span_ms = run.newest.0.saturating_sub(run.oldest.0) as f64 + 1.0;
    run.bytes as f64 * (expired_ms / span_ms).min(1.0)
}

/// How long to stall a segment of `size_bytes` for a tree at its cap, whose youngest run has
/// `run_bytes`.
pub fn write_stall(run_bytes: u64, size_bytes: u64) -> Duration {
    let halvings = (run_bytes as f64 / STALL_HALVING_BYTES).min(64.0);
    let seconds = size_bytes as f64 / STALL_FIRST_BYTES_PER_S * halvings.exp2();
    Duration::from_secs_f64(seconds.min(MAX_STALL.as_secs_f64()))
}

#[cfg(test)]
mod tests;
