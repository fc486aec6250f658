//! The planner's steps: it deposes and seals members, moves slots, forgets their sources, and rebuilds the placement.

use crate::checker::{Design, Step};
use crate::rules::Rule;
use crate::world::{Assignment, Draft, Held, MEMBERS, Placement, Sources, Term, World};

/// More than the moves of any scenario, as `RESET_VERSION_GAP` is more than the placements that nobody has acted on.
pub const TERM_GAP: Term = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PlannerStep {
    Depose {
        member: usize,
    },
    /// Only without [`Rule::SealFirst`], since it is otherwise a part of deposing.
    SealLate {
        member: usize,
    },
    /// It plans from the last placement, and writes the next at once.
    Write(Plan),
    ForgetSources {
        slot: usize,
    },
    /// An operator copies `cluster/`.
    Copy,
    /// It plans, and then freezes for any time.
    Draft {
        plan: Plan,
        is_from_copy: bool,
    },
    /// It wakes, and `cluster/` has what it has planned from: still, or again.
    WriteDraft,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Plan {
    Move {
        slot: usize,
        to: usize,
    },
    /// A member that has just started founds a cluster, and gets all slots.
    Rebuild {
        to: usize,
        /// Otherwise the placement is lost, or an old copy.
        has_placement: bool,
    },
}

impl Design {
    pub(crate) fn planner_steps(&self, world: &World, steps: &mut Vec<Step>) {
        let mut add = |it| steps.push(Step::Planner(it));
        let (may_move, mut plans) = (world.moves < self.scenario.moves, Vec::new());
        // Members that have had nothing are alike, so only the first of them is tried.
        let newcomer = MEMBERS.into_iter().find(|&it| world.members[it].born.is_none());
        for (member, it) in world.members.iter().enumerate() {
            if it.born.is_some() && !it.is_deposed {
                add(PlannerStep::Depose { member });
            }
            if it.is_deposed && !self.has(Rule::SealFirst) {
                add(PlannerStep::SealLate { member });
            }
            if may_move && !it.is_deposed && (it.born.is_some() || Some(member) == newcomer) {
                plans.extend(self.slots().map(|slot| Plan::Move { slot, to: member }));
            }
        }
        self.slots().for_each(|slot| add(PlannerStep::ForgetSources { slot }));
        if let Some(to) = newcomer.filter(|_| may_move && self.scenario.loses_placement) {
            plans.push(Plan::Rebuild { to, has_placement: false });
            // It makes a difference only to a head that has lost both copies.
            if world.faults > 1 {
                plans.push(Plan::Rebuild { to, has_placement: true });
            }
        }
        plans.iter().for_each(|&plan| add(PlannerStep::Write(plan)));
        if world.draft.is_some() {
            add(PlannerStep::WriteDraft);
        } else if self.scenario.puts_placement_back && may_move {
            add(PlannerStep::Copy);
            for plan in plans {
                add(PlannerStep::Draft { plan, is_from_copy: false });
                // A founder takes nothing from an old copy.
                if matches!(plan, Plan::Move { .. }) {
                    add(PlannerStep::Draft { plan, is_from_copy: true });
                }
            }
        }
    }

    /// `None` if the step cannot be taken.
    pub(crate) fn take_planner_step(&self, world: &mut World, step: PlannerStep) -> Option<()> {
        match step {
            PlannerStep::Depose { member } if self.has(Rule::SealFirst) => self.seal(world, member),
            PlannerStep::Depose { member } => world.members[member].is_deposed = true,
            PlannerStep::SealLate { member } => self.seal(world, member),
            PlannerStep::Write(plan) => {
                let next = self.plan(world, world.placement, plan)?;
                write(world, next);
            }
            PlannerStep::ForgetSources { slot } => {
                let (held, primary) = (confirmed(world, slot)?, world.placement[slot].primary);
                let is_at_home =
                    |run| world.bundle_of_run(run).is_none_or(|it| it.member == primary);
                (self.runs(&held).iter().all(is_at_home) || !self.has(Rule::Rehome))
                    .then_some(())?;
                world.placement[slot].sources = Sources::default();
            }
            PlannerStep::Copy => world.copy = Some(world.placement),
            PlannerStep::Draft { plan, is_from_copy } => {
                let copy = world.copy.take();
                let from = if is_from_copy { copy? } else { world.placement };
                world.draft = Some(Draft { from, next: self.plan(world, from, plan)? });
            }
            PlannerStep::WriteDraft => {
                // Terms only rise, so a placement that equals the last is the last.
                let Draft { from, next } = world.draft.take()?;
                if from == world.placement || !self.has(Rule::LogFirst) {
                    write(world, next);
                }
            }
        }
        Some(())
    }

    /// The placement to follow `present`. Its primaries have registered.
    fn plan(&self, world: &mut World, present: Placement, plan: Plan) -> Option<Placement> {
        let next = match plan {
            Plan::Move { slot, to } => self.move_slot(world, present, slot, to)?,
            Plan::Rebuild { to, has_placement } => self.rebuild(world, to, has_placement)?,
        };
        for Assignment { primary, term, .. } in &next[self.slots()] {
            world.members[usize::from(*primary)].born.get_or_insert(*term);
        }
        world.moves += 1;
        Some(next)
    }

    fn seal(&self, world: &mut World, member: usize) {
        world.members[member].is_deposed = true;
        world.members[member].seals = if self.has(Rule::SealTwin) { 2 } else { 1 };
    }

    fn move_slot(
        &self,
        world: &World,
        mut placement: Placement,
        slot: usize,
        to: usize,
    ) -> Option<Placement> {
        let Assignment { primary, term, mut sources } = placement[slot];
        let from = &world.members[usize::from(primary)];
        let is_released =
            from.confirmed.slots[slot].is_some_and(|it| it.term == term && it.is_released);
        let may_leave = from.is_deposed || is_released || !self.has(Rule::Release);
        (may_leave && usize::from(primary) != to).then_some(())?;
        if !self.has(Rule::AllSources) {
            sources = Sources::default();
        }
        let release = from.confirmed.bundle_and_base.filter(|_| !from.is_deposed);
        sources[usize::from(primary)] = Some(release.map_or(0, |(id, _)| id));
        placement[slot] = Assignment { primary: to as u8, term: term + 1, sources };
        Some(placement)
    }

    /// It goes by the bundles, and by the placement only for a head that it cannot read.
    fn rebuild(&self, world: &mut World, to: usize, has_placement: bool) -> Option<Placement> {
        let (mut sources, mut highest, mut unreadable) = (Sources::default(), 0, Vec::new());
        for member in MEMBERS {
            let born = world.members[member].born;
            let is_registered = self.has(Rule::Register) && born.is_some();
            if is_registered || world.bundles_of(member).any(|(_, it)| it.is_listed()) {
                self.seal(world, member);
                // The copy is of the first placement, which names only the first member.
                sources[member] = (self.has(Rule::Relist) || member == 0).then_some(0);
                let Ok(head) = self.find_head(world, member, None) else {
                    (has_placement || !self.has(Rule::KnownLoss)).then_some(())?;
                    unreadable.push(member);
                    continue;
                };
                let terms = head.map(|id| world.bundle(id).terms).unwrap_or_default();
                let born = born.filter(|_| self.has(Rule::TermAboveBirths));
                highest = terms.into_iter().flatten().chain(born).fold(highest, Term::max);
            }
        }
        if has_placement {
            highest = self.slots().map(|slot| world.placement[slot].term).fold(highest, Term::max);
        }
        let term = highest + if self.has(Rule::TermGap) { TERM_GAP } else { 1 };
        let mut next = Placement::default();
        for slot in self.slots() {
            let (last, mut sources) = (world.placement[slot], sources);
            for &member in &unreadable {
                let is_named =
                    usize::from(last.primary) == member || last.sources[member].is_some();
                sources[member] = (has_placement && is_named).then_some(0);
            }
            next[slot] = Assignment { primary: to as u8, term, sources };
        }
        Some(next)
    }
}

fn write(world: &mut World, next: Placement) {
    let before = std::mem::replace(&mut world.placement, next);
    for (slot, given) in next.into_iter().enumerate().filter(|&(slot, it)| it != before[slot]) {
        world.members[usize::from(given.primary)].to_load[slot] = Some(given);
    }
}

/// What the slot's primary has confirmed in its present term. Its lease tells the planner.
pub fn confirmed(world: &World, slot: usize) -> Option<Held> {
    let Assignment { primary, term, .. } = world.placement[slot];
    world.members[usize::from(primary)].confirmed.slots[slot].filter(|it| it.term == term)
}
