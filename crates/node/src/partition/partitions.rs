//! All the partitions of which a node has a copy.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidemark_cluster::{Host, NODE_CAPACITY, TaskReport};
use tidemark_protocol::{Invalid, Name, PartitionId, Refusal, wire};
use tidemark_tree::{Forest, View};

use super::Partition;
use super::blanks::Blanks;
use crate::Config;

type Tasks = BTreeMap<u32, Vec<Arc<Partition>>>;

pub(crate) struct Partitions {
    jobs: RwLock<BTreeMap<Name, Tasks>>,
    pub blanks: Mutex<Blanks>,
    /// The room for metadata.
    memory_bytes: u64,
    disk_bytes: Option<u64>,
}

impl Partitions {
    pub fn new(config: &Config) -> Self {
        // Beyond half, metadata squeezes out the caches and the unflushed segments.
        let memory_bytes = config.tree.memory_bytes / 2;
        let (jobs, blanks) = Default::default();
        Self { jobs, blanks, memory_bytes, disk_bytes: config.disk_bytes }
    }

    /// The node's copy, which may be a new one with nothing loaded.
    pub fn find(
        &self,
        forest: &Forest,
        job: &str,
        store: &str,
        task: u32,
    ) -> Result<Arc<Partition>, Refusal> {
        let among = |stores: &Vec<Arc<Partition>>| {
            stores.iter().find(|partition| partition.id.store.as_str() == store).cloned()
        };
        let known = self.jobs.read().get(job).and_then(|tasks| among(tasks.get(&task)?));
        let partition = match known {
            Some(partition) => partition,
            None => {
                let id = PartitionId::new(job, store, task)?;
                let mut blanks = self.blanks.lock();
                blanks.check_room(&id.task.job)?;
                let mut jobs = self.jobs.write();
                let stores = jobs.entry(id.task.job.clone()).or_default().entry(task).or_default();
                among(stores).unwrap_or_else(|| {
                    blanks.add(&id.task.job);
                    stores.push_mut(Arc::new(Partition::new(id.clone(), forest.tree(id)))).clone()
                })
            }
        };
        partition.note_use();
        Ok(partition)
    }

    pub fn named(
        &self,
        forest: &Forest,
        partition: Option<&wire::Partition>,
    ) -> Result<Arc<Partition>, Refusal> {
        let partition = partition.ok_or_else(|| Invalid::new("the request names no partition"))?;
        self.find(forest, &partition.job, &partition.store, partition.task)
    }

    /// Whether all of its task's partitions are. Asking does not count as a use.
    pub fn is_dormant(&self, id: &PartitionId) -> bool {
        let jobs = self.jobs.read();
        let stores = jobs.get(&id.task.job).and_then(|tasks| tasks.get(&id.task.index));
        stores.is_some_and(|stores| stores.iter().all(|partition| partition.is_dormant()))
    }

    /// Whether this node has claimed it. Asking does not count as a use.
    pub fn is_held(&self, id: &PartitionId) -> bool {
        let jobs = self.jobs.read();
        let stores = jobs.get(&id.task.job).and_then(|tasks| tasks.get(&id.task.index));
        let partition = stores.into_iter().flatten().find(|it| it.id == *id).cloned();
        drop(jobs);
        partition.is_some_and(|partition| partition.holding().is_some())
    }

    /// In order of their tasks.
    pub fn all(&self) -> Vec<Arc<Partition>> {
        self.jobs.read().values().flat_map(Tasks::values).flatten().cloned().collect()
    }

    /// Forgets the copy unless a request is using it, so that there are never two of one partition.
    /// Says whether it is gone.
    pub fn forget(&self, partition: &Arc<Partition>) -> bool {
        let (task, mut jobs) = (&partition.id.task, self.jobs.write());
        // One reference is the map's, and one is the caller's.
        if Arc::strong_count(partition) > 2 {
            return false;
        }
        let Some(tasks) = jobs.get_mut(&task.job) else { return true };
        let Some(stores) = tasks.get_mut(&task.index) else { return true };
        stores.retain(|other| !Arc::ptr_eq(other, partition));
        if stores.is_empty() {
            tasks.remove(&task.index);
        }
        if tasks.is_empty() {
            jobs.remove(&task.job);
        }
        drop(jobs);
        partition.holding().inspect(|holding| holding.end());
        true
    }

    /// The parts of [`NODE_CAPACITY`] that a copy needs, of memory and of disk.
    fn needs(&self, view: &View) -> [u64; 2] {
        let part = |bytes: u64, room: u64| bytes.saturating_mul(NODE_CAPACITY) / room.max(1);
        let of_disk = self.disk_bytes.map_or(0, |room| part(view.stored_bytes(), room));
        [part(view.index_filter_bytes(), self.memory_bytes), of_disk]
    }
}

impl Host for Partitions {
    fn report(&self) -> Vec<TaskReport> {
        let mut reports: Vec<TaskReport> = Vec::new();
        let mut task_needs = [0; 2];
        for partition in self.all() {
            let Some(holding) = partition.last_holding() else { continue };
            let Some(ready) = holding.ready_followers() else { continue };
            let Some(view) = holding.writer.view() else { continue };
            let needs = self.needs(&view);
            let work = partition.work.get().saturating_sub(holding.work_before);
            match reports.last_mut().filter(|report| report.task == partition.id.task) {
                Some(report) => {
                    report.work += work;
                    task_needs = [task_needs[0] + needs[0], task_needs[1] + needs[1]];
                    report.size = task_needs[0].max(task_needs[1]);
                    report.warm_on.retain(|address| ready.contains(address));
                }
                None => {
                    task_needs = needs;
                    reports.push(TaskReport {
                        task: partition.id.task.clone(),
                        work,
                        size: needs[0].max(needs[1]),
                        storage_gets_queued: partition.tree.gets_are_queued(),
                        warm_on: ready,
                    });
                }
            }
        }
        reports
    }
}
