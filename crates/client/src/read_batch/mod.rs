//! Queries that share a round trip, and their answers, in buffers that are used again.

mod routing;

use bytes::Bytes;
use tidemark_protocol::{Direction, KeyRangeRef, MAX_KEY_BYTES, QueryRef, RangeRef, Tag};

pub(crate) use self::routing::{Routed, route};
use crate::cache::InlineRange;
use crate::constants::{MAX_KEPT_ANSWERS, MAX_KEPT_BUFFER_BYTES};
use crate::rows::{Mark, RowSink};
use crate::{Answer, Query, Row, Rows, Store};

/// Gets and ranges for [`Task::read_batch`](crate::Task::read_batch), which fills in their answers.
/// Each is known by its number: they count from 0 in the order in which they were added.
///
/// Keep one for each task, and [clear](ReadBatch::clear) it between reads. Then a read allocates
/// nothing for a key or a row. Its answers share memory with the cache until then, and later writes do not
/// change them.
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
    /// The same for the task's partitions, while a task with a family reads them.
    routed: Vec<u8>,
    answers: Answers,
    /// The keys of the members' rows, without their tags.
    member_keys: Vec<u8>,
    /// For each query that has such keys, where they start.
    member_key_starts: Vec<Option<usize>>,
    /// The highest store and the longest key or bound of any query.
    most: (usize, usize),
}

/// A batch's answers. A get's is one row with an empty key, or none.
#[derive(Default)]
pub(crate) struct Answers {
    /// Of all whole answers, in the order in which those came. Those from the cache mostly stay there.
    pub(crate) rows: Rows,
    /// For each query, where its rows are once it is answered.
    places: Vec<Option<(Mark, Mark)>>,
}

impl Answers {
    pub(crate) fn len(&self) -> usize {
        self.places.len()
    }

    pub(crate) fn has(&self, query: usize) -> bool {
        self.places[query].is_some()
    }

    /// The rows from `start` on are the answer to `query`.
    pub(crate) fn finish(&mut self, query: usize, start: Mark) {
        self.places[query] = Some((start, self.rows.end()));
    }
}

impl ReadBatch {
    /// How many queries it has.
    pub fn len(&self) -> usize {
        self.answers.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Removes all queries and answers, and keeps their buffers unless those are large.
    pub fn clear(&mut self) {
        let Answers { rows, places } = &mut self.answers;
        places.clear();
        places.shrink_to(MAX_KEPT_ANSWERS);
        rows.clear();
        rows.shrink_to(MAX_KEPT_BUFFER_BYTES);
        self.most = (0, 0);
        for bytes in [&mut self.queries, &mut self.routed, &mut self.member_keys] {
            bytes.clear();
            bytes.shrink_to(MAX_KEPT_BUFFER_BYTES);
        }
        self.member_key_starts.clear();
        self.member_key_starts.shrink_to(MAX_KEPT_ANSWERS);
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
        query < self.len() && self.answers.has(query)
    }

    /// What a get has found.
    ///
    /// # Panics
    /// If it is not answered.
    #[inline]
    pub fn value(&self, query: usize) -> Option<&[u8]> {
        self.answers.rows.between(self.place(query)).next().map(|(_, value)| value)
    }

    /// What a range has found: each key with its value.
    ///
    /// # Panics
    /// If it is not answered.
    #[inline]
    pub fn rows(&self, query: usize) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
        let start = self.member_key_starts.get(query).copied().flatten();
        let mut member_keys = start.map(|start| &self.member_keys[start..]);
        self.answers.rows.between(self.place(query)).map(move |(key, value)| match &mut member_keys
        {
            Some(keys) => {
                (keys.split_off(..key.len() - Tag::BYTES).expect("each row has its key"), value)
            }
            None => (key, value),
        })
    }

    #[inline]
    fn place(&self, query: usize) -> (Mark, Mark) {
        let place = self.answers.places[query];
        place.unwrap_or_else(|| panic!("query {query} of the batch has no answer yet"))
    }

    fn add(&mut self, query: QueryRef<'_>) -> usize {
        let end = if let QueryRef::Range(_, range) = query { range.keys.end } else { None };
        let key_bytes = query.key().len().max(end.map_or(0, <[u8]>::len));
        self.most = (self.most.0.max(query.store()), self.most.1.max(key_bytes));
        query.pack(&mut self.queries);
        self.answers.places.push(None);
        self.len() - 1
    }

    /// False if a query may be invalid in a task with this many `stores`.
    pub(crate) fn is_surely_valid(&self, stores: usize) -> bool {
        self.most.0 < stores.min(u16::MAX.into()) && self.most.1 <= MAX_KEY_BYTES
    }

    /// As the caller has put them.
    pub(crate) fn queries(&self) -> &[u8] {
        &self.queries
    }

    /// The queries for the task's partitions, and their answers.
    pub(crate) fn parts(&mut self) -> (&[u8], &mut Answers) {
        (if self.routed.is_empty() { &self.queries } else { &self.routed }, &mut self.answers)
    }

    /// Takes back every answer.
    pub(crate) fn reset(&mut self) {
        self.answers.places.fill(None);
        self.answers.rows.clear();
        self.member_keys.clear();
        self.member_key_starts.clear();
    }

    /// Gives `query` an answer that was read in another way.
    pub(crate) fn set_answer(&mut self, query: usize, rows: &[Row]) {
        let start = self.answers.rows.end();
        rows.iter().for_each(|row| self.answers.rows.push(&row.key, &row.value));
        self.answers.finish(query, start);
    }

    /// Takes out the rows of its only query. Large ones are not copied.
    pub(crate) fn take_rows(&mut self) -> Rows {
        let rows = self.answers.rows.take(MAX_KEPT_BUFFER_BYTES);
        self.clear();
        rows
    }

    /// Takes the answers out, once all are whole.
    pub(crate) fn take_answers(&mut self) -> Vec<Answer> {
        let take = |(number, query)| match query {
            QueryRef::Get(..) => Answer::Get(self.value(number).map(Bytes::copy_from_slice)),
            QueryRef::Range(..) => Answer::Range(Rows::copy_of(|| self.rows(number))),
        };
        let answers = QueryRef::all(&self.queries).enumerate().map(take).collect();
        self.clear();
        answers
    }
}
