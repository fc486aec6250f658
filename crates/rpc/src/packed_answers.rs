//! Answers to packed reads on their way out of a node.

use bytes::Buf;
use tidemark_protocol::{AnswerRef, Epoch, NodeTimes, Offset, ReadAt, Refusal, Rope, wire};
use tokio_util::sync::ReusableBoxFuture;

use crate::constants::ANSWER_HEADER_BYTES;

/// The future of a packed read. One that is answered at once leaves its allocation to the next.
pub type PendingAnswer = ReusableBoxFuture<'static, Result<PackedAnswers, Refusal>>;

/// One or more whole answers.
#[derive(Default)]
pub struct PackedAnswers(pub(crate) Rope);

impl PackedAnswers {
    /// The answer to the read of this id.
    pub fn new(
        (id, times): (u64, NodeTimes),
        stores: impl ExactSizeIterator<Item = ReadAt>,
        results: Rope,
    ) -> Self {
        let mut answer = Rope::default();
        let header = answer.end_with_room(ANSWER_HEADER_BYTES);
        AnswerRef::pack_header((id, times), stores, results.remaining(), header);
        answer.append(results);
        Self(answer)
    }

    /// The same as the reply to a `Read` with packed queries.
    pub(crate) fn from_wire(id: u64, answers: &wire::Answers) -> Self {
        let &wire::Answers { node_us, disk_us, storage_us, .. } = answers;
        let at = |it: &wire::Answer| ReadAt { offset: Offset(it.offset), epoch: Epoch(it.epoch) };
        let times = NodeTimes { node_us, disk_us, storage_us };
        Self::new((id, times), answers.stores.iter().map(at), answers.results.clone().into())
    }

    /// A copy of their bytes.
    pub fn to_vec(&self) -> Vec<u8> {
        self.0.to_vec()
    }

    /// See [`Rope::compact`].
    pub(crate) fn compact(mut self) -> Self {
        self.0.compact();
        self
    }
}
