//! Turns a Kafka Streams store's rows back into changelog records, for `clone_rows` and `export`.

use std::ffi::CStr;

use rdkafka::message::Header;
use rdkafka::producer::DeliveryFuture;
use tidemark_client::{Error, Row};

use crate::StoreFormat;
use crate::clone_producer::CloneProducer;
use crate::clone_topics::PlainRecord;
use crate::constants::{ROW_BATCH_BYTES, ROW_BATCH_ROWS};
use crate::librdkafka_ffi::Polled;

/// librdkafka replaces a time of 0 with the present. So such a row is written with 1 ms, and this header.
const TIME_ZERO: &CStr = c"tidemark-clone-time";
/// Without this header, Streams would read a value of `suppress()` in an earlier format.
const BUFFER_VERSION: (&CStr, &[u8]) = (c"v", &[3]);

/// The time of a record in a Kafka Streams changelog.
pub(crate) fn time_of(record: &Polled<'_>) -> i64 {
    match record.timestamp() {
        1 if record.header(TIME_ZERO).is_some() => 0,
        time => time,
    }
}

/// Whether it has the format in which `suppress()` has logged its values since Kafka 2.6.
pub(crate) fn is_of_buffer(record: &Polled<'_>) -> bool {
    record.header(BUFFER_VERSION.0) == Some(BUFFER_VERSION.1)
}

pub(crate) fn with_header<'a>(
    mut record: PlainRecord<'a>,
    name: &CStr,
    value: &[u8],
) -> PlainRecord<'a> {
    let header = Header { key: name.to_str().unwrap_or_default(), value: Some(value) };
    let headers = record.headers.take().unwrap_or_default().insert(header);
    record.headers(headers)
}

/// The rows of one transaction.
#[derive(Default)]
pub(crate) struct RowBatch {
    pub(crate) rows: Vec<Row>,
    size_bytes: usize,
}

impl RowBatch {
    /// Once it is full, this returns it and begins the next.
    pub(crate) fn push(&mut self, row: Row) -> Option<Self> {
        self.size_bytes += row.key.len() + row.value.len();
        self.rows.push(row);
        let is_full = self.size_bytes >= ROW_BATCH_BYTES || self.rows.len() >= ROW_BATCH_ROWS;
        is_full.then(|| std::mem::take(self))
    }

    /// Begins a transaction, and sends each row in a `blank` record. Returns the delivery of the last.
    pub(crate) fn send<'a>(
        self,
        producer: &CloneProducer,
        format: StoreFormat,
        blank: impl Fn() -> PlainRecord<'a>,
    ) -> Result<Option<DeliveryFuture>, Error> {
        producer.begin()?;
        self.rows.iter().try_fold(None, |_, row| {
            let (key, value, time) = format.record(&row.key, &row.value)?;
            let mut record = blank().key(&key[..]).payload(value);
            if format == StoreFormat::Buffer {
                record = with_header(record, BUFFER_VERSION.0, BUFFER_VERSION.1);
            }
            Ok(Some(producer.send(match time {
                0 => with_header(record, TIME_ZERO, b"0").timestamp(1),
                time => record.timestamp(time),
            })?))
        })
    }
}
