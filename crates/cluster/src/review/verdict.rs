//! The rule by which a node is judged: a delay counts only if it is long in itself, and several times
//! as long as that of the other nodes. So a fault that hits all alike is nobody's trouble. No I/O.

use std::time::Duration;

use tidemark_protocol::wire::{Probe, Trouble};

use super::Limits;
use crate::constants::{BUSIER_PERCENT, OUTLIER_FACTOR, SLOW_DELAY, TASK_LOAD};

/// What a node knows at one moment.
pub(super) struct Evidence<'a> {
    pub limits: Limits,
    /// What it would tell a peer of itself.
    pub own: &'a Probe,
    /// Its mean delay with storage. Its peers' peaks count against that: when requests fail at random, some
    /// peer is always lucky for a while.
    pub storage: Duration,
    pub witnesses: Vec<Witness<'a>>,
    /// It hears from no peer, while the lease of one shows that the others reach each other.
    pub is_cut_off: bool,
    /// One of its uploads has failed before a peer's succeeded, and one that began afterwards.
    pub has_failed_alone: bool,
    /// Its storage is striped, and no trial upload has failed. The uploads that keep failing may then
    /// all be for one overloaded stripe, which would fail any other node too.
    pub may_be_one_stripe: bool,
}

/// A peer that has lately been heard from.
pub(super) struct Witness<'a> {
    pub says: &'a Probe,
    /// How long it takes to answer this node.
    pub answers_in: Duration,
}

/// Whether a node with this trouble can serve nothing, not even as a standby.
pub(crate) fn is_failure(trouble: Trouble) -> bool {
    matches!(trouble, Trouble::Unreachable | Trouble::StorageFails)
}

/// Whether tasks still commit on a node with this trouble.
pub(crate) fn is_slowness(trouble: Trouble) -> bool {
    matches!(trouble, Trouble::SlowStorage | Trouble::SlowDisk | Trouble::SlowAnswers)
}

fn micros(us: u64) -> Duration {
    Duration::from_micros(us)
}

fn is_outlier(delay: Duration, limit: Duration, others: Duration) -> bool {
    delay >= limit && delay / OUTLIER_FACTOR > others
}

impl Evidence<'_> {
    /// The worst trouble that shows now.
    pub fn verdict(&self) -> Trouble {
        let Limits { no_answers, no_storage, slow_storage, .. } = self.limits;
        let waits_for_storage =
            |limit| self.is_behind_most(self.storage, limit, |says| Some(says.storage_peak_us));
        let disk = micros(self.own.disk_us.unwrap_or(0));
        [
            (
                self.is_cut_off || self.answers_later_than(no_answers, self.own.load == 0),
                Trouble::Unreachable,
            ),
            (waits_for_storage(no_storage), Trouble::StorageFails),
            (self.uploads_fail() && !self.may_be_one_stripe, Trouble::UploadsFail),
            (self.answers_later_than(SLOW_DELAY, false), Trouble::SlowAnswers),
            (self.is_behind_most(disk, SLOW_DELAY, |says| says.disk_us), Trouble::SlowDisk),
            (waits_for_storage(slow_storage), Trouble::SlowStorage),
        ]
        .into_iter()
        .find_map(|(applies, trouble)| applies.then_some(trouble))
        .unwrap_or(Trouble::None)
    }

    /// Whether it has more work than any witness, which may be why it is slow. To move all its tasks
    /// would then only make another node slow.
    pub fn is_busier(&self) -> bool {
        let most = self.witnesses.iter().map(|witness| witness.says.load).max().unwrap_or(0);
        self.own.load > most.max(TASK_LOAD).saturating_mul(BUSIER_PERCENT) / 100
    }

    /// Every witness must say so. Then a partition that leaves each side two nodes moves nothing, and
    /// a node that is not an outlier always remains.
    ///
    /// A witness that reaches no other node may be at fault itself. Its word counts only if this node
    /// `has_nothing_to_lose`, and does reach it.
    fn answers_later_than(&self, limit: Duration, has_nothing_to_lose: bool) -> bool {
        let mut seeing = self.witnesses.iter().filter(|it| it.says.seen_member == self.own.member);
        let finds_it_late = |witness: &Witness| {
            let others = witness.says.seen_others_us.map_or(witness.answers_in, micros);
            let others = if has_nothing_to_lose { others.min(witness.answers_in) } else { others };
            is_outlier(micros(witness.says.seen_us), limit, others)
        };
        seeing.next().is_some_and(finds_it_late) && seeing.all(finds_it_late)
    }

    /// For a delay that each node measures of itself, if it has that `measure`.
    fn is_behind_most(
        &self,
        own: Duration,
        limit: Duration,
        measure: impl Fn(&Probe) -> Option<u64>,
    ) -> bool {
        self.most_say(|says| Some(is_outlier(own, limit, micros(measure(says)?))))
    }

    /// Uploads may be rare, so only a peer whose upload has succeeded since shows that they can.
    fn uploads_fail(&self) -> bool {
        let failing = micros(self.own.uploads_failing_us);
        failing >= self.limits.no_uploads
            && self.has_failed_alone
            && self.most_say(|says| match (says.uploads_failing_us, says.uploaded_ago_us) {
                (0, Some(ago_us)) => (micros(ago_us) < failing / 2).then_some(true),
                (0, None) => None,
                _ => Some(false),
            })
    }

    /// Whether over half of the witnesses that `vote` at all vote yes.
    fn most_say(&self, vote: impl Fn(&Probe) -> Option<bool>) -> bool {
        let votes = self.witnesses.iter().filter_map(|witness| vote(witness.says));
        votes.map(|is_yes| if is_yes { 1 } else { -1 }).sum::<i32>() > 0
    }
}
