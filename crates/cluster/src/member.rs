//! A node's handle on its cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_bundle::Bundles;
use tidemark_env::{Env, Spawned};
use tidemark_protocol::{Format, TaskId, wire};
use tidemark_storage::Storage;
use tokio::sync::{Notify, watch};

use crate::cluster_state::{ClusterId, ClusterState, Shared};
use crate::constants::{
    ATTEMPT_LEASE_SHARE, DEFAULT_DRAIN_TIMEOUT, DEFAULT_LEASE, DEFAULT_SLOTS, INTRODUCTION_SHARE,
    MEMBERS_IN_A_ROUTE, STUCK_JOINING_LEASES,
};
use crate::placement::{MAX_SLOTS, MemberEntry, Phase};
use crate::planner::Planner;
use crate::{
    Host, Role, Term, drain_progress, lease_renewal, review, stripe_heartbeat, succession,
};

/// How a node takes part in its cluster.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where clients and other nodes reach it.
    pub address: String,
    /// Its availability zone, or empty. A standby is placed in another zone than its primary.
    pub zone: String,
    /// Lease duration: how long after the node fails its partitions are taken over.
    /// It should be several times as long as a slow request to storage.
    pub lease: Duration,
    /// How many slots tasks are hashed into. Only the node that creates the cluster decides.
    pub slots: u32,
    /// How long a drain waits while other nodes make no progress with their warm-up. Then it hands the
    /// rest over cold.
    pub drain_timeout: Duration,
    /// For how long its slots are reserved for it after it has stopped or died.
    /// Zero, the default, is for a node whose disk cache does not outlast it.
    pub restart_timeout: Duration,
    /// The operator's word that a bucket of an earlier format is to be upgraded, which cannot be undone.
    pub may_upgrade: bool,
}

impl Config {
    /// `storage` for the requests that a lease depends on. A longer lease gives each more time.
    pub fn lease_storage(&self, storage: &Storage) -> Storage {
        storage.with_least_timeout(self.lease.mul_f64(ATTEMPT_LEASE_SHARE))
    }

    /// The defaults, for a node at `address`.
    pub fn new(address: String) -> Self {
        Self {
            address,
            zone: String::new(),
            lease: DEFAULT_LEASE,
            slots: DEFAULT_SLOTS,
            drain_timeout: DEFAULT_DRAIN_TIMEOUT,
            restart_timeout: Duration::ZERO,
            may_upgrade: false,
        }
    }
}

/// This node's membership. It renews the lease, follows the placement, plans when elected, and
/// joins again as a new member if it is revoked. Dropping it stops all that, as a crash would.
pub struct Member {
    shared: Arc<Shared>,
    _background: Spawned<()>,
}

impl Member {
    /// Starts joining, in the background, and has `bundles` follow the placement.
    ///
    /// # Panics
    /// If `config` has no slots or over 32,768, or a lease of under a millisecond.
    pub fn join(
        env: Env,
        storage: Storage,
        config: Config,
        host: Arc<dyn Host>,
        bundles: Bundles,
    ) -> Self {
        assert!(
            (1..=MAX_SLOTS).contains(&(config.slots as usize)) && config.lease.as_millis() > 0,
            "unusable: {config:?}"
        );
        let (changed, renew_now, beat_now) = (watch::Sender::new(0), Notify::new(), Notify::new());
        let state = ClusterState { joining_since: Some(env.now()), ..ClusterState::default() };
        let (state, cluster) = (state.into(), ClusterId::default());
        let (storage, review) = (config.lease_storage(&storage), Default::default());
        let shared = Shared {
            env,
            storage,
            config,
            bundles,
            state,
            review,
            cluster,
            changed,
            renew_now,
            beat_now,
        };
        let shared = Arc::new(shared);
        shared.connect_bundles();
        let background = shared.env.spawn({
            let shared = shared.clone();
            async move {
                let time_drain = async {
                    drain_progress::until_stalled(&shared).await;
                    tracing::warn!("other nodes are getting no warmer; handing the rest over cold");
                    shared.state.write().drain_timed_out = true;
                    shared.renew_now.notify_one();
                    std::future::pending().await
                };
                tokio::select! {
                    biased;
                    () = lease_renewal::until_drained(&shared, &*host) => {}
                    () = stripe_heartbeat::run(&shared) => {}
                    () = shared.poll() => {}
                    () = Planner::new(&shared).run() => {}
                    () = review::run(&shared, &*host) => {}
                    () = succession::sweep_loop(&shared) => {}
                    () = time_drain => {}
                }
                shared.update(|state| (state.left, state.planning) = (true, false));
            }
        });
        Self { shared, _background: background }
    }

    /// Completes once the node has a lease and is in the placement.
    pub async fn joined(&self) {
        self.shared.wait_for(|state| state.index.is_some() && self.lease_runs(state)).await;
    }

    /// Whether the node is in the placement, even if its lease has lapsed.
    pub fn is_admitted(&self) -> bool {
        self.shared.state.read().index.is_some()
    }

    /// Whether it has taken its share: a peer reached it long enough ago for all primaries to know, it
    /// has no trouble, and no slot is moving to it. A move waits for room that a small disk may never have,
    /// so moves count only for as long as a drain would wait for them.
    pub fn has_its_share(&self) -> bool {
        let Shared { env, config, state, .. } = &*self.shared;
        let state = state.read();
        let Some(since) = self.shared.proven_since(&state) else { return false };
        let is_target = state.placement.slots.iter().any(|slot| slot.target() == state.index);
        let introduction = config.lease.mul_f64(INTRODUCTION_SHARE);
        let wait = if is_target { config.drain_timeout.max(introduction) } else { introduction };
        env.now() - since >= wait && self.trouble() == wire::Trouble::None
    }

    /// Why the node should have no tasks.
    pub fn trouble(&self) -> wire::Trouble {
        self.shared.review.lock().trouble()
    }

    /// The reply to a peer's probe. `disk_read` is how long it has waited for a read of its disk cache,
    /// if that has a file.
    pub fn answer_probe(&self, probe: wire::Probe, disk_read: Option<Duration>) -> wire::Probe {
        review::answer(&self.shared, probe, disk_read)
    }

    /// The id that requests to this node, and from it to other members, must carry.
    pub fn cluster(&self) -> &ClusterId {
        &self.shared.cluster
    }

    /// Reads the placement now. That waits out an outage of storage.
    pub async fn refresh_placement(&self) {
        Box::pin(self.shared.refresh()).await;
    }

    /// By the newest placement seen, whether or not the lease runs.
    pub fn role(&self, task: &TaskId) -> Role {
        role(&self.shared.state.read(), task)
    }

    /// Whether the task's route names this node, as its primary or its standby. It names no move target.
    pub fn is_in_route(&self, task: &TaskId) -> bool {
        let state = self.shared.state.read();
        let own = state.placement.slot(task).zip(state.index);
        own.is_some_and(|(slot, member)| slot.primary == member || slot.standby == Some(member))
    }

    /// Rule 5: whether `term` is still current and the lease is valid now. Checked for every segment.
    pub fn may_write(&self, task: &TaskId, term: Term) -> bool {
        let state = self.shared.state.read();
        role(&state, task) == Role::Primary(term) && self.lease_runs(&state)
    }

    /// The number of the task's slot, once there is a placement. A slot's tasks move together.
    pub fn slot(&self, task: &TaskId) -> Option<u32> {
        self.shared.state.read().placement.slot_number(task)
    }

    /// The slots whose primary is this node, those being released included, by their numbers.
    pub fn primary_slots(&self) -> BTreeMap<u32, Term> {
        let state = self.shared.state.read();
        let slots =
            state.index.into_iter().flat_map(|member| state.placement.primary_slots(member));
        slots.map(|(number, slot)| (number, Term(slot.since))).collect()
    }

    /// The version of the placement in which a member last left, while the node is admitted.
    pub fn last_departure(&self) -> Option<u64> {
        let state = self.shared.state.read();
        state.index.map(|_| state.placement.admits_from)
    }

    /// Where the task lives, and a few members. Empty, at version 0, until the node has joined.
    pub fn route(&self, task: &TaskId) -> wire::Route {
        let (placement, lapsed) = {
            let state = self.shared.state.read();
            let lapsed = state.index.is_none() || !self.lease_runs(&state);
            (state.own_placement().cloned().unwrap_or_default(), lapsed)
        };
        let Some(slot) = placement.slot(task) else { return wire::Route::default() };
        // Starting from the primary spreads the clients' fallbacks over a large cluster.
        let (before, after) = placement.members.split_at(slot.primary as usize);
        let members = after.iter().chain(before).take(MEMBERS_IN_A_ROUTE);
        let zone = |member: u32| placement.members[member as usize].zone.clone();
        wire::Route {
            primary: placement.address(slot.primary).into(),
            standby: slot.standby.map_or("", |member| placement.address(member)).into(),
            primary_zone: zone(slot.primary),
            standby_zone: slot.standby.map(zone).unwrap_or_default(),
            version: placement.version,
            members: members.map(|member| member.address.clone()).collect(),
            cluster: placement.cluster,
            lapsed,
        }
    }

    /// The addresses that the primary keeps warm: the standby first, then the target of a move.
    pub fn followers(&self, task: &TaskId) -> Vec<String> {
        self.follower_members(task).into_iter().map(|(address, _)| address).collect()
    }

    /// The same, each with a number that differs once its node has restarted.
    pub fn follower_members(&self, task: &TaskId) -> Vec<(String, u64)> {
        let state = self.shared.state.read();
        let Some(placement) = state.own_placement() else { return Vec::new() };
        let Some(slot) = placement.slot(task) else { return Vec::new() };
        let target = slot.target().filter(|&to| to != slot.primary && Some(to) != slot.standby);
        let members =
            slot.standby.into_iter().chain(target).map(|at| &placement.members[at as usize]);
        members.map(|member| (member.address.clone(), member.id.random)).collect()
    }

    /// The follower that is to become the primary, while a move is planned.
    pub fn move_target(&self, task: &TaskId) -> Option<String> {
        let state = self.shared.state.read();
        let placement = state.own_placement()?;
        let moving = placement.slot(task)?.moving;
        let moving = moving.filter(|moving| moving.phase() != Phase::WarmingStandby)?;
        Some(placement.address(moving.to).into())
    }

    /// The move target, once this node has been told to release the task. The target takes over when
    /// this node reports it warm for each of the slot's tasks that is still loaded here.
    pub fn released_to(&self, task: &TaskId) -> Option<String> {
        let state = self.shared.state.read();
        let slot = state.placement.slot(task).filter(|slot| Some(slot.primary) == state.index)?;
        Some(state.placement.address(slot.release()?.to).into())
    }

    /// Renews the lease early, since a move waits for the node's next report.
    pub fn renew_now(&self) {
        self.shared.renew_now.notify_one();
    }

    /// The version of the newest placement seen. Wakes whenever a role or a route may have changed,
    /// and when a lease that had lapsed runs again.
    pub fn placement_version(&self) -> watch::Receiver<u64> {
        self.shared.changed.subscribe()
    }

    /// Makes the next drain that of a restart, if the node has a `restart_timeout`: it swaps roles with its
    /// standbys, and nothing is copied. A drain that has begun stays what it is.
    pub fn expect_restart(&self) {
        let mut state = self.shared.state.write();
        state.is_restarting |= !state.is_draining && !self.shared.config.restart_timeout.is_zero();
    }

    /// Asks for everything to be moved away, and completes once the node has left. The last node
    /// has nobody to hand over to, and just releases.
    pub async fn drain(&self) {
        self.shared.update(|state| state.is_draining = true);
        self.shared.renew_now.notify_one();
        self.shared.wait_for(|state| state.left).await;
    }

    /// The node's status, but for its `metrics`, which the caller fills in.
    pub fn status(&self) -> wire::NodeStatus {
        let state = self.shared.state.read();
        let members = state.own_placement().into_iter().flat_map(|placement| &placement.members);
        let review = self.shared.review.lock();
        let planned = state.troubles.iter().filter(|_| state.planning).map(|(at, it)| (at, *it));
        let own = (&self.shared.config.address, review.trouble());
        let troubles = planned.chain(review.peers_troubles()).chain([own]);
        let troubles = troubles.filter(|&(_, trouble)| trouble != wire::Trouble::None);
        wire::NodeStatus {
            troubles: troubles.map(|(at, trouble)| (at.clone(), trouble.into())).collect(),
            member: state.id.map(|id| id.to_string()).unwrap_or_default(),
            lease_running: self.lease_runs(&state),
            planner: state.planning,
            draining: state.is_draining,
            placement_version: state.placement.version,
            members: members.map(|member| member.address.clone()).collect(),
            zone: self.shared.config.zone.clone(),
            absent: state.own_placement().map(|it| it.absent_nodes()).unwrap_or_default(),
            metrics: Default::default(),
            cluster: state.cluster.unwrap_or(0),
            format: Format::NEWEST.number(),
            newest_format: Format::NEWEST.number(),
        }
    }

    /// Whether the placement in storage was corrupt or missing when it was last read.
    pub fn placement_is_lost(&self) -> bool {
        self.shared.state.read().is_lost
    }

    /// For how long the node has waited to be admitted. Zero until that is unusually long: it may have
    /// to wait out the longest lease of any member.
    pub fn stuck_joining_for(&self) -> Duration {
        let Shared { env, config, state, .. } = &*self.shared;
        let state = state.read();
        let leases = state.placement.members.iter().map(MemberEntry::lease);
        let longest = leases.fold(config.lease.max(state.longest_lease), Duration::max);
        let waited = state.joining_since.map(|since| env.now() - since);
        waited
            .filter(|&waited| waited >= longest.saturating_mul(STUCK_JOINING_LEASES))
            .unwrap_or_default()
    }

    fn lease_runs(&self, state: &ClusterState) -> bool {
        state.lease_ends.is_ahead(&self.shared.env)
    }
}

fn role(state: &ClusterState, task: &TaskId) -> Role {
    state
        .placement
        .slot(task)
        .zip(state.index)
        .map_or(Role::None, |(slot, member)| slot.role(member))
}
