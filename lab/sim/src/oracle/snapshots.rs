//! Checks the snapshots of both jobs, and all files of the job without a log.
//!
//! An owner tells the rows that it has written before it asks for a snapshot. Whenever a manifest is written,
//! each new snapshot must have just those, and every other must be as it was, unless its release was asked for.
//! Only a file that a fault has damaged may be replaced, and the snapshot's rows are then compared again.
//! A named snapshot must have the rows of the commits up to its input position.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidemark_client::{Answer, Query, Range, Store};
use tidemark_protocol::{Offset, PartitionId, SnapshotId, wire};
use tidemark_tree::{Error, Tree, View};

use crate::constants::AUDIT_ONE_IN;
use crate::oracle::State;
use crate::oracle::manifests::{all_rows, inspect, partition_of};
use crate::plan::JOB;
use crate::world::World;

/// What the oracle remembers of one partition's snapshots.
#[derive(Default)]
pub(crate) struct SnapshotFacts {
    /// The rows of each one that an owner has asked for.
    pub(crate) expected: BTreeMap<SnapshotId, State>,
    /// Those of the manifest in the bucket, in its order.
    pub(crate) stored: Vec<Stored>,
    /// Those that a manifest has had, and a later one has not.
    gone: BTreeSet<SnapshotId>,
    /// Those whose release has been asked for.
    pub(crate) given_up: BTreeSet<SnapshotId>,
    /// Those that had a lifetime when they were last seen, and its end by the wall clock.
    expiring: BTreeMap<SnapshotId, u64>,
    /// The highest wall clock of a node that has written the manifest.
    latest_clock_ms: u64,
    /// Those that somebody has asked to mark as complete.
    pub(crate) marked: BTreeSet<SnapshotId>,
    /// A drop has been asked for that keeps the snapshots, or one that does not.
    pub(crate) was_dropped: bool,
    pub(crate) are_all_given_up: bool,
    /// The files of the manifest, without those of its snapshots.
    current_files: Vec<String>,
    /// The manifest's, unless that is a tombstone.
    durable: Offset,
}

#[derive(Clone, PartialEq)]
pub(crate) struct Stored {
    pub(crate) id: SnapshotId,
    pub(crate) offset: Offset,
    pub(crate) is_complete: bool,
    pub(crate) label: Option<Arc<wire::SnapshotLabel>>,
    created_ms: u64,
    files: Vec<String>,
}

#[derive(Default)]
pub(crate) struct AllSnapshotFacts(Mutex<BTreeMap<PartitionId, SnapshotFacts>>);

impl AllSnapshotFacts {
    pub(crate) fn of(&self, partition: &PartitionId) -> MappedMutexGuard<'_, SnapshotFacts> {
        MutexGuard::map(self.0.lock(), |all| all.entry(partition.clone()).or_default())
    }
}

impl SnapshotFacts {
    pub(crate) fn stored(&self, id: SnapshotId) -> Option<&Stored> {
        self.stored.iter().find(|snapshot| snapshot.id == id)
    }

    pub(crate) fn may_be_released(&self, id: SnapshotId) -> bool {
        self.are_all_given_up
            || self.given_up.contains(&id)
            || self.expiring.get(&id).is_some_and(|&end| end <= self.latest_clock_ms)
    }

    fn live_files(&self) -> impl Iterator<Item = &String> {
        self.current_files.iter().chain(self.stored.iter().flat_map(|snapshot| &snapshot.files))
    }
}

/// The snapshots of `view`, each with the files that a read of it would use.
pub(super) fn stored_in(tree: &Tree, view: &View) -> Vec<Stored> {
    let stored = |snapshot: &tidemark_tree::Snapshot| {
        let at_snapshot = tree.at_snapshot(view, snapshot.id).expect("the view has it");
        let (offset, files) = (snapshot.meta.offset, at_snapshot.files().map(Into::into).collect());
        Stored {
            id: snapshot.id,
            offset,
            is_complete: snapshot.is_complete,
            label: snapshot.label.clone(),
            created_ms: snapshot.created_ms,
            files,
        }
    };
    view.snapshots().iter().map(stored).collect()
}

impl Stored {
    pub(super) fn into_files(self) -> Vec<String> {
        self.files
    }

    /// With the files that `new` has in place of its `damaged` ones, as when a backup mends them.
    fn mended(&self, new: &Self, damaged: &[String]) -> Self {
        let mut files = self.files.clone();
        let replaced = files.iter_mut().zip(&new.files).filter(|(old, _)| damaged.contains(old));
        replaced.for_each(|(old, new)| old.clone_from(new));
        Self { files, ..self.clone() }
    }
}

/// Checks a manifest that has just been decided, by a node whose wall clock showed `sent_ms`.
pub(crate) fn written(world: &World, sent_ms: u64, partition: &PartitionId) {
    if !world.plan.takes_snapshots {
        return;
    }
    let (path, partition) = (&format!("/{partition}"), partition.clone());
    let read = inspect(world, &partition, async |tree, view| {
        let files = Vec::from_iter(view.files().map(str::to_owned));
        Ok((stored_in(tree, &view), files, view.meta().clone()))
    });
    let (stored, files, meta) = match read {
        Ok(Some(read)) => read,
        Ok(None) => return,
        Err(error) => return world.violate("unreadable manifest", error.to_string()),
    };
    let damaged = partition_of(world, path).map(|it| world.facts.of(it).corrupt.clone());
    let mut facts = world.snapshots.of(&partition);
    facts.latest_clock_ms = facts.latest_clock_ms.max(sent_ms);
    stored.iter().for_each(|snapshot| note_label(world, &mut facts, path, snapshot));
    let wrong = first_wrong_change(&facts, &stored, &damaged.unwrap_or_default());
    if let Some((kind, id)) = wrong {
        world.violate(kind, format!("{id} of {partition}"));
    }
    let is_due = |it: &&Stored| match facts.stored(it.id) {
        Some(old) => world.rng.one_in(AUDIT_ONE_IN) || old.files != it.files,
        None => true,
    };
    let to_audit = Vec::from_iter(stored.iter().filter(is_due).map(|snapshot| snapshot.id));
    let old = std::mem::replace(&mut facts.stored, stored);
    let gone = Vec::from_iter(old.iter().map(|it| it.id).filter(|&id| facts.stored(id).is_none()));
    world.trace.add("snapshot released", gone.len() as u64);
    facts.gone.extend(gone);
    facts.current_files = files;
    if !has_log(&partition) {
        if std::mem::replace(&mut facts.durable, meta.offset) > meta.offset && !facts.was_dropped {
            world.violate("manifest went back", format!("{partition} to offset {}", meta.offset));
        }
        if let Some(file) = facts.live_files().find(|file| world.objects.object(file).is_none()) {
            world.violate("live file deleted", format!("{partition} names {file}, which is gone"));
        }
    }
    if facts.live_files().any(|file| !facts.current_files.contains(file)) {
        world.trace.count("file kept only by a snapshot");
    }
    drop(facts);
    to_audit.into_iter().for_each(|id| audit(world, &partition, id));
}

/// The owner or the command draws the id of a named snapshot, so the oracle learns of it only here.
fn note_label(world: &World, facts: &mut SnapshotFacts, path: &str, snapshot: &Stored) {
    let Some((label, partition)) = snapshot.label.as_ref().zip(partition_of(world, path)) else {
        return;
    };
    facts.marked.insert(snapshot.id);
    // A restore releases its own copy.
    if label.name == "being-restored" {
        facts.given_up.insert(snapshot.id);
    }
    // A command's other attempts at the name go once this one is complete.
    let is_attempt = |it: &&Stored| it.label.as_ref().is_some_and(|it| it.name == label.name);
    let attempts = facts.stored.iter().filter(is_attempt).map(|it| it.id);
    facts.given_up.extend(attempts.filter(|&id| snapshot.is_complete && id != snapshot.id));
    match label.lifetime_ms {
        0 => facts.expiring.remove(&snapshot.id),
        lifetime_ms => facts.expiring.insert(snapshot.id, snapshot.created_ms + lifetime_ms),
    };
    facts.expected.entry(snapshot.id).or_insert_with(|| {
        let (log, store) = (world.log.task(partition.task), partition.store);
        let state_at =
            |offset| log.stores[store].history.state(offset, world.plan.stores[store].clone());
        let Some(cut) = label.cut.as_ref().filter(|cut| cut.obstacle.is_empty()) else {
            return state_at(snapshot.offset);
        };
        let (mut state, commits) =
            (state_at(Offset::ZERO), cut.position.map_or(0, |it| it as usize + 1));
        log.commits[..commits]
            .iter()
            .flat_map(|commit| &commit[store])
            .for_each(|it| state.apply(it));
        state
    });
}

fn first_wrong_change(
    facts: &SnapshotFacts,
    new: &[Stored],
    damaged: &[String],
) -> Option<(&'static str, SnapshotId)> {
    let is_lost =
        |old: &&Stored| !new.iter().any(|it| it.id == old.id) && !facts.may_be_released(old.id);
    let wrong = |new: &Stored| {
        let kind = match facts.stored(new.id) {
            _ if new.is_complete && !facts.marked.contains(&new.id) => "snapshot marked unasked",
            Some(old)
                if *new
                    != (Stored {
                        is_complete: old.is_complete || new.is_complete,
                        label: if old.label.is_some() { new.label.clone() } else { None },
                        ..old.mended(new, damaged)
                    }) =>
            {
                "snapshot changed"
            }
            // A late request may take one again that then expires.
            None if facts.gone.contains(&new.id) && !facts.expiring.contains_key(&new.id) => {
                "released snapshot is back"
            }
            None if !facts.expected.contains_key(&new.id) => "snapshot taken unasked",
            _ => return None,
        };
        Some((kind, new.id))
    };
    let lost = facts.stored.iter().find(is_lost).map(|old| ("snapshot lost", old.id));
    lost.or_else(|| new.iter().find_map(wrong))
}

/// Compares a snapshot in the bucket with what its owner had written.
fn audit(world: &World, partition: &PartitionId, id: SnapshotId) {
    let read = inspect(world, partition, async |tree, view| match tree.at_snapshot(&view, id) {
        Some(view) => all_rows(&view).await.map(Some),
        None => Ok(None),
    });
    let is_excused = |object: &String| {
        partition_of(world, object).is_some_and(|it| world.facts.of(it).corrupt.contains(object))
    };
    match read.map(Option::flatten) {
        Ok(Some(rows)) => {
            world.trace.count("snapshot audited");
            check_read(world, partition, id, &[(Query::Range(Store(0), Range::all()), rows)]);
        }
        Ok(None) => {}
        Err(Error::Corrupt { object, .. }) if is_excused(&object) => {}
        Err(error) => world.violate("unreadable snapshot", format!("{id}: {error}")),
    }
}

/// Checks the answers that a snapshot has given.
pub(crate) fn check_read(
    world: &World,
    partition: &PartitionId,
    id: SnapshotId,
    results: &[(Query, Answer)],
) {
    let facts = world.snapshots.of(partition);
    let Some(state) = facts.expected.get(&id) else {
        return world.violate("snapshot taken unasked", format!("{id} of {partition}"));
    };
    if let Some(mismatch) = results.iter().find_map(|(query, answer)| state.mismatch(query, answer))
    {
        world.violate("wrong snapshot", format!("{id} of {partition}: {mismatch}"));
    }
}

/// An owner has been told that the snapshot is durable.
pub(crate) fn confirmed(world: &World, partition: &PartitionId, id: SnapshotId) {
    world.trace.count("snapshot confirmed");
    let facts = world.snapshots.of(partition);
    if facts.stored(id).is_none() && !facts.may_be_released(id) {
        world.violate("snapshot confirmed before it was durable", format!("{id} of {partition}"));
    }
}

/// Checks an object that has just been deleted. `manifests` does so for the job with a log.
pub(crate) fn deleted(world: &World, path: &str) {
    if is_live_without_log(world, path) == Some(true) {
        world.violate("live file deleted", path.to_owned());
    }
}

/// A file of the job without a log that neither its manifest nor a snapshot has.
pub(crate) fn any_orphan(world: &World) -> Option<String> {
    world
        .objects
        .paths()
        .into_iter()
        .find(|path| path.starts_with("files/") && is_live_without_log(world, path) == Some(false))
}

/// `None` for any other object than a file of that job.
fn is_live_without_log(world: &World, path: &str) -> Option<bool> {
    let partition = tidemark_tree::partition_of(path).filter(|_| path.starts_with("files/"))?;
    (!has_log(&partition)).then(|| world.snapshots.of(&partition).live_files().any(|it| it == path))
}

/// No clone is ever written, so those count as having none.
pub(crate) fn has_log(partition: &PartitionId) -> bool {
    partition.task.job.as_str() == JOB
}

/// Compares every snapshot with what its owner had written.
pub(crate) fn audit_all(world: &World) {
    for partition in world.plan.partitions_with_snapshots() {
        let stored = world.snapshots.of(&partition).stored.clone();
        stored.iter().for_each(|snapshot| audit(world, &partition, snapshot.id));
    }
}
