//! The log of one store, in memory.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tidemark_client::{Changelog, Extent, LogError, Ownership, Producer};
use tidemark_env::Env;
use tidemark_protocol::{
    ChangelogId, LogEpoch, Name, Offset, PartitionId, Records, Segment, TaskId,
};

pub const SYNC: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub struct Log {
    env: Env,
    pub state: Arc<Mutex<State>>,
}

#[derive(Default)]
pub struct State {
    pub hides_epochs: bool,
    pub loses_answers: bool,
    /// A read from this offset finds that compaction has just gone through all of the log.
    pub overtakes_readers_at: Option<Offset>,
    /// What is below the start had all been deleted, so an empty store can still be replayed.
    pub lost_only_deleted_rows: bool,
    /// Everything below this has been lost.
    pub start: Offset,
    pub segments: Vec<Segment>,
    epoch: u64,
    position: Option<u64>,
}

impl State {
    fn extent(&self) -> Extent {
        Extent {
            id: ChangelogId::default(),
            intact_from: self.start,
            replay_from: (self.start == Offset::ZERO || self.lost_only_deleted_rows)
                .then_some(Offset::ZERO),
            end: self.segments.last().map_or(Offset::ZERO, |segment| segment.end),
        }
    }

    fn push(&mut self, offsets: usize, records: Records) {
        let start = self.extent().end;
        self.segments.push(Segment { start, end: Offset(start.0 + offsets as u64), records });
    }
}

impl Log {
    pub fn new(env: Env) -> Self {
        Self { env, state: Arc::default() }
    }
}

#[async_trait]
impl Changelog for Log {
    async fn fence(&self, _: &TaskId, _: &[Name]) -> Result<Ownership, LogError> {
        let mut state = self.state.lock();
        state.epoch += 1;
        Ok(Ownership {
            producer: Box::new(Writer { log: self.clone(), epoch: state.epoch, open: Vec::new() }),
            epoch: (!state.hides_epochs).then_some(LogEpoch(state.epoch)),
            position: state.position,
            extents: vec![state.extent()],
        })
    }

    async fn extent(&self, _: &PartitionId) -> Result<Extent, LogError> {
        Ok(self.state.lock().extent())
    }

    async fn read(
        &self,
        _: &PartitionId,
        from: Offset,
        _: Offset,
        _: usize,
    ) -> Result<Segment, LogError> {
        let mut state = self.state.lock();
        if state.overtakes_readers_at == Some(from) {
            state.start = state.extent().end;
            state.segments.iter_mut().for_each(|segment| segment.records = Records::default());
        }
        Ok(state.segments.iter().find(|segment| segment.start == from).unwrap().clone())
    }
}

struct Writer {
    log: Log,
    epoch: u64,
    open: Vec<Records>,
}

impl Writer {
    async fn end(&mut self, position: Option<u64>) -> Result<Vec<Offset>, LogError> {
        self.log.env.sleep(SYNC).await;
        self.confirm().await?;
        let mut state = self.log.state.lock();
        for records in self.open.drain(..) {
            state.push(records.len(), position.map(|_| records).unwrap_or_default());
        }
        state.push(1, Records::default());
        state.position = position.or(state.position);
        if state.loses_answers {
            return Err(LogError::Unavailable("the answer was lost".into()));
        }
        Ok(vec![state.extent().end])
    }
}

#[async_trait]
impl Producer for Writer {
    async fn send(&mut self, _: usize, records: Records) -> Result<(), LogError> {
        self.open.push(records);
        Ok(())
    }

    async fn commit(&mut self, position: u64) -> Result<Vec<Offset>, LogError> {
        self.end(Some(position)).await
    }

    async fn abort(&mut self) -> Result<Vec<Offset>, LogError> {
        self.end(None).await
    }

    async fn confirm(&mut self) -> Result<(), LogError> {
        if self.log.state.lock().epoch == self.epoch { Ok(()) } else { Err(LogError::Fenced) }
    }
}
