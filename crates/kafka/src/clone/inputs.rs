//! Gives a clone the input positions of its snapshot. It never moves a position that the clone has.

use futures::Stream;
use tidemark_client::{Error, LogError, Row};
use tidemark_protocol::Name;

use crate::KafkaLog;
use crate::clone::offsets::CloneOffsets;
use crate::clone::positions::ClonePositions;
use crate::clone::producer::CloneProducer;
use crate::log::kafka_log::Topic;

/// Where a clone is to start in its input.
pub(crate) enum CloneInputs {
    Streams(CloneOffsets),
    Rust(ClonePositions),
}

/// How the positions that Kafka has for a clone compare with its snapshot's.
#[derive(Default)]
pub(crate) struct Comparison {
    pub(crate) exist: bool,
    pub(crate) are_lacking: bool,
    /// What shows that the job has been started, if anything does.
    pub(crate) trace_of_a_run: Option<String>,
}

impl CloneInputs {
    pub(crate) async fn compare(
        &self,
        log: &KafkaLog,
        clone: &Name,
    ) -> Result<Comparison, LogError> {
        match self {
            Self::Streams(offsets) => offsets.compare(log, clone).await,
            Self::Rust(positions) => positions.compare(log, clone).await,
        }
    }

    /// Fails if the input has lost records that the clone has yet to read. Only Streams' input is known.
    pub(crate) async fn check_records(&self, log: &KafkaLog, clone: &Name) -> Result<(), LogError> {
        let Self::Streams(offsets) = self else { return Ok(()) };
        offsets.check_records(log, clone).await
    }

    pub(crate) async fn set_lacking(
        &self,
        log: &KafkaLog,
        clone: &Name,
        producer: &CloneProducer,
        in_flight: impl Stream<Item = Result<Row, Error>> + Unpin,
    ) -> Result<(), Error> {
        match self {
            Self::Streams(offsets) => offsets.set_lacking(log, clone, producer, in_flight).await,
            Self::Rust(positions) => Ok(positions.save(log, clone, producer, &[]).await?),
        }
    }

    /// The job's topics whose counterparts get the records in flight.
    pub(crate) async fn written_models(&self, log: &KafkaLog) -> Result<Vec<Topic>, LogError> {
        match self {
            Self::Streams(offsets) if offsets.has_records_in_flight => {
                offsets.internal_models(log).await
            }
            _ => Ok(Vec::new()),
        }
    }

    /// A Rust job's positions name its `changelogs`, once those exist.
    pub(crate) async fn tie_to(
        &self,
        log: &KafkaLog,
        clone: &Name,
        producer: &CloneProducer,
        changelogs: &[Topic],
    ) -> Result<(), LogError> {
        let Self::Rust(positions) = self else { return Ok(()) };
        positions.save(log, clone, producer, changelogs).await
    }
}
