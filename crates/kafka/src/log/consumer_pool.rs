//! A pool of consumers. One that has read a range of offsets is kept, with what it prefetched, for
//! the next range.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rdkafka::TopicPartitionList;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::RDKafkaErrorCode;
use tidemark_client::LogError;
use tidemark_protocol::Offset;

use crate::connection::blocking_calls::{Disposable, coded_error, log_error};
use crate::connection::config::Isolation;
use crate::connection::librdkafka_ffi::Polled;
use crate::constants::{FETCH_WAIT, MAX_IDLE_CONSUMERS, POLL_TIMEOUT, TIERED_FETCH_WAIT};
use crate::log::kafka_log::Shared;
use crate::{KafkaConfig, StoreFormat};

/// librdkafka requires a group id. No consumer joins the group or commits to it.
pub(crate) const GROUP: &str = "tidemark-reader";

/// A topic, a partition and an offset.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Position {
    pub(crate) topic: String,
    /// What was read ahead of an earlier topic of the same name must not be used.
    pub(crate) topic_id: [u8; 16],
    pub(crate) partition: i32,
    pub(crate) offset: Offset,
}

struct PooledConsumer {
    consumer: Disposable<BaseConsumer>,
    fetch_wait: Duration,
    /// The ids of the topics whose leaders it knows.
    topics: BTreeSet<[u8; 16]>,
    /// Where it goes on, unless it has stopped fetching.
    next: Option<Position>,
}

#[derive(Default)]
pub(crate) struct ConsumerPool {
    idle: Mutex<VecDeque<PooledConsumer>>,
    has_tiered_topics: AtomicBool,
    /// A read has got nothing, maybe since its records are in tiered storage.
    reads_tiered_storage: AtomicBool,
}

impl ConsumerPool {
    /// Gives `take` the committed records from `from` on and below `until`, for as long as it wants
    /// more. Returns the offset below which there are no others. It blocks.
    pub(crate) fn read(
        &self,
        shared: &Shared,
        from: Position,
        until: Offset,
        take: impl FnMut(&Polled<'_>) -> Result<bool, LogError>,
    ) -> Result<Offset, LogError> {
        self.read_with(shared, Isolation::Committed, from, until, take)
    }

    /// The same at any `isolation`.
    pub(crate) fn read_with(
        &self,
        shared: &Shared,
        isolation: Isolation,
        from: Position,
        until: Offset,
        take: impl FnMut(&Polled<'_>) -> Result<bool, LogError>,
    ) -> Result<Offset, LogError> {
        let config = &shared.config;
        let is_tiered = self.reads_tiered_storage.load(Relaxed);
        let fetch_wait = if is_tiered { TIERED_FETCH_WAIT } else { FETCH_WAIT };
        let PooledConsumer { consumer, topics, .. } =
            self.consumer_at(config, &from, (fetch_wait, isolation))?;
        let (offset, refusal) = poll(&consumer, (from.offset, until), config.timeout / 2, take)?;
        if let Some(refusal) = refusal {
            // A deposed leader refuses what is beyond its own end. The next consumer may ask another.
            return if has_offset(shared, &from, offset)? { Ok(offset) } else { Err(refusal) };
        }
        if offset == from.offset && offset < until && self.has_tiered_topics.load(Relaxed) {
            self.reads_tiered_storage.store(true, Relaxed);
        }
        // Reads of aborted records are too rare to keep a consumer for.
        if isolation == Isolation::Uncommitted {
            consumer.unassign().map_err(log_error)?;
            return Ok(offset);
        }
        let next = (offset < until).then_some(Position { offset, ..from });
        if next.is_none() {
            consumer.unassign().map_err(log_error)?;
            // Each open reads its position, and hundreds may do so at once.
            if self.idle.lock().len() >= MAX_IDLE_CONSUMERS {
                return Ok(offset);
            }
        }
        self.idle.lock().push_back(PooledConsumer { consumer, fetch_wait, topics, next });
        Ok(offset)
    }

    /// Once a read gets nothing, its consumers will give a broker the time to read from there.
    pub(crate) fn expect_tiered_storage(&self) {
        self.has_tiered_topics.store(true, Relaxed);
    }

    /// Unassigns the idle consumers, so that they stop fetching.
    pub(crate) fn stop_prefetching(&self) {
        self.idle.lock().retain_mut(|pooled| {
            pooled.next.take().is_none() || pooled.consumer.unassign().is_ok()
        });
    }

    fn consumer_at(
        &self,
        config: &KafkaConfig,
        position: &Position,
        (fetch_wait, isolation): (Duration, Isolation),
    ) -> Result<PooledConsumer, LogError> {
        let pooled = if isolation == Isolation::Uncommitted {
            None
        } else {
            let mut idle = self.idle.lock();
            let at = |next| idle.iter().position(|pooled| pooled.next.as_ref() == next);
            let index =
                at(Some(position)).or(at(None)).or((idle.len() >= MAX_IDLE_CONSUMERS).then_some(0));
            index.and_then(|index| idle.remove(index))
        };
        let pooled = match pooled.filter(|pooled| pooled.fetch_wait >= fetch_wait) {
            Some(pooled) if pooled.next.as_ref() == Some(position) => return Ok(pooled),
            Some(mut pooled) => {
                // Otherwise it would look for the leaders only at its next scan, once a second. After
                // a failure it still does.
                if pooled.topics.insert(position.topic_id) {
                    _ = pooled.consumer.fetch_metadata(Some(&position.topic), POLL_TIMEOUT);
                }
                pooled
            }
            None => {
                let consumer = config.consumer_with_wait(GROUP, fetch_wait, isolation)?;
                PooledConsumer {
                    consumer,
                    fetch_wait,
                    topics: [position.topic_id].into(),
                    next: None,
                }
            }
        };
        let (mut list, offset) = (TopicPartitionList::new(), position.offset.0.cast_signed());
        list.add_partition_offset(
            &position.topic,
            position.partition,
            rdkafka::Offset::Offset(offset),
        )
        .and_then(|()| pooled.consumer.assign(&list))
        .map_err(log_error)?;
        Ok(pooled)
    }
}

impl Drop for ConsumerPool {
    /// Or the wrapper would log each end that they have met as an error.
    fn drop(&mut self) {
        self.stop_prefetching();
    }
}

fn has_offset(shared: &Shared, at: &Position, offset: Offset) -> Result<bool, LogError> {
    let topic = shared.describe(at.topic.clone(), StoreFormat::Plain)?;
    let Some(topic) = topic.filter(|topic| topic.id == at.topic_id) else { return Ok(false) };
    let admin = shared.uncommitted_admin.inner();
    let (start, end) = shared.bounds_for(admin, &topic, at.partition.cast_unsigned())?;
    Ok((start..=end).contains(&offset))
}

/// Markers, aborted records and what log compaction has removed are never delivered. They are known
/// to be passed once a later record comes, or the end. After `limit` it gives what it has, so that
/// a slow read is not given up with all its progress. The error is set if a broker has no such offset.
fn poll(
    consumer: &BaseConsumer,
    (from, until): (Offset, Offset),
    limit: Duration,
    mut take: impl FnMut(&Polled<'_>) -> Result<bool, LogError>,
) -> Result<(Offset, Option<LogError>), LogError> {
    let (mut reached, since) = (from, Instant::now());
    while reached < until
        && since.elapsed() < limit
        && let Some(polled) = Polled::next(consumer, POLL_TIMEOUT)
    {
        let offset = Offset(polled.offset().try_into().unwrap_or(0));
        match polled.code() {
            RDKafkaErrorCode::NoError if offset >= until => return Ok((until, None)),
            RDKafkaErrorCode::NoError if offset < reached => {
                return Err(LogError::Lost(format!("offset {offset} came after {reached}")));
            }
            RDKafkaErrorCode::NoError => {
                reached = offset.next();
                if !take(&polled)? {
                    break;
                }
            }
            RDKafkaErrorCode::PartitionEOF => reached = reached.max(offset.min(until)),
            code => {
                let why = String::from_utf8_lossy(polled.value().unwrap_or_default());
                let error = coded_error(code, why.into());
                use RDKafkaErrorCode::{AutoOffsetReset, OffsetOutOfRange};
                let is_out_of_range = matches!(code, AutoOffsetReset | OffsetOutOfRange);
                return if is_out_of_range { Ok((reached, Some(error))) } else { Err(error) };
            }
        }
    }
    Ok((reached, None))
}
