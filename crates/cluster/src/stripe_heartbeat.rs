//! Heartbeats to each bucket of striped storage, since a lease's renewals reach only one of them.
//!
//! While they fail, the node neither renews its lease nor times the silence of others. So to lose
//! one stripe is to lose all storage, whether for one node or for all. Safety does not depend on this.
//!
//! A member that times others' leases writes to every stripe in each round, since it must notice an outage before it
//! revokes anybody for that. Those are few. Each of the others writes to a few stripes in turn, and to any whose
//! requests fail. It also writes to the few that a peer names as slow, or that peer would take an outage of one stripe
//! for a failure of its own. So heartbeats grow with nodes plus stripes.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, ready};
use futures::{StreamExt, stream};
use tidemark_env::Env;
use tokio::sync::watch;

use crate::cluster_state::Shared;
use crate::constants::{
    HEARTBEAT_NAMES, HEARTBEAT_STRIPES, LEASE_LATE_SHARE, MAX_HEARTBEAT_ROUNDS,
    MIN_HEARTBEAT_TIMEOUT,
};
use crate::overlapping_retry::retry_until_available;
use crate::placement::MemberEntry;

/// Of an object that nobody reads, and anybody may delete.
pub(crate) fn any_name(env: &Env, prefix: &str) -> String {
    format!("{prefix}{}", env.random() % HEARTBEAT_NAMES)
}

/// Makes a round as often as a lease is renewed. With one bucket it does nothing.
pub(crate) async fn run(shared: &Shared) {
    let Shared { env, storage, config, state, renew_now, beat_now, .. } = shared;
    if storage.stripe_count() == 1 {
        return std::future::pending().await;
    }
    let (newest_round, count) = (&AtomicU64::new(0), storage.stripe_count());
    let asked_rounds = &Vec::from_iter((0..count).map(|_| AtomicU64::new(0)));
    // Only the newest round tries again, for the older ones too. Otherwise a stripe that is overloaded
    // would get eight times as many heartbeats, each on a new connection.
    let write = |stripe: usize, round| async move {
        if asked_rounds[stripe].load(Relaxed) > round {
            std::future::pending::<()>().await;
        }
        let name = any_name(env, "cluster/heartbeats/");
        storage.put(&storage.path_in_stripe(&name, stripe), Bytes::new()).await
    };
    let timeout = || shortest_lease(shared).max(config.lease.min(MIN_HEARTBEAT_TIMEOUT));
    let written_rounds = &Vec::from_iter((0..count).map(|_| watch::Sender::new(0)));
    let until_written = |stripe: usize, round| async move {
        let mut written = written_rounds[stripe].subscribe();
        tokio::select! {
            biased;
            _ = written.wait_for(|&written| written >= round) => {}
            _ = retry_until_available(env, timeout(), move || write(stripe, round)) => {
                written_rounds[stripe].send_replace(round);
            }
        }
    };
    let first_in_turn = env.random() as usize % count;
    let due_stripes = &|round: u64| {
        let (is_watching, slow) = (state.read().is_watching, slow_stripes(shared));
        let turn = (first_in_turn + round as usize * HEARTBEAT_STRIPES) % count;
        let is_due = |&stripe: &usize| {
            let written = *written_rounds[stripe].borrow();
            let is_unproven = written == 0 || written < asked_rounds[stripe].load(Relaxed);
            let has_turn = (stripe + count - turn) % count < HEARTBEAT_STRIPES;
            is_watching
                || has_turn
                || slow.contains(&(stripe as u32))
                || is_unproven
                || storage.is_stripe_failing(stripe)
        };
        let due = Vec::from_iter((0..count).filter(is_due));
        due.iter().for_each(|&stripe| asked_rounds[stripe].store(round, Relaxed));
        due
    };
    // Rounds overlap. One at a time, each slow one would be late for a moment, and hide a death.
    let pause =
        |()| async { _ = env.timeout(shortest_lease(shared) / 4, beat_now.notified()).await };
    let ticks = stream::once(ready(())).chain(stream::repeat(()).then(pause));
    let round = |()| async {
        let round = newest_round.fetch_add(1, Relaxed) + 1;
        let timed = |stripe| {
            shared.timed(
                move |review| review.stripe_waits.timer(stripe as u32),
                until_written(stripe, round),
            )
        };
        let writes = join_all(due_stripes(round).into_iter().map(timed));
        shared.timed(|review| &mut review.heartbeats, writes).await;
        let was_late = is_late(shared);
        state.write().last_heartbeat = Some(env.now());
        if was_late {
            renew_now.notify_one();
        }
    };
    ticks.for_each_concurrent(MAX_HEARTBEAT_ROUNDS, round).await;
}

/// Those that have lately kept this node or a peer waiting.
fn slow_stripes(shared: &Shared) -> BTreeSet<u32> {
    let id = shared.state.read().id;
    let mut review = shared.review.lock();
    review.stripe_waits.of_lease = id.map(|id| shared.storage.stripe_of(&id.path()) as u32);
    review.named_stripes.iter().chain(&review.stripe_waits.slow).copied().collect()
}

/// Whether some stripe has missed a heartbeat, or has yet to take its first.
pub(crate) fn is_late(shared: &Shared) -> bool {
    let Shared { env, storage, state, .. } = shared;
    storage.stripe_count() > 1 && {
        let limit = shortest_lease(shared).mul_f64(LEASE_LATE_SHARE);
        state.read().last_heartbeat.is_none_or(|last| env.now() - last > limit)
    }
}

/// A planner must notice a failed stripe no later than any member stops renewing for it.
fn shortest_lease(shared: &Shared) -> Duration {
    let state = shared.state.read();
    state.placement.members.iter().map(MemberEntry::lease).fold(shared.config.lease, Duration::min)
}
