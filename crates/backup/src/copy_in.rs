//! Copies a snapshot into a cluster: for a restore into the same job, and for a clone into another.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tidemark_client::{Client, Error, Reader, SnapshotUpdate};
use tidemark_protocol::wire::add_snapshot::Step;
use tidemark_protocol::{
    ChangelogId, Name, Offset, PartitionId, SNAPSHOT_PIECE_BYTES, SnapshotId, TaskId, wire,
};
use tidemark_tree::{ImageFile, SnapshotImage};
use xxhash_rust::xxh3::xxh3_64;

use crate::constants::{MAX_COPY_ROUNDS, RESTORE_COPY_LIFETIME, ROWS_WAIT};
use crate::copier::Copier;
use crate::source::{Source, size_bytes};

/// The name of the snapshot that a clone begins with.
pub const CLONE_ORIGIN: &str = "origin";
/// The name of a backup's copy, from when it is whole until the partition has been restored to it.
const RESTORE_COPY: &str = "being-restored";

/// The log of a clone's store, and the offset of its first own record. That is above 0, since a partition at
/// offset 0 has no rows.
pub type LogStart = (ChangelogId, Offset);

/// One partition's copy.
struct Transfer<'a> {
    client: &'a Client,
    from: &'a PartitionId,
    to: &'a PartitionId,
    id: SnapshotId,
}

impl Transfer<'_> {
    async fn release(&self) -> Result<(), Error> {
        let update = SnapshotUpdate { release: vec![self.id], ..Default::default() };
        self.client.update_snapshots(self.to, &update).await
    }
}

/// The id of a snapshot's temporary copy. It is the same each time, so that a command goes on where the last one
/// stopped, and as good as random, so that it is none of a job's own.
fn temporary(image: &SnapshotImage) -> SnapshotId {
    SnapshotId::new(xxh3_64(image.bytes()).max(1)).expect("it is not 0")
}

impl Copier {
    /// Takes each partition of the job back to the snapshot, as [`Client::restore`] does. A partition without a log
    /// only gets the snapshot, which its owner can then open.
    pub async fn restore(&self, client: &Client) -> Result<(), Error> {
        self.for_each_partition(|partition| self.restore_partition(client, partition)).await
    }

    /// Drops the partitions whose manifests are corrupt, so that they can be restored. Until then their opens stop.
    /// After a plain drop, a running job would begin with what its log has left, and commit wrong rows.
    pub async fn drop_corrupt(&self, client: &Client) -> Result<(), Error> {
        self.for_each_partition(async |partition| self.drop_if_corrupt(client, &partition).await)
            .await
    }

    /// Makes the partitions of `job`, on the `logs` for each of the snapshot's. It leaves alone those that an earlier call has made.
    pub async fn clone_to(
        &self,
        client: &Client,
        job: &Name,
        logs: &BTreeMap<PartitionId, LogStart>,
    ) -> Result<(), Error> {
        self.from.snapshot.check_cut()?;
        self.for_each_partition(async |from| {
            let to =
                TaskId { job: job.clone(), index: from.task.index }.partition(from.store.clone());
            let id = self.from.images[&from].snapshot().id;
            let transfer = Transfer { client, from: &from, to: &to, id };
            match from.has_records_in_flight() {
                // A clone of the clone's origin needs them too.
                true => self.add(&transfer, self.origin(&from)).await,
                false => self.clone_partition(&transfer, &logs[&from]).await,
            }
        })
        .await
    }

    /// Gives `read` the snapshot's rows in the partition `from`. Only nodes can read rows, so a backup's
    /// files are copied into the `clone` for as long as that takes.
    pub async fn with_rows<T>(
        &self,
        (client, clone): (&Client, &Name),
        from: &PartitionId,
        read: impl AsyncFnOnce(Reader) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let reader = |partition: &PartitionId, id| {
            client.reader(partition.clone(), Offset::ZERO, ROWS_WAIT).at_snapshot(id)
        };
        let id = self.from.images[from].snapshot().id;
        if matches!(self.from.source, Source::Cluster(..)) {
            return read(reader(from, id)).await;
        }
        let to =
            TaskId { job: clone.clone(), index: from.task.index }.partition(from.store.clone());
        let transfer = Transfer { client, from, to: &to, id: temporary(&self.from.images[from]) };
        self.add_temporary(&transfer).await?;
        let outcome = read(reader(&to, transfer.id)).await?;
        transfer.release().await.map(|()| outcome)
    }

    async fn restore_partition(
        &self,
        client: &Client,
        partition: PartitionId,
    ) -> Result<(), Error> {
        let image = &self.from.images[&partition];
        client.snapshots(&partition).await.map_err(|error| match error {
            Error::Corrupt(why) => Error::Corrupt(format!(
                "{why}. The files of {partition} may have the only copy of rows that came after the \
                 backup. Put a copy of the manifest back, or give --drop-corrupt to delete them"
            )),
            error => error,
        })?;
        let transfer =
            Transfer { client, from: &partition, to: &partition, id: image.snapshot().id };
        if image.snapshot().meta.without_log {
            return self.add(&transfer, wire::SnapshotOffer::default()).await;
        }
        // The partition may still have the snapshot itself, which must not be released with the copy.
        let transfer = Transfer { id: temporary(image), ..transfer };
        self.add_temporary(&transfer).await?;
        client.restore(&partition, transfer.id).await?;
        transfer.release().await
    }

    async fn drop_if_corrupt(&self, client: &Client, partition: &PartitionId) -> Result<(), Error> {
        match client.snapshots(partition).await {
            Err(Error::Corrupt(_)) => {}
            sound => return sound.map(drop),
        }
        // The drop deletes the partition's files, so the backup must have proved sound.
        let image = &self.from.images[partition];
        let check = async |file: ImageFile| self.read_checked(partition, &file).await.map(drop);
        self.for_each_file(image.files(), check).await?;
        self.progress.done_bytes.fetch_sub(size_bytes(&image.files()), Relaxed);
        match &image.snapshot().meta {
            meta if meta.without_log => client.drop_store(partition).await,
            meta => client.drop_for_restore(partition, &meta.changelog, meta.log_start).await,
        }
    }

    async fn add_temporary(&self, transfer: &Transfer<'_>) -> Result<(), Error> {
        let lifetime_ms = RESTORE_COPY_LIFETIME.as_millis() as u64;
        let label =
            wire::SnapshotLabel { name: RESTORE_COPY.into(), lifetime_ms, ..Default::default() };
        self.add(transfer, wire::SnapshotOffer { label: Some(label), ..Default::default() }).await
    }

    async fn clone_partition(
        &self,
        transfer: &Transfer<'_>,
        (changelog, offset): &LogStart,
    ) -> Result<(), Error> {
        let Transfer { client, from, to, id } = *transfer;
        let (image, found) = (&self.from.images[from], client.describe_from_memory(to).await?);
        let is_reserved = ChangelogId::new(&found.changelog_id)?.is_reserved();
        if found.exists && !is_reserved && found.changelog_id != changelog.bytes() {
            return Err(Error::Invalid(format!("{to} exists, and is not of this clone")));
        }
        // An owner that found it dropped has left it at offset 0.
        if found.exists && found.applied > 0 {
            self.progress.done_bytes.fetch_add(size_bytes(&image.files()), Relaxed);
            return Ok(());
        }
        let offer = wire::SnapshotOffer {
            changelog_id: changelog.bytes().clone(),
            offset: offset.0,
            ..self.origin(from)
        };
        self.add(transfer, offer).await?;
        client.restore(to, id).await
    }

    /// The offer that makes the snapshot's part in `from` the first snapshot of a clone.
    fn origin(&self, from: &PartitionId) -> wire::SnapshotOffer {
        let label = self.from.snapshot.parts[from].label.clone().unwrap_or_default();
        let label = wire::SnapshotLabel { name: CLONE_ORIGIN.into(), lifetime_ms: 0, ..label };
        wire::SnapshotOffer { label: Some(label), ..Default::default() }
    }

    /// Offers the snapshot, and sends the files that the primary asks for, until it has added it.
    async fn add(&self, transfer: &Transfer<'_>, offer: wire::SnapshotOffer) -> Result<(), Error> {
        let Transfer { client, from, to, id } = *transfer;
        let (image, done_bytes) = (&self.from.images[from], &self.progress.done_bytes);
        let offer = wire::SnapshotOffer {
            source: Some(from.to_wire()),
            image: image.bytes().clone(),
            ..offer
        };
        for round in 0..=MAX_COPY_ROUNDS {
            let state = client.add_snapshot(to, id, Step::Offer(offer.clone())).await?;
            let (missing, stored): (Vec<_>, _) = image
                .files()
                .into_iter()
                .partition(|file| state.missing_files.binary_search(&file.index).is_ok());
            match round {
                0 => done_bytes.fetch_add(size_bytes(&stored), Relaxed),
                _ => done_bytes.fetch_sub(size_bytes(&missing), Relaxed),
            };
            if state.snapshot.is_some() {
                return Ok(());
            }
            self.for_each_file(missing, |file| self.send(transfer, file)).await?;
        }
        Err(Error::Retry(format!(
            "{to} keeps changing its primary, or another command is copying into it"
        )))
    }

    async fn send(&self, transfer: &Transfer<'_>, file: ImageFile) -> Result<(), Error> {
        let bytes = self.read(transfer.from, &file).await?;
        let send = |offset: usize, bytes| {
            let piece = wire::FilePiece { file: file.index, offset: offset as u64, bytes };
            transfer.client.add_snapshot(transfer.to, transfer.id, Step::Piece(piece))
        };
        send(0, Bytes::new()).await?;
        for start in (0..bytes.len()).step_by(SNAPSHOT_PIECE_BYTES) {
            send(start, bytes.slice(start..bytes.len().min(start + SNAPSHOT_PIECE_BYTES))).await?;
        }
        Ok(())
    }
}
