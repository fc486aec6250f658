//! The transactions of `tidemark clone`, and of `split` and `export`, which copy rows to a changelog too.
//!
//! A command may be paused while another finishes its work, and the job starts. So a command first fences the
//! others, then looks at what is lacking, and then writes that in a transaction.

use std::sync::Arc;

use rdkafka::TopicPartitionList;
use rdkafka::consumer::Consumer;
use rdkafka::error::KafkaError;
use rdkafka::producer::{DeliveryFuture, FutureProducer, Producer};
use rdkafka::topic_partition_list::TopicPartitionListElem;
use tidemark_client::LogError;

use crate::KafkaLog;
use crate::clone::topics::PlainRecord;
use crate::connection::blocking_calls::{Disposable, invalid, log_error, until_delivered};
use crate::constants::OFFSETS_PER_REQUEST;
use crate::log::kafka_log::Topic;
use crate::positions::producer::batch_bytes;

pub(crate) struct CloneProducer {
    log: KafkaLog,
    /// Only the drop takes it.
    producer: Option<Arc<Disposable<FutureProducer>>>,
}

impl CloneProducer {
    /// Fences all earlier ones for `work`, which begins with the clone's name. It may write many rows to the
    /// `changelogs`.
    pub(crate) async fn fence(
        log: &KafkaLog,
        work: &str,
        changelogs: &[Topic],
    ) -> Result<Self, LogError> {
        let id = format!("{work}-clone");
        // Rows that do not compress come out a little larger.
        let batch_bytes = batch_bytes(log, changelogs).await?.div_ceil(2);
        let producer = log.call(move |shared| {
            let producer = shared.config.bulk_producer(&id, batch_bytes)?;
            producer.init_transactions(shared.config.timeout).map_err(log_error)?;
            Ok(Arc::new(producer))
        });
        Ok(Self { producer: Some(producer.await?), log: log.clone() })
    }

    fn producer(&self) -> &Arc<Disposable<FutureProducer>> {
        self.producer.as_ref().expect("it has not been dropped")
    }

    pub(crate) fn begin(&self) -> Result<(), LogError> {
        self.producer().begin_transaction().map_err(log_error)
    }

    pub(crate) fn send(&self, record: PlainRecord<'_>) -> Result<DeliveryFuture, LogError> {
        self.producer().send_result(record).map_err(|(error, _)| log_error(error))
    }

    pub(crate) async fn send_offsets(
        &self,
        group: &str,
        offsets: TopicPartitionList,
    ) -> Result<(), LogError> {
        for part in in_parts(&offsets).map_err(log_error)? {
            let (producer, group) = (self.producer().clone(), self.log.shared.group(group)?);
            let send = self.log.call(move |shared| {
                let group =
                    group.group_metadata().ok_or_else(|| invalid("the group has no metadata"))?;
                let sent =
                    producer.send_offsets_to_transaction(&part, &group, shared.config.timeout);
                sent.map_err(log_error)
            });
            send.await?;
        }
        Ok(())
    }

    /// Waits until its queue is empty.
    pub(crate) async fn flush(&self) -> Result<(), LogError> {
        let producer = self.producer().clone();
        let in_flight = move || producer.in_flight_count();
        self.log
            .call(move |it| until_delivered(in_flight, it.config.timeout).map_err(log_error))
            .await
    }

    pub(crate) async fn abort(&self) -> Result<(), LogError> {
        let producer = self.producer().clone();
        self.log
            .call(move |it| producer.abort_transaction(it.config.timeout).map_err(log_error))
            .await
    }

    /// Fails unless every record was written.
    pub(crate) async fn commit(&self) -> Result<(), LogError> {
        self.flush().await?;
        let producer = self.producer().clone();
        self.log
            .call(move |it| producer.commit_transaction(it.config.timeout).map_err(log_error))
            .await
    }
}

/// A broker writes the offsets of one request as one batch of records, whose size has a limit.
fn in_parts(offsets: &TopicPartitionList) -> Result<Vec<TopicPartitionList>, KafkaError> {
    let part = |entries: &[TopicPartitionListElem<'_>]| {
        let mut part = TopicPartitionList::new();
        for entry in entries {
            let mut copy = part.add_partition(entry.topic(), entry.partition());
            copy.set_metadata(entry.metadata());
            copy.set_offset(entry.offset())?;
        }
        Ok(part)
    };
    offsets.elements().chunks(OFFSETS_PER_REQUEST).map(part).collect()
}

impl Drop for CloneProducer {
    /// A close takes 100 ms, and a command has a producer for each partition.
    fn drop(&mut self) {
        let producer = self.producer.take();
        tokio::task::spawn_blocking(move || drop(producer));
    }
}
