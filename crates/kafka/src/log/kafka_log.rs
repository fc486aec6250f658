//! The topics of one Kafka cluster: their lookups, their bounds and their records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rdkafka::admin::AdminClient;
use rdkafka::client::{Client, ClientContext, DefaultClientContext};
use rdkafka::consumer::BaseConsumer;
use tidemark_client::{Checkpoint, Extent, LogError};
use tidemark_protocol::{ChangelogId, Name, Offset, PartitionId};
use tokio::sync::Semaphore;

use crate::connection::blocking_calls::{Disposable, blocking, invalid, log_error, look_up};
use crate::connection::config::Isolation;
use crate::connection::failures::ConnectionFailures;
use crate::connection::librdkafka_ffi::{Polled, describe_topic};
use crate::constants::{
    CALL_RETRY_DELAY, MAX_CONCURRENT_POSITION_READS, NEW_TOPIC_TIMEOUT, POSITION_SEARCH_FACTOR,
};
use crate::log::consumer_pool::{ConsumerPool, Position};
use crate::{KafkaConfig, StoreFormat};

/// The changelogs in one Kafka cluster. Clones share the connections.
///
/// A store of the Rust client has the topic `JOB-STORE-tidemark`, which must exist, with a partition
/// for each task. The first open makes `JOB-tidemark-positions`, for the tasks' input positions.
/// The topics of Kafka Streams can only be read.
///
/// Kafka does not expose how far log compaction has got. So each store of a compacted topic has a
/// [`Checkpoint`], and one that has been behind for too long starts over.
#[derive(Clone)]
pub struct KafkaLog {
    pub(crate) shared: Arc<Shared>,
    /// Log compaction may have removed tombstones from what is read after its deadline.
    pub(crate) checkpoint: Option<Checkpoint>,
}

pub(crate) struct Shared {
    pub(crate) config: KafkaConfig,
    pub(crate) admin: Disposable<AdminClient<DefaultClientContext>>,
    /// librdkafka takes the isolation level from the client, and not from the request.
    pub(crate) uncommitted_admin: Disposable<AdminClient<DefaultClientContext>>,
    /// Those of `admin`, which is the first to connect.
    failures: ConnectionFailures,
    pub(crate) consumers: ConsumerPool,
    /// When each topic was last found to allow only clean elections.
    pub(crate) clean_at: Mutex<BTreeMap<String, Instant>>,
    /// By job and store, as they were last described.
    topics: Mutex<BTreeMap<(Name, Name), Topic>>,
    /// The partitions that were found to start with a clone's mark, by topic id and number.
    pub(crate) marked: Mutex<BTreeSet<([u8; 16], u32)>>,
    pub(crate) position_reads: Semaphore,
    /// A consumer for each group whose offsets have been read or written.
    groups: Mutex<BTreeMap<String, Arc<Disposable<BaseConsumer>>>>,
}

#[derive(Clone)]
pub(crate) struct Topic {
    pub(crate) name: String,
    pub(crate) format: StoreFormat,
    pub(crate) id: [u8; 16],
    pub(crate) partitions: u32,
}

impl Topic {
    pub(crate) fn position(&self, partition: u32, offset: Offset) -> Position {
        Position {
            topic: self.name.clone(),
            topic_id: self.id,
            partition: partition.cast_signed(),
            offset,
        }
    }
}

impl Shared {
    pub(crate) fn describe(
        &self,
        name: String,
        format: StoreFormat,
    ) -> Result<Option<Topic>, LogError> {
        let admin = self.admin.inner();
        let ask = |limit| describe_topic(admin, &name, limit);
        let found = look_up((admin, &self.config), &name, ask)?;
        Ok(found.map(|(id, partitions)| Topic { name, format, id, partitions }))
    }

    /// The partition's topic, as it was last described unless `refresh`.
    pub(crate) fn topic(&self, partition: &PartitionId, refresh: bool) -> Result<Topic, LogError> {
        self.look_for_topic(partition, refresh, false)
    }

    /// The same for an open, whose topic may have just been made.
    pub(crate) fn expected_topic(&self, partition: &PartitionId) -> Result<Topic, LogError> {
        self.look_for_topic(partition, true, true)
    }

    /// Brokers hear of a new topic one by one. So if one is expected, or was seen, no single answer denies it.
    fn look_for_topic(
        &self,
        partition: &PartitionId,
        refresh: bool,
        is_expected: bool,
    ) -> Result<Topic, LogError> {
        let (job, store) = (&partition.task.job, partition.store.as_str());
        let key = (job.clone(), partition.store.clone());
        let known = self.topics.lock().get(&key).cloned();
        let was_seen = known.as_ref().is_some_and(|topic| partition.task.index < topic.partitions);
        let formats = match known {
            Some(topic) if !refresh && partition.task.index < topic.partitions => return Ok(topic),
            Some(topic) => vec![topic.format],
            None => StoreFormat::ALL.into(),
        };
        let deadline = Instant::now() + NEW_TOPIC_TIMEOUT.min(self.config.timeout / 2);
        loop {
            // A slow answer may be older than the wait, so the last question comes after it.
            let is_last = !is_expected && !was_seen || Instant::now() >= deadline;
            for &format in &formats {
                let Some(own) = format.name_in_job(store) else { continue };
                let topic = self.describe(format.topic(job, own), format)?;
                if let Some(topic) = topic.filter(|topic| partition.task.index < topic.partitions) {
                    let is_new = self.topics.lock().insert(key, topic.clone()).is_none();
                    if is_new {
                        // Only so that its readers learn of tiered storage.
                        _ = self.settings(&topic.name);
                    }
                    return Ok(topic);
                }
            }
            if is_last {
                return Err(LogError::Invalid(format!("Kafka has no changelog for {partition}")));
            }
            std::thread::sleep(CALL_RETRY_DELAY);
        }
    }

    pub(crate) fn checkpoint_group(
        &self,
        job: &Name,
    ) -> Result<Arc<Disposable<BaseConsumer>>, LogError> {
        self.group(&format!("{job}-tidemark-import"))
    }

    /// It never joins the group.
    pub(crate) fn group(&self, name: &str) -> Result<Arc<Disposable<BaseConsumer>>, LogError> {
        let mut groups = self.groups.lock();
        if !groups.contains_key(name) {
            groups.insert(name.into(), Arc::new(self.config.consumer(name)?));
        }
        Ok(groups[name].clone())
    }

    /// The first offset, and the last stable offset.
    pub(crate) fn bounds(&self, topic: &Topic, index: u32) -> Result<(Offset, Offset), LogError> {
        self.bounds_for(self.admin.inner(), topic, index)
    }

    /// The first offset, and the end at the isolation level of `client`.
    pub(crate) fn bounds_for(
        &self,
        client: &Client<impl ClientContext>,
        topic: &Topic,
        index: u32,
    ) -> Result<(Offset, Offset), LogError> {
        let (start, end) = look_up((client, &self.config), &topic.name, |limit| {
            client.fetch_watermarks(&topic.name, index.cast_signed(), limit).map_err(log_error)
        })?;
        let silent = |_| LogError::Unavailable(format!("Kafka gave no offsets for {}", topic.name));
        Ok((Offset(start.try_into().map_err(silent)?), Offset(end.try_into().map_err(silent)?)))
    }

    pub(crate) fn extent(&self, partition: &PartitionId) -> Result<Extent, LogError> {
        let topic = self.topic(partition, true)?;
        let (start, end) = self.bounds(&topic, partition.task.index)?;
        // Streams itself restores from wherever its changelog starts. But a clone's first rows were never in it.
        let may_replay = start == Offset::ZERO
            || topic.format != StoreFormat::Plain
                && !self.starts_with_mark(&topic, partition.task.index, (start, end))?;
        let id = ChangelogId::new(&topic.id).map_err(invalid)?;
        Ok(Extent { id, intact_from: start, replay_from: may_replay.then_some(start), end })
    }

    /// Gives `take` committed records from the start of the decided `offsets`, for as long as it wants more, or
    /// until the call has taken long. Returns the offset that it has come to, which is a later one.
    pub(crate) fn read_some(
        &self,
        topic: &Topic,
        index: u32,
        offsets: Range<Offset>,
        mut take: impl FnMut(&Polled<'_>) -> Result<bool, LogError>,
    ) -> Result<Offset, LogError> {
        let since = Instant::now();
        while since.elapsed() < self.config.timeout {
            let position = topic.position(index, offsets.start);
            let reached = self.consumers.read(self, position, offsets.end, &mut take)?;
            if reached > offsets.start {
                return Ok(reached);
            }
        }
        Err(LogError::Unavailable(format!("{} gives no records", topic.name)))
    }

    /// What `look` makes of the first committed record among the decided `offsets`.
    pub(crate) fn first_record<T>(
        &self,
        topic: &Topic,
        index: u32,
        mut offsets: Range<Offset>,
        look: impl Fn(&Polled<'_>) -> T,
    ) -> Result<Option<T>, LogError> {
        let mut found = None;
        while found.is_none() && !offsets.is_empty() {
            offsets.start = self.read_some(topic, index, offsets.clone(), |polled| {
                found = Some(look(polled));
                Ok(false)
            })?;
        }
        Ok(found)
    }

    /// The last committed record among the decided `offsets` that `look` makes something of. Markers and aborted
    /// records follow it, so the search goes back from the end in growing steps.
    pub(crate) fn last_record<T>(
        &self,
        topic: &Topic,
        index: u32,
        offsets: Range<Offset>,
        look: impl Fn(&Polled<'_>) -> Option<T>,
    ) -> Result<Option<T>, LogError> {
        self.search_back((topic, index), offsets, Isolation::Committed, look)
    }

    /// The same, though it may be an aborted one.
    pub(crate) fn last_written_record<T>(
        &self,
        topic: &Topic,
        index: u32,
        offsets: Range<Offset>,
        look: impl Fn(&Polled<'_>) -> Option<T>,
    ) -> Result<Option<T>, LogError> {
        self.search_back((topic, index), offsets, Isolation::Uncommitted, look)
    }

    fn search_back<T>(
        &self,
        (topic, index): (&Topic, u32),
        offsets: Range<Offset>,
        isolation: Isolation,
        look: impl Fn(&Polled<'_>) -> Option<T>,
    ) -> Result<Option<T>, LogError> {
        let (since, mut until) = (Instant::now(), offsets.end);
        let (mut last, mut step) = (None, POSITION_SEARCH_FACTOR);
        while last.is_none() && until > offsets.start {
            let first = offsets.start.max(Offset(until.0.saturating_sub(step)));
            let mut from = first;
            while from < until {
                if since.elapsed() >= self.config.timeout {
                    return Err(LogError::Unavailable(format!("{} gives no records", topic.name)));
                }
                let position = topic.position(index, from);
                from = self.consumers.read_with(self, isolation, position, until, |polled| {
                    last = look(polled).or(last.take());
                    Ok(true)
                })?;
            }
            (until, step) = (first, step.saturating_mul(POSITION_SEARCH_FACTOR));
        }
        Ok(last)
    }
}

impl KafkaLog {
    /// Connects on first use. Its calls need a Tokio runtime.
    pub fn new(config: KafkaConfig) -> Result<Self, LogError> {
        let (admin, uncommitted_admin) = (config.admin()?, config.uncommitted_admin()?);
        let shared = Shared {
            config,
            admin,
            uncommitted_admin,
            failures: ConnectionFailures::default(),
            consumers: ConsumerPool::default(),
            clean_at: Mutex::default(),
            topics: Mutex::default(),
            marked: Mutex::default(),
            position_reads: Semaphore::new(MAX_CONCURRENT_POSITION_READS),
            groups: Mutex::default(),
        };
        Ok(Self { shared: Arc::new(shared), checkpoint: None })
    }

    /// The same log, whose reads fail with [`LogError::Lost`] if they end after the deadline of
    /// `checkpoint`, under the topic's settings at that time.
    pub(crate) fn until(&self, checkpoint: Checkpoint) -> Self {
        Self { shared: self.shared.clone(), checkpoint: Some(checkpoint) }
    }

    pub(crate) async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Shared) -> Result<T, LogError> + Send + 'static,
    ) -> Result<T, LogError> {
        let shared = self.shared.clone();
        let call = blocking(self.shared.config.timeout, move || call(&shared));
        self.shared.failures.explain(self.shared.admin.inner(), call).await
    }

    pub(crate) async fn topic(&self, partition: &PartitionId) -> Result<Topic, LogError> {
        let partition = partition.clone();
        self.call(move |shared| shared.topic(&partition, false)).await
    }

    /// The end of a partition's changelog, with the records of open transactions.
    pub async fn high_watermark(&self, partition: &PartitionId) -> Result<Offset, LogError> {
        let (topic, index) = (self.topic(partition).await?, partition.task.index);
        self.call(move |shared| {
            Ok(shared.bounds_for(shared.uncommitted_admin.inner(), &topic, index)?.1)
        })
        .await
    }
}
