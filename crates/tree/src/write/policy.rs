//! Which runs to compact. Pure: it sees their shapes and returns a choice.
//!
//! The base is the binomial schedule, which rewrites least for a bounded number of runs. It is
//! stated in sizes rather than in counts of flushes, so it fits any tree that it is given. Two
//! rules on top keep space under twice the live data, one spares rows that will soon expire, and
//! one purges dead rows that slow ranges down. [`reclaim`] is for a node whose disk is filling up.

use std::ops::Range;
use std::time::Duration;

use tidemark_protocol::{Settings, Timestamp};

use super::traffic::Traffic;
use crate::forest::Bargain;
use crate::format::MAX_RUNS;

/// A tree at rest has no more runs.
const TARGET_RUNS: usize = 8;
/// A tree has one more for each of these numbers of flushes that it holds, or it would rewrite its
/// rows more than 8 times.
const DEEP_FLUSHES: [f64; 2] = [1000.0, 4500.0];
const SMALLEST_FLUSH_BYTES: f64 = 4096.0;
/// Everything is compacted once younger runs could replace this share of the oldest.
const REPLACED_SHARE: f64 = 0.8;
/// A run is rewritten once expired rows in it make up this share of the tree.
const EXPIRED_SHARE: f64 = 0.45;
/// In a smaller tree, space is cheaper than the requests to reclaim it.
const SMALL_TREE_BYTES: u64 = 1 << 20;
/// A run is left to expire once its oldest row has lived this share of its time.
const RETIRING_SHARE: f64 = 0.45;
const MAX_RETIRED_RUNS: usize = 4;
/// A larger compaction leaves out its small young runs, to keep places free while it lasts.
const LONG_COMPACTION_BYTES: f64 = 256e6;
const MOST_LEFT_OUT_SHARE: f64 = 1.0 / 16.0;
/// The writer of a tree at its cap is held to this rate at first.
const FIRST_LIMIT_BYTES_PER_S: f64 = 512e6;
/// It halves for each this much in the run that every flush then rewrites.
const HALVING_BYTES: f64 = 16e6;
const LONGEST_DELAY: Duration = Duration::from_secs(1);

/// What the policy knows of a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shape {
    pub bytes: u64,
    /// Tombstones included.
    pub rows: u64,
    pub tombstones: u64,
    /// How many rows the compaction that made it dropped for newer ones.
    pub replaced_rows: u64,
    pub oldest: Timestamp,
    pub newest: Timestamp,
}

/// The adjacent runs to compact next, of `runs`, oldest first. The first `busy` cannot be had.
///
/// The run in the last place that a manifest has is never chosen, so a flush can always compaction into
/// it.
pub fn choose(
    runs: &[Shape],
    busy: usize,
    settings: Settings,
    now: Timestamp,
    traffic: &Traffic,
) -> Option<Range<usize>> {
    let runs = &runs[..runs.len().min(MAX_RUNS - 1)];
    let (oldest, weights) = (runs.first()?, weights(runs));
    let shorten = |start| shorten(start, &weights, traffic.intake());
    let total = |of: fn(&Shape) -> u64| runs.iter().map(of).fold(0, u64::saturating_add);
    let dies_of_age = settings.retention_ms != 0 && !is_overwritten(runs);

    let has_dead_rows = |run: &Shape| run.tombstones > 0 || settings.expired(run.oldest, now);
    if busy == 0 && traffic.pays_for_purge(total(|run| run.rows)) && runs.iter().any(has_dead_rows)
    {
        // The young runs have the tombstones, so they cannot be left out. Compacted first, they take
        // one place.
        let young = shorten(0).end..runs.len();
        return Some(if young.len() > 2 { young } else { 0..runs.len() });
    }
    if busy == 0 && total(|run| run.bytes) >= SMALL_TREE_BYTES {
        let younger: f64 = weights[1..].iter().sum();
        let expired = expired_bytes(oldest, settings, now);
        if !dies_of_age && younger > REPLACED_SHARE * (oldest.bytes as f64 - expired) {
            return Some(shorten(0));
        }
        if expired > EXPIRED_SHARE * total(|run| run.bytes) as f64 {
            return Some(0..1);
        }
    }
    let is_retired = |run: &&Shape| {
        let age_ms = now.0.saturating_sub(run.oldest.0);
        dies_of_age && age_ms as f64 >= RETIRING_SHARE * settings.retention_ms as f64
    };
    let first = runs.iter().take(MAX_RETIRED_RUNS).take_while(is_retired).count().max(busy);
    let smallest = runs.iter().map(|run| run.bytes.max(1) as f64).fold(f64::MAX, f64::min);
    let flush_bytes = traffic.flush_bytes().unwrap_or(smallest);
    // A new primary guesses the size of a flush from the smallest run, which may be a single row.
    let flushes = total(|run| run.bytes) as f64 / flush_bytes.max(SMALLEST_FLUSH_BYTES);
    let target = TARGET_RUNS + DEEP_FLUSHES.iter().filter(|&&deep| flushes > deep).count();
    let places = if busy == 0 { target } else { (target + 1).min(MAX_RUNS - 2).max(busy + 1) };
    (runs.len() > places)
        .then(|| shorten(first + ripest(&runs[first..], places - first, flush_bytes)))
}

/// A compaction into the oldest of `runs` that is likely to be as good a `bargain`, or better.
pub fn reclaim(
    runs: &[Shape],
    settings: Settings,
    now: Timestamp,
    traffic: &Traffic,
    bargain: Bargain,
) -> Option<Range<usize>> {
    let runs = &runs[..runs.len().min(MAX_RUNS - 1)];
    let (expired, weights) = (expired_bytes(runs.first()?, settings, now), weights(runs));
    let pays = |freed_bytes: f64, read_bytes: f64| {
        freed_bytes >= (bargain.share * read_bytes).max(bargain.least_bytes as f64)
    };
    let younger: f64 = weights[1..].iter().sum();
    let replaced = younger.min(weights[0] - expired);
    if is_overwritten(runs) && pays(replaced + expired, weights[0] + younger) {
        return Some(shorten(0, &weights, traffic.intake()));
    }
    pays(expired, runs[0].bytes as f64).then_some(0..1)
}

/// Whether compactions have been finding that newer rows replace older ones.
fn is_overwritten(runs: &[Shape]) -> bool {
    let total = |of: fn(&Shape) -> u64| runs.iter().map(of).fold(0, u64::saturating_add);
    total(|run| run.replaced_rows.saturating_add(run.tombstones)) > total(|run| run.rows) / 16
}

/// A tombstone is small, but stands for a dead row, and takes that row from the live ones.
fn weights(runs: &[Shape]) -> Vec<f64> {
    let row_bytes = runs[0].bytes as f64 / runs[0].rows.max(1) as f64;
    runs.iter().map(|run| run.bytes as f64 + 2.0 * run.tombstones as f64 * row_bytes).collect()
}

/// Where a compaction of the youngest runs should start, so that `runs` fit in `places`.
///
/// In the binomial schedule, a run that has `p` places for itself and younger ones, and has been
/// compacted `d` times, holds `C(p + d, d)` flushes. It is compacted again when the younger ones add up
/// to `p / (d + 1)` of it.
fn ripest(runs: &[Shape], places: usize, flush_bytes: f64) -> usize {
    let size = |run: &Shape| run.bytes.max(1) as f64;
    let ripeness = |index: usize| {
        let (bytes, places) = (size(&runs[index]), (places - index) as f64);
        let (mut compactions, mut due_bytes) = (0.0, flush_bytes);
        while compactions < 64.0 && due_bytes * (1.0 + places / (compactions + 1.0)).sqrt() < bytes
        {
            compactions += 1.0;
            due_bytes *= 1.0 + places / compactions;
        }
        let younger: f64 = runs[index + 1..].iter().map(size).sum();
        (younger / bytes * (compactions + 1.0) / places).min(0.9)
    };
    // The oldest wins a tie.
    (0..places).rev().max_by(|&a, &b| ripeness(a).total_cmp(&ripeness(b))).unwrap_or(0)
}

/// The runs from `start` on, less the youngest if they are smaller than what will be flushed
/// during a long compaction. That keeps places free for those flushes, but costs some rewriting.
fn shorten(start: usize, weights: &[f64], intake: f64) -> Range<usize> {
    let weight_from = |index: usize| weights[index..].iter().sum::<f64>();
    let total = weight_from(start);
    let is_small = |&end: &usize| {
        total > LONG_COMPACTION_BYTES && weight_from(end) < total * intake.min(MOST_LEFT_OUT_SHARE)
    };
    start..(start + 2..weights.len()).find(is_small).unwrap_or(weights.len())
}

/// Takes the rows to have been written at an even pace.
fn expired_bytes(run: &Shape, settings: Settings, now: Timestamp) -> f64 {
    if !settings.expired(run.oldest, now) {
        return 0.0;
    }
    let expired_ms = (now.0 - settings.retention_ms - run.oldest.0) as f64 + 1.0;
    let span_ms = run.newest.0.saturating_sub(run.oldest.0) as f64 + 1.0;
    run.bytes as f64 * (expired_ms / span_ms).min(1.0)
}

/// How long to hold back `size_bytes` from a tree at its cap, whose youngest run has `run_bytes`.
pub fn delay(run_bytes: u64, size_bytes: u64) -> Duration {
    let halvings = (run_bytes as f64 / HALVING_BYTES).min(64.0);
    let seconds = size_bytes as f64 / FIRST_LIMIT_BYTES_PER_S * halvings.exp2();
    Duration::from_secs_f64(seconds.min(LONGEST_DELAY.as_secs_f64()))
}

#[cfg(test)]
mod tests;
