//! How a restore changes a partition's metadata. No I/O.

use tidemark_protocol::{Ceiling, Epoch, Offset, Reason, Refusal, Timestamp};
use tidemark_tree::{PartitionMeta, Replay, Snapshot};

use super::open_rules::{has_no_log, next_incarnation};

/// The metadata of a partition that goes back from `before` to `snapshot`.
///
/// The snapshot may be of a cluster that is lost, and that has issued further epochs. So the new epoch is at
/// least `leap` above the snapshot's.
pub(super) fn restored(
    before: &PartitionMeta,
    predecessor: Option<&PartitionMeta>,
    snapshot: &Snapshot,
    leap: u64,
) -> Result<PartitionMeta, Refusal> {
    let rows = &snapshot.meta;
    if rows.without_log {
        return Err(has_no_log());
    }
    let is_store = |it: &&PartitionMeta| it.exists() && !it.changelog.is_reserved();
    let present = || predecessor.into_iter().chain([before]).filter(is_store);
    if present().any(|it| (&it.changelog, it.settings) != (&rows.changelog, rows.settings)) {
        let why = "the snapshot is of another changelog than the store, or has other settings; \
                   to give the present rows up, stop the job and drop the store first";
        return Err(Refusal::new(Reason::Mismatch, why));
    }
    if present().any(|it| it.ceiling.is_some_and(|ceiling| !obeys(rows, ceiling, it.stream_time))) {
        let why = "the snapshot is from before the store got its timestamp ceiling, and lacks the rows \
                   that this has brought back; use a later one, or stop the job and drop the store to give those up";
        return Err(Refusal::new(Reason::Mismatch, why));
    }
    // The log may have lost the records between the two. So later rows stay until the replay has passed them.
    // And unlike a new store, a snapshot without rows may not begin wherever the log starts.
    let first_record = rows.log_start.max(Offset(1));
    let end = present().map(|it| it.offset).fold(first_record, Offset::max);
    let mut meta = PartitionMeta {
        incarnation: before.incarnation,
        epoch: before.epoch.next().max(Epoch(rows.epoch.0.saturating_add(leap))),
        replay: (end > rows.offset).then_some(Replay { start: rows.log_start, end }),
        copied_back_at: Offset::ZERO,
        is_put_back: false,
        opened_at_snapshot: Some(snapshot.id),
        last_snapshot: None,
        ready_at: rows.offset,
        // The job may have changed since the snapshot.
        topology: before.topology.clone(),
        ..rows.clone()
    };
    meta.incarnation = next_incarnation(&meta);
    if before.changelog == rows.changelog {
        meta.owned |= before.owned;
        meta.log_epoch = meta.log_epoch.max(before.log_epoch);
        meta.ceiling = before.ceiling.or(meta.ceiling);
        meta.compacted_until = meta.compacted_until.max(before.compacted_until);
    }
    Ok(meta)
}

/// Whether a replay under `ceiling` gives these rows: it changes the same of their records as their own did, if any.
/// A lower one of their own may have dated rows too early, and nothing shows whether it did. That no longer matters
/// once `now`, the store's stream time, has expired all rows from below the ceiling.
fn obeys(rows: &PartitionMeta, ceiling: Ceiling, now: Timestamp) -> bool {
    let is_as_high =
        rows.ceiling.is_none_or(|own| own.max >= ceiling.max && own.end <= ceiling.end);
    rows.ceiling == Some(ceiling)
        || rows.stream_time <= ceiling.max
            && (is_as_high || rows.settings.expired(ceiling.max, now))
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::Settings;

    use super::*;

    #[test]
    fn a_lower_ceiling_does_no_harm_once_the_rows_that_it_has_dated_are_expired_anyway() {
        let ceiling = |max| Ceiling { max: Timestamp(max), end: Offset(1) };
        let settings = Settings { retention_ms: 10, ..Settings::default() };
        let rows = PartitionMeta { ceiling: Some(ceiling(5)), settings, ..Default::default() };
        assert!(!obeys(&rows, ceiling(20), Timestamp(29)));
        assert!(obeys(&rows, ceiling(20), Timestamp(31)));
    }
}
