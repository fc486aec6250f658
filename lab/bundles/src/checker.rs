//! Joins the steps and the promises into a model for Stateright, and runs its search.

use std::fmt;
use std::ops::Range;

use stateright::{Checker, HasDiscoveries, Model, Property};
use strum::IntoEnumIterator;

use crate::faults::BucketStep;
use crate::member::MemberStep;
use crate::migration::MigrationStep;
use crate::planner::PlannerStep;
use crate::rules::{Promise, Rule};
use crate::scenarios::Scenario;
use crate::world::{MAX_COMMITS, MEMBERS, World};

const GOAL: &str = "the scenario's goal";

/// The design in one scenario, perhaps with one rule dropped.
#[derive(Clone, Copy)]
pub struct Design {
    /// The bounds of the search.
    pub scenario: Scenario,
    /// The rule that is dropped.
    pub without: Option<Rule>,
}

/// What a search has found.
pub struct Outcome {
    /// How many different states it has visited. It stops at the first broken promise.
    pub states: usize,
    /// That promise, and the steps that break it.
    pub broken: Option<(Promise, Vec<String>)>,
    /// Whether it has come to the state that shows that the scenario is not trivial.
    pub has_reached_goal: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Member(usize, MemberStep),
    Planner(PlannerStep),
    Bucket(BucketStep),
    Migration(MigrationStep),
}

impl Design {
    /// Searches breadth first, so the way to a broken promise is about the shortest.
    pub fn check(self, threads: usize) -> Outcome {
        assert!(usize::from(self.scenario.commits) < MAX_COMMITS, "too many commits");
        let search = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let search = search.spawn_bfs().join();
        let broken = Promise::iter().find_map(|promise| {
            let steps = search.discovery(promise.into())?.into_actions();
            Some((promise, steps.iter().map(|step| format!("{step:?}")).collect()))
        });
        let has_reached_goal = search.discovery(GOAL).is_some();
        Outcome { states: search.unique_state_count(), broken, has_reached_goal }
    }

    pub(crate) fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub(crate) fn slots(&self) -> Range<usize> {
        0..self.scenario.slots
    }

    /// Goes by what a successor would find, if each primary died now.
    fn keeps(&self, world: &World, promise: Promise) -> bool {
        self.slots().all(|slot| {
            let mut placed = world.placement[slot];
            placed.sources[usize::from(placed.primary)].get_or_insert(0);
            let found =
                self.read_slot(world, slot, placed.sources, None).ok().map(|it| it.manifest);
            match promise {
                Promise::ConfirmedCommitsStay => {
                    found.is_none_or(|it| it.history.includes(world.told[slot]))
                }
                _ if world.faults > 1 => true,
                Promise::SlotCanBeLoaded => found.is_some(),
                Promise::RowsAreWhole => found.is_none_or(|it| world.can_read(it.rows)),
                Promise::SnapshotIsWhole => found.is_none_or(|it| world.can_read(it.snapshot)),
            }
        })
    }
}

impl Model for Design {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let Scenario { migrates, slots, .. } = self.scenario;
        vec![if migrates { World::before_migration() } else { World::running(slots) }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        MEMBERS.for_each(|member| self.member_steps(world, member, steps));
        self.planner_steps(world, steps);
        self.bucket_steps(world, steps);
        self.migration_steps(world, steps);
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = *before;
        match step {
            Step::Member(member, step) => self.take_member_step(&mut world, member, step)?,
            Step::Planner(step) => self.take_planner_step(&mut world, step)?,
            Step::Bucket(step) => self.take_bucket_step(&mut world, step),
            Step::Migration(step) => self.take_migration_step(&mut world, step)?,
        }
        self.delete_what_may_go(&mut world);
        // It makes no difference which twin is which, so states that differ only in that are one.
        world.bundles.iter_mut().flatten().for_each(|bundle| bundle.twins.sort_unstable());
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        macro_rules! always {
            ($promise:expr) => {
                Property::always($promise.into(), |it: &Self, world| it.keeps(world, $promise))
            };
        }
        vec![
            always!(Promise::ConfirmedCommitsStay),
            always!(Promise::SlotCanBeLoaded),
            always!(Promise::RowsAreWhole),
            always!(Promise::SnapshotIsWhole),
            Property::sometimes(GOAL, |it: &Self, world| (it.scenario.goal)(world)),
        ]
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.broken {
            None => write!(f, "{} states, and no promise is broken", self.states),
            Some((promise, steps)) => write!(f, "{promise:?} breaks\n    {}", steps.join("\n    ")),
        }
    }
}
