//! The committed offsets of a Kafka Streams job's clone.
//!
//! The clone has repartition topics of its own, which begin with the snapshot's records in flight. They get
//! offsets too, since Streams keeps a task's stream time, and the windows that it has emitted, in their metadata.
//! Records and offsets are written in one transaction, so the offsets record that this step is done.

use std::collections::{BTreeMap, BTreeSet};

use futures::Stream;
use rdkafka::TopicPartitionList;
use tidemark_client::{Error, LogError, Row};
use tidemark_protocol::wire::InputOffset;
use tidemark_protocol::{Name, Offset, PartitionId};

use crate::KafkaLog;
use crate::clone::inputs::Comparison;
use crate::clone::producer::CloneProducer;
use crate::connection::blocking_calls::{invalid, log_error};
use crate::connection::group_offsets::{Offsets, add_offset, by_place, place, topics_of};
use crate::cut::in_flight::RecordInFlight;
use crate::cut::job_cut::{Parts, cuts};
use crate::cut::job_topology::{JobTopology, is_named_internal};
use crate::log::kafka_log::Topic;

pub(crate) struct CloneOffsets {
    wanted: Offsets,
    /// The places of those that the snapshot has. The others may be younger than the clone.
    in_snapshot: BTreeSet<(String, u32)>,
    /// The topics that the job may have been reading without an offset, and that have had records.
    unplaced: Vec<String>,
    /// Where the topics ended that the job writes, and reads into global stores.
    global_ends: Offsets,
    /// The clone's repartition topics, each with the job's.
    internal: BTreeMap<String, String>,
    pub(crate) has_records_in_flight: bool,
    /// The job that is cloned, and what it had declared.
    job: Name,
    topology: Option<JobTopology>,
    /// Where the snapshot has that job, if it had declared nothing and the operator has not answered for that.
    must_stand_at: Option<JobPlace>,
}

/// How far a job has come.
struct JobPlace {
    inputs: Offsets,
    changelogs: Vec<(PartitionId, Offset)>,
}

/// What becomes of a Kafka Streams job's snapshot that does not say which topics the job reads and writes.
#[derive(Clone, Copy, PartialEq)]
pub enum IfUndeclared {
    /// It is cloned only if the job has stopped just there. The clone then begins as a restart of the job would.
    RequireStandstill,
    /// The operator knows that the snapshot names all inputs, and that the job writes no topic which it reads.
    Accept,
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
    pub(crate) async fn new(
        log: &KafkaLog,
        clone: &Name,
        parts: &Parts,
        if_undeclared: IfUndeclared,
    ) -> Result<Self, LogError> {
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
        let declarations = parts.values().map(|it| &*it.topology);
        let topology = JobTopology::declared(declarations, &topics_of(&wanted));
        let global = topology.as_ref().map(JobTopology::written_global_inputs).unwrap_or_default();
        let global_ends = wanted.extract_if(.., |(topic, _), _| global.contains(topic)).collect();
        let in_snapshot = wanted.keys().cloned().collect();
        let is_unknown = topology.is_none() && if_undeclared == IfUndeclared::RequireStandstill;
        let must_stand_at = is_unknown.then(|| JobPlace {
            inputs: by_place(cuts(parts).flat_map(|(_, cut)| cut.inputs.clone()).collect()),
            changelogs: parts.iter().map(|(at, it)| (at.clone(), Offset(it.offset))).collect(),
        });
        let offsets = Self {
            wanted,
            in_snapshot,
            unplaced: Vec::new(),
            global_ends,
            internal,
            has_records_in_flight: parts.keys().any(PartitionId::has_records_in_flight),
            job,
            topology,
            must_stand_at,
        };
        offsets.with_later_inputs(log).await?.with_new_partitions(log).await
    }

    pub(crate) async fn compare(
        &self,
        log: &KafkaLog,
        clone: &Name,
    ) -> Result<Comparison, LogError> {
        let known = log.group_offsets(clone.as_str()).await?;
        Ok(Comparison {
            exist: !known.is_empty(),
            are_lacking: self.in_snapshot.iter().any(|it| !known.contains_key(it)),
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
        // The command's own records come with its offsets. A job that commits more also moves an offset.
        let has_own =
            |name: &String| self.has_records_in_flight && known.contains_key(&(name.clone(), 0));
        for name in self.internal.keys().filter(|it| !has_own(it)) {
            if let Some(topic) = log.find(name).await?
                && log.has_had_committed_record(&topic).await?
            {
                return Ok(Some(format!("it has written to {name}")));
            }
        }
        Ok(log.has_members(clone).await?.then(|| "its consumer group has members".into()))
    }

    /// Fails if the job has gone on in a way that a clone, which is yet to start, cannot repeat.
    pub(crate) async fn check_later_work(&self, log: &KafkaLog) -> Result<(), LogError> {
        let Self { job, wanted, .. } = self;
        if let Some(topic) = self.unplaced.first() {
            return Err(invalid(format!(
                "{job} reads {topic} by now, and the snapshot has no offset for that: take another. \
                 If the clone is not to read it, or may begin where auto.offset.reset says, stop {job} \
                 and delete its offsets of that topic"
            )));
        }
        for InputOffset { topic, topic_id, .. } in self.global_ends.values() {
            if log.find(topic).await?.is_none_or(|it| it.id != topic_id[..]) {
                return Err(invalid(format!(
                    "{topic} was made anew since the snapshot, or is gone"
                )));
            }
        }
        let Some(topology) = &self.topology else { return self.check_standstill(log).await };
        let internal = topology.topics(|it| &it.internal_inputs);
        let written = topology.subtopologies.iter().flat_map(|it| topology.inputs_written_by(it));
        let written = BTreeSet::from_iter(written.chain(topology.written_global_inputs()));
        let read = &wanted.clone().into_iter().chain(self.global_ends.clone()).collect();
        for topic in &written - &internal {
            log.until_stopped(job, &topic).await?;
            if log.has_unread([topic.clone()].into(), None, read).await? {
                return Err(invalid(format!(
                    "{job} reads {topic} and may write it, so its clone would get those records \
                     twice. Stop the job, and clone a snapshot that no record there follows"
                )));
            }
        }
        Ok(())
    }

    /// Kafka does not tell who has written a topic, who reads it into a global table, or who waits for its first record.
    async fn check_standstill(&self, log: &KafkaLog) -> Result<(), LogError> {
        let Self { job, must_stand_at: Some(taken), .. } = self else { return Ok(()) };
        let offsets = log.group_offsets(job.as_str()).await?;
        let is_as_taken = |it: &InputOffset| {
            let known = taken.inputs.get(&place(it)).or(self.wanted.get(&place(it)));
            known.is_some_and(|known| known.offset == it.offset)
        };
        let since = if offsets.is_empty() {
            "Kafka no longer has its offsets"
        } else if !offsets.values().all(is_as_taken)
            || log.has_logged_from(&taken.changelogs).await?
        {
            "it has gone on since"
        } else if log.has_members(job).await? {
            "its consumer group has members"
        } else {
            return Ok(());
        };
        let mut inputs = topics_of(&self.wanted);
        inputs.retain(|it| !self.internal.contains_key(it));
        Err(invalid(format!(
            "{job} had not declared its topics at the snapshot, and {since}. So its clone could skip an \
             input, or read what {job} wrote later. If it reads only {} besides its internal topics and \
             global tables, and writes neither to an input nor to a global table's topic, give \
             --accept-undeclared. Otherwise take a snapshot once it has been restarted with the present \
             client, on a cluster of format 3",
            Vec::from_iter(inputs).join(", ")
        )))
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
        in_flight: impl Stream<Item = Result<Row, Error>> + Unpin,
    ) -> Result<(), Error> {
        let (known, mut list) =
            (log.group_offsets(clone.as_str()).await?, TopicPartitionList::new());
        for input in self.wanted.values().filter(|it| !known.contains_key(&place(it))) {
            let partition = (input.topic.as_str(), input.partition.cast_signed());
            add_offset(&mut list, partition, input.offset, &input.metadata).map_err(log_error)?;
        }
        let Some(first) = self.wanted.keys().find(|it| !known.contains_key(it)) else {
            return Ok(());
        };
        // Kafka takes no offset of a topic that does not exist.
        for (name, model) in self.internal.keys().zip(self.internal_models(log).await?) {
            log.all_bounds(&log.find_or_create(name, &model, &[]).await?).await?;
        }
        producer.begin()?;
        // A partition that has its offset has its records.
        let lacking = |row: &Row| {
            Ok(Some(RecordInFlight::parse(clone, row)?).filter(|it| !known.contains_key(&it.0)))
        };
        producer.send_in_flight(in_flight, lacking).await?;
        producer.send_offsets(clone.as_str(), list).await?;
        producer.commit().await?;
        // Without the offsets, the next check would take these records for a job's.
        Ok(log.until_offset_shows(clone.as_str(), first.clone()).await?)
    }

    /// The job's repartition topics.
    pub(crate) async fn internal_models(&self, log: &KafkaLog) -> Result<Vec<Topic>, LogError> {
        let mut models = Vec::new();
        for (name, model) in &self.internal {
            let gone = || invalid(format!("{model} does not exist, and is the model for {name}"));
            models.push(log.find(model).await?.ok_or_else(gone)?);
        }
        Ok(models)
    }

    /// A job that has not named all its inputs may have been waiting for the first record of one.
    async fn with_later_inputs(mut self, log: &KafkaLog) -> Result<Self, LogError> {
        if self.topology.as_ref().is_some_and(|it| !it.reads_by_pattern) {
            return Ok(self);
        }
        let offsets = log.group_offsets(self.job.as_str()).await?;
        let later = &log.topics_read_by(&self.job, &offsets).await? - &topics_of(&self.wanted);
        for name in later.into_iter().filter(|it| !is_named_internal(&self.job, it)) {
            let Some(topic) = log.find(&name).await? else { continue };
            if log.all_bounds(&topic).await?.iter().any(|&(_, end)| end > Offset::ZERO) {
                self.unplaced.push(name);
                continue;
            }
            let topic_id = topic.id.to_vec().into();
            let start = InputOffset { topic: name, topic_id, ..Default::default() };
            self.wanted.insert(place(&start), start);
        }
        Ok(self)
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

impl KafkaLog {
    /// The records of a command that was killed are not committed. Those that are purged were.
    async fn has_had_committed_record(&self, topic: &Topic) -> Result<bool, LogError> {
        let partitions = (0..topic.partitions).map(|index| (topic.clone(), index));
        self.any(partitions.collect(), |shared, (topic, index)| {
            let (start, end) = shared.bounds(&topic, index)?;
            Ok(start > Offset::ZERO
                || shared.first_record(&topic, index, start..end, |_| ())?.is_some())
        })
        .await
    }
}
