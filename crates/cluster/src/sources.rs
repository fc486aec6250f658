//! Each slot's *sources*: the earlier primaries whose bundles its present one may need. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_bundle::{Assignment, Author, Error, Index, Outline, Roster, Source};

use crate::constants::TERM_GAP;
use crate::lease::{Lease, MemberId};
use crate::placement::{Placement, Slot};
use crate::plan::Reports;

impl Placement {
    /// As the writer of bundles needs it.
    pub fn roster(&self) -> Roster {
        let assignment = |slot: &Slot| Assignment {
            primary: self.members[slot.primary as usize].id.into(),
            term: slot.since,
            is_releasing: slot.release().is_some(),
        };
        let slots = self.slots.iter().map(assignment).collect();
        Roster { slots, sources: self.sources.clone(), is_migrated: self.is_migrated }
    }
}

/// Those of a placement that follows `present`, and has these `slots`.
pub(crate) fn next_sources(present: &Placement, slots: &[Slot], reports: &Reports) -> Vec<Source> {
    let mut sources = BTreeMap::from_iter(present.sources.iter().map(|it| (it.author, it.clone())));
    for ((number, old), new) in (0..).zip(&present.slots).zip(slots) {
        let primary = present.members[old.primary as usize].id;
        let lease = reports.get(&primary).map(|report| report.lease);
        // `Rehome`. A lease says nothing of a term that its member had not heard of.
        if lease
            .is_some_and(|it| it.acted_on >= old.since && it.at_home.binary_search(&number).is_ok())
        {
            sources.values_mut().for_each(|source| source.remove(number));
        }
        // Nearly all unused slots move whenever a member comes or goes. Their next primaries have nothing to read.
        if lease
            .is_some_and(|it| it.acted_on >= old.since && it.empty.binary_search(&number).is_ok())
        {
            continue;
        }
        // `AllSources`: the earlier ones stay.
        if new.since != old.since {
            let source =
                sources.entry(primary.into()).or_insert_with(|| Source::new(primary.into()));
            source.floor = source.floor.max(lease.map_or(0, |lease| lease.last_bundle));
            source.add(number);
        }
    }
    sources.into_values().filter(|source| !source.is_empty()).collect()
}

/// The last bundle that each member is known to have confirmed, by `present` and by their leases.
pub(crate) fn floors<'a>(
    present: &Placement,
    leases: impl Iterator<Item = (MemberId, &'a Lease)>,
) -> BTreeMap<Author, u64> {
    let leased = leases.map(|(id, lease)| (id.into(), lease.last_bundle));
    let known = present.sources.iter().map(|it| (it.author, it.floor)).chain(leased);
    // In rising order, so that the highest stays.
    BTreeSet::from_iter(known).into_iter().filter(|&(_, floor)| floor > 0).collect()
}

/// `KnownLoss`: a head that cannot be read hides its terms. So a founder goes on only if it `has_last_placement`.
pub(crate) fn check_unreadable(
    heads: &BTreeMap<Author, Outline>,
    has_last_placement: bool,
) -> Result<(), Error> {
    match heads.values().find_map(|it| it.unreadable.as_ref()) {
        Some((_, error)) if !has_last_placement => Err(error.clone()),
        _ => Ok(()),
    }
}

/// `next`, which founds a cluster, for a bucket in which these members have had bundles, and have been sealed. `present`
/// may be an old copy, or stand for a lost placement, so it only helps to tell whose `floors` still hold.
pub(crate) fn rebuilt(
    (present, mut next): (&Placement, Placement),
    heads: &BTreeMap<Author, Outline>,
    floors: &BTreeMap<Author, u64>,
) -> Placement {
    // A partition is where its slot is, so their number can never change.
    let count =
        indexes(heads).map(|index| index.slot_count as usize).max().filter(|&count| count > 0);
    next.slots =
        next.slots.iter().copied().cycle().take(count.unwrap_or(next.slots.len())).collect();
    // `Relist`.
    let needed = needed_slots(present, heads);
    let source = |(&author, Outline { head, unreadable }): (&Author, &Outline)| {
        if unreadable.is_some() {
            return named_slots(present, author, floors.get(&author).copied().unwrap_or(0));
        }
        let mut source = source_of_all(author, &next);
        // `Floor`. The bundles of a member that no slot needs may have been deleted by right.
        if let Some((slots, &floor)) = needed.get(&author).zip(floors.get(&author)) {
            // Its last bundles are lost. No slot that has never needed them is refused for that.
            if head.as_ref().is_none_or(|head| head.number < floor) {
                source = slots.clone();
            }
            source.floor = floor;
        }
        source
    };
    next.sources = heads.iter().map(source).collect();
    next.sources.retain(|source| !source.is_empty());
    // `TermAboveBirths` and `TermGap`: a bundle with a higher term may have yet to land.
    if let Some(highest) = highest_term(heads) {
        next.version = next.version.max(highest.saturating_add(TERM_GAP));
        next.admits_from = next.version;
    }
    for slot in &mut next.slots {
        (slot.since, slot.moving) = (next.version, None);
    }
    next
}

fn indexes(heads: &BTreeMap<Author, Outline>) -> impl Iterator<Item = &Index> {
    heads.values().flat_map(|it| &it.head).map(|head| &head.index)
}

/// Of those in the heads, and those at which their members were born.
fn highest_term(heads: &BTreeMap<Author, Outline>) -> Option<u64> {
    let terms = indexes(heads).flat_map(|index| index.terms.values().copied());
    terms.chain(heads.keys().map(|author| author.born)).max()
}

/// A member as the source of the slots for which `present` names it, as their primary or as a source.
fn named_slots(present: &Placement, author: Author, floor: u64) -> Source {
    let (mut source, member) = (Source::with_floor(author, floor), present.index_of(author.into()));
    let earlier = present.sources.iter().find(|it| it.author == author);
    for (number, slot) in (0..).zip(&present.slots) {
        if Some(slot.primary) == member || earlier.is_some_and(|it| it.has(number)) {
            source.add(number);
        }
    }
    source
}

/// The slots whose last commit each member may have. No planner can have deleted the bundles of such a member.
fn needed_slots(
    present: &Placement,
    heads: &BTreeMap<Author, Outline>,
) -> BTreeMap<Author, Source> {
    let mut highest = BTreeMap::<u32, (u64, Author)>::new();
    for (&author, Outline { head, .. }) in heads {
        for (&slot, &term) in head.iter().flat_map(|head| &head.index.terms) {
            let known = highest.entry(slot).or_insert((term, author));
            *known = (term, author).max(*known);
        }
    }
    let mut needed = BTreeMap::new();
    let mut add =
        |author, slot| needed.entry(author).or_insert_with(|| Source::new(author)).add(slot);
    highest.iter().for_each(|(&slot, &(_, author))| add(author, slot));
    for (number, slot) in (0..).zip(&present.slots) {
        // No head shows its term, so its primary's claim is lost, or was never made.
        if highest.get(&number).is_none_or(|&(term, _)| term < slot.since) {
            let sources = present.sources.iter().filter(|it| it.has(number)).map(|it| it.author);
            let primary = present.members[slot.primary as usize].id.into();
            sources.chain([primary]).for_each(|author| add(author, number));
        }
    }
    needed
}

pub(crate) fn source_of_all(author: Author, placement: &Placement) -> Source {
    let mut source = Source::new(author);
    (0..placement.slots.len() as u32).for_each(|slot| source.add(slot));
    source
}
