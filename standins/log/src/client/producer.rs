//! One owner's transactions. A small one costs a single round trip, at its end.

use async_trait::async_trait;
use bytes::Bytes;
use tidemark_client::{LogError, Producer};
use tidemark_protocol::{LogEpoch, Offset, Records, TARGET_MESSAGE_BYTES, TaskId};

use super::{LogClient, unexpected};
use crate::constants::MAX_BATCHES;
use crate::message::{Batch, Change, Outcome, Query, Reply, Request, Write};

pub struct LogProducer {
    client: LogClient,
    task: TaskId,
    epoch: LogEpoch,
    stores: usize,
    /// Of the last write.
    sequence: u64,
    batches: Vec<(usize, Batch)>,
    payload: Vec<Bytes>,
    payload_bytes: usize,
    /// Once part of a transaction may be missing, the rest must never commit.
    health: Result<(), LogError>,
    is_retired: bool,
}

impl LogProducer {
    pub fn new(client: LogClient, task: TaskId, epoch: LogEpoch, stores: usize) -> Self {
        let (batches, payload, health) = (Vec::new(), Vec::new(), Ok(()));
        Self {
            client,
            task,
            epoch,
            stores,
            sequence: 0,
            batches,
            payload,
            payload_bytes: 0,
            health,
            is_retired: false,
        }
    }

    /// Sends the buffer, and waits until it is synced.
    async fn write(&mut self, outcome: Option<Outcome>) -> Result<Vec<Offset>, LogError> {
        self.health.clone()?;
        // This stands if the caller drops the future.
        self.health = Err(LogError::Unavailable("an earlier call was given up half way".into()));
        self.sequence += 1;
        let request = Request::Change(Change::Write(Write {
            task: self.task.clone(),
            epoch: self.epoch,
            sequence: self.sequence,
            batches: std::mem::take(&mut self.batches),
            outcome,
        }));
        let ends = match self.client.call(&self.task, request, &self.payload).await {
            Ok((Reply::Ends(ends), _)) if ends.len() == self.stores => Ok(ends),
            Ok(_) => Err(unexpected()),
            Err(error) => Err(error),
        };
        self.payload.clear();
        self.payload_bytes = 0;
        self.health = ends.as_ref().map(drop).map_err(LogError::clone);
        ends
    }
}

#[async_trait]
impl Producer for LogProducer {
    async fn send(&mut self, store: usize, mut records: Records) -> Result<(), LogError> {
        if self.health.is_ok() && store >= self.stores {
            self.health = Err(LogError::Invalid(format!("the owner has no store {store}")));
        }
        self.health.clone()?;
        while !records.is_empty() {
            let front = records.split_front(TARGET_MESSAGE_BYTES);
            self.batches.push((store, Batch::of(&front)));
            self.payload.push(front.bytes().clone());
            self.payload_bytes += front.bytes().len();
            if self.payload_bytes >= self.client.buffer_bytes || self.batches.len() == MAX_BATCHES {
                self.write(None).await?;
            }
        }
        Ok(())
    }

    async fn commit(&mut self, position: u64) -> Result<Vec<Offset>, LogError> {
        self.write(Some(Outcome::Commit { position })).await
    }

    /// Sends even what is still in the buffer, so that every abort leaves readers something to skip.
    async fn abort(&mut self) -> Result<Vec<Offset>, LogError> {
        self.write(Some(Outcome::Abort)).await
    }

    async fn confirm(&mut self) -> Result<(), LogError> {
        if !self.is_retired {
            self.health.clone()?;
        }
        let query = Query::Confirm { task: self.task.clone(), epoch: self.epoch };
        // It changes nothing, so one that fails leaves no part of a transaction missing.
        self.client.call(&self.task, Request::Query(query), &[]).await.map(drop)
    }

    fn retire(&mut self) {
        self.is_retired = true;
    }
}
