//! A primary's statistics of its tree's flushes, compactions and ranges. The picker uses them, and
//! does well enough without them after a takeover.

use std::time::Duration;

use tidemark_env::Instant;

use crate::constants::{
    COMPACTION_REQUESTS_TIME, COMPACTION_STATS_SAMPLES, FIRST_PURGE_PART, FLUSH_GAP_WEIGHT,
    MAX_COMPACTION_SPEED, MAX_FLUSH_GAP, MAX_STAGGER, MIN_COMPACTION_TIME, MIN_FLUSH_BYTES,
    MIN_PURGE_ROWS, SKIPS_PER_COMPACTED_ROW, URGENT_GAP_SHARE,
};

#[derive(Clone, Copy, Debug, Default)]
pub struct CompactionStats {
    /// All that this primary has flushed.
    pub flushed_bytes: u64,
    /// The dead rows that ranges have skipped since the last purge: a compaction into the oldest
    /// run.
    pub skipped_rows: u64,
    /// The rows that the last purge read.
    pub purged_rows: Option<u64>,
    /// The tree is being filled from its log, and nobody reads it yet.
    pub is_filling: bool,
    /// The share by which the picker's thresholds are moved, up or down. It fades with each flush: by
    /// then the tree is out of step with the others, and the usual thresholds rewrite least.
    pub stagger: f64,
    per_flush: Ratio,
    /// The size of a flush's run, for each byte of its records.
    packing: Ratio,
    intake: Ratio,
    last_flush: Option<Instant>,
    /// A moving average, or zero before the second flush.
    flush_gap: Duration,
}

/// The ratio of two exponentially decaying sums.
#[derive(Clone, Copy, Debug, Default)]
struct Ratio(f64, f64);

impl Ratio {
    fn add(&mut self, above: u64, below: u64) {
        let kept = 1.0 - 1.0 / COMPACTION_STATS_SAMPLES;
        *self = Self(self.0 * kept + above as f64, self.1 * kept + below as f64);
    }

    fn value(self) -> Option<f64> {
        (self.1 > 0.0).then(|| self.0 / self.1)
    }
}

impl CompactionStats {
    /// For a new primary, with a stagger that is drawn from the `random` bits.
    pub fn staggered(random: u64) -> Self {
        let stagger = MAX_STAGGER * (2.0 * random as f64 / u64::MAX as f64 - 1.0);
        Self { stagger, ..Self::default() }
    }

    pub fn note_flush(&mut self, size_bytes: u64) {
        self.flushed_bytes += size_bytes;
        self.per_flush.add(size_bytes, 1);
        self.stagger *= 1.0 - 1.0 / COMPACTION_STATS_SAMPLES;
    }

    pub fn note_packing(&mut self, record_bytes: u64, run_bytes: u64) {
        self.packing.add(run_bytes, record_bytes);
    }

    /// The likely size of the run that a flush of `record_bytes` makes.
    pub fn run_bytes(&self, record_bytes: u64) -> u64 {
        (record_bytes as f64 * self.packing.value().unwrap_or(1.0)) as u64
    }

    pub fn note_flush_time(&mut self, now: Instant) {
        let Some(last) = self.last_flush.replace(now) else { return };
        let weight = if self.flush_gap.is_zero() { 1.0 } else { FLUSH_GAP_WEIGHT };
        self.flush_gap =
            self.flush_gap.mul_f64(1.0 - weight) + (now - last).min(MAX_FLUSH_GAP).mul_f64(weight);
    }

    /// How long a compaction may take, if its tree has `free_run_slots`.
    pub fn time_to_compact(&self, free_run_slots: usize) -> Duration {
        let gaps = (free_run_slots as f64).max(URGENT_GAP_SHARE);
        let until_cap = self.flush_gap.mul_f64(gaps);
        until_cap.saturating_sub(COMPACTION_REQUESTS_TIME).max(MIN_COMPACTION_TIME)
    }

    /// To compact `input_bytes` in less time would gain little, unless ranges wait for dead rows to go.
    pub fn least_time_to_compact(&self, input_bytes: u64) -> Duration {
        let flush_bytes = self.flush_bytes().filter(|_| self.skipped_rows == 0);
        let flushes =
            flush_bytes.map_or(0.0, |bytes| input_bytes as f64 / bytes.max(MIN_FLUSH_BYTES));
        self.flush_gap.mul_f64(flushes / MAX_COMPACTION_SPEED)
    }

    /// Notes the end of a compaction that was chosen at `flushed_bytes`.
    pub fn note_compaction(&mut self, input_bytes: u64, flushed_bytes: u64) {
        self.intake.add(self.flushed_bytes - flushed_bytes, input_bytes);
    }

    /// The mean size of recent flushes.
    pub fn flush_bytes(&self) -> Option<f64> {
        self.per_flush.value()
    }

    /// How many bytes are flushed while one is compacted.
    pub fn intake(&self) -> f64 {
        self.intake.value().unwrap_or(1.0)
    }

    /// Whether ranges have spent as much on skipping dead rows as the last purge cost, in a tree of
    /// `rows`. So purges never cost much more than the skipping did.
    pub fn pays_for_purge(&self, rows: u64) -> bool {
        let price_rows = self.purged_rows.unwrap_or(rows / FIRST_PURGE_PART);
        self.skipped_rows / SKIPS_PER_COMPACTED_ROW >= price_rows.max(MIN_PURGE_ROWS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compaction_has_less_time_as_flushes_come_faster_and_run_slots_fill() {
        let seconds = |gap_ms: u64, free_run_slots| {
            let mut stats = CompactionStats::default();
            for at_ms in [1000, 1000 + gap_ms] {
                stats.note_flush_time(Instant::at(Duration::from_millis(at_ms)));
            }
            stats.time_to_compact(free_run_slots).as_secs_f64()
        };
        let cases = [seconds(60_000, 3), seconds(5000, 3), seconds(5000, 0), seconds(300, 3)];
        assert_eq!(cases, [29.0, 14.0, 0.25, 0.025]);
    }

    #[test]
    fn neither_one_early_flush_nor_a_large_input_makes_a_compaction_rush() {
        let mut stats = CompactionStats::default();
        for at_s in [10, 15, 16] {
            stats.note_flush(1 << 20);
            stats.note_flush_time(Instant::at(Duration::from_secs(at_s)));
        }
        assert_eq!(stats.time_to_compact(2), Duration::from_secs(7));
        assert_eq!(stats.least_time_to_compact(640 << 20), Duration::from_secs(40));
        stats.skipped_rows = 1000;
        assert_eq!(stats.least_time_to_compact(640 << 20), Duration::ZERO);
    }
}
