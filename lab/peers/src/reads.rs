use std::num::NonZero;

use anyhow::Result;
use serde::Deserialize;
use tokio::task::JoinHandle;

use crate::{Lookup, Tables};

/// Which thread reads a batch.
///
/// A read from the disk blocks its thread, but handing work to another costs CPU. So a small batch
/// is read on the worker's own. A busy task's, or that of one that is behind, is read in parallel.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Reads {
    most_payments_inline: usize,
    least_payments_in_part: NonZero<usize>,
    pub threads: NonZero<usize>,
}

impl Reads {
    pub fn is_inline(self, lookups: &[Lookup]) -> bool {
        lookups.len() <= self.most_payments_inline
    }

    /// Starts each part of the batch, and joins their answers.
    pub async fn spread(
        self,
        lookups: &[Lookup],
        start: impl Fn(Vec<Lookup>) -> JoinHandle<Result<Tables>>,
    ) -> Result<Tables> {
        let parts = (lookups.len() / self.least_payments_in_part).clamp(1, self.threads.get());
        let parts = lookups.chunks(lookups.len().div_ceil(parts)).map(|part| start(part.into()));
        let mut found = Tables::for_payments(lookups.len());
        for part in parts.collect::<Vec<_>>() {
            found.append(&part.await??);
        }
        Ok(found)
    }
}
