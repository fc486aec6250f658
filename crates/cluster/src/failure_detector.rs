//! Failure detection: times how long each lease has gone unrenewed, from one node's listings. No I/O.
//!
//! Silence is counted only while storage is seen to work, so that an outage, a pause of the
//! observer or a jump of its clock never looks like deaths.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_env::Instant;
use tidemark_protocol::Format;
use tidemark_protocol::wire::Trouble;
use tidemark_storage::{Listed, Object, Tag};

use crate::constants::{
    LEASE_LATE_SHARE, LEASE_REVOKE_SHARE, MIN_OUTAGE, REQUESTS_PER_ROUND, WATCHERS,
};
use crate::format::decode;
use crate::lease::{Lease, MemberId};
use crate::placement::Placement;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Duty {
    /// It revokes leases and writes the placement.
    Planner,
    /// It only watches, so that it can take over at once.
    Watcher,
    None,
}

pub(crate) struct FailureDetector {
    /// The length of the observer's own lease.
    lease: Duration,
    listed_at: Instant,
    /// How long the request that gave the last listing took.
    round_trip: Duration,
    pub entries: BTreeMap<MemberId, Observation>,
}

/// What has been seen of one member's lease.
#[derive(Default)]
pub(crate) struct Observation {
    /// The ETag in the last listing. `None` if the object was not there, and `Some(None)` if it was
    /// listed without one.
    listed: Option<Option<String>>,
    /// How long that version has gone unrenewed: never more than the time since it was first listed.
    silence: Duration,
    duration: Duration,
    /// For how long it has waited to be admitted, since the observer last tried that.
    waited: Duration,
    reading: Reading,
    /// Of the object as last read. `None` if it was not there.
    pub tag: Option<Tag>,
    /// The last contents that could be read.
    pub lease: Option<Lease>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Reading {
    /// The object has changed since it was read.
    #[default]
    Stale,
    /// It was read after the last listing, so what was read may be newer than what was listed.
    Fresh,
    /// It was read between two listings that agree: `tag` is of the version that has been silent.
    Confirmed,
}

impl FailureDetector {
    pub fn new(lease: Duration) -> Self {
        Self {
            lease,
            listed_at: Instant::default(),
            round_trip: Duration::ZERO,
            entries: BTreeMap::new(),
        }
    }

    /// Takes in a listing that was asked for after every reading so far, and answered at `now`.
    /// `round_trip` is the time of the attempt that was answered, without those that failed.
    pub fn observe(
        &mut self,
        now: Instant,
        round_trip: Duration,
        listing: Vec<Listed>,
        placement: &Placement,
        me: MemberId,
    ) {
        let gap = now - std::mem::replace(&mut self.listed_at, now);
        let mut found: BTreeMap<_, _> = placement
            .members
            .iter()
            .map(|member| (member.id, (None, Some(member.lease()))))
            .collect();
        for Listed { path, etag, .. } in listing {
            if let Some(id) = MemberId::from_path(&path) {
                // Azure has quotes around the ETag of a GET, and none in a listing.
                let etag = etag.map(|etag| etag.trim_matches('"').to_owned());
                found.entry(id).or_default().0 = Some(etag);
            }
        }
        self.entries.retain(|id, _| found.contains_key(id));
        for (id, (listed, admitted_for)) in found {
            let is_new = !self.entries.contains_key(&id);
            let entry = self.entries.entry(id).or_default();
            let declared = admitted_for.or(entry.lease.as_ref().map(Lease::duration));
            entry.duration = declared.unwrap_or(self.lease);
            let waits = admitted_for.is_none() && !placement.is_barred(id) && !is_new;
            entry.waited = if waits { entry.waited + gap } else { Duration::ZERO };
            if is_new || entry.listed != listed || listed == Some(None) {
                (entry.listed, entry.silence) = (listed, Duration::ZERO);
                entry.reading = Reading::Stale;
            } else {
                entry.silence += gap.min(self.lease / 4);
                if entry.reading == Reading::Fresh {
                    entry.reading = Reading::Confirmed;
                }
            }
        }
        // Our own lease shows whether writes get through; reads may work while they do not.
        let writes_fail = self.entries.get(&me).is_none_or(Observation::is_late);
        if writes_fail || self.is_outage(gap, round_trip) {
            self.restart_silences(|id| id != me);
        }
        self.round_trip = round_trip;
    }

    /// Whether the `gap` between two listings is too long for storage that works. Slow storage
    /// explains a longer one, unless it is so slow that no lease can run.
    fn is_outage(&self, gap: Duration, round_trip: Duration) -> bool {
        let limit = (self.lease / 2).max(MIN_OUTAGE);
        // The faster of the two, since an outage or a pause may have held up the other.
        let slow_round = round_trip.min(self.round_trip) * REQUESTS_PER_ROUND;
        round_trip > limit || gap > limit.max(slow_round)
    }

    /// For when storage is seen to fail, so that the others may have had no chance to renew.
    pub fn restart_silences(&mut self, is_excused: impl Fn(MemberId) -> bool) {
        let others = self.entries.iter_mut().filter(|(id, _)| is_excused(**id));
        others.for_each(|(_, entry)| entry.silence = Duration::ZERO);
    }

    /// Records the result of reading a lease's object.
    pub fn record(&mut self, id: MemberId, object: Option<Object>) {
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| !entry.is_revoked()) else {
            return;
        };
        match object.as_ref().map(|object| decode(&object.bytes)) {
            Some(Ok(lease)) => entry.lease = Some(lease),
            Some(Err(corruption)) => {
                tracing::warn!(path = id.path(), %corruption, "a lease is corrupt")
            }
            None => {}
        }
        (entry.tag, entry.reading) = (object.map(|object| object.tag), Reading::Fresh);
    }

    /// The members whose leases report a trouble, by their addresses.
    pub fn troubles(&self, placement: &Placement) -> Vec<(String, Trouble)> {
        let members = placement.members.iter();
        let leases = members.filter_map(|member| self.entries.get(&member.id)?.lease.as_ref());
        let troubled = leases.filter(|lease| lease.trouble() != Trouble::None);
        troubled.map(|lease| (lease.address.clone(), lease.trouble())).collect()
    }

    /// The live members whose leases say that they cannot read the placement.
    pub fn blind(&self) -> Vec<MemberId> {
        let live = self.entries.iter().filter(|(_, it)| !it.is_late() && !it.is_revoked());
        let blind = live.filter(|(_, it)| it.lease.as_ref().is_some_and(|lease| lease.is_blind));
        blind.map(|(&id, _)| id).collect()
    }

    pub fn longest_lease(&self) -> Duration {
        self.entries.values().map(|entry| entry.duration).max().unwrap_or_default()
    }

    /// Who would found the next cluster: the first live member among those not yet admitted.
    pub fn founder(&self, placement: &Placement) -> Option<MemberId> {
        let waits =
            |id: MemberId| id.born >= placement.admits_from && placement.index_of(id).is_none();
        let mut live = self.entries.iter().filter(|(_, it)| !it.is_late() && it.may_plan());
        live.find(|&(&id, _)| waits(id)).map(|(&id, _)| id)
    }

    /// The live nodes that a working planner would have admitted by now. Their wait begins anew.
    pub fn take_overlooked(&mut self) -> Vec<MemberId> {
        let live = self.entries.iter_mut().filter(|(_, it)| !it.is_late() && !it.is_revoked());
        let overlooked = live.filter(|(_, it)| it.waited >= it.duration * 2);
        let restart = |(&id, it): (_, &mut Observation)| {
            it.waited = Duration::ZERO;
            id
        };
        overlooked.map(restart).collect()
    }

    /// Leader election: the most senior live member plans. Admitted members rank above the others.
    pub fn duty(&self, me: MemberId, placement: &Placement) -> Duty {
        let listed: Vec<_> = placement.members.iter().map(|member| member.id).collect();
        let waits = |id: &&MemberId| id.born >= placement.admits_from && !listed.contains(id);
        let ranked = listed.iter().chain(self.entries.keys().filter(waits));
        let entry = |id| self.entries.get(id);
        let is_alive = |senior: &&Observation| senior.may_plan() && !senior.is_overdue();
        let seniors = ranked.clone().take_while(|&&id| id != me);
        // The first few that are not admitted watch too: the placement may be a past cluster's.
        let peers = seniors.clone().skip(if listed.contains(&me) { 0 } else { listed.len() });
        let watchers = peers.filter_map(entry).filter(is_alive).filter(|peer| !peer.is_late());
        if watchers.take(WATCHERS).count() == WATCHERS {
            return Duty::None;
        }
        let mut seniors = seniors.filter_map(entry).filter(is_alive);
        let mut others = ranked.filter(|&&id| id != me).filter_map(entry);
        match seniors.next().is_none() || others.any(Observation::is_neglected) {
            true => Duty::Planner,
            false => Duty::Watcher,
        }
    }
}

impl Observation {
    pub fn is_revoked(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.revoked)
    }

    /// A node of an earlier release takes a lease if the placement is lost, but founds no cluster.
    fn may_plan(&self) -> bool {
        self.lease.as_ref().is_none_or(|it| !it.revoked && it.newest_format() >= Format::NEWEST)
    }

    pub fn is_stale(&self) -> bool {
        self.reading == Reading::Stale && !self.is_revoked()
    }

    /// It has missed a renewal.
    pub fn is_late(&self) -> bool {
        self.silence > self.duration.mul_f64(LEASE_LATE_SHARE)
    }

    /// The lease under `tag` has expired, even allowing for clock drift.
    pub fn is_overdue(&self) -> bool {
        self.reading == Reading::Confirmed
            && self.silence >= self.duration.mul_f64(LEASE_REVOKE_SHARE)
            && !self.is_revoked()
    }

    /// A working planner would have revoked it by now.
    fn is_neglected(&self) -> bool {
        self.silence >= self.duration * 2
    }
}
