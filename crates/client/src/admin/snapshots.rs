//! Lists, marks and releases a partition's snapshots. None of that needs its owner.

use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{PartitionId, Reason, SnapshotId};

use crate::constants::SNAPSHOT_UPDATE_WAIT;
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
    /// The partition's durable snapshots, in the order in which they were taken.
    pub async fn snapshots(&self, partition: &PartitionId) -> Result<Vec<wire::Snapshot>, Error> {
        let peek = wire::Peek { partition: Some(partition.to_wire()), snapshots: true };
        Ok(self.0.description(&partition.task, request::Body::Peek(peek)).await?.snapshots)
    }

    /// Makes `update` durable. After an error it may have been made all the same, so call it again.
    pub async fn update_snapshots(
        &self,
        partition: &PartitionId,
        update: &SnapshotUpdate,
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
}
