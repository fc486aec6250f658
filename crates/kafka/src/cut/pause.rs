//! Has a Kafka Streams job with repartition topics stand still for its snapshot.
//!
//! The request is an offset in the group `JOB-tidemark-import`, which each instance reads twice a second. It
//! counts only while its number keeps changing, so a command that is killed or frozen leaves no job paused.
//! No promise rests on it: the `standstill` shows whether it has worked.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use rdkafka::TopicPartitionList;
use rdkafka::consumer::{CommitMode, Consumer};
use tidemark_client::LogError;
use tidemark_protocol::Name;
use tokio::time::sleep;

use crate::KafkaLog;
use crate::connection::blocking_calls::{log_error, retry_for};
use crate::connection::group_offsets::add_offset;
use crate::constants::{PAUSE_RENEWAL_INTERVAL, STANDSTILL_POLL_INTERVAL};
use crate::cut::job_topology::JobTopology;
use crate::cut::standstill::Standstill;
use crate::log::kafka_log::Topic;

/// Take no input, commit, and purge no repartition topic.
const PAUSE: &str = "pause";
/// Go on, but purge nothing.
const KEEP: &str = "keep";

/// The topics through which a job with transactions sends records from task to task.
pub struct TaskLinks {
    pub(crate) log: KafkaLog,
    pub(crate) job: Name,
    /// By name. A pause needs at least one.
    pub(crate) topics: Vec<Topic>,
    pub(crate) can_pause: bool,
}

impl KafkaLog {
    /// `None` unless the `declaration` of `job` has transactions and such topics.
    pub async fn task_links(
        &self,
        job: &Name,
        declaration: &[u8],
    ) -> Result<Option<TaskLinks>, LogError> {
        let declared = JobTopology::declared([declaration].into_iter(), &BTreeSet::new());
        let Some(topology) = declared.filter(|it| it.is_transactional) else { return Ok(None) };
        let mut topics = Vec::new();
        for name in topology.topics(|it| &it.internal_inputs) {
            topics.extend(self.find(&name).await?);
        }
        let (log, job, can_pause) = (self.clone(), job.clone(), topology.can_pause);
        Ok((!topics.is_empty()).then_some(TaskLinks { log, job, topics, can_pause }))
    }
}

impl TaskLinks {
    /// Whether the job's instances would obey [`Self::while_paused`].
    pub fn can_pause(&self) -> bool {
        self.can_pause
    }

    /// Asks the job to stand still while `work` runs, but for no longer than `limit`.
    pub async fn while_paused<T, E: From<LogError>>(
        &self,
        limit: Duration,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let outcome = self.while_asking(limit, work).await;
        let resumed = self.ask(KEEP).await;
        outcome.and_then(|it| Ok(resumed.map(|()| it)?))
    }

    /// Asks the job to purge none of these topics while `work` runs.
    pub async fn while_kept<T, E: From<LogError>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        self.while_asking(Duration::ZERO, work).await
    }

    async fn while_asking<T, E: From<LogError>>(
        &self,
        pause: Duration,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let since = Instant::now();
        let renew = async {
            loop {
                if let Err(error) =
                    self.ask(if since.elapsed() < pause { PAUSE } else { KEEP }).await
                {
                    return error;
                }
                sleep(PAUSE_RENEWAL_INTERVAL).await;
            }
        };
        tokio::select! {
            outcome = work => outcome,
            error = renew => Err(error.into()),
        }
    }

    async fn ask(&self, request: &'static str) -> Result<(), LogError> {
        let (job, topic) = (self.job.clone(), self.topics[0].name.clone());
        let number = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let ask = self.log.call(move |shared| {
            let (group, mut list) = (shared.checkpoint_group(&job)?, TopicPartitionList::new());
            add_offset(&mut list, (&topic, 0), number, request).map_err(log_error)?;
            retry_for(shared.config.timeout, || group.commit(&list, CommitMode::Sync))
        });
        ask.await
    }

    /// Waits until two looks in a row find the job at one place. It takes at least two, and gives up after `limit`.
    pub async fn until_still(&self, limit: Duration) -> Result<Option<Standstill>, LogError> {
        let (since, mut last) = (Instant::now(), self.look().await?);
        loop {
            sleep(STANDSTILL_POLL_INTERVAL).await;
            match self.look().await? {
                now @ Some(_) if now == last => return Ok(now),
                _ if since.elapsed() >= limit => return Ok(None),
                now => last = now,
            }
        }
    }

    /// Whether the job has not moved since it was `at` that place.
    pub async fn is_still(&self, at: &Standstill) -> Result<bool, LogError> {
        Ok(self.look().await?.as_ref() == Some(at))
    }

    async fn look(&self) -> Result<Option<Standstill>, LogError> {
        self.log.standstill(&self.job, &self.topics).await
    }
}
