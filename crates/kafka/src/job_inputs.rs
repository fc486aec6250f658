//! Tells where a job is in its input, for a named snapshot, and whether a new job could start from there.
//!
//! Each task takes its snapshot at a commit of its own. Together those are a consistent cut of the job only if
//! no record is on its way between tasks, and if all logged state is in the snapshot.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::LogError;
use tidemark_protocol::wire::{self, InputOffset};
use tidemark_protocol::{Name, Offset, PartitionId, TaskId};

use crate::blocking_calls::{invalid, retry_async};
use crate::changelog::Shared;
use crate::constants::MAX_CONCURRENT_POSITION_READS;
use crate::group_offsets::committed;
use crate::librdkafka_ffi::group_offsets;
use crate::positions::{Found, SavedPosition, positions_name};
use crate::{KafkaLog, StoreFormat};

/// How the names end of the topics through which Kafka Streams sends records from task to task.
const INTERNAL_TOPICS: [&str; 3] =
    ["-repartition", "-subscription-registration-topic", "-subscription-response-topic"];
/// The same for a join on a foreign key that has no name.
const UNNAMED_JOIN: &str = "-KTABLE-FK-JOIN-SUBSCRIPTION-";

type Parts = BTreeMap<PartitionId, wire::Snapshot>;

/// Whether `topic` is named as one through which `job` sends records from task to task.
pub(crate) fn is_internal(job: &Name, topic: &str) -> bool {
    topic.starts_with(&format!("{job}-"))
        && (topic.contains(UNNAMED_JOIN) || INTERNAL_TOPICS.iter().any(|it| topic.ends_with(it)))
}

impl KafkaLog {
    /// The offsets that a Kafka Streams job has committed, in order. A Rust job has none. `partition` is any of the job's.
    pub async fn job_inputs(&self, partition: &PartitionId) -> Result<Vec<InputOffset>, LogError> {
        match self.topic(partition).await?.format {
            StoreFormat::Plain => Ok(Vec::new()),
            _ => self.group_offsets(partition.task.job.as_str()).await,
        }
    }

    /// Completes the cuts of a job's snapshot, with the offsets of the tasks that have no store, and with any reason
    /// why it cannot be cloned. `before` are the [job's inputs](Self::job_inputs) from before it was taken.
    pub async fn complete_cuts(
        &self,
        before: Vec<InputOffset>,
        parts: &mut Parts,
    ) -> Result<(), LogError> {
        let Some(first) = parts.keys().next() else { return Ok(()) };
        if self.topic(first).await?.format == StoreFormat::Plain {
            return Ok(());
        }
        let job = &first.task.job;
        let obstacle = match self.local_store(job, parts).await? {
            None => self.records_between_tasks(job, &before).await?,
            found => found,
        };
        let mut cuts =
            Vec::from_iter(parts.values_mut().filter_map(|it| it.label.as_mut()?.cut.as_mut()));
        let place = |input: &InputOffset| (input.topic.clone(), input.partition);
        let known = BTreeSet::from_iter(cuts.iter().flat_map(|cut| &cut.inputs).map(place));
        // They are dealt out, so that no manifest grows much.
        for (input, turn) in
            before.into_iter().filter(|it| !known.contains(&place(it))).zip((0..cuts.len()).cycle())
        {
            cuts[turn].inputs.push(input);
        }
        if let Some(obstacle) = obstacle {
            cuts.iter_mut().for_each(|cut| cut.obstacle.clone_from(&obstacle));
        }
        Ok(())
    }

    /// See [`Changelog::input_position`](tidemark_client::Changelog::input_position).
    pub(crate) async fn cut(&self, partition: &PartitionId) -> Result<wire::Cut, LogError> {
        let (_turn, task) = (self.shared.position_reads.acquire().await, &partition.task);
        if self.topic(partition).await?.format == StoreFormat::Plain {
            let read = || {
                let task = task.clone();
                self.call(move |shared| shared.decided_position(&task))
            };
            let position = retry_async(self.shared.config.timeout, read).await?;
            return Ok(wire::Cut { position, ..Default::default() });
        }
        let all = self.group_offsets(task.job.as_str()).await?;
        let topics = Vec::from_iter(BTreeSet::from_iter(all.into_iter().map(|input| input.topic)));
        let TaskId { job, index: partition } = task.clone();
        // Unlike the list of all offsets, this waits for the offsets of a transaction that is being committed.
        let found = self.call(move |shared| {
            committed(
                &*shared.group(job.as_str())?,
                &topics,
                partition.cast_signed(),
                shared.config.timeout,
            )
        });
        let input = |(topic, offset, metadata)| InputOffset { topic, partition, offset, metadata };
        Ok(wire::Cut {
            inputs: found.await?.into_iter().map(input).collect(),
            ..Default::default()
        })
    }

    pub(crate) async fn group_offsets(&self, group: &str) -> Result<Vec<InputOffset>, LogError> {
        let ask = || {
            let group = group.to_owned();
            self.call(move |it| {
                group_offsets(it.admin.inner(), &group, it.config.attempt_timeout())
            })
        };
        let mut offsets = retry_async(self.shared.config.timeout, ask).await?;
        offsets.sort_by(|a, b| (&a.topic, a.partition).cmp(&(&b.topic, b.partition)));
        Ok(offsets)
    }

    /// Tells of a changelog of the job that the snapshot does not have in full.
    async fn local_store(&self, job: &Name, parts: &Parts) -> Result<Option<String>, LogError> {
        for (store, partitions) in self.stores(job, StoreFormat::KeyValue).await? {
            let count =
                parts.keys().filter(|it| StoreFormat::name_in_any_job(&it.store) == store).count();
            if count == 0 && !self.is_of_longer_job(job, &store).await? {
                let topic = StoreFormat::KeyValue.topic(job, &store);
                return Ok(Some(format!(
                    "the store {store} stays local. If it is no longer used, delete {topic}"
                )));
            } else if (1..partitions as usize).contains(&count) {
                return Ok(Some(format!(
                    "it has {count} of the {partitions} partitions of {store}"
                )));
            }
        }
        Ok(None)
    }

    /// The changelog of `JOB`'s store `b-c` may as well be that of the store `c` of `JOB-b`, such as a clone.
    async fn is_of_longer_job(&self, job: &Name, store: &str) -> Result<bool, LogError> {
        for (hyphen, _) in store.match_indices('-') {
            if !self.group_offsets(&format!("{job}-{}", &store[..hyphen])).await?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn records_between_tasks(
        &self,
        job: &Name,
        before: &[InputOffset],
    ) -> Result<Option<String>, LogError> {
        let after = self.group_offsets(job.as_str()).await?;
        if let Some(new) = after.iter().find(|new| !before.iter().any(|it| it.topic == new.topic)) {
            return Ok(Some(format!("the job began to read {} while it was taken", new.topic)));
        }
        for (name, partitions) in self.topics_of(job).await? {
            let topic = format!("{job}-{name}");
            let is_read = after.iter().any(|it| it.topic == topic);
            if !is_internal(job, &topic) || !is_read && self.is_of_longer_job(job, &name).await? {
                continue;
            }
            if after != before || self.has_unread((&topic, partitions), &after).await? {
                return Ok(Some(format!(
                    "records may have been on their way through {topic}. Take a snapshot once the job has \
                     read all of that, and has no input"
                )));
            }
        }
        Ok(None)
    }

    /// Whether the topic has records that follow the committed `offsets`, or an open transaction.
    async fn has_unread(
        &self,
        (topic, partitions): (&str, u32),
        offsets: &[InputOffset],
    ) -> Result<bool, LogError> {
        let check = |index| {
            let read = offsets.iter().find(|it| it.topic == topic && it.partition == index);
            let (topic, read) = (topic.to_owned(), Offset(read.map_or(0, |it| it.offset)));
            self.call(move |shared| shared.has_records_from(topic, index, read))
        };
        let checks =
            stream::iter(0..partitions).map(check).buffer_unordered(MAX_CONCURRENT_POSITION_READS);
        checks.try_any(std::future::ready).await
    }
}

impl Shared {
    /// Fails as unavailable while a transaction has written a position, and its outcome does not show yet.
    fn decided_position(&self, task: &TaskId) -> Result<Option<u64>, LogError> {
        let lost =
            || invalid(format!("Kafka has no input position of {task}: see `tidemark position`"));
        let topic =
            self.describe(positions_name(&task.job), StoreFormat::Plain)?.ok_or_else(lost)?;
        let (_, written) = self.bounds_for(self.uncommitted_admin.inner(), &topic, task.index)?;
        if self.bounds(&topic, task.index)?.1 < written {
            return Err(LogError::Unavailable(format!("{} has an open transaction", topic.name)));
        }
        match SavedPosition::load(self, &topic, task.index)? {
            Found::Saved(saved) if !saved.starts_over => Ok(saved.position),
            _ => Err(lost()),
        }
    }

    fn has_records_from(&self, topic: String, index: u32, from: Offset) -> Result<bool, LogError> {
        let Some(topic) = self.describe(topic, StoreFormat::KeyValue)? else { return Ok(false) };
        let (start, decided) = self.bounds(&topic, index)?;
        let (_, written) = self.bounds_for(self.uncommitted_admin.inner(), &topic, index)?;
        Ok(decided < written
            || self.first_record(&topic, index, from.max(start)..decided, |_| ())?.is_some())
    }
}
