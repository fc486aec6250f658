//! Gives a clone the input positions of its snapshot. It never moves a position that the clone has.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use rdkafka::TopicPartitionList;
use rdkafka::message::{Header, OwnedHeaders};
use tidemark_client::LogError;
use tidemark_protocol::wire::{self, InputOffset};
use tidemark_protocol::{Name, Offset, PartitionId};

use crate::KafkaLog;
use crate::blocking_calls::{invalid, log_error};
use crate::changelog::Topic;
use crate::clone_producer::CloneProducer;
use crate::clone_topics::PlainRecord;
use crate::constants::MAX_CONCURRENT_POSITION_READS;
use crate::group_offsets::add_offset;
use crate::job_inputs::is_internal;
use crate::last_deletes::LAST_DELETES_HEADER;
use crate::positions::{Found, POSITION_KEY, SavedPosition, positions_name};

type Parts = BTreeMap<PartitionId, wire::Snapshot>;

impl KafkaLog {
    /// Fails if another job has had the name `clone`, or if the input has lost records that the clone must read.
    pub(crate) async fn check_inputs(
        &self,
        clone: &Name,
        is_of_rust: bool,
        parts: &Parts,
    ) -> Result<(), LogError> {
        let is_used = match is_of_rust {
            true => self.find(&positions_name(clone)).await?.is_some(),
            false => !self.group_offsets(clone.as_str()).await?.is_empty(),
        };
        if is_used {
            return Err(invalid(format!(
                "Kafka has input positions of a job {clone}: choose another name"
            )));
        }
        let mut bounds = BTreeMap::new();
        for InputOffset { topic, partition, offset, .. } in inputs(parts) {
            if !bounds.contains_key(topic) {
                let gone = || invalid(format!("the job's input {topic} does not exist"));
                bounds.insert(
                    topic,
                    self.all_bounds(&self.find(topic).await?.ok_or_else(gone)?).await?,
                );
            }
            let has_it =
                |&(start, end): &(Offset, Offset)| (start..=end).contains(&Offset(*offset));
            if !bounds[topic].get(*partition as usize).is_some_and(has_it) {
                return Err(invalid(format!(
                    "the clone would read {topic} from offset {offset} of partition {partition}, which Kafka no longer has"
                )));
            }
        }
        Ok(())
    }

    /// For Kafka Streams.
    pub(crate) async fn set_offsets(
        &self,
        clone: &Name,
        changelogs: &[Topic],
        parts: &Parts,
    ) -> Result<(), LogError> {
        let producer = CloneProducer::fence(self, &format!("{clone}-inputs")).await?;
        let (known, mut list) =
            (self.group_offsets(clone.as_str()).await?, TopicPartitionList::new());
        for InputOffset { topic, partition, offset, metadata } in inputs(parts) {
            if known
                .binary_search_by_key(&(topic, partition), |it| (&it.topic, &it.partition))
                .is_err()
            {
                add_offset(&mut list, (topic, partition.cast_signed()), *offset, metadata)
                    .map_err(log_error)?;
            }
        }
        if list.count() == 0 || self.has_run(changelogs).await? {
            return Ok(());
        }
        producer.begin()?;
        producer.send_offsets(clone, list).await?;
        producer.commit().await
    }

    /// For the Rust client.
    pub(crate) async fn set_positions(
        &self,
        clone: &Name,
        changelogs: &[Topic],
        parts: &Parts,
    ) -> Result<(), LogError> {
        let positions = BTreeMap::from_iter(
            cuts(parts).map(|(partition, cut)| (partition.task.index, cut.position)),
        );
        let Some(largest) = changelogs.iter().max_by_key(|topic| topic.partitions) else {
            return Ok(());
        };
        let topic = self.positions_topic(clone, largest.partitions - 1, largest).await?;
        let producer = CloneProducer::fence(self, &format!("{clone}-inputs")).await?;
        let load = |index| {
            let topic = topic.clone();
            self.call(move |shared| SavedPosition::load(shared, &topic, index))
        };
        let loads = stream::iter(Vec::from_iter(positions.keys().copied())).map(load);
        let found: Vec<_> = loads.buffered(MAX_CONCURRENT_POSITION_READS).try_collect().await?;
        if self.has_run(changelogs).await? {
            return Ok(());
        }
        producer.begin()?;
        let key = LAST_DELETES_HEADER.to_str().unwrap_or_default();
        for ((index, position), found) in positions.into_iter().zip(found) {
            // A task that was started too early has saved that it has none.
            if matches!(found, Found::Nothing | Found::Saved(SavedPosition { position: None, .. }))
            {
                let own = changelogs.iter().filter(|topic| index < topic.partitions).cloned();
                let saved = SavedPosition { position, ..SavedPosition::default() };
                let value = saved.tied_to(&Vec::from_iter(own)).encode();
                let no_deletes = OwnedHeaders::new().insert(Header { key, value: Some("") });
                let record = PlainRecord::to(&topic.name).partition(index.cast_signed());
                producer
                    .send(record.headers(no_deletes).key(POSITION_KEY).payload(value.as_bytes()))?;
            }
        }
        producer.commit().await
    }
}

/// Those of owners come last, and so win. One that was read from the log has the inputs of the other subtopologies too.
fn cuts(parts: &Parts) -> impl Iterator<Item = (&PartitionId, &wire::Cut)> {
    let mut cuts =
        Vec::from_iter(parts.iter().filter_map(|(partition, it)| Some((partition, it.cut()?))));
    cuts.sort_by_key(|(_, cut)| cut.request != 0);
    cuts.into_iter()
}

/// Without the job's internal topics. The clone has its own, which begin empty.
fn inputs(parts: &Parts) -> Vec<&InputOffset> {
    let of_cut = cuts(parts).flat_map(|(partition, cut)| {
        cut.inputs.iter().filter(|it| !is_internal(&partition.task.job, &it.topic))
    });
    BTreeMap::from_iter(of_cut.map(|it| ((&it.topic, it.partition), it))).into_values().collect()
}
