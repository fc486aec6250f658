//! Makes the changelogs of a clone.
//!
//! A new changelog lacks the clone's first rows, so no store may be filled from it alone. Each partition therefore
//! gets two *marks*, and is trimmed to the second. All that guards a store with a trimmed log then guards the clone.
//! Kafka Streams would replay a trimmed log into an empty store all the same, and the second mark stops that
//! until `rows` has written the rows.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use rdkafka::producer::FutureRecord;
use tidemark_client::LogError;
use tidemark_protocol::{Name, Offset, PartitionId};

use crate::clone::inputs::CloneInputs;
use crate::clone::row_batch::with_header;
use crate::clone::rows::ROW_OF;
use crate::connection::blocking_calls::{invalid, log_error, retry_async};
use crate::connection::librdkafka_ffi::Polled;
use crate::log::headers::{AFTER_MARKS, KEPT_MARK, MARK, MARK_KEY, is_late_mark};
use crate::log::kafka_log::Topic;
use crate::{KafkaLog, StoreFormat};

/// How a mark's header ends in a changelog that gets the snapshot's rows.
const WITH_ROWS: &str = " rows";
/// A changelog of the clone.
pub(crate) struct ClonedLog {
    /// The original job's.
    pub(crate) model: Topic,
    pub(crate) name: String,
    /// Names the snapshot, and its place in the job that it is of.
    origin: String,
    /// Those of Kafka Streams do, unless an earlier release has made them without.
    pub(crate) takes_rows: bool,
}

impl ClonedLog {
    /// For the store of the `first` partition, whose snapshot has this `id`.
    pub(crate) fn new(clone: &Name, first: &PartitionId, id: u64, model: Topic) -> Self {
        let store = model.format.name_in_job(first.store.as_str()).unwrap_or_default();
        let (name, origin) = (model.format.topic(clone, store), format!("{first} {id:016x}"));
        Self { takes_rows: model.format != StoreFormat::Plain, model, name, origin }
    }

    /// The same for a split. The Java client knows such a mark by how it begins.
    pub(crate) fn of_split(new: &Name, first: &PartitionId, id: u64, model: Topic) -> Self {
        let log = Self::new(new, first, id, model);
        Self { origin: format!("split {}", log.origin), ..log }
    }

    /// A record for partition `index` of its `topic`, which still needs a row's key and value.
    pub(crate) fn row_record(&self, topic: &Topic, index: u32) -> PlainRecord<'_> {
        with_header(marked_record(self, index), ROW_OF, &topic.id)
    }

    /// What the header of each record says that the command writes.
    pub(crate) fn mark(&self) -> String {
        format!("{}{}", self.origin, if self.takes_rows { WITH_ROWS } else { "" })
    }
}

/// The changelogs of a clone that is being made.
pub struct CloneLogs {
    pub(crate) log: KafkaLog,
    pub(crate) clone: Name,
    pub(crate) stores: BTreeMap<Name, (ClonedLog, Topic)>,
    pub(crate) inputs: CloneInputs,
    pub(crate) has_run: bool,
}

/// What a topic has that is to be a changelog of the clone.
pub(crate) enum Found {
    Nothing,
    OwnMarks {
        with_rows: bool,
    },
    /// Any marks are gone, so only another changelog or the cluster can tell whose it is.
    Trimmed,
}

pub(crate) fn not_of_this_clone(log: &ClonedLog) -> LogError {
    invalid(format!("{} exists, and is not of a clone of this snapshot", log.name))
}

pub(crate) type PlainRecord<'a> = FutureRecord<'a, [u8], [u8]>;

/// One that tells whose clone it is. It still needs a key and a value.
fn marked_record(log: &ClonedLog, index: u32) -> PlainRecord<'_> {
    let record = FutureRecord::to(&log.name).partition(index.cast_signed());
    with_header(record, MARK, log.mark().as_bytes())
}

impl KafkaLog {
    /// Whether the changelog has had any record but the command's own.
    pub(crate) async fn is_written_by_job(&self, log: &ClonedLog) -> Result<bool, LogError> {
        let Some(topic) = self.find(&log.name).await? else { return Ok(false) };
        let partitions = (0..topic.partitions).map(|index| (topic.clone(), index));
        self.any(partitions.collect(), |shared, (topic, index)| {
            let (start, end) = shared.bounds(&topic, index)?;
            let last = shared.last_record(&topic, index, start.max(AFTER_MARKS)..end, |it| {
                (!is_late_mark(it)).then(|| it.header(MARK).is_none())
            });
            // Records that are gone may have been the job's.
            Ok(last?.unwrap_or(start > AFTER_MARKS))
        })
        .await
    }

    /// Whether a command has written a clone's rows to the topic. Then the first two offsets of each partition
    /// had only marks.
    pub(crate) async fn has_rows_of_a_clone(&self, topic: &Topic) -> Result<bool, LogError> {
        let partitions = (0..topic.partitions).map(|index| (topic.clone(), index));
        self.any(partitions.collect(), |shared, (topic, index)| {
            let (start, end) = shared.bounds(&topic, index)?;
            let is_of_topic = |it: &Polled<'_>| it.header(ROW_OF) == Some(&topic.id);
            Ok(shared.first_record(&topic, index, start..end, is_of_topic)? == Some(true))
        })
        .await
    }

    /// Fails if the topic is another job's, or another clone's.
    pub(crate) async fn find_marks(&self, log: &ClonedLog) -> Result<Found, LogError> {
        let Some(topic) = self.find(&log.name).await? else { return Ok(Found::Nothing) };
        if topic.partitions != log.model.partitions {
            return Err(not_of_this_clone(log));
        }
        let (bounds, mut found) = (self.all_bounds(&topic).await?, Found::Nothing);
        for (index, (start, end)) in (0..).zip(bounds).filter(|(_, it)| it.1 > Offset::ZERO) {
            let topic = topic.clone();
            let mark = self.call(move |shared| shared.mark_at(&topic, index, start, end));
            let mark = mark.await.map_err(|error| match error {
                // Another command has just trimmed its first mark.
                LogError::Lost(why) => LogError::Unavailable(why),
                other => other,
            })?;
            match mark.as_deref().map(|it| it.strip_prefix(log.origin.as_bytes())) {
                Some(Some(rest)) => {
                    return Ok(Found::OwnMarks { with_rows: rest == WITH_ROWS.as_bytes() });
                }
                None if start > KEPT_MARK => found = Found::Trimmed,
                _ => return Err(not_of_this_clone(log)),
            }
        }
        Ok(found)
    }

    /// Makes the topic and writes its marks, as far as no earlier call has.
    pub(crate) async fn make_changelog(&self, log: &ClonedLog) -> Result<Topic, LogError> {
        let (config, takes_rows) = (&self.shared.config, log.takes_rows);
        // Kafka trims no topic that is only compacted, so it gets its real settings later.
        let kept =
            [("cleanup.policy", "delete"), ("retention.ms", "-1"), ("retention.bytes", "-1")];
        let topic = self.find_or_create(&log.name, &log.model, &kept).await?;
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
        let payload = (!takes_rows).then_some(log.origin.as_bytes());
        let mark = |index| PlainRecord { payload, ..marked_record(log, index).key(MARK_KEY) };
        let untrimmed = (0..).zip(&bounds).filter(|(_, (start, _))| *start < KEPT_MARK);
        let untrimmed = Vec::from_iter(untrimmed.map(|(index, _)| index));
        let lacking = (0..)
            .zip(bounds)
            .flat_map(|(index, (_, end))| (end.0..AFTER_MARKS.0).map(move |_| index));
        if !untrimmed.is_empty() {
            retry_async(config.timeout, || self.end_log_compaction(log, &kept)).await?;
        }
        self.write(lacking.map(mark).collect()).await?;
        retry_async(config.timeout, || self.trim_marks(&topic, untrimmed.clone(), KEPT_MARK))
            .await?;
        if !takes_rows {
            self.configure_as_model(log, &[]).await?;
        }
        Ok(topic)
    }

    /// A job that was started too early has made the topic itself, as a compacted one.
    async fn end_log_compaction(
        &self,
        log: &ClonedLog,
        changed: &[(&str, &str)],
    ) -> Result<(), LogError> {
        if !self.settings(&log.name).await?.is_compacted() {
            return Ok(());
        }
        self.configure_as_model(log, changed).await?;
        Err(LogError::Unavailable(format!("Kafka has yet to show the settings of {}", log.name)))
    }

    /// But for the `changed` settings.
    pub(crate) async fn configure_as_model(
        &self,
        log: &ClonedLog,
        changed: &[(&str, &str)],
    ) -> Result<(), LogError> {
        self.configure(&log.name, &self.own_settings(&log.model.name).await?, changed).await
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
