use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Outcome, run};

/// The totals of a run of many seeds.
#[derive(Debug, Default)]
pub struct Batch {
    /// How many were run.
    pub seeds: u64,
    /// Their virtual time together.
    pub simulated: Duration,
    /// How often each situation was reached.
    pub counts: BTreeMap<&'static str, u64>,
    /// Those with a violation, lowest seed first.
    pub failures: Vec<Outcome>,
}

impl Batch {
    /// Runs `seeds` in order on `threads`, and starts no more after `max_failures`. Shows each
    /// outcome to `watch` as it comes.
    pub fn run(
        seeds: Range<u64>,
        threads: usize,
        max_failures: usize,
        watch: impl Fn(&Outcome) + Sync,
    ) -> Self {
        let (seeds, batch) = (Mutex::new(seeds), Mutex::new(Self::default()));
        let next = || seeds.lock().next().filter(|_| batch.lock().failures.len() < max_failures);
        std::thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(|| {
                    for outcome in std::iter::from_fn(next).map(run) {
                        watch(&outcome);
                        batch.lock().add(outcome);
                    }
                });
            }
        });
        let mut batch = batch.into_inner();
        batch.failures.sort_by_key(|outcome| outcome.seed);
        batch
    }

    fn add(&mut self, outcome: Outcome) {
        self.seeds += 1;
        self.simulated += outcome.simulated;
        for (situation, count) in &outcome.counts {
            *self.counts.entry(situation).or_default() += count;
        }
        if outcome.violation.is_some() {
            self.failures.push(outcome);
        }
    }
}
