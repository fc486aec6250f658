//! What the rules allow to be deleted. Nobody counts references: each object has one judge.

use crate::checker::Design;
use crate::rules::Rule;
use crate::world::{Held, Id, Ids, MEMBERS, Member, Stored, World};

impl Design {
    /// The runs that a manifest keeps alive.
    pub(crate) fn runs(&self, held: &Held) -> Ids {
        let Held { manifest, .. } = held;
        manifest.rows | if self.has(Rule::SnapshotsPin) { manifest.snapshot } else { Ids::NONE }
    }

    /// Makes each delete as early as it may be made, which is the worst case for what is still needed. Scenarios with
    /// slow deletes leave the bundles to steps of their own.
    pub(crate) fn delete_what_may_go(&self, world: &mut World) {
        for member in MEMBERS {
            let is_named = self.slots().map(|slot| &world.placement[slot]).any(|it| {
                usize::from(it.primary) == member
                    || it.sources[member].is_some() && self.has(Rule::Sweep)
            });
            let it = &mut world.members[member];
            it.is_retired |= it.is_deposed && !is_named;
            if it.is_retired && !self.has(Rule::SealsStay) {
                it.seals = 0;
            }
        }
        if !self.scenario.has_slow_deletes {
            for id in self.dead_bundles(world).iter() {
                world.bundle(id).set_both(Stored::Absent);
            }
        }
        for (id, file) in (0..).zip(&mut world.files) {
            if let Some(file) = file {
                let is_orphan = |me| self.is_orphan(me, file.slot.into(), file.term, id);
                file.is_stored &= !world.members.iter().any(is_orphan);
            }
        }
    }

    pub(crate) fn dead_bundles(&self, world: &World) -> Ids {
        let dead = world.bundles().filter(|(id, bundle)| {
            let writer = &world.members[usize::from(bundle.member)];
            writer.is_retired || self.has_no_use_for(writer, *id)
        });
        dead.map(|(id, _)| id).collect()
    }

    fn has_no_use_for(&self, me: &Member, id: Id) -> bool {
        let head = if self.has(Rule::DeleteAfterConfirming) { &me.confirmed } else { &me.latest };
        let Some((newest, base)) = head.bundle_and_base else { return false };
        id < if self.has(Rule::KeepFromBase) { base } else { newest }
            && !head.slots.iter().flatten().any(|held| self.runs(held).has(id))
    }

    /// A member goes by its memory, however long ago it was deposed.
    fn is_orphan(&self, me: &Member, slot: usize, term: u8, id: Id) -> bool {
        let (confirmed, latest) = (me.confirmed.slots[slot], me.latest.slots[slot]);
        let claimed =
            if self.has(Rule::OrphansAfterClaim) { confirmed } else { confirmed.or(latest) };
        claimed.is_some_and(|it| term <= it.term || !self.has(Rule::SpareLaterFiles))
            && !confirmed.iter().chain(&latest).any(|held| self.runs(held).has(id))
    }
}
