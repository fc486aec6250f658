use bytes::Bytes;
use tidemark_protocol::{
    Ceiling, ChangelogId, Epoch, Incarnation, LogEpoch, Offset, Settings, SnapshotId, Timestamp,
    wire,
};

use super::tree_settings::TreeSettings;

/// What a manifest says beside its files. The primary decides it; the tree stores it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartitionMeta {
    /// Rises whenever the partition is made anew.
    pub incarnation: Incarnation,
    /// Random: tells this incarnation from one of the same number in another bucket. 0 if an
    /// earlier version made it, until it is next opened.
    pub store_id: u64,
    /// The partition was dropped: this is its tombstone.
    pub dropped: bool,
    /// The [`Settings::members_id`] under which the changelog was written before the last drop, if that is known.
    pub dropped_members_id: Option<u64>,
    /// The owner's epoch.
    pub epoch: Epoch,
    /// The highest log epoch that has opened, if the log issues them.
    pub log_epoch: Option<LogEpoch>,
    /// Whether any owner has opened this incarnation, which ends imports.
    pub owned: bool,
    /// The log that the rows came from.
    pub changelog: ChangelogId,
    /// Retention, prefix and members.
    pub settings: Settings,
    /// The durable offset.
    pub offset: Offset,
    /// Where the log started at the last open that found the partition empty. No row is older.
    pub log_start: Offset,
    /// The [`PartitionMeta::whole_from`] of the store that was dropped for this one, if the log covered that.
    pub covered_from: Option<Offset>,
    /// Stream time at `offset`.
    pub stream_time: Timestamp,
    /// Whether a transaction marker is due at `offset`, as the segment that ended there has said.
    /// `None` if an earlier version has sent that segment, or has written the manifest since.
    pub expects_marker: Option<bool>,
    /// Below this offset the partition is still being filled, and serves no external reader. Without a log,
    /// only the snapshots from before a drop are below it.
    pub ready_at: Offset,
    /// Where a compacted log ended at an open that found the partition behind it. A segment that stops short
    /// of this raises `ready_at` to it.
    pub catch_up_end: Offset,
    /// Which of the log's timestamps do not count. A tombstone keeps it for the next incarnation.
    pub ceiling: Option<Ceiling>,
    /// While this is set, the manifest keeps its predecessor: the state from before the drop.
    pub replay: Option<Replay>,
    /// The offset of the manifest that an operator has copied back at format 3, if that began the replay. Their copy backs a trim up to there.
    pub copied_back_at: Offset,
    /// This incarnation began with the files of a predecessor.
    pub is_put_back: bool,
    /// Log compaction may have removed deletes below this offset, even if it is turned off by now.
    pub compacted_until: Offset,
    /// No log has its records, so only its snapshots save them.
    pub without_log: bool,
    /// Rows that were written earlier have expired under a former retention. A longer one must not bring
    /// them back, since compactions may have dropped their deletes.
    pub expired_before: Timestamp,
    /// This incarnation began with the files of that snapshot.
    pub opened_at_snapshot: Option<SnapshotId>,
    /// The last that was taken of this incarnation, even if it has been released.
    pub last_snapshot: Option<SnapshotId>,
    /// An open has said that the rows are those of Kafka Streams. Only tools use that.
    pub has_streams_rows: bool,
    /// What the last owner has declared of its job, as a [`wire::Topology`]. Only tools use that.
    pub topology: Bytes,
}

/// The records that must be replayed to give back the rows of a partition that was dropped, or restored
/// from a backup without rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replay {
    /// The log's start when it was found to cover the partition.
    pub start: Offset,
    /// The partition's offset at the drop.
    pub end: Offset,
}

impl Replay {
    /// The `end` of a tombstone's replay if nothing is known of its log. The next open replaces it.
    pub const UNKNOWN_END: Offset = Offset(i64::MAX.cast_unsigned());

    /// Up to where the log ends at the next open.
    pub fn to_log_end(start: Offset) -> Self {
        Self { start, end: Self::UNKNOWN_END }
    }
}

impl PartitionMeta {
    /// Its settings, as a description has them.
    pub fn wire_settings(&self) -> wire::Settings {
        wire::Settings { without_log: self.without_log, ..(&self.settings).into() }
    }

    /// The `expired_before` of this state under another retention.
    pub fn oldest_live(&self) -> Timestamp {
        self.tree_settings().oldest_live(self.stream_time)
    }

    pub(crate) fn tree_settings(&self) -> TreeSettings {
        TreeSettings { store: self.settings.clone(), expired_before: self.expired_before }
    }

    /// See [`PartitionMeta::ready_at`].
    pub fn is_filling(&self) -> bool {
        self.offset < self.ready_at
    }

    /// From where the log must be replayed to give back its rows, unless it has had none, or has no log.
    pub fn rows_from(&self) -> Option<Offset> {
        let own = (self.offset > Offset::ZERO && !self.without_log).then_some(self.log_start);
        self.replay.map(|replay| replay.start).or(own)
    }

    /// It has the rows of all records from this offset on. Those of earlier ones may have been given up.
    pub fn whole_from(&self) -> Offset {
        self.covered_from.unwrap_or(self.log_start)
    }

    /// Whether a replay under the ceiling of the `present` store gives these rows: it changes the same of their records
    /// as their own did, if any. A lower one of their own may have dated rows too early, and nothing shows whether it
    /// did. That no longer matters once the present stream time has expired all rows from below the ceiling.
    pub fn obeys_ceiling_of(&self, present: &Self) -> bool {
        let Some(ceiling) = present.ceiling else { return true };
        let is_as_high =
            self.ceiling.is_none_or(|own| own.max >= ceiling.max && own.end <= ceiling.end);
        self.ceiling == Some(ceiling)
            || self.stream_time <= ceiling.max
                && (is_as_high || self.settings.all_expired(ceiling.max, present.stream_time))
    }

    /// How far its log may be trimmed. The rows of an unfinished replay do not count, since another drop gives them up.
    pub fn trim_limit(&self) -> Offset {
        self.replay
            .map_or(self.offset, |replay| replay.start.max(self.copied_back_at).min(self.offset))
    }

    /// Whether the partition was opened, and not dropped since.
    pub fn exists(&self) -> bool {
        self.incarnation != Incarnation::ZERO && !self.dropped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lower_ceiling_does_no_harm_once_the_rows_that_it_has_dated_are_expired_anyway() {
        let meta = |max, now| PartitionMeta {
            ceiling: Some(Ceiling { max: Timestamp(max), end: Offset(1) }),
            settings: Settings { retention_ms: 10, ..Settings::default() },
            stream_time: Timestamp(now),
            ..PartitionMeta::default()
        };
        assert!(!meta(5, 0).obeys_ceiling_of(&meta(20, 29)));
        assert!(meta(5, 0).obeys_ceiling_of(&meta(20, 31)));
    }
}
