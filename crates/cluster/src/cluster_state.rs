//! What one node knows of its cluster, shared by its background tasks and its callers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidemark_bundle::Bundles;
use tidemark_env::{Env, Instant};
use tidemark_protocol::wire::Trouble;
use tidemark_storage::{Object, Storage, Swap, Tag};
use tokio::sync::{Notify, watch};

use crate::Config;
use crate::constants::MAX_POLLS_PER_S;
use crate::format::UNKNOWN_FORMAT;
use crate::lease::MemberId;
use crate::lease_time::LeaseTime;
use crate::overlapping_retry::{if_found, retry_until_available};
use crate::placement::{self, Placement};
use crate::review::{Limits, RequestTimer, Review};

const REPAIR: &str = "run `tidemark reset-placement`";

/// The id of the cluster that last admitted a node. Clones share its updates.
#[derive(Clone, Default)]
pub struct ClusterId(Arc<AtomicU64>);

impl ClusterId {
    /// 0 until there is one.
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

pub(crate) struct Shared {
    pub env: Env,
    pub storage: Storage,
    pub config: Config,
    pub bundles: Bundles,
    pub state: RwLock<ClusterState>,
    /// `state` is never locked while this is.
    pub review: Mutex<Review>,
    /// As in `state`, but read without a lock.
    pub cluster: ClusterId,
    /// The placement's version. Also sent, unchanged, when the node's admission or lease changes.
    pub changed: watch::Sender<u64>,
    /// Brings the next renewal forward.
    pub renew_now: Notify,
    /// Starts the next round of heartbeats at once.
    pub beat_now: Notify,
}

#[derive(Default)]
pub(crate) struct ClusterState {
    /// The newest seen. It never goes back.
    pub placement: Arc<Placement>,
    pub tag: Option<Tag>,
    /// The version and the nonce of the last one that its bundles were given.
    pub followed: (u64, u64),
    /// Set while the node has a lease object that it has not lost.
    pub id: Option<MemberId>,
    /// The node's index among the placement's members, once it is admitted.
    pub index: Option<u32>,
    /// Since when `index` has been `None`.
    pub joining_since: Option<Instant>,
    /// The longest that it has seen meanwhile. It may have to wait that out, even if no placement lists it.
    pub longest_lease: Duration,
    /// When `index` was last set.
    pub admitted: Instant,
    /// The member that a peer's probe has last reached, and when one first did.
    pub reached: Option<(MemberId, Instant)>,
    /// While it plans: the members whose leases report a trouble, by their addresses.
    pub troubles: Vec<(String, Trouble)>,
    /// The cluster id of the last placement that listed the node.
    pub cluster: Option<u64>,
    /// The member that it expects to found a cluster, while the placement is not its own.
    pub founder: Option<MemberId>,
    /// While it is kept waiting: the members whose leases say that they cannot read the placement.
    pub blind: Vec<MemberId>,
    pub lease_ends: LeaseTime,
    /// When a round of heartbeats last ended, if storage has several.
    pub last_heartbeat: Option<Instant>,
    /// The node is the primary or the target of a slot that is being moved.
    pub moving: bool,
    pub planning: bool,
    /// It lists the leases, and times their silences.
    pub is_watching: bool,
    pub is_draining: bool,
    /// It drains only to restart, so others need not copy its replicas.
    pub is_restarting: bool,
    /// The drain has stopped waiting for other nodes to warm up.
    pub drain_timed_out: bool,
    /// The drain has finished.
    pub left: bool,
    /// The placement in storage was corrupt or missing when it was last read.
    pub is_lost: bool,
}

impl ClusterState {
    /// The placement, if its cluster has admitted this node. Any other may be a copy, whose
    /// addresses lead to another bucket's nodes.
    pub fn own_placement(&self) -> Option<&Arc<Placement>> {
        (self.cluster == Some(self.placement.cluster)).then_some(&self.placement)
    }
}

impl Shared {
    /// Changes the state, and wakes those who wait for it.
    pub fn update(&self, change: impl FnOnce(&mut ClusterState)) {
        let mut state = self.state.write();
        change(&mut state);
        let member = state.id.and_then(|id| state.placement.index_of(id));
        let mut moving = state.placement.slots.iter().filter(|slot| slot.moving.is_some());
        let involved = moving.any(|slot| Some(slot.primary) == member || slot.target() == member);
        if state.index.is_none() {
            state.admitted = self.env.now();
        }
        (state.index, state.moving) = (member, involved);
        let joining_since = state.joining_since.unwrap_or_else(|| self.env.now());
        state.joining_since = member.is_none().then_some(joining_since);
        if member.is_some() {
            state.longest_lease = Duration::ZERO;
            state.cluster = Some(state.placement.cluster);
            self.cluster.0.store(state.placement.cluster, Relaxed);
        }
        // Under the lock, so that no lease tells of a placement that the writer of bundles has not seen.
        if let Some(placement) = state.own_placement()
            && state.followed != (placement.version, placement.nonce)
        {
            self.bundles.follow(placement.roster());
            state.followed = (placement.version, placement.nonce);
        }
        self.changed.send_replace(state.placement.version);
    }

    /// Since when the node has been known to be within reach, or is taken to be: it may be alone, or its
    /// peers may send no probes.
    pub fn proven_since(&self, state: &ClusterState) -> Option<Instant> {
        state.index?;
        let reached = state.reached.filter(|&(id, _)| Some(id) == state.id).map(|(_, at)| at);
        let is_alone = state.placement.members.len() == 1;
        let is_due = self.env.now() - state.admitted >= Limits::of(self.config.lease).probation;
        reached.or((is_alone || is_due).then_some(state.admitted))
    }

    /// Waits for a `request` to storage, which counts toward the node's delay on that `timer`.
    pub async fn timed<T>(
        &self,
        timer: impl Fn(&mut Review) -> &mut RequestTimer,
        request: impl Future<Output = T>,
    ) -> T {
        let began = self.env.now();
        timer(&mut self.review.lock()).begin(began);
        let output = request.await;
        timer(&mut self.review.lock()).end(began, self.env.now());
        output
    }

    pub async fn wait_for(&self, condition: impl Fn(&ClusterState) -> bool) {
        let mut changed = self.changed.subscribe();
        while !condition(&self.state.read()) {
            changed.changed().await.expect("the sender is a part of self");
        }
    }

    /// Acts on a stored placement, if it is the newest seen. False if it is corrupt. Version `seen`
    /// was known before the read began, so a lower one means that storage has gone back.
    pub fn apply_placement(&self, object: Object, seen: u64) -> bool {
        let placement = match Placement::read(&object.bytes) {
            Ok(placement) => placement,
            Err(UNKNOWN_FORMAT) => {
                self.report_loss(
                    "the cluster's format is unknown to this release; upgrade this node",
                );
                return false;
            }
            Err(corruption) => {
                self.report_loss(&format!("the placement is corrupt: {corruption}; {REPAIR}"));
                return false;
            }
        };
        // The node joins all the same, so that its lease tells a reset which version to pass.
        let went_back = placement.version < seen;
        if went_back {
            self.report_loss("the placement has gone back to an older version");
        }
        self.update(|state| {
            state.is_lost = went_back;
            if placement.version >= state.placement.version {
                (state.placement, state.tag) = (Arc::new(placement), Some(object.tag));
            }
        });
        let state = self.state.read();
        if state.moving || state.is_draining || state.index.is_none() {
            self.renew_now.notify_one();
        }
        true
    }

    /// Reads the placement. True if the state is then at least as new as storage was at the call.
    pub async fn refresh(&self) -> bool {
        let (known, seen) = {
            let state = self.state.read();
            (state.tag.clone(), state.placement.version)
        };
        let get = || async {
            if_found(match &known {
                Some(tag) => self.storage.get_if_changed(placement::PATH, tag).await,
                None => self.storage.get(placement::PATH).await.map(Some),
            })
        };
        let read = retry_until_available(&self.env, self.config.lease, get);
        match self.timed(|review| &mut review.placement_reads, read).await {
            Some(Some(object)) => self.apply_placement(object, seen),
            None if known.is_some() => {
                self.report_loss(&format!("the placement has been deleted; {REPAIR}"));
                false
            }
            Some(None) | None => {
                self.state.write().is_lost = false;
                true
            }
        }
    }

    /// Compare-and-swap. Returns the object as it is afterwards, whoever won.
    pub async fn swap(&self, path: &str, expected: Option<&Tag>, bytes: Bytes) -> Option<Object> {
        let swap = || self.storage.swap(path, expected, bytes.clone());
        match retry_until_available(&self.env, self.config.lease, swap).await {
            Swap::Won(tag) => Some(Object { bytes, tag }),
            Swap::Lost(found) => found,
        }
    }

    fn report_loss(&self, how: &str) {
        if !std::mem::replace(&mut self.state.write().is_lost, true) {
            tracing::error!(path = placement::PATH, "{how}");
        }
    }

    /// Follows the placement, more closely while a move or a join waits for this node.
    pub async fn poll(&self) {
        loop {
            let asked = self.env.now();
            self.refresh().await;
            self.env.sleep_until(asked + self.poll_period()).await;
        }
    }

    fn poll_period(&self) -> Duration {
        let state = self.state.read();
        let (usual, eager) = (self.config.lease / 8, self.config.lease / 32);
        // All members may be moving slots at once, and they read one object.
        let fair = Duration::from_secs(1) * state.placement.members.len() as u32 / MAX_POLLS_PER_S;
        if state.moving || state.index.is_none() { fair.clamp(eager, usual) } else { usual }
    }
}
