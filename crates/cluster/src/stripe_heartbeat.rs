//! Heartbeats to each bucket of striped storage, since a lease's renewals reach only one of them.
//!
//! While they fail, the node neither renews its lease nor times the silence of others. So to lose
//! one stripe is to lose all storage, whether for one node or for all. Safety does not depend on this.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, ready};
use futures::{StreamExt, stream};
use tidemark_env::Env;
use tokio::sync::watch;

use crate::cluster_state::Shared;
use crate::constants::{
    HEARTBEAT_NAMES, LEASE_LATE_SHARE, MAX_HEARTBEAT_ROUNDS, MIN_HEARTBEAT_TIMEOUT,
};
use crate::overlapping_retry::retry_until_available;
use crate::placement::MemberEntry;

/// Of an object that nobody reads, and anybody may delete.
pub(crate) fn any_name(env: &Env, prefix: &str) -> String {
    format!("{prefix}{}", env.random() % HEARTBEAT_NAMES)
}

/// Writes to every stripe as often as a lease is renewed. With one bucket it does nothing.
pub(crate) async fn run(shared: &Shared) {
    let Shared { env, storage, config, state, renew_now, .. } = shared;
    if storage.stripe_count() == 1 {
        return std::future::pending().await;
    }
    let newest_round = &AtomicU64::new(0);
    // Only the newest round tries again, for the older ones too. Otherwise a stripe that is overloaded
    // would get eight times as many heartbeats, each on a new connection.
    let write = |stripe, round| async move {
        if newest_round.load(Relaxed) > round {
            std::future::pending::<()>().await;
        }
        let name = any_name(env, "cluster/heartbeats/");
        storage.put(&storage.path_in_stripe(&name, stripe), Bytes::new()).await
    };
    let timeout = || shortest_lease(shared).max(config.lease.min(MIN_HEARTBEAT_TIMEOUT));
    let written_rounds =
        &Vec::from_iter((0..storage.stripe_count()).map(|_| watch::Sender::new(0)));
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
    // Rounds overlap. One at a time, each slow one would be late for a moment, and hide a death.
    let ticks = stream::once(ready(()))
        .chain(stream::repeat(()).then(|()| env.sleep(shortest_lease(shared) / 4)));
    let round = |()| async {
        let round = newest_round.fetch_add(1, Relaxed) + 1;
        let writes = join_all((0..storage.stripe_count()).map(|it| until_written(it, round)));
        shared.timed(|review| &mut review.heartbeats, writes).await;
        let was_late = is_late(shared);
        state.write().last_heartbeat = Some(env.now());
        if was_late {
            renew_now.notify_one();
        }
    };
    ticks.for_each_concurrent(MAX_HEARTBEAT_ROUNDS, round).await;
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
