//! Fills partitions from their changelogs while the job still keeps its state elsewhere.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use rdkafka::consumer::BaseConsumer;
use tidemark_client::{Changelog, Client, Error, Extent, Import, LogError};
use tidemark_protocol::{Name, Offset, PartitionId, Settings, Timestamp};
use tokio::sync::Semaphore;

use crate::KafkaLog;
use crate::import_checkpoint::ImportCheckpoint;

/// How often a follower looks for more records, and for an owner.
const FOLLOW_PAUSE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const REPORT_PAUSE: Duration = Duration::from_millis(100);
/// A follower saves its mark this many times within the time for which one is good, but no more
/// often than it looks.
const SAVES_PER_MARK: u32 = 100;
/// An import that does not follow gives up after this many failures with no progress between them.
const MAX_FAILURES: u32 = 3;

/// How an import ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// All that the log had decided, up to this offset, is durable.
    Filled(Offset),
    /// The job owns the partition, and replays the rest itself.
    Yielded,
}

/// How far the import of one partition has come.
#[derive(Debug, Default)]
pub struct Progress {
    start: AtomicU64,
    applied: AtomicU64,
    end: AtomicU64,
    in_step: AtomicBool,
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
    pub fn is_in_step(&self) -> bool {
        self.in_step.load(Relaxed)
    }

    fn aim_at(&self, extent: &Extent) {
        self.start.store(extent.intact_from.0, Relaxed);
        self.end.store(extent.end.0, Relaxed);
    }
}

/// Imports the partitions of one job.
pub struct Importer {
    client: Client,
    log: KafkaLog,
    /// Of the group that keeps the marks.
    marks: Arc<BaseConsumer>,
    /// For partitions that are far behind. It bounds the consumers, and the tails that are full.
    turns: Semaphore,
    /// For those that are in step, which must not wait for hours behind the others.
    short_turns: Semaphore,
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
        let marks = Arc::new(log.shared.config.consumer(&format!("{job}-tidemark-import"))?);
        let [turns, short_turns] = [parallel.get(); 2].map(Semaphore::new);
        Ok(Self { client, log, marks, turns, short_turns, ceiling: None })
    }

    /// Gives each partition a timestamp [ceiling](tidemark_client::Ceiling), for what its log has
    /// when the import begins. One that was filled without it, or with another, starts over.
    #[must_use]
    pub fn with_ceiling(self, ceiling: Option<Timestamp>) -> Self {
        Self { ceiling, ..self }
    }

    /// Fills a partition up to the end of its log, and if it `follows`, goes on until an owner opens
    /// it. It takes up an earlier import if that is safe, and otherwise starts over.
    pub async fn import(
        &self,
        partition: &PartitionId,
        settings: Settings,
        follows: bool,
        progress: &Progress,
    ) -> Result<Outcome, Error> {
        let (mut failures, mut failed_at) = (0, None);
        loop {
            let error = match self.attempt(partition, settings, follows, progress).await {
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
                Error::Retry(_) | Error::Reopen(_) => follows || failures < MAX_FAILURES,
                // The next attempt finds out whether the log has moved on, and then starts over.
                Error::Corrupt(_) => failures < 2,
                Error::Fenced(_) | Error::Invalid(_) | Error::Denied(_) => false,
            };
            if !goes_on {
                return Err(error);
            }
            tracing::warn!(%partition, %error, "the import will try again");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// An owner's open fences the import before it is durable, and shows only after. So an import
    /// that `is_fenced` waits for it to show.
    async fn is_owned(&self, partition: &PartitionId, is_fenced: bool) -> bool {
        let since = Instant::now();
        while !self.client.describe(partition).await.is_ok_and(|store| store.owned) {
            if !is_fenced || since.elapsed() >= self.log.shared.config.timeout {
                return false;
            }
            tokio::time::sleep(REPORT_PAUSE).await;
        }
        true
    }

    /// As [`Client::rebuild`], within the time for which the log keeps deletes.
    pub async fn rebuild(
        &self,
        partition: &PartitionId,
        settings: Option<Settings>,
    ) -> Result<Outcome, Error> {
        let settings =
            self.client.drop_for_rebuild(partition, &self.log, settings, self.ceiling).await?;
        self.import(partition, settings, false, &Progress::default()).await
    }

    async fn attempt(
        &self,
        partition: &PartitionId,
        settings: Settings,
        follows: bool,
        progress: &Progress,
    ) -> Result<Outcome, Error> {
        progress.aim_at(&self.log.extent(partition).await?);
        let turn = self.turns.acquire().await;
        let Some(mut filling) = self.begin(partition, settings).await? else {
            return Ok(Outcome::Yielded);
        };
        filling.catch_up(progress).await?;
        filling.import.flush().await?;
        self.save(partition, filling.mark).await?;
        drop(turn);
        progress.applied.store(filling.mark.offset.0, Relaxed);
        progress.in_step.store(true, Relaxed);
        if !follows {
            return Ok(Outcome::Filled(filling.mark.offset));
        }
        let (mut saved, mut unsaved) = (filling.mark, filling.mark);
        while !self.client.describe(partition).await?.owned {
            tokio::time::sleep(FOLLOW_PAUSE).await;
            let _turn = self.short_turns.acquire().await;
            filling.catch_up(progress).await?;
            let age = saved.time.elapsed().unwrap_or(Duration::MAX);
            // A mark waits until the node has flushed what it stands for.
            if filling.kept.is_some_and(|kept| age >= kept / 2 / SAVES_PER_MARK)
                && unsaved.offset <= filling.import.durable()?
            {
                let is_durable = filling.mark.offset <= filling.import.durable()?;
                saved = if is_durable { filling.mark } else { unsaved };
                unsaved = filling.mark;
                self.save(partition, saved).await?;
            }
        }
        Ok(Outcome::Yielded)
    }

    /// Opens the partition, unless it has an owner. What cannot be taken up is dropped first.
    async fn begin<'a>(
        &'a self,
        partition: &'a PartitionId,
        settings: Settings,
    ) -> Result<Option<Filling<'a>>, Error> {
        let kept = self.log.policy(&self.log.topic(partition).await?.name).await?.deletes_kept;
        // Timestamps decide nothing in a key-value store, so that need not start over.
        let is_timed = self.log.uses_stream_time(partition, settings).await?;
        let ceiling = self.ceiling.filter(|_| is_timed);
        loop {
            let (now, extent) = (SystemTime::now(), self.log.extent(partition).await?);
            let store = self.client.refresh(partition).await?;
            if store.owned {
                return Ok(None);
            }
            let fits =
                store.changelog_id == extent.id.bytes() && store.settings == Some(settings.into());
            let own_ceiling = store.ceiling.map(|own| Timestamp(own.max_timestamp_ms));
            let why = if store.exists && !fits {
                "it was filled from another topic, or with other settings"
            } else if store.exists && ceiling.is_some() && ceiling != own_ceiling {
                "it was filled without this timestamp ceiling"
            } else {
                let import = self.client.import(partition, settings, &extent, ceiling).await?;
                let (incarnation, offset) = (import.incarnation().0, import.durable()?);
                let fresh = ImportCheckpoint {
                    incarnation,
                    offset: offset.min(extent.end),
                    time: now,
                    kept,
                };
                let mark = match kept {
                    _ if offset == Offset::ZERO => Some(fresh),
                    _ if !(extent.intact_from..=extent.end).contains(&offset) => None,
                    Some(kept) if offset < extent.end => (self.load(partition).await?)
                        .map(|mark| mark.limited_by(kept))
                        .filter(|mark| mark.vouches_for((incarnation, offset), now)),
                    _ => Some(fresh),
                };
                if let Some(mark) = mark {
                    self.save(partition, mark).await?;
                    return Ok(Some(Filling { log: &self.log, partition, import, kept, mark }));
                }
                "the log may have forgotten records that it lacks"
            };
            tracing::info!(%partition, "the import starts over: {why}");
            self.client.drop_import(partition).await?;
        }
    }

    async fn load(&self, partition: &PartitionId) -> Result<Option<ImportCheckpoint>, LogError> {
        let (topic, marks) = (self.log.topic(partition).await?.name, self.marks.clone());
        let index = partition.task.index.cast_signed();
        self.log
            .call(move |log| ImportCheckpoint::load(&marks, (&topic, index), log.config.timeout))
            .await
    }

    async fn save(&self, partition: &PartitionId, mark: ImportCheckpoint) -> Result<(), LogError> {
        let (topic, marks) = (self.log.topic(partition).await?.name, self.marks.clone());
        let index = partition.task.index.cast_signed();
        self.log.call(move |log| mark.save(&marks, (&topic, index), log.config.timeout)).await
    }
}

/// A partition that is open for an import.
struct Filling<'a> {
    log: &'a KafkaLog,
    partition: &'a PartitionId,
    import: Import,
    /// How long the log keeps deletes, unless for ever.
    kept: Option<Duration>,
    /// Holds for what has been read, durable or not.
    mark: ImportCheckpoint,
}

impl Filling<'_> {
    async fn catch_up(&mut self, progress: &Progress) -> Result<(), Error> {
        let (time, extent) = (SystemTime::now(), self.log.extent(self.partition).await?);
        progress.aim_at(&extent);
        let log = self.log.until(self.mark.deadline());
        let report = async {
            while let Ok(applied) = self.import.applied() {
                progress.applied.store(applied.0, Relaxed);
                tokio::time::sleep(REPORT_PAUSE).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            replayed = self.import.replay(&log, &extent) => replayed?,
            () = report => {}
        }
        self.mark = ImportCheckpoint { offset: extent.end, time, kept: self.kept, ..self.mark };
        Ok(())
    }
}
