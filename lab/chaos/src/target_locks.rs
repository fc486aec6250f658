//! Try-locks on the targets of faults, so that two faults do not undo each other's work.

use std::collections::BTreeSet;

use anyhow::ensure;
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Target {
    Task(u32),
    Worker(usize),
    Node(usize),
    /// The links to and from a node.
    NodeLinks(usize),
    LogLink(usize),
    Log,
    Storage,
    Clocks,
    Tokens,
}

#[derive(Default)]
pub(crate) struct TargetLocks(Mutex<BTreeSet<Target>>);

#[must_use = "the lock is released when it is dropped"]
pub(crate) struct TargetLock<'a>(&'a TargetLocks, Vec<Target>);

impl TargetLocks {
    /// Locks all or none.
    pub fn take(
        &self,
        targets: impl IntoIterator<Item = Target>,
    ) -> anyhow::Result<TargetLock<'_>> {
        let (mut taken, targets) = (self.0.lock(), Vec::from_iter(targets));
        ensure!(
            !targets.iter().any(|target| taken.contains(target)),
            "another fault has locked {targets:?}"
        );
        taken.extend(&targets);
        Ok(TargetLock(self, targets))
    }

    pub fn is_free(&self, target: Target) -> bool {
        !self.0.lock().contains(&target)
    }
}

impl Drop for TargetLock<'_> {
    fn drop(&mut self) {
        self.0.0.lock().retain(|target| !self.1.contains(target));
    }
}
