//! The calls about one partition's snapshots that are not its owner's. The crate `backup` makes commands of them.

use std::time::Duration;

use bytes::Bytes;
use tidemark_protocol::wire::{self, add_snapshot, reply, request, take_snapshot};
use tidemark_protocol::{ChangelogId, Name, Offset, PartitionId, Reason, SnapshotId, TaskId};

use crate::constants::{RETRIES, SNAPSHOT_UPDATE_WAIT};
use crate::error::reason;
use crate::route::IfBusy;
use crate::{Client, Error};

/// A change to one partition's snapshots, which is made whole or not at all. An id that the partition
/// does not have is passed over, so a change may be repeated.
#[derive(Clone, Debug, Default)]
pub struct SnapshotUpdate {
    /// To mark as complete. External readers of a store without a log get the last such one.
    pub complete: Vec<SnapshotId>,
    /// To remove, with the files that only they hold. With a log, that takes an `admin` token.
    pub release: Vec<SnapshotId>,
    /// Saves a write to object storage: the change goes with the partition's next flush, and the call takes
    /// a minute. For a job that takes snapshots all the time.
    pub may_wait: bool,
}

impl Client {
    /// All partitions that the job has in the bucket, dropped ones too.
    pub async fn partitions(&self, job: &Name) -> Result<Vec<PartitionId>, Error> {
        let (task, list) =
            (TaskId { job: job.clone(), index: 0 }, wire::List { job: job.to_string() });
        let reply::Body::Listing(listing) =
            self.ask_primary(&task, request::Body::List(list)).await?
        else {
            return Err(Error::malformed("it is not a listing"));
        };
        let partitions = listing.stores.iter().flat_map(|listed| {
            listed.tasks.iter().map(|&task| PartitionId::new(&listed.job, &listed.store, task))
        });
        Ok(partitions.collect::<Result<_, _>>()?)
    }

    /// The partition's durable snapshots, in the order in which they were taken.
    pub async fn snapshots(&self, partition: &PartitionId) -> Result<Vec<wire::Snapshot>, Error> {
        Ok(self.peek(partition).await?.snapshots)
    }

    /// What the partition's manifest says, with its snapshots.
    pub async fn peek(&self, partition: &PartitionId) -> Result<wire::Description, Error> {
        let peek = wire::Peek { partition: Some(partition.to_wire()), snapshots: true };
        self.0.description(&partition.task, request::Body::Peek(peek)).await
    }

    /// Makes `update` durable. After an error it may have been made all the same, so call it again.
    pub async fn update_snapshots(
        &self,
        partition: &PartitionId,
        update: &SnapshotUpdate,
    ) -> Result<(), Error> {
        self.send_update(partition, update, false).await
    }

    /// [Releases](Self::update_snapshots) snapshots as an operator's act, which the audit log records.
    pub async fn delete_snapshots(
        &self,
        partition: &PartitionId,
        release: Vec<SnapshotId>,
    ) -> Result<(), Error> {
        self.send_update(partition, &SnapshotUpdate { release, ..Default::default() }, true).await
    }

    async fn send_update(
        &self,
        partition: &PartitionId,
        update: &SnapshotUpdate,
        by_operator: bool,
    ) -> Result<(), Error> {
        let numbers = |ids: &[SnapshotId]| ids.iter().map(|id| id.number()).collect();
        let router = self.0.router(&partition.task);
        let send = |flush, only_without_log| {
            let body = request::Body::UpdateSnapshots(wire::UpdateSnapshots {
                partition: Some(partition.to_wire()),
                complete: numbers(&update.complete),
                release: numbers(&update.release),
                flush,
                only_without_log,
                by_operator,
            });
            router.request(body, self.0.config.timeout, IfBusy::TimeOut)
        };
        // It asks for the lesser right first.
        let send = async |flush| match send(flush, true).await {
            Err(error) if reason(&error) == Some(Reason::Denied) => send(flush, false).await,
            outcome => outcome,
        };
        if update.may_wait {
            send(false).await?;
            self.0.env.sleep(SNAPSHOT_UPDATE_WAIT).await;
        }
        send(true).await?;
        Ok(())
    }

    /// Takes a partition with a log back to its snapshot `id`, and fences its owner. The next owner replays the
    /// log from there. If the log has lost those records, the partition gets its later rows back instead.
    ///
    /// The primary first reads all the snapshot's files, and changes nothing if one is damaged. After
    /// [`Error::Reopen`] the partition may be restored all the same.
    pub async fn restore(&self, partition: &PartitionId, id: SnapshotId) -> Result<(), Error> {
        let found = self.refresh(partition).await?;
        let outcome = self.send_restore(partition, id, found).await;
        outcome.map_err(|error| error.in_doubt(partition, "restored"))
    }

    /// Drops a partition that is about to be restored. Until then an open stops, unless its `changelog` still has
    /// every record from `log_start` on.
    pub async fn drop_for_restore(
        &self,
        partition: &PartitionId,
        changelog: &ChangelogId,
        log_start: Offset,
    ) -> Result<(), Error> {
        self.drop_with(partition, None, Some((changelog, log_start))).await
    }

    async fn send_restore(
        &self,
        partition: &PartitionId,
        id: SnapshotId,
        mut found: wire::Description,
    ) -> Result<(), Error> {
        let (env, mut backoff, incarnation) = (&self.0.env, RETRIES, found.incarnation);
        // Only the pauses count, since the check of the files may take any time.
        let mut paused = Duration::ZERO;
        while paused < self.0.config.timeout {
            let (named, after_epoch) = (Some(partition.to_wire()), found.epoch);
            let restore =
                wire::Restore { partition: named, id: id.number(), after_epoch, undo: false };
            match self.0.description(&partition.task, request::Body::Restore(restore)).await {
                // By an open, or by this request if its reply was lost.
                Err(Error::Fenced(_)) => {}
                outcome => return outcome.map(drop),
            }
            let since = env.now();
            backoff.wait(env).await;
            paused += env.now() - since;
            found = self.describe_from_memory(partition).await?;
            if found.opened_at_snapshot == id.number() && found.incarnation != incarnation {
                return Ok(());
            }
        }
        Err(Error::Retry(format!("{partition} keeps being opened, or storage is away")))
    }

    /// One step in taking a named snapshot. See [`wire::TakeSnapshot`].
    pub async fn take_snapshot(
        &self,
        partition: &PartitionId,
        id: u64,
        label: wire::SnapshotLabel,
        step: take_snapshot::Step,
    ) -> Result<wire::SnapshotState, Error> {
        let (label, step) = (Some(label), Some(step));
        let take = wire::TakeSnapshot { partition: Some(partition.to_wire()), id, label, step };
        self.snapshot_state(partition, request::Body::TakeSnapshot(take.into())).await
    }

    /// A snapshot's image, or a piece of one of its files. See [`wire::ReadSnapshot`].
    pub async fn read_snapshot(
        &self,
        partition: &PartitionId,
        id: u64,
        file: Option<u32>,
        offset: u64,
    ) -> Result<Bytes, Error> {
        let read = wire::ReadSnapshot { partition: Some(partition.to_wire()), id, file, offset };
        match self.ask_primary(&partition.task, request::Body::ReadSnapshot(read)).await? {
            reply::Body::SnapshotBytes(bytes) => Ok(bytes),
            _ => Err(Error::malformed("it is not a part of a snapshot")),
        }
    }

    /// Tells the primary that the file at `path` seems corrupt. If it is, this fails, and no call gives an offset to
    /// trim to while the present rows need that file.
    pub async fn check_file(&self, partition: &PartitionId, path: String) -> Result<(), Error> {
        let check = wire::CheckObject { partition: Some(partition.to_wire()), path };
        self.ask_primary(&partition.task, request::Body::CheckObject(check)).await.map(drop)
    }

    /// One step in copying a snapshot into the partition. See [`wire::AddSnapshot`].
    pub async fn add_snapshot(
        &self,
        partition: &PartitionId,
        id: SnapshotId,
        step: add_snapshot::Step,
    ) -> Result<wire::SnapshotState, Error> {
        let (id, step) = (id.number(), Some(step));
        let add = wire::AddSnapshot { partition: Some(partition.to_wire()), id, step };
        let add = request::Body::AddSnapshot(add.into());
        loop {
            let state = self.snapshot_state(partition, add.clone()).await?;
            if !state.is_checking {
                return Ok(state);
            }
        }
    }

    async fn snapshot_state(
        &self,
        partition: &PartitionId,
        body: request::Body,
    ) -> Result<wire::SnapshotState, Error> {
        match self.ask_primary(&partition.task, body).await? {
            reply::Body::SnapshotState(state) => Ok(*state),
            _ => Err(Error::malformed("it does not tell of a snapshot")),
        }
    }

    async fn ask_primary(&self, task: &TaskId, body: request::Body) -> Result<reply::Body, Error> {
        // A node moves only as many files at once as it has memory for, and the others wait their turn.
        let if_busy = match &body {
            request::Body::ReadSnapshot(read) if read.file.is_some() => IfBusy::Wait,
            request::Body::AddSnapshot(add)
                if matches!(add.step, Some(add_snapshot::Step::Piece(_))) =>
            {
                IfBusy::Wait
            }
            _ => IfBusy::TimeOut,
        };
        Ok(self.0.router(task).request(body, self.0.config.timeout, if_busy).await?)
    }
}
