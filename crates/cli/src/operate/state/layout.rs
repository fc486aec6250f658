//! What a client has added to its job's keys and values. No I/O.

use std::ops::Range;

use anyhow::Result;
use tidemark_client::{KeyRange, Row};
use tidemark_protocol::{JobRow, StreamsStore};

use crate::exit_code::Exit;

/// In milliseconds, up to the year 2286. Kafka has -1 for none.
const TIMESTAMPS: Range<i64> = -1..10_000_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Layout {
    /// The rows as they are stored, which is how a Rust job sees them
    Plain,
    /// That kind of store of Kafka Streams
    KeyValue,
    /// That kind of store of Kafka Streams
    Window,
    /// That kind of store of Kafka Streams
    Session,
    /// The buffer of a `suppress()` of Kafka Streams
    Buffer,
}

impl Layout {
    pub fn streams(self) -> Option<StreamsStore> {
        match self {
            Self::Plain => None,
            Self::KeyValue => Some(StreamsStore::KeyValue),
            Self::Window => Some(StreamsStore::Window),
            Self::Session => Some(StreamsStore::Session),
            Self::Buffer => Some(StreamsStore::Buffer),
        }
    }

    /// That of the store with this name in Tidemark. `None` if it is plain or key-value.
    pub fn of_store(store: &str) -> Option<Self> {
        let kind = Some(StreamsStore::of_store(store));
        [Self::Window, Self::Session, Self::Buffer].into_iter().find(|it| it.streams() == kind)
    }

    /// For a store whose manifests do not name its client. Streams' values begin with a timestamp, but so may any.
    pub fn of_value(value: &[u8]) -> Result<Self> {
        match value.first_chunk().copied().map(i64::from_be_bytes) {
            Some(ms) if TIMESTAMPS.contains(&ms) => Err(Exit::Usage.because(
                "cannot tell which client wrote this store: give `--layout key-value` for Kafka \
                 Streams, or `--layout plain` for any other",
            )),
            _ => Ok(Self::Plain),
        }
    }

    pub fn row_keys(self, keys: &KeyRange) -> KeyRange {
        self.streams().map_or_else(|| keys.clone(), |it| it.row_keys(keys))
    }

    pub fn job_row(self, Row { key, value }: Row) -> Result<JobRow> {
        let Some(kind) = self.streams() else {
            return Ok(JobRow { key: key.into(), value: value.into(), ..JobRow::default() });
        };
        let why = "a row is not one of such a store of Kafka Streams: give `--layout plain`";
        kind.job_row(&key, &value).ok_or_else(|| Exit::Usage.because(why))
    }
}
