//! The messages between the run and a worker. They go over pipes, which keep what was written
//! before a kill.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_checker::Entry;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::Workload;
use crate::clock::Clock;

/// The first message to a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WorkerConfig {
    pub process: u16,
    pub seed: u64,
    pub clock: Clock,
    pub job: String,
    pub workload: Workload,
    pub tasks: u32,
    pub task_operations_per_s: u64,
    /// Whether the run has faults after which a call may fail.
    pub expects_errors: bool,
    pub logs: Vec<String>,
    /// The address that each node advertises, and the one by which this worker reaches it.
    pub nodes: BTreeMap<String, String>,
}

/// What a worker is to do with one task.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum WorkerCommand {
    Assign(Assignment),
    /// Whether to keep the task open without using it.
    Idle(bool),
    Arm(Failpoint),
    /// Disarms a failpoint. If a newer owner has opened, what it has delayed is delivered now.
    Release {
        failpoint: Failpoint,
        superseded: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Assignment {
    /// Flush and close.
    #[default]
    Leave,
    /// Go on until fenced, like a worker that has missed a rebalance.
    Zombie,
    /// Open, and open again after any error.
    Own,
}

/// Forces an interleaving that random faults would rarely produce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Failpoint {
    /// Delays every segment.
    Segment,
    /// Delays every open.
    Open,
    /// Delays the replay.
    Replay,
    /// The next commit happens, and its answer is lost.
    CommitAnswer,
    /// The next commit is lost on its way to the log.
    Commit,
    /// A prefetch is answered only after later writes to its keys have left the tail.
    ReadAnswer,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Presence {
    #[default]
    Absent,
    Busy,
    Idle,
}

/// From a worker. A frame holds several.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum WorkerEvent {
    Entry(Entry),
    Presence(u32, Presence),
    Triggered(u32, Failpoint),
    /// What a failpoint delayed has been delivered.
    Delivered(u32),
    /// One of the client's own counters has risen by this much.
    Counted(String, u64),
}

pub(crate) fn frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).expect("messages are plain data");
    let len = u32::try_from(frame.len() - 4).expect("a frame is far below 4 GiB");
    frame[..4].copy_from_slice(&len.to_be_bytes());
    frame
}

/// `None` at the pipe's end, also if that is in the middle of a frame.
pub(crate) async fn next<T: DeserializeOwned>(pipe: &mut (impl AsyncRead + Unpin)) -> Option<T> {
    let mut frame = vec![0; pipe.read_u32().await.ok()? as usize];
    pipe.read_exact(&mut frame).await.ok()?;
    Some(postcard::from_bytes(&frame).expect("both ends are the same program"))
}
