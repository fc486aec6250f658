//! Checks every bundle, and tells the rest of the oracle of the commits in it.
//!
//! A bundle is *decided* once both its copies have landed while its member had no seal: no successor can miss it then.
//! Only such a bundle's manifests count as written. Any other counts if a successor's decided bundle repeats it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::{Mutex, MutexGuard};
use tidemark_bundle::{Author, BundleId, Entry, Index, SEALS};
use tidemark_protocol::PartitionId;
use tidemark_tree::{Forest, file_path};

use super::manifests::{self, with_bundles, with_forest};
use super::snapshots;
use crate::bundle_faults::LostHead;
use crate::constants::AUDIT_ONE_IN;
use crate::machine::Process;
use crate::world::World;

#[derive(Default)]
pub(crate) struct BundleFacts(Mutex<Facts>);

#[derive(Default)]
pub(crate) struct Facts {
    /// Every one that has ever landed.
    pub(crate) landed: BTreeMap<BundleId, Landed>,
    members: BTreeMap<Author, Member>,
    /// The path of every one that has been written.
    pub(crate) seals: BTreeSet<String>,
    /// The highest decided term of each slot, and whose it is.
    terms: BTreeMap<u32, (u64, Author)>,
    /// Each partition's slot, and its last decided entry.
    entries: BTreeMap<PartitionId, (u32, Arc<Entry>)>,
    /// The highest wall clock that has sent a bundle which is not decided.
    undecided_ms: u64,
    /// The objects that a fault has corrupted or removed, until it puts them back.
    pub(crate) damaged: BTreeSet<String>,
    /// The copies of the bundles that a fault has ever left without a sound one. An error may name them.
    pub(crate) were_unreadable: BTreeSet<String>,
    pub(crate) lost_head: LostHead,
}

pub(crate) struct Landed {
    pub(crate) bytes: Bytes,
    /// Of the copies that have landed.
    pub(crate) paths: [Option<String>; 2],
}

struct Member {
    process: Process,
    is_sealed: bool,
    /// Its last decided bundle, and that one's base.
    head: u64,
    base: u64,
    /// As its decided bundles have them.
    manifests: BTreeMap<PartitionId, Bytes>,
}

impl BundleFacts {
    pub(crate) fn lock(&self) -> MutexGuard<'_, Facts> {
        self.0.lock()
    }
}

/// Checks an object that `node` has just written, and that it sent when its wall clock showed `sent_ms`.
pub(crate) fn written(world: &World, node: &Process, sent_ms: u64, path: &str) {
    let Some(author) = Author::of_path(path) else { return };
    let mut facts = world.bundles.lock();
    facts.seals.extend(path.starts_with(SEALS).then(|| path.to_owned()));
    let member = facts.members.entry(author);
    let member = member.or_insert_with(|| Member {
        process: node.clone(),
        is_sealed: false,
        head: 0,
        base: 0,
        manifests: BTreeMap::new(),
    });
    member.is_sealed |= path.starts_with(SEALS);
    let (writer, is_sealed) = (member.process.clone(), member.is_sealed);
    let Some((id, copy)) = BundleId::of_path(path) else { return };
    if id.number > member.head + 1 {
        let detail = format!("{node:?} wrote {path}, and a successor may lack the one before");
        return world.violate("bundle confirmed too early", detail);
    }
    let bytes = world.objects.stored(path).expect("it has just been written").bytes;
    let landed = facts
        .landed
        .entry(id)
        .or_insert_with(|| Landed { bytes: bytes.clone(), paths: [None, None] });
    if landed.bytes != bytes {
        return world.violate("bundle changed", format!("{node:?} wrote other bytes to {path}"));
    }
    let is_new = landed.paths[copy].replace(path.to_owned()).is_none();
    let is_decided = is_new && !landed.paths.contains(&None) && !is_sealed;
    if is_new && is_sealed {
        facts.undecided_ms = facts.undecided_ms.max(sent_ms);
        world.trace.count(if writer.id == node.id {
            "bundle after its seal"
        } else {
            "head mended"
        });
    }
    drop(facts);
    if is_decided {
        match Index::parse(id, &bytes) {
            Ok(index) => decided(world, &writer, sent_ms, id, index),
            Err(problem) => world.violate("unreadable manifest", format!("{path}: {problem}")),
        }
    }
    if is_sealed || world.rng.one_in(AUDIT_ONE_IN) {
        check_successor(world);
    }
}

fn decided(world: &World, node: &Process, sent_ms: u64, id: BundleId, index: Index) {
    let mut facts = world.bundles.lock();
    let member = facts.members.get_mut(&id.author).expect("it has written");
    (member.head, member.base) = (member.head.max(id.number), member.base.max(index.base));
    let mut is_changed = |(_, partition, entry): &&(u32, PartitionId, Arc<Entry>)| {
        member.manifests.insert(partition.clone(), entry.manifest.clone()).as_ref()
            != Some(&entry.manifest)
    };
    let changed_slots =
        BTreeSet::from_iter(index.entries.iter().filter(|it| is_changed(it)).map(|it| it.0));
    let (mut own, mut sent_ms) = (BTreeSet::new(), sent_ms);
    for (&slot, &term) in &index.terms {
        let last = facts.terms.get(&slot).copied();
        if last.is_some_and(|(highest, author)| highest == term && author != id.author) {
            return world
                .violate("term used again", format!("{node:?} has slot {slot} in term {term}"));
        }
        if last.is_some_and(|(highest, _)| highest > term) {
            if changed_slots.contains(&slot) {
                return world
                    .violate("commit after a takeover", format!("{node:?} in slot {slot}"));
            }
            world.trace.count("bundle with a slot that is lent");
            continue;
        }
        if facts.terms.insert(slot, (term, id.author)) != Some((term, id.author)) {
            sent_ms = sent_ms.max(facts.undecided_ms);
            let has = |partition| index.entries.iter().any(|(_, it, _)| it == partition);
            if let Some((lost, _)) =
                facts.entries.iter().find(|(it, (of, _))| *of == slot && !has(*it))
            {
                return world
                    .violate("manifest went back", format!("{node:?} took {lost} for a new one"));
            }
        }
        own.insert(slot);
    }
    let mut changed = Vec::new();
    for (slot, partition, entry) in index.entries.into_iter().filter(|it| own.contains(&it.0)) {
        let last = facts.entries.insert(partition.clone(), (slot, entry.clone())).map(|it| it.1);
        unpack_pieces(world, &facts, &partition, last.as_deref(), &entry);
        if last.is_none_or(|last| last.manifest != entry.manifest) {
            changed.push(partition);
        }
    }
    drop(facts);
    check_pieces(world, node);
    for partition in changed {
        manifests::written(world, node, &partition);
        snapshots::written(world, sent_ms, &partition);
    }
}

fn unpack_pieces(
    world: &World,
    facts: &Facts,
    partition: &PartitionId,
    last: Option<&Entry>,
    next: &Entry,
) {
    let mut unpacked = world.objects.unpacked.lock();
    for (file, piece) in last.iter().flat_map(|entry| &entry.pieces) {
        unpacked.remove(&file_path(partition, *file));
        if next.piece(*file).is_some_and(|it| it.place() != piece.place()) {
            world.trace.count("piece copied");
        }
    }
    for (file, piece) in &next.pieces {
        let place = piece.place().expect("it was read from a bundle");
        let (bundle, range) = (&facts.landed[&place.bundle].bytes, place.range());
        unpacked.insert(
            file_path(partition, *file),
            bundle.slice(range.start as usize..range.end as usize),
        );
    }
}

/// Checks the objects that `node` has just deleted.
pub(crate) fn deleted<'a>(
    world: &World,
    node: &Process,
    mut paths: impl Iterator<Item = &'a String>,
) {
    if paths.any(|path| BundleId::of_path(path).is_some()) {
        world.trace.count("bundle deleted");
        check_pieces(world, node);
        check_successor(world);
    }
}

impl Facts {
    /// The partition's last decided one.
    pub(super) fn manifest(&self, partition: &PartitionId) -> Option<Bytes> {
        self.entries.get(partition).map(|(_, entry)| entry.manifest.clone())
    }

    /// For a bucket that has gone back to an earlier format. Gives the last manifests.
    pub(crate) fn forget_bundles(&mut self) -> Vec<(PartitionId, Bytes)> {
        let (mut entries, undecided_ms) = (std::mem::take(&mut self.entries), self.undecided_ms);
        entries.values_mut().for_each(|(_, entry)| Arc::make_mut(entry).pieces.clear());
        *self = Self { entries, undecided_ms, ..Self::default() };
        self.entries.iter().map(|(id, (_, entry))| (id.clone(), entry.manifest.clone())).collect()
    }

    /// False until its slot is migrated.
    pub(crate) fn is_in_a_bundle(&self, partition: &PartitionId) -> bool {
        self.entries.get(partition).is_some_and(|(slot, _)| self.terms.contains_key(slot))
    }

    /// Whether it has registered, and has no seal.
    pub(crate) fn can_commit(&self, author: Author) -> bool {
        self.members.get(&author).is_some_and(|member| !member.is_sealed)
    }

    /// The last one of `node`.
    pub(crate) fn author_of(&self, node: &Process) -> Option<Author> {
        let own = self.members.iter().filter(|(_, it)| it.process.id == node.id && !it.is_sealed);
        own.max_by_key(|(author, it)| (author.born, it.head)).map(|(&author, _)| author)
    }

    /// Each slot with those whose bundles have its decided manifests or their pieces.
    pub(crate) fn needed_authors(&self) -> BTreeSet<(u32, Author)> {
        let mut needed = BTreeSet::new();
        for (slot, entry) in self.entries.values() {
            let places = entry.pieces.iter().filter_map(|(_, piece)| piece.place());
            let authors =
                places.map(|it| it.bundle.author).chain(self.terms.get(slot).map(|it| it.1));
            needed.extend(authors.map(|author| (*slot, author)));
        }
        needed
    }

    /// Each with one of the partitions whose piece it has.
    pub(crate) fn bundles_with_pieces(&self) -> BTreeMap<BundleId, &PartitionId> {
        let pieces =
            self.entries.iter().flat_map(|(id, (_, it))| it.pieces.iter().map(move |it| (id, it)));
        pieces.filter_map(|(id, (_, piece))| Some((piece.place()?.bundle, id))).collect()
    }
}

/// Each piece that a decided manifest names must have both its copies.
fn check_pieces(world: &World, node: &Process) {
    let facts = world.bundles.lock();
    let is_there =
        |path: &String| world.objects.stored(path).is_some() || facts.damaged.contains(path);
    for (id, partition) in facts.bundles_with_pieces() {
        let detail = || format!("after a request of {node:?}, a piece of {partition} in {id:?}");
        match facts.landed[&id].paths.iter().flatten().filter(|path| is_there(path)).count() {
            2 => {}
            _ if facts.landed[&id].paths.contains(&None) => {
                world.violate("piece has one copy", detail())
            }
            _ => world.violate("live file deleted", detail()),
        }
    }
}

/// Whoever took all slots over now must find each decided manifest, or a later one.
pub(crate) fn check_successor(world: &World) {
    let (decided, is_refused) = {
        let facts = world.bundles.lock();
        // It goes by the bundles alone, and only the placement tells that a head is missing.
        if matches!(facts.lost_head, LostHead::Missing(_)) {
            return;
        }
        let mut decided = facts.entries.clone();
        decided.retain(|partition, _| facts.is_in_a_bundle(partition));
        (decided, facts.damaged.len() > 1)
    };
    let found = with_bundles(world.objects.clone(), async |_, _, bundles| {
        try_join_all(decided.keys().map(|partition| bundles.read(partition))).await
    });
    let found = match found {
        Ok(found) => found.into_iter().map(|it| it.entry),
        Err(_) if is_refused => return,
        Err(error) => return world.violate("successor would refuse a slot", error.to_string()),
    };
    for ((partition, (_, decided)), found) in decided.iter().zip(found) {
        if found.as_ref().is_some_and(|it| it.manifest == decided.manifest) {
            continue;
        }
        let version = |entry: &Entry| {
            let inspect = async |forest: &Forest| forest.inspect(partition.clone()).await;
            let summary = with_forest(world, partition, entry.manifest.clone(), inspect);
            summary.ok().flatten().map(|it| (it.generation, it.version))
        };
        let (found, decided) = (found.and_then(|it| version(&it)), version(decided));
        if found < decided {
            let detail = format!("{partition} is at {found:?}, not {decided:?}");
            return world.violate("successor would lose a commit", detail);
        }
    }
}

/// A bundle that nobody needs: it is a former member's, or is below its member's base and has no live piece.
pub(crate) fn any_garbage(world: &World) -> Option<String> {
    let facts = world.bundles.lock();
    let with_pieces = facts.bundles_with_pieces();
    let is_garbage = |id: BundleId| {
        let member = &facts.members[&id.author];
        member.is_sealed || id.number < member.base && !with_pieces.contains_key(&id)
    };
    let mut paths = world.objects.stored_paths().into_iter();
    paths.find(|path| BundleId::of_path(path).is_some_and(|(id, _)| is_garbage(id)))
}
