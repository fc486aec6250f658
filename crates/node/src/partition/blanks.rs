//! A bound on *blanks*: copies of partitions that may not exist at all. A request can name any
//! partition, and the node's copy of it takes memory until upkeep finds it empty and unused.

use std::collections::BTreeMap;

use tidemark_protocol::{Name, Reason, Refusal};

const MAX_OF_JOB: usize = 16_384;
const MAX_OF_NODE: usize = 4 * MAX_OF_JOB;

/// Counts those that upkeep last found in use, and every copy that has been made since.
#[derive(Default)]
pub(crate) struct Blanks {
    by_job: BTreeMap<Name, usize>,
    total: usize,
}

impl Blanks {
    pub fn check_room(&self, job: &Name) -> Result<(), Refusal> {
        if self.total < MAX_OF_NODE && self.by_job.get(job).is_none_or(|&count| count < MAX_OF_JOB)
        {
            return Ok(());
        }
        Err(Refusal::new(Reason::Busy, "too many new partitions have been named at once"))
    }

    pub fn add(&mut self, job: &Name) {
        *self.by_job.entry(job.clone()).or_default() += 1;
        self.total += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_jobs_get_no_further_than_a_few() {
        let mut blanks = Blanks::default();
        let jobs = (0..2 * MAX_OF_NODE).map(|number| Name::new(&number.to_string()).unwrap());
        let added = jobs.filter(|job| blanks.check_room(job).map(|()| blanks.add(job)).is_ok());
        assert_eq!(added.count(), MAX_OF_NODE);
    }
}
