//! The transactions of a task that uses the Rust client.
//!
//! The input position is committed as the metadata of a consumer group's offsets in the changelogs.
//! Those offsets count the commits, so the highest is the latest whichever stores a task has had.

use std::ffi::CStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use parking_lot::Mutex;
use rdkafka::consumer::{Consumer, ConsumerGroupMetadata};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{
    BaseRecord, DeliveryResult, Producer as _, ProducerContext, ThreadedProducer,
};
use rdkafka::{ClientContext, Message, TopicPartitionList};
use tidemark_client::{LogError, Ownership, Producer};
use tidemark_protocol::{Name, Offset, Records, TaskId};

use crate::StoreFormat;
use crate::blocking_calls::{blocking, coded_error, invalid, log_error};
use crate::changelog::Shared;
use crate::constants::PRODUCER_POLL_INTERVAL;
use crate::group_offsets::{add_offset, committed};

/// Holds a record's timestamp, which may be any number. Kafka's own must be near the wall clock.
pub(crate) const TIME_HEADER: &CStr = c"tidemark-time";

/// For each store, the offset after the last record that Kafka has acknowledged, if any has been
/// since the transaction began.
struct Acknowledged(Mutex<Vec<Option<Offset>>>);

impl ClientContext for Acknowledged {}

impl ProducerContext for Acknowledged {
    type DeliveryOpaque = usize;

    fn delivery(&self, result: &DeliveryResult<'_>, store: usize) {
        let offset = result.as_ref().ok().and_then(|message| message.offset().try_into().ok());
        let end = &mut self.0.lock()[store];
        *end = offset.map(|offset| Offset(offset).next()).max(*end);
    }
}

pub(crate) struct KafkaProducer(Arc<Mutex<Transactions>>);

struct Transactions {
    producer: ThreadedProducer<Acknowledged>,
    group: ConsumerGroupMetadata,
    timeout: Duration,
    topics: Vec<String>,
    partition: i32,
    ends: Vec<Offset>,
    /// Which stores the open transaction has records for, if there is one.
    written: Option<Vec<bool>>,
    commits: u64,
}

impl KafkaProducer {
    pub(crate) fn fence(
        log: &Shared,
        task: &TaskId,
        stores: &[Name],
    ) -> Result<Ownership, LogError> {
        let partitions: Vec<_> = stores.iter().map(|store| task.partition(store.clone())).collect();
        let name = |partition| match log.topic(partition, false)? {
            topic if topic.format == StoreFormat::Plain => Ok(topic.name),
            topic => Err(invalid(format!("only Kafka Streams may write to {}", topic.name))),
        };
        let topics = partitions.iter().map(name).collect::<Result<Vec<_>, _>>()?;
        let (timeout, partition) = (log.config.timeout, task.index.cast_signed());
        let id = format!("{}-tidemark-{partition}", task.job);
        let acknowledged = Acknowledged(Mutex::new(vec![None; stores.len()]));
        let producer = log.config.producer(&id, acknowledged)?;
        // This waits until the markers of the earlier owner's last transaction are written.
        producer.init_transactions(timeout).map_err(log_error)?;
        let group = format!("{}-tidemark", task.job);
        let consumer = log.config.consumer(&group)?;
        let last = committed(&consumer, &topics, partition, timeout)?.into_iter().max();
        let position = last.as_ref().map(|(_, position)| position.parse()).transpose();
        let extents = partitions.iter().map(|partition| log.extent(partition));
        let extents = extents.collect::<Result<Vec<_>, _>>()?;
        let transactions = Transactions {
            group: consumer.group_metadata().ok_or_else(|| invalid("the group has no metadata"))?,
            ends: extents.iter().map(|extent| extent.end).collect(),
            commits: last.map_or(0, |(commits, _)| commits),
            written: None,
            producer,
            timeout,
            topics,
            partition,
        };
        let producer = Box::new(Self(Arc::new(Mutex::new(transactions))));
        Ok(Ownership { producer, epoch: None, position: position.map_err(invalid)?, extents })
    }

    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Transactions) -> Result<T, KafkaError> + Send + 'static,
    ) -> Result<T, LogError> {
        let transactions = self.0.clone();
        blocking(move || {
            let transactions = &mut *transactions.lock();
            call(transactions).map_err(|error| match transactions.producer.client().fatal_error() {
                Some((code, why)) => coded_error(code, why),
                None => log_error(error),
            })
        })
        .await
    }
}

impl Transactions {
    fn begin(&mut self) -> Result<&mut [bool], KafkaError> {
        if self.written.is_none() {
            self.producer.begin_transaction()?;
        }
        Ok(self.written.get_or_insert(vec![false; self.topics.len()]))
    }

    fn send(&mut self, store: usize, records: &Records) -> Result<(), KafkaError> {
        self.begin()?[store] |= !records.is_empty();
        let name = TIME_HEADER.to_str().expect("it is ASCII");
        for record in records.iter() {
            let time = Header { key: name, value: Some(&record.timestamp.0.to_be_bytes()) };
            let mut message = BaseRecord::<_, [u8], _>::with_opaque_to(&self.topics[store], store)
                .partition(self.partition)
                .key(record.key)
                .headers(OwnedHeaders::new().insert(time));
            message.payload = record.value;
            let since = Instant::now();
            while let Err((error, again)) = self.producer.send(message) {
                let is_full = error.rdkafka_error_code() == Some(RDKafkaErrorCode::QueueFull);
                if !is_full || since.elapsed() >= self.timeout {
                    return Err(error);
                }
                std::thread::sleep(PRODUCER_POLL_INTERVAL);
                message = again;
            }
        }
        Ok(())
    }

    fn send_position(&mut self, position: u64) -> Result<(), KafkaError> {
        self.begin()?;
        self.commits += 1;
        let mut list = TopicPartitionList::new();
        for topic in &self.topics {
            add_offset(&mut list, (topic, self.partition), self.commits, &position.to_string())?;
        }
        self.producer.send_offsets_to_transaction(&list, &self.group, self.timeout)
    }

    /// Only this producer writes the partitions, so a marker follows its last record in each.
    fn end(&mut self, commits: bool) -> Result<Vec<Offset>, KafkaError> {
        let Some(written) = self.written.take() else { return Ok(self.ends.clone()) };
        // The wrapper's flush sleeps 100 ms at a time, and an abort would not wait at all.
        let since = Instant::now();
        while self.producer.in_flight_count() > 0 {
            if since.elapsed() >= self.timeout {
                return Err(KafkaError::Flush(RDKafkaErrorCode::OperationTimedOut));
            }
            std::thread::sleep(PRODUCER_POLL_INTERVAL);
        }
        match commits {
            true => self.producer.commit_transaction(self.timeout)?,
            false => self.producer.abort_transaction(self.timeout)?,
        }
        let mut acknowledged = self.producer.context().0.lock();
        for (store, end) in self.ends.iter_mut().enumerate().filter(|(store, _)| written[*store]) {
            let unknown = KafkaError::MessageProduction(RDKafkaErrorCode::NoOffset);
            *end = acknowledged[store].take().ok_or(unknown)?.next();
        }
        Ok(self.ends.clone())
    }
}

#[async_trait]
impl Producer for KafkaProducer {
    async fn send(&mut self, store: usize, records: Records) -> Result<(), LogError> {
        self.call(move |open| open.send(store, &records)).await
    }

    async fn commit(&mut self, position: u64) -> Result<Vec<Offset>, LogError> {
        self.call(move |open| open.send_position(position).and_then(|()| open.end(true))).await
    }

    async fn abort(&mut self) -> Result<Vec<Offset>, LogError> {
        self.call(|open| open.end(false)).await
    }

    /// Kafka takes a position only from the owner, so sending one proves that we still are. This one
    /// never counts: it is aborted here, or replaced by that of the open transaction's commit.
    async fn confirm(&mut self) -> Result<(), LogError> {
        self.call(|open| {
            let was_open = open.written.is_some();
            open.send_position(0)?;
            if was_open { Ok(()) } else { open.end(false).map(drop) }
        })
        .await
    }
}
