//! What a restored manifest excuses: only what a node had decided or learned before it.

use std::collections::BTreeMap;

use tidemark_protocol::{Epoch, Generation, Offset};

use crate::machine::Process;
use crate::oracle::manifests::{Manifest, partition_of};
use crate::world::World;

/// Of one partition.
#[derive(Default)]
pub(super) struct Restores {
    /// How many there have been. A manifest write from before one that lands after it counts as another.
    pub(super) count: u64,
    /// How many of those were a node's, which went back to a spare that was behind. That takes back nothing confirmed.
    pub(super) by_spare: u64,
    /// The highest epoch and durable offset before the last.
    epoch: Epoch,
    durable: Offset,
    /// The count from which each file has been live again.
    revived: BTreeMap<String, u64>,
    /// Each node process's last claim, and the count at that time.
    claims: BTreeMap<usize, (Generation, u64)>,
    /// The highest that has written the fence or published a file.
    used: Generation,
    /// By the executor's task.
    reads: BTreeMap<u64, Reads>,
}

/// How things stood when the bucket served one task's last reads.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reads {
    /// The count of restores, when it read the manifest.
    count: Option<u64>,
    /// The highest used generation, when it read the fence.
    used: Generation,
}

/// What a node knew when it sent a write or a delete.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sender {
    reads: Reads,
    generation: Generation,
    /// The count of restores at its last claim.
    claimed_at: Option<u64>,
}

impl Restores {
    pub(super) fn note(&mut self, old: Option<&Manifest>, new: &Manifest, highest_epoch: Epoch) {
        self.epoch = highest_epoch;
        self.durable = self.durable.max(old.map_or(Offset::ZERO, |old| old.head.offset));
        self.count += 1;
        let was_dead = |path: &&String| !old.is_some_and(|old| old.paths().any(|it| it == *path));
        self.revived.extend(new.paths().filter(was_dead).map(|path| (path.clone(), self.count)));
    }

    /// False if `node`'s claim has a generation that had been used before it read the fence.
    pub(super) fn note_claim(&mut self, node: &Process, sender: Sender, new: Generation) -> bool {
        self.claims.insert(node.id, (new, self.count));
        new > sender.reads.used
    }

    pub(super) fn note_publish(&mut self, generation: Generation) {
        self.used = self.used.max(generation);
    }

    pub(super) fn note_fence(&mut self, sender: Sender) {
        self.used = self.used.max(sender.generation);
    }

    /// Whether a restore has come since `node` last claimed. It learns of that only at its next manifest write.
    pub(super) fn is_unknown_to(&self, node: &Process) -> bool {
        self.claims.get(&node.id).is_some_and(|&(_, count)| count < self.count)
    }

    /// Whether a delete is from a node that last claimed before the last restore, and has read the manifest for it.
    pub(super) fn is_earlier_primarys(&self, sender: Sender) -> bool {
        sender.reads.count.is_some() && sender.claimed_at.is_some_and(|count| count < self.count)
    }

    /// Whether the last restore has come since `sender` read the manifest.
    pub(super) fn is_unread_by(&self, sender: Sender) -> bool {
        sender.reads.count.is_some_and(|count| count < self.count)
    }

    pub(super) fn took_back(&self, epoch: Epoch, offset: Offset) -> bool {
        epoch <= self.epoch && offset <= self.durable
    }

    /// Whether the task that deletes `path` read the manifest before the file was live again.
    pub(super) fn excuses_delete(&self, path: &str, sender: Sender) -> bool {
        sender.reads.count.zip(self.revived.get(path)).is_some_and(|(read, &live)| read < live)
    }
}

/// Called as the bucket serves a GET.
pub(crate) fn serve_read(world: &World, path: &str) -> Reads {
    let Some(partition) = partition_of(world, path) else { return Reads::default() };
    let restores = &world.facts.of(partition).restores;
    Reads { count: Some(restores.count), used: restores.used }
}

/// Called as the answer reaches the running task.
pub(crate) fn note_read(world: &World, path: &str, served: Reads) {
    let Some(partition) = partition_of(world, path) else { return };
    let (task, restores) = (world.executor.running_task(), &mut world.facts.of(partition).restores);
    if path.starts_with("manifests/") {
        restores.reads.entry(task).or_default().count = served.count;
    } else if path.starts_with("fences/") {
        restores.reads.entry(task).or_default().used = served.used;
    }
}

/// Called as the running task of `node` sends a write or a delete.
pub(crate) fn sender(world: &World, node: &Process, path: &str) -> Sender {
    let Some(partition) = partition_of(world, path) else { return Sender::default() };
    let (task, restores) = (world.executor.running_task(), &world.facts.of(partition).restores);
    Sender {
        reads: restores.reads.get(&task).copied().unwrap_or_default(),
        generation: restores.claims.get(&node.id).map_or(Generation::ZERO, |claim| claim.0),
        claimed_at: restores.claims.get(&node.id).map(|claim| claim.1),
    }
}
