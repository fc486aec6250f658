//! The committed offsets of a Kafka Streams job's clone.
//!
//! The clone has repartition topics of its own, which begin empty. They get offsets all the same, since Streams
//! keeps a task's stream time, and the windows that it has emitted, in the offsets' metadata.

use std::collections::{BTreeMap, BTreeSet};

use rdkafka::TopicPartitionList;
use tidemark_client::LogError;
use tidemark_protocol::wire::InputOffset;
use tidemark_protocol::{Name, Offset};

use crate::KafkaLog;
use crate::blocking_calls::{invalid, log_error, retry_async};
use crate::clone_inputs::{Comparison, Parts, cuts};
use crate::clone_producer::CloneProducer;
use crate::group_offsets::{Offsets, add_offset, place};
use crate::job_topology::{JobTopology, is_named_internal};
use crate::librdkafka_ffi::group_has_members;

pub(crate) struct CloneOffsets {
    wanted: Offsets,
    /// The clone's repartition topics, each with the job's.
    internal: BTreeMap<String, String>,
    /// The job that is cloned, and what it had declared.
    job: Name,
    topology: Option<JobTopology>,
}

/// Where the `clone` of `job` starts, for one `input` of a cut.
pub fn input_of_clone(input: &InputOffset, job: &Name, clone: &Name) -> InputOffset {
    // A cut has the id of each topic that is not internal, unless it is from before format 3.
    match input.topic_id.is_empty() && is_named_internal(job, &input.topic) {
        true => {
            let topic = input.topic.replacen(job.as_str(), clone.as_str(), 1);
            InputOffset { topic, offset: 0, ..input.clone() }
        }
        false => input.clone(),
    }
}

impl CloneOffsets {
    pub(crate) async fn new(log: &KafkaLog, clone: &Name, parts: &Parts) -> Result<Self, LogError> {
        let (mut wanted, mut internal) = (Offsets::new(), BTreeMap::new());
        for (partition, cut) in cuts(parts) {
            for input in &cut.inputs {
                let own = input_of_clone(input, &partition.task.job, clone);
                if own.topic != input.topic {
                    internal.insert(own.topic.clone(), input.topic.clone());
                }
                wanted.insert(place(&own), own);
            }
        }
        if wanted.is_empty() {
            return Err(invalid("the snapshot has no input offsets: take another"));
        }
        let job = parts.keys().next().expect("it has offsets").task.job.clone();
        let topology = JobTopology::declared(parts.values().map(|it| &*it.topology), &wanted);
        Self { wanted, internal, job, topology }.with_new_partitions(log).await
    }

    pub(crate) async fn compare(
        &self,
        log: &KafkaLog,
        clone: &Name,
    ) -> Result<Comparison, LogError> {
        let known = log.group_offsets(clone.as_str()).await?;
        Ok(Comparison {
            exist: !known.is_empty(),
            are_lacking: self.wanted.keys().any(|it| !known.contains_key(it)),
            trace_of_a_run: self.trace_of_a_run(log, clone, &known).await?,
        })
    }

    /// A task without a store opens nothing, so no reservation stops it.
    async fn trace_of_a_run(
        &self,
        log: &KafkaLog,
        clone: &Name,
        known: &Offsets,
    ) -> Result<Option<String>, LogError> {
        let is_wanted = |it: &InputOffset| {
            self.wanted.get(&place(it)).is_some_and(|wanted| wanted.offset == it.offset)
        };
        if let Some(moved) = known.values().find(|it| !is_wanted(it)) {
            return Ok(Some(format!("it has read {}", moved.topic)));
        }
        for name in self.internal.keys() {
            if let Some(topic) = log.find(name).await?
                && log.all_bounds(&topic).await?.iter().any(|&(_, end)| end > Offset::ZERO)
            {
                return Ok(Some(format!("it has written to {name}")));
            }
        }
        Ok(has_members(log, clone).await?.then(|| "its consumer group has members".into()))
    }

    /// Fails if the job has gone on in a way that a clone, which is yet to start, cannot repeat.
    pub(crate) async fn check_later_work(&self, log: &KafkaLog) -> Result<(), LogError> {
        let Self { job, topology: Some(topology), wanted, .. } = self else { return Ok(()) };
        let internal = topology.topics(|it| &it.internal_inputs);
        let written = topology.subtopologies.iter().flat_map(|it| topology.inputs_written_by(it));
        for topic in &BTreeSet::from_iter(written) - &internal {
            // Members that have stopped stay in their group until their sessions end.
            let runs = || LogError::Unavailable(format!("{job} may still write {topic}: stop it"));
            let stopped =
                || async { (!has_members(log, job).await?).then_some(()).ok_or_else(runs) };
            retry_async(log.shared.config.timeout, stopped).await?;
            if log.has_unread([topic.clone()].into(), None, wanted).await? {
                return Err(invalid(format!(
                    "{job} reads {topic} and may write it, so its clone would get those records \
                     twice. Stop the job, and clone a snapshot that no record there follows"
                )));
            }
        }
        if topology.reads_by_pattern {
            let (known, now) = (topology.topics(|it| &it.inputs), log.group_offsets(job.as_str()));
            if let Some((topic, _)) = now.await?.into_keys().find(|it| !known.contains(&it.0)) {
                return Err(invalid(format!(
                    "{job} reads {topic} by now, and the snapshot has no offset for that: take another"
                )));
            }
        }
        Ok(())
    }

    pub(crate) async fn check_records(&self, log: &KafkaLog, clone: &Name) -> Result<(), LogError> {
        let known = log.group_offsets(clone.as_str()).await?;
        let ids = BTreeMap::from_iter(self.wanted.values().map(|it| (&it.topic, &it.topic_id)));
        for (name, id) in ids.into_iter().filter(|(name, _)| !self.internal.contains_key(*name)) {
            let gone = || invalid(format!("the job's input {name} does not exist"));
            let topic = log.find(name).await?.ok_or_else(gone)?;
            if !id.is_empty() && id[..] != topic.id {
                return Err(invalid(format!(
                    "{name} is not the topic that the job has read: it was made anew, or this is \
                     another Kafka"
                )));
            }
            for (index, (start, end)) in (0..).zip(log.all_bounds(&topic).await?) {
                let place = (name.clone(), index);
                match known.get(&place).or(self.wanted.get(&place)).map(|it| Offset(it.offset)) {
                    Some(next) if !(start..=end).contains(&next) => {
                        return Err(invalid(format!(
                            "the clone would read {name} from offset {next} of partition {index}, \
                             which Kafka no longer has"
                        )));
                    }
                    None => {
                        return Err(invalid(format!(
                            "the snapshot has no offset for partition {index} of {name}: take another"
                        )));
                    }
                    Some(_) => {}
                }
            }
        }
        Ok(())
    }

    pub(crate) async fn set_lacking(
        &self,
        log: &KafkaLog,
        clone: &Name,
        producer: &CloneProducer,
    ) -> Result<(), LogError> {
        let (known, mut list) =
            (log.group_offsets(clone.as_str()).await?, TopicPartitionList::new());
        for input in self.wanted.values().filter(|it| !known.contains_key(&place(it))) {
            let partition = (input.topic.as_str(), input.partition.cast_signed());
            add_offset(&mut list, partition, input.offset, &input.metadata).map_err(log_error)?;
        }
        if list.count() == 0 {
            return Ok(());
        }
        // Kafka takes no offset of a topic that does not exist.
        for (name, model) in &self.internal {
            let gone = || invalid(format!("{model} does not exist, and is the model for {name}"));
            let model = log.find(model).await?.ok_or_else(gone)?;
            log.all_bounds(&log.find_or_create(name, &model, &[]).await?).await?;
        }
        producer.begin()?;
        producer.send_offsets(clone, list).await?;
        producer.commit().await
    }

    /// Adds the partitions of which the job has surely read nothing: those that are still empty, and those that
    /// were added after a snapshot which names all that there were.
    async fn with_new_partitions(mut self, log: &KafkaLog) -> Result<Self, LogError> {
        let inputs = self.wanted.values().filter(|it| !self.internal.contains_key(&it.topic));
        let inputs = BTreeMap::from_iter(inputs.map(|it| (it.topic.clone(), it.topic_id.clone())));
        for (name, topic_id) in inputs {
            let Some(topic) = log.find(&name).await? else { continue };
            let start = InputOffset { topic: name, topic_id, ..Default::default() };
            for (partition, (_, end)) in (0..).zip(log.all_bounds(&topic).await?) {
                if end == Offset::ZERO || !start.topic_id.is_empty() {
                    let input = InputOffset { partition, ..start.clone() };
                    self.wanted.entry(place(&input)).or_insert(input);
                }
            }
        }
        Ok(self)
    }
}

async fn has_members(log: &KafkaLog, group: &Name) -> Result<bool, LogError> {
    let ask = || {
        let group = group.to_string();
        log.call(move |it| group_has_members(it.admin.inner(), &group, it.config.attempt_timeout()))
    };
    retry_async(log.shared.config.timeout, ask).await
}
