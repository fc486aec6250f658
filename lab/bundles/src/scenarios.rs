//! The bounds within which every order of steps is tried. All features at once allow only short runs, so each
//! scenario takes a few of them further.

use crate::faults::Fault;
use crate::member::Change::{self, *};
use crate::planner::{TERM_GAP, confirmed};
use crate::rules::Rule;
use crate::world::{Ids, Stored, World};

/// Three members, of which the first begins with all slots.
#[derive(Clone, Copy)]
pub struct Scenario {
    /// What it is about.
    pub name: &'static str,
    /// The most that all members begin, together. Seven at most.
    pub commits: u8,
    /// The most moves of slots and rebuilds of the placement, together.
    pub moves: u8,
    pub(crate) slots: usize,
    pub(crate) changes: &'static [Change],
    /// Otherwise each bundle is a base.
    pub(crate) has_deltas: bool,
    /// Otherwise the two PUTs of a bundle land at the same moment.
    pub(crate) has_uneven_twins: bool,
    pub(crate) has_slow_deletes: bool,
    pub(crate) loses_placement: bool,
    /// Planners may be given an old copy of the placement, and may freeze before they write one.
    pub(crate) puts_placement_back: bool,
    pub(crate) migrates: bool,
    /// With more than one, only [`ConfirmedCommitsStay`](crate::Promise::ConfirmedCommitsStay) is promised.
    pub(crate) faults: u8,
    pub(crate) fault_kinds: &'static [Fault],
    /// A state that must be reached, to show that the promises do not hold only because little can happen.
    pub(crate) goal: fn(&World) -> bool,
}

const TAKEOVERS: Scenario = Scenario {
    name: "takeovers and moves",
    commits: 4,
    moves: 3,
    slots: 1,
    changes: &[Flush, CopyPieces, ReleaseSlot],
    has_deltas: false,
    has_uneven_twins: false,
    has_slow_deletes: false,
    loses_placement: false,
    puts_placement_back: false,
    migrates: false,
    faults: 0,
    fault_kinds: &[],
    goal: |world| has_outlived(world, 0) && has_outlived(world, 1),
};

const SHARED: Scenario = Scenario {
    name: "shared bundles and bases",
    commits: 3,
    moves: 2,
    slots: 2,
    has_deltas: true,
    goal: |world| has_outlived(world, 0),
    ..TAKEOVERS
};

const SNAPSHOTS: Scenario = Scenario {
    name: "snapshots and files",
    moves: 2,
    changes: &[Compact, CopyPieces, TakeSnapshot, ReleaseSnapshot],
    goal: |world| {
        let has_snapshot = confirmed(world, 0).is_some_and(|it| it.manifest.snapshot != Ids::NONE);
        has_snapshot && has_outlived(world, 0)
    },
    ..TAKEOVERS
};

const ONE_FAULT: Scenario = Scenario {
    name: "one object is lost or corrupt",
    commits: 3,
    moves: 2,
    changes: &[Flush, CopyPieces],
    has_uneven_twins: true,
    faults: 1,
    fault_kinds: &[Fault::Loss, Fault::Corruption],
    goal: |world| world.faults == 1 && has_outlived(world, 0),
    ..TAKEOVERS
};

const TWO_FAULTS: Scenario = Scenario {
    name: "two objects are corrupt",
    commits: 3,
    moves: 1,
    has_deltas: true,
    has_uneven_twins: true,
    faults: 2,
    fault_kinds: &[Fault::Corruption],
    goal: |world| world.bundles().any(|(_, it)| it.count(Stored::Corrupt) == 2),
    ..TAKEOVERS
};

const UNREADABLE_HEAD: Scenario = Scenario {
    name: "a founder meets two corrupt objects",
    moves: 2,
    slots: 2,
    changes: &[Open],
    has_deltas: false,
    has_uneven_twins: false,
    loses_placement: true,
    // One slot has stopped, and the other goes on.
    goal: |world| {
        let [stopped, other] = [0, 1].map(|slot| world.placement[slot].sources);
        let is_founded = world.placement[1].term > TERM_GAP && confirmed(world, 1).is_some();
        is_founded && stopped[1].is_some() && other[1].is_none()
    },
    ..TWO_FAULTS
};

const LOST_PLACEMENT: Scenario = Scenario {
    name: "the placement is lost",
    commits: 3,
    moves: 3,
    loses_placement: true,
    goal: |world| world.placement[0].term > TERM_GAP && has_outlived(world, 1),
    ..TAKEOVERS
};

const PUT_BACK: Scenario = Scenario {
    name: "an old placement is put back",
    commits: 2,
    moves: 3,
    puts_placement_back: true,
    goal: |world| {
        world.draft.is_some_and(|it| it.from != world.placement) && has_outlived(world, 0)
    },
    ..LOST_PLACEMENT
};

const OLD_COPIES: Scenario = Scenario {
    name: "slow deletes and old copies",
    changes: &[Open, CopyPieces],
    has_deltas: true,
    has_uneven_twins: false,
    has_slow_deletes: true,
    loses_placement: true,
    fault_kinds: &[Fault::OldCopy],
    ..ONE_FAULT
};

const MIGRATION: Scenario = Scenario {
    name: "migration",
    changes: &[Open, Compact],
    has_uneven_twins: false,
    migrates: true,
    loses_placement: true,
    fault_kinds: &[],
    ..ONE_FAULT
};

const MIXED: Scenario = Scenario {
    name: "all changes, two slots and a fault",
    commits: 2,
    moves: 1,
    slots: 2,
    changes: &[Flush, Compact, CopyPieces, TakeSnapshot, ReleaseSnapshot, ReleaseSlot],
    has_deltas: true,
    loses_placement: true,
    fault_kinds: &[Fault::Loss],
    ..ONE_FAULT
};

/// All of them.
pub const SCENARIOS: [Scenario; 11] = [
    TAKEOVERS,
    SHARED,
    SNAPSHOTS,
    ONE_FAULT,
    TWO_FAULTS,
    UNREADABLE_HEAD,
    LOST_PLACEMENT,
    PUT_BACK,
    OLD_COPIES,
    MIGRATION,
    MIXED,
];

impl Scenario {
    /// One in which a promise breaks without `rule`.
    pub fn that_needs(rule: Rule) -> Self {
        use Rule::*;
        match rule {
            Seal
            | LookLast
            | ClaimFirst
            | SealFirst
            | SealsStay
            | Release
            | AllSources
            | Rehome
            | HighestTerm
            | Floor
            | DeleteAfterConfirming
            | KeepInDoubt
            | Sweep => TAKEOVERS,
            WholeBase | KeepFromBase | Lend => SHARED,
            SnapshotsPin | OrphansAfterClaim | SpareLaterFiles => SNAPSHOTS,
            Twin | SealTwin | Mend => ONE_FAULT,
            Refuse => TWO_FAULTS,
            KnownLoss => UNREADABLE_HEAD,
            Relist | Register | TermGap | TermAboveBirths => LOST_PLACEMENT,
            LogFirst => PUT_BACK,
            NoPointer => OLD_COPIES,
            Freeze | RaiseOldFence | BundlesWin => MIGRATION,
        }
    }
}

/// The first slot's primary has confirmed a commit, and nothing is left of the bundles of `member`.
fn has_outlived(world: &World, member: usize) -> bool {
    confirmed(world, 0).is_some()
        && world.members[member].is_retired
        && world.bundles_of(member).next().is_some()
        && !world.bundles_of(member).any(|(_, it)| it.is_listed())
}
