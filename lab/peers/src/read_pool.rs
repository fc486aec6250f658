use std::num::NonZero;

use anyhow::Result;
use serde::Deserialize;
use tokio::runtime::{Builder, Handle, Runtime};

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
    threads: NonZero<usize>,
}

/// A worker's other threads, for what would hold up its own.
pub(crate) struct ReadPool {
    reads: Reads,
    runtime: Option<Runtime>,
}

impl ReadPool {
    pub fn start(reads: Reads) -> Result<Self> {
        let runtime =
            Builder::new_multi_thread().worker_threads(reads.threads.get()).enable_all().build()?;
        Ok(Self { reads, runtime: Some(runtime) })
    }

    pub fn handle(&self) -> &Handle {
        self.runtime.as_ref().expect("only dropping takes it").handle()
    }

    /// Has `read` answer the batch, or each part of it.
    pub async fn read<F>(
        &self,
        lookups: Vec<Lookup>,
        read: impl Fn(Vec<Lookup>) -> F,
    ) -> Result<Tables>
    where
        F: Future<Output = Result<Tables>> + Send + 'static,
    {
        let Reads { most_payments_inline, least_payments_in_part, threads } = self.reads;
        if lookups.len() <= most_payments_inline {
            return read(lookups).await;
        }
        let count = (lookups.len() / least_payments_in_part).clamp(1, threads.get());
        let parts = lookups.chunks(lookups.len().div_ceil(count));
        let parts: Vec<_> = parts.map(|part| self.handle().spawn(read(part.into()))).collect();
        let mut found = Tables::for_payments(lookups.len());
        for part in parts {
            found.append(&part.await??);
        }
        Ok(found)
    }
}

impl Drop for ReadPool {
    /// It is dropped inside a runtime, where it must not block.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
