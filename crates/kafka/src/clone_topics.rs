//! Makes the changelogs of a clone.
//!
//! A new changelog lacks the clone's first rows, so no store may be filled from it alone. Each partition therefore
//! gets two *marks*, and is trimmed to the second. All that guards a store with a trimmed log then guards the clone.
//! Kafka Streams would replay a trimmed log into an empty store all the same, and the second mark stops that
//! until `clone_rows` has written the rows.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rdkafka::TopicPartitionList;
use rdkafka::admin::{AlterConfig, ConfigSource, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::FutureRecord;
use tidemark_client::LogError;
use tidemark_protocol::{Name, Offset, PartitionId, wire};

use crate::blocking_calls::{coded_error, invalid, log_error, retry_async, within};
use crate::changelog::{Shared, Topic};
use crate::constants::MAX_CONCURRENT_POSITION_READS;
use crate::librdkafka_ffi::Polled;
use crate::positions::replicas;
use crate::{KafkaLog, StoreFormat};

/// A mark's header. That names the snapshot, and its place in the job that it is of.
const MARK: &std::ffi::CStr = c"tidemark-clone-origin";
/// A mark's key. To a window or session store its end is the time 0, so a late mark moves no stream time.
const MARK_KEY: &[u8] = b"tidemark-clone-origin\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
/// Where a clone's changelog starts.
const KEPT_MARK: Offset = Offset(1);
/// Where the clone's own records start.
pub(crate) const AFTER_MARKS: Offset = Offset(2);

/// A changelog of the clone.
pub(crate) struct ClonedLog {
    /// The original job's.
    pub(crate) model: Topic,
    name: String,
    pub(crate) mark: String,
}

/// The changelogs of a clone that is being made.
pub struct CloneLogs {
    pub(crate) log: KafkaLog,
    pub(crate) clone: Name,
    pub(crate) stores: BTreeMap<Name, (ClonedLog, Topic)>,
    pub(crate) take_rows: bool,
}

/// What a topic has that is to be a changelog of the clone.
enum Found {
    Nothing,
    OwnMarks,
    /// Any marks have expired, so only another changelog can tell whose it is.
    Trimmed,
}

fn not_of_this_clone(log: &ClonedLog) -> LogError {
    invalid(format!("{} exists, and is not of a clone of this snapshot with these flags", log.name))
}

/// Whether a second command has written it, perhaps after a pause and into a running job's log. Marks need
/// fixed offsets, so they are in no transaction, and nothing fences them.
pub(crate) fn is_late_mark(record: &Polled<'_>) -> bool {
    record.key() == Some(MARK_KEY)
        && record.offset().cast_unsigned() >= AFTER_MARKS.0
        && record.header(MARK).is_some()
}

pub(crate) type PlainRecord<'a> = FutureRecord<'a, [u8], [u8]>;

/// One that tells whose clone it is. It still needs a key and a value.
pub(crate) fn marked_record(log: &ClonedLog, index: u32) -> PlainRecord<'_> {
    let header = Header { key: MARK.to_str().unwrap_or_default(), value: Some(&log.mark) };
    let headers = OwnedHeaders::new().insert(header);
    FutureRecord::to(&log.name).partition(index.cast_signed()).headers(headers)
}

impl KafkaLog {
    /// Makes the changelogs of the new job `clone`, and gives it the input positions of a snapshot. It finishes
    /// what an earlier call has begun. Those of Kafka Streams are to get the snapshot's rows, unless it `skips_rows`.
    /// If the job `has_stores` already, it fails unless an earlier call has begun.
    pub async fn prepare_clone(
        &self,
        clone: &Name,
        parts: &BTreeMap<PartitionId, wire::Snapshot>,
        skips_rows: bool,
        has_stores: bool,
    ) -> Result<CloneLogs, LogError> {
        let takes_rows = |model: &Topic| !skips_rows && model.format != StoreFormat::Plain;
        let (mut logs, mut is_begun, mut trimmed) = (BTreeMap::new(), false, None);
        for (partition, part) in parts {
            if !logs.contains_key(&partition.store) {
                let (model, store) = (self.topic(partition).await?, &partition.store);
                if parts.keys().filter(|it| it.store == *store).count() != model.partitions as usize
                {
                    return Err(invalid(format!(
                        "the snapshot lacks some partitions of {}",
                        model.name
                    )));
                }
                let name = model
                    .format
                    .topic(clone, model.format.name_in_job(store.as_str()).unwrap_or_default());
                let rows = if takes_rows(&model) { " rows" } else { "" };
                let mark = format!("{partition} {:016x}{rows}", part.id);
                let log = ClonedLog { model, name, mark };
                match retry_async(self.shared.config.timeout, || self.check_unused(&log)).await? {
                    Found::Nothing => {}
                    Found::OwnMarks => is_begun = true,
                    Found::Trimmed => trimmed = Some(not_of_this_clone(&log)),
                }
                logs.insert(store.clone(), log);
            }
        }
        let is_of_rust = logs.values().any(|log| log.model.format == StoreFormat::Plain);
        if has_stores && !is_begun {
            return Err(invalid(format!("the job {clone} exists: give the clone a new name")));
        } else if !is_begun {
            trimmed.map_or(Ok(()), Err)?;
            self.check_inputs(clone, is_of_rust, parts).await?;
        }
        let take_rows = logs.values().all(|log| takes_rows(&log.model));
        let topics = try_join_all(logs.values().map(|log| self.make(log, take_rows))).await?;
        match is_of_rust {
            true => self.set_positions(clone, &topics, parts).await?,
            false => self.set_offsets(clone, &topics, parts).await?,
        }
        let stores =
            logs.into_iter().zip(topics).map(|((store, log), topic)| (store, (log, topic)));
        Ok(CloneLogs {
            log: self.clone(),
            clone: clone.clone(),
            stores: stores.collect(),
            take_rows,
        })
    }

    /// Whether the clone has written to any of its changelogs. Late marks do not count.
    pub(crate) async fn has_run(&self, topics: &[Topic]) -> Result<bool, LogError> {
        for topic in topics {
            let ends = (0..).zip(self.all_bounds(topic).await?).map(|(index, it)| (index, it.1));
            for (index, end) in ends.filter(|&(_, end)| end > AFTER_MARKS) {
                let topic = topic.clone();
                let ends_with_mark = self.call(move |shared| {
                    let (start, decided) = shared.bounds(&topic, index)?;
                    Ok(start < end
                        && decided == end
                        && shared.mark_at(&topic, index, Offset(end.0 - 1), end)?.is_some())
                });
                if !ends_with_mark.await? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Fails if the topic is another job's, or another clone's.
    async fn check_unused(&self, log: &ClonedLog) -> Result<Found, LogError> {
        let Some(topic) = self.find(&log.name).await? else { return Ok(Found::Nothing) };
        if topic.partitions != log.model.partitions {
            return Err(not_of_this_clone(log));
        }
        let written =
            (0..).zip(self.all_bounds(&topic).await?).filter(|(_, (_, end))| *end > Offset::ZERO);
        match written.min_by_key(|(_, (start, _))| *start) {
            None => Ok(Found::Nothing),
            Some((index, (start, end))) => {
                let mark = self.call(move |shared| shared.mark_at(&topic, index, start, end));
                let mark = mark.await.map_err(|error| match error {
                    // Another command has just trimmed its first mark.
                    LogError::Lost(why) => LogError::Unavailable(why),
                    other => other,
                })?;
                match mark.as_deref() == Some(log.mark.as_bytes()) {
                    true => Ok(Found::OwnMarks),
                    false if start > KEPT_MARK => Ok(Found::Trimmed),
                    false => Err(not_of_this_clone(log)),
                }
            }
        }
    }

    async fn make(&self, log: &ClonedLog, takes_rows: bool) -> Result<Topic, LogError> {
        let config = &self.shared.config;
        let topic = retry_async(config.timeout, || self.find_or_create(log)).await?;
        let bounds = self.all_bounds(&topic).await?;
        if bounds.iter().any(|&(_, end)| end > AFTER_MARKS) {
            let is_whole = bounds.iter().all(|&(start, _)| start >= KEPT_MARK);
            let early = || {
                invalid(format!("{} was written before the clone was ready: delete it", log.name))
            };
            return is_whole.then_some(topic).ok_or_else(early);
        }
        // To RocksDB a late mark is a record like any other, so it had better be a delete. But log compaction
        // would remove a delete, so a mark that is to stay needs a value.
        let payload = (!takes_rows).then_some(log.mark.as_bytes());
        let mark = |index| PlainRecord { payload, ..marked_record(log, index).key(MARK_KEY) };
        let untrimmed = (0..).zip(&bounds).filter(|(_, (start, _))| *start < KEPT_MARK);
        let untrimmed = Vec::from_iter(untrimmed.map(|(index, _)| index));
        let lacking = (0..)
            .zip(bounds)
            .flat_map(|(index, (_, end))| (end.0..AFTER_MARKS.0).map(move |_| index));
        self.write(lacking.map(mark).collect()).await?;
        retry_async(config.timeout, || self.trim_marks(&topic, untrimmed.clone(), KEPT_MARK))
            .await?;
        if !takes_rows {
            self.configure_as_model(log).await?;
        }
        Ok(topic)
    }

    pub(crate) async fn configure_as_model(&self, log: &ClonedLog) -> Result<(), LogError> {
        let Shared { admin, config, .. } = &*self.shared;
        let settings = self.own_settings(&log.model.name).await?;
        let change = AlterConfig::new(ResourceSpecifier::Topic(&log.name));
        let change = settings.iter().fold(change, |change, (name, value)| change.set(name, value));
        let outcome =
            within(config.timeout, admin.alter_configs([&change], &config.admin_options())).await?;
        match outcome.map_err(log_error)?.pop() {
            Some(Err((_, code))) => {
                Err(coded_error(code, format!("cannot configure {}: {code}", log.name)))
            }
            _ => Ok(()),
        }
    }

    /// Kafka trims no topic that is only compacted, so it gets its real settings later.
    async fn find_or_create(&self, log: &ClonedLog) -> Result<Topic, LogError> {
        if let Some(topic) = self.find(&log.name).await? {
            return Ok(topic);
        }
        let (Shared { admin, config, .. }, model) = (&*self.shared, log.model.name.clone());
        let replicas =
            TopicReplication::Fixed(self.call(move |shared| replicas(shared, &model)).await?);
        let new = NewTopic::new(&log.name, log.model.partitions.cast_signed(), replicas);
        let own = self.own_settings(&log.model.name).await?;
        let own = own.iter().map(|(name, value)| (name.as_str(), value.as_str()));
        let kept =
            [("cleanup.policy", "delete"), ("retention.ms", "-1"), ("retention.bytes", "-1")];
        let settings = BTreeMap::from_iter(own.chain(kept));
        let new = settings.into_iter().fold(new, |new, (name, value)| new.set(name, value));
        let outcome =
            within(config.timeout, admin.create_topics([&new], &config.admin_options())).await?;
        Err(match outcome.map_err(log_error)?.pop() {
            Some(Err((_, code))) if code != RDKafkaErrorCode::TopicAlreadyExists => {
                coded_error(code, format!("cannot make {}: {code}", log.name))
            }
            _ => LogError::Unavailable(format!("Kafka has yet to show {}", log.name)),
        })
    }

    pub(crate) async fn trim_marks(
        &self,
        topic: &Topic,
        partitions: Vec<u32>,
        kept: Offset,
    ) -> Result<(), LogError> {
        let (Shared { admin, config, .. }, mut list) = (&*self.shared, TopicPartitionList::new());
        for index in partitions {
            let kept = rdkafka::Offset::Offset(kept.0.cast_signed());
            list.add_partition_offset(&topic.name, index.cast_signed(), kept).map_err(log_error)?;
        }
        if list.count() > 0 {
            let trimmed =
                within(config.timeout, admin.delete_records(&list, &config.admin_options()))
                    .await?;
            trimmed
                .and_then(|list| list.elements().iter().try_for_each(|it| it.error()))
                .map_err(log_error)?;
        }
        Ok(())
    }

    /// Those that the topic does not take from its brokers.
    async fn own_settings(&self, topic: &str) -> Result<Vec<(String, String)>, LogError> {
        let (Shared { admin, config, .. }, asked) =
            (&*self.shared, ResourceSpecifier::Topic(topic));
        let found =
            within(config.timeout, admin.describe_configs([&asked], &config.admin_options()))
                .await?;
        let found = found
            .map_err(log_error)?
            .pop()
            .and_then(Result::ok)
            .filter(|it| !it.entries.is_empty());
        let found = found.ok_or_else(|| {
            LogError::Unavailable(format!("Kafka did not tell the settings of {topic}"))
        })?;
        let own = found.entries.into_iter().filter(|it| it.source == ConfigSource::DynamicTopic);
        Ok(own.filter_map(|it| Some((it.name, it.value?))).collect())
    }

    pub(crate) async fn find(&self, topic: &str) -> Result<Option<Topic>, LogError> {
        let topic = topic.to_owned();
        self.call(|shared| shared.describe(topic, StoreFormat::Plain)).await
    }

    /// The start and the end of each partition, open transactions included.
    pub(crate) async fn all_bounds(
        &self,
        topic: &Topic,
    ) -> Result<Vec<(Offset, Offset)>, LogError> {
        let bounds = |index| {
            let topic = topic.clone();
            self.call(move |shared| {
                shared.bounds_for(shared.uncommitted_admin.inner(), &topic, index)
            })
        };
        stream::iter(0..topic.partitions)
            .map(bounds)
            .buffered(MAX_CONCURRENT_POSITION_READS)
            .try_collect()
            .await
    }

    async fn write(&self, records: Vec<PlainRecord<'_>>) -> Result<(), LogError> {
        let producer = self.shared.config.plain_producer()?;
        let send = async |record: PlainRecord<'_>| {
            let delivery = producer.send_result(record).map_err(|(error, _)| log_error(error))?;
            delivery.await.map_err(invalid)?.map_err(|(error, _)| log_error(error))
        };
        try_join_all(records.into_iter().map(send)).await.map(drop)
    }
}

impl Shared {
    /// The mark that a clone's changelog starts with, given its first offset and its end.
    pub(crate) fn clone_mark(
        &self,
        topic: &Topic,
        index: u32,
        (start, end): (Offset, Offset),
    ) -> Result<Option<Vec<u8>>, LogError> {
        if start == KEPT_MARK { self.mark_at(topic, index, start, end) } else { Ok(None) }
    }

    pub(crate) fn mark_at(
        &self,
        topic: &Topic,
        index: u32,
        at: Offset,
        end: Offset,
    ) -> Result<Option<Vec<u8>>, LogError> {
        Ok(self
            .first_record(topic, index, at..end.min(at.next()), |it| {
                it.header(MARK).map(Vec::from)
            })?
            .flatten())
    }
}
