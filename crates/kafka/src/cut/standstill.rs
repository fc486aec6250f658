//! Tells whether a Kafka Streams job has stood still, from Kafka's own offsets.
//!
//! If no offset of the job has moved between two looks, and no transaction was open in the topics that were
//! watched, then all that its tasks had committed in between is one consistent cut. Nothing depends on why it
//! stood still: it may be paused, idle or stopped.

use std::collections::BTreeMap;

use rdkafka::TopicPartitionList;
use rdkafka::consumer::{BaseConsumer, Consumer};
use tidemark_client::LogError;
use tidemark_protocol::wire::InputOffset;
use tidemark_protocol::{Name, Offset};

use crate::KafkaLog;
use crate::connection::blocking_calls::{log_error, look_up};
use crate::connection::group_offsets::{Offsets, by_place};
use crate::connection::librdkafka_ffi::group_offsets;
use crate::log::kafka_log::{Shared, Topic};

/// By topic and partition.
pub(crate) type Ends = BTreeMap<(String, u32), Offset>;

/// Where a job is, while it has no transaction open.
#[derive(PartialEq)]
pub struct Standstill {
    pub(crate) offsets: Offsets,
    /// Of the topics that are watched.
    pub(crate) ends: Ends,
}

impl Standstill {
    /// The offsets that the job has committed.
    pub fn inputs(&self) -> Vec<InputOffset> {
        self.offsets.values().cloned().collect()
    }
}

impl KafkaLog {
    /// The last stable offsets of some of the `topics` of `job`.
    pub(crate) async fn decided_ends(
        &self,
        job: &Name,
        topics: &[Topic],
    ) -> Result<Ends, LogError> {
        let (job, topics) = (job.clone(), topics.to_vec());
        self.call(move |shared| shared.ends(&*shared.group(job.as_str())?, &topics)).await
    }

    /// `None` if a transaction is open in the `topics`, or has offsets of `job`.
    pub(crate) async fn standstill(
        &self,
        job: &Name,
        topics: &[Topic],
    ) -> Result<Option<Standstill>, LogError> {
        let (job, topics) = (job.clone(), topics.to_vec());
        self.call(move |shared| {
            // In this order: a transaction that is decided below these ends has its offsets by then.
            let ends = shared.ends(&*shared.uncommitted_consumer()?, &topics)?;
            if ends != shared.ends(&*shared.group(job.as_str())?, &topics)? {
                return Ok(None);
            }
            let (admin, timeout) = (shared.admin.inner(), shared.config.attempt_timeout());
            match group_offsets(admin, job.as_str(), true, timeout) {
                Ok(offsets) => Ok(Some(Standstill { offsets: by_place(offsets), ends })),
                Err(LogError::Unavailable(_)) => Ok(None),
                Err(error) => Err(error),
            }
        })
        .await
    }
}

impl Shared {
    /// At the isolation level of `consumer`, with one request to each broker.
    fn ends(&self, consumer: &BaseConsumer, topics: &[Topic]) -> Result<Ends, LogError> {
        let Some(first) = topics.first() else { return Ok(Ends::new()) };
        look_up((consumer.client(), &self.config), &first.name, |limit| {
            let mut list = TopicPartitionList::new();
            for topic in topics {
                list.add_partition_range(&topic.name, 0, topic.partitions.cast_signed() - 1);
            }
            list.set_all_offsets(rdkafka::Offset::End).map_err(log_error)?;
            let (found, mut ends) = (consumer.offsets_for_times(list, limit), Ends::new());
            for entry in found.map_err(log_error)?.elements() {
                entry.error().map_err(log_error)?;
                let rdkafka::Offset::Offset(end) = entry.offset() else {
                    return Err(LogError::Unavailable(format!("{} has no end", entry.topic())));
                };
                let place = (entry.topic().into(), entry.partition().cast_unsigned());
                ends.insert(place, Offset(end.cast_unsigned()));
            }
            Ok(ends)
        })
    }
}
