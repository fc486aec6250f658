//! Tells whether a Kafka Streams job has stood still, from Kafka's own offsets.
//!
//! If no offset of the job has moved between two looks, and no transaction was open in the topics that were
//! watched, then all that its tasks had committed in between is one consistent cut. Nothing depends on why it
//! stood still: it may be paused, idle or stopped.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use tidemark_client::LogError;
use tidemark_protocol::wire::InputOffset;
use tidemark_protocol::{Name, Offset};

use crate::KafkaLog;
use crate::connection::group_offsets::{Offsets, by_place};
use crate::connection::librdkafka_ffi::group_offsets;
use crate::log::bounds::Bound;
use crate::log::kafka_log::Topic;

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
    /// That `bound` of all partitions of the `topics`.
    pub(crate) async fn ends(&self, topics: &[Topic], bound: Bound) -> Result<Ends, LogError> {
        let ask = async |topic: &Topic| {
            let places = (0..).map(|index| (topic.name.clone(), index));
            let ends = self.offsets(topic, 0..topic.partitions, bound).await?;
            Ok::<_, LogError>(Vec::from_iter(places.zip(ends)))
        };
        Ok(try_join_all(topics.iter().map(ask)).await?.into_iter().flatten().collect())
    }

    /// `None` if a transaction is open in the `topics`, or has offsets of `job`.
    pub(crate) async fn standstill(
        &self,
        job: &Name,
        topics: &[Topic],
    ) -> Result<Option<Standstill>, LogError> {
        // In this order: a transaction that is decided below these ends has its offsets by then.
        let ends = self.ends(topics, Bound::Written).await?;
        if ends != self.ends(topics, Bound::Decided).await? {
            return Ok(None);
        }
        let job = job.clone();
        self.call(move |shared| {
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
