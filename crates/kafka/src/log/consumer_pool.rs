//! A pool of consumers. One that has read a range of offsets is kept, with what it prefetched, for
//! the next range.

use std::collections::{BTreeMap, VecDeque};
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
    /// How many of each topic's partitions it knows the leaders of, by the topic's id. A topic may grow.
    topics: BTreeMap<[u8; 16], i32>,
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
        mut take: impl FnMut(&Polled<'_>) -> Result<bool, LogError>,
    ) -> Result<Offset, LogError> {
        Ok(self.read_each(shared, isolation, &[(from, until)], |_, polled| take(polled))?[0])
    }

    /// The same for `ranges` in several partitions of one topic, which share their fetches. `take` is told which
    /// range a record is of, and ends them all.
    pub(crate) fn read_each(
        &self,
        shared: &Shared,
        isolation: Isolation,
        ranges: &[(Position, Offset)],
        take: impl FnMut(usize, &Polled<'_>) -> Result<bool, LogError>,
    ) -> Result<Vec<Offset>, LogError> {
        let mut reached = Vec::from_iter(ranges.iter().map(|(from, _)| from.offset));
        let starts = ranges.iter().filter(|(from, until)| from.offset < *until);
        let starts = Vec::from_iter(starts.map(|(from, _)| from));
        if starts.is_empty() {
            return Ok(reached);
        }
        let config = &shared.config;
        let is_tiered = self.reads_tiered_storage.load(Relaxed);
        let fetch_wait = if is_tiered { TIERED_FETCH_WAIT } else { FETCH_WAIT };
        let PooledConsumer { consumer, topics, .. } =
            self.consumer_at(config, &starts, (fetch_wait, isolation))?;
        let refusal = poll(&consumer, (ranges, &mut reached), config.timeout / 2, take)?;
        if let Some((which, refusal)) = refusal {
            // A deposed leader refuses what is beyond its own end. The next consumer may ask another.
            let has_it = has_offset(shared, &ranges[which].0, reached[which])?;
            return if has_it { Ok(reached) } else { Err(refusal) };
        }
        let has_moved = ranges.iter().zip(&reached).any(|((from, _), at)| from.offset < *at);
        if !has_moved && self.has_tiered_topics.load(Relaxed) {
            self.reads_tiered_storage.store(true, Relaxed);
        }
        // Reads of aborted records are too rare to keep a consumer for.
        if isolation == Isolation::Uncommitted {
            consumer.unassign().map_err(log_error)?;
            return Ok(reached);
        }
        let next = match (ranges, &reached[..]) {
            ([(from, until)], &[offset]) if offset < *until => {
                Some(Position { offset, ..from.clone() })
            }
            _ => None,
        };
        if next.is_none() {
            consumer.unassign().map_err(log_error)?;
            // Each open reads its position, and hundreds may do so at once.
            if self.idle.lock().len() >= MAX_IDLE_CONSUMERS {
                return Ok(reached);
            }
        }
        self.idle.lock().push_back(PooledConsumer { consumer, fetch_wait, topics, next });
        Ok(reached)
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
        positions: &[&Position],
        (fetch_wait, isolation): (Duration, Isolation),
    ) -> Result<PooledConsumer, LogError> {
        let position = positions[0];
        let needed = positions.iter().fold(0, |count, it| count.max(it.partition + 1));
        let goes_on =
            |it: &PooledConsumer| it.next.as_ref().is_some_and(|next| positions == [next]);
        let pooled = if isolation == Isolation::Uncommitted {
            None
        } else {
            let mut idle = self.idle.lock();
            let index = idle.iter().position(goes_on);
            let index = index.or_else(|| idle.iter().position(|pooled| pooled.next.is_none()));
            let index = index.or((idle.len() >= MAX_IDLE_CONSUMERS).then_some(0));
            index.and_then(|index| idle.remove(index))
        };
        let pooled = match pooled.filter(|pooled| pooled.fetch_wait >= fetch_wait) {
            Some(pooled) if goes_on(&pooled) => return Ok(pooled),
            Some(mut pooled) => {
                // Otherwise it would look for the leaders only at its next scan, once a second. After
                // a failure it still does.
                if pooled.topics.get(&position.topic_id).is_none_or(|&known| known < needed) {
                    let found = pooled.consumer.fetch_metadata(Some(&position.topic), POLL_TIMEOUT);
                    let count =
                        found.ok().and_then(|it| Some(it.topics().first()?.partitions().len()));
                    pooled.topics.insert(position.topic_id, needed.max(count.unwrap_or(0) as i32));
                }
                pooled
            }
            None => {
                let consumer = config.consumer_with_wait(GROUP, fetch_wait, isolation)?;
                PooledConsumer {
                    consumer,
                    fetch_wait,
                    topics: [(position.topic_id, needed)].into(),
                    next: None,
                }
            }
        };
        let mut list = TopicPartitionList::new();
        for Position { topic, partition, offset, .. } in positions {
            let offset = rdkafka::Offset::Offset(offset.0.cast_signed());
            list.add_partition_offset(topic, *partition, offset).map_err(log_error)?;
        }
        pooled.consumer.assign(&list).map_err(log_error)?;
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
/// to be passed once a later record comes, or the end. After `limit` it stops at what it has `reached`, so that
/// a slow read is not given up with all its progress. Returns the range, if any, whose offset a broker lacks.
fn poll(
    consumer: &BaseConsumer,
    (ranges, reached): (&[(Position, Offset)], &mut [Offset]),
    limit: Duration,
    mut take: impl FnMut(usize, &Polled<'_>) -> Result<bool, LogError>,
) -> Result<Option<(usize, LogError)>, LogError> {
    let unfinished = ranges.iter().enumerate().filter(|(_, (from, until))| from.offset < *until);
    let mut unfinished = BTreeMap::from_iter(unfinished.map(|(which, it)| (it.0.partition, which)));
    let since = Instant::now();
    while !unfinished.is_empty()
        && since.elapsed() < limit
        && let Some(polled) = Polled::next(consumer, POLL_TIMEOUT)
    {
        use RDKafkaErrorCode::{AutoOffsetReset, NoError, OffsetOutOfRange, PartitionEOF};
        let (code, which) = (polled.code(), unfinished.get(&polled.partition()).copied());
        if !matches!(code, NoError | PartitionEOF) {
            let why = String::from_utf8_lossy(polled.value().unwrap_or_default());
            let error = coded_error(code, why.into());
            match (code, which) {
                (AutoOffsetReset | OffsetOutOfRange, Some(it)) => return Ok(Some((it, error))),
                (AutoOffsetReset | OffsetOutOfRange, None) => {}
                _ => return Err(error),
            }
        }
        let Some(which) = which else { continue };
        let offset = Offset(polled.offset().try_into().unwrap_or(0));
        let (at, until) = (&mut reached[which], ranges[which].1);
        if code == PartitionEOF || offset >= until {
            *at = offset.clamp(*at, until);
        } else if offset < *at {
            return Err(LogError::Lost(format!("offset {offset} came after {at}")));
        } else {
            *at = offset.next();
            if !take(which, &polled)? {
                break;
            }
        }
        if *at == until {
            unfinished.remove(&polled.partition());
        }
    }
    Ok(None)
}
