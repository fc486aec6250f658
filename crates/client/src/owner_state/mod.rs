//! The state that a task shares with all that works for it, under one lock.
//!
//! Beside the partitions it has the `prefetched` answers, the reads that were `announced`, and the `wanted_snapshots`.

mod announced;
mod prefetched;
mod wanted_snapshots;

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Weak};

use futures::future::try_join_all;
use parking_lot::{Mutex, MutexGuard};
use tidemark_env::Instant;
use tidemark_protocol::{
    Ceiling, Epoch, Format, Incarnation, Offset, PartitionId, Settings, SnapshotId, wire,
};
use tidemark_rpc::StoreHandle;
use tokio::sync::Notify;

pub(crate) use self::prefetched::{Fetched, Kept, Prefetched, Purpose};
use self::wanted_snapshots::WantedSnapshots;
use crate::cache::{Budget, Swept};
use crate::constants::{BLOCKED_TICK, RETRIES};
use crate::partition::Partition;
use crate::route::{Call, Node, Router, Waiting};
use crate::shared::Shared;
use crate::{Checkpoint, Error, StoreIdentity};

pub(crate) struct Owner {
    pub(crate) client: Arc<Shared>,
    pub(crate) router: Arc<Router>,
    pub(crate) stores: Vec<Opened>,
    /// What reads name each of them by.
    pub(crate) handles: Vec<StoreHandle>,
    state: Mutex<State>,
    /// An import reads as fast as it can, so its tail is meant to be full.
    pub(crate) is_import: bool,
    /// Wakes whoever waits in [`Owner::until`].
    changed: Notify,
    /// Wakes the committer once the task has failed, and again once a store has refused it.
    pub(crate) failed: Notify,
}

/// One store, as its open left it.
pub(crate) struct Opened {
    pub(crate) id: PartitionId,
    /// The cluster's. It may have been raised since.
    pub(crate) format: Format,
    pub(crate) epoch: Epoch,
    pub(crate) incarnation: Incarnation,
    pub(crate) store_id: u64,
    /// Log compaction may have removed deletes below this offset, even if it is turned off by now.
    pub(crate) compacted_until: Offset,
    /// If the store has a predecessor, the log's start at the open. A replay may begin no later.
    pub(crate) latest_start: Option<Offset>,
    /// The checkpoint by which the open has resumed the store, if it needed one.
    pub(crate) resumed_by: Option<Checkpoint>,
    /// Log compaction may remove the records that have moved stream time, so each record carries it.
    pub(crate) logs_stream_time: bool,
    pub(crate) settings: Settings,
    pub(crate) ceiling: Option<Ceiling>,
    /// Wakes the store's sender.
    pub(crate) work: Notify,
}

impl Opened {
    pub(crate) fn identity(&self) -> StoreIdentity {
        StoreIdentity { incarnation: self.incarnation.0, store_id: self.store_id }
    }
}

pub(crate) struct State {
    /// One for each store.
    pub(crate) partitions: Vec<Partition>,
    /// For each store whose sender is holding commits back, the primary that they wait for.
    pub(crate) held_for: Vec<Option<Arc<Node>>>,
    pub(crate) position: Option<u64>,
    pub(crate) wanted_snapshots: WantedSnapshots,
    /// The commits and aborts that the log has yet to answer.
    pub(crate) unanswered: usize,
    pub(crate) prefetched: Prefetched,
    /// When the primary last refused a sender as busy.
    pub(crate) busy_at: Instant,
    /// Once set, every call fails with it.
    failure: Option<Error>,
    /// Why a store has refused this owner for good. Only that ends the senders.
    pub(crate) refusal: Option<Error>,
}

impl State {
    fn tail_bytes(&self) -> u64 {
        self.partitions.iter().map(|partition| partition.tail.size_bytes()).sum()
    }
}

/// A task's state, locked. Its caches may grow meanwhile: the eviction follows the unlocking.
pub(crate) struct Locked<'a> {
    state: MutexGuard<'a, State>,
    _evict: Evict<'a>,
}

struct Evict<'a>(&'a Budget);

impl Drop for Evict<'_> {
    #[inline]
    fn drop(&mut self) {
        self.0.evict();
    }
}

impl Deref for Locked<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl DerefMut for Locked<'_> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.state
    }
}

impl Swept for Owner {
    fn sweep(&self, store: usize, wanted_bytes: usize) -> Option<bool> {
        self.state.try_lock()?.partitions[store].cache.sweep(wanted_bytes)
    }
}

impl Owner {
    pub(crate) fn new(
        client: Arc<Shared>,
        router: Arc<Router>,
        stores: Vec<(Opened, Partition)>,
        is_import: bool,
    ) -> Arc<Self> {
        let (stores, partitions): (Vec<Opened>, _) = stores.into_iter().unzip();
        let handles = stores.iter().map(|store| client.nodes.handle(store.id.clone())).collect();
        let prefetched = Prefetched::new(client.env.random());
        let busy_at = Instant::default();
        let state = State {
            partitions,
            held_for: vec![None; stores.len()],
            position: None,
            wanted_snapshots: WantedSnapshots::default(),
            unanswered: 0,
            prefetched,
            busy_at,
            failure: None,
            refusal: None,
        };
        let (state, changed, failed) = (Mutex::new(state), Notify::new(), Notify::new());
        let owner =
            Arc::new(Self { client, router, stores, handles, state, is_import, changed, failed });
        let swept: Weak<Self> = Arc::downgrade(&owner);
        owner.client.cache.register(&(swept as _), owner.stores.len());
        owner
    }

    /// The state, even if the task has failed.
    #[inline]
    pub(crate) fn state(&self) -> Locked<'_> {
        Locked { state: self.state.lock(), _evict: Evict(&self.client.cache) }
    }

    /// The state, unless the task has failed.
    #[inline]
    pub(crate) fn lock(&self) -> Result<Locked<'_>, Error> {
        let state = self.state();
        match &state.failure {
            None => Ok(state),
            Some(failure) => Err(failure.clone()),
        }
    }

    /// The state, unless a store has refused this owner.
    pub(crate) fn lock_to_send(&self) -> Result<Locked<'_>, Error> {
        let state = self.state();
        state.refusal.clone().map_or(Ok(state), Err)
    }

    /// Fails the task's calls from now on. Gives the first failure, which may be an earlier one.
    ///
    /// The senders go on: a tail has only confirmed records, and a store that has a newer owner refuses them.
    pub(crate) fn fail(&self, error: Error) -> Error {
        let failure = self.state().failure.get_or_insert(error).clone();
        self.changed.notify_waiters();
        self.failed.notify_one();
        failure
    }

    /// As [`Owner::fail`], for a store's refusal. It also ends the senders.
    pub(crate) fn fail_refused(&self, error: Error) -> Error {
        let failure = self.fail(error.clone());
        self.state().refusal.get_or_insert(error);
        self.failed.notify_one();
        self.stores.iter().for_each(|store| store.work.notify_one());
        failure
    }

    /// Changes the state, and does what follows from the tails' new size.
    pub(crate) fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state();
        let before_bytes = state.tail_bytes();
        let outcome = change(&mut state);
        let tail_bytes = state.tail_bytes();
        self.client.metrics.tail_bytes.add(tail_bytes);
        self.client.metrics.tail_bytes.subtract(before_bytes);
        if tail_bytes >= self.client.config.tail_bytes / 2 {
            // A store with a small share would free little, at the price of a tiny file.
            let worthwhile_bytes = tail_bytes / (4 * self.stores.len().max(1) as u64);
            for (partition, store) in state.partitions.iter_mut().zip(&self.stores) {
                if partition.tail.size_bytes() >= worthwhile_bytes && partition.tail.relieve() {
                    store.work.notify_one();
                }
            }
        }
        drop(state);
        self.changed.notify_waiters();
        outcome
    }

    /// Has all stores take a snapshot where their tails end.
    pub(crate) fn take_snapshot(&self, state: &mut State, id: SnapshotId) {
        for (partition, store) in state.partitions.iter_mut().zip(&self.stores) {
            partition.tail.take_snapshot(id);
            store.work.notify_one();
        }
    }

    /// Waits until the state is `ready`, or the task has failed.
    pub(crate) async fn until(&self, ready: impl Fn(&State) -> bool) -> Result<(), Error> {
        loop {
            let changed = self.changed.notified();
            if ready(&*self.lock()?) {
                return Ok(());
            }
            changed.await;
        }
    }

    /// Has all that is committed made durable, and waits for that.
    pub(crate) async fn flush(&self) -> Result<(), Error> {
        self.lock()?.partitions.iter_mut().for_each(|partition| partition.tail.flush());
        self.stores.iter().for_each(|store| store.work.notify_one());
        let is_durable = |Partition { tail, .. }: &_| tail.durable() == tail.offsets().committed;
        self.until(|state| state.partitions.iter().all(is_durable)).await
    }

    /// Fails if an operator has taken back what a store has reported durable. It outlasts any outage.
    pub(crate) async fn confirm_durable(&self) -> Result<(), Error> {
        try_join_all((0..self.stores.len()).map(|store| self.confirm_store(store))).await.map(drop)
    }

    async fn confirm_store(&self, store: usize) -> Result<(), Error> {
        let (id, mut backoff) = (&self.stores[store].id, RETRIES);
        loop {
            let reported = self.lock()?.partitions[store].tail.durable();
            let error = match self.client.describe(id).await {
                Ok(found) if Offset(found.durable) >= reported => return Ok(()),
                Ok(found) => Error::Fenced(format!(
                    "{id} was dropped or restored, from offset {reported} to {}; open the task again",
                    found.durable
                )),
                Err(Error::Retry(_)) => {
                    backoff.wait(&self.client.env).await;
                    continue;
                }
                Err(error) => error,
            };
            return Err(self.fail_refused(error));
        }
    }

    /// What the primary should tell operators, if `store` has committed more than `sent` or the
    /// tails are full.
    pub(crate) fn backlog(&self, store: usize, sent: Offset) -> Option<wire::Backlog> {
        let state = self.state();
        let committed = state.partitions[store].tail.offsets().committed;
        let blocked = state.tail_bytes() >= self.client.config.tail_bytes.max(1);
        (blocked || committed > sent).then_some(wire::Backlog { committed: committed.0, blocked })
    }

    /// Waits while the tails are full.
    pub(crate) async fn room(&self) -> Result<(), Error> {
        let Shared { env, config, metrics, .. } = &*self.client;
        let has_room = |state: &State| state.tail_bytes() < config.tail_bytes.max(1);
        if has_room(&*self.lock()?) {
            return Ok(());
        }
        let (since, mut counted_ms, mut said) = (env.now(), 0, false);
        let _waiting = Waiting::begin(&self.router, Call::FullTail, since);
        loop {
            let outcome = env.timeout(BLOCKED_TICK, self.until(has_room)).await;
            let blocked_ms = (env.now() - since).as_millis() as u64;
            metrics.blocked_ms.add(blocked_ms - std::mem::replace(&mut counted_ms, blocked_ms));
            if let Ok(outcome) = outcome {
                return outcome;
            }
            if !std::mem::replace(&mut said, true) && !self.is_import {
                let task = &self.router.task;
                tracing::warn!(%task, "the tail is full: waiting for the store to flush");
            }
        }
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.client.metrics.tail_bytes.subtract(self.state.get_mut().tail_bytes());
    }
}
