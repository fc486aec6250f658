//! What clients and the log say to each other. Records travel beside a message, as its payload.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_client::{Extent, LogError};
use tidemark_protocol::{ChangelogId, LogEpoch, Name, Offset, PartitionId, Records, TaskId};

/// Chosen at random when a shard's folder is first used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardId(pub u64);

/// The shards of one log, in the order that decides where a task lives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardList(pub Vec<ShardId>);

impl ShardList {
    /// Whether `id` is at `index`, and no shard is there twice.
    pub fn has_at(&self, id: ShardId, index: usize) -> bool {
        self.0.get(index) == Some(&id) && BTreeSet::from_iter(&self.0).len() == self.0.len()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Change(Change),
    Query(Query),
}

/// A request that is written to the write-ahead log, as it came, if it succeeds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Opens every connection. The first one fixes the shard's index for good.
    Join {
        shard_list: ShardList,
        index: usize,
    },
    Fence {
        task: TaskId,
        stores: Vec<Name>,
    },
    Write(Write),
    /// The log's own request, when a transaction has timed out.
    Expire(TaskId),
    Trim {
        partition: PartitionId,
        below: Offset,
    },
    Delete(Name),
}

/// Adds the payload's records to the open transaction, and perhaps ends it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub task: TaskId,
    pub epoch: LogEpoch,
    /// Counts the owner's writes from 1, so that one can be sent again without harm.
    pub sequence: u64,
    /// They make up the payload, in order. Each is for the owner's store at that index.
    pub batches: Vec<(usize, Batch)>,
    pub outcome: Option<Outcome>,
}

/// Describes some packed records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub count: u32,
    pub len_bytes: u32,
    pub checksum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Commit { position: u64 },
    Abort,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Identify,
    Confirm { task: TaskId, epoch: LogEpoch },
    Extent(PartitionId),
    Partitions(Name),
    Position(TaskId),
    Read { partition: PartitionId, from: Offset, until: Offset, max_bytes: usize },
}

pub type Answer = Result<Reply, Refusal>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Identity(ShardId, Option<ShardList>),
    Owned {
        epoch: LogEpoch,
        position: Option<u64>,
        bounds: Vec<Bounds>,
    },
    Ends(Vec<Offset>),
    Extent(Bounds),
    Partitions(Vec<(PartitionId, Bounds)>),
    Position(Option<u64>),
    /// The committed batches are the payload. The first and the last may reach beyond the read.
    Pieces(Vec<(Offset, Piece)>),
}

/// The request changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    Fenced,
    Lost(String),
    Invalid(String),
}

/// What a partition holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub shard: ShardId,
    /// How often the job's log has been deleted.
    pub deletions: u64,
    pub start: Offset,
    pub decided: Offset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    Committed(Batch, WalPosition),
    Aborted { count: u32 },
    Marker(LogEpoch, Outcome),
}

/// A position in the write-ahead log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalPosition {
    pub file: u64,
    pub byte: u64,
}

impl Batch {
    pub fn of(records: &Records) -> Self {
        let (count, len_bytes) = (records.len() as u32, records.bytes().len() as u32);
        Self { count, len_bytes, checksum: records.checksum() }
    }

    /// Takes the records that this describes off the front of `payload`, if they are there.
    pub fn take(self, payload: &mut Bytes) -> Option<Records> {
        let len = self.len_bytes as usize;
        let records =
            Records::parse((len <= payload.len()).then(|| payload.split_to(len))?).ok()?;
        (!records.is_empty() && Self::of(&records) == self).then_some(records)
    }
}

impl Request {
    /// Checks that `payload` is what the request says that it is.
    pub fn check(&self, payload: &Bytes) -> Result<(), Refusal> {
        let batches = match self {
            Self::Change(Change::Write(write)) => &write.batches[..],
            _ => &[],
        };
        let mut rest = payload.clone();
        if batches.iter().all(|(_, batch)| batch.take(&mut rest).is_some()) && rest.is_empty() {
            return Ok(());
        }
        Err(Refusal::Invalid("the records are not as the request describes them".into()))
    }
}

impl From<Bounds> for Extent {
    fn from(Bounds { shard, deletions, start, decided }: Bounds) -> Self {
        let id = [shard.0.to_be_bytes(), deletions.to_be_bytes()];
        Self {
            id: ChangelogId::new(id.as_flattened()).expect("16 bytes are few enough"),
            intact_from: start,
            replay_from: (start == Offset::ZERO).then_some(start),
            end: decided,
        }
    }
}

impl From<Refusal> for LogError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Fenced => Self::Fenced,
            Refusal::Lost(why) => Self::Lost(why),
            Refusal::Invalid(why) => Self::Invalid(why),
        }
    }
}
