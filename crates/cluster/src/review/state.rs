//! What one node has measured of itself and of its peers, and what they have told it. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_env::Instant;
use tidemark_protocol::wire::{FailedRead, Probe, Trouble};
use tidemark_storage::Uploads;

use super::Limits;
use super::delay::{RecentDelay, RequestTimer};
use super::peer_uploads::PeerUploads;
use super::probation::Probation;
use super::stripe_waits::StripeWaits;
use super::verdict::{Evidence, Witness, is_failure, is_slowness};
use crate::constants::{
    LOADING_SLOW_FOR_FACTOR, MAX_ADDRESS_BYTES, MAX_HEARD_PEERS, NAMED_STRIPES, OUTLIER_FACTOR,
};
use crate::placement::MemberEntry;

#[derive(Default)]
pub(crate) struct Review {
    pub placement_reads: RequestTimer,
    pub renewals: RequestTimer,
    pub heartbeats: RequestTimer,
    /// How long the disk took for the last probe, if it had a file to read.
    pub disk_read: Option<Duration>,
    /// The sum of its slots' loads.
    pub load: u64,
    /// Its GETs are queued.
    pub is_throttled: bool,
    /// See [`Evidence::is_cut_off`].
    pub(super) is_cut_off: bool,
    /// See [`Evidence::may_be_one_stripe`].
    pub(super) may_be_one_stripe: bool,
    /// As in a [`Probe`].
    pub(super) failed_read: Option<FailedRead>,
    /// The members whose failed reads worked here, at the last two tries.
    pub(super) has_read_for: Vec<u64>,
    /// See [`Evidence::reads_fail_alone`].
    pub(super) reads_fail_alone: bool,
    pub stripe_waits: StripeWaits,
    /// The stripes that have lately kept a peer waiting.
    pub named_stripes: BTreeSet<u32>,
    sampled: Instant,
    storage: RecentDelay,
    /// For how long storage had been too slow for a lease at the last sample, if it was.
    storage_failing_for: Option<Duration>,
    /// What each peer in `heard` has said of its storage, at the same samples. One with a shorter lease
    /// forgets an outage sooner than this node does.
    peers_storage: BTreeMap<(String, u64), RecentDelay>,
    disk: RecentDelay,
    uploads: Uploads,
    peer_uploads: PeerUploads,
    /// See [`Evidence::has_failed_alone`].
    has_failed_alone: bool,
    /// The members that it probes, by the random part of their ids.
    watched: BTreeMap<u64, RecentDelay>,
    /// The timeouts of its probes that are under way, by their member and when they were sent.
    unanswered: BTreeMap<(u64, Instant), Duration>,
    /// The watched members that have ever replied.
    answered: BTreeSet<u64>,
    /// The last probe or reply from each address and member. Two nodes may claim one address.
    heard: BTreeMap<(String, u64), (Instant, Probe)>,
    /// Of the last moment.
    pub verdict: Trouble,
    probation: Probation,
}

fn micros(delay: Duration) -> u64 {
    delay.as_micros() as u64
}

impl Review {
    pub fn trouble(&self) -> Trouble {
        self.probation.trouble
    }

    /// The troubles that peers have told of lately, by their addresses.
    pub fn peers_troubles(&self) -> impl Iterator<Item = (&String, Trouble)> {
        self.heard.iter().map(|((address, _), (_, probe))| (address, probe.trouble()))
    }

    /// The last word of each peer that has lately been heard from.
    pub(super) fn peers(&self) -> impl Iterator<Item = &Probe> {
        self.heard.values().map(|(_, says)| says)
    }

    /// Takes in the stripes that its peers name. True if any is new.
    pub(super) fn note_named_stripes(&mut self) -> bool {
        let named = self.peers().flat_map(|says| &says.slow_stripes).copied().collect();
        let before = std::mem::replace(&mut self.named_stripes, named);
        !self.named_stripes.is_subset(&before)
    }

    /// The members that have told of a trouble lately.
    pub(super) fn members_in_trouble(&self) -> BTreeSet<u64> {
        self.peers()
            .filter(|says| says.trouble() != Trouble::None)
            .map(|says| says.member)
            .collect()
    }

    /// Samples the node's own delays, and forgets what is old. Called once a period.
    pub(super) fn sample(&mut self, now: Instant, uploads: Uploads, limits: Limits) {
        let timers = [&self.placement_reads, &self.renewals, &self.heartbeats];
        let slowest = timers.map(|timer| timer.delay(now)).into_iter().max().unwrap_or_default();
        self.storage.add(slowest);
        self.stripe_waits.sample(now, self.renewals.delay(now), limits.slow_storage / 2);
        let failing_for = self.storage_failing_for.map_or(slowest, |it| it + (now - self.sampled));
        self.storage_failing_for = (slowest >= limits.no_storage).then_some(failing_for);
        self.sampled = now;
        self.peers_storage.retain(|peer, _| self.heard.contains_key(peer));
        for (peer, (_, says)) in &self.heard {
            let told = Duration::from_micros(says.storage_peak_us);
            self.peers_storage.entry(peer.clone()).or_default().add(told);
        }
        self.disk.add(self.disk_read.unwrap_or_default());
        self.uploads = uploads;
        let succeeded = self.heard.values().filter_map(|(heard, says)| {
            let ago = Duration::from_micros(says.uploaded_ago_us?);
            (*heard - Instant::default()).checked_sub(ago).map(Instant::at)
        });
        self.has_failed_alone = self.peer_uploads.note(now, succeeded.max(), uploads, limits);
        self.heard.retain(|_, (heard, _)| now - *heard < limits.heard_for);
    }

    pub(super) fn watch(&mut self, peers: &[MemberEntry]) {
        self.watched.retain(|&member, _| peers.iter().any(|peer| peer.id.random == member));
        peers.iter().for_each(|peer| _ = self.watched.entry(peer.id.random).or_default());
        self.answered.retain(|member| self.watched.contains_key(member));
    }

    pub(super) fn has_answered(&self, member: u64) -> bool {
        self.answered.contains(&member)
    }

    pub(super) fn note_reply(&mut self, now: Instant, reply: Probe) {
        self.answered.insert(reply.member);
        self.hear(now, reply);
    }

    pub(super) fn note_sent(&mut self, member: u64, sent: Instant, timeout: Duration) {
        self.unanswered.insert((member, sent), timeout);
    }

    pub(super) fn note_delay(&mut self, member: u64, sent: Instant, took: Duration) {
        self.unanswered.remove(&(member, sent));
        self.watched.entry(member).and_modify(|delay| delay.add(took));
    }

    pub fn hear(&mut self, now: Instant, mut probe: Probe) {
        probe.slow_stripes = probe.slow_stripes.iter().take(NAMED_STRIPES).copied().collect();
        let sender = (probe.address.clone(), probe.member);
        let has_room = self.heard.len() < MAX_HEARD_PEERS || self.heard.contains_key(&sender);
        if has_room && probe.address.len() <= MAX_ADDRESS_BYTES {
            self.heard.insert(sender, (now, probe));
        }
    }

    /// What it tells member `to`, but for its own name.
    pub fn message(&self, now: Instant, to: u64) -> Probe {
        let worked = self.placement_reads.worked.min(self.renewals.worked);
        let seen = self.watched.get(&to);
        // A node that wakes from a pause may ask before it has answered the probes that waited for it.
        let waits = self.unanswered.iter().filter(|((member, _), _)| *member == to);
        let waits = waits.map(|(&(_, sent), &timeout)| (now - sent).min(timeout));
        Probe {
            trouble: self.trouble().into(),
            load: self.load,
            storage_peak_us: micros(self.storage.peak()),
            // On a busy machine a few reads wait for the CPU, and a mean would hide a slow disk among them.
            disk_us: self.disk_read.map(|_| micros(self.disk.median())),
            uploads_failing_us: micros(self.uploads.failing_for),
            uploaded_ago_us: self.uploads.succeeded_ago.map(|it| micros(it + (now - self.sampled))),
            storage_worked_ago_us: worked.map(|at| micros(now - at)),
            file_uploads_fail: self.uploads.files_fail,
            failed_read: self.failed_read.clone(),
            slow_stripes: self.stripe_waits.slow.clone(),
            has_read: self.has_read_for.contains(&to),
            seen_member: seen.map_or(0, |_| to),
            seen_us: seen.map_or(0, |delay| micros(delay.mean_with(waits))),
            seen_others_us: self.fastest_but(to).map(|delay| micros(delay.mean())),
            ..Probe::default()
        }
    }

    fn fastest_but(&self, member: u64) -> Option<&RecentDelay> {
        let others = self.watched.iter().filter(|(other, _)| **other != member);
        others.map(|(_, delay)| delay).min_by_key(|delay| delay.mean())
    }

    /// Whether some peer answers, and has done so for the last few seconds.
    pub fn reaches_a_peer(&self, limits: Limits) -> bool {
        let limit = limits.no_answers / OUTLIER_FACTOR;
        self.watched.values().any(|delay| delay.mean().max(delay.last()) < limit)
    }

    /// Whether the last probe of `member` has failed, while another peer answers.
    pub fn misses(&self, member: u64, limits: Limits) -> bool {
        self.watched.get(&member).is_some_and(|delay| delay.last() >= limits.no_answers)
            && self.reaches_a_peer(limits)
    }

    /// Whether it has peers, and the last probe of each has failed.
    pub(super) fn reaches_nobody(&self, limits: Limits) -> bool {
        !self.watched.is_empty() && self.watched.values().all(|it| it.last() >= limits.no_answers)
    }

    /// Judges the node, which is `member` if the placement of these `members` lists it. One that is
    /// busier than its peers is not held to be slow. One that `is_moving` slots or is throttled gets more time.
    pub(super) fn judge(
        &mut self,
        now: Instant,
        member: Option<u64>,
        members: &[MemberEntry],
        is_moving: bool,
        limits: Limits,
    ) {
        let own = Probe { member: member.unwrap_or(u64::MAX), ..self.message(now, 0) };
        let is_member = |says: &Probe| members.iter().any(|it| it.id.random == says.member);
        let fresh = self.heard.iter().filter(|(_, (heard, _))| now - *heard < limits.heard_for);
        let (witnesses, applicants) = fresh
            .filter(|(_, (_, says))| !is_failure(says.trouble()))
            .map(|(peer, (heard, says))| Witness {
                says,
                heard_ago: now - *heard,
                storage: (self.peers_storage.get(peer).map_or(Duration::ZERO, RecentDelay::peak))
                    .max(Duration::from_micros(says.storage_peak_us)),
                answers_in: self.watched.get(&says.member).map_or(Duration::MAX, RecentDelay::mean),
            })
            .partition(|it| is_member(it.says));
        let is_cut_off = self.is_cut_off
            && self.heard.is_empty()
            && self.watched.values().all(|delay| delay.mean() >= limits.no_answers);
        let evidence = Evidence {
            limits,
            own: &own,
            storage: self.storage.mean_within(limits.storage_timeout),
            storage_failing_for: self.storage_failing_for.unwrap_or_default(),
            witnesses,
            applicants,
            is_cut_off,
            has_failed_alone: self.has_failed_alone,
            reads_fail_alone: self.reads_fail_alone,
            may_be_one_stripe: self.may_be_one_stripe,
        };
        let verdict = evidence.verdict();
        let is_excused =
            is_slowness(verdict) && self.trouble() == Trouble::None && evidence.is_busier();
        self.verdict = if is_excused { Trouble::None } else { verdict };
        let is_loading = is_moving || self.is_throttled;
        let slow_for = limits.slow_for * if is_loading { LOADING_SLOW_FOR_FACTOR } else { 1 };
        self.probation.note(now, self.verdict, member.is_some(), Limits { slow_for, ..limits });
        if !self.peers().any(|says| is_member(says) && self.seems_to_serve(says, limits)) {
            self.probation.cut_short(now, limits);
        }
    }

    fn seems_to_serve(&self, says: &Probe, limits: Limits) -> bool {
        let answers = self.watched.get(&says.member).is_none_or(|it| it.mean() < limits.no_answers);
        answers
            && (says.trouble() == Trouble::None || is_slowness(says.trouble()))
            && says.storage_peak_us < micros(limits.no_storage)
            && says.uploads_failing_us == 0
            && says.failed_read.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_that_waits_out_its_senders_pause_counts_for_no_more_than_its_timeout() {
        let (mut review, sent) = (Review::default(), Instant::default());
        review.watched.insert(7, RecentDelay::default());
        review.note_sent(7, sent, Duration::from_secs(1));
        let seen_us = |ms| review.message(sent + Duration::from_millis(ms), 7).seen_us;
        assert_eq!([0, 500, 30_000].map(seen_us), [0, 50_000, 100_000]);
    }
}
