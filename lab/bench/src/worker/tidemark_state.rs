//! The job's state in Tidemark, through the public client.

use bytes::Bytes;
use tidemark_client::{Answer, Error, PendingCommit, Query, Range, Task, Timestamp};
use tidemark_payments::{Answers, HISTORY_ROWS, Payment, State, Table};

use crate::stores::store;

pub(super) struct TidemarkState(pub Task);

/// For each payment, one answer from each table.
pub(super) struct Found(Vec<Answer>);

fn queries(payments: &[Payment]) -> Vec<Query> {
    let queries = |Payment { id, card, .. }: &Payment| {
        [
            Query::Get(store(Table::Seen), Bytes::copy_from_slice(id)),
            Query::Get(store(Table::Profile), Bytes::copy_from_slice(card)),
            Query::Range(store(Table::History), Range::prefix(card).reverse().limit(HISTORY_ROWS)),
        ]
    };
    payments.iter().flat_map(queries).collect()
}

impl State for TidemarkState {
    type Error = Error;
    type Answers = Found;
    type Commit = PendingCommit;

    async fn read(&mut self, payments: &[Payment]) -> Result<Found, Error> {
        let queries = queries(payments);
        loop {
            match self.0.read(&queries).await {
                Err(Error::Retry(reason)) => tracing::warn!("reading again: {reason}"),
                answers => return answers.map(Found),
            }
        }
    }

    fn prefetch(&mut self, payments: &[Payment]) {
        self.0.prefetch(&queries(payments));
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

impl Found {
    fn answer(&self, index: usize, table: Table) -> &Answer {
        &self.0[index * Table::ALL.len() + table as usize]
    }

    fn value(&self, index: usize, table: Table) -> Option<&[u8]> {
        let Answer::Get(value) = self.answer(index, table) else { panic!("a get gave rows") };
        value.as_deref()
    }
}

impl Answers for Found {
    fn seen(&self, index: usize) -> Option<&[u8]> {
        self.value(index, Table::Seen)
    }

    fn profile(&self, index: usize) -> Option<&[u8]> {
        self.value(index, Table::Profile)
    }

    fn history(&self, index: usize) -> impl Iterator<Item = (&[u8], &[u8])> {
        let Answer::Range(rows) = self.answer(index, Table::History) else {
            panic!("a range gave a value")
        };
        rows.iter()
    }
}
