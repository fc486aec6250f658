//! Chooses the replicas that a sample looks into, so that its cost follows their work and not their number.
//!
//! One that has worked since its last sample is always chosen, so no read or write is counted late. Beside those,
//! all take turns, in *rounds*. All that can be late for a quiet one is its number of runs, and the start of a
//! condition such as a cold standby.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::{Name, TaskId};

use crate::constants::QUIET_REPLICAS_PER_SAMPLE;
use crate::registry::{Registry, Replica};

#[derive(Default)]
pub(super) struct SampleChoice {
    /// The task whose turn is next, unless a round is to begin.
    next: Option<TaskId>,
    /// The most runs of each job that has a manifest here, in this round and in the one before.
    rounds: [BTreeMap<Name, u32>; 2],
}

impl SampleChoice {
    /// Some may come twice.
    pub fn choose(&mut self, registry: &Registry) -> Vec<Arc<Replica>> {
        let (mut chosen, next) = registry.page(self.next.as_ref(), QUIET_REPLICAS_PER_SAMPLE);
        self.next = next;
        chosen.extend(registry.take_worked());
        chosen
    }

    /// For each chosen replica that has a manifest.
    pub fn note(&mut self, job: &Name, runs: u32) {
        let most = self.rounds[0].entry(job.clone()).or_default();
        *most = runs.max(*most);
    }

    /// Ends a sample, and gives the most runs of each job.
    pub fn finish(&mut self) -> BTreeMap<Name, u32> {
        let [this, last] = &mut self.rounds;
        if self.next.is_none() {
            *last = std::mem::take(this);
        }
        let mut jobs = last.clone();
        for (job, &runs) in &*this {
            jobs.entry(job.clone()).and_modify(|most| *most = runs.max(*most)).or_insert(runs);
        }
        jobs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_keeps_its_runs_until_a_whole_round_has_found_fewer_or_has_not_found_it() {
        let (job, mut choice) = (Name::new("job").unwrap(), SampleChoice::default());
        let mut sample = |runs: Option<u32>, ends_round: bool| {
            choice.next = (!ends_round).then(|| TaskId::new("job", 0).unwrap());
            runs.inspect(|&runs| choice.note(&job, runs));
            choice.finish().get(&job).copied()
        };
        assert_eq!([sample(Some(5), false), sample(Some(2), true)], [Some(5); 2]);
        assert_eq!([sample(Some(3), false), sample(None, true)], [Some(5), Some(3)]);
        assert_eq!([sample(None, false), sample(None, true)], [Some(3), None]);
    }
}
