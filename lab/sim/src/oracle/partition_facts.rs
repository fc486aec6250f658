use std::collections::{BTreeMap, BTreeSet};

use parking_lot::{Mutex, MutexGuard};
use tidemark_protocol::{Epoch, Incarnation, LogEpoch, Offset};

use crate::machine::Process;
use crate::oracle::manifests::Manifest;
use crate::oracle::rpc_checker::NodeCalls;
use crate::plan::{Partition, Plan};

/// What the oracle remembers of one partition.
#[derive(Default)]
pub(crate) struct PartitionFacts {
    /// Its last decided manifest.
    pub(crate) manifest: Option<Manifest>,
    /// The node that wrote it.
    pub(crate) primary: Option<Process>,
    /// Every offset that a manifest has had.
    pub(super) durable_offsets: BTreeSet<Offset>,
    /// What each node process has been asked.
    pub(super) node_calls: BTreeMap<usize, NodeCalls>,
    /// The epoch that the store gave to each of the log's owners.
    pub(crate) epochs: BTreeMap<LogEpoch, Epoch>,
    /// The objects that faults have corrupted.
    pub(crate) corrupt: Vec<String>,
    /// Whether the operator has asked to drop it.
    pub(crate) dropped: bool,
    /// A drop may keep nothing of it, so its log must stay whole.
    pub(crate) is_given_up: bool,
    /// The highest incarnation that a node has been asked to drop.
    pub(super) last_dropped: Incarnation,
}

impl PartitionFacts {
    /// By the manifest in the bucket, from when an owner has heard that it exists until a node is
    /// asked to drop it.
    pub(crate) fn incarnation(&self) -> Option<Incarnation> {
        let head = self.manifest.as_ref().map(|manifest| &manifest.head);
        let is_heard = |epoch| self.epochs.values().any(|other| *other == epoch);
        let head = head.filter(|head| head.exists() && is_heard(head.epoch))?;
        Some(head.incarnation).filter(|incarnation| *incarnation > self.last_dropped)
    }

    pub(crate) fn durable(&self) -> Offset {
        self.manifest.as_ref().map_or(Offset::ZERO, |manifest| manifest.head.offset)
    }
}

pub(crate) struct AllFacts(Vec<Vec<Mutex<PartitionFacts>>>);

impl AllFacts {
    pub(crate) fn new(plan: &Plan) -> Self {
        Self(
            (0..plan.tasks)
                .map(|_| plan.stores.iter().map(|_| Mutex::default()).collect())
                .collect(),
        )
    }

    pub(crate) fn of(&self, partition: Partition) -> MutexGuard<'_, PartitionFacts> {
        self.0[partition.task][partition.store].lock()
    }
}
