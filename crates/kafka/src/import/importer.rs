//! Fills partitions from their changelogs while the job still keeps its state elsewhere.

use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use tidemark_client::{Changelog, Client, Error, Extent, LogError};
use tidemark_protocol::{Ceiling, Name, Offset, PartitionId, Settings, Timestamp};
use tokio::sync::Semaphore;

use crate::KafkaLog;
use crate::constants::{
    FOLLOW_POLL_INTERVAL, IMPORT_RETRY_DELAY, MAX_IMPORT_FAILURES, PROGRESS_POLL_INTERVAL,
    SAVES_PER_CHECKPOINT_LIFETIME,
};
use crate::import::open_import::OpenImport;
use crate::store_format::{StoreFormat, settings_to_resume};

/// How an import ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// All that the log had committed, up to this offset, is durable. It is the log's end, unless
    /// a zombie's record is there.
    Filled(Offset),
    /// The job owns the partition, and replays the rest itself.
    Yielded,
}

/// How far the import of one partition has come.
#[derive(Debug, Default)]
pub struct Progress {
    start: AtomicU64,
    pub(crate) applied: AtomicU64,
    end: AtomicU64,
    caught_up: AtomicBool,
}

impl Progress {
    /// How many offsets of the log the store has, and how many there are.
    pub fn offsets(&self) -> (u64, u64) {
        let start = self.start.load(Relaxed);
        let [applied, end] =
            [&self.applied, &self.end].map(|at| at.load(Relaxed).saturating_sub(start));
        (applied.min(end), end)
    }

    /// Whether it has caught up with the log, and made that durable.
    pub fn is_caught_up(&self) -> bool {
        self.caught_up.load(Relaxed)
    }

    pub(crate) fn set_extent(&self, extent: &Extent) {
        self.start.store(extent.intact_from.0, Relaxed);
        self.end.store(extent.end.0, Relaxed);
    }
}

/// Imports the partitions of one job.
pub struct Importer {
    client: Client,
    log: KafkaLog,
    /// For partitions that are far behind. It bounds the consumers, and the tails that are full.
    backfill_permits: Semaphore,
    /// For those that have caught up, which must not wait for hours behind the others.
    follow_permits: Semaphore,
    ceiling: Option<Timestamp>,
}

impl Importer {
    /// No more than `parallel` partitions will be filled at a time.
    pub fn new(
        client: Client,
        log: KafkaLog,
        job: &Name,
        parallel: NonZeroUsize,
    ) -> Result<Self, LogError> {
        log.shared.checkpoint_group(job)?;
        let [backfill_permits, follow_permits] = [parallel.get(); 2].map(Semaphore::new);
        Ok(Self { client, log, backfill_permits, follow_permits, ceiling: None })
    }

    /// Gives each partition a timestamp [`Ceiling`], for what its log has
    /// when [`Importer::import`] is called. One that was filled without it, or with another, starts over.
    #[must_use]
    pub fn with_ceiling(self, ceiling: Option<Timestamp>) -> Self {
        Self { ceiling, ..self }
    }

    /// Fills a partition up to the end of its log, and if it `follows`, goes on until an owner
    /// opens it. It resumes an earlier import if that is safe, and otherwise starts over if the
    /// log [covers](Client::check_coverage) it.
    pub async fn import(
        &self,
        partition: &PartitionId,
        settings: Settings,
        follows: bool,
        progress: &Progress,
    ) -> Result<Outcome, Error> {
        self.import_under(partition, (settings, None), follows, progress).await
    }

    /// With no `ceiling`, the first attempt fixes this importer's for all later ones.
    async fn import_under(
        &self,
        partition: &PartitionId,
        (settings, mut ceiling): (Settings, Option<Ceiling>),
        follows: bool,
        progress: &Progress,
    ) -> Result<Outcome, Error> {
        let (mut failures, mut failed_at) = (0, None);
        loop {
            let attempt =
                self.attempt(partition, (settings.clone(), &mut ceiling), follows, progress);
            let error = match attempt.await {
                Ok(outcome) => return Ok(outcome),
                Err(error) => error,
            };
            // A newer owner explains any error, and a log may forget what that one has made durable.
            if self.is_owned(partition, matches!(error, Error::Fenced(_))).await {
                return Ok(Outcome::Yielded);
            }
            let (applied, _) = progress.offsets();
            failures = if failed_at < Some(applied) { 1 } else { failures + 1 };
            failed_at = failed_at.max(Some(applied));
            let goes_on = match error {
                Error::Retry(_) | Error::Reopen(_) => follows || failures < MAX_IMPORT_FAILURES,
                // The next attempt finds out whether the log has moved on, and then starts over.
                Error::Corrupt(_) => failures < 2,
                Error::Fenced(_) | Error::Invalid(_) | Error::Denied(_) => false,
            };
            if !goes_on {
                return Err(error);
            }
            tracing::warn!(%partition, %error, "the import will try again");
            tokio::time::sleep(IMPORT_RETRY_DELAY).await;
        }
    }

    /// An owner's open fences the import before it is durable, and shows only after. So an import
    /// that `is_fenced` waits for it to show.
    async fn is_owned(&self, partition: &PartitionId, is_fenced: bool) -> bool {
        if !is_fenced {
            // A plain description would wait for as long as the node cannot load the partition.
            return self.client.describe_for_drop(partition).await.is_ok_and(|store| store.owned);
        }
        let since = Instant::now();
        while !self.client.describe_from_memory(partition).await.is_ok_and(|store| store.owned) {
            if since.elapsed() >= self.log.shared.config.timeout {
                return false;
            }
            tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
        }
        true
    }

    /// As [`Client::rebuild`], within the time for which the log keeps deletes.
    pub async fn rebuild(
        &self,
        partition: &PartitionId,
        settings: Option<Settings>,
    ) -> Result<Outcome, Error> {
        self.check_rightful_rows(partition).await?;
        self.log.check_stream_time_kept(&self.client, partition, settings.clone()).await?;
        let next =
            self.client.drop_for_rebuild(partition, &self.log, settings, self.ceiling).await?;
        let outcome = self.import_under(partition, next, false, &Progress::default()).await;
        self.client.check_not_put_back(partition).await?;
        outcome.map_err(|error| error.after_drop(partition))
    }

    async fn attempt(
        &self,
        partition: &PartitionId,
        (settings, ceiling): (Settings, &mut Option<Ceiling>),
        follows: bool,
        progress: &Progress,
    ) -> Result<Outcome, Error> {
        self.log.check_elections(&self.log.topic(partition).await?.name).await?;
        let extent = self.log.extent(partition).await?;
        progress.set_extent(&extent);
        *ceiling = ceiling.or(self.ceiling.map(|max| self.client.ceiling(max, &extent)));
        let permit = self.backfill_permits.acquire().await;
        let Some(mut open) = self.begin(partition, settings, *ceiling).await? else {
            return Ok(Outcome::Yielded);
        };
        open.catch_up(progress).await?;
        open.import.flush().await?;
        self.log.save_checkpoint(partition, open.checkpoint).await?;
        drop(permit);
        progress.applied.store(open.end.0, Relaxed);
        progress.caught_up.store(true, Relaxed);
        if !follows {
            return Ok(Outcome::Filled(open.end));
        }
        let (mut saved, mut unsaved) = (open.checkpoint, open.checkpoint);
        while !self.client.describe_from_memory(partition).await?.owned {
            tokio::time::sleep(FOLLOW_POLL_INTERVAL).await;
            let _permit = self.follow_permits.acquire().await;
            open.catch_up(progress).await?;
            unsaved = unsaved.limited_by_any(open.checkpoint.delete_retention);
            let age = saved.time.elapsed().unwrap_or(Duration::MAX);
            // A checkpoint is saved only once its offset is durable.
            if open.checkpoint.delete_retention.is_some_and(|delete_retention| {
                age >= delete_retention / 2 / SAVES_PER_CHECKPOINT_LIFETIME
            }) && unsaved.offset <= open.import.durable()?
            {
                let is_durable = open.checkpoint.offset <= open.import.durable()?;
                saved = if is_durable { open.checkpoint } else { unsaved };
                unsaved = open.checkpoint;
                self.log.save_checkpoint(partition, saved).await?;
            }
        }
        Ok(Outcome::Yielded)
    }

    /// Opens the partition, unless it has an owner. An import that cannot be resumed is dropped
    /// first.
    async fn begin<'a>(
        &'a self,
        partition: &'a PartitionId,
        settings: Settings,
        ceiling: Option<Ceiling>,
    ) -> Result<Option<OpenImport<'a>>, Error> {
        let delete_retention = self.log.delete_retention(partition).await?;
        self.log.limit_checkpoints(partition, delete_retention).await?;
        // Timestamps decide nothing in a key-value store, so that need not start over.
        let is_timed = self.log.uses_stream_time(partition, settings.clone()).await?;
        let ceiling = ceiling.filter(|_| is_timed);
        let max = ceiling.map(|ceiling| ceiling.max);
        let is_of_streams = self.log.topic(partition).await?.format != StoreFormat::Plain;
        loop {
            let (now, written) = (SystemTime::now(), self.log.high_watermark(partition).await?);
            let extent = self.log.extent(partition).await?;
            let store = self.client.refresh(partition).await?;
            if store.owned {
                return Ok(None);
            }
            // A dropped store tells its predecessor's settings, which a rebuild may be replacing.
            let found = store.settings.clone().filter(|_| store.exists);
            let settings = settings_to_resume(settings.clone(), found.map(Settings::from));
            let fits = store.changelog_id == extent.id.bytes()
                && store.settings == Some(settings.clone().into());
            let own_ceiling = store.ceiling.map(|own| Timestamp(own.max_timestamp_ms));
            let why = if store.exists && !fits {
                "it was filled from another topic, or with other settings"
            } else if store.exists && max.is_some() && max != own_ceiling {
                "it was filled without this timestamp ceiling"
            } else {
                let is_compacted = Some(delete_retention.is_some());
                let import = self
                    .client
                    .import_with(
                        partition,
                        settings.clone(),
                        &extent,
                        ceiling,
                        is_compacted,
                        is_of_streams,
                    )
                    .await?;
                let (offset, seen) = (import.durable()?, (now, written, delete_retention));
                let resumed =
                    OpenImport::resume((&self.client, &self.log), partition, import, &extent, seen);
                if let Some(open) = resumed.await? {
                    return Ok(Some(open));
                }
                // Only once that is decided does it show whether the store lacks anything.
                if (extent.end..=written).contains(&offset) && extent.end < written {
                    return Err(Error::Retry(extent.open_transaction(partition)));
                }
                "the log may have forgotten records that it lacks"
            };
            self.start_over(partition, (settings, max), why).await?;
        }
    }

    /// Before a drop. A zombie's record gives no row back, though log compaction keeps it in the
    /// rightful one's place.
    async fn check_rightful_rows(&self, partition: &PartitionId) -> Result<(), Error> {
        let store = match self.client.refresh(partition).await {
            Ok(store) if store.exists && store.applied > 0 => store,
            Ok(_) | Err(Error::Corrupt(_)) => return Ok(()),
            Err(error) => return Err(error),
        };
        let extent = self.log.extent(partition).await?;
        if store.changelog_id == extent.id.bytes()
            && self.log.lacks_rightful_row(partition, Offset(store.applied), &extent).await?
        {
            return Err(Error::Invalid(format!(
                "{partition} may have the only copy of rows that a zombie has overwritten in its \
                 log. Run the job first, which logs them again. To give them up, run `tidemark \
                 drop {partition}` first"
            )));
        }
        Ok(())
    }

    /// Drops an import that cannot be resumed, unless it has rows that the log has lost.
    async fn start_over(
        &self,
        partition: &PartitionId,
        next: (Settings, Option<Timestamp>),
        why: &str,
    ) -> Result<(), Error> {
        self.check_rightful_rows(partition).await?;
        let refusal = match self.client.check_coverage(partition, &self.log, next).await {
            Ok(log_start) => {
                tracing::info!(%partition, "the import starts over: {why}");
                return self.client.restart_import(partition, log_start).await;
            }
            Err(Error::Invalid(refusal)) => refusal,
            Err(Error::Corrupt(problem)) => {
                format!("{problem}. To give its rows up, run `tidemark drop {partition}` first")
            }
            Err(error) => return Err(error),
        };
        Err(Error::Invalid(format!("the import must start over, since {why}. But {refusal}")))
    }
}
