//! Checks each placement that a planner writes, and each look for a seal.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_bundle::{Author, Roster};
use tidemark_cluster::stored_roster;

use super::manifests::with_bundles;
use crate::bundle_faults;
use crate::machine::Process;
use crate::world::World;

/// The highest term that each slot has been given, and to whom.
#[derive(Default)]
pub(crate) struct GivenTerms(Mutex<BTreeMap<u32, (u64, Author)>>);

impl GivenTerms {
    pub(crate) fn forget(&self) {
        self.0.lock().clear();
    }
}

/// Checks an object that `node` has just written.
pub(crate) fn written(world: &World, node: &Process, path: &str) {
    if path != "cluster/placement" {
        return;
    }
    let read = async |_, storage, _| stored_roster(&storage).await;
    let roster = with_bundles(world.objects.clone(), read).expect("that bucket never fails");
    check_terms(world, node, &roster);
    check_sources(world, node, &roster);
    bundle_faults::lose_a_head_if_armed(world, &roster);
}

/// A claim of an earlier primary may land at any time, and must then lose to all later ones.
fn check_terms(world: &World, node: &Process, roster: &Roster) {
    let (facts, mut given) = (world.bundles.lock(), world.given_terms.0.lock());
    for (slot, it) in (0..).zip(&roster.slots).filter(|(_, it)| facts.can_commit(it.primary)) {
        let (highest, to) = given.insert(slot, (it.term, it.primary)).unwrap_or_default();
        if it.term < highest || it.term == highest && to != it.primary {
            let detail = format!("{node:?} gave slot {slot} term {}, after {highest}", it.term);
            return world.violate("term used again", detail);
        }
    }
}

/// A member that no slot names loses its bundles. So each slot must name those who have its manifests and pieces.
fn check_sources(world: &World, node: &Process, roster: &Roster) {
    let facts = world.bundles.lock();
    for (slot, author) in facts.needed_authors() {
        let Some(given) = roster.slots.get(slot as usize) else { continue };
        let is_source = roster.sources.iter().any(|it| it.author == author && it.has(slot));
        if facts.can_commit(given.primary) && given.primary != author && !is_source {
            let detail = format!("{node:?} has forgotten that slot {slot} needs {author}");
            return world.violate("source forgotten", detail);
        }
    }
}

/// A GET has not found the seal at `path`.
pub(crate) fn found_no_seal(world: &World, node: &Process, path: &str) {
    let facts = world.bundles.lock();
    if facts.seals.contains(path) && !facts.damaged.contains(path) {
        world.violate("sealed member goes on", format!("{node:?} found no {path}"));
    }
}
