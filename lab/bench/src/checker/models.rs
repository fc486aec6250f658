//! Checks read digests against the model.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_payments::{Input, Model, ReadDigest, Table, Verdict};

use super::Tally;
use crate::constants::WRONG_READS_SHOWN;

/// Any thread may use it.
pub(crate) struct Models {
    models: BTreeMap<u32, Mutex<Model>>,
    tally: Tally,
}

impl Models {
    /// Takes a while: it goes through the whole preload.
    pub(super) fn new(inputs: Vec<(u32, Input)>, tally: Tally) -> Self {
        let model = |(task, input)| (task, Mutex::new(Model::new(input)));
        Self { models: inputs.into_iter().map(model).collect(), tally }
    }

    pub(super) fn check(&self, task: u32, digest: &ReadDigest) {
        let verdict = self.models[&task].lock().check(digest);
        let reads = u64::from(digest.payments) * Table::ALL.len() as u64;
        let counts = &mut self.tally.lock().reads;
        match verdict {
            Verdict::TooLate => counts.unchecked += reads,
            Verdict::Right => counts.checked += reads,
            Verdict::Wrong(tables) => {
                if counts.wrong < WRONG_READS_SHOWN {
                    let ReadDigest { start, payments, .. } = digest;
                    tracing::error!(task, start, payments, "a wrong answer from {tables:?}");
                }
                counts.checked += reads;
                counts.wrong += tables.len() as u64;
            }
        }
    }
}
