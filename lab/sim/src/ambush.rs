//! Failpoints: pauses a process at a chosen step, which random timing would rarely hit.

use futures::channel::oneshot;
use parking_lot::Mutex;

use crate::machine::Process;

/// A step in a worker's or a node's work for one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Moment {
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
    /// A node is about to write a manifest by compare-and-swap.
    Swapping,
    /// A node is about to delete files.
    Deleting,
}

/// A process that a failpoint has paused, and the task that it was working for.
pub(crate) struct Caught {
    pub(crate) process: Process,
    pub(crate) task: usize,
}

struct Ambush {
    moment: Moment,
    task: Option<usize>,
    catch: oneshot::Sender<Caught>,
}

#[derive(Default)]
pub(crate) struct Ambushes(Mutex<Vec<Ambush>>);

impl Ambushes {
    /// Waits for the next process to reach `point`, for `task` if one is named.
    pub(crate) fn lay(&self, moment: Moment, task: Option<usize>) -> oneshot::Receiver<Caught> {
        let (catch, caught) = oneshot::channel();
        self.0.lock().push(Ambush { moment, task, catch });
        caught
    }

    /// Pauses `process` if this failpoint is armed.
    pub(crate) fn spring(&self, moment: Moment, process: &Process, task: usize) -> bool {
        let mut ambushes = self.0.lock();
        ambushes.retain(|ambush| !ambush.catch.is_canceled());
        let waits =
            |ambush: &Ambush| ambush.moment == moment && ambush.task.is_none_or(|t| t == task);
        let Some(index) = ambushes.iter().position(waits) else { return false };
        ambushes.remove(index).catch.send(Caught::new(process.clone(), task)).is_ok()
    }
}

impl Caught {
    /// Pauses `process` until this is dropped.
    pub(crate) fn new(process: Process, task: usize) -> Self {
        process.pause();
        Self { process, task }
    }
}

impl Drop for Caught {
    fn drop(&mut self) {
        self.process.resume();
    }
}
