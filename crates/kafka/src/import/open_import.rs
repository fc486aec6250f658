//! One import of one partition: whether it may take up the log, and how far it may read.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use tidemark_client::{Changelog, Checkpoint, Client, Error, Extent, Import};
use tidemark_protocol::{Offset, PartitionId, wire};

use crate::constants::{LONGEST_RENEWAL, PROGRESS_POLL_INTERVAL, SAVES_PER_CHECKPOINT_LIFETIME};
use crate::import::zombie_records::Search;
use crate::{KafkaLog, Progress};

impl KafkaLog {
    /// Replays what a partition lacks, as [`Client::resume_import`] allows. Unlike an import it never starts over.
    pub async fn catch_up(
        &self,
        client: &Client,
        partition: &PartitionId,
        (store, overdue): (&wire::Description, Offset),
    ) -> Result<(), Error> {
        let (now, written) = (SystemTime::now(), self.high_watermark(partition).await?);
        let seen = (now, written, self.delete_retention(partition).await?);
        self.limit_checkpoints(partition, seen.2).await?;
        let forgotten =
            || Error::Invalid("its log may have forgotten deletes that it lacks".into());
        // Before the open, from which on readers would wait for the whole replay.
        let applied = Offset(store.applied);
        if applied > Offset::ZERO && (seen.2.is_some() || store.applied < store.compacted_until) {
            let saved = self.checkpoints(partition).await?;
            if Checkpoint::find(&saved, seen.2, (store.into(), applied), now).is_none() {
                let latest = client.describe_from_memory(partition).await?;
                let lacks_nothing = store.applied + u64::from(store.expects_marker) >= overdue.0;
                let has_owner = (latest.epoch, latest.applied) != (store.epoch, store.applied);
                return if lacks_nothing || has_owner { Ok(()) } else { Err(forgotten()) };
            }
        }
        let Some((import, extent)) =
            client.resume_import(partition, (store, overdue), self).await?
        else {
            return Ok(());
        };
        let open = OpenImport::resume((client, self), partition, import, &extent, seen).await?;
        let mut open = open.ok_or_else(forgotten)?;
        open.catch_up(&Progress::default()).await?;
        open.import.flush().await?;
        self.save_checkpoint(partition, open.checkpoint).await?;
        match open.is_held {
            true => Err(Error::Invalid(format!("a zombie's record is at offset {}", open.end))),
            false => Ok(()),
        }
    }
}

/// A partition that is open for an import.
pub(crate) struct OpenImport<'a> {
    log: &'a KafkaLog,
    partition: &'a PartitionId,
    pub import: Import,
    /// How far the log has been read.
    pub end: Offset,
    /// A zombie's record is there, and no owner has replaced it yet.
    is_held: bool,
    search: Search,
    /// Covers what has been read, durable or not.
    pub checkpoint: Checkpoint,
}

impl<'a> OpenImport<'a> {
    /// `None` if the log may have forgotten records that the store lacks. At the time `now`, before `extent` was
    /// read, the log had been `written` so far.
    pub(crate) async fn resume(
        (client, log): (&Client, &'a KafkaLog),
        partition: &'a PartitionId,
        import: Import,
        extent: &Extent,
        (now, written, delete_retention): (SystemTime, Offset, Option<Duration>),
    ) -> Result<Option<Self>, Error> {
        let (store, offset) = (import.store(), import.durable()?);
        let may_lack_deletes = delete_retention.is_some() || offset < import.compacted_until();
        let reached = offset.min(extent.end);
        let fresh = Checkpoint { store, offset: reached, time: now, delete_retention };
        let checkpoint = match offset {
            Offset::ZERO => Some(fresh),
            _ if !(extent.intact_from..=extent.end).contains(&offset) => None,
            _ if offset < written && may_lack_deletes => {
                let saved = log.checkpoints(partition).await?;
                Checkpoint::find(&saved, delete_retention, (store, offset), now)
            }
            _ => Some(fresh),
        };
        let Some(checkpoint) = checkpoint else { return Ok(None) };
        if client.lacks_delete((partition, offset), log, extent, checkpoint).await? {
            return Ok(None);
        }
        log.save_checkpoint(partition, checkpoint).await?;
        let search = Search::default();
        Ok(Some(Self { log, partition, import, end: offset, is_held: false, search, checkpoint }))
    }

    pub(crate) async fn catch_up(&mut self, progress: &Progress) -> Result<(), Error> {
        let (time, written) = (SystemTime::now(), self.log.high_watermark(self.partition).await?);
        // A busy job nearly always has a transaction open, which must not keep the checkpoint old.
        let awaited = if self.is_renewal_due() { written } else { Offset::ZERO };
        let extent = self.log.extent_with(self.partition, awaited).await?;
        let delete_retention = self.log.delete_retention(self.partition).await?;
        let limited = self.checkpoint.limited_by_any(delete_retention);
        if std::mem::replace(&mut self.checkpoint, limited) != limited {
            self.log.limit_checkpoints(self.partition, delete_retention).await?;
        }
        let end =
            self.log.end_before_zombie(self.partition, self.end, &extent, &mut self.search).await?;
        let was_held = std::mem::replace(&mut self.is_held, end < extent.end);
        if self.is_held && !was_held {
            tracing::warn!(
                partition = %self.partition,
                "the import stops before a zombie's record at offset {end}: the job replays the rest"
            );
        }
        let extent = Extent { end, ..extent };
        progress.set_extent(&extent);
        let log = self.log.until(self.checkpoint);
        let report = async {
            while let Ok(applied) = self.import.applied() {
                progress.applied.store(applied.0, Relaxed);
                tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            replayed = self.import.replay(&log, &extent) => replayed?,
            () = report => {}
        }
        self.end = self.end.max(end);
        if !self.is_held && end >= written {
            self.checkpoint = Checkpoint { offset: end, time, delete_retention, ..self.checkpoint };
        }
        Ok(())
    }

    fn is_renewal_due(&self) -> bool {
        let retention = self.checkpoint.delete_retention.unwrap_or(Duration::MAX);
        let every = (retention / 2 / SAVES_PER_CHECKPOINT_LIFETIME).min(LONGEST_RENEWAL);
        !self.is_held && self.checkpoint.time.elapsed().unwrap_or(Duration::MAX) >= every
    }
}
