//! Handles to the files of a saved hot set.

use std::sync::Arc;

use crate::format::{FlushId, HOT_SET_REVISION, HotSetInfo, SstId};
use crate::sst::{PartitionIo, Sst};

#[derive(Clone)]
pub struct HotSet {
    /// The flush as of which its entries are valid.
    pub flush_id: FlushId,
    /// The hottest first. There is at least one.
    pub parts: Vec<Arc<Sst>>,
}

impl HotSet {
    /// `None` for one that another build saved. The next claim leaves it out, and its parts are orphans.
    pub fn open(io: &Arc<PartitionIo>, meta: HotSetInfo) -> Option<Self> {
        if meta.revision != HOT_SET_REVISION {
            return None;
        }
        let parts: Vec<_> = meta.parts.into_iter().map(|part| Sst::open(io, part)).collect();
        (!parts.is_empty()).then_some(Self { flush_id: FlushId(meta.flush_id), parts })
    }

    pub fn to_info(&self) -> HotSetInfo {
        let parts = self.parts.iter().map(|part| part.meta.clone()).collect();
        HotSetInfo { flush_id: self.flush_id.0, parts, revision: HOT_SET_REVISION }
    }

    pub fn id(&self) -> SstId {
        self.parts[0].meta.id()
    }

    pub fn size_bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.meta.size_bytes()).sum()
    }
}
