//! Starts a primary after its claim, and runs its loops until its term ends.

use std::sync::Arc;

use tidemark_cluster::{Role, Term};
use tidemark_env::{Env, Pool};
use tidemark_protocol::PartitionId;
use tidemark_tree::Writer;
use tokio::sync::Semaphore;

use super::flush::Flusher;
use super::followers::{Followers, IsIdle};
use super::handover::hand_over;
use super::{PrimaryPartition, State};
use crate::Config;
use crate::counters::Counters;
use crate::lifecycle_phase::{Lifecycle, Phase};
use crate::membership::Membership;
use crate::slot_duties::SlotDuties;

pub(crate) struct TermRunner {
    pub env: Env,
    pub config: Arc<Config>,
    pub member: Arc<Membership>,
    pub duties: SlotDuties,
    pub lifecycle: Lifecycle,
    pub counters: Arc<Counters>,
    /// A permit for each partition that may be flushing.
    pub flushes: Semaphore,
}

impl TermRunner {
    /// The primary runs until the placement ends `term`, another node claims the tree, or
    /// [`PrimaryPartition::end`]. Its own task keeps it alive until then.
    pub fn start(
        self: &Arc<Self>,
        id: PartitionId,
        term: Term,
        writer: Writer,
        work_before: u64,
        is_idle: IsIdle,
    ) -> Arc<PrimaryPartition> {
        let durable = writer.view().map(|view| view.meta().clone()).unwrap_or_default();
        let duty = self.duties.watch(&self.member, &id.task);
        let state = State::new(&self.env, &self.config, durable, duty);
        let (env, member) = (self.env.clone(), self.member.clone());
        let primary =
            Arc::new(PrimaryPartition::new(env, member, id, term, writer, work_before, state));
        self.env.detach_on(Pool::Storage, self.clone().run(primary.clone(), is_idle));
        primary
    }

    async fn run(self: Arc<Self>, primary: Arc<PrimaryPartition>, is_idle: IsIdle) {
        let flusher = Flusher { env: &self.env, counters: &self.counters, primary: &primary };
        let followers = Arc::new(Followers {
            env: self.env.clone(),
            member: self.member.clone(),
            lifecycle: self.lifecycle.clone(),
            counters: self.counters.clone(),
            standby_timeout: self.config.standby_timeout,
            primary: primary.clone(),
            is_idle,
        });
        tokio::select! {
            biased;
            () = primary.end_wanted.notified() => {}
            () = self.lifecycle.reached(Phase::Stopped) => {}
            () = Self::term_ended(&primary) => {}
            () = primary.writer.superseded() => {}
            error = flusher.flush_loop(&self.flushes) => {
                tracing::warn!(partition = %primary.id, "stepped down as primary: {error}");
            }
            never = followers.placement_loop() => match never {},
        }
        let move_target = self.member.released_to(&primary.id.task);
        {
            let mut state = primary.state();
            (state.ended, state.hands_over) = (true, move_target.is_some());
        }
        primary.changed.notify_waiters();
        if let Some(move_target) = move_target {
            tokio::select! {
                biased;
                () = self.lifecycle.reached(Phase::Stopped) => {}
                // Boxed, to keep this rare path out of every primary's task.
                () = Box::pin(hand_over(&self.env, &self.member, &primary, &move_target)) => {}
            }
        }
    }

    async fn term_ended(primary: &PrimaryPartition) {
        let mut duty = primary.state().duty.clone();
        let _ = duty.wait_for(|duty| duty.role != Role::Primary(primary.term)).await;
    }
}
