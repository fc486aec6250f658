//! An operator's way on, when a sealed member's slots are refused since one of its bundles has no sound copy.
//!
//! The member gets a last base. That has the entries of the bundles after the lost one, which are still right. Any other
//! may have been replaced in the lost one. So a manifest stands in for it that reads as corrupt until it is dropped.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join};
use futures::{StreamExt, stream};
use tidemark_env::Env;
use tidemark_protocol::PartitionId;
use tidemark_storage::Storage;

use crate::constants::{LAST_BASE_GAP, READS_AT_ONCE};
use crate::entry::Entry;
use crate::error::Error;
use crate::folder::{Folder, authors};
use crate::index::Index;
use crate::mirror::{Mirror, Mirrors, last_holder};
use crate::names::{Author, BundleId};
use crate::roster::{Roster, slot_of};
use crate::seal::is_sealed;

/// What has become of a member's bundles.
pub enum Assessment {
    /// A successor can read all that it needs.
    Sound,
    /// It has no seal. If it runs, it replaces a damaged bundle by itself.
    Unsealed,
    /// Its slots are refused.
    Lost(Loss),
}

/// What is left of them.
pub struct Loss {
    id: BundleId,
    /// With the entries that are known to be the last.
    base: Index,
    /// The other partitions of its slots, as far as anything names them. Each with an earlier manifest, if one is left.
    pub partitions: BTreeMap<PartitionId, Option<Bytes>>,
}

/// Writes nothing. The `roster` is empty if the placement is lost. `with_objects` are the partitions that have files.
pub async fn assess(
    env: &Env,
    storage: &Storage,
    author: Author,
    roster: &Roster,
    with_objects: impl IntoIterator<Item = PartitionId>,
) -> Result<Assessment, Error> {
    let is_sealed = is_sealed(storage, author).await?;
    let mirrors = Mirrors::new(env.clone(), storage.clone(), false);
    let floor = roster.sources.iter().find(|it| it.author == author).map_or(0, |it| it.floor);
    if unless_corrupt(mirrors.fresh(author, floor).await)?.is_some_and(|it| it.entries(0).is_ok()) {
        return Ok(Assessment::Sound);
    }
    if !is_sealed {
        return Ok(Assessment::Unsealed);
    }
    let folder = Folder::list(env, storage, author).await?;
    let head =
        unless_corrupt(folder.head(false, &mirrors.memory).await)?.flatten().map(|it| it.number);
    let head = head.or(folder.highest()).unwrap_or(0).max(floor);
    let read = async |number| (number, folder.index(number, &mirrors.memory).await);
    let mut reads = stream::iter(folder.numbers()).map(read).buffered(READS_AT_ONCE);
    let mut readable = BTreeMap::new();
    while let Some((number, index)) = reads.next().await {
        readable.extend(unless_corrupt(index)?.map(|index| (number, index)));
    }
    let mut others = Vec::new();
    for read in join_all(authors(storage).await?.into_iter().map(|it| mirrors.fresh(it, 0))).await {
        others.extend(unless_corrupt(read)?.filter(|it| it.author != author));
    }
    let id = BundleId { author, number: head + LAST_BASE_GAP };
    let mut base = Index { base: id.number, ..slots_of(author, head, &readable, &others, roster) };

    let mut entries = BTreeMap::new();
    for index in (0..=head).rev().map_while(|number| readable.get(&number)) {
        for (slot, partition, entry) in &index.entries {
            if base.terms.get(slot).is_some_and(|term| index.terms.get(slot) == Some(term)) {
                entries.entry(partition.clone()).or_insert((*slot, entry.clone()));
            }
        }
    }
    let mut partitions = BTreeMap::from_iter(with_objects.into_iter().map(|it| (it, None)));
    let mut note = |partition: &PartitionId, entry: &Entry| {
        partitions.insert(partition.clone(), Some(entry.manifest.clone()));
    };
    for &slot in base.terms.keys() {
        let earlier = last_holder(&others, slot).and_then(|(_, it)| it.entries(slot).ok());
        earlier.iter().flat_map(|it| it.iter()).for_each(|(id, entry)| note(id, entry));
    }
    readable.values().flat_map(|it| &it.entries).for_each(|(_, id, entry)| note(id, entry));
    partitions.retain(|id, _| {
        let slot = slot_of(&id.task, base.slot_count as usize);
        slot.is_some_and(|it| base.terms.contains_key(&it)) && !entries.contains_key(id)
    });
    base.entries = entries.into_iter().map(|(id, (slot, entry))| (slot, id, entry)).collect();
    Ok(Assessment::Lost(Loss { id, base, partitions }))
}

/// The slots whose last commit the member may have, each with a term that no earlier primary's beats.
fn slots_of(
    author: Author,
    head: u64,
    readable: &BTreeMap<u64, Index>,
    others: &[Arc<Mirror>],
    roster: &Roster,
) -> Index {
    let last = readable.range(..=head).next_back();
    let mut terms = last.map(|(_, index)| index.terms.clone()).unwrap_or_default();
    // No commit shares a bundle with the claim of its slot. So a claim in the head alone has changed nothing, and
    // matters only if its sources have let go of the slot since.
    let lacks_only_head = last.is_some_and(|(&number, _)| number + 1 >= head);
    for (slot, given) in (0..).zip(&roster.slots) {
        if lacks_only_head && (terms.contains_key(&slot) || last_holder(others, slot).is_some()) {
            continue;
        }
        if given.primary == author {
            terms.insert(slot, given.term);
        } else if roster.sources_of(slot).any(|it| it.author == author) {
            terms.insert(slot, given.term.saturating_sub(1));
        }
    }
    terms.retain(|&slot, &mut term| last_holder(others, slot).is_none_or(|it| it.0 < term));
    let counts = others.iter().map(|it| it.slot_count).chain(last.map(|it| it.1.slot_count));
    let slot_count = counts.max().filter(|&it| it > 0).unwrap_or(roster.slots.len() as u32);
    terms.retain(|&slot, _| slot < slot_count);
    Index { slot_count, terms, ..Index::default() }
}

fn unless_corrupt<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::Corrupt { .. }) => Ok(None),
        read => read.map(Some),
    }
}

impl Loss {
    /// How many slots it had.
    pub fn slots(&self) -> usize {
        self.base.terms.len()
    }

    /// Writes the last base, from which successors go on by themselves. `stand_in` makes the manifest of each of the
    /// [`Loss::partitions`].
    pub async fn give_up(
        mut self,
        storage: &Storage,
        stand_in: impl Fn(&PartitionId, Option<&[u8]>) -> Bytes,
    ) -> Result<(), Error> {
        for (id, earlier) in self.partitions {
            let slot = slot_of(&id.task, self.base.slot_count as usize).expect("it has that slot");
            let manifest = stand_in(&id, earlier.as_deref());
            let entry = Entry { manifest, has_objects: true, pieces: Vec::new() };
            self.base.entries.push((slot, id, entry.into()));
        }
        let bytes = self.base.encode(self.id, &[]);
        let put = async |copy| storage.put(&self.id.path(storage, copy), bytes.clone()).await;
        Ok(try_join(put(0), put(1)).await.map(drop)?)
    }
}
