//! Any workload's stores in an embedded engine, with transactions and the log.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use foldhash::HashMap;
use tidemark_client::Producer;
use tidemark_protocol::{Record, RecordsBuilder, Timestamp};
use tidemark_shapes::{Answer, Key, Read, Scan, State, Transactional, Value, Workload};
use tokio::sync::Mutex;

use crate::constants::SEND_BYTES;

/// One task's stores in an engine. It has no log of its own.
pub trait Stores {
    /// Gives `found` each key's value, in order.
    fn get(&self, store: usize, keys: &[Key], found: &mut dyn FnMut(Option<&[u8]>)) -> Result<()>;

    /// Gives `answer` the rows of a range.
    fn scan(&self, store: usize, scan: &Scan, answer: &mut Answer) -> Result<()>;

    /// Writes rows or deletes them, at once.
    fn write(&mut self, store: usize, records: &mut dyn Iterator<Item = Record<'_>>) -> Result<()>;

    /// Hides the rows that have expired at this stream time.
    fn set_time(&mut self, store: usize, time_ms: u64);

    /// Marks what has been written as committed.
    fn checkpoint(&mut self);

    /// Puts these keys, and stream time, back as they were at the last checkpoint.
    fn roll_back(&mut self, store: usize, keys: &mut dyn Iterator<Item = &[u8]>) -> Result<()>;

    /// Waits until all rows are in files, and for compaction.
    fn flush(&self) -> Result<()>;
}

/// Opens a task's stores in a new folder.
pub type OpenStores = Box<dyn Fn(&Path) -> Result<Box<dyn Stores>>>;

/// Starts RocksDB in a worker that has this much memory for so many tasks.
#[cfg(feature = "engines")]
pub fn start_rocksdb(workload: &Workload, memory_bytes: u64, tasks: u32) -> Result<OpenStores> {
    let host = crate::rocksdb::ShapesHost::new(workload, memory_bytes, tasks)?;
    Ok(Box::new(move |dir| host.open(dir)))
}

/// Fails: the engines are not in this program.
#[cfg(not(feature = "engines"))]
pub fn start_rocksdb(_: &Workload, _: u64, _: u32) -> Result<OpenStores> {
    anyhow::bail!(crate::peer::NOT_BUILT)
}

/// A task's state in new, empty [`Stores`].
///
/// A store that is read only by key keeps its open transaction in a hash map, and the engine gets
/// each key's last value at the commit. One with ranges writes through, so that a range needs no
/// second index, and is rolled back after an abort.
pub struct EmbeddedStores {
    engine: Box<dyn Stores>,
    producer: Arc<Mutex<Box<dyn Producer>>>,
    open: Vec<OpenWrites>,
    buffer: Vec<u8>,
}

struct OpenWrites {
    records: RecordsBuilder,
    /// Where each key's last record is, unless the store writes through.
    index: Option<HashMap<Key, usize>>,
    retention_ms: u64,
    time_ms: u64,
}

impl OpenWrites {
    /// The key's value, if the transaction has written or deleted it.
    fn get(&self, key: &Key) -> Option<Option<&[u8]>> {
        let record = Record::first(&self.records.bytes()[*self.index.as_ref()?.get(key)?..]);
        Some(record.value.filter(|_| self.time_ms - record.timestamp.0 < self.retention_ms))
    }
}

impl EmbeddedStores {
    /// `producer` has the workload's stores.
    pub fn new(engine: Box<dyn Stores>, producer: Box<dyn Producer>, workload: &Workload) -> Self {
        let open = workload.stores.iter().map(|shape| OpenWrites {
            records: RecordsBuilder::default(),
            index: (!shape.has_ranges()).then(HashMap::default),
            retention_ms: shape.retention.map_or(u64::MAX, |it| it.as_millis() as u64),
            time_ms: 0,
        });
        let producer = Arc::new(Mutex::new(producer));
        Self { engine, producer, open: open.collect(), buffer: Vec::new() }
    }
}

impl State for EmbeddedStores {
    async fn read(&mut self, store: usize, read: &Read, answer: &mut Answer) -> Result<bool> {
        let keys = match read {
            Read::Get(keys) => keys,
            Read::Range(scan) => return self.engine.scan(store, scan, answer).map(|()| false),
        };
        let open = &self.open[store];
        for run in keys.chunk_by(|one, next| open.get(one).is_none() && open.get(next).is_none()) {
            let mut keys = run.iter();
            let mut found = |value: Option<&[u8]>| {
                keys.next().zip(value).inspect(|(key, value)| answer.row(key.bytes(), value));
            };
            match open.get(&run[0]) {
                Some(value) => found(value),
                None => self.engine.get(store, run, &mut found)?,
            }
        }
        Ok(false)
    }

    fn write(&mut self, store: usize, key: Key, value: Option<Value>, time_ms: u64) -> Result<()> {
        value.inspect(|value| value.write_to(&mut self.buffer));
        let value = value.map(|_| &self.buffer[..]);
        let record = Record { key: key.bytes(), value, timestamp: Timestamp(time_ms) };
        let open = &mut self.open[store];
        let position = open.records.push(record)?;
        open.time_ms = time_ms;
        self.engine.set_time(store, time_ms);
        match &mut open.index {
            Some(index) => _ = index.insert(key, position),
            None => self.engine.write(store, &mut [record].into_iter())?,
        }
        Ok(())
    }
}

impl Transactional for EmbeddedStores {
    async fn commit(&mut self, position: u64) -> Result<impl Future<Output = Result<()>> + use<>> {
        let mut producer = self.producer.clone().lock_owned().await;
        let mut stores = Vec::new();
        for (store, open) in self.open.iter_mut().enumerate() {
            let records = std::mem::take(&mut open.records).finish_loosely();
            if let Some(index) = open.index.as_mut().filter(|index| !index.is_empty()) {
                self.engine.write(store, &mut index.drain().map(|(_, at)| records.at(at)))?;
            }
            stores.push(records);
        }
        self.engine.checkpoint();
        Ok(async move {
            for (store, mut records) in stores.into_iter().enumerate() {
                while !records.is_empty() {
                    producer.send(store, records.split_front(SEND_BYTES)).await?;
                }
            }
            producer.commit(position).await?;
            Ok(())
        })
    }

    async fn abort(&mut self) -> Result<()> {
        for (store, open) in self.open.iter_mut().enumerate() {
            let records = std::mem::take(&mut open.records).finish_loosely();
            open.index.iter_mut().for_each(HashMap::clear);
            let written = records.iter().take_while(|_| open.index.is_none());
            self.engine.roll_back(store, &mut written.map(|record| record.key))?;
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<()> {
        self.engine.flush()
    }
}
