//! Each slot's *sources*: the earlier primaries whose bundles its present one may need. No I/O.

use std::collections::BTreeMap;

use tidemark_bundle::{Assignment, Author, Head, Roster, Source};

use crate::constants::TERM_GAP;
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
        Roster { slots: self.slots.iter().map(assignment).collect(), sources: self.sources.clone() }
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

/// `next`, which founds a cluster, for a bucket in which these members have bundles, and have been sealed. The placement
/// before it may have been lost or an old copy, so it goes by nothing that that said.
pub(crate) fn rebuilt(mut next: Placement, heads: &BTreeMap<Author, Option<Head>>) -> Placement {
    let indexes = || heads.values().flatten().map(|head| &head.index);
    // A partition is where its slot is, so their number can never change.
    let count = indexes().map(|index| index.slot_count as usize).max().filter(|&count| count > 0);
    next.slots =
        next.slots.iter().copied().cycle().take(count.unwrap_or(next.slots.len())).collect();
    // `Relist`.
    next.sources = heads.keys().map(|&author| source_of_all(author, &next)).collect();
    // `TermAboveBirths` and `TermGap`: a bundle with a higher term may have yet to land.
    let terms = indexes().flat_map(|index| index.terms.values().copied());
    if let Some(highest) = terms.chain(heads.keys().map(|author| author.born)).max() {
        next.version = next.version.max(highest.saturating_add(TERM_GAP));
        next.admits_from = next.version;
    }
    for slot in &mut next.slots {
        (slot.since, slot.moving) = (next.version, None);
    }
    next
}

pub(crate) fn source_of_all(author: Author, placement: &Placement) -> Source {
    let mut source = Source::new(author);
    (0..placement.slots.len() as u32).for_each(|slot| source.add(slot));
    source
}
