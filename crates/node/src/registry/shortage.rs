//! Decides who gives way when the node has no memory for another replica. No I/O.
//!
//! Primaries come before standbys, and a job with few replicas before one with many. Tasks for which
//! nobody can give way are for the planner to move.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_protocol::{Name, TaskId};

use crate::constants::{
    FEW_REPLICAS, MAX_REFUSED_JOBS, MAX_REFUSED_TASKS, RECLAIMED_REPLICAS, SHORTAGE_REVIEWS,
};

#[derive(Default)]
pub(crate) struct Shortage {
    /// The tasks of each job that were refused a primary since the last review.
    refused: BTreeMap<Name, BTreeSet<u32>>,
    /// The jobs that get no new standbys, and whether they get no new primaries either.
    yielding: BTreeMap<Name, bool>,
    /// For how many more reviews they yield, if nobody is refused again.
    reviews_left: u32,
    /// The jobs that have over half as many replicas as the one with most.
    large: BTreeSet<Name>,
    /// The replicas had outgrown the node at the last review.
    was_overgrown: bool,
    /// The tasks that were refused more files since the last review.
    lack_files: BTreeSet<TaskId>,
    /// The jobs whose standbys gave way to files, and for how many more reviews they get none.
    barred: BTreeMap<Name, u32>,
    /// A replica of either kind was refused, and there has been no room since.
    pub is_full: bool,
    /// The refused tasks for which the last review could make no room.
    pub unserved: Vec<TaskId>,
}

impl Shortage {
    /// Whether such a replica is to be refused, even if there is room for it.
    pub fn yields(&self, job: &Name, is_primary: bool) -> bool {
        self.yielding.get(job).is_some_and(|&primaries_too| primaries_too || !is_primary)
    }

    /// Whether nobody has been refused, or has to give way.
    pub fn is_over(&self) -> bool {
        let has_refusals = !self.refused.is_empty() || !self.lack_files.is_empty();
        let has_bars = self.reviews_left > 0 || !self.barred.is_empty();
        !(has_refusals || has_bars || self.is_full || self.was_overgrown)
    }

    pub fn is_large(&self, job: &Name) -> bool {
        self.large.contains(job)
    }

    /// Has the large jobs yield if the node was overgrown at two reviews in a row, and returns that.
    pub fn review_growth(&mut self, counts: &BTreeMap<Name, usize>, is_overgrown: bool) -> bool {
        let most = counts.values().copied().max().unwrap_or(0);
        let large = counts.iter().filter(|(_, count)| 2 * **count > most);
        self.large = large.map(|(job, _)| job.clone()).collect();
        let must_shrink = std::mem::replace(&mut self.was_overgrown, is_overgrown) && is_overgrown;
        if must_shrink {
            self.yielding.extend(self.large.iter().map(|job| (job.clone(), true)));
            self.reviews_left = SHORTAGE_REVIEWS;
        }
        must_shrink
    }

    pub fn note_refused(&mut self, task: &TaskId, is_primary: bool) {
        let has_entry =
            self.refused.len() < MAX_REFUSED_JOBS || self.refused.contains_key(&task.job);
        if is_primary && has_entry {
            let tasks = self.refused.entry(task.job.clone()).or_default();
            if tasks.len() < MAX_REFUSED_TASKS {
                tasks.insert(task.index);
            }
        }
    }

    pub fn note_too_many_files(&mut self, task: &TaskId) {
        if self.lack_files.len() < MAX_REFUSED_TASKS {
            self.lack_files.insert(task.clone());
        }
    }

    pub fn bar_standbys(&mut self, job: &Name) {
        self.barred.insert(job.clone(), SHORTAGE_REVIEWS);
    }

    pub fn bars_standbys(&self, job: &Name) -> bool {
        self.barred.contains_key(job)
    }

    /// Returns the tasks that were refused more files. Bars run out only while there are none.
    pub fn review_files(&mut self) -> BTreeSet<TaskId> {
        if self.lack_files.is_empty() {
            self.barred.values_mut().for_each(|reviews| *reviews -= 1);
            self.barred.retain(|_, reviews| *reviews > 0);
        }
        std::mem::take(&mut self.lack_files)
    }

    pub fn forget_refused(&mut self, is_forgotten: impl Fn(&Name) -> bool) {
        self.refused.retain(|job, _| !is_forgotten(job));
    }

    /// The refused job that has the fewest replicas, by their `counts`.
    pub fn neediest(&self, counts: &BTreeMap<Name, usize>) -> Option<Name> {
        self.refused.keys().min_by_key(|&job| counts.get(job)).cloned()
    }

    /// How many replicas to make room for, if tasks have several stores each.
    pub fn demand(&self, job: &Name) -> usize {
        (self.refused.get(job).map_or(0, BTreeSet::len) * FEW_REPLICAS).min(RECLAIMED_REPLICAS)
    }

    /// Decides who yields from now on, and returns the tasks that were refused. `lacks_room` is about the
    /// neediest job: a burst of opens is refused for a moment though all of it fits.
    pub fn review(&mut self, counts: &BTreeMap<Name, usize>, lacks_room: bool) -> Vec<TaskId> {
        match self.neediest(counts).filter(|_| lacks_room || self.reviews_left > 0) {
            Some(neediest) => {
                let least = counts.get(&neediest).copied().unwrap_or(0);
                let larger = counts.iter().filter(|(_, count)| **count >= least);
                let entry =
                    |(job, &count): (&Name, _)| (job.clone(), count > 2 * least + FEW_REPLICAS);
                (self.yielding, self.reviews_left) =
                    (larger.map(entry).collect(), SHORTAGE_REVIEWS);
                self.yielding.insert(neediest, false);
            }
            None if self.reviews_left > 1 => self.reviews_left -= 1,
            None => (self.yielding, self.reviews_left) = Default::default(),
        }
        let tasks = |(job, indexes): (Name, BTreeSet<u32>)| {
            indexes.into_iter().map(move |index| TaskId { job: job.clone(), index })
        };
        std::mem::take(&mut self.refused).into_iter().flat_map(tasks).collect()
    }
}
