//! Answers to packed reads on their way out of a node, in buffers that each thread uses again.

use std::borrow::Cow;
use std::cell::RefCell;

use bytes::Bytes;
use tidemark_protocol::{AnswerRef, Epoch, NodeTimes, Offset, ReadAt, Refusal, wire};
use tokio_util::sync::ReusableBoxFuture;

use crate::constants::{ANSWER_BUFFER_BYTES, SPARE_ANSWER_BUFFERS};

thread_local! {
    static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// The future of a packed read. One that is answered at once leaves its allocation to the next.
pub type PendingAnswer = ReusableBoxFuture<'static, Result<PackedAnswers, Refusal>>;

/// One or more whole answers.
#[derive(Default)]
pub struct PackedAnswers(Vec<u8>);

impl PackedAnswers {
    /// The answer to the read of this id. Give large `results` as owned, and they are not copied.
    pub fn new(
        (id, times): (u64, NodeTimes),
        stores: impl ExactSizeIterator<Item = ReadAt>,
        results: Cow<'_, [u8]>,
    ) -> Self {
        let spare = SPARE.with_borrow_mut(Vec::pop);
        let mut answer = Self(spare.unwrap_or_else(|| Vec::with_capacity(ANSWER_BUFFER_BYTES)));
        AnswerRef::pack_header((id, times), stores, results.len(), &mut answer.0);
        match results {
            Cow::Borrowed(results) => answer.0.extend_from_slice(results),
            Cow::Owned(results) => answer.append(Self(results)),
        }
        answer
    }

    /// The same as the reply to a `Read` with packed queries.
    pub(crate) fn from_wire(id: u64, answers: &wire::Answers) -> Self {
        let &wire::Answers { node_us, disk_us, storage_us, .. } = answers;
        let at = |it: &wire::Answer| ReadAt { offset: Offset(it.offset), epoch: Epoch(it.epoch) };
        let times = NodeTimes { node_us, disk_us, storage_us };
        Self::new((id, times), answers.stores.iter().map(at), answers.results[..].into())
    }

    /// The memory that they take.
    pub(crate) fn capacity_bytes(&self) -> u64 {
        self.0.capacity() as u64
    }

    /// For answers that may have to wait: gives back their buffer, if they use little of it.
    pub(crate) fn compact(self) -> Self {
        if self.0.capacity() == ANSWER_BUFFER_BYTES { Self(self.0.clone()) } else { self }
    }

    /// The smaller of the two is copied, so a large row is never in memory twice.
    pub(crate) fn append(&mut self, mut later: Self) {
        if self.0.is_empty() {
            *self = later;
        } else if later.0.len() > self.0.len().max(ANSWER_BUFFER_BYTES) {
            later.0.reserve_exact(self.0.len());
            later.0.splice(..0, self.0.iter().copied());
            *self = later;
        } else {
            self.0.extend_from_slice(&later.0);
        }
    }
}

impl AsRef<[u8]> for PackedAnswers {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl From<PackedAnswers> for Bytes {
    fn from(answers: PackedAnswers) -> Self {
        if answers.0.is_empty() { Self::new() } else { Self::from_owner(answers) }
    }
}

impl Drop for PackedAnswers {
    fn drop(&mut self) {
        if self.0.capacity() == ANSWER_BUFFER_BYTES {
            self.0.clear();
            _ = SPARE.try_with(|spare| {
                let mut spare = spare.borrow_mut();
                if spare.len() < SPARE_ANSWER_BUFFERS {
                    spare.push(std::mem::take(&mut self.0));
                }
            });
        }
    }
}
