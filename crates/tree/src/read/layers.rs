//! The order in which a read looks: unflushed batches, and then runs.

use std::sync::Arc;

use crate::version::{Contents, MemoryBatch, Run, UnflushedBatch};

/// Rows in key order, which hide those of older layers.
pub enum Layer<'a> {
    Batch(&'a MemoryBatch),
    Run(&'a Run),
}

/// Youngest first.
pub struct Layers<'a, 'b> {
    batches: &'a [UnflushedBatch],
    /// What is left of the current batch.
    spilled: &'a [Arc<Run>],
    runs: &'b [&'a Run],
}

impl<'a, 'b> Layers<'a, 'b> {
    /// Both are oldest first.
    pub fn new(batches: &'a [UnflushedBatch], runs: &'b [&'a Run]) -> Self {
        Self { batches, spilled: &[], runs }
    }
}

impl<'a> Iterator for Layers<'a, '_> {
    type Item = Layer<'a>;

    fn next(&mut self) -> Option<Layer<'a>> {
        while self.spilled.is_empty() {
            match self.batches.split_off_last().map(|batch| &*batch.0) {
                Some(Contents::InMemory(batch)) => return Some(Layer::Batch(batch)),
                Some(Contents::Spilled { runs, .. }) => self.spilled = runs,
                None => return self.runs.split_off_last().map(|run| Layer::Run(run)),
            }
        }
        self.spilled.split_off_last().map(|run| Layer::Run(run))
    }
}
