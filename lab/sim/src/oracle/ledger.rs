use std::collections::{BTreeMap, BTreeSet};

use parking_lot::{Mutex, MutexGuard};
use tidemark_protocol::{Epoch, LogEpoch, Offset};

use crate::machine::Process;
use crate::oracle::manifests::Manifest;
use crate::oracle::tap::Visit;
use crate::plan::{Partition, Plan};

/// What the oracle remembers of one partition.
#[derive(Default)]
pub(crate) struct Ledger {
    /// The one in the bucket.
    pub(crate) manifest: Option<Manifest>,
    /// The node that wrote it.
    pub(crate) holder: Option<Process>,
    /// Every offset that a manifest has had.
    pub(super) durable_offsets: BTreeSet<Offset>,
    /// What each node process has been asked.
    pub(super) visits: BTreeMap<usize, Visit>,
    /// The epoch that the store gave to each of the log's owners.
    pub(crate) epochs: BTreeMap<LogEpoch, Epoch>,
    /// The objects that faults have damaged.
    pub(crate) damaged: Vec<String>,
    /// Whether the operator has asked to drop it.
    pub(crate) dropped: bool,
}

impl Ledger {
    pub(crate) fn durable(&self) -> Offset {
        self.manifest.as_ref().map_or(Offset::ZERO, |manifest| manifest.head.offset)
    }
}

pub(crate) struct Ledgers(Vec<Vec<Mutex<Ledger>>>);

impl Ledgers {
    pub(crate) fn new(plan: &Plan) -> Self {
        Self(
            (0..plan.tasks)
                .map(|_| plan.stores.iter().map(|_| Mutex::default()).collect())
                .collect(),
        )
    }

    pub(crate) fn of(&self, partition: Partition) -> MutexGuard<'_, Ledger> {
        self.0[partition.task][partition.store].lock()
    }
}
