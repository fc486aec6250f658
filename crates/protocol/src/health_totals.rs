//! Adds up the [`Health`] of several partitions.

use std::iter::Sum;
use std::ops::AddAssign;

use crate::wire::Health;

impl AddAssign<&Self> for Health {
    fn add_assign(&mut self, other: &Self) {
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
            stream_time_ms: self.stream_time_ms.max(other.stream_time_ms),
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
