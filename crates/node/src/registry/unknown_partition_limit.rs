//! Limits the replicas of partitions that may not exist at all. A request can name any partition,
//! and its replica takes memory until the eviction loop finds it empty and unused.

use std::collections::BTreeMap;

use tidemark_protocol::{Name, Reason, Refusal};

use crate::constants::{MAX_UNKNOWN_PARTITIONS, MAX_UNKNOWN_PARTITIONS_PER_JOB};

/// Counts those that the eviction loop last found in use, and every replica that was made since.
#[derive(Clone, Default)]
pub(crate) struct UnknownPartitions {
    by_job: BTreeMap<Name, usize>,
    total: usize,
}

impl UnknownPartitions {
    pub fn check_limit(&self, job: &Name) -> Result<(), Refusal> {
        if self.total < MAX_UNKNOWN_PARTITIONS && self.of_job(job) < MAX_UNKNOWN_PARTITIONS_PER_JOB
        {
            return Ok(());
        }
        Err(Refusal::new(Reason::Busy, "too many new partitions have been named at once"))
    }

    pub fn of_job(&self, job: &Name) -> usize {
        self.by_job.get(job).copied().unwrap_or(0)
    }

    pub fn total(&self) -> usize {
        self.total
    }

    pub fn add(&mut self, job: &Name) {
        *self.by_job.entry(job.clone()).or_default() += 1;
        self.total += 1;
    }

    /// Replaces the count as it was `before` with what was `found` of those replicas. The ones that
    /// were made meanwhile still count.
    pub fn recount(&mut self, before: &Self, mut found: Self) {
        for (job, count) in &self.by_job {
            if let made @ 1.. = count - before.by_job.get(job).unwrap_or(&0) {
                *found.by_job.entry(job.clone()).or_default() += made;
                found.total += made;
            }
        }
        *self = found;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_jobs_get_no_further_than_a_few() {
        let mut unknown = UnknownPartitions::default();
        let jobs =
            (0..2 * MAX_UNKNOWN_PARTITIONS).map(|number| Name::new(&number.to_string()).unwrap());
        let added = jobs.filter(|job| unknown.check_limit(job).map(|()| unknown.add(job)).is_ok());
        assert_eq!(added.count(), MAX_UNKNOWN_PARTITIONS);
    }

    #[test]
    fn replicas_that_are_made_during_a_recount_still_count() {
        let (job, mut unknown) = (Name::new("job").unwrap(), UnknownPartitions::default());
        (0..10).for_each(|_| unknown.add(&job));
        let (before, mut found) = (unknown.clone(), UnknownPartitions::default());
        (0..3).for_each(|_| unknown.add(&job));
        found.add(&job);
        unknown.recount(&before, found);
        assert_eq!((unknown.total, unknown.by_job[&job]), (4, 4));
    }
}
