//! The rule by which a node is judged: a delay counts only if it is long in itself, and several times
//! as long as that of the other nodes. So a fault that hits all alike is nobody's trouble. No I/O.
//!
//! For a failure, one witness that has proved to be well is enough: tasks cannot commit here, and could there. For
//! slowness most must agree, since the others have to carry the load.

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
    /// For how long each of its samples has been too slow for a lease.
    pub storage_failing_for: Duration,
    pub witnesses: Vec<Witness<'a>>,
    /// Nodes that wait to be admitted. They have no vote, but can show that storage works.
    pub applicants: Vec<Witness<'a>>,
    /// It hears from no peer, while the lease of one shows that the others reach each other.
    pub is_cut_off: bool,
    /// One of its uploads has failed before a peer's succeeded, and one that began afterwards.
    pub has_failed_alone: bool,
    /// Its storage is striped, and no trial upload has failed. The uploads that keep failing may then
    /// all be for one overloaded stripe, which would fail any other node too.
    pub may_be_one_stripe: bool,
    /// It keeps failing to read an object that a peer can read.
    pub reads_fail_alone: bool,
}

/// A peer that has lately been heard from.
pub(super) struct Witness<'a> {
    pub says: &'a Probe,
    pub heard_ago: Duration,
    /// How long it takes to answer this node.
    pub answers_in: Duration,
    /// Its longest delay with storage, over the time of this node's own mean.
    pub storage: Duration,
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
        let has_faster_storage =
            |it: &Witness| Some(is_outlier(self.storage, self.limits.slow_storage, it.storage));
        let disk = micros(self.own.disk_us.unwrap_or(0));
        let has_faster_disk =
            |it: &Witness| Some(is_outlier(disk, SLOW_DELAY, micros(it.says.disk_us?)));
        [
            (self.is_cut_off || self.is_unreachable(), Trouble::Unreachable),
            (self.storage_fails(), Trouble::StorageFails),
            (self.uploads_fail() && !self.may_be_one_stripe, Trouble::UploadsFail),
            (self.reads_fail_alone, Trouble::UploadsFail),
            (self.answers_slowly(), Trouble::SlowAnswers),
            (self.most_say(has_faster_disk), Trouble::SlowDisk),
            (self.most_say(has_faster_storage), Trouble::SlowStorage),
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

    /// The witnesses that probe this node.
    fn watchers(&self) -> impl Iterator<Item = &Witness<'_>> {
        self.witnesses.iter().filter(|it| it.says.seen_member == self.own.member)
    }

    /// No watcher may reach it. Then a partition that leaves each side two nodes moves nothing. And one of
    /// them must be in working order: it reaches another node, or answers this one.
    fn is_unreachable(&self) -> bool {
        let limit = self.limits.no_answers;
        let is_working = |it: &Witness| {
            is_outlier(micros(it.says.seen_us), limit, it.sees_others_in().min(it.answers_in))
        };
        self.watchers().all(|it| micros(it.says.seen_us) >= limit)
            && self.watchers().any(is_working)
    }

    /// Every watcher must say so, and then a node that is not an outlier always remains.
    fn answers_slowly(&self) -> bool {
        let finds_it_slow =
            |it: &Witness| is_outlier(micros(it.says.seen_us), SLOW_DELAY, it.sees_others_in());
        self.watchers().next().is_some() && self.watchers().all(finds_it_slow)
    }

    /// One witness that has seen no delay may only have yet to notice an outage, or have died before it could.
    /// So its word is enough only if storage has worked for it since this node's began to fail.
    fn storage_fails(&self) -> bool {
        let is_faster = |it: &Witness| is_outlier(self.storage, self.limits.no_storage, it.storage);
        let has_proof = |it: &Witness| {
            it.was_within(it.says.storage_worked_ago_us, self.storage_failing_for / 2)
        };
        self.most_say(|it| Some(is_faster(it)))
            || self
                .witnesses
                .iter()
                .chain(&self.applicants)
                .any(|it| is_faster(it) && has_proof(it))
    }

    /// Uploads may be rare, so only a peer whose upload has succeeded since shows that they can.
    fn uploads_fail(&self) -> bool {
        let failing = micros(self.own.uploads_failing_us);
        let has_uploaded = |it: &Witness| {
            it.says.uploads_failing_us == 0 && it.was_within(it.says.uploaded_ago_us, failing / 2)
        };
        failing >= self.limits.no_uploads
            && self.has_failed_alone
            && self.witnesses.iter().any(has_uploaded)
    }

    /// Whether over half of the witnesses that `vote` at all vote yes.
    fn most_say(&self, vote: impl Fn(&Witness) -> Option<bool>) -> bool {
        let votes = self.witnesses.iter().filter_map(vote);
        votes.map(|is_yes| if is_yes { 1 } else { -1 }).sum::<i32>() > 0
    }
}

impl Witness<'_> {
    /// Whether something that it dated `ago_us` before its word has happened within the last `span`.
    fn was_within(&self, ago_us: Option<u64>, span: Duration) -> bool {
        ago_us.is_some_and(|ago_us| micros(ago_us) + self.heard_ago < span)
    }

    /// How long the fastest of its other peers takes to answer it. If it has none, its own answers stand in.
    fn sees_others_in(&self) -> Duration {
        self.says.seen_others_us.map_or(self.answers_in, micros)
    }
}
