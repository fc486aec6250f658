//! Answers an operator's request for a snapshot, at the task's last commit. The task need not call for that.

use tidemark_protocol::{SnapshotId, wire};

use super::Owner;

#[derive(Default)]
pub(crate) struct WantedSnapshots {
    /// Set once the open has ended. From then on the tails all end at the commit of the task's position.
    pub(crate) are_answered: bool,
    last_answer: Option<(SnapshotId, Box<wire::Cut>)>,
}

impl WantedSnapshots {
    /// What to send with the snapshot `id`.
    pub(crate) fn cut_of(&self, id: SnapshotId) -> Option<Box<wire::Cut>> {
        self.last_answer.clone().filter(|(answer, _)| *answer == id).map(|(_, cut)| cut)
    }
}

impl Owner {
    /// Does nothing while the last answer is not durable. The primary repeats the request.
    pub(crate) fn answer_snapshot_request(&self, request: u64) {
        let Ok(mut state) = self.lock() else { return };
        let is_pending = |id| state.partitions.iter().any(|it| it.tail.snapshots.contains(id));
        let WantedSnapshots { are_answered, last_answer } = &state.wanted_snapshots;
        if !are_answered
            || last_answer
                .as_ref()
                .is_some_and(|(id, cut)| cut.request == request || is_pending(*id))
        {
            return;
        }
        let id = SnapshotId::new(self.client.env.random() | 1).expect("it is odd");
        let stores = self.stores.iter().map(|store| store.id.store.to_string()).collect();
        let cut = wire::Cut { request, stores, position: state.position, ..Default::default() };
        state.wanted_snapshots.last_answer = Some((id, cut.into()));
        self.take_snapshot(&mut state, id);
    }
}
