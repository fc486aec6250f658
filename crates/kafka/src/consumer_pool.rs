//! Consumers that read a stretch of a partition, and are kept for the next stretch.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use rdkafka::TopicPartitionList;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::RDKafkaErrorCode;
use tidemark_client::LogError;
use tidemark_protocol::Offset;

use crate::KafkaConfig;
use crate::blocking_calls::{coded_error, log_error};
use crate::librdkafka_ffi::Polled;

/// Beyond this many, the one that has been idle longest is used again, and loses its read-ahead.
const MAX_IDLE: usize = 16;
/// A read that hears nothing for this long gives what it has.
const WAIT: Duration = Duration::from_millis(500);
/// Only librdkafka wants one. No cursor joins it or commits to it.
const GROUP: &str = "tidemark-reader";

/// A record's place in Kafka.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Place {
    pub(crate) topic: String,
    /// What was read ahead of an earlier topic of the same name must not be used.
    pub(crate) topic_id: [u8; 16],
    pub(crate) partition: i32,
    pub(crate) offset: Offset,
}

struct Cursor {
    consumer: BaseConsumer,
    /// Where it goes on, unless it has stopped fetching.
    next: Option<Place>,
}

#[derive(Default)]
pub(crate) struct Cursors(Mutex<VecDeque<Cursor>>);

impl Cursors {
    /// Gives `take` the committed records from `from` on and below `until`, for as long as it wants
    /// more. Returns the offset below which there are no others. It blocks.
    pub(crate) fn read(
        &self,
        config: &KafkaConfig,
        from: Place,
        until: Offset,
        take: impl FnMut(&Polled<'_>) -> Result<bool, LogError>,
    ) -> Result<Offset, LogError> {
        let consumer = self.consumer_at(config, &from)?;
        let offset = poll(&consumer, from.offset, until, take)?;
        let next = (offset < until).then_some(Place { offset, ..from });
        if next.is_none() {
            consumer.unassign().map_err(log_error)?;
        }
        self.0.lock().push_back(Cursor { consumer, next });
        Ok(offset)
    }

    /// Stops those that are reading ahead for nobody.
    pub(crate) fn rest(&self) {
        self.0.lock().retain_mut(|cursor| {
            cursor.next.take().is_none() || cursor.consumer.unassign().is_ok()
        });
    }

    fn consumer_at(&self, config: &KafkaConfig, place: &Place) -> Result<BaseConsumer, LogError> {
        let cursor = {
            let mut idle = self.0.lock();
            let at = |next| idle.iter().position(|cursor| cursor.next.as_ref() == next);
            let index = at(Some(place)).or(at(None)).or((idle.len() >= MAX_IDLE).then_some(0));
            index.and_then(|index| idle.remove(index))
        };
        let consumer = match cursor {
            Some(Cursor { consumer, next }) if next.as_ref() == Some(place) => return Ok(consumer),
            Some(cursor) => cursor.consumer,
            None => config.consumer(GROUP)?,
        };
        let (mut list, offset) = (TopicPartitionList::new(), place.offset.0.cast_signed());
        list.add_partition_offset(&place.topic, place.partition, rdkafka::Offset::Offset(offset))
            .and_then(|()| consumer.assign(&list))
            .map_err(log_error)?;
        Ok(consumer)
    }
}

impl Drop for Cursors {
    /// Or the wrapper would log each end that they have met as an error.
    fn drop(&mut self) {
        self.rest();
    }
}

/// Markers, aborted records and what compaction has removed never show. They are known to be passed
/// once a later record comes, or the end.
fn poll(
    consumer: &BaseConsumer,
    from: Offset,
    until: Offset,
    mut take: impl FnMut(&Polled<'_>) -> Result<bool, LogError>,
) -> Result<Offset, LogError> {
    let mut reached = from;
    while reached < until
        && let Some(polled) = Polled::next(consumer, WAIT)
    {
        let offset = Offset(polled.offset().try_into().unwrap_or(0));
        match polled.code() {
            RDKafkaErrorCode::NoError if offset >= until => return Ok(until),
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
                return Err(coded_error(code, why.into()));
            }
        }
    }
    Ok(reached)
}
