//! A member's steps: it loads a slot, begins a commit, and confirms it once both its PUTs have landed.

use crate::checker::{Design, Step};
use crate::reader::ShortListing;
use crate::rules::Rule;
use crate::world::{Bundle, File, Held, Id, Ids, MEMBERS, Stored, Twin, World};

/// What a commit does to one slot. It also carries the slots that the member has loaded since its last.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    /// Issues an epoch, and adds no run.
    Open,
    /// Adds a small run, as a piece of the bundle.
    Flush,
    /// Replaces the present runs with a large one, in a file.
    Compact,
    /// Copies all pieces into the new bundle: for a new primary, or from bundles that are mostly dead.
    CopyPieces,
    TakeSnapshot,
    ReleaseSnapshot,
    /// Gives the slot up, for a move.
    ReleaseSlot,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MemberStep {
    Load {
        slot: usize,
        short: Option<ShortListing>,
    },
    Begin {
        slot: usize,
        change: Change,
        is_base: bool,
    },
    /// It confirms its commit, or stops.
    LookForSeal,
}

impl Design {
    pub(crate) fn member_steps(&self, world: &World, member: usize, steps: &mut Vec<Step>) {
        let (me, mut add) = (&world.members[member], |it| steps.push(Step::Member(member, it)));
        if me.has_stopped {
            return;
        }
        if me.pending().is_some() {
            return add(MemberStep::LookForSeal);
        }
        for slot in self.slots() {
            if me.to_load[slot].is_some() {
                add(MemberStep::Load { slot, short: None });
                // A sealed member deletes no bundle that it has confirmed last, so its listing is never short.
                for member in MEMBERS.filter(|&it| !world.members[it].is_deposed) {
                    for (ends_before, _) in world.bundles_of(member) {
                        add(MemberStep::Load {
                            slot,
                            short: Some(ShortListing { member, ends_before }),
                        });
                    }
                }
            }
            if world.commits < self.scenario.commits {
                for &change in self.scenario.changes {
                    add(MemberStep::Begin { slot, change, is_base: true });
                    if self.scenario.has_deltas && me.latest.bundle_and_base.is_some() {
                        add(MemberStep::Begin { slot, change, is_base: false });
                    }
                }
            }
        }
    }

    /// `None` if the step cannot be taken.
    pub(crate) fn take_member_step(
        &self,
        world: &mut World,
        member: usize,
        step: MemberStep,
    ) -> Option<()> {
        match step {
            MemberStep::Load { slot, short } => self.load(world, member, slot, short),
            MemberStep::Begin { slot, change, is_base } => {
                let id = world.next_id();
                let held = self.change(world, member, slot, change, id)?;
                world.members[member].latest.slots[slot] = Some(held);
                self.upload(world, member, id, is_base);
                Some(())
            }
            MemberStep::LookForSeal => self.look_for_seal(world, member),
        }
    }

    fn load(
        &self,
        world: &mut World,
        member: usize,
        slot: usize,
        short: Option<ShortListing>,
    ) -> Option<()> {
        let given = world.members[member].to_load[slot].take()?;
        let found = self.read_slot(world, slot, given.sources, short).ok()?;
        match found.head {
            Some(head) if self.has(Rule::Mend) => world.bundle(head).set_both(Stored::Sound),
            Some(_) => {}
            None => self.require_frozen(world)?,
        }
        if !self.has(Rule::ClaimFirst) {
            world.told[slot] |= found.manifest.history;
        }
        let held = Held { term: given.term, is_released: false, manifest: found.manifest };
        world.members[member].latest.slots[slot] = Some(held);
        Some(())
    }

    fn change(
        &self,
        world: &mut World,
        member: usize,
        slot: usize,
        change: Change,
        id: Id,
    ) -> Option<Held> {
        let mut held = world.members[member].latest.slots[slot].filter(|it| !it.is_released)?;
        let (manifest, new) = (&mut held.manifest, Ids::of(id));
        manifest.history |= new;
        match change {
            Change::Open => {}
            Change::Flush => manifest.rows |= new,
            Change::Compact => {
                world.can_read(manifest.rows).then_some(())?;
                let file = File { slot: slot as u8, term: held.term, is_stored: true };
                (world.files[usize::from(id)], manifest.rows) = (Some(file), new);
            }
            Change::CopyPieces => {
                world.can_read(manifest.rows | manifest.snapshot).then_some(())?;
                let copied = |run| if world.bundle_of_run(run).is_some() { id } else { run };
                manifest.rows = manifest.rows.iter().map(copied).collect();
                manifest.snapshot = manifest.snapshot.iter().map(copied).collect();
            }
            Change::TakeSnapshot if manifest.snapshot == Ids::NONE => {
                manifest.snapshot = manifest.rows;
            }
            Change::ReleaseSnapshot if manifest.snapshot != Ids::NONE => {
                manifest.snapshot = Ids::NONE;
            }
            Change::TakeSnapshot | Change::ReleaseSnapshot => return None,
            Change::ReleaseSlot => held.is_released = true,
        }
        Some(held)
    }

    /// Sends the PUTs of a bundle with the member's latest state.
    fn upload(&self, world: &mut World, member: usize, id: Id, is_base: bool) {
        let me = &mut world.members[member];
        let mut manifests = [None; _];
        for slot in self.slots() {
            let (placed, latest) = (&world.placement[slot], &mut me.latest.slots[slot]);
            let is_lent = self.has(Rule::Lend) && placed.sources[member].is_some();
            latest.take_if(|it| it.is_released && it.term < placed.term && !is_lent);
            let is_repeated = |it: &Held| is_base && (!it.is_released || self.has(Rule::WholeBase));
            let is_written = |it: &Held| Some(*it) != me.confirmed.slots[slot] || is_repeated(it);
            manifests[slot] = latest.filter(is_written).map(|it| it.manifest);
        }
        let base = me.latest.bundle_and_base.filter(|_| !is_base).map_or(id, |(_, base)| base);
        me.latest.bundle_and_base = Some((id, base));
        me.has_looked_early = !self.has(Rule::LookLast) && me.seals == 0;
        world.bundles[usize::from(id)] = Some(Bundle {
            member: member as u8,
            base,
            terms: me.latest.slots.map(|held| held.map(|it| it.term)),
            manifests,
            twins: [Twin { stored: Stored::Absent, has_put_on_its_way: true }; 2],
        });
    }

    fn look_for_seal(&self, world: &mut World, member: usize) -> Option<()> {
        let id = world.members[member].pending()?;
        let unanswered = world.bundle(id).twins.iter().filter(|it| it.has_put_on_its_way).count();
        (unanswered <= usize::from(!self.has(Rule::Twin))).then_some(())?;
        let me = &mut world.members[member];
        if me.seals > 0 && self.has(Rule::Seal) && !me.has_looked_early {
            me.has_stopped = true;
            if !self.has(Rule::KeepInDoubt) {
                world.bundle(id).set_both(Stored::Absent);
            }
            return Some(());
        }
        me.confirmed = me.latest;
        for (told, held) in world.told.iter_mut().zip(me.confirmed.slots) {
            *told |= held.map_or(Ids::NONE, |it| it.manifest.history);
        }
        Some(())
    }
}
