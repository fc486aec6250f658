//! The job's state in Tidemark, through the public client.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use futures::{Stream, StreamExt};
use tidemark_client::{
    Backlog, Direction, Error, PendingCommit, ReadBatch, Task, Timestamp, Waits, read_all,
};
use tidemark_payments::{Answers, HISTORY_ROWS, Payment, State, Table};

use super::due_payments::DuePayments;
use super::ticks::{Joined, Outcome, ReadAll};
use crate::stores::store;

/// With the task's batch, unless a [`Found`] has that.
pub(super) struct TidemarkState(pub Task, Rc<Cell<ReadBatch>>);

/// For each payment, one answer from each table. The batch goes back to its task when this is dropped.
pub(super) struct Found(ReadBatch, Rc<Cell<ReadBatch>>);

impl TidemarkState {
    pub fn new(task: Task) -> Self {
        Self(task, Rc::default())
    }

    fn queries(&self, payments: &[Payment]) -> Found {
        let mut batch = self.1.take();
        batch.clear();
        payments.iter().for_each(|payment| add_reads(&mut batch, payment));
        Found(batch, self.1.clone())
    }
}

fn add_reads(batch: &mut ReadBatch, Payment { id, card, .. }: &Payment) {
    batch.get(store(Table::Seen), id);
    batch.get(store(Table::Profile), card);
    batch.prefix(store(Table::History), card, Direction::Reverse, HISTORY_ROWS);
}

struct Upcoming(Arc<DuePayments>);

impl Backlog for Upcoming {
    fn is_behind(&self) -> bool {
        self.0.is_behind()
    }

    fn add_next_reads(&self, batch: &mut ReadBatch) {
        self.0.take().for_each(|payment| add_reads(batch, &payment));
    }
}

impl State for TidemarkState {
    type Error = Error;
    type Answers = Found;
    type Commit = PendingCommit;

    async fn read(&mut self, payments: &[Payment]) -> Result<Found, Error> {
        let mut found = self.queries(payments);
        loop {
            match self.0.read_batch(&mut found.0).await {
                Err(Error::Retry(reason)) => tracing::warn!("reading again: {reason}"),
                outcome => return outcome.map(|()| found),
            }
        }
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8], time_ms: u64) -> Result<(), Error> {
        self.0.put(store(table), key, value, Timestamp(time_ms))
    }

    async fn commit(&mut self, position: u64) -> Result<PendingCommit, Error> {
        self.0.start_commit(position).await
    }

    async fn abort(&mut self) -> Result<(), Error> {
        self.0.abort().await
    }

    async fn flush(&mut self) -> Result<(), Error> {
        self.0.flush().await
    }
}

impl ReadAll for TidemarkState {
    fn set_backlog(&mut self, due: Arc<DuePayments>) {
        self.0.set_backlog(Upcoming(due));
    }

    fn waits(&self) -> Waits {
        self.0.waits()
    }

    fn read_all(
        tasks: Vec<Joined<Self>>,
    ) -> impl Stream<Item = (Joined<Self>, Outcome<Self>)> + Unpin + 'static {
        let with_queries = |mut task: Joined<Self>| {
            let (state, payments) = task.parts();
            let (found, node_reads) = (state.queries(payments), state.0.node_reads());
            (task, found, node_reads)
        };
        let tasks = tasks.into_iter().map(with_queries);
        let reads = read_all(tasks, |(task, found, _)| (&mut task.parts().0.0, &mut found.0));
        reads.map(|((mut task, found, node_reads), outcome)| {
            let reached_node = task.parts().0.0.node_reads() > node_reads;
            (task, outcome.map(|()| (found, reached_node)))
        })
    }
}

impl Drop for Found {
    fn drop(&mut self) {
        self.1.set(std::mem::take(&mut self.0));
    }
}

fn query(index: usize, table: Table) -> usize {
    index * Table::ALL.len() + table as usize
}

impl Answers for Found {
    fn seen(&self, index: usize) -> Option<&[u8]> {
        self.0.value(query(index, Table::Seen))
    }

    fn profile(&self, index: usize) -> Option<&[u8]> {
        self.0.value(query(index, Table::Profile))
    }

    fn history(&self, index: usize) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.0.rows(query(index, Table::History))
    }
}
