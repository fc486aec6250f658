//! A task's stores in Tidemark, through the public client.

use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::{TryFutureExt, TryStreamExt};
use tidemark_client::{Direction, Error, KeyRange, Range, ReadBatch, Store, Task, Timestamp};
use tidemark_shapes::{
    Answer, Key, Read, Scan, State, TIMED_BYTES, TIMED_ROWS, Transactional, Value,
};
use tokio::time::timeout;

use super::task_loop::Backlog;
use crate::constants::READ_STALL;

pub(super) struct TidemarkState {
    task: Task,
    backlog: Rc<Backlog>,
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

impl TidemarkState {
    pub fn new(task: Task, backlog: Rc<Backlog>) -> Self {
        Self { task, backlog, batch: ReadBatch::default(), buffer: Vec::new() }
    }

    fn set_queries<'a>(&mut self, reads: impl IntoIterator<Item = (usize, &'a Read)>) {
        self.batch.clear();
        for (store, read) in reads {
            match read {
                Read::Get(keys) => {
                    keys.iter().for_each(|it| _ = self.batch.get(Store(store), it.bytes()))
                }
                Read::Range(scan) => {
                    let keys = (scan.start.bytes(), scan.end.as_ref().map(Key::bytes));
                    self.batch.range(Store(store), keys, direction(scan), limit(scan));
                }
            }
        }
    }

    /// Whether the range could go on beyond its timed part, so that it must be read as a stream.
    fn is_long(&self, store: usize, scan: &Scan) -> bool {
        let row_bytes = u64::from(self.backlog.input.workload.stores[store].value_bytes[1]);
        let rows = scan.limit.map(u64::from);
        rows.is_none_or(|rows| rows > TIMED_ROWS || (rows - 1) * row_bytes > TIMED_BYTES)
    }

    /// Gives `false` if no row came within `wait`.
    async fn try_read(
        &mut self,
        (store, read): (usize, &Read),
        wait: Duration,
        answer: &mut Answer,
    ) -> Result<bool, Error> {
        if let Read::Range(scan) = read
            && self.is_long(store, scan)
        {
            let mut rows = self.task.scan(Store(store), range(scan));
            let Ok(mut next) = timeout(wait, rows.try_next()).await else { return Ok(false) };
            while let Some(row) = next? {
                answer.row(&row.key, &row.value);
                next = rows.try_next().await;
            }
            return Ok(true);
        }
        self.set_queries([(store, read)]);
        let Ok(outcome) = timeout(wait, self.task.read_batch(&mut self.batch)).await else {
            return Ok(false);
        };
        outcome?;
        match read {
            Read::Get(keys) => {
                for (number, key) in keys.iter().enumerate() {
                    self.batch.value(number).inspect(|value| answer.row(key.bytes(), value));
                }
            }
            Read::Range(_) => self.batch.rows(0).for_each(|(key, value)| answer.row(key, value)),
        }
        Ok(true)
    }
}

impl State for TidemarkState {
    fn prefetch<'a>(&mut self, reads: impl Iterator<Item = (usize, &'a Read)>) {
        self.set_queries(reads);
        self.task.prefetch_batch(&self.batch);
    }

    async fn read(&mut self, store: usize, read: &Read, answer: &mut Answer) -> Result<bool> {
        let (node_reads, mut wait) = (self.task.node_reads(), READ_STALL);
        while !self.try_read((store, read), wait, answer).await? {
            // The read is prefetched too, so that the next try waits for it and does not ask again.
            let ahead = self.backlog.input.reads_ahead(self.backlog.take_new());
            let ahead = ahead.iter().map(|(store, read)| (*store, read));
            self.prefetch([(store, read)].into_iter().chain(ahead));
            wait *= 2;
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
