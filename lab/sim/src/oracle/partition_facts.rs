use std::collections::{BTreeMap, BTreeSet};

use parking_lot::{Mutex, MutexGuard};
use tidemark_protocol::{Epoch, Incarnation, LogEpoch, Offset};
use tidemark_storage::Object;

use crate::machine::Process;
use crate::oracle::manifests::Manifest;
use crate::oracle::restores::Restores;
use crate::oracle::rpc_checker::NodeCalls;
use crate::plan::{Partition, Plan};

/// What the oracle remembers of one partition.
#[derive(Default)]
pub(crate) struct PartitionFacts {
    /// The manifest in the bucket.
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
    /// The highest epoch that an open has been answered with. No restore takes it back.
    pub(crate) answered_epoch: Epoch,
    /// The highest epoch that a manifest has had.
    pub(super) highest_epoch: Epoch,
    /// The manifest in the bucket was restored from a backup.
    pub(super) is_restored: bool,
    pub(super) restores: Restores,
    /// The files that nodes have deleted, as a bucket with versions keeps them.
    pub(super) deleted: BTreeMap<String, Object>,
    /// Whether the operator has asked to drop it.
    pub(crate) dropped: bool,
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

    /// The operator has put `saved` back.
    pub(crate) fn restore(&mut self, saved: Manifest) {
        self.restores.note(self.manifest.as_ref(), &saved, self.highest_epoch);
        (self.manifest, self.is_restored) = (Some(saved), true);
    }

    /// Whether a drop or a restore may have ended its owner.
    pub(crate) fn was_replaced(&self) -> bool {
        self.dropped || self.restores.count > 0
    }

    /// Whether an owner of `epoch` may have been told that `offset` is durable.
    pub(crate) fn was_durable_for(&self, epoch: Epoch, offset: Offset) -> bool {
        offset <= self.durable() || self.restores.took_back(epoch, offset)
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
