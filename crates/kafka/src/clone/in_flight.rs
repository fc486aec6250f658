//! Writes records in flight to a new job's repartition topics, for a clone and for a split.

use futures::{Stream, TryStreamExt};
use rdkafka::message::{Header, OwnedHeaders};
use tidemark_client::{Error, LogError, Row};

use super::producer::CloneProducer;
use super::row_batch::RowBatch;
use super::topics::PlainRecord;
use crate::cut::in_flight::RecordInFlight;

/// A record with its topic and its partition.
type Placed = ((String, u32), RecordInFlight);

impl CloneProducer {
    /// In its open transaction, and in their order. `place` gives the record of each of the `rows` that is wanted.
    pub(crate) async fn send_in_flight(
        &self,
        mut rows: impl Stream<Item = Result<Row, Error>> + Unpin,
        place: impl Fn(&Row) -> Result<Option<Placed>, LogError>,
    ) -> Result<(), Error> {
        let mut queued = RowBatch::default();
        while let Some(row) = rows.try_next().await? {
            if let Some(((topic, partition), record)) = place(&row)? {
                let headers = record.headers.iter().fold(OwnedHeaders::new(), |all, it| {
                    all.insert(Header { key: &it.name, value: it.value.as_deref() })
                });
                let blank =
                    PlainRecord::to(&topic).partition(partition.cast_signed()).headers(headers);
                let (key, payload) = (record.key.as_deref(), record.value.as_deref());
                drop(self.send(PlainRecord {
                    key,
                    payload,
                    ..blank.timestamp(record.timestamp)
                })?);
            }
            if queued.push(row).is_some() {
                self.flush().await?;
            }
        }
        Ok(())
    }
}
