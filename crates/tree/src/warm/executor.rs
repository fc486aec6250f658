//! Carries out the plans of all replicas of a node.
//!
//! Each urgency has a lane, which serves tasks in the order in which they came. A task runs only once
//! all its stores have their files, so tasks become warm one by one and not all at the end. A new plan
//! replaces the loads that have not started, and keeps the task's place.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_env::{Env, Pool};
use tidemark_protocol::TaskId;
use tokio::sync::Semaphore;

use super::fill_budget::FillBudget;
use super::plan::{Part, Urgency};
use crate::constants::MIN_LOADS_IN_FLIGHT;
use crate::error::Error;
use crate::resources::{
    BufferLimit, Class, Counter, GaugeGuard, Grant, Priority, Resources, Watched,
};
use crate::sst::{Chunks, Sst};

/// A lane has at most this part of a second's GET rate under way. More would only hold memory while
/// they wait for the scheduler.
const LOADS_IN_FLIGHT_PART: u32 = 4;
/// A lane loads this many indexes and filters from the disk cache at once. Reads queue behind them in
/// the device.
const DISK_LOADS_AT_ONCE: u32 = 4;
/// A replica's turn in a lane ends after this many times the loads that it began with. So it can catch up
/// with what is written meanwhile, and one that never does holds up no other for good.
const TURN_BACKLOGS: usize = 2;

/// A load in a backlog.
pub struct QueuedLoad {
    /// Warming must not keep an obsolete file from being deleted.
    file: Weak<Sst>,
    part: Part,
    /// Counts it among the bytes that its replica and its node have yet to fill.
    unfilled: Option<[GaugeGuard; 2]>,
}

impl QueuedLoad {
    pub fn new(file: &Arc<Sst>, part: Part, urgency: Urgency) -> Self {
        let (io, fills) = (&file.io, matches!(part, Part::Download(_)) && urgency.fills());
        let gauges = [&io.stats.demand.unfilled_bytes, &io.resources.unfilled_bytes];
        let unfilled = fills.then(|| gauges.map(|gauge| gauge.add(load_bytes(file, part))));
        Self { file: Arc::downgrade(file), part, unfilled }
    }
}

/// One replica's loads of one urgency.
#[derive(Default)]
pub struct Backlog {
    pub waiting: VecDeque<QueuedLoad>,
    pub running: usize,
    /// It has a place in its lane.
    is_queued: bool,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.waiting.len() + self.running
    }

    pub fn is_done(&self) -> bool {
        self.len() == 0
    }
}

pub type SharedBacklog = Arc<Watched<Backlog>>;

pub struct Lane {
    env: Env,
    urgency: Urgency,
    priority: Priority,
    queue: Mutex<TaskQueue>,
    slots: Arc<Semaphore>,
    /// How many of those a load from the disk cache takes.
    disk_slots: u32,
    buffers: BufferLimit,
    fill_budget: Arc<FillBudget>,
}

/// A lane is being served for as long as this has any task.
#[derive(Default)]
struct TaskQueue {
    /// The first has its turn.
    order: VecDeque<TaskId>,
    backlogs: BTreeMap<TaskId, VecDeque<SharedBacklog>>,
    /// The backlogs of the first that have had their turn, and need another.
    unfinished: VecDeque<SharedBacklog>,
}

impl TaskQueue {
    /// Returns whether it was empty.
    fn push(&mut self, task: &TaskId, backlog: SharedBacklog) -> bool {
        let was_empty = self.order.is_empty();
        if !self.backlogs.contains_key(task) {
            self.order.push_back(task.clone());
        }
        self.backlogs.entry(task.clone()).or_default().push_back(backlog);
        was_empty
    }

    fn pop(&mut self) -> Option<SharedBacklog> {
        loop {
            if let Some(backlog) = self.backlogs.get_mut(self.order.front()?)?.pop_front() {
                return Some(backlog);
            }
            let task = self.order.pop_front()?;
            self.backlogs.remove(&task);
            for backlog in std::mem::take(&mut self.unfinished) {
                self.push(&task, backlog);
            }
        }
    }
}

/// In the order of [`Urgency`].
pub type Lanes = [Arc<Lane>; Urgency::ALL.len()];

impl Lane {
    pub fn all(resources: &Resources, fill_budget: &Arc<FillBudget>) -> Lanes {
        let slots = (resources.config.gets_per_s / LOADS_IN_FLIGHT_PART).max(MIN_LOADS_IN_FLIGHT);
        Urgency::ALL.map(|urgency| {
            let (class, priority) = match urgency {
                Urgency::Reads | Urgency::Claim => (Class::Read, Priority::Warming),
                _ => (Class::Background, Priority::Background),
            };
            Arc::new(Self {
                env: resources.env.clone(),
                urgency,
                priority,
                queue: Mutex::default(),
                slots: Arc::new(Semaphore::new(slots as usize)),
                disk_slots: slots / DISK_LOADS_AT_ONCE,
                buffers: BufferLimit::new(&resources.memory, class),
                fill_budget: fill_budget.clone(),
            })
        })
    }

    /// Puts `loads` in place of those that wait in `backlog`, which is one of the task's.
    pub fn submit(
        self: &Arc<Self>,
        task: &TaskId,
        backlog: &SharedBacklog,
        loads: VecDeque<QueuedLoad>,
    ) {
        let mut joins = false;
        backlog.modify(|backlog| {
            joins = !loads.is_empty() && !std::mem::replace(&mut backlog.is_queued, true);
            backlog.waiting = loads;
        });
        if joins && self.queue.lock().push(task, backlog.clone()) {
            self.env.detach_on(Pool::Storage, self.clone().serve());
        }
    }

    async fn serve(self: Arc<Self>) {
        while let Some(backlog) = self.next_backlog() {
            self.give_turn(&backlog).await;
            let mut is_unfinished = false;
            backlog.modify(|backlog| {
                is_unfinished = !backlog.waiting.is_empty();
                backlog.is_queued = is_unfinished;
            });
            self.queue.lock().unfinished.extend(is_unfinished.then_some(backlog));
        }
    }

    fn next_backlog(&self) -> Option<SharedBacklog> {
        let mut queue = self.queue.lock();
        let next = queue.pop();
        if next.is_none() {
            self.fill_budget.leave(self.urgency);
        }
        next
    }

    async fn give_turn(&self, backlog: &SharedBacklog) {
        let most_loads = TURN_BACKLOGS * backlog.borrow().waiting.len();
        for _ in 0..most_loads {
            let mut next = None;
            backlog.modify(|backlog| {
                next = backlog.waiting.pop_front();
                backlog.running += usize::from(next.is_some());
            });
            let Some(load) = next else { return };
            self.start(load, Running(backlog.clone())).await;
        }
    }

    /// Waits until there is room for the load.
    async fn start(&self, mut load: QueuedLoad, running: Running) {
        let Some((file, due)) = still_due(&load.file, load.part, self.urgency) else { return };
        let (downloads, urgency) = (matches!(due, Part::Download(_)), self.urgency);
        // A load of an earlier plan is fetching it, so this one only waits.
        let is_under_way = downloads && file.is_downloading();
        load.unfilled.take_if(|_| is_under_way);
        let size_bytes = if is_under_way { 0 } else { load_bytes(&file, due) };
        let slots = if !downloads && file.has_index_on_disk() { self.disk_slots } else { 1 };
        let (io, priority) = (file.io.clone(), self.priority);
        drop(file);
        let slots = self.slots.clone().acquire_many_owned(slots).await;
        let permit = match downloads && urgency.fills() && !is_under_way {
            true => Some(self.fill_budget.acquire(&io.resources, self.urgency, size_bytes).await),
            false => None,
        };
        let grant = Arc::new(self.buffers.acquire(size_bytes).await);
        self.env.detach(async move {
            // Dropped last, so that whoever waits for the backlog finds the gauges up to date.
            let _held = (running, slots);
            let (load, permit) = (load, Mutex::new(permit));
            let attempt = || async {
                // Retries have none, so that files which keep failing hold up no others.
                let permit = permit.lock().take();
                let Some((file, part)) = still_due(&load.file, due, urgency) else { return Ok(()) };
                let outcome = match part {
                    Part::IndexFilter => file.load_filters(priority).await,
                    Part::Download(which) => download(&file, which, grant.clone(), priority).await,
                    Part::Blocks => file.load_all_blocks().await,
                };
                // Later plans pass it over. A read that needs it will report that.
                file.is_corrupt.store(matches!(outcome, Err(Error::Corrupt { .. })), Relaxed);
                if let (Some(permit), Part::Download(_), Ok(())) = (permit, part, &outcome) {
                    io.stats.count(Counter::FilledBytes, size_bytes);
                    permit.finish();
                }
                outcome
            };
            let _ = io.retry_until_available(attempt).await;
        });
    }
}

/// Only the download of a whole file brings its index and filters along.
async fn download(
    file: &Arc<Sst>,
    which: Chunks,
    grant: Arc<Grant>,
    priority: Priority,
) -> Result<(), Error> {
    file.download(which, grant, priority).await?;
    if needs_index_filter(file) { file.load_filters(priority).await } else { Ok(()) }
}

fn needs_index_filter(file: &Sst) -> bool {
    !file.has_filters() && file.has_room_for_filters()
        || !file.has_index_filter() && file.has_index_on_disk() && file.has_room_for_index()
}

/// Few reads will want them, so they take only memory and GETs that nothing else does.
fn can_spare_blocks(file: &Sst) -> bool {
    let Resources { memory, gets, .. } = &*file.io.resources;
    memory.spare_block_bytes() > file.meta.size_bytes() && !gets.is_used_up()
}

/// What a load fetches. Budgets and progress go by this, and know nothing else of a file.
fn load_bytes(file: &Sst, part: Part) -> u64 {
    match part {
        Part::IndexFilter => file.meta.index_filter_bytes.into(),
        Part::Download(which) => file.download_bytes(which),
        Part::Blocks => file.meta.size_bytes(),
    }
}

/// Since the plan, a read may have loaded the file, or other replicas may have taken its room.
fn still_due(file: &Weak<Sst>, part: Part, urgency: Urgency) -> Option<(Arc<Sst>, Part)> {
    let file = file.upgrade()?;
    let part = match part {
        Part::Download(Chunks::All) if file.needs_download(!urgency.fills()) => part,
        Part::Download(_) if file.download_bytes(Chunks::Hot) > 0 => Part::Download(Chunks::Hot),
        Part::Blocks if can_spare_blocks(&file) => part,
        _ if needs_index_filter(&file) => Part::IndexFilter,
        _ => return None,
    };
    Some((file, part))
}

/// Counts a load in its backlog until it is dropped.
struct Running(SharedBacklog);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.modify(|backlog| backlog.running -= 1);
    }
}
