//! Adds up the [`Health`] of several partitions.

use std::iter::Sum;
use std::ops::AddAssign;

use crate::wire::Health;

/// Stream time may be ahead of the clock by half of the retention, within these bounds. No client allows more by
/// default, and the lower one is for clocks that differ.
const SOUND_LEAD_MS: [u64; 2] = [60_000, 3_600_000];

impl Health {
    /// While the clock is before this, stream time is so far ahead that it has expired rows too early.
    pub fn is_ahead_until_ms(&self) -> u64 {
        let [least, most] = SOUND_LEAD_MS;
        // Earlier releases send no retention.
        let lead_ms =
            if self.retention_ms == 0 { most } else { (self.retention_ms / 2).clamp(least, most) };
        self.stream_time_ms.saturating_sub(lead_ms)
    }
}

impl AddAssign<&Self> for Health {
    fn add_assign(&mut self, other: &Self) {
        let latest = std::cmp::max_by_key(*other, *self, Self::is_ahead_until_ms);
        *self = Self {
            partitions: self.partitions.saturating_add(other.partitions),
            applied: self.applied.saturating_add(other.applied),
            unflushed: self.unflushed.saturating_add(other.unflushed),
            lag: self.lag.saturating_add(other.lag),
            stored_bytes: self.stored_bytes.saturating_add(other.stored_bytes),
            warm_standbys: self.warm_standbys.saturating_add(other.warm_standbys),
            cold_standbys: self.cold_standbys.saturating_add(other.cold_standbys),
            full_tails: self.full_tails.saturating_add(other.full_tails),
            max_runs: self.max_runs.max(other.max_runs),
            write_stall_ms: self.write_stall_ms.max(other.write_stall_ms),
            blocked_ms: self.blocked_ms.max(other.blocked_ms),
            flushing_ms: self.flushing_ms.max(other.flushing_ms),
            cold_ms: self.cold_ms.max(other.cold_ms),
            stream_time_ms: latest.stream_time_ms,
            retention_ms: latest.retention_ms,
            replay_idle_ms: self.replay_idle_ms.max(other.replay_idle_ms),
        };
    }
}

impl<'a> Sum<&'a Self> for Health {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum += part);
        sum
    }
}
