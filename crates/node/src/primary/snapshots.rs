//! The changes to a partition's snapshots that its primary has accepted, and that are not durable yet.
//!
//! A segment that takes a snapshot seals a flush, so that no later one is in it. Each mark or release goes with
//! the next flush that starts, and with no later one, which might meet another snapshot of the same id.

use std::collections::{BTreeSet, VecDeque};

use tidemark_protocol::{
    Epoch, Invalid, MAX_SNAPSHOTS, Offset, PartitionId, Reason, Refusal, SnapshotId, wire,
};
use tidemark_tree::{SnapshotChanges, View};

use super::snapshot_gate::SnapshotGate;
use super::{PrimaryPartition, State};
use crate::constants::{OPEN_TIMEOUT, SNAPSHOT_UPDATE_DELAY};

#[derive(Default)]
pub(super) struct PendingSnapshots {
    /// Those of each flush that has started, oldest first.
    flushing: VecDeque<SnapshotChanges>,
    /// Those that wait for the next flush.
    waiting: SnapshotChanges,
    /// The id of a copy that is being committed, which no flush does, and the name that it takes.
    pub copying: Option<(SnapshotId, Option<String>)>,
}

/// The snapshot that a segment asks for.
pub(super) struct NewSnapshot {
    pub id: SnapshotId,
    pub previous: Option<SnapshotId>,
    /// Set if it answers an operator's request.
    pub cut: Option<Box<wire::Cut>>,
}

/// A checked `wire::UpdateSnapshots`.
pub(crate) struct CheckedUpdate {
    complete: BTreeSet<SnapshotId>,
    release: BTreeSet<SnapshotId>,
    flush: bool,
    only_without_log: bool,
}

impl PendingSnapshots {
    /// Whether a flush would have any to carry out.
    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// For a flush that starts now.
    pub fn start(&mut self, take: Option<SnapshotId>) -> SnapshotChanges {
        let changes = SnapshotChanges { take, ..std::mem::take(&mut self.waiting) };
        self.flushing.push_back(changes.clone());
        changes
    }

    /// The oldest flush is durable.
    pub fn finish(&mut self) {
        self.flushing.pop_front();
        self.flushing.shrink_to_fit();
    }

    /// The newest flush will not be published. It takes no snapshot, and its other changes wait for the next.
    pub fn abandon(&mut self) {
        self.waiting = self.flushing.pop_back().unwrap_or_default().followed_by(&self.waiting);
    }

    fn any(&self, is_it: impl FnMut(&SnapshotChanges) -> bool) -> bool {
        self.flushing.iter().chain([&self.waiting]).any(is_it)
    }

    /// Whether any snapshot is yet to be marked or released.
    pub fn has_updates(&self) -> bool {
        self.any(|it| !it.complete.is_empty()) || self.is_releasing_any()
    }

    pub fn taking(&self) -> impl Iterator<Item = SnapshotId> {
        self.flushing.iter().filter_map(|it| it.take)
    }

    pub fn is_taking(&self, id: SnapshotId) -> bool {
        self.any(|it| it.take == Some(id))
    }

    pub fn is_labelling(&self, id: SnapshotId) -> bool {
        self.any(|it| it.labels.contains_key(&id))
    }

    pub fn label(&mut self, id: SnapshotId, label: wire::SnapshotLabel) {
        self.waiting.labels.insert(id, label.into());
    }

    pub fn mark_complete(&mut self, id: SnapshotId) {
        if !self.is_completing(id) {
            self.waiting.complete.insert(id);
        }
    }

    pub fn is_completing(&self, id: SnapshotId) -> bool {
        self.any(|it| it.complete.contains(&id))
    }

    pub fn release(&mut self, id: SnapshotId) {
        if !self.is_releasing(id) {
            self.waiting.release.insert(id);
        }
    }

    pub fn is_releasing_any(&self) -> bool {
        self.any(|it| !it.release.is_empty())
    }

    pub fn is_releasing(&self, id: SnapshotId) -> bool {
        self.any(|it| it.release.contains(&id))
    }

    /// Releases those of `view`, and those that are being taken.
    pub fn release_all(&mut self, view: Option<&View>) {
        let durable = view.iter().flat_map(|view| view.snapshots()).map(|snapshot| snapshot.id);
        Vec::from_iter(durable.chain(self.taking())).into_iter().for_each(|id| self.release(id));
    }

    /// A flush adds it to the `view` before it is finished here, so it is always in one of the two.
    pub fn exists(&self, view: Option<&View>, id: SnapshotId) -> bool {
        self.is_taking(id) || view.is_some_and(|view| view.snapshot(id).is_some())
    }
}

impl State {
    /// For a request that names a snapshot which the primary's manifest lacks, or is about to release.
    /// One that is being taken may be in storage already, and have been listed.
    pub fn refuse_snapshot(&self, partition: &PartitionId, id: SnapshotId) -> Refusal {
        if self.snapshots.is_taking(id) && !self.snapshots.is_releasing(id) {
            return Refusal::new(Reason::Unavailable, format!("snapshot {id} is not durable yet"));
        }
        let why = format!("{partition} has no snapshot {id}: it was never taken, or was released");
        Refusal::new(Reason::UnknownSnapshot, why)
    }
}

impl NewSnapshot {
    pub fn from_wire(append: &wire::Append) -> Result<Option<Self>, Invalid> {
        let Some(id) = SnapshotId::new(append.snapshot) else { return Ok(None) };
        if append.part.is_some_and(|part| !part.last) {
            return Err(Invalid::new("only the last part of a segment may name a snapshot"));
        }
        let previous = SnapshotId::new(append.previous_snapshot);
        Ok(Some(Self { id, previous, cut: append.cut.clone() }))
    }

    /// Whether this request has been carried out before. Only one without offsets can come twice.
    pub fn is_repeated(&self, state: &State) -> bool {
        state.offsets.applied().last_snapshot == Some(self.id) && self.previous != Some(self.id)
    }

    /// Whether it may be taken by a segment from the applied offset to `end`.
    pub fn check(
        &self,
        primary: &PrimaryPartition,
        state: &State,
        end: Offset,
    ) -> Result<(), Refusal> {
        let (&Self { id, previous, .. }, meta) = (self, state.offsets.applied());
        if end == meta.offset && self.is_repeated(state) {
            return Ok(());
        }
        if previous != meta.last_snapshot {
            let why = format!("snapshot {id} does not follow the partition's last one");
            return Err(Refusal::new(Reason::Fenced, why));
        }
        let gate = SnapshotGate::new(primary, state);
        if previous == Some(id) {
            return Err(gate.id_in_use(id));
        }
        gate.check_id(id)?;
        gate.check_queue()?;
        // An operator's request must not fail a job. If there is no room for it, it is released at once.
        if self.cut.is_some() {
            return Ok(());
        }
        // A store that was restored empty waits for a first record, and lacks none meanwhile.
        let is_replaying = meta.replay.is_some_and(|it| Offset::ZERO < end && end < it.end);
        if !meta.owned || end < meta.ready_at || is_replaying {
            let why = "it is still being filled, so it can have no snapshot yet";
            return Err(Invalid::new(format!("{}: {why}", primary.id)).into());
        }
        gate.check_count()
    }

    /// Answers once it is durable, for an owner that may not send on before then.
    pub async fn until_durable(
        id: SnapshotId,
        primary: &PrimaryPartition,
        epoch: Epoch,
    ) -> Result<wire::Progress, Refusal> {
        let durable = |state: &mut State, late| {
            state.offsets.check_epoch(epoch)?;
            match (state.snapshots.is_taking(id), late) {
                (false, _) => Ok(Some(primary.progress(state))),
                (true, false) => Ok(None),
                (true, true) => Err(not_durable()),
            }
        };
        primary.wait_for(OPEN_TIMEOUT, durable).await.map_err(Refusal::in_doubt)
    }
}

impl CheckedUpdate {
    pub fn from_wire(update: &wire::UpdateSnapshots) -> Result<Self, Invalid> {
        let ids = |numbers: &[u64]| {
            let ids = numbers.iter().map(|&number| SnapshotId::new(number));
            let ids = (numbers.len() <= MAX_SNAPSHOTS).then(|| ids.collect()).flatten();
            ids.ok_or_else(|| {
                Invalid::new(format!("name up to {MAX_SNAPSHOTS} snapshots, and not 0"))
            })
        };
        let wire::UpdateSnapshots { flush, only_without_log, .. } = *update;
        Ok(Self {
            complete: ids(&update.complete)?,
            release: ids(&update.release)?,
            flush,
            only_without_log,
        })
    }

    pub async fn carry_out(&self, primary: &PrimaryPartition) -> Result<(), Refusal> {
        self.begin(primary, &mut *primary.leased_state()?)?;
        let durable = |state: &mut State, late| match (self.flush && self.is_pending(state), late) {
            (false, _) => Ok(Some(())),
            (true, false) => Ok(None),
            (true, true) => Err(not_durable()),
        };
        primary.wait_for(OPEN_TIMEOUT, durable).await.map_err(Refusal::in_doubt)
    }

    fn begin(&self, primary: &PrimaryPartition, state: &mut State) -> Result<(), Refusal> {
        let view = primary.writer.view();
        let stored = |id| view.as_ref().and_then(|view| view.snapshot(id));
        let exists = |&&id: &&SnapshotId| state.snapshots.exists(view.as_ref(), id);
        // A named one is marked only by the command that takes it.
        let is_unmarked = |&id: &SnapshotId| {
            !stored(id).is_some_and(|it| it.is_complete || it.label.is_some())
                && !state.snapshots.is_labelling(id)
        };
        let complete =
            Vec::from_iter(self.complete.iter().filter(exists).copied().filter(is_unmarked));
        let release = Vec::from_iter(self.release.iter().filter(exists).copied());
        let meta = |id| stored(id).map_or(state.offsets.applied(), |snapshot| &snapshot.meta);
        if self.only_without_log && !release.iter().all(|&id| meta(id).without_log) {
            let why = "only an admin's token may release a snapshot of a partition with a log";
            return Err(Refusal::new(Reason::Denied, why));
        }
        complete.into_iter().for_each(|id| state.snapshots.mark_complete(id));
        release.into_iter().for_each(|id| state.snapshots.release(id));
        if self.is_pending(state) && self.flush {
            primary.flush_now(state);
        } else if self.is_pending(state) {
            state.schedule.snapshots_due.get_or_insert(primary.env.now() + SNAPSHOT_UPDATE_DELAY);
            primary.flush_wanted.notify_one();
        }
        Ok(())
    }

    fn is_pending(&self, state: &State) -> bool {
        self.complete.iter().any(|&id| state.snapshots.is_completing(id))
            || self.release.iter().any(|&id| state.snapshots.is_releasing(id))
    }
}

pub(super) fn not_durable() -> Refusal {
    Refusal::new(Reason::Unavailable, "the change to its snapshots is not durable yet")
}
