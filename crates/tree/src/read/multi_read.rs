//! Runs a request's lookups to their end: the engine, the loads that it asks for, and the engine again.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use bytes::{Buf, Bytes};
use smallvec::SmallVec;
use tidemark_env::{Env, yield_now};
use tidemark_protocol::{QueryRef, RangeRef, Record, ResultRef, Rope};

use super::engine::Engine;
use super::loader::{Failure, Loader};
use super::source::Source;
use super::view::View;
use crate::constants::{OVERDUE_PAGE, SLOW_PAGE, SPARE_BUFFER_BYTES};
use crate::error::Error;
use crate::resources::{Loan, ReadMemory};

/// Room for the header of a result, and that of its row.
const RESULT_HEADERS_BYTES: usize = 32;

/// What bounds the lookups of one request.
#[derive(Clone, Copy)]
pub struct ReadLimits<'a> {
    /// A range stops at this many rows, whatever its limit.
    pub page_rows: usize,
    /// It also stops once it has this much.
    pub page_bytes: usize,
    /// Lends for large blocks and pages.
    pub memory: &'a ReadMemory<'a>,
    /// If any query has a result without object storage, those that need it get none.
    pub skip_cold: bool,
    /// Without a disk cache, a range ends where the row cache's knowledge does, if it has a row by then
    /// and the rest would need object storage. Owners ask for more rows than their reads need.
    pub cut_cold: bool,
    /// Whether a range may stop before it has come to a live row.
    pub dead_rows: DeadRows,
}

/// What a range does that has many deleted or expired rows to pass.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DeadRows {
    /// It goes on, however long that takes.
    Pass,
    /// It stops after this many, or once it is slow. Its page then ends in a delete of the last key passed.
    EndInDelete(u64),
    /// It stops once it is slow, and then has no result unless it has a row. See [`ReadOutput::passed`].
    LeaveOut,
}

/// The results of one request, packed, and where its time went.
///
/// Queries are numbered as they come. Once there is no more room only the first is still answered,
/// so every request has a result.
#[derive(Default)]
pub struct ReadOutput {
    results: Rope,
    max_bytes: usize,
    /// About the size of the results once the large rows that are being read have come.
    reserved_bytes: usize,
    queries: usize,
    loans: Vec<Loan>,
    /// A lookup has ended without a result, for lack of memory.
    pub is_short_of_memory: bool,
    /// The first query is a range that was [left out](DeadRows::LeaveOut). It has no row up to and
    /// including this key.
    pub passed: Option<Bytes>,
    /// How long it has waited for the disk cache, or for memory.
    pub disk_wait: Duration,
    /// How long it has waited for object storage.
    pub storage_wait: Duration,
}

impl ReadOutput {
    /// It is full once it has `max_bytes`.
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    /// The size of the results so far.
    pub fn len_bytes(&self) -> usize {
        self.results.remaining()
    }

    /// The memory that they take.
    pub fn capacity_bytes(&self) -> usize {
        self.results.capacity_bytes()
    }

    /// Whether no more queries should be given.
    pub fn is_full(&self) -> bool {
        self.len_bytes().max(self.reserved_bytes) >= self.max_bytes
            || self.is_short_of_memory
            || self.passed.is_some()
    }

    /// The results, in the form of [`ResultRef`].
    pub fn finish(self) -> Vec<u8> {
        self.results.into()
    }

    /// The same, without a copy.
    pub fn take_results(&mut self) -> Rope {
        std::mem::take(&mut self.results)
    }

    pub(super) fn next_query(&mut self) -> usize {
        self.queries += 1;
        self.queries - 1
    }

    pub(super) fn has_room_for(&self, query: usize) -> bool {
        query == 0 || self.len_bytes() < self.max_bytes
    }

    /// Says whether a large row is worth reading, which it is not if those before it will fill the reply.
    pub(super) fn reserve(&mut self, query: usize, size_bytes: usize) -> bool {
        let before = self.reserved_bytes.max(self.len_bytes());
        self.reserved_bytes = before + size_bytes;
        query == 0 || before < self.max_bytes
    }

    pub(super) fn put_row(&mut self, query: usize, row: Option<Record<'_>>) {
        let Some(row) = row else { return self.put_page(query, &[], false) };
        self.make_room(row.size_bytes());
        let end = self.results.end_with_room(RESULT_HEADERS_BYTES + row.size_bytes());
        ResultRef::pack_row(query, row, end);
    }

    /// The same without a copy of the value, which lies in `block`.
    pub(super) fn share_row(&mut self, query: usize, row: Record<'_>, block: &Bytes) {
        self.make_room(row.size_bytes());
        ResultRef::pack_up_to_value(query, row, self.results.end_with_room(RESULT_HEADERS_BYTES));
        self.results.share(block.slice_ref(row.value.unwrap_or_default()));
    }

    pub(super) fn put_page(&mut self, query: usize, rows: &[u8], more: bool) {
        self.make_room(rows.len());
        let end = self.results.end_with_room(RESULT_HEADERS_BYTES + rows.len());
        ResultRef { query, rows, more }.pack(end);
    }

    /// Only the first query's result comes after it is full. If that is large too, it replaces the
    /// others, since two of the largest rows do not fit one message.
    fn make_room(&mut self, size_bytes: usize) {
        if size_bytes >= self.max_bytes && self.len_bytes() >= self.max_bytes {
            self.results = Rope::default();
        }
    }

    /// Keeps the loan of what a result came from, to count the result.
    pub(super) fn keep(&mut self, loan: Loan) {
        if loan.is_counted() {
            self.loans.push(loan);
        }
    }
}

/// Adds the results of `queries` to `output`, each from the view that has its store's number.
pub async fn multi_read<'a>(
    views: impl Iterator<Item = &'a View>,
    queries: impl Iterator<Item = QueryRef<'a>>,
    limits: ReadLimits<'_>,
    output: &mut ReadOutput,
) -> Result<(), Error> {
    let mut sources = SmallVec::<[Source<'_>; 4]>::new();
    sources.extend(views.map(Source::new));
    let Some(first) = sources.first() else { return Ok(()) };
    let (env, disk) = (&first.version.io.resources.env, first.version.io.resources.disk.as_deref());
    let mut engine = Engine::new(&sources, limits.memory, limits.page_bytes);
    engine.cut_cold = limits.cut_cold && disk.is_none();
    engine.dead_rows = limits.dead_rows;
    let mut loader = Loader::new(disk, limits.memory, limits.skip_cold);
    let earlier_bytes = output.len_bytes();
    admit_all(&mut engine, queries, (env, &limits), output).await;
    let mut first_wait = None;
    loop {
        engine.is_slow = first_wait.is_some_and(|since| env.now() - since >= SLOW_PAGE);
        engine.run(output);
        if engine.is_finished() {
            return Ok(());
        }
        if limits.dead_rows != DeadRows::Pass {
            first_wait.get_or_insert_with(|| env.now());
        }
        loader.start(&mut engine);
        let note_wait = |engine: &Engine<'_>, loader: &Loader<'_>, output: &ReadOutput| {
            let results = output.len_bytes().saturating_sub(earlier_bytes) / SPARE_BUFFER_BYTES;
            let blocks = [engine.most_blocks() + results, engine.closed_blocks()];
            limits.memory.note_wait(blocks, loader.waits_for_storage())
        };
        if engine.has_ready() || !loader.is_idle() && env.turn_is_over() {
            note_wait(&engine, &loader, output);
            yield_now().await;
        } else if loader.is_idle() && output.len_bytes() > 0 {
            return Ok(());
        } else if loader.is_idle() {
            loader.stop_skipping(&mut engine);
        }
        let overdue_at = first_wait
            .filter(|_| engine.has_waited_among_dead_rows())
            .map(|since| since + OVERDUE_PAGE);
        let mut parked = None;
        let delivered = poll_fn(|cx| match loader.poll(cx, &mut engine, output) {
            Poll::Pending if engine.has_ready() => Poll::Ready(Ok(())),
            Poll::Pending => {
                note_wait(&engine, &loader, output);
                parked.get_or_insert_with(|| (env.now(), loader.waits_for_storage()));
                Poll::Pending
            }
            delivered => delivered,
        });
        let delivered = match overdue_at {
            Some(at) => Box::pin(env.timeout(at - env.now(), delivered)).await,
            None => Ok(delivered.await),
        };
        match delivered {
            Ok(Ok(())) => {}
            Ok(Err(Failure(waiter, error))) => {
                return Err(Box::pin(engine.source(waiter).view.explain(error)).await);
            }
            Err(_) => engine.end_among_dead_rows(),
        }
        match parked {
            Some((since, true)) => output.storage_wait += env.now() - since,
            Some((since, false)) => output.disk_wait += env.now() - since,
            None => {}
        }
    }
}

/// Runs each query as far as it gets without a load.
async fn admit_all<'a, 'q: 'a>(
    engine: &mut Engine<'a>,
    queries: impl Iterator<Item = QueryRef<'q>>,
    (env, limits): (&Env, &ReadLimits<'_>),
    output: &mut ReadOutput,
) {
    let mut queries = queries.map(|query| -> QueryRef<'a> { at_most(query, limits.page_rows) });
    while engine.admit(&mut queries, output) {
        engine.run(output);
        if env.turn_is_over() {
            // The lookups that are yet to come may need all that their caller has set aside.
            limits.memory.note_wait([u32::MAX as usize, 0], false);
            yield_now().await;
        }
    }
}

fn at_most(query: QueryRef<'_>, rows: usize) -> QueryRef<'_> {
    let QueryRef::Range(store, range) = query else { return query };
    QueryRef::Range(store, RangeRef { limit: range.limit.min(rows), ..range })
}
