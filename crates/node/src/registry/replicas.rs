//! The map from a partition's name to the node's replica of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidemark_protocol::{Invalid, Name, PartitionId, Reason, Refusal, TaskId, wire};
use tidemark_tree::Forest;

use super::{Replica, UnknownPartitions};
use crate::constants::{FEW_REPLICAS, NEW_REPLICA_BYTES};
use crate::primary::PrimaryPartition;

type Tasks = BTreeMap<u32, Vec<Arc<Replica>>>;

pub(crate) struct Registry {
    forest: Forest,
    jobs: RwLock<BTreeMap<Name, Tasks>>,
    pub unknown: Mutex<UnknownPartitions>,
}

impl Registry {
    pub fn new(forest: Forest) -> Self {
        Self { forest, jobs: RwLock::default(), unknown: Mutex::default() }
    }

    /// The node's replica, which may be a new one with nothing loaded. This counts as a use.
    pub fn find(&self, job: &str, store: &str, task: u32) -> Result<Arc<Replica>, Refusal> {
        let among = |stores: &Vec<Arc<Replica>>| {
            stores.iter().find(|replica| replica.id.store.as_str() == store).cloned()
        };
        let known = self.jobs.read().get(job).and_then(|tasks| among(tasks.get(&task)?));
        let replica = match known {
            Some(replica) => replica,
            None => {
                let id = PartitionId::new(job, store, task)?;
                let mut unknown = self.unknown.lock();
                // What a replica holds beside its rows and filters can be neither evicted nor flushed.
                // The job's other new ones may have yet to take theirs.
                let new_replicas = unknown.of_job(&id.task.job) as u64 + 1;
                let replicas = |tasks: &BTreeMap<_, Vec<_>>| {
                    tasks.values().take(FEW_REPLICAS).map(Vec::len).sum::<usize>()
                };
                let has_few = self.jobs.read().get(job).map_or(0, replicas) < FEW_REPLICAS;
                if !self.forest.can_cede_memory(new_replicas * NEW_REPLICA_BYTES, has_few) {
                    let message = "the node has no memory for another partition";
                    return Err(Refusal::new(Reason::Busy, message));
                }
                unknown.check_limit(&id.task.job)?;
                let mut jobs = self.jobs.write();
                let stores = jobs.entry(id.task.job.clone()).or_default().entry(task).or_default();
                among(stores).unwrap_or_else(|| {
                    unknown.add(&id.task.job);
                    let replica = Replica::new(id.clone(), self.forest.tree(id));
                    stores.push_mut(Arc::new(replica)).clone()
                })
            }
        };
        replica.note_use();
        Ok(replica)
    }

    /// Applies `work` to the replicas that the node has of a task, with the map locked.
    pub fn with_task<T>(
        &self,
        job: &str,
        task: u32,
        work: impl FnOnce(&[Arc<Replica>]) -> T,
    ) -> Option<T> {
        Some(work(self.jobs.read().get(job)?.get(&task)?))
    }

    /// As [`Registry::find`], for the partition that a request names.
    pub fn named(&self, partition: Option<&wire::Partition>) -> Result<Arc<Replica>, Refusal> {
        let partition = partition.ok_or_else(|| Invalid::new("the request names no partition"))?;
        self.find(&partition.job, &partition.store, partition.task)
    }

    /// Whether all of the task's replicas are idle. This does not count as a use.
    pub(super) fn is_idle(&self, task: &TaskId) -> bool {
        let jobs = self.jobs.read();
        let stores = jobs.get(&task.job).and_then(|tasks| tasks.get(&task.index));
        stores.is_some_and(|stores| stores.iter().all(|replica| replica.is_idle()))
    }

    /// Whether this node has claimed the partition. This does not count as a use.
    pub fn is_primary(&self, id: &PartitionId) -> bool {
        let jobs = self.jobs.read();
        let stores = jobs.get(&id.task.job).and_then(|tasks| tasks.get(&id.task.index));
        let replica = stores.into_iter().flatten().find(|it| it.id == *id).cloned();
        drop(jobs);
        replica.is_some_and(|replica| replica.primary().is_some())
    }

    /// In order of their tasks.
    pub fn all(&self) -> Vec<Arc<Replica>> {
        self.jobs.read().values().flat_map(Tasks::values).flatten().cloned().collect()
    }

    pub fn primaries(&self) -> Vec<Arc<PrimaryPartition>> {
        self.all().iter().filter_map(|replica| replica.primary()).collect()
    }

    /// Removes the replica unless a request is using it, so that a partition never has two on one
    /// node. Returns whether it is gone.
    pub fn evict(&self, replica: &Arc<Replica>) -> bool {
        let (task, mut jobs) = (&replica.id.task, self.jobs.write());
        // One reference is the map's, and one is the caller's.
        if Arc::strong_count(replica) > 2 {
            return false;
        }
        let Some(tasks) = jobs.get_mut(&task.job) else { return true };
        let Some(stores) = tasks.get_mut(&task.index) else { return true };
        stores.retain(|other| !Arc::ptr_eq(other, replica));
        if stores.is_empty() {
            tasks.remove(&task.index);
        }
        if tasks.is_empty() {
            jobs.remove(&task.job);
        }
        drop(jobs);
        replica.primary().inspect(|primary| primary.end());
        true
    }
}
