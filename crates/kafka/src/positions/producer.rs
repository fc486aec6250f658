//! The transactions of a task that uses the Rust client. Each holds the task's records and its
//! input position.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use parking_lot::Mutex;
use rdkafka::consumer::ConsumerGroupMetadata;
use rdkafka::error::KafkaError;
use rdkafka::producer::Producer as _;
use tidemark_client::{Changelog, LogError, Ownership, Producer};
use tidemark_protocol::{Name, Offset, PartitionId, Records, TaskId, Timestamp};
use tokio::task::JoinSet;

use crate::connection::blocking_calls::{blocking, invalid, log_error, retry_async};
use crate::constants::{MARKER_POLL_INTERVAL, MARKER_TIMEOUT, MAX_BATCH_BYTES};
use crate::log::kafka_log::Topic;
use crate::positions::earlier::moved_marks;
use crate::positions::producer_events::ProducerEvents;
use crate::positions::rules::resume;
use crate::positions::saved::SavedPosition;
use crate::positions::transactions::Transactions;
use crate::{KafkaLog, StoreFormat};

pub(crate) struct KafkaProducer {
    transactions: Arc<Mutex<Transactions>>,
    timeout: Duration,
    /// One task, which ends if a topic comes to allow unclean elections.
    elections: JoinSet<LogError>,
    transaction_timeout: Option<Duration>,
    is_retired: bool,
    log: KafkaLog,
    /// Each store's partition, until it is first written.
    unwritten: Vec<Option<PartitionId>>,
    /// The stores that the open transaction is the first to write.
    first_written: Vec<(usize, PartitionId)>,
    /// The offset of its first record in the topic of positions.
    pub(crate) first_probe: Offset,
    /// Why the open's extents are not to be believed, if they are not.
    short_extent: Option<LogError>,
}

/// The task's changelogs, and the topic of its position.
async fn topics(
    log: &KafkaLog,
    task: &TaskId,
    stores: &[Name],
) -> Result<(Vec<Topic>, Topic), LogError> {
    let mut changelogs = Vec::new();
    for store in stores {
        let partition = task.partition(store.clone());
        let topic = log.call(move |shared| shared.expected_topic(&partition)).await?;
        if topic.format != StoreFormat::Plain {
            return Err(invalid(format!("only Kafka Streams may write to {}", topic.name)));
        }
        log.check_elections(&topic.name).await?;
        changelogs.push(topic);
    }
    let model = changelogs.first().ok_or_else(|| invalid("a task has one store or more"))?;
    let positions = log.positions_topic(&task.job, task.index, model).await?;
    log.check_elections(&positions.name).await?;
    Ok((changelogs, positions))
}

/// librdkafka does not split a batch of records that a topic refuses for its size.
pub(crate) async fn batch_bytes(log: &KafkaLog, changelogs: &[Topic]) -> Result<u64, LogError> {
    let mut batch_bytes = MAX_BATCH_BYTES;
    for topic in changelogs {
        let settings = retry_async(log.shared.config.timeout, || log.settings(&topic.name)).await?;
        batch_bytes = batch_bytes.min(settings.max_batch_bytes()?.unwrap_or(u64::MAX));
    }
    Ok(batch_bytes.max(1))
}

impl KafkaProducer {
    pub(crate) async fn fence(
        log: &KafkaLog,
        task: &TaskId,
        stores: &[Name],
    ) -> Result<Ownership, LogError> {
        let (changelogs, positions) = topics(log, task, stores).await?;
        let mut producer = Self::start(log, task, (stores, changelogs.clone()), &positions).await?;
        let mut extents = Vec::new();
        for store in stores {
            extents.push(log.extent(&task.partition(store.clone())).await?);
        }
        let saved =
            resume(log, &producer, (task, stores), (&changelogs, &extents), &positions).await?;
        let position = saved.position;
        producer.short_extent = changelogs.iter().zip(&extents).find_map(|(topic, extent)| {
            let (committed, TaskId { job, index }) = (saved.ends.of(topic), task);
            (extent.end < committed).then(|| {
                LogError::Unavailable(format!(
                    "a broker says that partition {index} of {} ends at offset {}, but commits have \
                     reached {committed}. If Kafka has lost those, run `tidemark position {job} \
                     --task {index} --set POSITION`",
                    topic.name, extent.end
                ))
            })
        });
        {
            let mut transactions = producer.transactions.lock();
            transactions.ends = extents.iter().map(|extent| extent.end).collect();
            transactions.saved = saved.tied_to(&changelogs);
        }
        Ok(Ownership { producer: Box::new(producer), epoch: None, position, extents })
    }

    /// Fences the task's earlier producer, and waits until all that it has committed can be read.
    pub(crate) async fn start(
        log: &KafkaLog,
        task: &TaskId,
        (stores, changelogs): (&[Name], Vec<Topic>),
        positions: &Topic,
    ) -> Result<Self, LogError> {
        let (timeout, partition) = (log.shared.config.timeout, task.index.cast_signed());
        let id = format!("{}-tidemark-{partition}", task.job);
        let (events, batch_bytes) =
            (ProducerEvents::new(stores.len()), batch_bytes(log, &changelogs).await?);
        let producer = log.call(move |shared| {
            let producer = shared.config.producer(&id, batch_bytes, events)?;
            // This waits until the markers of the earlier owner's last transaction are written.
            producer.init_transactions(timeout).map_err(log_error)?;
            Ok(producer)
        });
        let producer = producer.await?;
        let all = Vec::from_iter(changelogs.iter().chain([positions]).cloned());
        let names = all.iter().map(|topic| topic.name.clone());
        let mut elections = JoinSet::new();
        elections.spawn(log.clone().unclean_elections(names.collect()));
        let transactions = Transactions {
            ends: Vec::new(),
            log: log.clone(),
            positions: positions.clone(),
            written: None,
            has_declined: false,
            has_unfinished_probe: false,
            saved: SavedPosition::default(),
            stores: stores.to_vec(),
            producer,
            timeout,
            changelogs,
            partition,
        };
        let mut producer = Self {
            transactions: Arc::new(Mutex::new(transactions)),
            timeout,
            elections,
            transaction_timeout: log.shared.config.transaction_timeout(),
            is_retired: false,
            log: log.clone(),
            unwritten: stores.iter().map(|store| Some(task.partition(store.clone()))).collect(),
            first_written: Vec::new(),
            first_probe: Offset::ZERO,
            short_extent: None,
        };
        for topic in all {
            producer.until_decided(log, topic, task.index).await?;
        }
        // The earlier owner waits for this write, to learn that it has a successor.
        let end = producer.call(|open| open.confirm().map(|()| open.positions_end())).await?;
        producer.first_probe = Offset(end.map_or(0, |end| end.0 - 1));
        Ok(producer)
    }

    /// Waits until all that the partition has now can be read. The fence has ended the task's own
    /// transaction, but one that hangs, or another writer's, would hide the task's later commits.
    async fn until_decided(
        &self,
        log: &KafkaLog,
        topic: Topic,
        index: u32,
    ) -> Result<(), LogError> {
        let (transactions, asked) = (self.transactions.clone(), topic.clone());
        let written = log.call(move |shared| {
            shared.bounds_for(transactions.lock().producer.client(), &asked, index)
        });
        let ((_, end), since) = (written.await?, Instant::now());
        loop {
            let asked = topic.clone();
            let (_, stable) = log.call(move |shared| shared.bounds(&asked, index)).await?;
            if stable >= end {
                return Ok(());
            }
            if since.elapsed() >= MARKER_TIMEOUT {
                // A newer owner would explain it.
                self.call(Transactions::confirm).await?;
                return Err(LogError::Unavailable(format!(
                    "a transaction at offset {stable} of partition {index} of {} is still open: if \
                     it hangs, abort it with kafka-transactions.sh",
                    topic.name
                )));
            }
            tokio::time::sleep(MARKER_POLL_INTERVAL).await;
        }
    }

    /// Commits `saved` in a transaction of its own. With a `group`, that marks the position as moved
    /// out of the group's offsets for those topics.
    pub(crate) async fn save_position(
        &self,
        saved: SavedPosition,
        group: Option<(ConsumerGroupMetadata, Vec<Topic>)>,
    ) -> Result<(), LogError> {
        self.call(move |open| {
            if let Some((group, topics)) = group {
                open.begin()?;
                let marks = moved_marks(&topics, open.partition)?;
                open.producer.send_offsets_to_transaction(&marks, &group, open.timeout)?;
            }
            open.saved = saved;
            open.commit().map(drop)
        })
        .await
    }

    /// As [`Producer::confirm`].
    pub(crate) async fn confirm_owner(&self) -> Result<(), LogError> {
        // Only a write can show that. A deposed leader answers a read with the log as it was.
        self.call(Transactions::confirm).await
    }

    /// Call it before a transaction ends.
    async fn check_first_writes(&mut self) -> Result<(), LogError> {
        for (store, partition) in std::mem::take(&mut self.first_written) {
            let gap = self.call(move |open| {
                open.until_delivered()?;
                let (start, written) = (open.ends[store], open.begin()?[store].records);
                let end = open.producer.context().acknowledged.lock()[store];
                Ok(start..end.map_or(start, |end| Offset(end.0.saturating_sub(written))))
            });
            self.log.check_nothing_skipped(&partition, gap.await?).await?;
        }
        Ok(())
    }

    /// Kafka also fences a producer whose transaction has timed out, and one that is overtaken by a late
    /// request for an epoch. Only a newer owner's write shows that the task has moved.
    async fn explain_fence(&self) -> Result<LogError, LogError> {
        let transactions = self.transactions.clone();
        let (own, has_unanswered_init) = blocking(self.timeout, move || {
            let transactions = transactions.lock();
            Ok((
                transactions.own_positions(),
                transactions.producer.context().has_unanswered_init(),
            ))
        })
        .await?;
        let has_moved = match own {
            Some(own) => own.get_a_successor().await?,
            // Its open is under way, and most likely races another.
            None => !has_unanswered_init,
        };
        let why = "Kafka has fenced this owner, but no other has come: its transaction has timed out, or a \
                   request for an epoch came late";
        Ok(if has_moved { LogError::Fenced } else { LogError::Unavailable(why.into()) })
    }

    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Transactions) -> Result<T, KafkaError> + Send + 'static,
    ) -> Result<T, LogError> {
        let transactions = self.transactions.clone();
        let called = blocking(self.timeout, move || {
            let transactions = &mut *transactions.lock();
            let outcome = call(transactions).map_err(|error| transactions.explain(error));
            let declined = std::mem::take(&mut transactions.has_declined)
                .then(|| transactions.own_positions());
            Ok((outcome, declined.flatten()))
        });
        let (outcome, declined) = called.await?;
        // Kafka was not asked. To say that it is unavailable would have a zombie open again.
        if let Some(own) = declined
            && own.have_a_successor().await == Ok(true)
        {
            return Err(LogError::Fenced);
        }
        match outcome {
            Err(LogError::Fenced) => Err(self.explain_fence().await?),
            outcome => outcome,
        }
    }
}

#[async_trait]
impl Producer for KafkaProducer {
    async fn send(&mut self, store: usize, records: Records) -> Result<(), LogError> {
        self.first_written.extend(self.unwritten[store].take().map(|partition| (store, partition)));
        self.call(move |open| open.send(store, &records)).await
    }

    async fn flush(&mut self) -> Result<(), LogError> {
        self.call(|open| open.until_delivered()).await
    }

    async fn commit(&mut self, position: u64) -> Result<Vec<Offset>, LogError> {
        if let Some(Ok(refusal)) = self.elections.try_join_next() {
            return Err(refusal);
        }
        self.check_first_writes().await?;
        self.call(move |open| {
            open.saved.position = Some(position);
            open.commit()
        })
        .await
    }

    async fn abort(&mut self) -> Result<Vec<Offset>, LogError> {
        self.check_first_writes().await?;
        self.call(|open| open.end(false)).await
    }

    async fn confirm(&mut self) -> Result<(), LogError> {
        self.confirm_owner().await
    }

    fn check_extents(&self) -> Result<(), LogError> {
        self.short_extent.clone().map_or(Ok(()), Err)
    }

    fn transaction_timeout(&self) -> Option<Duration> {
        self.transaction_timeout
    }

    fn retire(&mut self) {
        self.is_retired = true;
    }

    fn lacks_stream_times(&self) -> bool {
        self.transactions.lock().saved.last_deletes.is_none()
    }

    async fn keep_stream_times(
        &mut self,
        times: &[(Name, Offset, Timestamp)],
    ) -> Result<(), LogError> {
        if self.is_retired || times.is_empty() && !self.lacks_stream_times() {
            return Ok(());
        }
        let times = times.to_vec();
        self.call(move |open| open.keep_stream_times(&times)).await
    }
}
