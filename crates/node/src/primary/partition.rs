//! A primary's state, which its requests and its loops share under one lock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tidemark_cluster::{Role, Term};
use tidemark_env::{Env, Instant};
use tidemark_protocol::{Epoch, Incarnation, Offset, PartitionId, Refusal, SnapshotId, wire};
use tidemark_tree::{PartitionMeta, UnflushedBatch, Writer};
use tokio::sync::{Notify, watch};

use super::flush::Flush;
use super::flush_schedule::FlushSchedule;
use super::named_snapshots::WantedSnapshot;
use super::offsets::Offsets;
use super::snapshots::PendingSnapshots;
use super::tail_floor::Floor;
use super::upload::Upload;
use crate::Config;
use crate::constants::{MAX_WAIT, UPLOAD_TIMEOUT};
use crate::membership::Membership;
use crate::slot_duties::Duty;

pub(crate) struct PrimaryPartition {
    pub id: PartitionId,
    pub term: Term,
    pub writer: Writer,
    /// The replica's work counter when the term began. The planner is told only of later work.
    pub work_before: u64,
    pub(super) env: Env,
    pub(super) member: Arc<Membership>,
    state: Mutex<State>,
    /// Wakes requests that wait for an offset.
    pub(super) changed: Notify,
    /// Wakes the flush loop.
    pub(super) flush_wanted: Notify,
    /// Wakes the loop that times out a slow standby.
    pub(super) floor_waits: Notify,
    pub(super) end_wanted: Notify,
}

pub(crate) struct State {
    pub offsets: Offsets<UnflushedBatch>,
    pub floor: Floor,
    pub schedule: FlushSchedule,
    /// The flushes that snapshots have sealed, and that have yet to begin. Oldest first.
    pub(super) sealed: VecDeque<Flush>,
    pub(super) snapshots: PendingSnapshots,
    pub(super) wanted_snapshot: Option<Box<WantedSnapshot>>,
    /// The floor in the last reply to the owner.
    pub(super) floor_told: Offset,
    /// Found once for each durable position, since that visits every file.
    file_bounds: Option<((Incarnation, Offset), wire::FileBounds)>,
    /// The end of the log at the last open.
    pub(super) replay_end: Offset,
    /// The store id that this primary has last made.
    pub(super) own_store_id: u64,
    /// The parts of a multipart segment that have come so far.
    pub(super) upload: Option<Upload>,
    /// How long they wait for the next.
    pub(super) upload_timeout: Duration,
    /// Compaction debt stalls the next segment until then.
    pub(super) stalled_until: Instant,
    /// Until then the owner is told that the partition has external readers.
    pub(super) has_readers_until: Instant,
    pub(super) duty: watch::Receiver<Duty>,
    /// The followers and the move target of the duty that it has last acted on.
    pub(super) fed: (Vec<(String, u64)>, Option<String>),
    /// With their addresses.
    pub(super) followers: SmallVec<[(String, Follower); 1]>,
    pub ended: bool,
    /// The term has ended with a release, and the move target has yet to load the last manifest.
    pub(super) hands_over: bool,
}

/// What a primary last heard from its standby or its move target.
#[derive(Clone, Copy, Default)]
pub(crate) struct Follower {
    /// It is warm, and loads manifests about as fast as they come.
    pub caught_up: bool,
    /// The position of the last manifest that it loaded.
    pub loaded: Option<(Incarnation, Offset)>,
    /// That manifest is a tombstone.
    pub has_tombstone: bool,
}

impl State {
    /// `durable` is what the claimed manifest says.
    pub(super) fn new(
        env: &Env,
        config: &Config,
        durable: PartitionMeta,
        duty: watch::Receiver<Duty>,
    ) -> Self {
        Self {
            floor: Floor::new(durable.offset, config.standby_timeout),
            schedule: FlushSchedule::new(env, config.flush_bytes, config.flush_age),
            sealed: VecDeque::new(),
            snapshots: PendingSnapshots::default(),
            wanted_snapshot: None,
            floor_told: durable.offset,
            offsets: Offsets::new(durable),
            file_bounds: None,
            replay_end: Offset::ZERO,
            own_store_id: 0,
            upload: None,
            upload_timeout: UPLOAD_TIMEOUT,
            stalled_until: Instant::default(),
            has_readers_until: Instant::default(),
            duty,
            fed: Default::default(),
            followers: SmallVec::new(),
            ended: false,
            hands_over: false,
        }
    }

    pub fn follower(&self, address: &str) -> Option<Follower> {
        self.followers.iter().find(|(at, _)| at == address).map(|&(_, follower)| follower)
    }

    pub(super) fn set_follower(&mut self, address: &str, follower: Follower) {
        match self.followers.iter_mut().find(|(at, _)| at == address) {
            Some((_, known)) => *known = follower,
            None => self.followers.push((address.to_owned(), follower)),
        }
    }

    /// As it is sent.
    pub(super) fn last_durable_snapshot(&self) -> u64 {
        SnapshotId::number_or_zero(self.offsets.durable().last_snapshot)
    }

    /// Whether the owner is still replaying once it has come to `offset`.
    pub(super) fn is_replaying(&self, offset: Offset) -> bool {
        offset < self.offsets.applied().ready_at.max(self.replay_end)
    }
}

impl PrimaryPartition {
    pub(super) fn new(
        env: Env,
        member: Arc<Membership>,
        id: PartitionId,
        term: Term,
        writer: Writer,
        work_before: u64,
        state: State,
    ) -> Self {
        let [changed, flush_wanted, floor_waits, end_wanted] = Default::default();
        Self {
            id,
            term,
            writer,
            work_before,
            env,
            member,
            state: Mutex::new(state),
            changed,
            flush_wanted,
            floor_waits,
            end_wanted,
        }
    }

    /// Ends the term early, though the placement still names this node.
    pub fn end(&self) {
        self.end_wanted.notify_one();
    }

    pub async fn end_and_wait(&self) {
        self.end();
        loop {
            let changed = self.changed.notified();
            if self.state().ended {
                return;
            }
            changed.await;
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Rule 5: the state, but only while the lease runs, by the clock at this moment.
    pub(super) fn leased_state(&self) -> Result<MutexGuard<'_, State>, Refusal> {
        let state = self.state();
        if state.ended || !self.member.may_write(&self.id.task, self.term) {
            return Err(self.member.not_primary(&self.id.task));
        }
        Ok(state)
    }

    /// Calls `check` after each change until it has a result. Its second argument says that `timeout`
    /// has passed, and then it must return one.
    pub async fn wait_for<T>(
        &self,
        timeout: Duration,
        mut check: impl FnMut(&mut State, bool) -> Result<Option<T>, Refusal>,
    ) -> Result<T, Refusal> {
        let deadline = self.env.now() + timeout.min(MAX_WAIT);
        loop {
            let (changed, left) = (self.changed.notified(), deadline - self.env.now());
            if let Some(result) = check(&mut *self.leased_state()?, left.is_zero())? {
                return Ok(result);
            }
            let _ = self.env.timeout(left, changed).await;
        }
    }

    /// A long poll: answers once the floor, the applied offset or the last snapshot differs from what the owner knows.
    pub async fn watch(&self, watch: &wire::Watch) -> Result<wire::Progress, Refusal> {
        let moved = |state: &mut State, late| {
            state.offsets.check_epoch(Epoch(watch.epoch))?;
            if late
                || state.floor.offset().0 > watch.floor
                || state.offsets.applied().offset.0 != watch.applied
                || watch.last_snapshot.is_some_and(|known| known != state.last_durable_snapshot())
                || state.has_untold_request()
            {
                return Ok(Some(self.progress(state)));
            }
            if watch.flush {
                self.flush_for_owner(state);
            }
            Ok(None)
        };
        self.wait_for(Duration::from_millis(watch.wait_ms.into()), moved).await
    }

    pub(super) fn progress(&self, state: &mut State) -> wire::Progress {
        state.floor_told = state.floor.offset();
        let placement_version = state.duty.borrow().since;
        wire::Progress {
            applied: state.offsets.applied().offset.0,
            durable: state.offsets.durable().offset.0,
            floor: state.floor.offset().0,
            placement_version,
            file_bounds: self.file_bounds(state),
            last_snapshot: state.last_durable_snapshot(),
            wanted_snapshot: self.tell_request(state),
        }
    }

    /// Those of the durable offset, unless a commit is being taken in.
    fn file_bounds(&self, state: &mut State) -> Option<wire::FileBounds> {
        let position = |meta: &PartitionMeta| (meta.incarnation, meta.offset);
        let durable = position(state.offsets.durable());
        if state.file_bounds.as_ref().is_none_or(|(at, _)| *at != durable) {
            let view = self.writer.view().filter(|view| position(view.meta()) == durable);
            state.file_bounds = view.map(|view| (durable, view.file_bounds()));
        }
        state.file_bounds.as_ref().map(|(_, bounds)| bounds.clone())
    }

    pub fn flush_now(&self, state: &mut State) {
        state.schedule.make_due();
        self.flush_wanted.notify_one();
    }

    /// An owner asks for a flush with every request while its tail is long. That is ignored while a
    /// flush runs or the owner has not heard of the last one: another would only make a tiny run.
    pub(super) fn flush_for_owner(&self, state: &mut State) {
        state.schedule.note_owner_request(self.env.now());
        if !state.schedule.is_flushing() && state.floor_told == state.offsets.durable().offset {
            self.flush_now(state);
        }
    }

    /// Completes once all that is applied now is durable, or the term has ended.
    pub async fn flush_applied(&self) {
        let applied = {
            let mut state = self.state();
            self.flush_now(&mut state);
            state.offsets.applied().offset
        };
        let durable = |state: &mut State, late| {
            Ok((late || state.offsets.durable().offset >= applied).then_some(()))
        };
        let _ = self.wait_for(MAX_WAIT, durable).await;
    }

    /// Whether the partition exists, or its drop or a change to its snapshots is not yet durable.
    pub fn exists(&self) -> bool {
        let State { offsets, snapshots, .. } = &*self.state();
        let is_writing =
            !offsets.is_settled() || snapshots.has_updates() || self.writer.copier().is_receiving();
        offsets.applied().exists() || offsets.durable().exists() || is_writing
    }

    /// Whether the partition is dropped, and a follower may not have heard so.
    pub fn has_untold_followers(&self) -> bool {
        let (followers, state) = (self.member.followers(&self.id.task), self.state());
        let is_told = |address: &String| state.follower(address).is_some_and(|it| it.has_tombstone);
        state.offsets.durable().dropped && !followers.iter().all(is_told)
    }

    /// The followers that a move need not wait for. `None` once the term and its handover are over.
    pub fn ready_followers(&self) -> Option<Vec<String>> {
        // From the placement, since the term's own task may not have seen the release yet.
        let is_released = self.member.role(&self.id.task) != Role::Primary(self.term);
        let due =
            (self.member.follower_members(&self.id.task), self.member.move_target(&self.id.task));
        let state = self.state();
        // Nor a new move. What a follower has said as the standby does not hold for it as the target.
        if !is_released && !state.ended && state.fed != due {
            return Some(Vec::new());
        }
        let durable = state.offsets.durable();
        let least = is_released.then_some((durable.incarnation, durable.offset));
        let ready = state.followers.iter().filter(|(_, it)| it.caught_up && it.loaded >= least);
        (!state.ended || state.hands_over).then(|| ready.map(|(at, _)| at.clone()).collect())
    }
}
