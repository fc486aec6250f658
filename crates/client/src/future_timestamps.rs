//! Keeps timestamps that are far ahead of the wall clock from moving stream time, which would expire
//! every row at once. The clock only ever refuses: what is accepted is applied as it is.

use std::time::Duration;

use tidemark_protocol::{Ceiling, Offset, PartitionId, Segment, Settings, Timestamp};

use crate::log_reader::read_log;
use crate::shared::Shared;
use crate::{Changelog, Config, Error};

/// A timestamp over this many times the clock's reading is taken to be in the wrong unit.
const WRONG_UNIT_FACTOR: u64 = 100;
/// It is no setting, since a rebuild must know it for every owner.
const MAX_REPEATED_LEAD_MS: u64 = 3_600_000;
/// By default a record may be ahead by one part in this many of its store's retention.
const RETENTION_PART: u64 = 10;
/// But never by more than this.
const MAX_DEFAULT_LEAD_MS: u64 = 3_600_000;
/// A short retention still allows this much for clocks that differ, up to half of itself.
const CLOCK_SKEW_MS: u64 = 5_000;

/// How far ahead of the clock a record may be, unless the job says otherwise.
fn default_lead_ms(retention_ms: u64) -> u64 {
    (retention_ms / RETENTION_PART).clamp(CLOCK_SKEW_MS.min(retention_ms / 2), MAX_DEFAULT_LEAD_MS)
}

/// Whether a late record on a compacted log is dated by `stream_time`. Not if that is plainly bad, so
/// that it stops no later replay, and a ceiling can still mend it.
pub(crate) fn is_repeated(client: &Shared, stream_time: Timestamp) -> bool {
    stream_time.0.saturating_sub(client.env.wall_clock_ms()) <= MAX_REPEATED_LEAD_MS
}

/// The highest timestamp that a store accepts, by one reading of the wall clock.
#[derive(Clone, Copy)]
pub(crate) struct TimeLimit {
    now_ms: u64,
    ahead_ms: u64,
}

impl TimeLimit {
    pub(crate) fn now(client: &Shared, settings: &Settings) -> Self {
        Self::at(client.env.wall_clock_ms(), &client.config, settings)
    }

    pub(crate) fn at(now_ms: u64, config: &Config, settings: &Settings) -> Self {
        let ahead_ms = match (config.max_timestamp_ahead, settings.shortest_retention_ms()) {
            (Duration::ZERO, 0) => MAX_DEFAULT_LEAD_MS,
            (Duration::ZERO, retention_ms) => default_lead_ms(retention_ms),
            (given, _) => given.as_millis().try_into().unwrap_or(u64::MAX),
        };
        Self { now_ms, ahead_ms }
    }

    pub(crate) fn accepts(self, timestamp: Timestamp) -> bool {
        timestamp.0.saturating_sub(self.now_ms) <= self.ahead_ms
    }

    fn explain(self, timestamp: Timestamp) -> String {
        let Self { now_ms, ahead_ms } = self;
        let cause = match timestamp.0 / WRONG_UNIT_FACTOR > now_ms {
            true => "it is probably in microseconds or nanoseconds, not milliseconds",
            false => "its source's clock or this machine's is probably wrong",
        };
        format!(
            "timestamp {timestamp} is more than {ahead_ms} ms ahead of this machine's clock \
             ({now_ms}) and would expire rows early; {cause}"
        )
    }

    pub(crate) fn check_write(self, id: &PartitionId, timestamp: Timestamp) -> Result<(), Error> {
        if self.accepts(timestamp) {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "a write to {id} was refused: its {}. If it is right, raise max_timestamp_ahead",
            self.explain(timestamp)
        )))
    }

    /// For an open that gives a snapshot a shorter retention. Its writes were held to the bound of the former one.
    pub(crate) fn check_snapshot(
        self,
        id: &PartitionId,
        stream_time: Timestamp,
    ) -> Result<(), Error> {
        if self.accepts(stream_time) {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "{id} cannot be given this retention: its snapshot's latest {}. Open it with its former \
             retention, and copy its rows to a new store. If it is right, raise max_timestamp_ahead",
            self.explain(stream_time)
        )))
    }

    /// Names the first record of `segment` that is too far ahead. A segment does not tell its
    /// records' offsets, so that takes a binary search of the log.
    pub(crate) async fn check_logged(
        self,
        client: &Shared,
        log: &dyn Changelog,
        (id, ceiling): (&PartitionId, Option<Ceiling>),
        segment: &Segment,
    ) -> Result<(), Error> {
        if self.accepts(segment.records.latest()) {
            return Ok(());
        }
        let (mut from, mut until) = (segment.start, segment.end);
        while from.next() < until {
            let middle = Offset(from.0.midpoint(until.0));
            let front = read_log(client, log, (id, ceiling), from, middle).await?;
            if self.accepts(front.records.latest()) {
                from = front.end;
            } else {
                until = front.end;
            }
        }
        let found = read_log(client, log, (id, ceiling), from, until).await?.records.latest();
        // Compaction may have removed it meanwhile.
        let timestamp = if self.accepts(found) { segment.records.latest() } else { found };
        Err(Error::Corrupt(format!(
            "stopped before the record at offset {from} of the log of {id}: its {}. To ignore such \
             timestamps, run `tidemark rebuild {id} --timestamp-ceiling now`. If it is right, raise \
             max_timestamp_ahead",
            self.explain(timestamp)
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_lead_is_a_tenth_of_the_retention_within_its_bounds() {
        let retentions_s = [1, 20, 600, 36_000, 86_400];
        let leads_ms = retentions_s.map(|seconds| default_lead_ms(seconds * 1000));
        assert_eq!(leads_ms, [500, 5_000, 60_000, 3_600_000, 3_600_000]);
    }
}
