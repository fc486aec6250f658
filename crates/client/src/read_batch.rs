//! Queries that share a round trip, and their answers, in buffers that are used again.

use bytes::Bytes;
use tidemark_protocol::{Direction, KeyRangeRef, QueryRef, RangeRef};

use crate::cache::InlineRange;
use crate::constants::{MAX_KEPT_ANSWERS, MAX_KEPT_BUFFER_BYTES};
use crate::{Answer, Query, Rows, Store};

/// Gets and ranges for [`Task::read_batch`](crate::Task::read_batch), which fills in their answers.
/// Each is known by its number: they count from 0 in the order in which they were added.
///
/// Keep one for each task, and [clear](ReadBatch::clear) it between reads. Then a read allocates
/// nothing for a key or a row.
///
/// ```no_run
/// # use tidemark_client::{Direction, Error, ReadBatch, Store, Task};
/// # async fn example(task: &mut Task, batch: &mut ReadBatch) -> Result<(), Error> {
/// batch.clear();
/// let profile = batch.get(Store(0), b"card");
/// let newest = batch.prefix(Store(1), b"card", Direction::Reverse, 10);
/// task.read_batch(batch).await?;
/// println!("{:?}, {} events", batch.value(profile), batch.rows(newest).len());
/// # Ok(()) }
/// ```
#[derive(Default)]
pub struct ReadBatch {
    /// Packed.
    queries: Vec<u8>,
    /// One for each query, and then spare ones.
    answers: Vec<Pending>,
    len: usize,
}

/// The answer to one query, as far as it has come. A get's has one row with an empty key, or none.
#[derive(Default)]
pub(crate) struct Pending {
    pub(crate) rows: Rows,
    pub(crate) is_whole: bool,
}

impl ReadBatch {
    /// How many queries it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Removes all queries and answers, and keeps their buffers unless those are large or many.
    pub fn clear(&mut self) {
        if self.answers.len() > MAX_KEPT_ANSWERS {
            self.answers.truncate(MAX_KEPT_ANSWERS);
            self.answers.shrink_to_fit();
        }
        for answer in self.answers.iter_mut().take(self.len) {
            if answer.rows.capacity_bytes() > MAX_KEPT_BUFFER_BYTES {
                answer.rows = Rows::default();
            }
        }
        self.queries.clear();
        self.queries.shrink_to(MAX_KEPT_BUFFER_BYTES);
        self.len = 0;
    }

    /// Adds a get, and gives its number.
    pub fn get(&mut self, store: Store, key: &[u8]) -> usize {
        self.add(QueryRef::Get(store.0, key))
    }

    /// Adds a read of the first `limit` rows from `start` up to but not including `end`, and gives its
    /// number.
    pub fn range(
        &mut self,
        store: Store,
        (start, end): (&[u8], Option<&[u8]>),
        direction: Direction,
        limit: usize,
    ) -> usize {
        // A packed limit of 0 would mean none.
        let keys = KeyRangeRef { start, end: if limit == 0 { Some(start) } else { end } };
        self.add(QueryRef::Range(store.0, RangeRef { keys, direction, limit }))
    }

    /// As [`ReadBatch::range`], for the keys that start with `prefix`.
    pub fn prefix(
        &mut self,
        store: Store,
        prefix: &[u8],
        direction: Direction,
        limit: usize,
    ) -> usize {
        let end = InlineRange::end_of_prefix(prefix);
        self.range(store, (prefix, end.as_deref()), direction, limit)
    }

    /// Adds either kind of query, and gives its number.
    pub fn push(&mut self, query: &Query) -> usize {
        match query {
            Query::Get(store, key) => self.get(*store, key),
            Query::Range(store, range) => {
                let keys = (&range.keys.start[..], range.keys.end.as_deref());
                self.range(*store, keys, range.direction, range.limit)
            }
        }
    }

    /// Whether a read has answered this query.
    pub fn is_answered(&self, query: usize) -> bool {
        self.answers[..self.len].get(query).is_some_and(|answer| answer.is_whole)
    }

    /// What a get has found.
    ///
    /// # Panics
    /// If it is not answered.
    #[inline]
    pub fn value(&self, query: usize) -> Option<&[u8]> {
        self.rows(query).iter().next().map(|(_, value)| value)
    }

    /// What a range has found.
    ///
    /// # Panics
    /// If it is not answered.
    #[inline]
    pub fn rows(&self, query: usize) -> &Rows {
        assert!(self.is_answered(query), "query {query} of the batch has no answer yet");
        &self.answers[query].rows
    }

    fn add(&mut self, query: QueryRef<'_>) -> usize {
        query.pack(&mut self.queries);
        match self.answers.get_mut(self.len) {
            Some(spare) => spare.is_whole = false,
            None => self.answers.push(Pending::default()),
        }
        self.len += 1;
        self.len - 1
    }

    pub(crate) fn queries(&self) -> &[u8] {
        &self.queries
    }

    pub(crate) fn parts(&mut self) -> (&[u8], &mut [Pending]) {
        (&self.queries, &mut self.answers[..self.len])
    }

    /// Takes the answers out, once all are whole.
    pub(crate) fn take_answers(&mut self) -> Vec<Answer> {
        let take = |(query, answer): (QueryRef<'_>, &mut Pending)| match query {
            QueryRef::Get(..) => {
                Answer::Get(answer.rows.iter().next().map(|(_, it)| Bytes::copy_from_slice(it)))
            }
            QueryRef::Range(..) => Answer::Range(std::mem::take(&mut answer.rows)),
        };
        let answers = QueryRef::all(&self.queries).zip(&mut self.answers).map(take).collect();
        self.clear();
        answers
    }
}
