use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_client::{Error, Producer};
use tidemark_payments::{Answers, CARD_KEY_BYTES, HISTORY_ROWS, Payment, State, Table};
use tokio::sync::Mutex;

use crate::transaction::Transaction;
use crate::{Database, Lookup, Tables, Update, oldest_kept_ms};

/// A task's state in a new, empty database, with its transactions in the log.
///
/// The database gets a transaction as its commit starts. So after a failed commit it is of no more
/// use, and must be restored from the log.
pub struct Embedded {
    database: Arc<dyn Database>,
    producer: Arc<Mutex<Box<dyn Producer>>>,
    retention: Duration,
    open: Transaction,
    stream_time_ms: u64,
    /// Without the open transaction.
    committed_time_ms: u64,
    /// For each card of the batch, the index of its first payment.
    batch_cards: HashMap<[u8; CARD_KEY_BYTES], usize>,
    reading: Option<Reading>,
}

/// The caller drops a slow read and asks again. It then goes on, so that no work is done twice.
struct Reading {
    first: Option<Payment>,
    payments: usize,
    found: BoxFuture<'static, Result<Found, Error>>,
}

/// For each payment, what the open transaction had and what the database had.
pub struct Found {
    open: Tables,
    stored: Tables,
    /// A card is looked up once in a batch. For each payment, the one that has its card's answers.
    card_at: Vec<usize>,
}

impl Embedded {
    /// `producer` has the stores of [`Table::ALL`].
    pub fn new(
        database: Arc<dyn Database>,
        producer: Box<dyn Producer>,
        retention: Duration,
    ) -> Self {
        Self {
            database,
            producer: Arc::new(Mutex::new(producer)),
            retention,
            open: Transaction::default(),
            stream_time_ms: 0,
            committed_time_ms: 0,
            batch_cards: HashMap::default(),
            reading: None,
        }
    }

    /// Saves what is committed, so that another process can open the database.
    pub async fn close(self) -> Result<(), Error> {
        self.database.close().await.map_err(failed)
    }

    fn oldest_ms(&self) -> u64 {
        oldest_kept_ms(self.stream_time_ms, self.retention)
    }

    fn start_read(&mut self, payments: &[Payment]) -> Reading {
        let (mut open, oldest_ms) = (Tables::for_payments(payments.len()), self.oldest_ms());
        self.batch_cards.clear();
        let plan = |(index, &Payment { id, card, .. })| {
            let card_at = *self.batch_cards.entry(card).or_insert(index);
            let events = if card_at == index { HISTORY_ROWS } else { 0 };
            let mut lookup = Lookup { id, card, profile: card_at == index, events };
            self.open.read(&mut lookup, oldest_ms, &mut open);
            (lookup, card_at)
        };
        let (lookups, card_at) = payments.iter().enumerate().map(plan).unzip();
        let stored = self.database.clone().read(lookups, oldest_ms);
        let found =
            stored.map(|stored| Ok(Found { open, stored: stored.map_err(failed)?, card_at }));
        Reading { first: payments.first().copied(), payments: payments.len(), found: found.boxed() }
    }
}

impl State for Embedded {
    type Error = Error;
    type Answers = Found;
    type Commit = BoxFuture<'static, Result<(), Error>>;

    async fn read(&mut self, payments: &[Payment]) -> Result<Found, Error> {
        let same = |old: &Reading| {
            (old.first.as_ref(), old.payments) == (payments.first(), payments.len())
        };
        let reading = self.reading.take().filter(same).unwrap_or_else(|| self.start_read(payments));
        let found = self.reading.insert(reading).found.as_mut().await;
        self.reading = None;
        found
    }

    /// Both engines have all their files on the local disk, so there is nothing to fetch ahead.
    fn put(&mut self, table: Table, key: &[u8], value: &[u8], time_ms: u64) -> Result<(), Error> {
        self.reading = None;
        if table != Table::Profile {
            self.stream_time_ms = self.stream_time_ms.max(time_ms);
        }
        Ok(self.open.put(Update { table, key, value, time_ms })?)
    }

    async fn commit(&mut self, position: u64) -> Result<Self::Commit, Error> {
        let mut producer = self.producer.clone().lock_owned().await;
        self.database.write(&self.open.updates(), self.oldest_ms()).await.map_err(failed)?;
        self.committed_time_ms = self.stream_time_ms;
        let tables = self.open.take().into_iter().enumerate();
        Ok(Box::pin(async move {
            for (store, records) in tables.filter(|(_, records)| !records.is_empty()) {
                producer.send(store, records).await?;
            }
            producer.commit(position).await?;
            Ok(())
        }))
    }

    async fn abort(&mut self) -> Result<(), Error> {
        self.open.take();
        (self.stream_time_ms, self.reading) = (self.committed_time_ms, None);
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), Error> {
        self.database.flush().await.map_err(failed)
    }
}

fn failed(error: anyhow::Error) -> Error {
    Error::Corrupt(format!("the peer failed: {error:#}"))
}

impl Found {
    fn rows(&self, table: Table, index: usize) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.open[table].answer(index).chain(self.stored[table].answer(index))
    }
}

impl Answers for Found {
    fn seen(&self, index: usize) -> Option<&[u8]> {
        self.rows(Table::Seen, index).next().map(|(_, value)| value)
    }

    fn profile(&self, index: usize) -> Option<&[u8]> {
        self.rows(Table::Profile, self.card_at[index]).next().map(|(_, value)| value)
    }

    fn history(&self, index: usize) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.rows(Table::History, self.card_at[index])
    }
}
