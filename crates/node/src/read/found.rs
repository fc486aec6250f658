//! What a read has found, and its two forms on the wire.

use std::sync::Arc;
use std::time::Duration;

use tidemark_protocol::{
    Invalid, NodeTimes, Page, PartitionId, RangeRef, ReadAt, Refusal, SnapshotId, wire,
};
use tidemark_rpc::{PackedAnswers, TaskRead};
use tidemark_tree::ReadOutput;

use super::request::{PerStore, ReadRequest};
use super::source::Source;
use super::{Slot, StreamViews, ViewQuota};

/// It holds the read's slot and its loans, which stand for the answer until the stream has counted that.
#[derive(Default)]
pub(crate) struct Found {
    pub(super) sources: PerStore<Source>,
    pub(super) output: ReadOutput,
    pub(super) slot: Slot,
    pub took: Duration,
}

/// A read in either of its forms on the wire.
pub(crate) trait Read: Send + Sync + 'static {
    type Answer: Send;

    fn request(&self) -> Result<ReadRequest<'_>, Invalid>;

    fn answer(
        &self,
        found: &mut Found,
        views: &Arc<StreamViews>,
        quota: &Arc<ViewQuota>,
    ) -> Result<Self::Answer, Refusal>;
}

impl Read for TaskRead {
    type Answer = PackedAnswers;

    fn request(&self) -> Result<ReadRequest<'_>, Invalid> {
        ReadRequest::of_packed(self)
    }

    fn answer(
        &self,
        found: &mut Found,
        _: &Arc<StreamViews>,
        _: &Arc<ViewQuota>,
    ) -> Result<PackedAnswers, Refusal> {
        Ok(found.take_packed(self.header.id))
    }
}

impl Read for wire::Read {
    type Answer = wire::Answers;

    fn request(&self) -> Result<ReadRequest<'_>, Invalid> {
        ReadRequest::of_wire(self)
    }

    fn answer(
        &self,
        found: &mut Found,
        views: &Arc<StreamViews>,
        quota: &Arc<ViewQuota>,
    ) -> Result<wire::Answers, Refusal> {
        found.take_wire(self, views, quota)
    }
}

impl Found {
    /// Adds the size of the results to their job's metrics.
    pub fn count_bytes(&self) {
        if let Some(source) = self.sources.first() {
            source.view.count_read_bytes(self.output.len_bytes());
        }
    }

    /// The answer to the packed read of this `id`.
    fn take_packed(&mut self, id: u64) -> PackedAnswers {
        let stores = self.sources.iter().map(|it| ReadAt { offset: it.offset, epoch: it.epoch });
        PackedAnswers::new((id, self.times()), stores, self.output.take_results())
    }

    /// The answer to `read`. It pins the source of each partial answer, for callers that want the rest at
    /// the same offset.
    fn take_wire(
        &mut self,
        read: &wire::Read,
        views: &Arc<StreamViews>,
        quota: &Arc<ViewQuota>,
    ) -> Result<wire::Answers, Refusal> {
        let answer = |(store, source): (&wire::StoreRead, &Source)| wire::Answer {
            offset: source.offset.0,
            epoch: source.epoch.0,
            view: store.view,
            snapshot: SnapshotId::number_or_zero(source.snapshot),
            ..Default::default()
        };
        let NodeTimes { node_us, disk_us, storage_us } = self.times();
        let mut stores: Vec<_> = read.stores.iter().zip(&self.sources).map(answer).collect();
        let mut results = Vec::from(self.output.take_results()).into();
        if read.queries.is_empty() {
            read.list_results(&std::mem::take(&mut results), &mut stores);
        }
        for ((store, source), answer) in
            read.stores.iter().zip(self.sources.drain(..)).zip(&mut stores)
        {
            if store.pin && store.view == 0 && (store.more_keys || !is_complete(store, answer)) {
                let partition = PartitionId::new(&read.job, &store.store, read.task)?;
                answer.view = views.pin(quota, partition, source)?;
            }
        }
        Ok(wire::Answers { stores, results, node_us, disk_us, storage_us })
    }

    fn times(&self) -> NodeTimes {
        let micros = |time: Duration| time.as_micros().try_into().unwrap_or(u32::MAX);
        NodeTimes {
            node_us: micros(self.took),
            disk_us: micros(self.output.disk_wait),
            storage_us: micros(self.output.storage_wait),
        }
    }
}

fn is_complete(store: &wire::StoreRead, answer: &wire::Answer) -> bool {
    let whole = |(range, page): (&wire::Range, &wire::Page)| {
        let rows = || Page::from_wire(page.clone()).map_or(0, |page| page.live_rows());
        !page.more || rows() == RangeRef::from(range).limit
    };
    answer.lookups.len() == store.keys.len()
        && answer.pages.len() == store.ranges.len()
        && store.ranges.iter().zip(&answer.pages).all(whole)
}
