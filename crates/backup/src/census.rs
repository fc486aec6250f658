//! What each partition of a job has, and whether that makes a snapshot whole.
//!
//! A command must account for every partition of its target. So each one that reads a snapshot finds it here, and
//! none has a filter of its own.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_client::{Client, Error};
use tidemark_protocol::{Name, PartitionId, wire};

use crate::job_snapshot::{JobSnapshot, Parts, for_all};
use crate::target::Target;

/// The drop of a corrupt manifest restarts its epoch above this. No count of opens comes near it.
const EPOCH_AFTER_A_LOSS: u64 = 1 << 38;

/// The manifests of all partitions that a job has or had.
pub struct Census {
    /// With their snapshots. Dropped partitions are among them.
    sound: BTreeMap<PartitionId, wire::Description>,
    corrupt: BTreeMap<PartitionId, Error>,
    /// How many partitions took the snapshot, if the operator has said so. It stands in for a label.
    pub taken_in: Option<usize>,
}

impl Census {
    /// Reads each manifest.
    pub async fn take(client: &Client, job: &Name) -> Result<Self, Error> {
        let mut census = Self { sound: BTreeMap::new(), corrupt: BTreeMap::new(), taken_in: None };
        census.read(client, client.partitions(job).await?).await?;
        // A manifest that was copied back lacks the later snapshots until its primary has seen it, and would look as
        // if its job had left it behind.
        let all = census.sound.values().flat_map(|it| &it.snapshots);
        let ids = BTreeSet::from_iter(all.filter(|it| it.label.is_none()).map(|it| it.id));
        let has_all = |it: &wire::Description| {
            it.snapshots.iter().filter(|it| it.label.is_none()).count() == ids.len()
        };
        let doubted = census.sound.iter().filter(|(_, it)| !has_all(it)).map(|(at, _)| at.clone());
        let refresh = async |partition: PartitionId| match client.refresh(&partition).await {
            Ok(_) | Err(Error::Corrupt(_)) => Ok(partition),
            Err(error) => Err(error),
        };
        let doubted = for_all(doubted.map(refresh).collect()).await?;
        census.read(client, doubted).await?;
        Ok(census)
    }

    async fn read(&mut self, client: &Client, partitions: Vec<PartitionId>) -> Result<(), Error> {
        let peek = async |partition: PartitionId| match client.peek(&partition).await {
            found @ (Ok(_) | Err(Error::Corrupt(_))) => Ok((partition, found)),
            Err(error) => Err(error),
        };
        for (partition, found) in for_all(partitions.into_iter().map(peek).collect()).await? {
            self.sound.remove(&partition);
            match found {
                Ok(description) => _ = self.sound.insert(partition, description),
                Err(error) => _ = self.corrupt.insert(partition, error),
            }
        }
        Ok(())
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
        let lacking = match self.taken_in {
            Some(count) if count != parts.len() => {
                let why = format!("snapshot {name} is in {} partitions, not {count}", parts.len());
                return Err(Error::Invalid(why));
            }
            Some(_) if parts.values().all(|it| it.label.is_none()) => BTreeSet::new(),
            _ => self.lacking(&parts),
        };
        let found = JobSnapshot::of(parts, lacking)?;
        let is_needed = |partition| {
            target.contains(partition) && found.as_ref().is_none_or(|it| it.lacks(partition))
        };
        if let Some((_, error)) = self.corrupt.iter().find(|(partition, _)| is_needed(partition)) {
            return Err(error.clone());
        }
        found.map_or(Ok(None), |it| it.within(target))
    }

    /// The partitions that may belong with these `parts`. Only a label tells how many there are. Without one, each
    /// partition counts unless it shows that it took no part.
    fn lacking(&self, parts: &Parts) -> BTreeSet<PartitionId> {
        let is_unlabelled = parts.values().any(|it| it.label.is_none());
        let is_complete = parts.iter().any(|(partition, part)| {
            let all = self.sound[partition].snapshots.iter();
            is_of_flink(partition)
                && all
                    .skip_while(|it| it.id != part.id)
                    .any(|it| it.is_complete && it.label.is_none())
        });
        let last_tasks = BTreeMap::from_iter(parts.keys().map(|it| (&it.store, it.task.index)));
        let earlier = BTreeSet::from_iter(parts.iter().flat_map(|(partition, part)| {
            self.sound[partition].snapshots.iter().map(|it| it.id).take_while(|&it| it != part.id)
        }));
        let since = BTreeSet::from_iter(parts.iter().flat_map(|(partition, part)| {
            self.sound[partition].snapshots.iter().map(|it| it.id).skip_while(|&it| it != part.id)
        }));
        let may_belong = |(partition, found): &(&PartitionId, &wire::Description)| {
            if !is_unlabelled || found.epoch >= EPOCH_AFTER_A_LOSS {
                return true;
            }
            if !found.exists && !found.has_predecessor {
                // The job has given it up, unless its store goes on above it.
                return last_tasks.get(&partition.store) > Some(&partition.task.index);
            }
            // Flink marks a checkpoint only once no task has yet to take it, or an earlier one. A partition
            // that has released it has come at least as far.
            !is_complete
                || [found.last_snapshot, found.opened_at_snapshot]
                    .iter()
                    .any(|id| since.contains(id))
                || found.snapshots.iter().any(|it| !earlier.contains(&it.id))
        };
        let expected = self.sound.iter().filter(may_belong).map(|(partition, _)| partition);
        expected.chain(self.corrupt.keys()).filter(|it| !parts.contains_key(it)).cloned().collect()
    }
}

/// Its backend names a store by its operator's id. A Rust job's tasks may each mark their own snapshot complete.
fn is_of_flink(partition: &PartitionId) -> bool {
    let operator = partition.store.as_str().split('.').next().unwrap_or_default();
    operator.len() == 32 && operator.bytes().all(|it| it.is_ascii_hexdigit())
}

fn named<'a>(
    found: &'a wire::Description,
    name: &'a Name,
) -> impl Iterator<Item = &'a wire::Snapshot> {
    found.snapshots.iter().filter(|it| it.is_named(name.as_str()))
}
