//! The snapshots that operators ask for, from the request to the expiry.
//!
//! Only a task's owner knows where its commits end in all its stores. So the request goes to the owner with
//! each `Progress`, and the owner answers with a snapshot. For a task at rest, the operator names the offset.

use std::time::Duration;

use prost::Message;
use tidemark_env::Instant;
use tidemark_protocol::{Epoch, Invalid, Name, Reason, Refusal, SnapshotId, wire};
use tidemark_tree::{Snapshot, View};

use super::snapshot_gate::SnapshotGate;
use super::snapshots::not_durable;
use super::{PrimaryPartition, State};
use crate::constants::{MAX_LABEL_BYTES, OPEN_TIMEOUT, SNAPSHOT_REQUEST_TIMEOUT};

/// An operator's request for a snapshot.
pub(super) struct WantedSnapshot {
    request: u64,
    label: wire::SnapshotLabel,
    expires: Instant,
    is_told: bool,
    /// It is kept all the same, so that a repeat of the request does not ask for a second snapshot.
    is_answered: bool,
}

pub(crate) fn check_label(label: &wire::SnapshotLabel) -> Result<(), Invalid> {
    Name::new(&label.name)?;
    let too_long =
        || Invalid::new(format!("a snapshot's label has at most {MAX_LABEL_BYTES} bytes"));
    (label.encoded_len() <= MAX_LABEL_BYTES).then_some(()).ok_or_else(too_long)
}

impl State {
    pub(super) fn has_untold_request(&self) -> bool {
        self.wanted_snapshot.as_ref().is_some_and(|wanted| !wanted.is_told)
    }
}

impl PrimaryPartition {
    /// For a reply to the owner: the number of the request, or 0.
    pub(super) fn tell_request(&self, state: &mut State) -> u64 {
        state.wanted_snapshot.take_if(|wanted| wanted.expires <= self.env.now());
        state.wanted_snapshot.as_mut().filter(|wanted| !wanted.is_answered).map_or(0, |wanted| {
            wanted.is_told = true;
            wanted.request
        })
    }

    /// The owner's snapshot `id` is about to be taken. The same flush labels it, or else releases it.
    pub(super) fn note_answer(&self, state: &mut State, id: SnapshotId, cut: &wire::Cut) {
        let wanted = state
            .wanted_snapshot
            .as_mut()
            .filter(|it| it.request == cut.request && !it.is_answered);
        let label = wanted.map(|wanted| {
            (wanted.is_told, wanted.is_answered) = (true, true);
            wire::SnapshotLabel { cut: Some(cut.clone()), ..wanted.label.clone() }
        });
        let has_room = SnapshotGate::new(self, state).check_count().is_ok();
        match label.filter(|label| check_label(label).is_ok() && has_room) {
            Some(label) => state.snapshots.label(id, label),
            None => state.snapshots.release(id),
        }
    }

    /// Asks the owner for a snapshot, and waits for it for `wait` at most.
    pub async fn ask_owner(
        &self,
        request: u64,
        label: wire::SnapshotLabel,
        wait: Duration,
    ) -> Result<wire::SnapshotState, Refusal> {
        let is_answer = |it: &Snapshot| {
            it.label.as_ref().and_then(|it| it.cut.as_ref()).is_some_and(|it| it.request == request)
        };
        {
            let mut state = self.leased_state()?;
            let gate = SnapshotGate::new(self, &state);
            gate.check_count().and(gate.check_name(&label.name, None))?;
            if state.wanted_snapshot.as_ref().is_none_or(|wanted| wanted.request != request) {
                let expires = self.env.now() + SNAPSHOT_REQUEST_TIMEOUT;
                let wanted =
                    WantedSnapshot { request, label, expires, is_told: false, is_answered: false };
                state.wanted_snapshot = Some(wanted.into());
                self.changed.notify_waiters();
            }
        }
        let answered = |state: &mut State, late: bool| {
            let (snapshot, owner_was_told) =
                (self.find_snapshot(is_answer), !state.has_untold_request());
            let is_due = late || snapshot.is_some();
            Ok(is_due.then(|| wire::SnapshotState {
                snapshot,
                owner_was_told,
                ..Default::default()
            }))
        };
        self.wait_for(wait, answered).await
    }

    /// Takes a snapshot without the owner, if the partition is still `at` that epoch and offset.
    pub async fn take_snapshot_at(
        &self,
        id: SnapshotId,
        label: wire::SnapshotLabel,
        at: wire::Accept,
    ) -> Result<wire::Snapshot, Refusal> {
        {
            let mut state = self.leased_state()?;
            if !state.snapshots.exists(self.writer.view().as_ref(), id) {
                state.offsets.check_epoch(Epoch(at.epoch))?;
                if state.offsets.applied().offset.0 != at.offset {
                    return Err(Refusal::new(
                        Reason::Fenced,
                        "it was written since it was described",
                    ));
                }
                if state.offsets.applied().is_filling() {
                    let why =
                        format!("{} is still being filled, so it can have no snapshot", self.id);
                    return Err(Refusal::new(Reason::Behind, why));
                }
                let gate = SnapshotGate::new(self, &state);
                gate.check_id(id).and(gate.check_queue()).and(gate.check_count())?;
                state.wanted_snapshot.take_if(|wanted| wanted.label.name == label.name);
                state.snapshots.label(id, label);
                state.seal_flush(self.env.now(), id);
                self.flush_wanted.notify_one();
            }
        }
        self.until_labelled(id).await
    }

    /// Makes `id` the partition's snapshot of its name, and releases what other attempts have left.
    pub async fn complete_snapshot(
        &self,
        id: SnapshotId,
        label: wire::SnapshotLabel,
    ) -> Result<wire::Snapshot, Refusal> {
        {
            let mut state = self.leased_state()?;
            let gate = SnapshotGate::new(self, &state);
            let named = Vec::from_iter(gate.named(&label.name).map(|it| it.id));
            if !named.contains(&id) || state.snapshots.is_releasing(id) {
                return Err(state.refuse_snapshot(&self.id, id));
            }
            gate.check_name(&label.name, Some(id))?;
            named.into_iter().filter(|&it| it != id).for_each(|it| state.snapshots.release(it));
            state.snapshots.label(id, label);
            state.snapshots.mark_complete(id);
            self.flush_now(&mut state);
        }
        self.until_labelled(id).await
    }

    /// Releases the snapshots whose lifetime is over, with a flush that starts now. Gives the earliest expiry of all.
    pub fn release_expired(&self) -> Result<Option<u64>, Refusal> {
        let (mut state, view) = (self.leased_state()?, self.writer.view());
        for snapshot in view.iter().flat_map(View::snapshots) {
            let has_expired =
                snapshot.expires_ms().is_some_and(|it| it <= self.env.wall_clock_ms());
            if has_expired && !state.snapshots.is_labelling(snapshot.id) {
                state.snapshots.release(snapshot.id);
                self.flush_now(&mut state);
            }
        }
        Ok(view.iter().flat_map(View::snapshots).filter_map(Snapshot::expires_ms).min())
    }

    /// A durable one.
    pub fn find_snapshot(&self, is_it: impl Fn(&Snapshot) -> bool) -> Option<wire::Snapshot> {
        self.writer.view()?.snapshots().iter().find(|it| is_it(it)).map(Snapshot::to_wire)
    }

    async fn until_labelled(&self, id: SnapshotId) -> Result<wire::Snapshot, Refusal> {
        let durable = |state: &mut State, late| {
            if state.snapshots.is_taking(id) || state.snapshots.is_labelling(id) {
                return if late { Err(not_durable()) } else { Ok(None) };
            }
            let gone = || Refusal::new(Reason::Fenced, "it was dropped or released meanwhile");
            self.find_snapshot(|it| it.id == id).map(Some).ok_or_else(gone)
        };
        self.wait_for(OPEN_TIMEOUT, durable).await.map_err(Refusal::in_doubt)
    }
}
