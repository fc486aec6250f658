//! What the manual promises, after all that has been confirmed. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use tidemark_backup::Target;
use tidemark_client::{PartitionId, TaskId};

use crate::fixture::Rows;

pub const STORES: [&str; 2] = ["cards", "rare"];
pub const TASKS: u32 = 2;

/// An input position. No two commits have the same, so it also tells a task's rows.
pub type Position = u64;

#[derive(Default)]
pub struct Model {
    /// The rows of its task's stores after each commit that was tried.
    pub commits: BTreeMap<Position, [Rows; 2]>,
    /// Each task's last confirmed commit, and a later one whose outcome is unknown.
    pub positions: BTreeMap<TaskId, Vec<Position>>,
    /// The first job, and the clones that were confirmed.
    pub ready: Vec<String>,
    /// Damaged, or dropped with a trimmed log. Only their tasks may fail.
    pub may_be_lost: BTreeSet<PartitionId>,
    pub copies: BTreeMap<(Place, PartitionId), SavedCopy>,
}

/// A snapshot's name, in the cluster or under one of the backups' URLs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub folder: Option<&'static str>,
    pub name: &'static str,
}

/// One partition's part of a snapshot or a backup.
#[derive(Clone, Copy, Default)]
pub struct SavedCopy {
    /// Unknown after a command that has not confirmed it.
    pub position: Option<Position>,
    /// It is confirmed, and nothing since may have deleted or damaged it.
    pub is_sound: bool,
}

pub fn partitions(target: &str) -> Vec<PartitionId> {
    let target: Target = target.parse().unwrap();
    let all = tasks(target.job().as_str()).into_iter().flat_map(|task| stores_of(&task));
    all.filter(|partition| target.contains(partition)).collect()
}

pub fn tasks(job: &str) -> Vec<TaskId> {
    (0..TASKS).map(|index| TaskId::new(job, index).unwrap()).collect()
}

pub fn stores_of(task: &TaskId) -> [PartitionId; 2] {
    STORES.map(|store| task.partition(store.parse().unwrap()))
}

impl Model {
    pub fn copy(&mut self, place: Place, partition: &PartitionId) -> &mut SavedCopy {
        self.copies.entry((place, partition.clone())).or_default()
    }

    pub fn is_sound(&mut self, place: Place, target: &str) -> bool {
        partitions(target).iter().all(|partition| self.copy(place, partition).is_sound)
    }

    pub fn has_sound_copy(&self, job: &str) -> bool {
        self.copies.iter().any(|((_, of), copy)| copy.is_sound && of.task.job.as_str() == job)
    }

    /// For all names in `folder`, which is `None` for the cluster.
    pub fn doubt_copies(&mut self, folder: Option<&str>, partition: &PartitionId) {
        for ((place, of), copy) in &mut self.copies {
            copy.is_sound &= place.folder != folder || of != partition;
        }
    }

    /// Without a known position, they must still be those of some commit.
    pub fn check_copy(&mut self, place: Place, partition: &PartitionId, rows: &Rows) -> Result<()> {
        let store = usize::from(partition.store.as_str() == STORES[1]);
        let position = self.copy(place, partition).position;
        let mut possible = self.commits.iter().filter(|it| position.is_none_or(|at| at == *it.0));
        ensure!(
            possible.any(|(_, stores)| stores[store] == *rows),
            "{} of {partition} was taken at {position:?}, and has {rows:?}",
            place.name
        );
        Ok(())
    }

    /// For what an owner has read. A clone of an unconfirmed snapshot has no known position yet.
    pub fn check_task(
        &mut self,
        task: &TaskId,
        position: Position,
        rows: &[Rows; 2],
    ) -> Result<()> {
        let possible = self.positions.insert(task.clone(), vec![position]);
        ensure!(
            possible.as_ref().is_none_or(|it| it.contains(&position)),
            "{task} is at position {position}, and not at {possible:?}"
        );
        let expected = self.commits.get(&position);
        ensure!(expected == Some(rows), "{task} has {rows:?} at {position}, and not {expected:?}");
        self.may_be_lost.retain(|partition| partition.task != *task);
        Ok(())
    }
}
