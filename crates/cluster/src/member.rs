//! A node's handle on its cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_env::{Env, Spawned};
use tidemark_protocol::{TaskId, wire};
use tidemark_storage::Storage;
use tokio::sync::{Notify, watch};

use crate::placement::{MAX_SLOTS, Phase};
use crate::planner::Planner;
use crate::view::{ClusterId, Shared, View};
use crate::{Role, Tenant, Tenure, renewal};

const MEMBERS_IN_A_ROUTE: usize = 8;

/// How a node takes part in its cluster.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where clients and other nodes reach it.
    pub address: String,
    /// How long each renewal lets it accept segments, and so how long its death goes unanswered.
    /// It should be several times as long as a slow request to storage.
    pub lease: Duration,
    /// How many slots tasks are hashed into. Only the node that creates the cluster decides.
    pub slots: u32,
    /// How long a drain waits, in all, for other nodes to warm up. Then it hands the rest over cold.
    pub drain_timeout: Duration,
}

impl Config {
    /// The defaults, for a node at `address`.
    pub fn new(address: String) -> Self {
        let (lease, drain_timeout) = (Duration::from_secs(4), Duration::from_secs(45));
        // A multiple of n × (n - 1) for up to ten nodes. So primaries and standbys are dealt evenly
        // even to a job whose tasks wrap around from the last slot to the first.
        Self { address, lease, slots: 5040, drain_timeout }
    }
}

/// This node's membership. It renews the lease, follows the placement, plans when elected, and
/// joins again as a new member if it is revoked. Dropping it stops all that, as a crash would.
pub struct Member {
    shared: Arc<Shared>,
    _background: Spawned<()>,
}

impl Member {
    /// Starts joining, in the background.
    ///
    /// # Panics
    /// If `config` has no slots or over 32,768, or a lease of under a millisecond.
    pub fn join(env: Env, storage: Storage, config: Config, tenant: Arc<dyn Tenant>) -> Self {
        assert!(
            (1..=MAX_SLOTS).contains(&(config.slots as usize)) && config.lease.as_millis() > 0,
            "unusable: {config:?}"
        );
        let (changed, renew_now) = (watch::Sender::new(0), Notify::new());
        let (view, cluster) = Default::default();
        let shared = Arc::new(Shared { env, storage, config, view, cluster, changed, renew_now });
        let background = shared.env.spawn({
            let shared = shared.clone();
            async move {
                tokio::select! {
                    biased;
                    () = renewal::until_drained(&shared, &*tenant) => {}
                    () = shared.poll() => {}
                    () = Planner::new(&shared).run() => {}
                }
                shared.update(|view| (view.left, view.planning) = (true, false));
            }
        });
        Self { shared, _background: background }
    }

    /// Completes once the node has a lease and is in the placement.
    pub async fn joined(&self) {
        self.shared.wait_for(|view| view.seat.is_some() && self.lease_runs(view)).await;
    }

    /// Whether the node is in the placement, even if its lease has lapsed.
    pub fn is_seated(&self) -> bool {
        self.shared.view.read().seat.is_some()
    }

    /// The id that requests to this node, and from it to other members, must carry.
    pub fn cluster(&self) -> &ClusterId {
        &self.shared.cluster
    }

    /// By the newest placement seen, whether or not the lease runs.
    pub fn role(&self, task: &TaskId) -> Role {
        role(&self.shared.view.read(), task)
    }

    /// Rule 5: the tenure goes on and the lease runs, by the clock at this moment. On every segment's path.
    pub fn may_write(&self, task: &TaskId, tenure: Tenure) -> bool {
        let view = self.shared.view.read();
        role(&view, task) == Role::Primary(tenure) && self.lease_runs(&view)
    }

    /// The number of the task's slot, once there is a placement. A slot's tasks move together.
    pub fn slot(&self, task: &TaskId) -> Option<u32> {
        self.shared.view.read().placement.slot_number(task)
    }

    /// The slots that the node holds or is releasing, by their numbers.
    pub fn held_slots(&self) -> BTreeMap<u32, Tenure> {
        let view = self.shared.view.read();
        let held = view.seat.into_iter().flat_map(|seat| view.placement.held_by(seat));
        held.map(|(number, slot)| (number, Tenure(slot.since))).collect()
    }

    /// The version of the placement in which a member last left, while the node has a seat.
    pub fn last_departure(&self) -> Option<u64> {
        let view = self.shared.view.read();
        view.seat.map(|_| view.placement.admits_from)
    }

    /// Where the task lives, and a few members. Empty, at version 0, until the node has joined.
    pub fn route(&self, task: &TaskId) -> wire::Route {
        let (placement, lapsed) = {
            let view = self.shared.view.read();
            let lapsed = view.seat.is_none() || !self.lease_runs(&view);
            (view.own_placement().cloned().unwrap_or_default(), lapsed)
        };
        let Some(slot) = placement.slot(task) else { return wire::Route::default() };
        // Starting from the primary spreads the clients' fallbacks over a large cluster.
        let (before, after) = placement.seats.split_at(slot.primary as usize);
        let members = after.iter().chain(before).take(MEMBERS_IN_A_ROUTE);
        wire::Route {
            primary: placement.address(slot.primary).into(),
            standby: slot.standby.map_or("", |seat| placement.address(seat)).into(),
            version: placement.version,
            members: members.map(|seat| seat.address.clone()).collect(),
            cluster: placement.cluster,
            lapsed,
        }
    }

    /// The addresses that the primary keeps warm: the standby first, then the target of a move.
    pub fn followers(&self, task: &TaskId) -> Vec<String> {
        let view = self.shared.view.read();
        let Some(placement) = view.own_placement() else { return Vec::new() };
        let Some(slot) = placement.slot(task) else { return Vec::new() };
        let target = slot.target().filter(|&to| to != slot.primary && Some(to) != slot.standby);
        slot.standby.into_iter().chain(target).map(|seat| placement.address(seat).into()).collect()
    }

    /// The follower that is to become the primary, while a move is planned.
    pub fn move_target(&self, task: &TaskId) -> Option<String> {
        let view = self.shared.view.read();
        let placement = view.own_placement()?;
        let moving = placement.slot(task)?.moving;
        let moving = moving.filter(|moving| moving.phase() != Phase::WarmingStandby)?;
        Some(placement.address(moving.to).into())
    }

    /// The move target, once this node has been told to release the task to it. The move target takes over when
    /// this node reports it warm for all of the slot's tasks that it still reports.
    pub fn released_to(&self, task: &TaskId) -> Option<String> {
        let view = self.shared.view.read();
        let slot = view.placement.slot(task).filter(|slot| Some(slot.primary) == view.seat)?;
        Some(view.placement.address(slot.release()?.to).into())
    }

    /// Renews the lease ahead of its time, since a move waits for the node's next report.
    pub fn renew_now(&self) {
        self.shared.renew_now.notify_one();
    }

    /// The version of the newest placement seen. Wakes whenever a role or a route may have changed,
    /// and when a lease that had lapsed runs again.
    pub fn placement_version(&self) -> watch::Receiver<u64> {
        self.shared.changed.subscribe()
    }

    /// Asks for everything to be moved away, and completes once the node has left. The last node
    /// has nobody to hand over to, and just releases.
    pub async fn drain(&self) {
        self.shared.view.write().draining_since.get_or_insert(self.shared.env.now());
        self.shared.renew_now.notify_one();
        self.shared.wait_for(|view| view.left).await;
    }

    /// The node's status, but for its `metrics`, which the caller fills in.
    pub fn status(&self) -> wire::NodeStatus {
        let view = self.shared.view.read();
        let seats = view.own_placement().into_iter().flat_map(|placement| &placement.seats);
        wire::NodeStatus {
            member: view.id.map(|id| id.to_string()).unwrap_or_default(),
            lease_running: self.lease_runs(&view),
            planner: view.planning,
            draining: view.is_draining(),
            placement_version: view.placement.version,
            members: seats.map(|seat| seat.address.clone()).collect(),
            metrics: Default::default(),
            cluster: view.cluster.unwrap_or(0),
        }
    }

    /// Whether the placement in storage was corrupt or missing when it was last read.
    pub fn placement_is_lost(&self) -> bool {
        self.shared.view.read().is_lost
    }

    fn lease_runs(&self, view: &View) -> bool {
        self.shared.env.now() < view.lease_ends
    }
}

fn role(view: &View, task: &TaskId) -> Role {
    view.placement.slot(task).zip(view.seat).map_or(Role::None, |(slot, seat)| slot.role(seat))
}
