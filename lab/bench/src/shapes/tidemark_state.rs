//! A task's stores in Tidemark, through the public client.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures::{TryFutureExt, TryStreamExt};
use tidemark_client::{Direction, KeyRange, Range, ReadBatch, Store, Task, Timestamp};
use tidemark_shapes::{
    Answer, Key, Read, Scan, State, TIMED_BYTES, TIMED_ROWS, Transactional, Value,
};

use super::task_loop::Backlog;

pub(super) struct TidemarkState {
    task: Task,
    backlog: Arc<Backlog>,
    batch: ReadBatch,
    buffer: Vec<u8>,
}

fn range(scan: &Scan) -> Range {
    let bytes = |key: Key| Bytes::copy_from_slice(key.bytes());
    let keys = KeyRange { start: bytes(scan.start), end: scan.end.map(bytes) };
    Range { keys, direction: direction(scan), limit: limit(scan) }
}

fn direction(scan: &Scan) -> Direction {
    if scan.reverse { Direction::Reverse } else { Direction::Forward }
}

fn limit(scan: &Scan) -> usize {
    scan.limit.map_or(usize::MAX, |limit| limit as usize)
}

fn add_reads<'a>(batch: &mut ReadBatch, reads: impl IntoIterator<Item = (usize, &'a Read)>) {
    for (store, read) in reads {
        match read {
            Read::Get(keys) => keys.iter().for_each(|it| _ = batch.get(Store(store), it.bytes())),
            Read::Range(scan) => {
                let keys = (scan.start.bytes(), scan.end.as_ref().map(Key::bytes));
                batch.range(Store(store), keys, direction(scan), limit(scan));
            }
        }
    }
}

struct Upcoming(Arc<Backlog>);

impl tidemark_client::Backlog for Upcoming {
    /// The job announces each batch by itself, so it wants prefetches only beside a read that stalls.
    fn is_behind(&self) -> bool {
        false
    }

    fn add_next_reads(&self, batch: &mut ReadBatch) {
        let reads = self.0.input.reads_ahead(self.0.take_new());
        add_reads(batch, reads.iter().map(|(store, read)| (*store, read)));
    }
}

impl TidemarkState {
    pub fn new(mut task: Task, backlog: Arc<Backlog>) -> Self {
        task.set_backlog(Upcoming(backlog.clone()));
        Self { task, backlog, batch: ReadBatch::default(), buffer: Vec::new() }
    }

    /// Whether the range could go on beyond its timed part, so that it must be read as a stream.
    fn is_long(&self, store: usize, scan: &Scan) -> bool {
        let row_bytes = u64::from(self.backlog.input.workload.stores[store].value_bytes[1]);
        let rows = scan.limit.map(u64::from);
        rows.is_none_or(|rows| rows > TIMED_ROWS || (rows - 1) * row_bytes > TIMED_BYTES)
    }

    async fn read_batch(&mut self, store: usize, read: &Read, answer: &mut Answer) -> Result<()> {
        self.batch.clear();
        add_reads(&mut self.batch, [(store, read)]);
        self.task.read_batch(&mut self.batch).await?;
        match read {
            Read::Get(keys) => {
                for (number, key) in keys.iter().enumerate() {
                    self.batch.value(number).inspect(|value| answer.row(key.bytes(), value));
                }
            }
            Read::Range(_) => self.batch.rows(0).for_each(|(key, value)| answer.row(key, value)),
        }
        Ok(())
    }
}

impl State for TidemarkState {
    fn prefetch<'a>(&mut self, reads: impl Iterator<Item = (usize, &'a Read)>) {
        self.batch.clear();
        add_reads(&mut self.batch, reads);
        self.task.prefetch_batch(&self.batch);
    }

    async fn read(&mut self, store: usize, read: &Read, answer: &mut Answer) -> Result<bool> {
        let node_reads = self.task.node_reads();
        match read {
            Read::Range(scan) if self.is_long(store, scan) => {
                let mut rows = self.task.scan(Store(store), range(scan));
                while let Some(row) = rows.try_next().await? {
                    answer.row(&row.key, &row.value);
                }
            }
            _ => self.read_batch(store, read, answer).await?,
        }
        Ok(self.task.node_reads() > node_reads)
    }

    fn write(&mut self, store: usize, key: Key, value: Option<Value>, time_ms: u64) -> Result<()> {
        let (store, time) = (Store(store), Timestamp(time_ms));
        let Some(value) = value else { return Ok(self.task.delete(store, key.bytes(), time)?) };
        value.write_to(&mut self.buffer);
        Ok(self.task.put(store, key.bytes(), &self.buffer, time)?)
    }
}

impl Transactional for TidemarkState {
    async fn commit(&mut self, position: u64) -> Result<impl Future<Output = Result<()>> + use<>> {
        Ok(self.task.start_commit(position).await?.err_into())
    }

    async fn abort(&mut self) -> Result<()> {
        Ok(self.task.abort().await?)
    }

    async fn flush(&mut self) -> Result<()> {
        Ok(self.task.flush().await?)
    }
}
