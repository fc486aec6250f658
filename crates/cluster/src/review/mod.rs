//! Peer review: a node has a task only while others see it serve well.
//!
//! Each member probes its neighbours in the placement. A probe and its reply say how the sender fares
//! with storage and its disk, and how fast the receiver answers it. From that `state` each node
//! reaches a `verdict` on itself, against the others, and `probation` makes that a lasting *trouble*,
//! which goes into its lease. The planner gives a node in trouble nothing, and has it swap roles with
//! its standbys. A node that can serve nothing gives up its lease.
//!
//! Safety does not depend on any of this: a verdict can only end a lease early, or ask for a move.

mod delay;
mod peer_uploads;
mod probation;
mod state;
mod stripe_waits;
mod trials;
mod verdict;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, join5};
use futures::stream::FuturesUnordered;
use tidemark_protocol::wire::{Probe, Trouble};

pub(crate) use self::delay::RequestTimer;
pub(crate) use self::state::Review;
pub(crate) use self::verdict::{is_failure, is_slowness};
use crate::cluster_state::{ClusterState, Shared};
use crate::constants::{
    DEFAULT_LEASE, NEIGHBOURS_EACH_WAY, PROBATION_LEASES, SLOW_FOR_LEASES, STORAGE_FAILS_SHARE,
    UNREACHABLE_SHARE,
};
use crate::format::decode;
use crate::lease::{Lease, MemberId};
use crate::placement::MemberEntry;
use crate::{Host, ProbeOutcome};

/// The times by which a member is judged. They grow with its lease, so a longer one tolerates more.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// Between two probes of a peer, and between two samples.
    period: Duration,
    /// A probe that is not answered by then counts as taking this long.
    probe_timeout: Duration,
    /// The same for a request to storage. No lease can run at that speed.
    storage_timeout: Duration,
    /// The mean delays from which a node is failing.
    no_answers: Duration,
    no_storage: Duration,
    /// For how long all uploads must have failed.
    no_uploads: Duration,
    pub slow_storage: Duration,
    /// For how long it must be slow.
    slow_for: Duration,
    /// For how long it must be well again, the first time.
    pub probation: Duration,
    /// For how long a peer's word counts.
    heard_for: Duration,
}

impl Limits {
    /// A short lease asks for a quick takeover of the dead, and not for a harsher judgement. But storage
    /// must be fast enough for it to run.
    pub fn of(lease: Duration) -> Self {
        let no_storage = (lease / 2).mul_f64(STORAGE_FAILS_SHARE);
        let lease = lease.max(DEFAULT_LEASE);
        Self {
            period: lease / 8,
            probe_timeout: lease / 4,
            storage_timeout: lease / 2,
            no_answers: (lease / 4).mul_f64(UNREACHABLE_SHARE),
            no_storage,
            no_uploads: lease,
            slow_storage: lease / 8,
            slow_for: lease * SLOW_FOR_LEASES,
            probation: lease * PROBATION_LEASES,
            heard_for: lease,
        }
    }
}

pub(crate) async fn run(shared: &Shared, host: &dyn Host) {
    join5(
        probe_loop(shared, host),
        cut_off_loop(shared),
        trials::upload_loop(shared, host),
        trials::own_read_loop(shared, host),
        trials::peers_read_loop(shared),
    )
    .await;
}

/// The reply to a peer's `probe`. The node has waited for a `disk_read`, if it has a file to read.
pub(crate) fn answer(shared: &Shared, probe: Probe, disk_read: Option<Duration>) -> Probe {
    let (now, peer) = (shared.env.now(), probe.member);
    let is_first = |state: &ClusterState| {
        state.id.is_some_and(|id| id.random == probe.seen_member)
            && state.reached.map(|(id, _)| id) != state.id
    };
    if is_first(&shared.state.read()) {
        let mut state = shared.state.write();
        state.reached = state.id.map(|id| (id, now));
        shared.renew_now.notify_one();
    }
    {
        let mut review = shared.review.lock();
        review.disk_read = disk_read;
        review.hear(now, probe);
    }
    Probe { read_us: disk_read.unwrap_or_default().as_micros() as u64, ..message(shared, peer) }
}

/// What this node tells member `to`, in a probe or in the reply to one.
fn message(shared: &Shared, to: u64) -> Probe {
    let member = shared.state.read().id.map_or(0, |id| id.random);
    let review = shared.review.lock();
    Probe { member, address: shared.config.address.clone(), ..review.message(shared.env.now(), to) }
}

async fn probe_loop(shared: &Shared, host: &dyn Host) {
    let Shared { env, config, review, .. } = shared;
    let limits = Limits::of(config.lease);
    let (mut probes, mut placement) = (FuturesUnordered::new(), shared.changed.subscribe());
    let (mut due, mut next_sample) = (BTreeMap::new(), env.now());
    loop {
        let (now, peers) = (env.now(), neighbours(shared));
        if now >= next_sample {
            let uploads = host.uploads();
            review.lock().sample(now, uploads, limits);
            next_sample = now + limits.period;
        }
        review.lock().watch(&peers);
        due.retain(|id, _| peers.iter().any(|peer| peer.id == *id));
        for peer in peers {
            let due = due.entry(peer.id).or_insert(now);
            if *due <= now {
                // With jitter, or probes could keep step with a peer's pauses.
                let period = Limits::of(peer.lease()).period;
                *due = now + period * 7 / 8 + env.jitter(period / 4);
                probes.push(probe(shared, host, peer));
            }
        }
        judge(shared);
        tokio::select! {
            biased;
            Some(()) = probes.next() => {}
            Ok(()) = placement.changed() => {}
            () = env.sleep_until(due.values().copied().fold(next_sample, Ord::min)) => {}
        }
    }
}

/// The members on either side of this node, or of the placement's end if it is no member. Those in trouble
/// do not count toward their number, so that a node within a failing zone comes to hear from a sound one.
///
/// A node that has never been admitted may be on a copy of the bucket. It probes only the members that keep it
/// waiting because they cannot read, to show them that storage works.
fn neighbours(shared: &Shared) -> Vec<MemberEntry> {
    let in_trouble = shared.review.lock().members_in_trouble();
    let state = shared.state.read();
    let Some(placement) = state.own_placement() else {
        let members = state.placement.members.iter();
        return members.filter(|it| state.blind.contains(&it.id)).cloned().collect();
    };
    let (before, after) = placement.members.split_at(state.index.unwrap_or(0) as usize);
    let is_other = |it: &&MemberEntry| !["", &shared.config.address].contains(&&*it.address);
    let mut ring = after.iter().chain(before).filter(is_other);
    let mut nearest = Vec::new();
    for step in [Iterator::next, DoubleEndedIterator::next_back] {
        let mut sound = 0;
        while sound < NEIGHBOURS_EACH_WAY
            && let Some(member) = step(&mut ring)
        {
            let member: &MemberEntry = member;
            sound += usize::from(!in_trouble.contains(&member.id.random));
            nearest.push(member.clone());
        }
    }
    nearest
}

async fn probe(shared: &Shared, host: &dyn Host, peer: MemberEntry) {
    let (member, timeout) = (peer.id.random, Limits::of(peer.lease()).probe_timeout);
    let (sent, request) = (shared.env.now(), message(shared, member));
    let cluster = shared.state.read().placement.cluster;
    shared.review.lock().note_sent(member, sent, timeout);
    let outcome = host.probe(cluster, &peer.address, request, timeout).await;
    let (now, mut review) = (shared.env.now(), shared.review.lock());
    let took = match outcome {
        // Another node may have been given the same address.
        ProbeOutcome::Answered(reply) if reply.member == member => {
            let took = (now - sent).saturating_sub(Duration::from_micros(reply.read_us));
            review.note_reply(now, *reply);
            took
        }
        ProbeOutcome::Refused => now - sent,
        // A mistake in replacing the nodes' token says nothing about what clients get. But at a new
        // member's address it may be a node of another cluster.
        ProbeOutcome::Denied if review.has_answered(member) => now - sent,
        ProbeOutcome::Answered(_) | ProbeOutcome::Denied | ProbeOutcome::Unanswered => timeout,
    };
    review.note_delay(member, sent, took.min(timeout));
}

fn judge(shared: &Shared) {
    let (member, placement, is_moving) = {
        let state = shared.state.read();
        let member = state.index.and(state.id).map(|id| id.random);
        (member, state.placement.clone(), state.moving)
    };
    let mut review = shared.review.lock();
    let before = (review.verdict, review.trouble());
    let limits = Limits::of(shared.config.lease);
    review.judge(shared.env.now(), member, &placement.members, is_moving, limits);
    let (verdict, trouble) = (review.verdict, review.trouble());
    if review.note_named_stripes() {
        shared.beat_now.notify_one();
    }
    drop(review);
    match trouble {
        _ if trouble == before.1 => {}
        Trouble::None => tracing::info!("this node is well again, and takes tasks"),
        _ => tracing::warn!("this node {}, so it is given no tasks", trouble.describe()),
    }
    if trouble != before.1 || is_failure(verdict) != is_failure(before.0) {
        shared.renew_now.notify_one();
    }
}

/// A node that reaches no peer learns from their leases whether they reach each other. A dead node's
/// lease says so too, so only one that has just been renewed counts.
async fn cut_off_loop(shared: &Shared) {
    let Shared { env, storage, config, review, .. } = shared;
    let limits = Limits::of(config.lease);
    let read = async |id: MemberId| {
        let object = env.timeout(limits.heard_for, storage.get(&id.path())).await.ok()?.ok()?;
        Some((id, decode::<Lease>(&object.bytes).ok()?))
    };
    let mut last = BTreeMap::<MemberId, Lease>::new();
    loop {
        let is_alone = review.lock().reaches_nobody(limits);
        let peers = if is_alone { neighbours(shared) } else { Vec::new() };
        let leases = join_all(peers.iter().map(|peer| read(peer.id))).await;
        let leases: BTreeMap<_, _> = leases.into_iter().flatten().collect();
        let vouches = |(id, lease): (_, &Lease)| {
            let is_renewed = last.get(id).is_some_and(|old| old.nonce != lease.nonce);
            is_renewed && lease.reaches_a_peer && !lease.revoked && !is_failure(lease.trouble())
        };
        review.lock().is_cut_off = leases.iter().any(vouches);
        last = leases;
        env.sleep(limits.probe_timeout).await;
    }
}
