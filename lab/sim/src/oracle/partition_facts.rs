use std::collections::{BTreeMap, BTreeSet};

use parking_lot::{Mutex, MutexGuard};
use tidemark_protocol::{Epoch, Incarnation, LogEpoch, Offset};

use crate::machine::Process;
use crate::manifest_restore::Backup;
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
    /// The last manifest that was written as a spare, and those that may yet be.
    pub(super) spare: Option<Manifest>,
    pub(super) without_spare: Vec<Manifest>,
    /// Every file that a spare has named.
    pub(super) spared_files: BTreeSet<String>,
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
    /// The highest that a primary knows of if it has not met a restore. A backup may bring a higher one,
    /// and so may a claim that was on its way at the time.
    pub(super) epoch_before_restore: Option<Epoch>,
    pub(super) restores: Restores,
    /// The last one that was restored.
    pub(crate) backup: Option<Backup>,
    /// How many have been taken, and are yet to be restored.
    pub(crate) waiting_backups: usize,
    /// The files that a late write has named, that are gone, and that no backup has.
    pub(super) lost: BTreeSet<String>,
    /// The files of the backup that a late write has dropped, and that a node has then deleted on the
    /// strength of an earlier claim. It could not know that the write would be undone.
    pub(crate) excused: BTreeSet<String>,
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

    /// The operator has put `saved` back.
    pub(crate) fn restore(&mut self, saved: Manifest) {
        self.restores.note(self.manifest.as_ref(), &saved, self.highest_epoch);
        let replaced = self.manifest.as_ref().map(|it| it.head.epoch);
        let before = self.epoch_before_restore.filter(|_| self.is_restored).or(replaced);
        self.epoch_before_restore = before.map(|before| before.min(saved.head.epoch));
        (self.manifest, self.is_restored) = (Some(saved), true);
    }

    /// A part of a hot set may be reported too, but no row depends on it.
    pub(super) fn lose(&mut self, file: &str, named_by: &Manifest) {
        if named_by.ssts().any(|sst| sst == file) {
            self.lost.insert(file.to_owned());
        }
        self.corrupt.push(file.to_owned());
    }

    pub(crate) fn names_lost_file(&self) -> bool {
        self.manifest.iter().flat_map(Manifest::paths).any(|path| self.lost.contains(path))
    }

    /// Whether the log may be trimmed up to the durable offset. Not while a backup needs it, nor to an
    /// offset that no open is answered with.
    pub(crate) fn log_may_forget(&self) -> bool {
        self.waiting_backups == 0 && !self.names_lost_file()
    }

    /// By an operator.
    pub(crate) fn was_restored(&self) -> bool {
        self.restores.count > self.restores.by_spare
    }

    /// Whether a drop or a restore may have ended its owner.
    pub(crate) fn was_replaced(&self) -> bool {
        self.dropped || self.restores.count > 0
    }

    /// Whether a tombstone was restored, and no store has been made since.
    pub(super) fn is_restored_tombstone(&self) -> bool {
        let restored = self.backup.as_ref().map(|backup| &backup.manifest.head);
        restored.zip(self.manifest.as_ref()).is_some_and(|(restored, Manifest { head, .. })| {
            restored.dropped && head.dropped && head.incarnation == restored.incarnation
        })
    }

    /// Whether an owner of `epoch` may have been told that `offset` is durable.
    pub(crate) fn was_durable_for(&self, epoch: Epoch, offset: Offset) -> bool {
        offset <= self.durable() || self.restores.took_back(epoch, offset)
    }

    /// `node` has told a caller that `offset` is durable.
    pub(super) fn note_reported(&mut self, node: &Process, offset: Offset) {
        let is_writer = self.primary.as_ref().is_some_and(|it| it.id == node.id);
        if let Some(manifest) = self.manifest.as_mut().filter(|_| is_writer) {
            manifest.reported = offset.clamp(manifest.reported, manifest.head.offset);
        }
    }

    /// The durable offset, as far as an operator can know it.
    pub(crate) fn reported(&self) -> Offset {
        self.manifest.as_ref().map_or(Offset::ZERO, |manifest| manifest.reported)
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
