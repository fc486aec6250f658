//! Decides when and where a read runs, and with how much memory: see `journal/scheduler.md`.
//!
//! All running reads share one fixed pool, which counts the small blocks and the results that they may hold.
//! A *light* read takes its part at once, and runs on its connection's thread. It is small, and its task is within its
//! share. Any other is part of the node's *backlog*: it waits for its part, holding only its
//! request, and then runs on threads that give way to light reads and to flushes. Jobs get equal shares, and so do
//! the tasks of each.
//!
//! Nothing waits for the pool while it holds some of it. A read that cannot grow runs smaller waves, or replies with
//! what it has.
//!
//! Streams are read all the while, so a backlog holds up no light read that is behind it in the socket. Only those
//! of [floods](super::floods) are stopped.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_env::Class;
use tidemark_limits::{Ahead, Claim, FairQueue, Front, MemoryLedger, Ticket};

use super::floods::StoppedStreams;
use super::{ReadRequest, StreamGate};
use crate::constants::{
    BACKLOG_MEMORY_DIVISOR, BLOCK_BUFFER_BYTES, CATCH_UP_COST, LEAST_SLOTS, LIGHT_BURST_COST,
    LIGHT_SHARES, MAX_LIGHT_COST, MAX_TASK_BACKLOG_COST, RUNNING_MEMORY_SHARE, SHORTAGE_POOL_PART,
    SHORTAGE_RESERVE_PART, SLOT_COST, SLOTS_PER_THREAD, USUAL_RANGE_BLOCKS, WAVE_FREE_PART,
};

pub(crate) struct Scheduler {
    /// A permit for each block.
    pool: FairQueue<String>,
    /// What a large read of the backlog begins with. So only a few run for each thread, and their order counts.
    slot_blocks: u64,
    /// A job floods if its waiting reads hold more.
    backlog_bytes: u64,
    /// The node is overloaded if more tasks wait than it has threads for them.
    threads: usize,
    stopped: Mutex<StoppedStreams>,
    ledger: MemoryLedger,
}

/// A read's part of the pool, and its place in the backlog. The default is a light read's, before it has any.
#[derive(Default)]
pub(crate) struct Slot {
    held: Option<Front>,
    /// As of its last wave.
    permits_per_block: u64,
    queued: Option<Box<Queued>>,
}

struct Queued {
    scheduler: Arc<Scheduler>,
    claim: Claim<String>,
    /// It came to an overloaded node, or with a flood.
    gives_way: bool,
    waiting: Option<Ticket>,
    /// It has yet to give its slot up for the first time.
    holds_streams: bool,
}

/// The blocks that a read's next wave needs.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    /// For the results of earlier waves.
    pub kept: u64,
    /// For one lookup.
    pub least: u64,
    /// For all that it has to do.
    pub most: u64,
}

impl Scheduler {
    pub fn new(threads: usize, memory_bytes: u64, ledger: MemoryLedger) -> Arc<Self> {
        let blocks =
            memory_bytes / RUNNING_MEMORY_SHARE.1 * RUNNING_MEMORY_SHARE.0 / BLOCK_BUFFER_BYTES;
        let (pool, slots) = (FairQueue::new(blocks), threads as u64 * SLOTS_PER_THREAD);
        Arc::new(Self {
            slot_blocks: (pool.capacity_of_backlog() / slots.max(LEAST_SLOTS)).max(1),
            pool,
            backlog_bytes: memory_bytes / BACKLOG_MEMORY_DIVISOR,
            threads,
            stopped: Mutex::default(),
            ledger,
        })
    }

    /// If it is, its task is charged for it.
    pub fn is_light(&self, read: &ReadRequest<'_>) -> bool {
        let (task, cost) = ((read.job, read.task), read.cost());
        let is_within_share =
            || self.pool.try_pass(task, cost.div_ceil(LIGHT_SHARES), LIGHT_BURST_COST);
        let has_room = || self.pool.available_to(Class::Light) > 0;
        // A read may wait a minute for its offset, and in the backlog it would hold more than its quota counts.
        cost <= MAX_LIGHT_COST && (read.may_wait_for_offset() || has_room() && is_within_share())
    }

    /// Adds `read` to the backlog. If it costs less than a slot, it shares one with others.
    pub fn queue(self: &Arc<Self>, gate: &Arc<StreamGate>, read: &ReadRequest<'_>) -> Slot {
        let (job, task, cost, size_bytes) = (read.job, read.task, read.cost(), read.size_bytes());
        let blocks = (read.lookups + read.ranges * USUAL_RANGE_BLOCKS) as u64;
        let blocks = (self.slot_blocks * cost / SLOT_COST).max(blocks).clamp(1, self.slot_blocks);
        let claim = Claim::new(Class::Backlog, Some(job.into()), blocks);
        let is_nearly_light = self.pool.ahead(&claim.user, task).task_cost + cost <= CATCH_UP_COST;
        let discount = if is_nearly_light { cost - cost.div_ceil(LIGHT_SHARES) } else { 0 };
        let claim = Claim { task, cost, discount, size_bytes, ..claim };
        let (ticket, ahead) = self.pool.join(claim.clone());
        let floods = self.is_flood(ahead);
        self.stopped.lock().note_arrival((job, task), floods.then_some(gate));
        let queued = Queued {
            scheduler: self.clone(),
            // It has paid, however often it waits again.
            claim: Claim { cost: 0, discount: 0, ..claim },
            gives_way: floods || ahead.tasks > self.threads,
            waiting: Some(ticket),
            holds_streams: true,
        };
        Slot { held: None, permits_per_block: 1, queued: Some(queued.into()) }
    }

    /// Gives the blocks that the next wave of a task's read may have. `None` if it has to reply with its results
    /// so far. It leaves room for others, so that the large reads of a backlog run side by side.
    pub async fn reserve(
        &self,
        slot: &mut Slot,
        (job, task): (&str, u32),
        need: Need,
    ) -> Option<u64> {
        let class = slot.class();
        loop {
            slot.permits_per_block = self.permits_per_block();
            let [kept, least, most] = [0, need.least, need.most]
                .map(|blocks| (need.kept + blocks) * slot.permits_per_block);
            let least = least.min(self.pool.capacity());
            let spare = self.pool.available_to(class) / WAVE_FREE_PART;
            let wanted = (slot.permits() + spare).min(most).max(least);
            if let more @ 1.. = wanted.saturating_sub(slot.permits())
                && let Some(more) = self.pool.try_enter_as(class, more)
            {
                slot.held = Some(more.with(slot.held.take()));
            }
            if slot.permits() >= least {
                return Some(slot.permits().saturating_sub(kept) / slot.permits_per_block);
            } else if kept > 0 {
                return None;
            }
            slot.held = None;
            let claim = match &slot.queued {
                Some(it) => Claim { permits: it.claim.permits.max(least), ..it.claim.clone() },
                None => Claim { task, ..Claim::new(class, Some(job.into()), least) },
            };
            slot.held = Some(self.pool.join(claim).0.await);
        }
    }

    /// The ledger learns of the pool's blocks by measuring. Once it has nearly run out, only a part of the pool is used.
    fn permits_per_block(&self) -> u64 {
        let least_bytes = self.ledger.reserve_bytes() / SHORTAGE_RESERVE_PART;
        // Downloads and compactions are granted much that they never fill at once.
        let free_bytes = self.ledger.free_bytes() + self.ledger.promised_bytes();
        if free_bytes < least_bytes as i64 { SHORTAGE_POOL_PART } else { 1 }
    }

    fn is_flood(&self, ahead: Ahead) -> bool {
        ahead.task_cost >= MAX_TASK_BACKLOG_COST || ahead.user_bytes >= self.backlog_bytes
    }
}

impl Slot {
    pub fn class(&self) -> Class {
        if self.queued.is_some() { Class::Backlog } else { Class::Light }
    }

    fn permits(&self) -> u64 {
        self.held.as_ref().map_or(0, Front::permits)
    }

    /// Whether its thread should offer its core to others after each turn. That costs the thread most of its
    /// share of a full core, so a few tasks that are behind on a busy machine would never catch up.
    pub fn gives_way(&self) -> bool {
        self.queued.as_ref().is_some_and(|queued| queued.gives_way)
    }

    /// Waits until a read of the backlog may run.
    pub async fn take(&mut self) {
        let Some(queued) = self.queued.as_mut().filter(|_| self.held.is_none()) else { return };
        let again = || queued.scheduler.pool.join(queued.claim.clone()).0;
        self.held = Some(queued.waiting.take().unwrap_or_else(again).await);
    }

    /// Gives back what it has beyond `blocks`, and beyond what the backlog has let it begin with.
    pub fn shrink_to(&mut self, blocks: u64) {
        let least = self.queued.as_ref().map_or(0, |queued| queued.claim.permits);
        let permits = least.max(blocks * self.permits_per_block);
        self.held.iter_mut().for_each(|held| held.shrink_to(permits));
    }

    /// Call it before the read waits for anything slower than the disk cache.
    pub fn give_up(&mut self) {
        let Some(queued) = &mut self.queued else { return self.held = None };
        (queued.waiting, self.held) = (None, None);
        if std::mem::take(&mut queued.holds_streams) {
            let (scheduler, job) = (&queued.scheduler, &queued.claim.user);
            let floods = |task| scheduler.is_flood(scheduler.pool.ahead(job, task));
            scheduler.stopped.lock().note_departure(job.as_ref().expect("it has one"), floods);
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.give_up();
    }
}
