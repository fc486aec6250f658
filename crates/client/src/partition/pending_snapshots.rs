//! The snapshots that an owner has asked for, and that are not known to be durable. They are a part of its
//! tail, so a new primary is asked for them too. No I/O.

use std::collections::VecDeque;

use tidemark_protocol::{Offset, SnapshotId, wire};

use crate::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PendingSnapshot {
    pub(crate) id: SnapshotId,
    pub(crate) previous: Option<SnapshotId>,
    pub(super) offset: Offset,
    /// It goes with the segment that ends at its offset. Otherwise it follows that in an empty one.
    pub(super) is_in_segment: bool,
}

#[derive(Default)]
pub(crate) struct PendingSnapshots {
    /// Oldest first.
    pending: VecDeque<PendingSnapshot>,
    /// The last that the primary has named as durable.
    last_durable: Option<SnapshotId>,
}

impl PendingSnapshots {
    /// For a store whose open has named this as its last snapshot.
    pub(crate) fn after(last_durable: Option<SnapshotId>) -> Self {
        Self { pending: VecDeque::new(), last_durable }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub(crate) fn contains(&self, id: SnapshotId) -> bool {
        self.pending.iter().any(|snapshot| snapshot.id == id)
    }

    /// Whether a report that names `id` would say nothing of a new snapshot of that id.
    pub(crate) fn is_in_use(&self, id: SnapshotId) -> bool {
        self.contains(id) || self.last_durable == Some(id)
    }

    /// For a watch: the last durable one, if another is awaited.
    pub(crate) fn awaited_after(&self) -> Option<u64> {
        self.pending.front().map(|_| SnapshotId::number_or_zero(self.last_durable))
    }

    /// A segment that `has_left` without it may still arrive, so it cannot go with that one.
    pub(super) fn push(&mut self, id: SnapshotId, offset: Offset, has_left: bool) {
        let last = self.pending.back();
        let is_in_segment = !has_left && last.is_none_or(|last| last.offset < offset);
        let previous = last.map(|last| last.id).or(self.last_durable);
        self.pending.push_back(PendingSnapshot { id, previous, offset, is_in_segment });
    }

    /// The first that a primary at offset `applied` may not have been asked for.
    pub(super) fn next_from(&self, applied: Offset) -> Option<PendingSnapshot> {
        let is_ahead = |it: &&PendingSnapshot| {
            it.offset > applied || it.offset == applied && !it.is_in_segment
        };
        self.pending.iter().find(is_ahead).copied()
    }

    pub(super) fn progress(&mut self, progress: &wire::Progress) -> Result<(), Error> {
        self.last_durable = SnapshotId::new(progress.last_snapshot);
        if let Some(index) = self.pending.iter().position(|it| Some(it.id) == self.last_durable) {
            self.pending.drain(..=index);
        }
        match self.pending.front() {
            Some(it) if it.is_in_segment && progress.durable >= it.offset.0 => {
                Err(Error::malformed("it has passed a snapshot without taking it"))
            }
            _ => Ok(()),
        }
    }
}
