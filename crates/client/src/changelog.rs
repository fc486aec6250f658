//! What a task needs from its log.

use std::time::Duration;

use async_trait::async_trait;
use tidemark_protocol::{
    ChangelogId, LogEpoch, Name, Offset, PartitionId, Records, Segment, Settings, TaskId,
    Timestamp, wire,
};

use crate::{Checkpoint, Range};

/// A transactional log with Kafka's meaning. It is the store's write-ahead log.
#[async_trait]
pub trait Changelog: Send + Sync + 'static {
    /// Makes the caller the task's only writer: aborts the open transaction of any earlier owner,
    /// and fences it.
    async fn fence(&self, task: &TaskId, stores: &[Name]) -> Result<Ownership, LogError>;

    /// Refuses a partition whose log is set up so that it could lose committed records. A replay
    /// calls it for each segment, so it may remember its answer for a while.
    async fn check_settings(&self, _partition: &PartitionId) -> Result<(), LogError> {
        Ok(())
    }

    /// Refuses a replay of these offsets that would not give what their owners have committed, in a log
    /// that can apply a transaction in part. It comes first, since a store does not remember what it has passed.
    async fn check_replay(
        &self,
        _: &PartitionId,
        _from: Offset,
        _until: Offset,
    ) -> Result<(), LogError> {
        Ok(())
    }

    /// What the log holds of a partition now. Fences nobody.
    async fn extent(&self, partition: &PartitionId) -> Result<Extent, LogError>;

    /// As [`Changelog::extent`], where a store says that commits up to `end` were confirmed. A log
    /// that confirms a commit before it shows it waits a little for them.
    async fn extent_with(&self, partition: &PartitionId, _end: Offset) -> Result<Extent, LogError> {
        self.extent(partition).await
    }

    /// The partition's end, open transactions included. Only a store that has come this far is sure to
    /// lack no forgotten delete: a hanging transaction can take [`Extent::end`] back below old ones.
    /// `None` for a log in which that never goes back.
    async fn written_end(&self, _partition: &PartitionId) -> Result<Option<Offset>, LogError> {
        Ok(None)
    }

    /// Whether a replay of `extent` reads every record that the partition has had, but for those that log
    /// compaction has removed.
    async fn is_untrimmed(
        &self,
        _partition: &PartitionId,
        extent: &Extent,
    ) -> Result<bool, LogError> {
        Ok(extent.replay_from == Some(Offset::ZERO))
    }

    /// Where the partition's task is in its input, after every transaction that any of its partitions showed before this
    /// call. Fences nobody. `None` for a log that cannot tell, whose idle tasks then have no named snapshot.
    async fn input_position(
        &self,
        _partition: &PartitionId,
    ) -> Result<Option<wire::Cut>, LogError> {
        Ok(None)
    }

    /// Whether the `stores` of one task number, as they were `found` at their logs' ends, may have rows of input
    /// that follows the `cut`. That can be so if their job commits its input apart from its writes.
    async fn may_be_ahead(
        &self,
        _stores: &[PartitionId],
        _found: &[wire::Description],
        _cut: &wire::Cut,
    ) -> Result<bool, LogError> {
        Ok(false)
    }

    /// For a partition with retention whose log is compacted all the same, since its keys hold their
    /// rows' timestamps. A replay then gives rows other ages, so that only those are sure to be
    /// there whose own timestamps have not expired.
    async fn key_time(&self, _partition: &PartitionId) -> Result<Option<KeyTime>, LogError> {
        Ok(None)
    }

    /// The keys that the log's records can have. An owner may keep rows of its own outside them, which
    /// it can do without, so those are not compared with the log.
    async fn logged_keys(&self, _partition: &PartitionId) -> Result<Range, LogError> {
        Ok(Range::all())
    }

    /// Whether stream time decides which rows a partition shows. If not, any timestamp will do.
    async fn uses_stream_time(
        &self,
        partition: &PartitionId,
        settings: Settings,
    ) -> Result<bool, LogError> {
        Ok(settings.expires() || self.key_time(partition).await?.is_some())
    }

    /// Whether an owner's segments end just before their transaction markers, as the Java client's do.
    async fn segments_omit_markers(&self, _partition: &PartitionId) -> Result<bool, LogError> {
        Ok(false)
    }

    /// For how long the log keeps a delete, if it has log compaction that does not show in its
    /// [`Extent`]. Such a log must also keep a [`Checkpoint`] for each partition.
    async fn delete_retention(
        &self,
        _partition: &PartitionId,
    ) -> Result<Option<Duration>, LogError> {
        Ok(None)
    }

    /// Whether log compaction that does not show in the [`Extent`] may have emptied any of these offsets.
    async fn has_hole(
        &self,
        _: &PartitionId,
        _from: Offset,
        _until: Offset,
    ) -> Result<bool, LogError> {
        Ok(false)
    }

    /// The last one that was saved, by whomever.
    async fn checkpoint(&self, _partition: &PartitionId) -> Result<Option<Checkpoint>, LogError> {
        Ok(None)
    }

    /// All that are kept, the last one last. Without the earlier ones, a store that is restored or put
    /// back is taken for stale.
    async fn checkpoints(&self, partition: &PartitionId) -> Result<Vec<Checkpoint>, LogError> {
        Ok(Vec::from_iter(self.checkpoint(partition).await?))
    }

    /// Saves it as the last one. [`Checkpoint::saved_after`] tells which earlier ones to keep.
    async fn save_checkpoint(&self, _: &PartitionId, _: Checkpoint) -> Result<(), LogError> {
        Ok(())
    }

    /// Lowers the retention of all that are kept. Whoever stops because of a setting calls it, since an
    /// operator may then change the setting back.
    async fn limit_checkpoints(
        &self,
        partition: &PartitionId,
        delete_retention: Option<Duration>,
    ) -> Result<(), LogError> {
        let Some(retention) = delete_retention else { return Ok(()) };
        match self.checkpoint(partition).await? {
            Some(last) if last.limited_by(retention) != last => {
                self.save_checkpoint(partition, last.limited_by(retention)).await
            }
            _ => Ok(()),
        }
    }

    /// The committed records from `from` on, up to about `max_bytes`. The segment starts at `from`,
    /// and ends no later than `until` or the oldest open transaction. It may end inside a committed
    /// transaction. If it could not go beyond `from`, there is nothing more to read yet.
    ///
    /// Stream time comes from the records alone. So a log that has forgotten its last delete must give
    /// one with the same timestamp in its place, of that key or of one that no row has.
    async fn read(
        &self,
        partition: &PartitionId,
        from: Offset,
        until: Offset,
        max_bytes: usize,
    ) -> Result<Segment, LogError>;
}

/// Reads a row's timestamp from its key.
pub type KeyTime = fn(&[u8]) -> Timestamp;

/// A task's right to write, and the log as it stood when the earlier owner was fenced.
pub struct Ownership {
    /// Writes the transactions.
    pub producer: Box<dyn Producer>,
    /// Higher than that of every earlier owner, if the log issues such a number.
    pub epoch: Option<LogEpoch>,
    /// The input position of the last committed transaction.
    pub position: Option<u64>,
    /// One for each store, in order.
    pub extents: Vec<Extent>,
}

/// What the log holds of one partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    /// Differs if the log was made anew.
    pub id: ChangelogId,
    /// Every record from here on that still matters is in the log, deletes included. State at a
    /// lower offset cannot be brought up to date.
    pub intact_from: Offset,
    /// Where a replay into an empty store begins, if it may: 0 for a log that has lost nothing, and
    /// its start for one whose old records are meant to expire. A store may then have rows that the
    /// log has lost: see [`Client::check_coverage`](crate::Client::check_coverage).
    pub replay_from: Option<Offset>,
    /// The end of what is decided: the start of the oldest open transaction, or else the log's end.
    pub end: Offset,
}

impl Extent {
    /// The log has been trimmed below this offset.
    pub fn start(&self) -> Offset {
        self.replay_from.unwrap_or(self.intact_from)
    }

    /// What to tell an operator while the log of `partition` has records beyond [`Extent::end`].
    pub fn open_transaction(&self, partition: &PartitionId) -> String {
        format!(
            "the log of {partition} has an open transaction at offset {}: if it hangs, abort it \
             with kafka-transactions.sh",
            self.end
        )
    }
}

/// One owner's transactions, one after another. After any error it is of no more use, unless it is retired.
#[async_trait]
pub trait Producer: Send + Sync + 'static {
    /// Adds records for the store at index `store` to the open transaction, and starts one if there
    /// is none. They may stay in a buffer until the transaction ends.
    async fn send(&mut self, store: usize, records: Records) -> Result<(), LogError>;

    /// Waits until the log has all that was sent. A producer without a buffer need not.
    async fn flush(&mut self) -> Result<(), LogError> {
        Ok(())
    }

    /// Commits the open transaction together with the input position. Once this returns, it is
    /// saved. Gives each store's end offset, markers included.
    async fn commit(&mut self, position: u64) -> Result<Vec<Offset>, LogError>;

    /// Aborts the open transaction. Gives each store's end offset, markers included.
    async fn abort(&mut self) -> Result<Vec<Offset>, LogError>;

    /// Succeeds only if this producer was still the owner at some moment during the call.
    async fn confirm(&mut self) -> Result<(), LogError>;

    /// Fails if the [`Ownership::extents`] have turned out to end before the task's last commit. An open asks once it
    /// has held the stores against them, since a store that is ahead of its log says more.
    fn check_extents(&self) -> Result<(), LogError> {
        Ok(())
    }

    /// How long the log lets a transaction stay open, if it is known.
    fn transaction_timeout(&self) -> Option<Duration> {
        None
    }

    /// Says that there will be no more transactions. From now on [`Producer::confirm`] may be called
    /// again after [`LogError::Unavailable`]. It should then work again, if it safely can.
    fn retire(&mut self) {}

    /// Whether the log may have forgotten deletes without keeping their stream time, as it may if an
    /// earlier version has logged them. [`Producer::keep_stream_times`] ends that.
    fn lacks_stream_times(&self) -> bool {
        false
    }

    /// Tells of stores that have reached a stream time by an offset. A log that may forget a delete
    /// which it knows nothing of keeps that for [`Changelog::read`]. No transaction is open.
    async fn keep_stream_times(&mut self, _: &[(Name, Offset, Timestamp)]) -> Result<(), LogError> {
        Ok(())
    }
}

/// Why the log did not do what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// A newer owner has fenced this one, or its transaction timed out. Nothing was committed.
    #[error("the log has fenced this owner")]
    Fenced,
    /// There was no answer. A commit may or may not have happened: only opening again can tell.
    #[error("the log is unavailable: {0}")]
    Unavailable(String),
    /// The log no longer has the records that were asked for, they are corrupt, or it is not the log
    /// that the task's input position goes with.
    #[error("the log has lost records or has changed: {0}")]
    Lost(String),
    /// The request is wrong, and would be wrong again.
    #[error("{0}")]
    Invalid(String),
    /// The login or the TLS handshake was refused, or the user lacks a right.
    #[error("the log refused the connection or the user: {0}")]
    Denied(String),
}
