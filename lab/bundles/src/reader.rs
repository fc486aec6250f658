//! What a new primary finds: it lists each source's bundles, and reads the slot from the one with the highest term.

use crate::checker::Design;
use crate::rules::Rule;
use crate::world::{Id, MEMBERS, Manifest, Sources, Stored, World};

pub struct Found {
    pub manifest: Manifest,
    /// The head that it has gone by. `None` if it has taken an old manifest, or the slot for a new one.
    pub head: Option<Id>,
}

/// The slot cannot be loaded, for now.
pub struct Refused;

/// A listing is not atomic. While a member writes new bundles and deletes old ones, it may miss the newest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ShortListing {
    pub member: usize,
    pub ends_before: Id,
}

impl Design {
    pub(crate) fn read_slot(
        &self,
        world: &World,
        slot: usize,
        sources: Sources,
        short: Option<ShortListing>,
    ) -> Result<Found, Refused> {
        let mut best = None;
        for (source, floor) in MEMBERS.filter_map(|it| Some((it, sources[it]?))) {
            let end = short.filter(|it| it.member == source).map(|it| it.ends_before);
            let head = self.find_head(world, source, end)?;
            if self.has(Rule::Floor) && head.unwrap_or(0) < floor {
                return Err(Refused);
            }
            let term = head.and_then(|id| world.bundles[usize::from(id)]?.terms[slot]);
            if let Some((term, head)) = term.zip(head)
                && best.is_none_or(|(best, _, _)| term > best || !self.has(Rule::HighestTerm))
            {
                best = Some((term, source, head));
            }
        }
        match (best.filter(|_| self.has(Rule::BundlesWin) || world.old.is_none()), world.old) {
            (Some((_, source, head)), _) => {
                Ok(Found { manifest: read_back(world, source, head, slot)?, head: Some(head) })
            }
            (None, old) => {
                Ok(Found { manifest: old.map(|it| it.manifest).unwrap_or_default(), head: None })
            }
        }
    }

    /// The member's highest bundle that can be read. One with a single copy, which is corrupt, was never confirmed.
    pub(crate) fn find_head(
        &self,
        world: &World,
        member: usize,
        listing_ends_before: Option<Id>,
    ) -> Result<Option<Id>, Refused> {
        if let Some(pointer) = world.members[member].old_pointer {
            return Ok(Some(pointer));
        }
        let is_listed = |id| listing_ends_before.is_none_or(|end| id < end);
        for (id, bundle) in world.bundles_of(member).rev().filter(|(id, _)| is_listed(*id)) {
            if bundle.is_readable() {
                return Ok(Some(id));
            }
            if bundle.count(Stored::Corrupt) == 2 && self.has(Rule::Refuse) {
                return Err(Refused);
            }
        }
        Ok(None)
    }
}

/// The slot's last manifest, from `head` back to its base. Any bundle on the way might have it.
fn read_back(world: &World, member: usize, head: Id, slot: usize) -> Result<Manifest, Refused> {
    let base = world.bundles[usize::from(head)].expect("it was listed").base;
    let chain = world.bundles_of(member).rev().filter(|(id, _)| (base..=head).contains(id));
    let mut readable = chain.take_while(|(_, bundle)| bundle.is_readable());
    readable.find_map(|(_, bundle)| bundle.manifests[slot]).ok_or(Refused)
}
