//! The history of a run. Keys and values are numbers here; the workload encodes them as bytes.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A moment on a monotonic clock that all recording processes share.
pub type Micros = u64;

/// A key. Numbers sort as their bytes do.
pub type Key = u32;

/// A value. No two writes have the same, except for the empty one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Value(pub u64);

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v{:x}", self.0)
    }
}

/// A key and its value.
pub type Row = (Key, Value);

/// One successful open of a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnerId {
    /// The worker's process. A restarted worker is another.
    pub process: u16,
    /// Counts the opens of that process.
    pub open: u16,
}

impl fmt::Display for OwnerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "owner {}.{}", self.process, self.open)
    }
}

/// A put, or a delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// The key.
    pub key: Key,
    /// `None` deletes.
    pub value: Option<Value>,
    /// The record's own timestamp.
    pub timestamp_ms: u64,
}

/// A hash of a sequence of writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    count: u64,
    hash: u64,
}

impl FromIterator<Write> for Digest {
    fn from_iter<I: IntoIterator<Item = Write>>(writes: I) -> Self {
        let mix = |hash: u64, word: u64| {
            (hash.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        writes.into_iter().fold(Self { count: 0, hash: 0 }, |digest, write| {
            let value = write.value.map_or(u64::MAX - 1, |value| value.0);
            let words = [write.key.into(), value, write.timestamp_ms];
            Self { count: digest.count + 1, hash: words.into_iter().fold(digest.hash, mix) }
        })
    }
}

/// What a read asks for. Either way the answer is a list of rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// One key.
    Get(Key),
    /// Several.
    Range {
        /// The lowest key.
        start: Key,
        /// The first key beyond the range, if it has an end.
        end: Option<Key>,
        /// Highest key first.
        reverse: bool,
        /// The most rows.
        limit: usize,
    },
}

/// One entry of the history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// No sooner than the answer came, if there is one.
    pub at: Micros,
    /// What happened.
    pub event: Event,
}

/// Events of one process are in order. Those of different processes may pass each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// What an owner did.
    Owner {
        /// The task's number.
        task: u32,
        /// The owner.
        owner: OwnerId,
        /// The operation.
        op: OwnerOp,
    },
    /// The next stretch of a changelog partition.
    Log {
        /// The task's number.
        task: u32,
        /// The store's index.
        store: usize,
        /// The committed records, each with its offset.
        records: Vec<(u64, Write)>,
        /// Everything below this is decided, and has been recorded.
        end: u64,
    },
    /// What a node said about a partition.
    Partition {
        /// The task's number.
        task: u32,
        /// The store's index.
        store: usize,
        /// No later than the request left.
        sent: Micros,
        /// What was asked and answered.
        node_call: NodeCall,
    },
    /// A worker's process has ended, and all its events have been recorded.
    ProcessEnded(u16),
    /// Context for violation reports, such as a fault.
    Note(String),
    /// A broken promise that needs no checking, such as a crash or a deadline that passed.
    Broken(crate::Promise, String),
}

/// What an owner does, through the client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnerOp {
    /// The open succeeded.
    Opened {
        /// No later than the open began.
        began: Micros,
        /// Orders owners as the log fenced them, whether or not the client was told.
        log_epoch: u64,
        /// The epoch of each store.
        epochs: Vec<u64>,
        /// Each store's end when the log was fenced.
        ends: Vec<u64>,
        /// The input position that the client reports.
        position: Option<u64>,
    },
    /// A write in the open transaction. A transaction's first write to each store puts a value of
    /// its own, by which it is known in the log. It always writes to store 0, and its first value
    /// there is its input position.
    Wrote(usize, Write),
    /// A read of a store, and its answer.
    Read(usize, Query, Vec<Row>),
    /// The open transaction is about to be committed. This is recorded before it is sent.
    Submitted,
    /// The client confirmed the oldest unconfirmed commit. These are the log's ends after it.
    Confirmed(Vec<u64>),
    /// The open transaction was discarded.
    Aborted,
    /// The task was dropped, for this reason.
    Closed(String),
}

/// A request to a node, and its answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeCall {
    /// An external read.
    Read {
        /// The offset that the reader named.
        at_least: u64,
        /// The offset that the answer named.
        offset: u64,
        /// What was asked.
        query: Query,
        /// The answer.
        rows: Vec<Row>,
    },
    /// An open was granted.
    Granted {
        /// The new owner's epoch.
        epoch: u64,
        /// The log's end that the open named.
        log_end: u64,
        /// The partition as the open left it.
        state: Observation,
    },
    /// A primary reported its offsets.
    Offsets(Observation),
    /// An owner's segment.
    Segment {
        /// The epoch that it carried.
        epoch: u64,
        /// Its first offset.
        start: u64,
        /// The first offset beyond it.
        end: u64,
        /// Its records, unless it came in parts.
        digest: Option<Digest>,
        /// What the primary said.
        reply: Reply,
    },
    /// A request that no owner would send, which must be refused.
    Forged(Forgery, Reply),
    /// The store was dropped.
    Dropped,
    /// A call failed with `Corrupt`, and this message names one of the partition's objects.
    Corrupt(String),
}

/// A partition's offsets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    /// Rises whenever the partition is made anew.
    pub incarnation: u64,
    /// Readable now.
    pub applied: u64,
    /// In object storage.
    pub durable: u64,
    /// Stream time at `applied`, if the answer names it.
    pub stream_time_ms: Option<u64>,
}

/// How a node answered a request that would change a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// It was carried out.
    Accepted,
    /// It was refused for its epoch.
    Fenced,
    /// It was refused for its start.
    WrongOffset,
    /// It was refused by a node that is not the partition's primary.
    NotPrimary,
    /// It was refused for another reason.
    Refused,
}

/// What is wrong with a forged request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Forgery {
    /// A segment at the applied offset, of the epoch before the current one.
    OldEpoch,
    /// A segment at the applied offset, of an epoch that was never issued.
    FutureEpoch,
    /// A segment of the current epoch that starts below the durable offset and ends above applied.
    Overlap,
    /// A segment of the current epoch that starts beyond the log's end.
    Gap,
    /// An open on condition of an epoch that has passed.
    LateOpen,
    /// An import, after an owner has opened.
    LateImport,
}
