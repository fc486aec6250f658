//! Tells when a split's new job can take over, and then gives it its offsets.
//!
//! The job must stand still. Its inputs must have twice the partitions, and each
//! record that it has left unread must be in the partition that has its key's state from now on. All of that is
//! read from Kafka, and none of it taken on the operator's word.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Instant;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rdkafka::TopicPartitionList;
use tidemark_client::{Error, LogError, Row};
use tidemark_protocol::Offset;
use tidemark_protocol::wire::InputOffset;

use super::plan::{SplitPlan, doubled};
use super::rules::{child, default_partition, subscription};
use super::steps::Step;
use crate::clone::producer::CloneProducer;
use crate::connection::blocking_calls::{invalid, log_error};
use crate::connection::config::Isolation;
use crate::connection::group_offsets::{Offsets, add_offset};
use crate::constants::{MAX_IDLE_CONSUMERS, SPLIT_QUIET_TIME};
use crate::cut::in_flight::RecordInFlight;
use crate::cut::pause::TaskLinks;
use crate::cut::standstill::Standstill;
use crate::log::bounds::Bound;
use crate::log::consumer_pool::Position;
use crate::log::kafka_log::{Shared, Topic};
use crate::log::segments::joint_reads;

/// What the operator is to do next. Each has the inputs that it is about, with the partitions that they are to have.
#[derive(Clone, PartialEq)]
pub enum Awaited {
    /// Start the command with the first share.
    FirstShare,
    /// Once all shares follow the job, replace them with a command that has none.
    WholeCommand,
    /// Stop the producers of these topics, and let the job read the rest.
    EndOfInput(Vec<(String, u32)>),
    /// Stop the job.
    Stop,
    /// The same, if it runs. All its inputs have grown.
    Standstill,
    /// Add partitions to these topics.
    Growth(Vec<(String, u32)>),
    /// Stop the new job, which was started too early.
    StopOfNewJob,
}

pub(super) struct Switch<'a> {
    plan: &'a SplitPlan,
    /// The job's changelogs and repartition topics.
    watched: Vec<Topic>,
    /// Where the job stood at the last look, and since when.
    still: Option<(Standstill, Instant)>,
}

impl<'a> Switch<'a> {
    pub(super) fn new(plan: &'a SplitPlan) -> Self {
        let changelogs = plan.stores.iter().map(|it| &it.source);
        Self { plan, watched: changelogs.chain(&plan.links).cloned().collect(), still: None }
    }

    /// Where the job is, unless it has a transaction open.
    pub(super) async fn look(&mut self) -> Result<Option<&Standstill>, LogError> {
        let now = self.plan.log.standstill(&self.plan.job, &self.watched).await?;
        if now.as_ref() != self.still.as_ref().map(|(at, _)| at) {
            self.still = now.map(|at| (at, Instant::now()));
        }
        Ok(self.still.as_ref().map(|(at, _)| at))
    }

    /// `None` if the new job can take over where the job stood at the last look.
    pub(super) async fn awaited(&self) -> Result<Option<Awaited>, LogError> {
        let SplitPlan { log, job, new, inputs, links, .. } = self.plan;
        let wanted = |it: &Topic| (it.name.clone(), 2 * it.partitions);
        let mut small = Vec::new();
        for input in inputs {
            match log.find(&input.name).await?.map_or(0, |it| it.partitions) {
                count if count < 2 * input.partitions => small.push(wanted(input)),
                count if count == 2 * input.partitions => {}
                count => {
                    let (name, wanted) = wanted(input);
                    return Err(invalid(format!(
                        "{name} has {count} partitions, and a split needs {wanted}"
                    )));
                }
            }
        }
        let busy = || match small.is_empty() {
            true => Awaited::Standstill,
            false => Awaited::EndOfInput(small.clone()),
        };
        let quiet = self.still.as_ref().filter(|(_, since)| since.elapsed() >= SPLIT_QUIET_TIME);
        let Some((at, _)) = quiet else { return Ok(Some(busy())) };
        // Until the inputs grow, nothing is lost if an unread record turns out to fit no rule.
        let drained = small.iter().map(|it| &it.0).chain(links.iter().map(|it| &it.name));
        if !small.is_empty()
            && log.has_unread(drained.cloned().collect(), None, &at.offsets).await?
        {
            return Ok(Some(busy()));
        }
        if log.has_members(job).await? {
            return Ok(Some(Awaited::Stop));
        }
        if !small.is_empty() {
            return Ok(Some(Awaited::Growth(small)));
        }
        Ok(log.has_members(new).await?.then_some(Awaited::StopOfNewJob))
    }

    /// Returns false if the job has moved since the last look. The children must have all that it had by then.
    pub(super) async fn commit(
        &self,
        producer: &CloneProducer,
        first_target: &Topic,
    ) -> Result<bool, Error> {
        let SplitPlan { log, job, new, inputs, .. } = self.plan;
        let Some((at, _)) = &self.still else { return Ok(false) };
        self.plan.check_job().await?;
        let offsets = self.new_offsets(&at.offsets).await?;
        if !log.group_offsets(new.as_str()).await?.is_empty() {
            let why = format!("{new} has run before it was ready: split under a new name");
            return Err(Error::Invalid(why));
        }
        if log.standstill(job, &self.watched).await?.as_ref() != Some(at) {
            return Ok(false);
        }
        let mut step = TopicPartitionList::new();
        Step::Switched.add_to(&mut step, (&inputs[0], 0), first_target)?;
        producer.begin()?;
        self.divide_in_flight(producer, at).await?;
        producer.send_offsets(new.as_str(), offsets).await?;
        producer.send_offsets(&self.plan.steps_group(), step).await?;
        producer.commit().await?;
        Ok(true)
    }

    /// There are some only if the inputs have grown before the job had read them.
    async fn divide_in_flight(
        &self,
        producer: &CloneProducer,
        at: &Standstill,
    ) -> Result<(), Error> {
        let SplitPlan { log, job, links, .. } = self.plan;
        let divide = |row: &Row| {
            let ((name, parent), mut record) = RecordInFlight::parse(job, row)?;
            let link = links.iter().find(|it| it.name == name).expect("it was read from there");
            let child = self.child_of(link, parent, &mut record).ok_or_else(|| {
                invalid(format!(
                    "{job} has left records in {name} that do not go by their keys, and cannot run since \
                     its inputs have grown. To give those records up, move its offsets there to the end \
                     with kafka-consumer-groups, and run this again"
                ))
            })?;
            Ok(Some(((self.plan.renamed(link), child), record)))
        };
        let links = TaskLinks {
            log: log.clone(),
            job: job.clone(),
            topics: links.clone(),
            can_pause: false,
        };
        producer.send_in_flight(pin!(links.records_in_flight(at)), divide).await
    }

    fn child_of(&self, link: &Topic, parent: u32, record: &mut RecordInFlight) -> Option<u32> {
        if link.name.to_lowercase().contains("-subscription-registration-") {
            let reader =
                self.plan.subtopologies.iter().find(|it| it.inputs.contains(&link.name))?;
            let value =
                subscription(record.value.as_ref()?, self.plan.primary_partitions(reader)?)?;
            record.value = Some(value.into_owned());
        }
        record.key.as_ref().map_or(Some(parent), |key| child(key, parent, link.partitions))
    }

    /// Both children get their parent's metadata, which has its stream time and what it has emitted.
    async fn new_offsets(&self, committed: &Offsets) -> Result<TopicPartitionList, LogError> {
        let (plan, mut list) = (self.plan, TopicPartitionList::new());
        // A task without a store may have read a new partition already.
        let of_parent = |topic: &Topic, index| {
            let own = |index| committed.get(&(topic.name.clone(), index));
            own(index).or(own(index % topic.partitions))
        };
        let mut add = |name: &str, index: u32, offset, parent: Option<&InputOffset>| {
            let metadata = parent.map_or("", |it| &it.metadata);
            add_offset(&mut list, (name, index.cast_signed()), offset, metadata).map_err(log_error)
        };
        for link in &plan.links {
            for index in 0..2 * link.partitions {
                add(&plan.renamed(link), index, 0, of_parent(link, index))?;
            }
        }
        let grown = Vec::from_iter(plan.inputs.iter().map(doubled));
        let firsts = try_join_all(grown.iter().map(|it| self.first_unread(it, committed))).await?;
        for (input, firsts) in plan.inputs.iter().zip(firsts) {
            for (index, first) in (0..).zip(firsts) {
                add(&input.name, index, first.0, of_parent(input, index))?;
            }
        }
        Ok(list)
    }

    /// Where the new job begins in each partition of an `input` that has grown. Fails if a record after that belongs
    /// in another partition by now.
    async fn first_unread(
        &self,
        input: &Topic,
        committed: &Offsets,
    ) -> Result<Vec<Offset>, LogError> {
        let (log, name, mut unread) = (&self.plan.log, &input.name, Vec::new());
        for (index, (start, end)) in (0..).zip(log.bounds_up_to(input, Bound::Decided).await?) {
            let first = committed.get(&(name.clone(), index)).map_or(start, |it| Offset(it.offset));
            if !(start..=end).contains(&first) {
                return Err(invalid(format!(
                    "Kafka no longer has offset {first} of partition {index} of {name}"
                )));
            }
            unread.push((input.position(index, first), end));
        }
        let firsts = unread.iter().map(|(first, _)| first.offset).collect();
        let groups = joint_reads(unread, |(first, end)| ((), first.offset..*end));
        let partitions = input.partitions;
        let check = |group| log.call(move |shared| shared.check_placed(group, partitions));
        let checks = stream::iter(groups).map(check).buffered(MAX_IDLE_CONSUMERS);
        checks.try_collect::<()>().await?;
        Ok(firsts)
    }
}

impl Shared {
    /// Fails if one of the `unread` records of a topic with so many `partitions` belongs in another.
    fn check_placed(
        &self,
        unread: Vec<(Position, Offset)>,
        partitions: u32,
    ) -> Result<(), LogError> {
        let (mut left, mut misplaced, since) = (unread.clone(), BTreeMap::new(), Instant::now());
        while let Some((next, _)) = left.iter().find(|(from, end)| from.offset < *end) {
            if since.elapsed() >= self.config.timeout {
                return Err(LogError::Unavailable(format!("{} gives no records", next.topic)));
            }
            let reached =
                self.consumers.read_each(self, Isolation::Committed, &left, |which, it| {
                    let belongs =
                        it.key().map(|key| default_partition(key, partitions).cast_signed());
                    if belongs.is_some_and(|there| there != it.partition()) {
                        misplaced.insert(which, it.offset());
                    }
                    Ok(true)
                })?;
            left.iter_mut().zip(reached).for_each(|((from, _), reached)| from.offset = reached);
        }
        let Some((which, last)) = misplaced.pop_first() else { return Ok(()) };
        let Position { topic, partition, offset: first, .. } = &unread[which].0;
        Err(invalid(format!(
            "partition {partition} of {topic} has unread records from offset {first} to {last}, of which \
             some belong in another of its {partitions} partitions. Restart its producers, send those \
             records again, move the old job's offset past them with kafka-consumer-groups, and run this \
             again"
        )))
    }
}
