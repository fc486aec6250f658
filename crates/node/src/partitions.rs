//! All the partitions of which a node has a copy.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use tidemark_cluster::{TaskReport, Tenant};
use tidemark_protocol::{Invalid, Name, PartitionId, wire};
use tidemark_tree::Forest;

use crate::partition::Partition;

type Tasks = BTreeMap<u32, Vec<Arc<Partition>>>;

#[derive(Default)]
pub(crate) struct Partitions(RwLock<BTreeMap<Name, Tasks>>);

impl Partitions {
    /// The node's copy, which may be a new one with nothing loaded.
    pub fn find(
        &self,
        forest: &Forest,
        job: &str,
        store: &str,
        task: u32,
    ) -> Result<Arc<Partition>, Invalid> {
        let among = |stores: &Vec<Arc<Partition>>| {
            stores.iter().find(|partition| partition.id.store.as_str() == store).cloned()
        };
        let known = self.0.read().get(job).and_then(|tasks| among(tasks.get(&task)?));
        let partition = match known {
            Some(partition) => partition,
            None => {
                let id = PartitionId::new(job, store, task)?;
                let mut jobs = self.0.write();
                let stores = jobs.entry(id.task.job.clone()).or_default().entry(task).or_default();
                among(stores).unwrap_or_else(|| {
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
    ) -> Result<Arc<Partition>, Invalid> {
        let partition = partition.ok_or_else(|| Invalid::new("the request names no partition"))?;
        self.find(forest, &partition.job, &partition.store, partition.task)
    }

    pub fn all(&self) -> Vec<Arc<Partition>> {
        self.0.read().values().flat_map(Tasks::values).flatten().cloned().collect()
    }

    /// Forgets the copy unless a request is using it, so that there are never two of one partition.
    pub fn forget(&self, partition: Arc<Partition>) {
        let (task, mut jobs) = (&partition.id.task, self.0.write());
        if Arc::strong_count(&partition) > 2 {
            return;
        }
        let Some(tasks) = jobs.get_mut(&task.job) else { return };
        let Some(stores) = tasks.get_mut(&task.index) else { return };
        stores.retain(|other| !Arc::ptr_eq(other, &partition));
        if stores.is_empty() {
            tasks.remove(&task.index);
        }
        if tasks.is_empty() {
            jobs.remove(&task.job);
        }
        drop(jobs);
        partition.holding().inspect(|holding| holding.end());
    }
}

impl Tenant for Partitions {
    fn report(&self) -> Vec<TaskReport> {
        let mut reports: Vec<TaskReport> = Vec::new();
        for partition in self.all() {
            let Some(holding) =
                partition.holding().filter(|holding| holding.writer.snapshot().is_some())
            else {
                continue;
            };
            let state = holding.state();
            let is_warm = |address: &String| state.followers.get(address) == Some(&true);
            match reports.last_mut().filter(|report| report.task == partition.id.task) {
                Some(report) => {
                    report.work += partition.work.get();
                    report.warm_on.retain(is_warm);
                }
                None => reports.push(TaskReport {
                    task: partition.id.task.clone(),
                    work: partition.work.get(),
                    warm_on: state
                        .followers
                        .keys()
                        .filter(|address| is_warm(address))
                        .cloned()
                        .collect(),
                }),
            }
        }
        reports
    }
}
