//! A transactional log with Kafka's semantics.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::{Mutex, MutexGuard};
use tidemark_client::{Changelog, Extent, LogError, Ownership, Producer};
use tidemark_protocol::{
    ChangelogId, LogEpoch, Name, Offset, PartitionId, Records, RecordsBuilder, Segment, Settings,
    TaskId, wire,
};

use crate::failpoints::Failpoint;
use crate::machine::{Host, Process, remote_call};
use crate::oracle::{History, Update};
use crate::plan::{Partition, Plan};
use crate::world::World;

/// The changelogs of all tasks.
pub(crate) struct Log(Vec<Mutex<TaskLog>>);

/// One task's changelog partitions, which its transactions span.
pub(crate) struct TaskLog {
    pub(crate) epoch: LogEpoch,
    /// The updates of each committed transaction, by store. The nth has input position n.
    pub(crate) commits: Vec<Vec<Vec<Update>>>,
    pub(crate) stores: Vec<StoreLog>,
}

#[derive(Default)]
pub(crate) struct StoreLog {
    /// All that was ever committed, for the oracle.
    pub(crate) history: History,
    /// The end of what is decided.
    pub(crate) end: Offset,
    /// The committed records that the log still has.
    kept: Vec<(Offset, Update)>,
    /// The open transaction's records, from `end` on.
    open: Vec<Update>,
    pub(crate) start: Offset,
    /// A replay may begin wherever it starts, as in a changelog of Kafka Streams.
    expires: bool,
    pub(crate) intact_from: Offset,
}

impl Log {
    pub(crate) fn new(plan: &Plan) -> Self {
        let task = |_| {
            // With a retention, such a replay would have another stream time than the model.
            let store = |it: &Settings| StoreLog {
                expires: plan.trims_replays && !it.expires(),
                ..StoreLog::default()
            };
            let stores = plan.stores.iter().map(store).collect();
            Mutex::new(TaskLog { epoch: LogEpoch::ZERO, commits: Vec::new(), stores })
        };
        Self((0..plan.tasks).map(task).collect())
    }

    pub(crate) fn task(&self, task: usize) -> MutexGuard<'_, TaskLog> {
        self.0[task].lock()
    }

    pub(crate) fn start(&self, partition: Partition) -> Offset {
        self.task(partition.task).stores[partition.store].start
    }

    pub(crate) fn end(&self, partition: Partition) -> Offset {
        self.task(partition.task).stores[partition.store].end
    }
}

impl TaskLog {
    /// Aborts the open transaction and fences its owner.
    pub(crate) fn fence(&mut self) {
        self.epoch = self.epoch.next();
        self.decide(false);
    }

    fn decide(&mut self, commit: bool) -> Vec<Offset> {
        let updates = self.stores.iter_mut().map(|store| store.decide(commit)).collect();
        if commit {
            self.commits.push(updates);
        }
        self.stores.iter().map(|store| store.end).collect()
    }
}

impl StoreLog {
    /// Forgets the overwritten records and the deletes below `offset`.
    pub(crate) fn compact(&mut self, offset: Offset) {
        let history = &self.history;
        self.kept.retain(|(at, update)| {
            *at >= offset
                || update.value.is_some() && history.last_write(&update.key, offset) == Some(*at)
        });
        self.intact_from = self.intact_from.max(offset);
    }

    /// Forgets everything below `offset`.
    pub(crate) fn trim(&mut self, offset: Offset) {
        self.kept.retain(|(at, _)| *at >= offset);
        self.start = self.start.max(offset);
        self.intact_from = self.intact_from.max(offset);
    }

    fn decide(&mut self, commit: bool) -> Vec<Update> {
        let updates = std::mem::take(&mut self.open);
        for update in &updates {
            if commit {
                self.history.push(self.end, update);
                self.kept.push((self.end, update.clone()));
            }
            self.end = self.end.next();
        }
        if !updates.is_empty() {
            // The marker.
            self.end = self.end.next();
        }
        updates
    }

    fn extent(&self) -> Extent {
        Extent {
            id: ChangelogId::new(b"simulated").expect("it is short"),
            intact_from: self.intact_from,
            replay_from: (self.expires || self.start == Offset::ZERO).then_some(self.start),
            end: self.end,
        }
    }

    fn read(&self, from: Offset, until: Offset, max_bytes: usize) -> Result<Segment, LogError> {
        if from < self.start {
            return Err(LogError::Lost(format!("it starts at {}, not {from}", self.start)));
        }
        let (mut records, mut end) = (RecordsBuilder::default(), until.min(self.end).max(from));
        for (at, update) in &self.kept[self.kept.partition_point(|(at, _)| *at < from)..] {
            if *at >= end || records.len_bytes() >= max_bytes.max(1) {
                end = end.min(*at);
                break;
            }
            records.push(update.record()).expect("it was a record before");
        }
        Ok(Segment { start: from, end, records: records.finish() })
    }
}

/// The log as one attempt to own a task reaches it.
#[derive(Clone)]
pub(crate) struct LogClient {
    world: Arc<World>,
    worker: Process,
    fenced: Arc<Mutex<Option<Fenced>>>,
}

/// The log as an owner found it.
#[derive(Clone)]
pub(crate) struct Fenced {
    pub(crate) epoch: LogEpoch,
    pub(crate) commits: u64,
    pub(crate) ends: Vec<Offset>,
}

impl LogClient {
    pub(crate) fn new(world: Arc<World>, worker: Process) -> Self {
        Self { world, worker, fenced: Arc::default() }
    }

    /// What the last fence that was answered found.
    pub(crate) fn fenced(&self) -> Option<Fenced> {
        self.fenced.lock().clone()
    }

    async fn call<T: Send + 'static>(
        &self,
        task: usize,
        request: impl FnOnce(&World, &mut TaskLog) -> Result<T, LogError> + Send + 'static,
    ) -> Result<T, LogError> {
        let request = move |world: &World| request(world, &mut world.log.task(task));
        let answer = remote_call::call(&self.world, &self.worker, Host::Log, request).await;
        answer.unwrap_or_else(|| Err(LogError::Unavailable("no answer".into())))
    }

    fn partition(&self, id: &PartitionId) -> Partition {
        self.world.plan.partition(id.store.as_str(), id.task.index)
    }
}

#[async_trait]
impl Changelog for LogClient {
    async fn fence(&self, task: &TaskId, stores: &[Name]) -> Result<Ownership, LogError> {
        let task = task.index as usize;
        let fence = |_: &World, log: &mut TaskLog| {
            log.fence();
            let extents: Vec<_> = log.stores.iter().map(StoreLog::extent).collect();
            Ok((log.epoch, log.commits.len() as u64, extents))
        };
        let (epoch, commits, extents) = self.call(task, fence).await?;
        let ends = extents.iter().map(|extent| extent.end).collect();
        *self.fenced.lock() = Some(Fenced { epoch, commits, ends });
        if self.world.failpoints.trigger(Failpoint::Opening, &self.worker, task) {
            tidemark_env::yield_now().await;
        }
        let unsent = vec![Vec::new(); stores.len()];
        let producer =
            Box::new(Writer { client: self.clone(), task, epoch, unsent, broken: false });
        let epoch = self.world.plan.log_epochs.then_some(epoch);
        Ok(Ownership { producer, epoch, position: commits.checked_sub(1), extents })
    }

    async fn extent(&self, partition: &PartitionId) -> Result<Extent, LogError> {
        let Partition { task, store } = self.partition(partition);
        self.call(task, move |_, log| Ok(log.stores[store].extent())).await
    }

    async fn input_position(&self, partition: &PartitionId) -> Result<Option<wire::Cut>, LogError> {
        let position = |_: &World, log: &mut TaskLog| Ok((log.commits.len() as u64).checked_sub(1));
        let position = self.call(self.partition(partition).task, position).await?;
        Ok(Some(wire::Cut { position, ..Default::default() }))
    }

    async fn read(
        &self,
        partition: &PartitionId,
        from: Offset,
        until: Offset,
        max_bytes: usize,
    ) -> Result<Segment, LogError> {
        let Partition { task, store } = self.partition(partition);
        let max_bytes = max_bytes.min(self.world.plan.log_read_bytes);
        if self.fenced.lock().is_some() {
            self.world.trace.count("replay");
        }
        let read = self.call(task, move |_, log| log.stores[store].read(from, until, max_bytes));
        read.await.map_err(|error| match error {
            LogError::Lost(why) => LogError::Lost(format!("{partition}: {why}")),
            error => error,
        })
    }
}

struct Writer {
    client: LogClient,
    task: usize,
    epoch: LogEpoch,
    unsent: Vec<Vec<Update>>,
    /// A call failed, or was dropped half way.
    broken: bool,
}

impl Writer {
    /// Sends what is unsent, then does `request`, if this is still the owner.
    async fn call<T: Send + 'static>(
        &mut self,
        request: impl FnOnce(&World, &mut TaskLog) -> T + Send + 'static,
    ) -> Result<T, LogError> {
        if std::mem::replace(&mut self.broken, true) {
            return Err(LogError::Unavailable("an earlier call failed".into()));
        }
        let unsent: Vec<_> = self.unsent.iter_mut().map(std::mem::take).collect();
        let epoch = self.epoch;
        let as_owner = move |world: &World, log: &mut TaskLog| {
            if log.epoch != epoch {
                return Err(LogError::Fenced);
            }
            log.stores
                .iter_mut()
                .zip(unsent)
                .for_each(|(store, updates)| store.open.extend(updates));
            Ok(request(world, log))
        };
        let answer = self.client.call(self.task, as_owner).await?;
        self.broken = false;
        Ok(answer)
    }
}

#[async_trait]
impl Producer for Writer {
    async fn send(&mut self, store: usize, records: Records) -> Result<(), LogError> {
        self.unsent[store].extend(records.iter().map(Update::from));
        if self.client.world.rng.one_in(2) { self.call(|_, _| ()).await } else { Ok(()) }
    }

    async fn commit(&mut self, position: u64) -> Result<Vec<Offset>, LogError> {
        let (worker, task) = (self.client.worker.clone(), self.task);
        self.call(move |world, log| {
            if position != log.commits.len() as u64 {
                world.violate("commit out of order", format!("task {task} at position {position}"));
            }
            let ends = log.decide(true);
            world.note(format_args!("{worker:?} commits task {task} up to {ends:?}"));
            world.failpoints.trigger(Failpoint::Committed, &worker, task);
            ends
        })
        .await
    }

    async fn abort(&mut self) -> Result<Vec<Offset>, LogError> {
        self.call(|_, log| log.decide(false)).await
    }

    async fn confirm(&mut self) -> Result<(), LogError> {
        self.call(|_, _| ()).await?;
        if self.client.world.failpoints.trigger(Failpoint::Opening, &self.client.worker, self.task)
        {
            tidemark_env::yield_now().await;
        }
        Ok(())
    }
}
