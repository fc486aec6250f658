//! The packed reads of one stream that have yet to end, so that its caller can cancel them.

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::{AbortHandle, abortable};
use tidemark_protocol::{Reason, Refusal};

use crate::{PackedAnswers, PendingAnswer};

/// By id. Dropping it cancels them all: nobody could take their answers.
#[derive(Default)]
pub(crate) struct RunningReads(BTreeMap<u64, AbortHandle>);

impl RunningReads {
    /// Gives the read's `answer`, or a refusal once it is cancelled.
    pub fn add(
        &mut self,
        id: u64,
        answer: PendingAnswer,
    ) -> impl Future<Output = Result<PackedAnswers, Refusal>> + use<> {
        let (answer, handle) = abortable(answer);
        self.0.insert(id, handle);
        answer.map(|it| it.map_err(|_| Refusal::new(Reason::Unavailable, "it was cancelled"))?)
    }

    /// Does nothing if the read has ended.
    pub fn cancel(&self, id: u64) {
        self.0.get(&id).into_iter().for_each(AbortHandle::abort);
    }

    /// The request of this id has ended.
    pub fn forget(&mut self, id: u64) {
        self.0.remove(&id);
    }
}

impl Drop for RunningReads {
    fn drop(&mut self) {
        self.0.values().for_each(AbortHandle::abort);
    }
}
