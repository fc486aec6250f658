//! The input positions of a Rust job's clone.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use rdkafka::message::{Header, OwnedHeaders};
use tidemark_client::LogError;
use tidemark_protocol::Name;

use crate::KafkaLog;
use crate::clone::inputs::Comparison;
use crate::clone::producer::CloneProducer;
use crate::clone::topics::PlainRecord;
use crate::constants::MAX_CONCURRENT_POSITION_READS;
use crate::cut::job_cut::{Parts, cuts};
use crate::log::kafka_log::Topic;
use crate::positions::last_deletes::LAST_DELETES_HEADER;
use crate::positions::saved::{Found, POSITION_KEY, SavedPosition, positions_name};

pub(crate) struct ClonePositions {
    /// By task.
    wanted: BTreeMap<u32, Option<u64>>,
    /// The job's changelog with the most partitions.
    model: Topic,
}

impl ClonePositions {
    pub(crate) fn new(parts: &Parts, model: &Topic) -> Self {
        let wanted = cuts(parts).map(|(partition, cut)| (partition.task.index, cut.position));
        Self { wanted: wanted.collect(), model: model.clone() }
    }

    pub(crate) async fn compare(
        &self,
        log: &KafkaLog,
        clone: &Name,
    ) -> Result<Comparison, LogError> {
        let saved = log.saved_positions(clone).await?;
        let mut comparison = Comparison { exist: !saved.is_empty(), ..Comparison::default() };
        for (task, &wanted) in &self.wanted {
            match saved.get(task).map(|it| it.position) {
                Some(position) if position == wanted => {}
                None | Some(None) => comparison.are_lacking = true,
                Some(Some(other)) => {
                    comparison.trace_of_a_run = Some(format!("task {task} has position {other}"));
                }
            }
        }
        Ok(comparison)
    }

    /// Saves those that are lacking, and ties to `changelogs` those that name none yet.
    pub(crate) async fn save(
        &self,
        log: &KafkaLog,
        clone: &Name,
        producer: &CloneProducer,
        changelogs: &[Topic],
    ) -> Result<(), LogError> {
        let topic = log.positions_topic(clone, self.model.partitions - 1, &self.model).await?;
        let saved = log.saved_positions(clone).await?;
        producer.begin()?;
        let key = LAST_DELETES_HEADER.to_str().unwrap_or_default();
        for (&index, &position) in &self.wanted {
            let is_due = |it: &SavedPosition| match it.position == position {
                true => it.changelogs.is_empty(),
                false => it.position.is_none(),
            };
            if saved.get(&index).is_none_or(is_due) {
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

impl KafkaLog {
    /// Of each task of a Rust job that has one.
    pub(crate) async fn saved_positions(
        &self,
        job: &Name,
    ) -> Result<BTreeMap<u32, SavedPosition>, LogError> {
        let Some(topic) = self.find(&positions_name(job)).await? else { return Ok([].into()) };
        let load = |index| {
            let topic = topic.clone();
            self.call(move |shared| match SavedPosition::load(shared, &topic, index)? {
                Found::Saved(saved) => Ok(Some((index, saved))),
                Found::Nothing | Found::Lost => Ok(None),
            })
        };
        let loads = stream::iter(0..topic.partitions).map(load);
        let found: Vec<_> = loads.buffered(MAX_CONCURRENT_POSITION_READS).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }
}
