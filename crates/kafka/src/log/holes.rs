//! Tells offsets that log compaction has emptied from transaction markers. librdkafka delivers
//! neither, but its statistics count each marker as a message.

use std::time::Instant;

use parking_lot::Mutex;
use rdkafka::consumer::{Consumer, ConsumerContext};
use rdkafka::{ClientContext, Statistics, TopicPartitionList};
use tidemark_client::LogError;
use tidemark_protocol::{Offset, PartitionId};

use crate::KafkaLog;
use crate::connection::blocking_calls::log_error;
use crate::constants::FETCH_WAIT;
use crate::log::consumer_pool::GROUP;
use crate::log::kafka_log::Shared;

/// A report may have a fetch's offsets and not yet its messages. A hole shows in each.
const REPORTS_OF_A_HOLE: u32 = 25;

#[derive(Clone, Copy)]
struct Count {
    from: Offset,
    whole_until: Offset,
    /// How many reports in a row have had fewer messages than offsets.
    short_reports: u32,
}

struct Counter(Mutex<Count>);

impl ClientContext for Counter {
    fn stats(&self, report: Statistics) {
        let mut partitions = report.topics.values().flat_map(|topic| topic.partitions.values());
        let mut count = self.0.lock();
        let Some(read) = partitions.find(|it| it.next_offset > count.from.0.cast_signed()) else {
            return;
        };
        let next = Offset(read.next_offset.cast_unsigned());
        if read.rxmsgs < next.0 - count.from.0 {
            count.short_reports += 1;
        } else {
            (count.whole_until, count.short_reports) = (next, 0);
        }
    }
}

impl ConsumerContext for Counter {}

impl KafkaLog {
    pub(crate) async fn find_hole(
        &self,
        partition: &PartitionId,
        mut from: Offset,
        until: Offset,
    ) -> Result<bool, LogError> {
        while from < until {
            let _permit = self.shared.position_reads.acquire().await;
            let id = partition.clone();
            match self.call(move |shared| whole_until(shared, &id, from, until)).await? {
                Some(end) => from = end,
                None => return Ok(true),
            }
        }
        Ok(false)
    }
}

/// How far it has come towards `until` within one call's time. `None` if it has met a hole.
fn whole_until(
    shared: &Shared,
    partition: &PartitionId,
    from: Offset,
    until: Offset,
) -> Result<Option<Offset>, LogError> {
    let (since, topic) = (Instant::now(), shared.topic(partition, false)?);
    let mut count = Count { from, whole_until: from, short_reports: 0 };
    let consumer = shared.config.counting_consumer(GROUP, Counter(Mutex::new(count)))?;
    let (mut list, offset) =
        (TopicPartitionList::new(), rdkafka::Offset::Offset(from.0.cast_signed()));
    list.add_partition_offset(&topic.name, partition.task.index.cast_signed(), offset)
        .and_then(|()| consumer.assign(&list))
        .map_err(log_error)?;
    while count.whole_until < until && since.elapsed() < shared.config.timeout / 2 {
        match consumer.poll(FETCH_WAIT).transpose().map_err(log_error) {
            // It also tells of each broker that is down.
            Ok(_) | Err(LogError::Unavailable(_)) => count = *consumer.context().0.lock(),
            Err(error) => return Err(error),
        }
        if count.short_reports >= REPORTS_OF_A_HOLE {
            return Ok(None);
        }
    }
    if count.whole_until == from {
        let why = format!("the log of {partition} gives nothing beyond {from} yet");
        return Err(LogError::Unavailable(why));
    }
    Ok(Some(count.whole_until))
}
