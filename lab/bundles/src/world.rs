//! The state of the model: the bucket, the placement, each member's memory, and what owners have been told.

use std::ops::{BitOr, BitOrAssign, Range};

pub const MEMBERS: Range<usize> = 0..3;
pub const MAX_SLOTS: usize = 2;
/// The first is the one that the world begins with.
pub const MAX_COMMITS: usize = 8;

/// Numbers the commits of all members, in the order in which they begin. It also names a commit's bundle, and the
/// sorted run that it adds.
pub type Id = u8;
pub type Term = u8;
/// Each slot has one partition.
pub type PerSlot<T> = [T; MAX_SLOTS];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ids(u8);

impl Ids {
    pub const NONE: Self = Self(0);

    pub fn of(id: Id) -> Self {
        Self(1 << id)
    }

    pub fn has(self, id: Id) -> bool {
        self.includes(Self::of(id))
    }

    pub fn includes(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = Id> {
        (0..MAX_COMMITS as Id).filter(move |&id| self.has(id))
    }
}

impl BitOr for Ids {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Ids {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl FromIterator<Id> for Ids {
    fn from_iter<T: IntoIterator<Item = Id>>(ids: T) -> Self {
        ids.into_iter().map(Self::of).fold(Self::NONE, Self::bitor)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Manifest {
    /// The commits that have led to it. They stand for its offset, its epoch, and which snapshots it has.
    pub history: Ids,
    /// The runs of its present rows.
    pub rows: Ids,
    /// The runs of its one snapshot.
    pub snapshot: Ids,
}

/// A slot as a member holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Held {
    pub term: Term,
    pub is_released: bool,
    pub manifest: Manifest,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Stored {
    #[default]
    Absent,
    Corrupt,
    Sound,
}

/// One of a bundle's two objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Twin {
    pub stored: Stored,
    pub has_put_on_its_way: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bundle {
    pub member: u8,
    /// The member's last bundle that has all its manifests.
    pub base: Id,
    /// Of every slot that the member holds.
    pub terms: PerSlot<Option<Term>>,
    /// Those that have changed, or all if it is a base.
    pub manifests: PerSlot<Option<Manifest>>,
    pub twins: [Twin; 2],
}

impl Bundle {
    pub fn count(&self, stored: Stored) -> usize {
        self.twins.iter().filter(|twin| twin.stored == stored).count()
    }

    pub fn is_readable(&self) -> bool {
        self.count(Stored::Sound) > 0
    }

    pub fn is_listed(&self) -> bool {
        self.count(Stored::Absent) < self.twins.len()
    }

    pub fn set_both(&mut self, stored: Stored) {
        self.twins.iter_mut().for_each(|twin| twin.stored = stored);
    }
}

/// A large run, in an object of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct File {
    pub slot: u8,
    pub term: Term,
    pub is_stored: bool,
}

/// What the placement says of a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Assignment {
    pub primary: u8,
    pub term: Term,
    pub sources: Sources,
}

pub type Placement = PerSlot<Assignment>;

/// A placement that has been planned `from` another, by a planner that has frozen before it wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Draft {
    pub from: Placement,
    pub next: Placement,
}

/// For each member that is a source, the bundle that its head must at least be.
pub type Sources = [Option<Id>; MEMBERS.end];

/// A member's state as of one of its bundles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Head {
    /// That bundle, and its base. `None` for the empty one that a member begins with.
    pub bundle_and_base: Option<(Id, Id)>,
    pub slots: PerSlot<Option<Held>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Member {
    /// What it has been given, and has yet to load. The placement may have moved on since.
    pub to_load: PerSlot<Option<Assignment>>,
    /// With what it has loaded, and the commit that is under way.
    pub latest: Head,
    pub confirmed: Head,
    pub has_stopped: bool,
    /// The term at which it was admitted.
    pub born: Option<Term>,
    /// Its lease has been revoked.
    pub is_deposed: bool,
    /// The planner has found that no slot names it, and deletes its bundles from then on.
    pub is_retired: bool,
    /// How many copies of its seal the bucket has.
    pub seals: u8,
    /// Without [`Rule::LookLast`](crate::Rule::LookLast): it found no seal as its commit began.
    pub has_looked_early: bool,
    /// Without [`Rule::NoPointer`](crate::Rule::NoPointer): the bundle that an old copy of its pointer names.
    pub old_pointer: Option<Id>,
}

impl Member {
    /// The bundle that it has begun, and has not confirmed.
    pub fn pending(&self) -> Option<Id> {
        let latest = self.latest.bundle_and_base;
        latest.filter(|_| latest != self.confirmed.bundle_and_base).map(|(id, _)| id)
    }
}

/// The first slot's manifest of formats 1 to 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OldManifest {
    pub manifest: Manifest,
    pub is_frozen: bool,
    pub is_fence_raised: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub bundles: [Option<Bundle>; MAX_COMMITS],
    /// A run is one of these, or else a piece of the bundle with its id.
    pub files: [Option<File>; MAX_COMMITS],
    pub old: Option<OldManifest>,
    /// The last that was written. `cluster/` may have an earlier one.
    pub placement: Placement,
    /// One that an operator may put back at any time, with the leases of that time.
    pub copy: Option<Placement>,
    pub draft: Option<Draft>,
    pub members: [Member; MEMBERS.end],
    /// The commits that some owner has been told of.
    pub told: PerSlot<Ids>,
    pub commits: u8,
    pub moves: u8,
    pub faults: u8,
}

/// The term of the first primary. Old nodes' files are of an earlier one.
pub const FIRST_TERM: Term = 1;

impl World {
    /// Before any bundle: member 0 is the primary of all `slots`, each of which is to have one run.
    pub fn blank(slots: usize) -> (Self, Manifest) {
        let mut world = Self::default();
        world.placement[..slots].fill(Assignment { term: FIRST_TERM, ..Assignment::default() });
        world.told[..slots].fill(Ids::of(0));
        world.members[0].born = Some(FIRST_TERM);
        (world, Manifest { history: Ids::of(0), rows: Ids::of(0), snapshot: Ids::NONE })
    }

    /// Member 0 has confirmed one bundle, which all `slots` share.
    pub fn running(slots: usize) -> Self {
        let (mut world, manifest) = Self::blank(slots);
        let mut head = Head { bundle_and_base: Some((0, 0)), ..Head::default() };
        head.slots[..slots].fill(Some(Held { term: FIRST_TERM, is_released: false, manifest }));
        (world.members[0].latest, world.members[0].confirmed) = (head, head);
        world.bundles[0] = Some(Bundle {
            member: 0,
            base: 0,
            terms: head.slots.map(|held| held.map(|it| it.term)),
            manifests: head.slots.map(|held| held.map(|it| it.manifest)),
            twins: [Twin { stored: Stored::Sound, has_put_on_its_way: false }; 2],
        });
        world
    }

    pub fn next_id(&mut self) -> Id {
        self.commits += 1;
        self.commits
    }

    /// All that have been begun, oldest first.
    pub fn bundles(&self) -> impl DoubleEndedIterator<Item = (Id, &Bundle)> {
        let numbered = self.bundles.iter().enumerate();
        numbered.filter_map(|(id, bundle)| Some((id as Id, bundle.as_ref()?)))
    }

    pub fn bundles_of(&self, member: usize) -> impl DoubleEndedIterator<Item = (Id, &Bundle)> {
        self.bundles().filter(move |(_, bundle)| usize::from(bundle.member) == member)
    }

    pub fn bundle(&mut self, id: Id) -> &mut Bundle {
        self.bundles[usize::from(id)].as_mut().expect("the bundle has been begun")
    }

    /// The bundle that has the `run`, unless that is a file.
    pub fn bundle_of_run(&self, run: Id) -> Option<&Bundle> {
        let run = usize::from(run);
        self.bundles[run].as_ref().filter(|_| self.files[run].is_none())
    }

    pub fn can_read(&self, runs: Ids) -> bool {
        runs.iter().all(|run| match self.bundle_of_run(run) {
            Some(bundle) => bundle.is_readable(),
            None => self.files[usize::from(run)].is_some_and(|file| file.is_stored),
        })
    }
}
