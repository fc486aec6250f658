//! Answers an owner that loads the filters of its partition's files.

use tidemark_protocol::{Incarnation, Offset, OwnerFloor, Reason, Refusal, wire};
use tidemark_tree::View;
use tokio::sync::Semaphore;

use super::Sources;
use crate::constants::{MAX_CONCURRENT_FILTER_READS, READ_TIMEOUT};
use crate::refusals::{refusal, with_storage_timeout};

pub(crate) struct FilterReader {
    running: Semaphore,
}

impl Default for FilterReader {
    fn default() -> Self {
        Self { running: Semaphore::new(MAX_CONCURRENT_FILTER_READS) }
    }
}

impl FilterReader {
    pub async fn list(
        &self,
        sources: &Sources,
        request: wire::ListFilters,
    ) -> Result<wire::FilterList, Refusal> {
        let wire::ListFilters { partition, incarnation, at_least, max_bytes } = request;
        let list = |view: View| async move { view.list_filters(max_bytes).await.map_err(refusal) };
        self.with_view(sources, partition, (incarnation, at_least), list).await
    }

    pub async fn read(
        &self,
        sources: &Sources,
        request: wire::ReadFilter,
    ) -> Result<wire::FilterPage, Refusal> {
        let wire::ReadFilter { partition, incarnation, file, start, of_prefixes } = request;
        let read = |view: View| async move {
            let page = view.read_filter(&file, start, of_prefixes).await.map_err(refusal)?;
            page.ok_or_else(|| Refusal::new(Reason::ViewLost, "the file has been replaced"))
        };
        self.with_view(sources, partition, (incarnation, 0), read).await
    }

    /// Runs `work` on durable state, found as for an owner's read.
    async fn with_view<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        sources: &Sources,
        partition: Option<wire::Partition>,
        (incarnation, at_least): (u64, u64),
        work: impl FnOnce(View) -> F,
    ) -> Result<T, Refusal> {
        let queued = async {
            let _permit = self.running.acquire().await;
            // Allocated only now, since it is larger than the quota of a waiting request allows for.
            Box::pin(async {
                let replica = sources.registry.named(partition.as_ref())?;
                let (incarnation, at_least) = (Incarnation(incarnation), Offset(at_least));
                let floor = OwnerFloor { incarnation, at_least, ..Default::default() };
                work(sources.durable_state(&replica, floor, None).await?.view).await
            })
            .await
        };
        with_storage_timeout(&sources.env, READ_TIMEOUT, queued).await
    }
}
