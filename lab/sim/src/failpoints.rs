//! Failpoints: pauses a process at a chosen step, which random timing would rarely hit.

use futures::channel::oneshot;
use parking_lot::Mutex;

use crate::machine::Process;

/// A step in a worker's or a node's work for one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failpoint {
    /// The log has told a worker that it is the owner, and the store has not heard of it.
    Opening,
    /// A node has opened a store for a worker, which has replayed nothing yet.
    Opened,
    /// The log has committed a worker's transaction, and the segment has not left.
    Committed,
    /// A node is about to write a compaction's output.
    Compacting,
    /// A compaction has committed a part of its output, and its node has not had the reply yet.
    Staged,
    /// A node is about to write a bundle.
    WritingManifest,
    /// A node is about to read a seal, mostly since it has stored a bundle.
    LookingForSeal,
    /// A node is about to delete files.
    Deleting,
}

/// A process that a failpoint has paused, and the task that it was working for.
pub(crate) struct Paused {
    pub(crate) process: Process,
    pub(crate) task: usize,
}

struct ArmedFailpoint {
    point: Failpoint,
    task: Option<usize>,
    catch: oneshot::Sender<Paused>,
}

#[derive(Default)]
pub(crate) struct Failpoints(Mutex<Vec<ArmedFailpoint>>);

impl Failpoints {
    /// Waits for the next process to reach `point`, for `task` if one is named.
    pub(crate) fn arm(&self, point: Failpoint, task: Option<usize>) -> oneshot::Receiver<Paused> {
        let (catch, paused) = oneshot::channel();
        self.0.lock().push(ArmedFailpoint { point, task, catch });
        paused
    }

    /// Pauses `process` if this failpoint is armed.
    pub(crate) fn trigger(&self, point: Failpoint, process: &Process, task: usize) -> bool {
        let mut failpoints = self.0.lock();
        failpoints.retain(|armed| !armed.catch.is_canceled());
        let waits =
            |armed: &ArmedFailpoint| armed.point == point && armed.task.is_none_or(|t| t == task);
        let Some(index) = failpoints.iter().position(waits) else { return false };
        failpoints.remove(index).catch.send(Paused::new(process.clone(), task)).is_ok()
    }
}

impl Paused {
    /// Pauses `process` until this is dropped.
    pub(crate) fn new(process: Process, task: usize) -> Self {
        process.pause();
        Self { process, task }
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        self.process.resume();
    }
}
