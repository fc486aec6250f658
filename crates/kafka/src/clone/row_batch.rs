//! Turns a Kafka Streams store's rows back into changelog records, for a clone, a split and an export.

use std::ffi::CStr;

use rdkafka::message::Header;
use rdkafka::producer::DeliveryFuture;
use tidemark_client::{Error, LogError, Row};

use crate::StoreFormat;
use crate::clone::producer::CloneProducer;
use crate::clone::topics::PlainRecord;
use crate::constants::{ROW_BATCH_BYTES, ROW_BATCH_ROWS};
use crate::log::headers::{BUFFER_VERSION, TIME_ZERO};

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
            Ok(Some(send_record(producer, format, blank(), (&key, Some(value), time))?))
        })
    }
}

/// Sends a key, its value and its time in a `blank` record of a changelog. Without a value it is a delete.
pub(crate) fn send_record<'a>(
    producer: &CloneProducer,
    format: StoreFormat,
    blank: PlainRecord<'a>,
    (key, payload, time): (&'a [u8], Option<&'a [u8]>, i64),
) -> Result<DeliveryFuture, LogError> {
    let mut record = PlainRecord { payload, ..blank.key(key) };
    if format == StoreFormat::Buffer && payload.is_some() {
        record = with_header(record, BUFFER_VERSION.0, BUFFER_VERSION.1);
    }
    producer.send(match time {
        0 => with_header(record, TIME_ZERO, b"0").timestamp(1),
        time => record.timestamp(time),
    })
}
