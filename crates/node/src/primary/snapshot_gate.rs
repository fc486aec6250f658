//! Decides whether a partition may get another snapshot, be it an owner's, an operator's or a copy.
//!
//! It works under the primary's lock, and counts what was accepted and is not durable yet.

use std::sync::{Arc, Weak};

use tidemark_protocol::{Invalid, MAX_SNAPSHOTS, PartitionId, Reason, Refusal, SnapshotId};
use tidemark_tree::{Snapshot, SnapshotOffer, View};

use super::snapshots::{PendingSnapshots, not_durable};
use super::{PrimaryPartition, State};
use crate::constants::MAX_SNAPSHOTS_BEING_TAKEN;

pub(super) struct SnapshotGate<'a> {
    partition: &'a PartitionId,
    pending: &'a PendingSnapshots,
    view: Option<View>,
}

/// Keeps a copy's id, name and place among the snapshots, until its commit has ended.
pub(crate) struct CopyPermit(Weak<PrimaryPartition>);

impl<'a> SnapshotGate<'a> {
    pub fn new(primary: &'a PrimaryPartition, state: &'a State) -> Self {
        Self { partition: &primary.id, pending: &state.snapshots, view: primary.writer.view() }
    }

    fn durable(&self) -> &[Snapshot] {
        self.view.as_ref().map_or(&[], View::snapshots)
    }

    fn find(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.view.as_ref()?.snapshot(id)
    }

    /// Those that are being taken or copied. One may just have become durable.
    fn coming(&self) -> impl Iterator<Item = SnapshotId> {
        self.pending.taking().chain(self.pending.copying.as_ref().map(|&(id, _)| id))
    }

    /// The durable ones whose label has this name, complete or not.
    pub fn named(&self, name: &str) -> impl Iterator<Item = &Snapshot> {
        self.durable().iter().filter(move |it| it.label.as_ref().is_some_and(|it| it.name == name))
    }

    pub fn check_id(&self, id: SnapshotId) -> Result<(), Refusal> {
        let is_used = self.find(id).is_some() || self.is_changing(id);
        if is_used { Err(self.id_in_use(id)) } else { Ok(()) }
    }

    fn is_changing(&self, id: SnapshotId) -> bool {
        let pending = self.pending;
        self.coming().any(|it| it == id) || pending.is_releasing(id) || pending.is_completing(id)
    }

    pub fn id_in_use(&self, id: SnapshotId) -> Refusal {
        self.refuse(&format!("it has had a snapshot {id}; draw a new id for each"))
    }

    /// Back-pressure. Each snapshot takes a flush of its own, and releases and opens wait behind those.
    pub fn check_queue(&self) -> Result<(), Refusal> {
        if self.pending.taking().count() >= MAX_SNAPSHOTS_BEING_TAKEN {
            return Err(Refusal::new(Reason::Busy, "its earlier snapshots are not durable yet"));
        }
        Ok(())
    }

    /// Refuses for good only once no change is under way, since a job releases a snapshot when the next is durable.
    pub fn check_count(&self) -> Result<(), Refusal> {
        let coming = self.coming().filter(|&id| self.find(id).is_none()).count();
        if self.durable().len() + coming < MAX_SNAPSHOTS {
            return Ok(());
        }
        let why = format!(
            "{}: it has {MAX_SNAPSHOTS} snapshots; release some with `tidemark snapshot delete`",
            self.partition
        );
        let may_pass = coming > 0 || self.pending.is_releasing_any();
        Err(Refusal::new(if may_pass { Reason::Busy } else { Reason::Invalid }, why))
    }

    /// Fails if a complete snapshot other than `own` has the name.
    pub fn check_name(&self, name: &str, own: Option<SnapshotId>) -> Result<(), Refusal> {
        let complete =
            self.named(name).filter(|it| it.is_complete || self.pending.is_completing(it.id));
        let copied = self.pending.copying.iter().filter(|(_, it)| it.as_deref() == Some(name));
        if complete.map(|it| it.id).chain(copied.map(|&(id, _)| id)).any(|id| Some(id) != own) {
            return Err(self.refuse(&format!(
                "it has a snapshot named {name} already; `tidemark snapshot delete` frees the name"
            )));
        }
        Ok(())
    }

    fn check_copy(&self, offer: &SnapshotOffer) -> Result<(), Refusal> {
        let id = offer.id;
        if self.is_changing(id) || self.pending.copying.is_some() {
            return Err(not_durable());
        }
        name_of(offer).map_or(Ok(()), |name| self.check_name(name, Some(id)))?;
        match self.find(id) {
            None => self.check_count(),
            Some(own) if own.meta == offer.meta => Ok(()),
            Some(other) => Err(self.refuse(&format!(
                "its snapshot {} has the copy's id, and other rows or another changelog; delete that \
                 first with `tidemark snapshot delete`",
                other.to_wire().name()
            ))),
        }
    }

    fn refuse(&self, why: &str) -> Refusal {
        Invalid::new(format!("{}: {why}", self.partition)).into()
    }
}

impl PrimaryPartition {
    /// Fails if the copy could not be committed now.
    pub fn check_copy(&self, offer: &SnapshotOffer) -> Result<(), Refusal> {
        SnapshotGate::new(self, &*self.leased_state()?).check_copy(offer)
    }

    /// The same, for a copy that is about to be committed.
    pub fn admit_copy(self: &Arc<Self>, offer: &SnapshotOffer) -> Result<CopyPermit, Refusal> {
        let mut state = self.leased_state()?;
        SnapshotGate::new(self, &state).check_copy(offer)?;
        state.snapshots.copying = Some((offer.id, name_of(offer).map(Into::into)));
        Ok(CopyPermit(Arc::downgrade(self)))
    }
}

impl Drop for CopyPermit {
    fn drop(&mut self) {
        if let Some(primary) = self.0.upgrade() {
            primary.state().snapshots.copying = None;
        }
    }
}

/// A name counts once its snapshot is complete.
fn name_of(offer: &SnapshotOffer) -> Option<&str> {
    offer.label.as_ref().filter(|_| offer.is_complete).map(|label| label.name.as_str())
}
