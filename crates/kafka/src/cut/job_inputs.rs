//! Tells where a job is in its input, for a named snapshot.

use std::collections::BTreeSet;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::{Changelog, LogError};
use tidemark_protocol::wire::{self, InputOffset};
use tidemark_protocol::{Name, Offset, PartitionId, TaskId};

use crate::connection::blocking_calls::{invalid, retry_async};
use crate::connection::group_offsets::{Offsets, by_place, committed, topics_of};
use crate::connection::librdkafka_ffi::{assigned_topics, group_offsets};
use crate::constants::MAX_CONCURRENT_POSITION_READS;
use crate::cut::job_topology::JobTopology;
use crate::log::bounds::Bound;
use crate::log::kafka_log::{Shared, Topic};
use crate::positions::saved::{Found, SavedPosition, positions_name};
use crate::{KafkaLog, StoreFormat};

/// The topic of a Kafka Streams store.
pub(crate) fn changelog_of(store: &PartitionId) -> String {
    StoreFormat::KeyValue.topic(&store.task.job, StoreFormat::name_in_any_job(&store.store))
}

impl KafkaLog {
    /// The offsets that a Kafka Streams job has committed, in order. A Rust job has none. `partition` is any of the job's.
    pub async fn job_inputs(&self, partition: &PartitionId) -> Result<Vec<InputOffset>, LogError> {
        match self.topic(partition).await?.format {
            StoreFormat::Plain => Ok(Vec::new()),
            _ => Ok(self.group_offsets(partition.task.job.as_str()).await?.into_values().collect()),
        }
    }

    /// The ends of the topics that a job with this `declaration` both writes and reads into global stores. A clone's
    /// would also get all that follows, so that must be nothing.
    pub async fn global_ends(&self, declaration: &[u8]) -> Result<Vec<InputOffset>, LogError> {
        let topology = JobTopology::declared([declaration].into_iter(), &BTreeSet::new());
        let mut ends = Vec::new();
        for name in topology.map(|it| it.written_global_inputs()).unwrap_or_default() {
            let Some(topic) = self.find(&name).await? else { continue };
            for partition in 0..topic.partitions {
                let (topic_id, topic) = (topic.id.to_vec().into(), topic.clone());
                let (_, Offset(offset)) = self.call(move |it| it.bounds(&topic, partition)).await?;
                let topic = name.clone();
                ends.push(InputOffset { topic, topic_id, partition, offset, ..Default::default() });
            }
        }
        Ok(ends)
    }

    /// See [`Changelog::input_position`].
    pub(crate) async fn cut(&self, partition: &PartitionId) -> Result<wire::Cut, LogError> {
        let task = &partition.task;
        if self.topic(partition).await?.format == StoreFormat::Plain {
            let position = self.decided_position(task).await?.position;
            return Ok(wire::Cut { position, ..Default::default() });
        }
        let _turn = self.shared.position_reads.acquire().await;
        let all = self.group_offsets(task.job.as_str()).await?;
        let topics =
            Vec::from_iter(BTreeSet::from_iter(all.into_values().map(|input| input.topic)));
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
        let input = |(topic, offset, metadata)| InputOffset {
            topic,
            partition,
            offset,
            metadata,
            ..Default::default()
        };
        Ok(wire::Cut {
            inputs: found.await?.into_iter().map(input).collect(),
            ..Default::default()
        })
    }

    /// See [`Changelog::may_be_ahead`](tidemark_client::Changelog::may_be_ahead).
    pub(crate) async fn may_be_ahead_of_cut(
        &self,
        stores: &[PartitionId],
        found: &[wire::Description],
        cut: &wire::Cut,
    ) -> Result<bool, LogError> {
        if self.topic(&stores[0]).await?.format == StoreFormat::Plain {
            return self.is_ahead_of_position(stores, found, cut.position).await;
        }
        let (index, offsets) = (stores[0].task.index, by_place(cut.inputs.clone()));
        let Some(topology) =
            JobTopology::declared(found.iter().map(|it| &*it.topology), &topics_of(&offsets))
        else {
            let inputs = cut.inputs.iter().map(|it| it.topic.clone()).collect();
            return Ok(self.has_unread(inputs, Some(index), &offsets).await?
                && self.has_plain_last_record(stores).await?);
        };
        for (store, found) in stores.iter().zip(found).filter(|_| !topology.is_transactional) {
            let changelog = self.topic(store).await?;
            let own = topology.subtopologies.iter();
            let own = own.filter(|it| it.changelogs.contains(&changelog.name));
            let inputs = own.flat_map(|it| it.inputs.clone()).collect();
            if !cut.inputs.iter().any(|it| was_committed_with(it, &changelog, found))
                && self.has_unread(inputs, Some(index), &offsets).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A deposed leader gives an old position. That has the offsets which the changelogs had reached by then.
    async fn is_ahead_of_position(
        &self,
        stores: &[PartitionId],
        found: &[wire::Description],
        position: Option<u64>,
    ) -> Result<bool, LogError> {
        let saved = self.decided_position(&stores[0].task).await?;
        for (store, found) in stores.iter().zip(found) {
            // That offset is a marker's, or on some brokers the last record's.
            let end = saved.ends.of(&self.topic(store).await?);
            if end > Offset::ZERO && end.next().0 < found.applied {
                let from = end.next().max(self.extent(store).await?.start());
                if self.has_record(store, from..Offset(found.applied)).await? {
                    return Ok(true);
                }
            }
        }
        Ok(saved.position != position)
    }

    async fn decided_position(&self, task: &TaskId) -> Result<SavedPosition, LogError> {
        let _turn = self.shared.position_reads.acquire().await;
        let read = || {
            let task = task.clone();
            self.call(move |shared| shared.decided_position(&task))
        };
        retry_async(self.shared.config.timeout, read).await
    }

    pub(crate) async fn group_offsets(&self, group: &str) -> Result<Offsets, LogError> {
        let ask = || {
            let group = group.to_owned();
            self.call(move |it| {
                group_offsets(it.admin.inner(), &group, false, it.config.attempt_timeout())
            })
        };
        retry_async(self.shared.config.timeout, ask).await.map(by_place)
    }

    /// Kafka confirms a transaction before its offsets show. This waits while the group's offset at one place is pending.
    /// It must ask for that by name, since the list of all offsets does not wait for one that is the first there.
    pub async fn until_offset_shows(
        &self,
        group: &str,
        (topic, partition): (String, u32),
    ) -> Result<(), LogError> {
        let group = self.shared.group(group)?;
        let ask = self.call(move |shared| {
            committed(&group, &[topic], partition.cast_signed(), shared.config.timeout)
        });
        ask.await.map(drop)
    }

    /// The topics that a job is known to read: those of its `offsets`, and while it runs all others too.
    pub(crate) async fn topics_read_by(
        &self,
        job: &Name,
        offsets: &Offsets,
    ) -> Result<BTreeSet<String>, LogError> {
        Ok(&topics_of(offsets) | &self.assignment(job).await?.unwrap_or_default())
    }

    pub(crate) async fn has_members(&self, group: &Name) -> Result<bool, LogError> {
        Ok(self.assignment(group).await?.is_some())
    }

    async fn assignment(&self, group: &Name) -> Result<Option<BTreeSet<String>>, LogError> {
        let ask = || {
            let group = group.to_string();
            self.call(move |it| {
                assigned_topics(it.admin.inner(), &group, it.config.attempt_timeout())
            })
        };
        retry_async(self.shared.config.timeout, ask).await
    }

    /// For a `job` that writes `topic`. Members that have stopped stay in their group until their sessions end.
    pub(crate) async fn until_stopped(&self, job: &Name, topic: &str) -> Result<(), LogError> {
        let runs = || LogError::Unavailable(format!("{job} may still write {topic}: stop it"));
        let stopped = || async { (!self.has_members(job).await?).then_some(()).ok_or_else(runs) };
        retry_async(self.shared.config.timeout, stopped).await
    }

    /// Whether the topics have records that follow the committed `offsets`, or an open transaction: in any
    /// partition, or in the `only` one.
    pub(crate) async fn has_unread(
        &self,
        topics: BTreeSet<String>,
        only: Option<u32>,
        offsets: &Offsets,
    ) -> Result<bool, LogError> {
        let mut unread = Vec::new();
        for name in topics {
            let Some(topic) = self.find(&name).await? else { continue };
            let asked = (0..topic.partitions).filter(|&it| only.is_none_or(|only| only == it));
            let ends = self.offsets(&topic, asked.clone(), Bound::Written).await?;
            for (index, end) in asked.zip(ends) {
                let read = Offset(offsets.get(&(name.clone(), index)).map_or(0, |it| it.offset));
                unread.extend((read < end).then(|| (topic.clone(), index, read)));
            }
        }
        self.any(unread, |shared, (topic, index, read)| {
            shared.has_records_from(&topic, index, read)
        })
        .await
    }

    /// Whether any of the changelogs has a record from its offset on, or may have had one.
    pub(crate) async fn has_logged_from(
        &self,
        changelogs: &[(PartitionId, Offset)],
    ) -> Result<bool, LogError> {
        self.any(changelogs.to_vec(), |shared, (store, from)| {
            let (topic, index) = (shared.topic(&store, false)?, store.task.index);
            // A store's offset may be that of its last commit's marker.
            let is_trimmed = shared.bounds(&topic, index)?.0 > from.next();
            Ok(is_trimmed || shared.has_records_from(&topic, index, from)?)
        })
        .await
    }

    /// The position of a job in a partition that has no record, whatever the job has read before.
    pub(crate) async fn start_if_empty(
        &self,
        topic: &Topic,
        partition: u32,
    ) -> Result<Option<InputOffset>, LogError> {
        let topic = topic.clone();
        self.call(move |shared| {
            let (Offset(offset), _) = shared.bounds(&topic, partition)?;
            let is_empty = !shared.has_records_from(&topic, partition, Offset(offset))?;
            let topic = topic.name;
            Ok(is_empty.then(|| InputOffset { topic, partition, offset, ..Default::default() }))
        })
        .await
    }

    /// Whether the blocking `check` holds for any of the `items`. It runs for many at once.
    pub(crate) async fn any<T: Send + 'static>(
        &self,
        items: Vec<T>,
        check: fn(&Shared, T) -> Result<bool, LogError>,
    ) -> Result<bool, LogError> {
        let checks =
            Vec::from_iter(items.into_iter().map(|it| self.call(move |log| check(log, it))));
        let outcomes = stream::iter(checks).buffer_unordered(MAX_CONCURRENT_POSITION_READS);
        outcomes.try_any(std::future::ready).await
    }
}

/// Whether `input` was committed when the `store` was as it is now. The Java client's `CommittedEnds` puts a key
/// and an end for each store last in the metadata.
fn was_committed_with(input: &InputOffset, changelog: &Topic, store: &wire::Description) -> bool {
    let key = u128::from_be_bytes(changelog.id) as u64 ^ store.incarnation;
    let entry = [key, store.applied].map(u64::to_be_bytes).concat();
    let metadata = BASE64_STANDARD.decode(&input.metadata).unwrap_or_default();
    metadata.rchunks_exact(entry.len()).any(|it| it == entry)
}

impl Shared {
    /// Fails as unavailable while a transaction has written a position, and its outcome does not show yet.
    fn decided_position(&self, task: &TaskId) -> Result<SavedPosition, LogError> {
        let lost =
            || invalid(format!("Kafka has no input position of {task}: see `tidemark position`"));
        let topic =
            self.describe(positions_name(&task.job), StoreFormat::Plain)?.ok_or_else(lost)?;
        let (_, written) = self.bounds_for(self.uncommitted_admin.inner(), &topic, task.index)?;
        if self.bounds(&topic, task.index)?.1 < written {
            return Err(LogError::Unavailable(format!("{} has an open transaction", topic.name)));
        }
        match SavedPosition::load(self, &topic, task.index)? {
            Found::Saved(saved) if !saved.starts_over => Ok(saved),
            _ => Err(lost()),
        }
    }

    fn has_records_from(&self, topic: &Topic, index: u32, from: Offset) -> Result<bool, LogError> {
        let (start, decided) = self.bounds(topic, index)?;
        let (_, written) = self.bounds_for(self.uncommitted_admin.inner(), topic, index)?;
        Ok(decided < written
            || self.first_record(topic, index, from.max(start)..decided, |_| ())?.is_some())
    }
}
