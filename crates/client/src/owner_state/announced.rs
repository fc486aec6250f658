//! The last few batches that a task has announced, so that a read which finds its prefetch gone can
//! bring the reads after it along.
//!
//! A large batch evicts rows that were known when it was announced, or fills the room for prefetched
//! answers. A round trip for each of those would keep a task that is behind from ever catching up.

use std::collections::VecDeque;

use tidemark_protocol::QueryRef;

use crate::constants::{MAX_ANNOUNCED_BYTES, REMEMBERED_BATCHES};
use crate::query_types::packed_queries;

#[derive(Default)]
pub(crate) struct Announced {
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
    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Starts a batch, for [`Announced::push`].
    pub(crate) fn begin(&mut self) {
        let is_full = self.batches.len() == REMEMBERED_BATCHES;
        let mut batch = self.batches.pop_back_if(|_| is_full).unwrap_or_default();
        batch.queries.clear();
        self.batches.push_front(Batch { read_bytes: 0, ..batch });
    }

    pub(crate) fn push(&mut self, query: &[u8]) {
        let batch = self.batches.front_mut().filter(|it| it.queries.len() < MAX_ANNOUNCED_BYTES);
        batch.into_iter().for_each(|batch| batch.queries.extend_from_slice(query));
    }

    /// The packed queries that were announced after `query`, which is being read. If it was not
    /// announced the oldest batch goes, so that a task which has stopped announcing soon stops searching.
    pub(crate) fn after(&mut self, query: QueryRef<'_>) -> &[u8] {
        let Some(found) = self.batches.iter_mut().position(|batch| batch.skip_past(query)) else {
            self.batches.pop_back();
            return &[];
        };
        let Batch { queries, read_bytes } = &self.batches[found];
        &queries[*read_bytes..]
    }
}

impl Batch {
    /// Says whether `query` is among its unread ones. If so, all up to there count as read.
    fn skip_past(&mut self, query: QueryRef<'_>) -> bool {
        let mut end = self.read_bytes;
        let is_same = |(packed, other): (&[u8], QueryRef<'_>)| {
            end += packed.len();
            other == query
        };
        let is_there = packed_queries(&self.queries[self.read_bytes..]).any(is_same);
        if is_there {
            self.read_bytes = end;
        }
        is_there
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_that_were_not_announced_wear_the_batches_away() {
        let mut announced = Announced::default();
        (0..REMEMBERED_BATCHES).for_each(|_| announced.begin());
        (0..REMEMBERED_BATCHES).for_each(|_| _ = announced.after(QueryRef::Get(0, b"other")));
        assert!(announced.is_empty());
    }
}
