//! One task's owner, its transaction and its partitions.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_protocol::{LogEpoch, Name, Offset};

use super::partition::{FileRefCounts, Partition};
use crate::constants::MAX_STORES;
use crate::message::{Outcome, Refusal, WalPosition, Write};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Task {
    /// Of every store that any owner has named.
    pub partitions: Vec<Partition>,
    /// The input position of the last commit.
    pub position: Option<u64>,
    owner: Option<Owner>,
    /// When the open transaction was first seen. A restart gives it its time anew.
    #[serde(skip)]
    open_since: Option<Duration>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Owner {
    epoch: LogEpoch,
    /// Indexes into the task's partitions.
    stores: Vec<usize>,
    /// Of the last write.
    sequence: u64,
}

impl Task {
    pub fn partition(&self, store: &Name) -> Option<&Partition> {
        self.partitions.iter().find(|partition| partition.store == *store)
    }

    pub fn partition_mut(&mut self, store: &Name) -> Option<&mut Partition> {
        self.partitions.iter_mut().find(|partition| partition.store == *store)
    }

    pub fn is_owned_by(&self, epoch: LogEpoch) -> bool {
        self.owner.as_ref().is_some_and(|owner| owner.epoch == epoch)
    }

    /// Whether an owner may name these stores.
    pub fn admit(&self, stores: &[Name]) -> Result<(), Refusal> {
        let mut all = BTreeSet::from_iter(stores);
        if all.len() < stores.len() {
            return Err(Refusal::Invalid("a store is named twice".into()));
        }
        all.extend(self.partitions.iter().map(|partition| &partition.store));
        if all.len() > MAX_STORES {
            return Err(Refusal::Invalid(format!("a task has at most {MAX_STORES} stores")));
        }
        Ok(())
    }

    /// Aborts the open transaction, and leaves the task without an owner.
    pub fn disown(&mut self, file: u64, ref_counts: &mut FileRefCounts) {
        if let Some(owner) = self.owner.take() {
            self.decide(owner.epoch, Outcome::Abort, file, ref_counts);
        }
    }

    pub fn own(&mut self, epoch: LogEpoch, stores: &[Name]) {
        assert!(self.owner.is_none(), "the earlier owner was not fenced");
        let index = |store: &Name| {
            self.partitions.iter().position(|known| known.store == *store).unwrap_or_else(|| {
                self.partitions.push(Partition::new(store.clone()));
                self.partitions.len() - 1
            })
        };
        self.owner = Some(Owner { epoch, stores: stores.iter().map(index).collect(), sequence: 0 });
    }

    /// Gives the end of each of the owner's stores. The write's payload lies at `place`.
    pub fn write(
        &mut self,
        write: &Write,
        mut place: WalPosition,
        ref_counts: &mut FileRefCounts,
    ) -> Result<Vec<Offset>, Refusal> {
        let owner = self.owner.as_mut().filter(|owner| owner.epoch == write.epoch);
        let owner = owner.ok_or(Refusal::Fenced)?;
        if write.batches.iter().any(|(store, _)| *store >= owner.stores.len()) {
            return Err(Refusal::Invalid("the owner has no store at that index".into()));
        }
        match write.sequence.checked_sub(owner.sequence) {
            // The last write again. Nothing has happened since, so its answer still stands.
            Some(0) => {}
            Some(1) => {
                owner.sequence = write.sequence;
                for &(store, batch) in &write.batches {
                    self.partitions[owner.stores[store]].append(batch, place, ref_counts);
                    place.byte += u64::from(batch.len_bytes);
                }
                if let Some(outcome) = write.outcome {
                    self.decide(write.epoch, outcome, place.file, ref_counts);
                }
            }
            _ => return Err(Refusal::Invalid("the write is out of sequence".into())),
        }
        let stores = self.owner.iter().flat_map(|owner| &owner.stores);
        Ok(stores.map(|&index| self.partitions[index].end).collect())
    }

    fn decide(
        &mut self,
        epoch: LogEpoch,
        outcome: Outcome,
        file: u64,
        ref_counts: &mut FileRefCounts,
    ) {
        for partition in &mut self.partitions {
            partition.decide(epoch, outcome, file, ref_counts);
        }
        if let Outcome::Commit { position } = outcome {
            self.position = Some(position);
        }
        self.open_since = None;
    }

    /// For how long the transaction has been seen open, if there is one.
    pub fn open_for(&mut self, now: Duration) -> Option<Duration> {
        let open = self.partitions.iter().any(Partition::is_open);
        open.then(|| now - *self.open_since.get_or_insert(now))
    }

    /// Whether a task that was read from a file is one that the log could have written.
    pub fn is_sound(&self, last_epoch: LogEpoch) -> bool {
        let ordered = |partition: &Partition| {
            [partition.start, partition.decided, partition.end, Offset(u64::MAX / 2)].is_sorted()
        };
        let owned = match &self.owner {
            None => !self.partitions.iter().any(Partition::is_open),
            Some(Owner { epoch, stores, .. }) => {
                *epoch <= last_epoch && stores.iter().all(|&index| index < self.partitions.len())
            }
        };
        owned && self.admit(&[]).is_ok() && self.partitions.iter().all(ordered)
    }
}
