//! Decides when and where a read runs: see `journal/scheduler.md`.
//!
//! A *light* read runs at once, on its connection's thread. It is small, and its task is within its share. Any other
//! is part of the node's *backlog*: it waits for a slot, holding only its request, and then runs on threads that give
//! way to light reads and to flushes. Jobs get equal shares of the slots, and so do the tasks of each.
//!
//! Streams are read all the while, so a backlog holds up no light read that is behind it in the socket. Only those
//! of [floods](super::floods) are stopped.

use std::cell::Cell;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::{Class, CpuAccount, Env, run_turn};
use tidemark_limits::{Ahead, Claim, FairQueue, Front, Ticket};
use tidemark_rpc::TURN;

use super::floods::StoppedStreams;
use super::{ReadRequest, StreamGate};
use crate::constants::{
    BACKLOG_MEMORY_DIVISOR, LEAST_SLOTS, LIGHT_BURST_COST, LIGHT_SHARES, MAX_LIGHT_COST,
    MAX_TASK_BACKLOG_COST, SLOT_COST, SLOTS_PER_THREAD,
};

thread_local! {
    /// For how long the backlog has run since this thread last offered its core to others.
    static BUSY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub(crate) struct Scheduler {
    /// A read holds as many permits as it costs, up to one slot's.
    slots: FairQueue<String>,
    /// A job floods if its waiting reads hold more.
    backlog_bytes: u64,
    /// The node is overloaded if more tasks wait than it has threads for them.
    threads: usize,
    stopped: Mutex<StoppedStreams>,
}

/// A read's right to run. The default is a light read's, which always has it.
#[derive(Default)]
pub(crate) struct Slot(Option<Box<Backlogged>>);

struct Backlogged {
    scheduler: Arc<Scheduler>,
    claim: Claim<String>,
    /// It came to an overloaded node, or with a flood.
    gives_way: bool,
    waiting: Option<Ticket>,
    running: Option<Front>,
    /// It has yet to give its slot up for the first time.
    holds_streams: bool,
}

impl Scheduler {
    pub fn new(threads: usize, memory_bytes: u64) -> Arc<Self> {
        let slots = (threads as u64 * SLOTS_PER_THREAD).max(LEAST_SLOTS);
        Arc::new(Self {
            slots: FairQueue::new(slots * SLOT_COST),
            backlog_bytes: memory_bytes / BACKLOG_MEMORY_DIVISOR,
            threads,
            stopped: Mutex::default(),
        })
    }

    /// If it is, its task is charged for it. The node `has_room` if a light read's lookups could begin.
    pub fn is_light(&self, read: &ReadRequest<'_>, has_room: bool) -> bool {
        let (task, cost) = ((read.job, read.task), read.cost());
        let is_within_share =
            || self.slots.try_pass(task, cost.div_ceil(LIGHT_SHARES), LIGHT_BURST_COST);
        // A read may wait a minute for its offset, and in the backlog it would hold more than its quota counts.
        cost <= MAX_LIGHT_COST && (read.may_wait_for_offset() || has_room && is_within_share())
    }

    /// Adds `read` to the backlog.
    pub fn queue(self: &Arc<Self>, gate: &Arc<StreamGate>, read: &ReadRequest<'_>) -> Slot {
        let (cost, size_bytes) = (read.cost(), read.size_bytes());
        // In this queue there is no light work to leave room for.
        let claim = Claim::new(Class::Upkeep, Some(read.job.into()), cost.min(SLOT_COST));
        let claim = Claim { task: read.task, cost, size_bytes, ..claim };
        let (ticket, ahead) = self.slots.join(claim.clone());
        let floods = self.is_flood(ahead);
        self.stopped.lock().note_arrival((read.job, read.task), floods.then_some(gate));
        Slot(Some(Box::new(Backlogged {
            scheduler: self.clone(),
            claim,
            gives_way: floods || ahead.tasks > self.threads,
            waiting: Some(ticket),
            running: None,
            holds_streams: true,
        })))
    }

    fn is_flood(&self, ahead: Ahead) -> bool {
        ahead.task_cost >= MAX_TASK_BACKLOG_COST || ahead.user_bytes >= self.backlog_bytes
    }
}

impl Slot {
    pub fn class(&self) -> Class {
        if self.0.is_some() { Class::Backlog } else { Class::Light }
    }

    /// Whether its thread should offer its core to others after each turn. That costs the thread most of its
    /// share of a full core, so a few tasks that are behind on a busy machine would never catch up.
    pub fn gives_way(&self) -> bool {
        self.0.as_ref().is_some_and(|read| read.gives_way)
    }

    /// Waits until the read may run. One that has given its slot up has paid for it already.
    pub async fn take(&mut self) {
        let Some(read) = self.0.as_mut().filter(|read| read.running.is_none()) else { return };
        let again = || read.scheduler.slots.join(Claim { cost: 0, ..read.claim.clone() }).0;
        let ticket = read.waiting.take().unwrap_or_else(again);
        read.running = Some(ticket.await);
    }

    /// Call it before the read waits for anything slower than the disk cache.
    pub fn give_up(&mut self) {
        let Some(read) = &mut self.0 else { return };
        (read.waiting, read.running) = (None, None);
        if std::mem::take(&mut read.holds_streams) {
            let (scheduler, job) = (&read.scheduler, &read.claim.user);
            let floods = |task| scheduler.is_flood(scheduler.slots.ahead(job, task));
            scheduler.stopped.lock().note_departure(job.as_ref().expect("it has one"), floods);
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.give_up();
    }
}

/// Runs a read of the backlog in turns, which count for its job's `account`.
pub(crate) fn in_turns<F: Future>(
    env: Env,
    (account, gives_way): (Option<CpuAccount>, bool),
    read: F,
) -> impl Future<Output = F::Output> {
    let mut read = Box::pin(read);
    poll_fn(move |cx| {
        env.work_for(account.as_ref());
        let began = env.now();
        let polled = run_turn(Class::Backlog, began + TURN, || read.as_mut().poll(cx));
        if gives_way {
            let busy = BUSY.take() + (env.now() - began);
            if busy < TURN { BUSY.set(busy) } else { env.yield_core() }
        }
        polled
    })
}
