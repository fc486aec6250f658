//! Keeps the records that were in flight between a job's tasks, as one more partition of its snapshot.
//!
//! They are rows of a store without a log, which is dropped once it has its snapshot. So they are listed, backed
//! up, expired and deleted as all other rows of that snapshot are.

use std::pin::pin;

use futures::{Stream, TryStreamExt};
use tidemark_client::{Error, Row, Store, StoreSpec};
use tidemark_protocol::wire::take_snapshot::Step;
use tidemark_protocol::{IN_FLIGHT_STORE, PartitionId, Timestamp, wire};

use crate::constants::IN_FLIGHT_COMMIT_BYTES;
use crate::create::SnapshotTaker;
use crate::job_snapshot::JobSnapshot;

impl SnapshotTaker<'_> {
    /// Adds these `rows` to a `snapshot` that is not complete yet, unless there are none.
    pub async fn add_in_flight(
        &self,
        snapshot: &mut JobSnapshot,
        rows: impl Stream<Item = Result<Row, Error>>,
    ) -> Result<(), Error> {
        let mut rows = pin!(rows);
        let Some(first) = rows.try_next().await? else { return Ok(()) };
        let (partition, store) =
            (PartitionId::new(snapshot.job.as_str(), IN_FLIGHT_STORE, 0)?, Store(0));
        // This fences any other command, so the snapshot has no rows but these.
        let empty = [(StoreSpec::new(IN_FLIGHT_STORE), None)];
        let mut task = self.client.open_without_log(partition.task.clone(), &empty).await?;
        let mut next = Some(first);
        while let Some(row) = next {
            task.put(store, &row.key, &row.value, Timestamp::ZERO)?;
            next = rows.try_next().await?;
            if next.is_none() || task.transaction_bytes() >= IN_FLIGHT_COMMIT_BYTES {
                task.commit(0).await?;
            }
        }
        task.flush().await?;
        let partitions = snapshot.parts.len() + 1;
        let cut = wire::Cut { stores: vec![IN_FLIGHT_STORE.into()], ..Default::default() };
        let label = wire::SnapshotLabel { cut: Some(cut), ..self.unfinished_label(partitions) };
        let at =
            wire::Accept { epoch: task.epoch(store).0, offset: task.offsets(store).committed.0 };
        let id = self.env.random() | 1;
        let taken = self.client.take_snapshot(&partition, id, label, Step::At(at)).await?;
        let part = taken.snapshot.ok_or(Error::Retry(format!("{partition} took no snapshot")))?;
        drop(task);
        self.client.drop_store(&partition).await?;
        let labels = snapshot.parts.values_mut().filter_map(|it| it.label.as_mut());
        labels.for_each(|label| label.partitions = partitions as u32);
        snapshot.parts.insert(partition, part);
        Ok(())
    }
}

impl JobSnapshot {
    /// The partition that has its records in flight, if there were any.
    pub fn in_flight(&self) -> Option<&PartitionId> {
        self.parts.keys().find(|it| it.has_records_in_flight())
    }

    /// All its other partitions.
    pub fn stores(&self) -> impl Iterator<Item = &PartitionId> {
        self.parts.keys().filter(|it| !it.has_records_in_flight())
    }
}
