use tidemark_protocol::{
    Ceiling, ChangelogId, Epoch, Incarnation, LogEpoch, Offset, Settings, Timestamp,
};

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
    /// The owner's epoch.
    pub epoch: Epoch,
    /// The highest log epoch that has opened, if the log issues them.
    pub log_epoch: Option<LogEpoch>,
    /// Whether any owner has opened this incarnation, which ends imports.
    pub owned: bool,
    /// The log that the rows came from.
    pub changelog: ChangelogId,
    /// Retention and prefix.
    pub settings: Settings,
    /// The durable offset.
    pub offset: Offset,
    /// Stream time at `offset`.
    pub stream_time: Timestamp,
    /// Below this offset the partition is still being filled, and serves no external reader.
    pub ready_at: Offset,
    /// Which of the log's timestamps do not count. A tombstone keeps it for the next incarnation.
    pub ceiling: Option<Ceiling>,
}

impl PartitionMeta {
    /// See [`PartitionMeta::ready_at`].
    pub fn is_filling(&self) -> bool {
        self.offset < self.ready_at
    }

    /// Whether the partition was opened, and not dropped since.
    pub fn exists(&self) -> bool {
        self.incarnation != Incarnation::ZERO && !self.dropped
    }
}
