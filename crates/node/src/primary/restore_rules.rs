//! How a restore changes a partition's metadata. No I/O.

use tidemark_protocol::{Epoch, Offset, Reason, Refusal};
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
    if present()
        .any(|it| it.changelog != rows.changelog || it.settings.joined(&rows.settings).is_none())
    {
        let why = "the snapshot is of another changelog than the store, or has other settings; \
                   to give the present rows up, stop the job and drop the store first";
        return Err(Refusal::new(Reason::Mismatch, why));
    }
    if !present().all(|it| rows.obeys_ceiling_of(it)) {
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
        // The replay meets the records of members that a family has gained since.
        settings: present()
            .rfold(rows.settings.clone(), |all, it| all.joined(&it.settings).unwrap_or(all)),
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
