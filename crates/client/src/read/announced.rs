//! The last few batches that a task has announced, so that a read which finds its prefetch gone can
//! bring the reads after it along.
//!
//! A large batch evicts rows that were known when it was announced, or fills the room for prefetched
//! answers. A round trip for each of those would keep a task that is behind from ever catching up.

use std::collections::VecDeque;

use tidemark_protocol::QueryRef;

use super::packed_queries;
use crate::constants::{MAX_ANNOUNCED_BYTES, REMEMBERED_BATCHES};

#[derive(Default)]
pub(super) struct Announced {
    /// Newest first.
    batches: VecDeque<Batch>,
}

#[derive(Default)]
struct Batch {
    queries: Vec<u8>,
    /// Those before this position have been read.
    read_bytes: usize,
}

impl Announced {
    pub(super) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Starts a batch, for [`Announced::push`].
    pub(super) fn begin(&mut self) {
        let is_full = self.batches.len() == REMEMBERED_BATCHES;
        let mut batch = self.batches.pop_back_if(|_| is_full).unwrap_or_default();
        batch.queries.clear();
        self.batches.push_front(Batch { read_bytes: 0, ..batch });
    }

    pub(super) fn push(&mut self, query: &[u8]) {
        let batch = self.batches.front_mut().filter(|it| it.queries.len() < MAX_ANNOUNCED_BYTES);
        batch.into_iter().for_each(|batch| batch.queries.extend_from_slice(query));
    }

    /// The packed queries that were announced after `query`, which is being read.
    pub(super) fn after(&mut self, query: QueryRef<'_>) -> &[u8] {
        for batch in &mut self.batches {
            let mut end = batch.read_bytes;
            let is_same = |(packed, other): (&[u8], QueryRef<'_>)| {
                end += packed.len();
                other == query
            };
            if packed_queries(&batch.queries[batch.read_bytes..]).any(is_same) {
                batch.read_bytes = end;
                return &batch.queries[end..];
            }
        }
        &[]
    }
}
