//! What a primary has seen of its tree's flushes, compactions and ranges. The policy goes by it, and
//! does well enough without it after a takeover.

/// Means are over about this many flushes or compactions.
const RECENT: f64 = 128.0;
/// A tree's first purge is guessed to read this part of its rows.
const FIRST_PURGE_PART: u64 = 16;
/// Requests make any purge cost as much as this many rows.
const CHEAPEST_PURGE_ROWS: u64 = 1 << 14;
/// A range steps over about this many rows in the time that a compaction takes for one.
const STEPS_PER_COMPACTED_ROW: u64 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// All that this primary has flushed.
    pub flushed_bytes: u64,
    /// The dead rows that ranges have stepped over since the last compaction into the oldest run.
    pub wasted_rows: u64,
    /// The rows that this compaction read.
    pub purged_rows: Option<u64>,
    per_flush: Ratio,
    intake: Ratio,
}

/// Of two sums in which older terms count less.
#[derive(Clone, Copy, Debug, Default)]
struct Ratio(f64, f64);

impl Ratio {
    fn add(&mut self, above: u64, below: u64) {
        let kept = 1.0 - 1.0 / RECENT;
        *self = Self(self.0 * kept + above as f64, self.1 * kept + below as f64);
    }

    fn value(self) -> Option<f64> {
        (self.1 > 0.0).then(|| self.0 / self.1)
    }
}

impl Traffic {
    pub fn note_flush(&mut self, size_bytes: u64) {
        self.flushed_bytes += size_bytes;
        self.per_flush.add(size_bytes, 1);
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

    /// Whether ranges have spent as much on dead rows as the last purge took, in a tree of `rows`.
    /// So purges never cost much more than the waste did.
    pub fn pays_for_purge(&self, rows: u64) -> bool {
        let price_rows = self.purged_rows.unwrap_or(rows / FIRST_PURGE_PART);
        self.wasted_rows / STEPS_PER_COMPACTED_ROW >= price_rows.max(CHEAPEST_PURGE_ROWS)
    }
}
