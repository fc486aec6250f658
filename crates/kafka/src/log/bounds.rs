//! Where many partitions of a topic start and end, with one request to each broker.

use rdkafka::TopicPartitionList;
use tidemark_client::LogError;
use tidemark_protocol::Offset;

use crate::KafkaLog;
use crate::connection::blocking_calls::{log_error, look_up};
use crate::connection::librdkafka_ffi::look_up_offsets;
use crate::log::kafka_log::{Shared, Topic};

#[derive(Clone, Copy)]
pub(crate) enum Bound {
    Start,
    /// The last stable offset.
    Decided,
    /// The end, open transactions included.
    Written,
}

impl KafkaLog {
    /// That `bound` of each of these `partitions`.
    pub(crate) async fn offsets(
        &self,
        topic: &Topic,
        partitions: impl IntoIterator<Item = u32>,
        bound: Bound,
    ) -> Result<Vec<Offset>, LogError> {
        let (topic, partitions) = (topic.clone(), Vec::from_iter(partitions));
        self.call(move |shared| shared.offsets(&topic, &partitions, bound)).await
    }

    /// The start of each partition, and that `end`.
    pub(crate) async fn bounds_up_to(
        &self,
        topic: &Topic,
        end: Bound,
    ) -> Result<Vec<(Offset, Offset)>, LogError> {
        let starts = self.offsets(topic, 0..topic.partitions, Bound::Start).await?;
        Ok(starts.into_iter().zip(self.offsets(topic, 0..topic.partitions, end).await?).collect())
    }

    /// The start and the end of each partition, open transactions included.
    pub(crate) async fn all_bounds(
        &self,
        topic: &Topic,
    ) -> Result<Vec<(Offset, Offset)>, LogError> {
        self.bounds_up_to(topic, Bound::Written).await
    }
}

impl Shared {
    fn offsets(
        &self,
        topic: &Topic,
        partitions: &[u32],
        bound: Bound,
    ) -> Result<Vec<Offset>, LogError> {
        if partitions.is_empty() {
            return Ok(Vec::new());
        }
        let (client, asked) = match bound {
            Bound::Start => (self.uncommitted_admin.inner(), rdkafka::Offset::Beginning),
            Bound::Decided => (self.admin.inner(), rdkafka::Offset::End),
            Bound::Written => (self.uncommitted_admin.inner(), rdkafka::Offset::End),
        };
        look_up((client, &self.config), &topic.name, |limit| {
            let mut list = TopicPartitionList::new();
            for index in partitions {
                let mut entry = list.add_partition(&topic.name, index.cast_signed());
                entry.set_offset(asked).map_err(log_error)?;
            }
            look_up_offsets(client, &mut list, limit)?;
            let offsets = list.elements().into_iter().map(|entry| {
                entry.error().map_err(log_error)?;
                let rdkafka::Offset::Offset(offset) = entry.offset() else {
                    let why = format!("Kafka gave no offsets for {}", topic.name);
                    return Err(LogError::Unavailable(why));
                };
                Ok(Offset(offset.cast_unsigned()))
            });
            offsets.collect()
        })
    }
}
