//! What each partition of a job has, and whether that makes a snapshot whole.
//!
//! A command must account for every partition of its target. So each one that reads a snapshot finds it here, and
//! none has a filter of its own.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_client::{Client, Error};
use tidemark_protocol::{Name, PartitionId, wire};

use crate::job_snapshot::{JobSnapshot, Parts, for_all};
use crate::target::Target;

/// The manifests of all partitions that a job has or had.
pub struct Census {
    /// With their snapshots. Dropped partitions are among them.
    sound: BTreeMap<PartitionId, wire::Description>,
    corrupt: BTreeMap<PartitionId, Error>,
}

impl Census {
    /// Reads each manifest.
    pub async fn take(client: &Client, job: &Name) -> Result<Self, Error> {
        let peek = async |partition: PartitionId| match client.peek(&partition).await {
            found @ (Ok(_) | Err(Error::Corrupt(_))) => Ok((partition, found)),
            Err(error) => Err(error),
        };
        let mut census = Self { sound: BTreeMap::new(), corrupt: BTreeMap::new() };
        let listed = client.partitions(job).await?;
        for (partition, found) in for_all(listed.into_iter().map(peek).collect()).await? {
            match found {
                Ok(description) => _ = census.sound.insert(partition, description),
                Err(error) => _ = census.corrupt.insert(partition, error),
            }
        }
        Ok(census)
    }

    /// Each partition that has a snapshot of that name.
    pub fn having<'a>(
        &'a self,
        name: &'a Name,
    ) -> impl Iterator<Item = (&'a PartitionId, &'a wire::Description)> {
        self.sound.iter().filter(|(_, found)| named(found, name).next().is_some())
    }

    /// The snapshot's part in `target`, or `None` if it has none. Fails if that is not whole.
    pub fn snapshot(&self, target: &Target, name: &Name) -> Result<Option<JobSnapshot>, Error> {
        let mut parts = Parts::new();
        for (partition, found) in &self.sound {
            for part in named(found, name) {
                if parts.insert(partition.clone(), part.clone()).is_some() {
                    return Err(Error::Invalid(format!(
                        "{partition} has two snapshots named {name}: take another, under a new name"
                    )));
                }
            }
        }
        // Only a label tells how many partitions took the snapshot. Without one, a partition that was dropped
        // counts as given up by the job, unless its store goes on above it.
        let is_labelled = parts.values().any(|it| it.label.is_some());
        let last_tasks = BTreeMap::from_iter(parts.keys().map(|it| (&it.store, it.task.index)));
        let may_belong = |(partition, found): &(&PartitionId, &wire::Description)| {
            let is_gap = last_tasks.get(&partition.store) > Some(&partition.task.index);
            is_labelled || found.exists || found.has_predecessor || is_gap
        };
        let expected = self.sound.iter().filter(may_belong).map(|(partition, _)| partition);
        let lacking = expected.chain(self.corrupt.keys()).filter(|it| !parts.contains_key(it));
        let lacking = BTreeSet::from_iter(lacking.cloned());
        let found = JobSnapshot::of(parts, lacking)?;
        let is_needed = |partition| {
            target.contains(partition) && found.as_ref().is_none_or(|it| it.lacks(partition))
        };
        if let Some((_, error)) = self.corrupt.iter().find(|(partition, _)| is_needed(partition)) {
            return Err(error.clone());
        }
        found.map_or(Ok(None), |it| it.within(target))
    }
}

fn named<'a>(
    found: &'a wire::Description,
    name: &'a Name,
) -> impl Iterator<Item = &'a wire::Snapshot> {
    found.snapshots.iter().filter(|it| it.is_named(name.as_str()))
}
