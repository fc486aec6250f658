//! A partition for as long as this node holds it under one generation.
//!
//! A segment comes in through `ingest`, is judged by the `ledger`, and leaves for the tree through
//! `flush`. Then `followers` tells the standby, and the `floor` rises. `opening` judges new owners.
//! After a release, `handover` brings the next primary up to date.

mod floor;
mod flush;
mod followers;
mod handover;
mod ingest;
mod ledger;
mod opening;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidemark_cluster::{Role, Term};
use tidemark_env::Instant;
use tidemark_protocol::{Ceiling, Epoch, Incarnation, Offset, PartitionId, Reason, Refusal, wire};
use tidemark_tree::{PartitionMeta, UnflushedBatch, View, Writer};
use tokio::sync::Notify;

use self::floor::Floor;
use self::flush::Schedule;
pub(crate) use self::followers::FOLLOW_LIMIT;
use self::followers::Follower;
use self::ingest::Upload;
pub(crate) use self::ingest::{CROWDED_SHARE, Delivery};
use self::ledger::Ledger;
pub(crate) use self::ledger::unknown_store;
pub(crate) use self::opening::Opening;
use self::opening::tombstone;
use crate::context::{Context, Life};

/// The longest that any request may ask to wait.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// An open or a drop that is not durable by then is answered as unavailable, and goes on.
const SETTLE_LIMIT: Duration = Duration::from_secs(30);

pub(crate) struct PrimaryPartition {
    pub context: Arc<Context>,
    pub id: PartitionId,
    pub writer: Writer,
    /// The partition's count of work when this began. The planner is told only of what came since.
    pub work_before: u64,
    tenure: Term,
    state: Mutex<State>,
    /// Wakes requests that wait for an offset.
    pub changed: Notify,
    /// Wakes the flushing loop.
    pub flush_wanted: Notify,
    /// Wakes the loop that gives up on a slow standby.
    pub floor_waits: Notify,
    end_wanted: Notify,
}

pub(crate) struct State {
    pub ledger: Ledger<UnflushedBatch>,
    pub floor: Floor,
    pub schedule: Schedule,
    /// The floor in the last reply to the owner.
    pub floor_told: Offset,
    /// The end of the log at the last open.
    pub replay_end: Offset,
    /// The parts of a large segment that have come so far.
    pub upload: Option<Upload>,
    /// Compaction debt holds the next segment back until then.
    pub not_before: Instant,
    /// By their addresses.
    pub followers: BTreeMap<String, Follower>,
    pub ended: bool,
    /// It has ended with a release, and waits for the move target to load its last manifest.
    pub hands_over: bool,
}

impl PrimaryPartition {
    /// Runs until the tenure ends, another primary claims the tree, or [`PrimaryPartition::end`].
    pub fn start(
        context: Arc<Context>,
        id: PartitionId,
        tenure: Term,
        writer: Writer,
        work_before: u64,
    ) -> Arc<Self> {
        let head = writer.view().map(|view| view.meta().clone()).unwrap_or_default();
        let state = Mutex::new(State {
            floor: Floor::new(head.offset, context.config.standby_timeout),
            schedule: Schedule::new(&context.env),
            floor_told: head.offset,
            ledger: Ledger::new(head),
            replay_end: Offset::ZERO,
            upload: None,
            not_before: Instant::default(),
            followers: BTreeMap::new(),
            ended: false,
            hands_over: false,
        });
        let [changed, flush_wanted, floor_waits, end_wanted] = Default::default();
        let holding = Arc::new(Self {
            context,
            id,
            writer,
            work_before,
            tenure,
            state,
            changed,
            flush_wanted,
            floor_waits,
            end_wanted,
        });
        holding.context.env.detach(holding.clone().run());
        holding
    }

    async fn run(self: Arc<Self>) {
        tokio::select! {
            biased;
            () = self.end_wanted.notified() => {}
            () = self.context.reached(Life::Stopped) => {}
            () = self.tenure_ended() => {}
            () = self.writer.superseded() => {}
            error = self.keep_flushing() => tracing::warn!(partition = %self.id, "stopped holding: {error}"),
            never = self.keep_followers() => match never {},
        }
        let move_target = self.context.member.released_to(&self.id.task);
        {
            let mut state = self.state();
            (state.ended, state.hands_over) = (true, move_target.is_some());
        }
        self.changed.notify_waiters();
        if let Some(move_target) = move_target {
            tokio::select! {
                biased;
                () = self.context.reached(Life::Stopped) => {}
                () = self.hand_over(&move_target) => {}
            }
        }
    }

    async fn tenure_ended(&self) {
        let member = &self.context.member;
        let mut placement = member.placement_version();
        while member.role(&self.id.task) == Role::Primary(self.tenure)
            && placement.changed().await.is_ok()
        {}
    }

    pub fn end(&self) {
        self.end_wanted.notify_one();
    }

    pub fn tenure(&self) -> Term {
        self.tenure
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Rule 5: the state, but only while the lease runs, by the clock at this moment.
    pub fn leased_state(&self) -> Result<MutexGuard<'_, State>, Refusal> {
        let state = self.state();
        if state.ended || !self.context.member.may_write(&self.id.task, self.tenure) {
            return Err(self.context.not_primary(&self.id.task));
        }
        Ok(state)
    }

    /// Asks `check` after each change until it has a result. It is told when `limit` has passed,
    /// and must then give one.
    pub async fn wait_for<T>(
        &self,
        limit: Duration,
        mut check: impl FnMut(&mut State, bool) -> Result<Option<T>, Refusal>,
    ) -> Result<T, Refusal> {
        let env = &self.context.env;
        let deadline = env.now() + limit.min(LONGEST_WAIT);
        loop {
            let (changed, left) = (self.changed.notified(), deadline - env.now());
            if let Some(result) = check(&mut *self.leased_state()?, left.is_zero())? {
                return Ok(result);
            }
            let _ = env.timeout(left, changed).await;
        }
    }

    /// Rule 1: flushes what is applied and writes the new epoch in the same manifest, then answers.
    pub async fn open(&self, opening: &Opening) -> Result<wire::Description, Refusal> {
        let (epoch, offset) = {
            let mut state = self.leased_state()?;
            let head = opening.decide(state.ledger.applied())?;
            let opened = (head.epoch, head.offset);
            state.replay_end = opening.log_end;
            self.begin(&mut state, head);
            opened
        };
        let opened = |state: &mut State, late: bool| match state.ledger.check_epoch(epoch) {
            Ok(()) if state.ledger.durable().offset >= offset => Ok(Some(self.description(state))),
            Err(refusal) if refusal.reason() != Reason::Unavailable => Err(refusal),
            _ if late => Err(Refusal::new(Reason::Unavailable, "the open is not durable yet")),
            _ => Ok(None),
        };
        self.context.counters.opens.add(1);
        self.wait_for(SETTLE_LIMIT, opened).await
    }

    pub async fn drop_store(
        &self,
        incarnation: Incarnation,
        unless_owned: bool,
        ceiling: Option<Ceiling>,
    ) -> Result<(), Refusal> {
        {
            let mut state = self.leased_state()?;
            let head = state.ledger.applied().clone();
            if head.exists() && head.incarnation == incarnation {
                if unless_owned && head.owned {
                    return Err(Refusal::new(Reason::Fenced, "an owner has opened the partition"));
                }
                let ceiling = ceiling.or(head.ceiling);
                self.begin(&mut state, tombstone(&PartitionMeta { ceiling, ..head }));
            }
        }
        let gone = |state: &mut State, late| {
            let durable = state.ledger.durable();
            match (durable.exists() && durable.incarnation == incarnation, late) {
                (false, _) => Ok(Some(())),
                (true, false) => Ok(None),
                (true, true) => {
                    Err(Refusal::new(Reason::Unavailable, "the drop is not durable yet"))
                }
            }
        };
        self.wait_for(SETTLE_LIMIT, gone).await
    }

    fn begin(&self, state: &mut State, head: PartitionMeta) {
        if head != *state.ledger.applied() {
            state.ledger.begin(head);
            state.upload = None;
            self.changed.notify_waiters();
        }
        self.flush_now(state);
    }

    pub fn describe(&self) -> Result<wire::Description, Refusal> {
        Ok(self.description(&*self.leased_state()?))
    }

    /// Tells of no open that is not durable. Its epoch could yet be issued to another, and a claim
    /// to come after it would then pass for newer than it is.
    fn description(&self, state: &State) -> wire::Description {
        let (durable, applied) = (state.ledger.durable(), state.ledger.applied());
        let applied = if applied.incarnation == durable.incarnation && !applied.dropped {
            applied
        } else {
            durable
        };
        let view = self.writer.view();
        wire::Description {
            exists: durable.exists(),
            epoch: durable.epoch.0,
            incarnation: durable.incarnation.0,
            applied: applied.offset.0,
            durable: durable.offset.0,
            stream_time_ms: applied.stream_time.0,
            settings: Some(durable.settings.into()),
            changelog_id: durable.changelog.bytes().clone(),
            generation: self.writer.generation().0,
            runs: view.as_ref().map_or(0, |view| view.runs() as u32),
            stored_bytes: view.as_ref().map_or(0, View::stored_bytes),
            owned: durable.exists() && durable.owned,
            ceiling: durable.ceiling.map(Ceiling::into),
        }
    }

    pub async fn watch(&self, watch: &wire::Watch) -> Result<wire::Progress, Refusal> {
        let manifest_update = |state: &mut State, late| {
            state.ledger.check_epoch(Epoch(watch.epoch))?;
            if late
                || state.floor.offset().0 > watch.floor
                || state.ledger.applied().offset.0 != watch.applied
            {
                return Ok(Some(self.progress(state)));
            }
            if watch.flush {
                self.flush_for_owner(state);
            }
            Ok(None)
        };
        self.wait_for(Duration::from_millis(watch.wait_ms.into()), manifest_update).await
    }

    pub fn progress(&self, state: &mut State) -> wire::Progress {
        state.floor_told = state.floor.offset();
        wire::Progress {
            applied: state.ledger.applied().offset.0,
            durable: state.ledger.durable().offset.0,
            floor: state.floor.offset().0,
            placement_version: self.context.placement_version(),
        }
    }
}
