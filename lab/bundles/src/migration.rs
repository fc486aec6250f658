//! A bucket of formats 1 to 3, with an old node that may wake at any moment.
//!
//! Today's claim makes one manifest of a partition's manifest, spare and fence, whichever of them its format has.
//! So the model has one old object, and the three formats are alike in it.

use crate::checker::{Design, Step};
use crate::rules::Rule;
use crate::world::{File, Ids, OldManifest, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MigrationStep {
    /// A new primary swaps the old manifest for the same in format 4. It may be killed before it commits a bundle.
    Freeze,
    /// It claims the manifest again if need be, replaces its runs, tells its owner, and deletes those runs.
    OldNodeCompacts,
    /// An operator puts the manifest from before the upgrade in place of the frozen one, after the slot has migrated.
    CopyBack,
}

impl World {
    /// Member 0 has been given a slot that has only an old manifest, with one file.
    pub fn before_migration() -> Self {
        let (mut world, manifest) = Self::blank(1);
        world.files[0] = Some(File { slot: 0, term: 0, is_stored: true });
        world.old = Some(OldManifest { manifest, is_frozen: false, is_fence_raised: false });
        world.members[0].to_load[0] = Some(world.placement[0]);
        world
    }
}

impl Design {
    pub(crate) fn migration_steps(&self, world: &World, steps: &mut Vec<Step>) {
        let Some(old) = world.old else { return };
        let mut add = |it| steps.push(Step::Migration(it));
        if !old.is_frozen && self.has(Rule::Freeze) {
            add(MigrationStep::Freeze);
        }
        if !old.is_frozen && !old.is_fence_raised && world.commits < self.scenario.commits {
            add(MigrationStep::OldNodeCompacts);
        }
        let has_migrated = world.members.iter().any(|it| it.confirmed.slots[0].is_some());
        if has_migrated && world.faults < self.scenario.faults {
            add(MigrationStep::CopyBack);
        }
    }

    /// `None` if the step cannot be taken.
    pub(crate) fn take_migration_step(&self, world: &mut World, step: MigrationStep) -> Option<()> {
        let mut old = world.old?;
        match step {
            MigrationStep::Freeze => {
                (old.is_frozen, old.is_fence_raised) = (true, self.has(Rule::RaiseOldFence));
            }
            MigrationStep::OldNodeCompacts => {
                world.can_read(old.manifest.rows).then_some(())?;
                for run in old.manifest.rows.iter() {
                    world.files[usize::from(run)].as_mut()?.is_stored = false;
                }
                let id = world.next_id();
                world.files[usize::from(id)] = Some(File { slot: 0, term: 0, is_stored: true });
                old.manifest.rows = Ids::of(id);
                old.manifest.history |= Ids::of(id);
                world.told[0] |= old.manifest.history;
            }
            MigrationStep::CopyBack => {
                (old.manifest, old.is_frozen) = (World::blank(1).1, false);
                world.faults += 1;
            }
        }
        world.old = Some(old);
        Some(())
    }

    /// `None` if a new primary has yet to freeze the old manifest that it is about to take over.
    pub(crate) fn require_frozen(&self, world: &World) -> Option<()> {
        (world.old.is_none_or(|old| old.is_frozen) || !self.has(Rule::Freeze)).then_some(())
    }
}
