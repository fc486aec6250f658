//! The records that a job's tasks had written to each other, and had yet to read, as rows of its snapshot.
//!
//! A row's key is the topic's name after the job's, a zero byte, the partition and the offset. So the rows of one
//! partition are in its order, and fit a clone of any name.

use std::ops::Range;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use prost::Message;
use tidemark_client::{Error, LogError, Row};
use tidemark_protocol::{MAX_VALUE_BYTES, Name, Offset};

use crate::connection::blocking_calls::invalid;
use crate::connection::librdkafka_ffi::Polled;
use crate::constants::{IN_FLIGHT_READ_BYTES, MAX_IDLE_CONSUMERS, MAX_IN_FLIGHT_BYTES};
use crate::cut::pause::TaskLinks;
use crate::cut::standstill::Standstill;
use crate::log::kafka_log::Topic;

/// A row's value. Snapshots and backups keep it, so its fields keep their numbers.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct RecordInFlight {
    #[prost(int64, tag = "1")]
    pub(crate) timestamp: i64,
    #[prost(bytes = "vec", optional, tag = "2")]
    pub(crate) key: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = "3")]
    pub(crate) value: Option<Vec<u8>>,
    #[prost(message, repeated, tag = "4")]
    pub(crate) headers: Vec<RecordHeader>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct RecordHeader {
    #[prost(string, tag = "1")]
    pub(crate) name: String,
    #[prost(bytes = "vec", optional, tag = "2")]
    pub(crate) value: Option<Vec<u8>>,
}

impl RecordInFlight {
    /// The record of a `row`, with its topic and partition in `job`.
    pub(crate) fn parse(job: &Name, row: &Row) -> Result<((String, u32), Self), LogError> {
        let place = row.key.split_last_chunk::<8>().and_then(|(rest, _)| {
            let (name, partition) = rest.split_last_chunk()?;
            let name = str::from_utf8(name.strip_suffix(&[0])?).ok()?;
            Some((format!("{job}{name}"), u32::from_be_bytes(*partition)))
        });
        let parsed = place.zip(Self::decode(&row.value[..]).ok());
        parsed.ok_or_else(|| invalid("the snapshot has a record in flight that cannot be parsed"))
    }
}

/// `name` is that of its topic, after the job's.
fn row((name, partition): (&str, u32), polled: &Polled<'_>) -> Result<Row, LogError> {
    let header =
        |(name, value): (_, Option<&[u8]>)| RecordHeader { name, value: value.map(Vec::from) };
    let record = RecordInFlight {
        timestamp: polled.timestamp(),
        key: polled.key().map(Vec::from),
        value: polled.value().map(Vec::from),
        headers: polled.headers().into_iter().map(header).collect(),
    };
    // librdkafka would replace that time with the present.
    if record.timestamp == 0 || record.encoded_len() > MAX_VALUE_BYTES {
        return Err(invalid(
            "a record between its tasks had the timestamp 0, or over 8 MiB. Take another",
        ));
    }
    let key = [name.as_bytes(), &[0], &partition.to_be_bytes(), &polled.offset().to_be_bytes()];
    Ok(Row { key: key.concat().into(), value: record.encode_to_vec().into() })
}

impl TaskLinks {
    /// All that was in flight `at` that place. It fails as invalid if no clone could be given those records.
    pub fn records_in_flight(&self, at: &Standstill) -> impl Stream<Item = Result<Row, Error>> {
        let mut unread = Vec::new();
        for topic in &self.topics {
            for index in 0..topic.partitions {
                let place = (topic.name.clone(), index);
                // Only what has been committed is purged.
                let from = at.offsets.get(&place).map_or(Offset::ZERO, |it| Offset(it.offset));
                unread.push((topic, index, from..at.ends[&place]));
            }
        }
        let batches = move |(topic, index, offsets)| {
            let next = move |offsets| self.read(topic, index, offsets);
            Box::pin(stream::try_unfold(offsets, next))
        };
        let mut total_bytes = 0;
        let within_limit = move |rows: Result<Vec<Row>, LogError>| {
            let rows = rows?;
            total_bytes += rows.iter().map(|it| it.value.len()).sum::<usize>();
            if total_bytes > MAX_IN_FLIGHT_BYTES {
                return Err(Error::Invalid(format!(
                    "over {} MiB were on their way between its tasks. Take another once those have \
                     caught up",
                    MAX_IN_FLIGHT_BYTES >> 20
                )));
            }
            Ok(stream::iter(rows).map(Ok))
        };
        let all = stream::iter(unread).flat_map_unordered(MAX_IDLE_CONSUMERS, batches);
        all.map(within_limit).try_flatten()
    }

    /// The first rows of these `offsets`, and the offsets that are left. `None` if there are none.
    async fn read(
        &self,
        topic: &Topic,
        index: u32,
        offsets: Range<Offset>,
    ) -> Result<Option<(Vec<Row>, Range<Offset>)>, LogError> {
        if offsets.is_empty() {
            return Ok(None);
        }
        let (topic, job_bytes) = (topic.clone(), self.job.as_str().len());
        let read = self.log.call(move |shared| {
            let (mut rows, mut size_bytes) = (Vec::new(), 0);
            let reached = shared.read_some(&topic, index, offsets.clone(), |polled| {
                size_bytes +=
                    rows.push_mut(row((&topic.name[job_bytes..], index), polled)?).value.len();
                Ok(size_bytes < IN_FLIGHT_READ_BYTES)
            })?;
            Ok(Some((rows, reached..offsets.end)))
        });
        read.await
    }
}
