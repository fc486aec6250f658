//! The design's rules, and the promises that they keep.

use strum::{EnumIter, IntoStaticStr};

/// What must hold in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter, IntoStaticStr)]
pub enum Promise {
    /// The next primary would start from a state that includes every confirmed commit. So no durable row or snapshot
    /// is lost, no epoch is issued twice, and no released snapshot returns.
    ConfirmedCommitsStay,
    /// The next primary would not have to refuse the slot.
    SlotCanBeLoaded,
    /// The present rows can be read.
    RowsAreWhole,
    /// So can those of a snapshot that has not been released.
    SnapshotIsWhole,
}

/// Without any one of these, a promise breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter)]
pub enum Rule {
    /// A bundle is confirmed only once both its copies are stored.
    Twin,
    /// It is confirmed only if the member finds no seal.
    Seal,
    /// The member looks for the seal after both PUTs have been answered, and not beside them.
    LookLast,
    /// A new primary tells nothing of a slot until a bundle of its own with that slot is confirmed.
    ClaimFirst,
    /// A base repeats every manifest that the member holds, also those of slots that it has released.
    WholeBase,

    /// A deposed member is sealed before the placement names a successor.
    SealFirst,
    /// A seal has two copies, and either counts.
    SealTwin,
    /// Seals are never deleted.
    SealsStay,
    /// A slot leaves a member that is not sealed only once that has confirmed its release.
    Release,
    /// The placement keeps all of a slot's sources, and not only the last.
    AllSources,
    /// It forgets them only once the primary has confirmed a manifest that needs no bundle of theirs.
    Rehome,

    /// A member's head is its highest bundle in a listing. No object points to it, since that could be an old copy.
    NoPointer,
    /// Of the sources' heads, the one with the highest term has the slot.
    HighestTerm,
    /// The placement names the bundle of a release, and a listing that ends below that is made again.
    Floor,
    /// A reader that finds only one copy of a head writes the other.
    Mend,
    /// A bundle whose copies are both corrupt is not passed over: the reader refuses the slot.
    Refuse,

    /// A member deletes only bundles that its last confirmed one does not need.
    DeleteAfterConfirming,
    /// It needs all of them from its base on.
    KeepFromBase,
    /// A snapshot's pieces count as the present rows' do.
    SnapshotsPin,
    /// A released slot stays in the member's head while the placement names the member as its source.
    Lend,
    /// A member that finds its seal deletes nothing of its last commit, which a successor may have taken over.
    KeepInDoubt,
    /// A sealed member's bundles go only once no slot names it.
    Sweep,
    /// A new primary deletes no file until a bundle of its own with that slot is confirmed.
    OrphansAfterClaim,
    /// No member deletes a file of a later term than its own.
    SpareLaterFiles,

    /// A placement is written only if that from which it was planned has no successor in a log outside `cluster/`.
    /// Compare-and-swap is not enough, since that one may have been put back.
    LogFirst,
    /// A placement that is lost, or is an old copy, is rebuilt with every member that has a bundle as a source.
    Relist,
    /// A founder goes on without a head that it cannot read only if it has the last placement. That member stays a
    /// source of the slots for which that names it.
    KnownLoss,
    /// A member stores an empty bundle before it is admitted, so that a rebuild finds it and seals it.
    Register,
    /// A rebuilt placement's term leaves a gap above the highest in any head, for bundles that have yet to land.
    TermGap,
    /// It is also that far above the term at which each member was admitted, which is in the member's name.
    TermAboveBirths,

    /// An old manifest is frozen before it is taken over: it gets a format that old nodes refuse.
    Freeze,
    /// Its spare and fence get a later generation, so an old node gives up even if that manifest is copied back.
    RaiseOldFence,
    /// An old manifest counts only if no source's head has the slot.
    BundlesWin,
}
