//! The transactions of one shard, as a state machine. It does no I/O and holds no record.

mod partition;
mod task;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_protocol::{LogEpoch, Name, Offset, PartitionId, TaskId};

use self::partition::{FileRefCounts, Partition};
use self::task::Task;
use crate::message::{
    Answer, Bounds, Change, Query, Refusal, Reply, ShardId, ShardList, WalPosition,
};

/// Serialized, it is the snapshot that starts each file: everything but the partitions' indexes.
#[derive(Debug, Serialize, Deserialize)]
pub struct ShardState {
    id: ShardId,
    shard_list: Option<ShardList>,
    /// One count serves all tasks, so that no epoch comes back after a job is deleted.
    last_epoch: LogEpoch,
    deletions: BTreeMap<Name, u64>,
    tasks: BTreeMap<TaskId, Task>,
    #[serde(skip)]
    ref_counts: FileRefCounts,
}

impl ShardState {
    pub fn new(id: ShardId) -> Self {
        Self {
            id,
            shard_list: None,
            last_epoch: LogEpoch::ZERO,
            deletions: BTreeMap::new(),
            tasks: BTreeMap::new(),
            ref_counts: FileRefCounts::default(),
        }
    }

    /// Applies a change whose payload is at `place`.
    pub fn apply(&mut self, change: &Change, place: WalPosition) -> Answer {
        match change {
            Change::Join { shard_list, index } => self.join(shard_list, *index)?,
            Change::Fence { task, stores } => return self.fence(task, stores, place.file),
            Change::Write(write) => {
                let task = self.tasks.get_mut(&write.task).ok_or(Refusal::Fenced)?;
                return task.write(write, place, &mut self.ref_counts).map(Reply::Ends);
            }
            Change::Expire(task) => {
                self.tasks
                    .get_mut(task)
                    .ok_or(Refusal::Fenced)?
                    .disown(place.file, &mut self.ref_counts);
            }
            Change::Trim { partition, below } => self.trim(partition, *below)?,
            Change::Delete(job) => self.delete(job),
        }
        Ok(Reply::Done)
    }

    fn join(&mut self, shard_list: &ShardList, index: usize) -> Result<(), Refusal> {
        if !shard_list.has_at(self.id, index)
            || self.shard_list.as_ref().is_some_and(|own| own != shard_list)
        {
            let why = "this process is not the shard that was there before: was its folder lost?";
            return Err(Refusal::Invalid(why.into()));
        }
        self.shard_list = Some(shard_list.clone());
        Ok(())
    }

    fn fence(&mut self, id: &TaskId, stores: &[Name], file: u64) -> Answer {
        self.tasks.get(id).unwrap_or(&Task::default()).admit(stores)?;
        self.last_epoch = self.last_epoch.next();
        let task = self.tasks.entry(id.clone()).or_default();
        task.disown(file, &mut self.ref_counts);
        task.own(self.last_epoch, stores);
        let position = task.position;
        let bounds = stores.iter().map(|store| self.bounds(&id.partition(store.clone())));
        Ok(Reply::Owned { epoch: self.last_epoch, position, bounds: bounds.collect() })
    }

    fn trim(&mut self, id: &PartitionId, below: Offset) -> Result<(), Refusal> {
        let decided = self.bounds(id).decided;
        if below > decided {
            let why = format!("{id} is decided up to {decided}, and cannot be trimmed to {below}");
            return Err(Refusal::Invalid(why));
        }
        let task = self.tasks.get_mut(&id.task);
        if let Some(partition) = task.and_then(|task| task.partition_mut(&id.store)) {
            partition.trim(below, &mut self.ref_counts);
        }
        Ok(())
    }

    fn delete(&mut self, job: &Name) {
        let deletions = self.deletions.entry(job.clone()).or_default();
        *deletions = deletions.wrapping_add(1);
        let tasks = self.tasks.extract_if(tasks_of(job), |_, _| true);
        for partition in tasks.flat_map(|(_, task)| task.partitions) {
            partition.release(&mut self.ref_counts);
        }
    }

    pub fn answer(&self, query: &Query) -> Answer {
        Ok(match query {
            Query::Identify => Reply::Identity(self.id, self.shard_list.clone()),
            Query::Confirm { task, epoch } => {
                let task = self.tasks.get(task).filter(|task| task.is_owned_by(*epoch));
                task.map(|_| Reply::Done).ok_or(Refusal::Fenced)?
            }
            Query::Extent(partition) => Reply::Extent(self.bounds(partition)),
            Query::Partitions(job) => {
                let ids = partitions(self.tasks.range(tasks_of(job))).map(|(id, _)| id);
                Reply::Partitions(ids.map(|id| (id.clone(), self.bounds(&id))).collect())
            }
            Query::Position(task) => {
                Reply::Position(self.tasks.get(task).and_then(|task| task.position))
            }
            Query::Read { partition: id, from, until, max_bytes } => {
                let unknown = Partition::new(id.store.clone());
                let partition @ Partition { start, end, .. } =
                    self.partition(id).unwrap_or(&unknown);
                if !(start..=end).contains(&from) {
                    let why = format!("{id} holds offsets {start} to {end}, and not {from}");
                    return Err(Refusal::Lost(why));
                }
                Reply::Pieces(partition.read(*from, *until, *max_bytes))
            }
        })
    }

    fn partition(&self, id: &PartitionId) -> Option<&Partition> {
        self.tasks.get(&id.task)?.partition(&id.store)
    }

    fn bounds(&self, id: &PartitionId) -> Bounds {
        let offsets = self.partition(id).map(|partition| (partition.start, partition.decided));
        let (start, decided) = offsets.unwrap_or_default();
        let deletions = self.deletions.get(&id.task.job).copied().unwrap_or(0);
        Bounds { shard: self.id, deletions, start, decided }
    }

    /// The tasks whose transactions have timed out. A transaction's time runs from the first call
    /// that sees it.
    pub fn overdue(&mut self, now: Duration, timeout: Duration) -> Vec<TaskId> {
        let late =
            |(id, task): (&TaskId, &mut Task)| (task.open_for(now)? >= timeout).then(|| id.clone());
        self.tasks.iter_mut().filter_map(late).collect()
    }

    /// Whether the file holds anything that is not trimmed.
    pub fn needs(&self, file: u64) -> bool {
        self.ref_counts.contains(file)
    }

    /// Completes a snapshot with the indexes that `earlier` built from the files before it.
    pub fn resume(mut self, earlier: Option<Self>) -> Result<Self, &'static str> {
        if !self.tasks.values().all(|task| task.is_sound(self.last_epoch)) {
            return Err("its snapshot contradicts itself");
        }
        let Some(earlier) = earlier else { return Ok(self) };
        if earlier.id != self.id {
            return Err("it belongs to another log than the file before it");
        }
        self.ref_counts = earlier.ref_counts;
        for (id, task) in earlier.tasks {
            let same_log = earlier.deletions.get(&id.job) == self.deletions.get(&id.job);
            let mut move_target = self.tasks.get_mut(&id).filter(|_| same_log);
            for mut partition in task.partitions {
                if let Some(move_target) =
                    move_target.as_mut().and_then(|it| it.partition_mut(&partition.store))
                {
                    move_target.inherit(&mut partition, &mut self.ref_counts);
                }
                partition.release(&mut self.ref_counts);
            }
        }
        Ok(self)
    }

    /// An offset that should be in some file, and was in none.
    pub fn first_gap(&self) -> Option<(PartitionId, Offset)> {
        partitions(self.tasks.iter()).find_map(|(id, partition)| Some((id, partition.first_gap()?)))
    }
}

fn tasks_of(job: &Name) -> std::ops::RangeInclusive<TaskId> {
    TaskId { job: job.clone(), index: 0 }..=TaskId { job: job.clone(), index: u32::MAX }
}

fn partitions<'a>(
    tasks: impl Iterator<Item = (&'a TaskId, &'a Task)>,
) -> impl Iterator<Item = (PartitionId, &'a Partition)> {
    tasks.flat_map(|(id, task)| {
        task.partitions.iter().map(|partition| (id.partition(partition.store.clone()), partition))
    })
}
